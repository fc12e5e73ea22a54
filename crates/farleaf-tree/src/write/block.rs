//! Single writes to leaves that nobody holds. Each changes a few blocks, and not the whole leaf.
//!
//! They wait in one queue per memory server, in the order of their frames, and need no task. A write
//! that needs more goes to the [`Combiner`], with its lock if it has one (journal/cold-writes.md).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::task;
use std::time::Duration;

use bumpalo::Bump;
use farleaf_fabric::{Purpose, SeededBug, Ticket};
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use farleaf_pool::{Lock, PendingCommit, PostedLock, is_lock_cached};
use smallvec::SmallVec;

use super::combiner::Combiner;
use super::mutation::apply_mutation;
use super::slot_margins::{SlotMargins, WriteClass};
use crate::context::{Context, deref_to_context};
use crate::entries::{Effect, StoredValue};
use crate::format::edit::EditBuffers;
use crate::format::fill::{UNDERFULL, count_freed_bytes};
use crate::format::geometry::HEADER_BYTES;
use crate::format::image::decode_node;
use crate::format::leaf_part::{LockedBlock, PartDifference};
use crate::format::node::Child;
use crate::format::overflow::MAX_INLINE_BYTES;
use crate::format::view::View;
use crate::key::Probe;
use crate::locks::{BriefLatch, COMMIT_ROUND_TRIPS, NodeLockState};
use crate::operation::{Operation, OperationResult, Origin, complete_request};
use crate::pending::RequestId;
use crate::range_map::PREFETCH_GROUP;
use crate::request::{Write, WriteRef};
use crate::routes::LeftLink;
use crate::routes::window::Window;
use crate::structure::Structure;

/// A write that leaves more of its slot to entries is taken as a sign that the leaf is not underfull.
const MAX_SPARSE_FILL: f32 = 0.5;
const PREFETCH_DISTANCE: usize = 4;

/// What the router needs to take a write back.
#[derive(Clone, Copy)]
struct RoutedRequest {
    id: RequestId,
    retry_count: u8,
    /// Its attempts that have found the leaf locked.
    busy_count: u8,
    /// It is unknown in a tail.
    location: Option<KeyLocation>,
}

/// Where the cache expects the key of a write in its leaf.
#[derive(Clone, Copy)]
struct KeyLocation {
    /// The first of the two nearest slots.
    slot: u8,
    class: WriteClass,
}

/// The first read of a write.
type FirstRead = (Window, Option<KeyLocation>);

impl RoutedRequest {
    fn new(id: RequestId, retry_count: u8) -> Self {
        Self { id, retry_count, busy_count: 0, location: None }
    }
}

/// A write that waits for a reply.
struct BlockWrite {
    request: RoutedRequest,
    /// The last verb of `step`.
    ticket: Ticket,
    step: Step,
}

enum Step {
    /// The ticket reads `window`, behind the `CAS`.
    Lock { latch: BriefLatch, lock: PostedLock, window: Window, header: Ticket },
    /// The ticket reads the whole leaf.
    Load { latch: BriefLatch, lock: Lock, window: Window },
    /// The ticket follows the write of `difference` to the backup.
    Replicate {
        latch: BriefLatch,
        lock: Lock,
        commit: PendingCommit,
        difference: PartDifference,
        result: OperationResult,
        min_fill: Option<f32>,
    },
    /// The ticket publishes the write, or confirms the epoch of one that has changed nothing.
    Finish(OperationResult),
    /// The ticket reads the whole leaf after its commit, without the lock. Below `min_fill` it is compacted.
    Measure { pointer: Pointer, min_fill: f32 },
}

pub(super) struct BlockWriter {
    context: Rc<Context>,
    structure: Rc<Structure>,
    combiner: Rc<Combiner>,
    waiting_ids: RefCell<VecDeque<RequestId>>,
    margins: SlotMargins,
    /// By member.
    queues: Vec<RefCell<VecDeque<BlockWrite>>>,
}

deref_to_context!(BlockWriter);

impl BlockWriter {
    pub(super) fn new(
        context: Rc<Context>,
        structure: Rc<Structure>,
        combiner: Rc<Combiner>,
    ) -> Self {
        let queues = (0..context.session.get_member_count()).map(|_| RefCell::default()).collect();
        let (waiting_ids, margins) = Default::default();
        Self { context, structure, combiner, waiting_ids, margins, queues }
    }

    #[inline]
    pub(super) fn accepts_write(&self, write: WriteRef<'_>) -> bool {
        write.value.is_none_or(|value| value.len() <= MAX_INLINE_BYTES)
    }

