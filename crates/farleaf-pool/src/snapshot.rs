//! Snapshots: the primaries of all shards as they were at one moment, which their servers keep by copy-on-write.
//!
//! 1. Every member starts the snapshot, and suspends its writes.
//! 2. When all have answered, every member confirms that no write has reached it since, and resumes.
//! 3. Every member accepts a frame of the lease, and makes its log durable.
//!
//! So at the end of step 1 all members had the contents of the snapshot, and were the members of the latest epoch.
//! No clock is involved. Those contents are what a crash of all writers at that moment would have left.
//!
//! A snapshot does not depend on a lease afterwards. Any session can read it while its servers are members.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::OnceLock;
use std::task::Poll;
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call, Refusal, SnapshotPriority};
use farleaf_fabric::{Link, ReplyData, SeededBug, SnapshotId};
use farleaf_membership::Configuration;
use futures::future::join_all;

use crate::layout::{NODE_BYTES, NodeId};
use crate::session::{Session, wait_for_reply};

/// A member that is silent on all of its links is evicted within this time.
const MIN_CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a snapshot cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum SnapshotEnd {
    /// The copies of the data that has changed since its start have reached the limit of a server.
    #[error("it has exceeded the --snapshot-memory of a memory server")]
    OutOfMemory,
    /// A server has lost it, or has left the pool.
    #[error(
        "a memory server has restarted or left the pool, or has had no contact with its creator"
    )]
    Interrupted,
    /// A node that it links is not valid.
    #[error("it has an invalid node: run `farleaf check`")]
    InvalidNode,
}

/// Why an attempt to create a snapshot has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CreationFailure {
    /// A write has intervened, or a connection has failed. Another attempt may succeed.
    Transient,
    /// A server has its maximum number of snapshots.
    LimitReached,
    /// A server cannot map the memory for the copies.
    OutOfMemory,
}

/// The location of a snapshot. It is valid in every session and on every thread.
pub struct PoolSnapshot {
    id: SnapshotId,
    configuration: Configuration,
    /// Some group had one copy, so a node may have had an [unresolved commit](crate::commit_marks).
    was_degraded: bool,
    end: OnceLock<SnapshotEnd>,
}

impl PoolSnapshot {
    /// Returns the id, which is unique.
    pub fn get_id(&self) -> SnapshotId {
        self.id
    }

    /// Returns the first reason for which a read or a renewal has failed, which is `end` if there was none.
    fn record_end(&self, end: SnapshotEnd) -> SnapshotEnd {
        *self.end.get_or_init(|| end)
    }
}

/// A further connection to each member, without a lease. On the links of the session, a suspended write would
/// delay the confirmation that resumes it.
#[derive(Default)]
pub struct SnapshotLinks(RefCell<Vec<Rc<Link>>>);

/// Posts a call on each of `links` at once, and returns the worst failure.
async fn call_members(
    links: &[Rc<Link>],
    create_call: impl Fn(usize) -> Call,
) -> Result<(), CreationFailure> {
    let calls = links.iter().enumerate().map(|(member, link)| link.call(&create_call(member)));
    let failures = join_all(calls).await.into_iter().filter_map(|answer| match answer {
        Ok(Answer::Refused(Refusal::NoFreeSlot)) => Some(CreationFailure::LimitReached),
        Ok(Answer::Refused(Refusal::SnapshotOutOfMemory)) => Some(CreationFailure::OutOfMemory),
        Ok(Answer::Refused(_)) | Err(_) => Some(CreationFailure::Transient),
        Ok(_) => None,
    });
    failures.max().map_or(Ok(()), Err)
}

