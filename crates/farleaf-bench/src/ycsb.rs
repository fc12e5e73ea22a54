//! The YCSB core workloads, with hashed keys and checked answers.
//!
//! A pseudorandom permutation maps each record to a *slot* of a sparse array, and keys ascend with
//! their slots. So the keys are as irregular as hashes, and a check can still list those in a range.

use std::ops::{Bound, Range};

use farleaf::{Bytes, Entries, KeyRange};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand_distr::{Exp1, Zipf};

use crate::hash::{HashStream, mix};
use crate::overdue::{Tick, Writer};
use crate::scenario::{EntryId, Extent, Operation, PageCheck, Scan, Scenario, Share, WriteId};
use crate::view::{Problem, View, Violation};
use crate::workload::{Distribution, YcsbMix};

/// A prefix of 4 bytes and a number.
pub(crate) const KEY_BYTES: usize = 12;
/// There are at least this many slots per loaded record. Inserts take the others.
pub(crate) const SLOTS_PER_RECORD: u64 = 8;
/// A counted range consists of whole buckets, so that its check takes constant time.
const MAX_BUCKET_COUNT: u64 = 1 << 16;
const ZIPF_EXPONENT: f64 = 0.99;
/// The number of keys for which a generator remembers its latest update.
const REMEMBERED_UPDATES: usize = 1 << 14;

/// The odd multipliers of SplitMix64, each with its inverse modulo `2 ^ 64`.
const MULTIPLIERS: [(u64, u64); 2] = [
    (0xbf58_476d_1ce4_e5b9, 0x96de_1b17_3f11_9089),
    (0x94d0_49bb_1331_11eb, 0x3196_42b2_d24d_8ec3),
];

/// A pseudorandom permutation of the numbers below `1 << bit_count`.
#[derive(Clone, Copy)]
struct Permutation {
    bit_count: u32,
    seed: u64,
}

impl Permutation {
    /// Mixes the upper half of the bits into the lower half. It is its own inverse.
    fn fold_bits(self, number: u64) -> u64 {
        let number = number & (self.get_slot_count() - 1);
        number ^ number >> self.bit_count.div_ceil(2)
    }

    fn get_slot(self, record: u64) -> u64 {
        let [(first, _), (second, _)] = MULTIPLIERS;
        let number = self.fold_bits((record ^ self.seed).wrapping_mul(first));
        self.fold_bits(number.wrapping_mul(second))
    }

    fn get_record(self, slot: u64) -> u64 {
        let [(_, first), (_, second)] = MULTIPLIERS;
        let number = self.fold_bits(self.fold_bits(slot).wrapping_mul(second));
        (number.wrapping_mul(first) ^ self.seed) & (self.get_slot_count() - 1)
    }

    fn get_slot_count(self) -> u64 {
        1 << self.bit_count
    }
}

/// An acknowledged update of this generator, which superseded every version below `min_version`.
#[derive(Clone, Copy, Default)]
struct OwnUpdate {
    slot: u64,
    min_version: f64,
    /// An overwrite that superseded this one had not taken effect at this time.
    sent_tick: Tick,
    acknowledged_at: f64,
    step_start: f64,
}

/// The position of the records in the key space and in event time.
#[derive(Clone, Copy)]
pub(crate) struct Placement {
    pub(crate) depot: u16,
    /// It is below `u32::MAX`.
    pub(crate) key_prefix: u32,
    /// The event time at which the inserts begin.
    pub(crate) history_length: f64,
    /// Operations per event second.
    pub(crate) operation_density: f64,
}

impl Placement {
    /// That of a workload with no other entries.
    pub(crate) const STANDALONE: Self = Self {
        depot: 0,
        key_prefix: u32::from_be_bytes(*b"user"),
        history_length: YcsbMix::HISTORY_LENGTH,
        operation_density: YcsbMix::OPERATION_DENSITY,
    };
}

pub(crate) struct YcsbScenario {
    mix: YcsbMix,
    placement: Placement,
    loaded_count: u64,
    permutation: Permutation,
    share: Share,
    random: Xoshiro256PlusPlus,
    ranks: Zipf<f64>,
    next_time: f64,
    next_record: u64,
    /// Empty until the first update, since a look at it misses the processor's cache.
    own_updates: Vec<OwnUpdate>,
    /// The highest value that each counter has returned.
    sums: Vec<i64>,
    /// If the workload has counts: the records before each of some equal buckets of slots, and then all records.
    bucket_starts: Vec<u64>,
}

