//! Sharded Valkey: one sorted set per depot, ordered by member.
//!
//! A member is the key without its depot prefix, then the value, then the length of the first part.
//! A batch of writes ends with `WAIT 1`, and none of them completes before that returns. So the
//! replica of a shard has every acknowledged write, and it shares the reads with the primary.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Write as _};
use std::net::{TcpStream, ToSocketAddrs};
use std::ops::Bound;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use farleaf::{Bytes, Completion, Condition, Entries, KeyRange, Request, Response, Write};
use rustc_hash::FxHashMap;

use super::pipeline::{DecodeError, Dialect, Element, PipelineDriver, Queue, Reader};
use crate::plan::Plan;
use crate::workload::Mix;

/// A key followed by this sorts after the member of that key, and before that of the next.
const AFTER_VALUE: &[u8] = &[0xff; 8];
const MEMBERS_PER_COMMAND: usize = 500;
/// The replica of a shard is read once the primary has this many more reads pending.
const MIN_READ_BATCH: usize = 8;
const INFO_TIMEOUT: Duration = Duration::from_secs(30);
/// The connections of a shard: for writes, for reads at the primary, and for reads at the replica.
const CONNECTIONS_PER_SHARD: usize = 3;

type Prefix = [u8; 2];

/// Returns one field of `INFO`.
pub(crate) fn read_valkey_info(address: impl ToSocketAddrs, field: &str) -> Result<String> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(INFO_TIMEOUT))?;
    stream.write_all(b"INFO\r\nQUIT\r\n")?;
    let address = stream.peer_addr()?;
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
    let value =
        lines.find_map(|line| Some(line.strip_prefix(field)?.strip_prefix(':')?.to_owned()));
    value.with_context(|| format!("INFO of {address} has no {field}"))
}

/// Returns the address of the replica of `primary`.
fn find_replica(primary: &str) -> Result<String> {
    let replica = read_valkey_info(primary, "slave0")?;
    let get_field = |prefix| replica.split(',').find_map(|field| field.strip_prefix(prefix));
    let address = get_field("ip=").zip(get_field("port=")).map(|(ip, port)| format!("{ip}:{port}"));
    address.with_context(|| format!("the replica of {primary} has no address: {replica}"))
}

fn is_write_connection(index: usize) -> bool {
    index.is_multiple_of(CONNECTIONS_PER_SHARD)
}

pub(super) fn connect(addresses: &[String], plan: &Plan) -> Result<PipelineDriver<ValkeyDialect>> {
    let Mix::Parcel(mix) = &plan.workload.mix else {
        bail!("the valkey driver needs a workload with depots")
    };
    // Each depot goes to the shard with the least load so far, the largest depot first.
    let (mut loads, mut shards) = (vec![0.0f64; addresses.len()], vec![0; 1 << 16]);
    for (depot, weight) in mix.list_weights().enumerate() {
        let lightest =
            (0..loads.len()).min_by(|&left, &right| loads[left].total_cmp(&loads[right]));
        let shard = lightest.expect("there is a shard");
        loads[shard] += weight;
        shards[usize::from(mix.get_key_prefix(depot as u16))] = shard as u16;
    }
    let mut connections = Vec::new();
    for primary in addresses {
        connections.extend([primary.clone(), primary.clone(), find_replica(primary)?]);
    }
    let unreplicated = connections.iter().map(|_| Vec::new()).collect();
    let dialect = ValkeyDialect { shards, unreplicated, load_parts: FxHashMap::default() };
    PipelineDriver::connect(dialect, connections.iter().map(String::as_str), plan.batch_interval)
}

pub(super) struct ValkeyDialect {
    /// The shard of each key prefix.
    shards: Vec<u16>,
    /// For each connection, the writes that wait for the next `WAIT`.
    unreplicated: Vec<Vec<(u64, Response)>>,
    /// For each load request, its commands that are not replicated yet.
    load_parts: FxHashMap<u64, usize>,
}

pub(super) enum Reply {
    Ignored,
    Replicated,
    Value(u64, Bytes),
    Page { tag: u64, prefix: Prefix, limit: usize },
    Insert(u64),
    Update(u64),
    Delete(u64),
    Count(u64),
    Load(u64),
}

fn split_key(key: &[u8]) -> (&Prefix, &[u8]) {
    key.split_first_chunk().expect("a key starts with its depot")
}

