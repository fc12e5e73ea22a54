//! Chooses the size of a batch of moves, which stops all writes until its dirty groups are copied.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_layout::table::Table;
use farleaf_layout::{GROUP_NODES, NODE_BYTES, NodeId};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::speed::CopyLink;
use crate::configuration::Transfer;
use crate::copy::{list_incomplete_groups, list_used_nodes};
use crate::error::JoinError;
use crate::lease::Lease;
use crate::metadata::wait_for_verb;

/// A batch has at most this many shards. Unless its first shard exceeds the limits, it has at most this many
/// dirty groups, which occupy no link for longer than this.
const MAX_BATCH_MOVES: usize = 64;
const MAX_BATCH_GROUPS: usize = 64;
const MAX_BATCH_COPY_TIME: Duration = Duration::from_secs(2);
/// The speed of a link is the best of this many estimates, since one delayed probe lowers an estimate.
const ESTIMATE_COUNT: usize = 3;
/// The probes of a link grow to one node for this many that it would carry.
const NODES_PER_PROBED_NODE: usize = 32;
/// This many tables are read at a time.
const TABLE_READ_CONCURRENCY: usize = 8;

/// Returns how many of the precopies, which are all complete, form the next batch of moves.
pub(crate) async fn choose_move_count(lease: &Lease) -> Result<usize, JoinError> {
    let moves = lease.configuration.transfers.iter().filter_map(|it| it.to_move());
    let list_dirty = async |transfer| {
        Ok::<_, JoinError>((transfer, list_incomplete_groups(lease, &transfer).await?))
    };
    let mut moves = try_join_all(moves.take(MAX_BATCH_MOVES).map(list_dirty)).await?;
    let mut group_count = 0;
    moves.retain(|(_, tables)| {
        group_count += tables.len();
        group_count <= MAX_BATCH_GROUPS
    });
    Ok(count_moves_within_time(lease, &moves).await?.max(1))
}

/// Returns how many of `moves`, each with the tables of its dirty groups, are copied in [`MAX_BATCH_COPY_TIME`].
async fn count_moves_within_time(
    lease: &Lease,
    moves: &[(Transfer, Vec<NodeId>)],
) -> Result<usize, JoinError> {
    let groups = moves.iter().enumerate().flat_map(|(index, (transfer, tables))| {
        tables.iter().map(move |&table| (index, transfer, table))
    });
    let counts =
        groups.clone().map(|(_, transfer, table)| count_copied_nodes(lease, transfer, table));
    let node_counts: Vec<_> =
        stream::iter(counts).buffered(TABLE_READ_CONCURRENCY).try_collect().await?;
    let mut loads = BTreeMap::<_, Vec<_>>::new();
    for ((move_index, transfer, _), node_count) in groups.zip(node_counts) {
        for link in CopyLink::list_for_transfer(lease, transfer) {
            let load = loads.entry(link).or_default();
            load.push((move_index, load.last().map_or(0, |&(_, total)| total) + node_count));
        }
    }
    // `load` has the index of the move of each group, and the nodes on the link up to that group.
    let find_first_excess = async |(link, load): (CopyLink, Vec<(usize, usize)>)| {
        let limit = measure_node_limit(lease, link, load[load.len() - 1].1).await?;
        Ok::<_, JoinError>(load.iter().find(|&&(_, total)| total > limit).map(|&(index, _)| index))
    };
    let indexes = try_join_all(loads.into_iter().map(find_first_excess)).await?;
    Ok(indexes.into_iter().flatten().min().unwrap_or(moves.len()))
}

/// Returns the number of nodes that `transfer` copies in the group of `table`.
async fn count_copied_nodes(
    lease: &Lease,
    transfer: &Transfer,
    table: NodeId,
) -> Result<usize, JoinError> {
    let source = lease.configuration.shards[transfer.shard].primary;
    let link = &lease.links[source.get_member_index()];
    let address = lease.configuration.geometry.locate_image(source.extent, table);
    let image = wait_for_verb(link, link.read(address, NODE_BYTES)).await?;
    Ok(list_used_nodes(table, &Table::decode(&image)).len())
}

/// Returns how many nodes pass `link` in [`MAX_BATCH_COPY_TIME`]. It stops measuring at `required_count`.
async fn measure_node_limit(
    lease: &Lease,
    link: CopyLink,
    required_count: usize,
) -> Result<usize, JoinError> {
    let (latency, mut node_count) = (link.measure_latency(lease).await?, 0);
    let probe_nodes = required_count / NODES_PER_PROBED_NODE;
    for _ in 0..ESTIMATE_COUNT {
        let node_time = link.estimate_group_time(lease, probe_nodes, latency).await? / GROUP_NODES;
        node_count = node_count.max(MAX_BATCH_COPY_TIME.div_duration_f64(node_time) as usize);
        if node_count >= required_count {
            break;
        }
    }
    Ok(node_count)
}
