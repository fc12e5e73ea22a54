//! Which writes a read must see and which it may see.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::overdue::{OverdueRecorder, Writer};
use crate::scenario::{EntryId, PackedWrite, Share, WriteId};
use crate::unfinished::UnfinishedWrites;

/// What is wrong with an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Problem {
    #[error("the value was never written")]
    UnknownValue,
    #[error("a key next to it was returned and never written")]
    UnknownKey,
    #[error("the answer shows a write that was not yet due")]
    Premature,
    #[error("the answer misses an acknowledged write")]
    Stale,
    /// It is no error of the index if that write was late, which the [`OverdueRecorder`] decides.
    #[error("the answer misses a write that was due more than the write timeout earlier")]
    Overdue,
    /// It is no error of the index if a write or a range delete was late.
    #[error("the entry outlasts a range delete that was due more than the write timeout earlier")]
    Untrimmed,
    #[error("the key is repeated, out of order or out of bounds")]
    OutOfOrder,
    #[error("the page is longer than its limit, or empty before the end of the range")]
    PageLength,
    #[error("a write reported the wrong previous state")]
    PreviousState,
    #[error("the count of the range that starts here is wrong")]
    WrongCount,
    #[error("the response has the wrong type")]
    ResponseType,
}

/// A wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("depot {}, entry {}: {problem}", entry.depot, entry.index)]
pub(crate) struct Violation {
    pub(crate) problem: Problem,
    pub(crate) entry: EntryId,
}

/// The writes that a read never requires.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OptionalWrites {
    /// Generators that may be killed.
    pub(crate) victims: Vec<u64>,
    /// The event time from which their writes are optional.
    pub(crate) victims_from: f64,
    /// Each process reads these from the result files of the earlier runs.
    #[serde(skip)]
    pub(crate) unfinished: Arc<UnfinishedWrites>,
}

/// The recent writes of one generator. A write that is due and not listed was acknowledged before
/// every outstanding read was sent.
///
/// Every write is added, acknowledged and dropped, and few are ever searched for. So this is a log
/// in the order of the due times, which touches memory sequentially, and not a hash table.
pub(crate) struct OwnWrites {
    pub(crate) share: Share,
    optional: OptionalWrites,
    log: VecDeque<LoggedWrite>,
    /// The position of the front of `log`.
    first_position: LogPosition,
    /// For each slice of event time that has writes in `log`, its end and its first position.
    slices: VecDeque<(f64, LogPosition)>,
    /// The caller's tag for each write that waits for the write at a position.
    queued: FxHashMap<LogPosition, usize>,
    /// For each depot, the index after the highest that has an acknowledged write.
    acknowledged_ends: Box<[u64]>,
}

/// The number of writes that were added before a write. It wraps around.
pub(crate) type LogPosition = u32;

#[derive(Clone, Copy, Default)]
struct LoggedWrite {
    write: PackedWrite,
    /// Infinite until the acknowledgement.
    acknowledged_at: f64,
}

impl OwnWrites {
    /// Creates a log that holds `capacity` writes without an allocation or a page fault.
    pub(crate) fn new(share: Share, optional: OptionalWrites, capacity: usize) -> Self {
        let mut log = VecDeque::from(vec![LoggedWrite::default(); capacity]);
        log.clear();
        Self {
            share,
            optional,
            log,
            first_position: 0,
            slices: VecDeque::new(),
            queued: FxHashMap::default(),
            acknowledged_ends: vec![0; 1 << u16::BITS].into(),
        }
    }

    #[inline]
    fn get_offset(&self, position: LogPosition) -> usize {
        position.wrapping_sub(self.first_position) as usize
    }

    /// Adds a write that is due before `slice_end`, and not before any earlier `slice_end`.
    #[inline]
    pub(crate) fn add_write(&mut self, write: WriteId, slice_end: f64) -> LogPosition {
        let position = self.first_position.wrapping_add(self.log.len() as LogPosition);
        if self.slices.back().is_none_or(|&(end, _)| end != slice_end) {
            self.slices.push_back((slice_end, position));
        }
        self.log.push_back(LoggedWrite { write: write.into(), acknowledged_at: f64::INFINITY });
        position
    }

