//! A bounded cache of the children of inner nodes. It is only a hint, and outlives sessions.
//!
//! Children are cached by key range and not by node, so that a refresh can replace a single block.

mod directories;
mod known_blocks;
mod segment;
#[cfg(test)]
mod tests;

use farleaf_pool::layout::Pointer;
use smallvec::SmallVec;

use self::known_blocks::KnownBlocks;
pub(crate) use self::segment::CachedChild;
use self::segment::Segment;
use crate::format::block::Block;
use crate::format::geometry::MAX_INNER_SLOT_COUNT;
use crate::format::image::{Difference, Image};
use crate::format::node::{Child, Route};
use crate::key::Probe;
use crate::range_map::{Cursor, PREFETCH_GROUP, RangeMap};
use crate::request::Bytes;

/// Memory of one segment in its [`RangeMap`]: the item, the head, and the spare heads.
const SEGMENT_OVERHEAD_BYTES: usize = size_of::<Segment>() + 48;

pub(crate) struct Cache {
    /// The segments of level `index + 1`, by high fence. They do not overlap.
    levels: Vec<RangeMap<Segment>>,
    used_bytes: usize,
    capacity_bytes: usize,
    random_state: u64,
    /// It is `None` after the first eviction.
    known_blocks: Option<KnownBlocks>,
}

impl Cache {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        let known_blocks = Some(KnownBlocks::default());
        Self { levels: Vec::new(), used_bytes: 0, capacity_bytes, random_state: 1, known_blocks }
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

