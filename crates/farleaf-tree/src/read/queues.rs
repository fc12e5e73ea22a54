//! The readers that wait for a read, in one queue per member.
//!
//! The queues hold indexes into one table, whose slots are reused in LIFO order. A ring buffer of
//! whole readers would cycle through the capacity of its largest burst, at three cache misses per
//! push (journal/read-path.md).

use std::collections::VecDeque;

use farleaf_fabric::prefetch;

use super::attempt::Attempt;
use super::reader::Reader;

pub(super) type Waiter = (Reader, Attempt);

pub(super) struct ReaderQueues {
    /// Unlike a slab, it can prefetch a free slot without reading another.
    slots: Vec<Option<Waiter>>,
    free_indexes: Vec<u32>,
    queues: Vec<VecDeque<u32>>,
}

impl ReaderQueues {
    pub(super) fn new(member_count: usize) -> Self {
        let queues = vec![VecDeque::new(); member_count];
        Self { slots: Vec::new(), free_indexes: Vec::new(), queues }
    }

    #[inline(always)]
    fn store_waiter(&mut self, waiter: Waiter) -> u32 {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[index as usize] = Some(waiter);
        index
    }

    #[inline(always)]
    pub(super) fn push_back(&mut self, member: usize, waiter: Waiter) {
        let index = self.store_waiter(waiter);
        self.queues[member].push_back(index);
    }

    pub(super) fn push_front(&mut self, member: usize, waiter: Waiter) {
        let index = self.store_waiter(waiter);
        self.queues[member].push_front(index);
    }

    /// Removes the first waiter of `member`, and returns its slot. The caller empties it.
    #[inline(always)]
    pub(super) fn pop_front(&mut self, member: usize) -> &mut Option<Waiter> {
        let index = self.queues[member].pop_front().expect("the queue of member has a waiter");
        self.free_indexes.push(index);
        &mut self.slots[index as usize]
    }

    #[inline(always)]
    pub(super) fn get_waiter(&self, member: usize, position: usize) -> Option<&Waiter> {
        self.slots[*self.queues[member].get(position)? as usize].as_ref()
    }

    #[inline(always)]
    pub(super) fn get_front_mut(&mut self, member: usize) -> Option<&mut Waiter> {
        self.slots[*self.queues[member].front()? as usize].as_mut()
    }

    #[inline(always)]
    pub(super) fn prefetch_waiter(&self, member: usize, position: usize) {
        self.queues[member].get(position).inspect(|&&index| prefetch(&self.slots[index as usize]));
    }

    /// Prefetches the slots of the next `count` pushes.
    #[inline]
    pub(super) fn prefetch_free_slots(&self, count: usize) {
        let indexes = self.free_indexes.iter().rev().take(count);
        indexes.for_each(|&index| prefetch(&self.slots[index as usize]));
    }
}
