//! Appends RESP2 or RESP3 values to a buffer.

use std::fmt::Display;

use farleaf::Entries;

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
        if !farleaf_fabric::Experiment::NoPagePrefetch.is_enabled() {
            entries.prefetch();
        }
        for (key, value) in entries.iter() {
            self.write_short_bulk(key);
            self.write_short_bulk(value);
        }
    }

    /// As [`Encoder::write_bulk`]. A value of 10 to 32 bytes takes a few moves of fixed size, and no
    /// call of `memcpy`.
    #[inline(always)]
    fn write_short_bulk(&mut self, value: &[u8]) {
        const HEADER_BYTES: usize = b"$10\r\n".len();
        let (start, length) = (self.bytes.len(), value.len());
        if !(10..=32).contains(&length)
            || farleaf_fabric::Experiment::NoFixedBulkCopies.is_enabled()
        {
            return self.write_bulk(value);
        }
        self.bytes.extend_from_slice(&[0; 48]);
        let (header, target) = self.bytes[start..][..48].split_at_mut(HEADER_BYTES);
        let [tens, ones] = format_digits(length);
        header.copy_from_slice(&[b'$', tens, ones, b'\r', b'\n']);
        for offset in [0, 8, 16, 24].map(|offset| (length - 8).min(offset)) {
            target[offset..offset + 8].copy_from_slice(&value[offset..offset + 8]);
        }
        target[length..length + 2].copy_from_slice(b"\r\n");
        self.bytes.truncate(start + HEADER_BYTES + length + 2);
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
