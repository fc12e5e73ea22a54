//! What waits for what in each second of a step: the queues of every generator, and the delay of every link.

use std::collections::BTreeMap;
use std::fmt;

use farleaf::{LinkStatistics, Metrics};
use serde::{Deserialize, Serialize};

use crate::counters::{Counters, add_counters, join_counts, subtract_counters};
use crate::units::format_count;

/// The last second of a step can be empty.
const MIN_SECONDS: f64 = 1e-3;

/// The totals of one generator at one moment.
pub(crate) struct Sample {
    /// In seconds of the step.
    pub(crate) time: f64,
    pub(crate) cpu_seconds: f64,
    /// How long the oldest operation that the generator has not started has been due, in seconds.
    pub(crate) lag: f64,
    pub(crate) metrics: Metrics,
}

impl Sample {
    fn list_events(&self) -> Counters {
        self.metrics.event_counts.iter().map(|(&name, &count)| (name.to_owned(), count)).collect()
    }

    fn list_wire_bytes(&self) -> Counters {
        let traffic = self.metrics.traffic_by_purpose.iter();
        traffic.map(|(purpose, traffic)| (purpose.to_string(), traffic.wire_bytes)).collect()
    }
}

/// A figure of one generator in one second. docs/tools/bench.md defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Figure {
    CpuPercent,
    LagMs,
    WaitingReads,
    WaitingWrites,
    WithheldWrites,
    RunningReads,
    RunningWrites,
    Served,
    HolderQueue,
    Commits,
    PaceUs,
    SlowestLinkMs,
    SplitWaitMs,
    SplitWriteMs,
}

impl Figure {
    fn get_name(self) -> String {
        serde_json::json!(self).as_str().unwrap_or_default().to_owned()
    }
}

/// The traffic of all generators to one memory server in one second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct LinkRecord {
    frame_count: u64,
    byte_count: u64,
    /// Sums over the frames.
    round_trip_us: u64,
    send_wait_us: u64,
    /// The sum over the generators, at the end of the second.
    #[serde(default)]
    window_bytes: u64,
}

impl LinkRecord {
    fn new(end: &LinkStatistics, start: &LinkStatistics) -> Self {
        Self {
            frame_count: end.frame_count - start.frame_count,
            byte_count: end.byte_count - start.byte_count,
            round_trip_us: (end.round_trip_sum - start.round_trip_sum).as_micros() as u64,
            send_wait_us: (end.send_wait_sum - start.send_wait_sum).as_micros() as u64,
            window_bytes: end.window_bytes,
        }
    }

    fn merge(&mut self, other: Self) {
        self.frame_count += other.frame_count;
        self.byte_count += other.byte_count;
        self.round_trip_us += other.round_trip_us;
        self.send_wait_us += other.send_wait_us;
        self.window_bytes += other.window_bytes;
    }
}

/// One second of the generators that are workers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TraceRecord {
    /// The values, each with the index of its generator.
    figures: BTreeMap<Figure, Vec<(u64, u64)>>,
    /// By address.
    links: BTreeMap<String, LinkRecord>,
    /// Those that are not 0.
    events: Counters,
    /// By purpose.
    wire_bytes: Counters,
}

/// Returns the increase of each of the totals `end` that has grown since `start`.
fn list_increases(end: Counters, start: &Counters) -> Counters {
    let mut increases = subtract_counters(end, start);
    increases.retain(|_, count| *count > 0);
    increases
}

