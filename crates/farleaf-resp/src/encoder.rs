//! Appends RESP2 or RESP3 values to a buffer.

use std::fmt::Display;

use farleaf::Entries;

/// The header and the line end of the longest value.
const MAX_FRAMING_BYTES: usize = b"$65536\r\n\r\n".len();
/// Covers a bulk string of 32 bytes.
const SHORT_BULK_BYTES: usize = 48;

/// The protocol version of a connection, which `HELLO` selects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Protocol {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

pub(crate) struct Encoder<'a> {
    pub(crate) bytes: &'a mut Vec<u8>,
    pub(crate) protocol: Protocol,
}

impl Encoder<'_> {
    #[inline]
    pub(crate) fn write_status(&mut self, status: &'static str) {
        self.write_line(b'+', status.as_bytes());
    }

    /// `message` starts with its error code.
    pub(crate) fn write_error(&mut self, message: impl Display) {
        self.write_line(b'-', message.to_string().replace(['\r', '\n'], " ").as_bytes());
    }

    #[inline]
    pub(crate) fn write_integer(&mut self, value: i64) {
        self.write_line(b':', itoa::Buffer::new().format(value).as_bytes());
    }

    #[inline]
    pub(crate) fn write_bulk(&mut self, value: &[u8]) {
        self.write_length(b'$', value.len());
        self.bytes.extend_from_slice(value);
        self.bytes.extend_from_slice(b"\r\n");
    }

    /// Writes each key and each value of `entries` as a bulk string.
    pub(crate) fn write_entries(&mut self, entries: &Entries) {
        entries.prefetch();
        // One resize for the page is cheaper than a check of the capacity for each string.
        let start = self.bytes.len();
        let max_length = entries.get_byte_count() + 2 * MAX_FRAMING_BYTES * entries.len();
        self.bytes.resize(start + max_length + SHORT_BULK_BYTES, 0);
        let (target, mut end) = (self.bytes.as_mut_slice(), start);
        for (key, value) in entries.iter() {
            end += store_bulk(&mut target[end..], key);
            end += store_bulk(&mut target[end..], value);
        }
        self.bytes.truncate(end);
    }

    #[inline]
    pub(crate) fn write_optional_bulk(&mut self, value: Option<&[u8]>) {
        match (value, self.protocol) {
            (Some(value), _) => self.write_bulk(value),
            (None, Protocol::Resp2) => self.bytes.extend_from_slice(b"$-1\r\n"),
            (None, Protocol::Resp3) => self.bytes.extend_from_slice(b"_\r\n"),
        }
    }

    /// Writes text that a terminal client prints without escaping it.
    pub(crate) fn write_text(&mut self, text: &str) {
        match self.protocol {
            Protocol::Resp2 => self.write_bulk(text.as_bytes()),
            Protocol::Resp3 => {
                self.write_length(b'=', "txt:".len() + text.len());
                self.bytes.extend_from_slice(format!("txt:{text}\r\n").as_bytes());
            }
        }
    }

    #[inline]
    pub(crate) fn start_array(&mut self, length: usize) {
        self.write_length(b'*', length);
    }

    pub(crate) fn start_map(&mut self, pair_count: usize) {
        match self.protocol {
            Protocol::Resp2 => self.start_array(2 * pair_count),
            Protocol::Resp3 => self.write_length(b'%', pair_count),
        }
    }

    #[inline]
    fn write_length(&mut self, marker: u8, length: usize) {
        // A fixed-size append needs no `memcpy` call.
        let [tens, ones] = format_digits(length);
        match length {
            ..10 => self.bytes.extend_from_slice(&[marker, ones, b'\r', b'\n']),
            10..100 => self.bytes.extend_from_slice(&[marker, tens, ones, b'\r', b'\n']),
            _ => self.write_line(marker, itoa::Buffer::new().format(length).as_bytes()),
        }
    }

    #[inline]
    fn write_line(&mut self, marker: u8, line: &[u8]) {
        self.bytes.push(marker);
        self.bytes.extend_from_slice(line);
        self.bytes.extend_from_slice(b"\r\n");
    }
}

/// Stores `value` as a bulk string at the start of `target`, which has room for that and for
/// `SHORT_BULK_BYTES`. Returns its size.
#[inline(always)]
fn store_bulk(target: &mut [u8], value: &[u8]) -> usize {
    match value.len() {
        16..=32 => store_short_bulk::<16, 2>(target, value),
        10..16 => store_short_bulk::<8, 2>(target, value),
        8..10 => store_short_bulk::<8, 1>(target, value),
        4..8 => store_short_bulk::<4, 1>(target, value),
        _ => store_any_bulk(target, value),
    }
}

/// As [`store_bulk`], with two moves of `N` bytes for a `value` of `N` to `2 * N` bytes.
#[inline(always)]
fn store_short_bulk<const N: usize, const DIGIT_COUNT: usize>(
    target: &mut [u8],
    value: &[u8],
) -> usize {
    let ([tens, ones], length) = (format_digits(value.len()), value.len());
    let (header, body) = target[..SHORT_BULK_BYTES].split_at_mut(DIGIT_COUNT + 3);
    match DIGIT_COUNT {
        1 => header.copy_from_slice(&[b'$', ones, b'\r', b'\n']),
        _ => header.copy_from_slice(&[b'$', tens, ones, b'\r', b'\n']),
    }
    body[..N].copy_from_slice(&value[..N]);
    body[length - N..length].copy_from_slice(&value[length - N..]);
    body[length..length + 2].copy_from_slice(b"\r\n");
    DIGIT_COUNT + 3 + length + 2
}

fn store_any_bulk(target: &mut [u8], value: &[u8]) -> usize {
    let (mut digits, mut end) = (itoa::Buffer::new(), 0);
    for part in [b"$", digits.format(value.len()).as_bytes(), b"\r\n", value, b"\r\n"] {
        target[end..end + part.len()].copy_from_slice(part);
        end += part.len();
    }
    end
}

/// Returns the last two decimal digits of `value`.
#[inline]
fn format_digits(value: usize) -> [u8; 2] {
    [value / 10, value].map(|value| b'0' + (value % 10) as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_of_every_length_are_plain_bulk_strings() {
        let (text, mut entries) =
            ("0123456789abcdefghijklmnopqrstuvwxyz".repeat(4), Entries::default());
        let (mut expected, mut bytes) = (String::new(), Vec::new());
        for length in 0..120 {
            let (key, value) = (&text[..length], &text[length..120]);
            entries.push(key.as_bytes(), value.as_bytes());
            expected += &format!("${length}\r\n{key}\r\n${}\r\n{value}\r\n", value.len());
        }
        Encoder { bytes: &mut bytes, protocol: Protocol::Resp2 }.write_entries(&entries);
        assert_eq!(String::from_utf8(bytes).unwrap(), expected);
    }
}
