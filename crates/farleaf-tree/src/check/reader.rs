//! Reads nodes from both replicas without locks, and verifies what every linked node must satisfy.

use std::time::Duration;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{ReplyData, Ticket};
use farleaf_membership::{Replica, Shard};
use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::{NODE_BYTES, NodeId, Pointer};
use farleaf_pool::table::{ENTRY_BYTES, TableEntry, get_entry_offset};
use farleaf_pool::{get_lock_holder, wait_for_reply};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::{Checker, Problem, ProblemKind, Work};
use crate::format::image::Image;
use crate::format::node::Node;

/// The number of times that an image is read again while it is invalid and changing.
const MAX_TORN_READS: usize = 8;
/// The number of times that differing replicas are read again in one round.
const MISMATCH_SAMPLE_COUNT: usize = 24;

impl Checker<'_> {
    pub(super) fn get_checksum_key(&self) -> &ChecksumKey {
        &self.lease.configuration.checksum_key
    }

    pub(super) fn get_shard(&self, node: NodeId) -> Shard {
        let configuration = &self.lease.configuration;
        configuration.shards[configuration.geometry.get_shard(node)]
    }

    /// Returns the backup of `node`, if it is complete.
    pub(super) fn get_complete_backup(&self, node: NodeId) -> Option<Replica> {
        let shard = self.lease.configuration.geometry.get_shard(node);
        self.has_complete_backup[shard].then(|| self.get_shard(node).backup)
    }

    /// Returns whether `node` exists and is not an allocation table.
    fn is_addressable(&self, node: NodeId) -> bool {
        let configuration = &self.lease.configuration;
        configuration.geometry.get_shard(node) < configuration.shards.len()
            && node != node.get_table()
    }

    fn read_part(&self, replica: Replica, node: NodeId, offset: usize, length: usize) -> Ticket {
        let address = self.lease.configuration.geometry.locate_image(replica.extent, node);
        self.lease.links[usize::from(replica.member)]
            .read(address.add_offset(offset as u64), length)
    }

    pub(super) fn read_image(&self, replica: Replica, node: NodeId) -> Ticket {
        self.read_part(replica, node, 0, NODE_BYTES)
    }

    pub(super) async fn read_primary(&self, node: NodeId) -> ReplyData {
        wait_for_reply(self.read_image(self.get_shard(node).primary, node)).await
    }

    pub(super) fn read_lock_words(&self, replica: Replica, first: NodeId, count: usize) -> Ticket {
        let address = self.lease.configuration.geometry.locate_lock(replica.extent, first);
        self.lease.links[usize::from(replica.member)].read(address, count * WORD_BYTES)
    }

    /// Returns whether `node` is unlocked and its primary still holds `image`. Then no commit was
    /// in progress since `image` was read, unless a later one has restored that content.
    pub(super) async fn is_at_rest(&self, node: NodeId, image: &[u8]) -> bool {
        let lock_word = self.read_lock_words(self.get_shard(node).primary, node, 1);
        *self.read_primary(node).await == *image
            && get_lock_holder(wait_for_reply(lock_word).await.get_word(0)).is_none()
    }

    /// Returns whether `node` is at rest and its backup holds `backup_image` at random times within `period`.
    ///
    /// A node has no version, and commits can alternate between the two images. They cannot do so in step
    /// with these reads, if `period` exceeds the difference between the round trips to the replicas.
    async fn is_mismatch_constant(
        &self,
        node: NodeId,
        image: &[u8],
        backup_image: &[u8],
        period: Duration,
    ) -> bool {
        let fabric = &self.lease.fabric;
        let samples = (0..MISMATCH_SAMPLE_COUNT).map(|_| async move {
            fabric.sleep(period.mul_f64(fabric.generate_random() as f64 / u64::MAX as f64)).await;
            let backup = self.read_image(self.get_shard(node).backup, node);
            self.is_at_rest(node, image).await && *wait_for_reply(backup).await == *backup_image
        });
        samples.collect::<FuturesUnordered<_>>().all(std::future::ready).await
    }

    /// Reads the primary of `node` until `decode` accepts it or it stops changing.
    pub(super) async fn read_stable<T>(
        &self,
        node: NodeId,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> (ReplyData, Option<T>) {
        let mut image = self.read_primary(node).await;
        for _ in 0..MAX_TORN_READS {
            if let Some(content) = decode(&image) {
                return (image, Some(content));
            }
            if *std::mem::replace(&mut image, self.read_primary(node).await) == *image {
                break;
            }
        }
        (image, None)
    }

    /// Returns the tree node at `pointer`, and verifies nothing.
    pub(super) async fn read_node(&self, pointer: Pointer) -> Option<Node> {
        self.is_addressable(pointer.node).then_some(())?;
        Some(
            self.read_stable(pointer.node, |image| {
                Image::decode_locked(self.get_checksum_key(), pointer, image)
            })
            .await
            .1?
            .0,
        )
    }

    /// Returns the content of a linked node. With `verifies_storage`, it also verifies that the
    /// node is allocated and that its backup has the same content.
    pub(super) async fn read_linked<T>(
        &self,
        work: &Work,
        pointer: Pointer,
        verifies_storage: bool,
        decode: impl Fn(&[u8]) -> Option<T>,
        is_equal: impl Fn(&T, &T) -> bool,
    ) -> Option<T> {
        let Pointer { node, generation } = pointer;
        if !self.is_addressable(node) {
            let description = "a link leads to a table or outside the pool";
            self.add_finding(work, Problem::new(ProblemKind::UnreadableNode, node, description), 0);
            return None;
        }
        let (primary, table) = (self.get_shard(node).primary, node.get_table());
        let entry = verifies_storage
            .then(|| self.read_part(primary, table, get_entry_offset(node), ENTRY_BYTES));
        let backup = self.get_complete_backup(node).filter(|_| verifies_storage);
        let backup_image = backup.map(|backup| self.read_image(backup, node));
        let (image, content) = self.read_stable(node, &decode).await;
        let Some(content) = content else {
            let description = format!("the primary is not a valid node of generation {generation}");
            let problem = Problem::new(ProblemKind::UnreadableNode, node, description);
            match self.is_at_rest(node, &image).await {
                true => self.add_finding(work, problem, self.get_checksum_key().hash_body(&image)),
                false => self.add_inconclusive_finding(work, problem),
            }
            return None;
        };
        if let Some(entry) = entry {
            let entry = TableEntry::decode(&wait_for_reply(entry).await);
            if !entry.is_allocated_as(pointer) {
                let description =
                    format!("generation {generation} is linked, and the table has {entry:?}");
                self.add_finding(
                    work,
                    Problem::new(ProblemKind::UnallocatedNode, node, description),
                    0,
                );
            }
        }
        if let Some(backup_image) = backup_image {
            let matches =
                |bytes: &[u8]| decode(bytes).is_some_and(|other| is_equal(&content, &other));
            self.compare_backup(work, node, &image, backup_image, matches).await;
        }
        Some(content)
    }

    /// Compares the backup of `node` with the `image` of its primary. Bytes outside the content may
    /// differ, so unequal bytes go to `has_same_content`.
    pub(super) async fn compare_backup(
        &self,
        work: &Work,
        node: NodeId,
        image: &[u8],
        backup_image: Ticket,
        has_same_content: impl Fn(&[u8]) -> bool,
    ) {
        let is_equal = |bytes: &[u8]| bytes == image || has_same_content(bytes);
        if is_equal(&wait_for_reply(backup_image).await) {
            return;
        }
        let started_at = self.lease.fabric.get_time();
        // The first read of the backup may have preceded that of the primary.
        let backup_image = wait_for_reply(self.read_image(self.get_shard(node).backup, node)).await;
        if is_equal(&backup_image) || !self.is_at_rest(node, image).await {
            return;
        }
        let period = 4 * (self.lease.fabric.get_time() - started_at);
        if self.is_mismatch_constant(node, image, &backup_image, period).await {
            let description = "the replicas differ, and the node is not locked";
            let evidence = self.get_checksum_key().hash_body(image)
                ^ self.get_checksum_key().hash_body(&backup_image).rotate_left(1);
            self.add_finding(
                work,
                Problem::new(ProblemKind::ReplicaMismatch, node, description),
                evidence,
            );
        }
    }
}