    /// Queues a write for [`BlockWriter::start_writes`].
    #[inline]
    pub(super) fn enqueue_write(&self, id: RequestId) {
        self.waiting_ids.borrow_mut().push_back(id);
    }

    /// Starts the queued writes whose links have room, and passes those that need another route to
    /// `route_request`.
    #[inline]
    pub(super) fn start_writes(&self, route_request: impl Fn(RequestId)) {
        let mut waiting_ids = self.waiting_ids.borrow_mut();
        while !waiting_ids.is_empty() {
            let count = waiting_ids.len().min(PREFETCH_GROUP);
            let ids = waiting_ids.drain(..count).filter(|&id| self.worker.pending.is_pending(id));
            let ids: SmallVec<[_; PREFETCH_GROUP]> = ids.collect();
            for (&id, read) in ids.iter().zip(self.plan_reads(&ids)) {
                let request = RoutedRequest::new(id, 0);
                let member = read.map(|it| self.session.get_primary_index(it.0.child.pointer.node));
                if member.is_none_or(|member| self.admit_write(id, member))
                    && !read.is_some_and(|read| self.start_write(request, read))
                {
                    route_request(id);
                }
            }
        }
    }

    /// As [`Context::admit_to_link`], which also needs [`BlockWriter::has_room`].
    #[inline]
    fn admit_write(&self, id: RequestId, member: usize) -> bool {
        if !self.has_room(member) && !self.link_queues.is_starting(member) {
            self.defer_request(id, member);
            return false;
        }
        self.admit_to_link(id, member)
    }

    /// Returns whether a further write may wait for `member`.
    #[inline]
    pub(super) fn has_room(&self, member: usize) -> bool {
        self.queues[member].borrow().len() < self.structure.admission.get_block_write_limit()
    }

    /// Starts `operation` on the leaf `pointer` after its first detour, such as a cache miss or an outdated
    /// hint. Returns `false` if it needs the combiner.
    pub(super) fn start_rerouted(&self, operation: &Operation, pointer: Pointer) -> bool {
        let (Origin::Request(id), Some(write)) = (operation.get_origin(), operation.get_write())
        else {
            return false;
        };
        let request = RoutedRequest::new(*id, operation.retry_count.get());
        request.retry_count == 1
            && !operation.is_suspect.get()
            && self.accepts_write(write)
            && self.worker.pending.is_pending(request.id)
            && self.plan_reads(&[request.id])[0].is_some_and(|read| {
                let link = self.session.get_replica_links(pointer.node)[1];
                read.0.child.pointer == pointer
                    && link.get_free_read_bytes() > 0
                    && self.start_write(request, read)
            })
    }

    /// Returns `false` if this worker already uses the leaf, or its commit would have to wait.
    #[inline]
    fn start_write(&self, request: RoutedRequest, (window, location): FirstRead) -> bool {
        let (request, pointer) = (RoutedRequest { location, ..request }, window.child.pointer);
        self.session.can_commit(pointer.node)
            && (self.structure.locks.try_latch(pointer))
                .is_some_and(|latch| self.post_lock(request, latch, window).is_ok())
    }

    /// Returns what to read for each of the pending writes `ids`, if the cache names its leaf.
    fn plan_reads(&self, ids: &[RequestId]) -> [Option<FirstRead>; PREFETCH_GROUP] {
        let writes: SmallVec<[_; PREFETCH_GROUP]> = ids
            .iter()
            .map(|&id| self.worker.pending.get_write(id).expect("id is pending"))
            .collect();
        let probes: SmallVec<[_; PREFETCH_GROUP]> =
            writes.iter().map(|write| Probe::at(&write.key)).collect();
        let mut reads = [None; PREFETCH_GROUP];
        self.worker.cache.borrow().visit_leaves(&probes, |index, leaf| {
            let child = leaf.get_child();
            reads[index] = match leaf.locate_key(probes[index].key) {
                _ if child.is_marked => None,
                Some((child @ Child { geometry: Some(geometry), .. }, position)) => {
                    let slot =
                        geometry.clamp_slot(position * geometry.get_slot_count() as f32 - 0.5);
                    let class =
                        WriteClass::new(&writes[index], leaf.get_child().geometry.is_none());
                    let window =
                        self.margins.get_margin(class).map_or(Window::for_node(child), |it| {
                            Window::for_slots(child, slot.saturating_sub(it)..slot + 2 + it)
                        });
                    Some((
                        window.include_adjacent_header(),
                        Some(KeyLocation { slot: slot as u8, class }),
                    ))
                }
                // Any slot may be that of the key, as in a tail.
                _ => (!self.combiner.locker.contention.expects_race_for_tails())
                    .then(|| (Window::for_node(child), None)),
            };
        });
        reads
    }

