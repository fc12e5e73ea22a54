//! Locking a node, by pointer or by level and key.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, ReplyData};
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use farleaf_pool::{LockAttempt, PoolFull, get_lock_holder, wait_for_reply};

use super::held::{Guard, LockedNode, Turn};
use crate::format::image::Image;
use crate::format::node::Node;
use crate::format::view::View;
use crate::key::Probe;
use crate::tree::Tree;

/// An attempt reads the whole node, so after this many a waiter polls the lock word in between.
const EAGER_ATTEMPT_COUNT: u32 = 4;
/// The polls that follow a request for the lock without a backoff. A holder that grants the request
/// leaves the node to others for only a few round trips.
const PROMPT_POLL_COUNT: u32 = 6;
/// A waiter repeats its request after a time that doubles with each attempt, up to this.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// A request that waits for a shard checks this often per timeout whether it is still pending.
const PENDING_CHECKS_PER_TIMEOUT: u32 = 4;

pub(super) enum LockOutcome {
    Locked(Guard),
    /// Another lease, or this one under another generation, has the lock.
    Busy {
        holder: LeaseId,
        image: ReplyData,
    },
    /// The node has been reused.
    Gone,
}

/// A merge cannot finish, because the pool is full or a shard has no backup.
pub(super) struct BlockedMerge {
    /// The node that is in the way. Its entries may be out of date.
    pub(super) frozen: Box<Node>,
}

impl From<BlockedMerge> for PoolFull {
    fn from(_: BlockedMerge) -> Self {
        Self
    }
}

impl Tree {
    /// Takes over the lock from the previous turn, or tries once to lock the node.
    pub(super) async fn try_lock_node(self: &Rc<Self>, turn: Turn) -> LockOutcome {
        let turn = match turn.into_guard() {
            Ok(guard) => return LockOutcome::Locked(guard),
            Err(turn) => turn,
        };
        let (pointer, yield_until) = (turn.slot.pointer, turn.slot.yield_until.get());
        if self.fabric.get_time() < yield_until {
            self.fabric.sleep(yield_until - self.fabric.get_time()).await;
        }
        let LockAttempt { lock, image } = self.session.try_lock(pointer.node, NODE_BYTES).await;
        match lock.map(|lock| (lock, Image::decode_locked(pointer, &image))) {
            Ok((lock, Some((node, image)))) => {
                self.mailbox.expect_contention();
                LockOutcome::Locked(turn.attach_lock(LockedNode { lock, node, image }))
            }
            Ok((_, None)) => {
                self.unindex_leaf(&turn.slot);
                LockOutcome::Gone
            }
            Err(holder) => {
                self.unindex_leaf(&turn.slot);
                LockOutcome::Busy { holder, image }
            }
        }
    }

    /// Waits before attempt `attempt + 1` on a busy node, and asks its holder to unlock it. Returns
    /// `false` if the node has been freed, since a spare node stays locked indefinitely.
    pub(super) async fn wait_for_holder(
        self: &Rc<Self>,
        pointer: Pointer,
        holder: LeaseId,
        attempt: u32,
    ) -> bool {
        self.fabric.count_event("lock_retried");
        let is_eager = attempt < EAGER_ATTEMPT_COUNT;
        if (attempt == 0 || !is_eager) && holder != self.session.get_lease_id() {
            self.send_release(holder, pointer);
        }
        if !is_eager {
            if self.poll_lock_word(pointer, holder, attempt).await {
                return true;
            }
        } else if attempt != 2 {
            self.session.back_off(0).await;
            return true;
        }
        self.allocator.check_allocated(pointer).await
    }

    /// Returns `true` once the node is unlocked or `holder` has ended, and `false` if the node has a
    /// new holder or the request for its lock must be repeated.
    async fn poll_lock_word(&self, pointer: Pointer, holder: LeaseId, attempt: u32) -> bool {
        let round_trip = self.fabric.get_round_trip();
        let interval = (round_trip * (1 << attempt.min(16))).min(MAX_REQUEST_INTERVAL);
        let (deadline, mut poll_count) = (self.fabric.get_time() + interval, 0);
        while poll_count < PROMPT_POLL_COUNT || self.fabric.get_time() < deadline {
            let word = wait_for_reply(self.session.read_lock_word(pointer.node)).await.get_word(0);
            match get_lock_holder(word) {
                Some(current) if current != holder => return false,
                Some(_) if self.session.directory.is_live(holder) => {}
                _ => return true,
            }
            self.session.back_off(poll_count.saturating_sub(PROMPT_POLL_COUNT)).await;
            poll_count += 1;
        }
        false
    }

