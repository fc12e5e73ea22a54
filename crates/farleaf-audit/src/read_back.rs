//! The final read of every key of a history.

use anyhow::{Context, Result, ensure};

use crate::connection::Connection;
use crate::encoding::ALL_KEYS;
use crate::history::{Clock, History, Request};

/// Appends to `history` a read of the ledger and a scan of all keys through each of `addresses`. The scans alternate
/// in their direction.
pub fn append_scans(history: &mut History, addresses: &[String]) -> Result<()> {
    let clock = Clock::start_at(history.get_end_ns() + 1);
    for (server, address) in addresses.iter().enumerate() {
        let request =
            Request::Scan { range: ALL_KEYS, is_reverse: server % 2 == 1, page_limit: 1000 };
        let mut connection = Connection::open(address, server, history.namespace, clock)
            .with_context(|| format!("cannot connect to {address} for the read-back"))?;
        let ledger_reads = connection.run_transaction(vec![Request::ReadLedger]);
        for read in ledger_reads.into_iter().chain(connection.run_pipeline(vec![request])) {
            ensure!(
                read.is_acknowledged(),
                "the read-back through {address} failed: {:?}",
                read.outcome
            );
            history.operations.push(read);
        }
    }
    Ok(())
}