    /// Posts an attempt on the lock. Returns `latch` if the lock list has no room.
    #[inline]
    fn post_lock(
        &self,
        request: RoutedRequest,
        latch: BriefLatch,
        window: Window,
    ) -> Result<(), BriefLatch> {
        let (_purpose, node) = (Purpose::Lock.enter(), window.child.pointer.node);
        let Some(lock) = self.session.post_lock(node) else { return Err(latch) };
        let header =
            (!window.has_header()).then(|| self.session.read_primary(node, 0, HEADER_BYTES));
        let ticket = self.post_read(window);
        let header = header.unwrap_or_else(|| ticket.clone());
        let step = Step::Lock { latch, lock, window, header };
        self.add_write(self.session.get_primary_index(node), BlockWrite { request, ticket, step });
        Ok(())
    }

    #[inline]
    fn post_read(&self, window: Window) -> Ticket {
        let (offset, length) = window.get_bytes();
        self.session.read_primary(window.child.pointer.node, offset, length)
    }

    #[inline]
    fn add_write(&self, member: usize, write: BlockWrite) {
        self.queues[member].borrow_mut().push_back(write);
    }

    /// Advances the writes whose replies have arrived. After a link has failed, its writes stay.
    pub(super) fn poll_writes(&self, context: &mut task::Context<'_>) {
        for queue in &self.queues {
            let mut pop_write = || {
                let mut queue = queue.borrow_mut();
                if let Some(later) = queue.get(PREFETCH_DISTANCE) {
                    self.prefetch_write(later);
                }
                queue.pop_front_if(|write| {
                    write.ticket.poll_completion(context)
                        && write.ticket.get_data().is_some()
                        && match &write.step {
                            Step::Replicate { commit, .. } => commit.poll_replication(context),
                            _ => true,
                        }
                })
            };
            while let Some(write) = pop_write() {
                self.advance_write(write);
            }
        }
    }

    #[inline]
    fn prefetch_write(&self, BlockWrite { request, ticket, step }: &BlockWrite) {
        match step {
            Step::Lock { .. } | Step::Load { .. } => {
                self.worker.pending.prefetch_requests(&[request.id]);
                ticket.get_data().map(farleaf_fabric::prefetch);
            }
            Step::Replicate { difference, .. } => {
                difference.list_patches().for_each(|patch| farleaf_fabric::prefetch(patch.bytes));
            }
            Step::Finish(_) | Step::Measure { .. } => {}
        }
    }

    #[inline]
    fn advance_write(&self, BlockWrite { request, ticket, step }: BlockWrite) {
        let bytes = ticket.get_data().expect("the reply has arrived");
        match step {
            Step::Lock { latch, lock, window, header } => {
                let outcome = lock.finish_attempt();
                if request.busy_count == 0 && request.location.is_none() {
                    // Another single write is gone before the next attempt.
                    let is_kept = outcome.as_ref().is_err_and(|&word| is_lock_cached(word));
                    self.combiner.locker.contention.record_first_attempt(is_kept);
                }
                match outcome {
                    Ok(lock) => {
                        let header = header.get_data().expect("replies come in order");
                        self.apply_write(request, latch, lock, window, [header, bytes])
                    }
                    Err(word) => self.retry_lock(request, latch, window, (word, header)),
                }
            }
            Step::Load { latch, lock, window } => {
                self.apply_write(request, latch, lock, window, [bytes, bytes])
            }
            Step::Replicate { latch, lock, commit, difference, result, min_fill } => {
                let (_purpose, pointer) = (Purpose::Commit.enter(), latch.pointer);
                let ticket = commit.publish(&self.session, &lock, difference.list_patches());
                let member = self.session.get_primary_index(lock.get_node());
                drop((lock, latch));
                self.update_statistics(|statistics| statistics.commits += 1);
                self.fabric.count_event("block_committed");
                self.add_write(member, BlockWrite { request, ticket, step: Step::Finish(result) });
                if let Some(min_fill) = min_fill {
                    let ticket = self.session.read_primary(pointer.node, 0, NODE_BYTES);
                    self.add_write(
                        member,
                        BlockWrite { request, ticket, step: Step::Measure { pointer, min_fill } },
                    );
                }
            }
            Step::Measure { pointer, min_fill } => {
                let view = View::from_start(self.session.get_checksum_key(), pointer, bytes);
                if view.measure_fill(self.worker.options.max_node_entries) < min_fill
                    && let Some(high) = view.get_high()
                {
                    self.structure.locks.compactions.add_node(0, high);
                }
            }
            Step::Finish(result) => complete_request(self, request.id, result),
        }
    }

