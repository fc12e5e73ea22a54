//! Reverses an eviction that no session has used.
//!
//! An eviction can be chosen long before it is installed, and another member may be lost by then. The
//! evicted members then have the only copy of some shards, and that copy is exact until a session starts.
//!
//! Paxos orders the two events. A session first has every member promise [`SESSION_BALLOT`], and starts
//! only if none has accepted a value. [`Change::Reinstate`] is proposed only in a lower ballot, as is
//! every change that [excludes a session](Change::excludes_session).

use farleaf_fabric::{Link, SeededBug};
use futures::StreamExt;
use futures::future::{ready, try_join_all};

use super::acceptor::{AcceptorState, SESSION_BALLOT};
use super::change::Change;
use super::error::JoinError;
use super::heartbeat::get_silence_timeout;
use super::joiner::Joiner;
use super::joiner::search::probe_addresses;
use super::lease::PartialLease;
use super::metadata::{ACCEPTOR_WORD, read_word, wait_for_verb};

impl PartialLease {
    /// As [`PartialLease::has_accepted_change`]. If it returns `false` for a lease on all members, no
    /// reinstatement is ever chosen in this epoch.
    pub(super) async fn prevent_reinstatement(&self) -> Result<bool, JoinError> {
        if self.configuration.list_just_evicted().is_empty()
            || self.fabric.has_bug(SeededBug("reinstate-after-session"))
        {
            return self.has_accepted_change().await;
        }
        let promises = self.list_links().map(|(_, link)| self.promise_session_ballot(link));
        Ok(try_join_all(promises).await?.into_iter().any(AcceptorState::has_accepted))
    }

    async fn promise_session_ballot(&self, link: &Link) -> Result<AcceptorState, JoinError> {
        let (epoch, mut word) = (self.configuration.epoch, read_word(link, ACCEPTOR_WORD).await?);
        loop {
            let state = AcceptorState::decode(word, epoch);
            let Some(promised) = state.promise_ballot(SESSION_BALLOT) else { return Ok(state) };
            let swap = link.compare_and_swap(ACCEPTOR_WORD, word, promised.encode(epoch));
            let previous_word = wait_for_verb(link, swap).await?.get_word(0);
            if std::mem::replace(&mut word, previous_word) == previous_word {
                return Ok(promised);
            }
        }
    }

    /// Returns whether this epoch began with an eviction, and has had no session so far.
    pub(super) async fn check_epoch_unused(&self) -> Result<bool, JoinError> {
        Ok(!self.configuration.list_just_evicted().is_empty()
            && self.read_acceptor_states().await?.iter().all(|it| it.promised < SESSION_BALLOT))
    }

    /// Returns [`Change::Reinstate`] if this epoch began with an eviction, has had no session, and each
    /// evicted member answers at a known address. Their starts are verified once they are members again.
    pub(super) async fn prepare_reinstatement(
        &self,
        joiner: &Joiner,
    ) -> Result<Option<Change>, JoinError> {
        if !self.check_epoch_unused().await? {
            return Ok(None);
        }
        let mut pending: Vec<_> = self.configuration.list_just_evicted().iter().collect();
        let probes = probe_addresses(&self.fabric, self.list_other_addresses(joiner));
        let search = probes.filter_map(|(_, contact)| ready(contact)).any(|contact| {
            pending.retain(|former| {
                !joiner.known_starts.is_member(&contact, former.member.incarnation)
                    || contact.info.epoch >= former.epoch
            });
            ready(pending.is_empty())
        });
        let is_found =
            self.fabric.run_with_timeout(get_silence_timeout(&self.fabric), search).await;
        Ok((is_found == Some(true)).then_some(Change::Reinstate))
    }
}
