//! One random run: episodes of faults under load, and then the checks.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_fabric::{FormatLevel, SeededBug, Timestamp};
use farleaf_membership::{LossEffect, Status, upgrade_pool};
use farleaf_tree::{Cause, EngineOptions, Error, Request, Response, SnapshotEnd};
use fastrand::Rng;

use crate::cluster::{Cluster, OutcomeCounts};
use crate::fault::{Fault, FaultClass, Injection, choose_crash};
use crate::health::LOCK_RECOVERY_TIME;
use crate::load::{Load, has_timed_out};
use crate::network::DiskOptions;
use crate::plan::Plan;
use crate::requests::create_delete;
use crate::starvation::{check_starvation, permits_starvation_check};
use crate::workload::atomic::AtomicShape;
use crate::workload::choose;

use FaultClass::{Compute, Membership, Memory, Restart, Zone};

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
    &[Restart, Compute],
    &[Restart, Restart, Restart],
    &[Membership, Restart],
    &[Restart],
];
/// Two thirds of the episodes of a pool with zones are of these.
const ZONE_EPISODES: &[&[FaultClass]] = &[
    &[Zone],
    &[Zone],
    &[Zone],
    &[Zone, Compute],
    &[Membership, Zone],
    &[Zone, Membership],
    &[Zone, Restart],
];
/// See [`has_slow_disks`].
const SLOW_DISK: DiskOptions =
    DiskOptions { sync_time: Duration::from_micros(500), log_bytes: 2 << 20 };
const SLOW_DISK_BYTES_PER_SECOND: u64 = 25_000_000;
const SLOW_CHECKPOINT_TIME: Duration = Duration::from_millis(1500);
/// The requests that must succeed after the last fault.
const FINAL_REQUESTS: usize = 100;
/// A vote that a `Memory` fault has started can still evict a server this long after the fault has
/// healed. The status of the pool does not show a vote.
const MAX_EVICTION_DELAY: Duration = Duration::from_millis(500);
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

/// Returns whether the run of `seed`, which has `plan`, has checkpoints that outlast the silence timeout.
pub fn has_slow_disks(seed: u64, plan: &Plan) -> bool {
    plan.cluster.network.disk.is_some() && seed % 4 == 3
}

/// Runs the simulation that `seed` stands for.
///
/// # Panics
///
/// If a promise is broken.
pub fn run_seed(seed: u64, seeded_bug: Option<SeededBug>) -> RunReport {
    let (mut plan, mut random) = Plan::from_seed(seed);
    plan.cluster.network.seeded_bug = seeded_bug;
    let atomic_shape = AtomicShape::generate(
        &mut Rng::with_seed(!random.get_seed()),
        plan.worker_count * plan.concurrency,
    );
    // Zones need the latest level.
    let mut upgrade_random = Rng::with_seed(random.get_seed().rotate_left(32));
    let has_zones = plan.cluster.network.zone_count + plan.late_zone_count > 0;
    let upgrade_episode = (!has_zones && upgrade_random.u8(..6) == 0)
        .then(|| upgrade_random.usize(..plan.episode_count));
    if upgrade_episode.is_some() {
        plan.cluster.network.memory.max_level = FormatLevel::LEVEL_3;
    }
    let has_slow_disks = has_slow_disks(seed, &plan);
    if has_slow_disks {
        let network = &mut plan.cluster.network;
        (network.disk, network.min_checkpoint_time) = (Some(SLOW_DISK), SLOW_CHECKPOINT_TIME);
    }
    tracing::info!("{plan:?}, {atomic_shape:?}, upgrade in episode {upgrade_episode:?}");
    let mut run = Run {
        cluster: Cluster::new(random.u64(..), plan.cluster.clone()),
        load: Load::new(plan.workload.clone(), plan.concurrency, random.fork()),
        random,
        burst_size: plan.burst_size,
        fault_count: 0,
        recovered_epoch: 0,
        eviction_window: None,
    };
    run.cluster.checks_refused_deletes = true;
    run.load.overwrites_unknown_outcomes = true;
    run.load.workload.atomic_shape = atomic_shape;
    if plan.late_zone_count > 0 {
        run.cluster.restart_in_zones(plan.late_zone_count);
    }
    (0..plan.worker_count).for_each(|_| _ = run.cluster.start_worker());
    plan.noise.apply(&mut run.cluster, &mut run.random);
    for server in run.cluster.get_servers().into_iter().filter(|_| has_slow_disks) {
        run.cluster.network.set_disk_bandwidth(server, Some(SLOW_DISK_BYTES_PER_SECOND));
    }
    if let Some(free_value_count) = plan.free_value_count {
        let worker = run.cluster.get_workers()[0];
        let keys = run.cluster.fill_pool(worker);
        for key in keys.iter().take(free_value_count.into()) {
            _ = run.cluster.execute(worker, create_delete(key));
        }
    }
    run.load.run_requests(&mut run.cluster, run.random.usize(..2 * plan.burst_size));
    assert!(!has_slow_disks || run.get_eviction_count() == 0, "an eviction before the first fault");
    for index in 0..plan.episode_count {
        if upgrade_episode == Some(index) {
            run.run_rolling_upgrade()
        } else {
            run.run_episode(None)
        }
    }
    // A link that cannot carry the load is a fault too: requests may time out on it. So is such a disk.
    run.cluster.network.options.server_link = None;
    run.cluster.network.options.min_checkpoint_time = Duration::ZERO;
    run.check_liveness(plan.cluster.engine.timeout);
    if permits_starvation_check(&plan.cluster.network) {
        check_starvation(&mut run.cluster, &mut run.random);
    }
    if atomic_shape.transfer_percent > 0 {
        run.cluster.submit(run.cluster.get_workers()[0], atomic_shape.create_audit());
    }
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
    /// The epoch in which the pool recovered from the last episode.
    recovered_epoch: u64,
    /// `None` unless the last episode had a `Memory` or `Restart` fault.
    eviction_window: Option<EvictionWindow>,
}

