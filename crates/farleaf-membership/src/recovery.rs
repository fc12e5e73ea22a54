//! Exclusive access to a pool that has lost more members than an eviction can remove.
//!
//! One change removes all missing members, gives each lost shard an empty replica, and names its
//! proposer as the *owner*. No session starts until the owner has finished, so the owner writes nodes
//! without locks. Another recovery replaces the owner in a new epoch, which fences the first.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Fabric, LeaseId, Link, ReplyData, SeededBug};
use farleaf_layout::table::Table;
use farleaf_layout::{GROUP_NODES, NODE_BYTES, NodeId};
use futures::future::try_join_all;

use super::attempt::{Attempt, Mode};
use super::change::{Change, encode_member_mask};
use super::configuration::{Configuration, LossRecord, Replica};
use super::contact::{send_call, sleep_randomly};
use super::error::{ChangeError, JoinError};
use super::heartbeat::{SESSION_END_TIME, TICK};
use super::joiner::Joiner;
use super::lease::PartialLease;
use super::metadata::wait_for_verb;
use super::restoration::{FormerCopies, GroupSource, GroupSources};
use super::risk::RecoveryRisk;
use super::transfers::Transfers;
use super::unrevoked::UnrevokedLeases;

/// A step fails when it has not obtained a lease or a ballot for this long.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// A step starts again this many times after its lease has ended early.
const MAX_STEP_RESTARTS: u32 = 16;

/// Why a recovery did not finish. If it has begun, the pool stays stopped until another one finishes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum RecoveryError {
    #[error(transparent)]
    Invalid(#[from] ChangeError),
    #[error(transparent)]
    Refused(#[from] RecoveryRisk),
    #[error("another `farleaf recover` has taken over the pool")]
    Superseded,
    #[error("the pool has no free node for the rebuilt tree")]
    PoolFull,
    #[error("the pool is corrupt: the key ranges of linked nodes {first} and {second} overlap")]
    OverlappingNodes { first: u32, second: u32 },
    #[error(
        "the entries that the recovery cannot keep were not exported: {0}; none was removed, and the pool stays stopped until the recovery is repeated"
    )]
    Export(String),
    #[error("{0}; repeating the recovery is safe")]
    Unavailable(#[from] JoinError),
}

/// What a pool has lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Damage {
    /// The members that do not answer, or have restarted without their data.
    pub missing_servers: Vec<String>,
    /// The number of shards without a complete copy on the other members.
    pub lost_shard_count: u64,
    /// Why a recovery could do harm.
    pub risk: Option<RecoveryRisk>,
}

/// One run of `farleaf recover`.
pub struct Recovery {
    joiner: Joiner,
    owner: u64,
    addresses: Vec<String>,
    is_forced: bool,
    accepts_loss: bool,
    /// The configuration of the latest lease.
    configuration: RefCell<Option<Rc<Configuration>>>,
    /// The addresses of the servers that have stayed silent for [`STEP_TIMEOUT`]. No step waits for them again.
    absent_addresses: RefCell<BTreeSet<String>>,
    /// Whether the latest step has failed under an open lease, rather than for lack of one.
    is_interrupted: Cell<bool>,
    /// The leases of failed steps, whose writes may still be in transit.
    failed_leases: RefCell<Vec<LeaseId>>,
    has_verified_survivors: Cell<bool>,
}

/// A lease on the members that answer.
pub struct Survivors {
    lease: PartialLease,
    /// By member: why the lease is not open there.
    errors: Vec<Option<JoinError>>,
    /// By shard: its complete replica.
    sources: Vec<Option<Replica>>,
    former_copies: FormerCopies,
    /// In a preview, the groups of the other shards that have a copy.
    groups: GroupSources,
    /// Whether only a missing member could prove that the survivors have the latest data.
    is_unverified: bool,
}

