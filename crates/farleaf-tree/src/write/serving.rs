//! The cycle of a holder: it reads the requests in its mailbox, routes them, and starts their commits.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use smallvec::SmallVec;

use super::router::Writer;
use crate::delegation::RemoteRequest;
use crate::operation::Operation;
use crate::range_map::PREFETCH_GROUP;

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
        let (byte_count, operation_count) = (Cell::new(0), Cell::new(0));
        let arrivals = RefCell::new(Vec::with_capacity(PREFETCH_GROUP));
        let handle = |request| {
            let mut arrivals = arrivals.borrow_mut();
            match request {
                RemoteRequest::Operation(operation) => {
                    operation_count.update(|count| count + 1);
                    arrivals.push(operation);
                    if arrivals.len() == PREFETCH_GROUP {
                        self.route_group(&mut arrivals);
                    }
                }
                RemoteRequest::Release(pointer) => {
                    self.route_group(&mut arrivals);
                    self.locks.request_release(pointer);
                }
                RemoteRequest::RangeQuery(sender, key) => self.answer_range_query(&sender, &key),
            }
        };
        let consume = |slot, lease, bytes: &[u8]| {
            byte_count.update(|count| count + bytes.len() as u64);
            self.responder.decode_requests((slot, lease, bytes), handle)
        };
        let mut frame_count = 1;
        // A few missed chunks do not delay the others. The next poll reads them.
        let unread_count = self.inbox.poll_doorbells(consume).await;
        self.route_group(&mut arrivals.borrow_mut());
        if unread_count > byte_count.get() / 4 {
            self.inbox.read_announced(consume).await;
            self.route_group(&mut arrivals.borrow_mut());
            frame_count += 1;
        }
        self.update_statistics(|it| it.delegated_frames += frame_count * operation_count.get());
    }

    /// Routes and removes up to [`PREFETCH_GROUP`] `operations`, whose cache misses overlap.
    fn route_group(self: &Rc<Self>, operations: &mut Vec<Operation>) {
        if operations.is_empty() {
            return;
        }
        let probes: SmallVec<[_; PREFETCH_GROUP]> =
            operations.iter().map(|it| it.action.get_probe()).collect();
        let candidates = self.locks.find_candidate_leaves(&probes);
        drop(probes);
        for (operation, state) in operations.drain(..).zip(&candidates) {
            match state.as_ref().filter(|state| state.starts_below(operation.action.get_probe())) {
                Some(state) => self.route_to_leaf(state, operation),
                None => self.route_operation(operation),
            }
        }
    }
}
