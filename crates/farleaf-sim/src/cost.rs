//! The cost of a period of a workload, and its table.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use farleaf_bench::simulation::{CommandSummary, SecondSummary, SimulatedFleet};
use farleaf_fabric::{Fabric, Purpose, PurposeTraffic};

/// Sums over the workers of a fleet.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    /// Requests that have succeeded.
    pub operation_count: u64,
    /// Request frames.
    pub frame_count: u64,
    /// Verbs and bytes, in both directions.
    pub traffic: BTreeMap<Purpose, PurposeTraffic>,
    /// The fields of `Statistics`, such as `commits`.
    pub statistics: BTreeMap<String, u64>,
    /// The counts of `Fabric::count_event`.
    pub events: BTreeMap<String, u64>,
}

impl Counters {
    pub(crate) fn collect<'a>(
        fleet: &SimulatedFleet,
        fabrics: impl Iterator<Item = &'a Fabric>,
    ) -> Self {
        let mut sums = Self { operation_count: fleet.count_completions(), ..Self::default() };
        for (fabric, statistics) in fabrics.zip(fleet.list_statistics()) {
            sums.frame_count += fabric.get_traffic().frame_count;
            for (purpose, traffic) in fabric.get_traffic_by_purpose() {
                let sum = sums.traffic.entry(purpose).or_default();
                sum.verb_count += traffic.verb_count;
                sum.wire_bytes += traffic.wire_bytes;
            }
            for (name, count) in fabric.get_event_counts() {
                *sums.events.entry(name.to_owned()).or_default() += count;
            }
            let fields: BTreeMap<String, u64> = serde_json::to_value(statistics)
                .and_then(serde_json::from_value)
                .expect("every field of Statistics is a count");
            for (name, count) in fields {
                *sums.statistics.entry(name).or_default() += count;
            }
        }
        sums
    }

    pub(crate) fn subtract_baseline(mut self, baseline: &Self) -> Self {
        self.operation_count -= baseline.operation_count;
        self.frame_count -= baseline.frame_count;
        for (purpose, traffic) in &mut self.traffic {
            traffic.verb_count -= baseline.traffic[purpose].verb_count;
            traffic.wire_bytes -= baseline.traffic[purpose].wire_bytes;
        }
        for (counts, initial_counts) in
            [(&mut self.statistics, &baseline.statistics), (&mut self.events, &baseline.events)]
        {
            for (name, count) in counts {
                *count = count.saturating_sub(initial_counts.get(name).copied().unwrap_or(0));
            }
        }
        self
    }
}

/// The result of the timed period of one step.
#[derive(Clone, Debug)]
pub struct StepCost {
    /// The virtual time of the period.
    pub duration: Duration,
    /// The increase of the counters within the period.
    pub counters: Counters,
    /// The latencies of the operations that ended in the period or after it.
    pub summary: CommandSummary,
}

impl StepCost {
    /// Returns the operations that succeeded per virtual second.
    pub fn get_throughput(&self) -> f64 {
        self.counters.operation_count as f64 / self.duration.as_secs_f64()
    }

    /// Returns the frames of all workers per virtual second.
    pub fn get_frame_rate(&self) -> f64 {
        self.counters.frame_count as f64 / self.duration.as_secs_f64()
    }

    /// Returns the wire bytes per operation of `purposes` together.
    pub fn get_wire_bytes(&self, purposes: &[Purpose]) -> f64 {
        self.sum_traffic(purposes, |traffic| traffic.wire_bytes)
    }

    fn sum_traffic(&self, purposes: &[Purpose], get_field: fn(&PurposeTraffic) -> u64) -> f64 {
        let fields = purposes.iter().map(|purpose| get_field(&self.counters.traffic[purpose]));
        self.divide_by_operations(fields.sum())
    }

    fn divide_by_operations(&self, count: u64) -> f64 {
        count as f64 / self.counters.operation_count.max(1) as f64
    }
}

impl fmt::Display for StepCost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CommandSummary { failed_count, late_write_count, unjudged_count, .. } = self.summary;
        let (throughput, frame_rate) = (self.get_throughput(), self.get_frame_rate());
        writeln!(formatter, "Completed {throughput:.0} ops/s with {frame_rate:.0} frames/s")?;
        writeln!(
            formatter,
            "Failed attempts {failed_count}, late writes {late_write_count}, unjudged answers \
             {unjudged_count}"
        )?;

        writeln!(formatter, "\nPurpose        Bytes/op  Verbs/op")?;
        let rows = Purpose::ALL.chunks(1).map(|purposes| (purposes[0].to_string(), purposes));
        for (name, purposes) in rows.chain([("total".to_owned(), &Purpose::ALL[..])]) {
            let verbs = self.sum_traffic(purposes, |traffic| traffic.verb_count);
            writeln!(formatter, "{name:14}{:9.1}{verbs:10.4}", self.get_wire_bytes(purposes))?;
        }

        writeln!(
            formatter,
            "\nType        Count   p50 ms   p99 ms p99.9 ms   max ms  Round trips"
        )?;
        for (name, summary) in &self.summary.operations {
            write!(formatter, "{name:8}{:9}", summary.count)?;
            for latency in summary.latencies {
                write!(formatter, "{:9.2}", latency.as_secs_f64() * 1e3)?;
            }
            writeln!(formatter, "{:13.3}", summary.round_trips)?;
        }

        if self.summary.timeline.len() > 2 {
            writeln!(formatter, "\nSecond      Count   p99 ms   max ms")?;
            for (index, SecondSummary { count, p99, max_latency }) in
                self.summary.timeline.iter().enumerate()
            {
                let [p99_ms, max_ms] = [p99, max_latency].map(Duration::as_millis);
                writeln!(formatter, "{index:<8}{count:9}{p99_ms:9}{max_ms:9}")?;
            }
        }
        formatter.write_str(&self.summary.trace)?;

        for (title, counts) in
            [("Statistic", &self.counters.statistics), ("Event", &self.counters.events)]
        {
            writeln!(formatter, "\n{title:34}    Count    Per op")?;
            for (name, &count) in counts.iter().filter(|(_, count)| **count > 0) {
                writeln!(
                    formatter,
                    "{name:32}{count:11}{:10.5}",
                    self.divide_by_operations(count)
                )?;
            }
        }
        Ok(())
    }
}
