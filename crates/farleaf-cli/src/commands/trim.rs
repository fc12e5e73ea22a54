//! `farleaf trim`

use std::ffi::OsString;
use std::num::NonZeroUsize;
use std::ops::{Bound, Range};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};
use clap::{Args, ValueEnum};
use farleaf::keys::get_prefix_range;
use farleaf::{Error, Grouping, blocking};

use super::data::add_outcome;
use crate::arguments::{UsageError, parse_duration};
use crate::encoding::{Encoding, KeyFormat};
use crate::output::print_outcome;
use crate::pool::PoolArguments;
use crate::signals::StopSignals;

/// The Unix time in September 2001 that first has 10 digits. No earlier timestamp expires, so a --timestamp with
/// too small a unit deletes nothing instead of everything.
const EARLIEST_TIME: Duration = Duration::from_secs(1_000_000_000);
/// Bytes that give a time further ahead than this are no timestamp.
const MAX_TIME_AHEAD: Duration = Duration::from_hours(10 * 365 * 24);
/// The check of the layout reads at most this many keys from the start of a large group.
const LAYOUT_PAGE_ENTRIES: usize = 1024;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum TimestampFormat {
    /// Unix time in seconds, as a big-endian u64
    #[value(name = "s")]
    Seconds,
    /// The same in milliseconds
    #[value(name = "ms")]
    Milliseconds,
    /// The same in microseconds
    #[value(name = "us")]
    Microseconds,
    /// The same in nanoseconds
    #[value(name = "ns")]
    Nanoseconds,
    /// Unix time in any of those units, as text of 10, 13, 16 or 19 digits
    Decimal,
    /// UTC as text, such as 2026-01-31T23:59:59 or 2026-01-31 23:59:59
    Iso8601,
}

impl TimestampFormat {
    fn encode_time(self, unix_time: Duration) -> Vec<u8> {
        let encode_integer = |value: u128| (value as u64).to_be_bytes().to_vec();
        match self {
            Self::Seconds => encode_integer(unix_time.as_secs().into()),
            Self::Milliseconds => encode_integer(unix_time.as_millis()),
            Self::Microseconds => encode_integer(unix_time.as_micros()),
            Self::Nanoseconds => encode_integer(unix_time.as_nanos()),
            Self::Decimal => unix_time.as_secs().to_string().into_bytes(),
            Self::Iso8601 => {
                let text = humantime::format_rfc3339_seconds(UNIX_EPOCH + unix_time).to_string();
                text.trim_end_matches('Z').into()
            }
        }
    }

    /// Returns the parser of a text format. Unlike an integer, text can sort before the cutoff without being older.
    fn get_text_parser(self) -> Option<TextParser> {
        match self {
            Self::Decimal => Some(parse_decimal),
            Self::Iso8601 => Some(parse_iso8601),
            _ => None,
        }
    }
}

/// Returns the Unix time in whole seconds with which its argument starts, if it starts with one.
type TextParser = fn(&[u8]) -> Option<Duration>;

fn parse_decimal(text: &[u8]) -> Option<Duration> {
    let digit_count = text.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let seconds = text.get(..10).filter(|_| [10, 13, 16, 19].contains(&digit_count))?;
    Some(Duration::from_secs(str::from_utf8(seconds).ok()?.parse().ok()?))
}

fn parse_iso8601(text: &[u8]) -> Option<Duration> {
    let (time, rest) = text.split_at_checked("2026-01-31T23:59:59".len())?;
    let time = humantime::parse_rfc3339_weak(str::from_utf8(time).ok()?).ok()?;
    // An offset such as -08:00 cannot be told from further bytes, so the later of both times counts.
    let fraction_length = rest.iter().take_while(|byte| b".,0123456789".contains(byte)).count();
    let offset_hours = match rest[fraction_length..] {
        [b'-', tens @ b'0'..=b'1', ones @ b'0'..=b'9', ..] => {
            (tens - b'0') * 10 + (ones - b'0') + 1
        }
        _ => 0,
    };
    Some(time.duration_since(UNIX_EPOCH).ok()? + Duration::from_hours(offset_hours.into()))
}

#[derive(Debug, Args)]
#[command(
    after_help = "A key consists of the prefix, the name of its group, its timestamp, and any further bytes."
)]
#[command(group = clap::ArgGroup::new("grouping").required(true))]
pub(crate) struct Arguments {
    /// Only keys that start with PREFIX, such as the leading fields of a tuple
    #[arg(long)]
    prefix: Option<OsString>,
    /// The name of a group has N bytes. With 0, the timestamp follows the prefix.
    #[arg(long, value_name = "N", group = "grouping")]
    group_bytes: Option<usize>,
    /// The name of a group ends with TEXT, such as : or, for a str field of a tuple, \x00\x00
    #[arg(long, value_name = "TEXT", group = "grouping")]
    group_terminator: Option<OsString>,
    /// How timestamps are stored
    #[arg(long, value_name = "FORMAT", ignore_case = true)]
    timestamp: TimestampFormat,
    /// Delete the keys whose timestamps are more than DURATION ago, such as 30d
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    older_than: Duration,
    /// Repeat after each INTERVAL until SIGINT or SIGTERM, also after a failure
    #[arg(long, value_name = "INTERVAL", value_parser = parse_duration)]
    every: Option<Duration>,
    /// The number of workers that delete in parallel
    #[arg(long, value_name = "N", default_value = "4")]
    threads: NonZeroUsize,
    /// The format of PREFIX: text, hex, or a tuple with its field types, such as tuple:u16,u64,str
    #[arg(long, env = "FARLEAF_KEY_FORMAT", value_name = "FORMAT", default_value = "text")]
    key_format: KeyFormat,
    #[command(flatten)]
    pool: PoolArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<()> {
        self.trim_keys().map_err(add_outcome)
    }

