//! The requests that have no result yet. They outlive sessions, so that they can run again.
//!
//! Most lookups never enter the table. They are *detached*: each moves by value from the queue of the engine
//! to that of its memory server, and is only counted here. One that needs anything else, such as another
//! read, a timeout or a new session, is *attached* to the table first, and is then a request like any other.
//!
//! A *step* is a write or a scan that a task of the session runs for itself. Its result goes to that task, and it ends with it.

use std::cell::{Cell, Ref, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, FormatLevel, SeededBug, Timestamp};
use futures::channel::oneshot;
use slab::Slab;
use smallvec::SmallVec;

use crate::failed_writes::FailedWrites;
use crate::in_place::push_created;
use crate::key::{Probe, copy_bytes};
use crate::lost_ranges::LostRanges;
use crate::range_map::PREFETCH_GROUP;
use crate::request::{Bytes, Cause, Completion, Error, Request, Response, Write};
use crate::slot_table::SlotTable;

/// A scan page counts as one more operation per this many entries, up to about its size limit.
const SCAN_ENTRIES_PER_WEIGHT: usize = 32;
const MAX_SCAN_WEIGHT: usize = 256;
/// The request of a result is prefetched while this many results before it become completions.
const RESULT_PREFETCH_DISTANCE: usize = 8;

/// About the bytes that a write adds to a log besides its key and its value.
const WRITE_OVERHEAD_BYTES: usize = 128;

/// Names a request for as long as it is pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RequestId {
    index: u32,
    serial: u32,
}

/// Reads and writes are admitted separately, so that stalled writes block no read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Lane {
    #[default]
    Read,
    Write,
}

impl Lane {
    #[inline]
    pub(crate) fn for_request(request: &Request) -> Self {
        if request.is_read() { Self::Read } else { Self::Write }
    }

    #[inline]
    pub(crate) fn get_other(self) -> Self {
        if self == Self::Read { Self::Write } else { Self::Read }
    }
}

/// A pending lookup outside the table. Its owner must complete it or attach it.
#[derive(Default)]
#[must_use]
pub(crate) struct DetachedLookup {
    pub(crate) key: Bytes,
    pub(crate) tag: u64,
    /// When its timeout began.
    pub(crate) started_at: Timestamp,
}

struct PendingRequest {
    tag: u64,
    request: Request,
    serial: u32,
    submitted_at: Timestamp,
    /// When its timeout began, or the request last made progress.
    started_at: Timestamp,
    /// Its lane and its weight, while it runs in the current session.
    running: Option<(Lane, u16)>,
    may_have_applied: bool,
    /// Its commit waits for the transfer of large values, so it has no effect if the session ends now.
    is_transferring: bool,
    /// A session has ended during its transfer. The transfer may be the cause, so it is repeated only once.
    was_transfer_interrupted: bool,
    refusal_count: u8,
    /// Its tag is then its key in `State::steps`.
    is_step: bool,
}

#[inline]
fn estimate_write_bytes(request: &Request) -> u64 {
    let count_bytes = |write: &Write| {
        WRITE_OVERHEAD_BYTES + write.key.len() + write.value.as_ref().map_or(0, |it| it.len())
    };
    let byte_count = match request {
        Request::Write(write) => count_bytes(write),
        Request::Batch(batch) => {
            batch.get_operations().iter().filter_map(|it| it.get_write()).map(count_bytes).sum()
        }
        Request::Load(entries) => entries.get_byte_count(),
        _ => 0,
    };
    byte_count as u64
}

struct Step {
    sender: oneshot::Sender<Result<Response, Error>>,
    /// The step fails with the last of these requests.
    parents: SmallVec<[RequestId; 1]>,
}

impl PendingRequest {
    #[inline]
    fn is_atomic_write(&self) -> bool {
        matches!(self.request, Request::Write(_) | Request::Batch(_))
    }

    #[inline]
    fn is_write_in_flight(&self) -> bool {
        self.may_have_applied && self.is_atomic_write()
    }

    /// A write in flight is given a second timeout to arrive. Its caller then nearly always
    /// learns the outcome, and cannot repeat a write that is still to take effect.
    fn get_deadline(&self, timeout: Duration, outcome_timeout: Duration) -> Timestamp {
        let extension = if self.is_write_in_flight() { outcome_timeout } else { Duration::ZERO };
        self.started_at + timeout + extension
    }
}

