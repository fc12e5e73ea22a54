//! Completes the interrupted commits of a member that has resumed from its redo log, before any session uses it.
//!
//! Such a log may have lost confirmed records. [`starts`](crate::starts) detects that if a change on another member
//! has followed from one of them. Otherwise the member lacks only the last step of some commits, which may have been
//! acknowledged. It still has their locks, since the write to the backup followed from the lock. The backup still has
//! their marks, since the removal would have followed from the lost step.
//!
//! So a locked node with a marked backup takes the image of that backup, as in a promotion. Its lock stays for the
//! recovery of its lease, which then finds equal replicas. No copy may follow the start of a session, so each shard has one
//! lease that copies it, and a successor fences that lease. From format level 5 on, the waiting leases share the
//! [`parts`]. Below it, one lease does all the work.

mod parts;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::Call;
use farleaf_fabric::{FormatLevel, LeaseId, SeededBug};
use farleaf_layout::lock_word::is_commit_mark;
use farleaf_layout::{NODE_BYTES, NodeId};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::contact::{list_leases, send_call};
use crate::copy::{list_incomplete_groups, list_shard_locks};
use crate::error::JoinError;
use crate::lease::Lease;
use crate::lease_tables::LeaseTables;
use crate::metadata::{ROLL_FORWARD_LOCK, ROLLED_FORWARD_START_WORD, read_word, wait_for_verb};
use crate::starts::{KnownStarts, Starts};

/// A lease that waits for another checks at intervals of this time and a round trip.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Each shard has at most 256 KiB of lock words in flight.
const SHARD_CONCURRENCY: usize = 32;
/// The nodes of all shards have at most 16 MiB in flight. A copy takes three round trips and a sync.
const NODE_CONCURRENCY: usize = 4096;

/// Returns once no member of `lease` awaits a roll-forward. `starts` has those of every member.
pub(super) async fn roll_forward_members(
    lease: &Rc<Lease>,
    known_starts: &KnownStarts,
    starts: &[Option<Starts>],
) -> Result<(), JoinError> {
    let (fabric, lease_tables) = (&lease.fabric, LeaseTables::new(lease.clone()));
    if lease.configuration.level >= FormatLevel::LEVEL_5
        && !fabric.has_bug(SeededBug("roll-forward-by-one-lease"))
    {
        return parts::roll_forward_parts(lease, &lease_tables, known_starts, starts).await;
    }
    while !list_pending_members(lease, starts).await?.is_empty() {
        if !try_lock_roll_forward(lease, &lease_tables).await? {
            fabric.sleep(POLL_INTERVAL + fabric.get_round_trip()).await;
            continue;
        }
        let members = fence_other_leases(lease, known_starts, starts).await?;
        roll_forward_shards(lease, &members, |_| true).await?;
        record_completion(lease, &members);
        lease.links[0].compare_and_swap(ROLL_FORWARD_LOCK, lease.id.0, 0);
    }
    Ok(())
}

/// Fences the leases from before the restart and the previous holder of each lock that `lease` has taken. Returns
/// the members that then await a roll-forward, as [`list_pending_members`] does.
async fn fence_other_leases(
    lease: &Lease,
    known_starts: &KnownStarts,
    starts: &[Option<Starts>],
) -> Result<Vec<(usize, u64)>, JoinError> {
    // A session from before the restart could still remove a mark, or write a backup.
    revoke_partial_leases(lease).await?;
    if !lease.fabric.has_bug(SeededBug("verify-before-revocation")) {
        known_starts.verify(&lease.to_partial(), starts).await?;
    }
    list_pending_members(lease, starts).await
}

/// Rolls forward each shard whose index `is_selected` and whose primary is on one of `members`.
async fn roll_forward_shards(
    lease: &Lease,
    members: &[(usize, u64)],
    is_selected: impl Fn(usize) -> bool,
) -> Result<(), JoinError> {
    let shards = lease.configuration.shards.iter().enumerate().filter(|&(index, shard)| {
        let primary = shard.primary.get_member_index();
        is_selected(index)
            && shard.has_backup()
            && members.iter().any(|&(member, _)| member == primary)
    });
    stream::iter(shards)
        .map(|(index, _)| list_locked_nodes(lease, index))
        .buffer_unordered(SHARD_CONCURRENCY)
        .map_ok(|nodes| stream::iter(nodes).map(Ok))
        .try_flatten()
        .try_for_each_concurrent(NODE_CONCURRENCY, |node| roll_forward_node(lease, node))
        .await
}

