//! A single-key operation on its way to the leaf that covers it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, LeaseId, Timestamp};
use farleaf_pool::layout::Pointer;
use futures::channel::oneshot;

use crate::context::Context;
use crate::key::{Probe, copy_bytes};
use crate::pending::RequestId;
use crate::request::{Bytes, Error, Response, Span, Write};
use crate::write_order::WriteOrder;

pub(crate) enum Action {
    Write(Write),
    /// Returns the block that covers a probe.
    Read {
        key: Bytes,
        is_below: bool,
        /// A write to the leaf that has returned before this read began must not follow it.
        is_barrier: bool,
    },
    /// Returns the value of this key as the `previous` of a write that was not applied. A block would have
    /// only the reference to a large value.
    ReadValue(Bytes),
}

/// What the operations of another worker need to know about it.
pub(crate) struct Sender {
    pub(crate) lease: LeaseId,
    /// Its slot on the home member of this worker.
    pub(crate) slot: u32,
    pub(crate) has_ended: Cell<bool>,
    /// When bytes of its requests last arrived.
    pub(crate) received_at: Cell<Timestamp>,
    /// Its delay, while that is much longer than that of this worker.
    pub(crate) slow_delay: Cell<Option<Duration>>,
    /// Its requests were pending after this tick, except for the withdrawn ones.
    pub(crate) echo: Cell<u64>,
    /// It has withdrawn the requests before this sequence number.
    pub(crate) first_sequence: Cell<u64>,
    /// The sequence number of the latest answer, and the tick that was sent last.
    pub(crate) last_answered: Cell<u64>,
    pub(crate) last_tick: Cell<u64>,
    /// The tick whose echo was last requested.
    pub(crate) requested_tick: Cell<u64>,
    /// The total lateness of its writes since the last tick.
    pub(crate) lateness_ms: Cell<u64>,
}

/// The request of another worker.
pub(crate) struct RemoteOrigin {
    pub(crate) sender: Rc<Sender>,
    pub(crate) sequence: u64,
    pub(crate) received_at: Timestamp,
    /// Another holder has named this worker as its successor, or the sender is slow. This worker then
    /// locks the leaf if it must.
    pub(crate) is_redirected: bool,
}

/// Who waits for the result.
pub(crate) enum Origin {
    Request(RequestId),
    Reader(oneshot::Sender<Vec<u8>>),
    ValueReader(oneshot::Sender<Option<Bytes>>),
    Remote(RemoteOrigin),
}

pub(crate) struct Operation {
    pub(crate) action: Action,
    pub(crate) origin: Origin,
    /// The stamp of [`WriteOrder`] at its arrival.
    pub(crate) stamp: u64,
    /// How often the operation has been routed to the wrong leaf or declined.
    pub(crate) retry_count: u8,
    /// The operation is not delegated: its worker takes the lock itself.
    pub(crate) is_direct: bool,
    /// A failed holder may have written it to a backup. Whoever takes the lock next discards that,
    /// but the loss of the primary would publish it. So it can no longer fail as "not applied".
    pub(crate) is_suspect: bool,
    /// It has waited for its turn among the writes to its key.
    pub(crate) was_parked: bool,
    /// The leaf that left links have led it to.
    pub(crate) linked_leaf: Option<Pointer>,
}

/// Why an operation needs another route.
#[derive(Clone, Copy)]
pub(crate) enum RetryCause {
    /// Its leaf was unknown, or does not cover it.
    StaleRoute,
    Declined,
    /// Its holder was fenced before it had consumed the request.
    HolderFailed,
}

/// The result of an operation at the holder of its leaf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum OperationResult {
    Written {
        applied: bool,
        existed: bool,
        previous: Option<Bytes>,
    },
    /// The result of an increment.
    Sum(i64),
    /// The current value does not permit the operation.
    Rejected(Rejection),
    Block(Vec<u8>),
    NoWritableNode,
    /// As `NoWritableNode`, but workers have claims on nodes that they are about to return.
    NodesClaimed,
    /// Not applied.
    Declined(Redirect),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rejection {
    /// The key has an envelope. The operation runs again once its batch is settled.
    Blocked,
    NotInteger,
    Overflow,
}

impl OperationResult {
    /// Returns the result for the caller of a write, or `self` if it is not final.
    #[inline]
    pub(crate) fn into_response(self) -> Result<Result<Response, Error>, Self> {
        match self {
            Self::Written { applied, existed, previous } => {
                Ok(Ok(Response::Written { applied, existed, previous }))
            }
            Self::Sum(sum) => Ok(Ok(Response::Counter(sum))),
            Self::Rejected(Rejection::NotInteger) => Ok(Err(Error::NotInteger)),
            Self::Rejected(Rejection::Overflow) => Ok(Err(Error::Overflow)),
            _ => Err(self),
        }
    }
}

/// Where the sender of a declined operation turns next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Redirect {
    /// To the lock.
    Lock,
    /// To the same holder.
    Retry,
    /// To the worker that has taken over this range, or is about to.
    Successor(Box<(LeaseId, Span)>),
    /// To the lock. The holder has no leaf from that of the operation up to this key.
    LockBelow(Bytes),
}

