//! The cycle of a holder: it reads the requests in its mailbox, routes them, and starts their commits.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use super::router::Writer;
use super::sorting::sort_operations;
use crate::delegation::RemoteRequest;
use crate::locks::NodeLockState;
use crate::operation::Operation;

/// The cycle is shorter than a pace if the senders would otherwise have more requests in it. They skip their own pace
/// then, and the frames of a cycle cost little beside so many.
const MAX_REQUESTS_PER_CYCLE: u32 = 192;
/// The operations of a leaf that probably has this many of one poll are routed without a sort.
const MIN_UNSORTED_COUNT: usize = 64;
/// That is the case if it has this many of some evenly spaced samples.
const SAMPLE_COUNTS: [usize; 2] = [5, 8];

impl Writer {
    /// Reads no further request, and waits until those that were read have been routed.
    pub(crate) async fn stop_serving(&self) {
        self.is_stopped.set(true);
        self.polled.wait_until(|| !self.is_polling.get()).await;
    }

    pub(super) async fn serve_requests(self: Rc<Self>) {
        let (mut max_cycle, mut polled_at) = (Duration::MAX, self.fabric.get_time());
        loop {
            let cycle = self.structure.admission.get_commit_cycle().min(max_cycle);
            self.inbox.wait_for_next_poll(cycle).await;
            if self.is_stopped.get() {
                return;
            }
            self.is_polling.set(true);
            let now = self.fabric.get_time();
            let interval = now - std::mem::replace(&mut polled_at, now);
            let count = self.receive_requests().await as u32;
            max_cycle =
                (interval * MAX_REQUESTS_PER_CYCLE).checked_div(count).unwrap_or(Duration::MAX);
            for operation in self.combiner.committer.parked.take_released() {
                self.route_operation(operation);
            }
            self.combiner.start_cycle();
            self.is_polling.set(false);
            self.polled.notify_all();
        }
    }

    /// Returns the mean number of operations that a sender has sent.
    async fn receive_requests(self: &Rc<Self>) -> u64 {
        let (arrivals, releases) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
        let handle = |request: RemoteRequest<'_>| match request {
            RemoteRequest::Release(pointer) => releases.borrow_mut().push(pointer),
            RemoteRequest::RangeQuery(sender, key) => self.answer_range_query(sender, key),
        };
        let (byte_count, sender_count) = (Cell::new(0), Cell::new(0));
        let consume = |slot, lease, bytes: &[u8]| {
            sender_count.update(|count| count + 1);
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
        operation_count / sender_count.get().max(1)
    }

    /// Routes the `operations` of all senders in the order of their keys, with one search for each held leaf.
    fn route_arrivals(self: &Rc<Self>, mut operations: Vec<Operation>) {
        if let Some(state) = self.find_busiest_leaf(&operations) {
            let others = operations.extract_if(.., |it| !state.covers(it.get_probe())).collect();
            self.combiner.enqueue_operations(&state, std::mem::replace(&mut operations, others));
        }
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

    /// Returns the held leaf that covers most of `operations`, if they are many. Its commit sorts them anyway.
    fn find_busiest_leaf(&self, operations: &[Operation]) -> Option<Rc<NodeLockState>> {
        (operations.len() >= MIN_UNSORTED_COUNT).then_some(())?;
        let [min_count, sample_count] = SAMPLE_COUNTS;
        let samples = (0..sample_count)
            .map(|index| operations[(index + 1) * operations.len() / sample_count - 1].get_probe());
        let mut leaves = samples.clone().take(2).filter_map(|it| self.locks.find_held_leaf(it));
        leaves.find(|state| {
            samples.clone().filter(|&probe| state.covers(probe)).count() >= min_count
                && self.accepts_remote_writes(state)
        })
    }
}
