//! The queues in which operations wait for their reads, without tasks.
//!
//! An operation waits in the queue of the memory server that has its next read. Only a read of a
//! parent, of an overflow value or from a holder takes a task.

use std::cell::{RefCell, RefMut};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::task;

use farleaf_fabric::{Purpose, prefetch};
use farleaf_pool::ReplyGate;
use futures::channel::oneshot;

use super::advance::advance_operation;
use super::correction::step_left;
use super::envelope::EnvelopeReader;
use super::holder::HolderReader;
use super::locator::{Location, Locator};
use super::lookup::{Lookup, StoredResult};
use super::merging_leaves::pass_merging_leaves;
use super::operation::{Job, LeafRead, ReadOperation, Role, Step};
use super::overflow::OverflowReader;
use super::plan::{post_by_cache, post_by_location, restart_operation};
use super::scan::LONG_PAGE_ENTRIES;
use crate::cache::CachedChild;
use crate::key::{Probe, copy_bytes};
use crate::pending::RequestId;
use crate::range_map::PREFETCH_GROUP;
use crate::routes::{LeftLink, Routes};
use crate::write::Writer;

/// Bound on the finished operations whose memory is kept for the next ones.
const MAX_SPARE_COUNT: usize = 512;

#[expect(clippy::vec_box, reason = "an operation moves from queue to queue")]
pub(super) struct Scheduler {
    locator: Rc<Locator>,
    routes: Rc<Routes>,
    holder_reader: HolderReader,
    pub(super) overflow_reader: OverflowReader,
    staged_operations: RefCell<Vec<Box<ReadOperation>>>,
    /// The last one has finished last, and is the likeliest to be in the processor's cache.
    spare_operations: RefCell<Vec<Box<ReadOperation>>>,
    /// For each member, in the order of its frames.
    queues: Vec<RefCell<MemberQueue>>,
}

#[derive(Default)]
struct MemberQueue {
    operations: VecDeque<Box<ReadOperation>>,
    gate: ReplyGate,
}

impl Scheduler {
    pub(super) fn new(locator: Rc<Locator>, routes: Rc<Routes>, writer: Rc<Writer>) -> Rc<Self> {
        Rc::new_cyclic(|scheduler: &Weak<Self>| Self {
            holder_reader: HolderReader::new(locator.clone(), routes.clone(), writer.clone()),
            overflow_reader: {
                let scheduler = scheduler.clone();
                let start_lookup = Rc::new(move |key: &[u8]| {
                    scheduler
                        .upgrade()
                        .expect("tasks end with the session")
                        .start_stored_lookup(key)
                });
                let envelopes = EnvelopeReader { routes: routes.clone(), start_lookup };
                OverflowReader::new(locator.clone(), envelopes, writer)
            },
            staged_operations: RefCell::default(),
            spare_operations: RefCell::default(),
            queues: (0..locator.session.get_member_count()).map(|_| RefCell::default()).collect(),
            locator,
            routes,
        })
    }

    /// Starts a lookup of the stored value of `key`. It drops its sender if the leaf is unresolved.
    pub(super) fn start_stored_lookup(
        self: &Rc<Self>,
        key: &[u8],
    ) -> oneshot::Receiver<StoredResult> {
        let (sender, receiver) = oneshot::channel();
        let mut operation =
            self.create_operation(|| Job::Lookup(Lookup::for_task(copy_bytes(key), sender)));
        let step = restart_operation(&self.locator, &mut operation);
        self.take_step(operation, step);
        receiver
    }

    #[inline(always)]
    pub(super) fn create_operation(&self, create_job: impl FnOnce() -> Job) -> Box<ReadOperation> {
        let mut spares = self.spare_operations.borrow_mut();
        let mut operation = spares.pop().unwrap_or_default();
        spares.last().inspect(|next| prefetch::<ReadOperation>(next));
        operation.job = create_job();
        operation
    }

    fn recycle_operation(&self, mut operation: Box<ReadOperation>) {
        if self.spare_operations.borrow().len() < MAX_SPARE_COUNT {
            operation.clear();
            self.spare_operations.borrow_mut().push(operation);
        }
    }

