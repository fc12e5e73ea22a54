//! The sending side of a mailbox.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use farleaf_fabric::{LeaseId, Link, Purpose, SeededBug, Ticket};

use super::ring::{CHUNK_HEADER_BYTES, MAX_CHUNK_BYTES, Ring, StreamId};
use super::{Mailbox, Receiver};
use crate::session::wait_for_reply;

/// The stream to one peer.
pub(super) struct Outbox {
    peer: LeaseId,
    home: usize,
    stream: StreamId,
    /// The peer has ended, or is newer than the last listing.
    is_suspect: Cell<bool>,
    is_ending: Cell<bool>,
    state: RefCell<OutboxState>,
}

#[derive(Default)]
struct OutboxState {
    /// The ring, and the peer's slot on its home.
    target: Option<(Ring, u32)>,
    unsent: Vec<u8>,
    /// Stream offset of the first byte of `unsent`.
    unsent_offset: u64,
    /// The reply count of the link when `unsent` became non-empty.
    reply_count_when_queued: u64,
    written_position: u64,
    /// The peer has finished reading the ring up to here.
    free_position: u64,
    /// The ring position and the stream offset at which each chunk past `free_position` starts.
    chunks: VecDeque<(u64, u64)>,
    mark_read: Option<Ticket>,
}

impl Mailbox {
    /// Appends the bytes that `encode` produces to the stream to `peer`, and returns their stream
    /// offset. The caller bounds what it has outstanding.
    #[inline]
    pub fn send(self: &Rc<Self>, peer: LeaseId, encode: impl FnOnce(&mut Vec<u8>)) -> u64 {
        let mut outboxes = self.outboxes.borrow_mut();
        let outbox = outboxes.entry(peer).or_insert_with(|| self.create_outbox(peer));
        let mut state = outbox.state.borrow_mut();
        if state.unsent.is_empty() {
            state.reply_count_when_queued = self.get_home_link(outbox).get_reply_count();
            self.dirty_outboxes.borrow_mut().push(outbox.clone());
            self.expect_messages();
        }
        let offset = state.unsent_offset + state.unsent.len() as u64;
        encode(&mut state.unsent);
        offset
    }

    /// Makes the mailbox report the end of `peer`, even if nothing is ever sent to it.
    pub fn watch_peer(self: &Rc<Self>, peer: LeaseId) {
        self.outboxes.borrow_mut().entry(peer).or_insert_with(|| self.create_outbox(peer));
    }

    /// Returns whether `peer` is not known to have ended.
    pub fn is_peer_usable(&self, peer: LeaseId) -> bool {
        self.outboxes.borrow().get(&peer).is_none_or(|outbox| !outbox.is_ending.get())
    }

    fn create_outbox(self: &Rc<Self>, peer: LeaseId) -> Rc<Outbox> {
        self.has_peers.set(true);
        let home = self.session.directory.get_home(peer);
        // The listing supplies the slot of the peer, or makes `watch_peers` notice its end.
        if !self.session.directory.is_live(peer) {
            let session = self.session.clone();
            self.session.spawner.spawn(async move { session.directory.refresh_table(home).await });
        }
        let stream = StreamId::new(self.session.lease.id, peer);
        Rc::new(Outbox {
            peer,
            home,
            stream,
            is_suspect: Cell::new(false),
            is_ending: Cell::new(false),
            state: RefCell::default(),
        })
    }

    fn get_home_link(&self, outbox: &Outbox) -> &Link {
        &self.session.lease.links[outbox.home]
    }

    /// Writes queued bytes to their rings. Call it last before the driver sends frames.
    pub fn flush(&self) {
        if self.is_paused.get() {
            return;
        }
        self.dirty_outboxes.borrow_mut().retain(|outbox| {
            if outbox.is_ending.get() {
                return false;
            }
            let (link, state) = (self.get_home_link(outbox), &mut *outbox.state.borrow_mut());
            // While a frame is in flight the next one waits, so more bytes can join this chunk.
            if link.is_free()
                || (link.get_in_flight_count() > 0
                    && link.get_reply_count() != state.reply_count_when_queued)
            {
                self.write_chunks(outbox, state);
            }
            !state.unsent.is_empty()
        });
    }

    /// Waits until every queued byte is posted to its ring, or will never be.
    pub async fn wait_until_flushed(&self) {
        while !self.dirty_outboxes.borrow().is_empty() {
            self.session.back_off(0).await;
        }
    }

