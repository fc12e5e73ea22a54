//! Changes of the configuration while each worker has claimed nodes, and the slots suffice for few epochs or only one.

use farleaf_fabric::SeededBug;
use farleaf_membership::add_server;
use farleaf_sim::requests::{create_delete, create_put};
use farleaf_sim::{Cluster, Crash, Cut, HostId, RequiredEvent, ServerId};
use farleaf_tree::{Entries, Request};

use super::{Duration, SECOND};
use crate::support::{Ballast, create_key, create_options, execute_all, load_entries};

/// The proportions of 1,600 and of 3,072 workers in 4,096 slots.
const WORKER_COUNTS: [usize; 2] = [50, 96];
const SLOT_COUNT: u32 = 128;
/// The promise for the loss of a zone.
const MAX_LATENCY: Duration = Duration::from_secs(3);
const MERGE_KEY_COUNT: u64 = 48;

struct Writers {
    cluster: Cluster,
    workers: Vec<HostId>,
    round: u32,
}

impl Writers {
    fn create_cluster(slot_count: u32, capacity_mib: u64) -> Cluster {
        let mut options = create_options(Some(8), capacity_mib);
        (options.server_count, options.network.zone_count) = (6, 3);
        options.network.jitter_percent = 50;
        options.network.memory.scratch_slot_count = slot_count;
        options.network.memory.scratch_slot_bytes = (256 << 10).max(512 * slot_count);
        Cluster::new(1, options)
    }

    fn start(worker_count: usize, slot_count: u32) -> Self {
        let mut cluster = Self::create_cluster(slot_count, (worker_count as u64 / 4).max(32));
        let workers = cluster.connect_workers(worker_count);
        load_entries(&mut cluster, workers[0], 0..100);
        let mut writers = Self { cluster, workers, round: 0 };
        // The first writes contend for one leaf.
        for index in 0..worker_count {
            let put = create_put(&(index as u32).to_be_bytes(), b"");
            writers.cluster.execute(writers.workers[index], put).unwrap();
        }
        writers.run_round(false);
        writers
    }

    /// As [`Writers::start`], but the keys are loaded before the workers join, which takes far less virtual time.
    fn start_after_load(worker_count: usize, slot_count: u32) -> Self {
        let mut cluster = Self::create_cluster(slot_count, 128);
        let (loader, mut entries) = (cluster.connect_worker(), Entries::default());
        (0..worker_count as u32).for_each(|index| entries.push(&index.to_be_bytes(), b""));
        execute_all(&mut cluster, loader, [Request::Load(entries)]);
        let mut workers = cluster.connect_workers(worker_count - 1);
        workers.push(loader);
        let mut writers = Self { cluster, workers, round: 0 };
        writers.run_round(false);
        writers
    }

    /// Has each worker store a value that needs a node, and checks the time until all have succeeded. With
    /// `has_fault`, the outcome of a write may be unknown.
    fn run_round(&mut self, has_fault: bool) {
        let Self { cluster, workers, round } = self;
        *round += 1;
        let started_at = cluster.network.get_time();
        for (index, &worker) in workers.iter().enumerate() {
            cluster
                .submit(worker, create_put(&(index as u32).to_be_bytes(), &[*round as u8; 2000]));
        }
        cluster.wait_until(|it| it.get_pending_count(None) == 0);
        let latency = cluster.network.get_time() - started_at;
        assert!(
            latency < MAX_LATENCY,
            "round {round} of {} workers took {latency:?}",
            workers.len()
        );
        let mut errors = cluster.take_completions().filter_map(|it| it.result.err());
        let error =
            errors.find(|it| !(has_fault && matches!(it, farleaf_tree::Error::OutcomeUnknown(_))));
        assert_eq!(error, None, "round {round}");
        eprintln!("round {round}: {latency:?}");
        cluster.run_for(SECOND / 4);
    }

