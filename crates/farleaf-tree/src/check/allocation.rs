//! Verifies the allocation tables and the lock words, and finds leaked nodes.

use farleaf_fabric::LeaseId;
use farleaf_pool::layout::{GROUP_NODES, NodeId, Pointer};
use farleaf_pool::table::{NodeState, Table};
use farleaf_pool::{get_lock_holder, wait_for_reply};
use futures::{StreamExt, stream};

use super::{Checker, Problem, ProblemKind, Work};
use crate::format::image::Image;
use crate::format::node::{Node, ROOT};
use crate::format::overflow;
use crate::key::Probe;
use crate::request::Bytes;

/// The number of searches for leaked nodes that run at a time, per table.
const SEARCH_CONCURRENCY: usize = 4;

/// The position in the tree at which a node is linked, if it is linked at all.
enum Position {
    TreeNode { level: u8, high: Bytes },
    OverflowNode { key: Bytes },
}

impl Checker<'_> {
    pub(super) async fn check_table(&self, node: NodeId) {
        let work = Work::Table(node);
        let read_locks = |replica| self.read_lock_words(replica, node, GROUP_NODES as usize);
        let locks = read_locks(self.get_shard(node).primary);
        let backup = self.get_complete_backup(node);
        let backup_reads = backup.map(|backup| (self.read_image(backup, node), read_locks(backup)));
        let image = self.read_primary(node).await;
        let table = Table::decode(&image);
        if self.mark_counted(node) {
            self.count_locks(node, &table, wait_for_reply(locks).await.as_chunks().0);
        }

        let mut used_count = 0;
        for node in
            Table::list_nodes(node).filter(|&it| table.get_entry(it).state != NodeState::Free)
        {
            self.is_leak_candidate.borrow_mut().insert(node.0 as usize);
            used_count += 1;
        }
        if used_count != table.get_used_count() && self.is_at_rest(node, &image).await {
            let stored_count = table.get_used_count();
            let description =
                format!("the table counts {stored_count} used nodes and lists {used_count}");
            self.add_finding(
                &work,
                Problem::new(ProblemKind::Table, node, description),
                self.get_checksum_key().hash_body(&image),
            );
        }
        if let Some((backup_image, backup_locks)) = backup_reads {
            self.compare_backup(&work, node, &image, backup_image, |_| false).await;
            let words = wait_for_reply(backup_locks).await;
            if words
                .as_chunks()
                .0
                .iter()
                .any(|it| get_lock_holder(u64::from_le_bytes(*it)).is_some())
            {
                let description = "the backup of this group has a lock";
                self.add_finding(
                    &work,
                    Problem::new(ProblemKind::BackupLock, node, description),
                    0,
                );
            }
        }
    }

    fn is_live(&self, lease: LeaseId) -> bool {
        self.live_leases.borrow().contains(&lease)
    }

    fn count_locks(&self, table_node: NodeId, table: &Table, lock_words: &[[u8; 8]]) {
        let mut report = self.report.borrow_mut();
        for (node, word) in (table_node.0..).map(NodeId).zip(lock_words) {
            let Some(holder) = get_lock_holder(u64::from_le_bytes(*word)) else { continue };
            let is_claimant =
                node != table_node && table.get_entry(node).state == NodeState::Claimed(holder);
            report.locked_nodes += u64::from(!(is_claimant && self.is_live(holder)));
            report.stale_locks += u64::from(!self.is_live(holder));
        }
    }

    /// Searches the tree for each allocated node of the table that the traversal did not reach. It
    /// may have been linked meanwhile, or belong to a span of another part.
    pub(super) async fn check_leaks(&self, table_node: NodeId) {
        let work = Work::Leaks(table_node);
        let table = Table::decode(&self.read_primary(table_node).await);
        let is_candidate =
            |node: &NodeId| self.is_leak_candidate.borrow().contains(node.0 as usize);
        let find_leak = async |node: NodeId| {
            let entry = table.get_entry(node);
            let pointer = Pointer { node, generation: entry.generation };
            match entry.state {
                NodeState::Free => {}
                NodeState::Claimed(lease) if self.is_live(lease) => {
                    self.report.borrow_mut().spare_nodes += 1;
                }
                state => match self.check_linked(pointer).await {
                    Some(true) => {}
                    Some(false) if state == NodeState::InUse => return Some(pointer),
                    Some(false) => {
                        self.report.borrow_mut().leaked_nodes += 1;
                        self.report.borrow_mut().unsettled_nodes += 1;
                    }
                    None => {
                        let problem = Problem::new(ProblemKind::Leak, node, "the search failed");
                        self.add_inconclusive_finding(&work, problem);
                        return None;
                    }
                },
            }
            self.mark_counted(node);
            None
        };
        let candidates = stream::iter(Table::list_nodes(table_node).filter(is_candidate));
        let leaks = candidates.map(find_leak).buffered(SEARCH_CONCURRENCY);
        let leaks: Vec<Pointer> = leaks.filter_map(async |leak| leak).collect().await;
        if let Some(first) = leaks.first() {
            let description =
                format!("{} nodes are in use and not linked, first {first:?}", leaks.len());
            let problem = Problem::new(ProblemKind::Leak, table_node, description);
            let evidence = leaks.iter().fold(0, |sum: u64, leak| sum.wrapping_add(leak.to_word()));
            self.add_finding(
                &work,
                Problem { node_count: leaks.len() as u32, ..problem },
                evidence,
            );
        }
    }

    /// Returns whether a parent, a sibling or a leaf refers to `pointer`, or `None` if the search
    /// met a node that does not fit.
    async fn check_linked(&self, pointer: Pointer) -> Option<bool> {
        let decode =
            |image: &[u8]| match overflow::decode_node(self.get_checksum_key(), pointer, image) {
                Some((key, _)) => Some(Position::OverflowNode { key: Bytes::from_slice(key) }),
                None => Image::decode_locked(self.get_checksum_key(), pointer, image)
                    .map(|(node, _)| Position::TreeNode { level: node.level, high: node.high }),
            };
        let (image, position) = self.read_stable(pointer.node, decode).await;
        match position {
            None => (*self.read_primary(pointer.node).await == *image).then_some(false),
            Some(Position::TreeNode { level, high }) => {
                let refers = |node: &Node| {
                    node.left.is_some_and(|left| left.pointer == pointer)
                        || node.level > 0
                            && (0..node.entries.len()).any(|i| node.get_child(i).pointer == pointer)
                };
                Some(pointer == ROOT || self.search_path(level, Probe::below(&high), refers).await?)
            }
            Some(Position::OverflowNode { key }) => {
                let refers = |node: &Node| {
                    let index = node.entries.search_key(&key).ok().filter(|_| node.level == 0);
                    index.map(|index| node.entries.get_stored(index)).is_some_and(|value| {
                        value.is_reference
                            && overflow::decode_reference(value.bytes).1.any(|it| it == pointer)
                    })
                };
                self.search_path(0, Probe::at(&key), refers).await
            }
        }
    }

    /// Returns whether `is_match` holds for a node on the path from the root to the node that
    /// covers `probe` at `level`.
    async fn search_path(
        &self,
        level: u8,
        probe: Probe<'_>,
        is_match: impl Fn(&Node) -> bool,
    ) -> Option<bool> {
        let mut node = self.read_node(ROOT).await?;
        while !is_match(&node) {
            node = if probe.is_before(&node.low) {
                let left = self.read_node(node.left?.pointer).await?;
                (left.level == node.level && left.high == node.low && left.low < node.low)
                    .then_some(left)?
            } else if node.level > level {
                let mut children =
                    (node.find_child(probe)..node.entries.len()).map(|i| node.get_child(i));
                let child =
                    self.read_node(children.find(|child| !child.is_marked)?.pointer).await?;
                (child.level + 1 == node.level && !probe.is_after(&child.high)).then_some(child)?
            } else {
                return Some(false);
            };
        }
        Some(true)
    }
}
