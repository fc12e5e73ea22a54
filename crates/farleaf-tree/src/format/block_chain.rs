//! The inner loop of a scan: it validates and copies the blocks that continue one that the page has taken.
//!
//! It takes only blocks with a short descriptor and entries of one size that end before the range does, which are most.
//! That needs under half the instructions of [`Block`](super::block::Block), which handles the others.

use farleaf_pool::layout::LEADING_BYTE_MASKS;

use super::checksum::{CHECKSUM_BYTES, compute_checksum};
use super::descriptor::{Descriptor, FIRST, FROZEN, LAST, SHORT_DESCRIPTOR_BYTES};
use super::view::View;
use crate::entries::{Entries, UniformEntries};
use crate::key::{KeyBuffer, Probe, get_coordinate};

/// The fences of consecutive blocks differ only in a *window* of this many bytes, which stays in registers.
const WINDOW_BYTES: usize = 16;
/// A window starts at the start of a fence of up to this length, and otherwise this far before its end.
const WINDOW_LEAD_BYTES: usize = 12;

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

/// Returns the window at `offset` of `key`, padded with zeros. Windows order as their bytes do.
#[inline(always)]
fn load_window(key: &[u8], offset: usize) -> u128 {
    u128::from(get_coordinate(key, offset)) << 64 | u128::from(get_coordinate(key, offset + 8))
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
        match (self.is_reverse, self.fence.len() > WINDOW_LEAD_BYTES) {
            (false, false) => {
                self.copy_in_window::<false, false>(view, far_end, entries, max_count)
            }
            (true, false) => self.copy_in_window::<true, false>(view, far_end, entries, max_count),
            (false, true) => self.copy_in_window::<false, true>(view, far_end, entries, max_count),
            (true, true) => self.copy_in_window::<true, true>(view, far_end, entries, max_count),
        };
    }

    #[inline(never)]
    fn copy_in_window<const IS_REVERSE: bool, const IS_OFFSET: bool>(
        &mut self,
        view: &View<'_>,
        far_end: Probe<'_>,
        entries: &mut Entries,
        max_count: usize,
    ) -> Option<()> {
        let base = if IS_OFFSET { self.fence.len() - WINDOW_LEAD_BYTES } else { 0 };
        let end_window = match far_end {
            end if !end.is_infinite() && end.key.starts_with(&self.fence[..base]) => {
                load_window(end.key, base)
            }
            _ if IS_REVERSE => 0,
            _ => u128::MAX,
        };
        let (geometry, (view_offset, bytes)) = (view.geometry?, view.get_bytes());
        let (mut window, mut fence_length) =
            (load_window(self.fence, base).swap_bytes(), self.fence.len());
        let (mut entry_size, mut missing_count) = (None, max_count);
        let mut next_slot = Some(self.slot.wrapping_add_signed(self.slot_step));
        let mut copy_block = |slot: usize| {
            let offset = (slot < geometry.get_slot_count()).then(|| geometry.get_offset(slot))?;
            let start = offset.checked_sub(view_offset)?;
            let [checksum, word] =
                bytes.get(start..)?.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
            let descriptor = Descriptor::decode(word);
            (descriptor.is_short && !descriptor.has_flag(FROZEN) && descriptor.high_length > 0)
                .then_some(())?;
            let prefix_length = usize::from(descriptor.prefix_length);
            let [low_length, high_length] =
                [descriptor.low_length, descriptor.high_length].map(usize::from);
            let suffix_length = usize::from(descriptor.suffix_code) - 1;
            let size = (prefix_length + suffix_length, usize::from(descriptor.tag_code) / 2);

            // Each suffix is loaded with the bytes before it, so that it has its position in the window.
            let low_start = start + CHECKSUM_BYTES + SHORT_DESCRIPTOR_BYTES;
            let prefix_end = prefix_length.checked_sub(base)?;
            let prefix_mask = *LEADING_BYTE_MASKS.get(prefix_end)?;
            let join_fence = |suffix_start: usize, suffix_length: usize| {
                let chunk = bytes.get(suffix_start.checked_sub(prefix_end)?..)?.first_chunk()?;
                let mask = LEADING_BYTE_MASKS.get(prefix_end + suffix_length)? ^ prefix_mask;
                Some((
                    window & prefix_mask | u128::from_le_bytes(*chunk) & mask,
                    prefix_length + suffix_length,
                ))
            };
            let (low, high) = (
                join_fence(low_start, low_length)?,
                join_fence(low_start + low_length, high_length)?,
            );
            let (near, far) = if IS_REVERSE { (high, low) } else { (low, high) };
            let is_inside = if IS_REVERSE {
                far.0.swap_bytes() > end_window
            } else {
                far.0.swap_bytes() < end_window
            };
            (near == (window, fence_length) && is_inside && entry_size.is_none_or(|it| it == size))
                .then_some(())?;

            let window_bytes: [u8; WINDOW_BYTES] = window.to_le_bytes();
            if IS_OFFSET {
                self.fence.replace_suffix(base, &window_bytes, fence_length - base);
            }
            let padded_prefix = if IS_OFFSET { self.fence.get_padded() } else { &window_bytes };
            let body = bytes.get(start + CHECKSUM_BYTES..start + usize::from(descriptor.length))?;
            let prefix_hash = view.checksum_key.hash_padded_prefix(padded_prefix, prefix_length);
            (compute_checksum(view.checksum_key, view.pointer, offset, body) ^ prefix_hash
                == checksum)
                .then_some(())?;

            let (entry_count, stride) =
                (usize::from(descriptor.entry_count), suffix_length + size.1);
            let count = entry_count.min(missing_count);
            let skipped_bytes = if IS_REVERSE { (entry_count - count) * stride } else { 0 };
            let padded_source = &bytes[low_start + low_length + high_length + skipped_bytes..];
            let uniform =
                UniformEntries { padded_prefix, prefix_length, padded_source, stride, count };
            entries.append_uniform(uniform, IS_REVERSE);
            ((window, fence_length), entry_size, missing_count) =
                (far, Some(size), missing_count - count);
            (self.slot, self.block_count, self.entry_count) =
                (slot, self.block_count + 1, self.entry_count + entry_count);
            let has_next =
                missing_count > 0 && !descriptor.has_flag(if IS_REVERSE { FIRST } else { LAST });
            has_next.then(|| slot.wrapping_add_signed(self.slot_step))
        };
        while let Some(slot) = next_slot {
            next_slot = copy_block(slot);
        }
        let (key_length, value_length) = entry_size?;
        entries.list_appended(max_count - missing_count, key_length, value_length);
        self.fence.replace_suffix(base, &window.to_le_bytes(), fence_length - base);
        Some(())
    }
}

#[cfg(test)]
mod tests;
