//! The key ranges that a recovery found without a copy. Requests for them fail until the operator
//! accepts the loss, although the tree has empty leaves there.
//!
//! Their *record* is a tree of overflow nodes, whose root, the *head*, the configuration names. The key of
//! each node holds the pointers to its children, or one zero word. The chunks, in breadth-first order,
//! hold the encoding of a [`LossList`].

mod list;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, ReplyData, SeededBug};
use farleaf_membership::{Configuration, JoinError, Lease, LossRecord};
use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::{NODE_BYTES, NodeId, Pointer};
use futures::future::try_join_all;

pub(crate) use self::list::LossList;
use crate::format::overflow;
use crate::key::{Probe, copy_bytes, join_key};
use crate::request::{
    BatchStep, Bytes, Condition, Error, MAX_KEY_BYTES, Request, Response, Span, Write,
};

/// The number of children of an inner node of a record.
const FAN_OUT: usize = 2;
/// A batch of reads shrinks if it takes this much longer than one read, since heartbeats queue behind it.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(20);

/// Returns the range that has only `key`.
pub(crate) fn create_key_span(key: &[u8]) -> Span {
    Span { low: copy_bytes(key), high: join_key(key, &[0]) }
}

/// Raises a `high` fence that is too long for a request to the next valid key.
fn shorten_high_fence(high: &mut Bytes) {
    if high.len() > MAX_KEY_BYTES {
        let last_index = high[..MAX_KEY_BYTES].iter().rposition(|&byte| byte < u8::MAX);
        high.truncate(last_index.map_or(0, |index| index + 1));
        last_index.inspect(|&index| high[index] += 1);
    }
}

/// Disjoint ranges in ascending order.
#[derive(Clone, Default)]
pub(crate) struct LostRanges(Vec<Span>);

impl LostRanges {
    /// Returns the union of `spans`.
    pub(crate) fn from_spans(mut spans: Vec<Span>) -> Self {
        spans.iter_mut().for_each(|span| shorten_high_fence(&mut span.high));
        spans.sort_unstable_by(|a, b| a.low.cmp(&b.low));
        spans.dedup_by(|next, previous| {
            let is_adjacent = previous.high.is_empty() || next.low <= previous.high;
            if is_adjacent && next.ends_after(previous) {
                previous.high = next.high.clone();
            }
            is_adjacent
        });
        Self(spans)
    }

    pub(crate) fn unite(&self, other: &Self) -> Self {
        Self::from_spans([&self.0[..], &other.0].concat())
    }

    /// Returns the parts of these ranges that are outside `other`.
    pub(crate) fn subtract(&self, other: &Self) -> Self {
        let mut parts = Vec::new();
        for span in &self.0 {
            let mut rest = Some(span.clone());
            for Span { low, high } in other.find_overlapping(span) {
                let Some(span) = rest else { break };
                parts.extend(span.split_at(low.clone()).map(|(below, _)| below));
                rest = span.split_at(high.clone()).map(|(_, above)| above);
            }
            parts.extend(rest);
        }
        Self(parts)
    }

    pub(crate) fn get_spans(&self) -> &[Span] {
        &self.0
    }

    pub(crate) fn find_overlapping(&self, span: &Span) -> &[Span] {
        let start = self.0.partition_point(|lost| Probe::at(&span.low).is_after(&lost.high));
        let end = self.0.partition_point(|lost| !Probe::at(&lost.low).is_after(&span.high));
        &self.0[start..end.max(start)]
    }

    pub(crate) fn contains_key(&self, key: &[u8]) -> bool {
        let index = self.0.partition_point(|lost| Probe::at(key).is_after(&lost.high));
        self.0.get(index).is_some_and(|lost| *lost.low <= *key)
    }

    /// Returns whether `request` must fail without running. A scan is limited afterwards.
    pub(crate) fn refuses_request(&self, request: &Request) -> bool {
        match request {
            Request::Get(key) => self.contains_key(key),
            // Such a step changes only a key that has the envelope of its batch.
            Request::Write(Write {
                condition: Condition::BatchStep(BatchStep::Replace { .. } | BatchStep::Restore(_)),
                ..
            }) => false,
            Request::Write(write) => self.contains_key(&write.key),
            Request::Batch(batch) => {
                batch.get_operations().iter().any(|it| self.contains_key(it.get_key()))
            }
            Request::AtSnapshot(_, read) => self.refuses_request(read),
            Request::Scan { .. }
            | Request::ListKeys { .. }
            | Request::CreateSnapshot
            | Request::CreateLowPrioritySnapshot => false,
            Request::Count { range, .. } | Request::DeleteRange(range) => {
                range.to_span().is_some_and(|span| !self.find_overlapping(&span).is_empty())
            }
            Request::Load(entries) => entries.iter().any(|(key, _)| self.contains_key(key)),
        }
    }

    /// Ends the page of a scan before the first lost range, and fails it if no entry remains.
    pub(crate) fn limit_page(&self, request: &Request, result: &mut Result<Response, Error>) {
        let request = if let Request::AtSnapshot(_, read) = request { read } else { request };
        let (Request::Scan { range, reverse, .. }, Ok(Response::Page { entries, is_last })) =
            (request, &mut *result)
        else {
            return;
        };
        let Some(span) = range.to_span() else { return };
        let overlapping = self.find_overlapping(&span);
        let Some(lost) = (if *reverse { overlapping.last() } else { overlapping.first() }) else {
            return;
        };
        let precedes_loss = |(key, _): &(&[u8], &[u8])| match reverse {
            true => Probe::at(key).is_after(&lost.high),
            false => **key < *lost.low,
        };
        let entry_count = entries.iter().take_while(precedes_loss).count();
        entries.remove(entry_count..entries.len());
        *is_last = false;
        if entry_count == 0 {
            *result = Err(Error::DataLost);
        }
    }
}

