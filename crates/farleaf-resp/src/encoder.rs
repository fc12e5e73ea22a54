//! Appends RESP2 or RESP3 values to a buffer.

use std::fmt::Display;

use farleaf::Entries;

/// The header and the line end of the longest value.
const MAX_FRAMING_BYTES: usize = b"$65536\r\n\r\n".len();
/// A bulk string of up to this many bytes is stored with moves of a fixed size.
const MAX_SHORT_BYTES: usize = 32;
/// Those moves stay within this many bytes.
const SHORT_BULK_BYTES: usize = 48;

/// The headers of the bulk strings of up to `MAX_SHORT_BYTES`, by length and padded with zeros.
static SHORT_HEADERS: [[u8; 8]; MAX_SHORT_BYTES + 1] = {
    let (mut headers, mut length) = ([[0; 8]; MAX_SHORT_BYTES + 1], 0);
    while length < headers.len() {
        let (tens, ones) = (b'0' + length as u8 / 10, b'0' + length as u8 % 10);
        headers[length] = match length {
            ..10 => [b'$', ones, b'\r', b'\n', 0, 0, 0, 0],
            _ => [b'$', tens, ones, b'\r', b'\n', 0, 0, 0],
        };
        length += 1;
    }
    headers
};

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
        if value.len() > MAX_SHORT_BYTES {
            self.write_length(b'$', value.len());
            self.bytes.extend_from_slice(value);
            return self.bytes.extend_from_slice(b"\r\n");
        }
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; SHORT_BULK_BYTES]);
        let length = store_bulk(&mut self.bytes[start..], value);
        self.bytes.truncate(start + length);
    }

    /// Writes each key and each value of `entries` as a bulk string.
    pub(crate) fn write_entries(&mut self, entries: &Entries) {
        entries.prefetch();
        // One resize for the page is cheaper than a check of the capacity for each string.
        let start = self.bytes.len();
        let max_length = entries.get_byte_count() + 2 * MAX_FRAMING_BYTES * entries.len();
        self.bytes.resize(start + max_length + SHORT_BULK_BYTES, 0);
        let mut rest = &mut self.bytes[start..];
        for (key, value) in entries.iter() {
            let length = store_bulk(rest, key);
            rest = &mut rest[length..];
            let length = store_bulk(rest, value);
            rest = &mut rest[length..];
        }
        let unused_length = rest.len();
        self.bytes.truncate(self.bytes.len() - unused_length);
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
        self.write_line(marker, itoa::Buffer::new().format(length).as_bytes());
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
        16..=MAX_SHORT_BYTES => store_short_bulk::<16, 5>(target, value),
        10..16 => store_short_bulk::<8, 5>(target, value),
        8..10 => store_short_bulk::<8, 4>(target, value),
        4..8 => store_short_bulk::<4, 4>(target, value),
        _ => store_any_bulk(target, value),
    }
}

/// As [`store_bulk`], with two moves of `N` bytes for a `value` of `N` to `2 * N` bytes.
#[inline(always)]
fn store_short_bulk<const N: usize, const HEADER_BYTES: usize>(
    target: &mut [u8],
    value: &[u8],
) -> usize {
    let (target, length) = (&mut target[..SHORT_BULK_BYTES], value.len());
    target[..8].copy_from_slice(&SHORT_HEADERS[length]);
    let body = &mut target[HEADER_BYTES..];
    body[..N].copy_from_slice(&value[..N]);
    body[length - N..length].copy_from_slice(&value[length - N..]);
    body[length..length + 2].copy_from_slice(b"\r\n");
    HEADER_BYTES + length + 2
}

fn store_any_bulk(target: &mut [u8], value: &[u8]) -> usize {
    let (mut digits, mut end) = (itoa::Buffer::new(), 0);
    for part in [b"$", digits.format(value.len()).as_bytes(), b"\r\n", value, b"\r\n"] {
        target[end..end + part.len()].copy_from_slice(part);
        end += part.len();
    }
    end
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