#[derive(Default)]
struct State {
    /// Indexed by [`RequestId`].
    requests: SlotTable<PendingRequest>,
    /// Results whose requests are still in `requests`, where the first ones are being prefetched.
    results: Vec<(RequestId, Result<Response, Error>, Option<u32>)>,
    completions: VecDeque<Completion>,
    steps: Slab<Step>,
    /// The new steps, and the writes that a batch no longer blocks. The engine starts them first.
    resumed_writes: Vec<RequestId>,
    /// The new steps that are scans.
    read_steps: Vec<RequestId>,
    failed_writes: FailedWrites,
    next_serial: u32,
    arrival_count: u32,
    detached_count: usize,
    /// No request has an earlier `started_at`. Each search for timeouts makes it exact.
    earliest_start: Timestamp,
    /// When a full pool has last refused a request.
    refused_at: Option<Timestamp>,
    /// Indexed by [`Lane`].
    running_weights: [usize; 2],
    /// The sum of [`estimate_write_bytes`] of the requests that have started.
    started_write_bytes: u64,
    /// Those of the current session.
    lost_ranges: Option<Rc<LostRanges>>,
    /// Whether the current session refuses every request, because of a restore by another process.
    awaits_restore: bool,
    format_level: FormatLevel,
}

impl State {
    #[inline]
    fn insert(&mut self, tag: u64, request: Request, times: [Timestamp; 2]) -> RequestId {
        self.next_serial = self.next_serial.wrapping_add(1);
        let (serial, [submitted_at, started_at]) = (self.next_serial, times);
        self.earliest_start = self.earliest_start.min(started_at);
        let index = self.requests.insert(PendingRequest {
            tag,
            request,
            serial,
            submitted_at,
            started_at,
            running: None,
            may_have_applied: false,
            is_transferring: false,
            was_transfer_interrupted: false,
            refusal_count: 0,
            is_step: false,
        });
        RequestId { index, serial }
    }

    /// Removes a request, and returns its tag, the time of its submission and whether it is a step.
    #[inline]
    fn remove(&mut self, id: RequestId) -> Option<(u64, Timestamp, bool)> {
        let PendingRequest { tag, submitted_at, running, is_step, .. } = *self.find(id)?;
        *self.requests.free_slot(id.index) = None;
        if let Some((lane, weight)) = running {
            self.running_weights[lane as usize] -= usize::from(weight);
        }
        Some((tag, submitted_at, is_step))
    }

    #[inline]
    fn find(&self, id: RequestId) -> Option<&PendingRequest> {
        self.requests.get(id.index).filter(|pending| pending.serial == id.serial)
    }

    #[inline]
    fn find_mut(&mut self, id: RequestId) -> Option<&mut PendingRequest> {
        self.requests.get_mut(id.index).filter(|pending| pending.serial == id.serial)
    }

    /// Marks the batches of each commit step that has not left as not applied, if all that remain are `is_selected`. The
    /// step must fail next.
    fn revoke_unsent_commits(&mut self, is_selected: impl Fn(RequestId) -> bool) {
        if self.steps.is_empty() {
            return;
        }
        let steps = self.requests.iter().filter(|(_, it)| it.is_step && !it.may_have_applied);
        let is_ending = |&id: &RequestId| self.find(id).is_none() || is_selected(id);
        let parents = steps.map(|(_, it)| &self.steps[it.tag as usize].parents);
        for id in Vec::from_iter(parents.filter(|it| it.iter().all(is_ending)).flatten().copied()) {
            if let Some(batch) = self.find_mut(id).filter(|parent| parent.is_atomic_write()) {
                batch.may_have_applied = false;
            }
        }
    }

    /// Returns the selected requests, in the order of their indexes.
    fn list_ids(&self, is_selected: impl Fn(&PendingRequest) -> bool) -> Vec<RequestId> {
        let selected = self.requests.iter().filter(|(_, pending)| is_selected(pending));
        selected.map(|(index, pending)| RequestId { index, serial: pending.serial }).collect()
    }
}

