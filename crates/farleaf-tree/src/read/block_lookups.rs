//! The lookups that one block of a cached leaf answers, which are most. They pass through two arrays, and
//! need no allocation.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::task;

use farleaf_fabric::{Purpose, SeededBug};

use super::locator::Locator;
use super::lookup::{Lookup, complete_lookup};
use super::operation::{Job, LeafRead, ReadOperation, Step, is_current};
use super::scheduler::Scheduler;
use crate::format::block::Block;
use crate::format::node::Child;
use crate::key::{OPEN_RANGE_POSITION, Probe, copy_bytes};
use crate::pending::RequestId;
use crate::range_map::PREFETCH_GROUP;
use crate::request::Bytes;
use crate::routes::window::{Window, WindowRead};

const PREFETCH_DISTANCE: usize = 4;

/// A lookup that waits for the block of its cell.
struct BlockLookup {
    id: RequestId,
    key: Bytes,
    slot: u8,
    read: WindowRead,
}

pub(super) struct BlockLookups {
    locator: Rc<Locator>,
    /// Takes the lookups that need more.
    scheduler: Rc<Scheduler>,
    staged: RefCell<Vec<(RequestId, Bytes)>>,
    /// For each member, in the order of its frames.
    queues: Vec<RefCell<VecDeque<BlockLookup>>>,
}

impl BlockLookups {
    pub(super) fn new(locator: Rc<Locator>, scheduler: Rc<Scheduler>) -> Self {
        let queues = (0..locator.session.get_member_count()).map(|_| RefCell::default()).collect();
        Self { locator, scheduler, staged: RefCell::default(), queues }
    }

    /// Answers the lookups whose blocks have arrived.
    pub(super) fn poll_lookups(&self, context: &mut task::Context<'_>) {
        self.queues.iter().for_each(|queue| self.poll_queue(&mut queue.borrow_mut(), context));
    }

    /// Starts a lookup. The caller follows at most [`PREFETCH_GROUP`] of them with
    /// [`BlockLookups::route_lookups`].
    #[inline]
    pub(super) fn start_lookup(&self, id: RequestId, key: &[u8]) {
        self.staged.borrow_mut().push((id, copy_bytes(key)));
    }

    pub(super) fn route_lookups(&self) {
        let mut staged = self.staged.borrow_mut();
        if staged.is_empty() {
            return;
        }
        let (mut probes, mut cells) = ([Probe::at(&[]); PREFETCH_GROUP], [None; PREFETCH_GROUP]);
        let probes = &mut probes[..staged.len()];
        probes.iter_mut().zip(&*staged).for_each(|(probe, (_, key))| *probe = Probe::at(key));
        let mut hit_count = 0;
        self.locator.worker.cache.borrow().visit_leaves(probes, |index, leaf| {
            hit_count += 1;
            cells[index] = match leaf.get_position() {
                Some(position @ OPEN_RANGE_POSITION..) => Some((leaf.get_child(), position)),
                _ => self.locator.find_linked_leaf(leaf.get_child().pointer, probes[index].key),
            };
        });
        self.locator.record_cache_hits(hit_count, staged.len());
        let _purpose = Purpose::Lookup.enter();
        for ((id, key), cell) in staged.drain(..).zip(cells) {
            match cell {
                Some((child @ Child { geometry: Some(geometry), .. }, position)) => {
                    let member = self.locator.session.get_read_member(child.pointer.node);
                    if !self.locator.admit_to_link(id, member) {
                        continue;
                    }
                    let position = position * geometry.get_slot_count() as f32;
                    let slots = self.locator.lookup_margins.choose_slots(geometry, position);
                    self.post_block_lookup(id, key, child, slots, geometry.clamp_slot(position));
                }
                _ => self.scheduler.start_request(Job::Lookup(Lookup::for_request(key, id))),
            }
        }
    }

    #[inline(always)]
    fn post_block_lookup(
        &self,
        id: RequestId,
        key: Bytes,
        child: Child,
        slots: Range<usize>,
        slot: usize,
    ) {
        let mut read = Window::for_slots(child, slots).post_read(&self.locator.session);
        let member = read.get_member(&self.locator.session);
        let mut lookups = self.queues[member].borrow_mut();
        if self.locator.fabric.has_bug(SeededBug("share-earlier-read"))
            && let Some(earlier) = lookups.iter().find(|other| other.read.window == read.window)
        {
            read = earlier.read.clone();
        }
        lookups.push_back(BlockLookup { id, key, slot: slot as u8, read });
    }

    /// Answers the first of `lookups` whose blocks have arrived.
    #[inline]
    fn poll_queue(&self, lookups: &mut VecDeque<BlockLookup>, context: &mut task::Context<'_>) {
        let checksum_key = self.locator.session.get_checksum_key();
        while let Some(lookup) = lookups.front() {
            let Some(view) = lookup.read.poll_view(checksum_key, context) else {
                // A read that now waits for a slow primary must not block those behind it.
                match lookups.pop_front_if(|lookup| lookup.read.read.is_repeated()) {
                    Some(lookup) => self.continue_lookup(lookup),
                    None => return,
                }
                continue;
            };
            lookups.get(PREFETCH_DISTANCE).inspect(|later| later.read.read.prefetch_data());
            let (slot, key) = (usize::from(lookup.slot), &lookup.key[..]);
            let value = view.get_block(slot, key).and_then(|block| self.find_inline(&block, key));
            let value =
                value.or_else(|| self.find_inline(&view.find_block(Probe::at(key))?.1, key));
            if let Some(value) = value {
                complete_lookup(&self.locator, lookup.id, value, 1);
                lookups.pop_front();
            } else if let Some(lookup) = lookups.pop_front() {
                self.continue_lookup(lookup);
            }
        }
    }

    /// Returns the value of `key` or its absence, if the valid `block` has the answer.
    #[inline(always)]
    fn find_inline(&self, block: &Block<'_>, key: &[u8]) -> Option<Option<Bytes>> {
        is_current(&self.locator, block, false).then_some(())?;
        // An entry proves that its block covers the key, so only an absent key needs the fences.
        match block.find_value(key) {
            Some(value) => (!value.is_reference).then(|| Some(copy_bytes(value.bytes))),
            None => block.locate_probe(Probe::at(key)).is_eq().then_some(None),
        }
    }

    #[cold]
    fn continue_lookup(&self, BlockLookup { id, key, slot, read }: BlockLookup) {
        let mut operation = ReadOperation::new(Job::Lookup(Lookup::for_request(key, id)));
        operation.reads.push(LeafRead { slot, ..LeafRead::new(read) });
        self.scheduler.take_step(operation, Step::Wait);
    }
}
