//! The vote that precedes an eviction.
//!
//! A lease votes against the set of its missing members, the *suspects*. Only votes against the same set add up.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use futures::future::{Either, join, join_all, select};

use super::change::{Change, encode_member_mask};
use super::configuration::{Member, Purpose, Transfer};
use super::contact::{Contact, sleep_randomly};
use super::error::{ChangeError, JoinError};
use super::heartbeat::get_silence_timeout;
use super::joiner::Joiner;
use super::lease::PartialLease;
use super::report::{Reporter, Vote, Votes};

/// While a vote is recent, the first voter counts and the others probe the epoch this often.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The interval between the counts of a voter grows by twice this for each reporter before it.
const RANK_DELAY: Duration = Duration::from_millis(20);
const RANK_ROUND_TRIPS: u32 = 12;
const MAX_COUNT_INTERVAL: Duration = Duration::from_secs(2);

/// The state of the vote on one set of suspects.
#[derive(Clone, Copy)]
struct Tally {
    /// Whether enough of the live processes vote against the suspects.
    has_quorum: bool,
    /// The number of leases with that vote in lower slots than this one.
    rank: u32,
}

impl PartialLease {
    /// Votes against the missing members, which are a single failure, and evicts them when most live processes
    /// agree. It then fails, since the lease has ended. `get_error` returns the weakest evidence against them.
    ///
    /// If `cancellation` completes first, it withdraws the vote. A ballot is never cancelled, because
    /// the other workers would wait for the proposer of an accepted change.
    ///
    /// If `was_unverified`, only the answers of the suspects can permit their eviction, and those outdate the vote.
    pub(super) async fn run_vote<T>(
        &self,
        joiner: &Joiner,
        was_unverified: bool,
        get_error: impl Fn() -> JoinError,
        cancellation: impl Future<Output = T>,
    ) -> Result<T, JoinError> {
        let vote = Vote::for_eviction(&self.list_missing());
        self.fabric.count_event("suspect_reported");
        tracing::debug!(evidence = %get_error(), members = ?self.list_missing(), "voting for an eviction");
        joiner.set_last_error(get_error());
        joiner.veto.record_vote(self);
        if self.list_links().next().is_none() {
            let timeout = get_silence_timeout(&self.fabric);
            return self.fabric.run_with_timeout(timeout, cancellation).await.ok_or_else(get_error);
        }
        self.post_vote(vote);
        let recent_until = self.fabric.get_time() + get_silence_timeout(&self.fabric);
        // A server with a backlog is silent to many workers, but it answers the others. That seldom hits all
        // servers of a zone at once, and the workers of a lost zone count against the vote until their leases end.
        let may_be_backlog =
            self.list_missing().len() == 1 || !self.list_zone_votes().contains(&vote);
        let (mut cancellation, mut previous) = (pin!(cancellation), None::<Tally>);
        loop {
            let count = async {
                if let Some(tally) = &previous {
                    self.wait_for_next_count(tally, self.fabric.get_time() < recent_until).await;
                }
                let is_strict = may_be_backlog
                    && get_error().is_silence()
                    && self.fabric.get_time() < recent_until;
                self.count_votes(vote, is_strict).await
            };
            let mut tally = match select(cancellation.as_mut(), pin!(count)).await {
                Either::Left((output, _)) => {
                    self.post_vote(Vote::None);
                    return Ok(output);
                }
                Either::Right((tally, _)) => tally?,
            };
            let mut error = get_error();
            // Another incarnation at the address is no fault of one link.
            tally.has_quorum |= matches!(error, JoinError::Restarted { .. });
            let is_turn = tally.rank == 0 || previous.is_some_and(|it| it.has_quorum);
            // The missing members may run elsewhere or return with their data, and evict the open ones.
            let has_majority = self.configuration.has_majority_without(&self.list_missing())
                || self.fabric.has_bug(SeededBug("evict-without-majority"));
            if !has_majority {
                error = self.reinstate_without_majority(joiner, &error).await?;
            } else if tally.has_quorum && is_turn {
                error = self.propose_eviction(joiner, was_unverified, error).await?;
            }
            joiner.set_last_error(error);
            previous = Some(tally);
        }
    }