pub(crate) struct PendingTable {
    fabric: Rc<Fabric>,
    timeout: Duration,
    outcome_timeout: Duration,
    /// No write in flight has an earlier `started_at`. Each search for timeouts makes it exact.
    earliest_write_start: Cell<Option<Timestamp>>,
    /// Whether a shard has no backup in the latest session.
    pub(crate) lacks_backup: Cell<bool>,
    state: RefCell<State>,
}

impl PendingTable {
    pub(crate) fn new(
        fabric: Rc<Fabric>,
        timeout: Duration,
        outcome_timeout: Option<Duration>,
    ) -> Self {
        let outcome_timeout = outcome_timeout.unwrap_or(timeout);
        let (earliest_write_start, lacks_backup, state) = Default::default();
        Self { fabric, timeout, outcome_timeout, earliest_write_start, lacks_backup, state }
    }

    pub(crate) fn set_refusals(
        &self,
        lost_ranges: Option<Rc<LostRanges>>,
        awaits_restore: bool,
        format_level: FormatLevel,
    ) {
        let state = &mut *self.state.borrow_mut();
        (state.lost_ranges, state.awaits_restore) = (lost_ranges, awaits_restore);
        state.format_level = format_level;
    }

    pub(crate) fn is_key_lost(&self, key: &[u8]) -> bool {
        self.state.borrow().lost_ranges.as_ref().is_some_and(|ranges| ranges.contains_key(key))
    }

    /// Returns whether [`PendingTable::find_refusal`] may refuse requests. Every lookup must then pass it.
    pub(crate) fn has_refusals(&self) -> bool {
        let state = self.state.borrow();
        state.awaits_restore || state.lost_ranges.is_some()
    }

    /// Returns when a request has last failed with [`Error::PoolFull`].
    #[inline]
    pub(crate) fn get_refusal_time(&self) -> Option<Timestamp> {
        self.state.borrow().refused_at
    }

    #[inline]
    pub(crate) fn get_request_count(&self) -> usize {
        let state = self.state.borrow();
        state.requests.len() + state.detached_count
    }

    /// As [`PendingTable::get_request_count`], without the steps. Those can outlast their requests.
    #[inline]
    pub(crate) fn get_submitted_count(&self) -> usize {
        let state = self.state.borrow();
        state.requests.len() + state.detached_count - state.steps.len()
    }

    /// Returns when the timeout of a pending request began.
    pub(crate) fn get_start_time(&self, id: RequestId) -> Option<Timestamp> {
        Some(self.state.borrow().find(id)?.started_at)
    }

    /// Returns when a pending request was submitted.
    pub(crate) fn get_submission_time(&self, id: RequestId) -> Option<Timestamp> {
        Some(self.state.borrow().find(id)?.submitted_at)
    }

    /// As [`PendingTable::get_submission_time`], but a write that repeats a failed one takes over the time of that.
    pub(crate) fn inherit_submission_time(&self, id: RequestId) -> Option<Timestamp> {
        let State { requests, failed_writes, .. } = &mut *self.state.borrow_mut();
        let pending = requests.get_mut(id.index).filter(|it| it.serial == id.serial)?;
        if let Request::Write(write) = &pending.request
            && let Some(time) = failed_writes.take_write(&write.key, self.fabric.get_time())
        {
            pending.submitted_at = pending.submitted_at.min(time);
        }
        Some(pending.submitted_at)
    }

    /// Returns whether a write of one key or a batch with a write has been pending for more than `age`. It visits every request.
    pub(crate) fn has_write_older_than(&self, age: Duration) -> bool {
        let (state, now) = (self.state.borrow(), self.fabric.get_time());
        let mut requests = state.requests.iter().map(|(_, pending)| pending);
        requests.any(|PendingRequest { request, submitted_at, .. }| {
            matches!(request, Request::Write(_) | Request::Batch(_))
                && !request.is_read()
                && now - *submitted_at > age
        })
    }

    /// Returns the number of requests that were ever added. It wraps around.
    pub(crate) fn get_arrival_count(&self) -> u32 {
        self.state.borrow().arrival_count
    }

    /// Returns the cost of the running requests of `lane`, in single-key operations.
    #[inline]
    pub(crate) fn get_running_weight(&self, lane: Lane) -> usize {
        self.state.borrow().running_weights[lane as usize]
    }

    /// Returns about the bytes that all started requests have added to one copy of the index.
    #[inline]
    pub(crate) fn get_started_write_bytes(&self) -> u64 {
        self.state.borrow().started_write_bytes
    }

