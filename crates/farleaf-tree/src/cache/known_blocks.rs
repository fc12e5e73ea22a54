//! The blocks of inner nodes whose children the cache probably has already.
//!
//! Most blocks that are read again for one changed child are unchanged. Replacing their children is expensive if
//! those are of many runs, since each then has a segment of its own (journal/cold-write-cost.md).

use farleaf_pool::layout::Pointer;

use crate::format::block::Block;
use crate::format::geometry::MAX_INNER_SLOT_COUNT;

/// The inner nodes share this many rows of checksums.
const ROW_COUNT: usize = 4093;
/// Every such read replaces all of its children. An older block may have overwritten them.
const REFRESH_INTERVAL: u8 = 16;

#[derive(Default)]
pub(super) struct KnownBlocks {
    /// By slot, a part of the checksum of the block that was cached last. It is allocated on first use.
    rows: Vec<[u32; MAX_INNER_SLOT_COUNT]>,
    read_count: u8,
}

impl KnownBlocks {
    /// Returns a function that records a block of `parent` in a slot, and returns whether that is new.
    pub(super) fn start_read(
        &mut self,
        parent: Pointer,
    ) -> impl FnMut(&(usize, Block<'_>)) -> bool {
        self.rows.resize(ROW_COUNT, [0; MAX_INNER_SLOT_COUNT]);
        self.read_count = (self.read_count + 1) % REFRESH_INTERVAL;
        let (row, is_refresh) =
            (&mut self.rows[parent.node.0 as usize % ROW_COUNT], self.read_count == 0);
        move |(slot, block)| {
            let tag = block.get_checksum() as u32;
            row.get_mut(*slot).is_none_or(|known| std::mem::replace(known, tag) != tag)
                || is_refresh
        }
    }
}
