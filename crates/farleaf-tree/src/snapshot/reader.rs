//! Descents and lookups in the tree of a snapshot.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use farleaf_fabric::{Purpose, SeededBug, Semaphore, SnapshotId};
use farleaf_pool::PoolSnapshot;
use farleaf_pool::layout::Pointer;
use futures::future::try_join_all;
use rustc_hash::FxHashMap;

use super::page::read_page;
use crate::context::{Context, deref_to_context};
use crate::entries::StoredValue;
use crate::format::envelope::{Envelope, EnvelopeKind};
use crate::format::image::Image;
use crate::format::node::{Node, ROOT};
use crate::format::overflow;
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Cause, Error, Request, Response, SnapshotEnd, SnapshotHandle};

/// Bounds the node reads that are in flight or wait for their links.
const MAX_NODE_READS: usize = 1024;
/// The cache is emptied at this size, which is about 16 MiB.
const MAX_CACHED_NODES: usize = 2048;

pub(crate) struct SnapshotReader {
    context: Rc<Context>,
    read_permits: Rc<Semaphore>,
    inner_nodes: RefCell<FxHashMap<(SnapshotId, Pointer), Rc<Node>>>,
}

deref_to_context!(SnapshotReader);

impl SnapshotReader {
    pub(crate) fn new(context: Rc<Context>) -> Rc<Self> {
        let (read_permits, inner_nodes) = (Semaphore::new(MAX_NODE_READS), RefCell::default());
        Rc::new(Self { context, read_permits, inner_nodes })
    }

    /// Starts the lookup or the scan `request`.
    pub(crate) fn start_read(
        self: &Rc<Self>,
        id: RequestId,
        handle: &SnapshotHandle,
        request: &Request,
    ) {
        let (reader, handle, request) = (self.clone(), handle.clone(), request.clone());
        let is_scan = matches!(request, Request::Scan { .. });
        let task = async move {
            let tree =
                SnapshotTree { context: &reader, snapshot: handle.get_snapshot(), id, is_scan };
            let result = match request {
                Request::Get(key) => tree.read_value(&key).await.map(Response::Value),
                Request::Scan { range, reverse, limit } => {
                    read_page(&tree, range.to_span(), reverse, limit).await
                }
                _ => unreachable!("{request:?} was validated"),
            };
            reader.worker.pending.complete(id, result, None);
        };
        self.spawner.spawn(if is_scan { Purpose::Scan } else { Purpose::Lookup }.instrument(task));
    }

    /// Returns the values of the ascending `keys`, for the request `id`. It reads each node once.
    pub(crate) async fn read_values(
        &self,
        id: RequestId,
        handle: &SnapshotHandle,
        keys: &[Bytes],
    ) -> Result<Vec<Option<Bytes>>, Error> {
        let tree =
            SnapshotTree { context: self, snapshot: handle.get_snapshot(), id, is_scan: false };
        let (values, mut parts) =
            (RefCell::new(vec![None; keys.len()]), vec![(ROOT, 0..keys.len())]);
        while !parts.is_empty() {
            let visits = parts.into_iter().map(|part| tree.visit_node(part, keys, &values));
            parts = try_join_all(visits).await?.concat();
        }
        Ok(values.into_inner())
    }
}

/// The tree of a snapshot, as one request reads it.
pub(super) struct SnapshotTree<'a> {
    pub(super) context: &'a SnapshotReader,
    snapshot: &'a PoolSnapshot,
    id: RequestId,
    is_scan: bool,
}

const INVALID_NODE: Error = Error::SnapshotEnded(SnapshotEnd::InvalidNode);

/// Returns the node after `node` on the way to the one at `level` that covers `probe`, or `None` if it is that one.
///
/// A marked child may have been absorbed and freed. Until then, the left link of its right sibling leads to it.
fn find_next_node(node: &Node, level: u8, probe: Probe<'_>) -> Result<Option<Pointer>, Error> {
    let next = if probe.is_before(&node.low) {
        node.left
    } else if node.level > level {
        let indexes = node.find_child(probe)..node.entries.len();
        indexes.map(|it| node.get_child(it)).find(|child| !child.is_marked)
    } else {
        return node.covers(probe).then_some(None).ok_or(INVALID_NODE);
    };
    Ok(Some(next.ok_or(INVALID_NODE)?.pointer))
}

