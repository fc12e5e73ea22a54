//! The passive memory server of Farleaf, which stands in for an RDMA network card.
//!
//! [`Memory`] and [`Connection`] are the core, which does no I/O and reads no clock. The simulator
//! drives the same core one step at a time, with an [`Execution`].

mod connection;
mod execution;
mod leases;
mod memory;
mod words;

pub use connection::{Connection, Request};
pub use execution::{Execution, Step};
pub use memory::{Memory, MemoryOptions};
