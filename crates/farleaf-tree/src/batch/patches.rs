//! The blocks that a [direct](super::direct) attempt writes in each of its steps. All are encoded before its first write.

use farleaf_pool::{ChecksumKey, Patch};
use smallvec::SmallVec;

use super::evaluation::{Change, DecidedValues};
use crate::entries::StoredValue;
use crate::format::edit::EditBuffers;
use crate::format::envelope::{Envelope, EnvelopeKind, encode_keys};
use crate::format::image::decode_node;
use crate::format::leaf_part::LockedBlock;
use crate::format::overflow::MAX_INLINE_BYTES;
use crate::key::copy_bytes;
use crate::request::{BatchId, Bytes};
use crate::routes::window::Window;

/// A list with one item per key or leaf of a batch.
pub(super) type List<T> = SmallVec<[T; 2]>;

/// The commits of an attempt, in their order. Those of one step run in parallel.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    WriteIntents,
    /// The anchor gets a commit record, or its value if no other key changes.
    Commit,
    RemoveIntents,
    RemoveRecord,
}

/// A part of a leaf, as it was read under its lock.
pub(super) struct LeafBytes<'a> {
    pub(super) window: Window,
    pub(super) header: &'a [u8],
    pub(super) bytes: &'a [u8],
}

/// Why an attempt has no patches.
pub(super) enum EncodingFailure {
    /// The window of the leaf at this index lacks a key, or the room for an edit.
    Window(usize),
    /// A key has an envelope, or a value needs overflow nodes.
    Value,
}

struct PatchHeader {
    step: Step,
    leaf_index: u8,
    is_primary_only: bool,
    offset: u16,
    length: u16,
    /// The offset of its bytes in [`Patches::bytes`].
    start: u32,
}

/// The writes of all steps, in their order.
#[derive(Default)]
pub(super) struct Patches {
    headers: Vec<PatchHeader>,
    bytes: Vec<u8>,
}

impl Patches {
    /// Returns the first step with a patch that is later than `step`, or the first of all.
    pub(super) fn find_next_step(&self, step: Option<Step>) -> Option<Step> {
        self.headers.iter().map(|it| it.step).find(|&next| Some(next) > step)
    }

    pub(super) fn has_later_patch(&self, step: Step, leaf_index: usize) -> bool {
        self.headers.iter().any(|it| it.step > step && usize::from(it.leaf_index) == leaf_index)
    }

    pub(super) fn list_patches(
        &self,
        step: Step,
        leaf_index: usize,
    ) -> impl Iterator<Item = Patch<'_>> {
        let is_selected =
            move |it: &&PatchHeader| it.step == step && usize::from(it.leaf_index) == leaf_index;
        self.headers.iter().filter(is_selected).map(|it| Patch {
            offset: it.offset.into(),
            bytes: &self.bytes[it.start as usize..][..it.length.into()],
            is_primary_only: it.is_primary_only,
        })
    }

    pub(super) fn prefetch_headers(&self) {
        farleaf_fabric::prefetch(&self.headers[..]);
    }
}

/// The memory that all attempts reuse, so that it stays in the processor's cache.
#[derive(Default)]
pub(super) struct EncodingBuffers {
    edit_buffers: EditBuffers,
    /// By leaf, the bytes of its window after the edits so far.
    windows: Vec<Vec<u8>>,
}

pub(super) struct PatchEncoder<'a> {
    pub(super) checksum_key: &'a ChecksumKey,
    pub(super) max_entries: Option<usize>,
    pub(super) keys: &'a [Bytes],
    /// The index in `leaves` of each key.
    pub(super) leaf_indexes: &'a [u8],
    pub(super) leaves: &'a [LeafBytes<'a>],
}

