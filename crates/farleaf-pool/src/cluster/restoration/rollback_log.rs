//! Records the nodes in which a former backup may be ahead for good.
//!
//! A rollback in a shard without a backup cannot wait for the copy of its group. So it first adds its node to
//! a hash table on every member. A word has the epoch in its high half and the node in its low half.

use std::collections::{BTreeMap, BTreeSet};

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Epoch, Link, ReplyData};
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::error::JoinError;
use crate::cluster::lease::{Lease, PartialLease};
use crate::cluster::metadata::{ROLLBACK_RECORD_COUNT, locate_rollback_record, wait_for_verb};
use crate::layout::NodeId;

/// A node is recorded in one of this many consecutive words.
const PROBE_COUNT: usize = 32;
/// The index of the word that has the last epoch in which a record found no room.
const OVERFLOW_INDEX: usize = ROLLBACK_RECORD_COUNT - 1;

impl Lease {
    /// Records the rollback of `node` on every member.
    pub(crate) async fn record_rollback(&self, node: NodeId) -> Result<(), JoinError> {
        try_join_all(self.links.iter().map(|link| self.insert_rollback_record(link, node)))
            .await
            .map(drop)
    }

    async fn insert_rollback_record(&self, link: &Link, node: NodeId) -> Result<(), JoinError> {
        let (epoch, oldest_epoch) =
            (self.configuration.epoch, self.configuration.former_members[0].epoch);
        let record = epoch.0 << 32 | u64::from(node.0);
        let first_index = xxh3_64(&record.to_le_bytes()) as usize % (OVERFLOW_INDEX - PROBE_COUNT);
        loop {
            let read = link.read(locate_rollback_record(first_index), PROBE_COUNT * WORD_BYTES);
            let words = wait_for_verb(link, read).await?;
            let is_usable =
                |&(_, word): &(usize, u64)| word == record || word >> 32 < oldest_epoch.0;
            let Some((index, word)) =
                (0..PROBE_COUNT).map(|it| (first_index + it, words.get_word(it))).find(is_usable)
            else {
                let write = link.write_word(locate_rollback_record(OVERFLOW_INDEX), epoch.0);
                return wait_for_verb(link, write).await.map(drop);
            };
            let swap = link.compare_and_swap(locate_rollback_record(index), word, record);
            if wait_for_verb(link, swap).await?.get_word(0) == word {
                return Ok(());
            }
        }
    }
}

impl PartialLease {
    /// Adds the records of `source` that a former member may need to the table of `target`.
    pub(in crate::cluster) async fn copy_rollback_records(
        &self,
        source: &Link,
        target: &Link,
    ) -> Result<(), JoinError> {
        let (source_words, oldest_epoch) =
            (read_table(source).await?, self.configuration.former_members[0].epoch);
        let is_needed = |word: &u64| word >> 32 >= oldest_epoch.0;
        let list_records = |words: &ReplyData| -> BTreeSet<_> {
            (0..OVERFLOW_INDEX).map(|index| words.get_word(index)).filter(is_needed).collect()
        };
        let (records, overflow_epoch) =
            (list_records(&source_words), source_words.get_word(OVERFLOW_INDEX));
        if records.is_empty() && overflow_epoch < oldest_epoch.0 {
            return Ok(());
        }
        // Each pass finds the records whose swaps have failed in the previous one.
        loop {
            let words = read_table(target).await?;
            let mut missing = (&records - &list_records(&words)).into_iter();
            let free_indexes = (0..OVERFLOW_INDEX).filter(|&it| !is_needed(&words.get_word(it)));
            let mut changes: Vec<_> = free_indexes.zip(&mut missing).collect();
            let overflow_epoch = missing.map(|record| record >> 32).fold(overflow_epoch, u64::max);
            if overflow_epoch > words.get_word(OVERFLOW_INDEX) {
                changes.push((OVERFLOW_INDEX, overflow_epoch));
            } else if changes.is_empty() {
                return Ok(());
            }
            for (index, word) in changes {
                target.compare_and_swap(locate_rollback_record(index), words.get_word(index), word);
            }
        }
    }
}

async fn read_table(link: &Link) -> Result<ReplyData, JoinError> {
    wait_for_verb(link, link.read(locate_rollback_record(0), ROLLBACK_RECORD_COUNT * WORD_BYTES))
        .await
}

/// The records on all members.
#[derive(Default)]
pub(super) struct RollbackLog {
    /// By node: the epoch of its last rollback.
    epochs: BTreeMap<NodeId, Epoch>,
    overflow_epoch: Epoch,
}

impl RollbackLog {
    pub(super) async fn read(lease: &PartialLease) -> Result<Self, JoinError> {
        let mut log = Self::default();
        for words in try_join_all(lease.list_links().map(|(_, link)| read_table(link))).await? {
            log.overflow_epoch = log.overflow_epoch.max(Epoch(words.get_word(OVERFLOW_INDEX)));
            for word in (0..OVERFLOW_INDEX).map(|index| words.get_word(index)) {
                let epoch = log.epochs.entry(NodeId(word as u32)).or_default();
                *epoch = Epoch(word >> 32).max(*epoch);
            }
        }
        Ok(log)
    }

    /// Returns whether `node` may have been rolled back in `first_epoch` or later.
    pub(super) fn may_have_rollback(&self, node: NodeId, first_epoch: Epoch) -> bool {
        self.overflow_epoch >= first_epoch
            || self.epochs.get(&node).is_some_and(|&it| it >= first_epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overflow_counts_as_a_rollback_of_every_node_up_to_its_epoch() {
        let log = RollbackLog { epochs: [(NodeId(1), Epoch(7))].into(), overflow_epoch: Epoch(5) };
        let check_nodes =
            |epoch| [1, 2].map(|node| log.may_have_rollback(NodeId(node), Epoch(epoch)));
        assert_eq!([5, 7, 8].map(check_nodes), [[true, true], [true, false], [false, false]]);
    }
}
