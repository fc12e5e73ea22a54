//! The checksum that starts each stored record, and binds it to its location.

use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;

pub(super) const CHECKSUM_BYTES: usize = 8;

/// Returns the checksum of `body`, which follows it at `offset` of the node `pointer`.
#[inline(always)]
pub(super) fn compute_checksum(
    checksum_key: &ChecksumKey,
    pointer: Pointer,
    offset: usize,
    body: &[u8],
) -> u64 {
    // Both factors are odd, so two locations that differ in one field never collide.
    let location = pointer.to_word().wrapping_mul(0x9e37_79b9_7f4a_7c15)
        ^ (offset as u64).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(32);
    checksum_key.hash_body(body) ^ location
}

/// Stores the checksum of the rest of `record` in its first bytes.
pub(super) fn seal_record(
    checksum_key: &ChecksumKey,
    pointer: Pointer,
    offset: usize,
    record: &mut [u8],
) {
    let (checksum, body) = record.split_at_mut(CHECKSUM_BYTES);
    checksum.copy_from_slice(&compute_checksum(checksum_key, pointer, offset, body).to_le_bytes());
}

/// Returns the rest of `record` if its checksum matches.
#[inline]
pub(super) fn open_record<'a>(
    checksum_key: &ChecksumKey,
    pointer: Pointer,
    offset: usize,
    record: &'a [u8],
) -> Option<&'a [u8]> {
    let (checksum, body) = record.split_first_chunk()?;
    (u64::from_le_bytes(*checksum) == compute_checksum(checksum_key, pointer, offset, body))
        .then_some(body)
}
