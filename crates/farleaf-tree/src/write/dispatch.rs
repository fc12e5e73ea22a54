//! Routing an operation to a leaf that this worker holds, to the holder of the leaf, or to a lock.

use std::rc::Rc;

use farleaf_fabric::Purpose;
use futures::channel::oneshot;

use super::held::{RunnerState, Slot};
use super::operation::{Action, Answer, Operation, Origin};
use crate::format::node::{Child, Route};
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::Bytes;
use crate::tree::Tree;

/// After this many detours an operation stops trusting the cache.
const UNCACHED_DETOUR_COUNT: u8 = 3;
/// After this many detours an operation is declined if it is remote, and otherwise ignores hints.
const MAX_DETOUR_COUNT: u8 = 12;
/// After this many detours an operation is not delegated. It then takes the leaf from its holder,
/// which sends the operations of all other workers on a detour too.
const DIRECT_DETOUR_COUNT: u8 = 48;

impl Tree {
    #[inline]
    pub(crate) fn start_write(self: &Rc<Self>, id: RequestId) {
        self.delegation.count_own_operation();
        if !self.delegate_request(id)
            && let Some(operation) = self.create_operation(id)
        {
            self.dispatch_operation(operation);
        }
    }

    /// Requests the block that covers `probe`, from the worker that holds its lock or under the lock.
    /// Dropping the future withdraws the request.
    pub(crate) fn read_from_holder(
        self: &Rc<Self>,
        probe: Probe<'_>,
    ) -> impl Future<Output = Vec<u8>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let action = Action::Read { key: Bytes::from_slice(probe.key), is_below: probe.is_below };
        self.dispatch_operation(Operation::new(action, Origin::Reader(sender)));
        async {
            match receiver.await {
                Ok(block) => block,
                Err(_) => std::future::pending().await,
            }
        }
    }

    #[inline]
    pub(super) fn dispatch_operation(self: &Rc<Self>, operation: Operation) {
        let Some(operation) = self.dispatch_to_known_holder(operation) else { return };
        let route = self.worker.cache.borrow().find_unmarked_route(0, operation.action.get_probe());
        match route {
            Some(route) => self.enqueue_operation(&self.get_slot(route.child.pointer), operation),
            None => self.reroute_operations(vec![operation], None),
        }
    }

    /// Returns the operation unless this worker holds its leaf or knows who does.
    #[inline]
    fn dispatch_to_known_holder(self: &Rc<Self>, mut operation: Operation) -> Option<Operation> {
        let Some(slot) = self.find_held_leaf(operation.action.get_probe()) else {
            return self.delegate_by_hint(operation);
        };
        if let Origin::Remote { was_held, .. } = &mut operation.origin {
            *was_held = true;
        }
        self.enqueue_operation(&slot, operation);
        None
    }

    /// Sends an operation on a leaf that this worker does not hold to where a hint says, or else
    /// returns it.
    #[inline]
    fn delegate_by_hint(self: &Rc<Self>, operation: Operation) -> Option<Operation> {
        let (now, probe) = (self.fabric.get_time(), operation.action.get_probe());
        let mut hints = self.delegation.hints.borrow_mut();
        let holder = match operation.origin {
            _ if operation.is_direct || operation.detour_count >= MAX_DETOUR_COUNT => None,
            Origin::Remote { sender, .. } => {
                hints.find_successor(probe, now).filter(|&it| it != sender)
            }
            _ => hints.find_holder(probe, now),
        };
        drop(hints);
        match holder {
            Some(successor) if operation.is_remote() => {
                return self.redirect_operation(successor, operation);
            }
            Some(holder) => self.delegate_operation(holder, operation),
            None => return Some(operation),
        }
        None
    }

    #[inline]
    fn enqueue_operation(self: &Rc<Self>, slot: &Rc<Slot>, mut operation: Operation) {
        // Rerouting a large batch through uncached parents can take seconds.
        if operation.detour_count > 0 && self.is_stale(&operation) {
            self.fabric.count_event("stale_detour_declined");
            return self.deliver_answer(operation, Answer::Declined { successor: None });
        }
        // The sender of a write waits for an unwritable shard itself, and so knows the outcome.
        if operation.is_remote()
            && (self.fabric.get_time() < slot.yield_until.get()
                || (operation.is_write() && !self.session.is_writable(slot.pointer.node)))
        {
            return self.deliver_answer(operation, Answer::Declined { successor: None });
        }
        if let Some(successor) = slot.get_successor() {
            let Some(kept) = self.redirect_operation(successor, operation) else { return };
            operation = kept;
        }
        if let Some(run) = &*slot.run.borrow() {
            run.operation_count.set(run.operation_count.get().saturating_add(1));
        }
        let is_remote = operation.is_remote();
        slot.queue.borrow_mut().push(operation);
        match slot.runner.get() {
            RunnerState::Idle => {
                if !self.try_defer_commit(slot) {
                    self.spawn_runner(slot.clone());
                }
            }
            RunnerState::Deferred { since, has_deadline: false } if is_remote => {
                self.add_commit_deadline(slot, since);
            }
            RunnerState::Deferred { .. } | RunnerState::Starting | RunnerState::Running => {}
        }
    }

    /// Drops the queued writes that have timed out. Otherwise the queue of a leaf that cannot be
    /// written would keep every key and value that was ever sent to it.
    pub(crate) fn drop_timed_out_writes(&self) {
        self.drop_timed_out_range_deletes();
        let is_timed_out = |operation: &mut Operation| match operation.origin {
            Origin::Request(id) => !self.worker.pending.is_pending(id),
            Origin::Reader(_) | Origin::Remote { .. } => false,
        };
        for slot in self.held.slots.borrow().values() {
            for _ in slot.queue.borrow_mut().extract_if(.., is_timed_out) {
                self.fabric.count_event("timed_out_write_dropped");
            }
        }
    }

    /// Dispatches an operation again that its holder has certainly not applied.
    pub(super) fn retry_operation(self: &Rc<Self>, mut operation: Operation) {
        if self.set_may_apply(&operation, false) {
            self.fabric.count_event("operation_retried");
            operation.detour_count = operation.detour_count.saturating_add(1);
            operation.is_direct |= operation.detour_count >= DIRECT_DETOUR_COUNT;
            self.dispatch_operation(operation);
        }
    }

    /// Finds the leaves of operations that the cache did not route, or routed wrongly. `link` is
    /// the low fence and the left sibling of the leaf that they were sent to.
    pub(super) fn reroute_operations(
        self: &Rc<Self>,
        operations: Vec<Operation>,
        link: Option<(Bytes, Child)>,
    ) {
        let mut unrouted = Vec::new();
        for mut operation in operations {
            operation.detour_count = operation.detour_count.saturating_add(1);
            if operation.is_remote() && operation.detour_count >= MAX_DETOUR_COUNT {
                self.deliver_answer(operation, Answer::Declined { successor: None });
            } else if self.set_may_apply(&operation, false) {
                unrouted.extend(self.dispatch_to_known_holder(operation));
            }
        }
        if !unrouted.is_empty() {
            self.spawner.spawn(
                Purpose::Misdirected.instrument(self.clone().route_by_parent(unrouted, link)),
            );
        }
    }

    async fn route_by_parent(
        self: Rc<Self>,
        operations: Vec<Operation>,
        link: Option<(Bytes, Child)>,
    ) {
        self.fabric.count_event("write_rerouted");
        for (index, operation) in operations.into_iter().enumerate() {
            let pointer = match &link {
                Some((_, left)) if !should_read_parent(operation.detour_count) => left.pointer,
                _ => {
                    let route = self.read_route(&operation, index == 0, link.is_some()).await;
                    match &link {
                        Some((low, left)) if route.high.is_empty() || route.high > *low => {
                            left.pointer
                        }
                        _ => route.child.pointer,
                    }
                }
            };
            if let Some(operation) = self.dispatch_to_known_holder(operation) {
                self.enqueue_operation(&self.get_slot(pointer), operation);
            }
        }
    }

    /// Returns the route of `operation`. Only the first operation of a batch bypasses the cache.
    async fn read_route(
        self: &Rc<Self>,
        operation: &Operation,
        is_first: bool,
        has_link: bool,
    ) -> Route {
        let (probe, mut round_trips) = (operation.action.get_probe(), 0);
        if !is_first {
            self.routes.find_route(probe, &mut round_trips).await
        } else if operation.detour_count < UNCACHED_DETOUR_COUNT || has_link {
            self.routes.refresh_route(probe, &mut round_trips).await
        } else {
            self.routes
                .descend(0, probe, false, &mut round_trips)
                .await
                .expect("the root is not a leaf")
        }
    }
}

/// Returns whether an operation that has a left link also reads the parent. A full pool can leave a
/// long chain of leaves unposted, and an uncached parent costs a descent, so the reads back off
/// exponentially until `detour_count` saturates.
fn should_read_parent(detour_count: u8) -> bool {
    detour_count <= UNCACHED_DETOUR_COUNT
        || detour_count.is_power_of_two()
        || detour_count == u8::MAX
}