    /// Returns the offset in the log of `write`, which is due at `time`.
    fn find_write(&self, write: WriteId, time: f64) -> Option<usize> {
        let slice = self.slices.partition_point(|&(end, _)| end <= time);
        let start = self.get_offset(self.slices.get(slice)?.1);
        let next = self.slices.get(slice + 1);
        let end = next.map_or(self.log.len(), |&(_, position)| self.get_offset(position));
        let write = PackedWrite::from(write);
        Some(start + self.log.range(start..end).position(|logged| logged.write == write)?)
    }

    /// Returns whether `write`, which is due at `time`, is outstanding. If so, its
    /// `acknowledge_write` returns `tag`.
    pub(crate) fn queue_after(&mut self, write: WriteId, time: f64, tag: usize) -> bool {
        let offset = self.find_write(write, time);
        let Some(offset) = offset.filter(|&offset| self.log[offset].acknowledged_at.is_infinite())
        else {
            return false;
        };
        self.queued.insert(self.first_position.wrapping_add(offset as LogPosition), tag);
        true
    }

    /// Returns the tag of the next write of `entry`, if that is due.
    #[inline]
    pub(crate) fn acknowledge_write(
        &mut self,
        entry: EntryId,
        position: LogPosition,
        now: f64,
    ) -> Option<usize> {
        let offset = self.get_offset(position);
        self.log[offset].acknowledged_at = now;
        let end = &mut self.acknowledged_ends[usize::from(entry.depot)];
        *end = (*end).max(entry.index + 1);
        if self.queued.is_empty() { None } else { self.queued.remove(&position) }
    }

    /// Returns an index from which no entry of `depot` has an acknowledged write of this generator.
    #[inline]
    pub(crate) fn get_acknowledged_end(&self, depot: u16) -> u64 {
        self.acknowledged_ends[usize::from(depot)]
    }

    /// Drops the oldest writes that were acknowledged up to `time`, which no outstanding read
    /// precedes.
    pub(crate) fn forget_writes(&mut self, time: f64) {
        let count = self.log.iter().take_while(|logged| logged.acknowledged_at <= time).count();
        let is_dropped = |&(_, position): &(f64, _)| self.get_offset(position) <= count;
        let slice_count = self.slices.iter().skip(1).take_while(|slice| is_dropped(slice)).count();
        self.slices.drain(..slice_count);
        self.log.drain(..count);
        self.first_position = self.first_position.wrapping_add(count as LogPosition);
        if let Some((_, position)) = self.slices.front_mut() {
            *position = self.first_position;
        }
    }

    pub(crate) fn has_optional_writes(&self) -> bool {
        !self.optional.victims.is_empty() || !self.optional.unfinished.is_empty()
    }

    pub(crate) fn get_unfinished_writes(&self) -> &UnfinishedWrites {
        &self.optional.unfinished
    }

    /// Returns whether `write`, which is due at `time`, may never be applied.
    pub(crate) fn is_optional(&self, write: WriteId, time: f64) -> bool {
        let OptionalWrites { victims, victims_from, unfinished } = &self.optional;
        (time >= *victims_from && victims.contains(&self.share.get_owner(write.entry)))
            || unfinished.contains_write(write, time)
    }
}

/// What range deletes have done, in event time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TrimBounds {
    /// An entry with an earlier timestamp may be absent.
    pub(crate) permitted_before: f64,
    /// An entry with an earlier timestamp is absent, unless it has a write from `settled_before` on.
    pub(crate) required_before: f64,
    pub(crate) settled_before: f64,
}

impl TrimBounds {
    pub(crate) const NONE: Self =
        Self { permitted_before: 0.0, required_before: 0.0, settled_before: 0.0 };
}

