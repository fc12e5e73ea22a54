//! `farleaf bench merge`: the report of a benchmark across machines.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Args;

use super::result::{Phase, PhaseResult, ProcessResult};
use crate::arguments::OutputArguments;
use crate::report::{PassReport, Report, ServerSamples};

#[derive(Debug, Args)]
pub(crate) struct MergeArguments {
    /// The result files of one benchmark, of any of its phases
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

impl MergeArguments {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let phases = PhaseResult::read_files(&self.files, |result| result.phase)?;
        let run = phases.iter().find(|phase| phase.total.phase == Phase::Run);
        let main = &run.unwrap_or(&phases[0]).total;
        let mut report = Report::new(&main.plan, main.environment.clone());
        for mut result in phases {
            let (plan, phase) = (result.total.plan.clone(), result.total.phase);
            let is_victim = |generator: &u64| plan.optional_writes.victims.contains(generator);
            let missing: Vec<_> = result.incomplete.keys().copied().collect();
            if phase == Phase::Run {
                result.add_missing_stop_points(|generator| !is_victim(generator));
                result.share_acknowledgements();
                report.missing_processes = missing;
            } else if !missing.is_empty() {
                let message = format!("processes {missing:?} did not finish the {phase:?} phase");
                report.add_error(message.to_lowercase());
            }
            add_phase(&mut report, &result.total);
        }
        report.print_result(self.output.json, self.output.timeline)
    }
}

fn add_phase(report: &mut Report, total: &ProcessResult) {
    for (index, record) in total.records.iter().enumerate() {
        match total.phase {
            Phase::Load => report.load = Some(PassReport::new(record)),
            Phase::Run => {
                let step = &total.steps[index];
                let summary =
                    report.summarize_step(&total.plan, step, record, &ServerSamples::default());
                report.add_step(&total.plan, step, record, summary);
            }
            Phase::Verify => report.add_full_scan(record, total.used_bytes),
        }
    }
}
