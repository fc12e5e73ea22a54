//! Identifies the entries of a page, and creates those of loads and requests, a batch at a time.
//!
//! An entry is a long chain of dependent hashes and divisions. The chains of different entries are independent, so
//! a batch is split into columns and the compiler vectorizes them. A page is compared with a *run*: the generated
//! entries with consecutive indexes, from that of its lowest key on.

use std::ops::Range;

use farleaf::Entries;
use multiversion::multiversion;

use super::depot::{Depot, EntryHead, HeadWords};
use super::history::History;
use crate::hash::HashStream;
use crate::scenario::EntryId;
use crate::workload::ParcelMix;

/// The number of entries that are identified together.
pub(super) const BATCH_LENGTH: usize = 64;
/// The words of a vector register.
pub(super) const LANE_COUNT: usize = 8;

/// A run needs the ticks of both of its neighbors.
const NEIGHBOR_COUNT: usize = 2;
const COLUMN_LENGTH: usize = BATCH_LENGTH + LANE_COUNT;
/// A further run for a page has at most this many entries for each that the page had in the run before.
const MAX_RUN_SPARSITY: usize = 4;

/// The entries of a batch, in columns.
#[repr(align(64))]
pub(super) struct Batch {
    /// A column for each field of an [`EntryHead`], or of [`HeadWords`].
    words: [[u64; COLUMN_LENGTH]; 4],
    /// Those of a run, from its lower neighbor on.
    hashes: [HashStream; COLUMN_LENGTH + LANE_COUNT],
    ticks: [f64; COLUMN_LENGTH + LANE_COUNT],
    /// The index of each entry, or -1 if its head is not that of a version 0.
    indexes: [i64; COLUMN_LENGTH],
    depots: [u64; COLUMN_LENGTH],
    weights: [f64; COLUMN_LENGTH],
}

/// The entries of the columns that a page has not passed.
#[derive(Default)]
struct Run {
    first_index: i64,
    positions: Range<usize>,
    /// The entries of the page that were left when the run was created.
    page_count: usize,
}

/// Rounds up to whole vectors within a column. With `next_multiple_of`, the compiler keeps a bounds
/// check in the loop, and then runs the last 8 iterations in scalar code.
#[inline(always)]
fn round_to_lanes(length: usize) -> usize {
    length.div_ceil(LANE_COUNT).min(COLUMN_LENGTH / LANE_COUNT) * LANE_COUNT
}

