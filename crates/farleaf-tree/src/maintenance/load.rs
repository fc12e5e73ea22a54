//! Loads, which add many entries to a leaf in one commit.
//!
//! A load into an empty range extends one leaf, which splits off many nodes per commit. A load over
//! existing keys changes many leaves a little, and commits those concurrently.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use farleaf_pool::layout::{NODE_BYTES, Pointer};
use farleaf_pool::{NoWritableNode, Priority};
use futures::future::join_all;

use crate::entries::{Entries, StoredValue};
use crate::format::node::Node;
use crate::format::overflow::{
    MAX_INLINE_BYTES, decode_reference, encode_reference, get_chunk_capacity,
};
use crate::format::split::{SplitHint, split_node};
use crate::key::{Probe, compare_keys, count_common_bytes};
use crate::locks::Guard;
use crate::pending::RequestId;
use crate::request::{Bytes, Cause, Condition, Request, Response, Write};
use crate::structure::{OverflowChanges, Structure};

/// The leaves that one load commits concurrently.
const MAX_PARALLEL_LEAVES: usize = 64;
/// The running loads share this many, and each gets at least one. A commit waits for the computation of all
/// others, and must end within the timeout (journal/bug-concurrent-loads-outlast-lease.md).
const MAX_TOTAL_PARALLEL_LEAVES: usize = 256;

/// Why a load ends early.
enum Interruption {
    /// The request has timed out.
    Expired,
    NoWritableNode,
    /// A single put has failed.
    Failed(Cause),
}

struct Load {
    structure: Rc<Structure>,
    id: RequestId,
    has_committed: Cell<bool>,
}

/// The entries of a leaf with those of a load.
struct Merge {
    entries: Entries,
    hint: SplitHint,
    /// The indexes in the leaf of the large values that the load replaces.
    replaced_indexes: Vec<usize>,
    /// The puts for the keys of running batches, whose envelopes stay.
    single_puts: Vec<Write>,
}

/// Runs the load request `id`.
pub(crate) async fn load_entries(structure: Rc<Structure>, id: RequestId) {
    let load = Load { structure, id, has_committed: Cell::new(false) };
    let pending = &load.structure.worker.pending;
    load.structure.running_load_count.update(|count| count + 1);
    let result = load.store_all().await;
    load.structure.running_load_count.update(|count| count - 1);
    match result {
        Ok(()) => pending.complete(id, Ok(Response::Loaded), None),
        Err(Interruption::Expired) => {}
        Err(Interruption::Failed(cause)) => pending.fail(id, cause),
        Err(Interruption::NoWritableNode) => {
            _ = pending.set_may_have_applied(id, load.has_committed.get());
            pending.fail(id, load.structure.get_unwritable_cause());
        }
    }
}

/// Returns about how many bytes of leaves and overflow nodes a load of `entries` takes in each replica.
/// `is_dense` is [`EngineOptions::loads_densely`](crate::EngineOptions::loads_densely).
pub fn estimate_load_bytes(entries: &Entries, is_dense: bool) -> u64 {
    let (mut leaf, mut node_count) = (Node::default(), 0);
    for (key, value) in entries.iter() {
        if value.len() <= MAX_INLINE_BYTES {
            leaf.entries.push(key, value);
            continue;
        }
        let pointers = vec![Pointer::from_word(0); value.len().div_ceil(get_chunk_capacity(key))];
        let bytes = &encode_reference(value.len(), &pointers);
        leaf.entries.push_stored(&[], key, StoredValue { bytes, is_reference: true });
        node_count += pointers.len();
    }
    let hint = SplitHint { is_load: true, is_dense, ..SplitHint::default() };
    ((node_count + split_node(&leaf, &hint, None).len()) * NODE_BYTES) as u64
}

impl Load {
    /// Calls `read` with the entries of the request.
    fn with_input<T>(&self, read: impl FnOnce(&Entries) -> T) -> Result<T, Interruption> {
        match self.structure.worker.pending.get_request(self.id).as_deref() {
            Some(Request::Load(entries)) => Ok(read(entries)),
            _ => Err(Interruption::Expired),
        }
    }

    fn copy_key(&self, index: usize) -> Result<Bytes, Interruption> {
        self.with_input(|input| Bytes::from_slice(input.get_key(index)))
    }

    /// Returns the end of the first of `indexes` that one commit may add.
    fn find_budget_end(&self, input: &Entries, indexes: Range<usize>) -> usize {
        let mut budget = self.structure.admission.get_load_budget();
        let entries = input.iterate_stored(indexes.clone());
        let is_dense = self.structure.worker.options.loads_densely;
        let mut previous_key = &[][..];
        let admitted_entries = entries.take_while(|&(key, value)| {
            // Each commit can leave a partial leaf, so a dense one does not count the prefixes that leaves omit.
            let previous_key = std::mem::replace(&mut previous_key, key);
            let prefix_length = if is_dense { count_common_bytes(previous_key, key) } else { 0 };
            budget.admit_entry(&key[prefix_length..], value.bytes)
        });
        indexes.start + admitted_entries.count()
    }