impl Recovery {
    /// Creates a recovery of the pool that `addresses` lead to. It changes nothing while
    /// [`Recovery::find_refusal`] finds a risk.
    pub fn new(
        fabric: &Rc<Fabric>,
        addresses: &[String],
        is_forced: bool,
        accepts_loss: bool,
    ) -> Self {
        let (joiner, owner) =
            (Joiner::new(fabric.clone(), addresses.to_vec()), fabric.generate_random());
        let (addresses, configuration) = (addresses.to_vec(), RefCell::default());
        Self {
            joiner,
            owner,
            addresses,
            is_forced,
            accepts_loss,
            configuration,
            absent_addresses: RefCell::default(),
            is_interrupted: Cell::new(false),
            failed_leases: RefCell::default(),
            has_verified_survivors: Cell::new(true),
        }
    }

    /// Returns the risk that stops this recovery in the pool that `survivors` have.
    pub fn find_refusal(&self, survivors: &Survivors) -> Option<RecoveryRisk> {
        let Damage { risk, lost_shard_count, .. } = survivors.get_damage();
        let configuration = survivors.get_configuration();
        risk.filter(|risk| !self.accepts_risk(risk)).or_else(|| {
            RecoveryRisk::find_acceptance_risk(configuration, lost_shard_count)
                .filter(|_| self.accepts_lost_ranges())
        })
    }

    /// Returns whether this recovery makes the listed ranges usable. A forced one never does, since the operator
    /// may repeat it after an interruption, without having seen its list.
    pub fn accepts_lost_ranges(&self) -> bool {
        self.accepts_loss && !self.is_forced
    }

    /// Returns whether the operator has overridden `risk`.
    fn accepts_risk(&self, risk: &RecoveryRisk) -> bool {
        self.is_forced && (self.accepts_loss || !risk.may_serve_old_data())
    }

    /// Runs `work` under a new lease, while the pool may be in use. `work` must not write.
    pub async fn inspect_pool<T>(
        &self,
        work: impl AsyncFnOnce(&Survivors) -> Result<T, RecoveryError>,
    ) -> Result<T, RecoveryError> {
        self.is_interrupted.set(false);
        let result = self.open_lease().await?.run_and_release(work).await;
        self.is_interrupted.set(matches!(result, Err(RecoveryError::Unavailable(_))));
        result
    }

    /// Runs `step` again when one of its leases has ended early, as after a pause or in a new epoch. `step` must be
    /// safe to repeat after an interruption at any point.
    pub async fn repeat_step<T>(
        &self,
        step: impl AsyncFn() -> Result<T, RecoveryError>,
    ) -> Result<T, RecoveryError> {
        let mut restart_count = 0;
        loop {
            match step().await {
                Err(RecoveryError::Unavailable(error))
                    if self.is_interrupted.take()
                        && !error.is_permanent()
                        && restart_count < MAX_STEP_RESTARTS
                        && !self.joiner.fabric.has_bug(SeededBug("recover-without-restart")) =>
                {
                    tracing::info!(%error, "a step of the recovery starts again");
                    self.joiner.fabric.count_event("recovery_step_restarted");
                    restart_count += 1;
                }
                result => return result,
            }
        }
    }

    /// As [`Recovery::inspect_pool`], and `work` can also read the groups of lost shards that a recovery would keep.
    pub async fn preview_pool<T>(
        &self,
        work: impl AsyncFnOnce(&Survivors) -> Result<T, RecoveryError>,
    ) -> Result<T, RecoveryError> {
        let preview = async |survivors: &Survivors| {
            let Survivors { lease, sources, former_copies, .. } = survivors;
            let run = async |groups| work(&survivors.with_sources(sources.clone(), groups)).await;
            former_copies.run_with_groups(lease, sources, run).await?
        };
        self.inspect_pool(preview).await
    }

    /// Runs `work` under a new lease on all members, as the owner. [`Recovery::acquire_pool`] must
    /// have succeeded.
    pub async fn run_exclusively<T>(
        &self,
        work: impl AsyncFnOnce(&Survivors) -> Result<T, RecoveryError>,
    ) -> Result<T, RecoveryError> {
        let run_as_owner = async |survivors: &Survivors| {
            self.verify_ownership(survivors)?;
            let lease = survivors.lease.to_complete().expect("no member is missing");
            self.revoke_earlier_leases(&survivors.lease).await?;
            if let Some(address) = survivors.former_copies.unreachable_address.clone() {
                self.verify_acceptance(RecoveryRisk::UnreachableCopy { address })?;
            }
            survivors.former_copies.restore_groups(&lease).await?;
            Transfers::new(Rc::new(lease)).complete_all().await?;
            let shards = survivors.lease.configuration.shards.iter();
            let sources = shards.map(|it| Some(it.primary)).collect();
            work(&survivors.with_sources(sources, GroupSources::new())).await
        };
        self.inspect_pool(run_as_owner).await.inspect(|_| self.failed_leases.borrow_mut().clear())
    }