/// Fills the columns with the heads of at least `length` entries from `first_index` on, or with their [`HeadWords`]
/// if `is_encoded`. Returns their number.
///
/// Each step is a loop of its own. A longer chain of dependent instructions fills the processor's scheduler, so
/// that the vectors no longer overlap.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512bw+avx512vl", "x86_64+avx2+bmi2"))]
fn create_run(
    batch: &mut Batch,
    depot: &Depot,
    first_index: u64,
    length: usize,
    is_encoded: bool,
) -> usize {
    let positions = 0..round_to_lanes(length + NEIGHBOR_COUNT);
    let get_index = |position: usize| (first_index + position as u64).wrapping_sub(1);
    positions.clone().for_each(|it| batch.hashes[it] = depot.get_hashes(get_index(it)));
    positions.clone().for_each(|it| batch.ticks[it] = batch.hashes[it].get_vector_fraction(0));
    positions
        .clone()
        .for_each(|it| batch.ticks[it] = depot.get_tick(get_index(it), batch.ticks[it]));
    if first_index == 0 {
        batch.ticks[0] = -1.0;
    }
    for position in positions.clone() {
        let ticks = std::array::from_fn(|offset| batch.ticks[position + offset]);
        batch.set_head(position, depot.assemble_head(ticks, batch.hashes[position + 1]));
    }
    if is_encoded {
        positions.clone().for_each(|it| batch.set_words(it, depot.encode_head(batch.get_head(it))));
    }
    positions.end - NEIGHBOR_COUNT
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
        words: [[0; COLUMN_LENGTH]; 4],
        hashes: [HashStream::ZERO; COLUMN_LENGTH + LANE_COUNT],
        ticks: [0.0; COLUMN_LENGTH + LANE_COUNT],
        indexes: [0; COLUMN_LENGTH],
        depots: [0; COLUMN_LENGTH],
        weights: [1.0; COLUMN_LENGTH],
    };

    #[inline(always)]
    fn get_words(&self, position: usize) -> HeadWords {
        std::array::from_fn(|column| self.words[column][position])
    }

    #[inline(always)]
    fn set_words(&mut self, position: usize, words: HeadWords) {
        self.words.iter_mut().zip(words).for_each(|(column, word)| column[position] = word);
    }

    /// Returns whether the entry at `position` of a run has `words`.
    #[inline(always)]
    fn has_words(&self, position: usize, words: HeadWords) -> bool {
        let get_difference = |column: usize| self.words[column][position] ^ words[column];
        get_difference(0) | get_difference(1) | get_difference(2) | get_difference(3) == 0
    }

    /// Sets `self.indexes` for the entries at `positions` of `page`, which it visits in the order of their keys.
    #[inline(never)]
    fn match_runs<const IS_REVERSE: bool>(
        &mut self,
        depot: &Depot,
        page: &Entries,
        positions: Range<usize>,
    ) {
        let (mut entries, mut run) = (page.iter_range(positions).enumerate(), Run::default());
        let (mut first_index, mut next, mut end) = (0, 0, 0);
        while let Some((position, (key, value))) =
            if IS_REVERSE { entries.next_back() } else { entries.next() }
        {
            self.indexes[position] = match depot.load_head_words(key, value) {
                Some(words) if next < end.min(COLUMN_LENGTH) && self.has_words(next, words) => {
                    next += 1;
                    first_index + next as i64 - 1
                }
                _ => {
                    run.positions.start = next;
                    let index = self.seek_entry(depot, &mut run, (key, value), entries.len() + 1);
                    (first_index, next, end) =
                        (run.first_index, run.positions.start, run.positions.end);
                    index.unwrap_or(-1)
                }
            };
        }
    }

    /// Advances `run` past the entry that is the first of `page_count` remaining ones, and replaces `run` if it ends
    /// before. Returns the index of the entry, if it has the head of a version 0.
    #[inline(never)]
    fn seek_entry(
        &mut self,
        depot: &Depot,
        run: &mut Run,
        (key, value): (&[u8], &[u8]),
        page_count: usize,
    ) -> Option<i64> {
        let words = depot.load_head_words(key, value)?;
        let get_key = |[timestamp, id, ..]: HeadWords| [timestamp, id].map(u64::from_be);
        let seek_key = |batch: &Self, run: &mut Run| {
            run.positions.find(|&position| get_key(batch.get_words(position)) >= get_key(words))
        };
        let position = seek_key(self, run).or_else(|| {
            let first_index = depot.find_first_candidate(depot.parse_key(key)?.0)?;
            let passed_count = run.page_count.checked_sub(page_count).unwrap_or(page_count);
            let length = page_count.min(passed_count * MAX_RUN_SPARSITY) + 1;
            let positions = 0..create_run(self, depot, first_index, length, true);
            *run = Run { first_index: first_index as i64, positions, page_count };
            seek_key(self, run)
        })?;
        self.has_words(position, words).then_some(run.first_index + position as i64)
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
            create_run(self, depot, first_index, BATCH_LENGTH, false);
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
    /// or may not be one. The keys descend if `is_reverse`.
    #[inline]
    pub(super) fn identify_inserts(
        &mut self,
        depot: &Depot,
        page: &Entries,
        positions: Range<usize>,
        is_reverse: bool,
    ) -> &[i64] {
        let length = positions.len();
        if !depot.has_short_ticks() {
            return &[-1; BATCH_LENGTH][..length];
        }
        match is_reverse {
            true => self.match_runs::<true>(depot, page, positions.clone()),
            false => self.match_runs::<false>(depot, page, positions.clone()),
        }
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
