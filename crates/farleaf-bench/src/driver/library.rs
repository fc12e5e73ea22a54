//! The thread-per-core API: the generator's own thread is the worker.

use std::time::{Duration, Instant};

use anyhow::Result;
use farleaf::{Completion, ConnectError, Metrics, Options, Request, Worker};

use super::{Driver, EVENT_PREFIX, PURPOSE_PREFIXES};
use crate::counters::Counters;

/// Hundreds of processes may start together on a few cores.
const JOIN_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) fn connect_worker(options: &Options) -> Result<Worker> {
    let deadline = Instant::now() + JOIN_TIMEOUT;
    loop {
        match Worker::connect(options) {
            Err(ConnectError::Timeout { .. }) if Instant::now() < deadline => {}
            result => return Ok(result?),
        }
    }
}

pub(super) fn list_counters(metrics: &Metrics) -> Counters {
    let convert = |fields: serde_json::Result<_>| -> Counters {
        fields.and_then(serde_json::from_value).expect("every field is a count")
    };
    let mut counters = convert(serde_json::to_value(metrics.statistics));
    counters.append(&mut convert(serde_json::to_value(metrics.traffic)));
    let events = metrics.event_counts.iter();
    counters.extend(events.map(|(name, count)| (format!("{EVENT_PREFIX}{name}"), *count)));
    for (purpose, traffic) in &metrics.traffic_by_purpose {
        let names = PURPOSE_PREFIXES.map(|prefix| format!("{prefix}{purpose}"));
        counters.extend(names.into_iter().zip([traffic.wire_bytes, traffic.verb_count]));
    }
    counters
}

impl Driver for Worker {
    fn submit(&mut self, tag: u64, request: Request) {
        Worker::submit(self, tag, request);
    }

    fn poll(&mut self, timeout: Duration) -> Result<()> {
        Ok(Worker::poll(self, Some(timeout))?)
    }

    fn pop_completion(&mut self) -> Option<Completion> {
        Worker::pop_completion(self)
    }

    fn pop_completions(&mut self, completions: &mut Vec<Completion>) {
        Worker::pop_completions(self, completions);
    }

    fn get_counters(&self) -> Counters {
        list_counters(&Worker::get_metrics(self))
    }

    fn get_metrics(&self) -> Option<Metrics> {
        Some(Worker::get_metrics(self))
    }

    fn close(self: Box<Self>) {
        Worker::close(*self);
    }
}
