//! The two ends of one stream.
//!
//! The writer sets a *doorbell* in the slot of the reader, which names the ring and how far it is
//! written. The reader stores its consumed offset beside that, which frees the ring. Answers are
//! expected, so their reader polls the ring itself, and their doorbell is set only once per ring.
//!
//! To move to a ring of another size, the writer stops until the reader has consumed the old one. Positions
//! continue in the new one. A reader of answers stores its offset only now and then, and reads the doorbell
//! only while it has no ring, so it does both whenever answers are late.

use std::collections::VecDeque;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, Link, Ticket};

use super::doorbells::FIRST_COUNTED_SLOT;
use super::ring::{CHUNK_HEADER_BYTES, MAX_CHUNK_BYTES, Ring, StreamId};
use crate::scratch::Channel;
use crate::session::Session;

/// The location of a stream.
#[derive(Clone, Copy)]
pub(super) struct Stream {
    pub(super) id: StreamId,
    pub(super) channel: Channel,
    pub(super) member: usize,
    pub(super) writer_slot: u32,
    pub(super) reader_slot: u32,
}

impl Stream {
    pub(super) fn get_link(self, session: &Session) -> &Link {
        session.get_member_link(self.member)
    }

    pub(super) fn locate_doorbell(self, session: &Session) -> Address {
        session.scratch.locate_doorbell(self.reader_slot, self.channel, self.writer_slot)
    }

    pub(super) fn locate_consumed_offset(self, session: &Session) -> Address {
        session.scratch.locate_consumed_offset(self.reader_slot, self.channel, self.writer_slot)
    }
}

#[derive(Default)]
pub(super) struct StreamWriter {
    pub(super) unsent: Vec<u8>,
    /// Stream offset of the first byte of `unsent`.
    unsent_offset: u64,
    ring: Option<Ring>,
    /// A doorbell has named `ring`.
    is_announced: bool,
    /// Nothing more is written to `ring`.
    is_moving: bool,
    /// Bytes have waited for room since the last [`StreamWriter::resize_ring`].
    was_full: bool,
    pub(super) written_position: u64,
    /// The reader has finished with the ring up to here.
    free_position: u64,
    /// The ring position and the stream offset at which each chunk past `free_position` starts.
    chunks: VecDeque<(u64, u64)>,
    offset_read: Option<Ticket>,
}

impl StreamWriter {
    pub(super) fn from_offset(unsent_offset: u64) -> Self {
        Self { unsent_offset, ..Self::default() }
    }

    /// Returns the stream offset of the next byte that is added to `unsent`.
    #[inline]
    pub(super) fn get_end_offset(&self) -> u64 {
        self.unsent_offset + self.unsent.len() as u64
    }

    /// Returns the stream offset of the first chunk from ring position `position` on.
    pub(super) fn find_offset(&self, position: u64) -> u64 {
        let chunk = self.chunks.iter().find(|chunk| chunk.0 >= position);
        chunk.map_or(self.unsent_offset, |chunk| chunk.1)
    }

    #[inline]
    pub(super) fn has_ring(&self) -> bool {
        self.ring.is_some()
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.unsent.len() as u64 > 2 * self.ring.map_or(0, Ring::get_capacity)
    }

    /// Takes one of `peer_count` rings if there is none yet. Returns whether there is one.
    #[inline]
    pub(super) fn acquire_ring(
        &mut self,
        session: &Session,
        stream: Stream,
        peer_count: usize,
    ) -> bool {
        if self.ring.is_none() {
            let space = &mut session.mailbox_space.rings.borrow_mut()[stream.member];
            self.ring = space.allocate(stream.channel, peer_count);
            self.is_announced = false;
        }
        self.ring.is_some()
    }

    /// Starts or continues a move to a new ring, if the size of this one does not suit `peer_count`.
    pub(super) fn resize_ring(&mut self, session: &Session, stream: Stream, peer_count: usize) {
        let Some(ring) = self.ring else { return };
        self.is_moving |= {
            let space = &session.mailbox_space.rings.borrow()[stream.member];
            (std::mem::take(&mut self.was_full) && space.can_grow(ring, stream.channel, peer_count))
                || space.should_shrink(ring, stream.channel, peer_count)
        };
        if self.is_moving {
            self.update_ring(session, stream, peer_count);
        }
    }

