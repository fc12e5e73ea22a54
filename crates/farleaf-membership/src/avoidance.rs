//! The slow members that one worker keeps off the path of its requests.
//!
//! The choice is local and changes no configuration, so a wrong one costs only time. An avoided member
//! keeps its replicas, and takes every write to them (journal/slow-servers.md).

use std::cell::{Cell, RefCell};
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

/// The members that one session avoids.
pub struct Avoidance {
    lease: Rc<Lease>,
    is_active: Cell<bool>,
    /// By member.
    is_avoided: Vec<Cell<bool>>,
    changed: Notify,
}

impl Avoidance {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        Self {
            is_active: Cell::new(false),
            is_avoided: vec![Cell::new(false); lease.links.len()],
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
        self.is_avoided[member].get()
    }

    /// Returns whether a replica of `shard` is on an avoided member.
    #[inline]
    pub fn is_shard_avoided(&self, shard: &Shard) -> bool {
        [shard.primary, shard.backup].iter().any(|it| self.is_member_avoided(it.member.into()))
    }

    /// Replaces the avoided members.
    pub(super) fn set_members(&self, members: &[usize]) {
        self.is_active.set(!members.is_empty());
        for (member, is_avoided) in self.is_avoided.iter().enumerate() {
            is_avoided.set(members.contains(&member));
        }
        self.changed.notify_all();
    }

    /// Avoids up to two random members, and others after a random time, for ever.
    pub async fn avoid_random_members(self: Rc<Self>) {
        let fabric = &self.lease.fabric;
        loop {
            let choose_member = |_| fabric.choose_index(self.is_avoided.len());
            self.set_members(&Vec::from_iter((0..fabric.choose_index(3)).map(choose_member)));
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