    /// Unlocks a node whose shard is not writable, and waits until it is or `is_pending` no longer
    /// holds. A shard without a backup stays unwritable for the whole session.
    pub(super) async fn unlock_until_writable(&self, guard: Guard, is_pending: impl Fn() -> bool) {
        let node = guard.get_slot().pointer.node;
        let interval = self.worker.options.timeout / PENDING_CHECKS_PER_TIMEOUT;
        guard.unlock();
        while is_pending() {
            let wait = self.session.wait_until_writable(node);
            if self.fabric.run_with_timeout(interval, wait).await.is_some() {
                return;
            }
        }
        self.fabric.count_event("shard_wait_timed_out");
    }

    /// Locks the node at `pointer`, unless it has been freed. It may be frozen.
    pub(super) async fn lock_node(self: &Rc<Self>, pointer: Pointer) -> Option<Guard> {
        self.lock_node_unless(pointer, |_| false).await
    }

    /// As [`Tree::lock_node`], and gives up if `should_abandon` holds for the image of the busy node.
    async fn lock_node_unless(
        self: &Rc<Self>,
        pointer: Pointer,
        mut should_abandon: impl FnMut(&[u8]) -> bool,
    ) -> Option<Guard> {
        for attempt in 0.. {
            match self.try_lock_node(self.wait_for_turn(self.get_slot(pointer)).await).await {
                LockOutcome::Locked(guard) => return Some(guard),
                LockOutcome::Busy { holder, image } if !should_abandon(&image) => {
                    drop(image);
                    self.wait_for_holder(pointer, holder, attempt).await.then_some(())?;
                }
                _ => break,
            }
        }
        None
    }

    /// Locks the live node at `level` that covers `probe`. The root must not be below `level`. Fails
    /// if a frozen node is in the way, and cannot be absorbed within the timeout.
    pub(super) async fn acquire_node(
        self: &Rc<Self>,
        level: u8,
        probe: Probe<'_>,
    ) -> Result<Guard, BlockedMerge> {
        let started_at = self.fabric.get_time();
        loop {
            let guard = self.lock_covering_node(level, probe).await;
            if !guard.node.is_frozen {
                return Ok(guard);
            }
            let frozen = Box::new(guard.node.clone());
            if self.help_merge(guard).await.is_err()
                && self.fabric.get_time() - started_at >= self.worker.options.timeout
            {
                self.fabric.count_event("merge_wait_timed_out");
                return Err(BlockedMerge { frozen });
            }
        }
    }

    /// As [`Tree::acquire_node`], but it also returns a frozen node that is still in the way.
    pub(super) async fn lock_covering_node(self: &Rc<Self>, level: u8, probe: Probe<'_>) -> Guard {
        let mut next = match self.find_held_leaf(probe).filter(|_| level == 0) {
            Some(slot) => Some(slot.pointer),
            None => self
                .worker
                .cache
                .borrow()
                .find_unmarked_route(level, probe)
                .map(|route| route.child.pointer),
        };
        let (mut descent_count, mut link_count) = (0, 0_u64);
        loop {
            let pointer = match next.take() {
                Some(pointer) => pointer,
                None => {
                    descent_count += 1;
                    let route =
                        Box::pin(self.routes.descend(level, probe, descent_count == 1, &mut 0))
                            .await;
                    route.expect("the root never shrinks").child.pointer
                }
            };
            let mut left = None;
            let is_left_of_image = |image: &[u8]| {
                left = View::from_start(pointer, image).find_left(probe).map(|(_, left)| left);
                left.is_some()
            };
            match self.lock_node_unless(pointer, is_left_of_image).await {
                Some(guard) if guard.node.level != level => {}
                Some(guard) if probe.is_before(&guard.node.low) => left = guard.node.left,
                // The cache can name thousands of nodes that were merged away long ago.
                Some(guard) if guard.node.is_frozen && descent_count == 0 => guard.unlock(),
                Some(guard) if guard.node.covers(probe) => return guard,
                _ => {}
            }
            // A cached parent can be many splits behind, and so can one that was read before a long
            // wait for a lock. The links per descent double, since a node may never be posted.
            link_count += 1;
            let may_follow_link = descent_count > 0 && link_count.ilog2() <= descent_count;
            next = left.filter(|_| may_follow_link).map(|left| left.pointer);
        }
    }
}
