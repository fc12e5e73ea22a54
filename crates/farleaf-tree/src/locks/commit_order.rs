//! The order of the commits of one node that have been encoded and are not published yet.

use std::cell::Cell;

use farleaf_fabric::Notify;

/// A further commit of a node starts while it has fewer unpublished ones than this. Each costs frames, and a
/// failure leaves the outcome of its writes unknown. The new nodes of more commits would also precede the last steps of the
/// first on the links, so that a whole backlog would be read, encoded and written in turn (journal/largest-range.md).
const MAX_UNPUBLISHED_COUNT: u16 = 2;

/// A write that the commits of one node post in the order of their encoding.
#[derive(Clone, Copy)]
pub(crate) enum CommitStep {
    /// To the backup.
    Replication,
    /// To the primary.
    Publication,
}

/// Its counts wrap around.
#[derive(Default)]
pub(crate) struct CommitOrder {
    encoded_count: Cell<u16>,
    /// By [`CommitStep`], the commits that have posted it.
    posted_counts: [Cell<u16>; 2],
    step_posted: Notify,
}

impl CommitOrder {
    /// Returns the sequence number of a commit that has just been encoded.
    pub(crate) fn add_commit(&self) -> u16 {
        self.encoded_count.replace(self.encoded_count.get().wrapping_add(1))
    }

    #[inline]
    pub(crate) fn count_unpublished(&self) -> u16 {
        let published_count = self.posted_counts[CommitStep::Publication as usize].get();
        self.encoded_count.get().wrapping_sub(published_count)
    }

    /// Waits until the commits before the one with `sequence` have posted `step`.
    pub(crate) async fn wait_for_predecessors(&self, step: CommitStep, sequence: u16) {
        self.step_posted.wait_until(|| self.posted_counts[step as usize].get() == sequence).await;
    }

    pub(crate) async fn wait_until_published(&self) {
        self.step_posted.wait_until(|| self.count_unpublished() == 0).await;
    }

    /// Waits until a further commit may start.
    pub(crate) async fn wait_for_room(&self) {
        self.step_posted.wait_until(|| self.count_unpublished() < MAX_UNPUBLISHED_COUNT).await;
    }

    /// Records that the next commit has posted `step`.
    pub(crate) fn record_step(&self, step: CommitStep) {
        self.posted_counts[step as usize].update(|count| count.wrapping_add(1));
        self.step_posted.notify_all();
    }
}
