//! A table of values by small integers.

use std::ops::{Index, IndexMut};

use farleaf_fabric::prefetch;

/// A slot is prefetched this many inserts before its use.
const PREFETCH_DISTANCE: usize = 8;

/// A table whose free slots are reused in LIFO order, and so are usually still in the processor's
/// cache. Unlike a slab, it can prefetch a slot without reading that slot or another.
pub struct SlotTable<T> {
    slots: Vec<Option<T>>,
    free_indexes: Vec<u32>,
}

impl<T> Default for SlotTable<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), free_indexes: Vec::new() }
    }
}

#[expect(missing_docs, clippy::len_without_is_empty, reason = "it is public only for the client")]
impl<T> SlotTable<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.slots.len() - self.free_indexes.len()
    }

    /// Stores `value`, and returns its index.
    #[inline(always)]
    pub fn insert(&mut self, value: T) -> u32 {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[index as usize] = Some(value);
        if let Some(&later) = self.free_indexes.iter().nth_back(PREFETCH_DISTANCE) {
            self.prefetch_slot(later);
        }
        index
    }

    /// Frees the occupied slot at `index`, and returns its value.
    #[inline(always)]
    pub fn remove(&mut self, index: u32) -> T {
        self.free_slot(index).take().expect("index is occupied")
    }

    /// Frees the occupied slot at `index` and returns it. The caller empties it, which saves the move
    /// of a value that is only dropped.
    #[inline(always)]
    pub fn free_slot(&mut self, index: u32) -> &mut Option<T> {
        self.free_indexes.push(index);
        &mut self.slots[index as usize]
    }

    #[inline(always)]
    pub fn get(&self, index: u32) -> Option<&T> {
        self.slots.get(index as usize)?.as_ref()
    }

    #[inline(always)]
    pub fn get_mut(&mut self, index: u32) -> Option<&mut T> {
        self.slots.get_mut(index as usize)?.as_mut()
    }

    /// Iterates over the indexes and values of the occupied slots.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..).zip(&self.slots).filter_map(|(index, slot)| Some((index, slot.as_ref()?)))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().flatten()
    }

    #[inline(always)]
    pub fn prefetch_slot(&self, index: u32) {
        self.slots.get(index as usize).inspect(|slot| prefetch(*slot));
    }
}

impl<T> Index<u32> for SlotTable<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        self.get(index).expect("index is occupied")
    }
}

impl<T> IndexMut<u32> for SlotTable<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        self.get_mut(index).expect("index is occupied")
    }
}
