//! Checks each finished generation, and deletes it from the pool.

mod snapshots;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use farleaf::admin::{self, RecoveryOptions};
use farleaf::{
    Bytes, Condition, Entries, KeyRange, Options, Request, Response, Write, blocking, keys,
};
use farleaf_history::{History, Interval};
use futures::executor::block_on;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::clock::Clock;
use crate::protocol::Reply;
use crate::recorder::{Record, Recorder, create_interval};
use crate::workload::{FIRST_UNUSED_DEPOT, Operation, Value, get_generation_range};

/// The pool must answer a repeated request within this time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(20);
const OVERWRITE_POLL_INTERVAL: Duration = Duration::from_millis(2);
const PAGE_ENTRIES: usize = 10_000;
/// Entries that are stored before the first fault and read after the last. Their shards may see no
/// write in between, so only re-replication keeps them.
const ARCHIVE_PAGE_COUNT: u64 = 10;
/// A run stops after this many violations.
pub(crate) const MAX_VIOLATIONS: usize = 100;

/// A compute server in the controller, which no compute fault hits.
pub(crate) struct Auditor<'a> {
    client: blocking::Client,
    clock: Clock,
    recorder: &'a Recorder,
    deletes_singly: bool,
    /// The keys and values of the generations that were deleted.
    deleted_bytes: AtomicU64,
    violations: Mutex<Vec<String>>,
    /// The ranges whose keys may have vanished, each with the time of the acceptance.
    accepted_losses: Mutex<Vec<(Interval, KeyRange)>>,
    /// The reads of snapshots, by generation.
    snapshot_reads: Mutex<BTreeMap<u32, History<Bytes>>>,
}

impl<'a> Auditor<'a> {
    pub(crate) fn new(
        client: blocking::Client,
        clock: Clock,
        recorder: &'a Recorder,
        deletes_singly: bool,
    ) -> Self {
        let (deleted_bytes, violations, accepted_losses, snapshot_reads) = Default::default();
        Self {
            client,
            clock,
            recorder,
            deletes_singly,
            deleted_bytes,
            violations,
            accepted_losses,
            snapshot_reads,
        }
    }