    /// Returns the node at `child_level` that covered `probe` when its parent was read.
    pub(crate) fn find_child(&self, child_level: u8, probe: Probe<'_>) -> Option<CachedChild<'_>> {
        self.levels.get(usize::from(child_level))?.find(probe)?.find_child(probe)
    }

    /// As [`Cache::find_child`], and copies the fences.
    pub(crate) fn find_route(&self, child_level: u8, probe: Probe<'_>) -> Option<Route> {
        self.find_child(child_level, probe).map(CachedChild::to_route)
    }

    /// Calls `visit` with the index and the leaf of each of up to [`PREFETCH_GROUP`] probes that
    /// has a cached one. The cache misses of the searches overlap.
    #[inline]
    pub(crate) fn visit_leaves<'a>(
        &'a self,
        probes: &[Probe<'_>],
        mut visit: impl FnMut(usize, CachedChild<'a>),
    ) {
        let Some(segments) = self.levels.first() else { return };
        let (cursors, mut searches) =
            (segments.seek_group(probes, Segment::prefetch_fields), [None; PREFETCH_GROUP]);
        for ((search, cursor), &probe) in searches.iter_mut().zip(&cursors).zip(probes) {
            *search = cursor.and_then(|cursor| segments.get(cursor).start_search(probe));
        }
        for (index, (search, &probe)) in searches.iter().zip(probes).enumerate() {
            if let Some(leaf) = search.and_then(|search| search.finish(probe)) {
                visit(index, leaf);
            }
        }
    }

    /// As [`Cache::find_route`], but passes over marked children to the one that takes their keys.
    pub(crate) fn find_unmarked_route(&self, child_level: u8, probe: Probe<'_>) -> Option<Route> {
        let mut route = self.find_route(child_level, probe)?;
        while route.child.is_marked && !route.high.is_empty() {
            route = self.find_route(child_level, Probe::at(&route.high))?;
        }
        Some(route)
    }

    /// Caches the children in valid blocks of `parent`, which come with their slots in key order, in
    /// place of the children that they overlap. It skips most blocks that it has cached before.
    pub(crate) fn insert_blocks<'a>(
        &mut self,
        parent: Child,
        blocks: impl Iterator<Item = (usize, Block<'a>)>,
    ) {
        let is_usable = |(_, block): &(usize, Block<'_>)| {
            block.get_level() > 0 && block.get_entry_count() > 0 && !block.is_frozen()
        };
        let mut blocks: SmallVec<[_; MAX_INNER_SLOT_COUNT]> = blocks.filter(is_usable).collect();
        if let Some(known_blocks) = &mut self.known_blocks {
            let mut record_block = known_blocks.start_read(parent.pointer);
            blocks.retain(|block| record_block(block));
        }
        let is_continued = |(_, left): &(usize, Block<'_>), (_, right): &(usize, Block<'_>)| {
            left.get_level() == right.get_level() && right.has_fence(false, &left.get_high(&[]))
        };
        for blocks in blocks.chunk_by(is_continued) {
            let (first, last) = (&blocks[0].1, &blocks[blocks.len() - 1].1);
            let children = blocks.iter().flat_map(|&(slot, block)| {
                block.iterate_children().map(move |route| (slot, route))
            });
            self.replace_range(
                first.get_level(),
                parent,
                [&first.get_low(&[]), &last.get_high(&[])],
                children,
            );
        }
        self.evict_excess();
    }

    /// Caches the children in the blocks that a commit of the inner node `pointer` has written.
    pub(crate) fn insert_written(
        &mut self,
        pointer: Pointer,
        image: &Image,
        difference: &Difference,
    ) {
        let (geometry, blocks) = difference.list_written_blocks(image);
        self.insert_blocks(Child::new(pointer, Some(geometry)), blocks);
    }

    /// Caches adjacent leaves whose parent is not known. `routes` is not empty.
    pub(crate) fn insert_leaves(&mut self, routes: Vec<Route>) {
        let (low, high) = (routes[0].low.clone(), routes[routes.len() - 1].high.clone());
        let parent = Child::new(Pointer::from_word(0), None);
        self.replace_range(1, parent, [&low, &high], routes.into_iter().map(|route| (0, route)));
        self.evict_excess();
    }

    /// Replaces the geometry of the leaf at `probe` by that of `child`, and its directory by any `directory`, if
    /// it is that node.
    pub(crate) fn update_leaf(&mut self, probe: Probe<'_>, child: Child, directory: Option<&[u8]>) {
        if let Some(segment) = self.levels.first_mut().and_then(|segments| segments.find_mut(probe))
        {
            self.used_bytes -= segment.count_bytes();
            segment.update_child(probe, child, directory);
            self.used_bytes += segment.count_bytes();
            self.evict_excess();
        }
    }

    fn evict_excess(&mut self) {
        while self.used_bytes > self.capacity_bytes {
            self.known_blocks = None;
            self.evict_segment();
        }
    }

    /// Replaces the range of `children`, which come with their slots in `parent` at `parent_level`.
    fn replace_range(
        &mut self,
        parent_level: u8,
        parent: Child,
        [low, high]: [&[u8]; 2],
        children: impl Iterator<Item = (usize, Route)>,
    ) {
        let level_count = usize::from(parent_level);
        self.levels.resize_with(self.levels.len().max(level_count), RangeMap::default);
        let mut level =
            Level { segments: &mut self.levels[level_count - 1], used_bytes: &mut self.used_bytes };
        let Remainder { mut before, after, vacant_high } = level.clear_range(low, high);
        let mut open = before.take_if(|before| *before.high == *low && before.parent == parent);
        before.into_iter().for_each(|before| level.insert_remainder(before));
        for (slot, route) in children {
            if !open.as_mut().is_some_and(|open| open.push_child(&route, slot)) {
                let mut next = Segment::new(parent, &route.low, &route.high);
                next.push_child(&route, slot);
                open.replace(next)
                    .into_iter()
                    .for_each(|full| level.insert_segment(full, &route.low));
            }
        }
        let Some(mut open) = open else { unreachable!("a usable block has a child") };
        match after {
            Some(after) if *after.get_fence(0) == *high && open.append(&after) => {
                level.insert_segment(open, &after.high)
            }
            after => {
                level.insert_segment(open, high);
                after.into_iter().for_each(|after| level.insert_remainder(after));
            }
        }
        vacant_high.inspect(|high| level.remove_if_vacant(high));
    }

    /// Evicts a random segment of the lowest cached level, with a second chance for used ones.
    fn evict_segment(&mut self) {
        self.random_state =
            self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let random = self.random_state ^ self.random_state >> 33;
        let choice = self
            .levels
            .iter_mut()
            .find_map(|segments| Some((segments.choose_item(random)?, segments)));
        if let Some((cursor, segments)) = choice
            && !segments.get(cursor).is_referenced.replace(false)
        {
            self.used_bytes -= segments.remove(cursor).count_bytes() + SEGMENT_OVERHEAD_BYTES;
        }
    }
}

/// One level of the cache while a range of it is replaced.
struct Level<'a> {
    segments: &'a mut RangeMap<Segment>,
    used_bytes: &'a mut usize,
}

/// What is left of the segments that touched a range.
#[derive(Default)]
struct Remainder {
    before: Option<Segment>,
    after: Option<Segment>,
    /// The last of them has left an empty segment here. Its successor usually has the same high
    /// fence, and replacing an item is cheaper than removing and inserting one.
    vacant_high: Option<Bytes>,
}

impl Level<'_> {
    /// Takes out the segments that overlap the range or end at `low`.
    fn clear_range(&mut self, low: &[u8], high: &[u8]) -> Remainder {
        let mut remainder = Remainder::default();
        while remainder.vacant_high.is_none()
            && let Some(cursor) = self.segments.seek(Probe { key: low, is_below: !low.is_empty() })
            && !Probe::below(high).is_before(&self.segments.get(cursor).get_fence(0))
        {
            let mut segment = if Probe::below(high).is_after(&self.segments.get(cursor).high) {
                self.segments.remove(cursor)
            } else {
                let segment = self.vacate_item(cursor);
                remainder.vacant_high = Some(segment.high.clone());
                segment
            };
            *self.used_bytes -= segment.count_bytes() + SEGMENT_OVERHEAD_BYTES;
            remainder.after = remainder.vacant_high.as_ref().and_then(|_| segment.split_off(high));
            segment.truncate(low);
            if !segment.is_empty() {
                remainder.before = Some(segment);
            }
        }
        remainder
    }

    fn vacate_item(&mut self, cursor: Cursor) -> Segment {
        let segment = self.segments.get_mut(cursor);
        std::mem::replace(segment, Segment::new(segment.parent, &[], &[]))
    }

    fn remove_if_vacant(&mut self, high: &[u8]) {
        if let Some(cursor) = self
            .segments
            .seek(Probe::below(high))
            .filter(|&cursor| self.segments.get(cursor).is_empty())
        {
            self.segments.remove(cursor);
        }
    }

    fn insert_segment(&mut self, mut segment: Segment, high: &[u8]) {
        segment.finish(high);
        *self.used_bytes += segment.count_bytes() + SEGMENT_OVERHEAD_BYTES;
        self.segments.insert(high, segment);
    }

    fn insert_remainder(&mut self, mut segment: Segment) {
        let high = std::mem::take(&mut segment.high);
        self.insert_segment(segment, &high);
    }
}
