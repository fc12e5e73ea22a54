//! Identifies the entries of a page, a batch at a time.
//!
//! Finding the entry of one key is a long chain of dependent hashes and divisions. The chains of
//! different keys are independent, so a batch is split into columns and the compiler vectorizes them.

use multiversion::multiversion;

use super::depot::{Depot, EntryHead};

/// The number of entries that are identified together.
pub(super) const BATCH_LENGTH: usize = 64;
/// The words of a vector register.
const LANE_COUNT: usize = 8;

/// The fields of [`EntryHead`] for each entry of a batch, and the results.
#[repr(align(64))]
pub(super) struct Batch {
    ticks: [i64; BATCH_LENGTH],
    ids: [u64; BATCH_LENGTH],
    first_value_words: [u64; BATCH_LENGTH],
    second_value_words: [u64; BATCH_LENGTH],
    /// The result of [`Depot::identify_head`] for each entry.
    indexes: [i64; BATCH_LENGTH],
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl"))]
fn identify_heads(batch: &mut Batch, depot: &Depot, length: usize) {
    for position in 0..length.next_multiple_of(LANE_COUNT).min(BATCH_LENGTH) {
        batch.indexes[position] = depot.identify_head(EntryHead {
            tick: batch.ticks[position],
            id: batch.ids[position],
            value_words: [batch.first_value_words[position], batch.second_value_words[position]],
        });
    }
}

impl Batch {
    pub(super) const EMPTY: Self = Self {
        ticks: [0; BATCH_LENGTH],
        ids: [0; BATCH_LENGTH],
        first_value_words: [0; BATCH_LENGTH],
        second_value_words: [0; BATCH_LENGTH],
        indexes: [0; BATCH_LENGTH],
    };

    /// Returns, for each of at most [`BATCH_LENGTH`] `entries`, its index if it is byte for byte
    /// version 0 of a generated entry. A negative number means that it may or may not be one.
    #[inline]
    pub(super) fn identify_inserts<'a>(
        &mut self,
        depot: &Depot,
        entries: impl ExactSizeIterator<Item = (&'a [u8], &'a [u8])> + Clone,
    ) -> &[i64] {
        let length = entries.len();
        if !depot.has_short_ticks() {
            return &[-1; BATCH_LENGTH][..length];
        }
        for (position, (key, value)) in (0..BATCH_LENGTH).zip(entries.clone()) {
            let head = depot.parse_head(key, value).unwrap_or(EntryHead::INVALID);
            (self.ticks[position], self.ids[position]) = (head.tick, head.id);
            [self.first_value_words[position], self.second_value_words[position]] =
                head.value_words;
        }
        identify_heads(self, depot, length);
        if !depot.is_head_complete() {
            for (index, (key, value)) in self.indexes.iter_mut().zip(entries) {
                if *index >= 0 && !depot.matches_insert(*index as u64, key, value) {
                    *index = -1;
                }
            }
        }
        &self.indexes[..length]
    }
}
