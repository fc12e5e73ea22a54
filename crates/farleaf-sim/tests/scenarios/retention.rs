//! Rolling retention passes ten times the capacity of a pool through it, also under faults.

use std::ops::Range;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::create_delete;
use farleaf_sim::{Cluster, Crash, HostId};
use farleaf_tree::{Request, Response};
use fastrand::Rng;

use crate::support::{create_key, create_options, create_range, execute_all, load_entries};

const NODE_ENTRIES: u64 = 8;
const ROUND_ENTRIES: u64 = 1000;
/// A leaf that took a batch of deletes stays locked for up to 60 ms before it is merged.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const ROUNDS_PER_FAULT: u64 = 5;

type CreateDeletes = fn(Range<u64>) -> Vec<Request>;

fn create_range_delete(indexes: Range<u64>) -> Vec<Request> {
    vec![Request::DeleteRange(create_range(indexes))]
}

fn create_single_deletes(indexes: Range<u64>) -> Vec<Request> {
    indexes.map(|index| create_delete(&create_key(index))).collect()
}

/// Kills `worker` amid `deletes`, and perhaps a memory server with it. Returns its successor.
fn inject_fault(
    cluster: &mut Cluster,
    worker: HostId,
    deletes: Vec<Request>,
    random: &mut Rng,
) -> HostId {
    deletes.into_iter().for_each(|request| _ = cluster.submit(worker, request));
    cluster.run_verbs(worker, random.u64(..2000));
    cluster.kill_host(worker, Crash::Immediate);
    if random.bool() {
        let server = random.choice(cluster.get_servers()).unwrap();
        cluster.network.kill_server(server);
        cluster.network.restart_server(server);
    }
    // Without a sweep, only the records of the killed worker lead to its merges, and no other one starts later.
    cluster.network.options.seeded_bug = Some(SeededBug("skip-sweep"));
    let recoverer = cluster.connect_worker();
    cluster.network.options.seeded_bug = None;
    cluster.wait_for_recovery();
    cluster.wait_for_released_leases();
    cluster.settle_killed_requests();
    let report = cluster.check_pool();
    assert_eq!((report.unfinished_merges, report.leaked_nodes), (0, 0), "{report:?}");
    cluster.close_worker(recoverer);
    cluster.wait_for_exit(&[recoverer]);
    cluster.connect_worker()
}

fn run_retention(create_deletes: CreateDeletes, has_faults: bool) {
    let mut cluster = Cluster::new(1, create_options(Some(NODE_ENTRIES as usize), 3));
    let (mut worker, mut random) = (cluster.connect_worker(), Rng::with_seed(1));
    let capacity_nodes = cluster.wait_for_recovery().capacity_bytes / 2 / 4096;
    load_entries(&mut cluster, worker, 0..ROUND_ENTRIES);
    for round in 1..=(10 * capacity_nodes * NODE_ENTRIES).div_ceil(ROUND_ENTRIES) {
        let start = round * ROUND_ENTRIES;
        load_entries(&mut cluster, worker, start..start + ROUND_ENTRIES);
        let deletes = create_deletes(start - ROUND_ENTRIES..start);
        let is_interrupted = has_faults && round % ROUNDS_PER_FAULT == 0;
        if is_interrupted {
            worker = inject_fault(&mut cluster, worker, deletes.clone(), &mut random);
        }
        let count_deleted = |result| match result {
            Ok(Response::Deleted(count)) => count,
            Ok(Response::Written { existed, .. }) => u64::from(existed),
            other => panic!("a delete returned {other:?}"),
        };
        let completions = execute_all(&mut cluster, worker, deletes);
        let deleted_count: u64 = completions.into_iter().map(|it| count_deleted(it.result)).sum();
        assert!(is_interrupted || deleted_count == ROUND_ENTRIES, "{deleted_count} in {round}");
        cluster.run_for(ROUND_INTERVAL);
    }
    assert_eq!(cluster.finish().entries, ROUND_ENTRIES);
}

#[test]
fn range_deletes_return_their_space() {
    run_retention(create_range_delete, false);
}

#[test]
fn range_deletes_return_their_space_under_faults() {
    run_retention(create_range_delete, true);
}

#[test]
fn single_deletes_return_their_space() {
    run_retention(create_single_deletes, false);
}

#[test]
fn single_deletes_return_their_space_under_faults() {
    run_retention(create_single_deletes, true);
}
