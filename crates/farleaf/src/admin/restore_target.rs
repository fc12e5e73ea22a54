//! What a restore may change in a pool.
//!
//! A delete leaves no trace, so no comparison with the entries of a pool can tell whether a restore
//! would undo one. A restore therefore writes where no client can have written: in a new pool, from
//! which it excludes the other clients until it ends, or in lost ranges.

use std::io;

use farleaf_membership::{RestorePhase, RestoreState, swap_restore_state};
use farleaf_tree::{KeyRange, KeyRangeSet, PoolHistory, RecoveryReport};

use super::dump_format::DumpOrigin;
use super::{
    AdminError, connect_for_bulk_transfer, read_pool_history, retry_until_timeout, run_on_fabric,
};
use crate::{ConnectError, Options};

/// What a restore may change in a pool that has been written to.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// Restore only the keys in these lost ranges. Without `overwrite`, existing keys keep their values.
    pub ranges: Option<LossReport>,
    /// Replace existing values and bring deleted keys back, also while other clients use the pool.
    pub overwrite: bool,
}

/// The ranges that a recovery has listed as lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LossReport {
    /// See [`RecoveryReport::pool_id`]. A report without it needs [`RestoreOptions::overwrite`].
    pub pool_id: Option<u64>,
    /// See [`RecoveryReport::loss_epoch`].
    pub loss_epoch: u64,
    /// The ranges, in any order.
    pub lost_ranges: Vec<KeyRange>,
}

impl From<RecoveryReport> for LossReport {
    fn from(RecoveryReport { pool_id, loss_epoch, lost_ranges, .. }: RecoveryReport) -> Self {
        Self { pool_id: Some(pool_id), loss_epoch, lost_ranges }
    }
}

/// Why a restore could damage the data of a pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)]
pub enum RestoreRefusal {
    #[error(
        "the pool has been written to since `init`. Pass --ranges to restore only lost ranges, or \
         --overwrite to replace newer values and bring deleted keys back"
    )]
    PoolWritten,
    #[error("the report lists no lost range. Use one that was saved before or by --accept-loss")]
    NoRanges,
    #[error("the report of the lost ranges is that of another pool")]
    ReportOfOtherPool,
    #[error("the report of the lost ranges does not name its pool. {OVERWRITE_ADVICE}")]
    ReportOfUnknownPool,
    #[error("the report does not list the ranges of the pool's last loss. {OVERWRITE_ADVICE}")]
    StaleReport,
    #[error("these ranges were restored already, and have been usable since. {OVERWRITE_ADVICE}")]
    AlreadyRepaired,
    #[error("the dump is that of another pool. {OVERWRITE_ADVICE}")]
    DumpOfOtherPool,
    #[error("the dump was taken after the loss. {OVERWRITE_ADVICE}")]
    DumpFollowsLoss,
}

const OVERWRITE_ADVICE: &str =
    "To restore the listed ranges anyway, and replace any newer values in them, pass --overwrite";

/// Lets a pool serve the entries that an interrupted restore has stored. Returns whether there was one.
pub fn abandon_restore(options: &Options) -> Result<bool, AdminError> {
    let mut target = RestoreTarget::connect(options)?;
    let is_restoring = target.history.restore.phase != RestorePhase::Idle;
    target.set_phase(RestorePhase::Idle)?;
    Ok(is_restoring)
}

/// The pool that a restore writes to.
pub(super) struct RestoreTarget {
    /// The options of the clients of the restore.
    pub(super) options: Options,
    history: PoolHistory,
    ranges: Option<KeyRangeSet>,
    overwrites: bool,
    /// Whether the restore fills the ranges of the last loss from a complete dump.
    finishes_repair: bool,
}

impl RestoreTarget {
    fn connect(options: &Options) -> Result<Self, AdminError> {
        // A client reports an unusable pool within the timeout of `options`.
        drop(connect_for_bulk_transfer(options.clone().with_threads(1))?);
        let (options, history) = (options.clone(), read_pool_history(options)?);
        Ok(Self { options, history, ranges: None, overwrites: false, finishes_repair: false })
    }

    /// Checks that the pool may take a dump with `origin`, and changes nothing.
    pub(super) fn inspect(
        options: &Options,
        RestoreOptions { ranges, overwrite }: &RestoreOptions,
        origin: Option<DumpOrigin>,
    ) -> Result<Self, AdminError> {
        let is_dump_partial = origin.is_some_and(|it| it.is_partial);
        let mut target = Self { overwrites: *overwrite, ..Self::connect(options)? };
        if let Some(report) = ranges {
            check_repair(&target.history, report, origin, *overwrite)?;
            target.finishes_repair =
                !is_dump_partial && report.loss_epoch == target.history.loss_epoch;
            target.ranges = Some(KeyRangeSet::new(&report.lost_ranges));
        } else if !overwrite && has_client_writes(&target.history) {
            return Err(RestoreRefusal::PoolWritten.into());
        } else if is_dump_partial {
            tracing::warn!("the dump covers only a part of the key ranges of its pool");
        }
        let access = &mut target.options.engine.restore;
        access.enters_lost_ranges = ranges.is_some();
        access.keeps_existing_values = ranges.is_some() && !overwrite;
        Ok(target)
    }

