//! A pool without a free node is not full while workers have claims that they can return.
//!
//! A worker that finds no free node, in a search or in a periodic check, returns what it has claimed ahead
//! and claims nothing ahead for a while. An allocation waits for that, and for one check of the others.
//!
//! It waits under the lock of a leaf, so successive waits add up for the writes to that leaf. A wait for other
//! workers therefore ends before any write of this one times out, and is not repeated soon after it has failed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Timestamp;

use super::{Allocator, FULL_DURATION, RESERVED_NODES, TIDY_INTERVAL};

/// After it has found no free node, a worker claims none ahead for this long.
const SCARCE_DURATION: Duration = Duration::from_secs(1);
/// A check of another worker and the return of its nodes take fewer round trips than this.
const RETURN_ROUND_TRIPS: u32 = 24;

type DeadlineCallback = dyn Fn(Timestamp) -> Timestamp;

#[derive(Default)]
pub(super) struct Scarcity {
    scarce_until: Cell<Timestamp>,
    /// When the first allocation since the last successful one found no node.
    pub(super) failed_at: Cell<Option<Timestamp>>,
    /// [`SCARCE_DURATION`] after a wait for other leases has ended in a refusal. Until then there is no other.
    no_wait_until: Cell<Timestamp>,
    /// The start of the first of the latest successive waits for other leases, and the end of the last.
    waited_at: Cell<Option<[Timestamp; 2]>>,
    /// The last search that failed saw claims of other leases.
    pub(super) has_foreign_claims: Cell<bool>,
    /// The settlements that free a node and are not in their table yet.
    pub(super) unwritten_count: Cell<usize>,
    /// The commits of this lease that have freed nodes.
    pub(super) commit_count: Cell<u64>,
    free_extents: RefCell<Option<Box<dyn Fn()>>>,
    get_deadline: RefCell<Option<Box<DeadlineCallback>>>,
}

impl Allocator {
    /// Sets the callback that frees all unused extents when nodes are scarce.
    pub fn set_extent_callback(&self, free_extents: impl Fn() + 'static) {
        self.scarcity.free_extents.replace(Some(Box::new(free_extents)));
    }

    /// Sets the callback that returns the time beyond which no allocation may wait for other workers. Its
    /// argument is the start of the first of the successive waits.
    pub fn set_deadline_callback(&self, get_deadline: impl Fn(Timestamp) -> Timestamp + 'static) {
        self.scarcity.get_deadline.replace(Some(Box::new(get_deadline)));
    }

    /// Returns whether a recent search has found no free node.
    pub(super) fn is_scarce(&self) -> bool {
        self.session.fabric.get_time() < self.scarcity.scarce_until.get()
    }

    /// Records a commit that has freed nodes.
    pub(super) fn record_freed_nodes(&self) {
        self.scarcity.commit_count.update(|count| count + 1);
        self.full_until.set(Timestamp(0));
        self.changed.notify_all();
    }

    /// Frees the extents, and writes the settlements that would otherwise wait for others in their table.
    fn start_scarcity(self: &Rc<Self>) {
        self.scarcity.scarce_until.set(self.session.fabric.get_time() + SCARCE_DURATION);
        self.scarcity.free_extents.borrow().iter().for_each(|free_extents| free_extents());
        if self.scarcity.unwritten_count.get() > 0 {
            let claims = self.claims.borrow();
            let tables = claims.iter().filter(|(_, claims)| !claims.settlements.is_empty());
            tables.for_each(|(&table, _)| self.start_settlement(table));
        }
    }

    /// Looks for a free node on behalf of the other workers, if this one has claims.
    pub(super) async fn check_scarcity(self: &Rc<Self>) {
        if !self.claims.borrow().is_empty()
            && !self.is_scarce()
            && self.session.directory.get_live_count() > 1
            && self.search_tables(1, RESERVED_NODES, true).await.is_none()
        {
            self.start_scarcity();
        }
    }

    /// Waits after a failed search of an allocation, which first failed at `failed_at`. Returns whether
    /// another search may succeed.
    pub(super) async fn wait_for_returned_nodes(self: &Rc<Self>, failed_at: Timestamp) -> bool {
        let (fabric, scarcity) = (&self.session.fabric, &self.scarcity);
        // An earlier shortage says nothing about the claims that others have made since.
        scarcity.failed_at.update(|failed_at| failed_at.filter(|_| self.is_scarce()));
        self.start_scarcity();
        let (now, timeout) =
            (fabric.get_time(), TIDY_INTERVAL + fabric.get_round_trip() * RETURN_ROUND_TRIPS);
        let first_failed_at = scarcity.failed_at.get().unwrap_or(now);
        scarcity.failed_at.set(Some(first_failed_at));
        let expects_own_nodes = scarcity.unwritten_count.get() > 0 || !self.is_full();
        let deadline = if expects_own_nodes && now < failed_at + timeout {
            failed_at + timeout
        } else if scarcity.has_foreign_claims.get()
            && scarcity.no_wait_until.get() <= now
            && failed_at < first_failed_at + timeout
        {
            let started_at = match scarcity.waited_at.get() {
                Some([start, end]) if now < end + FULL_DURATION => start,
                _ => now,
            };
            scarcity.waited_at.set(Some([started_at, self.full_until.get().max(now)]));
            let limit = scarcity.get_deadline.borrow().as_ref().map(|it| it(started_at));
            limit.into_iter().fold(first_failed_at.min(failed_at) + timeout, Timestamp::min)
        } else {
            return false;
        };
        if now >= deadline {
            scarcity.no_wait_until.set(now + SCARCE_DURATION);
            return false;
        }
        fabric.count_event("returned_nodes_awaited");
        // The last search is at `deadline`.
        self.full_until.update(|until| until.min(deadline));
        let is_freed = self.changed.wait_until(|| !self.is_full());
        fabric.run_with_timeout(self.full_until.get() - now, is_freed).await;
        true
    }
}
