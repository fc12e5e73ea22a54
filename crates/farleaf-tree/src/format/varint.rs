//! Unsigned integers in LEB128, and byte strings that are prefixed with their length.

/// Returns the encoded size of `value`, which is less than 16,384.
#[inline]
pub(crate) fn get_varint_length(value: usize) -> usize {
    1 + usize::from(value >= 0x80)
}

#[inline]
pub(crate) fn push_varint(buffer: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        buffer.push(value as u8 | 0x80);
        value >>= 7;
    }
    buffer.push(value as u8);
}

#[inline(always)]
pub(crate) fn take_varint(bytes: &mut &[u8]) -> Option<usize> {
    let first = *bytes.split_off_first()?;
    if first < 0x80 {
        return Some(first.into());
    }
    let mut value = usize::from(first & 0x7f);
    for shift in (7..usize::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Appends `number` in the zigzag encoding.
pub(crate) fn push_signed(buffer: &mut Vec<u8>, number: i64) {
    push_varint(buffer, (number << 1 ^ number >> 63) as usize);
}

#[inline]
pub(crate) fn take_signed(bytes: &mut &[u8]) -> Option<i64> {
    take_varint(bytes).map(|it| (it >> 1) as i64 ^ -((it & 1) as i64))
}

#[inline]
pub(crate) fn push_string(buffer: &mut Vec<u8>, string: &[u8]) {
    push_varint(buffer, string.len());
    buffer.extend_from_slice(string);
}

#[inline(always)]
pub(crate) fn take_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_varint(bytes)?;
    bytes.split_off(..length)
}