    /// Fences the writes of failed steps, which a paused member would execute among those of `lease`. That
    /// counts as failed until its step has succeeded.
    async fn revoke_earlier_leases(&self, lease: &PartialLease) -> Result<(), JoinError> {
        let mut calls = Vec::new();
        for &id in self.failed_leases.borrow().iter() {
            let call = Call::Revoke { lease: id };
            calls.extend(lease.list_links().map(|(_, link)| send_call(link, &call)));
        }
        try_join_all(calls).await?;
        self.failed_leases.replace(vec![lease.id]);
        Ok(())
    }

    /// Stops all sessions and removes the missing members. Restarted ones rejoin empty.
    ///
    /// The new epoch does not fence a session that reaches only missing members, and two of those that
    /// share a shard confirm its reads. If they may be running, this waits until such a session has ended.
    pub async fn acquire_pool(&self) -> Result<(), RecoveryError> {
        let (may_have_stale_session, may_have_old_data) = (Cell::new(false), Cell::new(false));
        let plan_change = async |survivors: &Survivors| {
            let (lease, risk) = (&survivors.lease, survivors.get_damage().risk);
            // Old data is a loss too, and only a salvage advances the epoch that protects the earlier dumps.
            // A second change in one recovery requires that salvage.
            if self.is_owner(&lease.configuration)
                && (lease.configuration.needs_salvage() || !may_have_old_data.get())
            {
                return Ok(None);
            }
            // The previous owner may have been interrupted during its wait.
            if risk.is_some() || lease.configuration.is_recovering() {
                may_have_stale_session.set(true);
            }
            self.find_refusal(survivors).map_or(Ok(()), Err)?;
            if risk.is_some_and(|risk| risk.may_serve_old_data()) {
                may_have_old_data.set(true);
            }
            // The configuration does not tell what a previous owner has trusted.
            if may_have_old_data.get()
                || survivors.is_unverified
                || lease.configuration.is_recovering()
            {
                self.has_verified_survivors.set(false);
            }
            let reinstatement = lease.prepare_reinstatement(&self.joiner).await?;
            if reinstatement.is_some() {
                return Ok(reinstatement);
            }
            let is_epoch_unused = lease.check_epoch_unused().await?
                && !lease.fabric.has_bug(SeededBug("salvage-counts-unused-epoch"));
            let create_change = |successors| Change::Recover {
                owner: self.owner,
                missing_mask: encode_member_mask(&lease.list_missing()),
                successors,
                has_all_shards: survivors.sources.iter().all(Option::is_some),
                is_epoch_unused,
            };
            let change = lease.choose_successors(&survivors.errors, &self.addresses, create_change);
            Ok(Some(change.await?))
        };
        self.propose_changes(plan_change).await?;
        let fabric = &self.joiner.fabric;
        if may_have_stale_session.get() && !fabric.has_bug(SeededBug("recover-without-wait")) {
            tracing::info!(
                "waiting {SESSION_END_TIME:?} for sessions on the missing servers to end"
            );
            fabric.sleep(SESSION_END_TIME).await;
        }
        Ok(())
    }

    /// Returns whether [`Recovery::acquire_pool`] has proved that the survivors have the latest data.
    pub fn has_verified_survivors(&self) -> bool {
        self.has_verified_survivors.get()
    }

    /// Replaces the loss record of the configuration. With `is_finished`, sessions start again.
    pub async fn commit_progress(
        &self,
        loss_record: Option<LossRecord>,
        is_finished: bool,
    ) -> Result<(), RecoveryError> {
        self.repeat_step(async || self.run_exclusively(async |_| Ok(())).await).await?;
        let epoch = self.get_configuration().epoch;
        let plan_change = async |survivors: &Survivors| {
            let configuration = &survivors.lease.configuration;
            if configuration.epoch == epoch {
                return Ok(Some(Change::ContinueRecovery { loss_record, is_finished }));
            }
            match configuration.recovery {
                None if is_finished && configuration.loss_record == loss_record => Ok(None),
                _ => self.verify_ownership(survivors).map(|()| None),
            }
        };
        self.propose_changes(plan_change).await
    }

