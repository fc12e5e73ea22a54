//! The bound on the entries that one commit adds to a leaf, and so on the nodes that it sheds.

use farleaf_pool::layout::NODE_BYTES;

use crate::tree::Tree;

/// A commit takes this many nodes' worth of entries, or a sixteenth of the lock budget. That bounds
/// the inserts of one leaf per round trip.
const MIN_NODES_PER_COMMIT: usize = 48;

/// What is left of the entries that one commit may add.
pub(super) struct CommitBudget {
    entry_count: usize,
    byte_count: usize,
}

impl CommitBudget {
    #[inline]
    pub(super) fn admit_entry(&mut self, key: &[u8], value: &[u8]) -> bool {
        let is_admitted = self.entry_count > 0 && self.byte_count > 0;
        self.entry_count = self.entry_count.saturating_sub(1);
        self.byte_count = self.byte_count.saturating_sub(key.len() + value.len() + 2);
        is_admitted
    }
}

impl Tree {
    pub(super) fn get_commit_budget(&self) -> CommitBudget {
        if farleaf_fabric::Experiment::ShortCommits.is_enabled() {
            return self.get_load_budget();
        }
        self.create_budget(MIN_NODES_PER_COMMIT.max(self.session.get_lock_budget() / 16))
    }

    /// Loads start by contending for one leaf, so a long commit keeps the others waiting.
    pub(super) fn get_load_budget(&self) -> CommitBudget {
        self.create_budget(MIN_NODES_PER_COMMIT)
    }

    fn create_budget(&self, node_count: usize) -> CommitBudget {
        let entry_count = self
            .worker
            .options
            .max_node_entries
            .map_or(usize::MAX, |max| max.saturating_mul(node_count / 2));
        CommitBudget { entry_count, byte_count: node_count * NODE_BYTES }
    }
}