fn split_member(member: &[u8]) -> Result<(&[u8], &[u8]), DecodeError> {
    let parts =
        member.split_last().and_then(|(&length, rest)| rest.split_at_checked(length.into()));
    parts.ok_or(DecodeError::Unexpected)
}

/// Returns the depot of `range` and its bounds on members.
fn encode_range(range: &KeyRange) -> (&Prefix, [&[u8]; 3], [&[u8]; 3]) {
    let (Bound::Included(start) | Bound::Excluded(start)) = &range.start else {
        unreachable!("a range starts in its depot");
    };
    let (prefix, suffix) = split_key(start);
    let min: [&[u8]; 3] =
        [b"[", suffix, if matches!(range.start, Bound::Excluded(_)) { AFTER_VALUE } else { b"" }];
    match &range.end {
        Bound::Excluded(end) if end.starts_with(prefix) => {
            (prefix, min, [b"(", split_key(end).1, b""])
        }
        _ => (prefix, min, [b"+", b"", b""]),
    }
}

fn decode_page(
    reader: &mut Reader<'_>,
    prefix: Prefix,
    length: usize,
) -> Result<Entries, DecodeError> {
    let mut entries = Entries::with_capacity(length, length * 40);
    let mut key = prefix.to_vec();
    for _ in 0..length {
        let (suffix, value) = split_member(reader.read_bulk()?)?;
        key.truncate(prefix.len());
        key.extend_from_slice(suffix);
        entries.push(&key, value);
    }
    Ok(entries)
}

impl ValkeyDialect {
    /// Returns the index of the write connection of a depot.
    fn locate_depot(&self, prefix: &Prefix) -> usize {
        CONNECTIONS_PER_SHARD * usize::from(self.shards[usize::from(u16::from_be_bytes(*prefix))])
    }

    /// Returns the read connection of a depot that has fewer pending commands. A lightly loaded
    /// shard is read at its primary alone, in larger batches.
    fn choose_reader<'a>(
        &self,
        prefix: &Prefix,
        queues: &'a mut [Queue<Reply>],
    ) -> &'a mut Queue<Reply> {
        let primary = self.locate_depot(prefix) + 1;
        let is_busy = queues[primary].get_pending_count()
            > queues[primary + 1].get_pending_count() + MIN_READ_BATCH;
        &mut queues[primary + usize::from(is_busy)]
    }

    fn encode_write(&self, tag: u64, write: &Write, queues: &mut [Queue<Reply>]) {
        let (prefix, suffix) = split_key(&write.key);
        let queue = &mut queues[self.locate_depot(prefix)];
        let remove: &[&[&[u8]]] =
            &[&[b"ZREMRANGEBYLEX"], &[prefix], &[b"[", suffix], &[b"[", suffix, AFTER_VALUE]];
        let Some(value) = &write.value else {
            return queue.push_command(remove, Reply::Delete(tag));
        };
        let add: &[&[&[u8]]] =
            &[&[b"ZADD"], &[prefix], &[b"0"], &[suffix, value, &[suffix.len() as u8]]];
        if write.condition == Condition::Absent {
            return queue.push_command(add, Reply::Insert(tag));
        }
        for command in [&[&[&b"MULTI"[..]][..]][..], remove, add] {
            queue.push_command(command, Reply::Ignored);
        }
        queue.push_command(&[&[b"EXEC"]], Reply::Update(tag));
    }

    fn encode_load(&mut self, tag: u64, entries: &Entries, queues: &mut [Queue<Reply>]) {
        let entries: Vec<_> = (entries.iter().map(|(key, value)| (split_key(key), value)))
            .map(|((prefix, suffix), value)| {
                (prefix, [suffix, value, &[suffix.len() as u8]].concat())
            })
            .collect();
        let depots = entries.chunk_by(|left, right| left.0 == right.0);
        for chunk in depots.flat_map(|depot| depot.chunks(MEMBERS_PER_COMMAND)) {
            let prefix = chunk[0].0;
            let members = chunk.iter().flat_map(|(_, member)| [&b"0"[..], member]);
            let arguments: Vec<_> = [&b"ZADD"[..], prefix].into_iter().chain(members).collect();
            let arguments: Vec<_> = arguments.chunks(1).collect();
            queues[self.locate_depot(prefix)].push_command(&arguments, Reply::Load(tag));
            *self.load_parts.entry(tag).or_default() += 1;
        }
    }

    fn complete_writes(&mut self, index: usize, completions: &mut VecDeque<Completion>) {
        for (tag, response) in self.unreplicated[index].drain(..) {
            if let (Response::Loaded, Some(part_count)) = (&response, self.load_parts.get_mut(&tag))
            {
                *part_count -= 1;
                if *part_count > 0 {
                    continue;
                }
            }
            completions.push_back(Completion { tag, result: Ok(response), round_trips: 0 });
        }
    }
}