impl Action {
    #[inline]
    pub(crate) fn get_probe(&self) -> Probe<'_> {
        match self {
            Self::Write(write) => Probe::at(&write.key),
            Self::Read { key, is_below, .. } => Probe { key, is_below: *is_below },
            Self::ReadValue(key) => Probe::at(key),
        }
    }
}

impl Operation {
    #[inline]
    pub(crate) fn new(action: Action, origin: Origin, stamp: u64) -> Self {
        let (retry_count, is_direct, is_suspect, was_parked) = Default::default();
        Self {
            action,
            origin,
            stamp,
            retry_count,
            is_direct,
            is_suspect,
            was_parked,
            linked_leaf: None,
        }
    }

    /// Returns the operation of a write, with the current stamp of `order`, unless it has timed out.
    #[inline]
    pub(crate) fn for_request(
        context: &Context,
        id: RequestId,
        order: &WriteOrder,
    ) -> Option<Self> {
        let write = context.worker.pending.get_write(id)?;
        // The `clone` of a `SmallVec` copies byte by byte.
        let (key, value) = (copy_bytes(&write.key), write.value.as_deref().map(copy_bytes));
        let write = Write { key, value, condition: write.condition.clone(), ..*write };
        Some(Self::new(Action::Write(write), Origin::Request(id), order.get_stamp()))
    }

    /// Counts a retry, which is also a metric by its `cause`.
    pub(crate) fn count_retry(&mut self, fabric: &Fabric, cause: RetryCause) {
        self.retry_count = self.retry_count.saturating_add(1);
        match cause {
            RetryCause::StaleRoute => fabric.count_event("operation_misrouted"),
            RetryCause::Declined => fabric.count_event("operation_declined"),
            RetryCause::HolderFailed => fabric.count_event("holder_failed_before_reading"),
        }
    }

    #[inline]
    pub(crate) fn get_write(&self) -> Option<&Write> {
        if let Action::Write(write) = &self.action { Some(write) } else { None }
    }

    #[inline]
    pub(crate) fn is_write(&self) -> bool {
        self.get_write().is_some()
    }

    #[inline]
    pub(crate) fn get_remote(&self) -> Option<&RemoteOrigin> {
        if let Origin::Remote(remote) = &self.origin { Some(remote) } else { None }
    }

    #[inline]
    pub(crate) fn is_remote(&self) -> bool {
        self.get_remote().is_some()
    }

    /// Returns the delay of the sender, if the operation is from a slow worker.
    #[inline]
    pub(crate) fn get_slow_delay(&self) -> Option<Duration> {
        self.get_remote()?.sender.slow_delay.get()
    }

    /// Records whether the operation may take effect. Returns `false` if its caller has been told
    /// that it will not, or has stopped waiting for a read.
    #[inline]
    #[must_use]
    pub(crate) fn set_may_apply(&self, context: &Context, may_apply: bool) -> bool {
        match self.origin {
            Origin::Request(id) => {
                context.worker.pending.set_may_have_applied(id, may_apply || self.is_suspect)
            }
            Origin::Reader(ref reader) if reader.is_canceled() => {
                context.fabric.count_event("abandoned_read_dropped");
                false
            }
            Origin::ValueReader(ref reader) => !reader.is_canceled(),
            Origin::Reader(_) | Origin::Remote(_) => true,
        }
    }

    /// Records whether the commit of the operation waits for the transfer of large values.
    pub(crate) fn set_transferring(&self, context: &Context, is_transferring: bool) {
        if let Origin::Request(id) = self.origin {
            context.worker.pending.set_transferring(id, is_transferring && !self.is_suspect);
        }
    }
}

impl Origin {
    /// Passes `result` to the caller of an operation of this worker, unless it calls for a retry.
    #[inline]
    pub(crate) fn complete_locally(self, context: &Context, result: OperationResult) {
        match (self, result) {
            (Self::Request(id), result) => match result.into_response() {
                Ok(response) => context.worker.pending.complete(id, response, None),
                Err(result) => handle_refusal(context, id, result),
            },
            (Self::Reader(reader), OperationResult::Block(block)) => _ = reader.send(block),
            (Self::ValueReader(reader), OperationResult::Written { previous, .. }) => {
                _ = reader.send(previous)
            }
            // The reader goes on by itself.
            (Self::ValueReader(_), OperationResult::Rejected(Rejection::Blocked)) => {}
            (_, result) => debug_assert!(false, "{result:?} does not complete this operation"),
        }
    }
}

/// Fails the write `id`, or passes it to the layer that retries it.
#[cold]
fn handle_refusal(context: &Context, id: RequestId, result: OperationResult) {
    let pending = &context.worker.pending;
    let queue = match result {
        OperationResult::NodesClaimed => &context.refused_writes,
        OperationResult::Rejected(Rejection::Blocked) => &context.blocked_writes,
        _ => {
            debug_assert_eq!(result, OperationResult::NoWritableNode);
            let error = Error::from_unapplied(context.get_unwritable_cause());
            return pending.complete(id, Err(error), None);
        }
    };
    if pending.set_may_have_applied(id, false) {
        queue.add_item(id);
    }
}
