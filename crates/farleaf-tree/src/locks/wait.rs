//! Waiting for a lock that another worker has.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp};
use farleaf_pool::layout::Pointer;
use farleaf_pool::{Allocator, Outbox, get_lock_holder, is_lock_cached, wait_for_reply};
use rustc_hash::FxHashMap;

use crate::context::{Context, deref_to_context};
use crate::message::RequestMessage;

/// An attempt reads the whole node, so after this many a waiter polls the lock word in between.
const EAGER_ATTEMPT_COUNT: u32 = 4;
/// The polls that follow a request for the lock without a backoff. A holder that grants the request
/// leaves the node to others for only a few round trips.
const PROMPT_POLL_COUNT: u32 = 6;
/// A waiter repeats its request after a time that doubles with each attempt, up to this.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// A single commit keeps its lock for fewer round trips than this.
pub(crate) const COMMIT_ROUND_TRIPS: u32 = 3;

pub(crate) struct LockWaiter {
    context: Rc<Context>,
    allocator: Rc<Allocator>,
    outbox: Rc<Outbox>,
    /// The nodes whose holders are not asked to unlock them, each until some time.
    deferrals: RefCell<FxHashMap<Pointer, Timestamp>>,
}

deref_to_context!(LockWaiter);

impl LockWaiter {
    pub(crate) fn new(context: Rc<Context>, allocator: Rc<Allocator>, outbox: Rc<Outbox>) -> Self {
        Self { context, allocator, outbox, deferrals: RefCell::default() }
    }

    /// Lets the waiters for `pointer` leave its lock to other workers for `duration`.
    pub(crate) fn defer_requests(&self, pointer: Pointer, duration: Duration) {
        let (mut deferrals, now) = (self.deferrals.borrow_mut(), self.fabric.get_time());
        deferrals.retain(|_, deadline| now < *deadline);
        deferrals.insert(pointer, now + duration);
    }

    /// Waits before attempt `attempt + 1` on a busy node, and asks its holder to unlock it. Returns
    /// `false` if the node has been freed, since a preallocated node stays locked indefinitely.
    pub(crate) async fn wait_for_holder(
        &self,
        pointer: Pointer,
        holder: LeaseId,
        attempt: u32,
    ) -> bool {
        self.fabric.count_event("lock_retried");
        if self.session.is_unresolved(pointer.node) {
            self.fabric.sleep(MAX_REQUEST_INTERVAL).await;
            return self.allocator.check_allocated(pointer).await;
        }
        let is_eager = attempt < EAGER_ATTEMPT_COUNT;
        let is_deferred = self.deferrals.borrow().get(&pointer) > Some(&self.fabric.get_time());
        if (attempt == 0 || !is_eager) && !is_deferred && holder != self.session.get_lease_id() {
            let message = RequestMessage::Release(pointer);
            self.outbox.send_request(holder, 0, |stream| message.encode(stream));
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

    /// Returns whether `holder` keeps the node between its commits, or has had it for far longer than one
    /// takes by `attempt`. If not, it has no interest in the node, and may be gone before a request reaches it.
    pub(crate) async fn check_lock_cached(
        &self,
        pointer: Pointer,
        holder: LeaseId,
        attempt: u32,
    ) -> bool {
        for _ in 0..COMMIT_ROUND_TRIPS {
            let word = self.read_lock_word(pointer).await;
            if get_lock_holder(word) != Some(holder) {
                return false;
            } else if is_lock_cached(word) {
                return true;
            }
        }
        attempt >= EAGER_ATTEMPT_COUNT
    }

    async fn read_lock_word(&self, pointer: Pointer) -> u64 {
        wait_for_reply(self.session.read_lock_word(pointer.node)).await.get_word(0)
    }

    /// Returns `true` once the node is unlocked or `holder` has ended, and `false` if the node has a
    /// new holder or the request for its lock must be repeated.
    async fn poll_lock_word(&self, pointer: Pointer, holder: LeaseId, attempt: u32) -> bool {
        let round_trip = self.fabric.get_round_trip();
        let interval = (round_trip * (1 << attempt.min(16))).min(MAX_REQUEST_INTERVAL);
        let (deadline, mut poll_count) = (self.fabric.get_time() + interval, 0);
        while poll_count < PROMPT_POLL_COUNT || self.fabric.get_time() < deadline {
            match get_lock_holder(self.read_lock_word(pointer).await) {
                Some(current) if current != holder => return false,
                Some(_) if self.session.directory.is_live(holder) => {}
                _ => return true,
            }
            self.session.back_off(poll_count.saturating_sub(PROMPT_POLL_COUNT)).await;
            poll_count += 1;
        }
        false
    }
}
