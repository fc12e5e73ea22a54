//! The operations of a run.
//!
//! A key is (depot, generation, slot). The generation and the slot both follow from a time, so all
//! compute servers insert at the same tail of each depot, often the same key. Other operations
//! choose a time at most [`ACTIVE_PERIOD`] in the past and stay within its generation. Once no
//! operation can reach a generation any more, its history is complete and can be checked and
//! dropped, which bounds the memory of a run.
//!
//! Counters and accounts have depots of their own. A transfer stays within its generation, so the sum of the
//! accounts of each generation is always 0.

use std::ops::Bound;
use std::time::Duration;

use farleaf::{Bytes, Condition, KeyRange, MAX_VALUE_BYTES, Request, Write, WriteBatch, keys};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

/// Depot `d` receives a share of the operations that is proportional to `1 / (d + 1)`.
pub(crate) const DEPOT_COUNT: u16 = 12;
/// The depots of the accounts that only fall and of those that only rise, so no balance recurs.
pub(crate) const ACCOUNT_DEPOTS: [u16; 2] = [DEPOT_COUNT, DEPOT_COUNT + 1];
const COUNTER_DEPOT: u16 = DEPOT_COUNT + 2;
/// No operation uses this depot or a higher one.
pub(crate) const FIRST_UNUSED_DEPOT: u16 = DEPOT_COUNT + 3;
/// The span of time that the keys of one generation stand for.
pub(crate) const GENERATION_PERIOD: Duration = Duration::from_secs(1);
/// How long a key is in use. It exceeds the length of a fault, so that what was written before a
/// fault is read during and after it.
pub(crate) const ACTIVE_PERIOD: Duration = Duration::from_secs(8);

const TAIL_INSERT_RATIO: f64 = 0.3;
/// The share of the increments, and that of the transfers.
const COUNTER_RATIO: f64 = 0.01;
/// The mean number of the changes of a counter or an account.
const CHANGES_PER_COUNTER: f64 = 2.0;
/// It is set in the value of the second key of a batch, and in no other.
const SECOND_VALUE_BIT: u64 = 1 << 39;
const MIN_AGE: Duration = Duration::from_micros(200);
const MAX_PAGE_ENTRIES: u32 = 50;
const MAX_DELETED_SLOTS: f64 = 1000.0;
const MAX_INLINE_VALUE_BYTES: usize = 1024;

/// A deliberate error of the test itself, which shows that the checks report it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum SeededBug {
    /// Acknowledge some writes without running them
    LoseWrites,
    /// Apply each increment twice
    RepeatIncrements,
    /// Apply only one half of each transfer
    SplitBatches,
    /// Read the current entries instead of those of a snapshot
    IgnoreSnapshots,
}

/// A value, which is a function of this number. No two writes of a run have the same one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Value(pub(crate) u64);

impl Value {
    /// Returns the bytes of the value. One in 1,000 needs overflow nodes.
    pub(crate) fn to_bytes(self) -> Bytes {
        let mut random = Rng::with_seed(self.0);
        let length = match random.u32(..1000) {
            0 => {
                draw_log_uniform(&mut random, MAX_INLINE_VALUE_BYTES as f64, MAX_VALUE_BYTES as f64)
                    as usize
            }
            1..10 => random.usize(8..=MAX_INLINE_VALUE_BYTES),
            _ => random.usize(8..=24),
        };
        let mut bytes = Bytes::from_elem(0, length);
        bytes[..8].copy_from_slice(&self.0.to_le_bytes());
        random.fill(&mut bytes[8..]);
        bytes
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Some(Self(u64::from_le_bytes(*bytes.first_chunk()?)))
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Key {
    depot: u16,
    pub(crate) generation: u32,
    slot: u64,
}

impl Key {
    fn encode(self) -> Bytes {
        keys::encode(&(self.depot, self.generation, self.slot))
    }
}

/// Returns the range of the keys of one depot in one generation.
pub(crate) fn get_generation_range(depot: u16, generation: u32) -> KeyRange {
    keys::get_prefix_range(keys::encode(&(depot, generation)))
}

pub(crate) fn get_generation(time: Duration) -> u32 {
    (time.as_nanos() / GENERATION_PERIOD.as_nanos()) as u32
}

/// The groups of operations whose recovery is measured separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Read,
    TailInsert,
    OtherWrite,
    /// It takes a lock per leaf, so its latency says little about any one lock.
    RangeDelete,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Action {
    Get,
    Scan {
        reverse: bool,
        limit: u32,
    },
    TailInsert {
        value: Value,
        overwrites: bool,
    },
    Put(Value),
    Update(Value),
    CompareAndSwap {
        expected: Value,
        new: Value,
    },
    Delete,
    DeleteRange {
        slot_count: u64,
    },
    /// A batch that stores the key, and inserts or stores a key of the same generation in another depot.
    PutPair {
        value: Value,
        second: (u16, u64),
        is_conditional: bool,
    },
    Increment,
    /// A batch that moves 1 from the account at the key to that in `target_slot` of the other depot.
    Transfer {
        target_slot: u64,
    },
}

/// The compact form of a request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Operation {
    pub(crate) key: Key,
    action: Action,
}

impl Operation {
    pub(crate) fn get_class(&self) -> Class {
        match self.action {
            Action::Get | Action::Scan { .. } => Class::Read,
            Action::TailInsert { .. } => Class::TailInsert,
            Action::DeleteRange { .. } => Class::RangeDelete,
            _ => Class::OtherWrite,
        }
    }

