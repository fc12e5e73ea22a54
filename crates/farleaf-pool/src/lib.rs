//! Replicated, lockable nodes on passive memory servers.

pub mod cluster;
pub mod layout;
pub mod table;
