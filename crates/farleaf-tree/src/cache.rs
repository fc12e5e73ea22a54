//! A bounded cache of the blocks of inner nodes. It is only a hint, and outlives sessions.
//!
//! Blocks are cached by key range and not by node, so that a refresh can replace a single block.

use std::cell::Cell;

use farleaf_pool::layout::Pointer;
use rustc_hash::FxHashMap;

use crate::format::block::{Block, compare_joined};
use crate::format::node::Child;
use crate::key::{Probe, compare_keys, join_key, load_word};
use crate::range_map::RangeMap;
use crate::request::Bytes;

/// Memory of one cached block besides its bytes: the head, the item, and their spare capacity.
const BLOCK_OVERHEAD_BYTES: usize = 88;
const MAX_TAIL_HINTS: usize = 8192;

/// The child that a cached block names for a probe.
#[derive(Clone)]
pub(crate) struct Route {
    pub(crate) child: Child,
    /// The low fence of the child when the block was written. It may have changed since.
    pub(crate) low: Bytes,
    pub(crate) high: Bytes,
}

/// Where a cached block was read.
#[derive(Clone, Copy)]
pub(crate) struct BlockSource {
    pub(crate) pointer: Pointer,
    pub(crate) unit: u8,
    pub(crate) size_shift: u8,
}

/// What the last reader saw of the newest leaf of a run, which splits faster than it is cached.
#[derive(Clone, Default)]
pub(crate) struct TailHint {
    /// Its low fence and its left sibling.
    pub(crate) link: Option<(Bytes, Child)>,
    /// The low fence of its last block.
    pub(crate) last_low: Bytes,
}

struct CachedBlock {
    bytes: Box<[u8]>,
    source: BlockSource,
    is_referenced: Cell<bool>,
}

impl CachedBlock {
    #[inline]
    fn parse(&self) -> Block<'_> {
        Block::parse(&self.bytes).expect("the block was parsed before it was cached")
    }
}

pub(crate) struct Cache {
    /// The blocks of level `index + 1`.
    levels: Vec<RangeMap<CachedBlock>>,
    tails: FxHashMap<Pointer, TailHint>,
    used_bytes: usize,
    capacity_bytes: usize,
    random_state: u64,
}

impl Cache {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self {
            levels: Vec::new(),
            tails: FxHashMap::default(),
            used_bytes: 0,
            capacity_bytes,
            random_state: 1,
        }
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
    fn find_block(&self, child_level: u8, probe: Probe<'_>) -> Option<(&CachedBlock, Block<'_>)> {
        let cached = self.levels.get(usize::from(child_level))?.find(probe)?;
        cached.is_referenced.set(true);
        Some((cached, cached.parse()))
    }

    /// Returns the node at `child_level` that covered `probe` when its parent was read.
    #[inline]
    pub(crate) fn find_route(&self, child_level: u8, probe: Probe<'_>) -> Option<Route> {
        route_in_block(&self.find_block(child_level, probe)?.1, probe)
    }

    /// Loads the blocks that route `keys` to their leaves into the processor's cache.
    pub(crate) fn prefetch_routes<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        if let Some(blocks) = self.levels.first() {
            blocks.prefetch_values(keys, |cached| farleaf_fabric::prefetch(&*cached.bytes));
        }
    }

    /// Returns the leaf of `key` and the position of `key` in it, from 0 to 1, where eight bytes of
    /// each separator decide both. This is a faster form of [`Cache::find_route`].
    #[inline]
    pub(crate) fn find_position(&self, key: &[u8]) -> Option<(Child, f32)> {
        let block = self.find_block(0, Probe::at(key))?.1;
        let (key_prefix, key_suffix) = key.split_at_checked(block.prefix.len())?;
        compare_keys(key_prefix, block.prefix).is_eq().then_some(())?;
        let key_word = load_word(key_suffix);
        let (mut entries, mut found) = (block.iterate_entries(), None);
        let high_word = loop {
            match entries.next_child() {
                Some((word, _)) if word > key_word => break word,
                Some(entry) => found = Some(entry),
                None => break block.get_high_word()?,
            }
        };
        let (low_word, child) = found?;
        (low_word < key_word && high_word.checked_sub(low_word)? >= 1 << 16).then(|| {
            (Child::decode(child), (key_word - low_word) as f32 / (high_word - low_word) as f32)
        })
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
        let (cached, block) = self.find_block(child_level, probe)?;
        block.locate_probe(probe).is_eq().then_some(cached.source)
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
            && *cached.bytes == *block.bytes
        {
            return;
        }
        while let Some(cursor) = blocks.seek(Probe::at(&low))
            && !Probe::below(&high).is_before(&blocks.get(cursor).parse().get_low())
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

    pub(crate) fn get_tail_hint(&self, tail: Pointer) -> Option<&TailHint> {
        self.tails.get(&tail)
    }

    /// Remembers what the first or the last block of `tail` says about it.
    pub(crate) fn update_tail_hint(&mut self, tail: Pointer, block: &Block<'_>) {
        if self.tails.len() >= MAX_TAIL_HINTS {
            self.tails.clear();
        }
        let hint = self.tails.entry(tail).or_default();
        if block.is_first() {
            hint.link = block.get_left().map(|left| (block.get_low(), left));
        }
        if block.is_last() {
            hint.last_low = block.get_low();
        }
    }

    pub(crate) fn remove_tail_hint(&mut self, tail: Pointer) {
        self.tails.remove(&tail);
    }
}

/// Returns the child of an inner block for `probe`, which is not right of the block. Returns `None`
/// if it is left of the block.
#[inline]
pub(crate) fn route_in_block(block: &Block<'_>, probe: Probe<'_>) -> Option<Route> {
    let (key_prefix, key_suffix) = probe.key.split_at(block.prefix.len().min(probe.key.len()));
    let is_past_entries =
        probe.is_infinite() || compare_joined(key_prefix, block.prefix, &[]).is_gt();
    if !is_past_entries && compare_keys(key_prefix, block.prefix).is_lt() {
        return None;
    }
    let (mut found, mut next_suffix) = (None, None);
    for (suffix, value) in block.iterate_entries() {
        if !is_past_entries && probe.is_before_ordering(compare_keys(key_suffix, suffix)) {
            next_suffix = Some(suffix);
            break;
        }
        found = Some((suffix, value));
    }
    let (suffix, value) = found?;
    let high = next_suffix.map_or_else(|| block.get_high(), |next| join_key(block.prefix, next));
    Some(Route { child: Child::decode(value.bytes), low: join_key(block.prefix, suffix), high })
}
