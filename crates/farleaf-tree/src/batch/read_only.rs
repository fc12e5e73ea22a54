//! Batches that only read. They take no lock and store no envelope (journal/read-only-batches.md).
//!
//! An *optimistic* attempt looks up all keys while it [watches](farleaf_pool::WriteWatch) their leaves. If the leaves of
//! all keys but one are unchanged, the values are those of the moment of that one lookup. Writers can defeat every
//! such attempt, so the batch then reads a snapshot, which it shares with the other waiting batches of this worker.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_pool::layout::NodeId;
use futures::channel::oneshot;
use futures::future::join_all;

use super::evaluation::{evaluate_reads, find_key_index, list_keys};
use crate::context::{Context, deref_to_context};
use crate::key::Probe;
use crate::pending::RequestId;
use crate::read::{ReadAllowance, Reader};
use crate::request::{Bytes, Error, Request, Response, SnapshotHandle};
use crate::snapshot::{SnapshotOwner, SnapshotReader};

/// The first attempt may only find the leaves that the cache lacks.
const OPTIMISTIC_ATTEMPT_COUNT: usize = 3;
/// Each snapshot suspends all writes for a round trip. So a worker then pauses for a mean of this many round trips for
/// each worker of the pool, and all of them together suspend the writes for about one part in this many of the time.
const PAUSE_ROUND_TRIPS: u32 = 16;
/// Bounds that mean, since a batch needs its snapshot well within its timeout.
const MAX_MEAN_PAUSE: Duration = Duration::from_millis(100);

/// The value of each key of a batch.
type Values = Vec<Option<Bytes>>;

pub(crate) struct BatchReader {
    context: Rc<Context>,
    reader: Rc<Reader>,
    snapshot_owner: Rc<SnapshotOwner>,
    snapshot_reader: Rc<SnapshotReader>,
    /// The batches that wait for the next snapshot. A failed creation drops their senders.
    snapshot_waiters: RefCell<Vec<oneshot::Sender<SnapshotHandle>>>,
    /// Whether [`BatchReader::create_snapshots`] is running.
    is_creating: Cell<bool>,
}

deref_to_context!(BatchReader);

impl BatchReader {
    pub(crate) fn new(
        context: Rc<Context>,
        reader: Rc<Reader>,
        snapshot_owner: Rc<SnapshotOwner>,
        snapshot_reader: Rc<SnapshotReader>,
    ) -> Rc<Self> {
        let (snapshot_waiters, is_creating) = Default::default();
        Rc::new(Self {
            context,
            reader,
            snapshot_owner,
            snapshot_reader,
            snapshot_waiters,
            is_creating,
        })
    }

    pub(crate) fn start_batch(self: &Rc<Self>, id: RequestId) {
        self.spawner.spawn(Purpose::Lookup.instrument(self.clone().run_batch(id)));
    }

    async fn run_batch(self: Rc<Self>, id: RequestId) {
        let pending = &self.worker.pending;
        let (keys, max_bytes) = match pending.get_request(id).as_deref() {
            Some(Request::Batch(batch)) => (list_keys(batch), batch.get_max_read_bytes()),
            _ => return,
        };
        let Some(values) = self.read_values(id, &keys, max_bytes).await.transpose() else { return };
        let result = match pending.get_request(id).as_deref() {
            Some(Request::Batch(batch)) => values.and_then(|values| {
                // A repeated key returns its value again, and a read of a snapshot has had no allowance.
                let get_length =
                    |it| values[find_key_index(&keys, it)].as_ref().map_or(0, Bytes::len);
                ReadAllowance::new(max_bytes)
                    .take_bytes(batch.get_operations().iter().map(get_length).sum())?;
                Ok(Response::Batch(evaluate_reads(batch, &keys, values)))
            }),
            _ => return,
        };
        pending.complete(id, result, None);
    }

