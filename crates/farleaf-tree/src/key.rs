//! Comparison of keys and fences, and their positions on a number line.
//!
//! A range is `[low, high)`. An empty `high` stands for infinity.

use std::cmp::Ordering;
use std::ops::Deref;

use smallvec::SmallVec;

/// A byte string that needs no allocation up to 24 bytes. Create one with `Bytes::from_slice`.
pub type Bytes = SmallVec<[u8; 24]>;

/// A key this close to the low fence, as a share of the range, is in the last leaf of an ascending
/// run: the high fence of such a leaf is far beyond its entries.
pub(crate) const OPEN_RANGE_POSITION: f32 = 1.0 / 4096.0;

/// The largest [`Bytes`] that needs no allocation.
pub(crate) const INLINE_BYTES: usize = 24;
/// The bytes of a key that its head holds.
pub(crate) const HEAD_BYTES: usize = 15;

/// A position in the key space.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Probe<'a> {
    pub(crate) key: &'a [u8],
    /// The position is just below `key`, which is then a high fence.
    pub(crate) is_below: bool,
}

impl<'a> Probe<'a> {
    pub(crate) fn at(key: &'a [u8]) -> Self {
        Self { key, is_below: false }
    }

    pub(crate) fn below(high: &'a [u8]) -> Self {
        Self { key: high, is_below: true }
    }

    #[inline]
    pub(crate) fn is_infinite(self) -> bool {
        self.is_below && self.key.is_empty()
    }

    /// Returns the head of the key, or the largest number for infinity.
    #[inline]
    pub(crate) fn get_head(self) -> u128 {
        if self.is_infinite() { u128::MAX } else { get_head(self.key) }
    }

    /// Returns whether the position is left of a range that starts at `low`.
    #[inline(always)]
    pub(crate) fn is_before(self, low: &[u8]) -> bool {
        !self.is_infinite() && self.is_before_ordering(compare_keys(self.key, low))
    }

    /// As [`Probe::is_before`] for a finite position, given how its key compares with `low`.
    #[inline]
    pub(crate) fn is_before_ordering(self, ordering: Ordering) -> bool {
        ordering.is_lt() || (self.is_below && ordering.is_eq())
    }

    /// Returns whether the position is right of a range that ends at `high`.
    #[inline(always)]
    pub(crate) fn is_after(self, high: &[u8]) -> bool {
        !high.is_empty() && !self.is_before(high)
    }

    #[inline]
    pub(crate) fn is_within(self, low: &[u8], high: &[u8]) -> bool {
        !self.is_before(low) && !self.is_after(high)
    }
}

/// Returns the first eight bytes as a big-endian number, padded with zeros.
#[inline]
pub(crate) fn load_word(bytes: &[u8]) -> u64 {
    let length = bytes.len();
    if let Some(word) = bytes.first_chunk() {
        u64::from_be_bytes(*word)
    } else if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        let (first, last) = (u32::from_be_bytes(*first), u32::from_be_bytes(*last));
        u64::from(first) << 32 | u64::from(last) << (64 - 8 * length)
    } else if length > 0 {
        let place_byte = |index: usize| u64::from(bytes[index]) << (56 - 8 * index);
        place_byte(0) | place_byte(length / 2) | place_byte(length - 1)
    } else {
        0
    }
}

/// Returns the first 15 bytes and then the length, capped at 16. Heads order as their keys do,
/// except that keys of 16 bytes or more may tie.
#[inline]
pub(crate) fn get_head(key: &[u8]) -> u128 {
    match key.first_chunk() {
        Some(chunk) => u128::from_be_bytes(*chunk) & !0xff | 16,
        None => {
            u128::from(load_word(key)) << 64 | u128::from(get_coordinate(key, 8) | key.len() as u64)
        }
    }
}

/// Returns whether the key of `head` has more bytes than its head holds.
#[inline]
pub(crate) fn is_truncated(head: u128) -> bool {
    usize::from(head as u8) > HEAD_BYTES
}

/// Returns the length of the longest common prefix.
#[inline(always)]
pub(crate) fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    if let (Some(left), Some(right)) = (left.first_chunk(), right.first_chunk())
        && let difference @ 1.. = u128::from_le_bytes(*left) ^ u128::from_le_bytes(*right)
    {
        return difference.trailing_zeros() as usize / 8;
    }
    let (offset, left_word, right_word) = find_different_words(left, right);
    let count = offset + (left_word ^ right_word).leading_zeros() as usize / 8;
    count.min(left.len()).min(right.len())
}

/// Returns the offset of the first words in which two keys differ, and those words. If one key starts with the
/// other, they are the last words of the shorter one.
#[inline(always)]
fn find_different_words(left: &[u8], right: &[u8]) -> (usize, u64, u64) {
    let Some(last_offset) = left.len().min(right.len()).checked_sub(8) else {
        return (0, load_word(left), load_word(right));
    };
    // The last words overlap the previous ones, so no load takes a branch on the length.
    let mut offset = 0;
    loop {
        let [left_word, right_word] = [left, right].map(|key| load_word(&key[offset..offset + 8]));
        if left_word != right_word || offset == last_offset {
            return (offset, left_word, right_word);
        }
        offset = last_offset.min(offset + 8);
    }
}

/// Compares by unsigned bytes. For short keys this is faster than a call of `memcmp`.
#[inline(always)]
pub(crate) fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    let (_, left_word, right_word) = find_different_words(left, right);
    left_word.cmp(&right_word).then(left.len().cmp(&right.len()))
}

