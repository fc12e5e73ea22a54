//! The slow members that one worker keeps off the path of its requests.
//!
//! The choice is local and changes no configuration, so a wrong one costs only time. An avoided member
//! keeps its replicas, and takes every write to them.
//!
//! Most requests go to the newest nodes. So a member gets no new nodes while it is [delayed](Delays), for whatever
//! reason, and the load follows the capacity of each link (journal/placement-by-delay.md). A member that stays slow
//! gets a [`Verdict`], which lasts while it is relieved, and its backups take its reads (journal/slow-servers.md).

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Incarnation, Notify, Timestamp};

use super::configuration::Shard;
use super::contact::sleep_randomly;
use super::lease::Lease;

/// A member with little bandwidth answers promptly while it is avoided, so only a trial shows whether
/// it has recovered. The time until a trial doubles each time that one fails.
const MIN_AVOIDANCE_TIME: Duration = Duration::from_secs(20);
const MAX_AVOIDANCE_TIME: Duration = Duration::from_secs(640);
/// The other members take the load, so at most one in this many is avoided, rounded up.
const MEMBERS_PER_AVOIDED: usize = 8;
/// A member replaces an avoided one at once if its round trip is this many times the longest that one has had.
const REPLACEMENT_FACTOR: u32 = 2;
/// A sample is long above this time and this many times the median.
const MIN_LONG_ROUND_TRIP: Duration = Duration::from_millis(10);
const LONG_FACTOR: u32 = 2;
/// A member is delayed from the first of these scores on, so one stall does not count. Its score stops at the second.
const DELAY_SCORES: [u32; 2] = [2, 6];
/// No further member counts as delayed once one in this many is avoided, so the others have shards in common.
const MEMBERS_PER_DELAYED: usize = 3;
const MAX_RANDOM_INTERVAL: Duration = Duration::from_millis(800);

/// Why a member is avoided.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    /// It is late, and is the busiest.
    SlowOrOverloaded,
    /// It is late with no more load than a member that is not.
    Slow,
}

#[derive(Clone, Copy)]
struct Verdict {
    cause: Cause,
    /// The longest sample for which the verdict was recorded.
    round_trip: Duration,
    recorded_at: Timestamp,
    duration: Duration,
}

impl Verdict {
    fn is_current(&self, now: Timestamp) -> bool {
        now < self.recorded_at + self.duration
    }
}

/// The members that a worker has found slow. They outlast its sessions.
#[derive(Default)]
pub(super) struct Verdicts(RefCell<BTreeMap<Incarnation, Verdict>>);

impl Verdicts {
    /// Records that the member with `incarnation`, one of `member_count`, is late at `now` with `round_trip`. If too
    /// many are avoided, it replaces one that was much less late or has been prompt for [`MIN_AVOIDANCE_TIME`], or is ignored.
    pub(super) fn record_verdict(
        &self,
        (incarnation, cause, round_trip): (Incarnation, Cause, Duration),
        member_count: usize,
        now: Timestamp,
    ) {
        let mut verdicts = self.0.borrow_mut();
        verdicts.retain(|_, verdict| now < verdict.recorded_at + 2 * verdict.duration);
        let others = verdicts.iter().filter(|it| *it.0 != incarnation && it.1.is_current(now));
        if others.clone().count() >= member_count.div_ceil(MEMBERS_PER_AVOIDED) {
            let is_replaceable = |verdict: &Verdict| {
                now - verdict.recorded_at >= MIN_AVOIDANCE_TIME
                    || verdict.round_trip * REPLACEMENT_FACTOR < round_trip
            };
            let oldest = others.filter(|it| is_replaceable(it.1)).min_by_key(|it| it.1.recorded_at);
            let Some((&replaced, _)) = oldest else { return };
            verdicts.remove(&replaced);
        }
        let new = Verdict { cause, round_trip, recorded_at: now, duration: MIN_AVOIDANCE_TIME };
        let verdict = match verdicts.get(&incarnation) {
            Some(old) if old.is_current(now) => Verdict {
                cause: cause.max(old.cause),
                round_trip: round_trip.max(old.round_trip),
                duration: old.duration,
                ..new
            },
            Some(old) => Verdict { duration: MAX_AVOIDANCE_TIME.min(2 * old.duration), ..new },
            None => new,
        };
        verdicts.insert(incarnation, verdict);
    }

