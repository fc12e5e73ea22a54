//! Reads snapshots under load and faults. Their pages join the history, and their accounts must have the sum 0.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use farleaf::{
    Bytes, Error, KeyRange, Request, Response, SnapshotEnd, SnapshotHandle, parse_integer,
};
use farleaf_history::Interval;

use super::{Auditor, PAGE_ENTRIES};
use crate::recorder::create_interval;
use crate::workload::{
    ACCOUNT_DEPOTS, FIRST_UNUSED_DEPOT, GENERATION_PERIOD, SeededBug, get_generation,
    get_generation_range,
};

/// The age of a snapshot when it is read, and the time between two of them.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(250);
/// The newest entries of each depot that are read. They were changing while the snapshot was created.
const TAIL_ENTRIES: usize = 200;

impl Auditor<'_> {
    /// Creates and reads snapshots until `is_load_stopped` is set.
    pub(crate) fn audit_snapshots(&self, is_load_stopped: &AtomicBool, bug: Option<SeededBug>) {
        loop {
            let start = self.clock.get_time();
            let result = self.client.execute(Request::CreateSnapshot);
            let end = self.clock.get_time();
            // The audit of a generation deletes its accounts one by one. That of the current one has not begun.
            if is_load_stopped.load(Ordering::Acquire) {
                return;
            }
            thread::sleep(SNAPSHOT_INTERVAL);
            if let Ok(Response::Snapshot(handle)) = result {
                self.audit_snapshot(&handle, create_interval(start, end), get_generation(end), bug);
            }
        }
    }

    fn audit_snapshot(
        &self,
        handle: &SnapshotHandle,
        interval: Interval,
        generation: u32,
        bug: Option<SeededBug>,
    ) {
        let read_page = |range: KeyRange, limit| {
            let scan = Request::Scan { range, reverse: true, limit };
            let request = Request::AtSnapshot(handle.clone(), Box::new(scan.clone()));
            let is_ignored = bug == Some(SeededBug::IgnoreSnapshots);
            (self.client.execute(if is_ignored { scan } else { request.clone() }), request)
        };
        let pages = Vec::from_iter((0..FIRST_UNUSED_DEPOT).map(|depot| {
            let limit = if ACCOUNT_DEPOTS.contains(&depot) { PAGE_ENTRIES } else { TAIL_ENTRIES };
            read_page(get_generation_range(depot, generation), limit)
        }));
        let sum_accounts = |depot: u16| match &pages[usize::from(depot)].0 {
            Ok(Response::Page { entries, is_last: true }) => Some(
                entries.iter().map(|(_, value)| parse_integer(value).unwrap_or(0)).sum::<i64>(),
            ),
            _ => None,
        };
        let generation_start = (GENERATION_PERIOD * generation).as_nanos() as u64;
        let may_lack_accounts =
            self.accepted_losses.lock().iter().any(|(loss, _)| loss.end >= generation_start);
        if let Some(sum) = ACCOUNT_DEPOTS.map(sum_accounts).into_iter().sum::<Option<i64>>() {
            self.recorder.count_snapshot();
            if sum != 0 && !may_lack_accounts {
                self.report_violation(format!(
                    "the accounts of a snapshot have the sum {sum}: {interval:?}"
                ));
            }
        }
        let mut histories = self.snapshot_reads.lock();
        let history = histories.entry(generation).or_default();
        history.record_snapshot(interval, handle.get_id());
        for (result, request) in pages {
            if let Err(error @ Error::SnapshotEnded(SnapshotEnd::InvalidNode)) = &result {
                self.report_violation(error.to_string());
            }
            history.record_request(interval, &request, &result, Bytes::from_slice);
        }
    }
}
