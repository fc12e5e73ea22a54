//! The format of overflow nodes, which hold the values that are too large for a leaf.
//!
//! An overflow node is immutable: a checksum, the key length and the chunk length, the
//! key, and one chunk of the value. The key lets recovery tell whether the node is linked. The
//! leaf stores a *reference*: the length of the value in 4 bytes, then a pointer for each chunk.
//!
//! The top bit of that length marks the reference to an [envelope](super::envelope). A small envelope is stored in
//! place of a reference, and has the next bit set too.

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::{NODE_BYTES, Pointer};

use super::checksum::{CHECKSUM_BYTES, open_record, seal_record};
use crate::entries::StoredValue;

/// Largest value that is stored in its leaf.
pub(crate) const MAX_INLINE_BYTES: usize = 1024;
const ENVELOPE_FLAG: u32 = 1 << 31;
pub(super) const INLINE_ENVELOPE_FLAGS: u32 = ENVELOPE_FLAG | 1 << 30;
const HEADER_BYTES: usize = 12;
/// It takes the role of the offset in the checksum. No record of a tree node has this offset.
const CHECKSUM_DOMAIN: usize = NODE_BYTES;

pub(crate) fn get_chunk_capacity(key: &[u8]) -> usize {
    NODE_BYTES - HEADER_BYTES - key.len()
}

pub(crate) fn get_node_length(key: &[u8], chunk_length: usize) -> usize {
    (HEADER_BYTES + key.len() + chunk_length).next_multiple_of(8)
}

pub(crate) fn encode_node(
    checksum_key: &ChecksumKey,
    pointer: Pointer,
    key: &[u8],
    chunk: &[u8],
) -> Vec<u8> {
    let lengths = [key, chunk].map(|bytes| (bytes.len() as u16).to_le_bytes());
    let mut image = [&[0; CHECKSUM_BYTES][..], lengths.as_flattened(), key, chunk].concat();
    seal_record(checksum_key, pointer, CHECKSUM_DOMAIN, &mut image);
    image.resize(get_node_length(key, chunk.len()), 0);
    image
}

/// Returns the key and the chunk, if `image` is an overflow node of that generation.
pub(crate) fn decode_node<'a>(
    checksum_key: &ChecksumKey,
    pointer: Pointer,
    image: &'a [u8],
) -> Option<(&'a [u8], &'a [u8])> {
    let [key_low, key_high, chunk_low, chunk_high] = *image.get(CHECKSUM_BYTES..)?.first_chunk()?;
    let key_length = usize::from(u16::from_le_bytes([key_low, key_high]));
    let chunk_length = usize::from(u16::from_le_bytes([chunk_low, chunk_high]));
    let record = image.get(..HEADER_BYTES + key_length + chunk_length)?;
    let body = open_record(checksum_key, pointer, CHECKSUM_DOMAIN, record)?;
    Some(body[HEADER_BYTES - CHECKSUM_BYTES..].split_at(key_length))
}

pub(crate) fn encode_reference(value_length: usize, pointers: &[Pointer]) -> Vec<u8> {
    let words = pointers.iter().flat_map(|pointer| pointer.to_word().to_le_bytes());
    (value_length as u32).to_le_bytes().into_iter().chain(words).collect()
}

/// Records in `reference` that its value is an envelope.
pub(crate) fn mark_envelope(reference: &mut [u8]) {
    reference[3] |= ENVELOPE_FLAG.to_le_bytes()[3];
}

#[inline]
fn has_flags(reference: &[u8], flags: u32) -> bool {
    reference.first_chunk().is_some_and(|word| u32::from_le_bytes(*word) & flags == flags)
}

impl StoredValue<'_> {
    /// Returns whether it is an envelope, or the reference to one.
    #[inline]
    pub(crate) fn is_envelope(self) -> bool {
        self.is_reference && has_flags(self.bytes, ENVELOPE_FLAG)
    }

    /// Returns whether its contents are in overflow nodes.
    #[inline]
    pub(crate) fn is_overflow(self) -> bool {
        self.is_reference && !has_flags(self.bytes, INLINE_ENVELOPE_FLAGS)
    }
}

/// Returns the length of the value in overflow nodes and the pointers to its chunks. A small envelope has none.
pub(crate) fn decode_reference(reference: &[u8]) -> (usize, impl Iterator<Item = Pointer>) {
    let parts =
        reference.split_first_chunk().filter(|_| !has_flags(reference, INLINE_ENVELOPE_FLAGS));
    let (length, words) = parts.unwrap_or((&[0; 4], &[]));
    let pointers =
        words.as_chunks().0.iter().map(|word| Pointer::from_word(u64::from_le_bytes(*word)));
    ((u32::from_le_bytes(*length) & !ENVELOPE_FLAG) as usize, pointers)
}