    /// Runs a ballot for the eviction of the missing members, or for a reinstatement if that is refused. It
    /// fails if the lease has ended, and otherwise returns why there is still no session.
    async fn propose_eviction(
        &self,
        joiner: &Joiner,
        was_unverified: bool,
        error: JoinError,
    ) -> Result<JoinError, JoinError> {
        let (change, has_returned) =
            join(self.prepare_eviction(&error), self.check_returned(joiner, &error)).await;
        match change {
            Ok(_) if has_returned || was_unverified && !error.is_old_image() => {
                joiner.clear_suspects();
                Err(JoinError::Reconfiguring)
            }
            Ok(change) => self.install_next(joiner, Some(&change)).await.map(|()| error),
            Err(refusal @ JoinError::CannotEvict(_)) => {
                let change = self.prepare_reinstatement(joiner).await?;
                if change.is_some() || self.has_accepted_change().await? {
                    self.install_next(joiner, change.as_ref()).await?;
                }
                Ok(refusal)
            }
            Err(error) => Err(error),
        }
    }

    /// Returns whether a missing member answers a new connection in this epoch. The failed connection of `error` is as old
    /// as the vote. A silent member needs no probe, since its reply would cancel the vote.
    async fn check_returned(&self, joiner: &Joiner, error: &JoinError) -> bool {
        let Self { fabric, configuration, .. } = self;
        if !matches!(error, JoinError::Unreachable { .. })
            || error.is_silence()
            || fabric.has_bug(SeededBug("evict-verifying-member"))
        {
            return false;
        }
        let timeout = RANK_DELAY + RANK_ROUND_TRIPS * fabric.get_round_trip();
        let probe = async |index: usize| {
            let Member { address, incarnation, .. } = &configuration.members[index];
            let contact = fabric.run_with_timeout(timeout, Contact::connect(fabric, address)).await;
            contact.and_then(Result::ok).is_some_and(|contact| {
                joiner.known_starts.is_member(&contact, *incarnation)
                    && contact.info.epoch == configuration.epoch
            })
        };
        join_all(self.list_missing().into_iter().map(probe)).await.contains(&true)
    }

    /// As [`PartialLease::propose_eviction`], for a minority. It changes nothing, except that one of two members
    /// reinstates a third: both would compute the same, and a session needs the promises of both.
    async fn reinstate_without_majority(
        &self,
        joiner: &Joiner,
        error: &JoinError,
    ) -> Result<JoinError, JoinError> {
        let (members, missing) = (&self.configuration.members, self.list_missing());
        if members.len() == 2
            && matches!(error, JoinError::Restarted { .. })
            && let Some(change) = self.prepare_reinstatement(joiner).await?
        {
            self.install_next(joiner, Some(&change)).await?;
        }
        Ok(JoinError::CannotEvict(ChangeError::NoMajority {
            address: members[missing[0]].address.clone(),
            open_count: members.len() - missing.len(),
            member_count: members.len(),
        }))
    }

    /// Most workers report within a few ticks of each other. Once the vote `is_recent` no more, the
    /// fault is probably one link, or the eviction is refused, and polling slows down.
    async fn wait_for_next_count(&self, tally: &Tally, is_recent: bool) {
        let fabric = &self.fabric;
        // The interval grows with the rank, so the total work is logarithmic in the number of
        // workers, and one of them is normally done before the next one starts.
        let step = RANK_DELAY + RANK_ROUND_TRIPS * fabric.get_round_trip();
        let is_awaiting_quorum = is_recent && !tally.has_quorum && tally.rank == 0;
        let delay = async {
            fabric.sleep((step * 2 * tally.rank).min(MAX_COUNT_INTERVAL)).await;
            sleep_randomly(fabric, if is_awaiting_quorum { POLL_INTERVAL } else { step }).await;
        };
        if is_recent {
            select(pin!(delay), pin!(self.probe_epoch())).await;
        } else {
            delay.await;
        }
    }