/// The interval after a `Memory` fault has healed in which an eviction is attributed to that fault.
#[derive(Clone, Copy)]
struct EvictionWindow {
    /// `MAX_EVICTION_DELAY` after the fault has healed.
    deadline: Timestamp,
    /// The result of `get_eviction_count` when the fault healed.
    eviction_count: u64,
}

impl Run {
    /// Restarts every server and worker with the next release, and raises the format level during an episode.
    fn run_rolling_upgrade(&mut self) {
        self.cluster.network.options.memory.max_level = FormatLevel::LATEST;
        for server in self.cluster.get_servers() {
            self.run_to_random_verb();
            self.load.run_planned_stop(&mut self.cluster, server);
            let fault = Fault::StopServer(server);
            let injection = fault.inject(&mut self.cluster);
            self.run_for_random_time();
            self.heal_fault(fault, &injection, Restart);
            self.recovered_epoch = self.cluster.wait_for_recovery().epoch;
        }
        let workers = self.cluster.get_workers();
        self.run_to_random_verb();
        for fault in workers.iter().map(|&worker| Fault::CloseWorker(worker)) {
            fault.heal(&fault.inject(&mut self.cluster), &mut self.cluster);
        }
        self.cluster.wait_for_exit(&workers);
        // A vote can evict the last server after its return. The pool then tolerates no loss until the readmission.
        if self.get_highest_epoch() > Some(self.recovered_epoch) {
            self.cluster.wait_for_recovery();
        }
        self.run_episode(Some(Fault::Upgrade));
        // The episode may have interrupted the command.
        let addresses = self.cluster.engine_options.memory_servers.clone();
        let level = self.cluster.run_task(async move |it| upgrade_pool(&it, &addresses).await);
        assert_eq!(level, Ok(FormatLevel::LATEST));
        self.recovered_epoch = self.cluster.wait_for_recovery().epoch;
    }