    pub(super) fn take_step(self: &Rc<Self>, mut operation: Box<ReadOperation>, step: Step) {
        if let Step::Wait | Step::WaitWithParent = step {
            operation.progress.round_trips += 1;
        }
        let purpose = match step {
            Step::Wait => return self.get_queue(&operation).operations.push_back(operation),
            // The read is older than those at the back of the queue.
            Step::Resume => {
                let mut queue = self.get_queue(&operation);
                queue.gate = ReplyGate::default();
                return queue.operations.push_front(operation);
            }
            Step::Finish => return self.recycle_operation(operation),
            Step::WaitWithParent
            | Step::ReadParent
            | Step::ReadLeaves
            | Step::SkipLinks(_)
            | Step::AskHolder(_) => Purpose::Misdirected,
            Step::ReadValue(..) | Step::ReadPageValues => operation.job.get_purpose(),
        };
        self.locator.spawner.spawn(purpose.instrument(self.clone().run_step(operation, step)));
    }

    async fn run_step(self: Rc<Self>, mut operation: Box<ReadOperation>, step: Step) {
        let next_step = match step {
            Step::WaitWithParent => self.wait_with_parent(&mut operation).await,
            Step::ReadParent => self.route_by_parent(&mut operation).await,
            // These futures are large and rare.
            Step::SkipLinks(miss) => Box::pin(self.skip_links(&mut operation, *miss)).await,
            Step::ReadLeaves => {
                Box::pin(pass_merging_leaves(&self.locator, &self.routes, &mut operation)).await
            }
            Step::AskHolder(link) => {
                Box::pin(self.holder_reader.ask_holder(&mut operation, link)).await
            }
            Step::ReadValue(id, reference) => {
                self.overflow_reader.finish_lookup(&mut operation, id, &reference).await
            }
            Step::ReadPageValues => self.overflow_reader.finish_page(&mut operation).await,
            Step::Wait | Step::Resume | Step::Finish => unreachable!("this step takes no task"),
        };
        self.take_step(operation, next_step);
    }

    /// Adds an operation to the group that [`Scheduler::route_operations`] starts. A group has at most
    /// [`PREFETCH_GROUP`] operations.
    #[inline(always)]
    pub(super) fn stage_operation(&self, create_job: impl FnOnce() -> Job) {
        self.staged_operations.borrow_mut().push(self.create_operation(create_job));
    }

    pub(super) fn route_operations(self: &Rc<Self>) {
        let mut staged = self.staged_operations.borrow_mut();
        if staged.is_empty() {
            return;
        }
        let (mut probes, mut leaves) = ([Probe::at(&[]); PREFETCH_GROUP], [None; PREFETCH_GROUP]);
        probes.iter_mut().zip(&*staged).for_each(|(probe, it)| *probe = it.job.get_probe());
        let cache = self.locator.worker.cache.borrow();
        cache.visit_leaves(&probes[..staged.len()], |index, leaf| {
            self.locator.prefetch_forecast(leaf);
            leaves[index] = Some(leaf);
        });
        self.locator.record_cache_hits(leaves.iter().flatten().count(), staged.len());
        for (operation, &leaf) in staged.drain(..).zip(&leaves) {
            self.admit_operation(operation, leaf);
        }
    }

    /// Starts the operation of a request, if the link of its first read has room.
    pub(super) fn admit_operation(
        self: &Rc<Self>,
        mut operation: Box<ReadOperation>,
        leaf: Option<CachedChild<'_>>,
    ) {
        let (locator, probe) = (&self.locator, operation.job.get_probe());
        let id = operation.job.get_request_id().expect("only requests are admitted");
        let location = leaf.map_or(Location::Unknown, |leaf| locator.locate_in_leaf(leaf, probe));
        let Some(leaf) = location.get_leaf() else { return self.admit_descent(operation, id) };
        if locator.admit_to_link(id, locator.session.get_read_member(leaf.node)) {
            let _purpose = operation.job.get_purpose().enter();
            let step = post_by_location(locator, &mut operation, &location);
            self.take_step(operation, step);
        }
    }

