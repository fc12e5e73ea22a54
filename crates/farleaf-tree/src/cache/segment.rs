//! Consecutive children of one inner node, decoded so that a search touches about two cache lines.
//!
//! The low fences of the children share a prefix. Each child is a slot of 16 bytes, with the next
//! seven bytes of its fence as a number. These numbers ascend strictly, so a search interpolates
//! between the first and the last and then takes a few steps.

use std::cell::Cell;
use std::cmp::Ordering;

use farleaf_fabric::{prefetch, prefetch_neighbors};

use super::directories::Directories;
use crate::format::directory::Directory;
use crate::format::node::{Child, Route};
use crate::key::{
    OPEN_RANGE_POSITION, Probe, compare_keys, copy_bytes, count_common_bytes, get_coordinate,
    join_key, load_word,
};
use crate::request::Bytes;

/// The bytes of a fence that one word holds.
const WORD_KEY_BYTES: usize = 7;
/// A word includes this many bytes that the first two fences share, so that later ones fit too.
const CARRY_BYTES: usize = 4;
/// The words of two fences are at least this far apart, so that they resolve positions between them.
const MIN_WORD_DISTANCE: u64 = 1 << 20;
/// Bound on the slots that a refresh moves.
const MAX_SLOT_COUNT: usize = 384;
/// A child may end a run if its range is this many times that of the one before it.
const MAX_WIDTH_RATIO: i64 = 64;
/// The search takes this many steps from its estimate before it bisects.
const MAX_STEP_COUNT: usize = 6;

/// The length of a fence that continues in the following slots.
const LONG: u8 = 8;
/// The length of such a following slot.
const CONTINUATION: u8 = 9;

#[derive(Clone, Copy)]
#[repr(align(16))]
struct Slot {
    /// Seven bytes of the fence, their length in four bits, and in the last four the slot of the
    /// parent's block, or the number of bytes of a continuation.
    word: u64,
    /// The child, or further bytes of its fence.
    payload: [u8; 8],
}

impl Slot {
    #[inline]
    fn get_length(self) -> u8 {
        self.word as u8 >> 4
    }

    fn get_detail(self) -> usize {
        self.word as usize & 0xf
    }
}

/// The fields that every search needs come first.
#[repr(C)]
pub(super) struct Segment {
    slots: Vec<Slot>,
    first_word: u64,
    /// Slots per unit of a word.
    scale: f32,
    pub(super) is_referenced: Cell<bool>,
    /// Whether `directories` may have any.
    has_directories: bool,
    /// The length of `prefix` if that is less than a word, and otherwise a word.
    prefix_length: u8,
    /// The first word of `prefix`.
    prefix_word: u64,
    prefix: Bytes,
    pub(super) high: Bytes,
    pub(super) parent: Child,
    directories: Directories,
}

/// A search in a segment, between its estimate and its result.
#[derive(Clone, Copy)]
pub(super) struct Search<'a> {
    segment: &'a Segment,
    /// A slot is left of the probe if its word is at most this.
    rank: u64,
    index: usize,
}

/// The child that the cache names for a probe.
#[derive(Clone, Copy)]
pub(crate) struct CachedChild<'a>(Search<'a>);

