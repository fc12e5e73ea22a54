//! The lookups that one block of a cached leaf answers, which are most. They stay detached from the table of
//! pending requests and need no allocation, and those in one frame share one `PendingRead`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::mem::take;
use std::ops::Range;
use std::rc::Rc;
use std::task;

use farleaf_fabric::{Purpose, SeededBug, prefetch, prefetch_ahead};
use farleaf_pool::{PendingRead, ReadBatch, ReadStart, ReplyGate, Session};

use super::locator::Locator;
use super::lookup::Lookup;
use super::operation::{Job, LeafRead, ReadOperation, Step, is_current};
use super::scheduler::Scheduler;
use crate::cache::CachedChild;
use crate::format::block::Block;
use crate::format::node::Child;
use crate::format::short_block::ShortBlock;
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

/// The lookups that one call of [`BlockLookups::poll_batch`] answers at most.
const MAX_ANSWER_COUNT: usize = 16;

/// A lookup that waits for the block of its cell.
struct PostedLookup {
    lookup: DetachedLookup,
    window: Window,
    start: ReadStart,
    /// Where the bytes of `window` start in the result of its batch.
    result_offset: u32,
    slot: u8,
}

impl PostedLookup {
    /// Returns its own part of `read`, which is that of its batch.
    fn slice_read(&self, read: &PendingRead) -> PendingRead {
        read.slice_batch(self.result_offset as usize, self.window.get_bytes().1, self.start)
    }
}

/// Consecutive lookups whose verbs are adjacent in one frame.
struct Batch {
    read: PendingRead,
    lookup_count: usize,
}

/// The lookups of one member, in the order of its frames.
struct MemberQueue {
    batches: VecDeque<Batch>,
    lookups: VecDeque<PostedLookup>,
    /// The reads of the last `open_count` lookups, which wait for the next frame.
    open_batch: ReadBatch,
    open_count: usize,
    gate: ReplyGate,
}

impl MemberQueue {
    fn new(session: &Session, member: usize) -> Self {
        let (batches, lookups, open_count, gate) = Default::default();
        Self { batches, lookups, open_batch: ReadBatch::new(session, member), open_count, gate }
    }

    /// As [`ReadBatch::push_read`], for the next lookup.
    #[inline(always)]
    fn push_read(&mut self, session: &Session, window: Window) -> Option<(usize, ReadStart)> {
        if self.open_batch.is_full() {
            self.post_open_batch(session);
        }
        (!session.fabric.has_bug(SeededBug("share-earlier-read"))).then_some(())?;
        let read =
            self.open_batch.push_read(session, window.child.pointer.node, window.get_bytes());
        read.inspect(|_| self.open_count += 1)
    }

    #[inline(never)]
    fn post_open_batch(&mut self, session: &Session) {
        let (read, lookup_count) =
            (self.open_batch.post_reads(session), take(&mut self.open_count));
        self.batches
            .extend(read.filter(|_| lookup_count > 0).map(|read| Batch { read, lookup_count }));
    }