    /// Returns an unconditional store of `value` to a key that this operation writes, or another change of a counter.
    pub(crate) fn to_overwrite(self, value: Value) -> Self {
        if self.key.depot >= DEPOT_COUNT {
            return self;
        }
        // The key of a range delete is the exclusive end of its range.
        let slot = self.key.slot.saturating_sub((self.get_class() == Class::RangeDelete).into());
        Self { key: Key { slot, ..self.key }, action: Action::Put(value) }
    }

    /// Returns the request that a compute server with `bug` submits.
    pub(crate) fn to_faulty_request(self, bug: Option<SeededBug>) -> Request {
        let mut batch = WriteBatch::new();
        match (self.action, bug) {
            (Action::Increment, Some(SeededBug::RepeatIncrements)) => {
                Request::Write(Write::for_increment(self.key.encode(), 2))
            }
            (Action::Transfer { .. }, Some(SeededBug::SplitBatches)) => {
                batch.increment(self.key.encode(), -1).increment(self.key.encode(), 0);
                Request::Batch(batch)
            }
            _ => self.to_request(),
        }
    }

    pub(crate) fn to_request(self) -> Request {
        let (key, mut batch) = (self.key.encode(), WriteBatch::new());
        let create_write = |value: Option<Value>, condition, return_previous| {
            let value = value.map(Value::to_bytes);
            Request::Write(Write { key: key.clone(), value, condition, return_previous })
        };
        match self.action {
            Action::Get => Request::Get(key),
            Action::Scan { reverse, limit } => {
                let mut range = get_generation_range(self.key.depot, self.key.generation);
                *(if reverse { &mut range.end } else { &mut range.start }) = Bound::Included(key);
                Request::Scan { range, reverse, limit: limit as usize }
            }
            Action::TailInsert { value, overwrites } => {
                let condition = if overwrites { Condition::Always } else { Condition::Absent };
                create_write(Some(value), condition, false)
            }
            Action::Put(value) => create_write(Some(value), Condition::Always, true),
            Action::Update(value) => create_write(Some(value), Condition::Present, false),
            Action::CompareAndSwap { expected, new } => {
                create_write(Some(new), Condition::Equals(expected.to_bytes()[..].into()), true)
            }
            Action::Delete => create_write(None, Condition::Always, true),
            Action::DeleteRange { slot_count } => {
                let start = Key { slot: self.key.slot.saturating_sub(slot_count), ..self.key };
                let (start, end) = (Bound::Included(start.encode()), Bound::Excluded(key));
                Request::DeleteRange(KeyRange { start, end })
            }
            Action::PutPair { value, second: (depot, slot), is_conditional } => {
                let second_key = Key { depot, slot, ..self.key }.encode();
                let second_value = Value(value.0 ^ SECOND_VALUE_BIT).to_bytes();
                batch.get(&key).put(&key, value.to_bytes());
                match is_conditional {
                    true => batch.insert(second_key, second_value),
                    false => batch.put(second_key, second_value),
                };
                Request::Batch(batch)
            }
            Action::Increment => Request::Write(Write::for_increment(key, 1)),
            Action::Transfer { target_slot } => {
                let target = Key { depot: ACCOUNT_DEPOTS[1], slot: target_slot, ..self.key };
                batch.increment(key, -1).increment(target.encode(), 1);
                Request::Batch(batch)
            }
        }
    }
}

/// Draws the operations of one compute server.
pub(crate) struct Generator {
    random: Rng,
    /// The tail inserts per second of each depot, over all compute servers.
    slot_rates: Vec<f64>,
    /// The new counters per second.
    counter_rate: f64,
    next_value: Value,
    /// A recent lookup result, so that most compare-and-swap operations can succeed.
    observation: Option<(Key, Value)>,
}

impl Generator {
    /// `stream` must differ for each process of a run, and `total_rate` be the same.
    pub(crate) fn new(seed: u64, stream: u32, total_rate: f64) -> Self {
        let weights = (1..=DEPOT_COUNT).map(|rank| 1.0 / f64::from(rank));
        let scale = total_rate * TAIL_INSERT_RATIO / weights.clone().sum::<f64>();
        let next_value = Value(u64::from(stream) << 40);
        Self {
            random: Rng::with_seed(seed ^ next_value.0),
            slot_rates: weights.map(|weight| weight * scale).collect(),
            counter_rate: total_rate * COUNTER_RATIO / CHANGES_PER_COUNTER,
            next_value,
            observation: None,
        }
    }