    /// Handles the consumed offset that has been read. Returns the ring, if chunks may be written to it.
    #[inline]
    fn update_ring(
        &mut self,
        session: &Session,
        stream: Stream,
        peer_count: usize,
    ) -> Option<Ring> {
        if let Some(word) = self.offset_read.as_ref().and_then(get_word) {
            let position = stream.id.decode_offset(word, self.written_position);
            self.free_position = self.free_position.max(position);
            self.chunks.drain(..self.chunks.partition_point(|chunk| chunk.0 < position));
            self.offset_read = None;
        }
        if self.is_moving {
            if self.free_position < self.written_position {
                self.post_offset_read(session, stream);
                return None;
            }
            // The pages that this frees suffice for the new ring, so a stream never loses its ring.
            session.fabric.count_event("ring_resized");
            self.free_ring(session, stream.member);
        }
        self.acquire_ring(session, stream, peer_count);
        self.ring
    }

    fn post_offset_read(&mut self, session: &Session, stream: Stream) {
        let address = stream.locate_consumed_offset(session);
        self.offset_read.get_or_insert_with(|| stream.get_link(session).read(address, WORD_BYTES));
    }

    /// Posts as much of `unsent` as fits. The first call takes one of `peer_count` rings.
    pub(super) fn write_chunks(&mut self, session: &Session, stream: Stream, peer_count: usize) {
        let (link, space) = (stream.get_link(session), &session.mailbox_space);
        let Some(ring) = self.update_ring(session, stream, peer_count) else { return };
        let end_position = self.free_position + ring.get_capacity();
        let (mut chunk, mut sent_count) = (space.chunk_buffer.borrow_mut(), 0);
        while sent_count < self.unsent.len()
            && let room = (end_position - self.written_position) as usize
            && room > CHUNK_HEADER_BYTES
        {
            let (rest, start) = (&self.unsent[sent_count..], self.written_position);
            let length = rest.len().min(room - CHUNK_HEADER_BYTES).min(MAX_CHUNK_BYTES);
            stream.id.bind_ring(ring).encode_chunk(
                session.get_checksum_key(),
                start,
                &rest[..length],
                &mut chunk,
            );
            self.written_position += chunk.len() as u64;
            let mut bytes = &chunk[..];
            for (offset, piece_length) in ring.split_range(start..self.written_position) {
                let piece = bytes.split_off(..piece_length).expect("the pieces cover the chunk");
                link.write(session.scratch.locate(stream.writer_slot, offset), piece);
            }
            self.chunks.push_back((start, self.unsent_offset + sent_count as u64));
            sent_count += length;
        }
        if sent_count > 0 && (stream.channel == Channel::Requests || !self.is_announced) {
            self.is_announced = true;
            let doorbell = stream.id.encode_doorbell(ring, self.written_position);
            link.write_word(stream.locate_doorbell(session), doorbell);
            if stream.channel == Channel::Requests && stream.writer_slot >= FIRST_COUNTED_SLOT {
                link.fetch_and_add(session.scratch.locate_doorbell_counter(stream.reader_slot), 1);
            }
        }
        assert!(self.written_position <= end_position, "a chunk overwrites no unconsumed one");
        self.unsent.drain(..sent_count);
        self.unsent_offset += sent_count as u64;
        self.was_full |= !self.unsent.is_empty();
        if end_position - self.written_position < ring.get_capacity() / 2 {
            self.post_offset_read(session, stream);
        }
    }

    /// Returns the ring to the slot on `member`. A reader finds none of its chunks there any more.
    pub(super) fn free_ring(&mut self, session: &Session, member: usize) {
        self.is_moving = false;
        if let Some(ring) = self.ring.take() {
            session.mailbox_space.rings.borrow_mut()[member].free(ring);
        }
    }
}

#[derive(Default)]
pub(super) struct StreamReader {
    doorbell: u64,
    /// Known after the first doorbell.
    ring: Option<Ring>,
    /// The end of the chunks that the doorbell or a chunk header has announced.
    announced_position: u64,
    /// The end of the chunks that have been decoded.
    read_position: u64,
    /// The consumed offset that was posted last.
    stored_position: u64,
    /// The one or two pieces of the read in flight.
    pieces: [Option<Ticket>; 2],
    /// The decoded bytes that the consumer has not taken, because they end inside a message.
    pub(super) unconsumed: Vec<u8>,
}

impl StreamReader {
    pub(super) fn has_ring(&self) -> bool {
        self.ring.is_some()
    }

