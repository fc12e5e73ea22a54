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
//! | [`ParcelLoad`] | An open loop of millions of requests, without a history |
//! | [`run_seed`] | A random shape and random faults |
//! | [`Campaign`] | Many seeds on many threads |
//!
//! A broken promise is a panic, as is any failed assertion in the production code.

mod campaign;
mod cluster;
mod fault;
mod health;
mod load;
mod network;
mod parcels;
mod plan;
pub mod requests;
mod run;
mod scale;
mod workload;

pub use campaign::{Campaign, Failure, Summary};
pub use cluster::{Cluster, ClusterOptions, OutcomeCounts};
pub use health::LOCK_RECOVERY_TIME;
pub use load::Load;
pub use network::{
    Crash, Cut, Direction, HostId, LinkSpeed, LockWord, Network, NetworkOptions, ServerId,
};
pub use parcels::{ParcelCounts, ParcelLoad, ParcelShape};
pub use run::{RunReport, run_seed};
pub use scale::{PhaseCost, run_at_scale};
pub use workload::{KeyOrder, Workload, WorkloadShape};
