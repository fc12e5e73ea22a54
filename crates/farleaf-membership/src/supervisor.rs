//! The membership work of one session.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;

use farleaf_fabric::LeaseId;
use farleaf_layout::NodeId;
use futures::FutureExt;
use futures::future::select;

use super::avoidance::Avoidance;
use super::commit_log::CommitLog;
use super::copy::Mirror;
use super::error::{JoinError, SessionEnd};
use super::heartbeat::MIN_SILENCE;
use super::joiner::Joiner;
use super::lease::Lease;
use super::suspension::Suspension;
use super::upkeep::Upkeep;

/// Keeps a lease alive, and does its share of re-replication and reconfiguration.
pub struct Supervisor {
    joiner: Rc<Joiner>,
    upkeep: Upkeep,
    suspension: Suspension,
    commit_log: Rc<CommitLog>,
    /// The previous lease of this worker, and the nodes of its unacknowledged commits.
    interrupted_nodes: Option<(LeaseId, BTreeSet<NodeId>)>,
}

impl Supervisor {
    /// Creates the supervisor of `lease`, which `joiner` has returned.
    pub fn new(joiner: Rc<Joiner>, lease: Rc<Lease>) -> Rc<Self> {
        let commit_log = Rc::new(CommitLog::new(lease.clone()));
        let previous_log = joiner.commit_log.replace(Some(commit_log.clone()));
        let interrupted_nodes = previous_log.as_deref().map(CommitLog::list_interrupted_nodes);
        previous_log.inspect(|log| log.remove_marks_under(&lease));
        let (upkeep, suspension) = (Upkeep::new(lease), Suspension::default());
        Rc::new(Self { joiner, upkeep, suspension, commit_log, interrupted_nodes })
    }

    /// Sends heartbeats, copies shards, admits returning servers and moves replicas,
    /// until the session must end. It closes no link.
    pub async fn run(self: Rc<Self>) -> SessionEnd {
        self.run_upkeep(None).await
    }

    /// As [`Supervisor::run`], but the silence of all members only suspends the session. While
    /// [`Supervisor::is_suspended`] holds, the caller must poll nothing of it but [`Supervisor::resume_session`].
    pub async fn run_with_suspensions(self: Rc<Self>) -> SessionEnd {
        self.run_upkeep(Some(&self.suspension)).await
    }

    async fn run_upkeep(&self, suspension: Option<&Suspension>) -> SessionEnd {
        let log_upkeep = self.commit_log.remove_marks_periodically().map(|never| match never {});
        let upkeep = self.upkeep.run(&self.joiner, suspension);
        select(pin!(upkeep), pin!(log_upkeep)).await.factor_first().0
    }

    /// Returns whether the session awaits [`Supervisor::resume_session`].
    #[inline]
    pub fn is_suspended(&self) -> bool {
        self.suspension.is_active()
    }

    /// Ends the suspension once every member has confirmed the lease. It fails if the session must end instead.
    pub async fn resume_session(self: Rc<Self>) -> Result<(), SessionEnd> {
        let result = self.suspension.resume_session(&self.upkeep.lease, &self.joiner).await;
        result.inspect_err(|end| self.upkeep.record_silence(&self.joiner, end))
    }

    /// Copies the groups that local tasks wait for, in place of [`Supervisor::run`]. It returns if a link fails.
    pub async fn run_urgent_copies(&self) {
        _ = self.upkeep.transfers.run_urgent_copies().await;
    }

    /// Returns the unacknowledged commits of this session.
    #[inline]
    pub fn get_commit_log(&self) -> &CommitLog {
        &self.commit_log
    }

    /// Returns whether `id` is the lease of the previous session of this worker.
    pub fn is_previous_lease(&self, id: LeaseId) -> bool {
        self.interrupted_nodes.as_ref().is_some_and(|(lease, _)| *lease == id)
    }

    /// Returns whether the ended lease `id` may have a commit to `node` that its primary has not acknowledged.
    pub fn may_have_interrupted_commit(&self, node: NodeId, id: LeaseId) -> bool {
        let interrupted_nodes = self.interrupted_nodes.as_ref();
        interrupted_nodes.is_none_or(|(lease, nodes)| *lease != id || nodes.contains(&node))
    }

    /// Returns the slow members that this worker avoids.
    pub fn get_avoidance(&self) -> Rc<Avoidance> {
        self.upkeep.avoidance.clone()
    }