    fn trim_keys(self) -> Result<()> {
        let (prefix, grouping) = (self.parse_prefix()?, self.parse_grouping()?);
        let trim_once = |client: &blocking::Client| {
            self.run_pass(client, &prefix, grouping.clone()).map(print_outcome)
        };
        self.pool.run_with_threads(self.threads.get(), |client| {
            let Some(interval) = self.every else { return trim_once(client) };
            let mut signals = StopSignals::register()?;
            loop {
                match trim_once(client) {
                    Ok(()) => {}
                    Err(error) => match error.downcast_ref() {
                        None | Some(Error::PoolLost | Error::KeyTooLarge(_)) => return Err(error),
                        Some(_) => {
                            tracing::warn!("the trim has failed and will be repeated: {error}")
                        }
                    },
                }
                if signals.wait_with_timeout(interval) {
                    return Ok(());
                }
            }
        })
    }

    fn parse_prefix(&self) -> Result<Vec<u8>, UsageError> {
        let Some(text) = &self.prefix else { return Ok(Vec::new()) };
        let prefix = self.key_format.parse_key(text)?;
        // An unset shell variable must not widen a delete.
        match prefix.is_empty() || self.key_format.has_empty_field(text) {
            true => Err(UsageError(
                "--prefix is empty or has an empty field; leave it out for all keys".into(),
            )),
            false => Ok(prefix.into_vec()),
        }
    }

    fn parse_grouping(&self) -> Result<Grouping, UsageError> {
        let Some(text) = &self.group_terminator else {
            return Ok(Grouping::Length(self.group_bytes.expect("the grouping is required")));
        };
        match KeyFormat::Plain(Encoding::Text).parse_key(text)? {
            bytes if bytes.is_empty() => Err(UsageError("--group-terminator is empty".into())),
            bytes => Ok(Grouping::Terminator(bytes.into_vec())),
        }
    }

    /// Returns the number of deleted keys.
    fn run_pass(
        &self,
        client: &blocking::Client,
        prefix: &[u8],
        grouping: Grouping,
    ) -> Result<u64> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let cutoff = now.saturating_sub(self.older_than).max(EARLIEST_TIME);
        let expired = self.timestamp.encode_time(EARLIEST_TIME)..self.timestamp.encode_time(cutoff);
        let cutoff_text = humantime::format_rfc3339_seconds(UNIX_EPOCH + cutoff);
        tracing::info!("the cutoff is {cutoff_text}");
        let Some(parse_time) = self.timestamp.get_text_parser() else {
            let valid = expired.start.clone()..self.timestamp.encode_time(now + MAX_TIME_AHEAD);
            if let Some(key) = find_invalid_key(client, prefix, &grouping, &valid)? {
                let mut key_text = Vec::new();
                self.key_format.print_key(&key, &mut key_text);
                bail!(
                    "the key {} has no time from September 2001 to ten years ahead after its group; \
                     check --prefix, the group and --timestamp, or delete that key",
                    String::from_utf8_lossy(&key_text)
                );
            }
            return Ok(client.trim(prefix, grouping, expired)?);
        };
        let mut invalid_count = 0_u64;
        let result = client.trim_if(prefix, grouping, expired, |rest| {
            let time = parse_time(rest);
            invalid_count += u64::from(time.is_none());
            time.is_some_and(|time| time < cutoff)
        });
        if invalid_count > 0 {
            tracing::warn!(
                "kept {invalid_count} keys that have no such --timestamp after their group"
            );
        }
        Ok(result?)
    }
}

/// Returns a key whose bytes after its group are outside of `valid`. Any 8 bytes are an integer, so only such keys
/// show that the layout is wrong. A group is sorted by those bytes, so its two ends decide for all of its keys.
fn find_invalid_key(
    client: &blocking::Client,
    prefix: &[u8],
    grouping: &Grouping,
    valid: &Range<Vec<u8>>,
) -> Result<Option<Vec<u8>>, Error> {
    let mut range = get_prefix_range(prefix);
    loop {
        let mut next_start = None;
        for entry in client.scan(range.clone()).limit(LAYOUT_PAGE_ENTRIES) {
            let (key, _) = entry?;
            let Some(group) = grouping.find_group(&key, prefix.len()) else {
                next_start = Some(Bound::Excluded(key));
                continue;
            };
            let rest = &key[group.len()..];
            if rest.len() < valid.start.len() || !(&valid.start[..]..&valid.end[..]).contains(&rest)
            {
                return Ok(Some(key.into_vec()));
            }
            next_start = Some(Bound::Included(group.iter().chain(&valid.end).copied().collect()));
        }
        let Some(start) = next_start else { return Ok(None) };
        range.start = start;
    }
}
