//! `farleaf bench`: a whole benchmark from one machine.

mod affinity;
mod coordinator;
pub(crate) mod deployment;
pub(crate) mod fleet;
mod injection;
pub(crate) mod sizing;
mod valkey;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};

use crate::arguments::{DriverName, OutputArguments, RunArguments, UsageError, count_cores};
use crate::driver::Target;
use crate::fault::{Fault, FaultKind, list_compute_faults, list_killed_processes, parse_fault};
use crate::pace::RAMP_SHARES;
use crate::plan::Plan;
use crate::recovery::BASELINE_PERIOD;
use crate::report::Report;
use crate::search::SearchArguments;
use crate::units::parse_count;
use coordinator::{Coordinator, RAMP_DURATION};
use deployment::{ClusterArguments, Deployment};
use fleet::Fleet;

/// The processes of one machine share its clock.
pub(crate) const LOCAL_CLOCK_ERROR: Duration = Duration::from_millis(1);
const FAULT_WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// The generators keep a record for every 10 ms of a step with faults.
const MAX_FAULT_STEP_LENGTH: Duration = Duration::from_secs(600);

#[derive(Clone, Debug)]
enum Rates {
    Max,
    Steps(Vec<u64>),
}

fn parse_rates(text: &str) -> Result<Rates, String> {
    if text.trim().eq_ignore_ascii_case("max") {
        return Ok(Rates::Max);
    }
    let rates = text.split(',').map(parse_count).collect::<Result<_, _>>();
    rates.map(Rates::Steps).map_err(|error| format!("{error}, a list of them, or max"))
}

#[derive(Debug, Args)]
pub(crate) struct LocalArguments {
    /// The entries of the history, such as 100M [default: sized to the machine]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    entries: Option<u64>,
    /// Operations per second, a list such as 1M,2M with one step each, or max to search for the
    /// highest rate within --p99
    #[arg(long, value_name = "N|max", default_value = "max", value_parser = parse_rates)]
    rate: Rates,
    #[command(flatten)]
    search: SearchArguments,
    /// Before the first step, run 1 s each at 25%, 50% and 75% of its rate
    // A start at the highest rate with cold caches can overload the cluster for the whole step
    // (journal/rounds.md). It is off so that a run shows the cold start unless asked otherwise.
    #[arg(long)]
    ramp: bool,
    /// Inject a fault START after the warm-up and measure the recovery. KIND is compute-kill,
    /// compute-pause, compute-throttle, memory-kill, memory-restart, memory-pause, memory-delay or
    /// memory-stalls. Repeatable
    #[arg(long = "fault", value_name = "KIND@START[+HOLD]", value_parser = parse_fault)]
    faults: Vec<Fault>,
    /// The number of generator processes [default: half the cores, at least 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=4096))]
    compute_servers: Option<u64>,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    run: RunArguments,
    /// Continue on the entries of an earlier run, which ended at --start
    #[arg(long, requires = "memory")]
    no_load: bool,
    /// Verify the tree, both replicas and the allocator afterwards
    #[arg(long)]
    check: bool,
    /// Give each compute server and its RESP client cores of their own, and spread the other
    /// processes over the rest
    // It lowers p99 where the scheduler stacks busy processes (journal/rounds.md). It is off because it
    // hurts on a machine with other work or with fewer cores than processes.
    #[arg(long)]
    pin: bool,
    /// The server program of --driver valkey, which has --memory-servers shards
    #[arg(long, value_name = "PATH", default_value = "valkey-server")]
    valkey_server: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

impl LocalArguments {
    fn create_plan(&self) -> Result<Plan> {
        let entry_count =
            self.entries.unwrap_or_else(|| sizing::choose_entry_count(&self.run.workload));
        let process_count = self.compute_servers.unwrap_or((count_cores() as u64 / 2).max(2));
        let mut plan = self.run.create_plan(entry_count, process_count, LOCAL_CLOCK_ERROR)?;
        if !self.faults.is_empty() {
            self.plan_faults(&mut plan)?;
        }
        if let Rates::Steps(rates) = &self.rate {
            plan.schedule_steps(rates, SystemTime::now(), Duration::ZERO, Duration::ZERO)?;
        }
        ensure!(
            self.run.driver != DriverName::Valkey
                || !(self.check || self.cluster.is_durable() != Some(false)),
            "--driver valkey allows neither --check nor --memory nor --durable"
        );
        Ok(plan)
    }

