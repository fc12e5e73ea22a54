//! Small commits wait while their link is congested.
//!
//! A commit costs kilobytes, however few writes it carries. Senders that lag by different times
//! each reach a leaf separately, so an overload would turn most inserts into commits, which prolongs
//! it. A leaf that waits collects the writes of many senders (journal/congestion.md).

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use farleaf_fabric::{Link, Timestamp};

use super::held::Slot;
use super::operation::Operation;
use crate::tree::Tree;

/// The part of a window that admits one commit. A commit moves about a quarter of that.
const WINDOW_BYTES_PER_COMMIT: usize = 32 << 10;
/// A commit of this many operations is not worth a wait.
const LARGE_COMMIT_OPERATIONS: usize = 64;
/// Delegated writes wait for at most the timeout divided by this, and are stale after half of it.
const TIMEOUT_DIVISOR: u32 = 3;

/// The leaves that wait for one link.
#[derive(Default)]
struct Queue {
    /// Each with the time since when it waits.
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

/// By member, the queues of the leaves whose first operation is local and remote.
pub(crate) struct DeferredCommits(RefCell<Vec<[Queue; 2]>>);

impl DeferredCommits {
    pub(crate) fn new(member_count: usize) -> Self {
        Self(RefCell::new((0..member_count).map(|_| Default::default()).collect()))
    }
}

impl Tree {
    /// Returns whether the next commit of `slot` must wait, in which case its runner starts later.
    #[inline]
    pub(super) fn defer_commit(&self, slot: &Rc<Slot>) -> bool {
        let operations = slot.queue.borrow();
        let is_new_write = |it: &&Operation| it.is_write() && it.detour_count == 0;
        let Some(first) = operations.first().filter(is_new_write) else { return false };
        if slot.is_tail() || operations.len() >= LARGE_COMMIT_OPERATIONS {
            return false;
        }
        let member = self.session.get_primary_index(slot.pointer.node);
        let queues = &mut self.deferred_commits.0.borrow_mut()[member];
        let queue = &mut queues[usize::from(first.is_remote())];
        if queue.slots.is_empty() && queue.reserve_room(self.session.get_member_link(member)) {
            return false;
        }
        self.fabric.count_event("commit_deferred");
        queue.slots.push_back((self.fabric.get_time(), slot.clone()));
        true
    }

    /// Starts the runners for which there is room, and those whose senders would soon give up.
    pub(crate) fn resume_deferred_commits(self: &Rc<Self>) {
        let max_wait = self.worker.options.timeout / TIMEOUT_DIVISOR;
        for (member, queues) in self.deferred_commits.0.borrow_mut().iter_mut().enumerate() {
            let link = self.session.get_member_link(member);
            for (queue, is_remote) in queues.iter_mut().zip([false, true]) {
                while let Some((since, slot)) = queue.slots.front()
                    && ((is_remote && self.fabric.get_time() - *since > max_wait)
                        || slot.queue.borrow().is_empty()
                        || queue.reserve_room(link))
                    && let Some((_, slot)) = queue.slots.pop_front()
                {
                    self.spawner.spawn(self.clone().run_leaf(slot));
                }
                // The commits that have started may post nothing, and the next ones need a reply.
                if !queue.slots.is_empty() && link.get_in_flight_count() == 0 {
                    link.ping();
                }
            }
        }
    }
}
