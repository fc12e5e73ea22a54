//! Which file may fill the lost ranges of a pool, and how. An older source never wins over a newer one.
//!
//! Until their loss is accepted, no client can change those ranges. So a complete dump replaces whatever an earlier
//! file has put there, and the pool records its time and its epoch. Only a dump that is provably newer replaces it.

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
    /// The keys of which none may exist, since an entry could come from an older file and would stay.
    pub(super) required_empty_ranges: KeyRangeSet,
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
        let has_origin = origin.is_some();
        let origin = origin.unwrap_or_default();
        let (is_partial, last) = (origin.is_partial, history.restore.get_repair());
        if is_partial && last.owner.is_some() && last.is_complete {
            return Err(RestoreRefusal::UnfinishedRepair);
        }
        let source_time_ms = (!is_partial).then_some(origin.time_ms);
        let is_ordered = !overwrite && !fill_absent;
        if is_ordered {
            check_order(history, &origin)?;
            if !is_partial && may_precede_dump(history, has_origin.then_some(&origin)) {
                return Err(RestoreRefusal::UnverifiedSurvivors);
            }
        }

        let reported = KeyRangeSet::new(&report.lost_ranges);
        let select = |ranges: Vec<_>| KeyRangeSet::new(ranges).intersect(&reported);
        let replaces_entries = is_ordered && !is_partial;
        let cleared = history.emptied_ranges.iter().filter(|_| replaces_entries);
        let cleared_ranges = select(cleared.collect());
        let has_other_entries = is_ordered && may_have_entries_of_other_file(history, &origin);
        let required_empty_ranges =
            select(history.mixed_ranges.iter().filter(|_| has_other_entries).collect());
        let stored_ranges = match overwrite || history.lost_ranges.is_empty() {
            true => reported,
            false => select(history.emptied_ranges.iter().chain(&history.mixed_ranges).collect()),
        };

        let last = last.for_loss(history.loss_epoch);
        let newest = match source_time_ms > last.source_time_ms {
            true => Repair { source_time_ms, source_epoch: origin.epoch, ..last },
            false => last,
        };
        // Nothing can remove what an interrupted restore has put into a mixed range.
        let is_reversible = history.mixed_ranges.is_empty();
        let running =
            Repair { is_complete: !is_partial, ..if is_reversible { last } else { newest } };
        let is_complete = !is_partial || last.is_complete;
        Ok(Self {
            stored_ranges,
            cleared_ranges,
            required_empty_ranges,
            keeps_existing_values: fill_absent || is_ordered && (is_partial || !is_reversible),
            running,
            finished: Repair { owner: None, is_complete, ..newest },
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

/// Returns whether the surviving data may be older than the complete dump with `origin`.
fn may_precede_dump(history: &PoolHistory, origin: Option<&DumpOrigin>) -> bool {
    let is_unverified = |origin: &DumpOrigin| {
        // An earlier recovery may have trusted old data and lost no range.
        origin.loss_epoch < history.previous_loss_epoch
            // Each member of that epoch has stored the time, unless all have resumed from old images.
            || origin.has_recorded_time && history.surviving_epoch.is_some_and(|it| origin.has_epoch(it))
    };
    let is_recorded = |it: &DumpOrigin| it.has_recorded_time && it.time_ms <= history.dump_time_ms;
    !origin.is_some_and(is_recorded)
        && (!history.has_verified_survivors || origin.is_some_and(is_unverified))
}

/// Returns whether a file other than that with `origin` may have been restored into the mixed ranges.
fn may_have_entries_of_other_file(history: &PoolHistory, origin: &DumpOrigin) -> bool {
    let last = history.restore.get_repair();
    // A dump without a time is the same only as the one whose restore it resumes.
    let is_same_file = last.is_complete
        && last.source_time_ms == Some(origin.time_ms)
        && (origin.time_ms > 0 || last.owner.is_some());
    let has_repair = last.loss_epoch > history.previous_loss_epoch as u32 && !last.permits_dump;
    !is_same_file && (has_repair || history.has_untracked_repairs)
}

/// Returns whether the history of the pool proves that the times order the dump with `origin` and the source of `last`.
///
/// The members order the dumps of one epoch. Between two epochs all members may have changed, so that only the clocks
/// have chosen the times. A rollback reuses epochs, so those prove nothing alone either.
fn has_proven_order(last: &Repair, origin: &DumpOrigin) -> bool {
    let is_same_time = last.source_time_ms == Some(origin.time_ms);
    let is_later = last.source_time_ms < Some(origin.time_ms);
    match origin.has_epoch(last.source_epoch) {
        true => is_same_time || origin.has_recorded_time,
        false => !is_same_time && is_later == origin.follows_epoch(last.source_epoch),
    }
}

/// Fails if the file with `origin` could win over newer data, or would leave older data beside its own.
fn check_order(history: &PoolHistory, origin: &DumpOrigin) -> Result<(), RestoreRefusal> {
    let last = history.restore.get_repair();
    let is_same_loss = last.loss_epoch == history.loss_epoch as u32;
    let (is_partial, time_ms) = (origin.is_partial, origin.time_ms);
    let is_same_list = is_same_loss || history.has_outdated_repair;
    let has_dump = is_same_list && last.is_complete;
    let is_filled = has_dump && last.owner.is_none();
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
        Some(1..) if has_dump && !has_proven_order(&last, origin) => RestoreRefusal::UnprovenOrder,
        Some(last_ms) if time_ms < last_ms => RestoreRefusal::OlderDump,
        Some(last_ms) if has_mixed_ranges && is_same_loss && time_ms != last_ms => {
            RestoreRefusal::MixedRanges
        }
        _ if has_mixed_ranges && is_partial => RestoreRefusal::MixedRanges,
        _ => return Ok(()),
    })
}

