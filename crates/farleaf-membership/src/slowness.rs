//! Finds a memory server that answers much later than the others.
//!
//! One slow member sets the latency of the pool until the workers avoid it.
//! All measurements are relative to the median member: an overload of the pool, or of the measuring
//! worker, delays all of them (journal/slow-servers.md).

use std::convert::Infallible;
use std::time::Duration;

use farleaf_fabric::{Fabric, Link, SeededBug};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;

use super::avoidance::{Avoidance, Cause, Delays, Verdicts, get_median};
use super::configuration::MIN_MEMBERS;
use super::contact::Contact;
use super::error::JoinError;
use super::heartbeat::wait_for_tick_within;
use super::lease::{Lease, OpenLink, PartialLease};
use super::metadata::{PROBE_AREA, wait_for_verb};
use super::report::{Report, Votes, read_reports};

/// A reply is late after this time and this many times the median.
const MIN_LATE_TIME: Duration = Duration::from_millis(20);
const LATE_FACTOR: u32 = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A link that is nearly full is late only in bursts. Between them it exceeds `LATE_FACTOR` times the median
/// and this time.
const MIN_QUEUEING_TIME: Duration = Duration::from_millis(5);
/// A worker that has posted fewer verbs in an interval finds no member late.
const MIN_BUSY_VERB_COUNT: u64 = 16;
/// A late reply adds 2 to the score of a member. At this score, which takes at least 2 s, the worker
/// avoids the member.
const SLOW_SCORE: u32 = 20;
/// A worker whose busiest member stays late reads the reports of the others once in this many samples.
const SAMPLES_PER_INQUIRY: u32 = 3;
/// Admission control keeps the round trip of an overloaded link below this. The busiest member is avoided
/// too if it exceeds that in this many successive samples, and is reported if it stays late without its load.
const MAX_OVERLOAD_ROUND_TRIP: Duration = Duration::from_millis(80);
const DISTANT_SAMPLE_COUNT: u32 = 20;
/// A sample above this many times the median counts several times. On a fast network such a member stops
/// nearly all reads, which wait for those ahead of them.
const GROSS_FACTOR: u32 = 16;
const GROSS_STEP: u32 = 4;
/// A measurement on a new connection takes this many samples.
const SAMPLE_COUNT: usize = 3;
/// A candidate is compared with this many members.
const REFERENCE_COUNT: usize = 3;

/// Pings `links`, and returns for each whether its reply is late.
async fn find_late_links(fabric: &Fabric, links: &[&Link]) -> Vec<bool> {
    let started_at = fabric.get_time();
    let ping = async |(index, link): (usize, &&Link)| (link.ping().await, index).1;
    let mut replies: FuturesUnordered<_> = links.iter().enumerate().map(ping).collect();
    let mut is_pending = vec![true; links.len()];
    let mut deadline = started_at + Duration::MAX;
    while let Some(Some(index)) =
        fabric.run_with_timeout(deadline - fabric.get_time(), replies.next()).await
    {
        is_pending[index] = false;
        if replies.len() == (links.len() - 1) / 2 {
            deadline =
                started_at + MIN_LATE_TIME.max((fabric.get_time() - started_at) * LATE_FACTOR);
        }
    }
    is_pending
}

/// Returns the index of one of `links` that is late in consecutive samples.
async fn find_distant_link(fabric: &Fabric, links: &[&Link]) -> Option<usize> {
    let index = find_late_links(fabric, links).await.iter().position(|&is_late| is_late)?;
    for _ in 1..SAMPLE_COUNT {
        _ = links[index].ping().await;
        find_late_links(fabric, links).await[index].then_some(())?;
    }
    Some(index)
}

/// Returns the shortest of a few round trips of `link`. Each changes a word, so it includes a sync of the log.
async fn measure_round_trip(fabric: &Fabric, link: &Link) -> Result<Duration, JoinError> {
    let mut shortest = Duration::MAX;
    for _ in 0..SAMPLE_COUNT {
        let started_at = fabric.get_time();
        let addend = u64::from(!fabric.has_bug(SeededBug("probe-without-sync")));
        wait_for_verb(link, link.fetch_and_add(PROBE_AREA, addend)).await?;
        shortest = shortest.min(fabric.get_time() - started_at);
    }
    Ok(shortest)
}

/// Returns whether the server at `address`, which is idle, is slower than the members under their load.
pub(super) async fn check_slow_candidate(lease: &Lease, address: &str) -> Result<bool, JoinError> {
    let fabric = &*lease.fabric;
    let candidate = Contact::connect(fabric, address).await?;
    let measurement = candidate.run_with_lease(fabric, measure_round_trip(fabric, &candidate.link));
    // A very slow link outlasts the request timeout or the lease.
    let Ok(round_trip) = measurement.await else { return Ok(true) };
    let first = fabric.choose_index(lease.links.len());
    let references = lease.links.iter().cycle().skip(first).take(REFERENCE_COUNT);
    let mut times = try_join_all(references.map(|link| measure_round_trip(fabric, link))).await?;
    times.sort_unstable();
    Ok(round_trip > times[REFERENCE_COUNT / 2] + MIN_LATE_TIME)
}

