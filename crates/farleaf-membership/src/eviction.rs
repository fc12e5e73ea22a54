//! The vote that precedes an eviction.
//!
//! The reports about a suspect are collected on the first other member, the *witness*.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use futures::future::{Either, select};

use super::change::Change;
use super::configuration::{MIN_MEMBERS, Purpose};
use super::contact::sleep_randomly;
use super::error::{ChangeError, JoinError};
use super::heartbeat::get_silence_timeout;
use super::joiner::Joiner;
use super::lease::{OpenLink, PartialLease};
use super::report::{Report, Reporter, Votes, read_reports};

/// While a vote is recent, the first voter counts and the others probe the epoch this often.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The interval between the counts of a voter grows by twice this for each reporter before it.
const RANK_DELAY: Duration = Duration::from_millis(20);
const RANK_ROUND_TRIPS: u32 = 12;
const MAX_COUNT_INTERVAL: Duration = Duration::from_secs(2);

/// The state of the vote on one suspect.
struct Tally {
    /// Whether enough of the live processes report the suspect.
    has_quorum: bool,
    /// The number of reporters in lower slots than this lease.
    rank: u32,
}

impl PartialLease {
    /// Reports `suspect`, the only missing member, and evicts it when most live processes agree. It then
    /// fails, since the lease has ended.
    ///
    /// If `cancellation` completes first, it withdraws the report. A ballot is never cancelled, because
    /// the other workers would wait for the proposer of an accepted change.
    ///
    /// If `was_unverified`, only an answer of `suspect` can permit its eviction, and that answer outdates the report.
    pub(super) async fn run_vote<T>(
        &self,
        joiner: &Joiner,
        suspect: usize,
        was_unverified: bool,
        get_error: impl Fn() -> JoinError,
        cancellation: impl Future<Output = T>,
    ) -> Result<T, JoinError> {
        self.fabric.count_event("suspect_reported");
        tracing::debug!(evidence = %get_error(), "reporting a member");
        joiner.set_last_error(get_error());
        let address = &self.configuration.members[suspect].address;
        joiner.veto.record_report(address, self.configuration.epoch);
        if self.members.len() == 1 {
            let timeout = get_silence_timeout(&self.fabric);
            return self.fabric.run_with_timeout(timeout, cancellation).await.ok_or_else(get_error);
        }
        self.create_report(suspect).post(self.id, self.get_witness(suspect));
        let recent_until = self.fabric.get_time() + get_silence_timeout(&self.fabric);
        let (mut cancellation, mut previous) = (pin!(cancellation), None::<Tally>);
        loop {
            let count = async {
                if let Some(tally) = &previous {
                    self.wait_for_next_count(tally, self.fabric.get_time() < recent_until).await;
                }
                // A server with a backlog is silent to many workers, but it answers the others.
                let is_strict = get_error().is_silence() && self.fabric.get_time() < recent_until;
                self.count_reports(suspect, is_strict).await
            };
            let mut tally = match select(cancellation.as_mut(), pin!(count)).await {
                Either::Left((output, _)) => {
                    Report::None.post(self.id, self.get_witness(suspect));
                    return Ok(output);
                }
                Either::Right((tally, _)) => tally?,
            };
            let mut error = get_error();
            // Another incarnation at the address is no fault of one link.
            tally.has_quorum |= matches!(error, JoinError::Restarted { .. });
            let is_turn = tally.rank == 0 || previous.is_some_and(|it| it.has_quorum);
            // Of two members, the missing one may run elsewhere or return with its data, and evict the other.
            let may_propose = self.members.len() >= MIN_MEMBERS
                || self.fabric.has_bug(SeededBug("evict-without-majority"));
            if !may_propose {
                // Both members would compute the same reinstatement, and a session needs the promises of both.
                if matches!(error, JoinError::Restarted { .. })
                    && let Some(change) = self.prepare_reinstatement(joiner).await?
                {
                    self.install_next(joiner, Some(&change)).await?;
                }
                let address = self.configuration.members[suspect].address.clone();
                error = JoinError::CannotEvict(ChangeError::NoMajority { address });
            } else if tally.has_quorum && is_turn {
                match self.prepare_eviction(suspect, &error).await {
                    Ok(_) if was_unverified && !error.is_old_image() => {
                        joiner.clear_suspect();
                        return Err(JoinError::Reconfiguring);
                    }
                    Ok(change) => self.install_next(joiner, Some(&change)).await?,
                    Err(refusal @ JoinError::CannotEvict(_)) => {
                        error = refusal;
                        let change = self.prepare_reinstatement(joiner).await?;
                        if change.is_some() || self.has_accepted_change().await? {
                            self.install_next(joiner, change.as_ref()).await?;
                        }
                    }
                    Err(error) => return Err(error),
                }
            }
            joiner.set_last_error(error);
            previous = Some(tally);
        }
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

    fn get_witness(&self, suspect: usize) -> &OpenLink {
        self.members[usize::from(suspect == 0)].as_ref().expect("only the suspect is missing")
    }

    /// A quorum is more than half of the votes, and more than three quarters if `is_strict`.
    async fn count_reports(&self, suspect: usize, is_strict: bool) -> Result<Tally, JoinError> {
        let OpenLink { link, slot } = self.get_witness(suspect);
        let (voters, report) = (read_reports(link).await?, self.create_report(suspect));
        let is_reporter = |voter: &&Reporter| voter.has_posted(report);
        let votes = Votes::count(&self.fabric, &voters, report);
        Ok(Tally {
            has_quorum: votes.exceeds_fraction(if is_strict { 3 } else { 2 }, 4),
            rank: voters.iter().filter(is_reporter).filter(|it| it.lease.slot < *slot).count()
                as u32,
        })
    }

    fn create_report(&self, suspect: usize) -> Report {
        Report::Suspect(self.configuration.members[suspect].incarnation)
    }

    /// Returns the change that evicts `suspect`, unless that would discard the only complete copy
    /// of a shard, or the only evidence that the other members have old data. `error` is why it is missing.
    /// Markers are never cleared, so the result stays valid throughout the epoch.
    async fn prepare_eviction(
        &self,
        suspect: usize,
        error: &JoinError,
    ) -> Result<Change, JoinError> {
        let configuration = &self.configuration;
        let member = &configuration.members[suspect];
        let change = Change::Evict { address: member.address.clone() };
        configuration.apply(&change).map_err(JoinError::CannotEvict)?;
        let (progress, has_unverified_images) = futures::try_join!(
            self.read_progress(&configuration.transfers),
            self.check_unverified_images(error)
        )?;
        if has_unverified_images {
            let address = member.address.clone();
            return Err(JoinError::CannotEvict(ChangeError::UnverifiedImages { address }));
        }
        let is_only_copy =
            configuration.transfers.iter().zip(progress).any(|(transfer, progress)| {
                transfer.purpose == Purpose::Replicate
                    && configuration.shards[transfer.shard].primary.get_member_index() == suspect
                    && !progress.is_complete
            });
        if is_only_copy && !self.fabric.has_bug(SeededBug("evict-only-copy")) {
            self.fabric.count_event("eviction_refused");
            let address = member.address.clone();
            return Err(JoinError::CannotEvict(ChangeError::OnlyCopy { address }));
        }
        Ok(change)
    }
}
