//! Routing an operation to a leaf that this worker holds, to the holder of the leaf, or to a lock.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task;
use std::time::Duration;

use farleaf_fabric::{Notify, Purpose, SeededBug};
use farleaf_pool::Inbox;
use farleaf_pool::layout::Pointer;
use futures::channel::oneshot;

use super::batch::BatchCommitter;
use super::block::BlockWriter;
use super::combiner::Combiner;
use crate::context::{Context, deref_to_context};
use crate::delegation::{Delegator, Destination, ParkedWrites, RemoteRequest, Responder};
use crate::format::node::Route;
use crate::key::{Probe, copy_bytes};
use crate::locks::{LockTable, NodeLockState};
use crate::operation::{Action, Operation, OperationResult, Origin, Redirect};
use crate::pending::RequestId;
use crate::request::{Bytes, Span};
use crate::routes::LeftLink;
use crate::structure::Structure;

/// After this many retries an operation stops trusting the cache.
const UNCACHED_RETRY_COUNT: u8 = 3;
/// After this many retries an operation is declined if it is remote, and otherwise ignores hints.
const MAX_RETRY_COUNT: u8 = 12;
/// After this many retries an operation is not delegated. It then takes the leaf from its holder,
/// which makes the operations of all other workers retry too.
const DIRECT_RETRY_COUNT: u8 = 48;
/// This many reads of left links count as one retry.
const LINK_READS_PER_RETRY: usize = 4;
const REVISIT_INTERVAL: Duration = Duration::from_millis(100);

/// The write path of one session.
pub(crate) struct Writer {
    context: Rc<Context>,
    structure: Rc<Structure>,
    locks: Rc<LockTable>,
    inbox: Rc<Inbox>,
    delegator: Rc<Delegator>,
    responder: Rc<Responder>,
    combiner: Rc<Combiner>,
    block_writer: BlockWriter,
    retries: RefCell<Vec<Operation>>,
    is_polling: Cell<bool>,
    is_stopped: Cell<bool>,
    polled: Notify,
}

deref_to_context!(Writer);

impl Writer {
    pub(crate) fn start(
        context: Rc<Context>,
        structure: Rc<Structure>,
        inbox: Rc<Inbox>,
        delegator: Rc<Delegator>,
        responder: Rc<Responder>,
    ) -> Rc<Self> {
        let committer = BatchCommitter {
            context: context.clone(),
            structure: structure.clone(),
            inbox: inbox.clone(),
            responder: responder.clone(),
            parked: ParkedWrites::new(responder.clone(), structure.locks.order.clone()),
        };
        let combiner = Combiner::new(committer, delegator.clone());
        let writer = Rc::new(Self {
            block_writer: BlockWriter::new(context.clone(), structure.clone(), combiner.clone()),
            combiner,
            locks: structure.locks.clone(),
            context,
            structure,
            inbox,
            delegator,
            responder,
            retries: RefCell::default(),
            is_polling: Cell::default(),
            is_stopped: Cell::default(),
            polled: Notify::default(),
        });
        writer.spawner.spawn(Purpose::Mailbox.instrument(writer.clone().serve_requests()));
        writer.spawner.spawn(writer.clone().reroute_misrouted());
        writer.spawner.spawn(writer.clone().revisit_waiting_operations());
        writer.spawner.spawn(writer.clone().retry_after_failed_holders());
        writer.spawner.spawn(writer.clone().retry_refused_writes());
        writer
    }

    /// Starts a write. The caller follows it with [`Writer::start_block_writes`].
    #[inline]
    pub(crate) fn start_write(self: &Rc<Self>, id: RequestId) {
        let Some(write) = self.worker.pending.get_write(id) else { return };
        // If this worker holds the leaf after all, the answer corrects the hint.
        let holder = self.delegator.find_holder(Probe::at(&write.key));
        if holder.is_none()
            && self.block_writer.accepts_write(&write)
            && self.locks.find_held_leaf(Probe::at(&write.key)).is_none()
        {
            return self.block_writer.enqueue_write(id);
        }
        drop(write);
        if holder.is_some_and(|holder| self.delegator.send_request(holder, id)) {
            // The holder may make this worker its successor.
            self.inbox.expect_contention();
        } else {
            self.route_request(id);
        }
    }

