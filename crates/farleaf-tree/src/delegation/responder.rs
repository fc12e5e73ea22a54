//! The serving side of delegation: requests become operations, and results become answers.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{FormatLevel, LeaseId, Timestamp};
use farleaf_pool::Inbox;
use farleaf_pool::layout::Pointer;

use super::compression::{ExpansionError, PreviousPut, is_similar_put};
use super::delegator::{MAX_BACKLOG_BYTES, MAX_EXPECTED_BYTES};
use crate::action::ActionHeader;
use crate::context::{Context, deref_to_context};
use crate::delay::{MIN_SLOW_DELAY, SLOW_FACTOR, get_longest};
use crate::entries::{SHORT_BYTES, append_leading};
use crate::message::{
    AnswerMessage, MAX_MESSAGE_BYTES, RequestMessage, WorkerStatus, encode_results,
};
use crate::operation::{Operation, OperationResult, Origin, Redirect, RemoteOrigin, Sender};
use crate::request::Span;
use crate::write_order::WriteOrder;

/// What another worker has asked for, besides operations.
pub(crate) enum RemoteRequest<'a> {
    Release(Pointer),
    RangeQuery(&'a Sender, &'a [u8]),
}

struct Client {
    sender: Rc<Sender>,
    request_count: u64,
    status: WorkerStatus,
    active_at: Timestamp,
    previous_put: PreviousPut,
    /// When an answer last named a successor, that successor and its range.
    named_successor: Option<(Timestamp, (LeaseId, Span))>,
}

pub(crate) struct Responder {
    context: Rc<Context>,
    inbox: Rc<Inbox>,
    order: Rc<WriteOrder>,
    /// By slot.
    clients: RefCell<Vec<Option<Client>>>,
    /// The buffer for the operations of one arrival.
    headers: RefCell<Vec<ActionHeader>>,
    unanswered_count: Cell<usize>,
    /// Whether most of the recent senders are slow.
    pub(super) has_slow_majority: Cell<bool>,
}

deref_to_context!(Responder);

impl Responder {
    pub(crate) fn start(context: Rc<Context>, inbox: Rc<Inbox>, order: Rc<WriteOrder>) -> Rc<Self> {
        let (clients, headers, unanswered_count, has_slow_majority) = Default::default();
        let responder = Rc::new(Self {
            context,
            inbox,
            order,
            clients,
            headers,
            unanswered_count,
            has_slow_majority,
        });
        responder.spawner.spawn(responder.clone().watch_senders());
        responder
    }

    /// Returns the number of received operations that have no answer yet.
    pub(crate) fn get_unanswered_count(&self) -> usize {
        self.unanswered_count.get()
    }

