//! Farleaf through `farleaf serve`.
//!
//! Replies keep the order of their requests, so one slow command delays all later ones of its connection.
//! Reads and writes therefore have a pool of connections each, and each batch takes the least busy one.

use std::collections::VecDeque;
use std::iter;
use std::ops::Bound;

use anyhow::Result;
use farleaf::{
    BatchOperation, BatchOutcome, Bytes, Cause, Completion, Condition, Entries, Error, Request,
    Response, Write,
};
use farleaf_tree::{copy_bytes, push_created};

use super::pipeline::{DecodeError, Dialect, Element, PipelineDriver, Queue, Reader};
use crate::plan::Plan;

/// A connection runs at most this many single-key commands at a time, and fewer on ranges or several keys.
const COMMANDS_PER_CONNECTION: usize = 4096;
const RANGE_WEIGHT: usize = 32;
/// About as many batches of writes are in flight as fit in their latency.
const POOL_CONNECTION_COUNT: usize = 24;

pub(super) fn connect(address: &str, plan: &Plan) -> Result<PipelineDriver<FarleafDialect>> {
    let count = 1 + 2 * POOL_CONNECTION_COUNT;
    let addresses = iter::repeat_n(address, count);
    PipelineDriver::connect(FarleafDialect::default(), addresses, plan.batch_interval)
}

#[derive(Default)]
pub(super) struct FarleafDialect {
    writes: PoolCursor,
    reads: PoolCursor,
}

/// The connection of a pool that takes the current batch.
#[derive(Default)]
struct PoolCursor {
    index: usize,
    /// The sum of the weights of the commands of that batch.
    weight: usize,
}

impl PoolCursor {
    /// Returns the queue for a command of `weight`: that of the current batch, unless it has been sent or is full.
    #[inline(always)]
    fn choose_queue<'a, E>(
        &mut self,
        queues: &'a mut [Queue<E>],
        weight: usize,
    ) -> &'a mut Queue<E> {
        if !queues[self.index].has_unsent() || self.weight + weight > COMMANDS_PER_CONNECTION {
            let indexes = 0..queues.len();
            let index = indexes.min_by_key(|&index| queues[index].get_pending_count());
            *self = Self { index: index.unwrap_or(0), weight: 0 };
        }
        self.weight += weight;
        &mut queues[self.index]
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
    EntryCount,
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
    while entries.len() < length / 2 {
        reader.read_uniform_entries(length / 2, &mut entries)?;
    }
    Ok(Response::Page { entries, is_last })
}

impl Dialect for FarleafDialect {
    type Expected = (u64, Reply);
    const MAX_BATCHES: usize = 4;

    fn encode_request(&mut self, tag: u64, request: Request, queues: &mut [Queue<(u64, Reply)>]) {
        let (trims, pools) =
            queues.split_first_mut().expect("each type of request has a connection");
        let (writes, reads) = pools.split_at_mut(POOL_CONNECTION_COUNT);
        match request {
            Request::Get(key) => self
                .reads
                .choose_queue(reads, 1)
                .push_command(&[&[b"GET"], &[&key]], (tag, Reply::Value)),
            Request::Write(Write { key, condition: Condition::Increment(_), .. }) => {
                let writes = self.writes.choose_queue(writes, 1);
                writes.push_command(&[&[b"INCR"], &[&key]], (tag, Reply::Sum));
            }
            Request::Write(Write { key, value: None, .. }) => {
                let writes = self.writes.choose_queue(writes, 1);
                writes.push_command(&[&[b"DEL"], &[&key]], (tag, Reply::Delete));
            }
            Request::Write(Write { key, value: Some(value), condition, .. }) => {
                let is_insert = condition == Condition::Absent;
                let (option, reply) =
                    if is_insert { (b"NX", Reply::Insert) } else { (b"XX", Reply::Update) };
                let writes = self.writes.choose_queue(writes, 1);
                writes.push_command(&[&[b"SET"], &[&key], &[&value], &[option]], (tag, reply));
            }
            Request::Scan { range, reverse, limit } => {
                let (min, max) = (encode_bound(&range.start, b"-"), encode_bound(&range.end, b"+"));
                let mut digits = itoa::Buffer::new();
                let limit = [digits.format(limit).as_bytes()];
                let expected = (tag, Reply::Page);
                let scans = self.reads.choose_queue(reads, RANGE_WEIGHT);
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
            Request::CreateSnapshot
            | Request::CreateLowPrioritySnapshot
            | Request::AtSnapshot(..) => {
                unreachable!("workloads with snapshots refuse this driver")
            }
            Request::Count { range, exact_limit } => {
                let (min, max) = (encode_bound(&range.start, b"-"), encode_bound(&range.end, b"+"));
                let arguments: [&[&[u8]]; 4] = [&[b"COUNTRANGE"], &min, &max, &[b"APPROX"]];
                let scans = self.reads.choose_queue(reads, RANGE_WEIGHT);
                scans.push_command(
                    &arguments[..3 + usize::from(exact_limit == 0)],
                    (tag, Reply::EntryCount),
                );
            }
            Request::Batch(ref batch)
                if let [BatchOperation::Once(key), increment] = batch.get_operations() =>
            {
                let writes = self.writes.choose_queue(writes, RANGE_WEIGHT);
                writes.push_command(
                    &[&[b"ONCE"], &[key], &[b"INCR"], &[increment.get_key()]],
                    (tag, Reply::Sum),
                );
            }
            Request::Batch(batch) => {
                let mut words = vec![[&b"MSET"[..]]];
                for write in batch.get_operations().iter().filter_map(|it| it.get_write()) {
                    words.extend([[&write.key[..]], [write.value.as_deref().unwrap_or_default()]]);
                }
                let arguments = Vec::from_iter(words.iter().map(|word| &word[..]));
                let writes = self.writes.choose_queue(writes, RANGE_WEIGHT);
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
            (Reply::Value, Element::Bulk(value)) => Ok(Response::Value(Some(copy_bytes(value)))),
            (Reply::Insert, Element::Status) => Ok(create_written(true, false)),
            (Reply::Insert, Element::Null) => Ok(create_written(false, true)),
            (Reply::Update, Element::Status) => Ok(create_written(true, true)),
            (Reply::Update, Element::Null) => Ok(create_written(false, false)),
            (Reply::Delete, Element::Integer(count)) => Ok(create_written(true, count > 0)),
            (Reply::Page, Element::Array(2)) => Ok(decode_page(reader)?),
            (Reply::Count, Element::Integer(count)) => Ok(Response::Deleted(count)),
            (Reply::EntryCount, Element::Integer(count)) => {
                Ok(Response::Count { count, is_exact: false })
            }
            (Reply::Sum, Element::Integer(sum)) => Ok(Response::Counter(sum as i64)),
            (Reply::Batch, Element::Status) => {
                Ok(Response::Batch(BatchOutcome { applied: true, results: Vec::new() }))
            }
            _ => return Err(DecodeError::Unexpected),
        };
        push_created(completions, || Completion { tag, result, round_trips: 0 });
        Ok(())
    }
}
