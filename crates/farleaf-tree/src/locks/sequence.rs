//! Detects writes that pass through a held leaf, as the deletes of old entries do. They reach one block after
//! another, although seldom in order, where the writes of a hot key stay in one.

use std::time::Duration;

use farleaf_fabric::Timestamp;

use crate::request::Bytes;

/// A sequence has written at least this many blocks, and this fraction of those of its leaf.
const MIN_BLOCK_COUNT: u32 = 3;
const MIN_BLOCK_DIVISOR: u32 = 4;
/// The first commit shows no speed, since it takes what has queued up. A longer time would leave the first locks
/// behind a fast sequence.
const MIN_ELAPSED_TIME: Duration = Duration::from_millis(1);

/// The blocks of a leaf that have been written since it was locked.
#[derive(Default)]
pub(crate) struct WriteSequence {
    started_at: Timestamp,
    /// One bit for each block.
    written_blocks: u64,
    /// If the leaf was locked ahead of a sequence: when, and how many leaves that was from the one of the sequence.
    pub(crate) lead: Option<(Timestamp, usize)>,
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

    /// Records a commit to the `blocks` that have a bit, of `block_count` in all.
    /// If that advances a sequence, returns how many leaves it passes per second.
    pub(crate) fn record_commit(
        &mut self,
        blocks: u64,
        block_count: usize,
        now: Timestamp,
    ) -> Option<f32> {
        if self.written_blocks == 0 {
            self.started_at = now;
        }
        let has_advanced = blocks & !self.written_blocks != 0;
        self.written_blocks |= blocks;
        let written_count = self.written_blocks.count_ones();
        let min_count = MIN_BLOCK_COUNT.max(block_count as u32 / MIN_BLOCK_DIVISOR);
        let elapsed = (now - self.started_at).max(MIN_ELAPSED_TIME);
        let speed = written_count as f32 / block_count as f32 / elapsed.as_secs_f32();
        // A sequence can pass several leaves in the time of one commit.
        let lead_speed = self.lead.map_or(0.0, |(locked_at, leaf_count)| {
            leaf_count as f32 / (now - locked_at).max(MIN_ELAPSED_TIME).as_secs_f32()
        });
        (has_advanced && written_count >= min_count).then_some(speed.max(lead_speed))
    }
}
