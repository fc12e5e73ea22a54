//! Common requests and sequences of requests.

use std::ops::Bound;

use farleaf_tree::{
    Bytes, Condition, Entries, Error, KeyRange, MAX_VALUE_BYTES, Request, Response, SnapshotHandle,
    Write,
};

use crate::cluster::Cluster;
use crate::network::HostId;

/// The range of all keys.
pub const ALL_KEYS: KeyRange = KeyRange { start: Bound::Unbounded, end: Bound::Unbounded };

/// Returns a lookup.
pub fn create_get(key: &[u8]) -> Request {
    Request::Get(Bytes::from_slice(key))
}

/// Returns an unconditional store.
pub fn create_put(key: &[u8], value: &[u8]) -> Request {
    let (key, value) = (Bytes::from_slice(key), Some(Bytes::from_slice(value)));
    Request::Write(Write { key, value, condition: Condition::Always, return_previous: false })
}

/// Returns the delete that the library and the RESP server send.
pub fn create_delete(key: &[u8]) -> Request {
    Request::Write(Write::for_delete(Bytes::from_slice(key)))
}

impl Cluster {
    /// Creates a snapshot on `worker`, which must succeed.
    pub fn create_snapshot(&mut self, worker: HostId) -> SnapshotHandle {
        match self.execute(worker, Request::CreateSnapshot) {
            Ok(Response::Snapshot(handle)) => handle,
            other => panic!("no snapshot was created: {other:?}"),
        }
    }

    /// Reads the whole index through `worker`.
    pub fn scan_all(&mut self, worker: HostId) -> Entries {
        self.scan_pages(worker, |scan| scan).expect("a full scan succeeds")
    }

    /// Reads all of `snapshot` through `worker`.
    pub fn scan_snapshot(
        &mut self,
        worker: HostId,
        snapshot: &SnapshotHandle,
    ) -> Result<Entries, Error> {
        self.scan_pages(worker, |scan| Request::AtSnapshot(snapshot.clone(), Box::new(scan)))
    }

    fn scan_pages(
        &mut self,
        worker: HostId,
        wrap_scan: impl Fn(Request) -> Request,
    ) -> Result<Entries, Error> {
        let mut all_entries = Entries::default();
        loop {
            let last_key = all_entries.get_last_key().map(Bytes::from_slice);
            let range =
                KeyRange { start: last_key.map_or(Bound::Unbounded, Bound::Excluded), ..ALL_KEYS };
            match self
                .execute(worker, wrap_scan(Request::Scan { range, reverse: false, limit: 1000 }))?
            {
                Response::Page { entries, is_last } => {
                    entries.iter().for_each(|(key, value)| all_entries.push(key, value));
                    if is_last {
                        return Ok(all_entries);
                    }
                }
                other => panic!("{other:?} answers a scan"),
            }
        }
    }

    /// Stores ever smaller large values until the pool refuses one node, and returns their keys.
    /// The keys start with the byte 100.
    pub fn fill_pool(&mut self, worker: HostId) -> Vec<Bytes> {
        let (mut keys, mut value_bytes) = (Vec::new(), MAX_VALUE_BYTES);
        while value_bytes >= 2048 {
            let key = Bytes::from_slice(&(100 << 24 | keys.len() as u32).to_be_bytes());
            match self.execute(worker, create_put(&key, &key.repeat(value_bytes / key.len()))) {
                Err(Error::PoolFull) => value_bytes /= 2,
                _ => keys.push(key),
            }
        }
        keys
    }
}