    /// Starts a request whose leaf is not cached. Descents share their reads and post them in a task, so
    /// each reserves the bytes of its first read instead.
    fn admit_descent(self: &Rc<Self>, mut operation: Box<ReadOperation>, id: RequestId) {
        let (session, scheduler) = (&self.locator.session, self.clone());
        let window = self.routes.guess_first_window(operation.job.get_probe());
        let member = session.get_read_member(window.child.pointer.node);
        if self.locator.admit_to_link(id, member) {
            let reservation =
                session.get_member_link(member).reserve_read_bytes(window.get_bytes().1);
            self.locator.spawner.spawn(Purpose::Misdirected.instrument(async move {
                let step = scheduler.route_by_parent(&mut operation).await;
                drop(reservation);
                scheduler.take_step(operation, step);
            }));
        }
    }

    fn get_next_member(&self, operation: &ReadOperation) -> usize {
        let read = operation.reads.last().expect("a waiting operation has a read");
        read.main.get_member(&self.locator.session)
    }

    fn get_queue(&self, operation: &ReadOperation) -> RefMut<'_, MemberQueue> {
        self.queues[self.get_next_member(operation)].borrow_mut()
    }

    /// Advances the first operation of `member` if its read has returned, and returns whether it has.
    pub(super) fn poll_operation(
        self: &Rc<Self>,
        member: usize,
        context: &mut task::Context<'_>,
    ) -> bool {
        let (session, mut member_queue) =
            (&*self.locator.session, self.queues[member].borrow_mut());
        let MemberQueue { operations: queue, gate } = &mut *member_queue;
        let first = queue.front_mut().filter(|_| !gate.is_closed(session, member));
        let Some(operation) = first else { return false };
        let Some(step) = advance_operation(&self.locator, operation, context) else {
            if self.get_next_member(operation) == member {
                let read = operation.reads.last().expect("a waiting operation has a read");
                gate.close_if_unanswered(session, member, &read.main.read);
                return false;
            }
            // A read that is repeated on its primary moves to the queue of that member.
            let operation = queue.pop_front().expect("the first operation was polled");
            self.get_queue(&operation).operations.push_back(operation);
            return true;
        };
        let operation = queue.pop_front().expect("the first operation has advanced");
        queue.get(2).inspect(|later| prefetch(&***later));
        if let Some(next) = queue.get(1) {
            next.reads.last().inspect(|read| self.locator.prefetch_read(read));
            self.locator.worker.pending.prefetch_requests(next.job.get_request_id().as_slice());
        }
        drop(member_queue);
        self.take_step(operation, step);
        true
    }

    async fn route_by_parent(&self, operation: &mut ReadOperation) -> Step {
        let ReadOperation { job, progress, .. } = &mut *operation;
        let (probe, round_trips) = (job.get_probe(), &mut progress.round_trips);
        // A long page needs more leaves than a few blocks of their parent name.
        let route = match job.get_demand().entry_count > LONG_PAGE_ENTRIES {
            true => self
                .routes
                .descend(0, probe, true, round_trips)
                .await
                .expect("the root is not a leaf"),
            false => self.routes.refresh_route(probe, round_trips).await,
        };
        operation.fresh_route = Some(Box::new(route));
        let is_first = operation.progress.is_on_course();
        let purpose = if is_first { operation.job.get_purpose() } else { Purpose::Misdirected };
        let _purpose = purpose.enter();
        post_by_cache(&self.locator, operation)
    }

    async fn skip_links(
        &self,
        operation: &mut ReadOperation,
        (read, link): (LeafRead, LeftLink),
    ) -> Step {
        self.locator.fabric.count_event("read_skipped_links");
        let (low, left) = self.routes.skip_left_links(link, operation.job.get_probe()).await;
        operation.progress.record_descent(1);
        step_left(&self.locator, operation, read, &low, (left, Role::Linked))
    }

    async fn wait_with_parent(&self, operation: &mut ReadOperation) -> Step {
        let mut round_trips = 0;
        let route = self.routes.refresh_route(operation.job.get_probe(), &mut round_trips).await;
        operation.progress.record_descent(round_trips - 1);
        operation.fresh_route = Some(Box::new(route));
        // No reply may be left to wake the poll of the queues, so this task takes the first step.
        let advance = |context: &mut task::Context<'_>| {
            advance_operation(&self.locator, operation, context)
                .map_or(task::Poll::Pending, task::Poll::Ready)
        };
        std::future::poll_fn(advance).await
    }
}
