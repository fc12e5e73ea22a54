//! Appends RESP2 or RESP3 values to a buffer.

use std::fmt::Display;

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
        // A scan page has two short lengths per entry. A fixed-size append needs no `memcpy` call.
        let format_digit = |value: usize| b'0' + (value % 10) as u8;
        let (tens, ones) = (format_digit(length / 10), format_digit(length));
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
