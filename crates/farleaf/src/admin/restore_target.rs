//! What a restore may change in a pool.
//!
//! A delete leaves no trace, so no comparison with the entries of a pool can tell whether a restore
//! would undo one. A restore therefore writes where no client can have written: in a new pool, from
//! which it excludes the other clients until it ends, or in lost ranges.
//!
//! If the operator lets it write among other clients, it has no owner id that a later restore could take over. Such
//! a restore begins a new epoch, which ends the leases of all earlier ones, and stops when a lease of its own ends.

use std::io;
use std::num::NonZeroU32;

use farleaf_membership::{Repair, RestorePhase, RestoreState, advance_epoch, swap_restore_state};
use farleaf_tree::{KeyRange, KeyRangeSet, PoolHistory, RecoveryReport};
use futures::{StreamExt, TryStreamExt, stream};
use futures_lite::future::block_on;

use super::dump_format::DumpOrigin;
use super::repair::RepairPlan;
use super::restarts::repeat_request;
use super::{
    AdminError, connect_for_bulk_transfer, read_pool_history, retry_until_timeout, run_on_fabric,
};
use crate::{Cause, Client, ConnectError, Error, Options, blocking};

/// The number of ranges that are deleted or counted at a time.
const RANGE_CONCURRENCY: usize = 32;

/// What a restore may change in a pool that has been written to.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// Restore only the keys in these lost ranges. By default their loss must not be accepted yet, and the file
    /// must not be older than one that has filled them.
    pub ranges: Option<LossReport>,
    /// Replace existing values and bring deleted keys back, also while other clients use the pool. In such a
    /// pool, the restore fails with [`AdminError::Fenced`] instead of resuming. So does one with `fill_absent`.
    pub overwrite: bool,
    /// With `ranges`, store the absent keys, even if they have been deleted since the file was written.
    pub fill_absent: bool,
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
    #[error(
        "a restore of the whole pool is unfinished. Run `farleaf recover --accept-loss`, and repeat that \
         restore without --ranges"
    )]
    PoolRestoring,
    #[error(
        "the pool has lost key ranges before its restore had finished. Run `farleaf recover --accept-loss`, and \
         repeat this command, which stores every entry again"
    )]
    UnacceptedLoss,
    #[error("the report lists no lost range. Use one that was saved before or by --accept-loss")]
    NoRanges,
    #[error("the report of the lost ranges is that of another pool")]
    ReportOfOtherPool,
    #[error("the report of the lost ranges does not name its pool. {OVERWRITE_ADVICE}")]
    ReportOfUnknownPool,
    #[error("the report does not list the ranges of the pool's last loss. {OVERWRITE_ADVICE}")]
    StaleReport,
    #[error(
        "the report does not list the ranges of the pool's last loss. Save a new one with `farleaf recover --json`"
    )]
    OutdatedList,
    #[error(
        "the dump is newer than the old data that the recovery has trusted, so the keys outside the lost \
         ranges are out of date. Restore it into a new pool instead"
    )]
    PoolPrecedesDump,
    #[error(
        "nothing proves that the data which has survived is as new as the dump, so the keys outside the lost \
         ranges may be out of date. Restore it into a new pool instead. If you know that no survivor was evicted \
         or restored from a copy, pass --fill-absent"
    )]
    UnverifiedSurvivors,
    #[error(
        "the lost ranges have entries that may come from an export file or an older dump, and the pool cannot \
         tell them from surviving ones. Restore the dump into a new pool instead. If you know that no other file \
         was restored into them, pass --fill-absent"
    )]
    UnknownEntries,
    #[error(
        "the dump leaves out ranges that were lost. Use your newest complete dump. {FILL_ADVICE}"
    )]
    PartialDump,
    #[error(
        "the restore of a complete dump is unfinished. Repeat it, or run `farleaf restore --abandon`"
    )]
    UnfinishedRepair,
    #[error(
        "the loss is accepted, so clients may have deleted keys in these ranges. {FILL_ADVICE}"
    )]
    AlreadyAccepted,
    #[error("lost ranges of this pool have been filled from a newer dump. {ABANDON_ADVICE}")]
    OlderDump,
    #[error(
        "lost ranges of this pool have been filled from a dump, and one of the two files does not tell \
         the age of its entries. {ABANDON_ADVICE}"
    )]
    UnknownAge,
    #[error(
        "lost ranges of this pool have been filled from another dump, and the history of the pool does not prove \
         which of the two is newer. {ABANDON_ADVICE}"
    )]
    UnprovenOrder,
    #[error(
        "the lost ranges include surviving entries, so only one complete dump can fill them. {FILL_ADVICE}"
    )]
    MixedRanges,
    #[error("the dump is that of another pool. {OVERWRITE_ADVICE}")]
    DumpOfOtherPool,
    #[error("the dump was taken after the loss. {OVERWRITE_ADVICE}")]
    DumpFollowsLoss,
}