    /// Writes until the pool has `member_count` members and nothing left to copy or to move.
    fn run_until_stable(&mut self, member_count: usize, has_fault: bool) {
        for _ in 0..100 {
            self.run_round(has_fault);
            if self.cluster.get_status().is_some_and(|it| {
                (it.memory_servers.len(), it.degraded_shards) == (member_count, 0)
                    && !it.is_reconfiguring
            }) {
                return self.run_round(false);
            }
        }
        panic!("the pool lacks {member_count} stable members: {:?}", self.cluster.get_status());
    }

    fn add_server(&mut self) {
        let member_count = self.cluster.get_servers().len();
        let addresses = self.cluster.engine_options.memory_servers.clone();
        let address = self.cluster.network.add_server().get_address();
        self.cluster
            .network
            .spawn_task(async move |it| add_server(&it, &addresses, &address).await.unwrap());
        self.run_until_stable(member_count + 1, false);
        // That also records the new member.
        self.cluster.wait_for_recovery();
    }

    fn restart_server(&mut self) {
        let member_count = self.cluster.get_servers().len();
        let image = self.cluster.network.stop_server(ServerId(0));
        self.run_round(true);
        self.cluster.network.resume_server(ServerId(0), image.as_ref());
        self.run_until_stable(member_count, false);
    }

    /// The servers of the zone are evicted in two changes, and return empty.
    fn lose_zone(&mut self) {
        let (member_count, servers) =
            (self.cluster.get_servers().len(), self.cluster.list_zone_servers(1));
        let count_evictions = |it: &Cluster| it.network.get_event_count("eviction_chosen");
        let eviction_count = count_evictions(&self.cluster);
        self.cluster.network.kill_server(servers[0]);
        self.cluster.wait_until(|it| count_evictions(it) > eviction_count);
        self.cluster.run_for(SECOND / 20);
        self.cluster.network.kill_server(servers[1]);
        self.run_until_stable(member_count - servers.len(), true);
        servers.into_iter().for_each(|it| self.cluster.network.restart_server(it));
        self.run_until_stable(member_count, false);
    }
}

fn check_change(change: impl Fn(&mut Writers)) {
    for worker_count in WORKER_COUNTS {
        let mut writers = Writers::start(worker_count, SLOT_COUNT);
        change(&mut writers);
        writers.cluster.finish();
    }
}

#[test]
fn the_largest_fleet_writes_during_an_addition() {
    check_change(Writers::add_server);
}

#[test]
fn the_largest_fleet_writes_during_a_restart() {
    check_change(Writers::restart_server);
}

#[test]
fn the_largest_fleet_writes_during_the_loss_of_a_zone() {
    check_change(Writers::lose_zone);
}

/// No session runs, so a joining worker has to copy the groups of the locked nodes before it can roll them back.
#[test]
fn ended_leases_with_locks_are_released_after_an_eviction_that_finds_all_slots_taken() {
    let Writers { mut cluster, mut workers, .. } = Writers::start(48, 64);
    for (index, &worker) in workers.iter().enumerate() {
        cluster.submit(worker, create_put(&(index as u32).to_be_bytes(), &[0; 2000]));
    }
    cluster.wait_until(|it| it.network.list_lock_words().len() >= 48);
    workers.drain(..).for_each(|it| cluster.kill_host(it, Crash::Immediate));
    workers.extend((0..8).map(|_| cluster.start_worker()));
    cluster.wait_until(|it| workers.iter().all(|&worker| it.get_lease(worker).is_some()));
    workers.drain(..).for_each(|it| cluster.kill_host(it, Crash::Immediate));
    cluster.network.restart_server(ServerId(0));
    let started_at = cluster.network.get_time();
    cluster.connect_worker();
    assert!(cluster.network.get_time() - started_at < SECOND);
    RequiredEvent::new("unsettled_lease_released").observe_network(&cluster.network);
    cluster.finish();
}

