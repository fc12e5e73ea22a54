//! A single write to a leaf that this worker does not hold. It reads and writes one block, and not
//! the whole leaf (journal/cold-writes.md).

use farleaf_pool::layout::Pointer;
use farleaf_pool::{Patch, wait_for_reply};

use super::apply::{LeafChanges, evaluate_write};
use crate::context::Context;
use crate::entries::StoredValue;
use crate::format::overflow::MAX_INLINE_BYTES;
use crate::key::Probe;
use crate::locks::PartGuard;
use crate::operation::{Operation, OperationResult};
use crate::request::Write;
use crate::routes::window::Window;

/// A delete that leaves less of its slot used takes the whole leaf, which may have to be merged.
const MIN_BLOCK_FILL: f32 = 0.6;

/// What a write does to its block.
pub(super) struct BlockEdit {
    result: OperationResult,
    /// The offset and the new bytes of the block, unless the condition has failed.
    patch: Option<(usize, Vec<u8>)>,
}

fn is_small(write: &Write) -> bool {
    write.value.as_ref().is_none_or(|value| value.len() <= MAX_INLINE_BYTES)
}

/// Returns the two slots of the leaf at `pointer` that are nearest to the key of `operation`, if that
/// is a small write of this worker and the cache knows the range of the leaf.
pub(super) fn find_window(
    context: &Context,
    pointer: Pointer,
    operation: &Operation,
) -> Option<Window> {
    let write = operation.get_write().filter(|_| !operation.is_remote())?;
    (is_small(write) && context.worker.options.max_node_entries.is_none()).then_some(())?;
    let cache = context.worker.cache.borrow();
    let leaf = cache.find_child(0, Probe::at(&write.key))?;
    let (child, position) = (leaf.get_child(), leaf.get_position()?);
    let geometry = child.geometry.filter(|_| child.pointer == pointer)?;
    let slot = geometry.clamp_slot(position * geometry.get_slot_count() as f32 - 0.5);
    Some(Window::for_slots(child, slot..slot + 2)).filter(|window| !window.is_whole_node())
}

/// Returns the effect of `operation`, or `None` if it needs the whole leaf.
pub(super) fn edit_block(guard: &PartGuard, operation: &Operation) -> Option<BlockEdit> {
    let write = operation.get_write().filter(|write| is_small(write))?;
    let mut block = guard.decode_block(&write.key)?;
    let position = block.node.entries.search_key(&write.key);
    let current = position.ok().map(|index| block.node.entries.get_stored(index));
    current.is_none_or(|value| !value.is_reference).then_some(())?;
    let (is_applied, result) = evaluate_write(write, current.map(|value| value.bytes));
    if !is_applied || (position.is_err() && write.value.is_none()) {
        return Some(BlockEdit { result, patch: None });
    }
    let value = write.value.as_deref().map(StoredValue::from_inline);
    LeafChanges::default().store_value(&mut block.node, position, &write.key, value);
    let patch = block.encode()?;
    (value.is_some() || patch.1.len() as f32 >= block.max_bytes as f32 * MIN_BLOCK_FILL)
        .then_some(BlockEdit { result, patch: Some(patch) })
}

/// Commits `edit` to a writable leaf, unlocks that and completes `operation`.
pub(super) async fn commit_block(
    context: &Context,
    guard: PartGuard,
    operation: Operation,
    edit: BlockEdit,
) {
    let session = &context.session;
    if !operation.set_may_apply(context, edit.patch.is_some()) {
        return;
    }
    if let Some((offset, bytes)) = &edit.patch {
        let patches = [Patch::new(*offset, bytes)];
        wait_for_reply(session.replicate(&guard.lock, patches)).await;
        let publication = session.publish(&guard.lock, patches);
        drop(guard);
        context.update_statistics(|statistics| statistics.commits += 1);
        context.fabric.count_event("block_committed");
        wait_for_reply(publication).await;
    } else {
        session.confirm_lock(&guard.lock).await;
    }
    operation.origin.complete_locally(context, edit.result);
}