    /// Lets the verdict on the member with `incarnation`, if there is one, start again at `now`.
    pub(super) fn renew_verdict(&self, incarnation: Incarnation, now: Timestamp) {
        self.0.borrow_mut().entry(incarnation).and_modify(|verdict| verdict.recorded_at = now);
    }

    /// Returns why the member with `incarnation` is avoided at `now`, if it is.
    pub(super) fn get_cause(&self, incarnation: Incarnation, now: Timestamp) -> Option<Cause> {
        self.0.borrow().get(&incarnation).filter(|it| it.is_current(now)).map(|it| it.cause)
    }
}

/// By member: its long samples less its other ones, within `DELAY_SCORES`.
pub(super) struct Delays(Vec<u32>);

impl Delays {
    pub(super) fn new(member_count: usize) -> Self {
        Self(vec![0; member_count])
    }

    /// Adds a sample of the `round_trips` of all members, and returns the delayed ones besides `slow_members`.
    pub(super) fn add_sample(
        &mut self,
        round_trips: &[Duration],
        slow_members: &[usize],
    ) -> Vec<usize> {
        let limit = MIN_LONG_ROUND_TRIP.max(get_median(round_trips) * LONG_FACTOR);
        for (score, &time) in self.0.iter_mut().zip(round_trips) {
            *score = score.saturating_add_signed(if time > limit { 1 } else { -1 });
            *score = DELAY_SCORES[1].min(*score);
        }
        let is_delayed = |it: &usize| self.0[*it] >= DELAY_SCORES[0] && !slow_members.contains(it);
        let mut members: Vec<_> = (0..self.0.len()).filter(is_delayed).collect();
        members.sort_by_key(|&member| Reverse((self.0[member], round_trips[member])));
        members.truncate((self.0.len() / MEMBERS_PER_DELAYED).saturating_sub(slow_members.len()));
        members
    }
}

