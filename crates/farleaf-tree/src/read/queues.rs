//! The readers that wait for a read, in one queue per member.
//!
//! The queues hold indexes into one [`SlotTable`]. A ring buffer of whole readers would cycle
//! through the capacity of its largest burst, at three cache misses per push (journal/read-path.md).

use std::collections::VecDeque;

use super::attempt::Attempt;
use super::operation::ReadOperation;
use crate::slot_table::SlotTable;

pub(super) type Waiter = (ReadOperation, Attempt);

pub(super) struct ReaderQueues {
    waiters: SlotTable<Waiter>,
    queues: Vec<VecDeque<u32>>,
}

impl ReaderQueues {
    pub(super) fn new(member_count: usize) -> Self {
        Self { waiters: SlotTable::default(), queues: vec![VecDeque::new(); member_count] }
    }

    #[inline(always)]
    pub(super) fn push_back(&mut self, member: usize, waiter: Waiter) {
        let index = self.waiters.insert(waiter);
        self.queues[member].push_back(index);
    }

    pub(super) fn push_front(&mut self, member: usize, waiter: Waiter) {
        let index = self.waiters.insert(waiter);
        self.queues[member].push_front(index);
    }

    /// Removes the first waiter of `member`, and returns its slot. The caller empties it.
    #[inline(always)]
    pub(super) fn pop_front(&mut self, member: usize) -> &mut Option<Waiter> {
        let index = self.queues[member].pop_front().expect("the queue of member has a waiter");
        self.waiters.free_slot(index)
    }

    #[inline(always)]
    pub(super) fn get_waiter(&self, member: usize, position: usize) -> Option<&Waiter> {
        self.waiters.get(*self.queues[member].get(position)?)
    }

    #[inline(always)]
    pub(super) fn get_front_mut(&mut self, member: usize) -> Option<&mut Waiter> {
        self.waiters.get_mut(*self.queues[member].front()?)
    }

    #[inline(always)]
    pub(super) fn prefetch_waiter(&self, member: usize, position: usize) {
        self.queues[member].get(position).inspect(|&&index| self.waiters.prefetch_slot(index));
    }

    /// Prefetches the slots of the next `count` pushes.
    #[inline]
    pub(super) fn prefetch_free_slots(&self, count: usize) {
        let indexes = self.waiters.iterate_free_indexes().take(count);
        indexes.for_each(|&index| self.waiters.prefetch_slot(index));
    }
}
