//! Takes the copy lock of a move from a lease that copies slowly.
//!
//! A batch of moves stops all writes, and any lease may take part in it, also one on a slow link. Revoking
//! that lease costs little, since no write runs and the end of the batch ends every lease.

use std::time::Duration;

use farleaf_fabric::LeaseId;
use farleaf_fabric::control::Call;
use futures::future::try_join_all;

use super::GROUP_CONCURRENCY;
use super::speed::CopyLink;
use crate::configuration::{Progress, Purpose, Transfer};
use crate::contact::{send_call, sleep_randomly};
use crate::copy::{CHUNK_NODES, list_incomplete_groups};
use crate::error::JoinError;
use crate::lease::Lease;
use crate::lease_tables::LeaseTables;

/// The mean time between the starts of two observations, by any workers.
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(50);
/// An observer compares the progress of the copiers with its own speed at intervals of this time.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(200);
/// A copier is revoked only by a lease that is this many times as fast, so two never revoke each other.
const MIN_SPEED_RATIO: u32 = 2;

/// A move whose copy lock another live lease has.
struct ForeignMove {
    transfer: Transfer,
    holder: LeaseId,
    incomplete_group_count: usize,
}

/// Runs for the whole epoch if it has a batch of moves, and otherwise returns at once.
pub(super) async fn preempt_slow_movers(
    lease: &Lease,
    lease_tables: &LeaseTables,
) -> Result<(), JoinError> {
    let fabric = &lease.fabric;
    while lease.configuration.has_moves() {
        let live_count = lease_tables.count_live().await? as u32;
        sleep_randomly(fabric, 2 * OBSERVATION_INTERVAL * live_count).await;
        let mut moves = list_foreign_moves(lease, lease_tables).await?;
        let started_at = fabric.get_time();
        while !moves.is_empty() {
            fabric.sleep(COMPARISON_INTERVAL).await;
            let elapsed = fabric.get_time() - started_at;
            let current_moves = list_foreign_moves(lease, lease_tables).await?;
            let count_copied_groups = |earlier: &ForeignMove| {
                let is_same = |it: &&ForeignMove| {
                    (it.transfer.shard, it.holder) == (earlier.transfer.shard, earlier.holder)
                };
                let remaining_count = current_moves.iter().find(is_same)?.incomplete_group_count;
                Some(earlier.incomplete_group_count.saturating_sub(remaining_count))
            };
            moves.retain(|it| count_copied_groups(it).is_some());
            let Some(slowest) = moves.iter().min_by_key(|it| count_copied_groups(it)) else {
                break;
            };
            // The groups in flight may be nearly complete.
            let group_count = count_copied_groups(slowest).unwrap_or(0) + GROUP_CONCURRENCY;
            let own_time =
                estimate_group_time(lease, &slowest.transfer).await? * group_count as u32;
            if own_time * MIN_SPEED_RATIO < elapsed {
                fabric.count_event("slow_mover_revoked");
                let revoke = Call::Revoke { lease: slowest.holder };
                try_join_all(lease.links.iter().map(|link| send_call(link, &revoke))).await?;
            }
        }
    }
    Ok(())
}

async fn list_foreign_moves(
    lease: &Lease,
    lease_tables: &LeaseTables,
) -> Result<Vec<ForeignMove>, JoinError> {
    let transfers = &lease.configuration.transfers;
    let progress = lease.to_partial().read_progress(transfers).await?;
    let describe_move = async |(&transfer, progress): (&Transfer, Progress)| {
        let is_foreign = |&holder: &LeaseId| holder != lease.id && !progress.is_complete;
        match progress.lock_holder.filter(is_foreign) {
            Some(holder)
                if matches!(transfer.purpose, Purpose::Move(_))
                    && lease_tables.check_live(holder).await? =>
            {
                let incomplete_group_count = list_incomplete_groups(lease, &transfer).await?.len();
                Ok(Some(ForeignMove { transfer, holder, incomplete_group_count }))
            }
            _ => Ok::<_, JoinError>(None),
        }
    };
    let moves = try_join_all(transfers.iter().zip(progress).map(describe_move)).await?;
    Ok(moves.into_iter().flatten().collect())
}

/// Returns how long this lease would take for one group of `transfer`. It reads from the source and writes to
/// the target, so a slow or shared link of a server counts against this lease as it does against the copier.
async fn estimate_group_time(lease: &Lease, transfer: &Transfer) -> Result<Duration, JoinError> {
    let links = CopyLink::list_for_transfer(lease, transfer);
    let estimates = links.map(|link| link.estimate_group_time(lease, CHUNK_NODES, Duration::ZERO));
    Ok(try_join_all(estimates).await?.into_iter().sum())
}
