//! Locking the leaves that a sequence of ascending writes will reach next, and announcing them to its senders.
//!
//! All writers of such a sequence would otherwise contend for each new leaf, and then wait for an echo from its
//! new holder (journal/lock-lookahead.md).

use std::time::Duration;

use farleaf_fabric::{Purpose, SeededBug};
use farleaf_pool::layout::Pointer;

use super::batch::BatchCommitter;
use crate::entries::Edit;
use crate::key::{OPEN_RANGE_POSITION, Probe, copy_bytes, interpolate};
use crate::locks::{Guard, LockClass, LockOutcome, NodeLockState};
use crate::operation::Operation;
use crate::request::{Bytes, Span};

const MAX_LEAF_COUNT: usize = 64;

impl BatchCommitter {
    /// Follows the `edits` that `operations` make to a contended leaf.
    #[inline]
    pub(super) fn follow_sequence(
        &self,
        guard: &Guard,
        operations: &[Operation],
        edits: &[Edit<'_>],
    ) {
        let (state, outline, now) =
            (guard.get_state(), guard.get_outline(), self.fabric.get_time());
        let Some(last) = edits.last() else { return };
        // A tail and the leaves that are split off it stay with their holder anyway, and a sole writer has no contention.
        if !state.is_cached(now)
            || state.is_split_off()
            || !operations.iter().any(Operation::is_remote)
            || interpolate(last.key, outline.low, outline.high) < OPEN_RANGE_POSITION
            || self.fabric.has_bug(SeededBug("skip-lookahead"))
        {
            return;
        }
        let (image, mut sequence) = (guard.get_image(), state.sequence.borrow_mut());
        let blocks = image.find_blocks(edits.iter().map(|edit| edit.key));
        if let Some(speed) = sequence.record_commit(blocks, image.get_block_count(), now) {
            let lead_time = self.structure.admission.get_lock_cache_time() / 2;
            // Random writes have no speed that would take them there while the lock is kept.
            let position = (blocks.ilog2() + 1) as f32 / image.get_block_count() as f32;
            let count = (position + speed * lead_time.as_secs_f32()) as usize;
            let held_high = self.lock_following_leaves(outline.high, count.min(MAX_LEAF_COUNT));
            sequence.held_high = held_high.or(sequence.held_high.take());
        }
        let Some(high) = sequence.held_high.clone() else { return };
        for sender in operations.iter().filter_map(|it| Some(&it.get_remote()?.sender)) {
            if sequence.add_sender(sender.slot) {
                let low = self.find_sequence_low(state).unwrap_or_else(|| copy_bytes(outline.low));
                self.responder.announce_range(sender, Span { low, high: high.clone() });
            }
        }
    }

    /// Returns the low fence of the previous leaf if that is held, since late writes of the sequence still reach it.
    fn find_sequence_low(&self, state: &NodeLockState) -> Option<Bytes> {
        let low = Some(state.get_span()?.low).filter(|low| !low.is_empty())?;
        Some(self.structure.locks.find_held_leaf(Probe::below(&low))?.get_span()?.low)
    }

    /// Keeps the `count` leaves from `fence` on locked, as far as they are free and the cache names them. Returns
    /// where those end that are locked already, if the first is.
    fn lock_following_leaves(&self, fence: &[u8], count: usize) -> Option<Bytes> {
        let (locks, mut fence) = (&self.structure.locks, copy_bytes(fence));
        let (mut held_high, mut is_contiguous) = (None, true);
        for distance in 1..=count {
            if fence.is_empty() || !self.may_hold_leaves() {
                break;
            }
            if let Some(state) = locks.find_held_leaf(Probe::at(&fence)) {
                locks.cache_lock(&state, Duration::ZERO);
                fence = state.get_span().expect("a held leaf has a span").high;
                held_high = is_contiguous.then(|| fence.clone()).or(held_high);
                continue;
            }
            let route = self.worker.cache.borrow().find_unmarked_route(0, Probe::at(&fence));
            let Some(route) = route else { break };
            self.start_lock(route.child.pointer, distance);
            (fence, is_contiguous) = (route.high, false);
        }
        held_high
    }

    /// Tries once to lock the leaf `pointer` and keep it, unless this worker uses it already. It is `distance`
    /// leaves after that of the sequence.
    fn start_lock(&self, pointer: Pointer, distance: usize) {
        let locks = self.structure.locks.clone();
        if locks.find_state(pointer).is_some() || !self.session.is_writable(pointer.node) {
            return;
        }
        let lead = (self.fabric.get_time(), distance);
        self.spawner.spawn(Purpose::Lock.instrument(async move {
            if let LockOutcome::Locked(guard) =
                locks.try_lock_undecoded(pointer, LockClass::Limited).await
                && guard.get_state().is_held_leaf()
            {
                locks.fabric.count_event("leaf_locked_ahead");
                guard.get_state().sequence.borrow_mut().lead = Some(lead);
                locks.cache_lock(guard.get_state(), Duration::ZERO);
            }
        }));
    }
}
