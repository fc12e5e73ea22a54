//! Runs the large `MGET`s and `EXISTS`s of a thread one at a time, in the order of their arrival.
//!
//! Each has one deadline, and can use all of the worker's capacity. If several shared that capacity, none
//! of them might finish in time, at any repetition (journal/bug-large-mget-exceeds-timeout.md).

use std::collections::VecDeque;
use std::time::Instant;

/// A read is large if the reservations of all of its keys add up to this, as those of 8 MiB of values do.
pub(crate) const MIN_LARGE_READ_BYTES: usize = 16 << 20;
const MIN_SAMPLE_KEY_COUNT: usize = 4;
/// The reservations of 256 KiB of values.
const MAX_SAMPLE_BYTES: usize = 512 << 10;

/// Returns how many keys a read may start out of turn, if `result_count` of them have needed `measured_bytes`.
/// The sample doubles, so that one large value among its first keys does not make a read count as large.
pub(crate) fn get_sample_key_count(result_count: usize, measured_bytes: usize) -> usize {
    if measured_bytes < MAX_SAMPLE_BYTES { MIN_SAMPLE_KEY_COUNT.max(2 * result_count) } else { 0 }
}

/// For each connection whose oldest command is a large read, its index and the start of that command's timeout.
#[derive(Default)]
pub(super) struct LargeReadQueue {
    reads: VecDeque<(usize, Instant)>,
    /// Whether the first read has changed since the event loop took this flag.
    pub(super) has_advanced: bool,
}

impl LargeReadQueue {
    /// Returns whether a large read of the connection at `index` may start its keys.
    #[inline]
    pub(super) fn can_run(&self, index: usize) -> bool {
        self.reads.front().is_none_or(|&(first_index, _)| first_index == index)
    }

    /// Replaces `queued_start`, which identifies the queued read of the connection at `index`, with `new_start`.
    #[inline]
    pub(super) fn update_read(
        &mut self,
        index: usize,
        queued_start: &mut Option<Instant>,
        new_start: Option<Instant>,
    ) {
        if std::mem::replace(queued_start, new_start) != new_start {
            self.has_advanced |= self.reads.len() > 1 && self.can_run(index);
            self.reads.retain(|&(other_index, _)| other_index != index);
            self.reads.extend(new_start.map(|started_at| (index, started_at)));
        }
    }
}
