//! Tests of the memory server through its public API.

mod barriers;
mod control_calls;
mod frame_parser;
mod handshakes;
mod images;
mod redo;
mod snapshots;
mod steps;
mod support;
mod tcp;
mod verbs;
