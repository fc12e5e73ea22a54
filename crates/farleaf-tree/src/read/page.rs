//! The entries of one page of a scan, and its cursor.
//!
//! A page takes a block only if the block covers the cursor, and then moves the cursor to the
//! block's far fence. So it can neither miss nor repeat a key, whatever splits and merges meanwhile.

use super::plan::Demand;
use crate::entries::{Entries, StoredValue};
use crate::format::block::Block;
use crate::format::block_chain::BlockChain;
use crate::format::node::Node;
use crate::format::overflow::decode_reference;
use crate::format::view::View;
use crate::key::{KeyBuffer, Probe, copy_bytes, join_key};
use crate::request::Span;

pub(super) const MAX_PAGE_BYTES: usize = 1 << 20;
/// Bound on the entries for which a page allocates in advance.
const MAX_RESERVED_ENTRIES: usize = 1 << 15;
/// The hardware prefetcher covers the rest of a longer page.
const MAX_PREFETCH_BYTES: usize = 2048;

/// A page that has found no entry in this many blocks reads ahead as if it needed this many entries for each
/// further one. Its reads then multiply with each round trip, so it overtakes deletes that run ahead of it.
const USUAL_EMPTY_BLOCKS: usize = 4;
const ENTRIES_PER_EMPTY_BLOCK: usize = 8;

pub(super) struct Page {
    /// The keys that have not been read yet.
    pub(super) span: Span,
    pub(super) is_reverse: bool,
    pub(super) is_exhausted: bool,
    limit: usize,
    /// Plain values in overflow nodes are not read, and other bytes take their place.
    pub(super) omits_large_values: bool,
    pub(super) entries: Entries,
    /// Size of the references and envelopes in `entries`, and of their overflow values.
    pub(super) overflow_bytes: usize,
    /// The blocks before the first entry.
    empty_block_count: usize,
}

/// Returns the last position of `span` in the order of a scan.
#[inline]
fn get_far_end(span: &Span, is_reverse: bool) -> Probe<'_> {
    if is_reverse { Probe::at(&span.low) } else { Probe::below(&span.high) }
}

/// Returns whether `value` is an envelope, or is in overflow nodes that a page reads.
pub(super) fn needs_read(value: StoredValue<'_>, omits_large_values: bool) -> bool {
    if omits_large_values { value.is_envelope() } else { value.is_reference }
}

impl Page {
    #[inline]
    pub(super) fn new(
        span: Span,
        is_reverse: bool,
        limit: usize,
        omits_large_values: bool,
    ) -> Self {
        Self {
            span,
            is_reverse,
            is_exhausted: false,
            limit,
            omits_large_values,
            entries: Entries::default(),
            overflow_bytes: 0,
            empty_block_count: 0,
        }
    }

