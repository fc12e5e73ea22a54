//! A single-key operation on its way to the leaf that covers it.

use std::cell::Cell;
use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, LeaseId, Timestamp};
use farleaf_pool::layout::Pointer;
use futures::channel::oneshot;
use smallvec::SmallVec;

use crate::action::{Action, ActionHeader};
use crate::context::Context;
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Error, Response, Span, WriteRef};
use crate::write_order::{WriteOrder, get_bucket};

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
    /// It has reported a backlog, and is not slow.
    pub(crate) has_backlog: Cell<bool>,
    /// Its requests were pending after this tick, except for the withdrawn ones.
    pub(crate) echo: Cell<u64>,
    /// It has withdrawn the requests before this sequence number.
    pub(crate) first_sequence: Cell<u64>,
    /// The sequence number of the latest answer, and the tick that was sent last.
    pub(crate) last_answered: Cell<u64>,
    pub(crate) last_tick: Cell<u64>,
    /// The tick whose echo was last requested.
    pub(crate) requested_tick: Cell<u64>,
}

/// The requests of another worker that one poll has received.
pub(crate) struct RemoteOrigin {
    pub(crate) sender: Rc<Sender>,
    /// The sequence number of the first of them.
    pub(crate) first_sequence: u64,
    pub(crate) received_at: Timestamp,
}

/// Who waits for the result.
pub(crate) enum Origin {
    Request(RequestId),
    Reader(oneshot::Sender<Vec<u8>>),
    ValueReader(oneshot::Sender<Option<Bytes>>),
    Remote(RemoteOrigin),
}

/// Operations that have arrived together. An operation of this worker has an arrival of its own.
pub(crate) struct Arrival {
    messages: Vec<u8>,
    states: OperationStates,
    origin: Origin,
    /// The stamp of [`WriteOrder`] at that time.
    stamp: u64,
    linked_leaf: Cell<Option<Pointer>>,
}

pub(crate) type OperationStates = SmallVec<[OperationState; 1]>;

pub(crate) struct OperationState {
    pub(crate) header: ActionHeader,
    /// The index of the stamp of its key in [`WriteOrder`].
    pub(crate) bucket: u16,
    /// How often the operation has been routed to the wrong leaf or declined.
    pub(crate) retry_count: Cell<u8>,
    /// The operation is not delegated: its worker takes the lock itself.
    pub(crate) is_direct: Cell<bool>,
    /// A failed holder may have written it to a backup. Whoever takes the lock next discards that,
    /// but the loss of the primary would publish it. So it can no longer fail as "not applied".
    pub(crate) is_suspect: Cell<bool>,
    /// It has waited for its turn among the writes to its key.
    pub(crate) was_parked: Cell<bool>,
    /// The code of its result, from its evaluation until its answer.
    pub(crate) result_code: Cell<u32>,
}

/// The only reference to one operation of an [`Arrival`]. A holder moves each operation several times, and two
/// words stay in registers.
pub(crate) struct Operation {
    arrival: Rc<Arrival>,
    index: usize,
}

impl Deref for Operation {
    type Target = OperationState;

    #[inline(always)]
    fn deref(&self) -> &OperationState {
        &self.arrival.states[self.index]
    }
}

impl OperationState {
    /// Creates the state of `action`, which has been decoded from the message at `offset` of `messages`.
    #[inline(always)]
    pub(crate) fn new(action: Action<'_>, messages: &[u8], offset: usize) -> Self {
        let (header, bucket) =
            (ActionHeader::new(action, messages, offset), get_bucket(action.get_key()));
        let (retry_count, is_direct, is_suspect, was_parked, result_code) = Default::default();
        Self { header, bucket, retry_count, is_direct, is_suspect, was_parked, result_code }
    }
}

impl Arrival {
    /// Creates the operations with `states`, whose headers refer to `messages`.
    #[inline]
    pub(crate) fn create_operations(
        (messages, states): (Vec<u8>, OperationStates),
        origin: Origin,
        stamp: u64,
    ) -> impl Iterator<Item = Operation> {
        let arrival =
            Rc::new(Self { messages, states, origin, stamp, linked_leaf: Cell::default() });
        let count = arrival.states.len();
        std::iter::repeat_n(arrival, count)
            .enumerate()
            .map(|(index, arrival)| Operation { arrival, index })
    }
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

impl Operation {
    /// Creates an operation of this worker.
    #[inline]
    pub(crate) fn new(action: Action<'_>, origin: Origin, stamp: u64) -> Self {
        let mut messages = Vec::with_capacity(action.estimate_length());
        action.encode(&mut messages, false);
        let action =
            Action::decode(messages[0], &mut &messages[1..]).expect("the message is whole");
        let states = [OperationState::new(action, &messages, 0)].into();
        Arrival::create_operations((messages, states), origin, stamp)
            .next()
            .expect("there is one state")
    }