    /// Returns the size of the ring, or 0.
    pub(super) fn get_page_count(&self) -> usize {
        self.ring.map_or(0, |ring| ring.page_count)
    }

    pub(super) fn is_reading(&self) -> bool {
        self.pieces[0].is_some()
    }

    pub(super) fn get_unread_count(&self) -> u64 {
        self.announced_position.saturating_sub(self.read_position)
    }

    /// Handles the current value of the doorbell, and returns the ring bytes that it adds.
    #[inline]
    pub(super) fn update_doorbell(&mut self, session: &Session, id: StreamId, word: u64) -> u64 {
        let mut previous_position = self.announced_position;
        if std::mem::replace(&mut self.doorbell, word) != word
            && let Some((ring, position)) = id.decode_doorbell(word, self.read_position)
            && ring.first_page + ring.page_count <= session.scratch.get_ring_pages().end
        {
            if self.ring.replace(ring) != Some(ring) {
                // The old ring was consumed, so whatever was expected of it is void.
                (self.pieces, previous_position) = (Default::default(), self.read_position);
            }
            self.announced_position = position.max(previous_position);
        }
        self.announced_position - previous_position
    }

    /// Posts a read of the announced chunks, and of `extra_length` bytes behind them.
    pub(super) fn post_read(&mut self, session: &Session, stream: Stream, extra_length: u64) {
        let Some(ring) = self.ring else { return };
        let length = self.get_unread_count() + extra_length.next_multiple_of(WORD_BYTES as u64);
        let positions = self.read_position..self.read_position + length.min(ring.get_capacity());
        let mut pieces = ring.split_range(positions).map(|(offset, length)| {
            let address = session.scratch.locate(stream.writer_slot, offset);
            let read = stream.get_link(session).read(address, length);
            // An answer acknowledges a commit, which must be durable. A request depends on nothing.
            if stream.channel == Channel::Requests { read.into_provisional() } else { read }
        });
        self.pieces = [pieces.next(), pieces.next()];
    }

    /// Appends the valid chunks of the finished read to `unconsumed`. If there were any, it posts the
    /// consumed offset where that is needed, and returns that write.
    pub(super) fn finish_read(&mut self, session: &Session, stream: Stream) -> Option<Ticket> {
        let (pieces, start) = (std::mem::take(&mut self.pieces), self.read_position);
        let mut buffer = session.mailbox_space.chunk_buffer.borrow_mut();
        let chunks = match pieces.each_ref().map(|it| it.as_ref().and_then(Ticket::get_data)) {
            [Some(first), Some(second)] => {
                buffer.clear();
                buffer.extend(first.iter().chain(second));
                &buffer[..]
            }
            [first, _] => first?,
        };
        let id = stream.id.bind_ring(self.ring?);
        let decoded_length =
            id.decode_chunks(session.get_checksum_key(), start, chunks, &mut self.unconsumed);
        self.read_position += decoded_length as u64;
        if (self.read_position..=start + chunks.len() as u64).contains(&self.announced_position) {
            // An announced chunk that is invalid was torn, or the slot of its writer was released.
            self.announced_position = self.read_position;
        }
        if stream.channel == Channel::Answers {
            // Old bytes can resemble a header, so the reads grow toward its length in steps.
            let length = id.peek_chunk_length(self.read_position, &chunks[decoded_length..]);
            let max_length = (8 * chunks.len() as u64).min(self.ring?.get_capacity());
            self.announced_position =
                self.announced_position.max(self.read_position + length.min(max_length));
        }
        let step = match stream.channel {
            Channel::Requests => 1,
            Channel::Answers => self.ring?.get_capacity() / 4,
        };
        if start / step == self.read_position / step {
            None
        } else {
            self.store_offset(session, stream)
        }
    }

    /// Posts the consumed offset and returns that write, unless it has been posted before.
    pub(super) fn store_offset(&mut self, session: &Session, stream: Stream) -> Option<Ticket> {
        assert!(self.stored_position <= self.read_position, "a consumed offset never decreases");
        (std::mem::replace(&mut self.stored_position, self.read_position) != self.read_position)
            .then(|| {
                let word = stream.id.encode_offset(self.read_position);
                stream.get_link(session).write_word(stream.locate_consumed_offset(session), word)
            })
    }
}

/// Returns the first word of the result of `ticket`, if its frame has succeeded.
pub(super) fn get_word(ticket: &Ticket) -> Option<u64> {
    Some(u64::from_le_bytes(*ticket.get_data()?.first_chunk()?))
}
