//! The serving side of a mailbox: it reads requests and writes answers, all on the home member.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{LeaseId, Link, Notify, Purpose, Ticket, Timestamp};
use futures::future::select;

use super::doorbells::DoorbellReader;
use super::read_ahead::ReadAhead;
use super::ring::StreamId;
use super::stream::{Stream, StreamReader, StreamWriter};
use super::{FrameTrigger, RESIZE_INTERVAL};
use crate::scratch::Channel;
use crate::session::{Session, wait_for_reply};

/// The poll interval is the time since the last activity divided by this.
const IDLE_DIVISOR: u32 = 16;
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The shortest interval while no other lease is known.
const SOLITARY_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A worker that others may turn to polls as if it had been idle for this long, and reads at most
/// `DOORBELLS_PER_ROUND_TRIP` doorbells.
const CONTENTION_IDLE_TIME: Duration = Duration::from_millis(8);
const DOORBELLS_PER_ROUND_TRIP: u32 = 16;
/// The bytes that one poll may read ahead, over all rings, however rare their chunks are.
const READ_AHEAD_ALLOWANCE: u64 = 1024;

/// The streams of one sender.
struct Sender {
    lease: LeaseId,
    requests: Stream,
    reader: StreamReader,
    read_ahead: ReadAhead,
}

/// The stream of answers to one sender.
struct AnswerStream {
    lease: LeaseId,
    stream: Stream,
    /// `None` once the sender has ended.
    writer: Option<StreamWriter>,
}

impl AnswerStream {
    /// Discards the answers and frees their ring.
    fn close(&mut self, session: &Session) {
        if let Some(mut writer) = self.writer.take() {
            writer.free_ring(session, self.stream.member);
        }
    }
}

/// The requests to one session.
pub struct Inbox {
    session: Rc<Session>,
    home: usize,
    /// By the slot of the sender on the home member, as are `answers`.
    senders: RefCell<Vec<Option<Sender>>>,
    answers: RefCell<Vec<Option<AnswerStream>>>,
    doorbells: DoorbellReader,
    listing_count: Cell<u64>,
    /// The slots whose answers are not all in their ring yet.
    dirty_slots: RefCell<Vec<u32>>,
    trigger: FrameTrigger,
    offset_write: RefCell<Option<Ticket>>,
    polled_at: Cell<Timestamp>,
    drained_at: Cell<Timestamp>,
    /// When a request last arrived, or was likely to.
    active_at: Cell<Timestamp>,
    contended_at: Cell<Timestamp>,
    is_sleeping: Cell<bool>,
    activated: Notify,
}

impl Inbox {
    /// Starts an inbox. It receives only during [`Inbox::poll_doorbells`].
    pub fn start(session: Rc<Session>) -> Rc<Self> {
        let inbox = Rc::new(Self {
            home: session.directory.get_own_home(),
            session,
            senders: RefCell::default(),
            answers: RefCell::default(),
            doorbells: DoorbellReader::default(),
            listing_count: Cell::default(),
            dirty_slots: RefCell::default(),
            trigger: FrameTrigger::default(),
            offset_write: RefCell::default(),
            polled_at: Cell::default(),
            drained_at: Cell::default(),
            active_at: Cell::default(),
            contended_at: Cell::default(),
            is_sleeping: Cell::default(),
            activated: Notify::default(),
        });
        inbox.session.spawner.spawn(Purpose::Mailbox.instrument(inbox.clone().resize_rings()));
        inbox
    }

    /// Resizes the rings of answers, and frees those of the senders that have ended.
    async fn resize_rings(self: Rc<Self>) {
        let (session, directory) = (&self.session, &self.session.directory);
        let mut listing_count = 0;
        loop {
            session.sleep_coarsely(RESIZE_INTERVAL).await;
            let previous_count =
                std::mem::replace(&mut listing_count, directory.get_listing_count(self.home));
            for answers in self.answers.borrow_mut().iter_mut().flatten() {
                if listing_count != previous_count && !directory.is_live(answers.lease) {
                    answers.close(session);
                } else if let Some(writer) = &mut answers.writer {
                    writer.resize_ring(session, answers.stream, directory.get_lease_count());
                }
            }
        }
    }

    fn get_link(&self) -> &Link {
        self.session.get_member_link(self.home)
    }

    /// Returns the write of the consumed offset that covers everything received so far, unless it is
    /// stored. It must precede whatever shows the effect of a request.
    #[inline]
    pub fn get_offset_write(&self) -> Option<Ticket> {
        let mut offset_write = self.offset_write.borrow_mut();
        offset_write.take_if(|ticket| ticket.get_data().is_some());
        offset_write.clone()
    }

    /// Returns a time by which the requests that had arrived have been received.
    #[inline]
    pub fn get_drain_time(&self) -> Timestamp {
        self.drained_at.get()
    }

    /// Makes polling frequent for a while.
    #[inline]
    pub fn expect_requests(&self) {
        self.active_at.set(self.session.fabric.get_time());
        self.wake_poller();
    }