    /// Appends the operations among the whole requests in `bytes` to `operations`, passes the other requests to `handle`,
    /// and returns their length. They are from `lease`, which has `slot`.
    #[inline]
    pub(crate) fn decode_requests(
        &self,
        (slot, lease, bytes): (u32, LeaseId, &[u8]),
        operations: &mut Vec<Operation>,
        handle: impl Fn(RemoteRequest<'_>),
    ) -> usize {
        let (mut clients, received_at) = (self.clients.borrow_mut(), self.fabric.get_time());
        let slot_count = clients.len().max(slot as usize + 1);
        clients.resize_with(slot_count, || None);
        let entry = &mut clients[slot as usize];
        entry.take_if(|it| it.sender.lease != lease).inspect(|it| it.sender.has_ended.set(true));
        let client = entry.get_or_insert_with(|| self.create_client(slot, lease));
        client.sender.received_at.set(received_at);
        // A similar put grows by its prefix and its lengths.
        let mut messages = Vec::with_capacity(bytes.len() * 3 / 2 + SHORT_BYTES);
        let mut headers = self.headers.borrow_mut();
        headers.clear();
        let consumed_count =
            self.decode_messages(client, bytes, (&mut messages, &mut headers), handle);
        if bytes.len() - consumed_count > MAX_MESSAGE_BYTES {
            self.report_invalid_message(lease);
        }
        if let count @ 1.. = headers.len() {
            let (sender, first_sequence) = (client.sender.clone(), client.request_count);
            let remote = RemoteOrigin { sender, first_sequence, received_at };
            Operation::append_remote(
                (messages, &headers),
                remote,
                self.order.get_stamp(),
                operations,
            );
            (client.active_at, client.request_count) = (received_at, first_sequence + count as u64);
            self.unanswered_count.update(|unanswered_count| unanswered_count + count);
            self.update_statistics(|statistics| statistics.delegated_served += count as u64);
        }
        consumed_count
    }

    /// Appends the long messages of the whole operations in `bytes` to `messages`, and describes them in `headers`.
    /// Applies the other messages to `client` or passes them to `handle`, and returns the length of all.
    #[inline]
    fn decode_messages(
        &self,
        Client { sender, status, previous_put, .. }: &mut Client,
        bytes: &[u8],
        (messages, headers): (&mut Vec<u8>, &mut Vec<ActionHeader>),
        handle: impl Fn(RemoteRequest<'_>),
    ) -> usize {
        let mut rest = bytes;
        while let start @ &[tag, ..] = rest {
            let offset = bytes.len() - start.len();
            if is_similar_put(tag) {
                match previous_put.expand_put(&mut rest, messages) {
                    Ok(header) => headers.push(header),
                    Err(ExpansionError::Incomplete) => return offset,
                    Err(ExpansionError::Invalid) => {
                        self.report_invalid_message(sender.lease);
                        return offset;
                    }
                }
                continue;
            }
            let Some(message) = RequestMessage::decode(&mut rest) else { return offset };
            if !message.is_valid() {
                self.report_invalid_message(sender.lease);
                return offset;
            }
            match message {
                RequestMessage::Operation(action) => {
                    let header = ActionHeader::new(action, start, 0);
                    previous_put.record_action(action, header);
                    headers.push(header.shift_offset(messages.len()));
                    append_leading(messages, start, start.len() - rest.len());
                }
                RequestMessage::Release(pointer) => handle(RemoteRequest::Release(pointer)),
                RequestMessage::RangeQuery(key) => handle(RemoteRequest::RangeQuery(sender, key)),
                RequestMessage::Echo(step) => sender.echo.update(|echo| echo.saturating_add(step)),
                RequestMessage::Withdrawal(end) => sender.first_sequence.set(end),
                RequestMessage::Status(new) => {
                    *status = new;
                    sender.has_backlog.set(status.has_backlog && !self.is_slow(status));
                    sender.slow_delay.set(self.is_slow(status).then_some(status.peak_delay));
                    if self.session.get_format_level() >= FormatLevel::LEVEL_5 {
                        sender.timeout_ns.set((Timestamp(0) + status.timeout).0);
                    }
                }
            }
        }
        bytes.len()
    }

    fn create_client(&self, slot: u32, lease: LeaseId) -> Client {
        let has_ended = Cell::new(!self.session.directory.is_live(lease));
        let (echo, first_sequence, last_answered, last_tick, requested_tick) = Default::default();
        let sender = Sender {
            lease,
            slot,
            has_ended,
            received_at: Cell::default(),
            slow_delay: Cell::default(),
            has_backlog: Cell::default(),
            timeout_ns: Cell::new((Timestamp(0) + self.worker.options.timeout).0),
            echo,
            first_sequence,
            last_answered,
            last_tick,
            requested_tick,
            answer_index: Cell::default(),
        };
        let (request_count, status, active_at, previous_put, named_successor) = Default::default();
        Client {
            sender: Rc::new(sender),
            request_count,
            status,
            active_at,
            previous_put,
            named_successor,
        }
    }

    async fn watch_senders(self: Rc<Self>) {
        loop {
            self.session.directory.updated.wait().await;
            for Client { sender, .. } in self.clients.borrow().iter().flatten() {
                if !sender.has_ended.get() && !self.session.directory.is_live(sender.lease) {
                    sender.has_ended.set(true);
                    self.inbox.discard_answers(sender.slot, sender.lease);
                }
            }
        }
    }

    /// Returns whether a sender with `status` is much slower than this worker, or than another one.
    pub(super) fn is_slow(&self, status: &WorkerStatus) -> bool {
        let own_delay = get_longest(self.worker.delays.get_peak());
        status.has_proxy || status.peak_delay > MIN_SLOW_DELAY.max(own_delay * SLOW_FACTOR)
    }

    /// Returns whether a live sender [has a backlog](Sender::has_backlog).
    pub(crate) fn has_any_backlog(&self) -> bool {
        let has_backlog = |it: &Client| it.sender.has_backlog.get() && !it.sender.has_ended.get();
        self.clients.borrow().iter().flatten().any(has_backlog)
    }

    /// Returns the workers that have sent any message.
    pub(super) fn list_clients(&self) -> Vec<LeaseId> {
        self.clients.borrow().iter().flatten().map(|client| client.sender.lease).collect()
    }

    /// Returns the live workers that have delegated an operation within `window`.
    pub(super) fn list_senders(&self, window: Duration) -> Vec<(LeaseId, WorkerStatus)> {
        let clients = self.clients.borrow();
        let recent = clients.iter().flatten().filter(|it| {
            it.active_at + window > self.fabric.get_time() && !it.sender.has_ended.get()
        });
        recent.map(|client| (client.sender.lease, client.status)).collect()
    }

    /// Passes `result` to whoever waits for `operation`.
    #[inline(always)]
    pub(crate) fn deliver_result(&self, operation: Operation, result: OperationResult) {
        let Some(remote) = operation.get_remote() else {
            return operation.complete_locally(self, result);
        };
        let sequence = operation.get_sequence(remote);
        self.send_results(&remote.sender, sequence..sequence + 1, &result);
    }

    /// Answers the requests of `sender` with the numbers `sequences`, which all have `result`.
    #[inline(always)]
    pub(crate) fn send_results(
        &self,
        sender: &Sender,
        Range { start, end }: Range<u64>,
        result: &OperationResult,
    ) {
        self.unanswered_count.update(|count| count - (end - start) as usize);
        let sequence_step = start.wrapping_sub(sender.last_answered.replace(end - 1)) as i64;
        self.send_answer(sender, |stream| {
            if stream.is_empty() {
                self.encode_tick(sender, stream, false);
            }
            encode_results(stream, sequence_step, result, (end - start) as usize);
        });
    }

    /// Returns whether `sender` may get a further answer with a value, after `length` bytes that are not
    /// queued yet. A request of a few bytes can ask for the largest value.
    pub(crate) fn has_answer_room(&self, sender: &Sender, length: usize) -> bool {
        length < MAX_EXPECTED_BYTES && !self.inbox.has_backlog(sender.slot, MAX_BACKLOG_BYTES)
    }

    /// Returns a remote operation to its sender.
    pub(crate) fn decline_operation(&self, operation: Operation, redirect: Redirect) {
        let redirect = match (operation.get_remote(), redirect) {
            (Some(remote), Redirect::Successor(successor))
                if !self.record_successor(&remote.sender, &successor) =>
            {
                Redirect::Retry
            }
            (_, redirect) => redirect,
        };
        self.deliver_result(operation, OperationResult::Declined(redirect));
    }

    /// Returns whether an answer must name `successor` to `sender`. Only the first of one instant does, and the retries
    /// of the others follow its hint. A name takes about 50 bytes, so a whole window of them would pass the ring in many rounds.
    fn record_successor(&self, sender: &Sender, successor: &(LeaseId, Span)) -> bool {
        let (mut clients, now) = (self.clients.borrow_mut(), self.fabric.get_time());
        let client = clients[sender.slot as usize].as_mut();
        let Some(client) = client.filter(|it| it.sender.lease == sender.lease) else { return true };
        let is_named =
            client.named_successor.as_ref().is_some_and(|it| it.0 == now && it.1 == *successor);
        if !is_named {
            client.named_successor = Some((now, successor.clone()));
        }
        !is_named
    }

    /// Tells `sender` that this worker has the leaves of `span`.
    pub(crate) fn announce_range(&self, sender: &Sender, span: Span) {
        self.send_answer(sender, |stream| {
            if stream.is_empty() {
                self.encode_tick(sender, stream, false);
            }
            AnswerMessage::Range(Box::new(span)).encode(stream);
        });
    }

    /// Has `sender` echo a tick that is later than `stamp`, unless it has been asked to.
    pub(crate) fn request_echo(&self, sender: &Sender, stamp: u64) {
        if sender.requested_tick.get() <= stamp {
            self.send_answer(sender, |stream| self.encode_tick(sender, stream, true));
            sender.requested_tick.set(sender.last_tick.get());
        }
    }

    #[inline(always)]
    fn send_answer(&self, sender: &Sender, encode: impl FnOnce(&mut Vec<u8>)) {
        if !sender.has_ended.get() {
            self.inbox.send_answer(sender.slot, sender.lease, encode);
        }
    }

    fn encode_tick(&self, sender: &Sender, stream: &mut Vec<u8>, needs_echo: bool) {
        let tick = self.order.advance_tick();
        AnswerMessage::Tick { step: tick - sender.last_tick.replace(tick), needs_echo }
            .encode(stream);
    }

    /// Returns whether `operation` is remote and must no longer be applied: its sender has ended or
    /// withdrawn it, or it has been here for half of the timeout of its sender. A sender that gets it back in time
    /// can report that it was not applied.
    #[inline]
    pub(crate) fn is_stale(&self, operation: &Operation) -> bool {
        self.create_staleness_check()(operation)
    }

    /// Returns [`Responder::is_stale`] as of now, for many operations.
    #[inline]
    pub(crate) fn create_staleness_check(&self) -> impl Fn(&Operation) -> bool + use<> {
        self.create_age_check(2)
    }

    /// Returns whether a commit that has waited since it applied `operations` must be cancelled. That is
    /// later than [`Responder::is_stale`], so the commit of the remaining operations has time to finish.
    pub(crate) fn has_expired_operation(&self, operations: &[Operation]) -> bool {
        let is_too_old = self.create_age_check(3);
        operations.iter().any(|operation| match *operation.get_origin() {
            Origin::Request(id) => !self.worker.pending.is_pending(id),
            _ => is_too_old(operation),
        })
    }

    /// Returns the check whether an operation is remote, and is abandoned or older than `quarter_count` quarters of
    /// the timeout of its sender.
    #[inline]
    fn create_age_check(&self, quarter_count: u64) -> impl Fn(&Operation) -> bool + use<> {
        let now = self.fabric.get_time();
        move |operation| {
            operation.get_remote().is_some_and(|remote| {
                remote.sender.has_ended.get()
                    || operation.get_sequence(remote) < remote.sender.first_sequence.get()
                    || now.0 - remote.received_at.0
                        > remote.sender.timeout_ns.get() / 4 * quarter_count
            })
        }
    }
}
