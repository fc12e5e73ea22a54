//! Detects writes that pass through a held leaf, as the deletes of old entries do. They reach one block after
//! another, although seldom in order, where the writes of a hot key stay in one.

use std::time::Duration;

use farleaf_fabric::Timestamp;

use crate::request::Bytes;

/// A sequence has written at least this many blocks, and this fraction of those of its leaf.
const MIN_BLOCK_COUNT: u32 = 3;
const MIN_BLOCK_DIVISOR: u32 = 4;
/// The first commits show no speed, since they take what has queued up.
const MIN_ELAPSED_TIME: Duration = Duration::from_millis(4);

/// The blocks of a leaf that have been written since it was locked.
#[derive(Default)]
pub(crate) struct WriteSequence {
    started_at: Timestamp,
    /// One bit for each block.
    written_blocks: u64,
    /// Where the following leaves end that this worker has locked for the sequence.
    pub(crate) held_high: Option<Bytes>,
    /// One bit for the slot of each sender to which those have been announced.
    senders: Vec<u64>,
}

impl WriteSequence {
    /// Returns whether the sender with `slot` is new.
    pub(crate) fn add_sender(&mut self, slot: u32) -> bool {
        let (index, bit) = (slot as usize / 64, 1 << (slot % 64));
        self.senders.resize(self.senders.len().max(index + 1), 0);
        let is_new = self.senders[index] & bit == 0;
        self.senders[index] |= bit;
        is_new
    }

    /// Records a commit of `write_count` writes from the block `first` to the block `last`, of `block_count` in all.
    /// If that advances a sequence, returns how many leaves it passes per second.
    pub(crate) fn record_commit(
        &mut self,
        [first, last]: [usize; 2],
        write_count: usize,
        block_count: usize,
        now: Timestamp,
    ) -> Option<f32> {
        if self.written_blocks == 0 {
            self.started_at = now;
        }
        let is_dense = write_count > last - first;
        let blocks = if is_dense { (2 << last) - (1 << first) } else { 1 << first | 1 << last };
        let has_advanced = blocks & !self.written_blocks != 0;
        self.written_blocks |= blocks;
        let written_count = self.written_blocks.count_ones();
        let min_count = MIN_BLOCK_COUNT.max(block_count as u32 / MIN_BLOCK_DIVISOR);
        let elapsed = (now - self.started_at).max(MIN_ELAPSED_TIME);
        (has_advanced && written_count >= min_count)
            .then(|| written_count as f32 / block_count as f32 / elapsed.as_secs_f32())
    }
}
