//! SVG plots of JSON reports.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;
use serde::Deserialize;

use crate::units::format_count;

const PANEL_SIZE: (u32, u32) = (800, 420);
/// A palette that stays distinct with every kind of color blindness (Okabe and Ito).
const COLORS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(0, 0, 0),
];

#[derive(Clone, Copy, Debug, ValueEnum)]
enum PlotKind {
    /// The worst p99 against throughput, for every step and probe
    Latency,
    /// Throughput against the number of compute servers
    ComputeServers,
    /// Throughput against the number of memory servers
    MemoryServers,
    /// Throughput and p99 for each second, from reports with --timeline
    Timeline,
}

#[derive(Debug, Args)]
pub(crate) struct PlotArguments {
    kind: PlotKind,
    /// Reports from --json. Those with the same label form one line, and the default label is the
    /// workload, the driver and the write mode
    #[arg(value_name = "[LABEL=]FILE", required = true)]
    reports: Vec<String>,
    /// The SVG file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Deserialize)]
struct ReportFields {
    workload: String,
    driver: String,
    write_mode: String,
    compute_servers: f64,
    memory_servers: f64,
    ops_per_second: f64,
    steps: Vec<StepFields>,
    probes: Vec<StepFields>,
}

#[derive(Deserialize)]
struct StepFields {
    ops_per_second: f64,
    p99_ms: BTreeMap<String, f64>,
    dropped_reads: u64,
    #[serde(default)]
    timeline: Vec<SecondFields>,
}

#[derive(Deserialize)]
struct SecondFields {
    operations: f64,
    p99_ms: f64,
}

type Points = Vec<(f64, f64)>;
type Lines = BTreeMap<String, Points>;

/// Reads `[LABEL=]FILE`.
fn read_report(argument: &str) -> Result<(String, ReportFields)> {
    let labeled = argument.rsplit_once('=').filter(|_| !Path::new(argument).exists());
    let path = labeled.map_or(argument, |(_, path)| path);
    let parse_file = || anyhow::Ok(serde_json::from_slice::<ReportFields>(&std::fs::read(path)?)?);
    let report = parse_file().with_context(|| format!("{path} is not a report from --json"))?;
    let default_label = format!("{}, {}, {}", report.workload, report.driver, report.write_mode);
    Ok((labeled.map_or(default_label, |(label, _)| label.to_owned()), report))
}

fn collect_lines(
    reports: &[(String, ReportFields)],
    list_points: impl Fn(&ReportFields) -> Points,
) -> Lines {
    let mut lines = Lines::new();
    for (label, report) in reports {
        let points = lines.entry(label.clone()).or_default();
        points.extend(list_points(report));
        points.sort_by(|left, right| left.0.total_cmp(&right.0));
    }
    lines
}

fn list_latencies(report: &ReportFields) -> Points {
    // A probe that dropped reads ran another mix.
    let steps = report.steps.iter().chain(&report.probes).filter(|step| step.dropped_reads == 0);
    steps
        .map(|step| (step.ops_per_second, step.p99_ms.values().copied().fold(0.0, f64::max)))
        .collect()
}

fn list_seconds(report: &ReportFields, get_value: fn(&SecondFields) -> f64) -> Points {
    // The last second of a step holds only the operations that were in flight at its end.
    let seconds = report.steps.iter().filter_map(|step| step.timeline.split_last());
    let seconds = seconds.flat_map(|(_, whole_seconds)| whole_seconds);
    seconds.zip(0..).map(|(second, index)| (f64::from(index), get_value(second))).collect()
}

fn format_tick(value: &f64) -> String {
    if *value >= 1000.0 { format_count(*value) } else { format!("{}", (value * 1e3).round() / 1e3) }
}

fn draw_lines<Y>(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    lines: &Lines,
    titles: [&str; 2],
    y_axis: Y,
) -> Result<()>
where
    Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
{
    let max_x = lines.values().flatten().map(|point| point.0).fold(0.0, f64::max);
    ensure!(max_x > 0.0, "the reports have no data for this plot");
    let mut builder = ChartBuilder::on(area);
    builder.margin(16).x_label_area_size(44).y_label_area_size(72);
    let mut chart = builder.build_cartesian_2d(0.0..max_x * 1.03, y_axis)?;
    let mut mesh = chart.configure_mesh();
    mesh.x_desc(titles[0]).y_desc(titles[1]).label_style(("sans-serif", 15)).max_light_lines(0);
    mesh.x_label_formatter(&format_tick).y_label_formatter(&format_tick).draw()?;
    for ((label, points), color) in lines.iter().zip(COLORS.into_iter().cycle()) {
        let style = color.filled().stroke_width(2);
        let series =
            chart.draw_series(LineSeries::new(points.iter().copied(), style).point_size(3))?;
        series.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::LowerRight).label_font(("sans-serif", 15));
    Ok(legend.background_style(WHITE.mix(0.8)).draw()?)
}

fn draw_throughput(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    lines: &Lines,
    x_title: &str,
) -> Result<()> {
    let max = lines.values().flatten().map(|point| point.1).fold(1.0, f64::max);
    draw_lines(area, lines, [x_title, "Operations per second"], 0.0..max * 1.1)
}

fn draw_latency(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    mut lines: Lines,
    x_title: &str,
) -> Result<()> {
    lines.values_mut().for_each(|points| points.retain(|point| point.1 > 0.0));
    let latencies = lines.values().flatten().map(|point| point.1);
    let range = latencies.clone().fold(1.0, f64::min) / 2.0..latencies.fold(10.0, f64::max) * 1.5;
    draw_lines(area, &lines, [x_title, "p99 (ms)"], range.log_scale())
}

impl PlotArguments {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let reports =
            &self.reports.iter().map(|text| read_report(text)).collect::<Result<Vec<_>>>()?;
        let panel_count = if matches!(self.kind, PlotKind::Timeline) { 2 } else { 1 };
        let mut svg = String::new();
        {
            let size = (PANEL_SIZE.0, PANEL_SIZE.1 * panel_count);
            let root = SVGBackend::with_string(&mut svg, size).into_drawing_area();
            root.fill(&WHITE)?;
            let panels = root.split_evenly((panel_count as usize, 1));
            let list_scaling = |get_count: fn(&ReportFields) -> f64| {
                collect_lines(reports, |report| vec![(get_count(report), report.ops_per_second)])
            };
            match self.kind {
                PlotKind::Latency => {
                    draw_latency(
                        &root,
                        collect_lines(reports, list_latencies),
                        "Operations per second",
                    )?;
                }
                PlotKind::ComputeServers => {
                    draw_throughput(
                        &root,
                        &list_scaling(|report| report.compute_servers),
                        "Compute servers",
                    )?;
                }
                PlotKind::MemoryServers => {
                    draw_throughput(
                        &root,
                        &list_scaling(|report| report.memory_servers),
                        "Memory servers",
                    )?;
                }
                PlotKind::Timeline => {
                    let list_lines = |get_value| {
                        collect_lines(reports, |report| list_seconds(report, get_value))
                    };
                    draw_throughput(&panels[0], &list_lines(|second| second.operations), "Second")?;
                    draw_latency(&panels[1], list_lines(|second| second.p99_ms), "Second")?;
                }
            }
            root.present()?;
        }
        std::fs::write(&self.output, svg)
            .with_context(|| format!("cannot write {}", self.output.display()))?;
        Ok(ExitCode::SUCCESS)
    }
}
