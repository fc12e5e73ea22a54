//! What a generator needs from a workload: its operations, its data and its answer checks.

use std::ops::{Bound, Range};

use farleaf::{Bytes, Entries, KeyRange, Request};
use serde::{Deserialize, Serialize};

use crate::request::create_request;
pub(crate) use crate::share::{EntryId, Share};
use crate::view::{Problem, View, Violation};

/// Every index is below this.
pub(crate) const MAX_INDEX: u64 = 1 << 39;

/// One write of an entry. The insert has number 0, and each later write the next number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct WriteId {
    pub(crate) entry: EntryId,
    pub(crate) number: u16,
}

/// A [`WriteId`] in one word: 39 bits for the index, 16 for the depot and 9 for the number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PackedWrite(u64);

const INDEX_SHIFT: u32 = 25;

impl From<WriteId> for PackedWrite {
    #[inline]
    fn from(write: WriteId) -> Self {
        Self(
            write.entry.index << INDEX_SHIFT
                | u64::from(write.entry.depot) << 9
                | u64::from(write.number),
        )
    }
}

impl From<PackedWrite> for WriteId {
    #[inline]
    fn from(PackedWrite(word): PackedWrite) -> Self {
        let entry = EntryId { depot: (word >> 9) as u16, index: word >> INDEX_SHIFT };
        Self { entry, number: word as u16 % (1 << 9) }
    }
}

/// A set of writes, as the differences between their sorted numbers. A result file compresses those to under two
/// bytes per write.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WriteSet(Vec<u64>);

impl WriteSet {
    pub(crate) fn get_length(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn list_writes(&self) -> impl Iterator<Item = PackedWrite> {
        self.0.iter().scan(0_u64, |number, &difference| {
            *number = number.wrapping_add(difference);
            Some(PackedWrite(number.rotate_left(INDEX_SHIFT)))
        })
    }
}

impl FromIterator<PackedWrite> for WriteSet {
    fn from_iter<T: IntoIterator<Item = PackedWrite>>(writes: T) -> Self {
        let mut numbers =
            Vec::from_iter(writes.into_iter().map(|it| it.0.rotate_right(INDEX_SHIFT)));
        numbers.sort_unstable();
        let mut previous = 0;
        numbers.iter_mut().for_each(|it| *it -= std::mem::replace(&mut previous, *it));
        Self(numbers)
    }
}

/// Consecutive entries of one depot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    pub(crate) depot: u16,
    pub(crate) indexes: Range<u64>,
}

/// The part of a scan that is still to be read.
#[derive(Clone, Debug)]
pub(crate) struct Scan {
    pub(crate) extent: Extent,
    pub(crate) reverse: bool,
    pub(crate) page_limit: u32,
    /// The entries that the current page still lacks. A reply may end early at its size limit.
    pub(crate) missing_count: u32,
    pub(crate) page_count: u32,
    /// Whether each page creates a snapshot, and reads that.
    pub(crate) is_snapshot: bool,
}

impl Scan {
    const UNLIMITED: u32 = u32::MAX;

