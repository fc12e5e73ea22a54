//! Reads of the index as it was at one moment.

use farleaf_tree::{Bytes, Error, Request, Response, SnapshotHandle};

use super::{Client, Scan, copy_bytes, unwrap_value};
use crate::{IntoKeyRange, keys};

/// The state of the whole index at one moment. It is cheap to clone.
///
/// The memory servers keep a copy of what changes afterwards, until the last clone and the last scan are dropped.
/// Reads fail with [`Error::SnapshotEnded`] once those copies have reached their limit, or a memory server has
/// restarted or left the pool. A snapshot never makes a write fail.
///
/// ```
/// # let cluster = farleaf::testing::TestCluster::start();
/// # futures::executor::block_on(async {
/// # let client = farleaf::Client::connect(&cluster.get_options()).await?;
/// client.put("parcel", "sorted").await?;
/// let snapshot = client.create_snapshot().await?;
/// client.put("parcel", "loaded").await?;
/// assert_eq!(snapshot.get("parcel").await?.as_deref(), Some(&b"sorted"[..]));
/// # Ok::<(), Box<dyn std::error::Error>>(()) }).unwrap();
/// ```
#[derive(Clone, Debug)]
pub struct Snapshot {
    handle: SnapshotHandle,
    client: Client,
}

impl Client {
    /// Returns a snapshot of one moment during this call. It has every write that was acknowledged before the call,
    /// and all or nothing of each batch. All writes to the pool wait for about one round trip.
    pub async fn create_snapshot(&self) -> Result<Snapshot, Error> {
        match self.execute(Request::CreateSnapshot).await? {
            Response::Snapshot(handle) => Ok(Snapshot { handle, client: self.clone() }),
            _ => unreachable!("the response to Request::CreateSnapshot is Response::Snapshot"),
        }
    }
}

impl Snapshot {
    /// Returns the value that `key` had.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>, Error> {
        let lookup = Box::new(Request::Get(copy_bytes(key)));
        self.client
            .execute(Request::AtSnapshot(self.handle.clone(), lookup))
            .await
            .map(unwrap_value)
    }

    /// Returns a stream of the entries that `range` had, in ascending order.
    pub fn scan(&self, range: impl IntoKeyRange) -> Scan {
        self.client.scan(range).with_snapshot(self.handle.clone())
    }

    /// Returns a stream of the entries whose keys start with `prefix`, in ascending order.
    pub fn scan_prefix(&self, prefix: impl AsRef<[u8]>) -> Scan {
        self.scan(keys::get_prefix_range(prefix))
    }
}
