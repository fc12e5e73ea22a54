//! Batched random `READ`s with no index logic: the limit that the transport sets on any workload.

use std::process::ExitCode;
use std::rc::Rc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::{Args, value_parser};
use farleaf::Options;
use farleaf::transport::{Driver, Fabric};
use farleaf_fabric::control::{Answer, Call};
use farleaf_fabric::{Address, FormatLevel, LeaseId, Link, Region};
use futures::future::try_join_all;

use super::print_figures;
use crate::arguments::count_cores;
use crate::generator::get_process_cpu_seconds;
use crate::histogram::Histogram;
use crate::local::deployment::ClusterArguments;
use crate::progress::Progress;
use crate::units::parse_duration;

/// The default pool size per core. It is far larger than the processor caches, as an index is.
const POOL_BYTES_PER_CORE: f64 = 128e6;
/// A server that needs this much longer than the duration has failed.
const GRACE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Debug, Args)]
pub(crate) struct VerbsArguments {
    /// The bytes of one READ, a multiple of 8
    #[arg(long, value_name = "BYTES", default_value = "256", value_parser = value_parser!(u32).range(8..=4096))]
    read_bytes: u32,
    /// READs per frame. Each connection has one frame in flight
    #[arg(long, value_name = "N", default_value = "128", value_parser = value_parser!(u32).range(1..=4096))]
    batch: u32,
    /// Client threads, each with a connection to every server [default: half the cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// The length of the measurement
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    duration: Duration,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Print the figures as one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy)]
pub(super) struct ReadLoad {
    pub(super) read_bytes: u64,
    pub(super) batch_size: u32,
    pub(super) duration: Duration,
}

/// The round trip of each frame in nanoseconds.
pub(super) type RoundTrips = Histogram<6>;

/// Reads from the server at `address` under a lease of its own.
async fn read_from_server(
    fabric: &Rc<Fabric>,
    address: &str,
    load: ReadLoad,
) -> Result<RoundTrips> {
    let link = fabric.connect(address);
    let Answer::Server(server, _) = link.call(&Call::Describe).await? else {
        bail!("no description")
    };
    let lease = LeaseId(fabric.generate_random() >> 1 | 1);
    let open = Call::Open {
        incarnation: server.incarnation,
        epoch: server.epoch,
        lease,
        max_level: FormatLevel::LATEST,
    };
    if let Answer::Refused(refusal) = link.call(&open).await? {
        bail!("the lease was refused: {refusal:?}");
    }
    let round_trips = read_batches(fabric, &link, server.capacity_bytes, load).await?;
    let control = fabric.connect(address);
    control.call(&Call::Revoke { lease }).await?;
    control.call(&Call::Release { lease }).await?;
    Ok(round_trips)
}

async fn read_batches(
    fabric: &Fabric,
    link: &Link,
    capacity_bytes: u64,
    load: ReadLoad,
) -> Result<RoundTrips> {
    let (mut round_trips, start) = (RoundTrips::default(), Instant::now());
    let block_count = (capacity_bytes / load.read_bytes) as usize;
    let post_read = |_| {
        let offset = fabric.choose_index(block_count) as u64 * load.read_bytes;
        link.read(Address { region: Region::Data, offset }, load.read_bytes as usize)
    };
    let mut posted_at = start;
    while posted_at - start < load.duration {
        (0..load.batch_size)
            .map(post_read)
            .reduce(|_, last| last)
            .expect("a batch has a READ")
            .await?;
        let now = Instant::now();
        round_trips.record((now - posted_at).as_nanos() as u64);
        posted_at = now;
    }
    Ok(round_trips)
}

/// Reads from all of `addresses` on the calling thread.
pub(super) fn run_reads(
    options: &Options,
    addresses: &[String],
    load: ReadLoad,
) -> Result<RoundTrips> {
    let mut driver = Driver::new(options.get_token())?;
    let fabric = &driver.get_fabric();
    let readers = addresses.iter().map(async |address| {
        read_from_server(fabric, address, load).await.with_context(|| address.clone())
    });
    let reading =
        fabric.run_with_timeout(load.duration.saturating_add(GRACE_PERIOD), try_join_all(readers));
    let mut total = RoundTrips::default();
    for round_trips in driver.block_on(reading)?.context("a memory server does not answer")?? {
        total.merge(&round_trips);
    }
    Ok(total)
}

impl VerbsArguments {
    pub(crate) fn run(self, token: Option<&[u8]>) -> Result<ExitCode> {
        let read_bytes = u64::from(self.read_bytes).next_multiple_of(8);
        let load = ReadLoad { read_bytes, batch_size: self.batch, duration: self.duration };
        let deployment =
            self.cluster.start_pool(|| POOL_BYTES_PER_CORE * count_cores() as f64, token)?;
        let progress = Progress::start_timed("Reading".to_owned(), self.duration);
        let get_cpu_seconds =
            || [get_process_cpu_seconds(), deployment.get_cpu_seconds().values().sum()];
        let (start, initial_cpu_seconds) = (Instant::now(), get_cpu_seconds());
        let mut round_trips = RoundTrips::default();
        thread::scope(|scope| -> Result<()> {
            let run_client =
                || run_reads(deployment.get_options(), deployment.get_addresses(), load);
            let thread_count = self.threads.map_or(count_cores().div_ceil(2), usize::from);
            for client in (0..thread_count).map(|_| scope.spawn(run_client)).collect::<Vec<_>>() {
                round_trips.merge(&client.join().expect("a client does not panic")?);
            }
            Ok(())
        })?;
        let (seconds, cpu_seconds) = (start.elapsed().as_secs_f64(), get_cpu_seconds());
        let frame_count = round_trips.get_count() as f64;
        let read_count = frame_count * f64::from(self.batch);
        let get_cpu_ns =
            |role: usize| (cpu_seconds[role] - initial_cpu_seconds[role]) * 1e9 / read_count;
        drop(progress);
        let figures = [
            ("reads_per_second", read_count / seconds),
            ("frames_per_second", frame_count / seconds),
            ("bytes_per_second", read_count * read_bytes as f64 / seconds),
            ("round_trip_p50_us", round_trips.get_quantile(0.5) as f64 / 1e3),
            ("round_trip_p99_us", round_trips.get_quantile(0.99) as f64 / 1e3),
            ("client_cpu_ns_per_read", get_cpu_ns(0)),
            ("memory_cpu_ns_per_read", get_cpu_ns(1)),
        ];
        print_figures(&figures, self.json)
    }
}
