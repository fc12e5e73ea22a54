//! An exhaustive model of the choice of one configuration, on the real acceptor words.
//!
//! Each step is one verb. A proposer may stop at any step, use any ballot, and skip any acceptor,
//! which covers crashes, stale reads and lost connections.

use std::collections::BTreeSet;

use farleaf_fabric::Epoch;
use stateright::{Checker, Model, Property};

use super::{AcceptorState, MAX_BALLOT, find_latest_accepted};

const EPOCH: Epoch = Epoch(7);
const ACCEPTOR_COUNT: usize = 3;
const QUORUM_SIZE: usize = 2;
const PROPOSER_COUNT: usize = 3;
const BALLOT_COUNT: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    /// A proposer proposes its own value although a promise names an accepted one.
    IgnoreAccepted,
    /// A proposer counts a promise of its ballot that another proposer obtained.
    SharePromise,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Acceptor {
    word: u64,
    /// The value in the proposal slot of each ballot.
    proposals: [Option<u8>; BALLOT_COUNT as usize + 1],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Proposer {
    ballot: u32,
    promises: Vec<(usize, AcceptorState)>,
    value: Option<u8>,
    /// Bit sets of acceptors.
    written: u8,
    accepted: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    acceptors: [Acceptor; ACCEPTOR_COUNT],
    proposers: [Proposer; PROPOSER_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Promise { acceptor: usize, ballot: u32 },
    ChooseValue,
    WriteProposal { acceptor: usize },
    Accept { acceptor: usize },
}

struct Consensus {
    bug: Option<Bug>,
}

impl Model for Consensus {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        let earlier = AcceptorState { promised: 2, accepted: 2 };
        state.acceptors[0].word = earlier.encode(Epoch(EPOCH.0 - 1));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, proposer) in state.proposers.iter().enumerate() {
            let mut add_step = |step| actions.push((index, step));
            if proposer.value.is_some() {
                for &(acceptor, _) in &proposer.promises {
                    match proposer.written >> acceptor & 1 {
                        0 => add_step(Step::WriteProposal { acceptor }),
                        _ => add_step(Step::Accept { acceptor }),
                    }
                }
                continue;
            }
            if proposer.promises.len() >= QUORUM_SIZE {
                add_step(Step::ChooseValue);
            }
            for ballot in
                (1..=BALLOT_COUNT).filter(|ballot| [0, *ballot].contains(&proposer.ballot))
            {
                (0..ACCEPTOR_COUNT)
                    .for_each(|acceptor| add_step(Step::Promise { acceptor, ballot }));
            }
            // Proposers differ only in their value, so they may start in order.
            if proposer.ballot == 0 {
                break;
            }
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut state = state.clone();
        let (acceptors, proposer) = (&mut state.acceptors, &mut state.proposers[index]);
        match step {
            Step::Promise { acceptor, ballot } => {
                let current = AcceptorState::decode(acceptors[acceptor].word, EPOCH);
                let is_shared = self.bug == Some(Bug::SharePromise) && current.promised == ballot;
                let promised = if is_shared { current } else { current.promise_ballot(ballot)? };
                let position =
                    proposer.promises.binary_search_by_key(&acceptor, |it| it.0).err()?;
                proposer.promises.insert(position, (acceptor, promised));
                proposer.ballot = ballot;
                acceptors[acceptor].word = promised.encode(EPOCH);
            }
            Step::ChooseValue => {
                let latest = find_latest_accepted(&proposer.promises);
                proposer.value = match latest.filter(|_| self.bug != Some(Bug::IgnoreAccepted)) {
                    Some(&(acceptor, it)) => acceptors[acceptor].proposals[it.accepted as usize],
                    None => Some(index as u8),
                };
                assert!(proposer.value.is_some(), "an accepted ballot has no proposal");
            }
            Step::WriteProposal { acceptor } => {
                acceptors[acceptor].proposals[proposer.ballot as usize] = proposer.value;
                proposer.written |= 1 << acceptor;
            }
            Step::Accept { acceptor } => {
                let &(_, promised) = proposer.promises.iter().find(|it| it.0 == acceptor)?;
                (acceptors[acceptor].word == promised.encode(EPOCH)).then_some(())?;
                acceptors[acceptor].word = promised.accept_promised().encode(EPOCH);
                proposer.accepted |= 1 << acceptor;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("agreement", |_, state| {
                list_winners(state).map(|it| it.value).collect::<BTreeSet<_>>().len() <= 1
            }),
            Property::sometimes("every proposer wins", |_, state| {
                list_winners(state).count() == PROPOSER_COUNT
            }),
        ]
    }
}

fn list_winners(state: &State) -> impl Iterator<Item = &Proposer> {
    state.proposers.iter().filter(|it| it.accepted.count_ones() as usize >= QUORUM_SIZE)
}

#[test]
fn all_winning_proposers_agree() {
    let checker = Consensus { bug: None }.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn the_model_finds_seeded_bugs() {
    for bug in [Bug::IgnoreAccepted, Bug::SharePromise] {
        Consensus { bug: Some(bug) }.checker().spawn_dfs().join().assert_any_discovery("agreement");
    }
}

#[test]
fn the_word_has_fixed_bits_and_belongs_to_one_epoch() {
    let state = AcceptorState { promised: MAX_BALLOT, accepted: 5 };
    assert_eq!(state.encode(Epoch(0x1_0002)), 0x0002_ffff_ff00_0005);
    assert_eq!(AcceptorState::decode(state.encode(Epoch(0x1_0002)), Epoch(0x1_0002)), state);
    assert_eq!(AcceptorState::decode(state.encode(Epoch(2)), Epoch(3)), AcceptorState::default());
}