    /// Starts the writes to cold leaves for which there is room.
    #[inline]
    pub(crate) fn start_block_writes(self: &Rc<Self>) {
        self.block_writer.start_writes(|id| self.route_request(id));
    }

    /// Advances the writes to cold leaves whose replies have arrived.
    pub(crate) fn poll_block_writes(self: &Rc<Self>, context: &mut task::Context<'_>) {
        self.block_writer.poll_writes(context);
        self.start_block_writes();
    }

    #[inline]
    fn route_request(self: &Rc<Self>, id: RequestId) {
        if let Some(operation) = Operation::for_request(self, id, &self.locks.order) {
            self.route_operation(operation);
        }
    }

    /// Requests the block that covers `probe`, from the worker that holds its lock or under the lock.
    /// Dropping the future withdraws the request.
    pub(crate) fn read_from_holder(
        self: &Rc<Self>,
        probe: Probe<'_>,
    ) -> impl Future<Output = Vec<u8>> + use<> {
        self.request_block(probe, false)
    }

    /// As [`Writer::read_from_holder`]. It also counts as a write to every key of the leaf in the
    /// [`write_order`](crate::write_order).
    pub(crate) fn read_with_barrier(
        self: &Rc<Self>,
        probe: Probe<'_>,
    ) -> impl Future<Output = Vec<u8>> + use<> {
        self.request_block(probe, !self.fabric.has_bug(SeededBug("skip-range-without-barrier")))
    }

    /// As [`Writer::read_from_holder`], for the whole value of `key`. Dropping the receiver withdraws the request.
    pub(crate) fn request_value(self: &Rc<Self>, key: &[u8]) -> oneshot::Receiver<Option<Bytes>> {
        let (sender, receiver) = oneshot::channel();
        let action = Action::ReadValue(copy_bytes(key));
        let operation = Operation::new(action, Origin::ValueReader(sender), 0);
        self.spawner.spawn(self.clone().route_to_nearer_worker(operation));
        receiver
    }

    /// A distant worker would keep the writers of the leaf waiting for several of its round trips.
    async fn route_to_nearer_worker(self: Rc<Self>, operation: Operation) {
        let worker = self.session.find_nearer_worker().await;
        match worker.filter(|&worker| self.delegator.can_delegate_to(worker)) {
            Some(holder) => self
                .delegator
                .send_operation(Destination { holder, is_redirected: true }, operation),
            None => self.route_operation(operation),
        }
    }

