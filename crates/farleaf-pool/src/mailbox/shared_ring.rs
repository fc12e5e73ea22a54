//! Experiment: one ring per receiver, in which senders reserve space with `FAA` (journal/mailboxes.md).
//!
//! A chunk is a header word (32 bits of checksum, 16 of length, 16 of sequence number), the lease of
//! its sender, and its bytes. The receiver reads the tail word, and in the same frame the space that
//! the previous poll has shown as reserved. It skips holes and reads them again. Nothing here
//! survives a sender that dies between its `FAA` and its `WRITE`.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use farleaf_fabric::{Address, LeaseId, Link, Ticket};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::ring::Ring;
use super::{Mailbox, Receiver};
use crate::session::wait_for_reply;

const HEADER_BYTES: usize = 16;
const MAX_CHUNK_BYTES: usize = 16 << 10;

/// The sending side of one stream.
#[derive(Default)]
pub(super) struct Reservations {
    /// Each chunk without its checksum, its `FAA`, and a read of the head if one is needed.
    pending: VecDeque<(Vec<u8>, Ticket, Option<Ticket>)>,
    next_sequence: u16,
    /// The latest head that was read, and the end of the latest chunk.
    head: u64,
    end: u64,
}

impl Reservations {
    pub(super) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }
}

#[derive(Default)]
struct Stream {
    next_sequence: u16,
    unconsumed: Vec<u8>,
}

fn compute_checksum(position: u64, chunk: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(&chunk[4..], position) as u32 | 1).to_le_bytes()
}

fn get_word(ticket: &Ticket) -> Option<u64> {
    Some(u64::from_le_bytes(*ticket.get_data()?.first_chunk()?))
}

/// Returns the sender, the sequence number and the payload of a valid chunk at the start of `bytes`.
fn decode_chunk(position: u64, bytes: &[u8]) -> Option<(LeaseId, u16, &[u8])> {
    let header: &[u8; HEADER_BYTES] = bytes.first_chunk().filter(|header| header[0] & 1 == 1)?;
    let length = usize::from(u16::from_le_bytes([header[4], header[5]]));
    let chunk = bytes.get(..HEADER_BYTES + length.next_multiple_of(8))?;
    let sender = LeaseId(u64::from_le_bytes(header.as_chunks().0[1]));
    let sequence = u16::from_le_bytes([header[6], header[7]]);
    (header[..4] == compute_checksum(position, chunk))
        .then(|| (sender, sequence, &chunk[HEADER_BYTES..][..length]))
}

impl Mailbox {
    fn get_shared_ring(&self) -> Ring {
        let pages = self.session.scratch.get_ring_pages();
        Ring { first_page: pages.start, page_count: 1 << pages.len().ilog2() }
    }

    /// Returns the addresses of the tail and the head of the ring in `slot`.
    fn locate_bounds(&self, slot: u32) -> [Address; 2] {
        [0, 1].map(|index| self.session.scratch.locate_doorbell(slot, index))
    }

    /// Reserves space for `bytes` in the ring in `slot`.
    pub(super) fn reserve_chunks(
        &self,
        link: &Link,
        slot: u32,
        bytes: &[u8],
        reservations: &mut Reservations,
    ) {
        let [tail, head] = self.locate_bounds(slot);
        for payload in bytes.chunks(MAX_CHUNK_BYTES) {
            let mut chunk = vec![0; 4];
            chunk.extend((payload.len() as u16).to_le_bytes());
            chunk.extend(reservations.next_sequence.to_le_bytes());
            chunk.extend(self.session.lease.id.0.to_le_bytes());
            chunk.extend(payload);
            chunk.resize(chunk.len().next_multiple_of(8), 0);
            reservations.next_sequence = reservations.next_sequence.wrapping_add(1);
            let reservation = link.fetch_and_add(tail, chunk.len() as u64);
            let is_head_old =
                reservations.end > reservations.head + self.get_shared_ring().get_capacity() / 2;
            reservations.pending.push_back((
                chunk,
                reservation,
                is_head_old.then(|| link.read(head, 8)),
            ));
        }
    }

