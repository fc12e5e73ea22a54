//! `farleaf get`, `put`, `increment`, `delete` and `scan`

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::num::NonZeroUsize;
use std::ops::Bound;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use farleaf::{Bytes, KeyRange, MAX_VALUE_BYTES, keys};

use crate::arguments::UsageError;
use crate::encoding::{Encoding, KeyFormat};
use crate::output::print_outcome;
use crate::pool::PoolArguments;
use crate::standard_streams::open_input;

/// A shorter scan ends before its pages are large enough to be read in parallel.
const MIN_PARALLEL_ENTRIES: usize = 50_000;

#[derive(Debug, Args)]
pub(super) struct Formats {
    /// text, hex, or a tuple with its field types, such as tuple:u16,u64,str
    #[arg(long, env = "FARLEAF_KEY_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub(super) key_format: KeyFormat,
    /// How values are written
    #[arg(long, env = "FARLEAF_VALUE_FORMAT", value_name = "FORMAT", default_value = "text")]
    #[arg(ignore_case = true)]
    pub(super) value_format: Encoding,
}

#[derive(Debug, Args)]
struct RangeArguments {
    /// Only keys that start with PREFIX, such as the leading fields of a tuple
    #[arg(long)]
    prefix: Option<OsString>,
    /// Only keys at or above KEY
    #[arg(long, value_name = "KEY", conflicts_with = "after")]
    from: Option<OsString>,
    /// Only keys above KEY, or above all keys with these leading fields of a tuple
    #[arg(long, value_name = "KEY")]
    after: Option<OsString>,
    /// Only keys below KEY
    #[arg(long, value_name = "KEY")]
    before: Option<OsString>,
}

impl RangeArguments {
    /// An unset shell variable must not widen a delete. An empty `--before` selects no key.
    fn refuse_empty_start(&self, format: &KeyFormat) -> Result<(), UsageError> {
        for (name, text) in [("prefix", &self.prefix), ("from", &self.from), ("after", &self.after)]
        {
            let Some(text) = text else { continue };
            if format.parse_key(text)?.is_empty() || format.has_empty_field(text) {
                return Err(UsageError(format!(
                    "--{name} is empty or has an empty field; leave it out to start at the lowest key, or use --all for every key"
                )));
            }
        }
        Ok(())
    }

    fn parse_range(&self, format: &KeyFormat) -> Result<KeyRange, UsageError> {
        let parse =
            |key: &Option<OsString>| key.as_ref().map(|key| format.parse_key(key)).transpose();
        let prefix = parse(&self.prefix)?.unwrap_or_default();
        let mut range = keys::get_prefix_range(&prefix);
        if let Some(key) = parse(&self.from)?.filter(|key| *key >= prefix) {
            range.start = Bound::Included(key);
        }
        if let Some(text) = &self.after {
            let key = format.parse_key(text)?;
            if !format.is_partial_tuple(text) {
                if key >= prefix {
                    range.start = Bound::Excluded(key);
                }
            } else if let Bound::Excluded(successor) = keys::get_prefix_range(&key).end {
                range.start = Bound::Included(successor.max(prefix));
            } else {
                // No key is above the highest leading fields.
                range.end = Bound::Excluded(prefix);
            }
        }
        if let Some(key) = parse(&self.before)?
            && !matches!(&range.end, Bound::Excluded(end) if *end < key)
        {
            range.end = Bound::Excluded(key);
        }
        Ok(range)
    }
}

#[derive(Debug, Args)]
pub(crate) struct GetArguments {
    /// The key to read
    key: OsString,
    /// Print the exact bytes of the value, with no escape and no line end
    #[arg(long)]
    raw: bool,
    #[command(flatten)]
    formats: Formats,
    #[command(flatten)]
    pool: PoolArguments,
}

impl GetArguments {
    pub(crate) fn run(self) -> Result<()> {
        let key = self.formats.key_format.parse_key(&self.key)?;
        let value = self.pool.run_with_client(|client| Ok(client.get(key)?))?;
        let value = value.context("the key is absent")?;
        let mut line = Vec::new();
        self.formats.value_format.print_bytes(&value, &mut line);
        line.push(b'\n');
        let mut output = io::stdout();
        output.write_all(if self.raw { &value } else { &line })?;
        Ok(output.flush()?)
    }
}

#[derive(Debug, Args)]
pub(crate) struct PutArguments {
    /// The key to write
    key: OsString,
    /// The new value
    #[arg(required_unless_present = "value_file", allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Store the exact bytes of FILE, or of standard input if FILE is -
    #[arg(long, value_name = "FILE", conflicts_with = "value")]
    value_file: Option<PathBuf>,
    /// Fail if the key is present
    #[arg(long, conflicts_with = "if_present")]
    if_absent: bool,
    /// Fail if the key is absent
    #[arg(long)]
    if_present: bool,
    #[command(flatten)]
    formats: Formats,
    #[command(flatten)]
    pool: PoolArguments,
}

impl PutArguments {
    pub(crate) fn run(self) -> Result<()> {
        self.write_value().map_err(add_outcome)
    }

    fn write_value(self) -> Result<()> {
        let key = self.formats.key_format.parse_key(&self.key)?;
        let value = match &self.value_file {
            Some(path) => read_value(path)
                .with_context(|| format!("cannot read a value from {}", path.display()))?,
            None => self.formats.value_format.parse_value(&self.value.unwrap_or_default())?,
        };
        self.pool.run_with_client(|client| {
            if self.if_absent {
                ensure!(client.insert(key, value)?, "not applied: the key is present");
            } else if self.if_present {
                ensure!(client.update(key, value)?, "not applied: the key is absent");
            } else {
                client.put(key, value)?;
            }
            Ok(())
        })
    }
}

