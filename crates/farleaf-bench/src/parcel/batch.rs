//! Identifies the entries of a page, and creates those of loads and requests, a batch at a time.
//!
//! Finding the entry of one key is a long chain of dependent hashes and divisions. The chains of
//! different keys are independent, so a batch is split into columns and the compiler vectorizes them.

use std::ops::Range;

use farleaf::Entries;
use multiversion::multiversion;

use super::depot::{Depot, EntryHead, HeadWords, TickShare};
use super::history::History;
use crate::hash::HashStream;
use crate::scenario::EntryId;
use crate::workload::ParcelMix;

/// The number of entries that are identified together.
pub(super) const BATCH_LENGTH: usize = 64;
/// The words of a vector register.
pub(super) const LANE_COUNT: usize = 8;

/// The entries of a batch, in columns.
#[repr(align(64))]
pub(super) struct Batch {
    /// A column for each field of an [`EntryHead`], or of [`HeadWords`].
    words: [[u64; BATCH_LENGTH]; 4],
    /// The index of each entry, or -1 if its head is not that of a version 0.
    indexes: [i64; BATCH_LENGTH],
    /// For the two entries that each head may be: their hashes and their ticks.
    candidate_hashes: [[HashStream; BATCH_LENGTH]; 2],
    candidate_ticks: [[f64; BATCH_LENGTH]; 2],
    tick_shares: [TickShare; BATCH_LENGTH],
    depots: [u64; BATCH_LENGTH],
    weights: [f64; BATCH_LENGTH],
}

/// Rounds up to whole vectors within a batch. With `next_multiple_of`, the compiler keeps a bounds
/// check in the loop, and then runs the last 8 iterations in scalar code.
#[inline(always)]
fn round_to_lanes(length: usize) -> usize {
    length.div_ceil(LANE_COUNT).min(BATCH_LENGTH / LANE_COUNT) * LANE_COUNT
}

