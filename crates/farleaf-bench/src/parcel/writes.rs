//! The writes of one generator, in the order of their event times.
//!
//! A *cursor* walks the entries of one depot and moves their writes into a timing wheel shortly
//! before they can be due. Late entries and deletes have cursors of their own, so the wheel holds
//! only the writes within the spread of each delay, and never the whole history.

use serde::{Deserialize, Serialize};

use super::history::History;
use crate::scenario::{EntryId, Operation, Share, WriteId};
use crate::wheel::Wheel;
use crate::workload::ParcelMix;

const WRITES_PER_BUCKET: f64 = 32.0;
/// A cursor visits this many entries each time that it is due.
const CURSOR_BATCH: u64 = 4;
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
    Write { number: u16, is_delete: bool },
    AdvanceCursor(Source),
    Trim,
}

pub(super) struct WriteSchedule {
    wheel: Wheel<(EntryId, Task)>,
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
        let write_ratio = mix.insert_ratio + mix.update_ratio + mix.delete_ratio;
        let write_rate = mix.event_rate * write_ratio / mix.insert_ratio / share.count as f64;
        let wheel = Wheel::new(start, write_rate / WRITES_PER_BUCKET);
        let mut schedule = Self { wheel, share, start, retention };
        for (is_late, is_delete) in [(false, false), (true, false), (false, true), (true, true)] {
            if (!is_late || mix.late_ratio > 0.0) && (!is_delete || mix.delete_ratio > 0.0) {
                schedule.add_cursors(history, Source { is_late, is_delete });
            }
        }
        if let Some(Retention { interval, .. }) = retention {
            for depot in (share.index as usize..mix.depot_count).step_by(share.count as usize) {
                let time = start + interval * depot as f64 / mix.depot_count as f64;
                schedule.wheel.push(time, (EntryId { depot: depot as u16, index: 0 }, Task::Trim));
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
        self.wheel.push(time, (entry, Task::AdvanceCursor(source)));
    }

    /// Schedules the first write of `id` that belongs to `source` and does not precede the start.
    #[inline]
    fn schedule_entry(&mut self, history: &History, source: Source, id: EntryId) {
        let entry = history.get_depot(id.depot).get_entry(id.index);
        if history.is_late(entry) != source.is_late {
            return;
        }
        let times = history.get_write_times(entry);
        let first = times.count_before(self.start);
        let number = if source.is_delete { first.max(times.update_count + 1) } else { first };
        let is_delete = number > times.update_count;
        if let Some(time) = times.get_time(number).filter(|_| is_delete == source.is_delete) {
            self.wheel.push(time, (id, Task::Write { number, is_delete }));
        }
    }

    fn schedule_update(&mut self, history: &History, id: EntryId, number: u16) {
        let times = history.get_write_times(history.get_depot(id.depot).get_entry(id.index));
        if let Some(time) = times.get_time(number).filter(|_| number <= times.update_count) {
            self.wheel.push(time, (id, Task::Write { number, is_delete: false }));
        }
    }

    pub(super) fn take_due(
        &mut self,
        history: &History,
        end: f64,
        due: &mut Vec<(f64, Operation)>,
    ) {
        let first_position = due.len();
        while let Some((time, (mut entry, task))) = self.wheel.pop_before(end) {
            match task {
                Task::Write { number, is_delete } => {
                    due.push((time, Operation::Write { id: WriteId { entry, number }, is_delete }));
                    if history.mix.update_ratio > 0.0 && !is_delete {
                        self.schedule_update(history, entry, number + 1);
                    }
                }
                Task::AdvanceCursor(source) => {
                    for _ in 0..CURSOR_BATCH {
                        self.schedule_entry(history, source, entry);
                        entry.index += self.share.count;
                    }
                    self.schedule_cursor(history, source, entry);
                }
                Task::Trim => {
                    let Retention { max_age, interval } = self.retention.expect("set with a trim");
                    due.push((
                        time,
                        Operation::Trim { depot: entry.depot, cutoff: time - max_age },
                    ));
                    self.wheel.push(time + interval, (entry, task));
                }
            }
        }
        if history.mix.delete_ratio > 0.0 {
            // A delete comes from another cursor than the writes before it, and may share a bucket.
            let is_delete =
                |due: &(_, _)| matches!(due.1, Operation::Write { is_delete: true, .. });
            due[first_position..].sort_by_key(is_delete);
        }
    }

    pub(super) fn get_next_time(&self) -> f64 {
        self.wheel.get_next_time()
    }
}

/// Returns a lower bound on the writes of `source` for `entry` and every later entry. It grows
/// smoothly with the index, so that the entries of a long tick are not all scheduled at once.
#[inline]
fn get_earliest_time(history: &History, source: Source, entry: EntryId) -> f64 {
    let rate = history.get_depot(entry.depot).rate.max(f64::MIN_POSITIVE);
    let timestamp = entry.index as i64 as f64 / rate - history.tick_seconds;
    let lifetime = if source.is_delete { history.get_lifetime() } else { 0.0 };
    timestamp + history.get_insert_delay(source.is_late).start + lifetime
}
