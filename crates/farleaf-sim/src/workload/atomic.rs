//! Random increments and atomic batches, and transfers between accounts whose sum is always 0.

use std::ops::Bound;

use farleaf_tree::{
    BatchOperation, Bytes, Error, KeyRange, Request, Response, Write, WriteBatch, parse_integer,
};
use fastrand::Rng;

use super::{Workload, choose};

/// Other keys start with a lower byte.
const COUNTER_PREFIX: u8 = 254;
/// Only transfers change these keys.
const ACCOUNT_PREFIX: u8 = 255;
/// After `ACCOUNT_PREFIX`, it starts the idempotency keys and their counters. Accounts have a lower byte.
const ONCE_PREFIX: u8 = 128;
/// The history checker searches the sums of the unknown increments of a key, so there are few amounts.
const AMOUNTS: &[i64] = &[1, 1, 1, 2];

/// With more pending requests no counter is reset, since the checker is slow on many overlapping equal values.
const MAX_CONCURRENCY_WITH_RESETS: usize = 24;
/// The checker tries the subsets of the increments of a counter that have an unknown outcome together.
const MAX_REQUESTS_PER_COUNTER: usize = 12;

/// The share of increments, batches and snapshots in a workload.
#[derive(Clone, Copy, Debug, Default)]
pub struct AtomicShape {
    /// The percentage of the requests that increment or overwrite a counter.
    pub counter_percent: u8,
    /// That of the batches of any operations on the keys of the workload.
    pub batch_percent: u8,
    /// That of the batches that transfer between accounts, or read all of them.
    pub transfer_percent: u8,
    /// The number of accounts.
    pub account_count: u8,
    /// The number of counters.
    pub counter_count: u8,
    /// Whether counters are also overwritten and deleted.
    pub resets_counters: bool,
    /// The percentage of the requests that create or read a snapshot.
    pub snapshot_percent: u8,
    /// That of the counts and the pages of listings.
    pub enumeration_percent: u8,
    /// That of the increments with an idempotency key, of which most are sent several times.
    pub once_percent: u8,
}

impl AtomicShape {
    /// Draws a shape for up to `concurrency` pending requests. Half of them have neither increments nor batches.
    pub fn generate(random: &mut Rng, concurrency: usize) -> Self {
        let shape = Self {
            counter_percent: choose(random, &[0, 0, 5, 20]),
            batch_percent: choose(random, &[0, 5, 20, 40]),
            transfer_percent: choose(random, &[0, 0, 5, 20]),
            account_count: choose(random, &[4, 8, 20]),
            counter_count: (concurrency / MAX_REQUESTS_PER_COUNTER).clamp(3, 255) as u8,
            resets_counters: concurrency <= MAX_CONCURRENCY_WITH_RESETS,
            ..Self::default()
        };
        let shape = if random.bool() { shape } else { Self::default() };
        Self {
            snapshot_percent: choose(random, &[0, 0, 0, 3, 15]),
            enumeration_percent: choose(random, &[0, 0, 0, 10]),
            once_percent: if shape.has_batches() { choose(random, &[0, 0, 10]) } else { 0 },
            ..shape
        }
    }

    /// Returns the batch that reads every account.
    pub fn create_audit(&self) -> Request {
        let mut batch = WriteBatch::new();
        (0..self.account_count).for_each(|index| _ = batch.get([ACCOUNT_PREFIX, index]));
        Request::Batch(batch)
    }

    /// Returns whether the workload has batches.
    pub fn has_batches(&self) -> bool {
        self.batch_percent + self.transfer_percent > 0
    }

    /// Returns the lowest of the keys that only increments may change, if there are any.
    fn get_protected_prefix(&self) -> Option<u8> {
        (self.account_count > 0).then_some(if self.resets_counters {
            ACCOUNT_PREFIX
        } else {
            COUNTER_PREFIX
        })
    }

    pub(super) fn is_protected(&self, key: &[u8]) -> bool {
        self.get_protected_prefix().is_some_and(|prefix| key.first() >= Some(&prefix))
    }

    pub(super) fn exclude_protected_keys(&self, mut range: KeyRange) -> KeyRange {
        if let (Bound::Unbounded, Some(prefix)) = (&range.end, self.get_protected_prefix()) {
            range.end = Bound::Excluded(Bytes::from_slice(&[prefix]));
        }
        range
    }
}

fn create_transfer(source: u8, target: u8) -> Request {
    let mut batch = WriteBatch::new();
    batch.increment([ACCOUNT_PREFIX, source], -1).increment([ACCOUNT_PREFIX, target], 1);
    Request::Batch(batch)
}

/// Returns an increment of `key`, or a transfer if that is an account.
pub(super) fn create_unit_change(key: Bytes) -> Request {
    match key[..] {
        [ACCOUNT_PREFIX, index] => create_transfer(index & !1, index | 1),
        _ => Request::Write(Write::for_increment(key, 1)),
    }
}

/// Returns the scan of all accounts.
pub(crate) fn create_account_scan() -> Request {
    let start = Bound::Included(Bytes::from_slice(&[ACCOUNT_PREFIX]));
    let end = Bound::Excluded(Bytes::from_slice(&[ACCOUNT_PREFIX, ONCE_PREFIX]));
    Request::Scan { range: KeyRange { start, end }, reverse: false, limit: 1000 }
}