    /// Sends frames more often than the heartbeats do, so that a link fails as soon as another
    /// worker has raised the epoch.
    pub(super) async fn probe_epoch(&self) -> Infallible {
        let links: Vec<_> = self.list_links().collect();
        loop {
            self.fabric.sleep(POLL_INTERVAL).await;
            _ = links[self.fabric.choose_index(links.len())].1.ping().await;
        }
    }

    /// A quorum is more than half of the votes, and more than three quarters if `is_strict`.
    async fn count_votes(&self, vote: Vote, is_strict: bool) -> Result<Tally, JoinError> {
        let voters = self.read_voters().await?;
        let support = Votes::count_matching(&self.fabric, &voters, |voter| voter.vote == vote);
        let supporters = voters.iter().filter(|voter| voter.vote == vote);
        Ok(Tally {
            has_quorum: support.exceeds_fraction(if is_strict { 3 } else { 2 }, 4)
                || !is_strict && self.has_zone_plurality(vote, &voters),
            rank: supporters.take_while(|voter| voter.lease.id != self.id).count() as u32,
        })
    }

    /// Returns whether more than half of the votes are against whole zones, and none has more than that of `vote`, even
    /// with the leases that suspect it and have not voted yet.
    /// After the failure of the link between two zones, the eviction of either lets the processes of the other work.
    fn has_zone_plurality(&self, vote: Vote, voters: &[Reporter]) -> bool {
        let zone_votes = self.list_zone_votes();
        let count_support = |votes: &[Vote]| {
            Votes::count_matching(&self.fabric, voters, |it| votes.contains(&it.vote))
        };
        zone_votes.contains(&vote)
            && count_support(&zone_votes).exceeds_fraction(1, 2)
            && zone_votes.iter().all(|&other| {
                other == vote
                    || count_support(&[other, other.to_suspicion()]) <= count_support(&[vote])
            })
            && !self.fabric.has_bug(SeededBug("ignore-split-vote"))
    }

    /// Returns the change that evicts the missing members, unless that would discard the only complete copy
    /// of a shard, or the only evidence that the other members have old data. `error` is why they are missing.
    /// Markers are never cleared, so the result stays valid throughout the epoch.
    async fn prepare_eviction(&self, error: &JoinError) -> Result<Change, JoinError> {
        let (configuration, missing) = (&self.configuration, self.list_missing());
        let get_address = |member: usize| configuration.members[member].address.clone();
        let change = Change::Evict { member_mask: encode_member_mask(&missing) };
        configuration.apply(&change).map_err(JoinError::CannotEvict)?;
        let (progress, has_unverified_images) = futures::try_join!(
            self.read_progress(&configuration.transfers),
            self.check_unverified_images(error)
        )?;
        if has_unverified_images {
            let address = get_address(missing[0]);
            return Err(JoinError::CannotEvict(ChangeError::UnverifiedImages { address }));
        }
        let incomplete =
            configuration.transfers.iter().zip(progress).filter(|it| !it.1.is_complete);
        let copies = incomplete.map(|it| it.0).filter(|it| it.purpose == Purpose::Replicate);
        let get_source = |it: &Transfer| configuration.shards[it.shard].primary.get_member_index();
        match copies.map(get_source).find(|source| missing.contains(source)) {
            Some(source) if !self.fabric.has_bug(SeededBug("evict-only-copy")) => {
                self.fabric.count_event("eviction_refused");
                Err(JoinError::CannotEvict(ChangeError::OnlyCopy { address: get_address(source) }))
            }
            _ => Ok(change),
        }
    }
}