    fn plan_faults(&self, plan: &mut Plan) -> Result<()> {
        ensure!(
            matches!(&self.rate, Rates::Steps(rates) if rates.len() == 1),
            "--fault needs a single --rate"
        );
        ensure!(
            matches!(self.run.driver, DriverName::Library | DriverName::Client),
            "--fault needs --driver library or client"
        );
        ensure!(
            plan.warmup + plan.duration <= MAX_FAULT_STEP_LENGTH,
            "--fault allows at most {MAX_FAULT_STEP_LENGTH:?} of --warmup and --duration"
        );
        for Fault { kind, start, .. } in &self.faults {
            ensure!(*start < plan.duration, "{kind} starts at {start:?}, not within --duration");
            ensure!(
                plan.warmup + *start >= BASELINE_PERIOD,
                "{kind} needs {BASELINE_PERIOD:?} of load before it: raise --warmup"
            );
        }
        let compute_count = list_compute_faults(&self.faults).count();
        ensure!(
            (compute_count as u64) < plan.process_count,
            "{compute_count} compute faults need more --compute-servers than that"
        );
        let server_count = self.cluster.count_local_servers();
        let memory_counts = self.faults.iter().map(|it| it.kind.count_memory_targets(server_count));
        ensure!(
            memory_counts.sum::<usize>() <= server_count,
            "each memory fault needs local memory servers of its own"
        );
        (plan.tolerates_faults, plan.records_intervals) = (true, true);
        plan.write_timeout = self.run.write_timeout.unwrap_or(FAULT_WRITE_TIMEOUT);
        plan.set_victims(&list_killed_processes(&self.faults), plan.start);
        Ok(())
    }

    fn start_deployment(&self, plan: &Plan, token: Option<&[u8]>) -> Result<Deployment> {
        if self.run.driver == DriverName::Valkey {
            return self.cluster.start_valkey(&self.valkey_server);
        }
        let estimate_bytes = || match &self.rate {
            Rates::Max => sizing::estimate_search_bytes(plan),
            Rates::Steps(rates) => {
                let ramp_seconds = RAMP_DURATION.as_secs_f64() * RAMP_SHARES.iter().sum::<f64>();
                let ramp_count = if self.ramp { rates[0] as f64 * ramp_seconds } else { 0.0 };
                sizing::estimate_pool_bytes(plan, rates.iter().sum::<u64>() as f64)
                    + ramp_count * sizing::estimate_operation_bytes(plan)
            }
        };
        let mut deployment = self.cluster.start_pool(estimate_bytes, token)?;
        if self.faults.iter().all(|fault| fault.kind != FaultKind::MemoryRestart) {
            deployment.unlink_images();
        }
        Ok(deployment)
    }

    /// Applies `--pin` to the processes that are running.
    fn pin_processes(&self, plan: &Plan, deployment: &Deployment, fleet: &Fleet) -> Result<()> {
        if !self.pin {
            return Ok(());
        }
        let servers = ["memory", "valkey"].map(|role| deployment.list_process_ids(role)).concat();
        let (clients, resp_servers) =
            (fleet.list_process_ids(), deployment.list_process_ids("resp"));
        if self.run.driver == DriverName::Client || !resp_servers.is_empty() {
            affinity::shorten_time_slices(&[&clients[..], &resp_servers].concat())?;
        }
        affinity::pin_processes(&clients, &resp_servers, plan.thread_count as usize, &servers)
    }

    pub(crate) fn run(self, token: Option<&[u8]>) -> Result<ExitCode> {
        let plan = self.create_plan().context(UsageError)?;
        let mut deployment = self.start_deployment(&plan, token)?;
        let pool = self.run.create_pool_settings(deployment.get_addresses().to_vec());
        let target = match self.run.driver {
            DriverName::Library | DriverName::Resp => Target::Library(pool.clone()),
            DriverName::Client => Target::Client(pool.clone()),
            DriverName::Valkey => Target::Valkey(pool.addresses.clone()),
        };
        let environment =
            self.run.describe_environment(deployment.count_servers()?, self.cluster.is_durable());
        let mut report = Report::new(&plan, environment);
        let mut fleet = Fleet::start(deployment.get_launcher(), &plan, &target)?;
        self.pin_processes(&plan, &deployment, &fleet)?;
        if !self.no_load {
            report.load = Some(fleet.load_entries(self.cluster.has_existing_pool())?);
        }
        if self.run.driver == DriverName::Resp {
            fleet.close();
            let addresses = deployment.start_resp_servers(&plan, &pool)?;
            fleet = Fleet::start(deployment.get_launcher(), &plan, &Target::Resp(addresses))?;
            self.pin_processes(&plan, &deployment, &fleet)?;
        }
        let mut coordinator =
            Coordinator::new(&plan, &mut deployment, fleet, &mut report, self.output.timeline);
        match &self.rate {
            Rates::Max => coordinator.run_search(self.search)?,
            Rates::Steps(rates) => {
                if self.ramp {
                    coordinator.run_ramp(rates[0])?;
                }
                match &self.faults[..] {
                    [] => coordinator.run_steps(rates)?,
                    faults => coordinator.run_fault_step(rates[0], faults)?,
                }
            }
        }
        let full_scan = coordinator.verify_entries()?;
        deployment.stop_resp_servers();
        report.add_full_scan(&full_scan, Some(deployment.get_used_bytes()?));
        report.epoch = deployment.get_status()?.map(|status| status.epoch);
        if self.check {
            report.add_check(deployment.check_pool()?);
        }
        deployment.stop_memory_servers();
        report.print_result(self.output.json, self.output.timeline)
    }
}
