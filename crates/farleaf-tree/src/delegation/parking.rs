//! The writes that wait for an echo, as [`write_order`](crate::write_order) requires.
//!
//! Later writes to the same key wait behind them, and so do all writes to the bucket of a key that is present. Each of those
//! would otherwise need another echo. An insert does not depend on the stamp of its bucket, so it blocks no other key
//! (journal/largest-range.md).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use farleaf_fabric::Timestamp;
use rustc_hash::FxHashMap;

use super::Responder;
use super::superseding::SlowPuts;
use crate::delay::MAX_HOLDER_DELAY;
use crate::operation::{Operation, Redirect};
use crate::write_order::WriteOrder;

/// A slow sender finishes its current poll, reads the tick with the next one, and writes the echo.
const ECHO_ROUND_TRIPS: u32 = 3;

struct ParkedWrite {
    operation: Operation,
    /// A remote write waits for an echo that is later than this.
    stamp: u64,
    parked_at: Timestamp,
    /// Whether its key had a value.
    is_present: bool,
}

pub(crate) struct ParkedWrites {
    responder: Rc<Responder>,
    order: Rc<WriteOrder>,
    /// By the bucket of the key.
    queues: RefCell<FxHashMap<usize, VecDeque<ParkedWrite>>>,
    pub(crate) slow_puts: SlowPuts,
}

impl ParkedWrites {
    pub(crate) fn new(responder: Rc<Responder>, order: Rc<WriteOrder>) -> Self {
        Self { responder, order, queues: RefCell::default(), slow_puts: SlowPuts::default() }
    }

    /// Returns whether a write to `key`, which is in `bucket`, must wait behind a parked one.
    #[inline]
    pub(crate) fn is_blocked(&self, bucket: usize, key: &[u8]) -> bool {
        let queues = self.queues.borrow();
        let is_blocking = |it: &ParkedWrite| it.is_present || it.operation.get_key() == key;
        !queues.is_empty() && queues.get(&bucket).is_some_and(|it| it.iter().any(is_blocking))
    }

    /// Parks `operation`. `stamp` must cover every write that has been applied or parked. `is_present` is whether its
    /// key has a value. If `may_be_superseded`, it is an overwrite of a key that others have written since its echo.
    pub(crate) fn park_write(
        &self,
        bucket: usize,
        operation: Operation,
        stamp: u64,
        is_present: bool,
        may_be_superseded: bool,
    ) {
        debug_assert!(operation.get_stamp() <= stamp && stamp <= self.order.get_stamp());
        self.responder.fabric.count_event("write_parked");
        operation.get_remote().inspect(|it| self.responder.request_echo(&it.sender, stamp));
        if may_be_superseded && operation.get_slow_delay().is_some() {
            return self.slow_puts.add_put(bucket, operation, stamp);
        }
        // The other writes to the key must not wait for a sender that is very slow, or slower than most. Its retry has the echo.
        let is_outlier =
            |delay| delay > MAX_HOLDER_DELAY || !self.responder.has_slow_majority.get();
        if operation.get_slow_delay().is_some_and(is_outlier) {
            return self.responder.decline_operation(operation, Redirect::Retry);
        }
        let parked_at = self.responder.fabric.get_time();
        let parked = ParkedWrite { operation, stamp, parked_at, is_present };
        self.queues.borrow_mut().entry(bucket).or_default().push_back(parked);
    }

    /// Removes the writes whose turn has come, and declines those whose echo is overdue.
    pub(crate) fn take_released(&self) -> Vec<Operation> {
        let (responder, mut released) = (&self.responder, Vec::new());
        let has_echo = |operation: &Operation, stamp| {
            operation.get_remote().is_none_or(|it| it.sender.echo.get() > stamp)
        };
        let can_leave = |operation: &Operation, stamp| {
            has_echo(operation, stamp)
                || !responder.may_hold_leaves()
                || responder.is_stale(operation)
        };
        // The echo follows the requests that its sender has queued, so it is not overdue while those arrive.
        let is_overdue = |parked: &ParkedWrite| {
            let received_at = parked.operation.get_remote().map(|it| it.sender.received_at.get());
            let echo_time =
                parked.operation.get_slow_delay().unwrap_or_default().min(MAX_HOLDER_DELAY)
                    * ECHO_ROUND_TRIPS;
            responder
                .session
                .is_overdue(parked.parked_at.max(received_at.unwrap_or_default()) + echo_time)
        };
        let mut release = |operation: Operation, stamp| {
            if has_echo(&operation, stamp) {
                operation.was_parked.set(true);
                released.push(operation);
            } else {
                responder.fabric.count_event("parked_write_declined");
                responder.decline_operation(operation, Redirect::Retry);
            }
        };
        self.queues.borrow_mut().retain(|_, queue| {
            while let Some(parked) =
                queue.pop_front_if(|it| can_leave(&it.operation, it.stamp) || is_overdue(it))
            {
                release(parked.operation, parked.stamp);
            }
            !queue.is_empty()
        });
        self.slow_puts
            .take_puts(can_leave)
            .into_iter()
            .for_each(|(put, stamp)| release(put, stamp));
        released
    }
}
