//! Makes the replicas of a shard equal before they change their roles.
//!
//! The locks of a shard stay behind on its old primary, and with them the record of which nodes may differ between
//! the replicas. So in the epoch of a move, the shard takes no write and no lock, and each locked node is rolled back and
//! unlocked. The primary does not change meanwhile. Any number of leases can thus do the work at once, and
//! none waits for a slow one.

use farleaf_fabric::SeededBug;
use farleaf_layout::NodeId;
use futures::future::try_join_all;

use super::configuration::{Replica, Shard, Transfer};
use super::copy::{get_link, list_shard_locks, post_copies};
use super::error::JoinError;
use super::lease::Lease;
use super::metadata::{locate_marker, wait_for_verb};

/// Rolls back and unlocks every node of the shard of the move `transfer`, and then sets its marker.
pub(super) async fn complete_move(lease: &Lease, transfer: &Transfer) -> Result<(), JoinError> {
    let Shard { primary, backup } = lease.configuration.shards[transfer.shard];
    let lock_words = list_shard_locks(lease, transfer.shard, primary).await?;
    if !lock_words.is_empty() {
        lease.fabric.count_event("move_rolled_back_locks");
        free_locks(lease, transfer, &lock_words).await?;
    }
    if transfer.target == backup {
        // On a primary, each mark would delay the first lock of its node.
        post_removals(lease, backup, &list_shard_locks(lease, transfer.shard, backup).await?);
    }
    let link = get_link(lease, transfer.target);
    let marker = link.write_word(locate_marker(transfer.target.extent), transfer.get_marker());
    wait_for_verb(link, marker).await?;
    lease.fabric.count_event("shard_moved");
    Ok(())
}

/// Rolls back and unlocks the nodes of `lock_words`, which ascend and are in the shard of the move `transfer`.
pub(super) async fn free_locks(
    lease: &Lease,
    transfer: &Transfer,
    lock_words: &[(NodeId, u64)],
) -> Result<(), JoinError> {
    let Shard { primary, backup } = lease.configuration.shards[transfer.shard];
    if !lease.fabric.has_bug(SeededBug("move-without-rollback")) {
        let nodes: Vec<_> = lock_words.iter().map(|&(node, _)| node).collect();
        let mut targets = vec![backup, transfer.target];
        targets.dedup();
        post_copies(lease, primary, &targets, &nodes).await?;
        let links = targets.into_iter().map(|target| get_link(lease, target));
        try_join_all(links.map(|link| wait_for_verb(link, link.ping()))).await?;
    }
    post_removals(lease, primary, lock_words);
    let link = get_link(lease, primary);
    wait_for_verb(link, link.ping()).await.map(drop)
}

fn post_removals(lease: &Lease, replica: Replica, lock_words: &[(NodeId, u64)]) {
    for &(node, word) in lock_words {
        let address = lease.configuration.geometry.locate_lock(replica.extent, node);
        get_link(lease, replica).compare_and_swap(address, word, 0);
    }
}
