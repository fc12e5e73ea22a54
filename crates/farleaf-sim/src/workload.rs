//! Random requests in the patterns that stress a tree differently.

pub(crate) mod atomic;
mod enumerations;
mod snapshots;

use std::ops::{Bound, RangeBounds};

use farleaf_tree::{
    Bytes, Condition, Entries, KeyRange, MAX_KEY_BYTES, MAX_VALUE_BYTES, Request, SnapshotHandle,
    Write,
};
use fastrand::Rng;
use rustc_hash::FxHashMap;

use self::atomic::{AtomicShape, create_unit_change, has_idempotency_key};

/// The sequence number of the first ascending or descending key.
const FIRST_SEQUENCE: u32 = 1 << 16;
/// Bytes of a key before its padding: the partition and the sequence number.
const KEY_HEAD_BYTES: usize = 5;

/// The order in which keys are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyOrder {
    /// Each new key is the largest of its partition, or slightly late.
    Ascending,
    /// Each new key is the smallest of its partition, or slightly late.
    Descending,
    /// Uniform over this many keys per partition.
    Random(u32),
}

/// What a workload is made of.
#[derive(Clone, Debug)]
pub struct WorkloadShape {
    /// The order of the keys.
    pub key_order: KeyOrder,
    /// Number of key prefixes, each with a sequence of its own.
    pub partition_count: u8,
    /// Length of the prefix that all keys of a partition share.
    pub prefix_bytes: usize,
    /// Largest number of bytes after the sequence number.
    pub max_suffix_bytes: usize,
    /// Largest ordinary value.
    pub max_value_bytes: usize,
    /// Percentage of the values that have any size up to the limit.
    pub large_value_percent: u8,
    /// Whether a fifth of the stores go to keys that were written before.
    pub has_overwrites: bool,
    /// Relative frequencies of lookups, scans, stores, deletes, range deletes and loads.
    pub weights: [u32; 6],
}

impl WorkloadShape {
    /// Draws a shape. Each feature is absent from many shapes, so that no feature masks another.
    pub fn generate(random: &mut Rng) -> Self {
        use KeyOrder::{Ascending, Descending, Random};
        let prefix_bytes = choose(random, &[0, 0, 0, 3, 40, 240]);
        let max_suffix_bytes = choose(random, &[0, 0, 8, 60, MAX_KEY_BYTES]);
        let key_orders =
            [Ascending, Ascending, Ascending, Descending, Random(12), Random(100), Random(2000)];
        Self {
            key_order: choose(random, &key_orders),
            partition_count: choose(random, &[1, 1, 2, 5]),
            prefix_bytes,
            max_suffix_bytes: max_suffix_bytes.min(MAX_KEY_BYTES - KEY_HEAD_BYTES - prefix_bytes),
            max_value_bytes: choose(random, &[8, 8, 24, 100, 400, 1100]),
            large_value_percent: choose(random, &[0, 0, 0, 0, 0, 1, 5, 40]),
            has_overwrites: true,
            weights: [
                choose(random, &[10, 30, 60]),
                choose(random, &[3, 10, 20]),
                choose(random, &[30, 60]),
                choose(random, &[0, 5, 20, 50]),
                choose(random, &[0, 0, 1, 3]),
                choose(random, &[0, 0, 1, 2]),
            ],
        }
    }
}

/// Returns one of `options`.
pub(crate) fn choose<T: Copy>(random: &mut Rng, options: &[T]) -> T {
    options[random.usize(..options.len())]
}

/// A source of requests. Nearly every value that it writes is unique.
pub struct Workload {
    shape: WorkloadShape,
    /// Its increments, batches and snapshots. By default it has none.
    pub atomic_shape: AtomicShape,
    random: Rng,
    /// The number of sequential keys written so far, by partition.
    key_counts: Vec<u32>,
    /// The value that each key was last asked to store, so that some comparisons succeed.
    last_values: FxHashMap<Bytes, Bytes>,
    /// The snapshots that it reads, the newest first.
    pub(crate) snapshots: Vec<SnapshotHandle>,
    /// The range of each unfinished listing, and the cursor of its next page.
    open_listings: Vec<(KeyRange, u64)>,
    /// The number of idempotent increments so far.
    once_count: u16,
}

