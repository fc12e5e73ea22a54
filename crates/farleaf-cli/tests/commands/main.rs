//! Tests of the `farleaf` executable, with one process per node on loopback.

mod abandonment;
mod backups;
mod bench;
mod bottlenecks;
mod chaos;
mod data;
mod floods;
mod launchers;
mod losses;
mod maintenance;
mod outcomes;
mod overload;
mod refusals;
mod restarts;
mod sandbox;
mod security;
mod support;
mod survival;
mod timeouts;
mod zones;
