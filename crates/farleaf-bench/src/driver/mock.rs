//! An index in a `BTreeMap`, with seeded bugs that the answer checks must detect.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use farleaf::{
    BatchOutcome, Bytes, Cause, Completion, Condition, Entries, Error, KeyRange, Request, Response,
    Write, parse_integer,
};

use super::Driver;
use crate::counters::Counters;
use crate::hash::mix;

/// A bug affects one of this many requests.
const BUG_PERIOD: u64 = 7;
/// A page ends early at this length, as a real one does at its size limit.
const MAX_PAGE_LENGTH: usize = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bug {
    LostInsert,
    LostUpdate,
    LostDelete,
    LostRangeDelete,
    WrongPreviousState,
    LookupMissesKey,
    LookupReturnsNeighbor,
    LookupReturnsTornValue,
    ScanSkipsEntry,
    ScanSkipsFirstEntry,
    ScanRepeatsEntry,
    ScanSwapsEntries,
    ScanChangesKey,
    ScanReturnsTornValue,
    ScanEndsEarly,
    ScanIgnoresBound,
    WrongCount,
    /// No wrong answer: a write fails after it was applied.
    UnknownOutcome,
    /// No wrong answer: a request is never applied and never completes.
    NoReply,
}

pub(crate) type SharedMap = Arc<Mutex<BTreeMap<Bytes, Bytes>>>;

/// Requests take effect in `poll`, the newest first, and their replies arrive one poll later.
pub(crate) struct MockDriver {
    map: SharedMap,
    bug: Option<Bug>,
    request_count: u64,
    submitted: Vec<(u64, Request)>,
    in_flight: Vec<Completion>,
    completions: VecDeque<Completion>,
}

fn flip_last_bit(bytes: &mut Bytes) {
    *bytes.last_mut().expect("keys and values are not empty") ^= 1;
}

fn list_range<'a>(
    map: &'a BTreeMap<Bytes, Bytes>,
    range: &'a KeyRange,
) -> impl DoubleEndedIterator<Item = (Bytes, Bytes)> {
    let entries = map.range((range.start.clone(), range.end.clone()));
    entries.map(|(key, value)| (key.clone(), value.clone()))
}

fn read_page(
    map: &BTreeMap<Bytes, Bytes>,
    mut range: KeyRange,
    reverse: bool,
    limit: usize,
    bug: Option<Bug>,
) -> Response {
    if bug == Some(Bug::ScanIgnoresBound) {
        (range.start, range.end) = (Bound::Unbounded, Bound::Unbounded);
    }
    let (limit, entries) = (limit.min(MAX_PAGE_LENGTH), list_range(map, &range));
    let mut page: Vec<_> =
        if reverse { entries.rev().take(limit).collect() } else { entries.take(limit).collect() };
    let is_last = page.len() < limit || bug == Some(Bug::ScanEndsEarly);
    match bug.filter(|_| page.len() >= 3) {
        Some(Bug::ScanSkipsEntry) => drop(page.remove(1)),
        Some(Bug::ScanSkipsFirstEntry) => drop(page.remove(0)),
        Some(Bug::ScanRepeatsEntry) => page[1] = page[0].clone(),
        Some(Bug::ScanSwapsEntries) => page.swap(0, 1),
        Some(Bug::ScanChangesKey) => flip_last_bit(&mut page[1].0),
        Some(Bug::ScanReturnsTornValue) => flip_last_bit(&mut page[1].1),
        _ => {}
    }
    let mut entries = Entries::default();
    page.iter().for_each(|(key, value)| entries.push(key, value));
    Response::Page { entries, is_last }
}

