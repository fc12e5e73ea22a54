//! SVG plots of JSON reports.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use serde::Deserialize;

use crate::chart::{Chart, Lines, Panel, Points};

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
    /// workload and the driver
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

/// Reads `[LABEL=]FILE`.
fn read_report(argument: &str) -> Result<(String, ReportFields)> {
    let labeled = argument.rsplit_once('=').filter(|_| !Path::new(argument).exists());
    let path = labeled.map_or(argument, |(_, path)| path);
    let parse_file = || anyhow::Ok(serde_json::from_slice::<ReportFields>(&std::fs::read(path)?)?);
    let report = parse_file().with_context(|| format!("{path} is not a report from --json"))?;
    let default_label = format!("{}, {}", report.workload, report.driver);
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

impl PlotArguments {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let reports =
            &self.reports.iter().map(|text| read_report(text)).collect::<Result<Vec<_>>>()?;
        let plot_scaling = |get_count: fn(&ReportFields) -> f64| {
            let list_points =
                |report: &ReportFields| vec![(get_count(report), report.ops_per_second)];
            vec![Panel::Throughput(collect_lines(reports, list_points))]
        };
        let (x_title, panels) = match self.kind {
            PlotKind::Latency => (
                "Operations per second",
                vec![Panel::Latency(collect_lines(reports, list_latencies))],
            ),
            PlotKind::ComputeServers => {
                ("Compute servers", plot_scaling(|report| report.compute_servers))
            }
            PlotKind::MemoryServers => {
                ("Memory servers", plot_scaling(|report| report.memory_servers))
            }
            PlotKind::Timeline => {
                let list_lines =
                    |get_value| collect_lines(reports, |report| list_seconds(report, get_value));
                let throughput = Panel::Throughput(list_lines(|second| second.operations));
                ("Second", vec![throughput, Panel::Latency(list_lines(|second| second.p99_ms))])
            }
        };
        ensure!(panels.iter().all(Panel::has_data), "the reports have no data for this plot");
        Chart { x_title, panels, bands: Vec::new() }.write_svg(&self.output)?;
        Ok(ExitCode::SUCCESS)
    }
}
