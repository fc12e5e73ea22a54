//! The format of a ring and of the words that describe it.
//!
//! A ring carries a byte stream in chunks. A chunk is one header word (16 bits of length, 8 of
//! tag, 40 of checksum) and its bytes, padded to a word. Positions count ring bytes and never wrap.
//!
//! Scratch slots are reused, so every word and chunk is bound to its pair of leases.

use std::ops::Range;

use farleaf_fabric::LeaseId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ChecksumKey;
use crate::scratch::{Channel, MAX_PAGES, PAGE_BYTES};

pub(super) const CHUNK_HEADER_BYTES: usize = 8;
pub(super) const MAX_CHUNK_BYTES: usize = 0xfff8;
const TAG_SHIFT: u32 = 40;
/// A doorbell has this many bits for a position in words. The first page and the size of its ring follow.
const PAGE_SHIFT: u32 = 23;
const DOORBELL_POSITION_MASK: u64 = (1 << PAGE_SHIFT) - 1;
const OFFSET_POSITION_MASK: u64 = (1 << TAG_SHIFT) - 1;

/// Where a ring is in its sender's scratch slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ring {
    pub(super) first_page: usize,
    /// A power of two.
    pub(super) page_count: usize,
}

impl Ring {
    pub(super) fn get_capacity(self) -> u64 {
        self.page_count as u64 * PAGE_BYTES
    }

    /// Returns the one or two contiguous pieces of `positions`, as slot offsets and lengths.
    pub(super) fn split_range(self, positions: Range<u64>) -> impl Iterator<Item = (u64, usize)> {
        let base = self.first_page as u64 * PAGE_BYTES;
        let start = positions.start % self.get_capacity();
        let length = positions.end - positions.start;
        let first_length = length.min(self.get_capacity() - start);
        [(base + start, first_length as usize), (base, (length - first_length) as usize)]
            .into_iter()
            .filter(|piece| piece.1 > 0)
    }
}

/// The identity of the requests of one lease to another, or of their answers.
#[derive(Clone, Copy)]
pub(super) struct StreamId(u64);

impl StreamId {
    pub(super) fn new(sender: LeaseId, receiver: LeaseId, channel: Channel) -> Self {
        let name = [sender.0, channel as u64].map(u64::to_le_bytes);
        Self(xxh3_64_with_seed(name.as_flattened(), receiver.0) | 1 << 63)
    }

    /// Returns the identity of the chunks in `ring`. A reader then decodes no chunk of a new ring through
    /// an old one that overlaps it, and so never passes the position in the doorbell of the new one.
    pub(super) fn bind_ring(self, ring: Ring) -> Self {
        Self(self.0 ^ (self.encode_doorbell(ring, 0) & OFFSET_POSITION_MASK) << 23)
    }

    fn add_tag(self, payload: u64) -> u64 {
        self.0 >> TAG_SHIFT << TAG_SHIFT | payload
    }

    fn matches_tag(self, word: u64) -> bool {
        word >> TAG_SHIFT == self.0 >> TAG_SHIFT
    }

    pub(super) fn encode_doorbell(self, ring: Ring, written_position: u64) -> u64 {
        let size_shift = u64::from(ring.page_count.trailing_zeros());
        let position = (written_position / 8) & DOORBELL_POSITION_MASK;
        self.add_tag(size_shift << 36 | (ring.first_page as u64) << PAGE_SHIFT | position)
    }

    /// Returns the ring and how far it is written, given how far the receiver has read it.
    pub(super) fn decode_doorbell(self, word: u64, read_position: u64) -> Option<(Ring, u64)> {
        let ring = Ring {
            first_page: ((word >> PAGE_SHIFT) % MAX_PAGES) as usize,
            page_count: 1 << (word >> 36 & 15),
        };
        let unread = (word.wrapping_sub(read_position / 8) & DOORBELL_POSITION_MASK) * 8;
        (self.matches_tag(word) && unread <= ring.get_capacity())
            .then_some((ring, read_position + unread))
    }

    pub(super) fn encode_offset(self, position: u64) -> u64 {
        self.add_tag((position / 8) & OFFSET_POSITION_MASK)
    }

    /// Returns the position of a consumed offset, which is at most `written_position`.
    pub(super) fn decode_offset(self, word: u64, written_position: u64) -> u64 {
        let lag = ((written_position / 8).wrapping_sub(word) & OFFSET_POSITION_MASK) * 8;
        if self.matches_tag(word) { written_position.saturating_sub(lag) } else { 0 }
    }

    fn compute_chunk_header(self, key: &ChecksumKey, position: u64, bytes: &[u8]) -> u64 {
        let checksum = key.hash_body(bytes) >> 24 << 24;
        self.compute_seed(position) ^ checksum ^ bytes.len() as u64
    }

