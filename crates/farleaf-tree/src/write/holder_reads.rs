//! Reads that take the route of a write, and so are answered under the lock of their leaf.

use std::rc::Rc;

use farleaf_fabric::SeededBug;
use futures::channel::oneshot;

use super::router::Writer;
use crate::action::Action;
use crate::delegation::Destination;
use crate::key::Probe;
use crate::operation::{Operation, Origin};
use crate::request::Bytes;

impl Writer {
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
        let (action, stamp) = (Action::ReadValue(key), self.structure.locks.order.get_stamp());
        let operation = Operation::new(action, Origin::ValueReader(sender), stamp);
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
        probe: Probe<'_>,
        is_barrier: bool,
    ) -> impl Future<Output = Vec<u8>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let action = Action::Read { probe, is_barrier };
        let stamp = self.structure.locks.order.get_stamp();
        self.route_operation(Operation::new(action, Origin::Reader(sender), stamp));
        async {
            match receiver.await {
                Ok(block) => block,
                Err(_) => std::future::pending().await,
            }
        }
    }
}
