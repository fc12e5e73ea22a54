//! Equal reads that would leave in one frame share a verb.
//!
//! The frame leaves after each of their requests has begun, so its bytes are current for all of them.
//! Readers of a small tree, or of a tail without a forecast, would otherwise overload one link with
//! copies of a few nodes, and more so the longer their frames wait.

use std::cell::{Cell, RefCell};

use farleaf_fabric::{Address, Link, Ticket};
use rustc_hash::FxHashMap;

/// Shorter reads are seldom equal, and cost less than the search.
pub(crate) const MIN_SHARED_BYTES: usize = 2048;

/// The large reads of one link that the driver has not taken yet.
#[derive(Default)]
pub(crate) struct SharedReads {
    /// The number of frames that the driver had taken when they were posted.
    taken_count: Cell<u64>,
    /// By offset and length.
    tickets: RefCell<FxHashMap<(u64, usize), Ticket>>,
}

impl SharedReads {
    /// Posts a read of the data region, unless an equal one is unsent.
    #[inline(never)]
    pub(crate) fn post_read(&self, link: &Link, address: Address, length: usize) -> Ticket {
        let mut tickets = self.tickets.borrow_mut();
        let taken_count = link.get_reply_count() + link.get_in_flight_count() as u64;
        if self.taken_count.replace(taken_count) != taken_count {
            tickets.clear();
        }
        tickets
            .entry((address.offset, length))
            .or_insert_with(|| link.read(address, length))
            .clone()
    }
}
