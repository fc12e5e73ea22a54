//! The bound on the tables that one search reads.
//!
//! In a full pool every search fails, and each allocating worker repeats it ten times per second. So a search for
//! growth reads only a random sample of a large pool, and the tables in which its worker has recently seen a free node
//! (journal/bug-full-pool-searches-all-tables.md).

use std::cell::RefCell;
use std::collections::VecDeque;

use super::PROBE_COUNT;
use crate::layout::NodeId;

/// The searches of all workers together read about this many tables, within the two bounds below.
const FLEET_SAMPLE_TABLES: usize = 131_072;
/// If 3% of the tables have room, one in six million samples of this size has none.
const MIN_SAMPLE_TABLES: usize = 512;
/// It also bounds the reads that any search has in flight.
pub(super) const MAX_SAMPLE_TABLES: usize = 16_384;

/// Returns the number of tables after which a search for growth fails, in a pool with `worker_count` workers.
pub(super) fn get_sample_size(worker_count: usize) -> usize {
    (FLEET_SAMPLE_TABLES / worker_count).clamp(MIN_SAMPLE_TABLES, MAX_SAMPLE_TABLES)
}

/// The last [`PROBE_COUNT`] tables in which this worker has found or freed a node.
#[derive(Default)]
pub(super) struct RecentTables(RefCell<VecDeque<NodeId>>);

impl RecentTables {
    pub(super) fn add_table(&self, table: NodeId) {
        let mut tables = self.0.borrow_mut();
        tables.retain(|&other| other != table);
        tables.push_front(table);
        tables.truncate(PROBE_COUNT);
    }

    /// Returns the tables below `end`.
    pub(super) fn list_tables(&self, end: NodeId) -> Vec<NodeId> {
        self.0.borrow().iter().copied().filter(|&table| table < end).collect()
    }
}