const OVERWRITE_ADVICE: &str =
    "To restore the listed ranges anyway, and replace any newer values in them, pass --overwrite";
const ABANDON_ADVICE: &str =
    "If this file is the newest complete dump nevertheless, run `farleaf restore --abandon` first";
const FILL_ADVICE: &str =
    "To store its absent keys anyway, including those that were deleted later, pass --fill-absent";

/// Gives up an interrupted restore, so that the pool can serve the entries that it has stored. Before a loss is
/// accepted, it also forgets which dump has filled the lost ranges. Returns whether there was such a restore.
pub fn abandon_restore(options: &Options) -> Result<bool, AdminError> {
    let mut target = RestoreTarget::connect(options, &RestoreOptions::default())?;
    let old_state = target.history.restore;
    let mut state = RestoreState { phase: RestorePhase::Idle, ..old_state };
    let (history, repair) = (&target.history, state.get_repair());
    let has_repair = history.has_outdated_repair
        || repair.source_time_ms.is_some() && !history.lost_ranges.is_empty();
    if repair.owner.is_some() || has_repair {
        state = state.with_repair(Repair::default().for_loss(history.loss_epoch));
    }
    target.set_state(state)?;
    Ok(state != old_state)
}

/// Lets new dumps take the names of those from before the loss of `loss_epoch`, unless another has followed.
pub(super) fn permit_dumps(options: &Options, loss_epoch: u64) {
    let update_state = || {
        let mut target = RestoreTarget::connect(options, &RestoreOptions::default())?;
        let (history, state) = (&target.history, target.history.restore);
        if history.loss_epoch != loss_epoch || state.phase != RestorePhase::Idle {
            return Ok(());
        }
        let repair = state.get_repair().for_loss(loss_epoch);
        target.set_state(state.with_repair(Repair { permits_dump: true, ..repair }))
    };
    if let Err(error) = update_state() {
        tracing::warn!(%error, "a dump from before the last recovery still blocks its file name");
    }
}

/// The pool that a restore writes to.
pub(super) struct RestoreTarget {
    /// The options of the clients of the restore.
    pub(super) options: Options,
    restore_options: RestoreOptions,
    history: PoolHistory,
    repair: Option<RepairPlan>,
    /// The number of entries in the ranges of `repair` before its load, if they keep their values.
    kept_entry_count: Option<u64>,
    /// In a pool that serves other clients, the client whose lease spans the whole restore.
    lease_holder: Option<blocking::Client>,
}

impl RestoreTarget {
    fn connect(options: &Options, restore_options: &RestoreOptions) -> Result<Self, AdminError> {
        // A client reports an unusable pool within the timeout of `options`.
        drop(connect_for_bulk_transfer(options.clone().with_threads(1))?);
        let (options, history) = (options.clone(), read_pool_history(options)?);
        let restore_options = restore_options.clone();
        let (repair, kept_entry_count, lease_holder) = (None, None, None);
        Ok(Self { options, restore_options, history, repair, kept_entry_count, lease_holder })
    }

    /// Connects, and takes exclusive use of a new pool at once. Until a restore has finished, its clients would read
    /// every key as absent, so it stays closed after a failure too.
    pub(super) fn open(
        options: &Options,
        restore_options: &RestoreOptions,
    ) -> Result<Self, AdminError> {
        let mut target = Self::connect(options, restore_options)?;
        let PoolHistory { is_written, restore, .. } = target.history;
        if restore_options.ranges.is_none() && !is_written && restore.phase == RestorePhase::Idle {
            target.claim_pool()?;
        }
        let RestoreOptions { ranges, overwrite, fill_absent } = restore_options;
        let shares_keys = match ranges {
            Some(_) => (*overwrite || *fill_absent) && target.history.lost_ranges.is_empty(),
            None => *overwrite,
        };
        if shares_keys && target.history.restore.phase == RestorePhase::Idle {
            target.fence_earlier_restores()?;
        }
        Ok(target)
    }