    async fn store_all(&self) -> Result<(), Interruption> {
        let (mut start, count, mut spans_leaves) = (0, self.with_input(Entries::len)?, false);
        while start < count {
            if spans_leaves {
                let ranges = self.partition_input(start..count).await?;
                (start, spans_leaves) = (ranges[ranges.len() - 1].end, ranges.len() > 1);
                let store_range =
                    |range| self.structure.fabric.run_within_time_slices(self.store_range(range));
                // Every commit runs to its end, even if another has failed.
                let results = join_all(ranges.into_iter().map(store_range)).await;
                results.into_iter().collect::<Result<(), _>>()?;
            } else {
                (start, spans_leaves) = self.store_in_leaf(start..count).await?;
            }
        }
        Ok(())
    }

    /// Divides the first of `indexes` among the leaves that their parent names. The ranges add no
    /// more than one commit may, and there is at least one.
    async fn partition_input(
        &self,
        indexes: Range<usize>,
    ) -> Result<Vec<Range<usize>>, Interruption> {
        let key = self.copy_key(indexes.start)?;
        let parent = self.structure.read_covering_node(1, Probe::at(&key)).await;
        let load_count = self.structure.running_load_count.get();
        let max_range_count =
            MAX_TOTAL_PARALLEL_LEAVES.div_ceil(load_count).min(MAX_PARALLEL_LEAVES);

        self.with_input(|input| {
            let (mut start, end) = (indexes.start, self.find_budget_end(input, indexes));
            let mut ranges = Vec::new();
            while let Some(parent) =
                parent.as_ref().filter(|_| start < end && ranges.len() < max_range_count)
                && let probe = Probe::at(input.get_key(start))
                && parent.covers(probe)
            {
                let high = parent.get_child_high(parent.find_child(probe));
                let leaf_end = input.count_below_fence(high).min(end);
                ranges.push(std::mem::replace(&mut start, leaf_end)..leaf_end);
            }
            if ranges.is_empty() {
                ranges.push(start..end);
            }
            ranges
        })
    }

    async fn store_range(&self, mut indexes: Range<usize>) -> Result<(), Interruption> {
        while !indexes.is_empty() {
            indexes.start = self.store_in_leaf(indexes.clone()).await?.0;
        }
        Ok(())
    }

    /// Stores the first of `indexes` with one commit. Returns their end, and whether that is the
    /// end of the leaf.
    async fn store_in_leaf(&self, indexes: Range<usize>) -> Result<(usize, bool), Interruption> {
        let mut refusal_count = 0;
        loop {
            let result = self.try_store_in_leaf(indexes.clone()).await;
            refusal_count += 1;
            if !matches!(result, Err(Interruption::NoWritableNode))
                || !self.structure.expects_returned_nodes()
                || !self.structure.wait_for_returned_nodes(self.id, refusal_count).await
            {
                return result;
            }
        }
    }

    /// As [`Load::store_in_leaf`], without a wait for the nodes of other workers.
    async fn try_store_in_leaf(
        &self,
        indexes: Range<usize>,
    ) -> Result<(usize, bool), Interruption> {
        let (structure, key) = (&self.structure, self.copy_key(indexes.start)?);

        let mut guard = structure
            .acquire_node(0, Probe::at(&key))
            .await
            .map_err(|_| Interruption::NoWritableNode)?;
        let node = guard.get_state().pointer.node;
        if !structure.session.is_writable(node) {
            structure
                .unlock_until_writable(guard, || structure.worker.pending.is_pending(self.id))
                .await;
            return Ok((indexes.start, false));
        }
        structure.session.wait_until_writable(node).await;
        let keeps_existing = structure.worker.options.restore.keeps_existing_values;
        let (mut merge, end, leaf_end) = self.with_input(|input| {
            let leaf_end = input.count_below_fence(&guard.node.high);
            let end = self.find_budget_end(input, indexes.start..leaf_end.min(indexes.end));
            (Merge::new(&guard.node, input, indexes.start..end, keeps_existing), end, leaf_end)
        })?;
        _ = structure.worker.pending.set_may_have_applied(self.id, true);
        let single_puts = std::mem::take(&mut merge.single_puts);
        self.commit_merge(&mut guard, merge).await?;
        self.has_committed.set(true);
        structure.worker.pending.record_progress(self.id);
        drop(guard);
        self.put_singly(single_puts).await?;
        Ok((end, end == leaf_end))
    }

    /// Runs `puts`, which wait for the batches on their keys, without a lock.
    async fn put_singly(&self, puts: Vec<Write>) -> Result<(), Interruption> {
        let results = join_all(puts.into_iter().map(|put| {
            self.structure.fabric.count_event("load_met_batch");
            self.structure.worker.pending.run_step(put, Some(self.id))
        }));
        let error = results.await.into_iter().find_map(Result::err);
        error.map_or(Ok(()), |error| Err(Interruption::Failed(error.get_cause())))
    }

