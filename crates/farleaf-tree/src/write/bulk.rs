//! Loads, which add many entries to a leaf in one commit.

use std::rc::Rc;

use farleaf_pool::layout::NODE_BYTES;
use farleaf_pool::{PoolFull, Priority};

use super::budget::MAX_NODES_PER_COMMIT;
use super::held::Guard;
use super::overflow::OverflowChanges;
use crate::entries::{Entries, StoredValue};
use crate::format::overflow::MAX_INLINE_BYTES;
use crate::format::split::SplitHint;
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Cause, Request, Response};
use crate::tree::Tree;

impl Tree {
    /// Calls `read` with the entries of a load, unless it has timed out.
    fn with_load<T>(&self, id: RequestId, read: impl FnOnce(&Entries) -> T) -> Option<T> {
        match &*self.worker.pending.get_request(id)? {
            Request::Load(entries) => Some(read(entries)),
            _ => None,
        }
    }

    pub(crate) async fn load_entries(self: Rc<Self>, id: RequestId) {
        let (pending, mut start) = (&self.worker.pending, 0);
        let get_first_key = |start| {
            self.with_load(id, |input| {
                (start < input.len()).then(|| Bytes::from_slice(input.get_key(start)))
            })
        };
        while let Some(Some(key)) = get_first_key(start) {
            self.wait_for_post_backlog().await;
            let mut guard = self.acquire_node(0, Probe::at(&key)).await;
            self.session.wait_until_writable(guard.get_slot().pointer.node).await;
            let mut budget = self.get_commit_budget();
            let copy_batch = |input: &Entries| {
                let end = input.partition_keys(|key| !Probe::at(key).is_after(&guard.node.high));
                let count = (start..end)
                    .take_while(|&index| {
                        budget.admit_entry(input.get_key(index), input.get_value(index))
                    })
                    .count();
                let mut batch =
                    Entries::with_capacity(count, (MAX_NODES_PER_COMMIT + 1) * NODE_BYTES);
                batch.extend_from(input, start..start + count);
                batch
            };
            let Some(batch) = self.with_load(id, copy_batch) else { return };
            let count = batch.len();
            _ = pending.set_may_have_applied(id, true);
            if self.commit_load(&mut guard, batch).await.is_err() {
                _ = pending.set_may_have_applied(id, start > 0);
                return pending.fail(id, Cause::PoolFull);
            }
            pending.record_progress(id);
            start += count;
        }
        pending.complete(id, Ok(Response::Loaded), None);
    }

    /// Merges `batch`, which the leaf covers, into the leaf.
    async fn commit_load(
        self: &Rc<Self>,
        guard: &mut Guard,
        mut batch: Entries,
    ) -> Result<(), PoolFull> {
        let mut changes = OverflowChanges::default();
        for index in 0..batch.len() {
            if batch.get_value(index).len() > MAX_INLINE_BYTES {
                match self
                    .write_overflow(batch.get_key(index), batch.get_value(index), &mut changes)
                    .await
                {
                    Ok(reference) => batch.replace_value(
                        index,
                        StoredValue { bytes: &reference, is_reference: true },
                    ),
                    Err(error) => {
                        self.abandon_overflow(changes);
                        return Err(error);
                    }
                }
            }
        }
        let old = std::mem::take(&mut guard.node.entries);
        let mut merged = Entries::with_capacity(
            old.len() + batch.len(),
            old.get_byte_count() + batch.get_byte_count(),
        );
        let mut start = 0;
        for index in 0..old.len() {
            let position = batch.search_key(old.get_key(index));
            let end = position.unwrap_or_else(|end| end);
            merged.extend_from(&batch, start..end);
            start = end;
            match position {
                Ok(_) => changes.unlink_value(Some(old.get_stored(index))),
                Err(_) => merged.extend_from(&old, index..index + 1),
            }
        }
        merged.extend_from(&batch, start..batch.len());
        let [first, last] =
            [0, batch.len() - 1].map(|index| merged.search_key(batch.get_key(index)).unwrap_or(0));
        guard.node.entries = merged;
        let hint = SplitHint { inserted: Some(first..=last), density: None, is_load: true };
        self.commit_leaf(guard, &hint, Priority::Growth, changes).await
    }
}