    /// Returns the configuration of the latest lease. A step must have run.
    pub fn get_configuration(&self) -> Rc<Configuration> {
        self.configuration.borrow().clone().expect("a lease was open")
    }

    fn verify_acceptance(&self, risk: RecoveryRisk) -> Result<(), RecoveryRisk> {
        self.accepts_risk(&risk).then_some(()).ok_or(risk)
    }

    fn is_owner(&self, configuration: &Configuration) -> bool {
        configuration.recovery.is_some_and(|recovery| recovery.owner == self.owner)
    }

    fn verify_ownership(&self, survivors: &Survivors) -> Result<(), RecoveryError> {
        if !self.is_owner(&survivors.lease.configuration) {
            return Err(RecoveryError::Superseded);
        }
        survivors.errors.iter().flatten().next().map_or(Ok(()), |error| Err(error.clone().into()))
    }

    /// Runs ballots, each under a new lease, until `plan_change` returns `None`.
    async fn propose_changes(
        &self,
        plan_change: impl AsyncFn(&Survivors) -> Result<Option<Change>, RecoveryError>,
    ) -> Result<(), RecoveryError> {
        let fabric = &self.joiner.fabric;
        let run_ballot = async |survivors: &Survivors| {
            let Some(change) = plan_change(survivors).await? else { return Ok(()) };
            let lease = &survivors.lease;
            lease.configuration.apply(&change)?;
            if let Some(next) = lease.decide_next(Some(&change)).await? {
                if lease.list_missing().is_empty() && lease.configuration.recovery.is_none() {
                    // Sessions are running, and finish their writes first.
                    lease.report_drained();
                    lease.install_accepted_change(&self.joiner, Some(next)).await?;
                } else {
                    self.joiner.record_installation(next.clone());
                    lease.raise_epochs(&next).await?;
                }
            }
            Err(JoinError::Reconfiguring.into())
        };
        let run_ballots = async || {
            let deadline = fabric.get_time() + STEP_TIMEOUT;
            loop {
                match self.inspect_pool(&run_ballot).await {
                    Err(RecoveryError::Unavailable(JoinError::Reconfiguring))
                        if fabric.get_time() < deadline =>
                    {
                        sleep_randomly(fabric, 8 * fabric.get_round_trip()).await;
                    }
                    result => return result,
                }
            }
        };
        self.repeat_step(run_ballots).await
    }

    /// Waits once for each silent server, since it may only be paused, and so may this process.
    async fn open_lease(&self) -> Result<Survivors, JoinError> {
        let fabric = &self.joiner.fabric;
        let mut deadline = fabric.get_time() + STEP_TIMEOUT;
        let mut awaited_addresses = self.absent_addresses.borrow().clone();
        loop {
            // An attempt that a pause of this process has prolonged is not the last one.
            let mut is_last_attempt = fabric.get_time() >= deadline;
            let result = self.open_lease_once().await;
            if fabric.has_bug(SeededBug("recover-with-stale-clock")) {
                is_last_attempt = fabric.get_time() >= deadline;
            }
            match result {
                Ok(survivors) => {
                    let silent = survivors.list_silent_addresses();
                    if !silent.is_subset(&awaited_addresses) {
                        tracing::info!(
                            ?silent,
                            "waiting {STEP_TIMEOUT:?} for silent memory servers"
                        );
                        awaited_addresses.extend(silent.iter().cloned());
                        (deadline, is_last_attempt) = (fabric.get_time() + STEP_TIMEOUT, false);
                    }
                    if is_last_attempt
                        || fabric.has_bug(SeededBug("recover-ignores-new-silence"))
                        || silent.is_subset(&self.absent_addresses.borrow())
                    {
                        self.absent_addresses.borrow_mut().extend(silent);
                        return Ok(survivors);
                    }
                    survivors.lease.release().await;
                }
                Err(error)
                    if is_last_attempt
                        || !error.is_silence() && !self.joiner.is_retryable(&error) =>
                {
                    return Err(error);
                }
                Err(_) => {}
            }
            sleep_randomly(fabric, TICK).await;
        }
    }