/// The knowledge of a generator about one read. Each bound is an exclusive event time.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    /// Earlier writes were complete when the step began.
    pub(crate) settled_before: f64,
    /// As `settled_before`, for the writes of other generators, which a step need not wait for.
    pub(crate) others_settled_before: f64,
    /// Earlier writes had exceeded the write timeout when the read was sent.
    pub(crate) required_before: f64,
    /// Earlier writes of this generator were added to `own_writes` before the read was sent.
    pub(crate) issued_before: f64,
    /// Later writes were not due when the read returned.
    pub(crate) permitted_before: f64,
    /// The wall-clock time at which the read was sent.
    pub(crate) sent_at: f64,
    pub(crate) trim: TrimBounds,
    pub(crate) own_writes: &'a OwnWrites,
    /// Takes the overdue writes that the answer misses. A quiet index has none.
    pub(crate) overdue: Option<&'a OverdueRecorder>,
}

impl<'a> View<'a> {
    /// Returns the view of a read while no write is in progress. The writes before `times` are
    /// required, and those within it permitted.
    pub(crate) fn for_quiet_index(
        times: Range<f64>,
        trim: TrimBounds,
        own_writes: &'a OwnWrites,
    ) -> Self {
        Self {
            settled_before: times.start,
            others_settled_before: times.start,
            required_before: times.start,
            issued_before: times.start,
            permitted_before: times.end,
            sent_at: f64::INFINITY,
            trim,
            own_writes,
            overdue: None,
        }
    }

    /// Returns an event time from which no write is required.
    #[inline]
    pub(crate) fn get_required_bound(&self) -> f64 {
        self.required_before.max(self.issued_before)
    }

    /// Does [`Self::check_missing`] for the inserts of consecutive entries from `first` on, which are
    /// due at `times`. An overload has so many overdue ones that they get a loop of their own.
    pub(crate) fn check_missing_inserts(
        &self,
        first: EntryId,
        times: &[f64],
    ) -> Result<(), Violation> {
        let (share, mut recorded_mask) = (self.own_writes.share, 0);
        if let Some(overdue) = self.overdue.filter(|_| !self.own_writes.has_optional_writes()) {
            let due_times = self.others_settled_before..self.required_before;
            recorded_mask =
                overdue.add_missed_inserts(first, share, times, due_times, self.sent_at);
        }
        let required_bound = self.get_required_bound();
        for (offset, &time) in times.iter().enumerate() {
            if (recorded_mask >> offset & 1 == 0) & (time < required_bound) {
                let entry = EntryId { index: first.index + offset as u64, ..first };
                self.check_missing(WriteId { entry, number: 0 }, time)?;
            }
        }
        Ok(())
    }

    /// Checks that an answer may miss `write`, which is due at `time`. The verdict on an overdue
    /// write of another generator is left to `overdue`.
    #[inline]
    pub(crate) fn check_missing(&self, write: WriteId, time: f64) -> Result<(), Violation> {
        if time >= self.get_required_bound() {
            return Ok(());
        }
        let OwnWrites { share, log, .. } = self.own_writes;
        let owner = share.get_owner(write.entry);
        let is_stale = if self.own_writes.is_optional(write, time) {
            false
        } else if time < self.others_settled_before
            || (owner == share.index && time < self.settled_before)
        {
            true
        } else if owner == share.index && time < self.issued_before {
            let offset = self.own_writes.find_write(write, time);
            offset.is_none_or(|offset| log[offset].acknowledged_at <= self.sent_at)
        } else {
            if let Some(overdue) = self.overdue.filter(|_| time < self.required_before) {
                let tick = overdue.get_earliest_tick(self.sent_at);
                overdue.add_miss(write.entry, Writer::Generator(owner), time, tick);
            }
            false
        };
        if is_stale {
            Err(Violation { problem: Problem::Stale, entry: write.entry })
        } else {
            Ok(())
        }
    }
}