impl Workload {
    /// Creates a workload that draws from `random`.
    pub fn new(shape: WorkloadShape, random: Rng) -> Self {
        let key_counts = vec![0; shape.partition_count.into()];
        let (atomic_shape, last_values, snapshots, open_listings, once_count) = Default::default();
        Self {
            shape,
            atomic_shape,
            random,
            key_counts,
            last_values,
            snapshots,
            open_listings,
            once_count,
        }
    }

    /// Returns the next request.
    pub fn generate_request(&mut self) -> Request {
        if let Some(request) = self
            .generate_snapshot_request()
            .or_else(|| self.generate_enumeration())
            .or_else(|| self.generate_once())
            .or_else(|| self.generate_atomic_request())
        {
            return request;
        }
        let partition = self.random.u8(..self.shape.partition_count);
        let mut draw = self.random.u32(..self.shape.weights.iter().sum::<u32>());
        let kind = self.shape.weights.iter().position(|&weight| {
            let is_drawn = draw < weight;
            draw = draw.wrapping_sub(weight);
            is_drawn
        });
        match kind {
            Some(0) => Request::Get(self.choose_known_key(partition)),
            Some(1) => Request::Scan {
                range: self.generate_range(partition, 4),
                reverse: self.random.bool(),
                limit: choose(&mut self.random, &[1, 3, 10, 50, 1000]),
            },
            Some(2) => self.generate_write(partition, false),
            Some(3) => self.generate_write(partition, true),
            Some(4) => {
                let range = self.generate_range(partition, 12);
                Request::DeleteRange(self.atomic_shape.exclude_protected_keys(range))
            }
            _ => Request::Load(self.generate_load(partition)),
        }
    }

    /// Returns an unconditional store or delete of one of the keys that `request` writes. A key that only
    /// increments may change gets one of those, and a batch with an idempotency key is sent again.
    pub fn generate_overwrite(&mut self, request: &Request) -> Option<Request> {
        let key = match request {
            Request::Write(write) => write.key.clone(),
            Request::Batch(batch) if has_idempotency_key(batch) => return Some(request.clone()),
            Request::Batch(batch) => self.random.choice(batch.get_operations())?.get_key().clone(),
            Request::Load(entries) => entries.get_key(self.random.choice(0..entries.len())?).into(),
            Request::DeleteRange(range) => {
                let partition = self.random.u8(..self.shape.partition_count);
                let mut keys = (0..8).map(|_| self.choose_known_key(partition));
                keys.find(|key| (range.start.as_ref(), range.end.as_ref()).contains(key))?
            }
            _ => return None,
        };
        if self.atomic_shape.is_protected(&key) {
            return Some(create_unit_change(key));
        }
        let value = (self.random.u8(..4) != 0).then(|| self.generate_value());
        let (condition, return_previous) = (Condition::Always, self.random.bool());
        Some(Request::Write(Write { key, value, condition, return_previous }))
    }

    fn generate_write(&mut self, partition: u8, is_delete: bool) -> Request {
        let key = if is_delete || (self.shape.has_overwrites && self.random.u8(..5) == 0) {
            self.choose_known_key(partition)
        } else {
            let sequence = self.take_new_sequence(partition);
            self.encode_key(partition, sequence)
        };
        let condition = match (self.random.u8(..8), self.last_values.get(&key)) {
            (0 | 1, _) if !is_delete => Condition::Absent,
            (2, _) => Condition::Present,
            (3, Some(value)) => Condition::Equals(value[..].into()),
            _ => Condition::Always,
        };
        let value = (!is_delete).then(|| self.generate_value());
        if let Some(value) = &value {
            self.last_values.insert(key.clone(), value.clone());
        }
        Request::Write(Write { key, value, condition, return_previous: self.random.u8(..3) == 0 })
    }

