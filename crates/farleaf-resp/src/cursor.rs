//! The cursor of `RANGE`: `@` and the last key of a page in hexadecimal. It is ASCII because several
//! clients decode every reply as UTF-8.

use farleaf::Bytes;
use smallvec::SmallVec;

pub(crate) const CURSOR_MARKER: u8 = b'@';

pub(crate) fn encode_cursor(key: &[u8]) -> SmallVec<[u8; 64]> {
    let mut cursor = SmallVec::from_elem(CURSOR_MARKER, 1 + 2 * key.len());
    const_hex::encode_to_slice(key, &mut cursor[1..]).expect("there are two digits per byte");
    cursor
}

/// Returns the key that `digits`, a cursor without its marker, stands for.
pub(crate) fn decode_cursor(digits: &[u8]) -> Option<Bytes> {
    let mut key = Bytes::from_elem(0, digits.len() / 2);
    const_hex::decode_to_slice(digits, &mut key).ok().map(|()| key)
}