/// Copies the words of each entry into the columns. Inlining would leave this loop too few registers.
#[inline(never)]
fn load_heads<'a>(
    batch: &mut Batch,
    depot: &Depot,
    entries: impl Iterator<Item = (&'a [u8], &'a [u8])>,
) {
    for (position, (key, value)) in (0..BATCH_LENGTH).zip(entries) {
        match depot.load_head_words(key, value) {
            Some(words) => batch.set_words(position, words),
            None => batch.words[0][position] = 0,
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512bw+avx512vl", "x86_64+avx2+bmi2"))]
fn identify_heads(batch: &mut Batch, depot: &Depot, page: &Entries, positions: Range<usize>) {
    let length = positions.len().min(BATCH_LENGTH);
    load_heads(batch, depot, page.iter_range(positions));
    // A vector loop evaluates both sides of a branch, and so would divide by a resolution of 1.
    match depot.with_unit_resolution() {
        Some(depot) => batch.identify_words(&depot, length),
        None => batch.identify_words(depot, length),
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2+bmi2"))]
fn create_heads(batch: &mut Batch, depot: &Depot, first_index: u64) {
    for position in 0..BATCH_LENGTH {
        batch.set_head(position, depot.create_head(first_index + position as u64));
    }
}

/// Creates the head of the entry at each of `batch.indexes`, in the depot of the same position.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2+bmi2"))]
fn create_scattered_heads(batch: &mut Batch, mix: &ParcelMix, length: usize) {
    for position in 0..round_to_lanes(length) {
        let depot = Depot::new(mix, batch.depots[position] as u16, batch.weights[position]);
        let head = depot.create_head(batch.indexes[position] as u64);
        let tick = if depot.has_short_ticks() { head.tick } else { -1 };
        batch.set_head(position, EntryHead { tick, ..head });
    }
}

/// Sets `times` to the insert times of the entries at `indexes`.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2+bmi2"))]
pub(super) fn compute_insert_times(
    history: &History,
    depot: &Depot,
    indexes: &[u64; LANE_COUNT],
    times: &mut [f64],
) {
    for ((time, &index), tick) in times.iter_mut().zip(indexes).zip(depot.get_ticks(indexes)) {
        *time = history.get_punctual_time(tick, depot.get_hashes(index));
    }
    if history.mix.late_ratio > 0.0 {
        for (time, &index) in times.iter_mut().zip(indexes) {
            *time += history.get_late_delay(depot.get_hashes(index));
        }
    }
}

impl Batch {
    pub(super) const EMPTY: Self = Self {
        words: [[0; BATCH_LENGTH]; 4],
        indexes: [0; BATCH_LENGTH],
        candidate_hashes: [[HashStream::ZERO; BATCH_LENGTH]; 2],
        candidate_ticks: [[0.0; BATCH_LENGTH]; 2],
        tick_shares: [TickShare::WHOLE; BATCH_LENGTH],
        depots: [0; BATCH_LENGTH],
        weights: [1.0; BATCH_LENGTH],
    };

    #[inline(always)]
    fn get_words(&self, position: usize) -> HeadWords {
        std::array::from_fn(|column| self.words[column][position])
    }

    #[inline(always)]
    fn set_words(&mut self, position: usize, words: HeadWords) {
        self.words.iter_mut().zip(words).for_each(|(column, word)| column[position] = word);
    }

    /// Each step is a loop of its own. A longer chain of dependent instructions fills the processor's scheduler, so
    /// that the vectors no longer overlap.
    #[inline(always)]
    fn identify_words(&mut self, depot: &Depot, length: usize) {
        let positions = 0..round_to_lanes(length);
        for position in positions.clone() {
            let head = depot.parse_head(self.get_words(position));
            self.set_head(position, head);
            self.indexes[position] = depot.find_first_candidate(head.tick);
        }
        for candidate in 0..2 {
            let get_index = |position: usize| (self.indexes[position] + candidate as i64) as u64;
            let (hashes, ticks) =
                (&mut self.candidate_hashes[candidate], &mut self.candidate_ticks[candidate]);
            positions.clone().for_each(|it| hashes[it] = depot.get_hashes(get_index(it)));
            positions.clone().for_each(|it| ticks[it] = hashes[it].get_fraction(0));
            positions.clone().for_each(|it| ticks[it] = depot.get_tick(get_index(it), ticks[it]));
        }
        for position in positions.clone() {
            let ([left, right], head) = (&mut self.candidate_hashes, self.words[0][position]);
            let [has_left, has_right] =
                [0, 1].map(|it| self.candidate_ticks[it][position] == head as i64 as f64);
            let share = TickShare::for_id(self.words[1][position], has_left, has_right);
            let (index, is_right) = (self.indexes[position], share.is_second() | !has_left);
            let is_found = (index >= 0) & (has_left | has_right);
            self.indexes[position] = if is_found { index + i64::from(is_right) } else { -1 };
            left[position] = left[position].replace_if(is_right, right[position]);
            self.tick_shares[position] = share;
        }
        for position in positions {
            let (head, hashes) = (self.get_head(position), self.candidate_hashes[0][position]);
            let expected = depot.assemble_head(head.tick, hashes, self.tick_shares[position]);
            self.indexes[position] |= -i64::from(head.id != expected.id)
                | -i64::from(head.value_words[0] != expected.value_words[0])
                | -i64::from(head.value_words[1] != expected.value_words[1]);
        }
    }

    #[inline(always)]
    fn get_head(&self, position: usize) -> EntryHead {
        let [tick, id, value_words @ ..] = self.get_words(position);
        EntryHead { tick: tick as i64, id, value_words }
    }

    #[inline(always)]
    fn set_head(&mut self, position: usize, head: EntryHead) {
        let [first, second] = head.value_words;
        self.set_words(position, [head.tick as u64, head.id, first, second]);
    }

    /// Appends version 0 of the entries at `indexes`. Returns `false`, having appended nothing, if
    /// the depot has long ticks or long entries.
    pub(super) fn append_inserts(
        &mut self,
        depot: &Depot,
        indexes: Range<u64>,
        entries: &mut Entries,
    ) -> bool {
        if !depot.has_short_ticks() || !depot.is_head_complete() {
            return false;
        }
        for first_index in indexes.clone().step_by(BATCH_LENGTH) {
            create_heads(self, depot, first_index);
            for position in 0..BATCH_LENGTH.min((indexes.end - first_index) as usize) {
                depot.append_head(self.get_head(position), entries);
            }
        }
        true
    }

    /// Returns a function from the position of each of at most [`BATCH_LENGTH`] `entries` to the
    /// head of its version 0, or to `None` if the depot has long ticks.
    #[inline]
    pub(super) fn create_heads(
        &mut self,
        history: &History,
        entries: impl ExactSizeIterator<Item = EntryId>,
    ) -> impl Fn(usize) -> Option<EntryHead> {
        let length = entries.len();
        for (position, EntryId { depot, index }) in (0..BATCH_LENGTH).zip(entries) {
            (self.depots[position], self.indexes[position]) = (depot.into(), index as i64);
            self.weights[position] = history.weights[usize::from(depot)];
        }
        create_scattered_heads(self, &history.mix, length);
        |position| Some(self.get_head(position)).filter(|head| head.tick >= 0)
    }

    /// Returns, for the entry at each of at most [`BATCH_LENGTH`] `positions` of `page`, its index
    /// if it is byte for byte version 0 of a generated entry. A negative number means that it may
    /// or may not be one.
    #[inline]
    pub(super) fn identify_inserts(
        &mut self,
        depot: &Depot,
        page: &Entries,
        positions: Range<usize>,
    ) -> &[i64] {
        let length = positions.len();
        if !depot.has_short_ticks() {
            return &[-1; BATCH_LENGTH][..length];
        }
        identify_heads(self, depot, page, positions.clone());
        if !depot.is_head_complete() {
            for (index, position) in self.indexes.iter_mut().zip(positions) {
                let (key, value) = (page.get_key(position), page.get_value(position));
                if *index >= 0 && !depot.matches_insert(*index as u64, key, value) {
                    *index = -1;
                }
            }
        }
        &self.indexes[..length]
    }
}
