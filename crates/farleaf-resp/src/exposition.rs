//! Sums the counters of all threads, and encodes them in the OpenMetrics text format.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use farleaf::Metrics;
use farleaf::admin::{LossEffect, MemberState, Status};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::metrics::{Histogram, OperationCounters, Snapshot};
use crate::scheduler::OperationKind;
use crate::worker_metrics::{LINK_COUNTERS, WORKER_AVERAGES, WORKER_COUNTS, WORKER_TIMES};

const ERROR_CODES: [&str; 5] = ["TRYAGAIN", "UNKNOWN", "OOM", "LOST", "ERR"];
const MEMBER_STATE_LABELS: [(MemberState, &str); 6] = [
    (MemberState::Up, "up"),
    (MemberState::Slow, "slow"),
    (MemberState::Draining, "draining"),
    (MemberState::Joining, "joining"),
    (MemberState::Unreachable, "unreachable"),
    (MemberState::Restarted, "restarted"),
];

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
        self.encode_links(&mut encoder)?;
        self.encode_pool(&mut encoder)
    }
}

impl Scrape {
    fn sum_threads(&self, get_value: impl Fn(&Snapshot) -> u64) -> u64 {
        self.snapshots.iter().map(|snapshot| get_value(snapshot)).sum()
    }

    fn iter_workers(&self) -> impl Iterator<Item = &Metrics> {
        self.snapshots.iter().map(|snapshot| &snapshot.worker)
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
        for kind in OperationKind::ALL {
            for code in ERROR_CODES {
                let counts = self
                    .iter_operations(kind)
                    .filter_map(|counters| counters.failure_counts.get(code));
                family
                    .encode_family(&[("operation", kind.get_name()), ("code", code)])?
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
        for kind in OperationKind::ALL {
            let total = self
                .iter_operations(kind)
                .map(&get_histogram)
                .fold(Histogram::default(), Histogram::add_histogram);
            let bounds =
                (0..total.buckets.len() as i32 - 1).map(|index| 2f64.powi(index) / divisor);
            let buckets: Vec<_> = bounds.chain([f64::INFINITY]).zip(total.buckets).collect();
            let (sum, count) = (total.sum as f64 / divisor, total.buckets.iter().sum());
            family
                .encode_family(&[("operation", kind.get_name())])?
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
        let thread_count = self.snapshots.len() as f64;
        for (name, help, get_value) in WORKER_AVERAGES {
            let sum: Duration = self.iter_workers().map(get_value).sum();
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            metric.encode_gauge(&(sum.as_secs_f64() / thread_count))?;
        }
        let value = self.sum_threads(|snapshot| snapshot.worker.statistics.cache_bytes);
        encode_gauge(encoder, "worker_cache_bytes", "Size of the caches of inner nodes.", value)?;
        for &(name, help, get_value) in WORKER_COUNTS {
            encode_counter(encoder, name, help, self.iter_workers().map(get_value).sum())?;
        }
        for (name, help, get_us) in WORKER_TIMES {
            let seconds = self.iter_workers().map(get_us).sum::<u64>() as f64 / 1e6;
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            metric.encode_counter::<NoLabelSet, f64, u64>(&seconds, None)?;
        }
        let mut events = BTreeMap::<&str, u64>::new();
        for (name, count) in self.iter_workers().flat_map(|worker| &worker.event_counts) {
            *events.entry(name).or_default() += count;
        }
        let help = "Retries, lost leases and recovery steps, by cause.";
        let mut family = encoder.encode_descriptor("events", help, None, MetricType::Counter)?;
        events.into_iter().try_for_each(|(event, count)| {
            family
                .encode_family(&[("event", event)])?
                .encode_counter::<NoLabelSet, u64, u64>(&count, None)
        })
    }

    fn encode_links(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        for (name, help, get_value) in LINK_COUNTERS {
            let mut sums = BTreeMap::<String, f64>::new();
            for (address, link) in self.iter_workers().flat_map(|worker| &worker.links) {
                *sums.entry(sanitize_label(address)).or_default() += get_value(link);
            }
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (address, sum) in sums {
                family
                    .encode_family(&[("address", address.as_str())])?
                    .encode_counter::<NoLabelSet, f64, u64>(&sum, None)?;
            }
        }
        Ok(())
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
                "Whether any member, or any zone, can be re-replicated.",
                status.has_reserve.into(),
            ),
            (
                "pool_critical_zones",
                "Zones whose loss would stop reads or writes.",
                status.zones.iter().filter(|it| it.if_lost != LossEffect::Tolerated).count() as u64,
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
        let address = sanitize_label(address);
        let states = MEMBER_STATE_LABELS.iter().map(|&(state, label)| (Some(state), label));
        for (state, label) in states.chain([(None, "evicted")]) {
            family
                .encode_family(&[("address", address.as_str()), ("state", label)])?
                .encode_gauge(&i64::from(state == current))?;
        }
    }
    Ok(())
}

/// The encoder does not escape label values.
fn sanitize_label(value: &str) -> String {
    value.replace(|it: char| matches!(it, '"' | '\\') || it.is_control(), "_")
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
