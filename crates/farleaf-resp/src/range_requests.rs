//! Translates the arguments of the commands on ranges of keys into index requests.

use std::ops::Bound;

use farleaf::{Bytes, IntoKeyRange, KeyRange, MAX_KEY_BYTES, Request, keys};
use farleaf_tree::copy_bytes;

use crate::commands::{Quoted, RangeCommand, Refusal, is_keyword};
use crate::cursor::{CURSOR_MARKER, decode_cursor};
use crate::parser::Arguments;
use crate::pattern::Pattern;
use crate::reply_format::ReplyPlan;
use crate::requests::check_key;

const DEFAULT_PAGE_LIMIT: usize = 1000;
/// A larger `LIMIT` means the same, since a page ends at about 1 MiB.
const MAX_PAGE_LIMIT: usize = 1 << 20;
const DEFAULT_SCAN_COUNT: usize = 10;
/// Bounds the time for which a pattern can occupy the thread.
const MAX_SCAN_COUNT: usize = 4096;
/// Tools send `DBSIZE` when they connect, so it must answer in time on an index of any size.
const MAX_EXACT_SIZE: u64 = 1_000_000;
const OTHER_TYPES: [&str; 5] = ["hash", "list", "set", "stream", "zset"];

/// Returns the request of `command`, and the plan of its reply if the response alone does not determine that.
#[inline]
pub(crate) fn parse_range_command(
    command: RangeCommand,
    arguments: Arguments<'_>,
) -> Result<(Request, Option<ReplyPlan>), Refusal> {
    let request = match command {
        RangeCommand::Range => parse_page(arguments)?,
        RangeCommand::Delete => Request::DeleteRange(parse_range(arguments)?),
        RangeCommand::Count => parse_count(arguments)?,
        RangeCommand::Size => {
            Request::Count { range: (..).into_key_range(), exact_limit: MAX_EXACT_SIZE }
        }
        RangeCommand::Scan => {
            let (request, pattern) = parse_scan(arguments)?;
            return Ok((request, pattern.map(ReplyPlan::MatchingKeys)));
        }
    };
    Ok((request, None))
}

/// `COUNTRANGE min max [APPROX]`
fn parse_count(arguments: Arguments<'_>) -> Result<Request, Refusal> {
    if let Some(option) = arguments.iter_from(3).find(|option| !is_keyword(option, "APPROX")) {
        return Err(Refusal::UnknownOption("COUNTRANGE", Quoted::new(option)));
    }
    let exact_limit = if arguments.len() > 3 { 0 } else { u64::MAX };
    Ok(Request::Count { range: parse_range(arguments)?, exact_limit })
}

/// `SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]`
fn parse_scan(arguments: Arguments<'_>) -> Result<(Request, Option<Pattern>), Refusal> {
    let cursor = str::from_utf8(arguments.get(1)).ok().and_then(|text| text.parse().ok());
    let cursor = cursor.ok_or(Refusal::Invalid("invalid cursor"))?;
    let (mut pattern, mut min_count, mut is_string) = (None, DEFAULT_SCAN_COUNT, true);
    let mut options = arguments.iter_from(2);
    while let Some(option) = options.next() {
        let mut take_operand = || {
            options.next().ok_or(Refusal::Invalid("syntax error: an option of SCAN has no value"))
        };
        if is_keyword(option, "MATCH") {
            pattern = Some(take_operand()?);
        } else if is_keyword(option, "COUNT") {
            let count = parse_limit(take_operand()?);
            min_count = count.ok_or(Refusal::Invalid("COUNT needs a positive integer"))?;
        } else if is_keyword(option, "TYPE") {
            let name = take_operand()?;
            is_string = is_keyword(name, "string");
            if !is_string && !OTHER_TYPES.iter().any(|other| is_keyword(name, other)) {
                return Err(Refusal::UnknownName("type", Quoted::new(name)));
            }
        } else {
            return Err(Refusal::UnknownOption("SCAN", Quoted::new(option)));
        }
    }
    // As in Valkey, only the last pattern counts.
    let pattern = pattern.map(Pattern::parse).transpose()?;
    let prefix = pattern.as_ref().map(Pattern::get_prefix).unwrap_or_default();
    let can_match = is_string && prefix.len() <= MAX_KEY_BYTES;
    let range = if can_match { keys::get_prefix_range(prefix) } else { create_empty_range() };
    Ok((Request::ListKeys { range, cursor, min_count: min_count.min(MAX_SCAN_COUNT) }, pattern))
}

/// No key is below the empty key.
fn create_empty_range() -> KeyRange {
    KeyRange { start: Bound::Unbounded, end: Bound::Excluded(Bytes::new()) }
}

/// `RANGE min max [REV] [LIMIT n]`
pub(crate) fn parse_page(arguments: Arguments<'_>) -> Result<Request, Refusal> {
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

/// Parses the `min` and `max` of a command.
fn parse_range(arguments: Arguments<'_>) -> Result<KeyRange, Refusal> {
    let (min, max) = (arguments.get(1), arguments.get(2));
    let range = KeyRange { start: parse_bound(min)?, end: parse_bound(max)? };
    if min == b"+" || max == b"-" {
        return Ok(create_empty_range());
    }
    Ok(range)
}

fn parse_bound(argument: &[u8]) -> Result<Bound<Bytes>, Refusal> {
    match argument {
        b"-" | b"+" => Ok(Bound::Unbounded),
        [b'[', key @ ..] => Ok(Bound::Included(copy_bytes(check_key(key)?))),
        [b'(', key @ ..] => Ok(Bound::Excluded(copy_bytes(check_key(key)?))),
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
