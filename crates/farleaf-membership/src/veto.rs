//! Keeps a server that most processes cannot reach from being readmitted by the others.
//!
//! A worker that votes against the same address in two epochs, without a lease on it in between, would have it
//! evicted after each readmission. So it has a *veto* against that server until it reaches it. A vote against a
//! whole zone becomes a veto at once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_fabric::{Epoch, SeededBug};
use futures::future::join_all;

use super::configuration::EvictedServer;
use super::contact::Contact;
use super::error::JoinError;
use super::joiner::Joiner;
use super::lease::{Lease, PartialLease};
use super::report::{Reporter, Vote, Votes};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// By address: the members that a worker has voted against, until it reaches them.
#[derive(Default)]
pub(super) struct Veto(RefCell<BTreeMap<String, ReportedMember>>);

struct ReportedMember {
    /// The epoch of the first vote.
    epoch: Epoch,
    is_vetoed: bool,
}

fn get_veto_bit(evicted_index: usize) -> u32 {
    1_u32.rotate_left(evicted_index as u32)
}

impl Veto {
    /// Records a vote against the missing members of `lease`.
    pub(super) fn record_vote(&self, lease: &PartialLease) {
        let (configuration, missing) = (&lease.configuration, lease.list_missing());
        let is_zone = lease.list_zone_votes().contains(&Vote::for_eviction(&missing));
        let (epoch, mut members) = (configuration.epoch, self.0.borrow_mut());
        for address in missing.iter().map(|&member| &configuration.members[member].address) {
            let member = members
                .entry(address.clone())
                .or_insert(ReportedMember { epoch, is_vetoed: false });
            member.is_vetoed |= is_zone || member.epoch < epoch;
        }
    }

    pub(super) fn withdraw_report(&self, address: &str) {
        self.0.borrow_mut().remove(address);
    }

    fn is_vetoed(&self, evicted: &EvictedServer) -> bool {
        self.0.borrow().get(&evicted.address).is_some_and(|member| member.is_vetoed)
    }

    /// Replaces the vote of `lease` with the vetoes of this worker.
    pub(super) fn post_vetoes(&self, lease: &Lease) {
        let vetoed = lease
            .configuration
            .evicted_servers
            .iter()
            .enumerate()
            .filter(|it| self.is_vetoed(it.1));
        let mask = vetoed.fold(0, |mask, (index, _)| mask | get_veto_bit(index));
        lease.to_partial().post_vote(Vote::Veto(mask));
    }

    /// Posts the vetoes of this worker, and withdraws each once its server answers.
    pub(super) async fn maintain_report(&self, joiner: &Joiner, lease: &Lease) {
        let evicted_servers = &lease.configuration.evicted_servers;
        self.0
            .borrow_mut()
            .retain(|address, _| lease.configuration.find_evicted(address).is_some());
        let probe = async |evicted| {
            self.post_vetoes(lease);
            while Contact::connect(&lease.fabric, &joiner.locate_evicted(lease, evicted).await)
                .await
                .is_err()
            {
                lease.fabric.sleep(PROBE_INTERVAL).await;
            }
            self.withdraw_report(&evicted.address);
            self.post_vetoes(lease);
        };
        join_all(evicted_servers.iter().filter(|it| self.is_vetoed(it)).map(probe)).await;
    }
}

/// Returns whether most processes would have no session after the readmission of the evicted server at
/// `evicted_index`: those with a veto against it, and those that cannot reach a zone of the members.
pub(super) async fn check_vetoed(lease: &Lease, evicted_index: usize) -> Result<bool, JoinError> {
    let (fabric, lease) = (&lease.fabric, lease.to_partial());
    let (voters, mut zone_votes) = (lease.read_voters().await?, lease.list_zone_votes());
    if fabric.has_bug(SeededBug("readmit-across-cut")) {
        zone_votes.clear();
    }
    let has_veto = |voter: &Reporter| matches!(voter.vote, Vote::Veto(mask) if mask & get_veto_bit(evicted_index) != 0);
    let has_no_session = |voter: &Reporter| has_veto(voter) || zone_votes.contains(&voter.vote);
    Ok(voters.iter().any(has_veto)
        && Votes::count_matching(fabric, &voters, has_no_session).exceeds_fraction(1, 2))
}
