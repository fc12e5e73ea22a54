//! Small commits wait while their link is congested.
//!
//! A commit costs kilobytes, however few writes it carries. Senders that lag by different times
//! each reach a leaf separately, so an overload would turn most inserts into commits, which prolongs
//! it. A leaf that waits collects the writes of many senders (journal/congestion.md).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use farleaf_fabric::{Link, Timestamp};

use super::held::{RunnerState, Slot};
use super::operation::Operation;
use crate::tree::Tree;

/// The part of a window that admits one commit. A commit moves about a quarter of that.
const WINDOW_BYTES_PER_COMMIT: usize = 32 << 10;
/// A commit that starts with this many operations is not deferred.
const LARGE_COMMIT_OPERATIONS: usize = 64;
/// Delegated writes wait for at most the timeout divided by this, and are stale after half of it.
const TIMEOUT_DIVISOR: u32 = 3;

/// The leaves that wait for one link.
#[derive(Default)]
struct Queue {
    /// Each with the time at which it was added. A leaf can be in both queues of its link, and
    /// leaves an obsolete entry in one when the other starts it.
    slots: VecDeque<(Timestamp, Rc<Slot>)>,
    /// The commits that have started since the link had `reply_count` replies.
    started_count: usize,
    reply_count: u64,
}

impl Queue {
    /// Counts a commit, if the next frame of `link` has room for it.
    fn reserve_room(&mut self, link: &Link) -> bool {
        if std::mem::replace(&mut self.reply_count, link.get_reply_count()) != self.reply_count {
            self.started_count = 0;
        }
        let has_room = self.started_count <= link.get_window_bytes() / WINDOW_BYTES_PER_COMMIT;
        self.started_count += usize::from(has_room);
        has_room
    }
}

/// By member, the queues of the leaves without and with a deadline. A delegated operation sets one.
pub(crate) struct DeferredCommits(RefCell<Vec<[Queue; 2]>>);

impl DeferredCommits {
    pub(crate) fn new(member_count: usize) -> Self {
        Self(RefCell::new((0..member_count).map(|_| Default::default()).collect()))
    }
}

impl Tree {
    /// Returns whether the next commit of `slot` must wait, in which case its runner starts later.
    #[inline]
    pub(super) fn try_defer_commit(&self, slot: &Rc<Slot>) -> bool {
        let operations = slot.queue.borrow();
        let is_new_write = |it: &Operation| it.is_write() && it.detour_count == 0;
        if !operations.first().is_some_and(is_new_write)
            || slot.is_tail()
            || operations.len() >= LARGE_COMMIT_OPERATIONS
        {
            return false;
        }
        let member = self.session.get_primary_index(slot.pointer.node);
        let queues = &mut self.deferred_commits.0.borrow_mut()[member];
        let has_deadline = operations.iter().any(Operation::is_remote);
        let queue = &mut queues[usize::from(has_deadline)];
        if queue.slots.is_empty() && queue.reserve_room(self.session.get_member_link(member)) {
            return false;
        }
        self.fabric.count_event("commit_deferred");
        let since = self.fabric.get_time();
        queue.slots.push_back((since, slot.clone()));
        slot.runner.set(RunnerState::Deferred { since, has_deadline });
        true
    }

    /// Bounds the wait of `slot`, which was deferred at `since` with local operations only.
    pub(super) fn add_commit_deadline(&self, slot: &Rc<Slot>, since: Timestamp) {
        let member = self.session.get_primary_index(slot.pointer.node);
        let [_, queue] = &mut self.deferred_commits.0.borrow_mut()[member];
        queue.slots.push_back((self.fabric.get_time(), slot.clone()));
        slot.runner.set(RunnerState::Deferred { since, has_deadline: true });
    }

    /// Starts the runners for which there is room, and those whose senders would soon give up.
    pub(crate) fn resume_deferred_commits(self: &Rc<Self>) {
        let max_wait = self.worker.options.timeout / TIMEOUT_DIVISOR;
        for (member, queues) in self.deferred_commits.0.borrow_mut().iter_mut().enumerate() {
            let link = self.session.get_member_link(member);
            for (queue, has_deadline) in queues.iter_mut().zip([false, true]) {
                while let Some((added_at, slot)) = queue.slots.front().cloned() {
                    if matches!(slot.runner.get(), RunnerState::Deferred { since, .. } if since <= added_at)
                    {
                        let is_due = has_deadline && self.fabric.get_time() - added_at > max_wait;
                        if !(is_due || slot.queue.borrow().is_empty() || queue.reserve_room(link)) {
                            break;
                        }
                        self.spawn_runner(slot);
                    }
                    queue.slots.pop_front();
                }
                // The commits that have started may post nothing, and the next ones need a reply.
                if !queue.slots.is_empty() && link.get_in_flight_count() == 0 {
                    link.ping();
                }
            }
        }
    }
}
