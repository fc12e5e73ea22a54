//! The writes of one generator, in the order of their event times.
//!
//! A *cursor* walks the entries of one depot and moves their writes into a timing wheel shortly
//! before they can be due. Late entries and deletes have cursors of their own, so the wheel holds
//! only the writes within the spread of each delay, and never the whole history.

use serde::{Deserialize, Serialize};

use super::batch::{LANE_COUNT, compute_insert_times};
use super::history::History;
use crate::scenario::{EntryId, Operation, PackedWrite, Share, WriteId};
use crate::wheel::Wheel;
use crate::workload::ParcelMix;

const WRITES_PER_BUCKET: f64 = 32.0;
/// A cursor visits this many entries each time that it is due.
const CURSOR_BATCH: usize = LANE_COUNT;
/// A range delete removes this many entries of an average depot.
const ENTRIES_PER_TRIM: f64 = 2000.0;

/// Retention by range deletes, in event seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// Entries with a timestamp older than this are deleted.
    pub(crate) max_age: f64,
    /// The time between two range deletes of one depot.
    pub(crate) interval: f64,
}

impl Retention {
    pub(crate) fn new(mix: &ParcelMix, max_age: f64) -> Self {
        let interval = ENTRIES_PER_TRIM * mix.depot_count as f64 / mix.event_rate;
        Self { max_age, interval: interval.min(max_age / 8.0) }
    }
}

/// The entries and the writes that a cursor is responsible for.
#[derive(Clone, Copy)]
struct Source {
    is_late: bool,
    is_delete: bool,
}

#[derive(Clone, Copy)]
enum Task {
    AdvanceCursor(Source),
    Trim,
}

pub(super) struct WriteSchedule {
    tasks: Wheel<(EntryId, Task)>,
    /// The inserts and updates, and then the deletes.
    writes: [Wheel<PackedWrite>; 2],
    /// Buffers for the events that are due.
    due_tasks: Vec<(f64, (EntryId, Task))>,
    due_writes: Vec<(f64, PackedWrite)>,
    share: Share,
    start: f64,
    retention: Option<Retention>,
}

impl WriteSchedule {
    pub(super) fn new(
        history: &History,
        share: Share,
        start: f64,
        retention: Option<Retention>,
    ) -> Self {
        let mix = &history.mix;
        let write_rate =
            mix.event_rate * mix.get_write_ratio() / mix.insert_ratio / share.count as f64;
        let bucket_rate = write_rate / WRITES_PER_BUCKET;
        let mut schedule = Self {
            tasks: Wheel::new(start, bucket_rate / 2.0),
            writes: [Wheel::new(start, bucket_rate), Wheel::new(start, bucket_rate)],
            due_tasks: Vec::new(),
            due_writes: Vec::new(),
            share,
            start,
            retention,
        };
        for (is_late, is_delete) in [(false, false), (true, false), (false, true), (true, true)] {
            if (!is_late || mix.late_ratio > 0.0) && (!is_delete || mix.delete_ratio > 0.0) {
                schedule.add_cursors(history, Source { is_late, is_delete });
            }
        }
        if let Some(Retention { interval, .. }) = retention {
            for depot in (share.index as usize..mix.depot_count).step_by(share.count as usize) {
                let time = start + interval * depot as f64 / mix.depot_count as f64;
                schedule.tasks.push(time, (EntryId { depot: depot as u16, index: 0 }, Task::Trim));
            }
        }
        schedule
    }

    fn add_cursors(&mut self, history: &History, source: Source) {
        let span =
            if source.is_delete { history.get_lifetime() } else { history.get_update_span() };
        let max_delay = history.get_insert_delay(source.is_late).end + span;
        for depot in history.list_depots() {
            let index = depot.find_first_at(self.start - max_delay);
            let mut entry = EntryId { depot: depot.id, index };
            entry.index = self.share.find_own_index(entry);
            while get_earliest_time(history, source, entry) < self.start {
                self.schedule_entry(history, source, entry);
                entry.index += self.share.count;
            }
            self.schedule_cursor(history, source, entry);
        }
    }

    #[inline]
    fn schedule_cursor(&mut self, history: &History, source: Source, entry: EntryId) {
        let time = get_earliest_time(history, source, entry);
        self.tasks.push(time, (entry, Task::AdvanceCursor(source)));
    }

