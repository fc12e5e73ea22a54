//! A lookup reads about one block, however the keys are distributed and however they were written.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use farleaf_fabric::FormatLevel;
use farleaf_sim::requests::{create_delete, create_get, create_put};
use farleaf_sim::{Cluster, HostId, RequiredEvent};
use farleaf_tree::{Entries, KeyRange, Request, Response};
use fastrand::Rng;

use crate::costs::{Cost, assert_cost, count_wire_bytes};
use crate::support::{create_options, execute_all};

const ENTRY_COUNT: usize = 30_000;
/// It is below the number of leaves, so few lookups gain from what earlier ones have learned.
const SAMPLE_COUNT: usize = 250;
const VALUE: [u8; 16] = [7; 16];

/// What a key is made of. The times of consecutive events ascend.
struct Event {
    depot: u16,
    time_us: u64,
    random: Rng,
}

type KeyEncoder = fn(&mut Event) -> Vec<u8>;

fn encode_binary(Event { depot, time_us, random }: &mut Event) -> Vec<u8> {
    [&depot.to_be_bytes()[..], &time_us.to_be_bytes(), &random.u64(..).to_be_bytes()].concat()
}

fn encode_decimal(Event { depot, time_us, random }: &mut Event) -> Vec<u8> {
    format!("depot:{depot:03}:{}:{:08x}", *time_us / 1000, random.u32(..)).into()
}

fn encode_iso8601(Event { depot, time_us, random }: &mut Event) -> Vec<u8> {
    let (seconds, id) = (*time_us / 1_000_000, random.u32(..));
    let time = format!("{:02}:{:02}:{:02}", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60);
    format!("depot:{depot:03}:2027-01-15T{time}.{:03}Z:{id:08x}", *time_us / 1000 % 1000).into()
}

fn encode_uuid7(Event { depot, time_us, random }: &mut Event) -> Vec<u8> {
    let (time, rest) =
        (format!("{:012x}", *time_us / 1000), format!("{:020x}", random.u128(..1 << 80)));
    let groups = [&time[..8], &time[8..], &rest[..4], &rest[4..8], &rest[8..]];
    format!("depot:{depot:03}:{}", groups.join("-")).into()
}

/// Returns the lowest `digit_count` digits of `number` in the base of `alphabet`.
fn encode_digits(number: u128, alphabet: &[u8], digit_count: u32) -> Vec<u8> {
    let (bit_count, mask) = (alphabet.len().ilog2(), alphabet.len() - 1);
    (0..digit_count)
        .rev()
        .map(|it| alphabet[(number >> (it * bit_count)) as usize & mask])
        .collect()
}

fn encode_ulid(Event { depot, time_us, random }: &mut Event) -> Vec<u8> {
    let number = u128::from(*time_us / 1000) << 80 | random.u128(..1 << 80);
    let digits = encode_digits(number, b"0123456789ABCDEFGHJKMNPQRSTVWXYZ", 26);
    [format!("depot:{depot:03}:").into_bytes(), digits].concat()
}

fn encode_hex(event: &mut Event) -> Vec<u8> {
    format!("{:016x}", event.random.u64(..)).into()
}

fn encode_base64(event: &mut Event) -> Vec<u8> {
    let alphabet = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    encode_digits(event.random.u128(..), alphabet, 16)
}

/// Returns a number below `limit` whose logarithm is uniform, so that low numbers are much likelier.
fn choose_rank(random: &mut Rng, limit: u64) -> u64 {
    (limit as f64).powf(random.f64()) as u64
}

/// Returns the word with this `rank` in a language of frequent and rare syllables.
fn create_word(rank: u64) -> String {
    const SYLLABLES: [&str; 24] = [
        "", "re", "con", "in", "ter", "a", "ing", "de", "tion", "pro", "ly", "st", "er", "un",
        "com", "ex", "al", "ma", "pre", "ous", "ville", "qu", "zy", "wh",
    ];
    let mut random = Rng::with_seed(rank);
    (0..random.usize(2..6)).map(|_| SYLLABLES[choose_rank(&mut random, 24) as usize]).collect()
}

fn encode_words(Event { random, .. }: &mut Event) -> Vec<u8> {
    [0, 1].map(|_| create_word(choose_rank(random, 50_000))).join(" ").into()
}

fn encode_email(Event { random, .. }: &mut Event) -> Vec<u8> {
    let [first, last, domain] = [300, 20_000, 100].map(|it| create_word(choose_rank(random, it)));
    format!("{first}.{last}{}@{domain}.example", choose_rank(random, 1000)).into()
}

