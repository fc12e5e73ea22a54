//! Verbs, wire format, clock and tasks of Farleaf, without I/O.
//!
//! Protocol code sees the world through one [`Fabric`] per thread. A *driver*, which is either the
//! TCP event loop or the simulator, sets the time and moves the frames of each [`Link`].

mod buffers;
pub mod control;
mod fabric;
pub mod handshake;
mod link;
mod peak;
mod prefetch;
mod round;
mod spin;
mod tasks;
mod ticket;
mod time;
pub mod wire;

pub use control::{Epoch, Incarnation, LeaseId};
pub use fabric::{Fabric, SeededBug, Traffic};
pub use handshake::Token;
pub use link::{Link, LinkError};
pub use prefetch::prefetch;
pub use spin::SpinPolicy;
pub use tasks::{Notify, Spawner, TaskSet};
pub use ticket::{ReplyData, Ticket};
pub use time::{Sleep, Timestamp};
pub use wire::{Address, Region};

/// Experiment.
#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static V: std::sync::OnceLock<u64> = std::sync::OnceLock::new(); *V.get_or_init(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())) }} }