    /// Returns the values that `keys` have had at one moment, or `None` if the request `id` has timed out.
    async fn read_values(
        self: &Rc<Self>,
        id: RequestId,
        keys: &[Bytes],
        max_bytes: usize,
    ) -> Result<Option<Values>, Error> {
        let pending = &self.worker.pending;
        let mut leaves = Vec::from_iter(keys.iter().map(|key| {
            let route = self.worker.cache.borrow().find_route(0, Probe::at(key))?;
            Some(route.child.pointer.node)
        }));
        for attempt in 0..OPTIMISTIC_ATTEMPT_COUNT {
            if !pending.is_pending(id) {
                return Ok(None);
            } else if let Some(values) =
                self.try_lookups(id, keys, max_bytes, &mut leaves, attempt == 0).await?
            {
                return Ok(Some(values));
            }
            self.fabric.count_event("read_only_batch_retried");
        }
        // Other reads need not wait for the snapshot.
        pending.mark_waiting(id);
        while pending.is_pending(id) {
            if let Ok(snapshot) = self.request_snapshot().await {
                self.fabric.count_event("read_only_batch_used_snapshot");
                match Box::pin(self.snapshot_reader.read_values(id, &snapshot, keys)).await {
                    Err(Error::SnapshotEnded(_)) => {}
                    result => return result.map(Some),
                }
            } else if let Some(values) =
                self.try_lookups(id, keys, max_bytes, &mut leaves, true).await?
            {
                return Ok(Some(values));
            }
        }
        Ok(None)
    }

    /// Runs an optimistic attempt on the expected `leaves` of `keys`, and corrects those. Unless they `may_be_stale`,
    /// an attempt that cannot succeed reads no key.
    async fn try_lookups(
        &self,
        id: RequestId,
        keys: &[Bytes],
        max_bytes: usize,
        leaves: &mut [Option<NodeId>],
        may_be_stale: bool,
    ) -> Result<Option<Values>, Error> {
        let watched = leaves.iter().flatten().copied().filter(|_| keys.len() > 1);
        let watch = self.session.watch_nodes(Vec::from_iter(watched)).await;
        // The leaves that are unknown are not evidence, since a lookup may find them now.
        let locked = leaves.iter().flatten().filter(|&&leaf| !watch.contains_node(leaf));
        if !may_be_stale && locked.count() > 1 {
            return Ok(None);
        }
        let allowance = ReadAllowance::new(max_bytes);
        let lookups =
            join_all(keys.iter().map(|key| self.reader.read_located_value(id, key, &allowance)))
                .await;
        let mut values = Vec::with_capacity(keys.len());
        for (lookup, leaf) in lookups.into_iter().zip(&mut *leaves) {
            let located = lookup?;
            *leaf = located.as_ref().and_then(|it| it.leaf);
            values.extend(located.map(|it| it.value));
        }
        let unchanged = self.session.list_unchanged_nodes(watch).await;
        let unproven = leaves.iter().filter(|leaf| leaf.is_none_or(|it| !unchanged.contains(&it)));
        Ok((values.len() == keys.len() && unproven.count() <= 1).then_some(values))
    }

    /// Returns a snapshot whose creation begins after this call.
    fn request_snapshot(self: &Rc<Self>) -> oneshot::Receiver<SnapshotHandle> {
        let (sender, receiver) = oneshot::channel();
        self.snapshot_waiters.borrow_mut().push(sender);
        if !self.is_creating.replace(true) {
            self.spawner.spawn(self.clone().create_snapshots());
        }
        receiver
    }

    async fn create_snapshots(self: Rc<Self>) {
        while !self.snapshot_waiters.borrow().is_empty() {
            let waiters = self.snapshot_waiters.take();
            match self.snapshot_owner.try_create_snapshot().await {
                Some(handle) => waiters.into_iter().for_each(|it| _ = it.send(handle.clone())),
                None => drop(waiters),
            }
            let round_trip_count =
                PAUSE_ROUND_TRIPS * self.session.directory.get_live_count() as u32;
            let mean = (self.fabric.get_round_trip() * round_trip_count).min(MAX_MEAN_PAUSE);
            let pause_ns = self.fabric.choose_index(2 * mean.as_nanos() as usize + 1);
            self.fabric.sleep(Duration::from_nanos(pause_ns as u64)).await;
        }
        self.is_creating.set(false);
    }
}