    /// Writes the chunks whose space is reserved and free.
    pub(super) fn write_reserved(&self, link: &Link, slot: u32, reservations: &mut Reservations) {
        let ring = self.get_shared_ring();
        while let Some((chunk, reservation, head_read)) = reservations.pending.front_mut()
            && let Some(position) = get_word(reservation)
        {
            if let Some(ticket) = head_read {
                let Some(head) = get_word(ticket) else { return };
                reservations.head = reservations.head.max(head);
            }
            reservations.end = position + chunk.len() as u64;
            if reservations.end > reservations.head + ring.get_capacity() {
                *head_read = Some(link.read(self.locate_bounds(slot)[1], 8));
                return;
            }
            let checksum = compute_checksum(position, chunk);
            chunk[..4].copy_from_slice(&checksum);
            let mut bytes = &chunk[..];
            for (offset, length) in ring.split_range(position..reservations.end) {
                let piece = bytes.split_off(..length).expect("the pieces cover the chunk");
                link.write(self.session.scratch.locate(slot, offset), piece);
            }
            reservations.pending.pop_front();
        }
    }

    pub(super) async fn poll_shared_ring(self: Rc<Self>, receiver: Rc<dyn Receiver>) {
        let (session, ring) = (&self.session, self.get_shared_ring());
        let home = session.directory.get_home(session.lease.id);
        let (link, slot) = (&session.lease.links[home], session.lease.slots[home]);
        let [tail_address, head_address] = self.locate_bounds(slot);
        let (mut streams, mut holes) = (FxHashMap::default(), Vec::<Range<u64>>::new());
        // The space below `tail` is delivered or in `holes`.
        let mut tail = 0;
        loop {
            let tail_read = link.read(tail_address, 8);
            let read_hole = |hole: Range<u64>| {
                let read_piece = |(at, length)| link.read(session.scratch.locate(slot, at), length);
                (hole.start, ring.split_range(hole).map(read_piece).collect::<Vec<_>>())
            };
            let reads: Vec<_> = holes.drain(..).map(read_hole).collect();
            wait_for_reply(link.ping()).await;
            let mut chunks = Vec::new();
            for (start, pieces) in &reads {
                let pieces = pieces.iter().map(|it| it.get_data().expect("the ping came later"));
                let bytes = pieces.collect::<Vec<_>>().concat();
                split_chunks(*start, &bytes, &mut streams, &mut holes, &mut chunks);
            }
            let head = holes.first().map_or(tail, |hole| hole.start);
            let has_delivered = !chunks.is_empty();
            if has_delivered {
                // The head stands in for the marks, which would need a word per sender.
                self.latest_mark.replace(Some(link.write_word(head_address, head)));
            }
            for sender in chunks {
                let stream = streams.get_mut(&sender).expect("the stream has a chunk");
                let consumed_count = receiver.clone().receive_bytes(sender, &stream.unconsumed);
                stream.unconsumed.drain(..consumed_count);
            }
            let reserved_end = wait_for_reply(tail_read).await.get_word(0);
            // A range may end inside a chunk, which then stays a hole and is joined with the rest.
            let end = reserved_end.min(head + ring.get_capacity());
            if end > tail && !self.is_closed.get() {
                add_hole(&mut holes, std::mem::replace(&mut tail, end)..end);
            }
            self.poll_count.set(self.poll_count.get() + 1);
            self.polled.notify_all();
            if has_delivered || !holes.is_empty() {
                self.has_peers.set(true);
                self.expect_messages();
            } else {
                self.wait_for_next_poll().await;
            }
            if !self.pause.get().is_zero() && holes.is_empty() {
                self.is_paused.set(true);
                session.fabric.sleep(self.pause.get()).await;
                self.is_paused.set(false);
            }
        }
    }
}

fn add_hole(holes: &mut Vec<Range<u64>>, positions: Range<u64>) {
    match holes.last_mut().filter(|hole| hole.end == positions.start) {
        Some(hole) => hole.end = positions.end,
        None => holes.push(positions),
    }
}

/// Appends each chunk of `bytes` that is next in its stream to that stream, and its sender to
/// `senders`. The other words become `holes`.
fn split_chunks(
    start: u64,
    bytes: &[u8],
    streams: &mut FxHashMap<LeaseId, Stream>,
    holes: &mut Vec<Range<u64>>,
    senders: &mut Vec<LeaseId>,
) {
    let mut offset = 0;
    while offset < bytes.len() {
        let position = start + offset as u64;
        if let Some((sender, sequence, payload)) = decode_chunk(position, &bytes[offset..])
            && let stream = streams.entry(sender).or_default()
            && stream.next_sequence == sequence
        {
            stream.next_sequence = sequence.wrapping_add(1);
            stream.unconsumed.extend_from_slice(payload);
            senders.push(sender);
            offset += HEADER_BYTES + payload.len().next_multiple_of(8);
        } else {
            add_hole(holes, position..position + 8);
            offset += 8;
        }
    }
}
