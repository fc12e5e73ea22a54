//! A read shares the verb of an earlier one that covers its bytes and would leave in the same frame.
//!
//! The frame leaves after each of their requests has begun, so its bytes are current for all of them.
//! Readers of a small tree, or of a tail without a forecast, would otherwise overload one link with
//! copies of a few nodes, and more so the longer their frames wait.

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::ops::Range;

use farleaf_fabric::{Address, Link, Ticket};
use rustc_hash::FxHashMap;

use crate::layout::NodeId;

/// Shorter reads are seldom covered unless their node is hot, and cost less than the search.
pub(crate) const MIN_SHARED_BYTES: usize = 512;

/// The large reads of one link that the driver has not taken yet.
#[derive(Default)]
pub(crate) struct SharedReads {
    /// The number of frames that the driver had taken when they were posted.
    taken_count: Cell<u64>,
    /// The longest read of each node, and its offsets in the region.
    tickets: RefCell<FxHashMap<NodeId, (Range<u64>, Ticket)>>,
}

impl SharedReads {
    /// Posts a read of a part of `node`, unless one that covers it is unsent.
    #[inline(never)]
    pub(crate) fn post_read(
        &self,
        link: &Link,
        node: NodeId,
        address: Address,
        length: usize,
    ) -> Ticket {
        let mut tickets = self.tickets.borrow_mut();
        let taken_count = link.get_reply_count() + link.get_in_flight_count() as u64;
        if self.taken_count.replace(taken_count) != taken_count {
            tickets.clear();
        }
        let (range, entry) = (address.offset..address.offset + length as u64, tickets.entry(node));
        if let Entry::Occupied(entry) = &entry {
            let (longest, ticket) = entry.get();
            if longest.start <= range.start && range.end <= longest.end {
                return ticket.slice_result((range.start - longest.start) as usize, length);
            } else if longest.end - longest.start > length as u64 {
                return link.read(address, length);
            }
        }
        let ticket = link.read(address, length);
        entry.insert_entry((range, ticket.clone()));
        ticket
    }
}