    /// Begins a new epoch, and takes the lease without which this restore stores nothing.
    fn fence_earlier_restores(&mut self) -> Result<(), AdminError> {
        retry_until_timeout(&self.options, || run_on_fabric(&self.options, advance_epoch))?;
        let options = self.options.clone().with_threads(1);
        self.lease_holder = Some(connect_for_single_session(options)?);
        Ok(())
    }

    /// Connects the client that stores the entries.
    pub(super) fn connect_loader(&self, options: Options) -> Result<blocking::Client, AdminError> {
        let Some(lease_holder) = &self.lease_holder else {
            return connect_for_bulk_transfer(options);
        };
        // A thread that joins later would have a lease that this check does not cover.
        let thread_count = options.thread_count;
        let client = connect_for_single_session(options.with_threads(thread_count))?;
        match lease_holder.get("key") {
            Ok(_) | Err(Error::DataLost) => Ok(client),
            Err(error) => Err(self.describe_load_error(error)),
        }
    }

    /// Converts the failure of a request of [`RestoreTarget::connect_loader`].
    pub(super) fn describe_load_error(&self, error: Error) -> AdminError {
        match error {
            Error::NotApplied(Cause::Restoring) | Error::Incomplete(Cause::Restoring)
                if self.lease_holder.is_some() =>
            {
                AdminError::Fenced
            }
            error => AdminError::Load(error),
        }
    }

    fn count_lost_entries(&self, ranges: &KeyRangeSet) -> Result<u64, AdminError> {
        let mut options = self.options.clone();
        options.engine.restore.enters_lost_ranges |= !self.history.lost_ranges.is_empty();
        sum_over_ranges(&options, ranges, async |client, range| client.count(range).await)
    }

    /// Checks that the pool may take a dump with `origin`, and changes nothing.
    pub(super) fn admit_source(&mut self, origin: Option<DumpOrigin>) -> Result<(), AdminError> {
        if let Some(report) = &self.restore_options.ranges {
            let plan = RepairPlan::new(&self.history, report, origin, &self.restore_options)?;
            if self.count_lost_entries(&plan.required_empty_ranges)? > 0 {
                return Err(RestoreRefusal::UnknownEntries.into());
            }
            self.options.engine.restore.keeps_existing_values = plan.keeps_existing_values;
            self.repair = Some(plan);
        } else if !self.restore_options.overwrite && has_client_writes(&self.history) {
            return Err(RestoreRefusal::PoolWritten.into());
        } else if self.history.restore.phase != RestorePhase::Idle
            && !self.history.lost_ranges.is_empty()
        {
            return Err(RestoreRefusal::UnacceptedLoss.into());
        } else if origin.is_some_and(|it| it.is_partial) {
            tracing::warn!("the dump covers only a part of the key ranges of its pool");
        }
        Ok(())
    }

    #[inline]
    pub(super) fn selects_key(&self, key: &[u8]) -> bool {
        self.repair.as_ref().is_none_or(|plan| plan.stored_ranges.contains_key(key))
    }

    /// Takes over from an interrupted restore, and removes the entries that this one replaces.
    pub(super) fn begin_restore(&mut self) -> Result<(), AdminError> {
        let is_idle = self.history.restore.phase == RestorePhase::Idle;
        if self.repair.is_some() {
            self.begin_repair()
        } else if is_idle || self.options.engine.restore.owner.is_some() {
            Ok(())
        } else {
            self.claim_pool()
        }
    }

    fn begin_repair(&mut self) -> Result<(), AdminError> {
        let running = self.repair.as_ref().expect("the caller has a plan").running;
        if !self.history.lost_ranges.is_empty() {
            let owner = NonZeroU32::new(generate_owner()? as u32 % Repair::MAX_OWNER + 1);
            self.set_state(self.history.restore.with_repair(Repair { owner, ..running }))?;
            let access = &mut self.options.engine.restore;
            (access.repair_owner, access.enters_lost_ranges) = (owner, true);
        }
        let plan = self.repair.as_ref().expect("the caller has a plan");
        sum_over_ranges(&self.options, &plan.cleared_ranges, async |it, range| {
            it.bulk_delete(range).await
        })?;
        self.kept_entry_count = self.count_kept_entries()?;
        Ok(())
    }

    /// Counts the entries in the ranges of a repair that keeps existing values.
    fn count_kept_entries(&self) -> Result<Option<u64>, AdminError> {
        let plan = self.repair.as_ref().filter(|plan| plan.keeps_existing_values);
        plan.map(|plan| self.count_lost_entries(&plan.stored_ranges)).transpose()
    }

