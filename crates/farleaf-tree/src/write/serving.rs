//! The cycle of a holder: it reads the requests in its mailbox, routes them, and starts their commits.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use super::router::Writer;
use super::sorting::sort_operations;
use crate::delegation::RemoteRequest;
use crate::operation::Operation;

impl Writer {
    /// Reads no further request, and waits until those that were read have been routed.
    pub(crate) async fn stop_serving(&self) {
        self.is_stopped.set(true);
        self.polled.wait_until(|| !self.is_polling.get()).await;
    }

    pub(super) async fn serve_requests(self: Rc<Self>) {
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

    async fn receive_requests(self: &Rc<Self>) {
        let (arrivals, releases) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
        let handle = |request: RemoteRequest<'_>| match request {
            RemoteRequest::Release(pointer) => releases.borrow_mut().push(pointer),
            RemoteRequest::RangeQuery(sender, key) => self.answer_range_query(sender, key),
        };
        let byte_count = Cell::new(0);
        let consume = |slot, lease, bytes: &[u8]| {
            byte_count.update(|count| count + bytes.len() as u64);
            self.responder.decode_requests((slot, lease, bytes), &mut arrivals.borrow_mut(), handle)
        };
        let route_requests = || {
            let count = arrivals.borrow().len() as u64;
            self.route_arrivals(arrivals.take());
            releases.take().into_iter().for_each(|pointer| self.locks.request_release(pointer));
            count
        };
        let unread_count = self.inbox.poll_doorbells(consume).await;
        let (mut operation_count, mut frame_count) = (route_requests(), 1);
        // A few missed chunks do not delay the others. The next poll reads them.
        if unread_count > byte_count.get() / 4 {
            self.inbox.read_announced(consume).await;
            (operation_count, frame_count) = (operation_count + route_requests(), 2);
        }
        self.update_statistics(|it| it.delegated_frames += frame_count * operation_count);
    }

    /// Routes the `operations` of all senders in the order of their keys, with one search for each held leaf.
    fn route_arrivals(self: &Rc<Self>, mut operations: Vec<Operation>) {
        sort_operations(&mut operations);
        let mut operations = operations.into_iter();
        while let Some(first) = operations.next() {
            // The order of the keys is not that of the probes below them.
            let probe = Some(first.get_probe()).filter(|probe| !probe.is_below);
            let leaf = probe.and_then(|probe| self.locks.find_held_leaf(probe));
            match leaf.filter(|state| self.accepts_remote_writes(state)) {
                Some(state) => {
                    let count = state.count_covered(operations.as_slice(), Operation::get_probe);
                    let run = std::iter::once(first).chain(operations.by_ref().take(count));
                    self.combiner.enqueue_operations(&state, run);
                }
                None => self.route_operation(first),
            }
        }
    }
}
