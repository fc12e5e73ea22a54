//! Lookups and scans. Readers take no lock, and accept only blocks that cover what they look for.
//!
//! | Module | Job |
//! | --- | --- |
//! | `reader`, `queues` | The queues in which readers wait for their reads, without tasks |
//! | `deferral` | The wait of new readers for a congested link |
//! | `guess`, `tail` | Which units of which leaf to read |
//! | `attempt` | A posted read of a leaf, and what it says about a probe |
//! | `lookup`, `scan`, `page` | Answering from a block that covers the probe |
//! | `correction`, `holder` | The next read when no block did, and the fallback after many misses |
//! | `descent`, `preload` | Reads of inner nodes, which fill the cache |

mod attempt;
mod correction;
mod deferral;
mod descent;
mod fences;
mod guess;
mod holder;
mod lookup;
mod overflow;
mod page;
mod preload;
mod queues;
mod reader;
mod scan;
mod tail;
pub(crate) mod window;

use std::cell::{Cell, RefCell};

use self::deferral::DeferredReaders;
use self::descent::InnerReads;
use self::queues::ReaderQueues;
use self::reader::Reader;
use self::tail::TailHints;

/// The state of the read path in one session.
pub(crate) struct ReadState {
    /// The readers that have yet to post their first read.
    staged: RefCell<Vec<Reader>>,
    /// The readers that wait for a read, by the member that it went to.
    posted: RefCell<ReaderQueues>,
    deferred: RefCell<DeferredReaders>,
    inner_reads: InnerReads,
    tails: RefCell<TailHints>,
    /// How far a read extends on each side of an interpolated position, as a share of the leaf.
    margin: Cell<f32>,
    /// A moving average over the leaves that scans have read.
    entries_per_unit: Cell<f32>,
}

impl ReadState {
    pub(crate) fn new(member_count: usize) -> Self {
        Self {
            staged: RefCell::default(),
            posted: RefCell::new(ReaderQueues::new(member_count)),
            deferred: RefCell::new(DeferredReaders::new(member_count)),
            inner_reads: InnerReads::default(),
            tails: RefCell::default(),
            margin: Cell::new(0.0),
            entries_per_unit: Cell::new(6.0),
        }
    }
}
