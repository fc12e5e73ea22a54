//! New routes for the operations that were declined or refused, or sent to a wrong leaf or a failed holder.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Purpose};
use farleaf_pool::layout::Pointer;
use farleaf_pool::{get_lock_holder, wait_for_reply};
use futures::future::join_all;

use super::router::{MAX_RETRY_COUNT, Writer};
use crate::format::node::Route;
use crate::key::Probe;
use crate::operation::{Operation, OperationResult, Redirect, RetryCause, complete_request};
use crate::pending::RequestId;
use crate::request::Bytes;
use crate::routes::LeftLink;

/// After this many retries an operation stops trusting the cache.
const UNCACHED_RETRY_COUNT: u8 = 3;
/// After this many retries an operation is not delegated. It then takes the leaf from its holder,
/// which makes the operations of all other workers retry too.
const DIRECT_RETRY_COUNT: u8 = 48;
/// This many reads of left links count as one retry.
const LINK_READS_PER_RETRY: usize = 4;
const REVISIT_INTERVAL: Duration = Duration::from_millis(100);

impl Writer {
    /// Routes an operation again that its holder has certainly not applied.
    pub(super) fn retry_operation(self: &Rc<Self>, operation: Operation) {
        if operation.set_may_apply(self, false) {
            self.fabric.count_event("operation_retried");
            operation
                .is_direct
                .update(|it| it || operation.retry_count.get() >= DIRECT_RETRY_COUNT);
            // The cached leaf may have been freed, and its lock then leads to a worker that declines every time.
            if operation.retry_count.get() > UNCACHED_RETRY_COUNT
                && operation.retry_count.get().is_power_of_two()
            {
                operation.get_linked_leaf().take();
                self.spawn_rerouting(Vec::from_iter(self.route_to_known_holder(operation)), None);
            } else if let Some(pointer) = operation.get_linked_leaf().take() {
                self.route_to_linked_leaf(pointer, operation);
            } else {
                self.route_operation(operation);
            }
        }
    }

    /// Routes `operation` to a leaf that the parent did not name. Its retries start there too.
    fn route_to_linked_leaf(self: &Rc<Self>, pointer: Pointer, operation: Operation) {
        operation.get_linked_leaf().set(Some(pointer));
        if let Some(operation) = self.route_to_known_holder(operation) {
            self.route_to_pointer(pointer, operation);
        }
    }

    pub(super) async fn retry_after_failed_holders(self: Rc<Self>) {
        loop {
            let operations = self.delegator.wait_for_failed_holder().await;
            operations.into_iter().for_each(|operation| self.retry_operation(operation));
        }
    }

    pub(super) async fn retry_refused_writes(self: Rc<Self>) {
        loop {
            for id in self.refused_writes.take_items().await {
                self.spawner.spawn(self.clone().retry_refused_write(id));
            }
        }
    }

    async fn retry_refused_write(self: Rc<Self>, id: RequestId) {
        let Some(refusal_count) = self.worker.pending.count_refusal(id) else { return };
        match self.structure.wait_for_returned_nodes(id, refusal_count).await {
            true => self.route_request(id),
            false => complete_request(&self, id, OperationResult::NoWritableNode),
        }
    }

    /// Revisits the operations that wait for a leaf or for a stalled holder.
    pub(super) async fn revisit_waiting_operations(self: Rc<Self>) {
        loop {
            self.session.sleep_coarsely(REVISIT_INTERVAL).await;
            self.combiner.queues.prune_queues();
            let hints = self.delegator.list_stalled_hints();
            self.spawner.spawn(Purpose::Lock.instrument(self.clone().check_hints(hints)));
        }
    }

    /// Forgets those of `hints` whose last leaf is not locked by their holder. A stalled holder that is slow or has a
    /// broken route may have unlocked its leaves long before its answers arrive. The writes of one that has ended
    /// leave together with those that it has not consumed, which are older.
    async fn check_hints(self: Rc<Self>, hints: Vec<(Bytes, LeaseId)>) {
        let checks = hints.into_iter().map(async |(high, holder)| {
            let route = self.structure.routes.find_route(Probe::below(&high), &mut 0).await;
            let word = wait_for_reply(self.session.read_lock_word(route.child.pointer.node)).await;
            let is_held = get_lock_holder(word.get_word(0)) == Some(holder);
            (self.session.directory.check_live(holder).await && !is_held).then_some((high, holder))
        });
        self.delegator.forget_hints(join_all(checks).await.into_iter().flatten());
    }

    pub(super) async fn reroute_misrouted(self: Rc<Self>) {
        loop {
            let (operations, link) = self.combiner.queues.wait_for_misrouted().await;
            self.reroute_operations(operations, link);
        }
    }

    /// Finds the leaves of operations that the cache did not route, or routed wrongly.
    pub(super) fn reroute_operations(
        self: &Rc<Self>,
        operations: Vec<Operation>,
        link: Option<LeftLink>,
    ) {
        let mut unrouted = Vec::new();
        for operation in operations {
            operation.count_retry(&self.fabric, RetryCause::StaleRoute);
            operation.get_linked_leaf().take();
            if operation.is_remote() && operation.retry_count.get() >= MAX_RETRY_COUNT {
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
            let probe = operation.get_probe();
            let link = link.as_ref().filter(|(low, _)| probe.is_before(low));
            let pointer = match link {
                Some((_, left)) if !should_read_parent(operation.retry_count.get()) => left.pointer,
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
            if operation.retry_count.get() > 1
                && link.is_some_and(|(_, left)| left.pointer == pointer)
            {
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
                let probe = operation.get_probe();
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
        let (routes, probe) = (&self.structure.routes, operation.get_probe());
        if !is_first {
            routes.find_route(probe, &mut 0).await
        } else if operation.retry_count.get() < UNCACHED_RETRY_COUNT || has_link {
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
