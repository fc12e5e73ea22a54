//! The writes that wait for an echo, as [`write_order`](crate::write_order) requires.
//!
//! Later writes to the same key wait behind them. Each of those would otherwise need another echo.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use farleaf_fabric::Timestamp;
use rustc_hash::FxHashMap;

use super::Responder;
use crate::operation::{Operation, Redirect};
use crate::write_order::WriteOrder;

struct ParkedWrite {
    operation: Operation,
    /// A remote write waits for an echo that is later than this.
    stamp: u64,
    parked_at: Timestamp,
}

pub(crate) struct ParkedWrites {
    responder: Rc<Responder>,
    order: Rc<WriteOrder>,
    /// By the bucket of the key.
    queues: RefCell<FxHashMap<usize, VecDeque<ParkedWrite>>>,
}

impl ParkedWrites {
    pub(crate) fn new(responder: Rc<Responder>, order: Rc<WriteOrder>) -> Self {
        Self { responder, order, queues: RefCell::default() }
    }

    /// Returns whether a write to a key of `bucket` is waiting.
    #[inline]
    pub(crate) fn is_blocked(&self, bucket: usize) -> bool {
        let queues = self.queues.borrow();
        !queues.is_empty() && queues.contains_key(&bucket)
    }

    /// Parks `operation`. `stamp` must cover every write that has been applied or parked.
    pub(crate) fn park_write(&self, bucket: usize, operation: Operation, stamp: u64) {
        debug_assert!(operation.stamp <= stamp && stamp <= self.order.get_stamp());
        self.responder.fabric.count_event("write_parked");
        operation.get_remote().inspect(|it| self.responder.request_echo(&it.sender, stamp));
        // The other writes to the key must not wait for a slow sender. Its retry has the echo.
        if operation.get_slow_delay().is_some() {
            return self.responder.decline_operation(operation, Redirect::Retry);
        }
        let parked = ParkedWrite { operation, stamp, parked_at: self.responder.fabric.get_time() };
        self.queues.borrow_mut().entry(bucket).or_default().push_back(parked);
    }

    /// Removes the writes whose turn has come, and declines those whose echo is overdue.
    pub(crate) fn take_released(&self) -> Vec<Operation> {
        let (responder, mut released) = (&self.responder, Vec::new());
        let has_echo = |parked: &ParkedWrite| {
            parked.operation.get_remote().is_none_or(|it| it.sender.echo.get() > parked.stamp)
        };
        // The echo follows the requests that its sender has queued, so it is not overdue while those arrive.
        let is_overdue = |parked: &ParkedWrite| {
            let received_at = parked.operation.get_remote().map(|it| it.sender.received_at.get());
            responder.session.is_overdue(parked.parked_at.max(received_at.unwrap_or_default()))
        };
        let can_leave = |parked: &mut ParkedWrite| {
            has_echo(parked)
                || is_overdue(parked)
                || !responder.may_hold_leaves()
                || responder.is_stale(&parked.operation)
        };
        self.queues.borrow_mut().retain(|_, queue| {
            while let Some(parked) = queue.pop_front_if(can_leave) {
                if has_echo(&parked) {
                    released.push(Operation { was_parked: true, ..parked.operation });
                } else {
                    responder.fabric.count_event("parked_write_declined");
                    responder.decline_operation(parked.operation, Redirect::Retry);
                }
            }
            !queue.is_empty()
        });
        released
    }
}