    /// Adds a request whose timeout began at `started_at`.
    #[inline]
    pub(crate) fn add_request(
        &self,
        tag: u64,
        request: Request,
        started_at: Timestamp,
    ) -> RequestId {
        let (mut state, now) = (self.state.borrow_mut(), self.fabric.get_time());
        state.arrival_count = state.arrival_count.wrapping_add(1);
        state.insert(tag, request, [now, started_at.min(now)])
    }

    /// Starts `write` as a step, and returns its result. It fails with its `parents`, if it has any.
    pub(crate) fn run_step<P: IntoIterator<Item = RequestId>>(
        &self,
        write: Write,
        parents: P,
    ) -> impl Future<Output = Result<Response, Error>> + use<P> {
        let (id, result) = self.add_step(Request::Write(write), parents.into_iter().collect());
        id.inspect(|&id| self.resume_write(id));
        result
    }

    /// As [`PendingTable::run_step`], for a scan. It waits behind the other reads, and omits values in overflow nodes.
    pub(crate) async fn run_read_step(
        &self,
        request: Request,
        parent: RequestId,
    ) -> Result<Response, Error> {
        let (id, result) = self.add_step(request, [parent].into());
        self.state.borrow_mut().read_steps.extend(id);
        result.await
    }

    /// Adds a step that the caller starts. It has no id if one of its `parents` has failed already.
    fn add_step(
        &self,
        request: Request,
        parents: SmallVec<[RequestId; 1]>,
    ) -> (Option<RequestId>, impl Future<Output = Result<Response, Error>> + use<>) {
        let (state, (sender, receiver)) = (&mut *self.state.borrow_mut(), oneshot::channel());
        let id = parents.iter().all(|&parent| state.find(parent).is_some()).then(|| {
            let tag = state.steps.insert(Step { sender, parents }) as u64;
            let id = state.insert(tag, request, [self.fabric.get_time(); 2]);
            state.find_mut(id).expect("id was inserted").is_step = true;
            id
        });
        (id, async { receiver.await.unwrap_or(Err(Error::NotApplied(Cause::Cancelled))) })
    }

    /// Has the engine start a write that is not running.
    pub(crate) fn resume_write(&self, id: RequestId) {
        self.state.borrow_mut().resumed_writes.push(id);
    }

    pub(crate) fn is_step(&self, id: RequestId) -> bool {
        self.state.borrow().find(id).is_some_and(|pending| pending.is_step)
    }

    #[inline]
    pub(crate) fn has_steps(&self) -> bool {
        !self.state.borrow().steps.is_empty()
    }

    /// Returns whether a range delete or a load waits for a step.
    #[cold]
    pub(crate) fn has_range_steps(&self) -> bool {
        let state = self.state.borrow();
        let parents = state.steps.iter().flat_map(|(_, step)| &step.parents);
        parents
            .filter_map(|&id| state.find(id))
            .any(|it| matches!(it.request, Request::DeleteRange(_) | Request::Load(_)))
    }

    #[inline]
    pub(crate) fn has_unstarted_steps(&self) -> bool {
        let state = self.state.borrow();
        !state.resumed_writes.is_empty() || !state.read_steps.is_empty()
    }

    #[inline]
    pub(crate) fn take_read_steps(&self) -> Vec<RequestId> {
        std::mem::take(&mut self.state.borrow_mut().read_steps)
    }

    #[inline]
    pub(crate) fn take_resumed_writes(&self) -> Vec<RequestId> {
        std::mem::take(&mut self.state.borrow_mut().resumed_writes)
    }

    /// As [`PendingTable::add_request`], for a lookup that stays outside the table.
    #[inline(always)]
    pub(crate) fn add_lookup(&self, tag: u64, key: Bytes, started_at: Timestamp) -> DetachedLookup {
        let mut state = self.state.borrow_mut();
        state.arrival_count = state.arrival_count.wrapping_add(1);
        state.detached_count += 1;
        let started_at = started_at.min(self.fabric.get_time());
        state.earliest_start = state.earliest_start.min(started_at);
        DetachedLookup { key, tag, started_at }
    }

