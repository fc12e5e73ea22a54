//! The rule that keeps a delegated write from overwriting one that began after it had returned.
//!
//! A request can be delayed for any time, and its sender may have reported an unknown outcome
//! meanwhile. The holder therefore counts *ticks*. It sends them with its answers, and a sender
//! *echoes* the latest one, which states that its requests were still pending after that tick. The
//! holder stamps each write with the tick at its arrival, by when it had begun.
//!
//! A delegated write is applied only if its echo is later than the stamp of every write to its key.
//! It was then pending when all of those had begun. No clock is involved (journal/late-writes.md).

use std::cell::{Cell, OnceCell};
use std::hash::Hasher;

use rustc_hash::FxHasher;

/// Keys share this many stamps. A collision costs an overwrite the wait for an echo.
const BUCKET_COUNT: usize = 8192;

/// Bounds on the stamps of the writes to one locked leaf.
#[derive(Clone, Copy, Default)]
pub(crate) struct LeafHistory {
    /// Covers the writes that have no stamp: those of earlier holders, loads and range deletes.
    floor: u64,
    /// Covers the writes to keys that are absent, so that an insert need not look at the stamp of its key.
    deleted_at: u64,
}

impl LeafHistory {
    /// Returns whether `echo` is later than the writes that have no stamp.
    #[inline]
    pub(crate) fn precedes_echo(self, echo: u64) -> bool {
        self.floor < echo
    }
}

#[derive(Default)]
pub(crate) struct WriteOrder {
    tick: Cell<u64>,
    stamps: OnceCell<Box<[Cell<u64>]>>,
}

/// Returns the index of the stamp of `key`.
#[inline]
pub(crate) fn get_bucket(key: &[u8]) -> u16 {
    let mut hasher = FxHasher::default();
    hasher.write(key);
    (hasher.finish() % BUCKET_COUNT as u64) as u16
}

impl WriteOrder {
    /// Returns the stamp of a write that has begun by now.
    #[inline]
    pub(crate) fn get_stamp(&self) -> u64 {
        self.tick.get()
    }

    /// Returns a tick that is later than every stamp so far.
    #[inline]
    pub(crate) fn advance_tick(&self) -> u64 {
        self.tick.update(|tick| tick + 1);
        self.tick.get()
    }

    /// Returns the history of a leaf whose keys may all have been written just now.
    pub(crate) fn start_history(&self) -> LeafHistory {
        LeafHistory { floor: self.get_stamp(), deleted_at: 0 }
    }

    #[inline]
    fn get_stamps(&self) -> &[Cell<u64>] {
        self.stamps.get_or_init(|| vec![Cell::new(0); BUCKET_COUNT].into())
    }

    /// Starts loading the stamp of `bucket` into the processor's cache.
    #[inline]
    pub(crate) fn prefetch_stamp(&self, bucket: usize) {
        farleaf_fabric::prefetch(&self.get_stamps()[bucket]);
    }

    /// Returns whether `echo` is later than every write to a key of `bucket`.
    #[inline]
    pub(crate) fn is_current(
        &self,
        history: LeafHistory,
        bucket: usize,
        is_present: bool,
        echo: u64,
    ) -> bool {
        let was_never_written = !is_present && history.deleted_at < echo;
        history.precedes_echo(echo) && (was_never_written || self.get_stamps()[bucket].get() < echo)
    }

    /// Records a write with `stamp` whose condition has held.
    #[inline]
    pub(crate) fn record_write(
        &self,
        history: &Cell<LeafHistory>,
        bucket: usize,
        is_delete: bool,
        stamp: u64,
    ) {
        let latest = &self.get_stamps()[bucket];
        latest.update(|latest| latest.max(stamp));
        if is_delete {
            // A delete that has waited can remove the value of a write with a later stamp.
            history.update(|it| LeafHistory { deleted_at: it.deleted_at.max(latest.get()), ..it });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes that have waited are applied in any order of their stamps.
    #[test]
    fn an_echo_is_current_only_if_it_is_later_than_every_write_to_its_key() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let floor = random.u64(..4);
            let order = WriteOrder { tick: Cell::new(floor), ..WriteOrder::default() };
            let history = Cell::new(order.start_history());
            let (mut latest_stamps, mut is_present) = ([floor; 3], [false; 3]);
            for _ in 0..random.usize(..8) {
                let (key, is_delete, stamp) = (random.usize(..3), random.bool(), random.u64(..8));
                order.record_write(&history, key, is_delete, stamp);
                (latest_stamps[key], is_present[key]) = (latest_stamps[key].max(stamp), !is_delete);
            }
            for key in 0..3 {
                let is_current =
                    |&echo: &u64| order.is_current(history.get(), key, is_present[key], echo);
                assert_eq!((0..9).find(is_current), Some(latest_stamps[key] + 1));
            }
        }
    }
}
