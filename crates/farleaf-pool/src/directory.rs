//! A worker's view of the other leases.
//!
//! Every reply carries the version of its server's lease table, so a table is listed again only
//! after it has changed. One join changes the table of every member, and every worker sees that. A
//! worker therefore follows only its home member closely. It lists the others after a delay that
//! grows with the size of the pool, or at once when it needs a lease that it does not know.

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call, LeaseInfo};
use farleaf_fabric::{Epoch, LeaseId, Notify};
use farleaf_membership::{Lease, SlotUsage, get_worker_tag, sleep_randomly};
use futures::future::{join, join_all};
use rustc_hash::FxHashMap;

use crate::layout::locate_revocation_mark;
use crate::session::wait_for_reply;

/// The shortest time between two listings of one table.
const WATCH_INTERVAL: Duration = Duration::from_millis(20);
/// Every worker lists its home table after a change, so the interval grows with their number.
const WATCH_INTERVAL_PER_LEASE: Duration = Duration::from_micros(200);
/// The longest delay before another table is listed, for each row of all tables. It keeps the bytes
/// per second of a worker's listings independent of the size of the pool.
const DELAY_PER_ROW: Duration = Duration::from_micros(100);
const MAX_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
struct MemberTable {
    version: Cell<Option<u32>>,
    leases: RefCell<BTreeMap<LeaseId, LeaseInfo>>,
    /// The leases that have ended, with the time since then.
    ended: RefCell<Vec<(LeaseId, Duration)>>,
    started_count: Cell<u64>,
    finished_count: Cell<u64>,
}

/// The lease tables of all members, as last listed.
pub struct Directory {
    lease: Rc<Lease>,
    tables: Vec<MemberTable>,
    /// For each lease that has ended on some member, the number of tables that say so.
    ended_counts: RefCell<FxHashMap<LeaseId, usize>>,
    revoked: RefCell<BTreeSet<LeaseId>>,
    blocking_holders: RefCell<BTreeSet<LeaseId>>,
    /// Notified after each listing.
    pub updated: Notify,
}

impl Directory {
    pub(crate) fn new(lease: Rc<Lease>) -> Self {
        let tables = lease.links.iter().map(|_| MemberTable::default()).collect();
        let (ended_counts, revoked, blocking_holders, updated) = Default::default();
        Self { lease, tables, ended_counts, revoked, blocking_holders, updated }
    }

    /// Returns the member that has the mailbox of this lease.
    #[inline]
    pub fn get_own_home(&self) -> usize {
        self.lease.slots[0] as usize % self.tables.len()
    }

    /// Returns the member that has the mailbox of `id`, if the first member has listed `id`. Servers
    /// assign the lowest free slot, so the homes are spread evenly.
    pub fn get_home(&self, id: LeaseId) -> Option<usize> {
        Some(self.get_slot(0, id)? as usize % self.tables.len())
    }

    /// Returns the home of `id` and its slot there, unless it has been released.
    pub(crate) async fn locate_home(&self, id: LeaseId) -> Option<(usize, u32)> {
        let home = self.find_slot(0, id).await? as usize % self.tables.len();
        Some((home, self.find_slot(home, id).await?))
    }

    async fn find_slot(&self, member: usize, id: LeaseId) -> Option<u32> {
        if self.get_slot(member, id).is_none() {
            self.refresh_table(member).await;
        }
        self.get_slot(member, id)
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
        self.get_table(self.get_own_home()).len().max(1)
    }

    /// Returns the highest usage of the slots of a member.
    pub(crate) fn get_slot_usage(&self) -> SlotUsage {
        let lease_counts = self.tables.iter().map(|table| table.leases.borrow().len());
        self.lease.get_slot_usage(lease_counts.max().unwrap_or(0))
    }

    /// Returns whether the ended lease `id` is released as soon as it is settled.
    pub(crate) fn skips_release_delay(&self, id: LeaseId) -> bool {
        self.get_epoch(id)
            .is_some_and(|it| self.lease.skips_release_delay(it, self.get_slot_usage()))
    }