impl YcsbScenario {
    pub(crate) fn new(
        workload: &YcsbMix,
        placement: Placement,
        loaded_count: u64,
        share: Share,
        start: f64,
    ) -> Self {
        let bit_count = (loaded_count * SLOTS_PER_RECORD).next_power_of_two().ilog2();
        let mut scenario = Self {
            mix: workload.clone(),
            placement,
            loaded_count,
            permutation: Permutation { bit_count, seed: mix(workload.seed) },
            share,
            random: share.create_random(workload.seed),
            ranks: Zipf::new(loaded_count as f64, ZIPF_EXPONENT).expect("there is a record"),
            next_time: start,
            next_record: 0,
            own_updates: Vec::new(),
            sums: vec![0; workload.counter_count.into()],
            bucket_starts: Vec::new(),
        };
        if workload.count_ratio + workload.estimate_ratio > 0.0 {
            scenario.bucket_starts = scenario.list_bucket_starts();
        }
        scenario.next_record = scenario.count_records(start).saturating_sub(2);
        while scenario.get_insert_time(scenario.next_record) < start {
            scenario.next_record += 1;
        }
        scenario.draw_arrival();
        scenario
    }

    fn list_bucket_starts(&self) -> Vec<u64> {
        let bucket_count = self.permutation.get_slot_count().min(MAX_BUCKET_COUNT);
        let shift = self.permutation.bit_count - bucket_count.ilog2();
        let mut starts = vec![0; bucket_count as usize + 1];
        (0..self.loaded_count)
            .for_each(|it| starts[(self.permutation.get_slot(it) >> shift) as usize + 1] += 1);
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        starts
    }

    fn draw_scan(&mut self, entry: EntryId, is_snapshot: bool) -> Operation {
        let page_limit = self.random.random_range(1..=self.mix.scan_limit);
        Operation::Scan(Scan {
            extent: Extent {
                depot: self.placement.depot,
                indexes: entry.index..self.permutation.get_slot_count(),
            },
            reverse: false,
            page_limit,
            missing_count: page_limit,
            page_count: 1,
            is_snapshot,
        })
    }

    fn draw_count(&mut self, is_estimate: bool) -> Operation {
        let bucket_count = self.bucket_starts.len() as u64 - 1;
        let length = (self.mix.count_length.min(self.loaded_count) * bucket_count)
            .div_ceil(self.loaded_count);
        let first = self.random.random_range(0..=bucket_count - length);
        let [start, end] = [first, first + length]
            .map(|it| it * (self.permutation.get_slot_count() / bucket_count));
        let expected =
            self.bucket_starts[(first + length) as usize] - self.bucket_starts[first as usize];
        Operation::Count { depot: self.placement.depot, indexes: start..end, expected, is_estimate }
    }

    fn get_insert_rate(&self) -> f64 {
        self.mix.insert_ratio * self.placement.operation_density
    }

    /// Returns the number of records at `time`, within one.
    fn count_records(&self, time: f64) -> u64 {
        self.loaded_count + ((time - self.placement.history_length) * self.get_insert_rate()) as u64
    }

    fn get_insert_time(&self, record: u64) -> f64 {
        match record.checked_sub(self.loaded_count) {
            None => 0.0,
            Some(_) if record >= self.permutation.get_slot_count() => f64::INFINITY,
            Some(count) => {
                self.placement.history_length + (count + 1) as f64 / self.get_insert_rate()
            }
        }
    }

    fn get_slot_time(&self, slot: u64) -> f64 {
        self.get_insert_time(self.permutation.get_record(slot))
    }

    fn get_entry(&self, record: u64) -> EntryId {
        EntryId { depot: self.placement.depot, index: self.permutation.get_slot(record) }
    }

    /// A read-modify-write counts as two operations, so arrivals are that much less frequent.
    fn get_arrival_ratio(&self) -> f64 {
        let mix = &self.mix;
        mix.lookup_ratio
            + mix.update_ratio
            + mix.scan_ratio
            + mix.read_modify_write_ratio / 2.0
            + mix.batch_ratio
            + mix.increment_ratio
            + mix.once_ratio
            + mix.count_ratio
            + mix.estimate_ratio
            + mix.snapshot_ratio
    }

    fn draw_arrival(&mut self) {
        let rate =
            self.get_arrival_ratio() * self.placement.operation_density / self.share.count as f64;
        self.next_time += self.random.sample::<f64, _>(Exp1) / rate;
    }

