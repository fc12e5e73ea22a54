//! The request parser. It resumes where the input ended, so it examines each byte once, and the
//! arguments borrow from the input.

mod discarder;

use std::ops::Range;

use farleaf::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

pub(crate) use self::discarder::Discarder;
use crate::inline::{is_http_line, split_line};

/// Longest line that announces an array or a bulk string, without its line end.
const MAX_HEADER_BYTES: usize = 20;
/// Size of an empty bulk string, `$0\r\n\r\n`.
const MIN_ARGUMENT_BYTES: usize = 6;

/// Why the rest of a connection's input cannot be parsed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ProtocolError {
    #[error("expected {0}")]
    Expected(&'static str),
    #[error(
        "the request exceeds {0} bytes; the limit is {MAX_KEY_BYTES} for a key and \
         {MAX_VALUE_BYTES} for a value"
    )]
    TooLarge(usize),
    #[error("unbalanced quotes in an inline command")]
    UnbalancedQuotes,
    #[error("this port speaks RESP, not HTTP")]
    Http,
}

/// The arguments of one request. The first is the command name.
#[derive(Clone, Copy)]
pub(crate) struct Arguments<'a> {
    bytes: &'a [u8],
    ranges: &'a [Range<u32>],
}

impl<'a> Arguments<'a> {
    pub(crate) fn len(self) -> usize {
        self.ranges.len()
    }

    #[inline]
    pub(crate) fn get(self, index: usize) -> &'a [u8] {
        let range = &self.ranges[index];
        &self.bytes[range.start as usize..range.end as usize]
    }

    /// Returns the arguments after the first `count`.
    pub(crate) fn skip(self, count: usize) -> Self {
        Self { ranges: &self.ranges[count..], ..self }
    }

    #[inline]
    pub(crate) fn iter_from(self, start: usize) -> impl Iterator<Item = &'a [u8]> + Clone {
        (start..self.len()).map(move |index| self.get(index))
    }
}

#[derive(Default)]
pub(crate) struct Parser {
    /// The length of the input that has been examined.
    position: usize,
    /// The announced number of arguments, once the array header is parsed.
    argument_count: Option<usize>,
    ranges: Vec<Range<u32>>,
    /// The unescaped words of an inline command, which `ranges` then refers to.
    inline_words: Vec<u8>,
    /// The memory that `inline_words` and `ranges` will need for the examined part of an incomplete inline command.
    unsplit_bytes: usize,
}

impl Parser {
    /// Continues to parse the request at the start of `input`, which may only have grown since the
    /// last call. Returns the length of the request once it is complete. An empty line or array is
    /// a request without arguments.
    #[inline]
    pub(crate) fn parse(
        &mut self,
        input: &[u8],
        max_length: usize,
    ) -> Result<Option<usize>, ProtocolError> {
        let allowed = &input[..input.len().min(max_length)];
        let is_complete = match allowed.first() {
            None => false,
            Some(b'*') => self.parse_array(allowed, max_length)?,
            Some(_) => self.parse_inline(allowed)?,
        };
        if !is_complete && input.len() >= max_length {
            return Err(ProtocolError::TooLarge(max_length));
        }
        Ok(is_complete.then_some(self.position))
    }

    /// Returns the arguments of the complete request at the start of `input`.
    #[inline]
    pub(crate) fn get_arguments<'a>(&'a self, input: &'a [u8]) -> Arguments<'a> {
        let bytes = if input[0] == b'*' { input } else { &self.inline_words };
        Arguments { bytes, ranges: &self.ranges }
    }

    /// Returns the length of the examined part of the request.
    #[inline]
    pub(crate) fn get_length(&self) -> usize {
        self.position
    }

    /// Prepares for the next request.
    #[inline]
    pub(crate) fn reset(&mut self) {
        (self.position, self.argument_count) = (0, None);
        self.ranges.clear();
        self.inline_words.clear();
        self.unsplit_bytes = 0;
    }

