//! Farleaf through `farleaf serve`.
//!
//! Replies keep the order of their requests, so one slow command delays all later ones of its connection.
//! Each type of request therefore has a pool of connections, and each batch takes the least busy one.

use std::collections::VecDeque;
use std::iter;
use std::ops::Bound;

use anyhow::Result;
use farleaf::{
    BatchOutcome, Bytes, Cause, Completion, Condition, Entries, Error, Request, Response, Write,
};

use super::pipeline::{DecodeError, Dialect, Element, PipelineDriver, Queue, Reader};
use crate::plan::Plan;

/// A connection runs at most this many single-key commands, and this many scans, at a time (docs/reference/limits.md).
const COMMANDS_PER_CONNECTION: usize = 4096;
const SCANS_PER_CONNECTION: usize = 128;
/// About as many batches of reads are in flight as fit in their latency. Writes take twice as long.
const READ_CONNECTION_COUNT: usize = 12;
const WRITE_CONNECTION_COUNT: usize = 24;

pub(super) fn connect(address: &str, plan: &Plan) -> Result<PipelineDriver<FarleafDialect>> {
    let count = 1 + WRITE_CONNECTION_COUNT + 2 * READ_CONNECTION_COUNT;
    let addresses = iter::repeat_n(address, count);
    PipelineDriver::connect(FarleafDialect::default(), addresses, plan.batch_interval)
}

#[derive(Default)]
pub(super) struct FarleafDialect {
    writes: PoolCursor,
    lookups: PoolCursor,
    scans: PoolCursor,
}

/// The index of the connection of a pool that takes the current batch.
#[derive(Default)]
struct PoolCursor(usize);

impl PoolCursor {
    /// Returns the queue of the current batch, unless that has been sent or has filled `window`.
    #[inline(always)]
    fn choose_queue<'a, E>(
        &mut self,
        queues: &'a mut [Queue<E>],
        window: usize,
    ) -> &'a mut Queue<E> {
        if !queues[self.0].has_unsent() || queues[self.0].get_pending_count().is_multiple_of(window)
        {
            let indexes = 0..queues.len();
            self.0 = indexes.min_by_key(|&index| queues[index].get_pending_count()).unwrap_or(0);
        }
        &mut queues[self.0]
    }
}

#[derive(Clone, Copy)]
pub(super) enum Reply {
    Value,
    Insert,
    Update,
    Delete,
    Page,
    Count,
    Sum,
    Batch,
}

fn encode_bound<'a>(bound: &'a Bound<Bytes>, unbounded: &'a [u8]) -> [&'a [u8]; 2] {
    match bound {
        Bound::Included(key) => [b"[", key],
        Bound::Excluded(key) => [b"(", key],
        Bound::Unbounded => [unbounded, b""],
    }
}

fn decode_error(message: &[u8]) -> Result<Error, DecodeError> {
    match message.split(|&byte| byte == b' ').next() {
        Some(b"TRYAGAIN") => Ok(Error::NotApplied(Cause::Timeout)),
        Some(b"UNKNOWN") => Ok(Error::OutcomeUnknown(Cause::Timeout)),
        Some(b"OOM") => Ok(Error::PoolFull),
        _ => Err(DecodeError::Unexpected),
    }
}

fn decode_page(reader: &mut Reader<'_>) -> Result<Response, DecodeError> {
    let is_last = reader.read_element()? == Element::Null;
    let Element::Array(length) = reader.read_element()? else {
        return Err(DecodeError::Unexpected);
    };
    let mut entries = Entries::with_capacity(length / 2, length * 20);
    for _ in 0..length / 2 {
        entries.push(reader.read_bulk()?, reader.read_bulk()?);
    }
    Ok(Response::Page { entries, is_last })
}

impl Dialect for FarleafDialect {
    type Expected = (u64, Reply);
    const MAX_BATCHES: usize = 4;

