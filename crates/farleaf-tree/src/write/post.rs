//! Posting a node in its parent, the last step of a split.
//!
//! A node stays locked until it is posted. It can therefore not be frozen by another worker, and a
//! post never revives a node that a merge has removed.
//!
//! A post is *abandoned* if the pool is full or the shard of the parent has no backup. The node is
//! then reached by left links until the sweep posts it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use farleaf_fabric::{Notify, Purpose};
use farleaf_pool::Priority;
use farleaf_pool::layout::NodeId;
use farleaf_pool::table::NodeState;
use rustc_hash::FxHashMap;

use super::held::{Guard, Pin, Slot};
use crate::entries::StoredValue;
use crate::format::node::{Child, Node};
use crate::format::split::SplitHint;
use crate::key::Probe;
use crate::range_map::RangeMap;
use crate::request::Bytes;
use crate::tree::Tree;

/// Bound on the children that one commit adds to a parent, and so on the nodes that it sheds.
/// It is an eighth of the lock budget if that is more.
const MIN_POSTS_PER_COMMIT: usize = 160;
/// While its parent is being copied, a leaf stops before about this many nodes are unposted.
const MAX_STALLED_POSTS: usize = 8;
/// The number of queued operations that are expected to shed one leaf.
const OPERATIONS_PER_LEAF: usize = 64;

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
    abandoned_count: Cell<u64>,
    /// By level, the low fences of the parents that take no further child in this session: their shard
    /// has no backup, or they are full and their own parent is one of these.
    blocked_parents: RefCell<FxHashMap<u8, RangeMap<Bytes>>>,
}

impl Tree {
    /// Posts linked, live nodes in the background.
    pub(super) fn start_posting(self: &Rc<Self>, guards: &[Guard], is_claimed: bool) {
        let Some(first) = guards.first() else { return };
        let create_post = |guard: &Guard| Post {
            pin: self.pin_node(guard),
            child: guard.image.create_child(guard.get_slot().pointer),
            level: guard.node.level,
            high: guard.node.high.clone(),
            is_claimed,
        };
        self.posts.posts.borrow_mut().extend(guards.iter().map(create_post));
        let highs = guards.iter().map(|guard| guard.node.high.clone()).collect();
        self.spawner
            .spawn(Purpose::Downlink.instrument(self.clone().post_nodes(first.node.level, highs)));
    }

    /// Waits while so many nodes are unposted that more splits would fill the lock lists.
    pub(super) async fn wait_for_post_backlog(&self) {
        let limit = self.session.get_lock_budget() / 4;
        self.posts.finished.wait_until(|| self.posts.posts.borrow().len() <= limit).await;
    }

    /// Returns whether the nodes that `node` sheds could not be posted in this session. It must then
    /// not grow, since each split would lengthen the chain of left links that readers follow.
    pub(super) fn is_post_blocked(&self, node: &Node) -> bool {
        let (blocked_parents, probe) =
            (self.posts.blocked_parents.borrow(), Probe::below(&node.high));
        let low = blocked_parents.get(&(node.level + 1)).and_then(|parents| parents.find(probe));
        low.is_some_and(|low| !probe.is_before(low))
    }

    /// Returns the parent of the leaf of `slot`, if it is being copied and the queue of `slot` should
    /// wait for that. Readers pass each unposted leaf by a round trip, so a tail that went on shedding
    /// would block the reads of its newest keys.
    #[inline]
    pub(super) fn find_stalled_parent(&self, slot: &Slot) -> Option<NodeId> {
        let queue = slot.queue.borrow();
        let post_count = self.posts.posts.borrow().len() + queue.len() / OPERATIONS_PER_LEAF;
        if post_count <= MAX_STALLED_POSTS || self.session.is_fully_writable() {
            return None;
        }
        let probe = queue.iter().find(|operation| operation.is_write())?.action.get_probe();
        let (parent, _) = self.worker.cache.borrow().find_child(0, probe)?.get_source()?;
        let node = parent.pointer.node;
        (!self.session.is_writable(node) && self.session.has_backup(node)).then_some(node)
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
                let mut parent = self.lock_covering_node(level + 1, Probe::below(high)).await;
                if !parent.node.is_frozen {
                    self.post_covered_nodes(&mut parent).await;
                    continue;
                }
                let frozen = parent.node.clone();
                if self.help_merge(parent).await.is_err() {
                    self.abandon_posts(&frozen, !self.session.has_all_backups());
                    self.finish_posts(self.take_covered_posts(&frozen));
                }
            }
        }
    }

    /// Removes as many queued children of `parent` as one commit takes, whichever task queued them.
    fn take_covered_posts(&self, parent: &Node) -> Vec<Post> {
        let is_covered = |post: &mut Post| {
            post.level + 1 == parent.level && parent.covers(Probe::below(&post.high))
        };
        let max_count = MIN_POSTS_PER_COMMIT.max(self.session.get_lock_budget() / 8);
        self.posts.posts.borrow_mut().extract_if(.., is_covered).take(max_count).collect()
    }

    async fn post_covered_nodes(self: &Rc<Self>, parent: &mut Guard) {
        let posts = self.take_covered_posts(&parent.node);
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
            } else if !self.session.has_backup(current.pointer.node) {
                // The node that this one replaces cannot be freed.
                self.abandon_posts(node, true);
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
        if !posts.is_empty() && self.commit_node(parent, &hint, Priority::Structure).await.is_err()
        {
            let has_backup = self.session.has_backup(parent.get_slot().pointer.node);
            self.abandon_posts(&parent.node, !has_backup);
        }
        self.finish_posts(posts);
    }

    /// Ends the claims and the pins of `posts`.
    fn finish_posts(&self, posts: Vec<Post>) {
        for post in posts.into_iter().filter(|post| post.is_claimed) {
            self.allocator.settle(post.child.pointer, NodeState::InUse);
        }
        self.posts.finished.notify_all();
    }

    /// Records a failed post in `parent`. With `needs_backup`, every later one would fail too.
    fn abandon_posts(&self, parent: &Node, needs_backup: bool) {
        self.fabric.count_event("post_abandoned");
        self.posts.abandoned_count.update(|count| count + 1);
        if needs_backup || self.is_post_blocked(parent) {
            let mut blocked_parents = self.posts.blocked_parents.borrow_mut();
            blocked_parents
                .entry(parent.level)
                .or_default()
                .insert(&parent.high, parent.low.clone());
        }
    }

    /// Returns how many commits of posts have failed in this session.
    pub(super) fn get_abandoned_post_count(&self) -> u64 {
        self.posts.abandoned_count.get()
    }

    /// Posts a linked, live node if its parent does not name it, and waits for that.
    pub(super) async fn post_node(self: &Rc<Self>, guard: Guard) {
        let slot = guard.get_slot().clone();
        self.start_posting(&[guard], false);
        self.posts.finished.wait_until(|| !slot.is_pinned()).await;
    }
}