impl SnapshotTree<'_> {
    /// Reads the node at `pointer`, which must be valid for `decode`.
    async fn read_image<T>(
        &self,
        pointer: Pointer,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<T, Error> {
        let Context { session, worker, .. } = &**self.context;
        let _permit = self.context.read_permits.acquire(1).await;
        if !worker.pending.is_pending(self.id) {
            return Err(Error::NotApplied(Cause::Cancelled));
        }
        let image = session.read_snapshot(self.snapshot, pointer.node).await;
        let image =
            image.map_err(Error::SnapshotEnded)?.ok_or(Error::NotApplied(Cause::NoBackup))?;
        if self.is_scan {
            worker.pending.record_progress(self.id);
        }
        match decode(&image) {
            Some(contents) => Ok(contents),
            None => Err(Error::SnapshotEnded(
                Box::pin(session.explain_invalid_node(self.snapshot)).await,
            )),
        }
    }

    pub(super) async fn read_node(&self, pointer: Pointer) -> Result<Rc<Node>, Error> {
        let (cache, cache_key) = (&self.context.inner_nodes, (self.snapshot.get_id(), pointer));
        if let Some(node) = cache.borrow().get(&cache_key) {
            return Ok(node.clone());
        }
        // No commit follows, so a retired block is current, as it is for the next holder of the lock.
        let decode = |image: &[u8]| {
            Image::decode_locked(self.context.session.get_checksum_key(), pointer, image)
        };
        let node = Rc::new(self.read_image(pointer, decode).await?.0);
        if node.level > 0 {
            let mut cache = cache.borrow_mut();
            if cache.len() == MAX_CACHED_NODES {
                cache.clear();
            }
            cache.insert(cache_key, node.clone());
        }
        Ok(node)
    }

    pub(super) async fn read_left_sibling(&self, node: &Node) -> Result<Rc<Node>, Error> {
        self.context.fabric.count_event("snapshot_link_followed");
        self.read_node(node.left.ok_or(INVALID_NODE)?.pointer).await
    }

    /// Returns the node at `level` that covers `probe`.
    pub(super) async fn find_node(&self, level: u8, probe: Probe<'_>) -> Result<Rc<Node>, Error> {
        let mut node = self.read_node(ROOT).await?;
        while let Some(next) = find_next_node(&node, level, probe)? {
            node = self.read_node(next).await?;
        }
        Ok(node)
    }

    /// Reads the node at `pointer` for the `keys` at `indexes`. It sets the `values` of those that a leaf covers, and
    /// returns the next node of the others.
    async fn visit_node(
        &self,
        (pointer, indexes): (Pointer, Range<usize>),
        keys: &[Bytes],
        values: &RefCell<Vec<Option<Bytes>>>,
    ) -> Result<Vec<(Pointer, Range<usize>)>, Error> {
        let node = self.read_node(pointer).await?;
        let (mut parts, mut reads) = (Vec::<(Pointer, Range<usize>)>::new(), Vec::new());
        for index in indexes {
            let (key, node) = (&keys[index][..], &node);
            let Some(next) = find_next_node(node, 0, Probe::at(key))? else {
                reads.push(async move {
                    let value = self.find_value(node, key).await?;
                    values.borrow_mut()[index] = value;
                    Ok::<_, Error>(())
                });
                continue;
            };
            match parts.last_mut().filter(|part| part.0 == next) {
                Some(part) => part.1.end = index + 1,
                None => parts.push((next, index..index + 1)),
            }
        }
        try_join_all(reads).await?;
        Ok(parts)
    }

    async fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        let leaf = self.find_node(0, Probe::at(key)).await?;
        self.find_value(&leaf, key).await
    }

    async fn find_value(&self, leaf: &Node, key: &[u8]) -> Result<Option<Bytes>, Error> {
        let Ok(index) = leaf.entries.search_key(key) else { return Ok(None) };
        Ok(self.resolve_value(key, leaf.entries.get_stored(index)).await?.map(Bytes::from_vec))
    }

    /// Returns the value of a `key` that has `stored` in its leaf, which is `None` if its batch leaves it absent.
    pub(super) async fn resolve_value(
        &self,
        key: &[u8],
        stored: StoredValue<'_>,
    ) -> Result<Option<Vec<u8>>, Error> {
        let bytes = self.read_contents(stored).await?;
        if !stored.is_envelope() {
            return Ok(Some(bytes));
        }
        let envelope = Envelope::decode(&bytes).ok_or(INVALID_NODE)?;
        let anchor = envelope.get_anchor().unwrap_or(key);
        let is_committed = match envelope.kind {
            EnvelopeKind::Intent
                if !self.context.fabric.has_bug(SeededBug("snapshot-without-anchor")) =>
            {
                Box::pin(self.check_committed(anchor, &envelope)).await?
            }
            kind => kind == EnvelopeKind::Committed,
        };
        Ok(envelope.get_value(is_committed).map(<[u8]>::to_vec))
    }

    /// Returns whether `anchor` has the commit record of the batch of `intent`. That record outlasts every intent
    /// with an effect.
    async fn check_committed(&self, anchor: &[u8], intent: &Envelope<'_>) -> Result<bool, Error> {
        if self.context.worker.pending.is_key_lost(anchor) {
            return Err(Error::DataLost);
        }
        let leaf = self.find_node(0, Probe::at(anchor)).await?;
        let stored =
            leaf.entries.search_key(anchor).ok().map(|index| leaf.entries.get_stored(index));
        let Some(stored) = stored.filter(|it| it.is_envelope()) else { return Ok(false) };
        let bytes = self.read_contents(stored).await?;
        let record = Envelope::decode(&bytes).ok_or(INVALID_NODE)?;
        Ok(record.id == intent.id && record.kind == EnvelopeKind::Committed)
    }

    /// Returns the bytes of `stored`, or those of its overflow nodes.
    async fn read_contents(&self, stored: StoredValue<'_>) -> Result<Vec<u8>, Error> {
        if !stored.is_overflow() {
            return Ok(stored.bytes.to_vec());
        }
        let checksum_key = self.context.session.get_checksum_key();
        let read_chunk = |pointer| {
            self.read_image(pointer, move |it| {
                Some(overflow::decode_node(checksum_key, pointer, it)?.1.to_vec())
            })
        };
        Ok(try_join_all(overflow::decode_reference(stored.bytes).1.map(read_chunk)).await?.concat())
    }
}