pub(super) fn has_idempotency_key(batch: &WriteBatch) -> bool {
    batch.get_operations().iter().any(|it| matches!(it, BatchOperation::Once(_)))
}

/// Panics if `request` has read the accounts at one moment and their sum is not 0, or has repeated an idempotent
/// increment.
pub(crate) fn check_audit(request: &Request, result: &Result<Response, Error>) {
    let is_read = |it: &BatchOperation| matches!(it, BatchOperation::Get(key) if key.first() == Some(&ACCOUNT_PREFIX));
    let balances = match (request, result) {
        (Request::Batch(batch), Ok(Response::Batch(outcome)))
            if batch
                .get_operations()
                .first()
                .is_some_and(|it| it.get_key().starts_with(&[ACCOUNT_PREFIX, ONCE_PREFIX])) =>
        {
            return assert_eq!(
                outcome.results[1],
                Ok(Response::Counter(1)),
                "{batch:?} has applied twice"
            );
        }
        (Request::Batch(batch), Ok(Response::Batch(outcome)))
            if batch.get_operations().iter().all(is_read) =>
        {
            Vec::from_iter(outcome.results.iter().map(|result| match result {
                Ok(Response::Value(value)) => value.as_deref().map_or(Some(0), parse_integer),
                _ => None,
            }))
        }
        (Request::AtSnapshot(_, read), Ok(Response::Page { entries, is_last: true }))
            if **read == create_account_scan() =>
        {
            entries.iter().map(|(_, value)| parse_integer(value)).collect()
        }
        _ => return,
    };
    let sum: Option<i64> = balances.iter().copied().sum();
    assert_eq!(sum, Some(0), "transfers have changed the sum of the accounts: {balances:?}");
}

impl Workload {
    /// Returns an increment or a batch, or `None` if the next request is of another kind.
    pub(super) fn generate_atomic_request(&mut self) -> Option<Request> {
        let AtomicShape { counter_percent, batch_percent, transfer_percent, account_count, .. } =
            self.atomic_shape;
        let draw = (account_count > 0).then(|| self.random.u8(..100))?;
        if draw < counter_percent {
            Some(self.generate_counter_request())
        } else if draw < counter_percent + batch_percent {
            Some(Request::Batch(self.generate_batch()))
        } else {
            (draw < counter_percent + batch_percent + transfer_percent)
                .then(|| self.generate_transfer())
        }
    }

    /// Returns the only increment of a counter, for the first time or again, or `None` if the next request is of
    /// another kind.
    pub(super) fn generate_once(&mut self) -> Option<Request> {
        let percent = self.atomic_shape.once_percent;
        (percent > 0 && self.random.u8(..100) < percent).then_some(())?;
        self.once_count += u16::from(self.random.bool());
        let [high, low] = self.once_count.saturating_sub(self.random.u16(..3)).to_be_bytes();
        // Either key can be the lower one, and the two are seldom in one leaf.
        let [key, counter] =
            [low & 1, !low & 1].map(|it| [ACCOUNT_PREFIX, ONCE_PREFIX, it, high, low]);
        let mut batch = WriteBatch::new();
        batch.apply_once(key).increment(counter, 1);
        Some(Request::Batch(batch))
    }

    fn generate_counter_request(&mut self) -> Request {
        let key =
            Bytes::from_slice(&[COUNTER_PREFIX, self.random.u8(..self.atomic_shape.counter_count)]);
        let write = match self.random.u8(..24) {
            0..4 => return Request::Get(key),
            4 if self.atomic_shape.resets_counters => Write::for_delete(key),
            5 if self.atomic_shape.resets_counters => {
                let value = choose(&mut self.random, &["", "", "", "x"]).to_owned()
                    + &self.random.u32(..).to_string();
                Write { value: Some(value.as_bytes().into()), ..Write::for_delete(key) }
            }
            _ => Write::for_increment(key, choose(&mut self.random, AMOUNTS)),
        };
        Request::Write(write)
    }

    fn generate_batch(&mut self) -> WriteBatch {
        let mut batch = WriteBatch::new();
        for _ in 0..choose(&mut self.random, &[1, 2, 2, 2, 3, 3, 5, 12]) {
            let partition = self.random.u8(..self.shape.partition_count);
            let request = match self.random.u8(..16) {
                0 if self.atomic_shape.counter_percent > 0 => self.generate_counter_request(),
                0..3 => Request::Get(self.choose_known_key(partition)),
                draw => self.generate_write(partition, draw < 5),
            };
            batch.push(match request {
                Request::Write(write) if self.random.u8(..12) == 0 => BatchOperation::Check(write),
                Request::Write(write) => BatchOperation::Write(write),
                Request::Get(key) => BatchOperation::Get(key),
                _ => unreachable!("{request:?} is not for one key"),
            });
            if self.random.u8(..6) == 0 {
                batch.start_group();
            }
        }
        batch
    }

    fn generate_transfer(&mut self) -> Request {
        // Even accounts fall and odd ones rise. No balance recurs, which keeps the search of the checker short.
        let pair_count = self.atomic_shape.account_count / 2;
        let [source, target] = [0, 1].map(|parity| 2 * self.random.u8(..pair_count) + parity);
        match self.random.u8(..8) {
            0 => self.atomic_shape.create_audit(),
            1 | 2 => Request::Get(Bytes::from_slice(&[ACCOUNT_PREFIX, target])),
            _ => create_transfer(source, target),
        }
    }
}