    async fn open_lease_once(&self) -> Result<Survivors, JoinError> {
        let discovery = self.joiner.discover_pool().await?;
        let attempt = Attempt::new(&self.joiner, discovery, Mode::Participant);
        let (lease, errors) = attempt.open_reachable().await?;
        self.configuration.replace(Some(lease.configuration.clone()));
        let find_sources = async {
            if errors.contains(&Some(JoinError::Reconfiguring)) {
                return Err(JoinError::Reconfiguring);
            }
            if errors.iter().all(Option::is_some) {
                return Err(errors[0].clone().expect("every member has an error"));
            }
            let find_copies = async {
                // The pool seems intact, but the change may be that of an interrupted recovery, which stops it.
                if lease.list_missing().is_empty()
                    && !lease.configuration.is_recovering()
                    && lease.has_accepted_change().await?
                {
                    lease.report_drained();
                    lease.install_accepted_change(&self.joiner, None).await?;
                    return Err(JoinError::Reconfiguring);
                }
                let progress = lease.read_progress(&lease.configuration.transfers).await?;
                let sources =
                    lease.configuration.find_sources(&progress, |it| errors[it].is_some());
                // Only the new backup of a shard knows which groups have taken writes.
                let is_restorable = |&index: &usize| {
                    let shard = lease.configuration.shards[index];
                    sources[index].is_none()
                        && (!shard.has_backup()
                            || errors[shard.backup.get_member_index()].is_none())
                };
                let lost_shards = (0..sources.len()).filter(is_restorable).collect();
                Ok((
                    sources,
                    FormerCopies::connect(&self.joiner, &lease, &lost_shards).await?,
                    match errors.iter().flatten().find(|error| !error.is_old_image()) {
                        Some(error) => lease.check_unverified_images(error).await?,
                        None => false,
                    },
                ))
            };
            lease.run_with_heartbeats(find_copies).await?
        };
        match find_sources.await {
            Ok((sources, former_copies, is_unverified)) => {
                let groups = GroupSources::new();
                Ok(Survivors { lease, errors, sources, former_copies, groups, is_unverified })
            }
            Err(error) => {
                lease.release().await;
                Err(error)
            }
        }
    }
}

impl Survivors {
    /// Returns the configuration of the lease.
    pub fn get_configuration(&self) -> &Rc<Configuration> {
        &self.lease.configuration
    }

    /// Returns what the pool has lost.
    pub fn get_damage(&self) -> Damage {
        let configuration = &self.lease.configuration;
        let get_address = |member: usize| configuration.members[member].address.clone();
        let unreachable_former = self.former_copies.unreachable_address.clone();
        let risk = RecoveryRisk::find_worst(
            configuration,
            &self.errors,
            &self.sources,
            unreachable_former,
        );
        let unverified = RecoveryRisk::find_unverified(configuration, &self.errors);
        // A risk that `--force` overrides must not hide one that it does not.
        let risks = risk.into_iter().chain(unverified.filter(|_| self.is_unverified));
        let risk = risks.min_by_key(|risk| !risk.may_serve_old_data());
        Damage {
            missing_servers: self.lease.list_missing().into_iter().map(get_address).collect(),
            lost_shard_count: self.sources.iter().filter(|it| it.is_none()).count() as u64,
            risk: risk.filter(|_| !self.lease.fabric.has_bug(SeededBug("recover-despite-risk"))),
        }
    }

    /// Copies the time of the latest dump to the members that have just joined, so that it outlasts a further
    /// loss. Only the owner may call this.
    pub async fn replicate_dump_time(&self) -> Result<(), JoinError> {
        let lease = self.lease.to_complete().expect("the owner has every member");
        lease.raise_dump_time(lease.read_dump_time().await?).await
    }

    /// Returns the leases from which no worker has taken a lock.
    pub async fn list_unrevoked_leases(&self) -> Result<UnrevokedLeases, JoinError> {
        self.lease.list_unrevoked_leases().await
    }

