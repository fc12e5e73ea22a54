//! Sums the counters of all threads, and encodes them in the OpenMetrics text format.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use farleaf::admin::{MemberState, Status};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::metrics::{Histogram, OperationCounters, Snapshot};
use crate::scheduler::OperationKind;

const OPERATION_LABELS: [(OperationKind, &str); 4] = [
    (OperationKind::Get, "get"),
    (OperationKind::Write, "write"),
    (OperationKind::Scan, "scan"),
    (OperationKind::DeleteRange, "delete_range"),
];
const ERROR_CODES: [&str; 5] = ["TRYAGAIN", "UNKNOWN", "OOM", "LOST", "ERR"];
const MEMBER_STATE_LABELS: [(MemberState, &str); 6] = [
    (MemberState::Up, "up"),
    (MemberState::Slow, "slow"),
    (MemberState::Draining, "draining"),
    (MemberState::Joining, "joining"),
    (MemberState::Unreachable, "unreachable"),
    (MemberState::Restarted, "restarted"),
];
/// The fields of the worker's statistics that can decrease. The others are counters.
const STATISTICS_GAUGES: [&str; 1] = ["cache_bytes"];

/// Returns the body of `/metrics`. `status` is `None` if the pool did not answer.
pub(crate) fn encode_metrics(snapshots: Vec<Arc<Snapshot>>, status: Option<Arc<Status>>) -> String {
    let mut registry = Registry::with_prefix("farleaf");
    registry.register_collector(Box::new(Scrape { snapshots, status }));
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("a String accepts every write");
    body
}

#[derive(Debug)]
struct Scrape {
    snapshots: Vec<Arc<Snapshot>>,
    status: Option<Arc<Status>>,
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        self.encode_operations(&mut encoder)?;
        self.encode_connections(&mut encoder)?;
        self.encode_workers(&mut encoder)?;
        self.encode_pool(&mut encoder)
    }
}

impl Scrape {
    fn sum_threads(&self, get_value: impl Fn(&Snapshot) -> u64) -> u64 {
        self.snapshots.iter().map(|snapshot| get_value(snapshot)).sum()
    }

    fn iter_operations(&self, kind: OperationKind) -> impl Iterator<Item = &OperationCounters> {
        self.snapshots.iter().map(move |snapshot| &snapshot.counters.operations[kind as usize])
    }

    fn encode_operations(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        let help = "Time from the start of a command to the result of each of its operations.";
        self.encode_histograms(encoder, "operation_seconds", help, 1e6, |counters| {
            &counters.latency_us
        })?;
        let help = "Round trips to memory servers per operation.";
        self.encode_histograms(encoder, "operation_round_trips", help, 1.0, |counters| {
            &counters.round_trips
        })?;

        let help = "Operations that failed, by the code of their error reply.";
        let mut family =
            encoder.encode_descriptor("operation_failures", help, None, MetricType::Counter)?;
        for (kind, operation) in OPERATION_LABELS {
            for code in ERROR_CODES {
                let counts = self
                    .iter_operations(kind)
                    .filter_map(|counters| counters.failure_counts.get(code));
                family
                    .encode_family(&[("operation", operation), ("code", code)])?
                    .encode_counter::<NoLabelSet, u64, u64>(&counts.sum(), None)?;
            }
        }
        Ok(())
    }

