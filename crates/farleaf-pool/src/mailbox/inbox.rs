//! The receiving side of a mailbox.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{LeaseId, Ticket};
use futures::future::select;

use super::doorbells::{FullPollSchedule, group_slots};
use super::read_ahead::ReadAhead;
use super::ring::{Ring, StreamId};
use super::{Mailbox, Receiver};
use crate::session::wait_for_reply;

/// The poll interval is the time since the last activity divided by this.
const IDLE_DIVISOR: u32 = 16;

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The shortest interval while no other lease is known.
const SOLITARY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The bytes that one poll may read ahead, over all rings, however rare their chunks are.
const READ_AHEAD_ALLOWANCE: u64 = 1024;

/// The stream from one peer.
struct Inbox {
    sender: LeaseId,
    stream: StreamId,
    doorbell: u64,
    /// Known after the first doorbell.
    ring: Option<Ring>,
    /// The end of the chunks that the doorbell has announced.
    written_position: u64,
    /// The end of the chunks that have been delivered.
    read_position: u64,
    read_ahead: ReadAhead,
    /// A chunk was invalid, so the slot of the sender has been released.
    is_broken: bool,
    /// The one or two pieces of the read in flight.
    pieces: [Option<Ticket>; 2],
    unconsumed: Vec<u8>,
}

impl Inbox {
    fn new(sender: LeaseId, receiver: LeaseId) -> Self {
        Self {
            sender,
            stream: StreamId::new(sender, receiver),
            doorbell: 0,
            ring: None,
            written_position: 0,
            read_position: 0,
            read_ahead: ReadAhead::default(),
            is_broken: false,
            pieces: [None, None],
            unconsumed: Vec::new(),
        }
    }

    /// Handles the current value of the doorbell. Returns whether it announces new chunks.
    fn update_doorbell(&mut self, doorbell: u64, page_count: usize) -> bool {
        let previous_position = self.written_position;
        if std::mem::replace(&mut self.doorbell, doorbell) != doorbell
            && let Some((ring, position)) =
                self.stream.decode_doorbell(doorbell, self.read_position)
            && ring.first_page + ring.page_count <= page_count
        {
            (self.ring, self.written_position) = (Some(ring), position.max(previous_position));
        }
        self.read_ahead.record_poll(self.written_position - previous_position);
        self.written_position > previous_position
    }

    /// Appends the whole chunks of the finished read to `unconsumed`. The doorbell was read first,
    /// so only the bytes that it announces are certain to have been written.
    fn decode_read(&mut self, buffer: &mut Vec<u8>) {
        let announced_length = (self.written_position - self.read_position) as usize;
        let pieces = std::mem::take(&mut self.pieces);
        let bytes = match pieces.each_ref().map(|piece| piece.as_ref().and_then(Ticket::get_data)) {
            [Some(first), Some(second)] => {
                buffer.clear();
                buffer.extend(first.iter().chain(second));
                &buffer[..]
            }
            [first, _] => first.unwrap_or_default(),
        };
        let chunks = &bytes[..bytes.len().min(announced_length)];
        let decoded_length =
            self.stream.decode_chunks(self.read_position, chunks, &mut self.unconsumed);
        self.read_position += decoded_length as u64;
        self.is_broken |= chunks.len() == announced_length && decoded_length < announced_length;
    }

    fn has_unread_chunks(&self) -> bool {
        self.read_position < self.written_position && !self.is_broken
    }
}

impl Mailbox {
    /// Polls the doorbells. Each poll also reads the chunks that the previous one has announced, and
    /// those that active senders have probably added since.
    pub(super) async fn poll_doorbells(self: Rc<Self>, receiver: Rc<dyn Receiver>) {
        let session = &self.session;
        let home = session.directory.get_home(session.lease.id);
        let (link, own_slot) = (&session.lease.links[home], session.lease.slots[home]);
        let page_count = session.scratch.get_ring_pages().end;
        let (mut inboxes, mut buffer) = (Vec::<Option<Inbox>>::new(), Vec::new());
        // Between polls, `slots` has the senders with unread chunks.
        let (mut slots, mut reads) = (Vec::new(), Vec::new());
        let (mut schedule, mut listing_count) = (FullPollSchedule::default(), 0);
        loop {
            if session.directory.get_listing_count(home) != listing_count {
                listing_count = session.directory.get_listing_count(home);
                self.update_inboxes(home, &mut inboxes);
            }
            self.select_slots(&*receiver, &mut schedule, inboxes.len(), &mut slots);
            reads.extend(group_slots(&slots).map(|range| {
                let address = session.scratch.locate_doorbell(own_slot, range.start);
                (link.read(address, range.len() * WORD_BYTES), range)
            }));
            let allowance = READ_AHEAD_ALLOWANCE / session.directory.get_lease_count() as u64;
            for (_, range) in &reads {
                for (slot, inbox) in iterate_inboxes(&mut inboxes, range) {
                    self.read_ring(home, slot, inbox, allowance);
                }
            }
            // The reads may have filled the frame of the doorbells.
            wait_for_reply(link.ping()).await;
            let mut is_active = false;
            slots.clear();
            for (ticket, range) in reads.drain(..) {
                let doorbells = wait_for_reply(ticket).await;
                for (slot, inbox) in iterate_inboxes(&mut inboxes, &range) {
                    let doorbell = doorbells.get_word((slot - range.start) as usize);
                    is_active |= inbox.update_doorbell(doorbell, page_count);
                    if inbox.pieces[0].is_some() {
                        self.deliver_chunks(home, slot, inbox, &mut buffer, &receiver);
                    }
                    if inbox.has_unread_chunks() && !self.is_closed.get() {
                        slots.push(slot);
                    }
                }
            }
            self.poll_count.set(self.poll_count.get() + 1);
            self.polled.notify_all();
            if is_active || !slots.is_empty() {
                self.has_peers.set(true);
                self.expect_messages();
            } else {
                self.wait_for_next_poll().await;
            }
            if !self.pause.get().is_zero() && slots.is_empty() {
                self.is_paused.set(true);
                session.fabric.sleep(self.pause.get()).await;
                self.is_paused.set(false);
            }
        }
    }