    fn draw_entry(&mut self) -> EntryId {
        let record = match self.mix.distribution {
            Distribution::Uniform => self.random.random_range(0..self.loaded_count),
            Distribution::Zipfian => self.random.sample(self.ranks) as u64 - 1,
            Distribution::Latest => {
                self.count_records(self.next_time) - self.random.sample(self.ranks) as u64
            }
        };
        self.get_entry(record)
    }

    fn draw_operation(&mut self) -> Operation {
        let (entry, version) = (self.draw_entry(), self.next_time);
        let (mut choice, mix) = (self.random.random::<f64>() * self.get_arrival_ratio(), &self.mix);
        let mut is_chosen = |ratio: f64| {
            choice -= ratio;
            choice < 0.0
        };
        if is_chosen(mix.lookup_ratio) {
            Operation::Lookup { entry, is_miss: false }
        } else if is_chosen(mix.update_ratio) {
            Operation::Overwrite { entry, version }
        } else if is_chosen(mix.scan_ratio) {
            self.draw_scan(entry, false)
        } else if is_chosen(mix.snapshot_ratio) {
            self.draw_scan(entry, true)
        } else if is_chosen(mix.batch_ratio) {
            let indexes = [entry.index, self.draw_entry().index];
            Operation::Batch { depot: entry.depot, indexes, version }
        } else if is_chosen(mix.increment_ratio) {
            let counter = self.random.random_range(0..self.mix.counter_count);
            Operation::Increment { counter, previous_sum: self.sums[usize::from(counter)] }
        } else if is_chosen(mix.once_ratio) {
            let counter = self.random.random_range(0..self.mix.counter_count);
            let (previous_sum, generator_index) =
                (self.sums[usize::from(counter)], self.share.index as u32);
            Operation::IncrementOnce { counter, previous_sum, time: version, generator_index }
        } else if is_chosen(mix.count_ratio) {
            self.draw_count(false)
        } else if is_chosen(mix.estimate_ratio) {
            self.draw_count(true)
        } else {
            Operation::ReadModifyWrite { entry, version }
        }
    }

    fn get_hashes(&self, slot: u64, version: f64) -> HashStream {
        HashStream::new(mix(self.permutation.seed ^ slot), version.to_bits())
    }

    /// Returns the part of the key after its prefix: the slot, then hashed bits. The top bit is
    /// clear, so that the end of the last slot has a key too.
    fn get_key_number(&self, slot: u64) -> u64 {
        let slot_bits = self.permutation.bit_count;
        slot << (63 - slot_bits) | mix(self.permutation.seed ^ slot) >> (slot_bits + 1)
    }

    fn identify_key(&self, key: &[u8]) -> Option<u64> {
        let number = u64::from_be_bytes(
            key.strip_prefix(&self.placement.key_prefix.to_be_bytes())?.try_into().ok()?,
        );
        let slot = number >> (63 - self.permutation.bit_count);
        (number >> 63 == 0 && self.get_key_number(slot) == number).then_some(slot)
    }

    fn check_value(&self, slot: u64, value: &[u8], view: &View<'_>) -> Result<(), Problem> {
        let version = f64::from_be_bytes(*value.first_chunk().ok_or(Problem::UnknownValue)?);
        let hashes = self.get_hashes(slot, version);
        if value.len() != self.mix.value_bytes || !hashes.matches_bytes(0, value, 8) {
            return Err(Problem::UnknownValue);
        }
        if version.max(self.get_slot_time(slot)) >= view.permitted_before {
            return Err(Problem::Premature);
        }
        let Some(update) = self.own_updates.get(slot as usize % REMEMBERED_UPDATES) else {
            return Ok(());
        };
        let is_required =
            update.step_start < view.settled_before || update.acknowledged_at <= view.sent_at;
        if update.slot == slot && is_required && version < update.min_version {
            let overdue = view.overdue.filter(|_| version >= view.others_settled_before);
            let entry = EntryId { depot: self.placement.depot, index: slot };
            overdue.ok_or(Problem::Stale)?.add_miss(entry, Writer::Any, version, update.sent_tick);
        }
        Ok(())
    }
}

impl Scenario for YcsbScenario {
    fn take_due(&mut self, end: f64, operations: &mut Vec<(f64, Operation)>) {
        while self.get_insert_time(self.next_record) < end {
            let id = WriteId { entry: self.get_entry(self.next_record), number: 0 };
            if self.share.get_owner(id.entry) == self.share.index {
                let time = self.get_insert_time(self.next_record);
                operations.push((time, Operation::Write { id, is_delete: false }));
            }
            self.next_record += 1;
        }
        while self.next_time < end {
            operations.push((self.next_time, self.draw_operation()));
            self.draw_arrival();
        }
    }