    /// Returns the tag of a chunk at `position`, and the bits that bind its checksum to that position.
    fn compute_seed(self, position: u64) -> u64 {
        let seed = (self.0 ^ position).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (seed.rotate_left(24) | 1 << 16) >> 16 << 16
    }

    /// Returns the ring bytes of the chunk at `position` if `bytes` probably start with its header
    /// and end before it does, and otherwise 0.
    pub(super) fn peek_chunk_length(self, position: u64, bytes: &[u8]) -> u64 {
        let Some(header) = bytes.first_chunk().map(|it| u64::from_le_bytes(*it)) else { return 0 };
        let length = CHUNK_HEADER_BYTES + (header as u16 as usize).next_multiple_of(8);
        let has_tag = (header ^ self.compute_seed(position)) >> 16 & 0xff == 0;
        if has_tag && length > bytes.len() { length as u64 } else { 0 }
    }

    /// Replaces `chunk` with the chunk that holds `bytes` at `position`.
    pub(super) fn encode_chunk(
        self,
        key: &ChecksumKey,
        position: u64,
        bytes: &[u8],
        chunk: &mut Vec<u8>,
    ) {
        chunk.clear();
        chunk.extend_from_slice(&self.compute_chunk_header(key, position, bytes).to_le_bytes());
        chunk.extend_from_slice(bytes);
        chunk.resize(chunk.len().next_multiple_of(8), 0);
    }

    /// Appends the bytes of `chunks`, which start at `position`, to `stream`. Stops at a chunk that is
    /// incomplete or does not belong to this stream, and returns the length before it.
    pub(super) fn decode_chunks(
        self,
        key: &ChecksumKey,
        position: u64,
        chunks: &[u8],
        stream: &mut Vec<u8>,
    ) -> usize {
        let mut length = 0;
        while let Some((header, rest)) = chunks[length..].split_first_chunk::<CHUNK_HEADER_BYTES>()
            && let header = u64::from_le_bytes(*header)
            && let Some(bytes) = rest.get(..header as u16 as usize)
            && header == self.compute_chunk_header(key, position + length as u64, bytes)
        {
            stream.extend_from_slice(bytes);
            length += CHUNK_HEADER_BYTES + bytes.len().next_multiple_of(8);
        }
        length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_and_chunks_decode_only_in_their_own_stream() {
        let own = StreamId::new(LeaseId(5), LeaseId(6), Channel::Requests);
        let other = StreamId::new(LeaseId(5), LeaseId(6), Channel::Answers);
        let ring = Ring { first_page: 8188, page_count: 4 };
        let position = (1 << 43) + 24;
        let doorbell = own.encode_doorbell(ring, position);
        assert_eq!(own.decode_doorbell(doorbell, position - 800), Some((ring, position)));
        assert_eq!(other.decode_doorbell(doorbell, position - 800), None);
        assert_eq!(own.decode_offset(own.encode_offset(position - 800), position), position - 800);
        assert_eq!(other.decode_offset(own.encode_offset(position), position), 0);

        let key = &ChecksumKey::from([1; 32]);
        let (mut chunk, mut stream) = (Vec::new(), Vec::new());
        own.encode_chunk(key, position, b"parcel", &mut chunk);
        assert_eq!(other.decode_chunks(key, position, &chunk, &mut stream), 0);
        assert_eq!(own.bind_ring(ring).decode_chunks(key, position, &chunk, &mut stream), 0);
        assert_eq!(own.decode_chunks(key, position + 16_384, &chunk, &mut stream), 0);
        assert_eq!(own.decode_chunks(key, position, &chunk[..8], &mut stream), 0);
        assert_eq!(own.decode_chunks(key, position, &chunk, &mut stream), 16);
        assert_eq!(stream, b"parcel");
        assert_eq!(own.peek_chunk_length(position, &chunk[..8]), 16);
        assert_eq!(own.peek_chunk_length(position, &[0xfe; 8]), 0);
    }

    /// The third word of these payloads cancels a constant of XXH3, which then ignores the fourth.
    #[test]
    fn no_payload_makes_a_torn_chunk_valid() {
        let id = StreamId::new(LeaseId(5), LeaseId(6), Channel::Requests);
        let (key, mut chunk) = (&ChecksumKey::from([1; 32]), Vec::new());
        let start = b"0123456789abcdef\xde\xd4\x6d\xe9\x83\x90\x97\xdb";
        id.encode_chunk(key, 0, &[&start[..], b"new word"].concat(), &mut chunk);
        chunk[CHUNK_HEADER_BYTES + start.len()..].copy_from_slice(b"old word");
        assert_eq!(id.decode_chunks(key, 0, &chunk, &mut Vec::new()), 0);
    }
}
