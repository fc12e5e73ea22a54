//! Locking a node, by pointer or by level and key.

use std::rc::Rc;

use farleaf_fabric::{LeaseId, ReplyData};
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use farleaf_pool::{LockAttempt, wait_for_reply};

use super::held::{Guard, LockedNode, Turn};
use crate::format::image::Image;
use crate::key::Probe;
use crate::read::window::{ALL_UNITS, Extent, Search};
use crate::tree::Tree;

/// An attempt reads the whole node, so after this many a waiter polls the lock word in between.
const EAGER_ATTEMPT_COUNT: u32 = 4;
/// A waiter repeats its request for the lock after this many polls.
const POLL_COUNT: u32 = 10;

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
        let is_repeated = !is_eager
            && (!farleaf_fabric::Experiment::NoLockPolling.is_enabled()
                || attempt % POLL_COUNT == EAGER_ATTEMPT_COUNT);
        if (attempt == 0 || is_repeated) && holder != self.session.get_lease_id() {
            self.send_release(holder, pointer);
        }
        if !is_eager {
            if farleaf_fabric::Experiment::NoLockPolling.is_enabled() {
                self.session.back_off((attempt - EAGER_ATTEMPT_COUNT) / 2 / POLL_COUNT).await;
                return !attempt.is_multiple_of(POLL_COUNT)
                    || self.allocator.check_allocated(pointer).await;
            }
            for _ in 0..POLL_COUNT {
                if wait_for_reply(self.session.read_lock_word(pointer.node)).await.get_word(0) == 0
                {
                    return true;
                }
                self.session.back_off((attempt - EAGER_ATTEMPT_COUNT) / 2).await;
            }
        } else if attempt != 2 {
            self.session.back_off(0).await;
            return true;
        }
        self.allocator.check_allocated(pointer).await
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

    /// Locks the live node at `level` that covers `probe`. The root must not be below `level`.
    pub(super) async fn acquire_node(self: &Rc<Self>, level: u8, probe: Probe<'_>) -> Guard {
        loop {
            let guard = self.lock_covering_node(level, probe).await;
            if !guard.node.is_frozen {
                return guard;
            }
            self.help_merge(guard).await;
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
        let mut descent_count = 0;
        loop {
            let pointer = match next.take() {
                Some(pointer) => pointer,
                None => {
                    descent_count += 1;
                    let route =
                        Box::pin(self.descend(level, probe, descent_count == 1, &mut 0)).await;
                    route.expect("the root never shrinks").child.pointer
                }
            };
            let mut left = None;
            let is_left_of_image = |image: &[u8]| {
                if let Search::Left(_, child) =
                    (Extent { pointer, units: ALL_UNITS }).search(image, probe)
                {
                    left = Some(child);
                }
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
            // A cached parent can be many splits behind, so it is read again before links are used.
            next = left.filter(|_| descent_count > 0).map(|left| left.pointer);
        }
    }
}