    fn write_chunks(&self, outbox: &Outbox, state: &mut OutboxState) {
        let _purpose = Purpose::Mailbox.enter();
        let (session, link) = (&self.session, self.get_home_link(outbox));
        if state.target.is_none() {
            let peer_count = session.directory.get_lease_count() / session.get_member_count();
            state.target = session.directory.get_slot(outbox.home, outbox.peer).and_then(|slot| {
                Some((self.ring_spaces.borrow_mut()[outbox.home].allocate(peer_count + 1)?, slot))
            });
        }
        let Some((ring, peer_slot)) = state.target else { return };
        if let Some(marks) = state.mark_read.as_ref().and_then(Ticket::get_data) {
            let word = u64::from_le_bytes(marks.as_chunks().0[1]);
            let position = outbox.stream.decode_mark(word, state.written_position);
            state.free_position = state.free_position.max(position);
            state.chunks.drain(..state.chunks.partition_point(|chunk| chunk.0 < position));
            state.mark_read = None;
        }

        let own_slot = session.lease.slots[outbox.home];
        let (mut chunk, mut sent_count) = (self.chunk_buffer.borrow_mut(), 0);
        let get_room = |state: &OutboxState| {
            (ring.get_capacity() + state.free_position - state.written_position) as usize
        };
        while sent_count < state.unsent.len() && get_room(state) > CHUNK_HEADER_BYTES {
            let rest = &state.unsent[sent_count..];
            let length = rest.len().min(get_room(state) - CHUNK_HEADER_BYTES).min(MAX_CHUNK_BYTES);
            let start = state.written_position;
            outbox.stream.encode_chunk(start, &rest[..length], &mut chunk);
            state.written_position += chunk.len() as u64;
            let mut bytes = &chunk[..];
            for (offset, piece_length) in ring.split_range(start..state.written_position) {
                let piece = bytes.split_off(..piece_length).expect("the pieces cover the chunk");
                link.write(session.scratch.locate(own_slot, offset), piece);
            }
            state.chunks.push_back((start, state.unsent_offset + sent_count as u64));
            sent_count += length;
        }
        if sent_count > 0 {
            state.unsent.drain(..sent_count);
            state.unsent_offset += sent_count as u64;
            let doorbell = outbox.stream.encode_doorbell(ring, state.written_position);
            link.write_word(session.scratch.locate_doorbell(peer_slot, own_slot), doorbell);
        }
        if get_room(state) < ring.get_capacity() as usize / 2 && state.mark_read.is_none() {
            let address = session.scratch.locate_read_marks(peer_slot, own_slot);
            state.mark_read = Some(link.read(address, 16));
        }
    }

    pub(super) async fn watch_peers(self: Rc<Self>, receiver: Rc<dyn Receiver>) {
        loop {
            self.session.directory.updated.wait().await;
            for outbox in self.outboxes.borrow().values() {
                if !self.session.directory.is_live(outbox.peer) && !outbox.is_suspect.replace(true)
                {
                    let task = self.clone().end_stream(outbox.clone(), receiver.clone());
                    self.session.spawner.spawn(task);
                }
            }
        }
    }

    async fn end_stream(self: Rc<Self>, outbox: Rc<Outbox>, receiver: Rc<dyn Receiver>) {
        let session = &self.session;
        if session.directory.check_live(outbox.peer).await {
            return outbox.is_suspect.set(false);
        }
        outbox.is_ending.set(true);
        session.directory.revoke_everywhere(outbox.peer).await;
        let target = outbox.state.borrow().target;
        let mut read_position = 0;
        if let Some((ring, peer_slot)) = target {
            let own_slot = session.lease.slots[outbox.home];
            let address = session.scratch.locate_read_marks(peer_slot, own_slot);
            let marks = wait_for_reply(self.get_home_link(&outbox).read(address, 8)).await;
            // The mark is the peer's only if the peer still had its slot after the read.
            session.directory.refresh_table(outbox.home).await;
            read_position = outbox.state.borrow().written_position;
            if session.directory.get_slot(outbox.home, outbox.peer).is_some() {
                read_position = outbox.stream.decode_mark(marks.get_word(0), read_position);
            }
            self.ring_spaces.borrow_mut()[outbox.home].free(ring);
        }
        self.drain_inboxes().await;
        self.outboxes.borrow_mut().remove(&outbox.peer);
        let state = outbox.state.take();
        let unmarked_chunk = state.chunks.iter().find(|chunk| chunk.0 >= read_position);
        let mut unmarked_offset = unmarked_chunk.map_or(state.unsent_offset, |chunk| chunk.1);
        if session.fabric.has_bug(SeededBug("retry-read-operations")) {
            unmarked_offset = 0;
        }
        receiver.handle_peer_end(outbox.peer, unmarked_offset);
    }
}
