//! Random snapshots, and reads of them.

use farleaf_tree::{Request, SnapshotHandle};

use super::atomic::create_account_scan;
use super::{Workload, choose};

/// The oldest snapshot is released when there are more.
const MAX_KEPT_SNAPSHOTS: usize = 2;

impl Workload {
    /// Makes the snapshot of `handle` a target of later reads.
    pub fn add_snapshot(&mut self, handle: SnapshotHandle) {
        self.snapshots.insert(0, handle);
        self.snapshots.truncate(MAX_KEPT_SNAPSHOTS);
    }

    /// Returns a request that creates or reads a snapshot, or `None` if the next request is of another kind.
    pub(super) fn generate_snapshot_request(&mut self) -> Option<Request> {
        let percent = self.atomic_shape.snapshot_percent;
        (percent > 0 && self.random.u8(..100) < percent).then_some(())?;
        if self.random.u8(..8) == 0 {
            return Some(Request::CreateSnapshot);
        }
        let handle = self.random.choice(&self.snapshots)?.clone();
        let partition = self.random.u8(..self.shape.partition_count);
        let read = match self.random.u8(..4) {
            0 => Request::Get(self.choose_known_key(partition)),
            1 => create_account_scan(),
            _ => Request::Scan {
                range: self.generate_range(partition, 2),
                reverse: self.random.bool(),
                limit: choose(&mut self.random, &[1, 10, 1000, 1000]),
            },
        };
        Some(Request::AtSnapshot(handle, Box::new(read)))
    }
}