impl TraceRecord {
    /// Returns the record of `generator` from `start` to `end`.
    pub(crate) fn new(generator: u64, start: &Sample, end: &Sample) -> Self {
        let (before, after) = (&start.metrics.statistics, &end.metrics.statistics);
        let seconds = (end.time - start.time).max(MIN_SECONDS);
        let get_mean = |end_us: u64, start_us: u64| (end_us - start_us) as f64 / 1e6 / seconds;
        let links = end.metrics.links.iter().map(|(address, totals)| {
            let earlier = start.metrics.links.get(address).copied().unwrap_or_default();
            (address.clone(), LinkRecord::new(totals, &earlier))
        });
        let links: BTreeMap<_, _> = links.collect();
        let round_trips = links.values().map(|it| it.round_trip_us / it.frame_count.max(1));
        let figures = [
            (Figure::CpuPercent, (end.cpu_seconds - start.cpu_seconds) / seconds * 100.0),
            (Figure::LagMs, end.lag * 1e3),
            (Figure::WaitingReads, get_mean(after.waiting_read_us, before.waiting_read_us)),
            (Figure::WaitingWrites, get_mean(after.waiting_write_us, before.waiting_write_us)),
            (Figure::WithheldWrites, get_mean(after.withheld_write_us, before.withheld_write_us)),
            (Figure::RunningReads, get_mean(after.running_read_us, before.running_read_us)),
            (Figure::RunningWrites, get_mean(after.running_write_us, before.running_write_us)),
            (Figure::Served, (after.delegated_served - before.delegated_served) as f64),
            (Figure::HolderQueue, get_mean(after.delegated_us, before.delegated_us)),
            (Figure::Commits, (after.commits - before.commits) as f64),
            (Figure::PaceUs, end.metrics.pace.as_micros() as f64),
            (Figure::SlowestLinkMs, round_trips.max().unwrap_or(0) as f64 / 1e3),
            (Figure::SplitWaitMs, (after.split_wait_us - before.split_wait_us) as f64 / 1e3),
            (Figure::SplitWriteMs, (after.split_write_us - before.split_write_us) as f64 / 1e3),
        ];
        Self {
            figures: figures.map(|(name, it)| (name, vec![(it.round() as u64, generator)])).into(),
            links,
            events: list_increases(end.list_events(), &start.list_events()),
            wire_bytes: list_increases(end.list_wire_bytes(), &start.list_wire_bytes()),
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (figure, values) in other.figures {
            self.figures.entry(figure).or_default().extend(values);
        }
        for (address, link) in other.links {
            self.links.entry(address).or_default().merge(link);
        }
        add_counters(&mut self.events, other.events);
        add_counters(&mut self.wire_bytes, other.wire_bytes);
    }

    /// Returns the sum of `figure` over the generators.
    pub(crate) fn get_total(&self, figure: Figure) -> u64 {
        self.figures.get(&figure).into_iter().flatten().map(|&(value, _)| value).sum()
    }

    /// Returns the number of frames, and the sums of their send waits and round trips in microseconds.
    pub(crate) fn get_frame_totals(&self) -> [u64; 3] {
        let mut total = LinkRecord::default();
        self.links.values().for_each(|&link| total.merge(link));
        [total.frame_count, total.send_wait_us, total.round_trip_us]
    }

    /// Returns `None` if no generator is a worker.
    pub(crate) fn summarize(&self) -> Option<TraceReport> {
        let &(_, holder) = self.figures.get(&Figure::HolderQueue)?.iter().max()?;
        let holder_figures = self.figures.iter().filter_map(|(&name, values)| {
            Some((name, values.iter().find(|&&(_, generator)| generator == holder)?.0))
        });
        let generators = self.figures.iter().map(|(&name, values)| (name, Spread::new(values)));
        let links = self.links.iter().filter(|(_, link)| link.frame_count > 0);
        Some(TraceReport {
            generators: generators.collect(),
            longest_queue: holder_figures.collect(),
            links: links.map(|(address, link)| (address.clone(), LinkReport::new(link))).collect(),
            events: self.events.clone(),
            wire_bytes: self.wire_bytes.clone(),
        })
    }
}

/// One figure over all generators.
#[derive(Clone, Copy, Debug, Default, Serialize)]
struct Spread {
    median: u64,
    max: u64,
    max_generator: u64,
}

impl Spread {
    fn new(values: &[(u64, u64)]) -> Self {
        let mut values = values.to_vec();
        values.sort_unstable();
        let (max, max_generator) = values.last().copied().unwrap_or_default();
        Self { median: values.get(values.len() / 2).map_or(0, |it| it.0), max, max_generator }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
struct LinkReport {
    frames: u64,
    bytes: u64,
    round_trip_ms: f64,
    send_wait_ms: f64,
    window_bytes: u64,
}

impl LinkReport {
    fn new(record: &LinkRecord) -> Self {
        let get_mean_ms = |sum_us: u64| (sum_us / record.frame_count) as f64 / 1e3;
        Self {
            frames: record.frame_count,
            bytes: record.byte_count,
            round_trip_ms: get_mean_ms(record.round_trip_us),
            send_wait_ms: get_mean_ms(record.send_wait_us),
            window_bytes: record.window_bytes,
        }
    }
}

impl fmt::Display for LinkReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [frames, bytes, window] =
            [self.frames, self.bytes, self.window_bytes].map(|count| format_count(count as f64));
        write!(
            output,
            "{:>7.1}{:>7.1}{frames:>8}{bytes:>8}{window:>8}",
            self.round_trip_ms, self.send_wait_ms
        )
    }
}

/// One second of all generators.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct TraceReport {
    generators: BTreeMap<Figure, Spread>,
    /// The figures of the generator with the longest `holder_queue`.
    longest_queue: BTreeMap<Figure, u64>,
    links: BTreeMap<String, LinkReport>,
    events: Counters,
    wire_bytes: Counters,
}

