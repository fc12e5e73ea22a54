//! Snapshots of the index. [`farleaf_pool::PoolSnapshot`] preserves the nodes, and this layer reads them as a tree.
//!
//! That tree never changes, so no read is repeated. It is in the state that a crash of all writers would leave: blocks
//! may be retired, nodes may lack their downlinks or be marked for a merge, and keys may have envelopes.
//!
//! | Module | Job |
//! | --- | --- |
//! | `owner` | Creating, renewing and releasing the snapshots of this worker |
//! | `reader` | Descents and lookups |
//! | `page` | One page of a scan |

mod owner;
mod page;
mod reader;

pub(crate) use self::owner::SnapshotOwner;
pub(crate) use self::reader::SnapshotReader;