    /// Moves a lookup into the table, as a request that is not running.
    pub(crate) fn attach_lookup(&self, lookup: DetachedLookup) -> RequestId {
        let mut state = self.state.borrow_mut();
        state.detached_count -= 1;
        state.insert(lookup.tag, Request::Get(lookup.key), [lookup.started_at; 2])
    }

    /// Reverses [`PendingTable::attach_lookup`], if the request is a pending lookup.
    pub(crate) fn detach_lookup(&self, id: RequestId) -> Option<DetachedLookup> {
        let mut state = self.state.borrow_mut();
        let pending = state.find_mut(id)?;
        let Request::Get(key) = &mut pending.request else { return None };
        let (key, started_at) = (std::mem::take(key), pending.started_at);
        state.detached_count += 1;
        Some(DetachedLookup { key, tag: state.remove(id)?.0, started_at })
    }

    /// Adds `change` to the number of detached lookups that are running.
    #[inline]
    pub(crate) fn count_running_lookups(&self, change: isize) {
        let weight = &mut self.state.borrow_mut().running_weights[Lane::Read as usize];
        *weight = weight.strict_add_signed(change);
    }

    /// Completes a lookup that has taken one round trip. The caller then drops it.
    #[inline(always)]
    pub(crate) fn complete_lookup(&self, lookup: &DetachedLookup, value: Option<&[u8]>) {
        let mut state = self.state.borrow_mut();
        state.detached_count -= 1;
        push_created(&mut state.completions, || {
            let result = Ok(Response::Value(value.map(copy_bytes)));
            Completion { tag: lookup.tag, result, round_trips: 1 }
        });
    }

    #[inline]
    pub(crate) fn prefetch_requests(&self, ids: &[RequestId]) {
        let state = self.state.borrow();
        ids.iter().for_each(|id| state.requests.prefetch_slot(id.index));
    }

    /// Returns why the current session refuses a pending request: its keys are lost or await a restore, or the pool
    /// needs an upgrade.
    #[inline]
    pub(crate) fn find_refusal(&self, id: RequestId) -> Option<Error> {
        let state = self.state.borrow();
        if state.awaits_restore {
            return Some(Error::NotApplied(Cause::Restoring));
        }
        if state.format_level < FormatLevel::LEVEL_4 && state.find(id)?.request.needs_level_4() {
            return Some(Error::UpgradeRequired);
        }
        let is_lost = state.lost_ranges.as_ref()?.refuses_request(&state.find(id)?.request);
        is_lost.then_some(Error::DataLost)
    }

    /// Hands a request to the current session. Returns `false` if it is no longer pending.
    #[inline]
    pub(crate) fn mark_running(&self, id: RequestId) -> bool {
        let state = &mut *self.state.borrow_mut();
        let Some(pending) = state.find_mut(id) else { return false };
        let request = &pending.request;
        let weight = match if let Request::AtSnapshot(_, read) = request { read } else { request } {
            Request::Scan { limit, .. } => {
                1 + (limit / SCAN_ENTRIES_PER_WEIGHT).min(MAX_SCAN_WEIGHT)
            }
            Request::Batch(batch) if batch.is_read_only() => 1 + batch.get_operations().len(),
            _ => 1,
        };
        let (lane, _) =
            *pending.running.insert((Lane::for_request(&pending.request), weight as u16));
        state.started_write_bytes += estimate_write_bytes(&pending.request);
        state.running_weights[lane as usize] += weight;
        true
    }

    /// Reverses [`PendingTable::mark_running`], and returns the lane of the request if it is pending.
    pub(crate) fn mark_waiting(&self, id: RequestId) -> Option<Lane> {
        let state = &mut *self.state.borrow_mut();
        let pending = state.find_mut(id)?;
        let (lane, weight) = pending.running.take()?;
        // A batch runs without a further start.
        if !matches!(pending.request, Request::Batch(_)) {
            state.started_write_bytes -= estimate_write_bytes(&pending.request);
        }
        state.running_weights[lane as usize] -= usize::from(weight);
        Some(lane)
    }

