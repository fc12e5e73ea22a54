//! Whether an answer about the entries of a depot is right.

use std::ops::Range;

use super::batch::{LANE_COUNT, compute_insert_times};
use super::depot::{Depot, Entry};
use super::history::History;
use crate::hash::HashStream;
use crate::scenario::{EntryId, WriteId};
use crate::view::{Problem, View, Violation};

/// The indexes whose absence may be wrong: all in `start..required_end`, and from there those that are inserted
/// before their timestamps up to `early_end`, and those that this generator writes up to `end`.
pub(super) struct Suspects {
    start: u64,
    required_end: u64,
    early_end: u64,
    end: u64,
}

/// The checks of one read.
pub(super) struct Checker<'a> {
    history: &'a History,
    depot: &'a Depot,
    view: &'a View<'a>,
    /// These entries may be present, and have no version other than 0.
    settled: Range<i64>,
}

impl<'a> Checker<'a> {
    #[inline]
    pub(super) fn new(history: &'a History, depot: &'a Depot, view: &'a View<'a>) -> Self {
        let (mut settled, displacement) = (0..0, depot.get_max_displacement() as i64);
        if history.is_insert_only {
            settled.end = ((view.permitted_before - history.insert_delay.end) * depot.rate) as i64
                - 1
                - displacement;
        }
        if view.trim.required_before > 0.0 {
            settled.start =
                ((view.trim.required_before * depot.rate) as i64).saturating_add(2 + displacement);
        }
        Self { history, depot, view, settled }
    }

    fn get_id(&self, index: u64) -> EntryId {
        EntryId { depot: self.depot.id, index }
    }

    fn report_problem(&self, entry: Entry, problem: Problem) -> Result<(), Violation> {
        Err(Violation { problem, entry: self.get_id(entry.index) })
    }

    /// Returns whether the timestamp of `entry` precedes `time` by more than the rounding error.
    #[inline]
    fn is_older(&self, entry: Entry, time: f64) -> bool {
        (entry.tick + 1) as f64 * self.history.tick_seconds < time
    }

    #[inline(always)]
    pub(super) fn check_present(
        &self,
        index: u64,
        hashes: HashStream,
        value: &[u8],
    ) -> Result<(), Violation> {
        match self.depot.identify_value(hashes, value) {
            Some(version) => self.check_version(index, version),
            None => Err(Violation { problem: Problem::UnknownValue, entry: self.get_id(index) }),
        }
    }

    /// Returns whether version 0 is right for all indexes from the first of `indexes` to the last.
    #[inline]
    pub(super) fn are_settled(&self, indexes: &[i64]) -> bool {
        [indexes.first(), indexes.last()]
            .into_iter()
            .flatten()
            .all(|index| self.settled.contains(index))
    }

    /// Checks that entry `index` may be present with `version`.
    #[inline(always)]
    pub(super) fn check_version(&self, index: u64, version: u8) -> Result<(), Violation> {
        if version == 0 && self.settled.contains(&(index as i64)) {
            return Ok(());
        }
        self.check_write_times(index, version.into())
    }

    #[inline(never)]
    fn check_write_times(&self, index: u64, version: u16) -> Result<(), Violation> {
        let entry = self.depot.get_entry(index);
        let times = self.history.get_write_times(entry);
        if version > times.update_count {
            return self.report_problem(entry, Problem::UnknownValue);
        }
        if times.get_time(version) >= Some(self.view.permitted_before) {
            return self.report_problem(entry, Problem::Premature);
        }
        let trim = &self.view.trim;
        if self.is_older(entry, trim.required_before)
            && times.get_time(times.update_count) < Some(trim.settled_before)
        {
            return self.report_problem(entry, Problem::Untrimmed);
        }
        let next = WriteId { entry: self.get_id(entry.index), number: version + 1 };
        times.get_time(next.number).map_or(Ok(()), |time| self.view.check_missing(next, time))
    }

    pub(super) fn check_absent(&self, entry: Entry) -> Result<(), Violation> {
        let times = self.history.get_write_times(entry);
        let (id, trimmed_before) = (self.get_id(entry.index), self.view.trim.permitted_before);
        let may_be_deleted = times.delete_at.is_some_and(|time| {
            time < self.view.permitted_before
                && !self.view.own_writes.get_unfinished_writes().is_never_sent(id, time)
        });
        if may_be_deleted
            || (trimmed_before > 0.0 && entry.tick < self.depot.find_tick_at(trimmed_before))
        {
            return Ok(());
        }
        let insert = WriteId { entry: id, number: 0 };
        times.get_time(0).map_or(Ok(()), |at| self.view.check_missing(insert, at))
    }

