//! A lease on all members, or on some of them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Fabric, LeaseId, Link};
use farleaf_layout::lock_word::get_lock_holder;
use futures::StreamExt;
use futures::future::{Either, join_all, select, try_join_all};
use futures::stream::FuturesUnordered;

use super::configuration::{Configuration, Purpose, Shard};
use super::contact::{list_leases, release_lease};
use super::error::{JoinError, SessionEnd};
use super::heartbeat::{get_silence_timeout, monitor_link};
use super::metadata::wait_for_verb;

/// One lease, open on every member in one epoch.
pub struct Lease {
    /// The id, which is the same on every member.
    pub id: LeaseId,
    /// The fabric of the links.
    pub fabric: Rc<Fabric>,
    /// The configuration of the lease's epoch.
    pub configuration: Rc<Configuration>,
    /// The connection to each member.
    pub links: Vec<Rc<Link>>,
    /// The scratch slot on each member.
    pub slots: Vec<u32>,
    /// Number of scratch slots of every member.
    pub scratch_slot_count: u32,
    /// Size of a scratch slot.
    pub scratch_slot_bytes: u32,
    /// Whether the next configuration was already accepted when the lease opened.
    pub(super) is_changing: bool,
}

impl Lease {
    /// Runs `work` while renewing the lease, for a user that has no
    /// [`Supervisor`](super::Supervisor). It stops when a link fails or a member is silent.
    pub async fn run_with_heartbeats<F: Future>(&self, work: F) -> Result<F::Output, SessionEnd> {
        self.to_partial().run_with_heartbeats(work).await
    }

    /// Ends the lease and frees its scratch slots without recovery, so it must never have taken a
    /// node lock.
    pub async fn release(&self) {
        self.to_partial().release().await;
    }

    /// Returns, for each shard, whether it has a complete backup.
    pub async fn find_complete_backups(&self) -> Result<Vec<bool>, JoinError> {
        let Configuration { shards, transfers, .. } = &*self.configuration;
        let mut is_complete: Vec<_> = shards.iter().map(Shard::has_backup).collect();
        let progress = self.to_partial().read_progress(transfers).await?;
        for (transfer, progress) in transfers.iter().zip(progress) {
            if transfer.purpose == Purpose::Replicate {
                is_complete[transfer.shard] = progress.is_complete;
            }
        }
        Ok(is_complete)
    }

    /// Returns the leases that are live on the first member.
    pub async fn list_live_leases(&self) -> Result<BTreeSet<LeaseId>, JoinError> {
        let leases = list_leases(&self.links[0]).await?.leases.into_iter();
        Ok(leases.filter(|lease| lease.ended_for_ms.is_none()).map(|lease| lease.id).collect())
    }

    /// Reads the lock word of every node, and returns the leases that hold a lock.
    pub async fn list_lock_holders(&self) -> Result<BTreeSet<LeaseId>, JoinError> {
        let Configuration { geometry, shards, .. } = &*self.configuration;
        let length = geometry.get_shard_nodes() as usize * WORD_BYTES;
        let reads = shards.iter().enumerate().map(|(index, Shard { primary, .. })| {
            let link = &self.links[primary.get_member_index()];
            let address = geometry.locate_lock(primary.extent, geometry.get_first_node(index));
            wait_for_verb(link, link.read(address, length))
        });
        let replies = try_join_all(reads).await?;
        let words = replies.iter().flat_map(|reply| reply.as_chunks().0);
        Ok(words.filter_map(|word| get_lock_holder(u64::from_le_bytes(*word))).collect())
    }

    /// Returns the member whose link has `address`, which may differ from that in the configuration.
    pub(super) fn find_link(&self, address: &str) -> Option<usize> {
        self.links.iter().position(|link| link.get_address() == address)
    }

    pub(super) fn to_partial(&self) -> PartialLease {
        let open_link = |(link, &slot): (&Rc<Link>, _)| Some(OpenLink { link: link.clone(), slot });
        PartialLease {
            id: self.id,
            fabric: self.fabric.clone(),
            configuration: self.configuration.clone(),
            members: self.links.iter().zip(&self.slots).map(open_link).collect(),
        }
    }
}

/// A connection on which a lease is open.
#[derive(Clone)]
pub(super) struct OpenLink {
    pub(super) link: Rc<Link>,
    pub(super) slot: u32,
}

/// A lease that may be missing on some members. It gives access to metadata only.
#[derive(Clone)]
pub(super) struct PartialLease {
    pub(super) id: LeaseId,
    pub(super) fabric: Rc<Fabric>,
    pub(super) configuration: Rc<Configuration>,
    /// Indexed like the members of the configuration.
    pub(super) members: Vec<Option<OpenLink>>,
}

impl PartialLease {
    pub(super) fn get_link(&self, member: usize) -> Option<&Rc<Link>> {
        self.members[member].as_ref().map(|open| &open.link)
    }

    /// Returns the index and the link of each member on which the lease is open.
    pub(super) fn list_links(&self) -> impl Iterator<Item = (usize, &Rc<Link>)> {
        (0..self.members.len()).filter_map(|member| Some((member, self.get_link(member)?)))
    }

    pub(super) fn list_missing(&self) -> Vec<usize> {
        (0..self.members.len()).filter(|&member| self.members[member].is_none()).collect()
    }

    /// Returns this lease as if `members` were missing.
    pub(super) fn exclude_members(&self, members: &[usize]) -> Self {
        let mut lease = self.clone();
        members.iter().for_each(|&member| lease.members[member] = None);
        lease
    }

    /// Returns the complete lease, if no member is missing.
    pub(super) fn to_complete(&self) -> Option<Lease> {
        let split = |open: &Option<OpenLink>| open.clone().map(|open| (open.link, open.slot));
        let (links, slots) = self.members.iter().map(split).collect::<Option<_>>()?;
        Some(Lease {
            id: self.id,
            fabric: self.fabric.clone(),
            configuration: self.configuration.clone(),
            links,
            slots,
            scratch_slot_count: self.configuration.scratch_slot_count,
            scratch_slot_bytes: self.configuration.scratch_slot_bytes,
            is_changing: false,
        })
    }

    /// Sends heartbeats until a link fails or is silent for the result of `get_timeout`.
    pub(super) async fn monitor_links(&self, get_timeout: impl Fn() -> Duration) -> SessionEnd {
        let monitors = self
            .list_links()
            .map(|(_, link)| monitor_link(&self.fabric, self.id, link, &get_timeout));
        match monitors.collect::<FuturesUnordered<_>>().next().await {
            Some(end) => end,
            None => std::future::pending().await,
        }
    }

    pub(super) async fn run_with_heartbeats<F: Future>(
        &self,
        work: F,
    ) -> Result<F::Output, SessionEnd> {
        let monitors = self.monitor_links(|| get_silence_timeout(&self.fabric));
        match select(pin!(monitors), pin!(work)).await {
            Either::Left((end, _)) => Err(end),
            Either::Right((output, _)) => Ok(output),
        }
    }

    pub(super) async fn release(&self) {
        let releases = join_all(self.list_links().map(|(_, link)| release_lease(link, self.id)));
        self.fabric.run_with_timeout(get_silence_timeout(&self.fabric), releases).await;
        self.list_links().for_each(|(_, link)| link.close());
    }
}
