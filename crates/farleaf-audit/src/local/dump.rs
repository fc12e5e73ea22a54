//! Records `farleaf dump` as a scan, with a reader of its format written from the documentation.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, Result, ensure};

use super::cluster::COMPUTE_SERVER_COUNT;
use crate::encoding::{ALL_KEYS, Key, LEDGER_PREFIX, Namespace, ValueId};
use crate::history::{Clock, Operation, Outcome, Request};

const HEADER: &[u8] = b"FARLEAF-DUMP\x03\0\0\0";
const ORIGIN_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = 8;

/// Runs `command`, which dumps the pool to `path`, and returns the dump as a scan of all keys.
pub fn record_dump(
    mut command: Command,
    path: &Path,
    namespace: Namespace,
    clock: Clock,
) -> Result<Operation> {
    let start_ns = clock.get_time_ns();
    let status = command.output().context("cannot run farleaf")?.status;
    let end_ns = clock.get_time_ns();
    ensure!(status.success(), "farleaf dump: {status}");
    Ok(Operation {
        server: COMPUTE_SERVER_COUNT,
        start_ns,
        end_ns,
        request: Request::Scan { range: ALL_KEYS, is_reverse: false, page_limit: u32::MAX },
        outcome: Outcome::Entries(parse_dump(&fs::read(path)?, namespace)?),
    })
}

/// Returns the entries of the dump file `bytes`, without those of the ledger.
fn parse_dump(bytes: &[u8], namespace: Namespace) -> Result<Vec<(Key, ValueId)>> {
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
            entries.extend(
                (!key.starts_with(LEDGER_PREFIX)).then(|| namespace.decode_entry(key, value)),
            );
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
