//! Range deletes, which remove many entries of a leaf in one commit.

use std::rc::Rc;
use std::time::Duration;

use farleaf_pool::{PoolFull, Priority};
use futures::{StreamExt, stream};

use super::held::Slot;
use super::overflow::OverflowChanges;
use crate::format::node::Node;
use crate::format::split::SplitHint;
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Cause, Response, Span};
use crate::tree::Tree;

/// Parents whose children one range delete empties at the same time.
const MAX_PARALLEL_PARENTS: usize = 4;
/// A range delete waits this long for its last merges, so that its space is free when it returns.
const COMPACTION_TIMEOUT: Duration = Duration::from_millis(500);

/// What a range delete has removed from the range of one child.
struct Deletion {
    key_count: u64,
    /// The leaf, if it covers exactly the deleted range.
    emptied: Option<Rc<Slot>>,
}

impl Tree {
    pub(crate) async fn delete_range(self: Rc<Self>, id: RequestId, span: Option<Span>) {
        let next_parent = async |span: Option<Span>| {
            let span = span.filter(|_| self.worker.pending.is_pending(id))?;
            let parent = self.read_covering_node(1, Probe::at(&span.low)).await?;
            let rest = Probe::below(&span.high)
                .is_after(&parent.high)
                .then(|| Span { low: parent.high.clone(), high: span.high.clone() });
            Some(((parent, span), rest))
        };
        let counts: Vec<_> = stream::unfold(span, next_parent)
            .map(|(parent, span)| self.delete_children(id, parent, span))
            .buffer_unordered(MAX_PARALLEL_PARENTS)
            .collect()
            .await;
        self.worker.pending.record_progress(id);
        let timeout = COMPACTION_TIMEOUT.min(self.worker.options.timeout / 2);
        self.fabric.run_with_timeout(timeout, self.wait_for_compactions()).await;
        match counts.into_iter().sum() {
            Ok(count) => self.worker.pending.complete(id, Ok(Response::Deleted(count)), None),
            Err(PoolFull) => self.worker.pending.fail(id, Cause::PoolFull),
        }
    }

    /// Deletes `span` from the children of `parent`, merges them, and returns the number of keys.
    async fn delete_children(
        self: &Rc<Self>,
        id: RequestId,
        parent: Node,
        span: Span,
    ) -> Result<u64, PoolFull> {
        let indexes = parent.find_child(Probe::at(&span.low))
            ..parent.find_child(Probe::below(&span.high)) + 1;
        let delete_child = |index: usize| {
            let (low, high) = (parent.entries.get_key(index), parent.get_child_high(index));
            let high = if Probe::below(&span.high).is_after(high) { high } else { &span.high };
            self.delete_span(id, low.max(&span.low), high)
        };
        // Many leaves at a time make large frames, which cost less per leaf.
        let concurrency = (self.session.get_lock_budget() / (2 * MAX_PARALLEL_PARENTS)).max(1);
        let deletes = stream::iter(indexes.clone()).map(delete_child).buffered(concurrency);
        let deletions: Vec<_> = deletes.collect().await;
        let get_emptied = |index: usize| {
            deletions.get(index.checked_sub(indexes.start)?)?.as_ref().ok()?.emptied.as_ref()
        };
        let neighborhood =
            indexes.start.saturating_sub(1)..parent.entries.len().min(indexes.end + 1);
        self.compact_children(&parent, neighborhood, |index| get_emptied(index).is_some()).await;
        for slot in indexes.clone().filter_map(get_emptied) {
            slot.linger_until.take();
            self.settle_slot(slot);
        }
        deletions.into_iter().map(|deletion| Ok(deletion?.key_count)).sum()
    }

    /// Deletes `[low, high)` leaf by leaf, from the right.
    async fn delete_span(
        self: &Rc<Self>,
        id: RequestId,
        low: &[u8],
        high: &[u8],
    ) -> Result<Deletion, PoolFull> {
        let (mut cursor, mut key_count) = (Bytes::from_slice(high), 0);
        loop {
            let mut guard = self.acquire_node(0, Probe::below(&cursor)).await;
            self.session.wait_until_writable(guard.get_slot().pointer.node).await;
            if !self.worker.pending.set_may_have_applied(id, true) {
                return Ok(Deletion { key_count, emptied: None });
            }
            let (leaf_low, entries) = (guard.node.low.clone(), &mut guard.node.entries);
            let indexes = entries.partition_keys(|key| key < low)
                ..entries.partition_keys(|key| !Probe::at(key).is_after(&cursor));
            let mut changes = OverflowChanges::default();
            indexes.clone().for_each(|index| changes.unlink_value(Some(entries.get_stored(index))));
            key_count += indexes.len() as u64;
            entries.remove(indexes);
            self.commit_leaf(&mut guard, &SplitHint::default(), Priority::Structure, changes)
                .await?;
            self.worker.pending.record_progress(id);
            let is_whole_span = leaf_low[..] == *low && guard.node.high[..] == *high;
            let emptied = is_whole_span.then(|| guard.get_slot().clone());
            // Keeping the lock saves the merge a read of the leaf. Half of the locks that may
            // linger are left to hot leaves. The compaction skips other nodes that are locked.
            if is_whole_span && self.held.slots.borrow().len() < self.session.get_lock_budget() / 4
            {
                self.extend_linger(guard.get_slot());
            } else {
                guard.unlock();
            }
            if leaf_low[..] <= *low {
                return Ok(Deletion { key_count, emptied });
            }
            cursor = leaf_low;
        }
    }
}
