//! The bound on the time for which the commits of a leaf can prefer other keys to that of an operation.
//!
//! A commit takes the lowest keys of its queue, up to its budget and to the split limit of a tail. Later operations
//! with lower keys could pass an operation in every commit. So the operations that commits have left in the queue for
//! [`MAX_POSTPONEMENT`] become *overdue*, and precede all others. They are again committed from their lowest keys on,
//! and no further one becomes overdue until all of them have left the queue (journal/bug-high-key-in-backlog.md).

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_fabric::Timestamp;

use crate::operation::Operation;
use crate::write_order::WriteOrder;

const MAX_POSTPONEMENT: Duration = Duration::from_millis(50);

/// The ages of the operations that the commits of one leaf have left in its queue.
#[derive(Default)]
pub(super) struct Postponement {
    /// The operations with earlier stamps are overdue.
    overdue_tick: u64,
    /// The time of each recent commit that has left operations, and a tick that is later than their stamps.
    commits: VecDeque<(Timestamp, u64)>,
}

impl Postponement {
    /// Records that the commit at `now` leaves the operations `postponed` in the queue.
    #[inline]
    pub(super) fn record_commit(
        &mut self,
        postponed: &[Operation],
        order: &WriteOrder,
        now: Timestamp,
    ) {
        match postponed.is_empty() {
            true => *self = Self::default(),
            false => self.commits.push_back((now, order.advance_tick())),
        }
    }

    /// Moves the overdue ones among `operations` to the front, and returns their number. Both parts keep their order.
    #[inline]
    pub(super) fn move_overdue_first(
        &mut self,
        operations: &mut Vec<Operation>,
        now: Timestamp,
    ) -> usize {
        if self.commits.is_empty() {
            return 0;
        }
        if !self.has_overdue_operation(operations) {
            while let Some((_, tick)) =
                self.commits.pop_front_if(|(time, _)| now >= *time + MAX_POSTPONEMENT)
            {
                self.overdue_tick = tick;
            }
            if !self.has_overdue_operation(operations) {
                return 0;
            }
        }
        let is_recent = |operation: &mut Operation| operation.get_stamp() >= self.overdue_tick;
        let mut recent: Vec<_> = operations.extract_if(.., is_recent).collect();
        let overdue_count = operations.len();
        operations.append(&mut recent);
        overdue_count
    }

    fn has_overdue_operation(&self, operations: &[Operation]) -> bool {
        self.overdue_tick > 0 && operations.iter().any(|it| it.get_stamp() < self.overdue_tick)
    }
}