    /// Encodes one histogram per operation kind, with its values divided by `divisor`.
    fn encode_histograms(
        &self,
        encoder: &mut DescriptorEncoder<'_>,
        name: &str,
        help: &str,
        divisor: f64,
        get_histogram: impl Fn(&OperationCounters) -> &Histogram,
    ) -> fmt::Result {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
        for (kind, operation) in OPERATION_LABELS {
            let total = self
                .iter_operations(kind)
                .map(&get_histogram)
                .fold(Histogram::default(), Histogram::add_histogram);
            let bounds =
                (0..total.buckets.len() as i32 - 1).map(|index| 2f64.powi(index) / divisor);
            let buckets: Vec<_> = bounds.chain([f64::INFINITY]).zip(total.buckets).collect();
            let (sum, count) = (total.sum as f64 / divisor, total.buckets.iter().sum());
            family
                .encode_family(&[("operation", operation)])?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }

    fn encode_connections(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        let value = self.sum_threads(|snapshot| snapshot.connection_count as u64);
        encode_gauge(encoder, "connections", "Client connections.", value)?;
        let value = self.sum_threads(|snapshot| snapshot.buffered_bytes as u64);
        encode_gauge(
            encoder,
            "buffered_bytes",
            "Memory that is held or reserved for clients.",
            value,
        )?;
        let value = self.sum_threads(|snapshot| snapshot.counters.expired_count);
        encode_counter(encoder, "expired_operations", "Operations refused after a wait.", value)?;
        let value = self.sum_threads(|snapshot| snapshot.counters.eviction_count);
        encode_counter(encoder, "evicted_connections", "Connections closed at a limit.", value)
    }

    fn encode_workers(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        encode_gauge(encoder, "workers", "Worker threads.", self.snapshots.len() as u64)?;
        let value = self.sum_threads(|snapshot| snapshot.is_ready.into());
        encode_gauge(encoder, "ready_workers", "Worker threads that have a lease.", value)?;
        let total_ns = self.sum_threads(|snapshot| snapshot.worker.round_trip.as_nanos() as u64);
        let help = "Moving average of the round trip to the memory servers.";
        encoder
            .encode_descriptor("frame_round_trip_seconds", help, None, MetricType::Gauge)?
            .encode_gauge(&(total_ns as f64 / self.snapshots.len() as f64 / 1e9))?;

        // The serialized fields are the metric names, so a new field needs no change here.
        let (mut fields, mut events) =
            (BTreeMap::<String, u64>::new(), BTreeMap::<&str, u64>::new());
        for Snapshot { worker, .. } in self.snapshots.iter().map(Arc::as_ref) {
            for object in [serde_json::json!(worker.statistics), serde_json::json!(worker.traffic)]
            {
                for (name, value) in object.as_object().into_iter().flatten() {
                    *fields.entry(name.clone()).or_default() += value.as_u64().unwrap_or(0);
                }
            }
            for (name, count) in &worker.event_counts {
                *events.entry(name).or_default() += count;
            }
        }
        for (field, value) in fields {
            let encode =
                if STATISTICS_GAUGES.contains(&&*field) { encode_gauge } else { encode_counter };
            let name = format!("worker_{}", field.replace("_count", "s"));
            encode(encoder, &name, &format!("Sum of {field} over the worker threads."), value)?;
        }
        let help = "Retries, lost leases and recovery steps, by cause.";
        let mut family = encoder.encode_descriptor("events", help, None, MetricType::Counter)?;
        events.into_iter().try_for_each(|(event, count)| {
            family
                .encode_family(&[("event", event)])?
                .encode_counter::<NoLabelSet, u64, u64>(&count, None)
        })
    }

    fn encode_pool(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        let help = "Whether the pool answered. The other pool metrics are absent if not.";
        encode_gauge(encoder, "pool_up", help, self.status.is_some().into())?;
        let Some(status) = &self.status else { return Ok(()) };
        encode_member_states(encoder, status)?;
        [
            ("pool_epoch", "Number of the configuration.", status.epoch),
            ("pool_memory_servers", "Members of the pool.", status.memory_servers.len() as u64),
            ("pool_live_leases", "Live leases of all compute servers.", status.live_leases),
            ("pool_degraded_shards", "Shards with fewer than two copies.", status.degraded_shards),
            ("pool_lost_shards", "Shards without a copy.", status.lost_shards),
            ("pool_lost_ranges", "Key ranges whose loss is not accepted.", status.lost_ranges),
            (
                "pool_slow_servers",
                "Memory servers that are slow.",
                status.slow_servers.len() as u64,
            ),
            ("pool_stopped", "Whether the pool needs an operator.", status.is_stopped.into()),
            ("pool_used_bytes", "Allocated nodes, counting both copies.", status.used_bytes),
            ("pool_capacity_bytes", "Limit of pool_used_bytes.", status.capacity_bytes),
            (
                "pool_has_reserve",
                "Whether any member can be re-replicated.",
                status.has_reserve.into(),
            ),
        ]
        .into_iter()
        .try_for_each(|(name, help, value)| encode_gauge(encoder, name, help, value))
    }
}

fn encode_member_states(encoder: &mut DescriptorEncoder<'_>, status: &Status) -> fmt::Result {
    let help = "1 for the state that a memory server is in, and 0 for the others.";
    let mut family =
        encoder.encode_descriptor("pool_member_state", help, None, MetricType::Gauge)?;
    let members = status.memory_servers.iter().map(|member| (&member.address, Some(member.state)));
    for (address, current) in members.chain(status.evicted_servers.iter().map(|it| (it, None))) {
        // The encoder does not escape label values.
        let address = address.replace(|it: char| matches!(it, '"' | '\\') || it.is_control(), "_");
        let states = MEMBER_STATE_LABELS.iter().map(|&(state, label)| (Some(state), label));
        for (state, label) in states.chain([(None, "evicted")]) {
            family
                .encode_family(&[("address", address.as_str()), ("state", label)])?
                .encode_gauge(&i64::from(state == current))?;
        }
    }
    Ok(())
}

fn encode_gauge(
    encoder: &mut DescriptorEncoder<'_>,
    name: &str,
    help: &str,
    value: u64,
) -> fmt::Result {
    encoder
        .encode_descriptor(name, help, None, MetricType::Gauge)?
        .encode_gauge(&value.cast_signed())
}

fn encode_counter(
    encoder: &mut DescriptorEncoder<'_>,
    name: &str,
    help: &str,
    value: u64,
) -> fmt::Result {
    let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
    metric.encode_counter::<NoLabelSet, u64, u64>(&value, None)
}