impl PartialLease {
    /// Returns the member that collects the reports of slow members. The last one collects other reports, so
    /// the smallest pool has none.
    fn get_slowness_witness(&self) -> Option<&OpenLink> {
        self.members.get(2).filter(|_| self.members.len() > MIN_MEMBERS)?.as_ref()
    }

    fn create_slow_report(&self, member: usize) -> Report {
        Report::Slow(self.configuration.members[member].incarnation)
    }

    /// Replaces the report of this lease.
    async fn report_slow_member(&self, slow: Option<usize>) -> Result<(), JoinError> {
        let Some(witness) = self.get_slowness_witness() else { return Ok(()) };
        slow.map_or(Report::None, |it| self.create_slow_report(it)).post(self.id, witness);
        // The worker whose report completes the majority counts it.
        if let Some(member) = slow
            && self.find_reported_member().await? == slow
        {
            let address = &self.configuration.members[member].address;
            self.fabric.count_event("slow_member_reported");
            tracing::warn!(address, "a memory server answers much later than the others");
        }
        Ok(())
    }

    /// Returns the member that most processes report as slow.
    async fn find_reported_member(&self) -> Result<Option<usize>, JoinError> {
        let Some(witness) = self.get_slowness_witness() else { return Ok(None) };
        let voters = read_reports(&witness.link).await?;
        let count_votes =
            |member| Votes::count(&self.fabric, &voters, self.create_slow_report(member));
        Ok((0..self.members.len()).find(|&member| count_votes(member).exceeds_fraction(1, 2)))
    }

    /// Returns the member that the workers report as slow, or else the one that is slow to answer
    /// this lease, which must be idle.
    pub(super) async fn find_slow_member(&self) -> Result<Option<usize>, JoinError> {
        if let Some(member) = self.find_reported_member().await? {
            return Ok(Some(member));
        }
        let (members, links): (Vec<_>, Vec<_>) =
            self.list_links().map(|(member, link)| (member, &**link)).unzip();
        Ok(find_distant_link(&self.fabric, &links).await.map(|index| members[index]))
    }
}

/// How consistently each member has been late.
struct Scores {
    values: Vec<u32>,
    /// By member: the last sample.
    round_trips: Vec<Duration>,
    /// By member: the successive samples in which it was late, whatever its load.
    late_counts: Vec<u32>,
    /// The same for samples above `MAX_OVERLOAD_ROUND_TRIP`.
    distant_counts: Vec<u32>,
    /// By member: the bytes of about the last two seconds.
    loads: Vec<u64>,
}

impl Scores {
    /// Waits for one interval, and measures the round trips of `links`.
    async fn measure_round_trips(&mut self, lease: &Lease, links: &[&Link]) {
        wait_for_tick_within(&lease.fabric, lease.id, SAMPLE_INTERVAL).await;
        for (time, link) in self.round_trips.iter_mut().zip(links) {
            *time = link.take_weighted_round_trip().unwrap_or(*time);
        }
    }

