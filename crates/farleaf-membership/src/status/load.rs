//! The part of a status that shows what is slow: the latency of each member, and the queues of each worker.

use std::time::Duration;

use farleaf_fabric::{Address, Fabric, Link, Region, Ticket};
use futures::future::{join, join_all, try_join_all};
use serde::{Deserialize, Serialize};

use super::Status;
use crate::contact::list_leases;
use crate::error::JoinError;
use crate::lease::{Lease, OpenLink, PartialLease};
use crate::metadata::wait_for_verb;

/// A worker keeps its [`WorkerLoad`] in this many bytes at the end of its scratch slot on the first member.
/// The redo log does not cover them.
pub const LOAD_REPORT_BYTES: u64 = 256;
const MAX_NAME_BYTES: usize = 128;
/// A word of a scratch slot that the redo log covers, and that nothing reads.
const PROBE_OFFSET: u64 = 56;
const SAMPLE_COUNT: usize = 5;
/// Bounds each of the measurements, which together must not outlast a lease.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(400);

/// What one worker has reported about its last second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerLoad {
    /// Its host name and process id.
    pub name: String,
    /// The operations that other workers have delegated to it, per second.
    pub delegated_per_second: u64,
    /// The mean number of those that waited for their commit.
    pub delegated_queue: u64,
    /// The mean number of its own operations that waited for admission.
    pub admission_queue: u64,
}

impl WorkerLoad {
    /// Replaces the report of the worker with `lease`.
    pub fn publish(mut self, lease: &Lease) {
        self.name.truncate(self.name.floor_char_boundary(MAX_NAME_BYTES));
        let mut bytes = [0; LOAD_REPORT_BYTES as usize];
        postcard::to_slice(&self, &mut bytes).expect("the name is bounded");
        lease.links[0].write(locate_report(lease.scratch_slot_bytes, lease.slots[0]), &bytes);
    }
}

fn locate_in_slot(slot_bytes: u32, slot: u32, offset: u64) -> Address {
    Address { region: Region::Scratch, offset: u64::from(slot) * u64::from(slot_bytes) + offset }
}

fn locate_report(slot_bytes: u32, slot: u32) -> Address {
    locate_in_slot(slot_bytes, slot, u64::from(slot_bytes) - LOAD_REPORT_BYTES)
}

/// Adds the latencies of the members and the reports of the workers to `status`.
pub(super) async fn add_load(lease: &PartialLease, status: &mut Status) {
    let members = status.memory_servers.iter_mut().zip(&lease.members);
    let probes = members.map(async |(member, open)| {
        let Some(OpenLink { link, slot }) = open else { return };
        let address = locate_in_slot(lease.configuration.scratch_slot_bytes, *slot, PROBE_OFFSET);
        let fabric = &lease.fabric;
        member.read_latency_us = measure_latency(fabric, link, || link.read(address, 8)).await;
        let write_new_word = || link.write_word(address, fabric.get_time().0);
        member.write_latency_us = measure_latency(fabric, link, write_new_word).await;
    });
    let reports = lease.fabric.run_with_timeout(MEASUREMENT_TIMEOUT, read_reports(lease));
    let (_, reports) = join(join_all(probes), reports).await;
    status.workers = reports.and_then(Result::ok).unwrap_or_default();
}

/// Returns the median latency of some verbs in microseconds. One that times out counts with its wait.
async fn measure_latency(fabric: &Fabric, link: &Link, post: impl Fn() -> Ticket) -> Option<u64> {
    let (mut latencies, deadline) = (Vec::new(), fabric.get_time() + MEASUREMENT_TIMEOUT);
    while latencies.len() < SAMPLE_COUNT && fabric.get_time() < deadline {
        let posted_at = fabric.get_time();
        let result =
            fabric.run_with_timeout(deadline - posted_at, wait_for_verb(link, post())).await;
        result.transpose().ok()?;
        latencies.push(fabric.get_time() - posted_at);
    }
    latencies.sort_unstable();
    Some(latencies[latencies.len() / 2].as_micros() as u64)
}

/// Returns the reports of the live leases. One that is torn can have figures of two seconds.
async fn read_reports(lease: &PartialLease) -> Result<Vec<WorkerLoad>, JoinError> {
    let Some(link) = lease.get_link(0) else { return Ok(Vec::new()) };
    let table = list_leases(link).await?;
    let reads = table.leases.iter().filter(|it| it.ended_for_ms.is_none()).map(|worker| {
        let address = locate_report(lease.configuration.scratch_slot_bytes, worker.slot);
        wait_for_verb(link, link.read(address, LOAD_REPORT_BYTES as usize))
    });
    let replies = try_join_all(reads).await?;
    let reports = replies.iter().filter_map(|bytes| postcard::from_bytes::<WorkerLoad>(bytes).ok());
    Ok(reports.filter(|report| !report.name.is_empty()).collect())
}