    /// Schedules the first write of `id` that belongs to `source` and does not precede the start.
    #[inline]
    fn schedule_entry(&mut self, history: &History, source: Source, id: EntryId) {
        let entry = history.get_depot(id.depot).get_entry(id.index);
        if history.is_late(entry.hashes) != source.is_late {
            return;
        }
        let times = history.get_write_times(entry);
        let first = times.count_before(self.start);
        let number = if source.is_delete { first.max(times.update_count + 1) } else { first };
        let is_delete = number > times.update_count;
        if let Some(time) = times.get_time(number).filter(|_| is_delete == source.is_delete) {
            self.writes[usize::from(is_delete)].push(time, WriteId { entry: id, number }.into());
        }
    }

    /// Schedules the next entries of a cursor from `first` on, and then the cursor itself.
    #[inline]
    fn advance_cursor(&mut self, history: &History, source: Source, first: EntryId) {
        let stride = self.share.count;
        let get_entry = |index| EntryId { index, ..first };
        let indexes = std::array::from_fn(|position| first.index + position as u64 * stride);
        if source.is_late || source.is_delete {
            indexes
                .iter()
                .for_each(|&index| self.schedule_entry(history, source, get_entry(index)));
        } else {
            // No write of these entries precedes the start, so each begins with its insert.
            let (depot, mut times) = (history.get_depot(first.depot), [0.0; CURSOR_BATCH]);
            compute_insert_times(history, &depot, &indexes, &mut times);
            for (index, time) in indexes.into_iter().zip(times) {
                if !history.is_late(depot.get_hashes(index)) {
                    self.writes[0]
                        .push(time, WriteId { entry: get_entry(index), number: 0 }.into());
                }
            }
        }
        self.schedule_cursor(
            history,
            source,
            get_entry(first.index + CURSOR_BATCH as u64 * stride),
        );
    }

    /// Schedules the update that follows `write`, if there is one.
    fn schedule_update(&mut self, history: &History, WriteId { entry, number }: WriteId) {
        let times = history.get_write_times(history.get_depot(entry.depot).get_entry(entry.index));
        if let Some(time) = times.get_time(number + 1).filter(|_| number < times.update_count) {
            self.writes[0].push(time, WriteId { entry, number: number + 1 }.into());
        }
    }

    fn run_tasks(&mut self, history: &History, end: f64, due: &mut Vec<(f64, Operation)>) {
        let mut tasks = std::mem::take(&mut self.due_tasks);
        while self.tasks.take_before(end, &mut tasks) {
            for (time, (entry, task)) in tasks.drain(..) {
                match task {
                    Task::AdvanceCursor(source) => self.advance_cursor(history, source, entry),
                    Task::Trim => {
                        let Retention { max_age, interval } =
                            self.retention.expect("set with a trim");
                        due.push((
                            time,
                            Operation::Trim { depot: entry.depot, cutoff: time - max_age },
                        ));
                        self.tasks.push(time + interval, (entry, task));
                    }
                }
            }
        }
        self.due_tasks = tasks;
    }

    pub(super) fn take_due(
        &mut self,
        history: &History,
        end: f64,
        due: &mut Vec<(f64, Operation)>,
    ) {
        self.run_tasks(history, end, due);
        let mut writes = std::mem::take(&mut self.due_writes);
        // A delete follows the other writes of its entry, even within one bucket.
        for is_delete in [false, true] {
            while self.writes[usize::from(is_delete)].take_before(end, &mut writes) {
                let create_operation = |&(time, write): &(f64, PackedWrite)| {
                    (time, Operation::Write { id: write.into(), is_delete })
                };
                due.extend(writes.iter().map(create_operation));
                if is_delete || history.mix.update_ratio == 0.0 {
                    writes.clear();
                    break;
                }
                writes.drain(..).for_each(|(_, write)| self.schedule_update(history, write.into()));
            }
        }
        self.due_writes = writes;
    }

    pub(super) fn get_next_time(&self) -> f64 {
        self.writes.iter().map(Wheel::get_next_time).fold(self.tasks.get_next_time(), f64::min)
    }
}

/// Returns a lower bound on the writes of `source` for `entry` and every later entry. It grows
/// smoothly with the index, so that the entries of a long tick are not all scheduled at once.
#[inline]
fn get_earliest_time(history: &History, source: Source, entry: EntryId) -> f64 {
    let depot = history.get_depot(entry.depot);
    let position = entry.index.saturating_sub(depot.get_max_displacement());
    let timestamp =
        position as i64 as f64 / depot.rate.max(f64::MIN_POSITIVE) - history.tick_seconds;
    let lifetime = if source.is_delete { history.get_lifetime() } else { 0.0 };
    timestamp + history.get_insert_delay(source.is_late).start + lifetime
}
