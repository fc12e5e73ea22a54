//! A worker whose ready tasks together compute for longer than its lease.

use std::time::Duration;

use farleaf::{Condition, Entries, Error, Request, Worker, Write};
use rustix::time::{ClockId, clock_gettime};

use crate::*;

/// A worker whose timers are later than this counts as paused.
const MAX_POLL_TIME: Duration = Duration::from_millis(250);

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn connect_worker(cluster: &TestCluster) -> Worker {
    Worker::connect(&cluster.get_options().with_timeout(Duration::from_secs(60))).unwrap()
}

/// Puts `entries`, checks the CPU time of each poll, and returns the number of refusals for lack of space.
fn put_entries(worker: &mut Worker, entries: impl Iterator<Item = Entry>) -> usize {
    let mut pending_count = 0;
    for (key, value) in entries {
        let (key, value) = (key.into(), Some(value.into()));
        let write = Write { key, value, condition: Condition::Always, return_previous: false };
        worker.submit(pending_count, Request::Write(write));
        pending_count += 1;
    }
    finish_requests(worker, pending_count)
}

/// Polls until `pending_count` requests have completed, with the checks and the result of [`put_entries`].
fn finish_requests(worker: &mut Worker, mut pending_count: u64) -> usize {
    let mut refused_count = 0;
    while pending_count > 0 {
        let start = read_cpu_time();
        worker.poll(None).unwrap();
        let poll_time = read_cpu_time() - start;
        assert!(poll_time < MAX_POLL_TIME, "a poll took {poll_time:?} of CPU time");
        while let Some(completion) = worker.pop_completion() {
            assert!(matches!(completion.result, Ok(_) | Err(Error::PoolFull)), "{completion:?}");
            refused_count += usize::from(completion.result.is_err());
            pending_count -= 1;
        }
    }
    refused_count
}

#[test]
fn polls_stay_short_while_many_leaves_with_long_common_prefixes_overflow() {
    if run_test_in_child_process() {
        return;
    }
    // The keys of a run descend and share 248 bytes, so its leaf has hundreds of entries in one cell of its grid.
    let create_entry = |run: u16, index: u16| {
        ([&run.to_be_bytes()[..], &[7; 246], &(!index).to_be_bytes()].concat(), Vec::new())
    };
    let cluster = start_cluster(64);
    let mut worker = connect_worker(&cluster);
    for start in (0..800).step_by(10) {
        let list_entries = |run| (start..start + 10).map(move |index| create_entry(run, index));
        assert_eq!(put_entries(&mut worker, (0..300).flat_map(list_entries)), 0);
    }
    worker.close();
    assert_pool_is_clean(&cluster, 800 * 300);
}

#[test]
fn polls_stay_short_while_a_full_pool_refuses_inserts_into_many_leaves() {
    if run_test_in_child_process() {
        return;
    }
    let cluster = start_cluster(32);
    let client = connect_client(&cluster.get_options());
    client.bulk_load((0..500_000_u64).map(|index| ((2 * index).to_be_bytes(), [0; 16]))).unwrap();
    let put_large_value = |index: u64| client.put((!index).to_be_bytes(), [1; 60_000]).err();
    assert_eq!((0..1000).find_map(put_large_value), Some(Error::PoolFull));
    drop(client);
    let mut worker = connect_worker(&cluster);
    for offset in [1, 3, 5] {
        let create_entry =
            |index: u64| ((332 * index + offset).to_be_bytes().into(), vec![0; 1000]);
        assert!(put_entries(&mut worker, (0..3000).map(create_entry)) > 1000);
    }
}

/// journal/bug-concurrent-loads-outlast-lease.md
#[test]
fn polls_stay_short_while_concurrent_loads_split_many_dense_leaves() {
    const KEY_COUNT: u64 = 1_000_000;
    const LOAD_COUNT: u64 = 4;
    if run_test_in_child_process() {
        return;
    }
    let create_key = |index: u64| [&[7; 248][..], &index.to_be_bytes()].concat();
    let cluster = start_cluster(128);
    let client = connect_client(&cluster.get_options().with_timeout(Duration::from_secs(60)));
    client.bulk_load((0..KEY_COUNT).map(|index| (create_key(index), ""))).unwrap();
    drop(client);
    let mut worker = connect_worker(&cluster);
    for part in 0..LOAD_COUNT {
        let mut entries = Entries::default();
        let indexes = part * KEY_COUNT / LOAD_COUNT..(part + 1) * KEY_COUNT / LOAD_COUNT;
        indexes.step_by(500).for_each(|index| entries.push(&create_key(index), &[1; 1024]));
        worker.submit(part, Request::Load(entries));
    }
    assert_eq!(finish_requests(&mut worker, LOAD_COUNT), 0);
    worker.close();
    assert_pool_is_clean(&cluster, KEY_COUNT as usize);
}