    /// Returns the request, unless it has timed out.
    #[inline]
    pub(crate) fn get_request(&self, id: RequestId) -> Option<Ref<'_, Request>> {
        Ref::filter_map(self.state.borrow(), |state| Some(&state.find(id)?.request)).ok()
    }

    /// Returns the request if it is a pending write.
    #[inline]
    pub(crate) fn get_write(&self, id: RequestId) -> Option<Ref<'_, Write>> {
        let write = Ref::filter_map(self.get_request(id)?, |request| match request {
            Request::Write(write) => Some(write),
            _ => None,
        });
        write.ok()
    }

    /// Passes the keys of up to [`PREFETCH_GROUP`] writes to `use_probes`. That of one that is not pending is empty.
    #[inline]
    pub(crate) fn with_write_keys<T>(
        &self,
        ids: &[RequestId],
        use_probes: impl FnOnce(&[Probe<'_>]) -> T,
    ) -> T {
        let (state, mut probes) = (self.state.borrow(), [Probe::at(&[]); PREFETCH_GROUP]);
        for (probe, &id) in probes.iter_mut().zip(ids) {
            if let Some(PendingRequest { request: Request::Write(write), .. }) = state.find(id) {
                *probe = Probe::at(&write.key);
            }
        }
        use_probes(&probes[..ids.len()])
    }

    pub(crate) fn is_pending(&self, id: RequestId) -> bool {
        self.get_request(id).is_some()
    }

    /// Records whether the request may take effect. It must be set before that is possible.
    /// Returns `false` if the request has failed or is about to, in which case it must not take effect.
    #[inline]
    #[must_use]
    pub(crate) fn set_may_have_applied(&self, id: RequestId, may_have_applied: bool) -> bool {
        let mut state = self.state.borrow_mut();
        let Some(pending) = state.find_mut(id) else { return false };
        if may_have_applied
            && pending.is_atomic_write()
            && self.fabric.get_time() - pending.started_at >= self.timeout
        {
            return false;
        }
        pending.may_have_applied = may_have_applied;
        self.record_write_start(pending);
        true
    }

    #[inline]
    fn record_write_start(&self, pending: &PendingRequest) {
        if pending.is_write_in_flight()
            && self.earliest_write_start.get().is_none_or(|start| pending.started_at < start)
        {
            self.earliest_write_start.set(Some(pending.started_at));
        }
    }

    /// Returns a lower bound on the deadlines of the writes in flight.
    pub(crate) fn get_write_deadline(&self) -> Option<Timestamp> {
        Some(self.earliest_write_start.get()? + self.timeout + self.outcome_timeout)
    }

    /// Records whether the commit of a write waits for the transfer of large values. It must be cleared before
    /// the commit is posted, and must not be set if an earlier attempt may take effect.
    pub(crate) fn set_transferring(&self, id: RequestId, is_transferring: bool) {
        if let Some(pending) = self.state.borrow_mut().find_mut(id) {
            pending.is_transferring = is_transferring;
        }
    }

    /// Restarts the timeout of a request of several steps.
    pub(crate) fn record_progress(&self, id: RequestId) {
        self.restart_timeout_after(id, Duration::ZERO);
    }

    /// As [`PendingTable::record_progress`], before a deliberate `wait` that does not count.
    pub(crate) fn restart_timeout_after(&self, id: RequestId, wait: Duration) {
        self.set_timeout_start(id, self.fabric.get_time() + wait);
    }

    /// Lets a request of several steps time out one timeout after `started_at`.
    pub(crate) fn set_timeout_start(&self, id: RequestId, started_at: Timestamp) {
        let mut state = self.state.borrow_mut();
        state.earliest_start = state.earliest_start.min(started_at);
        if let Some(pending) = state.find_mut(id) {
            pending.started_at = started_at;
        }
    }

    pub(crate) fn refuse(&self, tag: u64, error: Error) {
        self.state.borrow_mut().completions.push_back(Completion {
            tag,
            result: Err(error),
            round_trips: 0,
        });
    }

    /// Completes a request. Without a count of `round_trips`, they are derived from its latency.
    #[inline]
    pub(crate) fn complete(
        &self,
        id: RequestId,
        result: Result<Response, Error>,
        round_trips: Option<u32>,
    ) {
        let state = &mut *self.state.borrow_mut();
        if state.results.len() <= RESULT_PREFETCH_DISTANCE {
            state.requests.prefetch_slot(id.index);
        }
        state.results.push((id, result, round_trips));
    }

    /// Turns the results so far into completions.
    pub(crate) fn flush_results(&self) {
        let state = &mut *self.state.borrow_mut();
        let (now, round_trip_ns) =
            (self.fabric.get_time(), self.fabric.get_frame_round_trip().as_nanos() as u64 as f32);
        let mut results = std::mem::take(&mut state.results);
        let mut rest = results.drain(..);
        while let Some((id, mut result, round_trips)) = rest.next() {
            if let Some((later, ..)) = rest.as_slice().get(RESULT_PREFETCH_DISTANCE) {
                state.requests.prefetch_slot(later.index);
            }
            if let Some(lost_ranges) = &state.lost_ranges
                && let Some(pending) = state.find(id)
            {
                lost_ranges.limit_page(&pending.request, &mut result);
            }
            let Some((tag, submitted_at, is_step)) = state.remove(id) else { continue };
            if matches!(result, Err(Error::PoolFull)) {
                state.refused_at = Some(now);
            }
            if is_step {
                _ = state.steps.remove(tag as usize).sender.send(result);
                continue;
            }
            let round_trips = round_trips
                .unwrap_or(((now.0 - submitted_at.0) as f32 / round_trip_ns + 0.5) as u32);
            push_created(&mut state.completions, || Completion { tag, result, round_trips });
        }
        drop(rest);
        state.results = results;
    }

    /// Fails a request with the error that says whether it may have taken effect.
    pub(crate) fn fail(&self, id: RequestId, cause: Cause) {
        self.flush_results();
        let error = match self.state.borrow_mut().find_mut(id) {
            None => return,
            Some(PendingRequest { may_have_applied: false, .. }) => Error::from_unapplied(cause),
            Some(pending) if pending.is_atomic_write() => Error::OutcomeUnknown(cause),
            Some(_) => Error::Incomplete(cause),
        };
        self.record_failure(id);
        self.complete(id, Err(error), None);
        self.flush_results();
    }

    fn record_failure(&self, id: RequestId) {
        let State { requests, failed_writes, .. } = &mut *self.state.borrow_mut();
        if let Some(pending) = requests.get(id.index).filter(|it| !it.is_step)
            && let Request::Write(write) = &pending.request
        {
            failed_writes.add_write(&write.key, pending.submitted_at, self.fabric.get_time());
        }
    }

    /// Returns the number of results that the caller has not popped.
    #[inline]
    pub(crate) fn get_result_count(&self) -> usize {
        let state = self.state.borrow();
        state.results.len() + state.completions.len()
    }

    /// Lets the next completions reuse the memory of the last ones, if all of those have been popped.
    pub(crate) fn rewind_completions(&self) {
        let completions = &mut self.state.borrow_mut().completions;
        if completions.is_empty() {
            completions.clear();
        }
    }

    #[inline]
    pub(crate) fn has_completion(&self) -> bool {
        !self.state.borrow().completions.is_empty()
    }

    #[inline(always)]
    pub(crate) fn pop_completion(&self) -> Option<Completion> {
        self.state.borrow_mut().completions.pop_front()
    }

    /// Exchanges the completions for the empty `completions`.
    #[inline]
    pub(crate) fn swap_completions(&self, completions: &mut Vec<Completion>) {
        let own = &mut self.state.borrow_mut().completions;
        *completions = std::mem::replace(own, std::mem::take(completions).into()).into();
    }

    /// Returns the time until half of the timeout of a pending request has passed.
    pub(crate) fn get_time_to_half_timeout(&self, id: RequestId) -> Option<Duration> {
        let started_at = self.state.borrow().find(id)?.started_at;
        Some(started_at + self.timeout / 2 - self.fabric.get_time())
    }

    /// Counts a refusal of a pending write for lack of a node, and returns how many it has had.
    pub(crate) fn count_refusal(&self, id: RequestId) -> Option<u8> {
        let mut state = self.state.borrow_mut();
        let count = &mut state.find_mut(id)?.refusal_count;
        *count = count.saturating_add(1);
        Some(*count)
    }

    /// Returns whether a request may have timed out. A search takes time for every pending request.
    pub(crate) fn needs_timeout_search(&self) -> bool {
        self.fabric.get_time() >= self.state.borrow().earliest_start + self.timeout
            || self.get_request_count() == 0
    }

    /// Fails the requests that have timed out, and returns whether there were any. No detached lookup began before
    /// `earliest_lookup_start`.
    pub(crate) fn fail_timed_out(&self, earliest_lookup_start: Timestamp) -> bool {
        let (now, earliest_start) = (self.fabric.get_time(), Cell::new(earliest_lookup_start));
        self.earliest_write_start.set(None);
        let expired = self.state.borrow().list_ids(|pending| {
            let is_expired = now >= pending.get_deadline(self.timeout, self.outcome_timeout);
            if !is_expired {
                self.record_write_start(pending);
                earliest_start.update(|start| start.min(pending.started_at));
            }
            is_expired
        });
        self.state.borrow_mut().earliest_start = earliest_start.get();
        self.fail_with_steps(&expired, |id| self.get_timeout_cause(id));
        if self.get_request_count() == 0 {
            self.state.borrow_mut().requests = SlotTable::default();
        }
        !expired.is_empty()
    }

    fn get_timeout_cause(&self, id: RequestId) -> Cause {
        let is_write = |request: Ref<'_, Request>| Lane::for_request(&request) == Lane::Write;
        match self.lacks_backup.get() && self.get_request(id).is_some_and(is_write) {
            true => Cause::BackupTimeout,
            false => Cause::Timeout,
        }
    }

    /// Fails the requests whose tags `is_cancelled` selects, and returns whether there were any.
    pub(crate) fn fail_cancelled(&self, is_cancelled: impl Fn(u64) -> bool) -> bool {
        let cancelled = self.state.borrow().list_ids(|it| !it.is_step && is_cancelled(it.tag));
        self.fail_with_steps(&cancelled, |_| Cause::Cancelled);
        !cancelled.is_empty()
    }

    /// Fails the requests `ids` and their steps, which must not take effect after a write that begins later.
    fn fail_with_steps(&self, ids: &[RequestId], get_cause: impl Fn(RequestId) -> Cause) {
        let is_failing = |id: RequestId| ids.binary_search_by_key(&id.index, |it| it.index).is_ok();
        self.state.borrow_mut().revoke_unsent_commits(is_failing);
        ids.iter().for_each(|&id| self.fail(id, get_cause(id)));
        let state = self.state.borrow();
        if !ids.is_empty() && !state.steps.is_empty() {
            let orphans = state.list_ids(|it| {
                it.is_step && {
                    let parents = &state.steps[it.tag as usize].parents;
                    !parents.is_empty() && parents.iter().all(|&id| state.find(id).is_none())
                }
            });
            drop(state);
            orphans.into_iter().for_each(|id| self.fail(id, Cause::Cancelled));
        }
    }

    /// After the end of a session: fails the requests that may have taken effect, since a write
    /// never runs twice, and returns the others by [`Lane`], in order of submission.
    pub(crate) fn reset_running(&self) -> [Vec<RequestId>; 2] {
        self.flush_results();
        for pending in self.state.borrow_mut().requests.values_mut() {
            if std::mem::take(&mut pending.is_transferring) {
                pending.may_have_applied &= pending.was_transfer_interrupted;
                pending.was_transfer_interrupted = true;
            }
        }
        self.state.borrow_mut().revoke_unsent_commits(|_| true);
        let steps = self.state.borrow().list_ids(|pending| pending.is_step);
        steps.into_iter().for_each(|id| self.fail(id, Cause::LeaseLost));
        let reruns_increments = self.fabric.has_bug(SeededBug("rerun-uncertain-increments"));
        let uncertain =
            self.state.borrow().list_ids(|PendingRequest { request, may_have_applied, .. }| {
                *may_have_applied && !(reruns_increments && request.is_increment())
            });
        if !self.fabric.has_bug(SeededBug("rerun-uncertain-writes")) {
            uncertain.into_iter().for_each(|id| self.fail(id, Cause::LeaseLost));
        }
        let mut state = self.state.borrow_mut();
        state.running_weights = [0; 2];
        state.resumed_writes.clear();
        state.read_steps.clear();
        state.requests.values_mut().for_each(|pending| pending.running = None);
        [Lane::Read, Lane::Write].map(|lane| {
            let mut ids = state.list_ids(|pending| Lane::for_request(&pending.request) == lane);
            ids.sort_unstable_by_key(|id| {
                id.serial.wrapping_sub(state.next_serial).wrapping_sub(1)
            });
            ids
        })
    }
}
