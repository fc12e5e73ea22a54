//! Tests of the RESP server over loopback TCP, on a pool inside the test process.

mod abandonment;
mod commands;
mod limits;
mod memory;
mod once;
mod operation;
mod pipelines;
mod sessions;
mod shutdown;
mod snapshots;
mod stock_clients;
mod support;
mod tls;
mod transactions;
mod users;
