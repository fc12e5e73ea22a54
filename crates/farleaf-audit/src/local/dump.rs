//! Records `farleaf dump` as a snapshot and a scan, with a reader of its format written from the documentation.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, Result, ensure};

use super::cluster::COMPUTE_SERVER_COUNT;
use crate::encoding::{ALL_KEYS, LEDGER_ACCOUNTS, LEDGER_PREFIX, Namespace};
use crate::history::{Clock, Operation, Outcome, Request};

const HEADER: &[u8] = b"FARLEAF-DUMP\x03\0\0\0";
const ORIGIN_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = 8;

/// Runs `command`, which dumps the pool to `path`, and returns the dump as a snapshot of the ledger and a scan of all other keys.
pub fn record_dump(
    mut command: Command,
    path: &Path,
    namespace: Namespace,
    clock: Clock,
) -> Result<[Operation; 2]> {
    let start_ns = clock.get_time_ns();
    let status = command.output().context("cannot run farleaf")?.status;
    let end_ns = clock.get_time_ns();
    ensure!(status.success(), "farleaf dump: {status}");
    let bytes = fs::read(path)?;
    let (ledger, entries): (Vec<_>, Vec<_>) =
        parse_dump(&bytes)?.into_iter().partition(|[key, _]| key.starts_with(LEDGER_PREFIX));
    let parse_balance = |index| match ledger
        .iter()
        .find(|[key, _]| **key == namespace.encode_account(index))
    {
        Some([_, value]) => str::from_utf8(value)?.parse().context("an account is not a number"),
        None => Ok(0),
    };
    let balances = (0..=LEDGER_ACCOUNTS).map(parse_balance).collect::<Result<_>>()?;
    let entries = entries.iter().map(|[key, value]| namespace.decode_entry(key, value)).collect();
    let scan = Request::Scan { range: ALL_KEYS, is_reverse: false, page_limit: u32::MAX };
    let reads =
        [(Request::ReadSnapshot, Outcome::Numbers(balances)), (scan, Outcome::Entries(entries))];
    Ok(reads.map(|(request, outcome)| Operation {
        server: COMPUTE_SERVER_COUNT,
        start_ns,
        end_ns,
        request,
        outcome,
    }))
}

/// Returns the entries of the dump file `bytes`.
fn parse_dump(bytes: &[u8]) -> Result<Vec<[&[u8]; 2]>> {
    let mut input = bytes.strip_prefix(HEADER).context("the dump has a wrong header")?;
    take_bytes(&mut input, ORIGIN_BYTES + CHECKSUM_BYTES)?;
    let (mut entries, mut total_count) = (Vec::new(), 0);
    loop {
        let payload_length = take_integer(&mut input, 4)?;
        let entry_count = take_integer(&mut input, 4)?;
        let mut payload = take_bytes(&mut input, payload_length)?;
        take_bytes(&mut input, CHECKSUM_BYTES)?;
        if entry_count == 0 {
            let is_complete = take_integer(&mut payload, 8)? == total_count && input.is_empty();
            ensure!(is_complete, "the dump has a wrong end block");
            return Ok(entries);
        }
        total_count += entry_count;
        for _ in 0..entry_count {
            let key_length = take_integer(&mut payload, 2)?;
            let value_length = take_integer(&mut payload, 4)?;
            let key = take_bytes(&mut payload, key_length)?;
            let value = take_bytes(&mut payload, value_length)?;
            entries.push([key, value]);
        }
    }
}

fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    input.split_off(..length).context("the dump is truncated")
}

fn take_integer(input: &mut &[u8], length: usize) -> Result<usize> {
    let bytes = take_bytes(input, length)?;
    Ok(bytes.iter().rfold(0, |integer, &byte| integer << 8 | usize::from(byte)))
}