    /// Returns whether a member still lists `id`. If its table has changed, this waits for the next periodic listing.
    pub(crate) async fn check_listed(&self, id: LeaseId) -> bool {
        for member in [self.get_own_home()].into_iter().chain(0..self.tables.len()) {
            let (version, count) = (
                self.lease.links[member].get_lease_table_version(),
                self.get_listing_count(member),
            );
            let is_current = || {
                self.tables[member].version.get() == Some(version)
                    || self.get_listing_count(member) > count
            };
            self.updated.wait_until(|| self.get_slot(member, id).is_none() || is_current()).await;
            if self.get_slot(member, id).is_some() {
                return true;
            }
        }
        false
    }

    /// Returns the number of leases that have not ended, this one included.
    pub fn get_live_count(&self) -> usize {
        let table = &self.tables[self.get_own_home()];
        (table.leases.borrow().len() - table.ended.borrow().len()).max(1)
    }

    fn has_ended(&self, id: LeaseId) -> bool {
        self.ended_counts.borrow().contains_key(&id) || self.revoked.borrow().contains(&id)
    }

    fn replace_ended(&self, table: &MemberTable, ended: Vec<(LeaseId, Duration)>) {
        let mut counts = self.ended_counts.borrow_mut();
        ended.iter().for_each(|(id, _)| *counts.entry(*id).or_default() += 1);
        for (id, _) in table.ended.replace(ended) {
            counts.entry(id).and_modify(|count| *count -= 1);
        }
        counts.retain(|_, count| *count > 0);
    }

    /// Returns whether `id` is listed, and has ended on no member.
    pub fn is_live(&self, id: LeaseId) -> bool {
        self.get_slot(self.get_own_home(), id).is_some() && !self.has_ended(id)
    }

    /// As [`Directory::is_live`], for a lease that was open on every member before this call and
    /// may be newer than the last listing.
    pub async fn check_live(&self, id: LeaseId) -> bool {
        if !self.has_ended(id) {
            self.find_slot(self.get_own_home(), id).await;
        }
        self.is_live(id)
    }

    /// Returns whether the lock lists of `id` stay until a recoverer has read them.
    pub(crate) async fn check_retained(&self, id: LeaseId) -> bool {
        let home = self.get_own_home();
        let is_retained = || self.get_table(home).get(&id).is_some_and(|info| info.is_retained);
        if !is_retained() {
            self.refresh_table(home).await;
        }
        is_retained()
    }

    /// Lists the leases again, and returns those that have a session, each by the tag of its worker.
    pub async fn list_sessions(&self) -> BTreeMap<u64, LeaseId> {
        self.refresh_table(self.get_own_home()).await;
        let table = self.get_table(self.get_own_home());
        let sessions = table.values().filter(|it| it.is_retained && it.ended_for_ms.is_none());
        sessions.map(|info| (get_worker_tag(info.id), info.id)).collect()
    }

    /// Returns the leases that have ended on some member, with the shortest time since then.
    pub(crate) fn list_ended(&self) -> BTreeMap<LeaseId, Duration> {
        let mut ended = BTreeMap::new();
        for table in &self.tables {
            for &(id, age) in table.ended.borrow().iter() {
                let shortest = ended.entry(id).or_insert(age);
                *shortest = age.min(*shortest);
            }
        }
        self.revoked.borrow_mut().retain(|id| ended.contains_key(id));
        ended
    }

    /// Records that an attempt on a lock has found it held by `id`.
    pub(crate) fn add_blocking_holder(&self, id: LeaseId) {
        if id != self.lease.id {
            self.blocking_holders.borrow_mut().insert(id);
        }
    }

    /// Returns the other leases whose locks this worker has tried to take since the last call.
    pub fn take_blocking_holders(&self) -> BTreeSet<LeaseId> {
        self.blocking_holders.take()
    }

    /// Fences `id`: when this returns, none of its verbs runs on any member, now or later.
    pub async fn revoke_everywhere(&self, id: LeaseId) {
        self.revoke_and_read(id, async {}).await
    }

