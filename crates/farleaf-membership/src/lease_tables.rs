//! The lease tables of the members, as the membership work of one lease has last listed them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use farleaf_fabric::control::LeaseTable;
use farleaf_fabric::{LeaseId, Timestamp};

use super::contact::{count_live_leases, list_leases};
use super::error::JoinError;
use super::heartbeat::TICK;
use super::lease::Lease;

pub(super) struct LeaseTables {
    lease: Rc<Lease>,
    /// By member, with the time of the listing.
    tables: RefCell<BTreeMap<usize, (Timestamp, Rc<LeaseTable>)>>,
}

impl LeaseTables {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        Self { lease, tables: RefCell::default() }
    }

    /// Returns the lease table of `member`, as of the last reply or at most one tick ago.
    pub(super) async fn get_table(&self, member: usize) -> Result<Rc<LeaseTable>, JoinError> {
        let cached = self.tables.borrow().get(&member).cloned();
        match cached {
            Some((listed_at, table))
                if table.version == self.lease.links[member].get_lease_table_version()
                    || self.lease.fabric.get_time() - listed_at < TICK =>
            {
                Ok(table)
            }
            _ => self.refresh_table(member).await,
        }
    }

    /// Returns the number of live leases, this one included.
    pub(super) async fn count_live(&self) -> Result<usize, JoinError> {
        Ok(count_live_leases(&*self.get_table(self.get_home()).await?).max(1))
    }

    /// Returns whether `holder`, which was open on every member before this call, may be live.
    pub(super) async fn check_live(&self, holder: LeaseId) -> Result<bool, JoinError> {
        let find_state = |table: Rc<LeaseTable>| {
            table.leases.iter().find(|it| it.id == holder).map(|it| it.ended_for_ms.is_none())
        };
        match find_state(self.get_table(self.get_home()).await?) {
            Some(is_live) => Ok(is_live),
            // The cached table may be older than the holder.
            None => Ok(find_state(self.refresh_table(self.get_home()).await?) == Some(true)),
        }
    }

    /// Returns the member whose table this worker lists.
    fn get_home(&self) -> usize {
        (self.lease.id.0 % self.lease.links.len() as u64) as usize
    }

    async fn refresh_table(&self, member: usize) -> Result<Rc<LeaseTable>, JoinError> {
        let table = Rc::new(list_leases(&self.lease.links[member]).await?);
        self.tables.borrow_mut().insert(member, (self.lease.fabric.get_time(), table.clone()));
        Ok(table)
    }
}
