//! Tests of the `farleaf` executable, with one process per node on loopback.

mod chaos;
mod data;
mod launchers;
mod maintenance;
mod refusals;
mod support;
