//! Inline commands: one line of words, with the quoting rules of Redis.

use std::ops::Range;

/// Returns whether `line` is the request line or a header of an HTTP request. A web page can make a
/// browser send one to this port, and its body must not run as commands.
pub(crate) fn is_http_line(line: &[u8]) -> bool {
    let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    words.next().is_some_and(|first| first.ends_with(b":") || first.eq_ignore_ascii_case(b"POST"))
        || matches!(words.next_back(), Some([b'H', b'T', b'T', b'P', b'/', _, b'.', _]))
}

/// Appends the unescaped words of `line` to `words`, and their positions to `ranges`. Returns
/// `None` if a quote is not closed, or is not followed by white space.
pub(crate) fn split_line(
    mut line: &[u8],
    words: &mut Vec<u8>,
    ranges: &mut Vec<Range<u32>>,
) -> Option<()> {
    while !line.trim_ascii_start().is_empty() {
        let start = words.len() as u32;
        line = take_word(line.trim_ascii_start(), words)?;
        ranges.push(start..words.len() as u32);
    }
    Some(())
}

/// Appends the first word of `line` to `words`, and returns the rest of the line.
fn take_word<'a>(mut line: &'a [u8], words: &mut Vec<u8>) -> Option<&'a [u8]> {
    while let [byte, rest @ ..] = line
        && !byte.is_ascii_whitespace()
    {
        if matches!(byte, b'"' | b'\'') {
            let rest = take_quoted(rest, *byte, words)?;
            return rest.first().is_none_or(u8::is_ascii_whitespace).then_some(rest);
        }
        words.push(*byte);
        line = rest;
    }
    Some(line)
}

/// Appends the text before the closing `quote` to `words`, and returns what follows it.
fn take_quoted<'a>(mut text: &'a [u8], quote: u8, words: &mut Vec<u8>) -> Option<&'a [u8]> {
    let parse_digit = |digit: &u8| char::from(*digit).to_digit(16);
    loop {
        let (byte, rest) = match (quote, text) {
            (b'"', [b'\\', b'x', high, low, rest @ ..])
                if high.is_ascii_hexdigit() && low.is_ascii_hexdigit() =>
            {
                ((parse_digit(high)? * 16 + parse_digit(low)?) as u8, rest)
            }
            (b'"', [b'\\', escaped, rest @ ..]) => (unescape_byte(*escaped), rest),
            (b'\'', [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
            (_, [byte, rest @ ..]) if *byte == quote => return Some(rest),
            (_, [byte, rest @ ..]) => (*byte, rest),
            (_, []) => return None,
        };
        words.push(byte);
        text = rest;
    }
}

fn unescape_byte(escaped: u8) -> u8 {
    match escaped {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => other,
    }
}
