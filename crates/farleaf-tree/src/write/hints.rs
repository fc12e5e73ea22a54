//! Which worker probably holds which leaves. A hint saves a sender the attempt on the lock.

use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp};

use crate::key::{Probe, join_key};
use crate::range_map::RangeMap;
use crate::request::{Bytes, Span};

/// The worker that probably holds the leaves from `low` to the high fence that the hint is under.
struct Hint {
    low: Bytes,
    holder: LeaseId,
    used_at: Timestamp,
    /// This worker has just handed the leaves off, so it tells other senders too until then.
    shared_until: Timestamp,
}

#[derive(Default)]
pub(super) struct Hints(RangeMap<Hint>);

impl Hints {
    pub(super) fn add_hint(
        &mut self,
        span: &Span,
        holder: LeaseId,
        now: Timestamp,
        shared_for: Duration,
    ) {
        let (low, shared_until) = (span.low.clone(), now + shared_for);
        self.0.insert(&span.high, Hint { low, holder, used_at: now, shared_until });
    }

    #[inline]
    fn find_hint(&mut self, probe: Probe<'_>) -> Option<&mut Hint> {
        self.0.find_mut(probe).filter(|hint| !probe.is_before(&hint.low))
    }

    /// Returns the worker to delegate `probe` to, and keeps its hint from expiring.
    #[inline]
    pub(super) fn find_holder(&mut self, probe: Probe<'_>, now: Timestamp) -> Option<LeaseId> {
        let hint = self.find_hint(probe)?;
        hint.used_at = now;
        Some(hint.holder)
    }

    /// Returns the worker that this one has just handed `probe` to.
    pub(super) fn find_successor(&mut self, probe: Probe<'_>, now: Timestamp) -> Option<LeaseId> {
        self.find_hint(probe).filter(|hint| now < hint.shared_until).map(|hint| hint.holder)
    }

    /// Replaces `holder` in the hint of `probe`, or removes that hint if there is no `successor`.
    pub(super) fn replace_holder(
        &mut self,
        probe: Probe<'_>,
        holder: LeaseId,
        successor: Option<LeaseId>,
    ) {
        match (self.find_hint(probe).filter(|hint| hint.holder == holder), successor) {
            (Some(hint), Some(successor)) => {
                (hint.holder, hint.shared_until) = (successor, Timestamp(0))
            }
            (Some(_), None) => _ = self.0.seek(probe).map(|cursor| self.0.remove(cursor)),
            (None, _) => {}
        }
    }

    /// Cuts `probe` and the keys below it off the hint, because `holder` did not hold them.
    pub(super) fn cut_hint(&mut self, probe: Probe<'_>, holder: LeaseId) {
        if let Some(hint) = self.find_hint(probe).filter(|hint| hint.holder == holder) {
            hint.low = join_key(probe.key, &[0]);
        }
    }

    pub(super) fn remove_holder(&mut self, holder: LeaseId) {
        self.0.retain(|hint| hint.holder != holder);
    }

    pub(super) fn remove_unused(&mut self, now: Timestamp, lifetime: Duration) {
        self.0.retain(|hint| now - hint.used_at < lifetime);
    }
}
