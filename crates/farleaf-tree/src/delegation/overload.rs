//! When the busiest range of a holder moves to a faster worker.
//!
//! Machines differ in their processors and their links, and no worker can measure what a range would cost elsewhere. So a
//! holder that cannot keep up tries one of the senders with the shortest round trips and the least work. That one keeps
//! the range for long if it does no better (journal/overloaded-holders.md). A holder that is only busy keeps its range, since
//! the backlog of a move would need the headroom that it lacks (journal/largest-range.md).

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_fabric::LeaseId;

use crate::message::WorkerStatus;

/// A holder cannot keep up if the excess latency of its median sender has not fallen in this many intervals.
const EXCESS_INTERVAL_COUNT: usize = 3;
/// One that keeps up must have been distant for this many.
const DISTANT_INTERVAL_COUNT: u32 = 8;
/// A holder is busy above this share of its time. The rest includes the work of its application.
const BUSY_PERCENT: u8 = 40;
/// One worker has clearly less work than another if it has at most this share of that.
const WORK_FACTOR: f32 = 0.75;
/// A worker is distant if its round trip exceeds this many times the median, plus `ROUND_TRIP_MARGIN`.
const ROUND_TRIP_FACTOR: f32 = 1.75;
const ROUND_TRIP_MARGIN: Duration = Duration::from_millis(2);
/// A holder that is behind has slowed down if its earlier work per operation was less than this share of the present one.
const SLOWDOWN_FACTOR: f32 = 0.8;
const PROMPT_RATE_DECAY: f32 = 0.97;
/// From this excess latency on, it tries a successor without any sign that one is faster, and whatever its rate.
const MAX_EXCESS_LATENCY: Duration = Duration::from_millis(800);
/// One in this many senders is a possible successor, so that the holders of one moment choose different ones.
const SUCCESSOR_DIVISOR: usize = 32;

/// Why a range should move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Overload {
    /// The holder does not keep up with its senders.
    Behind,
    /// Its links are much slower than theirs.
    Distant,
}

#[derive(Default)]
pub(super) struct OverloadDetector {
    /// Those of the median sender in the last intervals.
    excess_latencies: VecDeque<Duration>,
    /// The successive intervals in which the holder has been distant.
    distant_count: u32,
    /// A decaying maximum of the rate that it has served while it kept up.
    prompt_rate: f32,
    /// A decaying minimum of its work per served operation in those intervals.
    prompt_cost: Option<f32>,
    /// The work of its median sender in the last of them.
    prompt_median_percent: u8,
    /// Its rate over about two intervals.
    recent_rate: f32,
}

pub(super) fn find_median<T: Ord + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let middle = values.len() / 2;
    values.into_iter().nth(middle).unwrap_or_default()
}

fn has_less_work(work_percent: u8, other_percent: u8) -> bool {
    f32::from(work_percent) < WORK_FACTOR * f32::from(other_percent)
}

fn is_distant(round_trip: Duration, median_round_trip: Duration) -> bool {
    round_trip > median_round_trip.mul_f32(ROUND_TRIP_FACTOR) + ROUND_TRIP_MARGIN
}

/// Returns whether `round_trip` is much longer than that of the median one of `senders`.
pub(super) fn is_distant_from(round_trip: Duration, senders: &[WorkerStatus]) -> bool {
    is_distant(round_trip, find_median(senders.iter().map(|it| it.round_trip)))
}

/// Removes those of `workers` whose links are much slower than those of the others.
pub(super) fn remove_distant_workers(workers: &mut Vec<(LeaseId, WorkerStatus)>) {
    let median_round_trip = find_median(workers.iter().map(|it| it.1.round_trip));
    workers.retain(|it| !is_distant(it.1.round_trip, median_round_trip));
}

impl OverloadDetector {
    /// Returns whether the median sender had no excess latency in the last interval.
    pub(super) fn is_keeping_up(&self) -> bool {
        self.excess_latencies.back().is_none_or(Duration::is_zero)
    }

