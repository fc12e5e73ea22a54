//! Fills the groups of lost shards from the replicas on former members.
//!
//! A group takes no write until it is on the new backup. So a group that the new backup lacks is as the
//! former member has it, apart from the commits that were in flight when that member was removed. Nothing has
//! [depended](farleaf_layout::lock_word::is_commit_mark) on their outcome, so either version of such a node is current.
//!
//! If the new backup is lost too, nobody knows which groups have taken writes. Such an *outdated* group is still
//! restored, with all nodes [unproven](NodeState::UNPROVEN), so that its entries can be exported.

mod preview;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use farleaf_fabric::{Incarnation, Link, SeededBug};
use farleaf_layout::table::{NodeState, Table};
use farleaf_layout::{NODE_BYTES, NodeId};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

pub(super) use self::preview::{GroupSource, GroupSources};
use super::configuration::{Configuration, FormerMember, FormerReplica, Purpose, Transfer};
use super::contact::{Contact, generate_lease_id, limit_request};
use super::copy::{
    LOCK_WORDS_BYTES, get_group_marker, list_incomplete_groups, list_used_nodes, split_chunks,
};
use super::error::JoinError;
use super::joiner::Joiner;
use super::joiner::search::{Replies, try_probe_addresses};
use super::lease::{Lease, OpenLink, PartialLease};
use super::metadata::{read_word, wait_for_verb};

/// The number of groups, of 1 MiB each, that are copied at a time.
const GROUP_CONCURRENCY: usize = 8;

/// The former members that had a replica of a lost shard.
#[derive(Clone, Default)]
pub(super) struct FormerCopies {
    /// By former member: its connection, if it still has the contents with which it was removed.
    contacts: Vec<Option<Contact>>,
    /// The indexes of those that were removed before any session with them, and so hide no earlier replica.
    unused_members: BTreeSet<usize>,
    /// The lost shards whose uncopied groups they can have.
    shards: BTreeSet<usize>,
    /// The address of one that does not answer.
    pub(super) unreachable_address: Option<String>,
}

impl FormerCopies {
    /// Connects to each former member that had a replica of one of `lost_shards`. No group of those may
    /// have taken a write on a missing member of `lease`.
    pub(super) async fn connect(
        joiner: &Joiner,
        lease: &PartialLease,
        lost_shards: &BTreeSet<usize>,
    ) -> Result<Self, JoinError> {
        let former_members = &lease.configuration.former_members;
        let (contacts, replies) = find_former_members(joiner, lease, lost_shards).await?;
        let mut copies = Self {
            contacts: vec![None; former_members.len()],
            shards: lost_shards.clone(),
            ..Self::default()
        };
        // The shards for which an earlier former member can still have a current group.
        let mut open_shards = lost_shards.clone();
        for (index, former) in former_members.iter().enumerate().rev() {
            let FormerMember { member, is_abandoned, replicas, .. } = former;
            if lease.check_unused_member(member).await? {
                copies.unused_members.insert(index);
                continue;
            }
            let is_needed = |it: &FormerReplica| open_shards.contains(&it.shard);
            copies.contacts[index] =
                contacts.get(&member.incarnation).filter(|_| !is_abandoned).cloned();
            if !is_abandoned && replicas.iter().any(is_needed) {
                let absence = replies.describe_absence(
                    &lease.configuration,
                    member.incarnation,
                    &member.address,
                );
                if copies.contacts[index].is_none()
                    && !matches!(absence, JoinError::Restarted { .. })
                {
                    copies.unreachable_address = Some(member.address.clone());
                }
            }
            for replica in replicas {
                // As in `list_sources` and `find_source`.
                let is_usable = copies.contacts[index].is_some();
                if is_usable == replica.transfer_epoch.is_none() {
                    open_shards.remove(&replica.shard);
                }
            }
        }
        Ok(copies)
    }

    /// Returns the first index with the same server as `index`. A readmitted member can be removed again.
    fn find_first_contact(&self, index: usize) -> usize {
        let get_incarnation =
            |index: usize| self.contacts[index].as_ref().map(|it| it.info.incarnation);
        (0..index).find(|&it| get_incarnation(it) == get_incarnation(index)).unwrap_or(index)
    }

    /// Completes each group of a [`Purpose::Reset`] transfer that has a copy. Only the owner of
    /// a recovery may call this, so it takes no copy lock.
    pub(super) async fn restore_groups(&self, lease: &Lease) -> Result<(), JoinError> {
        if self.contacts.iter().all(Option::is_none) {
            return Ok(());
        }
        let restore = async |sources: &Sources| restore_shards(lease, sources).await;
        self.run_with_sources(&lease.to_partial(), restore).await?
    }