/// Groups of very different sizes share a long prefix each.
fn encode_path(Event { random, .. }: &mut Event) -> Vec<u8> {
    let tenant = Rng::with_seed(choose_rank(random, 5000)).u64(..);
    format!("tenants/{tenant:016x}/orders/open/{}", random.u32(..1_000_000)).into()
}

/// Binary keys in narrow clusters of very different sizes.
fn encode_clustered(Event { random, .. }: &mut Event) -> Vec<u8> {
    let center = Rng::with_seed(choose_rank(random, 5000)).u64(..);
    [center.to_be_bytes(), random.u64(..1 << 32).to_be_bytes()].concat()
}

#[derive(Clone, Copy, Debug)]
enum Origin {
    Load,
    Inserts,
}

/// Returns distinct keys in the order of their events, which are a Poisson process.
fn generate_keys(encode_key: KeyEncoder) -> Vec<Vec<u8>> {
    let mut event = Event { depot: 0, time_us: 1_800_000_000_000_000, random: Rng::with_seed(1) };
    let mut seen = BTreeSet::new();
    let generate_key = || {
        event.time_us += (-event.random.f64().ln() * 20_000.0) as u64;
        event.depot = event.random.u16(..5);
        encode_key(&mut event)
    };
    let keys = std::iter::repeat_with(generate_key).filter(|key| seen.insert(key.clone()));
    keys.take(ENTRY_COUNT).collect()
}

fn write_keys(cluster: &mut Cluster, keys: &[Vec<u8>], origin: Origin) {
    let writer = cluster.connect_worker();
    match origin {
        Origin::Load => {
            let mut entries = Entries::default();
            BTreeSet::from_iter(keys).into_iter().for_each(|key| entries.push(key, &VALUE));
            assert_eq!(cluster.execute(writer, Request::Load(entries)), Ok(Response::Loaded));
        }
        Origin::Inserts => keys.chunks(25).for_each(|keys| {
            execute_all(cluster, writer, keys.iter().map(|key| create_put(key, &VALUE)));
        }),
    }
    cluster.run_for(Duration::from_secs(1));
}

/// Runs a request for each of `keys` on `worker`.
fn measure_cost(
    cluster: &mut Cluster,
    worker: HostId,
    keys: &[&[u8]],
    create_request: impl Fn(&[u8]) -> Request,
) -> Cost {
    let initial_bytes = count_wire_bytes(cluster, worker);
    let execute =
        |keys: &[&[u8]]| execute_all(cluster, worker, keys.iter().map(|it| create_request(it)));
    let round_trips: u32 = keys.chunks(50).flat_map(execute).map(|it| it.round_trips).sum();
    let (wire_bytes, count) =
        (count_wire_bytes(cluster, worker) - initial_bytes, keys.len() as f64);
    Cost { round_trips: f64::from(round_trips) / count, wire_bytes: wire_bytes as f64 / count }
}

/// Returns a worker that has cached the parents, and has read no leaf.
fn connect_reader(cluster: &mut Cluster) -> HostId {
    cluster.engine_options.preload_cache = true;
    let reader = cluster.connect_worker();
    cluster.run_for(Duration::from_millis(300));
    reader
}

fn choose_sample(keys: &[Vec<u8>]) -> Vec<&[u8]> {
    Rng::with_seed(2).choose_multiple(keys.iter().map(Vec::as_slice), SAMPLE_COUNT)
}

fn create_reverse_scan(key: &[u8]) -> Request {
    let range = KeyRange { start: Bound::Unbounded, end: Bound::Included(key.into()) };
    Request::Scan { range, reverse: true, limit: 50 }
}

/// Returns the costs of a lookup, a page and an overwrite, each by a worker that has not seen the leaves before.
fn measure_costs(encode_key: KeyEncoder, origin: Origin) -> [Cost; 3] {
    let (keys, mut cluster) =
        (generate_keys(encode_key), Cluster::new(1, create_options(None, 16)));
    write_keys(&mut cluster, &keys, origin);
    let (mut sample, create_overwrite) =
        (choose_sample(&keys), |key: &[u8]| create_put(key, &[8; 16]));
    Rng::with_seed(3).shuffle(&mut sample);
    let costs = [create_get, create_reverse_scan, create_overwrite].map(|create_request| {
        let reader = connect_reader(&mut cluster);
        measure_cost(&mut cluster, reader, &sample, create_request)
    });
    cluster.finish();
    costs
}

