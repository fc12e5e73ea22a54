//! Replicated, lockable nodes on passive memory servers.

pub mod layout;
pub mod table;
