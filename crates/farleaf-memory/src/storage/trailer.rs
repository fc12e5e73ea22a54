//! The end of an image, by which every release recognizes the images of every other.
//!
//! The last three words are the version, the length of a manifest that precedes them, and the checksum of
//! that manifest seeded with the version. Since version 3 the manifest is empty.

use std::io;

use farleaf_fabric::wire::WORD_BYTES;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::volume::{Buffer, Device};
use crate::redo::PAGE_BYTES;

pub(crate) const IMAGE_VERSION: u64 = 3;
const TRAILER_BYTES: usize = 3 * WORD_BYTES;
const MAX_MANIFEST_BYTES: u64 = 1 << 30;

/// Writes the last page of the file at `offset`.
pub(crate) fn write_trailer(device: &dyn Device, offset: u64) -> io::Result<()> {
    let mut buffer = Buffer::default();
    let page = buffer.get_bytes(PAGE_BYTES)?;
    let trailer = [IMAGE_VERSION, 0, xxh3_64_with_seed(&[], IMAGE_VERSION)].map(u64::to_le_bytes);
    page[PAGE_BYTES - TRAILER_BYTES..].copy_from_slice(trailer.as_flattened());
    device.write_durably(offset, page)
}

/// Returns the version and the manifest, or `None` if the trailer is invalid.
pub(crate) fn read_trailer(device: &(dyn Device + 'static)) -> io::Result<Option<(u64, Vec<u8>)>> {
    let Some(offset) = device.get_length()?.checked_sub(TRAILER_BYTES as u64) else {
        return Ok(None);
    };
    let mut buffer = Buffer::default();
    let words = device.read_range(offset, TRAILER_BYTES, &mut buffer)?.as_chunks().0;
    let [version, length, checksum] = [0, 1, 2].map(|index| u64::from_le_bytes(words[index]));
    if length > offset.min(MAX_MANIFEST_BYTES) {
        return Ok(None);
    }
    let manifest = device.read_range(offset - length, length as usize, &mut buffer)?;
    Ok((xxh3_64_with_seed(manifest, version) == checksum).then(|| (version, manifest.to_vec())))
}
