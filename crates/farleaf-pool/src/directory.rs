//! A worker's view of the other leases.
//!
//! Every reply carries the version of its server's lease table, so a table is listed again only
//! after it has changed.

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call, LeaseInfo};
use farleaf_fabric::{LeaseId, Notify};
use futures::future::join_all;

use crate::cluster::Lease;

/// The shortest time between two listings of one table.
const WATCH_INTERVAL: Duration = Duration::from_millis(20);
/// Every worker lists every table after a change, so the interval grows with their number.
const WATCH_INTERVAL_PER_LEASE: Duration = Duration::from_micros(200);

#[derive(Default)]
struct MemberTable {
    version: Cell<Option<u32>>,
    leases: RefCell<BTreeMap<LeaseId, LeaseInfo>>,
    started_count: Cell<u64>,
    finished_count: Cell<u64>,
}

/// The lease tables of all members, as last listed.
pub struct Directory {
    lease: Rc<Lease>,
    tables: Vec<MemberTable>,
    revoked: RefCell<BTreeSet<LeaseId>>,
    /// Notified after each listing.
    pub(crate) updated: Notify,
}

impl Directory {
    pub(crate) fn new(lease: Rc<Lease>) -> Self {
        let tables = lease.links.iter().map(|_| MemberTable::default()).collect();
        Self { lease, tables, revoked: RefCell::default(), updated: Notify::default() }
    }

    /// Returns the member that holds the doorbells of `id`.
    pub(crate) fn get_home(&self, id: LeaseId) -> usize {
        (id.0 % self.tables.len() as u64) as usize
    }

    pub(crate) fn get_table(&self, member: usize) -> Ref<'_, BTreeMap<LeaseId, LeaseInfo>> {
        self.tables[member].leases.borrow()
    }

    pub(crate) fn get_listing_count(&self, member: usize) -> u64 {
        self.tables[member].finished_count.get()
    }

    pub(crate) fn get_slot(&self, member: usize, id: LeaseId) -> Option<u32> {
        self.get_table(member).get(&id).map(|info| info.slot)
    }

    /// Returns the number of leases that hold a slot, this one included.
    pub fn get_lease_count(&self) -> usize {
        self.get_table(self.get_home(self.lease.id)).len().max(1)
    }

    fn has_ended(&self, id: LeaseId) -> bool {
        self.revoked.borrow().contains(&id)
            || (0..self.tables.len()).any(|member| {
                self.get_table(member).get(&id).is_some_and(|info| info.ended_for_ms.is_some())
            })
    }

    /// Returns whether `id` is listed, and has ended on no member.
    pub(crate) fn is_live(&self, id: LeaseId) -> bool {
        self.get_slot(self.get_home(id), id).is_some() && !self.has_ended(id)
    }

    /// As [`Directory::is_live`], for a lease that was open on every member before this call and
    /// may be newer than the last listing.
    pub(crate) async fn check_live(&self, id: LeaseId) -> bool {
        let home = self.get_home(id);
        if self.get_slot(home, id).is_none() && !self.has_ended(id) {
            self.refresh_table(home).await;
        }
        self.is_live(id)
    }

    /// Returns the leases that have ended on some member, with the shortest time since then.
    pub(crate) fn list_ended(&self) -> BTreeMap<LeaseId, Duration> {
        let mut ended = BTreeMap::new();
        for member in 0..self.tables.len() {
            for info in self.get_table(member).values() {
                if let Some(age_ms) = info.ended_for_ms {
                    let age = Duration::from_millis(age_ms.into());
                    let shortest = ended.entry(info.id).or_insert(age);
                    *shortest = age.min(*shortest);
                }
            }
        }
        self.revoked.borrow_mut().retain(|id| ended.contains_key(id));
        ended
    }

    /// Fences `id`: when this returns, none of its verbs runs on any member, now or later.
    pub(crate) async fn revoke_everywhere(&self, id: LeaseId) {
        if !self.revoked.borrow().contains(&id) {
            self.call_everywhere(&Call::Revoke { lease: id }).await;
            self.revoked.borrow_mut().insert(id);
        }
    }

    pub(crate) async fn call_everywhere(&self, call: &Call) {
        join_all((0..self.tables.len()).map(|member| self.call(member, call))).await;
    }

    async fn call(&self, member: usize, call: &Call) -> Answer {
        match self.lease.links[member].call(call).await {
            Ok(answer) => answer,
            Err(_) => std::future::pending().await,
        }
    }

    /// Waits for a listing of `member` that starts after this call. Concurrent callers share one.
    pub(crate) async fn refresh_table(&self, member: usize) {
        let table = &self.tables[member];
        let target_count = table.started_count.get() + 1;
        while table.finished_count.get() < target_count {
            if table.started_count.get() > table.finished_count.get() {
                self.updated.wait().await;
                continue;
            }
            table.started_count.set(target_count);
            let Answer::Leases(listing) = self.call(member, &Call::ListLeases).await else {
                self.lease.links[member].close();
                return std::future::pending().await;
            };
            table.version.set(Some(listing.version));
            table.leases.replace(listing.leases.into_iter().map(|info| (info.id, info)).collect());
            table.finished_count.set(target_count);
            self.updated.notify_all();
        }
    }

    pub(crate) async fn refresh_all_tables(&self) {
        join_all((0..self.tables.len()).map(|member| self.refresh_table(member))).await;
    }

    pub(crate) async fn watch_tables(&self) {
        let watch_table = async |member: usize| loop {
            if let Some(version) = self.tables[member].version.get() {
                self.lease.links[member].wait_for_lease_table_change(version).await;
                if self.tables[member].version.get() != Some(version) {
                    continue;
                }
            }
            self.refresh_table(member).await;
            let interval =
                WATCH_INTERVAL + WATCH_INTERVAL_PER_LEASE * self.get_lease_count() as u32;
            self.lease.fabric.sleep(interval).await;
        };
        join_all((0..self.tables.len()).map(watch_table)).await;
    }
}