/// Returns the upper median of `round_trips`.
pub(super) fn get_median(round_trips: &[Duration]) -> Duration {
    *round_trips.to_vec().select_nth_unstable(round_trips.len() / 2).1
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MemberState {
    Prompt,
    Delayed,
    Slow,
}

/// The members that one session avoids: the delayed and the slow ones.
pub struct Avoidance {
    lease: Rc<Lease>,
    is_active: Cell<bool>,
    /// By member.
    states: Vec<Cell<MemberState>>,
    changed: Notify,
}

impl Avoidance {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        Self {
            is_active: Cell::new(false),
            states: vec![Cell::new(MemberState::Prompt); lease.links.len()],
            changed: Notify::default(),
            lease,
        }
    }

    /// Returns whether some member is avoided.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active.get()
    }

    /// Waits until some member is avoided.
    pub async fn wait_until_active(&self) {
        self.changed.wait_until(|| self.is_active()).await;
    }

    /// Returns whether the member at index `member` is avoided.
    #[inline]
    pub fn is_member_avoided(&self, member: usize) -> bool {
        self.states[member].get() != MemberState::Prompt
    }

    /// Returns whether the member at index `member` has a verdict.
    #[inline]
    pub fn is_member_slow(&self, member: usize) -> bool {
        self.states[member].get() == MemberState::Slow
    }

    /// Returns whether a replica of `shard` is on a slow member.
    pub fn is_shard_slow(&self, shard: &Shard) -> bool {
        [shard.primary, shard.backup].iter().any(|it| self.is_member_slow(it.member.into()))
    }

    /// Returns whether a replica of `shard` is on an avoided member.
    #[inline]
    pub fn is_shard_avoided(&self, shard: &Shard) -> bool {
        [shard.primary, shard.backup].iter().any(|it| self.is_member_avoided(it.member.into()))
    }

    /// Replaces the avoided members.
    pub(super) fn set_members(&self, delayed_members: &[usize], slow_members: &[usize]) {
        self.is_active.set(delayed_members.len() + slow_members.len() > 0);
        self.states.iter().for_each(|state| state.set(MemberState::Prompt));
        delayed_members.iter().for_each(|&it| self.states[it].set(MemberState::Delayed));
        slow_members.iter().for_each(|&it| self.states[it].set(MemberState::Slow));
        self.changed.notify_all();
    }

    /// Avoids up to two random members, and others after a random time, for ever.
    pub async fn avoid_random_members(self: Rc<Self>) {
        let fabric = &self.lease.fabric;
        loop {
            let choose_member = |_| fabric.choose_index(self.states.len());
            self.set_members(&[], &Vec::from_iter((0..fabric.choose_index(3)).map(choose_member)));
            sleep_randomly(fabric, MAX_RANDOM_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_avoided(verdicts: &Verdicts, time_s: u64) -> Vec<u64> {
        let now = Timestamp(time_s * 1_000_000_000);
        (0..12).filter(|&member| verdicts.get_cause(Incarnation(member), now).is_some()).collect()
    }

    fn record_slow(verdicts: &Verdicts, member: u64, time_s: u64) {
        record_round_trip(verdicts, member, time_s, 30);
    }

    fn record_round_trip(verdicts: &Verdicts, member: u64, time_s: u64, round_trip_ms: u64) {
        let sample = (Incarnation(member), Cause::Slow, Duration::from_millis(round_trip_ms));
        verdicts.record_verdict(sample, 12, Timestamp(time_s * 1_000_000_000));
    }

    #[test]
    fn a_member_is_delayed_after_two_long_samples_and_at_most_a_third_are() {
        let mut delays = Delays::new(6);
        let mut add_sample = |times_ms: [u64; 6], slow_members: &[usize]| {
            delays.add_sample(&times_ms.map(Duration::from_millis), slow_members)
        };
        assert!(add_sample([5, 5, 5, 5, 5, 900], &[]).is_empty());
        assert!(add_sample([5, 5, 5, 30, 20, 5], &[]).is_empty());
        assert_eq!(add_sample([5, 5, 5, 20, 30, 5], &[]), [4, 3]);
        assert_eq!(add_sample([5, 5, 5, 20, 30, 5], &[0]), [4]);
        assert_eq!(add_sample([90; 6], &[]).len(), 2);
        assert!(add_sample([90; 6], &[]).is_empty());
    }

    #[test]
    fn a_much_slower_member_replaces_an_avoided_one_at_once() {
        let verdicts = Verdicts::default();
        record_round_trip(&verdicts, 7, 0, 90);
        record_round_trip(&verdicts, 9, 1, 30);
        record_round_trip(&verdicts, 3, 2, 60);
        assert_eq!(list_avoided(&verdicts, 2), [7, 9]);
        record_round_trip(&verdicts, 3, 3, 110);
        assert_eq!(list_avoided(&verdicts, 3), [3, 7]);
    }

    #[test]
    fn a_verdict_lasts_twice_as_long_after_a_failed_trial() {
        let verdicts = Verdicts::default();
        record_slow(&verdicts, 5, 0);
        assert_eq!([19, 20].map(|time_s| list_avoided(&verdicts, time_s).len()), [1, 0]);
        record_slow(&verdicts, 5, 25);
        assert_eq!([64, 65].map(|time_s| list_avoided(&verdicts, time_s).len()), [1, 0]);
        record_slow(&verdicts, 5, 200);
        assert_eq!([219, 220].map(|time_s| list_avoided(&verdicts, time_s).len()), [1, 0]);
    }

    #[test]
    fn at_most_two_of_twelve_members_are_avoided() {
        let verdicts = Verdicts::default();
        (0..).zip([7, 9, 3]).for_each(|(time_s, member)| record_slow(&verdicts, member, time_s));
        assert_eq!(list_avoided(&verdicts, 3), [7, 9]);
        [7, 9].into_iter().for_each(|member| record_slow(&verdicts, member, 25));
        record_slow(&verdicts, 9, 40);
        record_slow(&verdicts, 3, 45);
        assert_eq!(list_avoided(&verdicts, 45), [3, 9]);
    }
}