    /// Runs `work` under a lease on the usable former members.
    async fn run_with_sources<T>(
        &self,
        lease: &PartialLease,
        work: impl AsyncFnOnce(&Sources) -> T,
    ) -> Result<T, JoinError> {
        let (fabric, id) = (&lease.fabric, generate_lease_id(&lease.fabric));
        let open_link = async |(index, contact): (usize, &Option<Contact>)| {
            let Some(contact) =
                contact.as_ref().filter(|_| self.find_first_contact(index) == index)
            else {
                return Ok(None);
            };
            let slot =
                limit_request(fabric, &contact.get_address(), contact.open_lease(id)).await?;
            Ok::<_, JoinError>(Some(OpenLink { link: contact.link.clone(), slot }))
        };
        // The links of this lease are indexed like the former members.
        let links = try_join_all(self.contacts.iter().enumerate().map(open_link)).await?;
        let members =
            (0..links.len()).map(|it| links[self.find_first_contact(it)].clone()).collect();
        let former_lease = PartialLease { id, members, ..lease.clone() };
        let get_link = |index| former_lease.get_link(index);
        let sources =
            list_sources(&lease.configuration.former_members, &self.unused_members, get_link);
        let result = former_lease.run_with_heartbeats(work(&sources)).await;
        former_lease.release().await;
        Ok(result?)
    }
}

/// Probes the known addresses until it has found each former member with a replica of one of `lost_shards`.
/// Returns a connection to each that has the contents with which it was removed, or was readmitted with them.
async fn find_former_members(
    joiner: &Joiner,
    lease: &PartialLease,
    lost_shards: &BTreeSet<usize>,
) -> Result<(BTreeMap<Incarnation, Contact>, Replies), JoinError> {
    let Configuration { members, former_members, .. } = &*lease.configuration;
    let is_lost = |replica: &FormerReplica| lost_shards.contains(&replica.shard);
    let mut pending: BTreeSet<_> = (former_members.iter())
        .filter(|former| !former.is_abandoned && former.replicas.iter().any(is_lost))
        .map(|former| former.member.incarnation)
        .collect();
    let (mut contacts, mut replies) = (BTreeMap::new(), Replies::default());
    let mut addresses = lease.list_other_addresses(joiner);
    for (member, link) in lease.list_links() {
        replies.record_reply(link.get_address(), Some(members[member].incarnation));
        if pending.contains(&members[member].incarnation) {
            addresses.insert(link.get_address().to_owned());
        }
    }
    let mut probes = try_probe_addresses(&lease.fabric, addresses);
    while !pending.is_empty()
        && let Some((address, contact)) = probes.next().await
    {
        let contact = contact?;
        replies.record_reply(&address, contact.as_ref().map(|it| it.info.incarnation));
        if let Some(contact) = contact
            && let incarnation = contact.info.incarnation
            && pending.contains(&incarnation)
            && let Some(index) = lease.configuration.find_former_member(incarnation)
            && (contact.info.epoch < former_members[index].epoch
                || lease.configuration.find_member(incarnation).is_some())
            && contact.starts.check_recorded(lease, former_members[index].member.start_slot).await?
        {
            pending.remove(&incarnation);
            contacts.insert(incarnation, contact);
        }
    }
    Ok((contacts, replies))
}

/// A replica on a former member.
#[derive(Clone, Copy)]
struct Source<'a> {
    replica: FormerReplica,
    /// It is `None` if the replica is unusable.
    link: Option<&'a Rc<Link>>,
    /// Whether a later replica that is unusable may have taken writes.
    is_outdated: bool,
}

/// By shard: its former replicas, from the latest.
type Sources<'a> = BTreeMap<usize, Vec<Source<'a>>>;

fn list_sources<'a>(
    former_members: &[FormerMember],
    unused_members: &BTreeSet<usize>,
    get_link: impl Fn(usize) -> Option<&'a Rc<Link>>,
) -> Sources<'a> {
    let mut by_shard = Sources::new();
    for (index, former) in former_members.iter().enumerate().rev() {
        for &replica in former.replicas.iter().filter(|_| !unused_members.contains(&index)) {
            let later = by_shard.entry(replica.shard).or_default();
            // Only the target of a transfer knows which groups have taken writes.
            let is_outdated =
                later.iter().any(|it| it.link.is_none() && it.replica.transfer_epoch.is_some());
            later.push(Source { replica, link: get_link(index), is_outdated });
        }
    }
    by_shard
}