    fn encode_request(&mut self, tag: u64, request: Request, queues: &mut [Queue<(u64, Reply)>]) {
        let (trims, pools) =
            queues.split_first_mut().expect("each type of request has a connection");
        let (writes, reads) = pools.split_at_mut(WRITE_CONNECTION_COUNT);
        let (lookups, scans) = reads.split_at_mut(READ_CONNECTION_COUNT);
        match request {
            Request::Get(key) => self
                .lookups
                .choose_queue(lookups, COMMANDS_PER_CONNECTION)
                .push_command(&[&[b"GET"], &[&key]], (tag, Reply::Value)),
            Request::Write(Write { key, condition: Condition::Increment(_), .. }) => {
                let writes = self.writes.choose_queue(writes, COMMANDS_PER_CONNECTION);
                writes.push_command(&[&[b"INCR"], &[&key]], (tag, Reply::Sum));
            }
            Request::Write(Write { key, value: None, .. }) => {
                let writes = self.writes.choose_queue(writes, COMMANDS_PER_CONNECTION);
                writes.push_command(&[&[b"DEL"], &[&key]], (tag, Reply::Delete));
            }
            Request::Write(Write { key, value: Some(value), condition, .. }) => {
                let is_insert = condition == Condition::Absent;
                let (option, reply) =
                    if is_insert { (b"NX", Reply::Insert) } else { (b"XX", Reply::Update) };
                let writes = self.writes.choose_queue(writes, COMMANDS_PER_CONNECTION);
                writes.push_command(&[&[b"SET"], &[&key], &[&value], &[option]], (tag, reply));
            }
            Request::Scan { range, reverse, limit } => {
                let (min, max) = (encode_bound(&range.start, b"-"), encode_bound(&range.end, b"+"));
                let mut digits = itoa::Buffer::new();
                let limit = [digits.format(limit).as_bytes()];
                let expected = (tag, Reply::Page);
                let scans = self.scans.choose_queue(scans, SCANS_PER_CONNECTION);
                if reverse {
                    scans.push_command(
                        &[&[b"RANGE"], &min, &max, &[b"REV"], &[b"LIMIT"], &limit],
                        expected,
                    );
                } else {
                    scans.push_command(&[&[b"RANGE"], &min, &max, &[b"LIMIT"], &limit], expected);
                }
            }
            Request::DeleteRange(range) => {
                let (min, max) = (encode_bound(&range.start, b"-"), encode_bound(&range.end, b"+"));
                trims.push_command(&[&[b"DELRANGE"], &min, &max], (tag, Reply::Count));
            }
            Request::CreateSnapshot | Request::AtSnapshot(..) => {
                unreachable!("workloads with snapshots refuse this driver")
            }
            Request::Batch(batch) => {
                let mut words = vec![[&b"MSET"[..]]];
                for write in batch.get_operations().iter().filter_map(|it| it.get_write()) {
                    words.extend([[&write.key[..]], [write.value.as_deref().unwrap_or_default()]]);
                }
                let arguments = Vec::from_iter(words.iter().map(|word| &word[..]));
                let writes = self.writes.choose_queue(writes, SCANS_PER_CONNECTION);
                writes.push_command(&arguments, (tag, Reply::Batch));
            }
            _ => unreachable!("no workload sends {request:?} through RESP"),
        }
    }

    fn decode_reply(
        &mut self,
        _index: usize,
        &(tag, reply): &(u64, Reply),
        reader: &mut Reader<'_>,
        completions: &mut VecDeque<Completion>,
    ) -> Result<(), DecodeError> {
        let create_written =
            |applied, existed| Response::Written { applied, existed, previous: None };
        let result = match (reply, reader.read_element()?) {
            (_, Element::Error(message)) => Err(decode_error(message)?),
            (Reply::Value, Element::Null) => Ok(Response::Value(None)),
            (Reply::Value, Element::Bulk(value)) => {
                Ok(Response::Value(Some(Bytes::from_slice(value))))
            }
            (Reply::Insert, Element::Status) => Ok(create_written(true, false)),
            (Reply::Insert, Element::Null) => Ok(create_written(false, true)),
            (Reply::Update, Element::Status) => Ok(create_written(true, true)),
            (Reply::Update, Element::Null) => Ok(create_written(false, false)),
            (Reply::Delete, Element::Integer(count)) => Ok(create_written(true, count > 0)),
            (Reply::Page, Element::Array(2)) => Ok(decode_page(reader)?),
            (Reply::Count, Element::Integer(count)) => Ok(Response::Deleted(count)),
            (Reply::Sum, Element::Integer(sum)) => Ok(Response::Counter(sum as i64)),
            (Reply::Batch, Element::Status) => {
                Ok(Response::Batch(BatchOutcome { applied: true, results: Vec::new() }))
            }
            _ => return Err(DecodeError::Unexpected),
        };
        completions.push_back(Completion { tag, result, round_trips: 0 });
        Ok(())
    }
}
