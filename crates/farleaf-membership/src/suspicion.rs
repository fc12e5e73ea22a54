//! What a lease does when the members of one failure domain fail or fall silent.
//!
//! The lease stays open on the other members and votes there. An eviction therefore waits for no
//! new connection, the shards of the other members stay available until the epoch rises, and a
//! false alarm costs no session.

use std::cell::Cell;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use farleaf_fabric::{Link, LinkError};
use futures::FutureExt;
use futures::future::{Either, LocalBoxFuture, Shared, join_all, select, select_all, try_join_all};

use super::contact::Contact;
use super::error::{JoinError, SessionEnd};
use super::heartbeat::{
    MAX_IDLE_TIME, MIN_SILENCE, TICK, get_silence_timeout, sleep_in_steps, wait_for_isolation,
    wait_for_progress,
};
use super::joiner::Joiner;
use super::joiner::search::Replies;
use super::lease::{Lease, PartialLease};
use super::report::Vote;
use super::suspension::Suspension;

/// A vote gets half of the silence timeout and this many round trips. Then the fault is probably
/// this worker's link, and the other workers need its locks.
const VOTE_ROUND_TRIPS: u32 = 16;

#[derive(Clone, Copy)]
enum Verdict {
    /// A suspect has replied on the link of the lease.
    Cleared,
    /// The lease has ended, or is of no further use.
    LeaseLost,
}

/// Sends the heartbeats of `lease`, votes against lost members, and returns when the lease must
/// end. It leaves the suspects with `joiner`. With `suspension`, the silence of all members suspends the session instead.
pub(super) async fn monitor_members(
    lease: &Lease,
    joiner: &Joiner,
    suspension: Option<&Suspension>,
) -> SessionEnd {
    loop {
        let isolation_time = Cell::default();
        let isolation = wait_for_isolation(&lease.fabric, lease.id, &lease.links, &isolation_time);
        let end =
            match select(pin!(resolve_alarms(lease, joiner, &isolation_time)), pin!(isolation))
                .await
            {
                Either::Left((end, _)) => end,
                Either::Right((end, _)) => {
                    joiner.clear_suspects();
                    end
                }
            };
        let is_isolated = isolation_time.get() > MAX_IDLE_TIME
            && lease.links.iter().all(|link| link.get_error().is_none());
        let Some(suspension) = suspension.filter(|_| is_isolated) else { return end };
        lease.fabric.count_event("session_suspended");
        tracing::warn!(
            lease = lease.id.0,
            "the session is suspended until the members reply: {end}"
        );
        joiner.clear_suspects();
        joiner.close_spare_links();
        suspension.suspend_session(end).await;
        tracing::info!(lease = lease.id.0, "the session has resumed");
        // The silence may have interrupted a vote.
        joiner.veto.post_vetoes(lease);
    }
}

/// Reaches a verdict on each member that fails or falls silent, until one of them ends the lease. No member has replied
/// for `isolation_time`.
async fn resolve_alarms(
    lease: &Lease,
    joiner: &Joiner,
    isolation_time: &Cell<Duration>,
) -> SessionEnd {
    if lease.configuration.list_evictable_with(0).len() == lease.links.len() {
        // No other failure domain could hold a vote.
        return lease.to_partial().monitor_links(|| get_silence_timeout(&lease.fabric)).await;
    }
    // Silence is counted in whole ticks, so the alarm comes at about half of the timeout.
    let get_alarm_timeout = || (get_silence_timeout(&lease.fabric) - TICK) / 2;
    loop {
        let alarm = lease.to_partial().monitor_links(get_alarm_timeout).await;
        if matches!(alarm, SessionEnd::Silent { .. }) && isolation_time.get() >= MIN_SILENCE {
            // The heartbeats have stopped, and the frames of an examination would renew the lease.
            lease.fabric.count_event("worker_isolated");
            return alarm;
        }
        joiner.record_session_end(&alarm);
        let find_suspect = |end: &SessionEnd| lease.find_link(end.get_suspect()?);
        let Some(suspect) = find_suspect(&alarm) else { return alarm };
        tracing::debug!(%alarm, "a member is suspected");
        let domain = lease.configuration.list_evictable_with(suspect);
        let has_zones = lease.configuration.has_zones();
        if has_zones {
            // Workers notice one fault up to two ticks apart, which is less than an examination takes.
            lease
                .to_partial()
                .exclude_members(&domain)
                .post_vote(Vote::for_eviction(&domain).to_suspicion());
        }
        match reach_verdict(lease, joiner, &domain).await {
            Ok(Verdict::Cleared) => {
                if has_zones {
                    joiner.veto.post_vetoes(lease);
                }
                lease.fabric.count_event("suspect_cleared");
                joiner.clear_suspects();
                joiner.close_spare_links();
            }
            Err(end) if find_suspect(&end).is_some_and(|member| domain.contains(&member)) => {
                // The members of a zone seldom fail at the same instant. The next vote includes this one.
                lease.to_partial().post_vote(Vote::None);
            }
            Err(end) if end.get_suspect().is_some() => {
                // With two failure domains missing, the failure is probably on this worker's side.
                joiner.clear_suspects();
                return end;
            }
            Ok(Verdict::LeaseLost) | Err(_) => return alarm,
        }
    }
}