    /// As [`Directory::revoke_everywhere`]. `read` starts once `id` is fenced, shares the round trip of the
    /// revocation marks, and must therefore take no lock.
    pub(crate) async fn revoke_and_read<T>(&self, id: LeaseId, read: impl Future<Output = T>) -> T {
        if self.revoked.borrow().contains(&id) || self.is_of_earlier_epoch(id) {
            return read.await;
        }
        self.call_everywhere(&Call::Revoke { lease: id }).await;
        let marks = join_all((0..self.tables.len()).map(|member| self.mark_revoked(member, id)));
        let (_, result) = join(marks, read).await;
        self.revoked.borrow_mut().insert(id);
        result
    }

    /// Tells a recovery of the pool that `id` may have lost a lock. It follows the answers of all
    /// members, so a revocation that waits for a lost member leaves no mark.
    async fn mark_revoked(&self, member: usize, id: LeaseId) {
        if let Some(slot) = self.find_slot(member, id).await {
            let address = locate_revocation_mark(self.lease.scratch_slot_bytes, slot);
            wait_for_reply(self.lease.links[member].write_word(address, 1)).await;
        }
    }

    /// Returns whether `id` opened in an earlier epoch. Every member has left that epoch, which has
    /// fenced the lease, since this lease is open on all of them.
    fn is_of_earlier_epoch(&self, id: LeaseId) -> bool {
        let table = self.get_table(self.get_own_home());
        table.get(&id).is_some_and(|info| info.epoch < self.lease.configuration.epoch)
    }

    /// Returns the epoch in which `id` opened, unless it has been released or is newer than the listings.
    pub(crate) fn get_epoch(&self, id: LeaseId) -> Option<Epoch> {
        (0..self.tables.len()).find_map(|member| Some(self.get_table(member).get(&id)?.epoch))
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

    /// Waits for a listing of `member` that starts after this call. Concurrent callers share one. The future
    /// may be dropped, and another caller then repeats its listing.
    pub(crate) async fn refresh_table(&self, member: usize) {
        let table = &self.tables[member];
        let target_count = table.started_count.get() + 1;
        while table.finished_count.get() < target_count {
            if table.started_count.get() > table.finished_count.get() {
                self.updated.wait().await;
                continue;
            }
            table.started_count.set(target_count);
            let _listing_guard = scopeguard::guard((), |()| {
                table.started_count.set(table.finished_count.get());
                self.updated.notify_all();
            });
            let Ok(listing) = self.lease.links[member].list_leases().await else {
                self.lease.links[member].close();
                return std::future::pending().await;
            };
            table.version.set(Some(listing.version));
            let get_age = |info: &LeaseInfo| {
                Some((info.id, Duration::from_millis(info.ended_for_ms?.into())))
            };
            self.replace_ended(table, listing.leases.iter().filter_map(get_age).collect());
            table.leases.replace(listing.leases.into_iter().map(|info| (info.id, info)).collect());
            table.finished_count.set(target_count);
        }
    }

    pub(crate) async fn refresh_all_tables(&self) {
        join_all((0..self.tables.len()).map(|member| self.refresh_table(member))).await;
    }

    pub(crate) async fn watch_tables(&self) {
        let home = self.get_own_home();
        // The other delays depend on the length of this table.
        self.refresh_table(home).await;
        join_all((0..self.tables.len()).map(|member| self.watch_table(member, member == home)))
            .await;
    }

    async fn watch_table(&self, member: usize, is_home: bool) {
        let (fabric, table) = (&self.lease.fabric, &self.tables[member]);
        loop {
            let version = table.version.get();
            if let Some(version) = version {
                self.lease.links[member].wait_for_lease_table_change(version).await;
            }
            if !is_home {
                let row_count = self.get_lease_count() * self.tables.len();
                sleep_randomly(fabric, (DELAY_PER_ROW * row_count as u32).min(MAX_DELAY)).await;
            }
            if table.version.get() == version {
                self.refresh_table(member).await;
                let lease_count = self.get_lease_count() as u32;
                fabric.sleep(WATCH_INTERVAL + WATCH_INTERVAL_PER_LEASE * lease_count).await;
            }
        }
    }
}