    pub(crate) fn get_deleted_bytes(&self) -> u64 {
        self.deleted_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn report_violation(&self, description: String) {
        let mut violations = self.violations.lock();
        if violations.len() < MAX_VIOLATIONS {
            tracing::error!("violation: {description}");
            violations.push(description);
        }
    }

    pub(crate) fn report_failure(&self, result: Result<()>) {
        if let Err(error) = result {
            self.report_violation(format!("{error:#}"));
        }
    }

    pub(crate) fn get_violation_count(&self) -> usize {
        self.violations.lock().len()
    }

    /// Leaves the pool and returns the violations.
    pub(crate) fn close(&self) -> Vec<String> {
        self.client.close();
        self.violations.lock().clone()
    }

    /// Runs a recovery. With `accepts_loss`, the keys of the ranges that it lists may vanish.
    pub(crate) fn recover_pool(&self, options: &Options, accepts_loss: bool) -> Result<()> {
        // No history is checked between the acceptance and its record.
        let (mut accepted_losses, start) = (self.accepted_losses.lock(), self.clock.get_time());
        let recovery_options = RecoveryOptions { force: false, accept_loss: accepts_loss };
        let directory = tempfile::tempdir()?;
        let report =
            admin::recover_pool_with_directory(options, recovery_options, directory.path())?;
        ensure!(report.refusal.is_none(), "a recovery was refused: {:?}", report.refusal);
        ensure!(!report.is_acceptance_deferred, "a recovery found an unlisted loss");
        let interval = create_interval(start, self.clock.get_time());
        let ranges = report.lost_ranges.into_iter().filter(|_| accepts_loss);
        accepted_losses.extend(ranges.map(|range| (interval, range)));
        Ok(())
    }

    /// Stores the archive, and returns the history that [`Auditor::audit_archive`] completes.
    pub(crate) fn store_archive(&self) -> Result<History<Bytes>> {
        let mut history = History::default();
        for first_index in (0..ARCHIVE_PAGE_COUNT).map(|page| page * PAGE_ENTRIES as u64) {
            let mut entries = Entries::default();
            for index in first_index..first_index + PAGE_ENTRIES as u64 {
                entries.push(&keys::encode(&(FIRST_UNUSED_DEPOT, index)), &Value(index).to_bytes());
            }
            self.execute_request(&Request::Load(entries), &mut history)?;
        }
        Ok(history)
    }

    /// Checks that the pool holds the archive and nothing else.
    pub(crate) fn audit_archive(&self, mut history: History<Bytes>) -> Result<()> {
        self.scan_range(KeyRange { start: Bound::Unbounded, end: Bound::Unbounded }, &mut history)?;
        self.check_history(history);
        Ok(())
    }

    /// Writes to the key of each write that returns an unknown outcome, which must then not take
    /// effect any more. Returns once `is_load_stopped` is set and no such write is left.
    pub(crate) fn overwrite_unknown_writes(&self, is_load_stopped: &AtomicBool) {
        // No compute server uses these values.
        let mut values = (0..u64::MAX).rev().map(Value);
        let execute_overwrite = async |operation: Operation| {
            let start = self.clock.get_time();
            let result = self.client.as_async().execute(operation.to_request()).await;
            let interval = create_interval(start, self.clock.get_time());
            Record { interval, operation, reply: Reply::from_result(result) }
        };
        loop {
            let is_final = is_load_stopped.load(Ordering::Acquire);
            let writes = self.recorder.list_unknown_writes().into_iter().zip(&mut values);
            let overwrites =
                writes.map(|(write, value)| execute_overwrite(write.to_overwrite(value)));
            self.recorder.record_overwrites(block_on(join_all(overwrites)));
            if is_final {
                return;
            }
            thread::sleep(OVERWRITE_POLL_INTERVAL);
        }
    }

    /// Audits generations as they complete, and all the others once `is_load_stopped` is set.
    pub(crate) fn audit_generations(&self, is_load_stopped: &AtomicBool) -> Result<()> {
        loop {
            let is_final = is_load_stopped.load(Ordering::Acquire);
            let now = if is_final { Duration::MAX } else { self.clock.get_time() };
            match self.recorder.take_complete_generation(now) {
                Some((generation, records)) => self.audit_generation(generation, records)?,
                None if is_final && self.recorder.get_generation_count() == 0 => return Ok(()),
                None => thread::sleep(RETRY_DELAY),
            }
        }
    }

    /// Reads every key of the generation once more, so that no lost write goes unseen.
    fn audit_generation(&self, generation: u32, records: Vec<Record>) -> Result<()> {
        let (start, operation_count) = (self.clock.get_time(), records.len());
        let mut history = self.snapshot_reads.lock().remove(&generation).unwrap_or_default();
        for Record { interval, operation, reply } in records {
            let (request, result) = (operation.to_request(), reply.into_result());
            history.record_request(interval, &request, &result, Bytes::from_slice);
        }
        for depot in 0..FIRST_UNUSED_DEPOT {
            let range = get_generation_range(depot, generation);
            let pages = self.scan_range(range.clone(), &mut history)?;
            if self.deletes_singly {
                pages.iter().try_for_each(|page| self.delete_keys(page, &mut history))?;
            } else {
                self.execute_request(&Request::DeleteRange(range.clone()), &mut history)?;
            }
            let entries = pages.iter().flat_map(Entries::iter);
            let byte_count: usize = entries.map(|(key, value)| key.len() + value.len()).sum();
            self.deleted_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
            self.scan_range(range, &mut history)?;
        }
        self.check_history(history);
        let duration = self.clock.get_time() - start;
        tracing::debug!(generation, operation_count, ?duration, "audited a generation");
        Ok(())
    }

    fn check_history(&self, mut history: History<Bytes>) {
        for (interval, range) in self.accepted_losses.lock().iter() {
            let request = Request::DeleteRange(range.clone());
            history.record_interrupted_request(*interval, &request, Bytes::from_slice);
        }
        for violation in history.find_violations() {
            self.report_violation(violation.to_string());
        }
    }

    /// Returns the pages of `range`.
    fn scan_range(
        &self,
        mut range: KeyRange,
        history: &mut History<Bytes>,
    ) -> Result<Vec<Entries>> {
        let mut pages = Vec::new();
        loop {
            let request =
                Request::Scan { range: range.clone(), reverse: false, limit: PAGE_ENTRIES };
            let Response::Page { entries, is_last } = self.execute_request(&request, history)?
            else {
                bail!("a scan returned no page")
            };
            let last_key = entries.len().checked_sub(1).map(|index| entries.get_key(index).into());
            pages.push(entries);
            match last_key {
                Some(key) if !is_last => range.start = Bound::Excluded(key),
                _ => return Ok(pages),
            }
        }
    }

    /// Deletes the keys of `page` concurrently, and repeats the deletes that fail.
    fn delete_keys(&self, page: &Entries, history: &mut History<Bytes>) -> Result<()> {
        let create_delete = |(key, _): (&[u8], _)| {
            let (key, condition) = (key.into(), Condition::Always);
            Request::Write(Write { key, value: None, condition, return_previous: false })
        };
        self.execute_requests(page.iter().map(create_delete).collect(), history).map(drop)
    }

    fn execute_request(&self, request: &Request, history: &mut History<Bytes>) -> Result<Response> {
        Ok(self.execute_requests(vec![request.clone()], history)?.remove(0))
    }

    /// Runs `requests` concurrently, repeats each until it succeeds, and records every attempt.
    /// Returns the responses in the order of their success.
    fn execute_requests(
        &self,
        mut requests: Vec<Request>,
        history: &mut History<Bytes>,
    ) -> Result<Vec<Response>> {
        let (client, deadline) = (self.client.as_async(), self.clock.get_time() + PROGRESS_TIMEOUT);
        let mut responses = Vec::new();
        loop {
            let start = self.clock.get_time();
            let results = block_on(join_all(requests.iter().cloned().map(|it| client.execute(it))));
            let end = self.clock.get_time();
            for (request, result) in std::mem::take(&mut requests).into_iter().zip(results) {
                let interval = create_interval(start, end);
                history.record_request(interval, &request, &result, Bytes::from_slice);
                match result {
                    Ok(response) => responses.push(response),
                    Err(error) if end > deadline => {
                        bail!("an audit request still fails after {PROGRESS_TIMEOUT:?}: {error}")
                    }
                    Err(_) => requests.push(request),
                }
            }
            if requests.is_empty() {
                return Ok(responses);
            }
            thread::sleep(RETRY_DELAY);
        }
    }
}
