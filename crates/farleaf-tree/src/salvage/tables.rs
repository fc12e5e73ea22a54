//! The allocation tables of a pool in which no session runs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use farleaf_fabric::LeaseId;
use farleaf_membership::{Configuration, RecoveryError, Survivors};
use farleaf_pool::layout::{NodeId, Pointer};
use farleaf_pool::table::{GROUP_CAPACITY, NodeState, Table, TableEntry};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::CONCURRENCY;

/// The claimant of new nodes. No session sees it, since a finished recovery leaves no claim.
const CLAIMANT: LeaseId = LeaseId(2);

pub(super) struct Tables {
    tables: BTreeMap<NodeId, Table>,
    changed: BTreeSet<NodeId>,
    /// The tables that have a free node: those with a backup, and the others. They take turns, so
    /// that new nodes are spread over the members.
    candidates: [VecDeque<NodeId>; 2],
}

impl Tables {
    /// Every table counts as changed, since an interrupted run may have written only its backup.
    pub(super) fn new(tables: BTreeMap<NodeId, Table>) -> Self {
        Self { changed: tables.keys().copied().collect(), tables, candidates: Default::default() }
    }

    /// Makes all free nodes available to [`Tables::claim_node`], and returns their number. It visits
    /// every table, so it must run between two leases.
    pub(super) fn collect_free_nodes(&mut self, configuration: &Configuration) -> usize {
        let Configuration { geometry, shards, .. } = configuration;
        let count_free = |node: &NodeId| GROUP_CAPACITY - self.tables[node].get_used_count();
        let mut nodes: Vec<_> =
            self.tables.keys().copied().filter(|it| count_free(it) > 0).collect();
        let free_count = nodes.iter().map(|node| count_free(node) as usize).sum();
        nodes.sort_by_key(|node| node.0 % geometry.get_shard_nodes());
        let has_backup = |node: &NodeId| shards[geometry.get_shard(*node)].has_backup();
        self.candidates = <[_; 2]>::from(nodes.into_iter().partition(has_backup));
        free_count
    }

    /// Frees the nodes of a loss record. Their images stay, so an interrupted run can read them again.
    pub(super) async fn free_record(
        survivors: &Survivors,
        pointers: &[Pointer],
    ) -> Result<(), RecoveryError> {
        for &Pointer { node, generation } in pointers {
            survivors.roll_back_group(node.get_table()).await?;
            let image = survivors.read_nodes(node.get_table(), 1).await?;
            let mut table = Table::decode(&image.expect("the owner has every shard"));
            table.set_entry(node, TableEntry { generation, state: NodeState::Free });
            survivors.write_node(node.get_table(), table.as_bytes()).await?;
        }
        Ok(())
    }

    /// Returns the nodes that are not free.
    pub(super) fn list_allocated(&self) -> impl Iterator<Item = Pointer> {
        let entries = self.tables.iter().flat_map(|(&node, table)| {
            Table::list_nodes(node).map(|node| (node, table.get_entry(node)))
        });
        entries
            .filter(|(_, entry)| entry.state != NodeState::Free)
            .map(|(node, entry)| Pointer { node, generation: entry.generation })
    }

    fn set_state(&mut self, Pointer { node, generation }: Pointer, state: NodeState) {
        // The table of a lost shard is missing in a survey that only reads.
        if let Some(table) = self.tables.get_mut(&node.get_table()) {
            table.set_entry(node, TableEntry { generation, state });
            self.changed.insert(node.get_table());
        }
    }

    pub(super) fn mark_linked(&mut self, pointer: Pointer) {
        self.set_state(pointer, NodeState::InUse);
    }

    pub(super) fn mark_unproven(&mut self, pointer: Pointer) {
        self.set_state(pointer, NodeState::UNPROVEN);
    }

    pub(super) fn claim_node(&mut self) -> Result<Pointer, RecoveryError> {
        let queue = self.candidates.iter_mut().find(|queue| !queue.is_empty());
        let queue = queue.ok_or(RecoveryError::PoolFull)?;
        let table_node = queue.pop_front().expect("the queue is not empty");
        let table = &self.tables[&table_node];
        if table.get_used_count() + 1 < GROUP_CAPACITY {
            queue.push_back(table_node);
        }
        let is_free = |node: &NodeId| table.get_entry(*node).state == NodeState::Free;
        let node =
            Table::list_nodes(table_node).find(is_free).expect("a candidate has a free node");
        let pointer = Pointer { node, generation: table.get_entry(node).get_next_generation() };
        self.set_state(pointer, NodeState::Claimed(CLAIMANT));
        Ok(pointer)
    }

    /// Frees nodes, and erases them first, since workers may still have pointers to them.
    pub(super) async fn free_nodes(
        &mut self,
        survivors: &Survivors,
        pointers: &[Pointer],
    ) -> Result<(), RecoveryError> {
        for batch in pointers.chunks(CONCURRENCY) {
            try_join_all(batch.iter().map(|it| survivors.write_node(it.node, &[]))).await?;
            for &pointer in batch {
                // An unproven node may be from an outdated replica, and have had later generations.
                let entry = self.tables[&pointer.node.get_table()].get_entry(pointer.node);
                let is_unproven = entry.state == NodeState::UNPROVEN;
                let generation =
                    if is_unproven { entry.get_distant_generation() } else { pointer.generation };
                self.set_state(Pointer { generation, ..pointer }, NodeState::Free);
            }
        }
        self.write_changes(survivors).await
    }

    pub(super) async fn write_changes(
        &mut self,
        survivors: &Survivors,
    ) -> Result<(), RecoveryError> {
        let changed = std::mem::take(&mut self.changed);
        let write_table = |node| survivors.write_node(node, self.tables[&node].as_bytes());
        let writes = stream::iter(changed).map(write_table).buffer_unordered(CONCURRENCY);
        Ok(writes.try_collect().await?)
    }
}
