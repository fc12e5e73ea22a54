//! Seeded sequences of every operation, compared with a `BTreeMap`.
//!
//! Two clients take turns, so each finds its cache stale and the other's locks in place. Set
//! `FARLEAF_TEST_SEED` to run other sequences.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};

use farleaf::blocking::Client;
use farleaf::{Bytes, MAX_KEY_BYTES, MAX_VALUE_BYTES, Mismatch};
use fastrand::Rng;

use crate::*;

const STEP_COUNT: usize = 1500;

type Range = (Bound<Vec<u8>>, Bound<Vec<u8>>);

struct ModelTest {
    random: Rng,
    model: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Keys share a prefix of this, to vary how much nodes can compress them.
    common_prefix: Vec<u8>,
}

impl ModelTest {
    fn generate_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.random.fill(&mut bytes);
        bytes
    }

    fn generate_key(&mut self) -> Vec<u8> {
        let length = match self.random.u8(..10) {
            0..5 => self.random.usize(..6),
            5..9 => self.random.usize(..=MAX_KEY_BYTES),
            _ => MAX_KEY_BYTES,
        };
        let prefix_length = match self.random.u8(..3) {
            0 => 0,
            1 => length.saturating_sub(3),
            _ => self.random.usize(..=length),
        };
        let mut key = self.common_prefix[..prefix_length].to_vec();
        key.resize_with(length, || [0, 1, 0x7f, 0x80, 0xfe, 0xff][self.random.usize(..6)]);
        key
    }

    /// Returns a key that is present about half of the time.
    fn choose_key(&mut self) -> Vec<u8> {
        let index = self.random.usize(..=self.model.len() * 2);
        self.model.keys().nth(index).cloned().unwrap_or_else(|| self.generate_key())
    }

    fn generate_value(&mut self) -> Vec<u8> {
        let length = match self.random.u8(..100) {
            0..5 => 0,
            5..75 => self.random.usize(..40),
            75..90 => self.random.usize(..1024),
            90..94 => self.random.usize(1020..1030),
            94..97 => self.random.usize(3700..4200),
            97..99 => self.random.usize(..=MAX_VALUE_BYTES),
            _ => MAX_VALUE_BYTES,
        };
        self.generate_bytes(length)
    }

    fn generate_entries(&mut self) -> Vec<Entry> {
        (0..self.random.usize(..60)).map(|_| (self.choose_key(), self.generate_value())).collect()
    }

    fn create_bound(&mut self, key: Vec<u8>) -> Bound<Vec<u8>> {
        match self.random.u8(..21) {
            0..10 => Bound::Included(key),
            10..20 => Bound::Excluded(key),
            _ => Bound::Unbounded,
        }
    }

    /// Returns a short range, or one with unrelated bounds that may be inverted.
    fn generate_range(&mut self) -> Range {
        let start = self.choose_key();
        let nearby = self.model.range(start.clone()..).nth(self.random.usize(..40));
        let nearby = nearby.map(|(key, _)| key.clone()).filter(|_| self.random.u8(..5) > 0);
        let end = nearby.unwrap_or_else(|| self.choose_key());
        (self.create_bound(start), self.create_bound(end))
    }

    fn run_step(&mut self, client: &Client) {
        let (key, value) = (self.choose_key(), self.generate_value());
        let current = self.model.get(&key).map(|value| Bytes::from_slice(value));
        match self.random.u8(..100) {
            0..15 => assert_eq!(client.get(&key), Ok(current)),
            15..35 => {
                client.put(&key, &value).unwrap();
                self.model.insert(key, value);
            }
            35..45 => {
                assert_eq!(client.insert(&key, &value), Ok(current.is_none()));
                self.model.entry(key).or_insert(value);
            }
            45..52 => {
                assert_eq!(client.update(&key, &value), Ok(current.is_some()));
                self.model.entry(key).and_modify(|stored| *stored = value);
            }
            52..67 => assert_eq!(client.delete(&key), Ok(self.model.remove(&key).is_some())),
            67..77 => self.run_compare_and_swap(client, key, value, current),
            77..90 => self.run_scan(client),
            90..92 => {
                let (range, initial_count) = (self.generate_range(), self.model.len());
                self.model.retain(|key, _| !range.contains(key));
                assert_eq!(
                    client.delete_range(range),
                    Ok((initial_count - self.model.len()) as u64)
                );
            }
            92..95 => {
                let keys: Vec<_> =
                    (0..self.random.usize(..40)).map(|_| self.choose_key()).collect();
                let expected = keys.iter().map(|key| Some(Bytes::from_slice(self.model.get(key)?)));
                assert_eq!(client.get_many(&keys), Ok(expected.collect()));
            }
            95..98 => {
                let entries = self.generate_entries();
                client.put_many(entries.clone()).unwrap();
                self.model.extend(entries);
            }
            _ => {
                let entries = BTreeMap::from_iter(self.generate_entries());
                assert_eq!(client.bulk_load(&entries), Ok(entries.len() as u64));
                self.model.extend(entries);
            }
        }
    }

    fn run_compare_and_swap(
        &mut self,
        client: &Client,
        key: Vec<u8>,
        value: Vec<u8>,
        current: Option<Bytes>,
    ) {
        let mut expected = current.as_deref().map(<[u8]>::to_vec);
        match self.random.u8(..6) {
            0 => expected = None,
            1 => expected = Some(self.generate_value()),
            2 => expected.iter_mut().flatten().last().into_iter().for_each(|byte| *byte ^= 1),
            _ => {}
        }
        let new = Some(value).filter(|_| self.random.u8(..4) > 0);
        let actual = client.compare_and_swap(&key, expected.as_deref(), new.as_deref()).unwrap();
        if expected.as_deref() != current.as_deref() {
            return assert_eq!(actual, Err(Mismatch { current }));
        }
        assert_eq!(actual, Ok(()));
        match new {
            Some(value) => self.model.insert(key, value),
            None => self.model.remove(&key),
        };
    }

    fn run_scan(&mut self, client: &Client) {
        let (range, mut prefix) = (self.generate_range(), self.choose_key());
        prefix.truncate(self.random.usize(..4));
        let is_prefix = self.random.u8(..4) == 0;
        let is_included =
            |key: &Vec<u8>| if is_prefix { key.starts_with(&prefix) } else { range.contains(key) };
        let mut expected: Vec<_> = self.model.iter().filter(|(key, _)| is_included(key)).collect();
        let mut scan =
            if is_prefix { client.scan_prefix(&prefix) } else { client.scan(range.clone()) };
        if self.random.bool() {
            scan = scan.reverse();
            expected.reverse();
        }
        if self.random.bool() {
            let limit = self.random.usize(..=expected.len() + 1);
            scan = scan.limit(limit);
            expected.truncate(limit);
        }
        let actual = collect_entries(scan);
        let is_equal = actual.iter().map(|(key, value)| (key, value)).eq(expected.iter().copied());
        assert!(is_equal, "{} entries, expected {}", actual.len(), expected.len());
    }
}

