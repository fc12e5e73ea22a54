//! One random run: episodes of faults under load, and then the checks.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_tree::{Cause, Error};
use fastrand::Rng;

use crate::cluster::{Cluster, OutcomeCounts};
use crate::fault::{Fault, FaultClass, Injection, choose_crash};
use crate::health::LOCK_RECOVERY_TIME;
use crate::load::Load;
use crate::plan::Plan;
use crate::requests::create_delete;
use crate::workload::choose;

use FaultClass::{Compute, Membership, Memory};

/// The faults that can overlap, in the order of their injection.
const EPISODES: &[&[FaultClass]] = &[
    &[Compute],
    &[Compute],
    &[Compute, Compute],
    &[Compute, Compute, Compute],
    &[Memory],
    &[Memory, Compute],
    &[Compute, Memory],
    &[Membership],
    &[Membership, Compute],
    &[Compute, Membership],
    &[Membership, Memory],
];
/// The requests that must succeed after the last fault.
const FINAL_REQUESTS: usize = 100;
/// While a fault lasts, a few requests are granted at this interval.
const TRICKLE_INTERVAL: Duration = Duration::from_millis(100);

/// The result of a run that passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunReport {
    /// The outcomes of the requests.
    pub counts: OutcomeCounts,
    /// The number of injected faults.
    pub fault_count: u64,
    /// The virtual time at the end.
    pub duration: Duration,
    /// The coverage marks that were reached.
    pub event_counts: BTreeMap<&'static str, u64>,
    /// A hash of all traffic.
    pub fingerprint: u64,
}

/// Runs the simulation that `seed` stands for.
///
/// # Panics
///
/// If a promise is broken.
pub fn run_seed(seed: u64, seeded_bug: Option<SeededBug>) -> RunReport {
    // Consecutive seeds of this generator start with similar outputs.
    let mut random = Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
    let mut plan = Plan::generate(&mut random);
    plan.cluster.network.seeded_bug = seeded_bug;
    tracing::info!("{plan:?}");
    let mut run = Run {
        cluster: Cluster::new(random.u64(..), plan.cluster.clone()),
        load: Load::new(plan.workload.clone(), plan.concurrency, random.fork()),
        random,
        burst_size: plan.burst_size,
        fault_count: 0,
    };
    (0..plan.worker_count).for_each(|_| _ = run.cluster.start_worker());
    if let Some(free_value_count) = plan.free_value_count {
        let worker = run.cluster.get_workers()[0];
        let keys = run.cluster.fill_pool(worker);
        for key in keys.iter().take(free_value_count.into()) {
            _ = run.cluster.execute(worker, create_delete(key));
        }
    }
    run.load.run_requests(&mut run.cluster, run.random.usize(..2 * plan.burst_size));
    (0..plan.episode_count).for_each(|_| run.run_episode());
    run.check_liveness(plan.cluster.engine.timeout);
    run.cluster.finish();
    let network = &run.cluster.network;
    RunReport {
        counts: run.cluster.get_counts(),
        fault_count: run.fault_count,
        duration: Duration::from_nanos(network.get_time().0),
        event_counts: network.get_event_counts(),
        fingerprint: network.get_fingerprint(),
    }
}

struct Run {
    cluster: Cluster,
    load: Load,
    random: Rng,
    burst_size: usize,
    fault_count: u64,
}

