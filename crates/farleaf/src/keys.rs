//! Encodes tuples as keys whose byte order equals the order of the tuples.
//!
//! | Field type | Encoding |
//! | --- | --- |
//! | `u8` to `u128` | Big-endian, fixed width |
//! | `i8` to `i128` | The same with the sign bit inverted |
//! | `str`, `String`, `[u8]`, `Vec<u8>` | Each `00` becomes `00 FF`, and `00 00` ends the field |
//!
//! A tuple is the concatenation of its fields. There are no type tags, so the reader must know the
//! types, and an integer literal needs its type: `7_u16`, not `7`.
//!
//! ```
//! use farleaf::keys;
//!
//! let key = keys::encode(&(7_u16, 1_700_000_000_000_000_u64, 42_u64));
//! assert_eq!(key.len(), 18);
//! assert!(key.starts_with(&keys::encode(&7_u16)));
//! assert_eq!(keys::decode::<(u16, u64, u64)>(&key), Ok((7, 1_700_000_000_000_000, 42)));
//! assert!(keys::encode(&("a", 9_u8)) < keys::encode(&("ab", 0_u8)));
//! ```

use std::ops::Bound;

use farleaf_tree::{Bytes, KeyRange};

const ESCAPED_ZERO: [u8; 2] = [0x00, 0xff];
const TERMINATOR: [u8; 2] = [0x00, 0x00];

/// A value that can be a key or a field of one.
pub trait Encode {
    /// Appends the encoding to `key`. No encoding may be a prefix of another of the same type.
    fn append_to(&self, key: &mut Bytes);
}

/// A value that can be read back from its [`Encode`] form.
pub trait Decode: Sized {
    /// Removes one value from the start of `key`.
    fn take_from(key: &mut &[u8]) -> Result<Self, DecodeError>;
}

/// Why a key is not the encoding of the requested type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)]
pub enum DecodeError {
    #[error("the key ends inside a field")]
    Truncated,
    #[error("the key has {0} bytes after its last field")]
    TrailingBytes(usize),
    #[error("a string field has the invalid escape sequence 00 {0:02X}")]
    InvalidEscape(u8),
    #[error("a string field is not valid UTF-8")]
    InvalidUtf8,
}

/// Returns the key of `value`.
#[inline]
pub fn encode(value: &(impl Encode + ?Sized)) -> Bytes {
    let mut key = Bytes::new();
    value.append_to(&mut key);
    key
}

/// Decodes the whole of `key`.
#[inline]
pub fn decode<T: Decode>(mut key: &[u8]) -> Result<T, DecodeError> {
    let value = T::take_from(&mut key)?;
    if key.is_empty() { Ok(value) } else { Err(DecodeError::TrailingBytes(key.len())) }
}

/// Returns the range of the keys that start with `prefix`. The encoding of the leading fields of a
/// tuple is such a prefix.
pub fn get_prefix_range(prefix: impl AsRef<[u8]>) -> KeyRange {
    let prefix = prefix.as_ref();
    let end = prefix.iter().rposition(|&byte| byte != u8::MAX).map_or(Bound::Unbounded, |index| {
        let mut successor = Bytes::from_slice(&prefix[..=index]);
        successor[index] += 1;
        Bound::Excluded(successor)
    });
    KeyRange { start: Bound::Included(Bytes::from_slice(prefix)), end }
}

// `MIN` is 0 for an unsigned type and the sign bit for a signed one.
macro_rules! implement_integers {
    ($($integer:ty),*) => {$(
        impl Encode for $integer {
            #[inline]
            fn append_to(&self, key: &mut Bytes) {
                key.extend_from_slice(&(self ^ Self::MIN).to_be_bytes());
            }
        }

        impl Decode for $integer {
            #[inline]
            fn take_from(key: &mut &[u8]) -> Result<Self, DecodeError> {
                let (field, rest) = key.split_first_chunk().ok_or(DecodeError::Truncated)?;
                *key = rest;
                Ok(Self::from_be_bytes(*field) ^ Self::MIN)
            }
        }
    )*};
}

implement_integers!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128);

macro_rules! implement_tuples {
    ($(($($field:ident $index:tt),+)),*) => {$(
        impl<$($field: Encode),+> Encode for ($($field,)+) {
            #[inline]
            fn append_to(&self, key: &mut Bytes) {
                $(self.$index.append_to(key);)+
            }
        }

        impl<$($field: Decode),+> Decode for ($($field,)+) {
            #[inline]
            fn take_from(key: &mut &[u8]) -> Result<Self, DecodeError> {
                Ok(($($field::take_from(key)?,)+))
            }
        }
    )*};
}

