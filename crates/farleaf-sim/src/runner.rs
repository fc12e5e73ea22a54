//! The generators of `farleaf bench` as workers of a cluster, for runs that are too large for a
//! history.

use std::time::Duration;

use anyhow::{Result, ensure};
use farleaf_bench::simulation::{CommandSummary, FleetCommand, FleetOptions, SimulatedFleet};
use farleaf_tree::EngineOptions;

use crate::cluster::Cluster;
use crate::cost::{Counters, StepCost};
use crate::network::HostId;

/// A command that has not finished after this much virtual time is stuck.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(600);

/// Workers that each run a generator. A wrong answer is an error of the method that ran it.
pub struct WorkloadRunner {
    fleet: SimulatedFleet,
    hosts: Vec<HostId>,
}

impl WorkloadRunner {
    /// Stores the history with a worker that then exits, and returns the number of entries.
    pub fn load_history(cluster: &mut Cluster, options: &FleetOptions) -> Result<u64> {
        let engine = EngineOptions { preload_cache: false, ..cluster.engine_options.clone() };
        let options = FleetOptions { worker_count: 1, ..options.clone() };
        let loader = Self::start_with_engine(cluster, &options, &engine)?;
        let summary = loader.run_command(cluster, FleetCommand::Load)?;
        loader.run_command(cluster, FleetCommand::Close)?;
        Ok(summary.entry_count)
    }

    /// Starts the workers, which join the pool as time passes. The history must be loaded.
    pub fn start_workers(cluster: &mut Cluster, options: &FleetOptions) -> Result<Self> {
        let engine = cluster.engine_options.clone();
        Self::start_with_engine(cluster, options, &engine)
    }

    fn start_with_engine(
        cluster: &mut Cluster,
        options: &FleetOptions,
        engine: &EngineOptions,
    ) -> Result<Self> {
        let mut fleet = SimulatedFleet::new(options)?;
        let spawn_host =
            |_| cluster.network.spawn_host(|fabric| fleet.add_generator(fabric, engine.clone()));
        let hosts = (0..options.worker_count).map(spawn_host).collect();
        Ok(Self { fleet, hosts })
    }

    /// Offers `rate` operations per second for `warmup + duration`, waits until all have finished,
    /// and returns the cost of `duration`. `after_warmup` may inject a fault.
    pub fn run_step(
        &self,
        cluster: &mut Cluster,
        rate: f64,
        [warmup, duration]: [Duration; 2],
        after_warmup: impl FnOnce(&mut Cluster),
    ) -> Result<StepCost> {
        self.start_step(cluster, rate, [warmup, duration]);
        cluster.run_for(warmup);
        after_warmup(cluster);
        let counters = self.measure_period(cluster, duration);
        Ok(StepCost { duration, counters, summary: self.wait_for_summary(cluster)? })
    }

    /// Starts to offer `rate` operations per second for `warmup + duration`. The caller runs the
    /// cluster, and then calls [`WorkloadRunner::wait_for_summary`].
    pub fn start_step(&self, cluster: &mut Cluster, rate: f64, [warmup, duration]: [Duration; 2]) {
        self.start_command(cluster, FleetCommand::Run { rate, warmup, duration });
    }

    /// Runs for `duration`, and returns the increase of the counters.
    pub fn measure_period(&self, cluster: &mut Cluster, duration: Duration) -> Counters {
        let baseline = self.collect_counters(cluster);
        cluster.run_for(duration);
        self.collect_counters(cluster).subtract_baseline(&baseline)
    }

    /// Returns the hosts of the workers.
    pub fn get_hosts(&self) -> &[HostId] {
        &self.hosts
    }

    /// Returns the generators, which are in the order of [`WorkloadRunner::get_hosts`].
    pub fn get_fleet(&self) -> &SimulatedFleet {
        &self.fleet
    }

    /// Checks every entry against the writes so far, closes the workers, and returns the number of
    /// entries.
    pub fn verify_and_close(self, cluster: &mut Cluster) -> Result<u64> {
        let summary = self.run_command(cluster, FleetCommand::Verify)?;
        self.run_command(cluster, FleetCommand::Close)?;
        Ok(summary.entry_count)
    }

    fn collect_counters(&self, cluster: &Cluster) -> Counters {
        let fabrics = self.hosts.iter().map(|&host| &**cluster.network.get_fabric(host));
        Counters::collect(&self.fleet, fabrics)
    }

    fn run_command(&self, cluster: &mut Cluster, command: FleetCommand) -> Result<CommandSummary> {
        self.start_command(cluster, command);
        self.wait_for_summary(cluster)
    }

    fn start_command(&self, cluster: &mut Cluster, command: FleetCommand) {
        self.fleet.start_command(command);
        self.hosts.iter().for_each(|&host| cluster.network.wake_host(host));
    }

    /// Waits until every operation has finished, and returns the latencies of those that ended after
    /// the warm-up.
    pub fn wait_for_summary(&self, cluster: &mut Cluster) -> Result<CommandSummary> {
        let is_finished = cluster.run_until(COMMAND_TIMEOUT, |_| self.fleet.is_finished());
        ensure!(is_finished, "the generators did not finish within {COMMAND_TIMEOUT:?}");
        self.fleet.take_summary()
    }
}
