//! Lookups and scans. Readers take no lock, and accept only blocks that cover what they look for.
//!
//! | Module | Job |
//! | --- | --- |
//! | `lookup` | The lookups that one block answers, which are most |
//! | `operation` | The queues in which all other reads wait, without tasks |
//! | `location`, `plan` | Which leaf probably holds a key, and which of its slots to read |
//! | `tails`, `tail_clock` | The same for the newest keys of a run, from the forecast of its tail |
//! | `quiet_tails` | The same for a slow run, from the last read of its tail |
//! | `scan`, `page` | Filling a page from the blocks that cover its cursor |
//! | `correction`, `holder` | The next read after a miss, and the fallback after many |
//! | `overflow` | Large values |
//! | `preload`, `fences` | Filling the cache ahead of need, and cutting a range into parts |

mod correction;
mod fences;
mod holder;
mod location;
mod lookup;
mod lookup_margin;
mod operation;
mod overflow;
mod page;
mod plan;
mod preload;
mod quiet_tails;
mod scan;
mod scan_estimate;
mod tail_clock;
mod tails;

use std::cell::RefCell;
use std::collections::VecDeque;

use std::rc::Rc;
use std::task;

use farleaf_fabric::SeededBug;

use self::lookup::{BlockLookup, StagedLookup};
use self::lookup_margin::LookupMargins;
use self::operation::ReadOperation;
use self::quiet_tails::QuietTails;
use self::scan_estimate::ScanEstimate;
use self::tails::Tails;
use crate::context::{Context, deref_to_context};
use crate::format::block::Block;
use crate::routes::Routes;
use crate::write::Writer;

/// The reads that wait for one memory server, in the order of their frames.
#[derive(Default)]
struct MemberQueues {
    lookups: RefCell<VecDeque<BlockLookup>>,
    operations: RefCell<VecDeque<Box<ReadOperation>>>,
}

/// The read path of one session.
pub(crate) struct Reader {
    context: Rc<Context>,
    routes: Rc<Routes>,
    /// Serves the reads that have missed too often.
    writer: Rc<Writer>,
    /// The reads that [`Reader::route_reads`] starts.
    staged_lookups: RefCell<Vec<StagedLookup>>,
    #[expect(clippy::vec_box, reason = "an operation moves from queue to queue")]
    staged_operations: RefCell<Vec<Box<ReadOperation>>>,
    queues: Vec<MemberQueues>,
    tails: RefCell<Tails>,
    quiet_tails: RefCell<QuietTails>,
    scan_estimate: ScanEstimate,
    lookup_margins: LookupMargins,
}

deref_to_context!(Reader);

impl Reader {
    pub(crate) fn new(context: Rc<Context>, routes: Rc<Routes>, writer: Rc<Writer>) -> Rc<Self> {
        Rc::new(Self {
            staged_lookups: RefCell::default(),
            staged_operations: RefCell::default(),
            queues: (0..context.session.get_member_count()).map(|_| Default::default()).collect(),
            tails: RefCell::default(),
            quiet_tails: RefCell::default(),
            scan_estimate: ScanEstimate::default(),
            lookup_margins: LookupMargins::default(),
            context,
            routes,
            writer,
        })
    }

    /// Posts the first read of the lookups and scans that were started since the last call.
    pub(crate) fn route_reads(self: &Rc<Self>) {
        self.route_lookups();
        self.route_operations();
    }

    /// Advances the lookups and scans whose reads have returned.
    pub(crate) fn poll_reads(self: &Rc<Self>, context: &mut task::Context<'_>) {
        for queues in &self.queues {
            self.poll_lookups(&mut queues.lookups.borrow_mut(), context);
        }
        // An operation may move to a queue that has been polled.
        while (0..self.queues.len())
            .fold(false, |any, member| any | self.poll_operations(member, context))
        {}
    }

    /// Returns whether a reader may answer from `block`.
    ///
    /// A frozen leaf may have been absorbed and changed in its sibling since. A left link to it
    /// proves that it had not been when the link was read.
    #[inline]
    fn is_current(&self, block: &Block<'_>, is_via_link: bool) -> bool {
        block.get_level() == 0
            && (!block.is_frozen()
                || is_via_link
                || self.fabric.has_bug(SeededBug("read-frozen-node")))
    }
}