/// Returns a pool without a free node, in which the lease of a killed worker has claimed a leaf whose merge needs a node.
/// The proportions are those of 896 workers in 4,096 slots.
fn create_blocked_merge(seeded_bug: Option<SeededBug>) -> (Cluster, Ballast) {
    let mut options = create_options(None, 8);
    (options.network.memory.scratch_slot_count, options.network.seeded_bug) = (64, seeded_bug);
    let mut cluster = Cluster::new(1, options);
    let [writer, merger] = [(); 2].map(|()| cluster.connect_worker());
    let store_values = |cluster: &mut Cluster| {
        for index in 0..MERGE_KEY_COUNT {
            execute_all(cluster, writer, [create_put(&create_key(index), &[1; 300])]);
        }
    };
    store_values(&mut cluster);
    let mut deleted_indexes = (0..MERGE_KEY_COUNT).filter(|index| index % 8 != 0);
    let has_marked = |it: &Cluster| {
        it.network.get_fabric(merger).get_event_counts().contains_key("merge_marked")
    };
    while !cluster.run_until(SECOND / 50, has_marked) {
        cluster.submit(merger, create_delete(&create_key(deleted_indexes.next().unwrap())));
    }
    // The marked leaf and its sibling grow again.
    let cut = Cut { host: Some(merger), ..Cut::default() };
    cluster.network.add_cut(cut);
    store_values(&mut cluster);
    // The writer returns its spare nodes.
    cluster.close_worker(writer);
    cluster.wait_for_exit(&[writer]);
    let ballast = Ballast::fill_tables(&mut cluster, 0);
    cluster.network.heal_cut(cut);
    cluster.wait_until(|it| it.network.get_event_count("pool_full") > 0);
    cluster.kill_host(merger, Crash::Immediate);
    cluster.connect_workers(14);
    cluster.wait_until(|it| it.network.get_event_count("merge_wait_timed_out") > 0);
    (cluster, ballast)
}

fn add_server_beside_blocked_merge(seeded_bug: Option<SeededBug>) {
    let (mut cluster, mut ballast) = create_blocked_merge(seeded_bug);
    let addresses = cluster.engine_options.memory_servers.clone();
    let address = cluster.network.add_server().get_address();
    let (host, result) =
        cluster.network.spawn_task(async move |it| add_server(&it, &addresses, &address).await);
    let has_finished = cluster.run_until(MAX_LATENCY, |it| !it.network.is_host_running(host));
    assert!(has_finished, "the addition has not finished");
    result.take().unwrap().unwrap();
    cluster.wait_for_recovery();
    // The writes to the frozen leaf follow its merge, which takes a node of the new shards.
    let worker = cluster.get_workers()[0];
    execute_all(
        &mut cluster,
        worker,
        (0..MERGE_KEY_COUNT).map(|index| create_put(&create_key(index), b"")),
    );
    let table_count = ballast.get_table_count();
    ballast.free_tables(&mut cluster, table_count);
    cluster.finish();
}

#[test]
fn a_blocked_merge_in_a_full_pool_delays_no_addition() {
    add_server_beside_blocked_merge(None);
}

#[test]
#[should_panic = "the addition has not finished"]
fn an_addition_that_waits_for_ended_leases_is_detected() {
    add_server_beside_blocked_merge(Some(SeededBug("change-awaits-slots")));
}

#[test]
#[ignore = "takes minutes"]
fn a_fleet_of_768_workers_in_1024_slots_writes_during_each_change() {
    let mut writers = Writers::start(768, 1024);
    writers.add_server();
    writers.restart_server();
    writers.lose_zone();
}

#[test]
#[ignore = "needs 18 GB and an hour: cargo test -p farleaf-sim --test scenarios -- --ignored 3072_workers"]
fn a_fleet_of_3072_workers_in_4096_slots_writes_during_each_change() {
    let mut writers = Writers::start_after_load(3072, 4096);
    writers.add_server();
    writers.restart_server();
    writers.lose_zone();
}
