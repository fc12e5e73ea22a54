//! The final read of every key of a history.

use anyhow::{Context, Result, ensure};

use crate::connection::Connection;
use crate::encoding::ALL_KEYS;
use crate::history::{Clock, History, Request};

/// Appends to `history` one scan of all keys through each of `addresses`, in alternating directions.
pub fn append_scans(history: &mut History, addresses: &[String]) -> Result<()> {
    let clock = Clock::start_at(history.get_end_ns() + 1);
    for (server, address) in addresses.iter().enumerate() {
        let request =
            Request::Scan { range: ALL_KEYS, is_reverse: server % 2 == 1, page_limit: 1000 };
        let scans = Connection::open(address, server, history.namespace, clock)
            .with_context(|| format!("cannot connect to {address} for the read-back"))?
            .run_pipeline(vec![request]);
        ensure!(
            scans[0].is_acknowledged(),
            "the read-back through {address} failed: {:?}",
            scans[0].outcome
        );
        history.operations.extend(scans);
    }
    Ok(())
}