    /// Adds one interval, in which `holder` has served `latest_rate`. Returns the overload of `holder`, if it has one, and the indexes of its possible successors
    /// among `senders`. `has_delayed_home` is whether the link that carries its mailbox has been delayed for long.
    pub(super) fn detect_overload(
        &mut self,
        holder: WorkerStatus,
        latest_rate: f32,
        senders: &[WorkerStatus],
        has_delayed_home: bool,
    ) -> Option<(Overload, Vec<usize>)> {
        senders.first()?;
        let (latencies, excess_latency) =
            (&mut self.excess_latencies, find_median(senders.iter().map(|it| it.excess_latency)));
        latencies.push_back(excess_latency);
        self.recent_rate += (latest_rate - self.recent_rate) / 2.0;
        let cost = f32::from(holder.work_percent) / holder.served_rate.max(1) as f32;
        let median_percent = find_median(senders.iter().map(|it| it.work_percent));
        if excess_latency.is_zero() {
            self.prompt_median_percent = median_percent;
            self.prompt_cost = Some(
                self.prompt_cost
                    .filter(|&it| it > 0.0)
                    .map_or(cost, |it| cost.min(it / PROMPT_RATE_DECAY)),
            );
            self.prompt_rate = self.recent_rate.max(self.prompt_rate * PROMPT_RATE_DECAY);
        }
        let has_slowed_down =
            self.prompt_cost.is_some_and(|it| it > 0.0 && it < SLOWDOWN_FACTOR * cost)
                && !has_less_work(self.prompt_median_percent, median_percent);
        let first = (latencies.len() > EXCESS_INTERVAL_COUNT).then(|| latencies.pop_front());
        // The latency of a backlog still grows for a while after it has begun to drain.
        let is_draining = !has_slowed_down
            && self.recent_rate > self.prompt_rate
            && excess_latency < MAX_EXCESS_LATENCY;
        let is_behind = !is_draining
            && (first.flatten())
                .is_some_and(|first| !first.is_zero() && latencies.iter().all(|&it| it >= first));

        let median_round_trip = find_median(senders.iter().map(|it| it.round_trip));
        let is_busy = holder.work_percent > BUSY_PERCENT
            && has_less_work(median_percent, holder.work_percent);
        // Replies wait for a busy worker.
        let is_distant = !is_busy && is_distant(holder.round_trip, median_round_trip);
        self.distant_count = if is_distant { self.distant_count + 1 } else { 0 };
        // Otherwise the cause is another memory server or the load of all workers, which a successor would have too.
        let overload = if is_behind && (is_busy || is_distant || has_delayed_home) {
            Overload::Behind
        } else {
            (self.distant_count >= DISTANT_INTERVAL_COUNT).then_some(Overload::Distant)?
        };

        let mut indexes = Vec::from_iter(0..senders.len());
        indexes.retain(|&index| senders[index].round_trip <= median_round_trip);
        let get_cost = |it: &WorkerStatus| it.round_trip * u32::from(it.work_percent.max(1));
        indexes.sort_by_key(|&index| (get_cost(&senders[index]), senders[index].served_rate));
        indexes.truncate(senders.len().div_ceil(SUCCESSOR_DIVISOR));
        let successor = &senders[*indexes.last()?];
        // Among many senders, the best are worth a move even if neither figure alone shows it.
        let median_cost = median_round_trip * u32::from(median_percent.max(1));
        let do_workers_differ = has_less_work(successor.work_percent, median_percent)
            || (indexes.len() > 1 && get_cost(successor) < median_cost.mul_f32(WORK_FACTOR));
        // On equal machines a move would only cost time.
        let may_gain = is_distant
            || has_delayed_home
            || do_workers_differ
            || has_slowed_down
            || excess_latency >= MAX_EXCESS_LATENCY;
        may_gain.then_some((overload, indexes))
    }
}