fn compare_with_model(configure: fn(Options) -> Options) {
    let first_seed = std::env::var("FARLEAF_TEST_SEED").map_or(0, |seed| seed.parse().unwrap());
    for seed in (first_seed..).take(3) {
        println!("FARLEAF_TEST_SEED={first_seed}: seed {seed}");
        let cluster = start_cluster(64);
        let options = configure(cluster.get_options());
        let clients = [connect_client(&options), connect_client(&options)];
        let mut test = ModelTest {
            random: Rng::with_seed(seed),
            model: BTreeMap::new(),
            common_prefix: Vec::new(),
        };
        test.common_prefix = test.generate_bytes(MAX_KEY_BYTES);
        for _ in 0..STEP_COUNT {
            let client = &clients[test.random.usize(..clients.len())];
            test.run_step(client);
        }
        assert!(collect_entries(clients[0].scan(..)) == Vec::from_iter(test.model.clone()));
        drop(clients);
        assert_pool_is_clean(&cluster, test.model.len());
    }
}

#[test]
fn agrees_with_the_model_with_normal_nodes() {
    compare_with_model(|options| options);
}

#[test]
fn agrees_with_the_model_with_tiny_nodes() {
    compare_with_model(|options| options.with_max_node_entries(4));
}

#[test]
fn agrees_with_the_model_with_a_tiny_cache() {
    compare_with_model(|options| options.with_max_node_entries(6).with_cache_bytes(4096));
}
