//! The lookups that one block of a cached leaf answers, which are most. They stay detached from the table of
//! pending requests and need no allocation, and consecutive ones for one member share one `PendingRead`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::mem::take;
use std::rc::Rc;
use std::task;

use farleaf_fabric::{Purpose, SeededBug, prefetch};
use farleaf_pool::PendingRead;

use super::locator::Locator;
use super::lookup::Lookup;
use super::operation::{Job, LeafRead, ReadOperation, Step, is_current};
use super::scheduler::Scheduler;
use crate::cache::CachedChild;
use crate::format::block::Block;
use crate::format::node::Child;
use crate::in_place::push_created;
use crate::key::{Probe, copy_bytes};
use crate::pending::{DetachedLookup, RequestId};
use crate::queues::rotate_items;
use crate::range_map::PREFETCH_GROUP;
use crate::routes::window::{Window, WindowRead};

/// The blocks that start this many bytes later in the reply are prefetched.
const PREFETCH_DISTANCE_BYTES: usize = 512;
/// A read of a large block is a batch by itself, and is prefetched this many batches ahead.
const PREFETCH_DISTANCE_BATCHES: usize = 2;

/// A lookup that waits for the block of its cell.
struct PostedLookup {
    lookup: DetachedLookup,
    window: Window,
    /// Where the bytes of `window` start in the result of its batch.
    result_offset: u32,
    slot: u8,
}

impl PostedLookup {
    /// Returns its own part of `read`, which is that of its batch.
    fn slice_read(&self, read: &PendingRead) -> PendingRead {
        read.slice_result(self.result_offset as usize, self.window.get_bytes().1)
    }
}

/// Consecutive lookups whose verbs are adjacent in one frame.
struct Batch {
    read: PendingRead,
    lookup_count: usize,
}

/// The lookups of one member, in the order of its frames.
#[derive(Default)]
struct MemberQueue {
    batches: VecDeque<Batch>,
    lookups: VecDeque<PostedLookup>,
}

impl MemberQueue {
    /// Gives the first lookup a batch of its own.
    fn split_first_batch(&mut self) {
        let (batch, first) = (&mut self.batches[0], &mut self.lookups[0]);
        let read = first.slice_read(&batch.read);
        (batch.lookup_count, first.result_offset) = (batch.lookup_count - 1, 0);
        self.batches.push_front(Batch { read, lookup_count: 1 });
    }

    /// Returns a read of `window` that an earlier lookup has posted.
    #[cold]
    fn find_read(&self, window: Window) -> Option<PendingRead> {
        let reads =
            self.batches.iter().flat_map(|it| std::iter::repeat_n(&it.read, it.lookup_count));
        let (earlier, read) = self.lookups.iter().zip(reads).find(|it| it.0.window == window)?;
        Some(earlier.slice_read(read))
    }
}

pub(super) struct BlockLookups {
    locator: Rc<Locator>,
    /// Takes the lookups that need more.
    scheduler: Rc<Scheduler>,
    /// By member.
    queues: RefCell<Vec<MemberQueue>>,
}

impl BlockLookups {
    pub(super) fn new(locator: Rc<Locator>, scheduler: Rc<Scheduler>) -> Self {
        let queues = (0..locator.session.get_member_count()).map(|_| MemberQueue::default());
        Self { queues: RefCell::new(queues.collect()), locator, scheduler }
    }

