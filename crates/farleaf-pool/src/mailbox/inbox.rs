//! The receiving side of a mailbox.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Ticket};
use futures::future::select;

use super::ring::StreamId;
use super::{Mailbox, Receiver};
use crate::session::wait_for_reply;

/// The poll interval is the time since the last activity divided by this.
const IDLE_DIVISOR: u32 = 16;
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The shortest interval while no other lease is known.
const SOLITARY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The stream from one peer.
struct Inbox {
    sender: LeaseId,
    stream: StreamId,
    doorbell: u64,
    read_position: u64,
    /// A chunk was invalid, so the slot of the sender has been released.
    is_broken: bool,
    unconsumed: Vec<u8>,
}

struct RingRead {
    slot: usize,
    start_position: u64,
    pieces: [Option<Ticket>; 2],
}

impl Mailbox {
    /// Polls the doorbells, and reads the rings that they announce in the frame of the next poll.
    pub(super) async fn poll_doorbells(self: Rc<Self>, receiver: Rc<dyn Receiver>) {
        let session = &self.session;
        let home = session.directory.get_home(session.lease.id);
        let (link, own_slot) = (&session.lease.links[home], session.lease.slots[home]);
        let mut inboxes = Vec::<Option<Inbox>>::new();
        let mut listing_count = 0;
        let (mut reads, mut chunks) = (Vec::<RingRead>::new(), Vec::new());
        loop {
            if session.directory.get_listing_count(home) != listing_count && reads.is_empty() {
                listing_count = session.directory.get_listing_count(home);
                self.update_inboxes(home, &mut inboxes);
            }
            let is_current = session.directory.get_listing_count(home) == listing_count;
            let address = session.scratch.locate_doorbell(own_slot, 0);
            let doorbells = wait_for_reply(link.read(address, inboxes.len() * 8)).await;
            for read in reads.drain(..) {
                let inbox = inboxes[read.slot].as_mut().expect("inboxes change between reads only");
                chunks.clear();
                for piece in read.pieces.iter().flatten().filter_map(Ticket::get_data) {
                    chunks.extend_from_slice(piece);
                }
                let stream = &mut inbox.unconsumed;
                inbox.is_broken =
                    inbox.stream.decode_chunks(read.start_position, &chunks, stream).is_none();
                let consumed_count = receiver.clone().receive_bytes(inbox.sender, stream);
                stream.drain(..consumed_count);
            }
            if !is_current {
                continue;
            }
            for (slot, inbox) in inboxes.iter_mut().enumerate() {
                let doorbell = doorbells.get_word(slot);
                if let Some(inbox) = inbox.as_mut().filter(|inbox| inbox.doorbell != doorbell) {
                    inbox.doorbell = doorbell;
                    reads.extend(self.read_ring(home, slot, inbox));
                }
            }
            drop(doorbells);
            self.poll_count.set(self.poll_count.get() + 1);
            self.polled.notify_all();
            if reads.is_empty() {
                self.wait_for_next_poll().await;
            } else {
                self.has_peers.set(true);
                self.expect_messages();
            }
        }
    }

    async fn wait_for_next_poll(&self) {
        let fabric = &self.session.fabric;
        let mut interval = (fabric.get_time() - self.active_at.get()) / IDLE_DIVISOR;
        if self.session.directory.get_lease_count() == 1 {
            interval = interval.max(SOLITARY_POLL_INTERVAL);
        }
        if interval >= MIN_POLL_INTERVAL {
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
            inboxes[slot] = Some(previous.remove(&info.id).unwrap_or_else(|| Inbox {
                sender: info.id,
                stream: StreamId::new(info.id, self.session.lease.id),
                doorbell: 0,
                read_position: 0,
                is_broken: false,
                unconsumed: Vec::new(),
            }));
        }
    }

    fn read_ring(&self, home: usize, slot: usize, inbox: &mut Inbox) -> Option<RingRead> {
        let (session, start_position) = (&self.session, inbox.read_position);
        let (ring, end_position) = inbox.stream.decode_doorbell(inbox.doorbell, start_position)?;
        if inbox.is_broken
            || self.is_closed.get()
            || ring.first_page + ring.page_count > session.scratch.get_ring_pages().end
        {
            return None;
        }
        let link = &session.lease.links[home];
        let marks = session.scratch.locate_read_marks(session.lease.slots[home], slot as u32);
        let mark = inbox.stream.encode_mark(end_position);
        link.write_word(marks, mark);
        let mut pieces = ring
            .split_range(start_position..end_position)
            .map(|(offset, length)| link.read(session.scratch.locate(slot as u32, offset), length));
        let pieces = [pieces.next(), pieces.next()];
        // The sender needs the second mark only to reuse the ring.
        let quarter = ring.get_capacity() / 4;
        if start_position / quarter != end_position / quarter {
            link.write_word(marks.add_offset(8), mark);
        }
        inbox.read_position = end_position;
        Some(RingRead { slot, start_position, pieces })
    }

    /// Waits until everything that was announced before this call has been delivered.
    pub(super) async fn drain_inboxes(&self) {
        let directory = &self.session.directory;
        directory.refresh_table(directory.get_home(self.session.lease.id)).await;
        // One poll may be in flight, the second sees the doorbells, and the third delivers.
        self.wait_for_polls(3).await;
    }

    pub(super) async fn wait_for_polls(&self, count: u64) {
        let target_count = self.poll_count.get() + count;
        while self.poll_count.get() < target_count {
            self.expect_messages();
            self.polled.wait().await;
        }
    }
}
