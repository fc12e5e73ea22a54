//! Lookups. Most of them read one block of a leaf that the cache names. Those pass through two arrays,
//! and need no allocation.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::task::Context;

use farleaf_fabric::{Purpose, SeededBug};
use futures::channel::oneshot;

use super::Reader;
use super::operation::{Job, LeafRead, ReadOperation, Step};
use crate::entries::StoredValue;
use crate::format::block::Block;
use crate::format::node::Child;
use crate::key::{OPEN_RANGE_POSITION, Probe, copy_bytes};
use crate::pending::RequestId;
use crate::range_map::PREFETCH_GROUP;
use crate::request::{Bytes, Response};
use crate::routes::window::{Window, WindowRead};

const PREFETCH_DISTANCE: usize = 4;

pub(super) type StagedLookup = (RequestId, Bytes);

/// A lookup that waits for the block of its cell.
pub(super) struct BlockLookup {
    id: RequestId,
    key: Bytes,
    slot: u8,
    read: WindowRead,
}

/// Any other lookup.
pub(super) struct Lookup {
    pub(super) key: Bytes,
    recipient: Recipient,
}

/// Who receives the result of a lookup.
enum Recipient {
    Request(RequestId),
    /// A caller of [`Reader::read_reference`], until it has its result.
    Repair(Option<oneshot::Sender<Vec<u8>>>),
}

impl Lookup {
    pub(super) fn get_request_id(&self) -> Option<RequestId> {
        if let Recipient::Request(id) = self.recipient { Some(id) } else { None }
    }
}

fn create_operation(key: Bytes, recipient: Recipient) -> Box<ReadOperation> {
    ReadOperation::new(Job::Lookup(Lookup { key, recipient }))
}

impl Reader {
    /// Starts a lookup. The caller follows it with [`Reader::route_reads`].
    #[inline]
    pub(crate) fn start_lookup(self: &Rc<Self>, id: RequestId, key: &[u8]) {
        let mut staged = self.staged_lookups.borrow_mut();
        staged.push((id, copy_bytes(key)));
        if staged.len() == PREFETCH_GROUP {
            drop(staged);
            self.route_lookups();
        }
    }

    /// Returns the stored form of the value of `key`, if it is a reference to overflow nodes.
    pub(crate) async fn read_reference(self: &Rc<Self>, key: &[u8]) -> Option<Vec<u8>> {
        let (sender, receiver) = oneshot::channel();
        self.start_operation(create_operation(copy_bytes(key), Recipient::Repair(Some(sender))));
        match receiver.await {
            Ok(reference) => Some(reference).filter(|reference| !reference.is_empty()),
            Err(_) => std::future::pending().await,
        }
    }