    fn generate_load(&mut self, partition: u8) -> Entries {
        let max_length = choose(&mut self.random, &[4, 30, 120]);
        let length = self.random.usize(..max_length);
        let mut sequences: Vec<_> =
            (0..length).map(|_| self.take_new_sequence(partition)).collect();
        sequences.sort_unstable();
        sequences.dedup();
        let mut entries = Entries::default();
        for sequence in sequences {
            entries.push(&self.encode_key(partition, sequence), &self.generate_value());
        }
        entries
    }

    /// Returns a range of which each side is unbounded once in `unbounded_odds`. Some are inverted.
    fn generate_range(&mut self, partition: u8, unbounded_odds: u8) -> KeyRange {
        let mut keys = [self.choose_known_key(partition), self.choose_known_key(partition)];
        if self.random.u8(..20) != 0 {
            keys.sort();
        }
        let [start, end] = keys.map(|mut key| {
            if self.random.u8(..8) == 0 {
                key.truncate(self.random.usize(..=key.len()));
            }
            match (self.random.u8(..unbounded_odds), self.random.bool()) {
                (0, _) => Bound::Unbounded,
                (_, true) => Bound::Included(key),
                (_, false) => Bound::Excluded(key),
            }
        });
        KeyRange { start, end }
    }

    fn generate_value(&mut self) -> Bytes {
        let length = if self.random.u8(..100) < self.shape.large_value_percent {
            let max_length = choose(&mut self.random, &[1100, 9000, MAX_VALUE_BYTES + 9000]);
            self.random.usize(1000..max_length).min(MAX_VALUE_BYTES)
        } else if self.random.u8(..50) == 0 {
            self.random.usize(..8)
        } else {
            self.random.usize(8..=self.shape.max_value_bytes)
        };
        let mut value = Bytes::from_elem(0, length);
        self.random.fill(&mut value);
        value
    }

    fn take_new_sequence(&mut self, partition: u8) -> u32 {
        let key_count = &mut self.key_counts[usize::from(partition)];
        *key_count += 1;
        let lateness = if self.random.u8(..8) == 0 { self.random.u32(..40) } else { 0 };
        let position = (*key_count * 2).saturating_sub(lateness);
        self.convert_position(position)
    }

    /// Returns a key that was probably written, often a recent one or one just beyond the newest.
    fn choose_known_key(&mut self, partition: u8) -> Bytes {
        let limit = self.key_counts[usize::from(partition)] + 2;
        let first = if self.random.bool() { limit.saturating_sub(12) } else { 0 };
        let position = self.random.u32(first..=limit) * 2;
        let sequence = self.convert_position(position);
        self.encode_key(partition, sequence)
    }

    /// Returns the sequence number at `position` in the order of writing.
    fn convert_position(&mut self, position: u32) -> u32 {
        match self.shape.key_order {
            KeyOrder::Ascending => FIRST_SEQUENCE + position,
            KeyOrder::Descending => FIRST_SEQUENCE.saturating_sub(position),
            KeyOrder::Random(key_count) => self.random.u32(..key_count),
        }
    }

    /// Keys of one partition order as their sequence numbers do. The smallest key is empty.
    fn encode_key(&self, partition: u8, sequence: u32) -> Bytes {
        let mut key = Bytes::new();
        if (partition, sequence) != (0, 0) {
            key.resize(1 + self.shape.prefix_bytes, partition.wrapping_mul(63));
            key.extend(sequence.to_be_bytes());
            let mut random = Rng::with_seed(sequence.into());
            let suffix_bytes = random.usize(..=self.shape.max_suffix_bytes);
            key.resize(key.len() + suffix_bytes, choose(&mut random, &[0, 0x55, 0xff]));
        }
        key
    }
}
