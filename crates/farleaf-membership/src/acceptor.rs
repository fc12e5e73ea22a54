//! A Paxos acceptor as one word, which proposers advance with `CAS`.
//!
//! Ballots carry no proposer id. A promise counts only for the proposer whose `CAS` made it, so at
//! most one proposer collects a majority for a ballot. That proposer writes its value into the
//! ballot's proposal slot ahead of the `CAS` that accepts it.

use farleaf_fabric::Epoch;

const BALLOT_BITS: u32 = 24;
pub(super) const MAX_BALLOT: u32 = (1 << BALLOT_BITS) - 1;
/// Every member promises this ballot before the first session after an eviction. No proposer owns it.
pub(super) const SESSION_BALLOT: u32 = 1 << (BALLOT_BITS - 1);

/// The state of one acceptor in one epoch. Ballot 0 means none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct AcceptorState {
    pub(super) promised: u32,
    pub(super) accepted: u32,
}

impl AcceptorState {
    /// Decodes a word. One that an earlier epoch left is the initial state.
    pub(super) fn decode(word: u64, epoch: Epoch) -> Self {
        if word >> (2 * BALLOT_BITS) != u64::from(epoch.0 as u16) {
            return Self::default();
        }
        let promised = (word >> BALLOT_BITS) as u32 & MAX_BALLOT;
        Self { promised, accepted: word as u32 & MAX_BALLOT }
    }

    pub(super) fn encode(self, epoch: Epoch) -> u64 {
        epoch.0 << (2 * BALLOT_BITS)
            | u64::from(self.promised) << BALLOT_BITS
            | u64::from(self.accepted)
    }

    /// Returns the state after a promise of `ballot`, if the acceptor may make it.
    pub(super) fn promise_ballot(self, ballot: u32) -> Option<Self> {
        (ballot > self.promised).then_some(Self { promised: ballot, ..self })
    }

    /// Returns the state after the value of the promised ballot is accepted.
    pub(super) fn accept_promised(self) -> Self {
        Self { accepted: self.promised, ..self }
    }

    pub(super) fn has_accepted(self) -> bool {
        self.accepted != 0
    }
}

/// Returns the acceptor, among `promises`, whose value the proposer must adopt.
pub(super) fn find_latest_accepted<T>(
    promises: &[(T, AcceptorState)],
) -> Option<&(T, AcceptorState)> {
    promises
        .iter()
        .filter(|(_, state)| state.has_accepted())
        .max_by_key(|(_, state)| state.accepted)
}

#[cfg(test)]
mod model;
