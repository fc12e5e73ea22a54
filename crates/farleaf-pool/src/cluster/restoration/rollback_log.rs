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
    use std::pin::pin;
    use std::rc::Rc;

    use farleaf_fabric::control::ServerInfo;
    use farleaf_fabric::wire::{ReplyHeader, ReplyStatus, RequestHeader, Verb};
    use farleaf_fabric::{Fabric, Incarnation};
    use futures::FutureExt;

    use super::*;
    use crate::cluster::configuration::{Configuration, FormerMember};
    use crate::cluster::contact::generate_lease_id;

    /// The epoch of the oldest former member. No earlier record is needed.
    const OLDEST_EPOCH: u64 = 5;

    fn create_lease() -> PartialLease {
        let servers = [("first", 1), ("second", 2), ("third", 3)].map(|(address, incarnation)| {
            let info = ServerInfo {
                incarnation: Incarnation(incarnation),
                epoch: Epoch(0),
                capacity_bytes: 64 << 20,
                scratch_slot_count: 64,
                scratch_slot_bytes: 4096,
            };
            (address, info)
        });
        let mut configuration = Configuration::create(1, [1; 32].into(), &servers).unwrap();
        configuration.former_members.push(FormerMember {
            member: configuration.members[2].clone(),
            epoch: Epoch(OLDEST_EPOCH),
            is_abandoned: false,
            replicas: Vec::new(),
        });
        let (fabric, configuration) = (Fabric::new(1), Rc::new(configuration));
        PartialLease { id: generate_lease_id(&fabric), fabric, configuration, members: Vec::new() }
    }

    /// Returns the words of a table. Each of `records` is an epoch and a node.
    fn create_table(
        records: impl IntoIterator<Item = (u64, u64)>,
        overflow_epoch: u64,
    ) -> Vec<u64> {
        let mut table = Vec::from_iter(records.into_iter().map(|(epoch, node)| epoch << 32 | node));
        table.resize(OVERFLOW_INDEX, 0);
        table.push(overflow_epoch);
        table
    }

    /// Executes the requests of `link` on `table`, as a memory server does.
    fn execute_requests(link: &Link, table: &mut [u64]) {
        while let Some(request) = link.take_request() {
            let (mut verbs, mut body) = (&request[RequestHeader::BYTES..], Vec::new());
            while !verbs.is_empty() {
                let verb = Verb::decode(&mut verbs).unwrap();
                let (address, length) = verb.get_extent();
                let index =
                    (address.offset - locate_rollback_record(0).offset) as usize / WORD_BYTES;
                let words = &mut table[index..][..length / WORD_BYTES];
                body.extend(words.iter().flat_map(|word| word.to_le_bytes()));
                match verb {
                    Verb::CompareAndSwap { expected, new, .. } if words[0] == expected => {
                        words[0] = new
                    }
                    Verb::CompareAndSwap { .. } | Verb::Read { .. } => {}
                    _ => panic!("unexpected verb {verb:?}"),
                }
            }
            let header = ReplyHeader {
                body_length: body.len(),
                status: ReplyStatus::Final,
                lease_table_version: 0,
            };
            link.deliver_reply([&header.encode()[..], &body].concat());
        }
    }

    /// Returns `target_table` after the records of `source_table` have been copied to it.
    fn copy_table(mut source_table: Vec<u64>, mut target_table: Vec<u64>) -> Vec<u64> {
        const MAX_ROUND_TRIPS: usize = 10;
        let lease = create_lease();
        let [source, target] = ["first", "second"].map(|address| lease.fabric.connect(address));
        let mut copy = pin!(lease.copy_rollback_records(&source, &target));
        let result = (0..=MAX_ROUND_TRIPS).find_map(|_| {
            execute_requests(&source, &mut source_table);
            execute_requests(&target, &mut target_table);
            copy.as_mut().now_or_never()
        });
        assert_eq!(result, Some(Ok(())));
        target_table
    }

    #[test]
    fn a_copy_raises_the_overflow_epoch_of_its_target_and_never_lowers_it() {
        for (source_epoch, target_epoch, expected_epoch) in
            [(OLDEST_EPOCH - 1, 0, 0), (OLDEST_EPOCH, 0, OLDEST_EPOCH), (7, 6, 7), (7, 8, 8)]
        {
            let table = copy_table(create_table([], source_epoch), create_table([], target_epoch));
            assert_eq!(table[OVERFLOW_INDEX], expected_epoch, "source_epoch is {source_epoch}");
        }
    }

    #[test]
    fn copied_records_that_find_no_free_word_raise_the_overflow_epoch() {
        let records = [(6, 1), (7, 2), (9, 3)];
        for (free_count, expected_epoch) in [(0, 9), (2, 9), (3, 0)] {
            let own_records = (free_count..OVERFLOW_INDEX).map(|node| (OLDEST_EPOCH, node as u64));
            let table = copy_table(create_table(records, 0), create_table(own_records.clone(), 0));
            assert_eq!(table[OVERFLOW_INDEX], expected_epoch, "free_count is {free_count}");
            let expected_records = own_records.chain(records.into_iter().take(free_count));
            assert!(
                table == create_table(expected_records, expected_epoch),
                "the records differ at a free_count of {free_count}"
            );
        }
    }

    #[test]
    fn an_overflow_counts_as_a_rollback_of_every_node_up_to_its_epoch() {
        let log = RollbackLog { epochs: [(NodeId(1), Epoch(7))].into(), overflow_epoch: Epoch(5) };
        let check_nodes =
            |epoch| [1, 2].map(|node| log.may_have_rollback(NodeId(node), Epoch(epoch)));
        assert_eq!([5, 7, 8].map(check_nodes), [[true, true], [true, false], [false, false]]);
    }
}
