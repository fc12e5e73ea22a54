//! Lookups and scans. Readers take no lock, and accept only blocks that cover what they look for.
//!
//! | Module | Job |
//! | --- | --- |
//! | `operation`, `queues` | The queues in which readers wait for their reads, without tasks |
//! | `guess`, `tail` | Which units of which leaf to read |
//! | `attempt` | A posted read of a leaf, and what it says about a probe |
//! | `lookup`, `scan`, `page` | Answering from a block that covers the probe |
//! | `correction`, `holder` | The next read when no block did, and the fallback after many misses |
//! | `preload` | Filling the cache ahead of need |

mod attempt;
mod correction;
mod fences;
mod guess;
mod holder;
mod lookup;
mod operation;
mod overflow;
mod page;
mod preload;
mod queues;
mod scan;
mod tail;

use std::cell::{Cell, RefCell};
use std::ops::Deref;
use std::rc::{Rc, Weak};

use self::operation::ReadOperation;
use self::queues::ReaderQueues;
use self::tail::TailHints;
use crate::context::Context;
use crate::routes::Routes;
use crate::tree::Tree;

/// The read path of one session.
pub(crate) struct Reader {
    context: Rc<Context>,
    routes: Rc<Routes>,
    /// Serves the reads that have missed too often.
    writer: Weak<Tree>,
    /// The readers that have yet to post their first read.
    staged: RefCell<Vec<ReadOperation>>,
    /// The readers that wait for a read, by the member that it went to.
    posted: RefCell<ReaderQueues>,
    tails: RefCell<TailHints>,
    /// How far a read extends on each side of an interpolated position, as a share of the leaf.
    margin: Cell<f32>,
    /// A moving average over the leaves that scans have read.
    entries_per_unit: Cell<f32>,
}

impl Deref for Reader {
    type Target = Context;

    #[inline]
    fn deref(&self) -> &Context {
        &self.context
    }
}

impl Reader {
    pub(crate) fn new(context: Rc<Context>, routes: Rc<Routes>, writer: Weak<Tree>) -> Rc<Self> {
        Rc::new(Self {
            staged: RefCell::default(),
            posted: RefCell::new(ReaderQueues::new(context.session.get_member_count())),
            tails: RefCell::default(),
            margin: Cell::new(0.0),
            entries_per_unit: Cell::new(6.0),
            context,
            routes,
            writer,
        })
    }
}