async fn restore_shards(lease: &Lease, sources: &Sources<'_>) -> Result<(), JoinError> {
    let partial_lease = lease.to_partial();
    // The reset of a dirty extent erases what an interrupted restoration has left.
    let is_restorable = |it: &&Transfer| it.purpose == Purpose::Reset && it.is_dirty;
    for transfer in lease.configuration.transfers.iter().filter(is_restorable) {
        let Some(candidates) = sources.get(&transfer.shard) else { continue };
        let restore = async |table| match find_source(&partial_lease, candidates, table).await? {
            Some(source) => restore_group(lease, transfer, source, table).await,
            None => Ok(()),
        };
        let tables = stream::iter(list_incomplete_groups(lease, transfer).await?).map(Ok);
        tables.try_for_each_concurrent(GROUP_CONCURRENCY, restore).await?;
    }
    Ok(())
}

/// Returns the first of `candidates`, which are ordered from the latest, that has the group of `table`.
async fn find_source<'a>(
    lease: &PartialLease,
    candidates: &[Source<'a>],
    table: NodeId,
) -> Result<Option<Source<'a>>, JoinError> {
    for &source @ Source { replica, link, .. } in candidates {
        let (link, epoch) = match (link, replica.transfer_epoch) {
            (Some(link), Some(epoch)) => (link, epoch),
            (Some(_), None) => return Ok(Some(source)),
            (None, _) => continue,
        };
        let geometry = lease.configuration.geometry;
        let (copy_word, saved_word) = futures::try_join!(
            read_word(link, geometry.locate_copy_word(replica.extent, table)),
            read_word(link, geometry.locate_clean_word(replica.extent, table))
        )?;
        let marker = get_group_marker(&replica.describe_transfer(epoch));
        if copy_word == marker
            || saved_word == marker && !lease.fabric.has_bug(SeededBug("ignore-saved-marker"))
        {
            return Ok(Some(source));
        }
    }
    Ok(None)
}

impl Source<'_> {
    /// Returns the table of a group, and the free nodes whose images must be erased. A node that may differ from
    /// its last version is unproven.
    async fn read_table(
        self,
        lease: &PartialLease,
        table: NodeId,
    ) -> Result<(Table, Vec<NodeId>), JoinError> {
        let PartialLease { configuration, fabric, .. } = lease;
        let geometry = configuration.geometry;
        let (extent, link) = (self.replica.extent, self.link.expect("the source is usable"));
        let read = |address, length| wait_for_verb(link, link.read(address, length));
        // Either version of a locked table is true, since it records only steps that have happened.
        let mut entries =
            Table::decode(&read(geometry.locate_image(extent, table), NODE_BYTES).await?);
        let mut free_nodes = Vec::new();
        let locks = read(geometry.locate_lock(extent, table), LOCK_WORDS_BYTES).await?;
        let may_differ =
            |node: &NodeId| self.is_outdated || locks.get_word((node.0 - table.0) as usize) != 0;
        for node in Table::list_nodes(table).filter(may_differ) {
            let mut entry = entries.get_entry(node);
            if entry.state == NodeState::Free {
                free_nodes.push(node);
                if self.is_outdated {
                    entry.generation = entry.get_distant_generation();
                }
            } else if (self.is_outdated || self.replica.has_diverged())
                && !fabric.has_bug(SeededBug("trust-outdated-replica"))
            {
                entry.state = NodeState::UNPROVEN;
            }
            entries.set_entry(node, entry);
        }
        Ok((entries, free_nodes))
    }
}

/// Copies the group of `table` from `source` to the target of `transfer`, and then sets its marker.
async fn restore_group(
    lease: &Lease,
    transfer: &Transfer,
    source: Source<'_>,
    table: NodeId,
) -> Result<(), JoinError> {
    let (geometry, extent) = (lease.configuration.geometry, transfer.target.extent);
    let (entries, free_nodes) = source.read_table(&lease.to_partial(), table).await?;
    let source_link = source.link.expect("the source is usable");
    let read = |address, length| wait_for_verb(source_link, source_link.read(address, length));
    let link = &lease.links[transfer.target.get_member_index()];
    let nodes = list_used_nodes(table, &entries);
    let copy_chunk = async |chunk: &[NodeId]| {
        let images =
            read(geometry.locate_image(source.replica.extent, chunk[0]), chunk.len() * NODE_BYTES);
        link.write(geometry.locate_image(extent, chunk[0]), &images.await?);
        Ok::<_, JoinError>(())
    };
    try_join_all(split_chunks(&nodes).map(copy_chunk)).await?;
    for node in free_nodes {
        link.write(geometry.locate_image(extent, node), &[0; NODE_BYTES]);
    }
    link.write(geometry.locate_image(extent, table), entries.as_bytes());
    link.write(geometry.locate_lock(extent, table), &[0; LOCK_WORDS_BYTES]);
    let marker = get_group_marker(transfer);
    wait_for_verb(link, link.write_word(geometry.locate_copy_word(extent, table), marker)).await?;
    lease.fabric.count_event("group_restored");
    Ok(())
}
