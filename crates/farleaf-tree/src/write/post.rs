//! Posting a node in its parent, the last step of a split.
//!
//! A node stays locked until it is posted. It can therefore not be frozen by another worker, and a
//! post never revives a node that a merge has removed.

use std::cell::RefCell;
use std::rc::Rc;

use farleaf_fabric::Notify;
use farleaf_pool::Priority;
use farleaf_pool::table::NodeState;

use super::held::{Guard, Pin};
use crate::entries::StoredValue;
use crate::format::node::Child;
use crate::format::split::SplitHint;
use crate::key::Probe;
use crate::request::Bytes;
use crate::tree::Tree;

/// Bound on the children that one commit adds to a parent, and so on the nodes that it sheds.
/// It is an eighth of the lock budget if that is more.
const MIN_POSTS_PER_COMMIT: usize = 160;

struct Post {
    pin: Pin,
    child: Child,
    level: u8,
    high: Bytes,
    /// The node is a claim of this lease, which the post ends.
    is_claimed: bool,
}

#[derive(Default)]
pub(crate) struct PostQueue {
    posts: RefCell<Vec<Post>>,
    finished: Notify,
}

impl Tree {
    /// Posts linked, live nodes in the background.
    pub(super) fn start_posting(self: &Rc<Self>, guards: &[Guard], is_claimed: bool) {
        let Some(first) = guards.first() else { return };
        let create_post = |guard: &Guard| Post {
            pin: self.pin_node(guard),
            child: Child::new(guard.get_slot().pointer, guard.image.size_shift),
            level: guard.node.level,
            high: guard.node.high.clone(),
            is_claimed,
        };
        self.posts.posts.borrow_mut().extend(guards.iter().map(create_post));
        let highs = guards.iter().map(|guard| guard.node.high.clone()).collect();
        self.spawner.spawn(self.clone().post_nodes(first.node.level, highs));
    }

    /// Waits while so many nodes are unposted that more splits would fill the lock lists.
    pub(super) async fn wait_for_post_backlog(&self) {
        let limit = self.session.get_lock_budget() / 4;
        self.posts.finished.wait_until(|| self.posts.posts.borrow().len() <= limit).await;
    }

    async fn post_nodes(self: Rc<Self>, level: u8, highs: Vec<Bytes>) {
        for high in &highs {
            while self
                .posts
                .posts
                .borrow()
                .iter()
                .any(|post| post.level == level && post.high == *high)
            {
                let mut parent = self.acquire_node(level + 1, Probe::below(high)).await;
                self.post_covered_nodes(&mut parent).await;
            }
        }
    }

    /// Posts the queued children of `parent`, whichever task queued them.
    async fn post_covered_nodes(self: &Rc<Self>, parent: &mut Guard) {
        let is_covered = |post: &mut Post| {
            post.level + 1 == parent.node.level && parent.node.covers(Probe::below(&post.high))
        };
        let posts: Vec<Post> = self
            .posts
            .posts
            .borrow_mut()
            .extract_if(.., is_covered)
            .take(if farleaf_fabric::Experiment::ShortCommits.is_enabled() {
                MIN_POSTS_PER_COMMIT
            } else {
                MIN_POSTS_PER_COMMIT.max(self.session.get_lock_budget() / 8)
            })
            .collect();
        let (mut hint, mut replaced) = (SplitHint::default(), Vec::new());
        for post in posts.iter().filter(|post| !post.pin.slot.is_frozen.get()) {
            let node = &mut parent.node;
            let index = node.find_child(Probe::below(&post.high));
            let current = node.get_child(index);
            if node.get_child_high(index) != &post.high[..] {
                node.entries.insert(
                    index + 1,
                    &post.high,
                    StoredValue::from_inline(&current.encode()),
                );
                hint.record_insert(index + 1);
            } else if current.pointer == post.child.pointer {
                continue;
            } else {
                // Two linked nodes of a level never share a high fence, so the other one has been
                // absorbed. This finishes its merge.
                self.fabric.count_event("post_replaced_merged_node");
                replaced.push(current.pointer);
            }
            node.set_child(index, post.child);
        }
        if !replaced.is_empty() {
            self.allocator.free_nodes(&replaced).await;
        }
        // Without a free node the children stay unposted, which is valid, until the sweep posts them.
        if !posts.is_empty() && self.commit_node(parent, &hint, Priority::Structure).await.is_err()
        {
            self.fabric.count_event("post_abandoned");
        }
        for post in posts.iter().filter(|post| post.is_claimed) {
            self.allocator.settle(post.child.pointer, NodeState::InUse);
        }
        self.posts.finished.notify_all();
    }

    /// Posts a linked, live node if its parent does not name it, and waits for that.
    pub(super) async fn post_node(self: &Rc<Self>, guard: Guard) {
        let slot = guard.get_slot().clone();
        self.start_posting(&[guard], false);
        self.posts.finished.wait_until(|| !slot.is_pinned()).await;
    }
}
