//! A single-key operation on its way to the leaf that covers it.

use std::cell::Cell;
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
use crate::range_map::PREFETCH_GROUP;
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
    /// The timeout of its requests in nanoseconds. Below format level 5 it is assumed to be that of this worker.
    pub(crate) timeout_ns: Cell<u64>,
    /// Its requests were pending after this tick, except for the withdrawn ones.
    pub(crate) echo: Cell<u64>,
    /// It has withdrawn the requests before this sequence number.
    pub(crate) first_sequence: Cell<u64>,
    /// The sequence number of the latest answer, and the tick that was sent last.
    pub(crate) last_answered: Cell<u64>,
    pub(crate) last_tick: Cell<u64>,
    /// The tick whose echo was last requested.
    pub(crate) requested_tick: Cell<u64>,
    /// The index of its latest entry among the answers of the batch that was evaluated last.
    pub(crate) answer_index: Cell<usize>,
}

/// The requests of another worker that one poll has received.
#[derive(Clone)]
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

/// Operations that have arrived together: those of another worker in one poll, or some writes of this one.
pub(crate) struct Arrival {
    messages: Vec<u8>,
    /// That of the first local operation, or of all remote ones.
    source: Source,
    later_sources: Box<[Source]>,
    /// The stamp of [`WriteOrder`] at that time.
    stamp: u64,
}

struct Source {
    origin: Origin,
    linked_leaf: Cell<Option<Pointer>>,
}

impl From<Origin> for Source {
    #[inline]
    fn from(origin: Origin) -> Self {
        Self { origin, linked_leaf: Cell::default() }
    }
}

/// One operation of an [`Arrival`]. It contains its whole state, so a pass over a queue in the order of the keys
/// reads consecutive memory (journal/holder-data-flow.md).
pub(crate) struct Operation {
    arrival: Rc<Arrival>,
    pub(crate) header: ActionHeader,
    /// Its index among the operations of `arrival`.
    index: u16,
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
    /// The slot of its sender, or `LOCAL_SLOT`.
    slot: u32,
}

const _: () = assert!(size_of::<Operation>() == 32);

const LOCAL_SLOT: u32 = u32::MAX;
const MAX_ARRIVAL_COUNT: usize = 1 << u16::BITS;

impl Arrival {
    /// Creates its operations, whose `headers` refer to its messages.
    #[inline(always)]
    fn into_operations(self, headers: &[ActionHeader]) -> impl Iterator<Item = Operation> {
        let slot = match &self.source.origin {
            Origin::Remote(remote) => remote.sender.slot,
            _ => LOCAL_SLOT,
        };
        let arrival = Rc::new(self);
        headers.iter().enumerate().map(move |(index, &header)| {
            let (retry_count, is_direct, is_suspect, was_parked) = Default::default();
            Operation {
                bucket: get_bucket(header.get_key(&arrival.messages)),
                arrival: arrival.clone(),
                header,
                index: index as u16,
                retry_count,
                is_direct,
                is_suspect,
                was_parked,
                slot,
            }
        })
    }

