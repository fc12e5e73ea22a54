//! Claims of consecutive nodes with one generation, whose pointers others can compute.

use std::rc::Rc;

use super::Allocator;
use farleaf_membership::Shard;

use crate::layout::{GROUP_NODES, NodeId, Pointer};
use crate::table::{GROUP_CAPACITY, NodeState, Table, TableEntry};

/// An extent lies unused for a while, so it leaves this many nodes of its group to other claims.
const RESERVED_NODES: u32 = GROUP_NODES / 16;
const MIN_NODE_COUNT: usize = 4;
/// The tables that are probed for each degree of closeness to a node.
const PROBE_COUNT: usize = 4;

/// Claims up to `count` nodes from the longest range of free ones in `table`, which is at `table_node`.
fn claim_range(
    table: &mut Table,
    table_node: NodeId,
    count: usize,
    state: NodeState,
) -> Option<(Pointer, usize)> {
    let is_free = |node: &NodeId| table.get_entry(*node).state == NodeState::Free;
    let nodes: Vec<_> = Table::list_nodes(table_node).collect();
    let free_ranges = nodes.split(|node| !is_free(node));
    let range = free_ranges.min_by_key(|range| count.saturating_sub(range.len()))?;
    let available = GROUP_CAPACITY.saturating_sub(table.get_used_count() + RESERVED_NODES) as usize;
    let range = &range[..range.len().min(count).min(available)];
    let newest =
        range.iter().map(|&node| table.get_entry(node)).max_by_key(|entry| entry.generation)?;
    // After a wrap, the next generation could be one that a node of the range has just had.
    if range.len() < MIN_NODE_COUNT.min(count) || newest.generation == Pointer::MAX_GENERATION {
        return None;
    }
    let generation = newest.get_next_generation();
    range.iter().for_each(|&node| table.set_entry(node, TableEntry { generation, state }));
    Some((Pointer { node: range[0], generation }, range.len()))
}

impl Allocator {
    /// Claims up to `count` consecutive nodes, if possible on the replicas of `neighbor`. Returns the
    /// first and their number. The caller ends each claim, and locks a node with
    /// [`Allocator::start_lock`] before it uses it.
    pub async fn claim_extent(
        self: &Rc<Self>,
        count: usize,
        neighbor: Option<NodeId>,
    ) -> Option<(Pointer, usize)> {
        if self.is_scarce() {
            return None;
        }
        let table_node = self.find_extent_table(count, neighbor).await?;
        self.open_claims(table_node, count).await;
        let state = NodeState::Claimed(self.session.lease.id);
        let claim = move |table: &mut Table| claim_range(table, table_node, count, state);
        let extent = self.session.update_table(table_node, claim).await;
        self.close_claims(table_node, count - extent.map_or(0, |(_, claimed_count)| claimed_count));
        extent
    }

    /// Frees the unused extent of `count` nodes from `first` on.
    pub fn free_extent(self: &Rc<Self>, first: Pointer, count: usize) {
        for node in (first.node.0..).take(count).map(NodeId) {
            self.finalize_claim(Pointer { node, ..first }, NodeState::Free);
        }
    }

    /// Probes a few writable tables on both replicas of `neighbor`, on its primary, and anywhere.
    async fn find_extent_table(&self, count: usize, neighbor: Option<NodeId>) -> Option<NodeId> {
        let (session, configuration) = (&self.session, &self.session.lease.configuration);
        let (geometry, near) =
            (configuration.geometry, neighbor.map(|node| session.get_shard(node)));
        let count_shared = |shard: &Shard| match near {
            Some(near) if near.primary.member == shard.primary.member => {
                1 + usize::from(near.backup.member == shard.backup.member)
            }
            _ => 0,
        };
        let (mut probes, shard_count) = (Vec::new(), self.open_shards.get_count());
        for shared_count in (0..=2).rev() {
            let shards = configuration.shards[..shard_count].iter().enumerate();
            let is_candidate = |shard: &Shard| {
                count_shared(shard) == shared_count && !session.avoidance.is_shard_avoided(shard)
            };
            let indexes: Vec<_> = shards.filter(|it| is_candidate(it.1)).map(|it| it.0).collect();
            for _ in (0..PROBE_COUNT).filter(|_| !indexes.is_empty()) {
                let first =
                    geometry.get_first_node(indexes[session.fabric.choose_index(indexes.len())]);
                let offset = session.fabric.choose_index(geometry.get_shard_nodes() as usize);
                let table = NodeId(first.0 + offset as u32).get_table();
                if session.is_writable(table) {
                    probes.push((table, session.read(table, 0, 8)));
                }
            }
        }
        let (mut best, probe_count, mut free_count) = (None, probes.len(), 0);
        for (table, read) in probes {
            let used_count = read.wait().await.get_word(0) as u32;
            free_count += GROUP_CAPACITY.saturating_sub(used_count) as usize;
            let available =
                (GROUP_CAPACITY.saturating_sub(used_count + RESERVED_NODES) as usize).min(count);
            if available >= MIN_NODE_COUNT.min(count)
                && best.is_none_or(|(other, _)| available > other)
            {
                best = Some((available, table));
            }
        }
        // The tables near `neighbor` fill up first, so they are no fair sample.
        if best.is_none_or(|(available, _)| available < count)
            && self.open_shards.is_crowded(shard_count, probe_count, free_count)
        {
            self.open_shards.open_more(shard_count);
        }
        best.map(|(_, table)| table)
    }
}

#[cfg(test)]
mod tests {
    use farleaf_fabric::LeaseId;

    use super::*;

    #[test]
    fn an_extent_is_consecutive_and_newer_than_each_of_its_nodes() {
        let (mut table, state) = (Table::default(), NodeState::Claimed(LeaseId(9)));
        table.set_entry(NodeId(6), TableEntry { generation: 1, state: NodeState::InUse });
        table.set_entry(NodeId(10), TableEntry { generation: 7, state: NodeState::Free });
        let first = Pointer { node: NodeId(7), generation: 8 };
        assert_eq!(claim_range(&mut table, NodeId(0), 20, state), Some((first, 20)));
        assert!(
            (7..27)
                .all(|node| table.get_entry(NodeId(node)) == TableEntry { generation: 8, state })
        );

        let first = Pointer { node: NodeId(27), generation: 1 };
        assert_eq!(claim_range(&mut table, NodeId(0), 250, state), Some((first, 218)));
        assert_eq!(claim_range(&mut table, NodeId(0), 4, state), None);
    }
}
