//! Locking a node, by pointer or by level and key.

use std::rc::Rc;

use farleaf_pool::NoWritableNode;
use farleaf_pool::layout::Pointer;

use super::Structure;
use crate::format::node::Node;
use crate::format::view::View;
use crate::key::Probe;
use crate::locks::{Guard, LockClass, LockOutcome};

/// A request that waits for a shard checks this often per timeout whether it is still pending.
const PENDING_CHECKS_PER_TIMEOUT: u32 = 4;

/// Why a live node cannot be locked in this session.
pub(crate) enum BlockedNode {
    /// Its merge cannot finish, because the pool is full or a shard has no backup. Its entries may be out of date.
    Frozen(Box<Node>),
    /// A leaf on the way has an unresolved commit, and its shard has no backup.
    Unresolved,
}

impl From<BlockedNode> for NoWritableNode {
    fn from(_: BlockedNode) -> Self {
        Self
    }
}

impl Structure {
    /// Unlocks a node whose shard is not writable, and waits until it is or `is_pending` no longer
    /// holds. A shard without a backup stays unwritable for the whole session.
    pub(crate) async fn unlock_until_writable(&self, guard: Guard, is_pending: impl Fn() -> bool) {
        let node = guard.get_state().pointer.node;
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

    /// Reads the node at `pointer` under its lock, unless it has been freed. It may be unlinked.
    pub(super) async fn read_locked_node(&self, pointer: Pointer) -> Option<Node> {
        for attempt in 0.. {
            match self.locks.try_read_locked(pointer).await {
                Ok(node) => return node,
                Err(holder) => {
                    self.waiter.wait_for_holder(pointer, holder, attempt).await.then_some(())?
                }
            }
        }
        None
    }

    /// Locks the node at `pointer`, unless it has been freed or is unresolved. It must have been linked, and may be frozen.
    pub(crate) async fn lock_node(self: &Rc<Self>, pointer: Pointer) -> Option<Guard> {
        self.lock_node_unless(pointer, LockClass::Limited, |_| false).await
    }

    /// As [`Structure::lock_node`], and gives up if `should_abandon` holds for the image of the busy node.
    async fn lock_node_unless(
        self: &Rc<Self>,
        pointer: Pointer,
        class: LockClass,
        mut should_abandon: impl FnMut(&[u8]) -> bool,
    ) -> Option<Guard> {
        for attempt in 0.. {
            match self.locks.try_lock(pointer, class).await {
                LockOutcome::Locked(guard) => return Some(guard),
                _ if self.session.is_unresolved(pointer.node) => break,
                LockOutcome::Busy { holder, image } if !should_abandon(&image) => {
                    drop(image);
                    self.waiter.wait_for_holder(pointer, holder, attempt).await.then_some(())?;
                }
                _ => break,
            }
        }
        None
    }

    /// Locks the live node at `level` that covers `probe`. The root must not be below `level`. Fails
    /// if a frozen node is in the way, and cannot be absorbed within the timeout.
    pub(crate) async fn acquire_node(
        self: &Rc<Self>,
        level: u8,
        probe: Probe<'_>,
    ) -> Result<Guard, BlockedNode> {
        let started_at = self.fabric.get_time();
        loop {
            let guard = self.lock_covering_node(level, probe).await?;
            if !guard.node.is_frozen {
                return Ok(guard);
            }
            let frozen = Box::new(guard.node.clone());
            if self.help_merge(guard).await.is_err()
                && self.fabric.get_time() - started_at >= self.worker.options.timeout
            {
                self.fabric.count_event("merge_wait_timed_out");
                return Err(BlockedNode::Frozen(frozen));
            }
        }
    }

    /// As [`Structure::acquire_node`], but it also returns a frozen node that is still in the way.
    pub(crate) async fn lock_covering_node(
        self: &Rc<Self>,
        level: u8,
        probe: Probe<'_>,
    ) -> Result<Guard, BlockedNode> {
        let mut next = match self.locks.find_held_leaf(probe).filter(|_| level == 0) {
            Some(state) => Some(state.pointer),
            None => self
                .worker
                .cache
                .borrow()
                .find_unmarked_route(level, probe)
                .map(|route| route.child.pointer),
        };
        let class = if level == 0 { LockClass::Limited } else { LockClass::Reserved };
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
                left = View::from_start(self.session.get_checksum_key(), pointer, image)
                    .find_left(probe)
                    .map(|(_, left)| left);
                left.is_some()
            };
            match self.lock_node_unless(pointer, class, is_left_of_image).await {
                Some(guard) if guard.node.level != level => {}
                Some(guard) if probe.is_before(&guard.node.low) => left = guard.node.left,
                // The cache can name thousands of nodes that were merged away long ago.
                Some(guard) if guard.node.is_frozen && descent_count == 0 => guard.unlock(),
                Some(guard) if guard.node.covers(probe) => return Ok(guard),
                // The first descent may use the cache.
                None if level == 0
                    && descent_count > 1
                    && self.session.is_unresolved(pointer.node) =>
                {
                    return Err(BlockedNode::Unresolved);
                }
                _ => {}
            }
            // A cached parent can be many splits behind, and so can one that was read before a long
            // wait for a lock. The links per descent double, since a node may never get a downlink.
            link_count += 1;
            let may_follow_link = descent_count > 0 && link_count.ilog2() <= descent_count;
            next = left.filter(|_| may_follow_link).map(|left| left.pointer);
        }
    }

    /// Reads the live inner node at `level` that covers `probe`, without its lock if that is possible.
    /// Returns a frozen node if its merge is blocked, and `None` if the root is below `level`.
    pub(crate) async fn read_covering_node(
        self: &Rc<Self>,
        level: u8,
        probe: Probe<'_>,
    ) -> Option<Node> {
        let cached = self.worker.cache.borrow().find_unmarked_route(level, probe);
        let route = match cached {
            Some(route) => route,
            None => self.routes.descend(level, probe, true, &mut 0).await?,
        };
        Some(self.read_covering_node_at(route.child.pointer, level, probe).await)
    }

    /// As [`Structure::read_covering_node`], for a node that is probably at `pointer`.
    pub(crate) async fn read_covering_node_at(
        self: &Rc<Self>,
        pointer: Pointer,
        level: u8,
        probe: Probe<'_>,
    ) -> Node {
        match self.routes.read_node(pointer).await {
            Some(node) if node.level == level && !node.is_frozen && node.covers(probe) => node,
            _ => match self.acquire_node(level, probe).await {
                Ok(guard) => guard.node.clone(),
                Err(BlockedNode::Frozen(frozen)) => *frozen,
                Err(BlockedNode::Unresolved) => unreachable!("level is above 0"),
            },
        }
    }
}