    /// Returns the cursor.
    #[inline]
    pub(super) fn get_probe(&self) -> Probe<'_> {
        if self.is_reverse { Probe::below(&self.span.high) } else { Probe::at(&self.span.low) }
    }

    #[inline]
    pub(super) fn count_missing(&self) -> usize {
        self.limit - self.entries.len()
    }

    /// Returns whether the page has found no entry in more than the usual number of blocks.
    #[inline]
    pub(super) fn has_passed_empty_blocks(&self) -> bool {
        self.empty_block_count > USUAL_EMPTY_BLOCKS && self.entries.is_empty()
    }

    #[inline]
    pub(super) fn get_demand(&self) -> Demand<'_> {
        let far_end = get_far_end(&self.span, self.is_reverse);
        let mut entry_count = self.count_missing() as f32;
        if self.has_passed_empty_blocks() {
            let further_count = self.empty_block_count - USUAL_EMPTY_BLOCKS;
            entry_count += (further_count * ENTRIES_PER_EMPTY_BLOCK) as f32;
        }
        Demand { entry_count, is_reverse: self.is_reverse, far_end }
    }

    #[inline]
    pub(super) fn is_finished(&self) -> bool {
        self.is_exhausted
            || self.count_missing() == 0
            || self.entries.get_byte_count() + self.overflow_bytes >= MAX_PAGE_BYTES
    }

    /// Appends the entries of `block`. It covers the cursor, or else `is_adjacent` and it continues
    /// the previous block. `fence` has its prefix, and becomes its far fence. The caller passes the
    /// last one to [`Page::move_cursor`].
    #[inline(always)]
    pub(super) fn emit_block(
        &mut self,
        block: &Block<'_>,
        fence: &mut KeyBuffer,
        is_adjacent: bool,
    ) {
        let Span { low, high } = &self.span;
        block.load_fence(!self.is_reverse, fence);
        let (is_at_end, has_low, has_high);
        if self.is_reverse {
            is_at_end = !Probe::at(low).is_before(fence);
            (has_low, has_high) = (is_at_end, !is_adjacent);
        } else {
            is_at_end = !Probe::below(high).is_after(fence);
            (has_low, has_high) = (!is_adjacent, is_at_end);
        }
        let start = if has_low { block.count_entries_below(low) } else { 0 };
        let end = match has_high && !high.is_empty() {
            true => block.count_entries_below(high).max(start),
            false => block.get_entry_count(),
        };
        let count = (end - start).min(self.count_missing());
        self.is_exhausted = is_at_end && count == end - start;
        let first_index = self.entries.len();
        self.empty_block_count += usize::from(first_index + count == 0);
        if first_index == 0 && count > 0 {
            // The page is allocated this late so that its memory is still cached when it is filled.
            let capacity = if is_at_end { count } else { self.limit.min(MAX_RESERVED_ENTRIES) };
            let byte_count =
                (capacity * block.estimate_entry_bytes()).min(MAX_PAGE_BYTES * 17 / 16);
            self.entries = Entries::for_page(capacity, byte_count, MAX_PREFETCH_BYTES);
        }
        let indexes = if self.is_reverse { end - count..end } else { start..start + count };
        if block.copy_entries(fence.get_padded(), indexes, self.is_reverse, &mut self.entries) {
            self.count_overflow_bytes(first_index);
        }
    }

    /// Appends the entries of `block`, which is in `slot` of `view` and covers the cursor, and of the blocks that continue
    /// it and for which `is_current` holds. Returns the last block and its slot, and the number of all blocks and of
    /// their entries.
    #[inline(always)]
    pub(super) fn emit_blocks<'a>(
        &mut self,
        view: &View<'a>,
        (slot, mut block): (usize, Block<'a>),
        is_current: impl Fn(&Block<'_>) -> bool,
    ) -> ((usize, Block<'a>), [usize; 2]) {
        // A buffer that is filled before it is returned would be moved as a whole.
        let (fence, key, is_reverse) =
            (&mut KeyBuffer::new(&[]), self.get_probe().key, self.is_reverse);
        fence.replace_suffix(0, key, key.len());
        let slot_step = if is_reverse { -block.get_slot_step() } else { block.get_slot_step() };
        let mut chain =
            BlockChain { slot, slot_step, fence, is_reverse, block_count: 0, entry_count: 0 };
        loop {
            self.emit_block(&block, chain.fence, chain.block_count > 0);
            chain.block_count += 1;
            chain.entry_count += block.get_entry_count();
            if !self.is_finished() && !block.is_at_edge(is_reverse) && !self.entries.is_empty() {
                let (far_end, max_count) =
                    (get_far_end(&self.span, is_reverse), self.count_missing());
                chain.copy_blocks(view, far_end, &mut self.entries, max_count);
                (_, block) = view.parse_block(chain.slot).expect("the chain ends at a valid block");
            }
            if self.is_finished() || block.is_at_edge(is_reverse) {
                break;
            }
            let slot = chain.slot.wrapping_add_signed(slot_step);
            match view.get_block(slot, chain.fence.get_padded()) {
                Some(next) if next.has_fence(is_reverse, chain.fence) && is_current(&next) => {
                    (chain.slot, block) = (slot, next);
                }
                _ => break,
            }
        }
        if !self.is_finished() {
            self.move_cursor(chain.fence);
        }
        ((chain.slot, block), [chain.block_count, chain.entry_count])
    }

    /// Appends the entries of `leaf`, which covers the cursor, and moves the cursor past it.
    pub(super) fn emit_leaf(&mut self, leaf: &Node) {
        let (Span { low, high }, first_index) = (&self.span, self.entries.len());
        let start = leaf.entries.partition_keys(|key| *key < **low);
        let end = leaf.entries.count_below_fence(high).max(start);
        let count = (end - start).min(self.count_missing());
        self.is_exhausted =
            count == end - start && leaf.covers(get_far_end(&self.span, self.is_reverse));
        for offset in 0..count {
            let index = if self.is_reverse { end - 1 - offset } else { start + offset };
            self.entries.push_stored(
                &[],
                leaf.entries.get_key(index),
                leaf.entries.get_stored(index),
            );
        }
        self.count_overflow_bytes(first_index);
        if !self.is_finished() {
            self.move_cursor(if self.is_reverse { &leaf.low } else { &leaf.high });
        }
    }

    #[cold]
    fn count_overflow_bytes(&mut self, first_index: usize) {
        let values = (first_index..self.entries.len()).map(|index| self.entries.get_stored(index));
        let references = values.filter(|&value| needs_read(value, self.omits_large_values));
        self.overflow_bytes += references
            .map(|value| value.bytes.len() + decode_reference(value.bytes).0)
            .sum::<usize>();
    }

    #[inline]
    pub(super) fn move_cursor(&mut self, fence: &[u8]) {
        *(if self.is_reverse { &mut self.span.high } else { &mut self.span.low }) =
            copy_bytes(fence);
    }

    /// Drops the entries, of which there is at least one, and moves the cursor back to the first.
    pub(super) fn rewind(&mut self) {
        let (entries, mut span) = (std::mem::take(&mut self.entries), self.span.clone());
        match self.is_reverse {
            true => span.high = join_key(entries.get_key(0), &[0]),
            false => span.low = copy_bytes(entries.get_key(0)),
        }
        *self = Self::new(span, self.is_reverse, self.limit, self.omits_large_values);
    }

    /// Drops the entries, and moves the cursor past the first `count`. Returns whether any key is left in the span.
    pub(super) fn skip_entries(&mut self, count: usize) -> bool {
        let (key, mut span) = (self.entries.get_key(count - 1), self.span.clone());
        let has_rest = match self.is_reverse {
            true => {
                span.high = copy_bytes(key);
                *key > *span.low
            }
            false => {
                span.low = join_key(key, &[0]);
                !Probe::at(&span.low).is_after(&span.high)
            }
        };
        *self = Self::new(span, self.is_reverse, self.limit, self.omits_large_values);
        has_rest
    }
}