/// Checks the bytes of each operation against those with binary keys, whose entries are up to half as large.
fn check_costs(encoders: &[KeyEncoder]) {
    const MAX_RATIOS: [f64; 3] = [3.0, 3.0, 2.0];
    for origin in [Origin::Load, Origin::Inserts] {
        let baseline = measure_costs(encode_binary, origin);
        for (index, &encode_key) in encoders.iter().enumerate() {
            let costs = measure_costs(encode_key, origin);
            let is_bounded =
                |it: usize| costs[it].wire_bytes <= MAX_RATIOS[it] * baseline[it].wire_bytes;
            let message =
                format!("encoder {index}, {origin:?}: {costs:.2?} against {baseline:.2?}");
            assert!((0..3).all(is_bounded) && costs[0].round_trips <= 1.3, "{message}");
        }
    }
}

#[test]
fn text_timestamps_cost_about_as_much_as_binary_ones() {
    check_costs(&[encode_decimal, encode_iso8601, encode_uuid7, encode_ulid]);
}

#[test]
fn text_hashes_cost_about_as_much_as_binary_timestamps() {
    check_costs(&[encode_hex, encode_base64]);
}

#[test]
fn names_and_clusters_cost_about_as_much_as_binary_timestamps() {
    check_costs(&[encode_words, encode_email, encode_path, encode_clustered]);
}

/// The programs of 0.5.0 reject a downlink with a directory.
#[test]
fn a_pool_at_level_3_stores_no_directory_and_its_readers_learn_them() {
    let mut options = create_options(None, 16);
    options.network.memory.max_level = FormatLevel::LEVEL_3;
    let (keys, mut cluster) = (generate_keys(encode_hex), Cluster::new(1, options));
    write_keys(&mut cluster, &keys, Origin::Inserts);
    let (reader, sample) = (connect_reader(&mut cluster), choose_sample(&keys));
    let cache_bytes = cluster.get_statistics(reader).cache_bytes;
    let [first, second] = [0, 1].map(|_| measure_cost(&mut cluster, reader, &sample, create_get));
    let leaf_count = cluster.finish().nodes_by_level[0];
    assert!(cache_bytes < 24 * leaf_count, "{cache_bytes} bytes for {leaf_count} leaves");
    assert!(first.wire_bytes > 2000.0 && second.wire_bytes < 400.0, "{first:?}, then {second:?}");
}

#[test]
fn a_merged_leaf_updates_the_directory_in_its_downlink() {
    let (keys, mut cluster) =
        (generate_keys(encode_hex), Cluster::new(1, create_options(None, 32)));
    write_keys(&mut cluster, &keys[..5000], Origin::Load);
    let writer = cluster.connect_worker();
    let mut kept = Vec::new();
    for (index, key) in BTreeSet::from_iter(&keys[..5000]).into_iter().enumerate() {
        match index % 3 {
            0 => kept.push(&key[..]),
            _ => _ = execute_all(&mut cluster, writer, [create_delete(key)]),
        }
    }
    cluster.run_for(Duration::from_secs(1));
    RequiredEvent::new("hint_updated").observe_network(&cluster.network);
    Rng::with_seed(3).shuffle(&mut kept);
    let reader = connect_reader(&mut cluster);
    assert_cost(measure_cost(&mut cluster, reader, &kept[..100], create_get), 1.15, 500.0);
    cluster.finish();
}

/// Equal spans of text keys hold very different numbers of them, so their tail must not be cut by span.
#[test]
fn a_busy_tail_of_text_keys_splits_off_full_leaves() {
    let mut random = Rng::with_seed(1);
    let create_key = |index: u64| {
        let time_us = 1_800_000_000_000_000 + index * 160 + random.u64(..160);
        format!("depot:{:03}:{time_us}:{:08x}", random.u8(..10), random.u32(..)).into_bytes()
    };
    let keys: Vec<_> = (0..10_000).map(create_key).collect();
    let [mut loaded, mut cluster] = [0, 1].map(|_| Cluster::new(1, create_options(None, 8)));
    write_keys(&mut loaded, &keys, Origin::Load);
    let writer = cluster.connect_worker();
    for keys in keys.chunks(50) {
        execute_all(&mut cluster, writer, keys.iter().map(|key| create_put(key, &VALUE)));
        cluster.run_for(Duration::from_millis(8));
    }
    let [expected, leaf_count] = [loaded, cluster].map(|mut it| it.finish().nodes_by_level[0]);
    assert!(leaf_count * 10 <= expected * 12, "{leaf_count} leaves for {expected}");
}
