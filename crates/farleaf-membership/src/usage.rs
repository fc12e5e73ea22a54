//! Counts the allocated nodes of a shard.

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_layout::{GROUP_NODES, NodeId};

use super::error::JoinError;
use super::lease::PartialLease;
use super::metadata::wait_for_verb;

/// Returns `stride` times the used counts of one in `stride` allocation tables of `shard`, or 0 if it
/// is unreachable. The sampled positions differ between shards.
pub(super) async fn count_used_nodes(
    lease: &PartialLease,
    shard: usize,
    stride: usize,
) -> Result<u64, JoinError> {
    let (geometry, replicas) = (lease.configuration.geometry, lease.configuration.shards[shard]);
    let reachable = [replicas.primary, replicas.backup]
        .into_iter()
        .find_map(|replica| Some((replica, lease.get_link(replica.get_member_index())?)));
    let Some((replica, link)) = reachable else { return Ok(0) };
    let first = geometry.get_first_node(shard).0;
    let tickets: Vec<_> = (first..first + geometry.get_shard_nodes())
        .step_by(GROUP_NODES as usize)
        .skip(shard % stride)
        .step_by(stride)
        .map(|table| link.read(geometry.locate_image(replica.extent, NodeId(table)), WORD_BYTES))
        .collect();
    let mut used_count = 0;
    for ticket in tickets {
        // The high half of the word counts the claimed nodes.
        let count = wait_for_verb(link, ticket).await?.get_word(0) as u32;
        used_count += u64::from(count.min(GROUP_NODES));
    }
    Ok(used_count * stride as u64)
}