    /// Takes exclusive use of a new pool, or of one whose restore was interrupted.
    fn claim_pool(&mut self) -> Result<(), AdminError> {
        let (phase, owner) = (self.history.restore.phase, generate_owner()?);
        self.options.engine.restore.owner = Some(owner);
        if matches!(phase, RestorePhase::Loading { .. }) {
            self.set_phase(RestorePhase::Loading { owner })?;
            return if self.restore_options.overwrite {
                Ok(())
            } else {
                self.delete_restored_entries()
            };
        }
        // Only the new epoch stops the other clients, so they may have written since `connect`.
        self.set_phase(RestorePhase::Claimed { owner })?;
        if !read_pool_history(&self.options)?.is_written {
            self.set_phase(RestorePhase::Loading { owner })
        } else if self.restore_options.overwrite {
            Ok(())
        } else {
            self.set_phase(RestorePhase::Idle)?;
            Err(RestoreRefusal::PoolWritten.into())
        }
    }

    /// Empties the pool, since the interrupted restore may have had another dump.
    fn delete_restored_entries(&self) -> Result<(), AdminError> {
        let client = connect_for_bulk_transfer(self.options.clone())?;
        let delete_all = async || client.as_async().bulk_delete(..).await;
        block_on(repeat_request(delete_all)).map(drop).map_err(AdminError::Load)
    }

    /// Opens a new pool to all clients, or records that the lost ranges are restored. Returns how many of the
    /// `selected_count` entries were stored.
    pub(super) fn finish_restore(&mut self, selected_count: u64) -> Result<u64, AdminError> {
        let counts = self.count_kept_entries()?.zip(self.kept_entry_count);
        if read_pool_history(&self.options)?.loss_epoch != self.history.loss_epoch {
            return Err(AdminError::LossDuringRestore);
        }
        let state = self.history.restore;
        self.set_state(match (&self.repair, state.phase.get_owner()) {
            (Some(plan), _) => state.with_repair(plan.finished),
            (None, None) => state,
            (None, finished_owner) => RestoreState { finished_owner, ..RestoreState::default() },
        })?;
        let added_count = counts.map(|(after, before)| after.saturating_sub(before));
        Ok(added_count.map_or(selected_count, |count| count.min(selected_count)))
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

impl Drop for RestoreTarget {
    fn drop(&mut self) {
        let owner = self.history.restore.phase.get_owner();
        if owner.is_some() && owner == self.options.engine.restore.owner {
            tracing::warn!(
                "the pool answers no client until a restore has finished, or `restore --abandon` has run"
            );
        }
    }
}

fn connect_for_single_session(mut options: Options) -> Result<blocking::Client, AdminError> {
    options.engine.restore.is_single_session = true;
    connect_for_bulk_transfer(options)
}

fn sum_over_ranges(
    options: &Options,
    ranges: &KeyRangeSet,
    operation: impl AsyncFn(&Client, KeyRange) -> Result<u64, Error>,
) -> Result<u64, AdminError> {
    let ranges = ranges.list_ranges();
    if ranges.is_empty() {
        return Ok(0);
    }
    let client = connect_for_bulk_transfer(options.clone())?;
    let run_operation = async |range: KeyRange| {
        repeat_request(async || operation(client.as_async(), range.clone()).await).await
    };
    let calls = stream::iter(ranges).map(&run_operation);
    let counts = calls.buffer_unordered(RANGE_CONCURRENCY);
    block_on(counts.try_fold(0, async |sum, count| Ok(sum + count))).map_err(AdminError::Load)
}

/// A claimed pool counts as unwritten, because [`RestoreTarget::claim_pool`] checks and releases it.
fn has_client_writes(history: &PoolHistory) -> bool {
    history.is_written && history.restore.phase == RestorePhase::Idle
}

fn generate_owner() -> Result<u64, ConnectError> {
    getrandom::u64().map_err(|error| ConnectError::Io(io::Error::from(error)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestCluster;

    #[test]
    fn a_write_between_the_first_check_and_the_claim_refuses_the_restore() {
        let cluster = TestCluster::start();
        let options = cluster.get_options().with_threads(1);
        let client = crate::blocking::Client::connect(&options).unwrap();
        let mut target = RestoreTarget::connect(&options, &RestoreOptions::default()).unwrap();
        client.put("key", "value").unwrap();
        client.delete("key").unwrap();
        let result = target.claim_pool();
        assert!(matches!(result, Err(AdminError::RestoreRefused(RestoreRefusal::PoolWritten))));
        assert_eq!(read_pool_history(&options).unwrap().restore.phase, RestorePhase::Idle);
    }
}
