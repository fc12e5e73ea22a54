//! Single links stall for a few round trips under a dense load, and their workers then fail.
//!
//! A step that does not wait for a reply is wrong only while that one link lags behind the others.
//! The faults of the random seeds seldom have that shape.

use std::time::Duration;

use farleaf_membership::{force_drain_server, replace_server};
use farleaf_sim::requests::{create_delete, create_put};
use farleaf_sim::{
    Cluster, Crash, Cut, Direction, KeyOrder, LOCK_RECOVERY_TIME, Load, WorkloadShape,
};
use fastrand::Rng;

use crate::support::{create_key, create_options, execute_all, load_entries};

const SEED_COUNT: u64 = 100;
const EPISODE_COUNT: usize = 8;
const STALLS_PER_EPISODE: usize = 6;

struct Run {
    cluster: Cluster,
    load: Load,
    random: Rng,
}

impl Run {
    fn start(seed: u64) -> Self {
        let mut random = Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
        let mut options = create_options(random.choice([Some(4), Some(8), None]).unwrap(), 16);
        options.server_count = 4;
        options.network.jitter_percent = 20;
        options.network.torn_permille = random.choice([0, 100]).unwrap();
        options.engine.timeout = Duration::from_millis(random.choice([10, 40, 5000]).unwrap());
        let key_orders = [KeyOrder::Ascending, KeyOrder::Random(30), KeyOrder::Random(300)];
        let shape = WorkloadShape {
            key_order: random.choice(key_orders).unwrap(),
            partition_count: 1,
            prefix_bytes: 0,
            max_suffix_bytes: 8,
            max_value_bytes: random.choice([24, 200]).unwrap(),
            large_value_percent: random.choice([0, 0, 20]).unwrap(),
            has_overwrites: true,
            weights: [30, 10, 40, random.choice([10, 40]).unwrap(), random.u32(..2), 0],
        };
        let mut load = Load::new(shape, random.usize(1..5), random.fork());
        load.overwrites_unknown_outcomes = true;
        options.engine.avoids_random_members = seed % 4 == 3;
        let mut cluster = Cluster::new(seed, options);
        cluster.connect_workers(4);
        Self { cluster, load, random }
    }

    fn run_round_trips(&mut self, max_count: u32) {
        let duration = self.cluster.network.options.round_trip * max_count;
        self.load.budget = 200;
        self.load.run_for(&mut self.cluster, duration.mul_f64(self.random.f64()));
    }

    fn stall_link(&mut self) -> Cut {
        let directions = [Direction::Requests, Direction::Requests, Direction::Replies];
        let cut = Cut {
            host: self.random.choice(self.cluster.get_workers()),
            server: self.random.choice(self.cluster.get_servers()),
            direction: self.random.choice(directions),
        };
        self.cluster.network.add_cut(cut);
        cut
    }

    /// Stalls links, each while the previous one is still stalled, and at most once loses a server.
    fn run_episode(&mut self) {
        let loss_index = self.random.usize(..3 * STALLS_PER_EPISODE);
        self.run_round_trips(40);
        let mut cut = self.stall_link();
        for index in 0..STALLS_PER_EPISODE {
            let max_count = self.random.choice([4, 12, 60]).unwrap();
            self.run_round_trips(max_count);
            let next = self.stall_link();
            let (host, server) = (cut.host.unwrap(), cut.server.unwrap());
            match self.random.u8(..6) {
                _ if !self.cluster.get_workers().contains(&host) => {}
                0 | 1 => {
                    self.cluster.kill_host(host, Crash::Immediate);
                    self.cluster.start_worker();
                }
                2 => self.cluster.network.reset_connections(host, server),
                _ => {}
            }
            if index == loss_index {
                let other = self.random.choice(self.cluster.get_servers()).unwrap();
                self.cluster.network.restart_server(other);
            }
            self.cluster.network.heal_cut(std::mem::replace(&mut cut, next));
        }
        self.cluster.network.heal_cut(cut);
        self.load.budget = 0;
        self.load.run_for(&mut self.cluster, LOCK_RECOVERY_TIME);
        self.cluster.wait_for_recovery();
        let report = self.cluster.check_pool();
        assert!(report.ok, "{report:?}");
    }
}

#[test]
fn stalled_links_and_crashes_leave_equal_replicas_and_a_linearizable_history() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut run = Run::start(seed);
        (0..EPISODE_COUNT).for_each(|_| run.run_episode());
        run.cluster.finish();
    }
}