impl PatchEncoder<'_> {
    /// Passes the block of the key at `index` to `read`, if `bytes` of its window have it.
    fn with_block<T>(
        &self,
        index: usize,
        bytes: &[u8],
        read: impl FnOnce(&LockedBlock<'_>) -> Option<T>,
    ) -> Option<T> {
        let LeafBytes { window, header, .. } = self.leaves[usize::from(self.leaf_indexes[index])];
        let view = &window.create_view(self.checksum_key, bytes);
        let slots = view.list_slots();
        read(&LockedBlock::find(
            header,
            view,
            &self.keys[index],
            Some(slots.start.midpoint(slots.end)),
        )?)
    }

    /// Returns the value of each key, and the free bytes of its block.
    pub(super) fn read_values(&self) -> Result<(Vec<Option<Bytes>>, List<usize>), EncodingFailure> {
        let (mut values, mut free_bytes) = (Vec::with_capacity(self.keys.len()), List::new());
        for (index, leaf_index) in self.leaf_indexes.iter().map(|&it| usize::from(it)).enumerate() {
            let is_reference = self.with_block(index, self.leaves[leaf_index].bytes, |block| {
                let value = block.find_value();
                values.push(value.map(|value| copy_bytes(value.bytes)));
                free_bytes.push(block.count_free_bytes());
                Some(value.is_some_and(|value| value.is_reference))
            });
            if is_reference.ok_or(EncodingFailure::Window(leaf_index))? {
                return Err(EncodingFailure::Value);
            }
        }
        Ok((values, free_bytes))
    }

    /// Replaces `patches` with those by which the attempt `id` stores `values`.
    pub(super) fn encode_patches(
        &self,
        (id, anchor_index): (BatchId, usize),
        values: &DecidedValues,
        EncodingBuffers { edit_buffers, windows }: &mut EncodingBuffers,
        patches: &mut Patches,
    ) -> Result<(), EncodingFailure> {
        patches.headers.clear();
        patches.bytes.clear();
        windows.resize_with(windows.len().max(self.leaves.len()), Vec::new);
        self.leaves.iter().zip(&mut *windows).for_each(|(leaf, copy)| leaf.bytes.clone_into(copy));
        let mut add_edit = |step, index: usize, value: Option<&[u8]>, is_reference| {
            if value.is_some_and(|bytes| bytes.len() > MAX_INLINE_BYTES) {
                return Err(EncodingFailure::Value);
            }
            // Each prefix of the patches of a single leaf is a state that the steps pass, so one commit writes all.
            let step = if self.leaves.len() == 1 { Step::Commit } else { step };
            let leaf_index = usize::from(self.leaf_indexes[index]);
            let value = value.map(|bytes| StoredValue { bytes, is_reference });
            self.add_edit((step, index, value), (edit_buffers, &mut windows[leaf_index]), patches)
                .ok_or(EncodingFailure::Window(leaf_index))
        };
        let other_indexes = (0..self.keys.len()).filter(|&index| index != anchor_index);
        let keys = &encode_keys([&self.keys[anchor_index][..]]);
        // A key that is only read needs an intent too, since the commit can become visible after the loss of its lock.
        for index in other_indexes.clone() {
            let (effect, previous) =
                (values.changes[index].get_effect(), values.previous[index].as_deref());
            let intent = Envelope { kind: EnvelopeKind::Intent, id, keys, effect, previous };
            add_edit(Step::WriteIntents, index, Some(&intent.encode()), true)?;
        }
        let record = values.encode_record(id, self.keys, anchor_index);
        let value = values.get_value(anchor_index);
        add_edit(Step::Commit, anchor_index, record.as_deref().or(value), record.is_some())?;
        for index in other_indexes {
            add_edit(Step::RemoveIntents, index, values.get_value(index), false)?;
        }
        record.map_or(Ok(()), |_| add_edit(Step::RemoveRecord, anchor_index, value, false))
    }

    /// Gives the key at `index` its `value` in the `bytes` of its window, and adds the writes to `patches`.
    fn add_edit(
        &self,
        (step, index, value): (Step, usize, Option<StoredValue<'_>>),
        (edit_buffers, bytes): (&mut EditBuffers, &mut [u8]),
        patches: &mut Patches,
    ) -> Option<()> {
        let leaf_index = self.leaf_indexes[index];
        let window = self.leaves[usize::from(leaf_index)].window;
        let difference = self.with_block(index, bytes, |it| it.encode_edit(value, edit_buffers))?;
        for patch in difference.list_patches() {
            let start = patch.offset.checked_sub(window.get_bytes().0)?;
            bytes.get_mut(start..start + patch.bytes.len())?.copy_from_slice(patch.bytes);
            patches.headers.push(PatchHeader {
                step,
                leaf_index,
                is_primary_only: patch.is_primary_only,
                offset: patch.offset as u16,
                length: patch.bytes.len() as u16,
                start: patches.bytes.len() as u32,
            });
            patches.bytes.extend_from_slice(patch.bytes);
        }
        let is_within_limit = self.max_entries.is_none_or(|max| {
            window.is_whole_node()
                && decode_node(self.checksum_key, window.child.pointer, bytes)
                    .is_some_and(|node| node.entries.len() <= max)
        });
        is_within_limit.then_some(())
    }
}

/// Returns the index of the changed key whose intent would exceed the `free_bytes` of its block by most, if any key
/// changes. A commit record is smaller, and needless if no other key changes.
pub(super) fn choose_anchor(values: &DecidedValues, free_bytes: &[usize]) -> Option<usize> {
    let count_excess_bytes = |&index: &usize| {
        values.get_value(index).map_or(0, <[u8]>::len) as isize - free_bytes[index] as isize
    };
    let changed = (0..free_bytes.len()).filter(|&index| values.changes[index] != Change::None);
    changed.max_by_key(count_excess_bytes)
}
