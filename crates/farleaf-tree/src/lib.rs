//! The B+tree of Farleaf, without I/O.

mod entries;
mod options;
mod request;

pub use entries::Entries;
pub use options::{EngineOptions, WriteMode};
pub use request::*;
