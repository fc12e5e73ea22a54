//! Single-decree Paxos among the members of one epoch, and the installation of its result.
//!
//! The caller's lease is open on all members apart from those that it evicts. So every
//! member that stays has reached an epoch before a later one is proposed.
//!
//! If the open members are no majority, all of them form the quorum. The caller must then know that
//! the others choose nothing: they have restarted, or the operator has given them up.

use std::rc::Rc;

use farleaf_fabric::{Link, SeededBug};
use futures::future::{try_join, try_join_all};

use super::acceptor::{AcceptorState, MAX_BALLOT, SESSION_BALLOT, find_latest_accepted};
use super::change::Change;
use super::configuration::Configuration;
use super::contact::raise_epoch;
use super::error::{ChangeError, JoinError};
use super::joiner::Joiner;
use super::lease::PartialLease;
use super::metadata::{
    ACCEPTOR_WORD, PROPOSAL_SLOT_COUNT, Proposal, Record, RecordSlot, read_word, wait_for_verb,
};

type Promise<'a> = (&'a Rc<Link>, AcceptorState);

impl PartialLease {
    async fn read_acceptor_words(&self) -> Result<Vec<u64>, JoinError> {
        try_join_all(self.list_links().map(|(_, link)| read_word(link, ACCEPTOR_WORD))).await
    }

    /// Returns the state of each open member.
    pub(super) async fn read_acceptor_states(&self) -> Result<Vec<AcceptorState>, JoinError> {
        let decode = |word| AcceptorState::decode(word, self.configuration.epoch);
        Ok(self.read_acceptor_words().await?.into_iter().map(decode).collect())
    }

    /// Returns the changes that the open members have accepted. Any of them may be installed later.
    pub(super) async fn read_accepted_changes(&self) -> Result<Vec<Change>, JoinError> {
        let states = self.list_links().zip(self.read_acceptor_states().await?);
        let reads = states.filter(|(_, state)| state.has_accepted()).map(|((_, link), state)| {
            RecordSlot::read_proposal(link, &self.configuration, state.accepted)
        });
        Ok(try_join_all(reads).await?.into_iter().flatten().map(|it| it.change).collect())
    }

    /// Returns whether a member has accepted a change. Such a change is completed promptly.
    pub(super) async fn has_accepted_change(&self) -> Result<bool, JoinError> {
        Ok(self.read_acceptor_states().await?.into_iter().any(AcceptorState::has_accepted))
    }

    /// As [`PartialLease::decide_next`], and raises the epochs. It returns an error once the next
    /// configuration is installed, and `Ok` after a lost ballot.
    pub(super) async fn install_next(
        &self,
        joiner: &Joiner,
        change: Option<&Change>,
    ) -> Result<(), JoinError> {
        let Some(next) = self.decide_next(change).await? else { return Ok(()) };
        joiner.record_installation(next.clone());
        self.raise_epochs(&next).await?;
        Err(JoinError::Reconfiguring)
    }

    /// Runs one ballot for `change`, or only for an accepted change if it is `None`. Returns the
    /// next configuration once it is chosen and stored on the open members, and `None` if another
    /// proposer interfered. The result may follow from another proposer's change.
    pub(super) async fn decide_next(
        &self,
        change: Option<&Change>,
    ) -> Result<Option<Rc<Configuration>>, JoinError> {
        let (stored, words) = try_join(self.read_stored_next(), self.read_acceptor_words()).await?;
        // Farleaf 0.5.0 may have stored its result on so few members that another one is chosen.
        let has_accepted = words
            .iter()
            .any(|&it| AcceptorState::decode(it, self.configuration.epoch).has_accepted());
        let next = match stored.filter(|it| it.level3_body.is_none() || !has_accepted) {
            Some(next) => next,
            None => {
                let Some(chosen) = self.run_ballot(change, words).await? else {
                    self.fabric.count_event("ballot_preempted");
                    return Ok(None);
                };
                let next = self.find_result(&chosen).await?;
                tracing::info!(epoch = next.epoch.0, change = ?chosen.change, "chose a configuration");
                self.fabric.count_event(get_event_name(&chosen.change));
                next
            }
        };
        let record = Record::from_configuration(&next);
        let stores = try_join_all(self.list_links().map(|(_, link)| record.write_if_absent(link)));
        try_join(self.record_unused_member(&next), stores).await?;
        Ok(Some(Rc::new(next)))
    }

    /// Only a chosen configuration is ever stored, so finding one replaces a ballot.
    async fn read_stored_next(&self) -> Result<Option<Configuration>, JoinError> {
        let links: Vec<_> = self.list_links().collect();
        let (_, link) = links[self.fabric.choose_index(links.len())];
        let next = RecordSlot::read_configuration(link, self.configuration.get_next_epoch());
        Ok(next.await?.inspect(|_| self.fabric.count_event("stored_configuration_adopted")))
    }

