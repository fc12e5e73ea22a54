//! A pool without a free node is not full while workers have claims that they can return.
//!
//! A worker that finds no free node in a search, or few in a periodic check, returns what it has claimed ahead
//! and claims nothing ahead for a while. An allocation runs under the lock of a node, so it waits only a few
//! round trips, for the nodes of its own worker. A request waits for those of the others after the allocation
//! has failed, without a lock.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Timestamp;

use super::{Allocator, Priority, TIDY_INTERVAL};

/// After it has found no free node, a worker claims none ahead for this long.
const SCARCE_DURATION: Duration = Duration::from_secs(1);
/// A check of another worker and the return of its nodes take fewer round trips than this.
const RETURN_ROUND_TRIPS: u32 = 24;
/// A check needs this many free nodes. With fewer, a commit of a load or of a large value can be refused.
const MIN_FREE_NODES: usize = 96;

#[derive(Default)]
pub(super) struct Scarcity {
    scarce_until: Cell<Timestamp>,
    /// When the first allocation since the last successful one found no node.
    pub(super) failed_at: Cell<Option<Timestamp>>,
    /// [`SCARCE_DURATION`] after the other leases should have returned their nodes. Until then none is expected.
    no_wait_until: Cell<Timestamp>,
    /// The last allocation that failed may succeed once claims have been returned.
    expects_nodes: Cell<bool>,
    /// The last search that failed saw claims of other leases.
    pub(super) has_foreign_claims: Cell<bool>,
    /// The settlements that free a node and are not in their table yet.
    pub(super) unwritten_count: Cell<usize>,
    /// The commits of this lease that have freed nodes.
    pub(super) commit_count: Cell<u64>,
    free_extents: RefCell<Option<Box<dyn Fn()>>>,
}

impl Allocator {
    /// Sets the callback that frees all unused extents when nodes are scarce.
    pub fn set_extent_callback(&self, free_extents: impl Fn() + 'static) {
        self.scarcity.free_extents.replace(Some(Box::new(free_extents)));
    }

    /// Returns whether the allocation that has just failed may succeed within [`Allocator::get_return_time`].
    pub fn expects_returned_nodes(&self) -> bool {
        self.scarcity.expects_nodes.get() && self.is_scarce()
    }

    /// Returns the time in which all live workers return their spare nodes to a pool without a free one.
    pub fn get_return_time(&self) -> Duration {
        TIDY_INTERVAL + self.session.fabric.get_round_trip() * RETURN_ROUND_TRIPS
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

    /// Looks for free nodes on behalf of the other workers, if this one has claims.
    pub(super) async fn check_scarcity(self: &Rc<Self>) {
        let reserve = self.get_reserved_count(Priority::Growth);
        if !self.claims.borrow().is_empty()
            && !self.is_scarce()
            && self.session.directory.get_live_count() > 1
            && self.search_tables(1, reserve, true, MIN_FREE_NODES).await.is_none()
        {
            self.start_scarcity();
        }
    }

    /// Waits for the nodes that this lease is freeing, after a failed search of an allocation that first
    /// failed at `failed_at`. Returns whether another search may succeed.
    pub(super) async fn wait_for_own_nodes(self: &Rc<Self>, failed_at: Timestamp) -> bool {
        let (fabric, scarcity) = (&self.session.fabric, &self.scarcity);
        // An earlier shortage says nothing about the claims that others have made since.
        scarcity.failed_at.update(|failed_at| failed_at.filter(|_| self.is_scarce()));
        self.start_scarcity();
        let now = fabric.get_time();
        scarcity.failed_at.update(|failed_at| failed_at.or(Some(now)));
        let expects_own_nodes = scarcity.unwritten_count.get() > 0 || !self.is_full();
        let deadline = failed_at + fabric.get_round_trip() * RETURN_ROUND_TRIPS;
        if !expects_own_nodes || now >= deadline {
            scarcity.expects_nodes.set(self.check_foreign_claims() || expects_own_nodes);
            return false;
        }
        let is_freed = self.changed.wait_until(|| !self.is_full());
        fabric.run_with_timeout(self.full_until.get().min(deadline) - now, is_freed).await;
        true
    }

    /// Returns whether other leases have claims, and have not yet had the time to return them.
    fn check_foreign_claims(&self) -> bool {
        let (now, scarcity) = (self.session.fabric.get_time(), &self.scarcity);
        if !scarcity.has_foreign_claims.get() || now < scarcity.no_wait_until.get() {
            return false;
        }
        let deadline = scarcity.failed_at.get().unwrap_or(now) + self.get_return_time();
        if now >= deadline {
            scarcity.no_wait_until.set(deadline + SCARCE_DURATION);
            return false;
        }
        // An allocation after `deadline` must not fail by an earlier search.
        self.full_until.update(|until| until.min(deadline));
        true
    }
}
