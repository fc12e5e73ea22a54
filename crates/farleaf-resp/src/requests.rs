//! Translates the arguments of the commands on single keys into index requests.

use farleaf::{Condition, Error, MAX_KEY_BYTES, MAX_VALUE_BYTES, Request, Write, parse_integer};
use farleaf_tree::copy_bytes;

use crate::commands::{KeyCommand, KeysCommand, Quoted, Refusal, is_keyword};
use crate::parser::Arguments;
use crate::reply_format::Source;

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
    command: KeyCommand,
    arguments: Arguments<'_>,
) -> Result<(Request, Source), Refusal> {
    let copy_key = || check_key(arguments.get(1)).map(copy_bytes);
    let (write, source) = match command {
        KeyCommand::Get => return Ok((Request::Get(copy_key()?), Source::Operation)),
        KeyCommand::Describe(property) => {
            return Ok((Request::Get(copy_key()?), Source::Property(property)));
        }
        KeyCommand::Set => {
            let write = parse_set(arguments)?;
            let source =
                if write.return_previous { Source::PreviousValue } else { Source::Operation };
            (write, source)
        }
        KeyCommand::SetAbsent => {
            (Write { condition: Condition::Absent, ..parse_set(arguments)? }, Source::Applied)
        }
        KeyCommand::Increment { is_negated } => {
            (parse_increment(arguments, is_negated)?, Source::Operation)
        }
        KeyCommand::GetDelete => (
            Write { return_previous: true, ..Write::for_delete(copy_key()?) },
            Source::PreviousValue,
        ),
    };
    Ok((Request::Write(write), source))
}

/// `INCR key` and `INCRBY key amount`, or `DECR` and `DECRBY` if `is_negated`.
fn parse_increment(arguments: Arguments<'_>, is_negated: bool) -> Result<Write, Refusal> {
    let amount = arguments.iter_from(2).next().map_or(Some(1), parse_integer);
    let amount = amount.ok_or(Refusal::Invalid("value is not an integer or out of range"))?;
    let amount = if is_negated { amount.checked_neg() } else { Some(amount) };
    let amount = amount.ok_or(Refusal::Invalid("decrement would overflow"))?;
    Ok(Write::for_increment(copy_bytes(check_key(arguments.get(1))?), amount))
}

/// `SET key value [NX | XX | IFEQ old] [GET]`
#[inline]
fn parse_set(arguments: Arguments<'_>) -> Result<Write, Refusal> {
    let mut write = Write {
        key: copy_bytes(check_key(arguments.get(1))?),
        value: Some(copy_bytes(check_value(arguments.get(2))?)),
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
    let key = copy_bytes(key);
    match command {
        KeysCommand::MultiGet | KeysCommand::Exists => Request::Get(key),
        KeysCommand::Delete => Request::Write(Write::for_delete(key)),
    }
}