#[derive(Debug, Args)]
pub(crate) struct IncrementArguments {
    /// The key of the counter. An absent key counts as 0.
    key: OsString,
    /// The amount to add, which may be negative
    #[arg(default_value = "1", allow_negative_numbers = true)]
    amount: i64,
    #[command(flatten)]
    formats: Formats,
    #[command(flatten)]
    pool: PoolArguments,
}

impl IncrementArguments {
    pub(crate) fn run(self) -> Result<()> {
        self.add_amount().map(print_outcome).map_err(add_outcome)
    }

    fn add_amount(self) -> Result<i64> {
        let key = self.formats.key_format.parse_key(&self.key)?;
        self.pool.run_with_client(|client| Ok(client.increment(key, self.amount)?))
    }
}

/// Makes the message of a failed write begin with its outcome. An error names it unless it precedes the write.
pub(super) fn add_outcome(error: anyhow::Error) -> anyhow::Error {
    let may_have_applied = error.downcast_ref().is_some_and(farleaf::Error::may_have_applied);
    let has_outcome = may_have_applied || error.to_string().starts_with("not applied");
    if has_outcome { error } else { error.context("not applied") }
}

fn read_value(path: &Path) -> Result<Bytes> {
    let mut value = Vec::new();
    open_input(path)?.take(MAX_VALUE_BYTES as u64 + 1).read_to_end(&mut value)?;
    ensure!(value.len() <= MAX_VALUE_BYTES, "it exceeds the limit of {MAX_VALUE_BYTES} bytes");
    Ok(Bytes::from_vec(value))
}

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("selection").required(true).multiple(true)
    .args(["key", "all", "prefix", "from", "after", "before"]))]
pub(crate) struct DeleteArguments {
    /// The key to delete
    #[arg(conflicts_with_all = ["all", "RangeArguments"])]
    key: Option<OsString>,
    /// Delete every key
    #[arg(long, conflicts_with = "RangeArguments")]
    all: bool,
    /// The number of workers that delete a range in parallel
    #[arg(long, value_name = "N", default_value = "4")]
    threads: NonZeroUsize,
    #[command(flatten)]
    range: RangeArguments,
    #[command(flatten)]
    formats: Formats,
    #[command(flatten)]
    pool: PoolArguments,
}

impl DeleteArguments {
    pub(crate) fn run(self) -> Result<()> {
        self.delete_keys().map_err(add_outcome)
    }

    fn delete_keys(self) -> Result<()> {
        let format = &self.formats.key_format;
        let key_count = if let Some(key) = &self.key {
            let key = format.parse_key(key)?;
            self.pool.run_with_client(|client| Ok(u64::from(client.delete(key)?)))?
        } else {
            self.range.refuse_empty_start(format)?;
            let range = self.range.parse_range(format)?;
            self.pool
                .run_with_threads(self.threads.get(), |client| Ok(client.bulk_delete(range)?))?
        };
        print_outcome(key_count);
        Ok(())
    }
}

#[derive(Debug, Args)]
pub(crate) struct ScanArguments {
    #[command(flatten)]
    range: RangeArguments,
    /// Descend from the highest key
    #[arg(long)]
    reverse: bool,
    /// Read all entries as they were at one moment
    #[arg(long, conflicts_with = "approx")]
    snapshot: bool,
    /// Stop after N entries
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Print no values
    #[arg(long)]
    keys_only: bool,
    /// Print only the number of entries
    #[arg(long, conflicts_with = "keys_only")]
    count: bool,
    /// Estimate that number from a sample, which takes milliseconds for any range
    #[arg(long, requires = "count", conflicts_with = "limit")]
    approx: bool,
    /// The number of workers that read a long scan in parallel
    #[arg(long, value_name = "N", default_value = "4")]
    threads: NonZeroUsize,
    #[command(flatten)]
    formats: Formats,
    #[command(flatten)]
    pool: PoolArguments,
}

impl ScanArguments {
    pub(crate) fn run(self) -> Result<()> {
        let range = self.range.parse_range(&self.formats.key_format)?;
        let limit = self.limit.unwrap_or(usize::MAX);
        let is_short = limit < MIN_PARALLEL_ENTRIES || self.approx;
        self.pool.run_with_threads(if is_short { 1 } else { self.threads.get() }, |client| {
            if self.count && self.limit.is_none() && !self.snapshot {
                let count =
                    if self.approx { client.estimate_count(range) } else { client.count(range) };
                return Ok(writeln!(io::stdout(), "{}", count?)?);
            }
            let scan = if self.snapshot {
                client.create_snapshot()?.scan(range)
            } else {
                client.scan(range)
            };
            let scan = scan.limit(limit);
            let mut scan = if self.reverse { scan.reverse() } else { scan };
            let mut output = io::stdout().lock();
            let mut lines = Vec::new();
            let mut entry_count = 0;
            while let Some(page) = scan.next_page()? {
                entry_count += page.len();
                if !self.count {
                    lines.clear();
                    page.iter().for_each(|(key, value)| self.print_entry(key, value, &mut lines));
                    output.write_all(&lines)?;
                }
            }
            if self.count {
                writeln!(output, "{entry_count}")?;
            }
            Ok(())
        })
    }

    fn print_entry(&self, key: &[u8], value: &[u8], lines: &mut Vec<u8>) {
        self.formats.key_format.print_key(key, lines);
        if !self.keys_only {
            lines.push(b'\t');
            self.formats.value_format.print_bytes(value, lines);
        }
        lines.push(b'\n');
    }
}
