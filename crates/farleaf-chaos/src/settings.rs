//! The options of `farleaf chaos`.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use clap::{Args, ValueEnum};
use farleaf_bench::units::{parse_capacity, parse_count, parse_duration};

use crate::clock::Clock;
use crate::faults::{FaultKind, Schedule, Topology};
use crate::protocol::Assignment;
use crate::workload::SeededBug;

const DEFAULT_RATE_PER_CORE: usize = 10_000;
const MAX_DEFAULT_RATE: usize = 150_000;

/// The size of a run and its faults.
#[derive(Clone, Debug, Args)]
pub struct Settings {
    /// No fault starts after this time
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Determines the faults and the operations, but not their timing [default: random]
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// Operations per second, in total [default: 10000 per core, at most 150000]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    pub rate: Option<u64>,
    /// The number of memory servers, at least 4
    #[arg(long, value_name = "N", default_value = "5")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::from(4..))]
    pub memory_servers: usize,
    /// Spread all servers over this many zones, which adds the faults of a whole zone [default: none, or
    /// 3 if --faults has such a fault]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::from(3..=64))]
    pub zones: Option<usize>,
    /// The number of compute servers, at least 2
    #[arg(long, value_name = "N", default_value = "6")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::from(2..))]
    pub compute_servers: usize,
    /// The node space of each memory server
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_capacity)]
    pub capacity: u64,
    /// The kinds of fault, separated by commas [default: all]
    #[arg(long, value_name = "KINDS", value_delimiter = ',', ignore_case = true)]
    pub faults: Vec<FaultKind>,
    /// The time between the recovery from one fault and the next fault, at least 500ms
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_duration)]
    pub fault_gap: Duration,
    /// A lock that stays longer after a compute fault, or a longer write at a survivor, is a violation
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    pub lock_bound: Duration,
    /// A longer read or write at a survivor of a zone fault is a violation
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = parse_duration)]
    pub zone_bound: Duration,
    /// The SVG file for the timeline of throughput, p99 latency and faults
    #[arg(long, value_name = "FILE", default_value = "chaos.svg")]
    pub timeline: PathBuf,
    /// Split nodes above N entries, for a deep tree with frequent splits and merges
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::from(4..))]
    pub max_node_entries: Option<usize>,
    /// Delete expired keys one by one instead of with range deletes
    #[arg(long)]
    pub single_deletes: bool,
    /// Make the memory servers tear reads on purpose, which slows them
    #[arg(long)]
    pub torn_reads: bool,
    /// Break a promise on purpose, to show that the checks report it
    #[arg(long, value_name = "BUG", ignore_case = true)]
    pub seeded_bug: Option<SeededBug>,
}

impl Settings {
    /// Returns the number of zones, which is 0 for a pool without zones.
    pub fn get_zone_count(&self) -> usize {
        self.zones.unwrap_or(if self.faults.iter().any(|kind| kind.is_zone_fault()) {
            3
        } else {
            0
        })
    }

    pub(crate) fn create_schedule(&self, seed: u64) -> Schedule {
        let (compute_count, memory_count) = (self.compute_servers, self.memory_servers);
        let topology = Topology { compute_count, memory_count, zone_count: self.get_zone_count() };
        let kinds = if self.faults.is_empty() { FaultKind::value_variants() } else { &self.faults };
        let kinds = kinds.iter().filter(|kind| topology.zone_count > 0 || !kind.is_zone_fault());
        Schedule::new(seed, kinds.copied().collect(), topology)
    }

    /// Returns what the assignments of all compute servers have in common.
    pub(crate) fn create_assignment(&self, seed: u64, clock: Clock) -> Assignment {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let default_rate = MAX_DEFAULT_RATE.min(DEFAULT_RATE_PER_CORE * core_count);
        let total_rate = self.rate.map_or(default_rate as f64, |rate| rate as f64);
        Assignment {
            memory_servers: Vec::new(),
            clock,
            seed,
            stream: 0,
            total_rate,
            own_rate: total_rate / self.compute_servers as f64,
            max_node_entries: self.max_node_entries,
            seeded_bug: self.seeded_bug,
        }
    }
}
