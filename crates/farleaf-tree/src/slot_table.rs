//! A table whose free slots are reused in LIFO order, and so are usually still in the processor's
//! cache. Unlike a slab, it can prefetch a slot without reading that slot or another.

use farleaf_fabric::prefetch;

pub(crate) struct SlotTable<T> {
    slots: Vec<Option<T>>,
    free_indexes: Vec<u32>,
}

impl<T> Default for SlotTable<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), free_indexes: Vec::new() }
    }
}

impl<T> SlotTable<T> {
    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.slots.len() - self.free_indexes.len()
    }

    /// Stores `value`, and returns its index.
    #[inline(always)]
    pub(crate) fn insert(&mut self, value: T) -> u32 {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[index as usize] = Some(value);
        index
    }

    /// Frees the occupied slot at `index` and returns it. The caller empties it, which saves the move
    /// of a value that is only dropped.
    #[inline(always)]
    pub(crate) fn free_slot(&mut self, index: u32) -> &mut Option<T> {
        self.free_indexes.push(index);
        &mut self.slots[index as usize]
    }

    #[inline(always)]
    pub(crate) fn get(&self, index: u32) -> Option<&T> {
        self.slots.get(index as usize)?.as_ref()
    }

    #[inline(always)]
    pub(crate) fn get_mut(&mut self, index: u32) -> Option<&mut T> {
        self.slots.get_mut(index as usize)?.as_mut()
    }

    /// Iterates over the indexes and values of the occupied slots.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..).zip(&self.slots).filter_map(|(index, slot)| Some((index, slot.as_ref()?)))
    }

    pub(crate) fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().flatten()
    }

    #[inline(always)]
    pub(crate) fn prefetch_slot(&self, index: u32) {
        self.slots.get(index as usize).inspect(|slot| prefetch(*slot));
    }

    /// Iterates over the free slots in the order in which inserts take them.
    #[inline(always)]
    pub(crate) fn iterate_free_indexes(&self) -> impl Iterator<Item = &u32> {
        self.free_indexes.iter().rev()
    }
}
