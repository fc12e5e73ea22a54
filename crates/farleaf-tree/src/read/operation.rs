//! The state of a scan page, or of a lookup that needs more than one block.
//!
//! An operation has a stack of posted reads. It takes what it can from each, and posts more when they
//! leave it unfinished.

use farleaf_fabric::{Purpose, SeededBug, Timestamp};
use farleaf_pool::PendingRead;
use farleaf_pool::layout::Pointer;
use futures::channel::oneshot;
use smallvec::SmallVec;

use super::correction::{Miss, Progress};
use super::lookup::Lookup;
use super::plan::Demand;
use super::scan::Scan;
use crate::context::Context;
use crate::format::block::Block;
use crate::format::node::{Child, Route};
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::Bytes;
use crate::routes::LeftLink;
use crate::routes::window::WindowRead;

/// Why a leaf is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// A parent names it, or a link that may be out of date.
    Routed,
    /// A left link of a live leaf named it after the request began.
    Linked,
    /// It is the last leaf of a run.
    Tail,
    /// The forecast of this tail names it. It counts only once the tail is known to have linked it.
    Forecast(Pointer),
}

/// A posted read of a leaf.
#[derive(Clone)]
pub(super) struct LeafRead {
    pub(super) main: WindowRead,
    /// A read of the forecast of the same node.
    pub(super) forecast: Option<Box<PendingRead>>,
    pub(super) role: Role,
    /// When the read probably left, if it may be of a tail.
    pub(super) sent_at: Timestamp,
    /// The slot in which the probe is expected.
    pub(super) slot: u8,
    /// The next read of the operation is for the same probe.
    pub(super) has_alternative: bool,
}

impl LeafRead {
    #[inline]
    pub(super) fn new(main: WindowRead) -> Self {
        Self {
            main,
            forecast: None,
            role: Role::Routed,
            sent_at: Timestamp(0),
            slot: 0,
            has_alternative: false,
        }
    }

    #[inline]
    pub(super) fn get_child(&self) -> Child {
        self.main.window.child
    }
}

pub(super) type LeafReads = SmallVec<[LeafRead; 3]>;

#[derive(Default)]
pub(super) struct ReadOperation {
    pub(super) job: Job,
    pub(super) progress: Progress,
    /// The last one is used first.
    pub(super) reads: LeafReads,
    /// The most informative miss among the alternatives so far.
    pub(super) miss: Option<Miss>,
    /// The high fence of the leaf whose header is being read.
    pub(super) link_high: Option<Box<Bytes>>,
    /// What the parent named when it was read along with the leaf.
    pub(super) fresh_route: Option<Box<Route>>,
    pub(super) value_request: Option<Box<ValueRequest>>,
}

/// A request to the holder of a leaf for the large value of `key`.
pub(super) struct ValueRequest {
    pub(super) key: Bytes,
    pub(super) answer: oneshot::Receiver<Option<Bytes>>,
}

pub(super) enum Job {
    Lookup(Lookup),
    Scan(Scan),
}

impl Default for Job {
    #[inline]
    fn default() -> Self {
        Self::Lookup(Lookup::default())
    }
}

/// What an operation does next.
pub(super) enum Step {
    /// It waits for the reads that it has just posted.
    Wait,
    /// As `Wait`, and it reads the parent meanwhile.
    WaitWithParent,
    /// It goes on to its next read, which was posted earlier.
    Resume,
    /// It reads the parent, and then the leaf that the parent names.
    ReadParent,
    /// It reads the headers of the next leaves of a chain together. It has the read that has missed, and
    /// the link of that leaf.
    SkipLinks(Box<(LeafRead, LeftLink)>),
    /// It reads the parent, and then many of its leaves at once, for as long as its page stays empty.
    ReadLeaves,
    /// It asks the holder of the lock for the block. It has the low fence and the left link of the
    /// leaf that it read last, if the probe is left of that.
    AskHolder(Option<Box<(Bytes, Child)>>),
    /// It reads the value behind this reference, and completes this request.
    ReadValue(RequestId, Vec<u8>),
    /// It reads the values behind the references in its page, and completes.
    ReadPageValues,
    Finish,
}

impl ReadOperation {
    /// Drops everything that the operation holds, so that another can use its memory.
    #[inline]
    pub(super) fn clear(&mut self) {
        self.job = Job::default();
        self.reads.clear();
        if self.reads.spilled() {
            self.reads = LeafReads::new();
        }
        (self.progress, self.miss, self.link_high, self.fresh_route, self.value_request) =
            Default::default();
    }

    /// Returns `false` if the request has timed out.
    pub(super) fn is_pending(&self, context: &Context) -> bool {
        self.job.get_request_id().is_none_or(|id| context.worker.pending.is_pending(id))
    }
}

impl Job {
    /// Returns `None` for a lookup on behalf of a task.
    pub(super) fn get_request_id(&self) -> Option<RequestId> {
        match self {
            Self::Lookup(lookup) => lookup.get_request_id(),
            Self::Scan(scan) => Some(scan.id),
        }
    }

    #[inline]
    pub(super) fn get_probe(&self) -> Probe<'_> {
        match self {
            Self::Lookup(lookup) => Probe::at(&lookup.key),
            Self::Scan(scan) => scan.page.get_probe(),
        }
    }

    #[inline]
    pub(super) fn get_demand(&self) -> Demand<'_> {
        match self {
            Self::Lookup(_) => Demand::for_lookup(),
            Self::Scan(scan) => scan.page.get_demand(),
        }
    }

    /// Returns the purpose of the reads that follow no miss.
    #[inline]
    pub(super) fn get_purpose(&self) -> Purpose {
        if let Self::Lookup(_) = self { Purpose::Lookup } else { Purpose::Scan }
    }
}

/// Returns whether a reader may answer from `block`.
///
/// A frozen leaf may have been absorbed and changed in its sibling since. A left link to it
/// proves that it had not been when the link was read.
#[inline]
pub(super) fn is_current(context: &Context, block: &Block<'_>, is_via_link: bool) -> bool {
    block.get_level() == 0
        && (!block.is_frozen()
            || is_via_link
            || context.fabric.has_bug(SeededBug("read-frozen-node")))
}