/// Examines all members of `domain`, and votes against the lost ones. It fails if another member does.
async fn reach_verdict(
    lease: &Lease,
    joiner: &Joiner,
    domain: &[usize],
) -> Result<Verdict, SessionEnd> {
    let (fabric, others) = (&lease.fabric, &lease.to_partial().exclude_members(domain));
    let create_suspicion = |&member: &usize| {
        let link = &lease.links[member];
        Suspicion {
            joiner,
            others,
            member,
            link,
            reply: wait_for_reply(lease, link).boxed_local().shared(),
        }
    };
    let suspicions: Vec<_> = domain.iter().map(create_suspicion).collect();
    let examinations = try_join_all(suspicions.iter().map(Suspicion::examine_member));
    let losses = match others.run_with_heartbeats(examinations).await? {
        Ok(losses) => losses,
        Err(verdict) => return Ok(verdict),
    };
    let suspects: Vec<_> =
        suspicions.iter().zip(&losses).filter(|it| it.1.is_some()).map(|it| it.0).collect();
    let Some(loss) = JoinError::find_weakest_evidence(losses.into_iter().flatten()) else {
        return Ok(Verdict::Cleared);
    };
    let members: Vec<_> = suspects.iter().map(|suspect| suspect.member).collect();
    let survivors = lease.to_partial().exclude_members(&members);
    joiner.open_spare_links(&survivors);
    let time_limit = get_silence_timeout(fabric) / 2 + VOTE_ROUND_TRIPS * fabric.get_round_trip();
    let reply = select_all(suspects.iter().map(|suspect| suspect.reply.clone()));
    let vote = survivors.run_vote(
        joiner,
        false,
        || loss.clone(),
        fabric.run_with_timeout(time_limit, reply),
    );
    Ok(survivors
        .run_with_heartbeats(vote)
        .await?
        .ok()
        .flatten()
        .map_or(Verdict::LeaseLost, |it| it.0))
}

/// Waits for a reply on the `link` to a suspect, or for a part of one, since the ping waits behind the backlog of
/// `lease`. It stays pending if the link is broken.
async fn wait_for_reply(lease: &Lease, link: &Link) -> Verdict {
    match select(link.ping(), pin!(wait_for_progress(&lease.fabric, lease.id, link))).await {
        Either::Left((Ok(_), _)) | Either::Right(_) => Verdict::Cleared,
        Either::Left((Err(LinkError::Disconnected(_)), _)) => pending().await,
        Either::Left((Err(_), _)) => Verdict::LeaseLost,
    }
}

struct Suspicion<'a> {
    joiner: &'a Joiner,
    /// The lease, without the failure domain of the suspect.
    others: &'a PartialLease,
    member: usize,
    /// The link of the lease to the suspect.
    link: &'a Link,
    /// The result of [`wait_for_reply`] on that link.
    reply: Shared<LocalBoxFuture<'a, Verdict>>,
}

impl Suspicion<'_> {
    /// Returns the evidence that the member is lost, or `None` if it has replied. It fails if the lease is lost.
    async fn examine_member(&self) -> Result<Option<JoinError>, Verdict> {
        let address = self.link.get_address();
        let evidence = async {
            match select(pin!(self.probe_suspect()), pin!(self.confirm_silence())).await {
                Either::Left((loss, _)) => loss,
                Either::Right(_) => Some(JoinError::from_silence(address)),
            }
        };
        let (fabric, timeout) = (&self.others.fabric, get_silence_timeout(&self.others.fabric));
        let verdict = match select(self.reply.clone(), pin!(evidence)).await {
            Either::Left((verdict, _)) => verdict,
            Either::Right((Some(loss), _)) => {
                self.joiner.add_suspect(address);
                return Ok(Some(loss));
            }
            Either::Right((None, _)) => {
                // Only the link is known to be slow or broken.
                self.joiner.remove_suspect(address);
                let failure = pin!(self.link.wait_for_failure());
                match fabric.run_with_timeout(timeout, select(self.reply.clone(), failure)).await {
                    Some(Either::Left((verdict, _))) => verdict,
                    _ => Verdict::LeaseLost,
                }
            }
        };
        match verdict {
            Verdict::Cleared => Ok(None),
            Verdict::LeaseLost => Err(verdict),
        }
    }

    /// Opens a new connection to the suspect, which waits behind no backlog of this worker. Returns
    /// the evidence of a loss, or `None` if the member runs or cannot be probed.
    async fn probe_suspect(&self) -> Option<JoinError> {
        let PartialLease { fabric, configuration, .. } = self.others;
        let incarnation = configuration.members[self.member].incarnation;
        let error = match Contact::connect(fabric, self.link.get_address()).await {
            Ok(contact) if contact.info.incarnation == incarnation => return None,
            Ok(contact) => {
                let (mut replies, address) = (Replies::default(), self.link.get_address());
                replies.record_reply(address, Some(contact.info.incarnation));
                replies.describe_absence(configuration, incarnation, address)
            }
            Err(error) => error,
        };
        if !matches!(error, JoinError::Restarted { .. }) {
            // The cause may be a lack of file descriptors, on either side.
            self.link.wait_for_failure().await;
        }
        (!matches!(error, JoinError::OutOfResources { .. })).then_some(error)
    }

    /// Waits for the second half of the silence timeout, which starts when the other failure domains have
    /// replied. A worker that was cut off itself thus blames no member.
    async fn confirm_silence(&self) {
        let fabric = &self.others.fabric;
        join_all(self.others.list_links().map(|(_, link)| link.ping())).await;
        sleep_in_steps(fabric, get_silence_timeout(fabric) / 2).await;
    }
}
