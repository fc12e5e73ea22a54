//! Several clients on the same keys, with servers that tear every read.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use farleaf::{Bytes, keys};

use crate::*;

const CLIENT_COUNT: usize = 4;

fn start_tearing_cluster() -> TestCluster {
    TestCluster::start_with(3, |server| {
        server.memory.capacity_bytes = 64 << 20;
        server.force_torn_reads = true;
    })
}

/// Runs `run_client` on several threads, each with a client of its own.
fn run_clients(options: &Options, run_client: impl Fn(usize, &Client) + Sync) {
    thread::scope(|scope| {
        for index in 0..CLIENT_COUNT {
            let run_client = &run_client;
            scope.spawn(move || run_client(index, &connect_client(options)));
        }
    });
}

#[test]
fn compare_and_swap_loses_no_increment() {
    const INCREMENT_COUNT: u64 = 100;
    let cluster = start_tearing_cluster();
    let options = cluster.get_options();
    run_clients(&options, |_, client| {
        let mut current: Option<Bytes> = None;
        for _ in 0..INCREMENT_COUNT {
            loop {
                let count = current.as_ref().map_or(0, |value| keys::decode::<u64>(value).unwrap());
                let new = keys::encode(&(count + 1));
                match client.compare_and_swap("counter", current.as_deref(), Some(&new)).unwrap() {
                    Ok(()) => break current = Some(new),
                    Err(mismatch) => current = mismatch.current,
                }
            }
        }
    });
    let expected = keys::encode(&(CLIENT_COUNT as u64 * INCREMENT_COUNT));
    assert_eq!(connect_client(&options).get("counter"), Ok(Some(expected)));
}

#[test]
fn each_key_is_inserted_by_exactly_one_client() {
    const KEY_COUNT: u64 = 400;
    let cluster = start_tearing_cluster();
    let options = cluster.get_options().with_max_node_entries(8);
    let inserted_count = AtomicU64::new(0);
    run_clients(&options, |index, client| {
        for key in (0..KEY_COUNT).map(u64::to_be_bytes) {
            let is_inserted = client.insert(key, [index as u8]).unwrap();
            inserted_count.fetch_add(is_inserted.into(), Ordering::Relaxed);
            assert_eq!(client.get(key).unwrap().unwrap()[..] == [index as u8], is_inserted);
        }
    });
    assert_eq!(inserted_count.into_inner(), KEY_COUNT);
    assert_pool_is_clean(&cluster, KEY_COUNT as usize);
}

/// All clients append to one tail and trim behind it, so leaves split and merge under the scans.
#[test]
fn scans_hold_every_acknowledged_key_during_splits_and_merges() {
    const ROUND_COUNT: u64 = 60;
    const BATCH_SIZE: u64 = 10;
    const RETAINED_COUNT: u64 = 100;
    let create_key =
        |sequence: u64, client_index: usize| keys::encode(&(sequence, client_index as u8));
    let cluster = start_tearing_cluster();
    let options = cluster.get_options().with_max_node_entries(8);
    run_clients(&options, |index, client| {
        for end in (1..=ROUND_COUNT).map(|round| round * BATCH_SIZE) {
            let new_keys = (end - BATCH_SIZE..end).map(|sequence| create_key(sequence, index));
            client.put_many(new_keys.map(|key| (key.clone(), key.repeat(5)))).unwrap();
            let start = end.saturating_sub(RETAINED_COUNT);
            for sequence in start.saturating_sub(BATCH_SIZE)..start {
                assert_eq!(client.delete(create_key(sequence, index)), Ok(true));
            }

            let is_reverse = end / BATCH_SIZE % 2 == 1;
            let scan = if is_reverse { client.scan(..).reverse() } else { client.scan(..) };
            let mut entries = collect_entries(scan);
            if is_reverse {
                entries.reverse();
            }
            assert!(entries.is_sorted_by(|left, right| left.0 < right.0));
            assert!(entries.iter().all(|(key, value)| *value == key.repeat(5)));
            let decoded = entries.iter().map(|(key, _)| keys::decode::<(u64, u8)>(key).unwrap());
            let own: Vec<_> = decoded.filter(|key| key.1 == index as u8).map(|key| key.0).collect();
            assert_eq!(own, Vec::from_iter(start..end));
        }
    });
    assert_pool_is_clean(&cluster, CLIENT_COUNT * RETAINED_COUNT as usize);
}

#[test]
fn overwritten_large_values_are_never_torn_or_leaked() {
    let cluster = start_tearing_cluster();
    run_clients(&cluster.get_options(), |index, client| {
        let mut random = fastrand::Rng::with_seed(index as u64);
        for step in 0..100_u8 {
            // The length of a value follows from its bytes, which are all equal.
            let byte = random.u8(1..);
            client.put([step % 3], vec![byte; usize::from(byte) * 50]).unwrap();
            let value = client.get([step % 3]).unwrap().unwrap();
            assert!(value[..] == vec![value[0]; usize::from(value[0]) * 50]);
        }
    });
    assert_pool_is_clean(&cluster, 3);
}
