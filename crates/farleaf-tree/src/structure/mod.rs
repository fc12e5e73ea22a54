//! Changes of the shape of the tree.
//!
//! A lock can vanish at any moment, with its holder or its primary. So every commit leaves a valid
//! tree, the images alone name each unfinished state, and whoever meets one can finish it.
//!
//! | Module | Job |
//! | --- | --- |
//! | `acquire` | Locking a node by level and key |
//! | `commit`, `publication` | Encoding a changed node, and writing it to its replicas |
//! | `split`, `node_demand`, `overflow` | The new nodes of a commit |
//! | `refusal` | The wait of a request for the nodes that other workers have claimed |
//! | `forecaster`, `tail_plan` | The cuts and the nodes of the next leaves of a tail |
//! | `downlink` | Naming new nodes in their parent |
//! | `hints` | Updating the geometry and the directory of a node in its parent |
//! | `merge` | Merging nodes into their right siblings |

mod acquire;
mod commit;
mod downlink;
mod forecaster;
mod hints;
mod merge;
mod node_demand;
mod overflow;
mod publication;
mod refusal;
mod split;
mod tail_plan;

use std::cell::Cell;
use std::rc::Rc;

use farleaf_pool::Allocator;
use farleaf_pool::layout::Pointer;

pub(crate) use self::acquire::BlockedNode;
pub(crate) use self::commit::Change;
use self::downlink::DownlinkQueue;
use self::hints::HintUpdates;
pub(crate) use self::merge::{MAX_MARKED_RUN, Separator, list_marked_children};
pub(crate) use self::overflow::{OverflowChanges, OverflowStore};
pub(crate) use self::publication::{EncodedCommit, PostedCommit};
use self::split::Splitter;
use crate::admission::Admission;
use crate::context::{Context, deref_to_context};
use crate::format::forecast::Forecast;
use crate::locks::{LockTable, LockWaiter};
use crate::routes::Routes;

pub(crate) struct Structure {
    context: Rc<Context>,
    pub(crate) routes: Rc<Routes>,
    pub(crate) admission: Rc<Admission>,
    pub(crate) locks: Rc<LockTable>,
    pub(crate) waiter: LockWaiter,
    pub(crate) overflow: OverflowStore,
    allocator: Rc<Allocator>,
    splitter: Splitter,
    downlinks: DownlinkQueue,
    hint_updates: HintUpdates,
    /// The commits of the merges of this session.
    pub(crate) merge_commit_count: Cell<u64>,
    /// The load requests of this session whose tasks have not ended.
    pub(crate) running_load_count: Cell<usize>,
}

deref_to_context!(Structure);

impl Structure {
    pub(crate) fn new(
        context: Rc<Context>,
        routes: Rc<Routes>,
        admission: Rc<Admission>,
        locks: Rc<LockTable>,
        waiter: LockWaiter,
        allocator: Rc<Allocator>,
    ) -> Rc<Self> {
        let node_permits = &admission.node_permits;
        Rc::new(Self {
            overflow: OverflowStore::new(context.clone(), allocator.clone(), node_permits.clone()),
            splitter: Splitter::new(context.clone(), allocator.clone(), &admission),
            downlinks: DownlinkQueue::default(),
            hint_updates: HintUpdates::default(),
            merge_commit_count: Cell::default(),
            running_load_count: Cell::default(),
            context,
            routes,
            admission,
            locks,
            waiter,
            allocator,
        })
    }

    /// Ends the plan of `tail`, and returns its forecast.
    pub(crate) fn take_forecast(&self, tail: Pointer) -> Option<Forecast> {
        self.splitter.forecaster.take_forecast(tail)
    }

    /// Frees the nodes that are claimed for future leaves. The session is closing.
    pub(crate) fn end_forecasts(&self) {
        self.splitter.forecaster.end_all_plans();
    }
}