    /// Returns an index from which no insert with at least `min_delay` is required.
    fn estimate_required_end(&self, min_delay: f64) -> u64 {
        let timestamp = self.view.required_before - min_delay + self.history.tick_seconds;
        ((timestamp * self.depot.rate) as u64).saturating_add(2 + self.depot.get_max_displacement())
    }

    pub(super) fn find_suspects(&self) -> Suspects {
        let mut sent_before = self.view.permitted_before;
        // Only the full scan passes over all the deleted entries between those whose delete was not sent.
        if self.view.overdue.is_none() {
            let unfinished = self.view.own_writes.get_unfinished_writes();
            sent_before = sent_before.min(unfinished.get_first_unsent_time());
        }
        let deleted_before = self.history.get_all_deleted_time(sent_before);
        let removed_before = deleted_before.max(self.view.trim.permitted_before);
        let early_end = self.estimate_required_end(self.history.insert_delay.start);
        let punctual_end = self.estimate_required_end(self.history.get_insert_delay(false).start);
        let acknowledged_end = self.view.own_writes.get_acknowledged_end(self.depot.id);
        Suspects {
            start: self.depot.find_first_at(removed_before),
            required_end: punctual_end.min(early_end),
            early_end,
            end: early_end.max(acknowledged_end),
        }
    }

    /// Checks that each of `indexes` may be absent, and visits only those that might not.
    #[inline]
    pub(super) fn check_gap(
        &self,
        indexes: Range<u64>,
        suspects: &Suspects,
    ) -> Result<(), Violation> {
        let (start, end) = (indexes.start.max(suspects.start), indexes.end.min(suspects.end));
        if start >= end {
            return Ok(());
        }
        let required_end = suspects.required_end.clamp(start, end);
        let share = self.view.own_writes.share;
        if start < required_end {
            self.check_required_absent(start..required_end)?;
        }
        (required_end..suspects.early_end.min(end))
            .filter(|&index| self.history.is_early(self.depot.get_hashes(index)))
            .try_for_each(|index| self.check_absent(self.depot.get_entry(index)))?;
        self.check_all_absent(share.find_own_index(self.get_id(required_end))..end, share.count)
    }

    /// Checks that `indexes`, whose inserts are mostly required, may be absent. In an overload they
    /// can be millions. So after a group of entries that misses an overdue write, and that has an entry
    /// of each generator, it skips the others of the same cells of the overdue recorder.
    #[inline(never)]
    fn check_required_absent(&self, mut indexes: Range<u64>) -> Result<(), Violation> {
        let Some(overdue) = self.view.overdue else { return self.check_all_absent(indexes, 1) };
        let group_length = self.view.own_writes.share.count.next_multiple_of(LANE_COUNT as u64);
        let interval_length = (overdue.get_interval_length() * self.depot.rate) as u64;
        while !indexes.is_empty() {
            let (start, miss_count) = (indexes.start, overdue.get_miss_count());
            indexes.start = indexes.end.min(start + group_length);
            self.check_all_absent(start..indexes.start, 1)?;
            if overdue.get_miss_count() > miss_count {
                let last_start = indexes.end.saturating_sub(group_length);
                let next_start = start.saturating_add(interval_length).min(last_start);
                indexes.start = indexes.start.max(next_start);
            }
        }
        Ok(())
    }

    /// Checks that every `stride`-th of `indexes` may be absent. In a long gap most inserts are not
    /// yet due, which is established a vector at a time.
    #[inline]
    fn check_all_absent(&self, mut indexes: Range<u64>, stride: u64) -> Result<(), Violation> {
        let vector_span = LANE_COUNT as u64 * stride;
        while indexes.start + vector_span <= indexes.end {
            let lanes = std::array::from_fn(|lane| indexes.start + lane as u64 * stride);
            let mut times = [0.0; LANE_COUNT];
            compute_insert_times(self.history, self.depot, &lanes, &mut times);
            // Without deletes, only its insert decides about an entry that no range delete covers.
            if self.history.is_insert_only && stride == 1 {
                self.view.check_missing_inserts(self.get_id(indexes.start), &times)?;
                indexes.start += vector_span;
                continue;
            }
            for (index, time) in lanes.into_iter().zip(times) {
                if time < self.view.get_required_bound() {
                    self.check_absent(self.depot.get_entry(index))?;
                }
            }
            indexes.start += vector_span;
        }
        while indexes.start < indexes.end {
            self.check_absent(self.depot.get_entry(indexes.start))?;
            indexes.start += stride;
        }
        Ok(())
    }
}
