//! A black-box check of Farleaf's guarantees.
//!
//! The crate depends on no other crate of the workspace. It uses the `farleaf` binary, RESP and the
//! documented dump format only, so a wrong assumption in the system is not repeated in its check.
//! One process records a whole history, so all of its times come from one monotonic clock.

pub mod check;
mod connection;
pub mod encoding;
pub mod history;
pub mod local;
pub mod read_back;
pub mod workload;