    /// Frees the memory that a large request left.
    pub(crate) fn shrink_buffers(&mut self) {
        if self.position == 0 {
            self.ranges.shrink_to(16);
            self.inline_words.shrink_to(0);
        }
    }

    /// Returns the memory that it has, or will take at once when the line of an inline command ends.
    pub(crate) fn get_capacity_bytes(&self) -> usize {
        (self.ranges.capacity() * size_of::<Range<u32>>() + self.inline_words.capacity())
            .max(self.unsplit_bytes)
    }

    #[inline]
    fn parse_array(&mut self, input: &[u8], max_length: usize) -> Result<bool, ProtocolError> {
        let argument_count = match self.argument_count {
            Some(count) => count,
            None => {
                let Some((count, end)) = parse_header(input, 0)? else { return Ok(false) };
                if count > max_length / MIN_ARGUMENT_BYTES {
                    return Err(ProtocolError::TooLarge(max_length));
                }
                self.position = end;
                *self.argument_count.insert(count)
            }
        };
        while self.ranges.len() < argument_count {
            if input.get(self.position).is_some_and(|&marker| marker != b'$') {
                return Err(ProtocolError::Expected("'$' before an argument"));
            }
            let Some((length, start)) = parse_header(input, self.position)? else {
                return Ok(false);
            };
            let end = start.saturating_add(length);
            if end > max_length {
                return Err(ProtocolError::TooLarge(max_length));
            }
            match input.get(end..end + 2) {
                None => return Ok(false),
                Some(b"\r\n") => self.position = end + 2,
                Some(_) => return Err(ProtocolError::Expected("CRLF after an argument")),
            }
            self.ranges.push(start as u32..end as u32);
        }
        Ok(true)
    }

    fn parse_inline(&mut self, input: &[u8]) -> Result<bool, ProtocolError> {
        if self.argument_count.is_some() {
            return Ok(true);
        }
        let Some(offset) = input[self.position..].iter().position(|&byte| byte == b'\n') else {
            let added = &input[self.position..];
            let word_count = added.iter().filter(|byte| byte.is_ascii_whitespace()).count();
            self.unsplit_bytes += added.len() + word_count * size_of::<Range<u32>>();
            self.position = input.len();
            return Ok(false);
        };
        self.position += offset + 1;
        let line = &input[..self.position];
        if is_http_line(line) {
            return Err(ProtocolError::Http);
        }
        split_line(line, &mut self.inline_words, &mut self.ranges)
            .ok_or(ProtocolError::UnbalancedQuotes)?;
        self.argument_count = Some(self.ranges.len());
        Ok(true)
    }
}

/// Parses the decimal length after the marker at `start`. Returns it and the end of its line.
#[inline(always)]
fn parse_header(input: &[u8], start: usize) -> Result<Option<(usize, usize)>, ProtocolError> {
    match input.get(start + 1..).and_then(<[u8]>::first_chunk) {
        Some([ones @ b'0'..=b'9', b'\r', b'\n', _]) => Ok(Some(((ones - b'0').into(), start + 4))),
        Some([tens @ b'0'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n']) => {
            Ok(Some(((10 * (tens - b'0') + (ones - b'0')).into(), start + 5)))
        }
        _ => parse_any_header(input, start),
    }
}

fn parse_any_header(input: &[u8], start: usize) -> Result<Option<(usize, usize)>, ProtocolError> {
    let mut length: usize = 0;
    let mut position = start + 1;
    loop {
        match input.get(position..).unwrap_or_default() {
            [digit @ b'0'..=b'9', ..] if position - start < MAX_HEADER_BYTES => {
                length = length.saturating_mul(10).saturating_add(usize::from(digit - b'0'));
                position += 1;
            }
            [b'\r', b'\n', ..] if position > start + 1 => return Ok(Some((length, position + 2))),
            [] | [b'\r'] => return Ok(None),
            _ => return Err(ProtocolError::Expected("a length that is not negative, and CRLF")),
        }
    }
}

#[cfg(test)]
mod tests;
