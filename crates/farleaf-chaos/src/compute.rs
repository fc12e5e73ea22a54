//! The compute server process: an open-loop load generator that reports its history.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use farleaf::{ConnectError, Options, Worker};

use crate::protocol::{Assignment, Batch, Reply, read_message, write_message};
use crate::workload::{Class, Generator, Operation, SeededBug};

/// A read or a write that is due while this many of its kind are pending is skipped. The counts are
/// separate so that stalled writes do not hide whether reads work.
const MAX_PENDING_OPERATIONS: usize = 8192;
/// Operations that are overdue by more than this are skipped, so no burst follows a stall.
const MAX_BACKLOG: Duration = Duration::from_millis(20);
const POLL_TIMEOUT: Duration = Duration::from_micros(500);
/// With [`SeededBug::LoseWrites`], one in this many tail inserts is lost.
const LOST_WRITE_INTERVAL: u64 = 500;

/// Runs one compute server of `farleaf chaos`, as its parent describes on standard input.
pub fn run_compute_server() -> Result<()> {
    let assignment: Assignment =
        read_message(&mut io::stdin())?.context("standard input holds no assignment")?;
    let input_reader = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    // `Stdout` would split each message at its line feeds.
    let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let options = assignment.configure_options(Options::new(&assignment.memory_servers));
    let mut worker = connect_worker(&options)?;
    let mut generator = Generator::new(assignment.seed, assignment.stream, assignment.total_rate);
    let period = Duration::from_secs_f64(1.0 / assignment.own_rate);
    let mut due_at = Duration::ZERO;
    let mut pending = HashMap::new();
    let mut pending_counts = [0; 2];
    let get_count_index = |operation: &Operation| usize::from(operation.get_class() == Class::Read);
    let mut next_tag = 0;
    let mut batch = Batch::default();
    loop {
        let is_stopping = input_reader.is_finished();
        batch.time = assignment.clock.get_time();
        due_at = due_at.max(batch.time.saturating_sub(MAX_BACKLOG));
        while due_at <= batch.time {
            due_at += period;
            let operation = generator.draw_operation(batch.time);
            let pending_count = &mut pending_counts[get_count_index(&operation)];
            if !is_stopping && *pending_count < MAX_PENDING_OPERATIONS {
                *pending_count += 1;
                batch.started.push(operation);
            }
        }
        if !(batch.started.is_empty() && batch.finished.is_empty()) {
            write_message(&mut output, &batch)?;
            batch.finished.clear();
        }
        if is_stopping && pending.is_empty() {
            worker.close();
            return Ok(());
        }
        for operation in batch.started.drain(..) {
            let is_lost = assignment.seeded_bug == Some(SeededBug::LoseWrites)
                && operation.get_class() == Class::TailInsert
                && next_tag % LOST_WRITE_INTERVAL == 0;
            if is_lost {
                let reply = Reply::Written { applied: true, existed: false, previous: None };
                batch.finished.push((next_tag, reply));
                pending_counts[get_count_index(&operation)] -= 1;
            } else {
                worker.submit(next_tag, operation.to_faulty_request(assignment.seeded_bug));
                pending.insert(next_tag, operation);
            }
            next_tag += 1;
        }
        worker.poll(Some(POLL_TIMEOUT))?;
        while let Some(completion) = worker.pop_completion() {
            let operation = pending.remove(&completion.tag).context("a request completed twice")?;
            pending_counts[get_count_index(&operation)] -= 1;
            let reply = Reply::from_result(completion.result);
            if let Reply::Value(Some(value)) = &reply {
                generator.observe_value(operation.key, value);
            }
            batch.finished.push((completion.tag, reply));
        }
    }
}

/// Joins the pool, which may still be recovering from the fault that killed the previous process.
fn connect_worker(options: &Options) -> Result<Worker, ConnectError> {
    loop {
        match Worker::connect(options) {
            Err(ConnectError::Timeout { reason, .. }) => tracing::warn!(reason, "still joining"),
            result => return result,
        }
    }
}
