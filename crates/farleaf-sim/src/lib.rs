//! Deterministic simulator for Farleaf.
//!
//! The production code of the pool, the tree and the memory server runs on one thread, in virtual
//! time, on a [`Network`] whose every choice comes from one seed.

mod network;
mod workload;

pub use network::{Crash, Cut, Direction, HostId, Network, NetworkOptions, ServerId};
pub use workload::{KeyOrder, Workload, WorkloadShape};
