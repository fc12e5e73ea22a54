//! Which worker probably holds which leaves. A hint saves a sender the attempt on the lock.

use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp, prefetch};

use crate::key::Probe;

use crate::range_map::{PREFETCH_GROUP, RangeMap};
use crate::request::{Bytes, Span};

/// A hint outlasts this many mean intervals between its uses. Each worker writes only rarely to a tail that all of
/// them together keep locked.
const IDLE_INTERVAL_COUNT: u32 = 6;

/// The worker that probably holds the leaves of `span`.
struct Hint {
    span: Span,
    holder: LeaseId,
    added_at: Timestamp,
    used_at: Timestamp,
    use_count: u32,
    /// The holder is a successor that may not have taken the locks yet, until this time.
    redirected_until: Timestamp,
    /// This worker has named that successor.
    is_handoff: bool,
}

impl Hint {
    fn new(span: &Span, holder: LeaseId, now: Timestamp, redirected_until: Timestamp) -> Self {
        let (span, added_at, used_at) = (span.clone(), now, now);
        Self { span, holder, added_at, used_at, use_count: 0, redirected_until, is_handoff: false }
    }

    /// Returns the holder, unless `probe` is left of the span. The hint then does not expire.
    #[inline(always)]
    fn use_for_probe(&mut self, probe: Probe<'_>, now: Timestamp) -> Option<Destination> {
        (!probe.is_before(&self.span.low)).then(|| {
            (self.used_at, self.use_count) = (now, self.use_count.saturating_add(1));
            Destination { holder: self.holder, is_redirected: now < self.redirected_until }
        })
    }
}

/// The worker to send an operation to.
#[derive(Clone, Copy)]
pub(crate) struct Destination {
    pub(crate) holder: LeaseId,
    /// It has just been named as a successor.
    pub(crate) is_redirected: bool,
}

#[derive(Default)]
pub(super) struct Hints(RangeMap<Hint>);

impl Hints {
    pub(super) fn add_hint(
        &mut self,
        span: &Span,
        holder: LeaseId,
        now: Timestamp,
        redirected_until: Timestamp,
    ) {
        self.0.insert(&span.high, Hint::new(span, holder, now, redirected_until));
    }

    /// As [`Hints::add_hint`], for a whole hot range. It replaces the hints for its leaves, each of which would
    /// hide it from the keys left of that leaf.
    pub(super) fn add_range(&mut self, span: &Span, holder: LeaseId, now: Timestamp) {
        while let Some(cursor) = self.0.seek(Probe::at(&span.low))
            && !Probe::below(&self.0.get(cursor).span.high).is_after(&span.high)
        {
            self.0.remove(cursor);
        }
        self.add_hint(span, holder, now, Timestamp(0));
    }

    /// As [`Hints::add_hint`], for a range that this worker hands off.
    pub(super) fn add_handoff(
        &mut self,
        span: &Span,
        holder: LeaseId,
        now: Timestamp,
        redirected_until: Timestamp,
    ) {
        let hint = Hint { is_handoff: true, ..Hint::new(span, holder, now, redirected_until) };
        self.0.insert(&span.high, hint);
    }

    /// Returns whether this worker has just handed off the range of `probe`.
    pub(super) fn is_handed_off(&mut self, probe: Probe<'_>, now: Timestamp) -> bool {
        self.find_hint(probe).is_some_and(|hint| hint.is_handoff && now < hint.redirected_until)
    }

    #[inline]
    fn find_hint(&mut self, probe: Probe<'_>) -> Option<&mut Hint> {
        self.0.find_mut(probe).filter(|hint| !probe.is_before(&hint.span.low))
    }

    /// Returns the worker to delegate `probe` to, and keeps its hint from expiring.
    #[inline]
    pub(super) fn find_holder(&mut self, probe: Probe<'_>, now: Timestamp) -> Option<Destination> {
        self.0.find_mut(probe)?.use_for_probe(probe, now)
    }

    /// As [`Hints::find_holder`] for up to [`PREFETCH_GROUP`] probes, whose cache misses overlap.
    #[inline]
    pub(super) fn find_holders(
        &mut self,
        probes: &[Probe<'_>],
        now: Timestamp,
    ) -> [Option<Destination>; PREFETCH_GROUP] {
        let (cursors, mut holders) = (self.0.seek_group(probes, prefetch), [None; PREFETCH_GROUP]);
        for ((holder, cursor), &probe) in holders.iter_mut().zip(&cursors).zip(probes) {
            *holder = cursor.and_then(|cursor| self.0.get_mut(cursor).use_for_probe(probe, now));
        }
        holders
    }

    /// Returns the worker that has just taken over the range of `probe`, and that range.
    pub(super) fn find_successor(
        &mut self,
        probe: Probe<'_>,
        now: Timestamp,
    ) -> Option<(LeaseId, Span)> {
        let hint = self.find_hint(probe).filter(|hint| now < hint.redirected_until)?;
        Some((hint.holder, hint.span.clone()))
    }

    /// Makes the hint of `probe` end at `high`, if it names `holder` and starts below that.
    pub(super) fn shorten_hint(&mut self, probe: Probe<'_>, holder: LeaseId, high: &Bytes) {
        if self.find_hint(probe).is_some_and(|hint| hint.holder == holder)
            && let Some(hint) = self.0.seek(probe).map(|cursor| self.0.remove(cursor))
            && hint.span.low < *high
        {
            self.0.insert(high, Hint { span: Span { high: high.clone(), ..hint.span }, ..hint });
        }
    }

    /// Records that `holder` does not hold the leaf of `probe`, nor any other up to `next_key`.
    pub(super) fn cut_hint(&mut self, probe: Probe<'_>, holder: LeaseId, next_key: Option<Bytes>) {
        let Some(hint) = self.find_hint(probe).filter(|hint| hint.holder == holder) else { return };
        match next_key.filter(|key| !Probe::at(key).is_after(&hint.span.high)) {
            Some(key) => hint.span.low = key,
            None => _ = self.0.seek(probe).map(|cursor| self.0.remove(cursor)),
        }
    }

    /// Returns the span and the holder of each hint.
    pub(super) fn list_hints(&self) -> Vec<(Span, LeaseId)> {
        self.0.list_values().map(|hint| (hint.span.clone(), hint.holder)).collect()
    }

    /// Returns the high fence and the holder of each hint that names one of `holders`, unless that may still be taking
    /// the locks at `now`.
    pub(super) fn list_fences(&self, holders: &[LeaseId], now: Timestamp) -> Vec<(Bytes, LeaseId)> {
        let hints = self
            .0
            .list_values()
            .filter(|it| holders.contains(&it.holder) && now >= it.redirected_until);
        hints.map(|hint| (hint.span.high.clone(), hint.holder)).collect()
    }

    pub(super) fn remove_holder(&mut self, holder: LeaseId) {
        self.0.retain(|hint| hint.holder != holder);
    }

    /// Removes the hints that have been unused for `lifetime`, and for longer than is usual between their uses.
    pub(super) fn remove_unused(&mut self, now: Timestamp, lifetime: Duration) {
        self.0.retain(|hint| {
            let interval = (hint.used_at - hint.added_at) / hint.use_count.max(1);
            now - hint.used_at < lifetime.max(interval.min(lifetime) * IDLE_INTERVAL_COUNT)
        });
    }
}