    /// Runs random faults, of which the first overlaps with `command`.
    fn run_episode(&mut self, mut command: Option<Fault>) {
        let has_zones = self.cluster.network.options.zone_count > 0;
        let status = has_zones.then(|| self.cluster.wait_for_recovery());
        let episodes = if has_zones && self.random.u8(..3) > 0 { ZONE_EPISODES } else { EPISODES };
        let classes = choose(&mut self.random, episodes);
        let mut lacks_zones = status.as_ref().is_some_and(|status| status.zones.is_empty());
        self.eviction_window = None;
        let mut active = Vec::<(Fault, Injection, FaultClass)>::new();
        for &class in classes {
            if self.cluster.get_workers().is_empty() {
                break;
            }
            if let Some(fault) = command.take() {
                active.push((fault, fault.inject(&mut self.cluster), Membership));
            }
            self.run_to_random_verb();
            let fault = match class {
                Zone | Membership if std::mem::take(&mut lacks_zones) => Fault::ApplyZones,
                Zone => {
                    let status = status.as_ref().expect("the pool has zones");
                    self.inject_zone_fault(status, classes, &mut active);
                    continue;
                }
                _ => Fault::generate(class, &self.cluster, &mut self.random),
            };
            if let Fault::StopServer(server) = fault
                && self.random.bool()
            {
                self.load.run_planned_stop(&mut self.cluster, server);
            }
            let victim_lease = fault.get_victim().and_then(|victim| self.cluster.get_lease(victim));
            let has_survivor = self.cluster.get_workers().len() > 1;
            active.push((fault, fault.inject(&mut self.cluster), class));
            self.fault_count += 1;
            match victim_lease {
                // A pause or a cut may also be too short to end the lease.
                Some(lease)
                    if classes.len() == 1
                        && active.len() == 1
                        && has_survivor
                        && (self.random.bool() || fault.is_instantaneous()) =>
                {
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
            // A rolling restart that waits for the port only.
            if let Some((fault, injection, _)) =
                active.pop_if(|(_, _, class)| *class == Restart && self.random.bool())
            {
                self.heal_fault(fault, &injection, class);
            }
        }
        let exiting: Vec<_> = active.iter().filter_map(|it| it.1.exiting_host).collect();
        for &host in &exiting {
            if self.random.bool() {
                self.cluster.kill_host(host, choose_crash(&mut self.random));
            }
        }
        self.random.shuffle(&mut active);
        for (fault, injection, class) in active {
            self.heal_fault(fault, &injection, class);
            if class != Zone || self.random.u8(..4) == 0 {
                self.run_to_random_verb();
            }
        }
        self.run_for_random_time();
        self.cluster.wait_for_exit(&exiting);
        let earlier_members = self.cluster.get_servers();
        self.recovered_epoch = self.cluster.wait_for_recovery().epoch;
        for server in earlier_members {
            if !self.cluster.get_servers().contains(&server) {
                self.cluster.network.kill_server(server);
            }
        }
    }

    /// Injects the parts of a fault of one zone, at once or in turn. `status` is from before the episode of `classes`.
    fn inject_zone_fault(
        &mut self,
        status: &Status,
        classes: &[FaultClass],
        active: &mut Vec<(Fault, Injection, FaultClass)>,
    ) {
        let zone = self.random.usize(..self.cluster.network.options.zone_count);
        let name = farleaf_fabric::Zone::for_local_server(zone, zone + 1).map(String::from);
        let is_evictable = (status.zones.iter())
            .any(|it| Some(&it.name) == name.as_ref() && it.if_lost <= LossEffect::WritesBlocked);
        // A drain can take the majority from the other zones, and their restart the proof that they are current.
        let may_lose_data = is_evictable && classes.iter().all(|it| matches!(it, Zone | Compute));
        let is_gradual = self.random.u8(..3) == 0;
        for fault in Fault::generate_for_zone(zone, may_lose_data, &self.cluster, &mut self.random)
        {
            active.push((fault, fault.inject(&mut self.cluster), Zone));
            if is_gradual && fault.get_victim().is_none() {
                self.run_for_random_time();
            }
        }
        self.fault_count += 1;
        if classes.len() == 1 && self.random.bool() {
            self.run_with_trickle(LOCK_RECOVERY_TIME);
        }
        self.run_for_random_time();
    }

    fn heal_fault(&mut self, fault: Fault, injection: &Injection, class: FaultClass) {
        fault.heal(injection, &mut self.cluster);
        if matches!(class, Memory | Restart | Zone) {
            self.eviction_window = Some(EvictionWindow {
                deadline: self.cluster.network.get_time() + MAX_EVICTION_DELAY,
                eviction_count: self.get_eviction_count(),
            });
        }
    }

    /// Starts a burst of requests, and stops at a random step within it.
    fn run_to_random_verb(&mut self) {
        self.load.budget = self.burst_size;
        let mut step_count = self.random.usize(..6 * self.burst_size);
        let timeout = 300 * self.cluster.network.options.get_write_time();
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

    /// Returns how often an eviction was chosen. Several proposers can choose the same one.
    fn get_eviction_count(&self) -> u64 {
        self.cluster.network.get_event_count("eviction_chosen")
    }

    /// Runs for `LOCK_RECOVERY_TIME`, and returns whether an eviction within `eviction_window` is
    /// the only configuration change since `recovered_epoch`. It posts no verb of its own.
    fn detect_late_eviction(&mut self) -> bool {
        let start = self.cluster.network.get_time();
        let window = self.eviction_window.filter(|window| start < window.deadline);
        let is_in_window = window.is_some_and(|window| {
            self.cluster.run_for(window.deadline - start);
            self.get_eviction_count() > window.eviction_count
        });
        self.cluster.run_for(start + LOCK_RECOVERY_TIME - self.cluster.network.get_time());
        is_in_window && self.get_highest_epoch() == Some(self.recovered_epoch + 1)
    }

    fn get_highest_epoch(&self) -> Option<u64> {
        let servers = self.cluster.get_servers().into_iter();
        let memories = servers.filter_map(|server| self.cluster.network.get_memory(server));
        memories.map(|memory| memory.get_info().epoch.0).max()
    }

    /// Requires that the healed pool frees the locks of ended leases and serves every request.
    fn check_liveness(&mut self, timeout: Duration) {
        self.load.budget = 0;
        let has_late_eviction = self.detect_late_eviction();
        let workers = self.cluster.get_workers();
        let live: Vec<_> = workers.iter().filter_map(|&it| self.cluster.get_lease(it)).collect();
        for holder in self.cluster.list_lock_holders() {
            assert!(live.contains(&holder), "{holder:?} holds a lock 2 s after the last fault");
        }
        if has_late_eviction {
            // The readmission ends every lease, and is part of the recovery from the last fault.
            tracing::info!("waiting for the readmission after a late eviction");
            let eviction_count = self.get_eviction_count();
            self.cluster.wait_for_recovery();
            assert_eq!(
                self.get_eviction_count(),
                eviction_count,
                "progress: a second eviction after the last fault"
            );
        }
        self.load.run_requests(&mut self.cluster, 0);
        self.load.completions.clear();
        self.load.workload.snapshots.clear();
        if self.load.workload.atomic_shape.snapshot_percent > 0
            && let Ok(Response::Snapshot(handle)) =
                self.cluster.execute(workers[0], Request::CreateSnapshot)
        {
            self.load.workload.add_snapshot(handle);
        }
        self.load.run_requests(&mut self.cluster, FINAL_REQUESTS);
        // On a slow network, a contended request can exceed a short timeout without any fault.
        let min_timeout = 4000 * self.cluster.network.options.get_write_time();
        // A batch blocks its keys for five writes in a row, and for as long as its owner stalls.
        let may_time_out = match self.load.workload.atomic_shape.has_batches() {
            true => timeout < LOCK_RECOVERY_TIME.max(5 * min_timeout),
            false => timeout < min_timeout.min(EngineOptions::default().timeout),
        };
        let mut timeout_count = 0;
        for completion in &self.load.completions {
            if may_time_out && has_timed_out(&completion.result) {
                timeout_count += 1;
            } else {
                assert!(
                    is_served(&completion.result),
                    "progress: {completion:?} after the last fault"
                );
            }
        }
        assert!(timeout_count < FINAL_REQUESTS, "progress: every request timed out");
        if timeout_count > 0 {
            self.repeat_timed_out_requests();
        }
    }

    /// Requires that a further worker serves each request that has timed out, one at a time and within the default timeout.
    fn repeat_timed_out_requests(&mut self) {
        self.cluster.engine_options.timeout = EngineOptions::default().timeout;
        let worker = self.cluster.connect_worker();
        for request in self.load.list_timed_out_requests() {
            let result = self.cluster.execute(worker, request);
            assert!(
                is_served(&result),
                "progress: {result:?} for a repetition after the last fault"
            );
        }
    }
}

/// Returns whether `result` is a success, or a refusal that needs no fault.
fn is_served(result: &Result<Response, Error>) -> bool {
    matches!(
        result,
        Ok(_)
            | Err(Error::PoolFull
                | Error::Incomplete(Cause::PoolFull)
                | Error::NotInteger
                | Error::SnapshotEnded(SnapshotEnd::OutOfMemory)
                | Error::NotApplied(Cause::TooManySnapshots))
    )
}
