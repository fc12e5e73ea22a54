//! The proof that nodes have not changed during an interval, without a lock.
//!
//! Two reads of a node cannot give that proof, since it has no version and may return to its old bytes. The
//! [clean word](crate::backup_reads) of its group can: a writer zeroes that word ahead of its first write under each
//! lock, and no token is stored twice. So a node is constant from a moment at which its group has a token and the node
//! has no lock, until the last read that finds the same token. A token needs no removal, and all readers share it.

use std::collections::{BTreeMap, BTreeSet};

use farleaf_fabric::SeededBug;
use farleaf_fabric::wire::WORD_BYTES;
use futures::future::join_all;

use crate::backup_reads::{CLEAN_BIT, is_token_of};
use crate::layout::NodeId;
use crate::layout::lock_word::get_lock_holder;
use crate::session::{Session, wait_for_reply};

/// The start of an interval, as [`Session::watch_nodes`] returns it.
#[derive(Default)]
pub struct WriteWatch {
    /// By the table of each group.
    tokens: BTreeMap<NodeId, u64>,
    /// The nodes that had no lock after the read of their token.
    nodes: BTreeSet<NodeId>,
}

impl WriteWatch {
    /// Returns whether `node` may be among those of [`Session::list_unchanged_nodes`].
    pub fn contains_node(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }
}

impl Session {
    /// Starts an interval for those of `nodes` that have no lock and await no copy. It begins when this call returns.
    pub async fn watch_nodes(&self, nodes: impl IntoIterator<Item = NodeId>) -> WriteWatch {
        // A shard without a backup takes no write in this epoch.
        let (replicated, mut nodes): (BTreeSet<_>, BTreeSet<_>) =
            nodes.into_iter().filter(|&it| self.has_node(it)).partition(|&it| self.has_backup(it));
        // Until a group is on its backup, its clean word holds a marker that a recovery needs.
        let is_copied = |table: &NodeId| {
            self.is_writable(*table) || self.fabric.has_bug(SeededBug("watch-uncopied-group"))
        };
        let tables =
            BTreeSet::from_iter(replicated.iter().map(|it| it.get_table()).filter(is_copied));
        let obtain_token = async |table| Some((table, self.obtain_token(table).await?));
        let tokens = join_all(tables.into_iter().map(obtain_token)).await;
        let tokens = BTreeMap::from_iter(tokens.into_iter().flatten());
        let watched = replicated.into_iter().filter(|node| tokens.contains_key(&node.get_table()));
        for (node, word) in Vec::from_iter(watched.map(|node| (node, self.read_lock_word(node)))) {
            if get_lock_holder(wait_for_reply(word).await.get_word(0)).is_none()
                || self.fabric.has_bug(SeededBug("watch-locked-node"))
            {
                nodes.insert(node);
            }
        }
        WriteWatch { tokens, nodes }
    }

    /// Returns the nodes of `watch` that have not changed from its start until this call.
    pub async fn list_unchanged_nodes(&self, watch: WriteWatch) -> BTreeSet<NodeId> {
        let WriteWatch { tokens, mut nodes } = watch;
        let find_change = async |(table, token): (NodeId, u64)| {
            (self.read_clean_word(table).await | CLEAN_BIT != token | CLEAN_BIT).then_some(table)
        };
        let changed = join_all(tokens.into_iter().map(find_change)).await;
        let changed = BTreeSet::from_iter(changed.into_iter().flatten());
        if !self.fabric.has_bug(SeededBug("skip-second-watch-token")) {
            nodes.retain(|node| !changed.contains(&node.get_table()));
        }
        nodes
    }

    async fn read_clean_word(&self, table: NodeId) -> u64 {
        let link = self.get_link(self.get_shard(table).backup);
        wait_for_reply(link.read(self.locate_clean_word(table), WORD_BYTES)).await.get_word(0)
    }

    /// Returns the token of the group of `table`, which it stores if there is none.
    async fn obtain_token(&self, table: NodeId) -> Option<u64> {
        let (word, epoch) = (self.read_clean_word(table).await, self.lease.configuration.epoch);
        if is_token_of(word, epoch) {
            return Some(word);
        }
        let (link, token) = (self.get_link(self.get_shard(table).backup), self.create_token());
        let swap = link.compare_and_swap(self.locate_clean_word(table), word, token);
        let previous = wait_for_reply(swap).await.get_word(0);
        Some(if previous == word { token } else { previous }).filter(|&it| is_token_of(it, epoch))
    }
}