    /// Gives the first half of the first batch a batch of its own.
    fn split_first_batch(&mut self) {
        let batch = &mut self.batches[0];
        let lookup_count = batch.lookup_count / 2;
        let last = &self.lookups[lookup_count - 1];
        let length = last.result_offset as usize + last.window.get_bytes().1;
        let read = batch.read.slice_batch(0, length, last.start);
        batch.lookup_count -= lookup_count;
        self.batches.push_front(Batch { read, lookup_count });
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
        let session = &locator.session;
        let queues =
            (0..session.get_member_count()).map(|member| MemberQueue::new(session, member));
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
            let (window, slot) =
                (Window::for_slots(child, slots.clone()), geometry.clamp_slot(position));
            let (member, offset, start) = match queues[member].push_read(&locator.session, window) {
                Some((offset, start)) => (member, offset, start),
                // Passing `window` would keep it in memory, where its copy stalls on store forwarding.
                None => self.post_single_read(&mut queues, child, slots),
            };
            let (result_offset, slot) = (offset as u32, slot as u8);
            push_created(&mut queues[member].lookups, || PostedLookup {
                lookup: take(lookup),
                window,
                start,
                result_offset,
                slot,
            });
            posted_count += 1;
        }
        lookups.drain(..count);
        locator.worker.pending.count_running_lookups(posted_count);
    }

    /// Posts a batch with only a read of `slots`. Returns its member, the offset 0 of the read, and its start.
    #[inline(never)]
    fn post_single_read(
        &self,
        queues: &mut [MemberQueue],
        child: Child,
        slots: Range<usize>,
    ) -> (usize, usize, ReadStart) {
        let window = Window::for_slots(child, slots);
        let (session, fabric) = (&self.locator.session, &self.locator.fabric);
        let read = window.post_read(session);
        let member = read.get_member(session);
        let is_shared = fabric.has_bug(SeededBug("share-earlier-read"));
        let read =
            is_shared.then(|| queues[member].find_read(window)).flatten().unwrap_or(read.read);
        let start = read.get_start();
        queues[member].post_open_batch(session);
        queues[member].batches.push_back(Batch { read, lookup_count: 1 });
        (member, 0, start)
    }

    /// Posts the reads whose frames are about to leave.
    pub(super) fn flush_reads(&self) {
        let (session, _purpose) = (&self.locator.session, Purpose::Lookup.enter());
        for queue in self.queues.borrow_mut().iter_mut().filter(|it| it.open_batch.is_due(session))
        {
            queue.post_open_batch(session);
        }
    }

    /// Answers some lookups of the first batch of `member` if its blocks have arrived, and returns whether they have.
    pub(super) fn poll_batch(&self, member: usize, context: &mut task::Context<'_>) -> bool {
        let (session, queue) = (&*self.locator.session, &mut self.queues.borrow_mut()[member]);
        let first = queue.batches.front_mut().filter(|_| !queue.gate.is_closed(session, member));
        let Some(Batch { read, lookup_count }) = first else { return false };
        let bytes = match read.poll_data(context) {
            Some(bytes) => bytes,
            // A read that now waits for a slow primary must not block those behind it.
            None if read.is_repeated() => &[],
            // The first lookups may be durable or confirmed before the others.
            None if *lookup_count > 1 && read.has_reply() => {
                queue.split_first_batch();
                return true;
            }
            None => {
                queue.gate.close_if_unanswered(session, member, read);
                return false;
            }
        };
        let count = MAX_ANSWER_COUNT.min(*lookup_count);
        self.locator.worker.pending.count_running_lookups(-(count as isize));
        for posted in queue.lookups.range_mut(..count) {
            self.answer_lookup(posted, read, bytes);
        }
        queue.lookups.drain(..count);
        *lookup_count -= count;
        queue.batches.pop_front_if(|batch| batch.lookup_count == 0);
        let later = queue.batches.get(PREFETCH_DISTANCE_BATCHES - 1);
        later.filter(|it| it.lookup_count == 1).inspect(|it| it.read.prefetch_data());
        true
    }

    /// Answers a lookup from `bytes`, which are the result of `read` or empty, or else continues it.
    #[inline(always)]
    fn answer_lookup(&self, posted: &mut PostedLookup, read: &PendingRead, bytes: &[u8]) {
        let (start, length) = (posted.result_offset as usize, posted.window.get_bytes().1);
        let get_bytes = |start: usize| bytes.get(start..start + length).unwrap_or_default();
        prefetch(get_bytes(start + PREFETCH_DISTANCE_BYTES));
        prefetch_ahead(posted);
        match self.find_short_value(posted, get_bytes(start)) {
            Some(value) => self.locator.worker.pending.complete_lookup(&posted.lookup, Some(value)),
            None => self.answer_from_window(posted, read, get_bytes(start)),
        }
    }

    /// Returns the value of a lookup if its slot has a valid [`ShortBlock`] with it. `bytes` are those of its window.
    #[inline(always)]
    fn find_short_value<'a>(&self, posted: &PostedLookup, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (window, key) = (&posted.window, &posted.lookup.key[..]);
        let offset = window.child.geometry?.get_offset(posted.slot.into());
        let block = ShortBlock::parse(bytes.get(offset.wrapping_sub(window.get_bytes().0)..)?)?;
        let checksum_key = self.locator.session.get_checksum_key();
        block
            .find_value(key)
            .filter(|_| block.is_valid(checksum_key, window.child.pointer, offset, key))
    }

    /// As [`BlockLookups::answer_lookup`] with any block in `bytes`, which are those of its window or empty.
    #[inline(never)]
    fn answer_from_window(&self, posted: &mut PostedLookup, read: &PendingRead, bytes: &[u8]) {
        let view = posted.window.create_view(self.locator.session.get_checksum_key(), bytes);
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
        for MemberQueue { batches, lookups, open_count, gate, .. } in
            self.queues.borrow_mut().iter_mut()
        {
            for count in batches.iter_mut().map(|it| &mut it.lookup_count).chain([open_count]) {
                let kept_count = rotate_items(lookups, *count, |posted| {
                    Some(PostedLookup { lookup: filter(posted.lookup)?, ..posted })
                });
                taken_count += std::mem::replace(count, kept_count) - kept_count;
            }
            batches.retain(|batch| batch.lookup_count > 0);
            *gate = ReplyGate::default();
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