    fn request_block(
        self: &Rc<Self>,
        Probe { key, is_below }: Probe<'_>,
        is_barrier: bool,
    ) -> impl Future<Output = Vec<u8>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let action = Action::Read { key: copy_bytes(key), is_below, is_barrier };
        self.route_operation(Operation::new(action, Origin::Reader(sender), 0));
        async {
            match receiver.await {
                Ok(block) => block,
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// Completes the delegated operations whose answers have arrived, and retries the declined ones.
    pub(crate) fn receive_answers(self: &Rc<Self>) {
        let mut retries = self.retries.borrow_mut();
        self.delegator.receive_answers(&mut retries);
        retries.drain(..).for_each(|operation| self.retry_operation(operation));
    }

    /// Forgets the requests that have timed out. It must follow at once when one has.
    pub(crate) fn drop_timed_out_writes(&self) {
        self.delegator.withdraw_timed_out();
        self.combiner.prune_queues();
    }

    /// Reads no further request, and waits until those that were read have been routed.
    pub(crate) async fn stop_serving(&self) {
        self.is_stopped.set(true);
        self.polled.wait_until(|| !self.is_polling.get()).await;
    }

    /// Runs the cycle of a holder: it reads the requests in its mailbox, and starts their commits.
    async fn serve_requests(self: Rc<Self>) {
        loop {
            self.inbox.wait_for_next_poll(self.structure.admission.get_commit_cycle()).await;
            if self.is_stopped.get() {
                return;
            }
            self.is_polling.set(true);
            self.receive_requests().await;
            for operation in self.combiner.committer.parked.take_released() {
                self.route_operation(operation);
            }
            self.combiner.start_cycle();
            self.is_polling.set(false);
            self.polled.notify_all();
        }
    }

    /// Revisits the operations that wait for a leaf or for a stalled holder.
    async fn revisit_waiting_operations(self: Rc<Self>) {
        loop {
            self.session.sleep_coarsely(REVISIT_INTERVAL).await;
            self.combiner.prune_queues();
            self.delegator.take_withheld().into_iter().for_each(|it| self.retry_operation(it));
        }
    }

    async fn receive_requests(self: &Rc<Self>) {
        let (byte_count, operation_count) = (Cell::new(0), Cell::new(0));
        let handle = |request| match request {
            RemoteRequest::Operation(operation) => {
                operation_count.update(|count| count + 1);
                self.route_operation(operation);
            }
            RemoteRequest::Release(pointer) => self.locks.request_release(pointer),
        };
        let consume = |slot, lease, bytes: &[u8]| {
            byte_count.update(|count| count + bytes.len() as u64);
            self.responder.decode_requests((slot, lease, bytes), handle)
        };
        let mut frame_count = 1;
        // A few missed chunks do not delay the others. The next poll reads them.
        if self.inbox.poll_doorbells(consume).await > byte_count.get() / 4 {
            self.inbox.read_announced(consume).await;
            frame_count += 1;
        }
        self.update_statistics(|it| it.delegated_frames += frame_count * operation_count.get());
    }

    #[inline]
    fn route_operation(self: &Rc<Self>, operation: Operation) {
        let Some(operation) = self.route_to_known_holder(operation) else { return };
        let route = self.worker.cache.borrow().find_unmarked_route(0, operation.action.get_probe());
        match route {
            Some(route) => self.route_to_pointer(route.child.pointer, operation),
            None => self.reroute_operations(vec![operation], None),
        }
    }

    /// Returns the operation if this worker should lock its leaf, which it does not hold.
    #[inline]
    fn route_to_known_holder(self: &Rc<Self>, operation: Operation) -> Option<Operation> {
        let probe = operation.action.get_probe();
        if let Some(state) = self.locks.find_held_leaf(probe) {
            self.route_to_leaf(&state, operation);
            return None;
        }
        let may_follow_hint = !operation.is_direct && operation.retry_count < MAX_RETRY_COUNT;
        let destination = may_follow_hint.then(|| self.delegator.find_holder(probe)).flatten();
        let redirect = match (operation.get_remote(), destination) {
            (None, Some(destination)) => {
                self.delegator.send_operation(destination, operation);
                return None;
            }
            (None, None) => return Some(operation),
            (Some(remote), _)
                if remote.is_redirected
                    && self.may_hold_leaves()
                    && !self.delegator.is_handed_off(probe) =>
            {
                return Some(operation);
            }
            // A declined operation could find the leaf locked by the next block write each time.
            (Some(_), None) if let Some((state, span)) = self.find_block_write(probe) => {
                if self.is_slow.get() {
                    self.delegator.add_contended_range(span);
                }
                self.route_to_leaf(&state, operation);
                return None;
            }
            // A holder that took further locks for its senders would collect every range.
            (Some(_), _) => (self.delegator.find_successor(probe))
                .or_else(|| self.locks.find_next_held_key(probe).map(Redirect::LockBelow))
                .unwrap_or(Redirect::Lock),
        };
        self.responder.decline_operation(operation, redirect);
        None
    }

    /// Returns the state and the cached range of the leaf of `probe`, if a block write may be using it.
    #[cold]
    fn find_block_write(&self, probe: Probe<'_>) -> Option<(Rc<NodeLockState>, Span)> {
        let route = self.worker.cache.borrow().find_unmarked_route(0, probe)?;
        let state = self.locks.find_unqueued_state(route.child.pointer)?;
        (!self.delegator.is_handed_off(probe))
            .then_some((state, Span { low: route.low, high: route.high }))
    }

    fn route_to_pointer(self: &Rc<Self>, pointer: Pointer, operation: Operation) {
        if !self.block_writer.start_rerouted(&operation, pointer) {
            self.route_to_leaf(&self.locks.get_state(pointer), operation);
        }
    }

    #[inline]
    fn route_to_leaf(self: &Rc<Self>, state: &Rc<NodeLockState>, operation: Operation) {
        // The sender of a write waits for an unwritable shard itself, and so knows the outcome.
        if operation.is_remote()
            && (!self.may_hold_leaves()
                || state.is_yielding(self.fabric.get_time())
                || (operation.is_write() && !self.session.is_writable(state.pointer.node)))
        {
            self.responder.decline_operation(operation, Redirect::Lock);
            return self.locks.release_if_unused(state);
        }
        self.combiner.enqueue_operation(state, operation);
    }

    /// Routes an operation again that its holder has certainly not applied.
    fn retry_operation(self: &Rc<Self>, mut operation: Operation) {
        if operation.set_may_apply(self, false) {
            self.fabric.count_event("operation_retried");
            operation.is_direct |= operation.retry_count >= DIRECT_RETRY_COUNT;
            // The cached leaf may have been freed, and its lock then leads to a worker that declines every time.
            if operation.retry_count > UNCACHED_RETRY_COUNT
                && operation.retry_count.is_power_of_two()
            {
                operation.linked_leaf = None;
                self.spawn_rerouting(Vec::from_iter(self.route_to_known_holder(operation)), None);
            } else if let Some(pointer) = operation.linked_leaf.take() {
                self.route_to_linked_leaf(pointer, operation);
            } else {
                self.route_operation(operation);
            }
        }
    }

    /// Routes `operation` to a leaf that the parent did not name. Its retries start there too.
    fn route_to_linked_leaf(self: &Rc<Self>, pointer: Pointer, operation: Operation) {
        let operation = Operation { linked_leaf: Some(pointer), ..operation };
        if let Some(operation) = self.route_to_known_holder(operation) {
            self.route_to_pointer(pointer, operation);
        }
    }

    async fn retry_after_failed_holders(self: Rc<Self>) {
        loop {
            let operations = self.delegator.wait_for_failed_holder().await;
            operations.into_iter().for_each(|operation| self.retry_operation(operation));
        }
    }

    async fn retry_refused_writes(self: Rc<Self>) {
        loop {
            for id in self.wait_for_refused_writes().await {
                self.spawner.spawn(self.clone().retry_refused_write(id));
            }
        }
    }

    async fn retry_refused_write(self: Rc<Self>, id: RequestId) {
        let Some(refusal_count) = self.worker.pending.count_refusal(id) else { return };
        match self.structure.wait_for_returned_nodes(id, refusal_count).await {
            true => self.route_request(id),
            false => Origin::Request(id).complete_locally(&self, OperationResult::NoWritableNode),
        }
    }

    async fn reroute_misrouted(self: Rc<Self>) {
        loop {
            let (operations, link) = self.combiner.wait_for_misrouted().await;
            self.reroute_operations(operations, link);
        }
    }

    /// Finds the leaves of operations that the cache did not route, or routed wrongly.
    fn reroute_operations(self: &Rc<Self>, operations: Vec<Operation>, link: Option<LeftLink>) {
        let mut unrouted = Vec::new();
        for mut operation in operations {
            operation.retry_count = operation.retry_count.saturating_add(1);
            operation.linked_leaf = None;
            if operation.is_remote() && operation.retry_count >= MAX_RETRY_COUNT {
                self.responder.decline_operation(operation, Redirect::Lock);
            } else if operation.set_may_apply(self, false) {
                unrouted.extend(self.route_to_known_holder(operation));
            }
        }
        self.spawn_rerouting(unrouted, link);
    }

    fn spawn_rerouting(self: &Rc<Self>, unrouted: Vec<Operation>, link: Option<LeftLink>) {
        if !unrouted.is_empty() {
            self.spawner.spawn(
                Purpose::Misdirected.instrument(self.clone().route_by_parent(unrouted, link)),
            );
        }
    }

    async fn route_by_parent(self: Rc<Self>, operations: Vec<Operation>, link: Option<LeftLink>) {
        self.fabric.count_event("write_rerouted");
        let mut chained = Vec::new();
        for (index, operation) in operations.into_iter().enumerate() {
            // A revised forecast can name a leaf left of the key. Its link would lead ever further away.
            let probe = operation.action.get_probe();
            let link = link.as_ref().filter(|(low, _)| probe.is_before(low));
            let pointer = match link {
                Some((_, left)) if !should_read_parent(operation.retry_count) => left.pointer,
                _ => {
                    let route = self.read_route(&operation, index == 0, link.is_some()).await;
                    match link {
                        Some((low, left)) if route.high.is_empty() || route.high > *low => {
                            left.pointer
                        }
                        _ => route.child.pointer,
                    }
                }
            };
            if operation.retry_count > 1 && link.is_some_and(|(_, left)| left.pointer == pointer) {
                chained.push(operation);
            } else if let Some(operation) = self.route_to_known_holder(operation) {
                self.route_to_pointer(pointer, operation);
            }
        }
        if let Some(link) = link.filter(|_| !chained.is_empty()) {
            self.route_by_links(chained, link).await;
        }
    }

    /// Follows `link` and those after it by their headers. An attempt on each lock would take longer, and
    /// keep the leaves from the repair that inserts their downlinks.
    async fn route_by_links(self: &Rc<Self>, mut operations: Vec<Operation>, mut link: LeftLink) {
        for _ in 0..LINK_READS_PER_RETRY {
            let mut links = self.structure.routes.read_left_links(link.1.pointer).await;
            for operation in std::mem::take(&mut operations) {
                let probe = operation.action.get_probe();
                match links.iter().take_while(|(low, _)| probe.is_before(low)).count() {
                    0 => self.route_to_linked_leaf(link.1.pointer, operation),
                    count if count == links.len() => operations.push(operation),
                    count => self.route_to_linked_leaf(links[count - 1].1.pointer, operation),
                }
            }
            let Some(last) = links.pop().filter(|_| !operations.is_empty()) else { return };
            self.fabric.count_event("write_stepped_left");
            link = last;
        }
        self.reroute_operations(operations, Some(link));
    }

    /// Returns the route of `operation`. Only the first operation of a batch bypasses the cache.
    async fn read_route(&self, operation: &Operation, is_first: bool, has_link: bool) -> Route {
        let (routes, probe) = (&self.structure.routes, operation.action.get_probe());
        if !is_first {
            routes.find_route(probe, &mut 0).await
        } else if operation.retry_count < UNCACHED_RETRY_COUNT || has_link {
            routes.refresh_route(probe, &mut 0).await
        } else {
            routes.descend(0, probe, false, &mut 0).await.expect("the root is not a leaf")
        }
    }
}

/// Returns whether an operation that has a left link also reads the parent. A full pool can leave a
/// long chain of leaves without downlinks, and an uncached parent costs a descent, so the reads back
/// off exponentially until `retry_count` saturates.
fn should_read_parent(retry_count: u8) -> bool {
    retry_count <= UNCACHED_RETRY_COUNT || retry_count.is_power_of_two() || retry_count == u8::MAX
}
