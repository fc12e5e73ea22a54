//! When each entry is inserted, updated and deleted.

use std::ops::Range;

use super::depot::{Depot, Entry};
use crate::hash::HashStream;
use crate::workload::ParcelMix;

/// Widens each bound on a write time by more than the rounding error of any event time.
const TIME_MARGIN: f64 = 1e-7;

/// The event times of the writes of one entry.
#[derive(Clone, Copy, Debug)]
pub(super) struct WriteTimes {
    insert_at: f64,
    update_fraction: f64,
    update_interval: f64,
    pub(super) update_count: u16,
    pub(super) delete_at: Option<f64>,
}

impl WriteTimes {
    /// Returns the time of the write with `number`, if the entry has one.
    #[inline]
    pub(super) fn get_time(&self, number: u16) -> Option<f64> {
        if number <= self.update_count {
            Some(self.insert_at + f64::from(number) * self.update_fraction * self.update_interval)
        } else {
            self.delete_at.filter(|_| number == self.update_count + 1)
        }
    }

    /// Returns the number of writes before `time`.
    #[inline]
    pub(super) fn count_before(&self, time: f64) -> u16 {
        (0..).take_while(|&number| self.get_time(number).is_some_and(|at| at < time)).count() as u16
    }
}

/// All entries of a workload.
pub(super) struct History {
    /// The workload, with clamped durations.
    pub(super) mix: ParcelMix,
    /// `H`.
    pub(super) length: f64,
    /// `w(d)` for each depot. A [`Depot`] is computed from it, since a table of them would not stay
    /// in the processor's cache beside the engine.
    pub(super) weights: Vec<f64>,
    pub(super) tick_seconds: f64,
    /// Bounds on the time from the timestamp of an entry to its insert.
    pub(super) insert_delay: Range<f64>,
    /// Whether an entry has no write other than its insert.
    pub(super) is_insert_only: bool,
    mean_update_count: f64,
    delete_share: f64,
}

impl History {
    pub(super) fn new(mix: &ParcelMix, length: f64) -> Self {
        let mix = mix.clamp_durations(length);
        let mut history = Self {
            length,
            weights: mix.list_weights().collect(),
            tick_seconds: mix.timestamp_resolution_us as f64 / 1e6,
            insert_delay: 0.0..0.0,
            is_insert_only: mix.update_ratio + mix.delete_ratio == 0.0,
            mean_update_count: mix.update_ratio / mix.insert_ratio,
            delete_share: mix.delete_ratio / mix.insert_ratio,
            mix,
        };
        let punctual = history.get_insert_delay(false);
        let late = history.get_insert_delay(history.mix.late_ratio > 0.0);
        history.insert_delay = punctual.start.min(late.start)..punctual.end.max(late.end);
        history
    }

    #[inline(always)]
    pub(super) fn get_depot(&self, id: u16) -> Depot {
        Depot::new(&self.mix, id, self.weights[usize::from(id)])
    }

    pub(super) fn list_depots(&self) -> impl Iterator<Item = Depot> {
        (0..self.weights.len()).map(|id| self.get_depot(id as u16))
    }

    /// Returns bounds on the time from timestamp to insert, for the late entries or the others.
    pub(super) fn get_insert_delay(&self, is_late: bool) -> Range<f64> {
        let [min, max] = if is_late { self.mix.late_delay_s } else { [0.0; 2] };
        min - TIME_MARGIN..max + self.tick_seconds + self.mix.jitter_s + TIME_MARGIN
    }

    /// Returns a bound on the time from an insert to the last update.
    pub(super) fn get_update_span(&self) -> f64 {
        self.mean_update_count.ceil() * self.mix.update_interval_s
    }

    /// Returns the time from an insert to its delete.
    pub(super) fn get_lifetime(&self) -> f64 {
        self.mix.retention * self.length
    }

    /// Returns a timestamp before which the delete of every entry precedes `time`.
    pub(super) fn get_all_deleted_time(&self, time: f64) -> f64 {
        if self.delete_share < 1.0 {
            return 0.0;
        }
        time - self.get_lifetime() - self.insert_delay.end
    }

    /// Returns whether `entry` and all before it are sure to have version 0 at `time`. It computes
    /// no hash.
    #[inline]
    pub(super) fn is_settled(&self, entry: Entry, time: f64) -> bool {
        self.is_insert_only && entry.tick as f64 * self.tick_seconds + self.insert_delay.end < time
    }

    #[inline]
    pub(super) fn is_late(&self, hashes: HashStream) -> bool {
        self.mix.late_ratio > 0.0 && hashes.get_fraction(5) < self.mix.late_ratio
    }

    /// Returns whether the insert of an entry precedes its punctual time. It has no branch.
    #[inline(always)]
    pub(super) fn is_early(&self, hashes: HashStream) -> bool {
        let [min, max] = self.mix.late_delay_s;
        self.is_late(hashes) & (min + hashes.get_fraction(6) * (max - min) < 0.0)
    }

    /// Returns the time by which the insert of an entry follows its punctual time.
    #[inline(always)]
    pub(super) fn get_late_delay(&self, hashes: HashStream) -> f64 {
        let [min, max] = self.mix.late_delay_s;
        if self.is_late(hashes) { min + hashes.get_fraction(6) * (max - min) } else { 0.0 }
    }

    /// Returns the time of the insert of an entry if it is not late. It has no branch.
    #[inline(always)]
    pub(super) fn get_punctual_time(&self, tick: f64, hashes: HashStream) -> f64 {
        let resolution_us = self.mix.timestamp_resolution_us as i64 as f64;
        (tick + hashes.get_fraction(3)) * resolution_us / 1e6
            + hashes.get_fraction(4) * self.mix.jitter_s
    }

    #[inline]
    pub(super) fn get_write_times(&self, entry: Entry) -> WriteTimes {
        let get_fraction = |position| entry.hashes.get_fraction(position);
        let insert_at = self.get_punctual_time(entry.tick as f64, entry.hashes)
            + self.get_late_delay(entry.hashes);
        let mut times = WriteTimes {
            insert_at,
            update_fraction: 0.0,
            update_interval: self.mix.update_interval_s,
            update_count: 0,
            delete_at: None,
        };
        if self.mean_update_count > 0.0 {
            times.update_count = u16::from((self.mean_update_count + get_fraction(7)) as u8);
            times.update_fraction = get_fraction(8);
        }
        if self.delete_share > 0.0 && get_fraction(9) < self.delete_share {
            let delete_at = insert_at + self.get_lifetime();
            times.update_count = times.count_before(delete_at).saturating_sub(1);
            times.delete_at = Some(delete_at);
        }
        times
    }

    /// Returns the version of `entry` after all writes before `time`, or `None` if it is absent.
    #[inline]
    pub(super) fn get_version(&self, entry: Entry, time: f64) -> Option<u8> {
        if self.is_settled(entry, time) {
            return Some(0);
        }
        let times = self.get_write_times(entry);
        let version = times.count_before(time).checked_sub(1)?;
        (version <= times.update_count).then_some(version as u8)
    }
}