    /// Starts up to [`PREFETCH_GROUP`] lookups from the front of `lookups`, and at least one if there is any.
    pub(super) fn start_lookups(&self, lookups: &mut VecDeque<DetachedLookup>) {
        let (locator, cache) = (&*self.locator, self.locator.worker.cache.borrow());
        let (mut probes, mut leaves) = ([Probe::at(&[]); PREFETCH_GROUP], [None; PREFETCH_GROUP]);
        let count = lookups.len().min(PREFETCH_GROUP);
        probes.iter_mut().zip(&*lookups).for_each(|(probe, it)| *probe = Probe::at(&it.key));
        let mut cells = [None; PREFETCH_GROUP];
        cache.visit_leaves(&probes[..count], |index, leaf| {
            (leaves[index], cells[index]) = (Some(leaf), leaf.locate_key(probes[index].key));
            if cells[index].is_none() {
                locator.prefetch_forecast(leaf);
            }
        });
        locator.record_cache_hits(leaves.iter().flatten().count(), count);
        let (_purpose, mut queues) = (Purpose::Lookup.enter(), self.queues.borrow_mut());
        let mut posted_count = 0;
        for ((lookup, leaf), cell) in lookups.iter_mut().zip(&leaves[..count]).zip(&cells) {
            let cell = cell.or_else(|| {
                locator.find_linked_leaf(leaf.as_ref()?.get_child().pointer, &lookup.key)
            });
            let Some((child @ Child { geometry: Some(geometry), .. }, position)) = cell else {
                self.start_operation(lookup, *leaf);
                continue;
            };
            let member = locator.session.get_read_member(child.pointer.node);
            if !locator.has_link_room(member) {
                locator.defer_request(self.attach_running(take(lookup)), member);
                continue;
            }
            let position = position * geometry.get_slot_count() as f32;
            let slots = locator.lookup_margins.choose_slots(geometry, position);
            let (window, slot) = (Window::for_slots(child, slots), geometry.clamp_slot(position));
            let (member, offset) = self.post_read(&mut queues, member, window);
            let (result_offset, slot) = (offset as u32, slot as u8);
            push_created(&mut queues[member].lookups, || PostedLookup {
                lookup: take(lookup),
                window,
                result_offset,
                slot,
            });
            posted_count += 1;
        }
        lookups.drain(..count);
        locator.worker.pending.count_running_lookups(posted_count);
    }

    /// Posts the read of one more lookup, probably to `member`. Returns the member whose last batch has it,
    /// and its offset in the result of that batch.
    #[inline(always)]
    fn post_read(
        &self,
        queues: &mut [MemberQueue],
        member: usize,
        window: Window,
    ) -> (usize, usize) {
        let (session, (start, length)) = (&self.locator.session, window.get_bytes());
        if let Some(batch) = queues[member].batches.back_mut()
            && let Some(offset) =
                session.extend_read(&mut batch.read, window.child.pointer.node, start, length)
        {
            batch.lookup_count += 1;
            return (member, offset);
        }
        (self.post_batch(queues, window), 0)
    }

    /// Starts a batch with a read of `window`, and returns its member.
    #[inline(never)]
    fn post_batch(&self, queues: &mut [MemberQueue], window: Window) -> usize {
        let read = window.post_read(&self.locator.session);
        let member = read.get_member(&self.locator.session);
        let is_shared = self.locator.fabric.has_bug(SeededBug("share-earlier-read"));
        let read =
            is_shared.then(|| queues[member].find_read(window)).flatten().unwrap_or(read.read);
        queues[member].batches.push_back(Batch { read, lookup_count: 1 });
        member
    }

    /// Answers the first batch of `member` if its blocks have arrived, and returns whether they have.
    pub(super) fn poll_batch(&self, member: usize, context: &mut task::Context<'_>) -> bool {
        let queue = &mut self.queues.borrow_mut()[member];
        let Some(Batch { read, lookup_count }) = queue.batches.front() else { return false };
        let bytes = match read.poll_data(context) {
            Some(bytes) => bytes,
            // A read that now waits for a slow primary must not block those behind it.
            None if read.is_repeated() => &[],
            // The bytes of the first lookup may be durable before those of the others.
            None if *lookup_count > 1 => {
                queue.split_first_batch();
                return true;
            }
            None => return false,
        };
        self.locator.worker.pending.count_running_lookups(-(*lookup_count as isize));
        prefetch(&bytes[..bytes.len().min(PREFETCH_DISTANCE_BYTES)]);
        let later = queue.batches.get(PREFETCH_DISTANCE_BATCHES);
        later.filter(|it| it.lookup_count == 1).inspect(|it| it.read.prefetch_data());
        for posted in queue.lookups.range_mut(..*lookup_count) {
            self.answer_lookup(posted, read, bytes);
        }
        queue.lookups.drain(..*lookup_count);
        queue.batches.pop_front();
        true
    }

