//! Lookups and scans. Readers take no lock, and accept only blocks that cover what they look for.

mod descent;
mod guess;
mod lookup;
mod overflow;
mod preload;
mod scan;
pub(crate) mod window;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use self::descent::InnerReads;
use self::lookup::PostedLookup;

/// The state of the read path in one session.
pub(crate) struct ReadState {
    /// The first reads of lookups, by the member that they went to.
    lookups: Vec<RefCell<VecDeque<PostedLookup>>>,
    inner_reads: InnerReads,
    /// How far a read extends on each side of the guessed position, as a share of the leaf.
    margin: Cell<f32>,
    /// A moving average over the leaves that scans have read.
    entries_per_unit: Cell<f32>,
}

impl ReadState {
    pub(crate) fn new(member_count: usize) -> Self {
        Self {
            lookups: (0..member_count).map(|_| RefCell::default()).collect(),
            inner_reads: InnerReads::default(),
            margin: Cell::new(0.0),
            entries_per_unit: Cell::new(6.0),
        }
    }
}