    #[inline]
    pub(super) fn selects_key(&self, key: &[u8]) -> bool {
        self.ranges.as_ref().is_none_or(|ranges| ranges.contains_key(key))
    }

    /// Takes exclusive use of a new pool, or of one whose restore was interrupted.
    pub(super) fn begin_restore(&mut self) -> Result<(), AdminError> {
        let phase = self.history.restore.phase;
        if self.ranges.is_some() || self.overwrites && phase == RestorePhase::Idle {
            return Ok(());
        }
        let owner = getrandom::u64().map_err(|error| ConnectError::Io(io::Error::from(error)))?;
        self.options.engine.restore.owner = Some(owner);
        if matches!(phase, RestorePhase::Loading { .. }) {
            self.set_phase(RestorePhase::Loading { owner })?;
            return if self.overwrites { Ok(()) } else { self.delete_restored_entries() };
        }
        // Only the new epoch stops the other clients, so they may have written since `inspect`.
        self.set_phase(RestorePhase::Claimed { owner })?;
        if !read_pool_history(&self.options)?.is_written {
            self.set_phase(RestorePhase::Loading { owner })
        } else if self.overwrites {
            Ok(())
        } else {
            self.set_phase(RestorePhase::Idle)?;
            Err(RestoreRefusal::PoolWritten.into())
        }
    }

    /// Empties the pool, since the interrupted restore may have had another dump.
    fn delete_restored_entries(&self) -> Result<(), AdminError> {
        let client = connect_for_bulk_transfer(self.options.clone())?;
        client.bulk_delete(..).map(drop).map_err(AdminError::Load)
    }

    /// Opens a new pool to all clients, or records that the lost ranges are restored.
    pub(super) fn finish_restore(&mut self) -> Result<(), AdminError> {
        let mut state = self.history.restore;
        if self.ranges.is_none() {
            state.finished_owner = state.phase.get_owner().or(state.finished_owner);
            state.phase = RestorePhase::Idle;
        } else if self.finishes_repair {
            state.repaired_epoch.0 = self.history.loss_epoch;
        }
        self.set_state(state)
    }

    fn set_phase(&mut self, phase: RestorePhase) -> Result<(), AdminError> {
        self.set_state(RestoreState { phase, ..self.history.restore })
    }

    fn set_state(&mut self, state: RestoreState) -> Result<(), AdminError> {
        let PoolHistory { pool_id, restore: expected, .. } = self.history;
        let is_set = state == expected
            || retry_until_timeout(&self.options, || {
                run_on_fabric(&self.options, async |fabric, addresses| {
                    swap_restore_state(fabric, addresses, pool_id, expected, state).await
                })
            })?;
        self.history.restore = state;
        if is_set { Ok(()) } else { Err(AdminError::Superseded) }
    }
}

/// A claimed pool counts as unwritten, because [`RestoreTarget::begin_restore`] checks and releases it.
fn has_client_writes(history: &PoolHistory) -> bool {
    history.is_written && history.restore.phase == RestorePhase::Idle
}

fn check_repair(
    history: &PoolHistory,
    report: &LossReport,
    origin: Option<DumpOrigin>,
    overwrite: bool,
) -> Result<(), RestoreRefusal> {
    let is_accepted = history.lost_ranges.is_empty();
    let listed_ranges = KeyRangeSet::new(&history.lost_ranges);
    let all_ranges = KeyRangeSet::new(history.lost_ranges.iter().chain(&report.lost_ranges));
    let is_current = report.loss_epoch == history.loss_epoch
        && history.loss_epoch > 0
        && (is_accepted || all_ranges == listed_ranges);
    let is_repaired = is_accepted && history.restore.repaired_epoch.0 == history.loss_epoch;
    Err(match (report.pool_id, origin) {
        (Some(pool_id), _) if pool_id != history.pool_id => RestoreRefusal::ReportOfOtherPool,
        _ if report.lost_ranges.is_empty() => RestoreRefusal::NoRanges,
        _ if overwrite => return Ok(()),
        (None, _) => RestoreRefusal::ReportOfUnknownPool,
        _ if !is_current => RestoreRefusal::StaleReport,
        _ if is_repaired => RestoreRefusal::AlreadyRepaired,
        (_, Some(dump)) if dump.pool_id != history.pool_id => RestoreRefusal::DumpOfOtherPool,
        (_, Some(dump)) if dump.loss_epoch >= history.loss_epoch => RestoreRefusal::DumpFollowsLoss,
        _ => return Ok(()),
    })
}
