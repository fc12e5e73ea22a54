//! The mirrors that a session writes, and its deferred writes to them.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};

use farleaf_fabric::Ticket;
use farleaf_membership::Mirror;
use futures::channel::oneshot;

use crate::layout::NodeId;

/// The mirrors of one session.
pub(crate) struct Mirrors {
    /// By shard. It is empty in an epoch without a mirror.
    pub(crate) by_shard: Vec<Option<Mirror>>,
    /// By table, in the order of the writes to the backup. A task drains each queue. A lock waits for each
    /// write, so the locks bound their number.
    pub(crate) deferred_writes: RefCell<BTreeMap<NodeId, VecDeque<DeferredWrite>>>,
}

pub(crate) struct DeferredWrite {
    pub(crate) node: NodeId,
    /// The offset and the bytes of each patch.
    pub(crate) patches: Vec<(usize, Vec<u8>)>,
    /// The read of the announcement, which follows the write to the backup.
    pub(crate) copy_word: Ticket,
    /// Takes the write to the mirror, unless none is needed.
    pub(crate) sender: oneshot::Sender<Option<Ticket>>,
}

impl Mirrors {
    pub(crate) fn new(by_shard: Vec<Option<Mirror>>) -> Self {
        Self { by_shard, deferred_writes: RefCell::default() }
    }
}