    /// Keeps polling at a moderate rate, because this worker has a lock or is known to a holder.
    #[inline]
    pub fn expect_contention(&self) {
        let now = self.session.fabric.get_time();
        if now - self.contended_at.replace(now) > CONTENTION_IDLE_TIME {
            self.wake_poller();
        }
    }

    #[inline]
    fn wake_poller(&self) {
        if self.is_sleeping.replace(false) {
            self.activated.notify_all();
        }
    }

    /// Waits until the next poll is due, which is at least `cycle` after the last one.
    pub async fn wait_for_next_poll(&self, cycle: Duration) {
        self.drained_at.set(self.polled_at.get());
        let (fabric, lease_count) =
            (&self.session.fabric, self.session.directory.get_lease_count());
        loop {
            let (now, round_trip) = (fabric.get_time(), fabric.get_frame_round_trip());
            let active_interval = (now - self.active_at.get()) / IDLE_DIVISOR;
            let contended_interval = ((now - self.contended_at.get()).max(CONTENTION_IDLE_TIME)
                / IDLE_DIVISOR)
                .max(round_trip * (lease_count as u32 / DOORBELLS_PER_ROUND_TRIP));
            let interval = match lease_count {
                1 => active_interval.min(contended_interval.max(SOLITARY_POLL_INTERVAL)),
                _ => active_interval.min(contended_interval),
            };
            if interval <= cycle.max(round_trip) {
                fabric.sleep(self.polled_at.get() + cycle - now).await;
                return self.get_link().expedite();
            }
            let sleep = match interval < MAX_POLL_INTERVAL {
                true => fabric.sleep(self.polled_at.get() + interval - now),
                false => self.session.sleep_coarsely(MAX_POLL_INTERVAL),
            };
            self.is_sleeping.set(true);
            select(self.activated.wait(), sleep).await;
            if self.is_sleeping.replace(false) {
                return;
            }
        }
    }

    /// Reads all doorbells, with the chunks that earlier ones have announced and those that active
    /// senders have probably added since. `consume` gets the slot of a sender, its lease and its
    /// unconsumed bytes, and returns how many it has taken. Returns the announced bytes that remain.
    pub async fn poll_doorbells(
        &self,
        mut consume: impl FnMut(u32, LeaseId, &[u8]) -> usize,
    ) -> u64 {
        let (session, now) = (&self.session, self.session.fabric.get_time());
        let next_poll_at = now + (now - self.polled_at.replace(now));
        self.update_senders();
        let is_idle = (now - self.active_at.get()) / IDLE_DIVISOR >= MAX_POLL_INTERVAL;
        let slot_count = self.senders.borrow().len();
        let doorbells = self.doorbells.post_read(session, slot_count, is_idle);
        let allowance = READ_AHEAD_ALLOWANCE / session.directory.get_lease_count() as u64;
        let delay = self.get_link().get_queueing_delay();
        self.read_rings(|read_ahead| read_ahead.get_length(now, next_poll_at, allowance, delay))
            .await;
        let doorbells = doorbells.await;
        let read_count = doorbells.len() / WORD_BYTES;
        for (slot, sender) in self.senders.borrow_mut().iter_mut().enumerate().take(read_count) {
            if let Some(Sender { requests, reader, read_ahead, .. }) = sender
                && let byte_count @ 1.. =
                    reader.update_doorbell(session, requests.id, doorbells.get_word(slot))
            {
                read_ahead.record_arrival(byte_count, now);
                session.mailbox_space.has_peers.set(true);
                self.expect_requests();
            }
        }
        self.deliver_chunks(&mut consume)
    }

    /// Reads the chunks that the last poll has announced, and passes them to `consume`.
    pub async fn read_announced(&self, mut consume: impl FnMut(u32, LeaseId, &[u8]) -> usize) {
        self.get_link().expedite();
        self.read_rings(|_| 0).await;
        self.deliver_chunks(&mut consume);
    }

    /// Returns whether the sender with `slot` has a ring for its answers, or needs none.
    #[inline]
    fn acquire_answer_ring(&self, slot: u32) -> bool {
        let Some(AnswerStream { stream, writer: Some(writer), .. }) =
            &mut self.answers.borrow_mut()[slot as usize]
        else {
            return true;
        };
        writer.has_ring()
            || writer.acquire_ring(&self.session, *stream, self.session.directory.get_lease_count())
    }

    async fn read_rings(&self, get_extra_length: impl Fn(&ReadAhead) -> u64) {
        for sender in
            self.senders.borrow_mut().iter_mut().flatten().filter(|it| it.reader.has_ring())
        {
            // Requests that cannot be answered stay unconsumed, until oversized rings have shrunk. Their own
            // ring may be oversized, and shrinks only once it is consumed, so that never waits for a page.
            if !self.acquire_answer_ring(sender.requests.writer_slot) {
                self.session.fabric.count_event("sender_awaits_answer_ring");
                if sender.reader.get_page_count() == 1 {
                    continue;
                }
            }
            let extra_length = get_extra_length(&sender.read_ahead);
            sender.reader.post_read(&self.session, sender.requests, extra_length);
        }
        wait_for_reply(self.get_link().ping().into_provisional()).await;
    }

