//! A bounded cache of the blocks of inner nodes. It is only a hint, and outlives sessions.
//!
//! Blocks are cached by key range and not by node, so that a refresh can replace a single block.

use std::cell::Cell;

use farleaf_pool::layout::Pointer;

use crate::format::block::Block;
use crate::format::node::Child;
use crate::format::search::ChildEntry;
use crate::key::Probe;
use crate::range_map::{PREFETCH_GROUP, RangeMap};
use crate::request::Bytes;

/// Memory of one cached block besides its bytes: the item, the head, and the spare heads.
const BLOCK_OVERHEAD_BYTES: usize = 80;

/// The child that a cached block names for a probe.
#[derive(Clone)]
pub(crate) struct Route {
    pub(crate) child: Child,
    /// The low fence of the child when the block was written. It may have changed since.
    pub(crate) low: Bytes,
    pub(crate) high: Bytes,
}

impl From<ChildEntry<'_>> for Route {
    #[inline]
    fn from(entry: ChildEntry<'_>) -> Self {
        Self { child: entry.child, low: entry.low.to_bytes(), high: entry.high.to_bytes() }
    }
}

/// Where a cached block was read.
#[derive(Clone, Copy)]
pub(crate) struct BlockSource {
    pub(crate) pointer: Pointer,
    pub(crate) unit: u8,
    pub(crate) size_shift: u8,
}

struct CachedBlock {
    bytes: Box<[u8]>,
    source: BlockSource,
    is_referenced: Cell<bool>,
}

impl CachedBlock {
    #[inline(always)]
    fn parse(&self) -> Block<'_> {
        Block::parse(&self.bytes).expect("the block was parsed before it was cached")
    }

    #[inline]
    fn find_child(&self, probe: Probe<'_>) -> Option<ChildEntry<'_>> {
        // A store to every block that is used would write its cache line back to memory.
        if !self.is_referenced.get() {
            self.is_referenced.set(true);
        }
        self.parse().find_child(probe)
    }
}

pub(crate) struct Cache {
    /// The blocks of level `index + 1`.
    levels: Vec<RangeMap<CachedBlock>>,
    used_bytes: usize,
    capacity_bytes: usize,
    random_state: u64,
}

impl Cache {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self { levels: Vec::new(), used_bytes: 0, capacity_bytes, random_state: 1 }
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Returns whether blocks can be added without evictions for a while.
    pub(crate) fn has_room(&self) -> bool {
        self.used_bytes < self.capacity_bytes - self.capacity_bytes / 64
    }

    /// Returns the highest level that has ever been cached.
    pub(crate) fn get_top_level(&self) -> u8 {
        self.levels.len() as u8
    }

    #[inline]
    fn find_block(&self, child_level: u8, probe: Probe<'_>) -> Option<&CachedBlock> {
        self.levels.get(usize::from(child_level))?.find(probe)
    }

    /// Returns the node at `child_level` that covered `probe` when its parent was read.
    #[inline]
    pub(crate) fn find_child(&self, child_level: u8, probe: Probe<'_>) -> Option<ChildEntry<'_>> {
        self.find_block(child_level, probe)?.find_child(probe)
    }

    /// As [`Cache::find_child`], and copies the fences.
    #[inline]
    pub(crate) fn find_route(&self, child_level: u8, probe: Probe<'_>) -> Option<Route> {
        self.find_child(child_level, probe).map(Route::from)
    }

    /// Yields the leaf of each of up to [`PREFETCH_GROUP`] probes. Their cache misses overlap.
    #[inline]
    pub(crate) fn find_leaves<'a>(
        &'a self,
        probes: &[Probe<'_>],
    ) -> impl Iterator<Item = Option<ChildEntry<'a>>> {
        let blocks = self.levels.first().map_or([None; PREFETCH_GROUP], |blocks| {
            blocks.seek_group(probes).map(|cursor| Some(blocks.get(cursor?)))
        });
        blocks.iter().flatten().for_each(|cached| farleaf_fabric::prefetch(&*cached.bytes));
        blocks.into_iter().zip(probes).map(|(cached, &probe)| cached?.find_child(probe))
    }

    /// As [`Cache::find_route`], but passes over marked children to the one that takes their keys.
    pub(crate) fn find_unmarked_route(&self, child_level: u8, probe: Probe<'_>) -> Option<Route> {
        let mut route = self.find_route(child_level, probe)?;
        while route.child.is_marked && !route.high.is_empty() {
            route = self.find_route(child_level, Probe::at(&route.high))?;
        }
        Some(route)
    }

    /// Returns the origin of the block that [`Cache::find_route`] would use.
    pub(crate) fn find_source(&self, child_level: u8, probe: Probe<'_>) -> Option<BlockSource> {
        let cached = self.find_block(child_level, probe)?;
        cached.parse().locate_probe(probe).is_eq().then_some(cached.source)
    }

    /// Caches an inner block in place of the blocks that it overlaps.
    pub(crate) fn insert_block(&mut self, pointer: Pointer, unit: usize, block: &Block<'_>) {
        let level = usize::from(block.get_level());
        if level == 0 || block.is_frozen() {
            return;
        }
        self.levels.resize_with(self.levels.len().max(level), RangeMap::default);
        let (blocks, low, high) = (&mut self.levels[level - 1], block.get_low(), block.get_high());
        let source = BlockSource { pointer, unit: unit as u8, size_shift: block.get_size_shift() };
        if let Some(cached) = blocks.find_mut(Probe::at(&low))
            && cached.bytes.len() == block.bytes.len()
            && (cached.parse().low, cached.parse().high) == (block.low, block.high)
        {
            cached.bytes.copy_from_slice(block.bytes);
            cached.source = source;
            return;
        }
        while let Some(cursor) = blocks.seek(Probe::at(&low))
            && !blocks.get(cursor).parse().low.is_right_of(Probe::below(&high))
        {
            self.used_bytes -= blocks.remove(cursor).bytes.len() + BLOCK_OVERHEAD_BYTES;
        }
        blocks.insert(
            &high,
            CachedBlock { bytes: block.bytes.into(), source, is_referenced: Cell::new(true) },
        );
        self.used_bytes += block.bytes.len() + BLOCK_OVERHEAD_BYTES;
        while self.used_bytes > self.capacity_bytes {
            self.evict_block();
        }
    }

    /// Evicts a random block of the lowest cached level, with a second chance for used ones.
    fn evict_block(&mut self) {
        self.random_state =
            self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let random = self.random_state ^ self.random_state >> 33;
        let choice =
            self.levels.iter_mut().find_map(|blocks| Some((blocks.choose_item(random)?, blocks)));
        if let Some((cursor, blocks)) = choice
            && !blocks.get(cursor).is_referenced.replace(false)
        {
            self.used_bytes -= blocks.remove(cursor).bytes.len() + BLOCK_OVERHEAD_BYTES;
        }
    }

    /// Returns a key that depends on `random`, spread over the cached part of the tree.
    pub(crate) fn choose_key(&self, random: u64) -> Bytes {
        let choose = |blocks: &RangeMap<CachedBlock>| {
            Some(blocks.get(blocks.choose_item(random)?).parse().get_low())
        };
        self.levels.first().and_then(choose).unwrap_or_default()
    }
}
