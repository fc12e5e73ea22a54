//! Translates the arguments of data commands into index requests.

use std::ops::Bound;

use farleaf::{
    Bytes, Condition, Error, KeyRange, MAX_KEY_BYTES, MAX_VALUE_BYTES, Request, Write,
    parse_integer,
};

use crate::commands::{Command, KeysCommand, Quoted, Refusal, is_keyword};
use crate::cursor::{CURSOR_MARKER, decode_cursor};
use crate::parser::Arguments;
use crate::reply_format::Source;

const DEFAULT_PAGE_LIMIT: usize = 1000;
/// A larger `LIMIT` means the same, since a page ends at about 1 MiB.
const MAX_PAGE_LIMIT: usize = 1 << 20;

#[inline]
pub(crate) fn check_key(key: &[u8]) -> Result<&[u8], Refusal> {
    if key.len() <= MAX_KEY_BYTES {
        Ok(key)
    } else {
        Err(Refusal::TooLarge(Error::KeyTooLarge(key.len())))
    }
}

#[inline]
pub(crate) fn check_value(value: &[u8]) -> Result<&[u8], Refusal> {
    if value.len() <= MAX_VALUE_BYTES {
        Ok(value)
    } else {
        Err(Refusal::TooLarge(Error::ValueTooLarge(value.len())))
    }
}

/// Returns the request of a `command` for one key, and the source of its reply.
#[inline(always)]
pub(crate) fn parse_single_key(
    command: Command,
    arguments: Arguments<'_>,
) -> Result<(Request, Source), Refusal> {
    let (write, source) = match command {
        Command::Set => {
            let write = parse_set(arguments)?;
            let source =
                if write.return_previous { Source::PreviousValue } else { Source::Operation };
            (write, source)
        }
        Command::SetAbsent => {
            (Write { condition: Condition::Absent, ..parse_set(arguments)? }, Source::Applied)
        }
        Command::Increment { is_negated } => {
            (parse_increment(arguments, is_negated)?, Source::Operation)
        }
        _ => {
            debug_assert_eq!(command, Command::Get);
            let key = Bytes::from_slice(check_key(arguments.get(1))?);
            return Ok((Request::Get(key), Source::Operation));
        }
    };
    Ok((Request::Write(write), source))
}

/// `INCR key` and `INCRBY key amount`, or `DECR` and `DECRBY` if `is_negated`.
fn parse_increment(arguments: Arguments<'_>, is_negated: bool) -> Result<Write, Refusal> {
    let amount = arguments.iter_from(2).next().map_or(Some(1), parse_integer);
    let amount = amount.ok_or(Refusal::Invalid("value is not an integer or out of range"))?;
    let amount = if is_negated { amount.checked_neg() } else { Some(amount) };
    let amount = amount.ok_or(Refusal::Invalid("decrement would overflow"))?;
    Ok(Write::for_increment(Bytes::from_slice(check_key(arguments.get(1))?), amount))
}

/// `SET key value [NX | XX | IFEQ old] [GET]`
#[inline]
fn parse_set(arguments: Arguments<'_>) -> Result<Write, Refusal> {
    let mut write = Write {
        key: Bytes::from_slice(check_key(arguments.get(1))?),
        value: Some(Bytes::from_slice(check_value(arguments.get(2))?)),
        condition: Condition::Always,
        return_previous: false,
    };
    let mut options = arguments.iter_from(3);
    while let Some(option) = options.next() {
        let condition = if is_keyword(option, "NX") {
            Condition::Absent
        } else if is_keyword(option, "XX") {
            Condition::Present
        } else if is_keyword(option, "IFEQ") {
            let expected =
                options.next().ok_or(Refusal::Invalid("syntax error: IFEQ needs a value"))?;
            Condition::Equals(check_value(expected)?.into())
        } else if is_keyword(option, "GET") {
            write.return_previous = true;
            continue;
        } else {
            return Err(Refusal::UnknownOption("SET", Quoted::new(option)));
        };
        // As in Valkey, NX and XX may repeat.
        let is_repeated_flag =
            write.condition == condition && !matches!(condition, Condition::Equals(_));
        if write.condition != Condition::Always && !is_repeated_flag {
            return Err(Refusal::Invalid("syntax error: NX, XX and IFEQ exclude each other"));
        }
        write.condition = condition;
    }
    Ok(write)
}

/// Returns the request of `command` for one of its keys, which was checked.
pub(crate) fn create_key_request(command: KeysCommand, key: &[u8]) -> Request {
    let key = Bytes::from_slice(key);
    match command {
        KeysCommand::MultiGet | KeysCommand::Exists => Request::Get(key),
        KeysCommand::Delete => Request::Write(Write::for_delete(key)),
    }
}

/// `RANGE min max [REV] [LIMIT n]`
pub(crate) fn parse_scan(arguments: Arguments<'_>) -> Result<Request, Refusal> {
    let range = parse_range(arguments)?;
    let (mut reverse, mut limit) = (false, DEFAULT_PAGE_LIMIT);
    let mut options = arguments.iter_from(3);
    while let Some(option) = options.next() {
        if is_keyword(option, "REV") {
            reverse = true;
        } else if is_keyword(option, "LIMIT") {
            let count = options.next().and_then(parse_limit);
            limit = count.ok_or(Refusal::Invalid("LIMIT needs a positive integer"))?;
        } else {
            return Err(Refusal::UnknownOption("RANGE", Quoted::new(option)));
        }
    }
    Ok(Request::Scan { range, reverse, limit })
}

/// Parses the `min` and `max` of `RANGE` and `DELRANGE`.
pub(crate) fn parse_range(arguments: Arguments<'_>) -> Result<KeyRange, Refusal> {
    let (min, max) = (arguments.get(1), arguments.get(2));
    let range = KeyRange { start: parse_bound(min)?, end: parse_bound(max)? };
    if min == b"+" || max == b"-" {
        // No key is below the empty key.
        return Ok(KeyRange { start: Bound::Unbounded, end: Bound::Excluded(Bytes::new()) });
    }
    Ok(range)
}

fn parse_bound(argument: &[u8]) -> Result<Bound<Bytes>, Refusal> {
    match argument {
        b"-" | b"+" => Ok(Bound::Unbounded),
        [b'[', key @ ..] => Ok(Bound::Included(Bytes::from_slice(check_key(key)?))),
        [b'(', key @ ..] => Ok(Bound::Excluded(Bytes::from_slice(check_key(key)?))),
        [CURSOR_MARKER, digits @ ..] => {
            let key = decode_cursor(digits).ok_or(Refusal::Invalid("the cursor is malformed"))?;
            check_key(&key)?;
            Ok(Bound::Excluded(key))
        }
        _ => Err(Refusal::Invalid("min and max must each be [key, (key, -, + or a cursor")),
    }
}

fn parse_limit(argument: &[u8]) -> Option<usize> {
    let limit = argument.iter().try_fold(0, |limit, &byte| {
        let digit = char::from(byte).to_digit(10)? as usize;
        Some(MAX_PAGE_LIMIT.min(limit * 10 + digit))
    });
    limit.filter(|&limit| limit > 0)
}