#[cfg(test)]
mod tests {
    use std::ops::Bound;

    use farleaf_membership::RestoreState;
    use farleaf_tree::KeyRange;

    use super::*;

    const ALL_KEYS: KeyRange = KeyRange { start: Bound::Unbounded, end: Bound::Unbounded };

    /// Returns a pool whose second salvage has listed all keys, after `repair` if there is one.
    fn create_history(repair: Option<Repair>) -> PoolHistory {
        let state = RestoreState::default();
        PoolHistory {
            pool_id: 1,
            epoch: 30,
            surviving_epoch: Some(10),
            has_verified_survivors: true,
            previous_loss_epoch: 5,
            dump_time_ms: 200,
            loss_epoch: 20,
            lost_ranges: vec![ALL_KEYS],
            emptied_ranges: vec![ALL_KEYS],
            mixed_ranges: Vec::new(),
            loss_record: None,
            has_outdated_repair: repair.is_some_and(|it| it.loss_epoch != 20),
            has_untracked_repairs: false,
            restore: repair.map_or(state, |it| state.with_repair(it)),
            is_written: true,
        }
    }

    fn create_origin(time_ms: u64, has_recorded_time: bool) -> DumpOrigin {
        let origin = DumpOrigin { pool_id: 1, loss_epoch: 5, epoch: 9, ..DumpOrigin::default() };
        DumpOrigin { time_ms, has_recorded_time, ..origin }
    }

    fn create_repair(loss_epoch: u32, source_time_ms: Option<u64>) -> Option<Repair> {
        let is_complete = source_time_ms.is_some();
        Some(Repair {
            loss_epoch,
            is_complete,
            source_time_ms,
            source_epoch: 9,
            ..Repair::default()
        })
    }

    fn plan_repair(
        history: &PoolHistory,
        origin: DumpOrigin,
    ) -> Result<RepairPlan, RestoreRefusal> {
        let report = LossReport { pool_id: Some(1), loss_epoch: 20, lost_ranges: vec![ALL_KEYS] };
        RepairPlan::new(history, &report, Some(origin), &RestoreOptions::default())
    }

    #[test]
    fn only_a_recorded_time_lets_a_dump_replace_another() {
        for loss_epoch in [15, 20] {
            for (last_ms, origin, expected) in [
                (100, create_origin(200, true), None),
                (100, create_origin(100, false), None),
                (100, create_origin(200, false), Some(RestoreRefusal::UnprovenOrder)),
                (0, create_origin(0, false), Some(RestoreRefusal::UnknownAge)),
            ] {
                let history = create_history(create_repair(loss_epoch, Some(last_ms)));
                assert_eq!(plan_repair(&history, origin).err(), expected, "{origin:?}");
            }
        }
    }

    #[test]
    fn a_dump_replaces_another_only_if_its_time_and_its_epoch_agree() {
        let create_dump = |time_ms, epoch| DumpOrigin { epoch, ..create_origin(time_ms, true) };
        let first = plan_repair(&create_history(None), create_dump(100, 8)).unwrap();
        let history = create_history(Some(first.finished));
        let unproven = Some(RestoreRefusal::UnprovenOrder);
        for (time_ms, epoch, expected) in [
            (200, 9, None),
            (200, 8, None),
            (100, 8, None),
            (50, 8, Some(RestoreRefusal::OlderDump)),
            (50, 7, Some(RestoreRefusal::OlderDump)),
            (200, 7, unproven),
            (100, 7, unproven),
            (50, 9, unproven),
        ] {
            let actual = plan_repair(&history, create_dump(time_ms, epoch)).err();
            assert_eq!(actual, expected, "time_ms {time_ms}, epoch {epoch}");
        }
    }

    #[test]
    fn a_dump_needs_a_recorded_time_unless_the_survivors_are_known_to_be_newer() {
        let (recorded, missed) = (create_origin(200, true), create_origin(201, true));
        for (origin, is_verified, is_permitted) in [
            (recorded, false, true),
            (missed, false, false),
            (missed, true, true),
            (DumpOrigin { epoch: 10, ..missed }, true, false),
            (DumpOrigin { loss_epoch: 0, ..missed }, true, false),
            (create_origin(100, false), false, false),
            (create_origin(0, false), false, false),
            (create_origin(0, false), true, true),
        ] {
            let history =
                PoolHistory { has_verified_survivors: is_verified, ..create_history(None) };
            let expected = (!is_permitted).then_some(RestoreRefusal::UnverifiedSurvivors);
            assert_eq!(plan_repair(&history, origin).err(), expected, "{origin:?}, {is_verified}");
        }
    }

    #[test]
    fn mixed_ranges_must_be_empty_if_another_file_may_have_filled_them() {
        for (repair, has_untracked_repairs, must_be_empty) in [
            (None, false, false),
            (None, true, true),
            (create_repair(15, None), false, true),
            (create_repair(15, Some(100)), false, true),
            (create_repair(20, None), false, true),
            (create_repair(20, Some(200)), true, false),
        ] {
            let history = PoolHistory {
                emptied_ranges: Vec::new(),
                mixed_ranges: vec![ALL_KEYS],
                has_untracked_repairs,
                ..create_history(repair)
            };
            let plan = plan_repair(&history, create_origin(200, true)).unwrap();
            assert_eq!(
                plan.required_empty_ranges.contains_key(b"key"),
                must_be_empty,
                "{repair:?}"
            );
        }
    }
}