/// Permits sessions on `members`, all of whose shards are rolled forward.
fn record_completion(lease: &Lease, members: &[(usize, u64)]) {
    for &(member, start) in members {
        lease.links[member].write_word(ROLLED_FORWARD_START_WORD, start);
    }
}

/// Returns each member that awaits a roll-forward, with the record word of its running start.
async fn list_pending_members(
    lease: &Lease,
    starts: &[Option<Starts>],
) -> Result<Vec<(usize, u64)>, JoinError> {
    let resumed = starts.iter().flatten().enumerate().filter(|it| it.1.has_resumed_from_log());
    let checks = resumed.map(async |(member, starts)| {
        let word = read_word(&lease.links[member], ROLLED_FORWARD_START_WORD).await?;
        Ok::<_, JoinError>((word != starts.get_latest()).then_some((member, starts.get_latest())))
    });
    Ok(try_join_all(checks).await?.into_iter().flatten().collect())
}

/// Takes the lock unless a live lease has it. [`revoke_partial_leases`] fences the previous holder.
async fn try_lock_roll_forward(lease: &Lease, tables: &LeaseTables) -> Result<bool, JoinError> {
    let link = &lease.links[0];
    let word = read_word(link, ROLL_FORWARD_LOCK).await?;
    if lease.fabric.has_bug(SeededBug("roll-forward-without-lock")) {
        return Ok(true);
    } else if word != 0 && tables.check_live(LeaseId(word)).await? {
        return Ok(false);
    }
    let swap = link.compare_and_swap(ROLL_FORWARD_LOCK, word, lease.id.0);
    Ok(wait_for_verb(link, swap).await?.get_word(0) == word)
}

/// Ends every lease that is live on only some members. A worker that was just joining tries again.
async fn revoke_partial_leases(lease: &Lease) -> Result<(), JoinError> {
    let list_live_leases = async |link| {
        let leases = list_leases(link).await?.leases.into_iter();
        Ok::<BTreeSet<_>, JoinError>(
            leases.filter(|it| it.ended_for_ms.is_none()).map(|it| it.id).collect(),
        )
    };
    let live_leases = try_join_all(lease.links.iter().map(list_live_leases)).await?;
    let is_partial = |id: &&LeaseId| {
        live_leases.iter().any(|ids| !ids.contains(id))
            && !lease.fabric.has_bug(SeededBug("roll-forward-without-revocation"))
    };
    let revocations = lease.links.iter().zip(&live_leases).flat_map(|(link, ids)| {
        ids.iter().filter(is_partial).map(|&lease| send_call(link, &Call::Revoke { lease }))
    });
    try_join_all(revocations).await.map(drop)
}

/// Returns the locked nodes of `shard` that can have a commit on its backup.
async fn list_locked_nodes(lease: &Lease, shard: usize) -> Result<Vec<NodeId>, JoinError> {
    let lock_words =
        list_shard_locks(lease, shard, lease.configuration.shards[shard].primary).await?;
    let mut nodes: Vec<_> = lock_words.into_iter().map(|(node, _)| node).collect();
    // A group that is not on its new backup has taken no commit since that transfer began. Its primary stays as it is.
    for transfer in lease.configuration.transfers.iter().filter(|it| it.shard == shard) {
        if transfer.is_mirror() && lease.fabric.has_bug(SeededBug("roll-forward-skips-mirrors")) {
            nodes.clear();
        }
        if transfer.fills_replica()
            && !nodes.is_empty()
            && !lease.fabric.has_bug(SeededBug("roll-forward-ignores-transfers"))
        {
            let tables = list_incomplete_groups(lease, transfer).await?;
            nodes.retain(|node| !tables.contains(&node.get_table()));
        }
    }
    Ok(nodes)
}

/// Copies the locked `node` from its backup if that has a mark.
async fn roll_forward_node(lease: &Lease, node: NodeId) -> Result<(), JoinError> {
    let geometry = lease.configuration.geometry;
    let shard = &lease.configuration.shards[geometry.get_shard(node)];
    let [source, target] =
        [shard.backup, shard.primary].map(|it| &lease.links[it.get_member_index()]);
    let word = read_word(source, geometry.locate_lock(shard.backup.extent, node)).await?;
    if is_commit_mark(word) && !lease.fabric.has_bug(SeededBug("skip-roll-forward")) {
        lease.fabric.count_event("commit_rolled_forward");
        let read = source.read(geometry.locate_image(shard.backup.extent, node), NODE_BYTES);
        let image = wait_for_verb(source, read).await?;
        let write = target.write(geometry.locate_image(shard.primary.extent, node), &image);
        wait_for_verb(target, write).await?;
    }
    Ok(())
}
