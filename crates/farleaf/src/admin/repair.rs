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
        let origin = origin.unwrap_or_default();
        let (is_partial, last) = (origin.is_partial, history.restore.get_repair());
        if is_partial && last.owner.is_some() && last.is_complete {
            return Err(RestoreRefusal::UnfinishedRepair);
        }
        let source_time_ms = (!is_partial).then_some(origin.time_ms);
        let is_ordered = !overwrite && !fill_absent;
        if is_ordered {
            check_order(history, &origin)?;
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

        let last = last.for_loss(history.loss_epoch);
        let newest_time_ms = last.source_time_ms.max(source_time_ms);
        // Nothing can remove what an interrupted restore has put into a mixed range.
        let is_reversible = history.mixed_ranges.is_empty();
        let running = Repair {
            is_complete: !is_partial,
            source_time_ms: if is_reversible { last.source_time_ms } else { newest_time_ms },
            ..last
        };
        let is_complete = !is_partial || last.is_complete;
        Ok(Self {
            stored_ranges,
            cleared_ranges,
            keeps_existing_values: fill_absent || is_ordered && (is_partial || !is_reversible),
            running,
            finished: Repair { owner: None, is_complete, source_time_ms: newest_time_ms, ..last },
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
        (Some(_), _) if !is_current && !history.lost_ranges.is_empty() => {
            RestoreRefusal::OutdatedList
        }
        _ if overwrite => return Ok(()),
        (None, _) => RestoreRefusal::ReportOfUnknownPool,
        _ if !is_current => RestoreRefusal::StaleReport,
        (_, Some(dump)) if dump.pool_id != history.pool_id => RestoreRefusal::DumpOfOtherPool,
        (_, Some(dump)) if dump.loss_epoch >= history.loss_epoch => RestoreRefusal::DumpFollowsLoss,
        _ => return Ok(()),
    })
}

/// Fails if the file with `origin` could win over newer data, or would leave older data beside its own.
fn check_order(history: &PoolHistory, origin: &DumpOrigin) -> Result<(), RestoreRefusal> {
    let last = history.restore.get_repair();
    let is_same_loss = last.loss_epoch == history.loss_epoch as u32;
    let (is_partial, time_ms) = (origin.is_partial, origin.time_ms);
    let is_filled = is_same_loss && last.is_complete && last.owner.is_none();
    let has_mixed_ranges = !history.mixed_ranges.is_empty();
    Err(match last.source_time_ms {
        _ if history.lost_ranges.is_empty() => RestoreRefusal::AlreadyAccepted,
        // An export file has no time, since its entries have different ages.
        _ if is_partial && time_ms > 0 => RestoreRefusal::PartialDump,
        _ if history.surviving_epoch.is_some_and(|epoch| origin.follows_epoch(epoch)) => {
            RestoreRefusal::PoolPrecedesDump
        }
        Some(last_ms) if is_partial || time_ms == 0 && last_ms > 0 => RestoreRefusal::UnknownAge,
        Some(0) if is_filled => RestoreRefusal::UnknownAge,
        Some(last_ms) if time_ms < last_ms => RestoreRefusal::OlderDump,
        Some(last_ms) if has_mixed_ranges && is_same_loss && time_ms != last_ms => {
            RestoreRefusal::MixedRanges
        }
        _ if has_mixed_ranges && is_partial => RestoreRefusal::MixedRanges,
        _ => return Ok(()),
    })
}