    /// Tries again until a single commit would have ended, unless the lock `word` says that its holder
    /// keeps the leaf. `header` has read the start of the leaf.
    #[cold]
    fn retry_lock(
        &self,
        mut request: RoutedRequest,
        mut latch: BriefLatch,
        window: Window,
        (word, header): (u64, Ticket),
    ) {
        request.busy_count += 1;
        let is_wasteful =
            request.location.is_none() && self.combiner.locker.contention.expects_race_for_tails();
        if u32::from(request.busy_count) < COMMIT_ROUND_TRIPS
            && !(is_lock_cached(word) || is_wasteful || latch.is_reserved())
        {
            self.fabric.count_event("block_lock_retried");
            let Err(unused) = self.post_lock(request, latch, window) else { return };
            latch = unused;
        }
        let latch = latch.into_local();
        if self.pass_to_combiner(request, &latch.state) {
            self.combiner
                .queues
                .with_queue(&latch.state, |it| it.failed_attempt = Some((word, header)));
        }
    }

    /// Starts the commit of a write, whose `window` and header were read under `lock`.
    #[inline]
    fn apply_write(
        &self,
        request: RoutedRequest,
        latch: BriefLatch,
        lock: Lock,
        window: Window,
        [header, bytes]: [&[u8]; 2],
    ) {
        let (session, node) = (&self.session, lock.get_node());
        let Some(write) = self.worker.pending.get_write(request.id) else { return };
        let is_alone = !latch.is_reserved() && session.can_commit(node);
        let edit = (is_alone && self.is_below_entry_limit(window, bytes)).then(|| {
            let view = &window.create_view(session.get_checksum_key(), bytes);
            let slot = request.location.map(|it| usize::from(it.slot));
            let block = LockedBlock::find(header, view, &write.key, slot)?;
            edit_block(&block, view, &write, &mut self.structure.locks.edit_buffers.borrow_mut())
        });
        drop(write);
        let Some(edit) = edit.flatten() else {
            let link = self.find_left_link(request.id, latch.pointer, header);
            return match link {
                Some(link) => self.reroute_write(request, link),
                None => self.load_leaf(request, latch, lock, window, bytes),
            };
        };
        edit.difference.as_ref().inspect(|it| self.record_margin(request, window, Some(it)));
        let (min_fill, BlockEdit { result, difference, .. }) = (self.choose_min_fill(&edit), edit);
        if !self.worker.pending.set_may_have_applied(request.id, difference.is_some()) {
            return;
        }
        let _purpose = Purpose::Commit.enter();
        let step = match difference {
            Some(difference) => {
                let commit = session.start_commit(&lock, difference.list_patches(), None);
                Step::Replicate { latch, lock, commit, difference, result, min_fill }
            }
            None => Step::Finish(result),
        };
        let is_unconfirmed =
            matches!(step, Step::Finish(_)) && self.fabric.has_bug(SeededBug("witness-is-source"));
        let member = match is_unconfirmed {
            true => session.get_primary_index(node),
            false => session.get_backup_index(node),
        };
        let ticket = session.get_member_link(member).ping();
        self.add_write(member, BlockWrite { request, ticket, step });
    }

    /// Learns which slots a write has needed: those of its `difference`, or else all.
    #[inline]
    fn record_margin(
        &self,
        request: RoutedRequest,
        window: Window,
        difference: Option<&PartDifference>,
    ) {
        let Some((KeyLocation { slot, class }, geometry)) =
            request.location.zip(window.child.geometry)
        else {
            return;
        };
        let [start, end] = [0, 2].map(|step| geometry.get_offset(usize::from(slot) + step));
        let margin = difference.map(PartDifference::get_byte_range).map(|bytes| {
            let distance = start.saturating_sub(bytes.start).max(bytes.end.saturating_sub(end));
            distance.div_ceil(geometry.get_stride())
        });
        self.margins.record_write(class, margin, geometry.get_stride());
    }

    /// Returns the fill below which the leaf of `edit` is compacted, unless it need not be measured.
    #[inline]
    fn choose_min_fill(&self, edit: &BlockEdit) -> Option<f32> {
        let max_entries = self.worker.options.max_node_entries;
        (edit.freed_bytes > 0 && edit.block_fill < MAX_SPARSE_FILL).then_some(())?;
        let min_fill =
            self.structure.locks.compactions.record_shrinkage(edit.freed_bytes, max_entries);
        (min_fill == UNDERFULL || edit.block_fill == 0.0).then_some(min_fill)
    }

