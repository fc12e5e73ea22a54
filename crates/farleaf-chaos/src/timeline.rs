//! Throughput, p99 latency and faults over time, as an SVG file.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hdrhistogram::Histogram;
use plotters::coord::Shift;
use plotters::coord::ranged1d::ValueFormatter;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use crate::report::FaultRecord;

const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// A long run has longer intervals, so that it has about this many.
const TARGET_INTERVAL_COUNT: u32 = 3600;
const MIN_WIDTH: u32 = 1200;
const WIDTH_PER_FAULT: u32 = 18;
const HEIGHT: u32 = 720;
const COMPUTE_FAULT_COLOR: RGBColor = RGBColor(230, 159, 0);
const MEMORY_FAULT_COLOR: RGBColor = RGBColor(204, 51, 102);
const LINE_COLOR: RGBColor = RGBColor(0, 84, 147);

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
        let intervals = (self.latencies_us.iter().enumerate())
            .map(|(index, histogram)| ((index as f64 + 0.5) * interval_s, histogram));
        let rates: Vec<_> = (intervals.clone())
            .map(|(time, histogram)| (time, histogram.len() as f64 / interval_s / 1000.0))
            .collect();
        let latencies: Vec<_> = (intervals.filter(|(_, histogram)| !histogram.is_empty()))
            .map(|(time, histogram)| (time, histogram.value_at_quantile(0.99) as f64 / 1000.0))
            .collect();
        let max_rate = rates.iter().map(|(_, rate)| *rate).fold(1.0, f64::max);

        let width = MIN_WIDTH.max(WIDTH_PER_FAULT * faults.len() as u32);
        let root = SVGBackend::new(path, (width, HEIGHT)).into_drawing_area();
        root.fill(&WHITE)?;
        let (upper, lower) = root.split_vertically(HEIGHT / 2);
        let end_s = self.latencies_us.len().max(1) as f64 * interval_s;
        let panel = |area, label| Panel { area, label, interval_s, end_s, faults };
        panel(upper, "thousand operations/s")
            .draw(RangedCoordf64::from(0.0..max_rate * 1.05), rates)?;
        let latency_axis = LogCoord::from((0.1..10_000.0).log_scale());
        panel(lower, "p99 latency (ms)").draw(latency_axis, latencies)?;
        Ok(root.present()?)
    }
}

struct Panel<'a> {
    area: DrawingArea<SVGBackend<'a>, Shift>,
    label: &'a str,
    /// Points that are further apart than this are not connected.
    interval_s: f64,
    end_s: f64,
    faults: &'a [FaultRecord],
}

impl Panel<'_> {
    fn draw(
        self,
        axis: impl Ranged<ValueType = f64> + ValueFormatter<f64>,
        points: Vec<(f64, f64)>,
    ) -> Result<()> {
        let (bottom, top) = (axis.range().start, axis.range().end);
        let mut chart = ChartBuilder::on(&self.area)
            .margin(12)
            .x_label_area_size(36)
            .y_label_area_size(64)
            .build_cartesian_2d(0.0..self.end_s, axis)?;
        (chart.configure_mesh().max_light_lines(0).bold_line_style(BLACK.mix(0.08)))
            .label_style(("sans-serif", 15))
            .x_desc("time (s)")
            .y_desc(self.label)
            .draw()?;
        for fault in self.faults {
            let is_compute_fault = fault.kind.is_compute_fault();
            let color = if is_compute_fault { COMPUTE_FAULT_COLOR } else { MEMORY_FAULT_COLOR };
            let (start, end) = (fault.start.as_secs_f64(), fault.end.as_secs_f64());
            let area = chart.plotting_area();
            area.draw(&Rectangle::new([(start, bottom), (end, top)], color.mix(0.15).filled()))?;
            area.draw(&PathElement::new([(start, bottom), (start, top)], color))?;
            let font = ("sans-serif", 14).into_font().transform(FontTransform::Rotate90);
            let name = Text::new(fault.kind.to_string(), (14, 4), font.color(&color));
            area.draw(&(EmptyElement::at((start, top)) + name))?;
        }
        for line in points.chunk_by(|left, right| right.0 - left.0 < 1.5 * self.interval_s) {
            chart.draw_series(LineSeries::new(line.iter().copied(), LINE_COLOR))?;
        }
        Ok(())
    }
}