impl TraceReport {
    pub(crate) fn has_event(&self, name: &str) -> bool {
        self.events.contains_key(name)
    }
}

/// The traces of some seconds, each with its number. They print as tables.
pub(crate) struct TraceTables<'a>(pub(crate) Vec<(usize, &'a TraceReport)>);

impl TraceTables<'_> {
    /// Writes a row for each second, with the result of `format_cell` for each figure.
    fn write_figures(
        &self,
        output: &mut fmt::Formatter<'_>,
        title: &str,
        format_cell: impl Fn(&TraceReport, Figure) -> String,
    ) -> fmt::Result {
        let figures = || self.0[0].1.generators.keys();
        write!(output, "\n{title}\nsecond")?;
        figures().try_for_each(|figure| write!(output, " {:>15}", figure.get_name()))?;
        for (second, trace) in &self.0 {
            write!(output, "\n{second:>6}")?;
            figures()
                .try_for_each(|&figure| write!(output, " {:>15}", format_cell(trace, figure)))?;
        }
        writeln!(output)
    }

    /// Writes a row for each second, with the counts that `get_counts` selects.
    fn write_counts(
        &self,
        output: &mut fmt::Formatter<'_>,
        title: &str,
        get_counts: impl Fn(&TraceReport) -> &Counters,
    ) -> fmt::Result {
        writeln!(output, "\n{title}")?;
        self.0.iter().try_for_each(|(second, trace)| {
            writeln!(output, "{second:>6}  {}", join_counts(get_counts(trace).iter()))
        })
    }

    fn write_links(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = "  RT ms wait ms frames   bytes  window";
        writeln!(output, "\nLinks, by round trip: the median, and the slowest")?;
        writeln!(output, "second{columns} |{columns}  address")?;
        for (second, trace) in &self.0 {
            let mut links: Vec<_> = trace.links.iter().collect();
            links.sort_by(|left, right| left.1.round_trip_ms.total_cmp(&right.1.round_trip_ms));
            if let Some((address, slowest)) = links.last() {
                let median = links[links.len() / 2].1;
                writeln!(output, "{second:>6}{median} |{slowest}  {}", address.escape_debug())?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for TraceTables<'_> {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        self.write_figures(output, "Generators, median/maximum", |trace, figure| {
            let Spread { median, max, .. } = trace.generators[&figure];
            format!("{median}/{max}")
        })?;
        let title = "The generator with the longest holder_queue, whose index follows the @";
        self.write_figures(output, title, |trace, figure| match trace.longest_queue[&figure] {
            length if figure == Figure::HolderQueue => {
                format!("{length}@{}", trace.generators[&figure].max_generator)
            }
            value => value.to_string(),
        })?;
        self.write_links(output)?;
        self.write_counts(output, "Wire bytes", |trace| &trace.wire_bytes)?;
        self.write_counts(output, "Events", |trace| &trace.events)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Returns half a second of a generator with `waiting_count` waiting reads and ten frames.
    fn create_record(generator: u64, waiting_count: u64, round_trip: Duration) -> TraceRecord {
        let start = Sample { time: 1.0, cpu_seconds: 0.0, lag: 0.0, metrics: Metrics::default() };
        let mut metrics = Metrics::default();
        metrics.statistics.waiting_read_us = waiting_count * 500_000;
        metrics.statistics.delegated_us = round_trip.as_micros() as u64 * 1000;
        metrics.event_counts.insert("operation_declined", waiting_count);
        let link = metrics.links.entry("server".to_owned()).or_default();
        (link.frame_count, link.round_trip_sum) = (10, 10 * round_trip);
        TraceRecord::new(generator, &start, &Sample { time: 1.5, metrics, ..start })
    }

    #[test]
    fn a_merged_trace_names_the_longest_queue_and_has_the_mean_round_trip() {
        let mut total = TraceRecord::default();
        assert!(total.summarize().is_none());
        for (generator, waiting_count, round_trip_ms) in [(0, 5, 1), (1, 900, 2), (2, 7, 9)] {
            total.merge(create_record(
                generator,
                waiting_count,
                Duration::from_millis(round_trip_ms),
            ));
        }
        let report = total.summarize().unwrap();
        let Spread { median, max, max_generator } = report.generators[&Figure::WaitingReads];
        assert_eq!((median, max, max_generator), (7, 900, 1));
        assert_eq!(
            (report.links["server"].frames, report.links["server"].round_trip_ms),
            (30, 4.0)
        );
        let holder_figures = [Figure::HolderQueue, Figure::WaitingReads, Figure::SlowestLinkMs];
        assert_eq!(holder_figures.map(|figure| report.longest_queue[&figure]), [18, 7, 9]);
        assert_eq!(report.events["operation_declined"], 912);
    }
}