impl Segment {
    /// Creates a segment without children, whose first child will span from `low` to `high`.
    pub(super) fn new(parent: Child, low: &[u8], high: &[u8]) -> Self {
        let prefix =
            Bytes::from_slice(&low[..count_common_bytes(low, high).saturating_sub(CARRY_BYTES)]);
        let (slots, high) = (Vec::new(), Bytes::new());
        Self {
            slots,
            first_word: 0,
            scale: 0.0,
            is_referenced: Cell::new(true),
            has_directories: false,
            prefix_length: prefix.len().min(8) as u8,
            prefix_word: load_word(&prefix),
            prefix,
            high,
            parent,
            directories: Directories::default(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Returns the memory that the segment has allocated.
    pub(super) fn count_bytes(&self) -> usize {
        let count_spilled = |key: &Bytes| if key.spilled() { key.capacity() } else { 0 };
        self.slots.capacity() * size_of::<Slot>()
            + count_spilled(&self.prefix)
            + count_spilled(&self.high)
            + self.directories.count_bytes()
    }

    /// Returns the word of `key`, or the side on which it lies if it lacks the prefix.
    #[inline(always)]
    fn get_word(&self, key: &[u8]) -> Result<u64, Ordering> {
        if let (Some(head), length @ ..8) =
            (key.first_chunk::<16>(), usize::from(self.prefix_length))
            && (load_word(head) ^ self.prefix_word) & !(u64::MAX >> (8 * length)) == 0
        {
            return Ok(load_word(&head[length..]) & !0xff | u64::from(LONG) << 4);
        }
        let prefix_length = self.prefix.len();
        let suffix_length = key.len().saturating_sub(prefix_length);
        match compare_keys(&key[..key.len() - suffix_length], &self.prefix) {
            Ordering::Equal => Ok(get_coordinate(key, prefix_length) & !0xff
                | (suffix_length.min(LONG.into()) as u64) << 4),
            side => Err(side),
        }
    }

    /// Returns whether a child with the low fence `word` may follow the last one.
    fn has_room(&self, word: u64, slot_count: usize) -> bool {
        self.slots.last().is_none_or(|last| {
            word.saturating_sub(last.word) >= MIN_WORD_DISTANCE
                && self.slots.len() + slot_count <= MAX_SLOT_COUNT
        })
    }

    /// Appends a child from the block in `parent_slot`. Returns `false` if it needs another segment.
    pub(super) fn push_child(&mut self, route: &Route, parent_slot: usize) -> bool {
        let Route { low, child, directory, .. } = route;
        let Some(word) = self.get_word(low).ok().filter(|&word| self.has_room(word, 1)) else {
            return false;
        };
        self.set_directory(self.slots.len(), directory);
        self.slots.push(Slot { word: word | parent_slot as u64, payload: child.encode() });
        let rest = low.get(self.prefix.len() + WORD_KEY_BYTES..).unwrap_or_default();
        self.slots.extend(rest.chunks(8).map(|chunk| Slot {
            word: word & !0xff | u64::from(CONTINUATION) << 4 | chunk.len() as u64,
            payload: load_word(chunk).to_be_bytes(),
        }));
        true
    }

    /// Appends the children of `other`, which follow. Returns `false` if they need their own segment.
    pub(super) fn append(&mut self, other: &Self) -> bool {
        let is_compatible = (self.parent, &self.prefix) == (other.parent, &other.prefix)
            && self.has_room(other.slots[0].word, other.slots.len());
        if is_compatible {
            self.has_directories |= other.has_directories;
            self.directories.append(self.slots.len(), &other.directories);
            self.slots.extend_from_slice(&other.slots);
        }
        is_compatible
    }

    /// Ends the last child at `high`, and makes the segment searchable. It is not empty.
    pub(super) fn finish(&mut self, high: &[u8]) {
        // A segment that changes again is probably the last of a run, and would be copied for each new child.
        let spare_count = if self.scale == 0.0 { 0 } else { self.slots.len() / 16 };
        self.slots.shrink_to(self.slots.len() + spare_count);
        self.directories.shrink_to_fit();
        let last_index = self.slots.len() - 1;
        self.first_word = self.slots[0].word;
        self.scale =
            last_index as f32 / (self.slots[last_index].word - self.first_word).max(1) as f32;
        self.high = copy_bytes(high);
    }

    /// Returns the index of the child that has the slot at `index`.
    #[inline]
    fn find_first_slot(&self, mut index: usize) -> usize {
        while self.slots[index].get_length() == CONTINUATION {
            index -= 1;
        }
        index
    }

    /// Returns the index of the child after the one at `index`, or the number of slots.
    #[inline]
    fn find_next_child(&self, mut index: usize) -> usize {
        index += 1;
        while self.slots.get(index).is_some_and(|slot| slot.get_length() == CONTINUATION) {
            index += 1;
        }
        index
    }

    /// Returns the low fence of the child at `index`, or the high fence after the last.
    pub(super) fn get_fence(&self, index: usize) -> Bytes {
        let Some(slot) = self.slots.get(index) else { return copy_bytes(&self.high) };
        let length = usize::from(slot.get_length()).min(WORD_KEY_BYTES);
        let mut fence = join_key(&self.prefix, &slot.word.to_be_bytes()[..length]);
        for slot in &self.slots[index + 1..self.find_next_child(index)] {
            fence.extend_from_slice(&slot.payload[..slot.get_detail()]);
        }
        fence
    }

    /// Removes the children that start at or right of `fence`, and returns them if there are any.
    /// A child that starts left of it stays.
    pub(super) fn split_off(&mut self, fence: &[u8]) -> Option<Self> {
        let index = self
            .find_child(Probe::below(fence))
            .map_or(0, |child| self.find_next_child(child.0.index));
        let slots = Some(self.slots.split_off(index)).filter(|slots| !slots.is_empty())?;
        let (prefix, high) = (copy_bytes(&self.prefix), copy_bytes(&self.high));
        let (directories, is_referenced) = (self.directories.split_off(index), Cell::new(true));
        let upper = Self { slots, prefix, high, directories, is_referenced, ..*self };
        self.high = upper.get_fence(0);
        Some(upper)
    }

    /// Removes the children that end right of `fence`. The segment may become empty.
    pub(super) fn truncate(&mut self, fence: &[u8]) {
        if !Probe::at(fence).is_after(&self.high) {
            let index = self.find_child(Probe::at(fence)).map_or(0, |child| child.0.index);
            self.high = self.get_fence(index);
            self.slots.truncate(index);
            self.directories.truncate(index);
        }
    }

    /// Gives the child at `probe` the geometry of `new` and any `directory`, if it is the same node.
    pub(super) fn update_child(&mut self, probe: Probe<'_>, new: Child, directory: Option<&[u8]>) {
        if let Some((index, old)) = self.find_child(probe).map(|it| (it.0.index, it.get_child()))
            && old.pointer == new.pointer
        {
            self.slots[index].payload = Child { geometry: new.geometry, ..old }.encode();
            directory.inspect(|directory| self.set_directory(index, directory));
        }
    }

    #[inline]
    fn set_directory(&mut self, index: usize, directory: &[u8]) {
        self.has_directories |= !directory.is_empty();
        if self.has_directories {
            self.directories.set_directory(index, directory);
        }
    }

    /// Starts loading the fields that [`Segment::start_search`] needs into the processor's cache.
    #[inline(always)]
    pub(super) fn prefetch_fields(&self) {
        prefetch(&self.slots);
        prefetch(&self.prefix);
    }

    /// Estimates the slot of `probe`, which is not right of the segment, and prefetches it. Returns
    /// `None` if it is left of the segment.
    #[inline(always)]
    pub(super) fn start_search(&self, probe: Probe<'_>) -> Option<Search<'_>> {
        let rank = match self.get_word(probe.key) {
            _ if probe.is_infinite() => u64::MAX,
            Ok(word) if probe.is_below && word as u8 >> 4 < LONG => word.checked_sub(1)?,
            Ok(word) => word | 0xf,
            Err(side) => side.is_gt().then_some(u64::MAX)?,
        };
        let distance = (rank.checked_sub(self.first_word)? / 2) as i64 as f32 * 2.0;
        let index = ((distance * self.scale) as u32 as usize).min(self.slots.len().checked_sub(1)?);
        prefetch_neighbors(&self.slots[index]);
        Some(Search { segment: self, rank, index })
    }

    #[inline]
    pub(super) fn find_child(&self, probe: Probe<'_>) -> Option<CachedChild<'_>> {
        self.start_search(probe)?.finish(probe)
    }
}

impl<'a> Search<'a> {
    /// Returns `None` if `probe` is left of the segment.
    #[inline(always)]
    pub(super) fn finish(mut self, probe: Probe<'_>) -> Option<CachedChild<'a>> {
        let (segment, slots) = (self.segment, &self.segment.slots[..]);
        let is_left = |slot: &Slot| slot.word <= self.rank;
        // The estimate is often off by one, in a direction that the branch predictor cannot know.
        let next = slots[(self.index + 1).min(slots.len() - 1)];
        let is_low = is_left(&next) & (self.index + 1 < slots.len());
        self.index = self.index + usize::from(is_low) - usize::from(!is_left(&slots[self.index]));
        let mut step_count = 0;
        loop {
            if !is_left(&slots[self.index]) {
                self.index -= 1;
            } else if slots.get(self.index + 1).is_some_and(is_left) {
                self.index += 1;
            } else {
                break;
            }
            step_count += 1;
            if step_count == MAX_STEP_COUNT {
                self.index = slots.partition_point(is_left) - 1;
                break;
            }
        }
        if slots[self.index].get_length() >= LONG {
            self.index = segment.find_first_slot(self.index);
            if slots[self.index].word | 0xf == self.rank
                && probe.is_before(&segment.get_fence(self.index))
            {
                self.index = segment.find_first_slot(self.index.checked_sub(1)?);
            }
        }
        // A store to every segment that is used would write its cache line back to memory.
        if !segment.is_referenced.get() {
            segment.is_referenced.set(true);
        }
        Some(CachedChild(self))
    }
}

impl CachedChild<'_> {
    #[inline]
    pub(crate) fn get_child(&self) -> Child {
        Child::decode(&self.0.segment.slots[self.0.index].payload)
    }

    pub(crate) fn get_low(&self) -> Bytes {
        self.0.segment.get_fence(self.0.index)
    }

    pub(crate) fn get_high(&self) -> Bytes {
        self.0.segment.get_fence(self.0.segment.find_next_child(self.0.index))
    }

    pub(crate) fn to_route(self) -> Route {
        let directory = self.get_directory().0.into();
        Route { child: self.get_child(), low: self.get_low(), high: self.get_high(), directory }
    }

    #[inline]
    fn get_directory(&self) -> Directory<'_> {
        let Search { segment, index, .. } = self.0;
        if segment.has_directories {
            segment.directories.get_directory(index)
        } else {
            Directory(&[])
        }
    }

    /// Returns the child with its geometry, and the position of `key` among its slots from 0 to 1, if the grid or
    /// the directory has it. `key` is that of the probe.
    #[inline(always)]
    pub(crate) fn locate_key(&self, key: &[u8]) -> Option<(Child, f32)> {
        let child = self.get_child();
        match child.geometry.and(self.get_position()) {
            Some(position @ OPEN_RANGE_POSITION..) => Some((child, position)),
            _ => {
                let (geometry, position) = self.get_directory().locate_key(key)?;
                Some((Child { geometry: Some(geometry), ..child }, position))
            }
        }
    }

    /// As [`CachedChild::get_position`], if the child is on a grid and the probe, which has `key`, is not in a tail.
    #[inline]
    pub(crate) fn get_grid_position(&self, key: &[u8]) -> Option<f32> {
        // The position of any key in a tail rounds down to 0 if the next run is far away.
        let is_on_grid =
            |&it: &f32| it >= OPEN_RANGE_POSITION || it == 0.0 && *key == *self.get_low();
        self.get_child().geometry.and(self.get_position()).filter(is_on_grid)
    }

    /// Returns the position of the probe between the fences, from 0 to 1, unless the child is the
    /// last of its segment or may end a run.
    #[inline]
    pub(crate) fn get_position(&self) -> Option<f32> {
        let Search { segment, rank, index } = self.0;
        let get_coordinate = |word: u64| (word >> 8) as i64;
        let low = get_coordinate(segment.slots[index].word);
        let width = get_coordinate(segment.slots.get(segment.find_next_child(index))?.word) - low;
        let previous = segment.slots.get(index.wrapping_sub(1));
        let is_wide =
            previous.is_some_and(|slot| width / MAX_WIDTH_RATIO > low - get_coordinate(slot.word));
        (!is_wide).then(|| (get_coordinate(rank) - low) as f32 / width as f32)
    }

    /// Returns the parent and the slot of its block that names the child, if they are known.
    pub(crate) fn get_source(&self) -> Option<(Child, usize)> {
        let Search { segment, index, .. } = self.0;
        segment.parent.geometry.map(|_| (segment.parent, segment.slots[index].get_detail()))
    }
}
