//! A table of values by small integers, which are reused.

use std::ops::{Index, IndexMut};

use farleaf_fabric::prefetch;

/// A slot is prefetched this many inserts before its use.
const PREFETCH_DISTANCE: usize = 8;

/// Unlike a slab, it keeps its free list outside the slots. The slots of the next inserts are then
/// known in advance, and none waits for a cache miss.
pub(super) struct Table<T> {
    slots: Vec<T>,
    free_indexes: Vec<u32>,
}

impl<T: Clone> Table<T> {
    /// Creates an empty table that holds `capacity` values without an allocation or a page fault.
    pub(super) fn new(filler: T, capacity: usize) -> Self {
        Self { slots: vec![filler; capacity], free_indexes: (0..capacity as u32).rev().collect() }
    }

    #[inline]
    pub(super) fn len(&self) -> usize {
        self.slots.len() - self.free_indexes.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the index that the next insert will use.
    #[inline]
    pub(super) fn get_next_index(&self) -> usize {
        self.free_indexes.last().map_or(self.slots.len(), |&index| index as usize)
    }

    #[inline]
    pub(super) fn insert(&mut self, value: T) {
        if let Some(&index) = self.free_indexes.iter().nth_back(PREFETCH_DISTANCE) {
            prefetch(&self.slots[index as usize]);
        }
        match self.free_indexes.pop() {
            Some(index) => self.slots[index as usize] = value,
            None => self.slots.push(value),
        }
    }

    /// Returns the values that are in use.
    pub(super) fn list_values(&self) -> impl Iterator<Item = &T> {
        let mut is_used = vec![true; self.slots.len()];
        self.free_indexes.iter().for_each(|&index| is_used[index as usize] = false);
        self.slots.iter().zip(is_used).filter_map(|(value, is_used)| is_used.then_some(value))
    }

    /// Frees `index`, which must be in use. Its value stays valid until the next insert.
    #[inline]
    pub(super) fn remove(&mut self, index: usize) -> &mut T {
        self.free_indexes.push(index as u32);
        &mut self.slots[index]
    }
}

impl<T> Index<usize> for Table<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.slots[index]
    }
}

impl<T> IndexMut<usize> for Table<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.slots[index]
    }
}