    pub(super) fn route_lookups(self: &Rc<Self>) {
        let mut staged = self.staged_lookups.borrow_mut();
        if staged.is_empty() {
            return;
        }
        let (mut probes, mut cells) = ([Probe::at(&[]); PREFETCH_GROUP], [None; PREFETCH_GROUP]);
        let probes = &mut probes[..staged.len()];
        probes.iter_mut().zip(&*staged).for_each(|(probe, (_, key))| *probe = Probe::at(key));
        let mut hit_count = 0;
        self.worker.cache.borrow().visit_leaves(probes, |index, leaf| {
            hit_count += 1;
            cells[index] = match leaf.get_position() {
                Some(position @ OPEN_RANGE_POSITION..) => Some((leaf.get_child(), position)),
                _ => self
                    .tails
                    .borrow()
                    .find_linked_leaf(leaf.get_child().pointer, probes[index].key),
            };
        });
        self.record_cache_hits(hit_count, staged.len());
        let _purpose = Purpose::Lookup.enter();
        for ((id, key), cell) in staged.drain(..).zip(cells) {
            match cell {
                Some((child @ Child { geometry: Some(geometry), .. }, position)) => {
                    let position = position * geometry.get_slot_count() as f32;
                    let slots = self.lookup_margins.choose_slots(geometry, position);
                    self.post_block_lookup(id, key, child, slots, geometry.clamp_slot(position));
                }
                _ => self.start_operation(create_operation(key, Recipient::Request(id))),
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
        let mut read = Window::for_slots(child, slots).post_read(&self.session);
        let member = read.get_member(&self.session);
        let mut lookups = self.queues[member].lookups.borrow_mut();
        if self.fabric.has_bug(SeededBug("share-earlier-read"))
            && let Some(earlier) = lookups.iter().find(|other| other.read.window == read.window)
        {
            read = earlier.read.clone();
        }
        lookups.push_back(BlockLookup { id, key, slot: slot as u8, read });
    }

    /// Answers the first of `lookups` whose blocks have arrived.
    #[inline]
    pub(super) fn poll_lookups(
        self: &Rc<Self>,
        lookups: &mut VecDeque<BlockLookup>,
        context: &mut Context<'_>,
    ) {
        while let Some(lookup) = lookups.front() {
            let Some(view) = lookup.read.poll_view(context) else {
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
                self.complete_lookup(lookup.id, value, 1);
                lookups.pop_front();
            } else if let Some(lookup) = lookups.pop_front() {
                self.continue_lookup(lookup);
            }
        }
    }

    /// Returns the value of `key` or its absence, if the valid `block` has the answer.
    #[inline(always)]
    fn find_inline(&self, block: &Block<'_>, key: &[u8]) -> Option<Option<Bytes>> {
        self.is_current(block, false).then_some(())?;
        // An entry proves that its block covers the key, so only an absent key needs the fences.
        match block.find_value(key) {
            Some(value) => (!value.is_reference).then(|| Some(copy_bytes(value.bytes))),
            None => block.locate_probe(Probe::at(key)).is_eq().then_some(None),
        }
    }

    #[cold]
    fn continue_lookup(self: &Rc<Self>, BlockLookup { id, key, slot, read }: BlockLookup) {
        let mut operation = create_operation(key, Recipient::Request(id));
        operation.reads.push(LeafRead { slot, ..LeafRead::new(read) });
        self.take_step(operation, Step::Wait);
    }

    /// Answers `lookup` with the value in a current block that covers its key.
    pub(super) fn answer_lookup(
        &self,
        lookup: &mut Lookup,
        round_trips: u32,
        value: Option<StoredValue<'_>>,
    ) -> Step {
        let reference = value.filter(|value| value.is_reference).map(|value| value.bytes);
        match (&mut lookup.recipient, reference) {
            (&mut Recipient::Request(id), None) => {
                self.complete_lookup(id, value.map(|value| copy_bytes(value.bytes)), round_trips)
            }
            (&mut Recipient::Request(id), Some(reference)) => {
                return Step::ReadValue(id, reference.to_vec());
            }
            (Recipient::Repair(sender), _) => {
                _ = sender.take().map(|sender| sender.send(reference.unwrap_or_default().to_vec()));
            }
        }
        Step::Finish
    }

    /// Completes a lookup from overflow nodes, or starts it again if its value has been replaced.
    pub(super) async fn finish_large_lookup(
        self: Rc<Self>,
        mut operation: Box<ReadOperation>,
        id: RequestId,
        reference: Vec<u8>,
    ) {
        operation.reads.clear();
        operation.progress.round_trips += 1;
        match self.routes.read_overflow(operation.job.get_probe().key, &reference).await {
            Some(value) => self.complete_lookup(
                id,
                Some(Bytes::from_vec(value)),
                operation.progress.round_trips,
            ),
            None if self.worker.pending.is_pending(id) => self.start_operation(operation),
            None => {}
        }
    }

    #[inline(always)]
    fn complete_lookup(&self, id: RequestId, value: Option<Bytes>, round_trips: u32) {
        self.worker.pending.complete(id, Ok(Response::Value(value)), Some(round_trips));
    }
}