    /// Returns whether the allocation group of `node` is known to be on two replicas.
    #[inline]
    pub fn is_writable(&self, node: NodeId) -> bool {
        self.upkeep.transfers.is_writable(node)
    }

    /// Queues the copy of the group of `node` ahead of those that only writers wait for.
    pub fn prioritize_copy(&self, node: NodeId) {
        self.upkeep.transfers.prioritize_copy(node);
    }

    /// Reads whether the group of `node`, whose shard is being re-replicated, is on its backup. It queues no copy.
    pub async fn check_copied(&self, node: NodeId) -> Result<bool, JoinError> {
        self.upkeep.transfers.check_copied(node).await
    }

    /// Returns whether a recovery could take the group of `node` from a former member.
    pub fn has_former_source(&self, node: NodeId) -> bool {
        self.upkeep.transfers.has_former_source(node)
    }

    /// Returns whether [`Supervisor::is_writable`] holds for every node.
    #[inline]
    pub fn is_fully_writable(&self) -> bool {
        self.upkeep.transfers.is_fully_writable()
    }

    /// Returns whether some transfer of the configuration is not known to be complete.
    #[inline]
    pub fn is_copying_shards(&self) -> bool {
        !self.upkeep.transfers.are_complete()
    }

    /// Has [`Supervisor::run`] copy the group of `node` at once, and waits until it is writable. A
    /// shard without a backup becomes writable only in a later session.
    pub async fn wait_until_writable(self: Rc<Self>, node: NodeId) {
        self.upkeep.transfers.wait_until_writable(node).await;
    }

    /// Returns the mirror of each shard, or nothing if no shard has one.
    pub fn list_mirrors(&self) -> Vec<Option<Mirror>> {
        self.upkeep.transfers.list_mirrors()
    }

    /// Returns whether the group of `table`, whose shard has a mirror, is known to be complete there.
    pub fn is_mirrored(&self, table: NodeId) -> bool {
        self.upkeep.transfers.is_mirrored(table)
    }

    /// Waits until [`Supervisor::is_mirrored`] holds for `table`, whose copy has been announced. It may run that
    /// copy, so it must not be cancelled while the session lives.
    pub async fn complete_mirrored_group(&self, table: NodeId) -> Result<(), JoinError> {
        let Upkeep { transfers, drain, lease, .. } = &self.upkeep;
        // The lease of a crashed copier would outlast the drain. The change ends that of a live one anyway.
        let revoke_copier = async {
            drain.wait_for_request().await;
            lease.fabric.sleep(MIN_SILENCE).await;
            transfers.revoke_copying_command(table).await?;
            std::future::pending().await
        };
        let completion = pin!(transfers.complete_mirrored_group(table));
        select(completion, pin!(revoke_copier)).await.factor_first().0
    }

    /// Returns whether the replicas of `node` change in the next epoch. It must not be locked until then.
    pub fn is_moving(&self, node: NodeId) -> bool {
        self.upkeep.transfers.is_moving(node)
    }

    /// Rolls back and unlocks `node`, which has `lock_word` and is moving.
    pub async fn free_moving_lock(&self, node: NodeId, lock_word: u64) -> Result<(), JoinError> {
        self.upkeep.transfers.free_moving_lock(node, lock_word).await
    }

    /// Returns whether a write may start. Otherwise the session is about to end, and the outcome of
    /// the write would probably be unknown.
    #[inline]
    pub fn accepts_writes(&self) -> bool {
        self.upkeep.is_steady() && !self.joiner.has_suspect()
    }

    /// Returns whether a readmission or a round of moves may follow this epoch. The caller should then
    /// use [`Supervisor::report_backlog`].
    pub fn expects_planned_change(&self) -> bool {
        self.upkeep.expects_planned_change()
    }

    /// Asks the other workers to defer such a change for some seconds, or withdraws that request.
    pub fn report_backlog(&self, has_backlog: bool) {
        self.upkeep.report_backlog(has_backlog);
    }

    /// Lets a planned change or the stop of a member end the lease. The caller has no write in flight, and starts none.
    pub fn report_drained(&self) {
        self.upkeep.drain.report_drained();
    }

    /// Waits until a next configuration is accepted, or a member announces its stop. The caller then has
    /// about 1 s to finish its writes and call [`Supervisor::report_drained`].
    pub async fn wait_for_planned_change(&self) {
        self.upkeep.drain.wait_for_request().await;
    }
}