    /// Answers a lookup from `bytes`, which are the result of `read` or empty, or else continues it.
    #[inline(always)]
    fn answer_lookup(&self, posted: &mut PostedLookup, read: &PendingRead, bytes: &[u8]) {
        let (start, length) = (posted.result_offset as usize, posted.window.get_bytes().1);
        let get_bytes = |start: usize| bytes.get(start..start + length).unwrap_or_default();
        prefetch(get_bytes(start + PREFETCH_DISTANCE_BYTES));
        let view =
            posted.window.create_view(self.locator.session.get_checksum_key(), get_bytes(start));
        let (slot, key) = (usize::from(posted.slot), &posted.lookup.key[..]);
        let value = view.get_block(slot, key).and_then(|block| self.find_inline(&block, key));
        match value.or_else(|| self.find_inline(&view.find_block(Probe::at(key))?.1, key)) {
            Some(value) => self.locator.worker.pending.complete_lookup(&posted.lookup, value),
            None => self.continue_lookup(posted, read),
        }
    }

    /// Returns the value of `key` or its absence, if the valid `block` has the answer.
    #[inline(always)]
    fn find_inline<'a>(&self, block: &Block<'a>, key: &[u8]) -> Option<Option<&'a [u8]>> {
        is_current(&self.locator, block, false).then_some(())?;
        // An entry proves that its block covers the key, so only an absent key needs the fences.
        match block.find_value(key) {
            Some(value) => (!value.is_reference).then_some(Some(value.bytes)),
            None => block.locate_probe(Probe::at(key)).is_eq().then_some(None),
        }
    }

    /// Passes each lookup to `filter`, which gives it back or takes it over.
    pub(super) fn filter_lookups(
        &self,
        mut filter: impl FnMut(DetachedLookup) -> Option<DetachedLookup>,
    ) {
        let mut taken_count = 0;
        for MemberQueue { batches, lookups } in self.queues.borrow_mut().iter_mut() {
            batches.retain_mut(|batch| {
                let kept_count = rotate_items(lookups, batch.lookup_count, |posted| {
                    Some(PostedLookup { lookup: filter(posted.lookup)?, ..posted })
                });
                taken_count += std::mem::replace(&mut batch.lookup_count, kept_count) - kept_count;
                kept_count > 0
            });
        }
        self.locator.worker.pending.count_running_lookups(-(taken_count as isize));
    }

    /// Makes `lookup` a running request of the table.
    fn attach_running(&self, lookup: DetachedLookup) -> RequestId {
        let id = self.locator.worker.pending.attach_lookup(lookup);
        self.locator.worker.pending.mark_running(id);
        id
    }

    fn create_operation(&self, lookup: &mut DetachedLookup) -> Box<ReadOperation> {
        self.scheduler.create_operation(|| {
            Job::Lookup(Lookup::for_request(
                copy_bytes(&lookup.key),
                self.attach_running(take(lookup)),
            ))
        })
    }

    /// Hands a lookup whose block is not known to the scheduler.
    #[inline(never)]
    fn start_operation(&self, lookup: &mut DetachedLookup, leaf: Option<CachedChild<'_>>) {
        self.scheduler.admit_operation(self.create_operation(lookup), leaf);
    }

    /// Hands a lookup to the scheduler, with its part of `read`.
    #[inline(never)]
    fn continue_lookup(&self, posted: &mut PostedLookup, read: &PendingRead) {
        let read =
            LeafRead::new(WindowRead { window: posted.window, read: posted.slice_read(read) });
        let mut operation = self.create_operation(&mut posted.lookup);
        operation.reads.push(LeafRead { slot: posted.slot, ..read });
        self.scheduler.take_step(operation, Step::Wait);
    }
}