/// The link to a new server stalls while shards are copied to it, so no write arrives there.
#[test]
fn a_write_to_a_mirrored_shard_waits_for_its_mirror() {
    for seed in 0..12 {
        let mut cluster = Cluster::new(seed, create_options(Some(4), 7));
        let writer = cluster.connect_worker();
        load_entries(&mut cluster, writer, 0..1600);
        let (addresses, new) =
            (cluster.engine_options.memory_servers.clone(), cluster.network.add_server());
        let (admin, _) = cluster.network.spawn_task(async move |fabric| {
            replace_server(&fabric, &addresses, &addresses[0], &new.get_address()).await
        });
        cluster.wait_until(|it| it.network.get_event_count("shard_mirrored") > seed % 3);
        let direction = Some(Direction::Requests);
        cluster.network.add_cut(Cut { host: Some(writer), server: Some(new), direction });
        for index in (0..1600).step_by(40) {
            cluster.submit(writer, create_put(&create_key(index), b"overwritten"));
        }
        cluster.run_for(Duration::from_millis(5));
        cluster.kill_host(writer, Crash::Immediate);
        cluster.wait_for_exit(&[admin]);
        cluster.wait_for_recovery();
        cluster.finish();
    }
}

/// The last write of a commit stalls, while the allocation table of its old value stays reachable.
#[test]
fn a_large_value_is_freed_only_after_its_delete_is_published() {
    for seed in 0..30 {
        let mut options = create_options(None, 4);
        options.server_count = 5;
        let mut cluster = Cluster::new(seed, options);
        let victim = cluster.connect_worker();
        execute_all(&mut cluster, victim, [create_put(b"label", &[1; 2000])]);
        // Without spare nodes, the victim settles each claim at once.
        cluster.run_for(Duration::from_secs(1));
        let commit_count = cluster.get_statistics(victim).commits;
        cluster.submit(victim, create_delete(b"label"));
        cluster.wait_until(|cluster| cluster.get_statistics(victim).commits > commit_count);
        let (server, direction) =
            (Some(cluster.get_servers()[seed as usize % 5]), Some(Direction::Requests));
        cluster.network.add_cut(Cut { host: Some(victim), server, direction });
        cluster.run_for(Duration::from_millis(10));
        cluster.kill_host(victim, Crash::Immediate);
        cluster.finish();
    }
}

/// Returns a pool without workers, in which a locked leaf has a write on its backup only.
fn create_interrupted_commit(seed: u64) -> Cluster {
    let mut options = create_options(Some(4), 4);
    options.server_count = 4;
    let mut cluster = Cluster::new(seed, options);
    let victim = cluster.connect_worker();
    cluster.submit(victim, create_put(b"parcel", b""));
    cluster.wait_until(|cluster| cluster.get_statistics(victim).commits > 0);
    cluster.kill_host(victim, Crash::Immediate);
    cluster
}

/// Until the backup is rolled back, the loss of the primary would still apply the write.
#[test]
fn a_lease_does_not_count_as_rolled_back_while_another_worker_rolls_back_its_lock() {
    let mut cluster = create_interrupted_commit(1);
    let workers = [cluster.start_worker(), cluster.start_worker()];
    cluster.wait_until(|cluster| cluster.network.get_event_count("lock_rolled_back") > 0);
    let holder = cluster.network.list_lock_words()[0].holder;
    let first = workers.into_iter().find(|&it| cluster.get_lease(it) == Some(holder)).unwrap();
    let cut = Cut { host: Some(first), ..Cut::default() };
    cluster.network.add_cut(cut);
    cluster.network.set_host_paused(first, true);
    cluster.run_for(Duration::from_millis(500));
    assert_eq!(cluster.network.get_event_count("lease_rolled_back"), 0);
    cluster.network.heal_cut(cut);
    cluster.network.set_host_paused(first, false);
    assert_eq!(cluster.finish().entries, 0);
}

/// The move of a primary discards its locks. Its mover dies while its rollback of a locked leaf is stalled.
#[test]
fn a_move_is_not_complete_before_its_rollback() {
    for index in 1..4 {
        let mut cluster = create_interrupted_commit(1);
        let (addresses, servers) =
            (cluster.engine_options.memory_servers.clone(), cluster.get_servers());
        let primary = cluster.network.list_lock_words()[0].server;
        let drain = async move |fabric| {
            force_drain_server(&fabric, &addresses, &primary.get_address()).await
        };
        let (mover, _) = cluster.network.spawn_task(drain.clone());
        cluster.wait_until(|it| it.network.get_event_count("move_rolled_back_locks") > 0);
        let (server, direction) =
            (Some(servers[(primary.0 + index) % 4]), Some(Direction::Requests));
        // The mover first reads the leaf.
        cluster.run_for(cluster.network.options.round_trip);
        cluster.network.add_cut(Cut { host: Some(mover), server, direction });
        cluster.run_for(Duration::from_millis(20));
        cluster.kill_host(mover, Crash::Immediate);
        _ = cluster.run_task(drain);
        assert_eq!(cluster.finish().entries, 0);
    }
}
