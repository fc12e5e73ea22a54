//! The last fault of an audit: two memory servers lose their data, and `farleaf recover` runs.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde_json::Value;

use super::cluster::{Cluster, MEMORY_SERVER_COUNT};
use crate::check::{Promise, Report};
use crate::connection::Connection;
use crate::encoding::Key;
use crate::history::{Clock, History, Outcome, Request};

const PIPELINE_LENGTH: usize = 1000;
const REJOIN_TIMEOUT: Duration = Duration::from_secs(30);

/// The first key of a range and the key after it. `None` is no bound.
type LostRange = [Option<Vec<u8>>; 2];

/// Compares the pool with the dump that ends `history`, before and after the loss is accepted.
pub fn check_double_loss(
    cluster: &mut Cluster,
    history: &History,
    report: &mut Report,
) -> Result<()> {
    let Some(Outcome::Entries(entries)) = history.operations.last().map(|it| &it.outcome) else {
        bail!("the history does not end with a dump");
    };
    let first = history.operations.len() % MEMORY_SERVER_COUNT;
    let ranges = lose_servers(cluster, [first, (first + 1) % MEMORY_SERVER_COUNT])?;
    let is_lost = |key: Key| {
        let key = history.namespace.encode_key(key);
        ranges.iter().any(|[from, before]| {
            from.as_ref().is_none_or(|from| *from <= key)
                && before.as_ref().is_none_or(|before| key < *before)
        })
    };
    let clock = Clock::start_at(0);
    let mut connection =
        Connection::open(&cluster.compute_addresses[0], 0, history.namespace, clock)?;
    for chunk in entries.chunks(PIPELINE_LENGTH) {
        let outcomes = read_keys(&mut connection, chunk.iter().map(|entry| entry.0).collect())?;
        for (&(key, value), outcome) in chunk.iter().zip(outcomes) {
            match (is_lost(key), &outcome) {
                (true, Outcome::Invalid(error)) if error.contains("lost") => {
                    report.add_count("keys reported as lost after a double loss", 1);
                }
                (false, &Outcome::Value(found)) if found == value => {
                    report.add_count("keys kept after a double loss", 1);
                }
                (is_lost, _) => report.add_violation(
                    Promise::ReportedLoss,
                    format!("key {key:#x} had value {value}, is_lost is {is_lost}, and it read {outcome:?}"),
                ),
            }
        }
    }
    cluster.run_command(&["recover", "--accept-loss"])?;
    let [_, dump] = cluster.start_dump(history.namespace, clock)?.join().unwrap()?;
    let expected = entries.iter().copied().filter(|entry| !is_lost(entry.0)).collect();
    if dump.outcome != Outcome::Entries(expected) {
        report.add_violation(Promise::ReportedLoss, format!("{dump} after the loss was accepted"));
    }
    cluster.run_command(&["check"]).map(drop)
}

/// Restarts the memory servers at `indexes` empty, runs `recover`, and returns the ranges that it lists.
fn lose_servers(cluster: &mut Cluster, indexes: [usize; 2]) -> Result<Vec<LostRange>> {
    for index in indexes {
        cluster.memory_nodes[index].send_signal(Signal::KILL)?;
    }
    for index in indexes {
        cluster.memory_nodes[index].wait_for_kill()?;
        std::fs::remove_file(cluster.get_image_path(index))?;
        cluster.memory_nodes[index] = cluster.start_memory_server(index)?;
    }
    // Its exit status is 1 if it lists a range.
    let output = cluster.capture_output(&["recover", "--json", "--key-format", "hex"])?;
    let result: Value = serde_json::from_slice(&output.stdout).with_context(|| {
        format!("farleaf recover printed no JSON: {}", String::from_utf8_lossy(&output.stderr))
    })?;
    let ranges = result["lost_ranges"].as_array().filter(|_| result["refusal"].is_null());
    let decode_range = |range: &Value| {
        let [from, before] =
            ["from", "before"].map(|name| range[name].as_str().map(const_hex::decode).transpose());
        Ok([from?, before?])
    };
    ranges.with_context(|| format!("farleaf recover: {result}"))?.iter().map(decode_range).collect()
}

/// Looks `keys` up, and repeats that while the compute server has not rejoined.
fn read_keys(connection: &mut Connection, keys: Vec<Key>) -> Result<Vec<Outcome>> {
    let start = Instant::now();
    loop {
        let lookups = connection.run_pipeline(keys.iter().copied().map(Request::Get).collect());
        if lookups.iter().all(|lookup| lookup.outcome != Outcome::NotApplied) {
            return Ok(lookups.into_iter().map(|lookup| lookup.outcome).collect());
        }
        ensure!(start.elapsed() < REJOIN_TIMEOUT, "lookups fail {REJOIN_TIMEOUT:?} after recover");
        thread::sleep(Duration::from_millis(100));
    }
}
