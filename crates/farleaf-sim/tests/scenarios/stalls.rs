//! Writes are not sent to a stalled holder or server, so few of them get an unknown outcome.

use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Cut, HostId, KeyOrder, Load};
use farleaf_tree::Bytes;

use crate::support::{create_key, create_options, create_value, load_entries};

/// A reply is overdue after 20 ms, and a failure is detected after about 500 ms.
const MAX_UNKNOWN_PER_WORKER: u64 = 25;

/// Submits one write per millisecond to each of `workers`, for longer than a recovery takes.
/// Returns the number of unknown outcomes.
fn submit_steadily(cluster: &mut Cluster, workers: &[HostId], get_key: fn(u64) -> Bytes) -> u64 {
    let (initial_count, mut index) = (cluster.get_counts().unknown, 0);
    for _ in 0..1500 {
        for &worker in workers {
            index += 1;
            cluster.submit(worker, create_put(&get_key(index), &create_value(index)));
        }
        cluster.run_for(Duration::from_millis(1));
    }
    cluster.get_counts().unknown - initial_count
}

#[test]
fn a_holder_with_a_cut_link_gets_no_more_writes() {
    let mut unknown_counts = Vec::new();
    for server_index in 0..3 {
        let mut cluster = Cluster::new(1, create_options(None, 8));
        let mut workers = cluster.connect_workers(4);
        Load::from_inserts(KeyOrder::Ascending, 1, 8).run_requests(&mut cluster, 10_000);
        let holder = cluster.find_busiest_holder();
        workers.retain(|&worker| worker != holder);
        let server = cluster.get_servers()[server_index];
        let cut = Cut { host: Some(holder), server: Some(server), direction: None };
        cluster.network.add_cut(cut);
        let get_key = |index: u64| [&[0xff][..], &index.to_be_bytes()].concat().into();
        unknown_counts.push(submit_steadily(&mut cluster, &workers, get_key));
        cluster.network.heal_cut(cut);
        cluster.finish();
    }
    let max_count = unknown_counts.iter().max().unwrap();
    assert!((1..=3 * MAX_UNKNOWN_PER_WORKER).contains(max_count), "{unknown_counts:?}");
}

#[test]
fn a_holder_with_a_backlog_still_gets_writes() {
    let mut cluster = Cluster::new(1, create_options(Some(4), 64));
    let workers = cluster.connect_workers(4);
    Load::from_inserts(KeyOrder::Ascending, 1, 8).run_requests(&mut cluster, 200);
    let holder = cluster.find_busiest_holder();
    let sender = workers.into_iter().find(|&worker| worker != holder).unwrap();
    let (start, mut index) = (cluster.network.get_time(), 0_u64);
    for count in [3500].into_iter().chain([1; 30]) {
        for _ in 0..count {
            index += 1;
            cluster.submit(sender, create_put(&[[0xff; 8], index.to_be_bytes()].concat(), b""));
        }
        cluster.run_for(Duration::from_millis(1));
    }
    let elapsed = cluster.network.get_time() - start;
    assert!(cluster.get_pending_count(None) > 200, "the backlog was committed within {elapsed:?}");
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    assert_eq!(cluster.network.get_event_count("holder_stalled"), 0);
    cluster.finish();
}

#[test]
fn a_paused_backup_gets_no_more_writes() {
    let mut cluster = Cluster::new(1, create_options(Some(32), 16));
    let workers = cluster.connect_workers(2);
    load_entries(&mut cluster, workers[0], 0..40_000);
    workers.iter().for_each(|&worker| _ = cluster.scan_all(worker));
    let server = cluster.get_servers()[1];
    cluster.network.set_server_paused(server, true);
    let get_key = |index: u64| create_key(index * 7919 % 40_000);
    let unknown_count = submit_steadily(&mut cluster, &workers, get_key);
    assert!((1..=2 * MAX_UNKNOWN_PER_WORKER).contains(&unknown_count), "{unknown_count}");
    cluster.network.set_server_paused(server, false);
    cluster.finish();
}