impl Session {
    /// Makes one attempt to create a snapshot, which the caller must renew. Each call at a time needs its own `links`.
    pub async fn create_snapshot(
        &self,
        links: &SnapshotLinks,
        priority: SnapshotPriority,
    ) -> Result<PoolSnapshot, CreationFailure> {
        let (snapshot, links) = (
            SnapshotId::new(self.fabric.generate_random(), priority),
            self.open_snapshot_links(links),
        );
        let was_degraded = !self.is_fully_writable();
        // No write waits for a handshake, or for a member that is silent already.
        self.call_snapshot_links(&links, |_| Call::ReleaseSnapshot { snapshot }).await?;
        let result = self.run_snapshot_steps(snapshot, &links).await;
        if result.is_err() {
            self.fabric.count_event("snapshot_attempt_failed");
            _ = self.call_snapshot_links(&links, |_| Call::ReleaseSnapshot { snapshot }).await;
        }
        let configuration = Configuration::clone(&self.lease.configuration);
        result.map(|()| PoolSnapshot {
            id: snapshot,
            configuration,
            was_degraded,
            end: OnceLock::new(),
        })
    }

    /// As [`call_members`], but it closes `links` if one stays silent. They carry no heartbeats, so nothing else would
    /// notice that a firewall has dropped one.
    async fn call_snapshot_links(
        &self,
        links: &[Rc<Link>],
        create_call: impl Fn(usize) -> Call,
    ) -> Result<(), CreationFailure> {
        let timeout = MIN_CALL_TIMEOUT + self.get_overdue_time();
        self.fabric
            .run_with_timeout(timeout, call_members(links, create_call))
            .await
            .unwrap_or_else(|| {
                links.iter().for_each(|link| link.close());
                Err(CreationFailure::Transient)
            })
    }

    fn open_snapshot_links(&self, links: &SnapshotLinks) -> Vec<Rc<Link>> {
        let mut links = links.0.borrow_mut();
        if links.is_empty() || links.iter().any(|link| link.get_error().is_some()) {
            *links =
                self.list_links().map(|link| self.fabric.connect(link.get_address())).collect();
        }
        links.clone()
    }

    async fn run_snapshot_steps(
        &self,
        snapshot: SnapshotId,
        links: &[Rc<Link>],
    ) -> Result<(), CreationFailure> {
        let Configuration { geometry, shards, .. } = &*self.lease.configuration;
        let create_start = |member| {
            let primaries =
                shards.iter().filter(|shard| usize::from(shard.primary.member) == member);
            let starts =
                primaries.map(|it| geometry.locate_image(it.primary.extent, NodeId(0)).offset);
            let length = u64::from(geometry.get_shard_nodes()) * NODE_BYTES as u64;
            let ranges = starts.map(|start| start..start + length).collect();
            Call::StartSnapshot { snapshot, ranges }
        };
        let create_confirmation = |_| Call::ConfirmSnapshot { snapshot };
        if self.fabric.has_bug(SeededBug("snapshot-members-in-turn")) {
            for (member, link) in links.chunks(1).enumerate() {
                call_members(link, |_| create_start(member)).await?;
                call_members(link, create_confirmation).await?;
            }
        } else {
            // The prompt members would otherwise suspend their writes until an avoided one has answered.
            let (avoided, prompt): (Vec<_>, Vec<_>) =
                (0..links.len()).partition(|&member| self.avoidance.is_member_avoided(member));
            for members in [avoided, prompt] {
                let stage = Vec::from_iter(members.iter().map(|&member| links[member].clone()));
                self.call_snapshot_links(&stage, |index| create_start(members[index])).await?;
            }
            self.call_snapshot_links(links, create_confirmation).await?;
        }
        // These links prove that the others have reached the same processes.
        let pings = join_all(self.list_links().map(|link| wait_for_reply(link.ping())));
        let renewals = call_members(&self.lease.links, |_| Call::RenewSnapshot { snapshot }).await;
        pings.await;
        renewals.map_err(|_| CreationFailure::Transient)
    }

