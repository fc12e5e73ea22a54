//! What a dump or a restore needs from the tree.

use std::num::NonZeroU32;
use std::rc::Rc;

use farleaf_fabric::Fabric;
use farleaf_membership::{
    Configuration, JoinError, Joiner, Lease, LossRecord, RestoreState, join_with_timeout,
};

use crate::lost_ranges::{LostRanges, read_current_record};
use crate::request::KeyRange;
use crate::salvage::convert_span;
use crate::setup::check_written;

/// The number of times that [`run_with_lease`] starts again because its lease has ended.
const MAX_RESTARTS: u32 = 16;

/// How the workers of a restore differ from others.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreAccess {
    /// Requests run while the [`RestorePhase`](farleaf_membership::RestorePhase) has this owner, and only then.
    pub owner: Option<u64>,
    /// Requests run while the last [`Repair`](farleaf_membership::Repair) has this owner, and the pool has lost
    /// nothing since that began.
    pub repair_owner: Option<NonZeroU32>,
    /// Requests run only in the first session of the worker, so the end of its lease fences it for good.
    pub is_single_session: bool,
    /// Requests for lost ranges run, although their loss is not accepted.
    pub enters_lost_ranges: bool,
    /// Loads store only the keys that are absent.
    pub keeps_existing_values: bool,
}

impl RestoreAccess {
    /// Returns whether the requests of the worker may run in a session in the epoch of `configuration`.
    pub(crate) fn is_permitted(&self, configuration: &Configuration, has_rejoined: bool) -> bool {
        let repair = configuration.restore.get_repair();
        let owns_repair = repair.owner == self.repair_owner
            && repair.loss_epoch == configuration.salvage_epoch.0 as u32
            && configuration.loss_record.is_some();
        configuration.restore.phase.get_owner() == self.owner
            && (self.repair_owner.is_none() || owns_repair)
            && !(self.is_single_session && has_rejoined)
    }
}

/// The state of a pool that decides whether a dump or a restore is safe.
#[derive(Clone, Debug)]
pub struct PoolHistory {
    /// The identity of the pool.
    pub pool_id: u64,
    /// The current epoch.
    pub epoch: u64,
    /// The last epoch with a session before the lost ranges were first listed, if that is known. A complete dump
    /// from a later one is newer than all data that has survived.
    pub surviving_epoch: Option<u64>,
    /// Whether the recovery that first listed them has proved that the surviving data is the latest.
    pub has_verified_survivors: bool,
    /// The `loss_epoch` before that recovery, or 0 if that is unknown.
    pub previous_loss_epoch: u64,
    /// The latest time from [`record_dump_time`] that a member has, or 0.
    pub dump_time_ms: u64,
    /// The epoch of the last recovery that may have lost entries, or 0.
    pub loss_epoch: u64,
    /// The lost ranges whose loss is not accepted, in ascending order.
    pub lost_ranges: Vec<KeyRange>,
    /// Those of them in which a recovery has left no entry, so that every entry comes from a restore.
    pub emptied_ranges: Vec<KeyRange>,
    /// Those in which only some keys may be lost. All other lost ranges have every acknowledged write.
    pub mixed_ranges: Vec<KeyRange>,
    /// The record of those ranges with its contents, if it is intact. [`recover_pool`](crate::recover_pool) can use a copy.
    pub loss_record: Option<(LossRecord, Vec<u8>)>,
    /// Whether they were restored only before the last recovery, which may have added others.
    pub has_outdated_repair: bool,
    /// Whether the mixed ranges may have entries from a restore of which `restore` has no record.
    pub has_untracked_repairs: bool,
    /// The progress of restores.
    pub restore: RestoreState,
    /// Whether the tree has taken a write since the pool was formatted.
    pub is_written: bool,
}

/// Returns the history of the pool that `addresses` lead to.
pub async fn read_pool_history(
    fabric: &Rc<Fabric>,
    addresses: &[String],
) -> Result<PoolHistory, JoinError> {
    run_with_lease(fabric, addresses, read_and_release).await
}

/// Stores the time of a new dump on every member, and returns it with the epoch of those members. It is at least
/// `min_time_ms`, and above each time that a member has.
pub async fn record_dump_time(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    min_time_ms: u64,
) -> Result<(u64, u64), JoinError> {
    let record_time = async |lease: &Lease| {
        let store_time = async {
            let time_ms = min_time_ms.max(lease.read_dump_time().await? + 1);
            lease.raise_dump_time(time_ms).await.map(|()| (time_ms, lease.configuration.epoch.0))
        };
        let result = lease.run_with_heartbeats(store_time).await;
        lease.release().await;
        result?
    };
    run_with_lease(fabric, addresses, record_time).await
}

/// Runs `work` under a new lease, which it must release.
async fn run_with_lease<T>(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    work: impl AsyncFn(&Lease) -> Result<T, JoinError>,
) -> Result<T, JoinError> {
    fabric.enable_flow_control();
    let joiner = Joiner::new(fabric.clone(), addresses.to_vec());
    for _ in 0..MAX_RESTARTS {
        let lease = join_with_timeout(&joiner).await?;
        if let Ok(output) = work(&lease).await {
            return Ok(output);
        }
    }
    Err(JoinError::Reconfiguring)
}

async fn read_and_release(lease: &Lease) -> Result<PoolHistory, JoinError> {
    let reads = async {
        futures::try_join!(read_current_record(lease), check_written(lease), lease.read_dump_time())
    };
    let result = lease.run_with_heartbeats(reads).await;
    lease.release().await;
    let (record, is_written, dump_time_ms) = result??;
    let (configuration, list) = (&lease.configuration, record.decode_list(|| None));
    Ok(PoolHistory {
        pool_id: configuration.pool_id,
        epoch: configuration.epoch.0,
        surviving_epoch: Some(list.session_epoch).filter(|&epoch| epoch > 0),
        has_verified_survivors: list.has_verified_survivors,
        previous_loss_epoch: list.first_epoch,
        dump_time_ms,
        loss_epoch: configuration.salvage_epoch.0,
        lost_ranges: KeyRangeSet(list.merge_classes()).list_ranges(),
        has_outdated_repair: list.has_outdated_repair(configuration),
        has_untracked_repairs: list.has_untracked_repairs,
        emptied_ranges: KeyRangeSet(list.emptied).list_ranges(),
        mixed_ranges: KeyRangeSet(list.mixed).list_ranges(),
        loss_record: configuration.loss_record.zip(record.join_chunks()),
        restore: configuration.restore,
        is_written,
    })
}

/// A union of key ranges.
pub struct KeyRangeSet(LostRanges);

impl KeyRangeSet {
    /// Returns the union of `ranges`, which may overlap and be in any order.
    pub fn new<'a>(ranges: impl IntoIterator<Item = &'a KeyRange>) -> Self {
        Self(LostRanges::from_spans(ranges.into_iter().filter_map(KeyRange::to_span).collect()))
    }

    /// Returns the keys that are also in `other`.
    pub fn intersect(&self, other: &Self) -> Self {
        Self(self.0.subtract(&self.0.subtract(&other.0)))
    }

    /// Returns disjoint ranges in ascending order.
    pub fn list_ranges(&self) -> Vec<KeyRange> {
        self.0.get_spans().iter().map(convert_span).collect()
    }

    /// Returns whether one of the ranges has `key`.
    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.0.contains_key(key)
    }
}

impl PartialEq for KeyRangeSet {
    fn eq(&self, other: &Self) -> bool {
        self.0.get_spans() == other.0.get_spans()
    }
}
