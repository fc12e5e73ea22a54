//! Throughput, p99 latency and faults over time, as an SVG file.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use farleaf_bench::chart::{Band, Chart, Lines, Panel};
use hdrhistogram::Histogram;

use crate::report::FaultRecord;

const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// A long run has longer intervals, so that it has about this many.
const TARGET_INTERVAL_COUNT: u32 = 3600;

/// The latencies of successful operations, by the interval in which they finished.
#[derive(Clone)]
pub(crate) struct Timeline {
    interval: Duration,
    latencies_us: Vec<Histogram<u32>>,
}

impl Timeline {
    pub(crate) fn new(run_duration: Duration) -> Self {
        let interval = MIN_INTERVAL.max(run_duration / TARGET_INTERVAL_COUNT);
        Self { interval, latencies_us: Vec::new() }
    }

    pub(crate) fn record_success(&mut self, end: Duration, latency: Duration) {
        let index = (end.as_nanos() / self.interval.as_nanos()) as usize;
        while self.latencies_us.len() <= index {
            self.latencies_us.push(Histogram::new(2).expect("2 digits are valid"));
        }
        self.latencies_us[index] += latency.as_micros() as u64;
    }

    pub(crate) fn write_svg(&self, path: &Path, faults: &[FaultRecord]) -> Result<()> {
        let interval_s = self.interval.as_secs_f64();
        let create_line = |get_value: &dyn Fn(&Histogram<u32>) -> f64| {
            let points = (self.latencies_us.iter().enumerate()).map(|(index, histogram)| {
                ((index as f64 + 0.5) * interval_s, get_value(histogram))
            });
            Lines::from([(String::new(), points.collect())])
        };
        let panels = vec![
            Panel::Throughput(create_line(&|histogram| histogram.len() as f64 / interval_s)),
            Panel::Latency(create_line(&|histogram| {
                histogram.value_at_quantile(0.99) as f64 / 1e3
            })),
        ];
        let create_band = |fault: &FaultRecord| Band {
            range: (fault.start.as_secs_f64(), fault.end.as_secs_f64()),
            label: fault.kind.to_string(),
            group: fault.kind.is_compute_fault().into(),
        };
        Chart { x_title: "Second", panels, bands: faults.iter().map(create_band).collect() }
            .write_svg(path)
    }
}