    /// Returns the operation of a write, with the current stamp of `order`, unless it has timed out.
    #[inline]
    pub(crate) fn for_request(
        context: &Context,
        id: RequestId,
        order: &WriteOrder,
    ) -> Option<Self> {
        let write = context.worker.pending.get_write(id)?;
        Some(Self::new(Action::Write(write.to_ref()), Origin::Request(id), order.get_stamp()))
    }

    /// Counts a retry, which is also a metric by its `cause`.
    pub(crate) fn count_retry(&self, fabric: &Fabric, cause: RetryCause) {
        self.retry_count.update(|count| count.saturating_add(1));
        match cause {
            RetryCause::StaleRoute => fabric.count_event("operation_misrouted"),
            RetryCause::Declined => fabric.count_event("operation_declined"),
            RetryCause::HolderFailed => fabric.count_event("holder_failed_before_reading"),
        }
    }

    #[inline(always)]
    pub(crate) fn get_key(&self) -> &[u8] {
        self.header.get_key(&self.arrival.messages)
    }

    #[inline(always)]
    pub(crate) fn get_probe(&self) -> Probe<'_> {
        Probe { key: self.get_key(), is_below: self.header.is_below() }
    }

    #[inline(always)]
    pub(crate) fn get_action(&self) -> Action<'_> {
        self.header.get_action(&self.arrival.messages)
    }

    pub(crate) fn get_write(&self) -> Option<WriteRef<'_>> {
        if let Action::Write(write) = self.get_action() { Some(write) } else { None }
    }

    #[inline]
    pub(crate) fn is_write(&self) -> bool {
        self.header.is_write()
    }

    #[inline]
    pub(crate) fn get_origin(&self) -> &Origin {
        &self.arrival.origin
    }

    /// Returns the leaf that left links have led an operation of this worker to.
    pub(crate) fn get_linked_leaf(&self) -> &Cell<Option<Pointer>> {
        &self.arrival.linked_leaf
    }

    /// Returns the stamp of [`WriteOrder`] at its arrival.
    #[inline]
    pub(crate) fn get_stamp(&self) -> u64 {
        self.arrival.stamp
    }

    #[inline]
    pub(crate) fn get_remote(&self) -> Option<&RemoteOrigin> {
        if let Origin::Remote(remote) = self.get_origin() { Some(remote) } else { None }
    }

    /// Returns the sequence number of a remote operation, whose origin is `remote`.
    #[inline]
    pub(crate) fn get_sequence(&self, remote: &RemoteOrigin) -> u64 {
        remote.first_sequence + self.index as u64
    }

    /// Returns whether this worker locks the leaf of a remote operation if it must: another holder has named
    /// it as its successor, or the sender is slow.
    pub(crate) fn is_redirected(&self) -> bool {
        self.header.is_redirected() || self.get_slow_delay().is_some()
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
        match *self.get_origin() {
            Origin::Request(id) => {
                context.worker.pending.set_may_have_applied(id, may_apply || self.is_suspect.get())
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
        if let Origin::Request(id) = *self.get_origin() {
            context.worker.pending.set_transferring(id, is_transferring && !self.is_suspect.get());
        }
    }

    /// Passes `result` to the caller of an operation of this worker, unless it calls for a retry.
    #[inline]
    pub(crate) fn complete_locally(self, context: &Context, result: OperationResult) {
        match *self.get_origin() {
            Origin::Request(id) => complete_request(context, id, result),
            _ => self.complete_read(result),
        }
    }

    #[cold]
    fn complete_read(self, result: OperationResult) {
        let arrival = Rc::into_inner(self.arrival).expect("a local operation has its own arrival");
        match (arrival.origin, result) {
            (Origin::Reader(reader), OperationResult::Block(block)) => _ = reader.send(block),
            (Origin::ValueReader(reader), OperationResult::Written { previous, .. }) => {
                _ = reader.send(previous)
            }
            // The reader goes on by itself.
            (Origin::ValueReader(_), OperationResult::Rejected(Rejection::Blocked)) => {}
            (_, result) => debug_assert!(false, "{result:?} does not complete this operation"),
        }
    }
}

/// Passes `result` to the caller of the write `id`, unless it calls for a retry.
#[inline]
pub(crate) fn complete_request(context: &Context, id: RequestId, result: OperationResult) {
    match result.into_response() {
        Ok(response) => context.worker.pending.complete(id, response, None),
        Err(result) => handle_refusal(context, id, result),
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