    /// Returns the changes that unlink the large values of `old` at `indexes`. A dense load instead keeps
    /// those in `entries` that are unchanged, since a repeated restore may have no room for a second copy.
    async fn unlink_values(
        &self,
        old: &Entries,
        indexes: Vec<usize>,
        entries: &mut Entries,
    ) -> OverflowChanges {
        let find_unchanged = async |&old_index: &usize| {
            let (key, reference) = (old.get_key(old_index), old.get_stored(old_index).bytes);
            let index = entries.search_key(key).ok().filter(|&index| {
                self.structure.worker.options.loads_densely
                    && entries.get_value(index).len() == decode_reference(reference).0
            })?;
            let old_value = self.structure.routes.read_overflow(key, reference).await?;
            (old_value == entries.get_value(index)).then_some(index)
        };
        let unchanged_indexes = join_all(indexes.iter().map(find_unchanged)).await;
        let mut changes = OverflowChanges::default();
        for (old_index, unchanged_index) in indexes.into_iter().zip(unchanged_indexes) {
            match unchanged_index {
                Some(index) => entries.replace_value(index, old.get_stored(old_index)),
                None => changes.unlink_value(Some(old.get_stored(old_index))),
            }
        }
        changes
    }

    async fn commit_merge(&self, guard: &mut Guard, merge: Merge) -> Result<(), Interruption> {
        let (Merge { mut entries, mut hint, replaced_indexes, .. }, store) =
            (merge, &self.structure.overflow);
        hint.is_dense = self.structure.worker.options.loads_densely;
        let priority = if hint.is_dense { Priority::Restore } else { Priority::Growth };
        let mut changes =
            self.unlink_values(&guard.node.entries, replaced_indexes, &mut entries).await;
        let values = entries.iterate_stored(0..entries.len()).enumerate();
        let writes = values.filter(|(_, (_, value))| value.bytes.len() > MAX_INLINE_BYTES).map(
            async |(index, (key, value))| {
                store.write_value(key, value.bytes, priority).await.map(|it| (index, it))
            },
        );
        let references = join_all(writes).await;
        if references.iter().any(Result::is_err) {
            references.iter().flatten().for_each(|(_, reference)| store.discard_value(reference));
            return Err(Interruption::NoWritableNode);
        }
        for (index, bytes) in references.iter().flatten() {
            entries.replace_value(*index, StoredValue { bytes, is_reference: true });
            changes.link_value(bytes);
        }
        guard.node.entries = entries;
        let commit = self.structure.commit_node(guard, &hint, priority, changes);
        commit.await.map_err(|NoWritableNode| Interruption::NoWritableNode)
    }
}

impl Merge {
    /// Merges the entries of `input` at `indexes`, which `leaf` covers, with those of `leaf`. A key
    /// that both have gets the value of `input`, unless `keeps_existing` is set or it has an envelope.
    fn new(leaf: &Node, input: &Entries, indexes: Range<usize>, keeps_existing: bool) -> Self {
        let (old, mut replaced_indexes, mut single_puts) = (&leaf.entries, Vec::new(), Vec::new());
        let byte_count = input.get_byte_count().div_ceil(input.len()) * indexes.len();
        let mut entries =
            Entries::with_capacity(old.len() + indexes.len(), old.get_byte_count() + byte_count);
        // The entries at `kept_start..old_index` and at `new_start..new_index` are still to copy.
        // One of the two ranges is empty.
        let (mut kept_start, mut old_index) = (0, 0);
        let (mut new_start, mut new_index) = (indexes.start, indexes.start);
        while old_index < old.len() && new_index < indexes.end {
            let ordering = compare_keys(old.get_key(old_index), input.get_key(new_index));
            let is_blocked = ordering.is_eq() && old.get_stored(old_index).is_envelope();
            if is_blocked {
                single_puts.push(Write {
                    key: Bytes::from_slice(input.get_key(new_index)),
                    value: Some(Bytes::from_slice(input.get_value(new_index))),
                    condition: if keeps_existing { Condition::Absent } else { Condition::Always },
                    return_previous: false,
                });
            }
            if ordering.is_lt() || ordering.is_eq() && keeps_existing || is_blocked {
                entries.extend_from(input, new_start..new_index);
                new_index += usize::from(ordering.is_eq());
                (new_start, old_index) = (new_index, old_index + 1);
                continue;
            }
            entries.extend_from(old, kept_start..old_index);
            if ordering.is_eq() {
                replaced_indexes
                    .extend(old.get_stored(old_index).is_reference.then_some(old_index));
                old_index += 1;
            }
            (kept_start, new_index) = (old_index, new_index + 1);
        }
        entries.extend_from(old, kept_start..old_index);
        entries.extend_from(input, new_start..indexes.end);
        entries.extend_from(old, old_index..old.len());
        let [first, last] = [indexes.start, indexes.end - 1]
            .map(|index| entries.search_key(input.get_key(index)).expect("the key was copied"));
        let hint =
            SplitHint { inserted: Some(first..=last), is_load: true, ..SplitHint::default() };
        Self { entries, hint, replaced_indexes, single_puts }
    }
}
