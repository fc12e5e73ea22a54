//! The name, the help text and the source of each metric of the workers.

use std::time::Duration;

use farleaf::{LinkStatistics, Metrics};

type Metric<Source, Value> = (&'static str, &'static str, fn(&Source) -> Value);

/// Gauges, as means over the threads.
pub(crate) const WORKER_AVERAGES: [Metric<Metrics, Duration>; 2] = [
    ("frame_round_trip_seconds", "Moving average of the round trip of a frame.", |it| {
        it.round_trip
    }),
    ("frame_pace_seconds", "Moving average of the least time between frames.", |it| it.pace),
];

/// Counters, as sums over the threads.
#[rustfmt::skip]
pub(crate) const WORKER_COUNTS: &[Metric<Metrics, u64>] = &[
    ("worker_cache_hits", "Reads whose leaf the cache named.",
        |it| it.statistics.cache_hits),
    ("worker_cache_misses", "Reads that first read an inner node.",
        |it| it.statistics.cache_misses),
    ("worker_commits", "Commits of tree nodes.",
        |it| it.statistics.commits),
    ("worker_splits", "Nodes created by splits.",
        |it| it.statistics.splits),
    ("worker_merges", "Nodes removed by merges.",
        |it| it.statistics.merges),
    ("worker_delegated_sent", "Operations sent to the holder of a leaf.",
        |it| it.statistics.delegated_sent),
    ("worker_delegated_served", "Operations received from other workers.",
        |it| it.statistics.delegated_served),
    ("worker_delegated_frames", "Frames that those operations waited for here.",
        |it| it.statistics.delegated_frames),
    ("worker_sessions_lost", "Sessions ended by a failure or a new epoch.",
        |it| it.statistics.sessions_lost),
    ("worker_frames", "Frames sent to memory servers.",
        |it| it.traffic.frame_count),
    ("worker_verbs", "Verbs in those frames.",
        |it| it.traffic.verb_count),
    ("worker_sent_bytes", "Bytes sent to memory servers.",
        |it| it.traffic.sent_bytes),
    ("worker_received_bytes", "Bytes received from memory servers.",
        |it| it.traffic.received_bytes),
];

/// Counters of seconds, from microseconds. The rate of each is the mean length of a queue.
#[rustfmt::skip]
pub(crate) const WORKER_TIMES: [Metric<Metrics, u64>; 8] = [
    ("worker_waiting_read_seconds", "Time that reads waited for admission.",
        |it| it.statistics.waiting_read_us),
    ("worker_waiting_write_seconds", "Time that writes waited for admission.",
        |it| it.statistics.waiting_write_us),
    ("worker_running_read_seconds", "Time that reads ran, weighted by size.",
        |it| it.statistics.running_read_us),
    ("worker_running_write_seconds", "Time that writes ran.",
        |it| it.statistics.running_write_us),
    ("worker_delegated_seconds", "Time that operations of other workers waited here.",
        |it| it.statistics.delegated_us),
    ("worker_withheld_write_seconds", "Time that writes waited for the window of their holder.",
        |it| it.statistics.withheld_write_us),
    ("worker_split_wait_seconds", "Time that splits waited for their new nodes.",
        |it| it.statistics.split_wait_us),
    ("worker_split_write_seconds", "Time that splits waited for their writes.",
        |it| it.statistics.split_write_us),
];

/// Counters by memory server, as sums over the threads.
#[rustfmt::skip]
pub(crate) const LINK_COUNTERS: [Metric<LinkStatistics, f64>; 4] = [
    ("link_frames", "Frames that the memory server answered.",
        |it| it.frame_count as f64),
    ("link_bytes", "Bytes of those frames, each in its longer direction.",
        |it| it.byte_count as f64),
    ("link_round_trip_seconds", "Time from sending each of those frames to its reply.",
        |it| it.round_trip_sum.as_secs_f64()),
    ("link_send_wait_seconds", "Time from the first verb of each of those frames to sending it.",
        |it| it.send_wait_sum.as_secs_f64()),
];