    /// Adds to `slots` those of the `slot_count` senders whose doorbells the next poll reads, and
    /// sorts them.
    fn select_slots(
        &self,
        receiver: &dyn Receiver,
        schedule: &mut FullPollSchedule,
        slot_count: usize,
        slots: &mut Vec<u32>,
    ) {
        let (session, directory) = (&self.session, &self.session.directory);
        if self.poll_count.get() < self.awaited_poll_count.get()
            || receiver.is_expecting_requests()
            || schedule.is_due(&session.fabric, slot_count)
        {
            schedule.record_poll(&session.fabric);
            slots.clear();
            return slots.extend(0..slot_count as u32);
        }
        let home = directory.get_home(session.lease.id);
        receiver.visit_awaited_peers(&mut |peer| slots.extend(directory.get_slot(home, peer)));
        slots.retain(|&slot| (slot as usize) < slot_count);
        slots.sort_unstable();
    }

    async fn wait_for_next_poll(&self) {
        let fabric = &self.session.fabric;
        let mut interval = (fabric.get_time() - self.active_at.get()) / IDLE_DIVISOR;
        if self.session.directory.get_lease_count() == 1 {
            interval = interval.max(SOLITARY_POLL_INTERVAL);
        }
        // A shorter sleep would save no frame, and might miss a round.
        if interval >= fabric.get_round_trip() / 2 {
            self.is_sleeping.set(true);
            let sleep = match interval < MAX_POLL_INTERVAL {
                true => fabric.sleep(interval),
                false => self.session.sleep_coarsely(MAX_POLL_INTERVAL),
            };
            select(self.activated.wait(), sleep).await;
            self.is_sleeping.set(false);
        }
    }

    /// Rebuilds the index from slot to sender.
    fn update_inboxes(&self, home: usize, inboxes: &mut Vec<Option<Inbox>>) {
        let mut previous: BTreeMap<LeaseId, Inbox> =
            inboxes.drain(..).flatten().map(|inbox| (inbox.sender, inbox)).collect();
        for info in self.session.directory.get_table(home).values() {
            let slot = info.slot as usize;
            inboxes.resize_with(inboxes.len().max(slot + 1), || None);
            let create_inbox = || Inbox::new(info.id, self.session.lease.id);
            inboxes[slot] = Some(previous.remove(&info.id).unwrap_or_else(create_inbox));
        }
    }

    fn read_ring(&self, home: usize, slot: u32, inbox: &mut Inbox, allowance: u64) {
        let Some(ring) = inbox.ring.filter(|_| !inbox.is_broken && !self.is_closed.get()) else {
            return;
        };
        let (session, start) = (&self.session, inbox.read_position);
        let end = (inbox.written_position + inbox.read_ahead.get_length(allowance))
            .min(start + ring.get_capacity());
        let link = &session.lease.links[home];
        let mut pieces = ring
            .split_range(start..end)
            .map(|(offset, length)| link.read(session.scratch.locate(slot, offset), length));
        inbox.pieces = [pieces.next(), pieces.next()];
    }

    fn deliver_chunks(
        &self,
        home: usize,
        slot: u32,
        inbox: &mut Inbox,
        buffer: &mut Vec<u8>,
        receiver: &Rc<dyn Receiver>,
    ) {
        let (session, start) = (&self.session, inbox.read_position);
        inbox.decode_read(buffer);
        let Some(ring) = inbox.ring.filter(|_| inbox.read_position > start) else { return };
        let marks = session.scratch.locate_read_marks(session.lease.slots[home], slot);
        let mark = inbox.stream.encode_mark(inbox.read_position).to_le_bytes();
        // The sender needs the second mark only to reuse the ring.
        let quarter = ring.get_capacity() / 4;
        let mark_count = 1 + usize::from(start / quarter != inbox.read_position / quarter);
        let ticket = session.lease.links[home].write(marks, [mark; 2][..mark_count].as_flattened());
        self.latest_mark.replace(Some(ticket));
        let consumed_count = receiver.clone().receive_bytes(inbox.sender, &inbox.unconsumed);
        inbox.unconsumed.drain(..consumed_count);
    }

    /// Waits until everything that was announced before this call has been delivered.
    pub(super) async fn drain_inboxes(&self) {
        let directory = &self.session.directory;
        directory.refresh_table(directory.get_home(self.session.lease.id)).await;
        // One poll may be in flight, the second sees the doorbells, and the third delivers.
        self.wait_for_polls(3).await;
    }

    /// Waits for `count` polls. Those that start after this call read all doorbells.
    pub(super) async fn wait_for_polls(&self, count: u64) {
        let target_count = self.poll_count.get() + count;
        self.awaited_poll_count.set(target_count.max(self.awaited_poll_count.get()));
        while self.poll_count.get() < target_count {
            self.expect_messages();
            self.polled.wait().await;
        }
    }
}

/// Iterates over the inboxes of the senders in `slots`, each with its slot.
fn iterate_inboxes<'a>(
    inboxes: &'a mut [Option<Inbox>],
    slots: &Range<u32>,
) -> impl Iterator<Item = (u32, &'a mut Inbox)> {
    let inboxes = &mut inboxes[slots.start as usize..slots.end as usize];
    (slots.start..).zip(inboxes).filter_map(|(slot, inbox)| Some((slot, inbox.as_mut()?)))
}