    /// Returns `node_count` images of one group from `first` on, or `None` if the group is lost.
    pub async fn read_nodes(
        &self,
        first: NodeId,
        node_count: usize,
    ) -> Result<Option<ReplyData>, JoinError> {
        let geometry = self.lease.configuration.geometry;
        let (link, extent) =
            match (self.sources[geometry.get_shard(first)], self.groups.get(&first.get_table())) {
                (Some(source), _) => (self.get_link(source), source.extent),
                (None, Some(GroupSource { link, extent, .. })) => (&**link, *extent),
                (None, None) => return Ok(None),
            };
        let address = geometry.locate_image(extent, first);
        wait_for_verb(link, link.read(address, node_count * NODE_BYTES)).await.map(Some)
    }

    /// Returns the allocation table at `table`, or `None` if its group is lost.
    pub async fn read_table(&self, table: NodeId) -> Result<Option<Table>, JoinError> {
        match self.groups.get(&table).and_then(|group| group.table.clone()) {
            Some(entries) => Ok(Some(entries)),
            None => Ok(self.read_nodes(table, 1).await?.map(|image| Table::decode(&image))),
        }
    }

    /// Replaces the whole of `node` with `image` and zeros, on the backup first. Only the owner may
    /// call this.
    pub async fn write_node(&self, node: NodeId, image: &[u8]) -> Result<(), JoinError> {
        let configuration = &self.lease.configuration;
        let shard = configuration.shards[configuration.geometry.get_shard(node)];
        let mut bytes = image.to_vec();
        bytes.resize(NODE_BYTES, 0);
        for replica in [shard.backup, shard.primary] {
            let address = configuration.geometry.locate_image(replica.extent, node);
            let link = self.get_link(replica);
            wait_for_verb(link, link.write(address, &bytes)).await?;
        }
        Ok(())
    }

    /// Rolls back and unlocks the locked nodes in the group of `table`. A commit that only a backup
    /// has could otherwise link a node that the owner frees. Only the owner may call this.
    pub async fn roll_back_group(&self, table: NodeId) -> Result<(), JoinError> {
        let Configuration { geometry, shards, .. } = &*self.lease.configuration;
        let primary = shards[geometry.get_shard(table)].primary;
        let (link, length) = (self.get_link(primary), GROUP_NODES as usize * WORD_BYTES);
        let locate_lock = |node| geometry.locate_lock(primary.extent, node);
        let words = wait_for_verb(link, link.read(locate_lock(table), length)).await?;
        let roll_back = async |index: u32| {
            let node = NodeId(table.0 + index);
            let image = self.read_nodes(node, 1).await?.expect("the owner has every shard");
            self.write_node(node, &image).await?;
            wait_for_verb(link, link.write_word(locate_lock(node), 0)).await
        };
        let locked = (0..GROUP_NODES).filter(|&index| words.get_word(index as usize) != 0);
        try_join_all(locked.map(roll_back)).await.map(drop)
    }

    /// Returns the addresses of the silent members, and that of a needed former member which does not answer.
    fn list_silent_addresses(&self) -> BTreeSet<String> {
        let members = self.lease.configuration.members.iter().zip(&self.errors);
        let silent = members.filter(|(_, error)| error.as_ref().is_some_and(JoinError::is_silence));
        let addresses = silent.map(|(member, _)| member.address.clone());
        addresses.chain(self.former_copies.unreachable_address.clone()).collect()
    }

    fn with_sources(&self, sources: Vec<Option<Replica>>, groups: GroupSources) -> Self {
        let (lease, errors) = (self.lease.clone(), self.errors.clone());
        Self {
            lease,
            errors,
            sources,
            groups,
            is_unverified: false,
            former_copies: FormerCopies::default(),
        }
    }

    fn get_link(&self, replica: Replica) -> &Link {
        self.lease.get_link(replica.get_member_index()).expect("the member has survived")
    }

    async fn run_and_release<T>(
        self,
        work: impl AsyncFnOnce(&Self) -> Result<T, RecoveryError>,
    ) -> Result<T, RecoveryError> {
        let result = self.lease.run_with_heartbeats(work(&self)).await;
        self.lease.release().await;
        result.map_err(JoinError::from)?
    }
}
