//! The handle of a snapshot.

use std::fmt;
use std::sync::Arc;

use farleaf_pool::PoolSnapshot;
use futures::channel::oneshot;

/// Names the state of the index at one moment, for [`Request::AtSnapshot`](crate::Request::AtSnapshot) on any worker.
///
/// The worker that has created it keeps the snapshot until the last clone is dropped, or until that worker closes.
#[derive(Clone)]
pub struct SnapshotHandle(Arc<(Arc<PoolSnapshot>, oneshot::Sender<()>)>);

impl SnapshotHandle {
    /// Returns a handle, and a future that completes when its last clone has been dropped.
    pub(crate) fn new(snapshot: Arc<PoolSnapshot>) -> (Self, oneshot::Receiver<()>) {
        let (sender, receiver) = oneshot::channel();
        (Self(Arc::new((snapshot, sender))), receiver)
    }

    pub(crate) fn get_snapshot(&self) -> &PoolSnapshot {
        &self.0.0
    }

    /// Returns a random number that no other snapshot has.
    pub fn get_id(&self) -> u64 {
        self.get_snapshot().get_id().0
    }
}

impl PartialEq for SnapshotHandle {
    fn eq(&self, other: &Self) -> bool {
        self.get_id() == other.get_id()
    }
}

impl Eq for SnapshotHandle {}

/// Writes the id as 16 hexadecimal digits.
impl fmt::Display for SnapshotHandle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.get_id())
    }
}

impl fmt::Debug for SnapshotHandle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SnapshotHandle({self})")
    }
}