    fn get_next_time(&self) -> f64 {
        self.next_time.min(self.get_insert_time(self.next_record))
    }

    fn get_write_time(&self, write: WriteId) -> f64 {
        self.get_slot_time(write.entry.index)
    }

    fn create_key(&self, entry: EntryId, _is_miss: bool) -> Bytes {
        let mut key = Bytes::from_slice(&self.placement.key_prefix.to_be_bytes());
        key.extend_from_slice(&self.get_key_number(entry.index).to_be_bytes());
        key
    }

    fn create_entry(&self, write: WriteId) -> (Bytes, Bytes) {
        self.create_overwrite(write.entry, 0.0)
    }

    fn create_overwrite(&self, entry: EntryId, version: f64) -> (Bytes, Bytes) {
        let mut value = Bytes::from_elem(0, self.mix.value_bytes);
        value[..8].copy_from_slice(&version.to_be_bytes());
        self.get_hashes(entry.index, version).fill_bytes(0, &mut value[8..]);
        (self.create_key(entry, false), value)
    }

    fn record_overwrite(&mut self, entry: EntryId, view: &View<'_>, now: f64) {
        // An update of a killed generator may take effect at any later time.
        if !view.own_writes.has_optional_writes() {
            self.own_updates.resize(REMEMBERED_UPDATES, OwnUpdate::default());
            self.own_updates[entry.index as usize % REMEMBERED_UPDATES] = OwnUpdate {
                slot: entry.index,
                min_version: view.required_before,
                sent_tick: view.overdue.map_or(0, |it| it.get_earliest_tick(view.sent_at)),
                acknowledged_at: now,
                step_start: view.settled_before,
            };
        }
    }

    fn record_sum(&mut self, counter: u16, sum: i64) {
        let highest = &mut self.sums[usize::from(counter)];
        *highest = sum.max(*highest);
    }

    /// A late update of another generator may have followed any own update of its step.
    fn excuse_late_writes(&mut self) {
        for update in &mut self.own_updates {
            update.min_version = update.min_version.min(update.step_start);
        }
    }

    fn list_extents(&self, _times: Range<f64>) -> Vec<Extent> {
        vec![Extent { depot: self.placement.depot, indexes: 0..self.permutation.get_slot_count() }]
    }

    fn append_entries(&self, extent: &Extent, time: f64, entries: &mut Entries) {
        for index in extent.indexes.clone().filter(|&slot| self.get_slot_time(slot) < time) {
            let (key, value) =
                self.create_overwrite(EntryId { depot: self.placement.depot, index }, 0.0);
            entries.push(&key, &value);
        }
    }

    fn get_depot_range(&self, _depot: u16, _cutoff: f64) -> KeyRange {
        let [start, end] = [0, 1]
            .map(|offset| Bytes::from_slice(&(self.placement.key_prefix + offset).to_be_bytes()));
        KeyRange { start: Bound::Included(start), end: Bound::Excluded(end) }
    }

    fn check_lookup(
        &self,
        entry: EntryId,
        value: Option<&[u8]>,
        view: &View<'_>,
    ) -> Result<(), Violation> {
        let Some(value) = value else {
            let insert = WriteId { entry, number: 0 };
            return view.check_missing(insert, self.get_slot_time(entry.index));
        };
        self.check_value(entry.index, value, view).map_err(|problem| Violation { problem, entry })
    }

    fn check_page(
        &self,
        scan: &mut Scan,
        page: &Entries,
        is_last: bool,
        view: &View<'_>,
    ) -> Result<(), Violation> {
        let check_absent =
            |index| self.check_lookup(EntryId { depot: self.placement.depot, index }, None, view);
        let slot_count = self.permutation.get_slot_count();
        let end_record = self.count_records(view.get_required_bound()) + 2;
        let check_gap = |gap: Range<u64>| {
            let slots = gap.start..gap.end.min(slot_count);
            slots
                .filter(|&slot| self.permutation.get_record(slot) < end_record)
                .try_for_each(check_absent)
        };
        let mut check = PageCheck::start(scan, page.len(), is_last, check_gap)?;
        for (key, value) in page.iter() {
            let index = self.identify_key(key).ok_or_else(|| check.report_unknown_key())?;
            self.check_lookup(EntryId { depot: self.placement.depot, index }, Some(value), view)?;
            check.add_entry(index)?;
        }
        check.finish()
    }
}
