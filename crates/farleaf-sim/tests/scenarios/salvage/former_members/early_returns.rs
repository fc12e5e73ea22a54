//! A member that returns before its replicas are replaced, and the faults during its catch-up.

use farleaf_sim::{DiskOptions, KeyOrder, Load, WorkloadShape};

use super::*;

const SEED_COUNT: u64 = 8;

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillWorkers,
    RestartReturned,
    RestartOther,
    LoseOther,
    /// The returned member is evicted again, and is then needed for a recovery.
    EvictReturnedAndLoseOther,
    /// The eviction of a third member cancels the catch-up. A fourth is then lost.
    EvictAndLoseOthers,
}

struct Run {
    cluster: Cluster,
    load: Load,
    random: Rng,
}

impl Run {
    /// Returns a pool in which the early catch-up of [`EVICTED`] has just been proposed.
    fn start(seed: u64, seeded_bug: Option<SeededBug>) -> Self {
        let mut random = Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
        // The re-replication takes about 4 s.
        let mut options = create_options(Some(8), 1536);
        let disk = DiskOptions { sync_time: Duration::from_micros(300), log_bytes: 4 << 20 };
        (options.server_count, options.network.disk) = (6, random.bool().then_some(disk));
        (options.network.jitter_percent, options.network.seeded_bug) = (100, seeded_bug);
        let shape = WorkloadShape {
            key_order: KeyOrder::Random(2000),
            large_value_percent: 2,
            ..WorkloadShape::generate(&mut random)
        };
        let load = Load::new(shape, 4, random.fork());
        let mut run = Self { cluster: Cluster::new(seed, options), load, random };
        run.cluster.connect_workers(3);
        run.load.run_requests(&mut run.cluster, 1500);
        run.start_burst();
        let image = run.cluster.network.stop_server(EVICTED);
        (0..3).for_each(|_| run.run_bursts(Duration::from_millis(300)));
        run.cluster.network.resume_server(EVICTED, image.as_ref());
        run.cluster.wait_until(|it| it.network.get_event_count("admission_chosen") > 0);
        RequiredEvent::new("early_catch_up_proposed").observe_network(&run.cluster.network);
        run
    }

    /// Starts some requests, and stops at a random step within them.
    fn start_burst(&mut self) {
        self.load.budget = 40;
        let mut step_count = self.random.usize(..600);
        _ = self.load.run_until(&mut self.cluster, Duration::from_millis(20), |_| {
            step_count = step_count.saturating_sub(1);
            step_count == 0
        });
    }

    fn run_bursts(&mut self, duration: Duration) {
        let deadline = self.cluster.network.get_time() + duration;
        while self.cluster.network.get_time() < deadline {
            self.load.run_for(&mut self.cluster, duration.min(Duration::from_millis(30)));
            self.start_burst();
        }
    }

    fn run_for_random_time(&mut self) {
        let max_duration_ms = self.random.choice([20, 200, 700]).unwrap();
        let duration = Duration::from_millis(self.random.u64(..max_duration_ms));
        self.run_bursts(duration);
    }

    /// Loses the disk of `server`. Every group has a copy on another one.
    fn lose_server(&mut self, server: ServerId) {
        self.cluster.network.restart_server(server);
        self.run_for_random_time();
        assert_eq!(run_recovery(&mut self.cluster, FORCE).lost_ranges, []);
    }

    fn inject_fault(&mut self, fault: Fault) {
        let stopped = match fault {
            Fault::KillWorkers => {
                for worker in self.cluster.get_workers() {
                    self.cluster.kill_host(worker, Crash::Immediate);
                    self.cluster.start_worker();
                    self.run_bursts(Duration::from_millis(20));
                }
                return;
            }
            Fault::LoseOther => return self.lose_server(LOST),
            Fault::RestartReturned | Fault::EvictReturnedAndLoseOther => EVICTED,
            Fault::RestartOther | Fault::EvictAndLoseOthers => ServerId(2),
        };
        let image = self.cluster.network.stop_server(stopped);
        self.run_for_random_time();
        self.cluster.network.resume_server(stopped, image.as_ref());
        if matches!(fault, Fault::EvictReturnedAndLoseOther | Fault::EvictAndLoseOthers) {
            self.run_for_random_time();
            self.lose_server(LOST);
        }
    }
}

fn run_fault(seed: u64, fault: Fault, seeded_bug: Option<SeededBug>) {
    eprintln!("seed {seed}, {fault:?}");
    let mut run = Run::start(seed, seeded_bug);
    run.run_for_random_time();
    run.inject_fault(fault);
    run.run_bursts(Duration::from_millis(500));
    run.cluster.wait_for_recovery();
    run.cluster.finish();
}

fn run_seeds(fault: Fault) {
    let seed_count =
        std::env::var("FARLEAF_SEED_COUNT").map_or(SEED_COUNT, |it| it.parse().unwrap());
    (0..seed_count).for_each(|seed| run_fault(seed, fault, None));
}

#[test]
fn the_rollbacks_of_killed_workers_reach_the_returned_member() {
    run_seeds(Fault::KillWorkers);
}

#[test]
fn a_restart_of_the_returned_member_loses_nothing() {
    run_seeds(Fault::RestartReturned);
}

#[test]
fn a_restart_of_another_member_loses_nothing() {
    run_seeds(Fault::RestartOther);
}

#[test]
fn a_recovery_uses_the_replicas_that_are_catching_up() {
    run_seeds(Fault::LoseOther);
}

#[test]
fn a_recovery_uses_the_returned_member_after_its_second_eviction() {
    run_seeds(Fault::EvictReturnedAndLoseOther);
}

#[test]
fn a_cancelled_catch_up_gives_no_former_replica_to_another_shard() {
    run_seeds(Fault::EvictAndLoseOthers);
}

#[test]
fn a_write_that_does_not_wait_for_the_catch_up_is_detected() {
    let bug = Some(SeededBug("write-before-early-catch-up"));
    assert!((0..20).any(|seed| catch_unwind(|| run_fault(seed, Fault::KillWorkers, bug)).is_err()));
}

/// Kills a worker whose commits are on the backup and the mirror only. The next worker knows no complete group.
fn interrupt_commits(seed: u64, seeded_bug: Option<SeededBug>) {
    let Run { mut cluster, mut load, .. } = Run::start(seed, seeded_bug);
    cluster.get_workers().into_iter().for_each(|it| cluster.kill_host(it, Crash::Immediate));
    let worker = cluster.connect_worker();
    load.concurrency = 40;
    load.run_requests(&mut cluster, 100);
    let commit_count = cluster.get_statistics(worker).commits;
    load.budget = 100;
    _ = load.run_until(&mut cluster, Duration::from_secs(1), |it| {
        it.get_statistics(worker).commits > commit_count + seed
    });
    let (server, direction) = (Some(ServerId(1 + seed as usize % 5)), Some(Direction::Requests));
    cluster.network.add_cut(Cut { host: Some(worker), server, direction });
    cluster.run_for(Duration::from_millis(5));
    cluster.kill_host(worker, Crash::Immediate);
    cluster.network.heal_cut(Cut { host: Some(worker), server, direction });
    cluster.start_worker();
    cluster.wait_for_recovery();
    cluster.finish();
}

#[test]
fn a_rollback_waits_for_the_catch_up_of_its_group() {
    let bug = Some(SeededBug("roll-back-before-early-catch-up"));
    let is_exposed = |&seed: &u64| catch_unwind(|| interrupt_commits(seed, bug)).is_err();
    interrupt_commits((0..40).find(is_exposed).expect("no seed exposes the bug"), None);
}
