//! Tests of the RESP server over loopback TCP, on a pool inside the test process.

mod commands;
mod limits;
mod operation;
mod pipelines;
mod sessions;
mod stock_clients;
mod support;
