//! One client on an idle pool: the latency of a lookup beside that of a bare `READ`, the rate of one
//! large scan, and the CPU time of idle processes.

use std::mem::replace;
use std::num::NonZeroUsize;
use std::panic::resume_unwind;
use std::process::ExitCode;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Args;
use farleaf::{Entries, Options, Request, Response, blocking};
use rand::RngExt;

use super::print_figures;
use super::verbs::{ReadLoad, RoundTrips, run_reads};
use crate::arguments::{RunArguments, count_cores};
use crate::driver::{Target, connect_worker};
use crate::generator::get_process_cpu_seconds;
use crate::local::deployment::{ClusterArguments, Deployment};
use crate::local::fleet::Fleet;
use crate::local::{LOCAL_CLOCK_ERROR, sizing};
use crate::plan::Plan;
use crate::progress::Progress;
use crate::scenario::{EntryId, Extent, Scan, Scenario, Share};
use crate::units::parse_count;
use crate::view::{OptionalWrites, OwnWrites, TrimBounds, View};

const SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// Long enough for the 10 ms unit of the CPU time of another process.
const IDLE_DURATION: Duration = Duration::from_secs(3);
/// The size that a lookup reads.
const BLOCK_BYTES: u64 = 256;

#[derive(Debug, Args)]
pub(crate) struct IdleArguments {
    /// The entries of the one depot that is scanned
    #[arg(long, value_name = "N", default_value = "10M", value_parser = parse_count)]
    entries: u64,
    /// The worker threads of the scan, and the threads that check its pages [default: a quarter of
    /// the cores, at most 8]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Print the figures as one JSON object
    #[arg(long)]
    json: bool,
}

/// The loaded entries and what a read of them must return.
struct Dataset<'a> {
    scenario: &'a dyn Scenario,
    extent: Extent,
    view: View<'a>,
}