    /// Notes that a lookup of `key` returned `value`.
    pub(crate) fn observe_value(&mut self, key: Key, value: &[u8]) {
        self.observation = Value::from_bytes(value).map(|value| (key, value));
    }

    pub(crate) fn draw_operation(&mut self, now: Duration) -> Operation {
        self.next_value.0 += 1;
        let value = self.next_value;
        let draw = self.random.f64();
        if draw >= 1.0 - 2.0 * COUNTER_RATIO {
            return self.draw_counter_operation(now);
        } else if draw < TAIL_INSERT_RATIO {
            let action = Action::TailInsert { value, overwrites: self.random.bool() };
            return Operation { key: self.draw_key(now), action };
        }
        // An age beyond the start of the run would put a large share of the operations on slot 0.
        let max_age = now.clamp(MIN_AGE, ACTIVE_PERIOD);
        let age = draw_log_uniform(&mut self.random, MIN_AGE.as_secs_f64(), max_age.as_secs_f64());
        let age = Duration::from_secs_f64(age).min(max_age);
        let mut key = self.draw_key(now.saturating_sub(age));
        let action = match self.random.u32(..7000) {
            ..4200 => Action::Get,
            4200..5000 => {
                let limit = self.random.u32(1..=MAX_PAGE_ENTRIES);
                Action::Scan { reverse: self.random.bool(), limit }
            }
            5000..5400 => Action::Put(value),
            5400..5600 => {
                let Key { depot, slot, .. } = self.draw_key(now.saturating_sub(age));
                Action::PutPair { value, second: (depot, slot), is_conditional: self.random.bool() }
            }
            5600..6000 => Action::Update(value),
            6000..6500 => {
                let oldest_generation = get_generation(now.saturating_sub(ACTIVE_PERIOD));
                let observation = self.observation.take();
                let usable = observation.filter(|(key, _)| key.generation >= oldest_generation);
                let expected;
                (key, expected) = usable.unwrap_or((key, Value(0)));
                Action::CompareAndSwap { expected, new: value }
            }
            6500..6998 => Action::Delete,
            _ => {
                let slot_count = draw_log_uniform(&mut self.random, 1.0, MAX_DELETED_SLOTS) as u64;
                Action::DeleteRange { slot_count }
            }
        };
        Operation { key, action }
    }

    /// Draws an increment or a transfer of the newest counters.
    fn draw_counter_operation(&mut self, now: Duration) -> Operation {
        let slot = (now.as_secs_f64() * self.counter_rate) as u64;
        let (depot, action) = match self.random.bool() {
            true => (COUNTER_DEPOT, Action::Increment),
            false => {
                (ACCOUNT_DEPOTS[0], Action::Transfer { target_slot: slot + self.random.u64(..4) })
            }
        };
        Operation { key: Key { depot, generation: get_generation(now), slot }, action }
    }

    /// Draws a depot, and returns its newest key at `time`.
    fn draw_key(&mut self, time: Duration) -> Key {
        let mut remainder = self.random.f64() * self.slot_rates.iter().sum::<f64>();
        let depot = self.slot_rates.iter().position(|rate| {
            remainder -= rate;
            remainder < 0.0
        });
        let depot = depot.unwrap_or(0);
        let slot = (time.as_secs_f64() * self.slot_rates[depot]) as u64;
        Key { depot: depot as u16, generation: get_generation(time), slot }
    }
}

fn draw_log_uniform(random: &mut Rng, min: f64, max: f64) -> f64 {
    min * (max / min).powf(random.f64())
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::ops::RangeBounds;

    use super::*;

    #[test]
    fn no_key_has_more_writes_than_the_checker_can_order() {
        let mut generator = Generator::new(1, 1, 100_000.0);
        let mut counts = HashMap::<_, u32>::new();
        for index in 0..1_000_000 {
            let operation = generator.draw_operation(Duration::from_micros(index * 10));
            if operation.get_class() != Class::Read {
                *counts.entry(operation.key.encode()).or_default() += 1;
            }
        }
        assert!(counts.into_values().all(|write_count| write_count <= 16));
    }

    #[test]
    fn operations_stay_within_one_active_generation() {
        let mut generator = Generator::new(1, 1, 100_000.0);
        for index in 0..200_000 {
            let now = Duration::from_micros(index * 200);
            let operation = generator.draw_operation(now);
            let Key { depot, generation, .. } = operation.key;
            let oldest = get_generation(now.saturating_sub(ACTIVE_PERIOD));
            assert!((oldest..=get_generation(now)).contains(&generation));
            let KeyRange { start, end } = get_generation_range(depot, generation);
            if let Request::DeleteRange(KeyRange { start: Bound::Included(first), .. }) =
                operation.to_request()
            {
                assert!((start, end).contains(&first));
            }
            if index % 100_000 == 0 {
                generator.observe_value(operation.key, &Value(7).to_bytes());
            }
        }
    }
}