    /// As [`Scores::measure_round_trips`], and updates the scores.
    async fn take_sample(&mut self, lease: &Lease, links: &[&Link], delayed: &[usize]) {
        let fabric = &*lease.fabric;
        let earlier_verb_count = fabric.get_traffic().verb_count;
        let earlier_bytes: Vec<_> = links.iter().map(|link| link.get_byte_count()).collect();
        self.measure_round_trips(lease, links).await;
        let is_busy = fabric.get_traffic().verb_count - earlier_verb_count >= MIN_BUSY_VERB_COUNT;
        // A worker whose callers wait for a slow member is not busy for long.
        let is_active =
            is_busy || self.values.iter().chain(&self.late_counts).any(|&score| score > 0);
        let (round_trips, median) = (&self.round_trips, get_median(&self.round_trips));
        let limit = MIN_LATE_TIME.max(median * LATE_FACTOR);
        let is_late: Vec<_> = round_trips.iter().map(|&time| is_active && time > limit).collect();
        for ((load, link), earlier) in self.loads.iter_mut().zip(links).zip(earlier_bytes) {
            *load = *load * 7 / 8 + link.get_byte_count() - earlier;
        }
        // The busiest members are the first to queue in an overload, and their load would overload the
        // next ones. A slow member is late with no more load than one that is not.
        let prompt_loads = self.loads.iter().zip(&is_late).filter(|(_, is_late)| !**is_late);
        let max_load = prompt_loads.map(|(load, _)| *load).max().unwrap_or(0);
        for (member, &is_late) in is_late.iter().enumerate() {
            let is_distant = is_late && round_trips[member] > MAX_OVERLOAD_ROUND_TRIP;
            self.late_counts[member] = (self.late_counts[member] + 1) * u32::from(is_late);
            let step = if round_trips[member] > median * GROSS_FACTOR { GROSS_STEP } else { 1 };
            self.distant_counts[member] =
                (self.distant_counts[member] + step) * u32::from(is_distant);
        }
        let ignores_load = fabric.has_bug(SeededBug("report-busiest"));
        let queueing_limit = MIN_QUEUEING_TIME.max(median * LATE_FACTOR);
        for (member, score) in self.values.iter_mut().enumerate() {
            // Near saturation, members with equal loads are late in turn. So one of them must be late
            // in two thirds of the samples, and one with clearly less load in a third.
            let load = self.loads[member];
            let has_less_load = 4 * load <= 3 * max_load;
            *score = if is_late[member] && (load <= max_load || ignores_load) {
                SLOW_SCORE.min(*score + 2)
            } else if has_less_load && *score > 0 && delayed.contains(&member) {
                // A delayed member gets no new nodes, which hides its lateness.
                SLOW_SCORE.min(*score + 1)
            } else if has_less_load && *score > 0 && round_trips[member] > queueing_limit {
                // Only a late sample completes the score.
                (SLOW_SCORE - 1).min(*score + 1)
            } else {
                score.saturating_sub(if has_less_load { 1 } else { 4 })
            };
        }
    }
}

/// Avoids the members that are delayed or stay slow, and reports the first that its load does not explain. Verdicts
/// change only while `is_measurable` holds, which it does not while copies load the links.
///
/// The report only informs the operator. An eviction would leave shards with one copy although nothing
/// has failed, so that a single failure could stop the pool.
pub(super) async fn watch_for_slow_members(
    lease: &Lease,
    verdicts: &Verdicts,
    avoidance: &Avoidance,
    is_measurable: impl Fn() -> bool,
) -> Result<Infallible, JoinError> {
    let (fabric, partial, members) =
        (&*lease.fabric, lease.to_partial(), &lease.configuration.members);
    let links: Vec<_> = lease.links.iter().map(|link| &**link).collect();
    let zeros = vec![0; links.len()];
    let mut scores = Scores {
        values: zeros.clone(),
        round_trips: vec![Duration::ZERO; links.len()],
        late_counts: zeros.clone(),
        distant_counts: zeros,
        loads: vec![0; links.len()],
    };
    let (mut delays, mut reported) = (Delays::new(links.len()), None);
    loop {
        let get_cause =
            |member: usize| verdicts.get_cause(members[member].incarnation, fabric.get_time());
        let avoided: Vec<_> = (0..members.len()).filter(|&it| get_cause(it).is_some()).collect();
        let delayed = delays.add_sample(&scores.round_trips, &avoided);
        avoidance.set_members(&delayed, &avoided);
        let slow = avoided.iter().copied().find(|&member| get_cause(member) == Some(Cause::Slow));
        if std::mem::replace(&mut reported, slow) != slow {
            partial.report_slow_member(slow).await?;
        }
        if !is_measurable() {
            // The copies of a large pool outlast a verdict, and no sample could restore it.
            for member in avoided.iter().map(|&member| members[member].incarnation) {
                verdicts.renew_verdict(member, fabric.get_time());
            }
            scores.measure_round_trips(lease, &links).await;
            // The read windows would take the queues of the copies for base delays, and keep them filled afterwards.
            if !fabric.has_bug(SeededBug("keep-delay-of-copies")) {
                fabric.reset_base_delays();
            }
            continue;
        }
        scores.take_sample(lease, &links, &delayed).await;
        // The busiest link of a holder leads to its own leaves, so it needs the verdict of the others.
        let is_undecided = |member: usize| {
            let count = scores.late_counts[member];
            count > SLOW_SCORE / 2
                && count.is_multiple_of(SAMPLES_PER_INQUIRY)
                && scores.values[member] < SLOW_SCORE
                && !avoided.contains(&member)
        };
        let adopted = match (0..links.len()).any(is_undecided) {
            true => partial.find_reported_member().await?.filter(|&it| is_undecided(it)),
            false => None,
        };
        for (index, member) in members.iter().enumerate() {
            let cause = if scores.values[index] == SLOW_SCORE || adopted == Some(index) {
                Cause::Slow
            } else if scores.distant_counts[index] >= DISTANT_SAMPLE_COUNT {
                Cause::SlowOrOverloaded
            } else {
                continue;
            };
            let sample = (member.incarnation, cause, scores.round_trips[index]);
            verdicts.record_verdict(sample, members.len(), fabric.get_time());
        }
    }
}