    /// Returns whether `bytes` of `window` show that a further entry does not exceed `max_node_entries`.
    #[inline]
    fn is_below_entry_limit(&self, window: Window, bytes: &[u8]) -> bool {
        self.worker.options.max_node_entries.is_none_or(|max| {
            window.is_whole_node()
                && decode_node(self.session.get_checksum_key(), window.child.pointer, bytes)
                    .is_some_and(|node| node.entries.len() < max)
        })
    }

    /// Returns the left link in the `header` of the live leaf `pointer`, if the key of the write `id` has been split off.
    fn find_left_link(&self, id: RequestId, pointer: Pointer, header: &[u8]) -> Option<LeftLink> {
        let view = View::from_start(self.session.get_checksum_key(), pointer, header);
        view.header.filter(|header| header.level == 0 && !header.is_frozen)?;
        view.find_left(Probe::at(&self.worker.pending.get_write(id)?.key))
    }

    fn reroute_write(&self, request: RoutedRequest, link: LeftLink) {
        let operations = Vec::from_iter(self.create_operation(request));
        self.combiner.queues.add_misrouted(operations, Some(link));
    }

    /// Reads the whole leaf, or passes it on with its lock if `bytes` is that already.
    fn load_leaf(
        &self,
        request: RoutedRequest,
        latch: BriefLatch,
        lock: Lock,
        window: Window,
        bytes: &[u8],
    ) {
        if bytes.len() < NODE_BYTES {
            let (_purpose, window) = (Purpose::Lock.enter(), Window::for_node(window.child));
            let member = self.session.get_primary_index(lock.get_node());
            let (ticket, step) = (self.post_read(window), Step::Load { latch, lock, window });
            self.fabric.count_event("block_window_widened");
            self.add_write(member, BlockWrite { request, ticket, step });
        } else if let latch = latch.into_local()
            && self.pass_to_combiner(request, &latch.state)
        {
            self.record_margin(request, window, None);
            if request.busy_count > 0 {
                self.structure.locks.cache_lock(&latch.state, Duration::ZERO);
            }
            // The queue keeps the leaf locked for its task.
            drop(latch.attach_image(lock, bytes));
        }
    }

    /// Returns `false` if the write has timed out.
    fn pass_to_combiner(&self, request: RoutedRequest, state: &Rc<NodeLockState>) -> bool {
        self.fabric.count_event("block_write_passed_on");
        let Some(operation) = self.create_operation(request) else { return false };
        self.combiner.enqueue_operations(state, [operation]);
        true
    }

    /// Returns `None` if the write has timed out.
    fn create_operation(&self, request: RoutedRequest) -> Option<Operation> {
        let operation = Operation::for_request(self, request.id, &self.structure.locks.order)?;
        operation.retry_count.set(request.retry_count);
        Some(operation)
    }
}

/// The outcome of a write that needs only the blocks that were read.
struct BlockEdit {
    result: OperationResult,
    difference: Option<PartDifference>,
    freed_bytes: usize,
    /// The share of its slot that the entries of the block take afterwards, if it frees any bytes.
    block_fill: f32,
}

/// Returns `None` if `write` needs more than `view`.
#[inline]
fn edit_block(
    block: &LockedBlock<'_>,
    view: &View<'_>,
    write: &Write,
    buffers: &mut EditBuffers,
) -> Option<BlockEdit> {
    let current = block.find_value();
    current.is_none_or(|value| !value.is_overflow()).then_some(())?;
    let (is_envelope, arena) = (current.is_some_and(StoredValue::is_envelope), Bump::new());
    let (effect, result) =
        apply_mutation(&write.to_ref(), current.map(|it| it.bytes), is_envelope, &arena);
    if effect == Effect::None || (effect == Effect::Remove && current.is_none()) {
        return Some(BlockEdit { result, difference: None, freed_bytes: 0, block_fill: 1.0 });
    }
    let is_reference = write.to_ref().stores_envelope();
    let value = effect.get_value().map(|bytes| StoredValue { bytes, is_reference });
    let difference = block.encode_edit(value, buffers)?;
    let [old_length, length] = [current, value].map(|it| Some(it?.bytes.len()));
    let freed_bytes = count_freed_bytes(&write.key, old_length, length);
    let block_fill = if freed_bytes > 0 { difference.measure_block_fill(view) } else { 1.0 };
    Some(BlockEdit { result, difference: Some(difference), freed_bytes, block_fill })
}