    /// Returns the link to the server that was `member` at the start of `snapshot`.
    fn find_snapshot_link(
        &self,
        snapshot: &PoolSnapshot,
        member: usize,
    ) -> Result<&Link, SnapshotEnd> {
        let (old, current) = (&snapshot.configuration, &*self.lease.configuration);
        // A recovery may have discarded what the snapshot shows, and an accepted loss hides what it lacks.
        let has_same_history = (old.pool_id, old.salvage_epoch, old.loss_record)
            == (current.pool_id, current.salvage_epoch, current.loss_record);
        let index =
            current.members.iter().position(|it| it.incarnation == old.members[member].incarnation);
        match index.filter(|_| has_same_history && snapshot.end.get().is_none()) {
            Some(index) => Ok(self.get_member_link(index)),
            None => Err(snapshot.record_end(SnapshotEnd::Interrupted)),
        }
    }

    /// Keeps `snapshot` for another [`SNAPSHOT_TIMEOUT`](farleaf_fabric::control::SNAPSHOT_TIMEOUT), unless it has ended.
    pub async fn renew_snapshot(&self, snapshot: &PoolSnapshot) -> Result<(), SnapshotEnd> {
        let renew_on_member = async |member| {
            let link = self.find_snapshot_link(snapshot, member)?;
            match link.call(&Call::RenewSnapshot { snapshot: snapshot.id }).await {
                Ok(Answer::Done) => Ok(()),
                Ok(Answer::Refused(Refusal::SnapshotOutOfMemory)) => {
                    Err(snapshot.record_end(SnapshotEnd::OutOfMemory))
                }
                Ok(_) => Err(snapshot.record_end(SnapshotEnd::Interrupted)),
                Err(_) => std::future::pending().await,
            }
        };
        // A drained member has left without a shard.
        let Configuration { members, shards, .. } = &snapshot.configuration;
        let has_primary =
            |&member: &usize| shards.iter().any(|it| usize::from(it.primary.member) == member);
        join_all((0..members.len()).filter(has_primary).map(renew_on_member))
            .await
            .into_iter()
            .collect()
    }

    /// Returns why a node of `snapshot` is not valid.
    pub async fn explain_invalid_node(&self, snapshot: &PoolSnapshot) -> SnapshotEnd {
        let renewal = self.renew_snapshot(snapshot).await;
        snapshot.record_end(renewal.err().unwrap_or(SnapshotEnd::InvalidNode))
    }

    /// Frees the memory of `snapshot` on every member.
    pub async fn release_snapshot(&self, snapshot: &PoolSnapshot) {
        snapshot.record_end(SnapshotEnd::Interrupted);
        _ = call_members(&self.lease.links, |_| Call::ReleaseSnapshot { snapshot: snapshot.id })
            .await;
    }

    /// Returns the image of `node` in `snapshot`, which is zeros if its server no longer has it, or `None` if the
    /// node is [unresolved](Session::is_unresolved). The read waits for room in the window of its link.
    pub async fn read_snapshot(
        &self,
        snapshot: &PoolSnapshot,
        node: NodeId,
    ) -> Result<Option<ReplyData>, SnapshotEnd> {
        let Configuration { geometry, shards, .. } = &snapshot.configuration;
        let primary = shards.get(geometry.get_shard(node)).ok_or(SnapshotEnd::InvalidNode)?.primary;
        let link = self.find_snapshot_link(snapshot, primary.member.into())?;
        poll_fn(|context| match link.get_free_read_bytes() {
            0 => {
                self.fabric.wake_at_next_reply(context);
                Poll::Pending
            }
            _ => Poll::Ready(()),
        })
        .await;
        let offset = geometry.locate_image(primary.extent, node).offset;
        let image = link.read_snapshot(snapshot.id, offset, NODE_BYTES);
        // A commit that was unresolved at the start stays so until a current read may use its node.
        let needs_check =
            snapshot.was_degraded && !self.fabric.has_bug(SeededBug("snapshot-of-marked-node"));
        if needs_check
            && self.has_former_source(node)
            && self.read(node, 0, 8).wait().await.is_empty()
        {
            return Ok(None);
        }
        Ok(Some(wait_for_reply(image).await))
    }
}
