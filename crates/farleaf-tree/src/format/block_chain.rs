//! The inner loop of a scan: it validates and copies the blocks that continue one that the page has taken.
//!
//! It takes only [`ShortBlock`]s with entries of one size that end before the range does, which are most.

use super::descriptor::{FIRST, LAST, ShortDescriptor};
use super::short_block::{FenceSuffix, ShortBlock};
use super::view::View;
use crate::entries::{Entries, UniformEntries};
use crate::key::{KeyBuffer, Probe, count_common_bytes};

/// A scan that has taken the block in `slot`, whose far fence is `fence`.
pub(crate) struct BlockChain<'a> {
    pub(crate) slot: usize,
    /// What to add to `slot` for the next block.
    pub(crate) slot_step: isize,
    pub(crate) fence: &'a mut KeyBuffer,
    pub(crate) is_reverse: bool,
    /// The blocks that the scan has taken, and all of their entries.
    pub(crate) block_count: usize,
    pub(crate) entry_count: usize,
}

impl BlockChain<'_> {
    /// Advances over the next blocks of `view`, and appends up to `max_count` of their entries to `entries`. It stops
    /// after the last block of the leaf, and before one that is invalid, frozen or unusual, or reaches `far_end` of the range.
    #[inline(always)]
    pub(crate) fn copy_blocks(
        &mut self,
        view: &View<'_>,
        far_end: Probe<'_>,
        entries: &mut Entries,
        max_count: usize,
    ) {
        match self.is_reverse {
            true => self.copy_in_direction::<true>(view, far_end, entries, max_count),
            false => self.copy_in_direction::<false>(view, far_end, entries, max_count),
        };
    }

    #[inline(never)]
    fn copy_in_direction<const IS_REVERSE: bool>(
        &mut self,
        view: &View<'_>,
        far_end: Probe<'_>,
        entries: &mut Entries,
        max_count: usize,
    ) -> Option<()> {
        let (geometry, (view_offset, bytes)) = (view.geometry?, view.get_bytes());
        // A block of another geometry may be valid after the last slot.
        let end = geometry.get_offset(geometry.get_slot_count()) - view_offset;
        let bytes = &bytes[..bytes.len().min(end)];
        let step = self.slot_step * geometry.get_stride() as isize;
        let mut start = (geometry.get_offset(self.slot) - view_offset).wrapping_add_signed(step);
        let get_size = |it: ShortDescriptor| {
            (it.get_prefix_length() + it.get_suffix_length(), it.get_value_length())
        };
        let size = get_size(ShortBlock::parse_descriptor(bytes.get(start..)?)?);
        let (mut missing_count, mut block_count, mut entry_count) = (max_count, 0, 0);
        // Each iteration takes the blocks with one prefix, whose hash they share.
        while let Some(model) = bytes.get(start..).and_then(ShortBlock::parse_descriptor)
            && let prefix_length = model.get_prefix_length()
            && prefix_length <= self.fence.len()
            && get_size(model) == size
        {
            let (padded_prefix, stride) = (self.fence.get_padded(), model.get_stride());
            let prefix_hash = view.checksum_key.hash_padded_prefix(padded_prefix, prefix_length);
            let is_end_near = !far_end.is_infinite()
                && count_common_bytes(far_end.key, self.fence) >= prefix_length;
            let end_suffix = match is_end_near {
                true => FenceSuffix::for_key(far_end.key, prefix_length),
                false if IS_REVERSE => FenceSuffix::MIN,
                false => FenceSuffix::MAX,
            };
            let initial_suffix = FenceSuffix::for_key(self.fence, prefix_length);
            let mut suffix = initial_suffix;
            let has_next = loop {
                let block = bytes.get(start..).and_then(|it| ShortBlock::parse_similar(it, model));
                let Some(block) = block else { break true };
                let (far_suffix, offset) =
                    (block.get_fence_suffix(!IS_REVERSE), view_offset + start);
                if block.get_fence_suffix(IS_REVERSE) != suffix
                    || block.descriptor.get_fence_lengths()[1] == 0
                    || if IS_REVERSE { far_suffix <= end_suffix } else { far_suffix >= end_suffix }
                    || block.compute_prefix_hash(view.checksum_key, view.pointer, offset)
                        != prefix_hash
                {
                    break false;
                }
                let stored_count = block.descriptor.get_entry_count();
                let count = stored_count.min(missing_count);
                let source =
                    &block.entries[usize::from(IS_REVERSE) * (stored_count - count) * stride..];
                let uniform =
                    UniformEntries { padded_prefix, prefix_length, source, stride, count };
                entries.append_uniform(uniform, IS_REVERSE);
                (suffix, start) = (far_suffix, start.wrapping_add_signed(step));
                (block_count, entry_count) = (block_count + 1, entry_count + stored_count);
                missing_count -= count;
                if missing_count == 0
                    || block.descriptor.has_flag(if IS_REVERSE { FIRST } else { LAST })
                {
                    break false;
                }
            };
            if suffix == initial_suffix {
                break;
            }
            self.fence.replace_suffix(
                prefix_length,
                &suffix.get_padded_bytes(),
                suffix.get_length(),
            );
            if !has_next {
                break;
            }
        }
        self.slot = self.slot.wrapping_add_signed(self.slot_step * block_count as isize);
        self.block_count += block_count;
        self.entry_count += entry_count;
        entries.list_appended(max_count - missing_count, size.0, size.1);
        Some(())
    }
}

#[cfg(test)]
mod tests;