    /// Passes `result` to the reader of this worker whose operation has been dropped.
    #[cold]
    pub(crate) fn complete_read(self: Rc<Self>, result: OperationResult) {
        let arrival = Rc::into_inner(self).expect("a local read has its own arrival");
        match (arrival.source.origin, result) {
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
        let headers = [append_action(&mut messages, action)];
        let arrival = Arrival { messages, source: origin.into(), later_sources: [].into(), stamp };
        arrival.into_operations(&headers).next().expect("there is one header")
    }

    /// Appends the operations of `remote` that arrive at `stamp`, whose `headers` refer to `messages`.
    #[inline]
    pub(crate) fn append_remote(
        (messages, headers): (Vec<u8>, &[ActionHeader]),
        mut remote: RemoteOrigin,
        stamp: u64,
        operations: &mut Vec<Self>,
    ) {
        let chunks = headers.chunks(MAX_ARRIVAL_COUNT);
        for (messages, headers) in std::iter::repeat_n(messages, chunks.len()).zip(chunks) {
            let source = Origin::Remote(remote.clone()).into();
            let arrival = Arrival { messages, source, later_sources: [].into(), stamp };
            operations.extend(arrival.into_operations(headers));
            remote.first_sequence += headers.len() as u64;
        }
    }

    /// Passes the operation of each of the pending writes `ids` to `visit`, with the current stamp of `order`. They
    /// share their memory.
    #[inline]
    pub(crate) fn visit_requests(
        context: &Context,
        ids: &[RequestId],
        order: &WriteOrder,
        visit: impl FnMut(Self),
    ) {
        let Some((&first, later)) = ids.split_first() else { return };
        let (mut messages, mut headers) = (Vec::new(), SmallVec::<[_; PREFETCH_GROUP]>::new());
        for &id in ids {
            let write = context.worker.pending.get_write(id).expect("id is pending");
            let action = Action::Write(write.to_ref());
            messages.reserve(action.estimate_length() * (ids.len() - headers.len()));
            headers.push(append_action(&mut messages, action));
        }
        let later_sources = later.iter().map(|&id| Origin::Request(id).into()).collect();
        let source = Origin::Request(first).into();
        let arrival = Arrival { messages, source, later_sources, stamp: order.get_stamp() };
        arrival.into_operations(&headers).for_each(visit);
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

    /// As [`ActionHeader::get_insert`].
    #[inline(always)]
    pub(crate) fn get_insert(&self) -> Option<WriteRef<'_>> {
        self.header.get_insert(&self.arrival.messages)
    }

    /// Starts loading the key and the start of the value into the processor's cache.
    #[inline(always)]
    pub(crate) fn prefetch_message(&self) {
        self.get_key().last().map(farleaf_fabric::prefetch_neighbors);
    }

    #[inline]
    pub(crate) fn get_arrival(&self) -> &Rc<Arrival> {
        &self.arrival
    }

    #[inline]
    pub(crate) fn get_origin(&self) -> &Origin {
        &self.get_source().origin
    }

    #[inline(always)]
    fn get_source(&self) -> &Source {
        let later = self.arrival.later_sources.get(usize::from(self.index).wrapping_sub(1));
        later.unwrap_or(&self.arrival.source)
    }

    /// Returns the leaf that left links have led an operation of this worker to.
    pub(crate) fn get_linked_leaf(&self) -> &Cell<Option<Pointer>> {
        &self.get_source().linked_leaf
    }

    /// Returns the stamp of [`WriteOrder`] at its arrival.
    #[inline]
    pub(crate) fn get_stamp(&self) -> u64 {
        self.arrival.stamp
    }

    #[inline]
    pub(crate) fn get_remote(&self) -> Option<&RemoteOrigin> {
        // Few local operations share an arrival, so its load would probably miss the cache.
        self.is_remote().then_some(())?;
        if let Origin::Remote(remote) = &self.arrival.source.origin { Some(remote) } else { None }
    }

    /// Returns the sequence number of a remote operation, whose origin is `remote`.
    #[inline]
    pub(crate) fn get_sequence(&self, remote: &RemoteOrigin) -> u64 {
        remote.first_sequence + u64::from(self.index)
    }

    /// Returns whether this worker locks the leaf of a remote operation if it must: another holder has named
    /// it as its successor, or the sender is slow.
    pub(crate) fn is_redirected(&self) -> bool {
        self.header.is_redirected() || self.get_slow_delay().is_some()
    }

    #[inline]
    pub(crate) fn is_remote(&self) -> bool {
        self.slot != LOCAL_SLOT
    }

    /// Returns the slot of the sender of a remote operation.
    #[inline]
    pub(crate) fn get_sender_slot(&self) -> Option<u32> {
        self.is_remote().then_some(self.slot)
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
            _ => self.arrival.complete_read(result),
        }
    }
}

/// Appends the message of `action` to `messages`, and returns its header.
#[inline(always)]
fn append_action(messages: &mut Vec<u8>, action: Action<'_>) -> ActionHeader {
    let offset = messages.len();
    action.encode(messages, false);
    let action = Action::decode(messages[offset], &mut &messages[offset + 1..]);
    ActionHeader::new(action.expect("the message is whole"), messages, offset)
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
