//! The recovery of a stopped pool, with the files that it keeps.

use std::path::Path;

use farleaf_membership::Configuration;
use farleaf_tree::{RecoveryOptions, RecoveryReport};

use super::loss_list_file::LossListFile;
use super::restore_target::permit_dumps;
use super::{
    AdminError, estimate_status, export, read_pool_history, retry_until_timeout, run_on_fabric,
};
use crate::Options;

/// Makes a stopped pool serve again from its surviving copies, and reports the key ranges that have
/// none. Requests for those fail with [`Error::DataLost`](crate::Error::DataLost) until a later call accepts the loss. A pool that
/// has all of its members and shards keeps its data as it is.
///
/// If shards then have no room for a backup, it readmits the evicted servers that answer, or removes empty shards.
///
/// Entries of those ranges that have a copy which may be out of date are moved to dump files in the current
/// directory, which [`RecoveryReport::export_files`] lists. A copy of the list of lost ranges is saved there too,
/// for a later call after a further loss.
pub fn recover_pool(
    options: &Options,
    recovery_options: RecoveryOptions,
) -> Result<RecoveryReport, AdminError> {
    recover_pool_with_directory(options, recovery_options, Path::new("."))
}

/// As [`recover_pool`], with the files in `export_directory`.
pub fn recover_pool_with_directory(
    options: &Options,
    recovery_options: RecoveryOptions,
    export_directory: &Path,
) -> Result<RecoveryReport, AdminError> {
    let export = |configuration: &Configuration, layers: &[_]| {
        let (pool_id, loss_epoch) = (configuration.pool_id, configuration.salvage_epoch.0);
        export::write_layers(export_directory, pool_id, loss_epoch, layers)
            .map_err(|error| error.to_string())
    };
    let mut report = run_on_fabric(options, async |fabric, addresses| {
        let read_list_copy = |it: &Configuration| read_loss_list(export_directory, it);
        farleaf_tree::recover_pool(fabric, addresses, recovery_options, export, read_list_copy)
            .await
    })?;
    if report.refusal.is_some() {
        return Ok(report);
    }
    // The pool serves again, so the caller needs the report in any case.
    if !report.lost_ranges.is_empty()
        && let Err(error) = save_loss_list(options, export_directory)
    {
        tracing::warn!(%error, "cannot update the copy of the list of lost ranges");
    }
    if let Err(error) = run_on_fabric(options, farleaf_membership::restore_backups) {
        tracing::warn!(%error, "the pool is recovered, and some shards may have no backup");
    }
    // A salvage advances the loss epoch even if it loses nothing.
    let may_have_old_data = recovery_options.force && recovery_options.accept_loss;
    if report.entries.is_some() && report.lost_ranges.is_empty() && !may_have_old_data {
        permit_dumps(options, report.loss_epoch);
    }
    match retry_until_timeout(options, || estimate_status(options)) {
        Ok(status) if status.is_stopped => tracing::warn!("the pool has stopped again"),
        Ok(status) => report.shards_without_backup = Some(status.shards_without_backup),
        Err(error) => tracing::warn!(%error, "the pool is recovered, and does not answer"),
    }
    if !report.lost_ranges.is_empty() {
        match export::list_files(export_directory, report.pool_id, report.first_export_epoch) {
            Ok(paths) => report.export_files = paths,
            Err(error) => tracing::warn!(%error, "cannot list {}", export_directory.display()),
        }
    }
    Ok(report)
}

/// Stores a copy of the list that the pool has, or removes the copies once the loss is accepted.
fn save_loss_list(options: &Options, directory: &Path) -> Result<(), AdminError> {
    let history = read_pool_history(options)?;
    if history.lost_ranges.is_empty() {
        let result = LossListFile::remove_all(directory, history.pool_id);
        return result.map_err(|error| super::describe_file_error(directory, error));
    }
    let Some((record, list)) = history.loss_record else { return Ok(()) };
    let file = LossListFile::new(directory, history.pool_id, history.loss_epoch, record);
    file.write_list(&list).map_err(|error| super::describe_file_error(&file.0, error))
}

fn read_loss_list(directory: &Path, configuration: &Configuration) -> Option<Vec<u8>> {
    let Configuration { pool_id, salvage_epoch, loss_record, .. } = configuration;
    let file = LossListFile::new(directory, *pool_id, salvage_epoch.0, (*loss_record)?);
    let log_failure = |error: &_| {
        let path = file.0.display();
        tracing::warn!(%error, "every key counts as lost: the pool has no list, and cannot use {path}");
    };
    file.read_list().inspect_err(log_failure).ok()
}
