//! The snapshots that this worker has created. It renews each in all of its sessions, until its last handle is dropped.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use farleaf_fabric::control::{SNAPSHOT_TIMEOUT, SnapshotPriority};
use farleaf_fabric::{SeededBug, Semaphore};
use farleaf_pool::{CreationFailure, PoolSnapshot, SnapshotLinks};
use futures::FutureExt;
use futures::future::join_all;

use crate::context::{Context, OwnSnapshot, deref_to_context};
use crate::pending::RequestId;
use crate::request::{Cause, Error, Response, SnapshotEnd, SnapshotHandle};

const RENEWAL_INTERVAL: Duration = SNAPSHOT_TIMEOUT.checked_div(10).unwrap();
/// Each attempt suspends all writes, so a failed one is followed by a random pause of up to this multiple of its time.
const MAX_PAUSE_FACTOR: f64 = 8.0;
/// A creation is repeated after this many refusals at the limit, since a release may be in flight, and a server of an
/// earlier version counts the brief snapshots of batches too.
const MAX_REFUSAL_COUNT: usize = 4;

pub(crate) struct SnapshotOwner {
    context: Rc<Context>,
    creation_lock: Rc<Semaphore>,
    links: SnapshotLinks,
}

deref_to_context!(SnapshotOwner);

impl SnapshotOwner {
    /// Also renews the snapshots of earlier sessions.
    pub(crate) fn start(context: Rc<Context>) -> Rc<Self> {
        let owner = Rc::new(Self {
            context,
            creation_lock: Semaphore::new(1),
            links: SnapshotLinks::default(),
        });
        for snapshot in owner.worker.snapshots.borrow().iter() {
            owner.fabric.count_event("snapshot_outlived_session");
            owner.spawner.spawn(owner.clone().keep_snapshot(snapshot.clone(), Duration::ZERO));
        }
        owner
    }

    pub(crate) fn start_creation(self: &Rc<Self>, id: RequestId, priority: SnapshotPriority) {
        let owner = self.clone();
        self.spawner.spawn(async move {
            let result = owner.create_snapshot(id, priority).await;
            let response =
                result.map(|snapshot| Response::Snapshot(owner.add_snapshot(Arc::new(snapshot))));
            owner.worker.pending.complete(id, response, None);
        });
    }

    /// Makes one attempt to create a snapshot for a batch.
    pub(crate) async fn try_create_snapshot(self: &Rc<Self>) -> Option<SnapshotHandle> {
        let _lock = self.creation_lock.acquire(1).await;
        let priority = match self.fabric.has_bug(SeededBug("take-reserved-snapshots")) {
            true => SnapshotPriority::Normal,
            false => SnapshotPriority::Brief,
        };
        let result = self.session.create_snapshot(&self.links, priority).await;
        Some(self.add_snapshot(Arc::new(result.ok()?)))
    }

    async fn create_snapshot(
        &self,
        id: RequestId,
        priority: SnapshotPriority,
    ) -> Result<PoolSnapshot, Error> {
        let _lock = self.creation_lock.acquire(1).await;
        let mut refusal_count = 0;
        while self.worker.pending.is_pending(id) {
            let started_at = self.fabric.get_time();
            match self.session.create_snapshot(&self.links, priority).await {
                Ok(snapshot) => return Ok(snapshot),
                Err(CreationFailure::LimitReached) if refusal_count < MAX_REFUSAL_COUNT => {
                    refusal_count += 1
                }
                Err(CreationFailure::LimitReached) => {
                    return Err(Error::NotApplied(Cause::TooManySnapshots));
                }
                Err(CreationFailure::OutOfMemory) => {
                    return Err(Error::SnapshotEnded(SnapshotEnd::OutOfMemory));
                }
                Err(CreationFailure::Transient) => {}
            }
            let factor = MAX_PAUSE_FACTOR * self.fabric.generate_random() as f64 / u64::MAX as f64;
            let pause = (self.fabric.get_time() - started_at).mul_f64(factor);
            self.fabric.sleep(pause.min(RENEWAL_INTERVAL)).await;
        }
        Err(Error::NotApplied(Cause::Timeout))
    }

    fn add_snapshot(self: &Rc<Self>, snapshot: Arc<PoolSnapshot>) -> SnapshotHandle {
        let (handle, dropped) = SnapshotHandle::new(snapshot.clone());
        let own = (snapshot, dropped.shared());
        self.worker.snapshots.borrow_mut().push(own.clone());
        self.spawner.spawn(self.clone().keep_snapshot(own, RENEWAL_INTERVAL));
        handle
    }

    /// Renews a snapshot, first after `delay`, and releases it once it has no handle or has ended on a member.
    async fn keep_snapshot(self: Rc<Self>, (snapshot, dropped): OwnSnapshot, mut delay: Duration) {
        while self.fabric.run_with_timeout(delay, dropped.clone()).await.is_none()
            && self.session.renew_snapshot(&snapshot).await.is_ok()
        {
            delay = RENEWAL_INTERVAL;
        }
        self.session.release_snapshot(&snapshot).await;
        self.worker.snapshots.borrow_mut().retain(|(other, _)| !Arc::ptr_eq(other, &snapshot));
    }

    /// Ends all snapshots of this worker.
    pub(crate) async fn release_snapshots(&self) {
        let snapshots = self.worker.snapshots.take();
        join_all(snapshots.iter().map(|(snapshot, _)| self.session.release_snapshot(snapshot)))
            .await;
    }
}