    /// Returns the next configurations that the open members have stored.
    async fn read_all_stored_next(&self) -> Result<Vec<Configuration>, JoinError> {
        let epoch = self.configuration.get_next_epoch();
        let reads = self.list_links().map(|(_, link)| RecordSlot::read_configuration(link, epoch));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// Returns the configuration that the proposer of `proposal` has computed. If this release computes another,
    /// it is only available once a worker has stored it.
    async fn find_result(&self, proposal: &Proposal) -> Result<Configuration, JoinError> {
        let is_result = |next: &Configuration| {
            proposal
                .result_checksum
                .is_none_or(|it| it == Record::from_configuration(next).checksum)
        };
        let computed = self.compute_next(&proposal.change).ok().filter(is_result);
        let stored = match proposal.result_checksum.and(computed.as_ref()) {
            Some(_) => None,
            None => self.read_all_stored_next().await?.into_iter().find(is_result),
        };
        stored.or(computed).ok_or_else(|| {
            self.fabric.count_event("proposal_result_mismatch");
            JoinError::ResultMismatch { epoch: self.configuration.get_next_epoch() }
        })
    }

    fn compute_next(&self, change: &Change) -> Result<Configuration, ChangeError> {
        let mut next = self.configuration.apply(change)?;
        if self.fabric.has_bug(SeededBug("compute-other-result")) {
            next.salvage_epoch = next.epoch;
        }
        Ok(next)
    }

    fn create_proposal(&self, change: &Change) -> Proposal {
        let next = self.compute_next(change).expect("the caller has validated the change");
        let result_checksum = Some(Record::from_configuration(&next).checksum);
        Proposal { change: change.clone(), result_checksum }
    }

    /// Returns the proposal that a majority has accepted in a new ballot. `words` are the acceptor words.
    async fn run_ballot(
        &self,
        change: Option<&Change>,
        words: Vec<u64>,
    ) -> Result<Option<Proposal>, JoinError> {
        let epoch = self.configuration.epoch;
        let quorum_size = self.configuration.get_quorum_size().min(self.list_links().count());
        let Some((ballot, promises)) = self.collect_promises(words).await? else { return Ok(None) };
        if promises.len() < quorum_size {
            return Ok(None);
        }
        let proposal = match find_latest_accepted(&promises) {
            Some((link, state)) => {
                self.fabric.count_event("accepted_change_adopted");
                RecordSlot::read_proposal(link, &self.configuration, state.accepted).await?
            }
            None => change
                .filter(|it| !it.excludes_session() || ballot < SESSION_BALLOT)
                .map(|it| self.create_proposal(it)),
        };
        let Some(mut proposal) = proposal else { return Ok(None) };
        if proposal.result_checksum.is_none() {
            let next = self.find_result(&proposal).await?;
            proposal.result_checksum = Some(Record::from_configuration(&next).checksum);
        }
        let record = RecordSlot::for_proposal(epoch, ballot).encode(&proposal);
        let acceptances = promises.iter().map(|&(link, state)| {
            record.write(link);
            swap_word(link, state.encode(epoch), state.accept_promised().encode(epoch))
        });
        let accepted_count = try_join_all(acceptances).await?.into_iter().filter(|&x| x).count();
        Ok((accepted_count >= quorum_size).then_some(proposal))
    }

    /// Returns a new ballot and the members that have promised it to this proposer.
    async fn collect_promises<'a>(
        &'a self,
        words: Vec<u64>,
    ) -> Result<Option<(u32, Vec<Promise<'a>>)>, JoinError> {
        let epoch = self.configuration.epoch;
        let states: Vec<_> = words.iter().map(|&word| AcceptorState::decode(word, epoch)).collect();
        let first_ballot = states.iter().map(|state| state.promised + 1).max().unwrap_or(1);
        // The proposal slot of the new ballot must not hold an accepted value.
        let has_free_slot = |ballot: &u32| {
            states
                .iter()
                .all(|state| !(ballot - state.accepted).is_multiple_of(PROPOSAL_SLOT_COUNT))
        };
        let Some(ballot) = (first_ballot..=MAX_BALLOT).find(has_free_slot) else { return Ok(None) };
        let request_promise = async |((_, link), word): ((usize, &'a Rc<Link>), u64)| {
            let promised = AcceptorState::decode(word, epoch).promise_ballot(ballot);
            let promised = promised.expect("the ballot exceeds every promise that was read");
            let is_granted = swap_word(link, word, promised.encode(epoch)).await?;
            Ok::<_, JoinError>(is_granted.then_some((link, promised)))
        };
        let promises = try_join_all(self.list_links().zip(words).map(request_promise)).await?;
        Ok(Some((ballot, promises.into_iter().flatten().collect())))
    }

    /// Raises the open members that stay to the epoch of `next`, which they have stored.
    pub(super) async fn raise_epochs(&self, next: &Configuration) -> Result<(), JoinError> {
        let raises = self.list_links().filter_map(|(member, link)| {
            let incarnation = self.configuration.members[member].incarnation;
            next.find_member(incarnation).map(|_| raise_epoch(link, incarnation, next.epoch))
        });
        try_join_all(raises).await.map(drop)
    }
}

/// Posts a `CAS` on the acceptor word at once, and returns whether it succeeded.
fn swap_word(
    link: &Link,
    expected: u64,
    new: u64,
) -> impl Future<Output = Result<bool, JoinError>> {
    let ticket = link.compare_and_swap(ACCEPTOR_WORD, expected, new);
    async move { Ok(wait_for_verb(link, ticket).await?.get_word(0) == expected) }
}

fn get_event_name(change: &Change) -> &'static str {
    match change {
        Change::Evict { .. } => "eviction_chosen",
        Change::Reinstate => "reinstatement_chosen",
        Change::Admit { .. } | Change::Readmit { .. } | Change::CatchUp { .. } => {
            "admission_chosen"
        }
        Change::Drain { .. } => "drain_chosen",
        Change::Advance | Change::Grow | Change::StartMoves => "advance_chosen",
        Change::SealShards(_) => "seal_chosen",
        Change::ReturnShards => "return_chosen",
        Change::Relocate { .. } => "relocation_chosen",
        Change::Upgrade => "upgrade_chosen",
        Change::AssignZones(_) => "zones_chosen",
        Change::Stop { .. } => "stop_chosen",
        Change::SetRestoreState(_) => "restore_step_chosen",
        Change::Recover { .. } | Change::ContinueRecovery { .. } => "recovery_step_chosen",
    }
}
