//! Which file may fill the lost ranges of a pool, and how. An older source never wins over a newer one.
//!
//! Until their loss is accepted, no client can change those ranges. So a complete dump replaces whatever an earlier
//! file has put there, and the pool records its time, by which it refuses every older file.

use farleaf_membership::Repair;
use farleaf_tree::{KeyRangeSet, PoolHistory};

use super::dump_format::DumpOrigin;
use super::restore_target::{LossReport, RestoreOptions, RestoreRefusal};

/// What a restore into lost ranges does.
pub(super) struct RepairPlan {
    /// The keys that it stores.
    pub(super) stored_ranges: KeyRangeSet,
    /// The keys that it deletes first.
    pub(super) cleared_ranges: KeyRangeSet,
    pub(super) keeps_existing_values: bool,
    /// The state of the pool while it runs, apart from the owner.
    pub(super) running: Repair,
    pub(super) finished: Repair,
}

impl RepairPlan {
    /// Plans the restore of a file with `origin` into the ranges of `report`.
    pub(super) fn new(
        history: &PoolHistory,
        report: &LossReport,
        origin: Option<DumpOrigin>,
        &RestoreOptions { overwrite, fill_absent, .. }: &RestoreOptions,
    ) -> Result<Self, RestoreRefusal> {
        check_identities(history, report, origin, overwrite)?;
        let DumpOrigin { is_partial, time_us, .. } = origin.unwrap_or_default();
        // An export file has no time, since its entries have different ages.
        let source_time_us = (!is_partial || time_us > 0).then_some(time_us);
        let is_ordered = !overwrite && !fill_absent;
        if is_ordered {
            check_order(history, source_time_us, is_partial)?;
        }

        let reported = KeyRangeSet::new(&report.lost_ranges);
        let select = |ranges: Vec<_>| KeyRangeSet::new(ranges).intersect(&reported);
        let replaces_entries = is_ordered && !is_partial;
        let cleared = history.emptied_ranges.iter().filter(|_| replaces_entries);
        let cleared_ranges = select(cleared.collect());
        let stored_ranges = match overwrite || history.lost_ranges.is_empty() {
            true => reported,
            false => select(history.emptied_ranges.iter().chain(&history.mixed_ranges).collect()),
        };

        let (last, loss_epoch) = (history.restore.get_repair(), history.loss_epoch as u32);
        let was_complete = last.is_complete && last.loss_epoch == loss_epoch;
        let newest_time_us = last.source_time_us.max(source_time_us);
        // Nothing can remove what an interrupted restore has put into a mixed range.
        let is_reversible = history.mixed_ranges.is_empty();
        let running = Repair {
            owner: None,
            loss_epoch,
            is_complete: was_complete && !replaces_entries,
            source_time_us: if is_reversible { last.source_time_us } else { newest_time_us },
        };
        let is_complete = was_complete || !is_partial && report.loss_epoch == history.loss_epoch;
        Ok(Self {
            stored_ranges,
            cleared_ranges,
            keeps_existing_values: fill_absent
                || is_ordered && (source_time_us.is_none() || !is_reversible),
            running,
            finished: Repair { is_complete, source_time_us: newest_time_us, ..running },
        })
    }
}

/// Fails unless `report` and the file with `origin` belong to the last loss of the pool.
fn check_identities(
    history: &PoolHistory,
    report: &LossReport,
    origin: Option<DumpOrigin>,
    overwrite: bool,
) -> Result<(), RestoreRefusal> {
    let listed_ranges = KeyRangeSet::new(&history.lost_ranges);
    let all_ranges = KeyRangeSet::new(history.lost_ranges.iter().chain(&report.lost_ranges));
    let is_current = report.loss_epoch == history.loss_epoch
        && history.loss_epoch > 0
        && (history.lost_ranges.is_empty() || all_ranges == listed_ranges);
    Err(match (report.pool_id, origin) {
        (Some(pool_id), _) if pool_id != history.pool_id => RestoreRefusal::ReportOfOtherPool,
        _ if history.restore.phase.get_owner().is_some() => RestoreRefusal::PoolRestoring,
        _ if report.lost_ranges.is_empty() => RestoreRefusal::NoRanges,
        _ if overwrite => return Ok(()),
        (None, _) => RestoreRefusal::ReportOfUnknownPool,
        _ if !is_current => RestoreRefusal::StaleReport,
        (_, Some(dump)) if dump.pool_id != history.pool_id => RestoreRefusal::DumpOfOtherPool,
        (_, Some(dump)) if dump.loss_epoch >= history.loss_epoch => RestoreRefusal::DumpFollowsLoss,
        _ => return Ok(()),
    })
}

/// Fails if the file could win over newer data. `source_time_us` is as [`Repair::source_time_us`], and `None` for
/// an export file.
fn check_order(
    history: &PoolHistory,
    source_time_us: Option<u64>,
    is_partial: bool,
) -> Result<(), RestoreRefusal> {
    let last = history.restore.get_repair();
    let is_same_loss = last.loss_epoch == history.loss_epoch as u32;
    let has_other_source =
        is_same_loss && last.source_time_us.is_some() && last.source_time_us != source_time_us;
    Err(match source_time_us {
        _ if history.lost_ranges.is_empty() => RestoreRefusal::AlreadyAccepted,
        None | Some(0) if source_time_us < last.source_time_us => RestoreRefusal::UnknownAge,
        Some(0) if is_same_loss && last.is_complete => RestoreRefusal::UnknownAge,
        _ if source_time_us < last.source_time_us => RestoreRefusal::OlderDump,
        _ if !history.mixed_ranges.is_empty() && (is_partial || has_other_source) => {
            RestoreRefusal::MixedRanges
        }
        _ => return Ok(()),
    })
}