impl Run {
    fn run_episode(&mut self) {
        let classes = choose(&mut self.random, EPISODES);
        let mut active = Vec::<(Fault, Injection)>::new();
        for &class in classes {
            if self.cluster.get_workers().is_empty() {
                break;
            }
            self.run_to_random_verb();
            let fault = Fault::generate(class, &self.cluster, &mut self.random);
            let victim_lease = fault.get_victim().and_then(|victim| self.cluster.get_lease(victim));
            let has_survivor = self.cluster.get_workers().len() > 1;
            active.push((fault, fault.inject(&mut self.cluster)));
            self.fault_count += 1;
            match victim_lease {
                Some(lease) if classes.len() == 1 && has_survivor && self.random.bool() => {
                    self.run_with_trickle(LOCK_RECOVERY_TIME);
                    let holders = self.cluster.list_lock_holders();
                    assert!(
                        !holders.contains(&lease),
                        "{lease:?} holds a lock 2 s after {fault:?}"
                    );
                    self.cluster.settle_killed_requests();
                }
                _ => self.run_for_random_time(),
            }
        }
        let exiting: Vec<_> = active.iter().filter_map(|it| it.1.exiting_host).collect();
        for &host in &exiting {
            if self.random.bool() {
                self.cluster.kill_host(host, choose_crash(&mut self.random));
            }
        }
        self.random.shuffle(&mut active);
        for (fault, injection) in active {
            fault.heal(&injection, &mut self.cluster);
            self.run_to_random_verb();
        }
        self.run_for_random_time();
        self.cluster.wait_for_exit(&exiting);
        let earlier_members = self.cluster.get_servers();
        self.cluster.wait_for_recovery();
        for server in earlier_members {
            if !self.cluster.get_servers().contains(&server) {
                self.cluster.network.kill_server(server);
            }
        }
    }

    /// Starts a burst of requests, and stops at a random step within it.
    fn run_to_random_verb(&mut self) {
        self.load.budget = self.burst_size;
        let mut step_count = self.random.usize(..6 * self.burst_size);
        let timeout = 300 * self.cluster.network.options.round_trip;
        let _ = self.load.run_until(&mut self.cluster, timeout, |_| {
            step_count = step_count.saturating_sub(1);
            step_count == 0
        });
    }

    /// Runs for a time that is often close to one of the timeouts of the protocol.
    fn run_for_random_time(&mut self) {
        let max_duration_ms = choose(&mut self.random, &[0, 10, 100, 300, 800, 1500, 3000]);
        let duration = Duration::from_micros(self.random.u64(..=max_duration_ms * 1000));
        self.run_with_trickle(duration);
    }

    fn run_with_trickle(&mut self, mut duration: Duration) {
        while !duration.is_zero() {
            let interval = duration.min(TRICKLE_INTERVAL);
            self.load.budget = self.load.budget.max(self.random.usize(..12));
            self.load.run_for(&mut self.cluster, interval);
            duration -= interval;
        }
    }

    /// Requires that the healed pool frees the locks of ended leases and serves every request.
    fn check_liveness(&mut self, timeout: Duration) {
        self.load.budget = 0;
        self.cluster.run_for(LOCK_RECOVERY_TIME);
        let workers = self.cluster.get_workers();
        let live: Vec<_> = workers.iter().filter_map(|&it| self.cluster.get_lease(it)).collect();
        for holder in self.cluster.list_lock_holders() {
            assert!(live.contains(&holder), "{holder:?} holds a lock 2 s after the last fault");
        }
        self.load.run_requests(&mut self.cluster, 0);
        self.load.completions.clear();
        self.load.run_requests(&mut self.cluster, FINAL_REQUESTS);
        // On a slow network, a contended request can exceed a short timeout without any fault.
        let may_time_out = timeout < 4000 * self.cluster.network.options.round_trip;
        let mut timeout_count = 0;
        for completion in &self.load.completions {
            match completion.result {
                Ok(_) | Err(Error::PoolFull | Error::Incomplete(Cause::PoolFull)) => {}
                Err(
                    Error::NotApplied(Cause::Timeout)
                    | Error::OutcomeUnknown(Cause::Timeout)
                    | Error::Incomplete(Cause::Timeout),
                ) if may_time_out => timeout_count += 1,
                _ => panic!("progress: {completion:?} after the last fault"),
            }
        }
        assert!(timeout_count < FINAL_REQUESTS, "progress: every request timed out");
    }
}