implement_tuples!(
    (A 0),
    (A 0, B 1),
    (A 0, B 1, C 2),
    (A 0, B 1, C 2, D 3),
    (A 0, B 1, C 2, D 3, E 4),
    (A 0, B 1, C 2, D 3, E 4, F 5)
);

impl<T: Encode + ?Sized> Encode for &T {
    #[inline]
    fn append_to(&self, key: &mut Bytes) {
        T::append_to(self, key);
    }
}

impl Encode for [u8] {
    fn append_to(&self, key: &mut Bytes) {
        for &byte in self {
            match byte {
                0 => key.extend_from_slice(&ESCAPED_ZERO),
                _ => key.push(byte),
            }
        }
        key.extend_from_slice(&TERMINATOR);
    }
}

impl Encode for Vec<u8> {
    fn append_to(&self, key: &mut Bytes) {
        self.as_slice().append_to(key);
    }
}

impl Encode for str {
    fn append_to(&self, key: &mut Bytes) {
        self.as_bytes().append_to(key);
    }
}

impl Encode for String {
    fn append_to(&self, key: &mut Bytes) {
        self.as_bytes().append_to(key);
    }
}

impl Decode for Vec<u8> {
    fn take_from(key: &mut &[u8]) -> Result<Self, DecodeError> {
        let mut field = Vec::new();
        loop {
            match u8::take_from(key)? {
                0 => match [0, u8::take_from(key)?] {
                    TERMINATOR => return Ok(field),
                    ESCAPED_ZERO => field.push(0),
                    [_, byte] => return Err(DecodeError::InvalidEscape(byte)),
                },
                byte => field.push(byte),
            }
        }
    }
}

impl Decode for String {
    fn take_from(key: &mut &[u8]) -> Result<Self, DecodeError> {
        String::from_utf8(Vec::take_from(key)?).map_err(|_| DecodeError::InvalidUtf8)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeBounds;

    use super::*;

    /// Returns a short string over the bytes that escaping and prefix ranges treat specially.
    fn generate_bytes(random: &mut fastrand::Rng) -> Vec<u8> {
        (0..random.usize(..4)).map(|_| [0, 1, 0xfe, 0xff][random.usize(..4)]).collect()
    }

    #[test]
    fn encodes_fixed_bytes() {
        let key = encode(&(0x0102_u16, 0x0304_0506_0708_090a_u64, 0x0b0c_0d0e_0f10_1112_u64));
        assert_eq!(key.to_vec(), (1..=18).collect::<Vec<u8>>());
        assert_eq!(&encode(&(-1_i16, "a\0"))[..], b"\x7f\xffa\x00\xff\x00\x00");
    }

    #[test]
    fn preserves_order_and_decodes() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut generate_tuple = || {
            let (first, second) = (generate_bytes(&mut random), generate_bytes(&mut random));
            (first, random.i8(..) / 64, second, random.i64(..))
        };
        for _ in 0..100_000 {
            let (left, right) = (generate_tuple(), generate_tuple());
            assert_eq!(encode(&left).cmp(&encode(&right)), left.cmp(&right));
            assert_eq!(decode(&encode(&left)), Ok(left));
        }
    }

    #[test]
    fn prefix_range_holds_exactly_the_keys_with_the_prefix() {
        let mut random = fastrand::Rng::with_seed(2);
        for _ in 0..100_000 {
            let (prefix, key) = (generate_bytes(&mut random), generate_bytes(&mut random));
            let KeyRange { start, end } = get_prefix_range(&prefix);
            assert_eq!((start, end).contains(&Bytes::from_slice(&key)), key.starts_with(&prefix));
        }
    }

    #[test]
    fn rejects_malformed_keys() {
        assert_eq!(decode::<u16>(&[1]), Err(DecodeError::Truncated));
        assert_eq!(decode::<u16>(&[1, 2, 3]), Err(DecodeError::TrailingBytes(1)));
        assert_eq!(decode::<String>(b"a\0"), Err(DecodeError::Truncated));
        assert_eq!(decode::<String>(b"a\0\x01"), Err(DecodeError::InvalidEscape(1)));
        assert_eq!(decode::<String>(b"\xff\0\0"), Err(DecodeError::InvalidUtf8));
    }
}
