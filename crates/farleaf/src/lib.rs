//! The client library of Farleaf, a replicated B+tree on passive memory servers.

pub mod keys;
mod options;
pub mod transport;

pub use farleaf_tree::{
    Bytes, Cause, Completion, Condition, Entries, Error, KeyRange, MAX_KEY_BYTES, MAX_VALUE_BYTES,
    Request, Response, Write, WriteMode,
};
pub use options::{MEMORY_VARIABLE, Options, OptionsError, TOKEN_VARIABLE};