    fn deliver_chunks(&self, consume: &mut impl FnMut(u32, LeaseId, &[u8]) -> usize) -> u64 {
        let mut unread_count = 0;
        for Sender { lease, requests, reader, .. } in self.senders.borrow_mut().iter_mut().flatten()
        {
            if reader.is_reading()
                && let Some(offset_write) = reader.finish_read(&self.session, *requests)
            {
                self.offset_write.replace(Some(offset_write.into_provisional()));
                let consumed_count = consume(requests.writer_slot, *lease, &reader.unconsumed);
                reader.unconsumed.drain(..consumed_count);
            }
            unread_count += reader.get_unread_count();
        }
        unread_count
    }

    /// Follows the latest listing of the home member. A slot keeps its index while its lease is listed.
    fn update_senders(&self) {
        let (session, own_id) = (&self.session, self.session.lease.id);
        let listing_count = session.directory.get_listing_count(self.home);
        if self.listing_count.replace(listing_count) == listing_count {
            return;
        }
        let table = session.directory.get_table(self.home);
        let slot_count = table.values().map(|info| info.slot as usize + 1).max().unwrap_or(0);
        let (mut senders, mut answers) = (self.senders.borrow_mut(), self.answers.borrow_mut());
        for (sender, answers) in senders.iter_mut().zip(answers.iter_mut()) {
            if sender.take_if(|sender| !table.contains_key(&sender.lease)).is_some()
                && let Some(mut released) = answers.take()
            {
                released.close(session);
            }
        }
        senders.resize_with(slot_count, || None);
        answers.resize_with(slot_count, || None);
        let own_slot = session.lease.slots[self.home];
        let create_stream = |id, channel, writer_slot, reader_slot| Stream {
            id,
            channel,
            member: self.home,
            writer_slot,
            reader_slot,
        };
        for info in table.values() {
            let [requests, stream] = Channel::ALL.map(|it| StreamId::new(info.id, own_id, it));
            if senders[info.slot as usize].is_none() {
                self.doorbells.require_full_read();
            }
            senders[info.slot as usize].get_or_insert_with(|| Sender {
                lease: info.id,
                requests: create_stream(requests, Channel::Requests, info.slot, own_slot),
                reader: StreamReader::default(),
                read_ahead: ReadAhead::default(),
            });
            answers[info.slot as usize].get_or_insert_with(|| AnswerStream {
                lease: info.id,
                stream: create_stream(stream, Channel::Answers, own_slot, info.slot),
                writer: Some(StreamWriter::default()),
            });
        }
    }

    /// Appends the bytes that `encode` produces to the answers for `sender`, which has `slot`. They
    /// follow every verb that has been posted to the home member.
    #[inline(always)]
    pub fn send_answer(&self, slot: u32, sender: LeaseId, encode: impl FnOnce(&mut Vec<u8>)) {
        if let Some(Some(AnswerStream { lease, writer: Some(writer), .. })) =
            self.answers.borrow_mut().get_mut(slot as usize)
            && *lease == sender
        {
            if writer.unsent.is_empty() {
                self.dirty_slots.borrow_mut().push(slot);
                self.get_link().expedite();
            }
            encode(&mut writer.unsent);
        }
    }

    /// Returns whether at least `min_length` bytes, and more than two rounds of their ring take, wait among the
    /// answers for the sender with `slot`.
    pub fn has_backlog(&self, slot: u32, min_length: usize) -> bool {
        let answers = self.answers.borrow();
        let writer = answers.get(slot as usize).and_then(|it| it.as_ref()?.writer.as_ref());
        writer.is_some_and(|writer| writer.unsent.len() >= min_length && writer.has_backlog())
    }

    /// Discards the answers for `sender`, which has `slot` and has ended.
    pub fn discard_answers(&self, slot: u32, sender: LeaseId) {
        if let Some(Some(answers)) = self.answers.borrow_mut().get_mut(slot as usize)
            && answers.lease == sender
        {
            answers.close(&self.session);
        }
    }

    /// Returns whether every answer has been posted to its ring.
    pub fn is_flushed(&self) -> bool {
        self.dirty_slots.borrow().is_empty()
    }

    /// Writes queued answers to their rings. Call it last before the driver sends frames.
    pub fn flush(&self) {
        if self.is_flushed() || !self.trigger.check_due(self.get_link()) {
            return;
        }
        let (_purpose, mut answers) = (Purpose::Mailbox.enter(), self.answers.borrow_mut());
        let peer_count = self.session.directory.get_lease_count();
        self.dirty_slots.borrow_mut().retain(|&slot| match answers.get_mut(slot as usize) {
            Some(Some(AnswerStream { stream, writer: Some(writer), .. }))
                if !writer.unsent.is_empty() =>
            {
                writer.write_chunks(&self.session, *stream, peer_count);
                !writer.unsent.is_empty()
            }
            _ => false,
        });
    }
}
