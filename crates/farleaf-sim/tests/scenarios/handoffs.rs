//! Which tails are handed off, and the time until the first commit of their successor.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::LeaseId;
use farleaf_sim::requests::create_put;
use farleaf_sim::{BenchmarkOptions, Cluster, HostId, NetworkProfile, run_benchmark};

use crate::raw_peer::RawPeer;
use crate::support::create_options;

const STEP: Duration = Duration::from_millis(1);
const RUN_COUNT: u8 = 5;
/// The tag of a read in a mailbox. Its receiver takes a free lock for it, as a successor does for a write.
const READ: u8 = 1;

/// Starts a peer that asks a holder for the last block of each run, once the result has the lease of that holder.
fn start_reader(cluster: &mut Cluster) -> Rc<Cell<Option<LeaseId>>> {
    let addresses = cluster.engine_options.memory_servers.clone();
    let holder = Rc::new(Cell::new(None));
    let input = holder.clone();
    cluster.network.spawn_host(|fabric| {
        RawPeer::run_program(fabric, addresses, async move |peer| {
            loop {
                peer.session.fabric.sleep(STEP).await;
                if let Some(holder) = input.take() {
                    let reads = (0..RUN_COUNT).flat_map(|run| [READ, 2, run, 0xff]);
                    peer.outbox.send_request(holder, 0, |stream| stream.extend(reads));
                }
            }
        })
    });
    holder
}

/// Appends to all runs from all `workers` until one of them hands off a tail, and returns that one.
fn insert_until_handoff(cluster: &mut Cluster, workers: &[HostId]) -> HostId {
    for index in 0..200_000_u64 {
        let key = [&[(index % u64::from(RUN_COUNT)) as u8][..], &index.to_be_bytes()].concat();
        cluster.submit(workers[index as usize % workers.len()], create_put(&key, b""));
        if index % 60 == 0 {
            cluster.run_for(STEP / 2);
            let has_handed_off = |&&worker: &&HostId| {
                cluster
                    .network
                    .get_fabric(worker)
                    .get_event_counts()
                    .contains_key("leaf_handed_off")
            };
            if let Some(&holder) = workers.iter().find(has_handed_off) {
                return holder;
            }
        }
    }
    panic!("no worker has handed off a tail");
}

/// In most seeds the home of the first holder is not the primary of the tail.
#[test]
fn a_busy_range_stays_with_its_first_holder() {
    for seed in 0..4 {
        let mut options = BenchmarkOptions::new("single-tail", NetworkProfile::Slow);
        (options.fleet.worker_count, options.fleet.entry_count) = (6, 10_000);
        (options.server_count, options.rate, options.seed) = (6, 80_000.0, seed);
        (options.warmup, options.duration) = (Duration::ZERO, Duration::from_secs(3));
        let report = run_benchmark(&options).unwrap();
        assert_eq!(report.step.counters.events.get("leaf_handed_off"), None, "seed {seed}");
    }
}

/// The successor is paused, so the tail stays unlocked.
#[test]
fn a_late_request_does_not_take_a_tail_back_to_its_former_holder() {
    let mut cluster = Cluster::new(1, create_options(None, 16));
    let workers = cluster.connect_workers(4);
    let reader_input = start_reader(&mut cluster);
    let holder = insert_until_handoff(&mut cluster, &workers);
    let lease = cluster.get_lease(holder).unwrap();
    workers.iter().for_each(|&worker| cluster.network.set_host_paused(worker, worker != holder));
    cluster.run_for(15 * STEP);
    let list_locks = |cluster: &Cluster| -> BTreeSet<_> {
        let words = cluster.network.list_lock_words().into_iter();
        words.filter(|it| it.holder == lease).map(|it| (it.server, it.offset)).collect()
    };
    let initial_locks = list_locks(&cluster);
    let initial_count = cluster.get_statistics(holder).delegated_served;

    reader_input.set(Some(lease));
    cluster.run_for(15 * STEP);

    assert_eq!(
        cluster.get_statistics(holder).delegated_served - initial_count,
        u64::from(RUN_COUNT)
    );
    assert_eq!(list_locks(&cluster).difference(&initial_locks).count(), 0);
    workers.iter().for_each(|&worker| cluster.network.set_host_paused(worker, false));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    cluster.check_history();
}