impl Dialect for ValkeyDialect {
    type Expected = Reply;
    /// `WAIT` blocks its connection, so a second batch would gain nothing.
    const MAX_BATCHES: usize = 1;

    fn encode_request(&mut self, tag: u64, request: Request, queues: &mut [Queue<Reply>]) {
        match &request {
            Request::Get(key) => {
                let (prefix, suffix) = split_key(key);
                self.choose_reader(prefix, queues).push_command(
                    &[
                        &[b"ZRANGEBYLEX"],
                        &[prefix],
                        &[b"[", suffix],
                        &[b"+"],
                        &[b"LIMIT"],
                        &[b"0"],
                        &[b"1"],
                    ],
                    Reply::Value(tag, Bytes::from_slice(suffix)),
                );
            }
            Request::Scan { range, reverse, limit } => {
                let (prefix, min, max) = encode_range(range);
                let (name, first, last): (&[u8], _, _) = if *reverse {
                    (b"ZREVRANGEBYLEX", max, min)
                } else {
                    (b"ZRANGEBYLEX", min, max)
                };
                let mut digits = itoa::Buffer::new();
                let count = digits.format(*limit).as_bytes();
                self.choose_reader(prefix, queues).push_command(
                    &[&[name], &[prefix], &first, &last, &[b"LIMIT"], &[b"0"], &[count]],
                    Reply::Page { tag, prefix: *prefix, limit: *limit },
                );
            }
            Request::DeleteRange(range) => {
                let (prefix, min, max) = encode_range(range);
                queues[self.locate_depot(prefix)].push_command(
                    &[&[b"ZREMRANGEBYLEX"], &[prefix], &min, &max],
                    Reply::Count(tag),
                );
            }
            Request::Write(write) => self.encode_write(tag, write, queues),
            Request::Load(entries) => self.encode_load(tag, entries, queues),
            _ => unreachable!("workloads with {request:?} refuse this driver"),
        }
    }

    fn finish_batch(&mut self, index: usize, queue: &mut Queue<Reply>) {
        if is_write_connection(index) {
            queue.push_command(&[&[b"WAIT"], &[b"1"], &[b"0"]], Reply::Replicated);
        }
    }

    fn decode_reply(
        &mut self,
        index: usize,
        expected: &Reply,
        reader: &mut Reader<'_>,
        completions: &mut VecDeque<Completion>,
    ) -> Result<(), DecodeError> {
        let create_written = |existed| Response::Written { applied: true, existed, previous: None };
        let (&tag, response) = match (expected, reader.read_element()?) {
            (Reply::Ignored, Element::Status) => return Ok(()),
            (Reply::Replicated, Element::Integer(1..)) => {
                self.complete_writes(index, completions);
                return Ok(());
            }
            (Reply::Value(tag, _), Element::Array(0)) => (tag, Response::Value(None)),
            (Reply::Value(tag, expected_suffix), Element::Array(1)) => {
                let (suffix, value) = split_member(reader.read_bulk()?)?;
                (
                    tag,
                    Response::Value(
                        (*suffix == **expected_suffix).then(|| Bytes::from_slice(value)),
                    ),
                )
            }
            (Reply::Page { tag, prefix, limit }, Element::Array(length)) => {
                let entries = decode_page(reader, *prefix, length)?;
                (tag, Response::Page { entries, is_last: length < *limit })
            }
            (Reply::Insert(tag), Element::Integer(added)) => (tag, create_written(added == 0)),
            (Reply::Delete(tag), Element::Integer(removed)) => (tag, create_written(removed > 0)),
            (Reply::Update(tag), Element::Array(2)) => {
                let (removed, _added) = (reader.read_element()?, reader.read_element()?);
                (tag, create_written(removed == Element::Integer(1)))
            }
            (Reply::Count(tag), Element::Integer(count)) => (tag, Response::Deleted(count)),
            (Reply::Load(tag), Element::Integer(_)) => (tag, Response::Loaded),
            _ => return Err(DecodeError::Unexpected),
        };
        if is_write_connection(index) {
            self.unreplicated[index].push((tag, response));
        } else {
            completions.push_back(Completion { tag, result: Ok(response), round_trips: 0 });
        }
        Ok(())
    }
}