/// Returns the eight bytes after the first `skip_count` as a number.
#[inline]
pub(crate) fn get_coordinate(key: &[u8], skip_count: usize) -> u64 {
    let Some(last_start) = key.len().checked_sub(8) else {
        return load_word(key.get(skip_count..).unwrap_or_default());
    };
    // A shifted load takes no branch on the number of bytes that remain.
    let start = skip_count.min(last_start);
    load_word(&key[start..start + 8]).unbounded_shl(8 * (skip_count - start) as u32)
}

/// Returns `(key - low) / (high - low)`, with keys read as fractions in base 256.
#[inline]
pub(crate) fn interpolate(key: &[u8], low: &[u8], high: &[u8]) -> f32 {
    let skip_count = count_common_bytes(low, high).min(count_common_bytes(low, key));
    let origin = get_coordinate(low, skip_count);
    let end = if high.is_empty() { u64::MAX } else { get_coordinate(high, skip_count) };
    let distance = get_coordinate(key, skip_count).saturating_sub(origin);
    distance as f32 / end.saturating_sub(origin).max(1) as f32
}

/// Copies a key or a value. `Bytes::clone` copies byte by byte, and `Bytes::from_slice` calls
/// `memcpy`.
#[inline(always)]
pub fn copy_bytes(bytes: &[u8]) -> Bytes {
    // These words stay in registers. A later move of overlapping stores would wait for them.
    if let (Some(first), Some(last), ..=INLINE_BYTES) =
        (bytes.first_chunk::<16>(), bytes.last_chunk(), bytes.len())
    {
        let rest = u64::from_le_bytes(*last).unbounded_shr(8 * (INLINE_BYTES - bytes.len()) as u32);
        let mut buffer = [0; INLINE_BYTES];
        buffer[..16].copy_from_slice(first);
        buffer[16..].copy_from_slice(&rest.to_le_bytes());
        return Bytes::from_buf_and_len(buffer, bytes.len());
    }
    join_key(bytes, &[])
}

/// Returns the concatenation of `prefix` and `suffix`.
#[inline(always)]
pub(crate) fn join_key(prefix: &[u8], suffix: &[u8]) -> Bytes {
    let length = prefix.len() + suffix.len();
    if length > INLINE_BYTES {
        return Bytes::from_vec([prefix, suffix].concat());
    }
    let mut buffer = [0; INLINE_BYTES];
    copy_short(&mut buffer[..prefix.len()], prefix);
    copy_short(&mut buffer[prefix.len()..length], suffix);
    Bytes::from_buf_and_len(buffer, length)
}

/// Returns the lowest key that starts with `prefix` and has `coordinate` after it.
#[inline]
pub(crate) fn create_fence(prefix: &[u8], coordinate: u64) -> Bytes {
    join_key(prefix, &coordinate.to_be_bytes()[..8 - coordinate.trailing_zeros() as usize / 8])
}

/// A key whose suffix is replaced with one fixed-size move.
pub(crate) struct KeyBuffer {
    bytes: [u8; Self::CAPACITY],
    length: usize,
}

impl KeyBuffer {
    /// The longest prefix and the longest suffix that a block can declare.
    const CAPACITY: usize = 768;

    #[inline]
    pub(crate) fn new(key: &[u8]) -> Self {
        let mut buffer = Self { bytes: [0; Self::CAPACITY], length: 0 };
        buffer.replace_suffix(0, key, key.len());
        buffer
    }

    /// Keeps the first `prefix_length` bytes, and appends the first `length` of `source`.
    #[inline(always)]
    pub(crate) fn replace_suffix(&mut self, prefix_length: usize, source: &[u8], length: usize) {
        let target = &mut self.bytes[prefix_length..];
        match source.first_chunk::<16>() {
            Some(chunk) if length <= 16 => target[..16].copy_from_slice(chunk),
            _ => target[..length].copy_from_slice(&source[..length]),
        }
        self.length = prefix_length + length;
    }

    /// Returns the key, followed by any bytes.
    #[inline]
    pub(crate) fn get_padded(&self) -> &[u8] {
        &self.bytes
    }
}

impl Deref for KeyBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// Copies at most [`INLINE_BYTES`] with three overlapping moves.
#[inline(always)]
fn copy_short(target: &mut [u8], source: &[u8]) {
    #[inline(always)]
    fn copy_in_thirds<const N: usize>(target: &mut [u8], source: &[u8]) {
        let last_start = source.len() - N;
        for start in [0, last_start.min(N), last_start] {
            target[start..start + N].copy_from_slice(&source[start..start + N]);
        }
    }
    match source.len() {
        8.. => copy_in_thirds::<8>(target, source),
        4.. => copy_in_thirds::<4>(target, source),
        1.. => copy_in_thirds::<1>(target, source),
        0 => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn word_comparison_agrees_with_slice_comparison() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut generate_key =
            || (0..random.usize(..20)).map(|_| random.u8(..9) / 8 * 255).collect::<Vec<u8>>();
        for _ in 0..100_000 {
            let (left, right) = (generate_key(), generate_key());
            assert_eq!(compare_keys(&left, &right), left.cmp(&right), "{left:?} {right:?}");
            assert_eq!(copy_bytes(&left)[..], left[..]);
            let heads = (get_head(&left), get_head(&right));
            if heads.0 != heads.1 || !is_truncated(heads.0) {
                assert_eq!(heads.0.cmp(&heads.1), left.cmp(&right), "{left:?} {right:?}");
            }
            let expected = left.iter().zip(&right).take_while(|(a, b)| a == b).count();
            assert_eq!(count_common_bytes(&left, &right), expected, "{left:?} {right:?}");
        }
    }
}