/// Returns the number of bytes of the list that one node of a record holds.
pub(crate) fn get_record_chunk_bytes() -> usize {
    overflow::get_chunk_capacity(&[0; 8 * FAN_OUT])
}

/// Returns the image of the node at each of `pointers`, which holds the chunk with the same index.
pub(crate) fn encode_record_nodes(
    checksum_key: &ChecksumKey,
    pointers: &[Pointer],
    chunks: &[&[u8]],
) -> Vec<(Pointer, Vec<u8>)> {
    let mut children = pointers.iter().skip(1).map(|child| child.to_word().to_le_bytes());
    let encode_node = |(&pointer, chunk): (&Pointer, &&[u8])| {
        let mut key: Vec<u8> = children.by_ref().take(FAN_OUT).flatten().collect();
        key.resize(key.len().max(8), 0);
        (pointer, overflow::encode_node(checksum_key, pointer, &key, chunk))
    };
    pointers.iter().zip(chunks).map(encode_node).collect()
}

/// A record as it was read. Decoding takes time in proportion to its size, so it is a separate step.
#[derive(Default)]
pub(crate) struct StoredRecord {
    pub(crate) pointers: Vec<Pointer>,
    chunks: Vec<Vec<u8>>,
    has_lost_node: bool,
}

impl StoredRecord {
    /// Returns the encoding of the list, unless a node of the record is lost too.
    pub(crate) fn join_chunks(&self) -> Option<Vec<u8>> {
        (!self.has_lost_node).then(|| self.chunks.concat())
    }

    /// Returns the recorded list. If the record is lost and `read_copy` has no copy of its encoding, any key may be.
    pub(crate) fn decode_list(&self, read_copy: impl FnOnce() -> Option<Vec<u8>>) -> LossList {
        let bytes = self.join_chunks().or_else(read_copy);
        bytes.map_or_else(LossList::create_total, |bytes| LossList::decode(&bytes))
    }

    pub(crate) fn decode_ranges(&self) -> LostRanges {
        self.decode_list(|| None).merge_classes()
    }
}

/// Returns the record that `configuration` names. The batches of reads grow until they fill the links.
pub(crate) async fn read_record(
    fabric: &Fabric,
    configuration: &Configuration,
    read_node: impl AsyncFn(NodeId) -> Result<Option<ReplyData>, JoinError>,
) -> Result<StoredRecord, JoinError> {
    let mut record = StoredRecord::default();
    let head = configuration.loss_record.map(|record| Pointer::from_word(record.head_word));
    let mut unread = Vec::from_iter(head);
    let (mut batch_limit, mut first_read_time) = (1, None);
    while !unread.is_empty() {
        let batch: Vec<_> = unread.drain(..unread.len().min(batch_limit)).collect();
        let start = fabric.get_time();
        let images = try_join_all(batch.iter().map(|pointer| read_node(pointer.node))).await?;
        let read_time = fabric.get_time() - start;
        let is_queued = read_time > *first_read_time.get_or_insert(read_time) + MAX_QUEUE_TIME;
        batch_limit = if is_queued { batch.len().div_ceil(2) } else { 2 * batch.len() };
        for (pointer, image) in batch.into_iter().zip(images) {
            let content = image.as_ref().and_then(|image| {
                overflow::decode_node(&configuration.checksum_key, pointer, image)
            });
            let Some((key, chunk)) = content else {
                return Ok(StoredRecord { has_lost_node: true, ..record });
            };
            record.chunks.push(chunk.to_vec());
            record.pointers.push(pointer);
            let words = key.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
            unread.extend(words.filter(|&word| word != 0).map(Pointer::from_word));
        }
    }
    Ok(record)
}

/// As [`read_record`], from the primaries of `lease`.
pub(crate) async fn read_current_record(lease: &Lease) -> Result<StoredRecord, JoinError> {
    let Configuration { geometry, shards, .. } = &*lease.configuration;
    let read_node = async |node| {
        let primary = shards[geometry.get_shard(node)].primary;
        let link = &lease.links[usize::from(primary.member)];
        let read = link.read(geometry.locate_image(primary.extent, node), NODE_BYTES);
        read.await.map(Some).map_err(|_| JoinError::Reconfiguring)
    };
    read_record(&lease.fabric, &lease.configuration, read_node).await
}

/// Keeps the record that a worker has read, from one session to the next.
#[derive(Default)]
pub(crate) struct RecordCache(RefCell<Option<(LossRecord, Rc<LostRanges>)>>);

impl RecordCache {
    /// Returns the lost ranges in the epoch of `lease`, if there are any.
    pub(crate) async fn load_ranges(
        &self,
        lease: &Lease,
    ) -> Result<Option<Rc<LostRanges>>, JoinError> {
        let is_ignored = lease.fabric.has_bug(SeededBug("serve-lost-ranges"));
        let record = lease.configuration.loss_record.filter(|_| !is_ignored);
        let cached = self.0.take().filter(|(cached, _)| Some(*cached) == record);
        let Some(record) = record else { return Ok(None) };
        let ranges = match cached {
            Some((_, ranges)) => ranges,
            None => Rc::new(
                lease.run_with_heartbeats(read_current_record(lease)).await??.decode_ranges(),
            ),
        };
        self.0.replace(Some((record, ranges.clone())));
        Ok(Some(ranges))
    }
}
