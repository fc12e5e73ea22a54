//! What the mean request of a step waited for. By Little's law, the mean length of a queue over a
//! period gives the time that all requests spent in it.

use std::fmt;

use serde::Serialize;

use crate::pace::Step;
use crate::record::Record;
use crate::scenario::Kind;
use crate::trace::{Figure, TraceRecord};

/// Means over the timed period, in milliseconds.
#[derive(Clone, Debug, Serialize)]
pub(super) struct WaitReport {
    read_admission_ms: f64,
    write_admission_ms: f64,
    holder_window_ms: f64,
    holder_queue_ms: f64,
    frame_send_wait_ms: f64,
    frame_round_trip_ms: f64,
}

impl WaitReport {
    /// Returns `None` unless the timed period has a whole second of generators that are workers.
    pub(super) fn new(step: &Step, record: &Record) -> Option<Self> {
        let seconds =
            step.warmup.as_secs_f64().ceil() as usize..step.get_length().as_secs() as usize;
        let timeline = record.timeline.get(seconds)?;
        let mut total = TraceRecord::default();
        timeline.iter().for_each(|second| total.merge(second.trace.clone()));
        let [frame_count, send_wait_us, round_trip_us] = total.get_frame_totals();
        let get_count = |kind| record.get_kind(kind).latency_us.get_count();
        let read_count = get_count(Kind::Lookup) + get_count(Kind::Scan);
        let write_count = record.count_operations() - read_count;
        let get_wait_ms = |figure, request_count: u64| {
            let mean_length = total.get_total(figure) as f64 / timeline.len() as f64;
            mean_length * step.duration.as_secs_f64() * 1e3 / request_count.max(1) as f64
        };
        (frame_count > 0).then(|| Self {
            read_admission_ms: get_wait_ms(Figure::WaitingReads, read_count),
            write_admission_ms: get_wait_ms(Figure::WaitingWrites, write_count),
            holder_window_ms: get_wait_ms(Figure::WithheldWrites, write_count),
            holder_queue_ms: get_wait_ms(Figure::HolderQueue, write_count),
            frame_send_wait_ms: send_wait_us as f64 / frame_count as f64 / 1e3,
            frame_round_trip_ms: round_trip_us as f64 / frame_count as f64 / 1e3,
        })
    }
}

impl fmt::Display for WaitReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "read: {:.1} ms for admission; write: {:.1} for admission, {:.1} for its holder's window, \
             {:.1} at its holder; frame: {:.1} to leave, {:.1} for its reply",
            self.read_admission_ms,
            self.write_admission_ms,
            self.holder_window_ms,
            self.holder_queue_ms,
            self.frame_send_wait_ms,
            self.frame_round_trip_ms,
        )
    }
}