fn apply_write(
    map: &mut BTreeMap<Bytes, Bytes>,
    write: Write,
    bug: Option<Bug>,
) -> Result<Response, Error> {
    if let Condition::Increment(amount) = write.condition {
        let sum = amount + map.get(&write.key).map_or(0, |value| parse_integer(value).unwrap());
        let stored = if bug == Some(Bug::LostUpdate) { 0 } else { sum };
        map.insert(write.key, stored.to_string().as_bytes().into());
        return Ok(Response::Counter(sum));
    }
    let existed = map.contains_key(&write.key);
    let (applied, losing_bug) = match write.condition {
        Condition::Absent => (!existed, Bug::LostInsert),
        Condition::Present => (existed, Bug::LostUpdate),
        _ => (true, Bug::LostDelete),
    };
    match write.value {
        _ if !applied || bug == Some(losing_bug) => {}
        Some(value) => drop(map.insert(write.key, value)),
        None => drop(map.remove(&write.key)),
    }
    if bug == Some(Bug::UnknownOutcome) {
        return Err(Error::OutcomeUnknown(Cause::HolderFailed));
    }
    let existed = existed != (bug == Some(Bug::WrongPreviousState));
    Ok(Response::Written { applied, existed, previous: None })
}

impl MockDriver {
    pub(crate) fn new(map: SharedMap, bug: Option<Bug>) -> Self {
        let (submitted, in_flight, completions) = Default::default();
        Self { map, bug, request_count: 0, submitted, in_flight, completions }
    }

    fn execute_request(&mut self, request: Request) -> Result<Response, Error> {
        self.request_count += 1;
        let bug = self.bug.filter(|_| mix(self.request_count).is_multiple_of(BUG_PERIOD));
        let map = &mut *self.map.lock().unwrap();
        Ok(match request {
            Request::Get(key) => {
                let mut value = map.get(&key).cloned();
                match bug {
                    Some(Bug::LookupMissesKey) => value = None,
                    Some(Bug::LookupReturnsNeighbor) => {
                        value = map.range(..=key).next_back().map(|entry| entry.1.clone())
                    }
                    Some(Bug::LookupReturnsTornValue) => value.iter_mut().for_each(flip_last_bit),
                    _ => {}
                }
                Response::Value(value)
            }
            Request::Write(write) => apply_write(map, write, bug)?,
            Request::Scan { range, reverse, limit } => read_page(map, range, reverse, limit, bug),
            Request::DeleteRange(_) if self.bug == Some(Bug::LostRangeDelete) => {
                Response::Deleted(0)
            }
            Request::DeleteRange(range) => {
                let removed = map.extract_if((range.start, range.end), |_, _| true);
                Response::Deleted(removed.count() as u64)
            }
            Request::CreateSnapshot
            | Request::CreateLowPrioritySnapshot
            | Request::AtSnapshot(..) => unreachable!(),
            Request::Batch(batch) => {
                let writes = batch.get_operations().iter().filter_map(|it| it.get_write().cloned());
                let results = writes.map(|write| apply_write(map, write, bug).map(Ok));
                Response::Batch(BatchOutcome {
                    applied: true,
                    results: results.collect::<Result<_, _>>()?,
                })
            }
            Request::Load(entries) => {
                assert!(entries.iter().is_sorted_by(|left, right| left.0 < right.0));
                map.extend(entries.iter().map(|(key, value)| (key.into(), value.into())));
                Response::Loaded
            }
            Request::Count { range, .. } => {
                let count = map.range((range.start, range.end)).count() as u64;
                Response::Count {
                    count: count + u64::from(bug == Some(Bug::WrongCount)),
                    is_exact: true,
                }
            }
            _ => unreachable!("no workload sends {request:?}"),
        })
    }
}

impl Driver for MockDriver {
    fn submit(&mut self, tag: u64, request: Request) {
        self.submitted.push((tag, request));
    }

    fn poll(&mut self, timeout: Duration) -> Result<()> {
        if self.submitted.is_empty() && self.in_flight.is_empty() {
            std::thread::sleep(timeout);
        }
        self.completions.extend(self.in_flight.drain(..));
        while let Some((tag, request)) = self.submitted.pop() {
            if self.bug == Some(Bug::NoReply) && mix(self.request_count).is_multiple_of(BUG_PERIOD)
            {
                self.request_count += 1;
                continue;
            }
            let result = self.execute_request(request);
            self.in_flight.push(Completion { tag, result, round_trips: 1 });
        }
        Ok(())
    }

    fn pop_completion(&mut self) -> Option<Completion> {
        self.completions.pop_front()
    }

    fn get_counters(&self) -> Counters {
        Counters::new()
    }
}