/// Calls `visit` with the entries that `plan` loads.
fn visit_dataset<T>(plan: &Plan, visit: impl FnOnce(&Dataset<'_>) -> Result<T>) -> Result<T> {
    let share = Share { index: 0, count: 1 };
    let (scenario, own_writes) =
        (plan.create_scenario(share), OwnWrites::new(share, OptionalWrites::default(), 0));
    let dataset = Dataset {
        scenario: &*scenario,
        extent: scenario.list_extents(0.0..plan.start).remove(0),
        view: View::for_quiet_index(plan.start..plan.start, TrimBounds::NONE, &own_writes),
    };
    ensure!(!dataset.extent.indexes.is_empty(), "there is no entry to read");
    visit(&dataset)
}

/// Checks that each page holds all entries of its scan.
fn check_pages(plan: &Plan, pages: Receiver<(Scan, Entries)>) -> Result<()> {
    visit_dataset(plan, |Dataset { scenario, view, .. }| {
        pages
            .iter()
            .try_for_each(|(mut scan, page)| Ok(scenario.check_page(&mut scan, &page, true, view)?))
    })
}

/// Returns the entries per second of a scan of the whole depot. Other threads check every entry,
/// since that takes longer than reading it.
fn measure_scan(
    options: &Options,
    plan: &Plan,
    dataset: &Dataset<'_>,
    reverse: bool,
) -> Result<f64> {
    let client = blocking::Client::connect(options)?;
    let pages = client.scan(dataset.scenario.create_range(&dataset.extent));
    let mut pages = if reverse { pages.reverse() } else { pages };
    let mut scan = Scan::for_extent(dataset.extent.clone(), reverse);
    let start = Instant::now();
    let first_page = pages.next_page()?.unwrap_or_default();
    dataset.scenario.check_page(&mut scan, &first_page, false, &dataset.view)?;
    let mut entry_count = first_page.len();
    thread::scope(|scope| {
        let start_checker = |_| {
            let (sender, receiver) = sync_channel(1);
            (sender, scope.spawn(|| check_pages(plan, receiver)))
        };
        let (senders, checkers): (Vec<_>, Vec<_>) =
            (0..options.get_thread_count()).map(start_checker).unzip();
        for sender in senders.iter().cycle() {
            let Some(page) = pages.next_page()? else { break };
            // The loaded entries have no gap, so the length of a page determines its entries.
            let (rest, length) = (&mut scan.extent.indexes, page.len() as u64);
            ensure!(
                length <= rest.end - rest.start,
                "the scan returned more entries than were loaded"
            );
            let cut = if reverse { rest.end - length } else { rest.start + length };
            let indexes = if reverse {
                cut..replace(&mut rest.end, cut)
            } else {
                replace(&mut rest.start, cut)..cut
            };
            entry_count += page.len();
            if sender
                .send((Scan::for_extent(Extent { indexes, ..scan.extent }, reverse), page))
                .is_err()
            {
                break;
            }
        }
        drop(senders);
        checkers
            .into_iter()
            .try_for_each(|checker| checker.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })?;
    dataset.scenario.check_page(&mut scan, &Default::default(), true, &dataset.view)?;
    Ok(entry_count as f64 / start.elapsed().as_secs_f64())
}

/// Returns the latencies of sequential lookups, and then the share of a core that the worker and
/// one memory server use while they have nothing to do.
fn measure_worker(
    deployment: &Deployment,
    dataset: &Dataset<'_>,
) -> Result<(RoundTrips, [f64; 2])> {
    let mut worker = connect_worker(deployment.get_options())?;
    let mut random = dataset.view.own_writes.share.create_random(0);
    let (mut latencies, start) = (RoundTrips::default(), Instant::now());
    while start.elapsed() < SAMPLE_DURATION {
        let entry =
            EntryId { depot: 0, index: random.random_range(dataset.extent.indexes.clone()) };
        let (key, sent_at) = (dataset.scenario.create_key(entry, false), Instant::now());
        worker.submit(0, Request::Get(key));
        let completion = loop {
            worker.poll(None)?;
            if let Some(completion) = worker.pop_completion() {
                break completion;
            }
        };
        latencies.record(sent_at.elapsed().as_nanos() as u64);
        let Response::Value(value) = completion.result? else {
            bail!("a lookup returned no value")
        };
        dataset.scenario.check_lookup(entry, value.as_deref(), &dataset.view)?;
    }
    let get_cpu_seconds = || {
        let server_seconds: f64 = deployment.get_cpu_seconds().values().sum();
        [get_process_cpu_seconds(), server_seconds / deployment.get_addresses().len() as f64]
    };
    let (start, before) = (Instant::now(), get_cpu_seconds());
    while let Some(remaining) = IDLE_DURATION.checked_sub(start.elapsed()) {
        worker.poll(Some(remaining))?;
    }
    let after = get_cpu_seconds();
    worker.close();
    Ok((latencies, [0, 1].map(|role| (after[role] - before[role]) / IDLE_DURATION.as_secs_f64())))
}

impl IdleArguments {
    pub(crate) fn run(self, token: Option<&[u8]>) -> Result<ExitCode> {
        let run = RunArguments::for_workload("single-tail");
        let plan =
            run.create_plan(self.entries, count_cores().div_ceil(4) as u64, LOCAL_CLOCK_ERROR)?;
        let deployment =
            self.cluster.start_pool(|| sizing::estimate_pool_bytes(&plan, 0.0), token)?;
        let target = Target::Library(run.create_pool_settings(deployment.get_addresses().to_vec()));
        let mut fleet = Fleet::start(deployment.get_launcher(), &plan, &target)?;
        fleet.load_entries(self.cluster.has_existing_pool())?;
        fleet.close();

        let progress = Progress::start("Measuring".to_owned());
        let options = deployment.get_options();
        let load = ReadLoad { read_bytes: BLOCK_BYTES, batch_size: 1, duration: SAMPLE_DURATION };
        let reads = run_reads(options, &deployment.get_addresses()[..1], load)?;
        let (lookups, [worker_share, server_share]) =
            visit_dataset(&plan, |dataset| measure_worker(&deployment, dataset))?;
        let thread_count = self.threads.map_or(count_cores().div_ceil(4).min(8), NonZeroUsize::get);
        let scan_options = options.clone().with_threads(thread_count);
        let measure_rate = |reverse| {
            visit_dataset(&plan, |dataset| measure_scan(&scan_options, &plan, dataset, reverse))
        };
        let figures = [
            ("read_p50_us", reads.get_quantile(0.5) as f64 / 1e3),
            ("read_p99_us", reads.get_quantile(0.99) as f64 / 1e3),
            ("lookup_p50_us", lookups.get_quantile(0.5) as f64 / 1e3),
            ("lookup_p99_us", lookups.get_quantile(0.99) as f64 / 1e3),
            ("idle_worker_cpu_percent", worker_share * 100.0),
            ("idle_memory_cpu_percent", server_share * 100.0),
            ("ascending_entries_per_second", measure_rate(false)?),
            ("descending_entries_per_second", measure_rate(true)?),
        ];
        drop(progress);
        print_figures(&figures, self.json)
    }
}