    /// Returns a scan of all of `extent`, in pages of any length.
    pub(crate) fn for_extent(extent: Extent, reverse: bool) -> Self {
        let page_limit = Self::UNLIMITED;
        Self {
            extent,
            reverse,
            page_limit,
            missing_count: page_limit,
            page_count: 1,
            is_snapshot: false,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Operation {
    /// Reads an entry, or with `is_miss` a key next to it that is never inserted.
    Lookup {
        entry: EntryId,
        is_miss: bool,
    },
    /// A write that only this generator sends, after the previous write of its entry.
    Write {
        id: WriteId,
        is_delete: bool,
    },
    /// An update that any generator may send, with its event time as the version.
    Overwrite {
        entry: EntryId,
        version: f64,
    },
    /// A lookup that is followed by an `Overwrite`.
    ReadModifyWrite {
        entry: EntryId,
        version: f64,
    },
    /// An `Overwrite` of two entries of a depot, as one atomic batch.
    Batch {
        depot: u16,
        indexes: [u64; 2],
        version: f64,
    },
    /// Adds 1 to a counter, which this generator has already seen at `previous_sum`.
    Increment {
        counter: u16,
        previous_sum: i64,
    },
    /// The same, with an idempotency key of the event time `time` and the index of the generator.
    IncrementOnce {
        counter: u16,
        previous_sum: i64,
        time: f64,
        generator_index: u32,
    },
    Scan(Scan),
    /// Counts or estimates the entries of a depot at `indexes`, which no write changes.
    Count {
        depot: u16,
        indexes: Range<u64>,
        expected: u64,
        is_estimate: bool,
    },
    /// Deletes the entries of a depot whose timestamp precedes the event time `cutoff`.
    Trim {
        depot: u16,
        cutoff: f64,
    },
}

/// The type under which an operation is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Kind {
    Lookup,
    Insert,
    Update,
    Delete,
    Scan,
    Trim,
}

impl Kind {
    /// The types that count as operations of the workload.
    pub(crate) const COUNTED: [Self; 5] =
        [Self::Lookup, Self::Insert, Self::Update, Self::Delete, Self::Scan];
    pub(crate) const VARIANT_COUNT: usize = Self::Trim as usize + 1;
}

impl std::fmt::Display for Kind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

impl Operation {
    #[inline]
    pub(crate) fn get_kind(&self) -> Kind {
        match self {
            Self::Lookup { .. } | Self::ReadModifyWrite { .. } => Kind::Lookup,
            Self::Write { is_delete: true, .. } => Kind::Delete,
            Self::Write { id, .. } if id.number == 0 => Kind::Insert,
            Self::Write { .. }
            | Self::Overwrite { .. }
            | Self::Batch { .. }
            | Self::Increment { .. }
            | Self::IncrementOnce { .. } => Kind::Update,
            Self::Scan(_) | Self::Count { .. } => Kind::Scan,
            Self::Trim { .. } => Kind::Trim,
        }
    }

    #[inline]
    pub(crate) fn is_read(&self) -> bool {
        matches!(self.get_kind(), Kind::Lookup | Kind::Scan)
    }
}

/// A workload, as seen by one generator. All times are event times.
pub(crate) trait Scenario {
    /// Appends the operations that are due before `end`, with their times. The writes of an entry
    /// are in order.
    fn take_due(&mut self, end: f64, operations: &mut Vec<(f64, Operation)>);

    /// Returns a lower bound on the time of the next operation.
    fn get_next_time(&self) -> f64;

    /// Returns the time at which `write` is due.
    fn get_write_time(&self, write: WriteId) -> f64;

    /// Returns whether a lookup of the entry follows the acknowledgement of `write`.
    fn is_read_back(&self, _write: WriteId) -> bool {
        false
    }

    fn create_key(&self, entry: EntryId, is_miss: bool) -> Bytes;

    /// Appends the result of [`create_request`] for each of the `due` operations.
    fn create_requests(&self, due: &[(f64, Operation)], requests: &mut Vec<Request>) {
        requests.extend(due.iter().map(|(_, operation)| create_request(self, operation, None)));
    }

    /// Returns the key and the value of an insert or an update.
    fn create_entry(&self, write: WriteId) -> (Bytes, Bytes);

    /// Returns the key and the value of an [`Operation::Overwrite`].
    fn create_overwrite(&self, entry: EntryId, _version: f64) -> (Bytes, Bytes) {
        self.create_entry(WriteId { entry, number: 1 })
    }

    /// Notes the acknowledgement, at the wall-clock time `now`, of an [`Operation::Overwrite`].
    fn record_overwrite(&mut self, _entry: EntryId, _view: &View<'_>, _now: f64) {}

    /// Notes the result of an [`Operation::Increment`].
    fn record_sum(&mut self, _counter: u16, _sum: i64) {}

    /// Notes that a write of some generator exceeded its timeout in the last step.
    fn excuse_late_writes(&mut self) {}

    /// Returns, in key order, the entries that may exist at `times.end` if those with timestamps
    /// before `times.start` are trimmed. Every depot has an extent.
    fn list_extents(&self, times: Range<f64>) -> Vec<Extent>;

    /// Appends the entries of `extent` as they are after all writes before `time`.
    fn append_entries(&self, extent: &Extent, time: f64, entries: &mut Entries);

    /// Returns the keys of `depot` whose timestamp precedes `cutoff`, which may be infinite.
    fn get_depot_range(&self, depot: u16, cutoff: f64) -> KeyRange;

    fn check_lookup(
        &self,
        entry: EntryId,
        value: Option<&[u8]>,
        view: &View<'_>,
    ) -> Result<(), Violation>;

    /// Returns whether a range delete may have removed `entry`.
    fn is_trimmable(&self, _entry: EntryId, _view: &View<'_>) -> bool {
        false
    }

    /// Checks the next `page` of `scan` with a [`PageCheck`], and moves `scan` past it.
    fn check_page(
        &self,
        scan: &mut Scan,
        page: &Entries,
        is_last: bool,
        view: &View<'_>,
    ) -> Result<(), Violation>;

    fn create_range(&self, extent: &Extent) -> KeyRange {
        let create_key = |index| self.create_key(EntryId { depot: extent.depot, index }, false);
        KeyRange {
            start: Bound::Included(create_key(extent.indexes.start)),
            end: Bound::Excluded(create_key(extent.indexes.end)),
        }
    }
}

/// Checks the order, the bounds and the completeness of a page, and moves its scan past it.
pub(crate) struct PageCheck<'a, F> {
    scan: &'a mut Scan,
    /// The indexes that the rest of the page may hold.
    remaining: Range<u64>,
    entry_count: usize,
    is_last: bool,
    /// Checks that a range of indexes, never empty, may be absent.
    check_gap: F,
}

impl<'a, F: Fn(Range<u64>) -> Result<(), Violation>> PageCheck<'a, F> {
    /// Starts the check of a page of `entry_count` entries.
    #[inline]
    pub(crate) fn start(
        scan: &'a mut Scan,
        entry_count: usize,
        is_last: bool,
        check_gap: F,
    ) -> Result<Self, Violation> {
        let remaining = scan.extent.indexes.clone();
        let check = Self { scan, remaining, entry_count, is_last, check_gap };
        if entry_count > check.scan.missing_count as usize || (entry_count == 0 && !is_last) {
            return Err(check.report_problem(Problem::PageLength, check.remaining.start));
        }
        Ok(check)
    }

    #[inline]
    fn report_problem(&self, problem: Problem, index: u64) -> Violation {
        Violation { problem, entry: EntryId { depot: self.scan.extent.depot, index } }
    }

    /// Returns the violation of a page whose next key is not generated.
    #[inline]
    pub(crate) fn report_unknown_key(&self) -> Violation {
        let Range { start, end } = self.remaining;
        self.report_problem(Problem::UnknownKey, if self.scan.reverse { end } else { start })
    }

    /// Checks the position of the next entry of the page, which has `index`.
    #[inline(always)]
    pub(crate) fn add_entry(&mut self, index: u64) -> Result<(), Violation> {
        if !self.remaining.contains(&index) {
            return Err(self.report_problem(Problem::OutOfOrder, index));
        }
        let gap = if self.scan.reverse {
            index + 1..std::mem::replace(&mut self.remaining.end, index)
        } else {
            std::mem::replace(&mut self.remaining.start, index + 1)..index
        };
        if gap.is_empty() { Ok(()) } else { (self.check_gap)(gap) }
    }

    /// Adds the entries with `indexes`, whose first and last are not negative, if each is next to
    /// the one before. Returns whether it did.
    #[inline]
    pub(crate) fn add_adjacent_entries(&mut self, indexes: &[i64]) -> Result<bool, Violation> {
        let &[first, .., last] = indexes else { return Ok(false) };
        let step = if self.scan.reverse { -1 } else { 1 };
        let pairs = indexes.iter().zip(&indexes[1..]);
        let difference =
            pairs.fold(0, |difference, (left, right)| difference | (right - left - step));
        if difference != 0 || !self.remaining.contains(&(last as u64)) {
            return Ok(false);
        }
        self.add_entry(first as u64)?;
        match self.scan.reverse {
            true => self.remaining.end = last as u64,
            false => self.remaining.start = last as u64 + 1,
        }
        Ok(true)
    }

    /// Ends the check, after every entry was added.
    #[inline]
    pub(crate) fn finish(self) -> Result<(), Violation> {
        if self.is_last && !self.remaining.is_empty() {
            (self.check_gap)(self.remaining.clone())?;
        }
        self.scan.extent.indexes = self.remaining;
        if self.scan.page_limit != Scan::UNLIMITED {
            self.scan.missing_count -= self.entry_count as u32;
        }
        Ok(())
    }
}
