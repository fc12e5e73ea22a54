//! Deterministic simulator for Farleaf.
//!
//! The production code of the pool, the tree and the memory server runs on one thread, in virtual
//! time, with every choice drawn from one seed. Each layer is usable by itself:
//!
//! | Layer | Adds |
//! | --- | --- |
//! | [`Network`] | Hosts, memory servers, faults, and a check of fencing on every verb |
//! | [`Cluster`] | A formatted pool, workers, and checks of their history and of the pool |
//! | [`Load`] | Random requests |
//! | [`WorkloadRunner`] | The open loop and the answer checks of `farleaf bench`, with the cost of each step |
//! | [`run_benchmark`] | The reference networks |
//! | [`run_seed`] | A random shape and random faults |
//! | [`Campaign`] | Many seeds on many threads |
//!
//! A broken promise is a panic, as is any failed assertion in the production code.

mod allocation;
mod benchmark;
mod campaign;
mod cluster;
mod cost;
mod fault;
mod health;
mod load;
mod network;
mod noise;
mod plan;
pub mod requests;
mod required_event;
mod run;
mod runner;
mod scale;
mod starvation;
mod workload;
mod zones;

pub use allocation::take_largest_allocation_bytes;
pub use benchmark::{
    BenchmarkOptions, BenchmarkReport, NetworkProfile, ServerFault, run_benchmark,
};
pub use campaign::{Campaign, Failure, Summary};
pub use cluster::{Cluster, ClusterOptions, OutcomeCounts};
pub use cost::{Counters, StepCost};
pub use farleaf_bench::simulation::{CommandSummary, FleetOptions};
pub use health::LOCK_RECOVERY_TIME;
pub use load::Load;
pub use network::{
    Crash, Cut, Direction, DiskOptions, HostId, Image, LinkSpeed, LinkVariation, LockWord, Network,
    NetworkOptions, ServerId, Slowdown, Stalls,
};
pub use plan::Plan;
pub use required_event::RequiredEvent;
pub use run::{RunReport, has_slow_disks, run_seed};
pub use runner::WorkloadRunner;
pub use scale::{PhaseCost, run_at_scale};
pub use workload::atomic::AtomicShape;
pub use workload::{KeyOrder, Workload, WorkloadShape};

/// It is here so that the tests get it too (journal/simulated-costs.md).
#[global_allocator]
static ALLOCATOR: allocation::MeasuringAllocator = allocation::MeasuringAllocator;
