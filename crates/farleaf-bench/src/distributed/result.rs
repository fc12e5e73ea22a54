//! The result files of `bench process`, and the sum of those of one phase.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use crate::pace::Step;
use crate::plan::Plan;
use crate::record::Record;
use crate::report::Environment;
use crate::unfinished::StopPoint;

const MAX_RESULT_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
pub(super) enum Phase {
    /// Store this process's share of the history in a pool that has none of it
    Load,
    /// Run one step per rate from --start-at
    Run,
    /// Check this process's share of the entries after those steps
    Verify,
}

/// The content of a result file, which is JSON compressed with gzip.
#[derive(Serialize, Deserialize)]
pub(super) struct ProcessResult {
    pub(super) plan: Plan,
    pub(super) environment: Environment,
    pub(super) process_index: u64,
    pub(super) phase: Phase,
    pub(super) steps: Vec<Step>,
    /// One per finished step, or one for another phase.
    pub(super) records: Vec<Record>,
    /// The used bytes of the pool after the verify phase, from process 0.
    pub(super) used_bytes: Option<u64>,
}

impl ProcessResult {
    /// Replaces the file atomically, so that a killed process leaves its finished steps.
    pub(super) fn write_file(&self, path: &Path) -> Result<()> {
        let write_compressed = || -> Result<()> {
            let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
            std::io::Write::write_all(&mut encoder, &serde_json::to_vec(self)?)?;
            let partial_path = path.with_added_extension("partial");
            std::fs::write(&partial_path, encoder.finish()?)?;
            Ok(std::fs::rename(partial_path, path)?)
        };
        write_compressed().with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn read_file(path: &Path) -> Result<Self> {
        let read_compressed = || -> Result<Self> {
            let decoder = GzDecoder::new(File::open(path)?).take(MAX_RESULT_BYTES);
            Ok(serde_json::from_reader(BufReader::new(decoder))?)
        };
        read_compressed()
            .with_context(|| format!("{} is not a readable result file", path.display()))
    }
}

/// The results of all processes in one phase.
pub(super) struct PhaseResult {
    /// Has the sums of the records.
    pub(super) total: ProcessResult,
    /// For each process that lacks a file or a record, the number of its records.
    pub(super) incomplete: BTreeMap<u64, usize>,
}

impl PhaseResult {
    /// Reads the files at `paths`, and merges those that have the same result of `get_key`.
    pub(super) fn read_files<K: Ord>(
        paths: &[PathBuf],
        get_key: impl Fn(&ProcessResult) -> K,
    ) -> Result<Vec<Self>> {
        let mut groups = BTreeMap::<K, Vec<ProcessResult>>::new();
        for path in paths {
            let result = ProcessResult::read_file(path)?;
            groups.entry(get_key(&result)).or_default().push(result);
        }
        groups.into_values().map(Self::merge_results).collect()
    }

    fn merge_results(mut results: Vec<ProcessResult>) -> Result<Self> {
        results.sort_by_key(|result| result.process_index);
        let (first, mut indexes) = (&results[0], BTreeSet::new());
        let record_count = if first.phase == Phase::Run { first.steps.len() } else { 1 };
        let mut incomplete: BTreeMap<_, _> =
            (0..first.plan.process_count).map(|index| (index, 0)).collect();
        for ProcessResult { plan, steps, process_index: index, records, .. } in &results {
            ensure!(indexes.insert(index), "two files are from process {index}");
            ensure!(
                *plan == first.plan && (*steps == first.steps || first.phase != Phase::Run),
                "processes {} and {index} ran with different options",
                first.process_index
            );
            ensure!(records.len() <= record_count, "process {index} has more records than steps");
            incomplete.insert(*index, records.len());
        }
        incomplete.retain(|_, count| *count < record_count);
        let mut total = results.remove(0);
        for result in results {
            total
                .records
                .resize_with(total.records.len().max(result.records.len()), Record::default);
            total
                .records
                .iter_mut()
                .zip(result.records)
                .for_each(|(sum, record)| sum.merge(record));
            total.environment.cores += result.environment.cores;
        }
        Ok(Self { total, incomplete })
    }

    /// Gives each step the acknowledgements of all steps, since a late write can outlast its step.
    pub(super) fn share_acknowledgements(&mut self) {
        let records = &mut self.total.records;
        let all_findings: Vec<_> = records.iter().map(|record| record.findings.clone()).collect();
        for record in records {
            all_findings.iter().for_each(|other| record.findings.add_acknowledgements(other));
        }
    }

    /// Adds a stop point at the start of each step for the generators that have no record of it, if
    /// `is_included` accepts the index of the generator.
    pub(super) fn add_missing_stop_points(&mut self, is_included: impl Fn(&u64) -> bool) {
        let ProcessResult { plan, steps, records, .. } = &mut self.total;
        records.resize_with(steps.len(), Record::default);
        for (&index, &record_count) in &self.incomplete {
            for (step, record) in steps.iter().zip(&mut *records).skip(record_count) {
                let generators = plan.list_generators(index).filter(&is_included);
                record.findings.stop_points.extend(generators.map(|generator| StopPoint {
                    generator,
                    unsent_from: step.event_start,
                    is_assumed: true,
                    unacknowledged: Default::default(),
                }));
            }
        }
    }
}
