//! What a lease does when one member fails or falls silent.
//!
//! The lease stays open on the other members and votes there. An eviction therefore waits for no
//! new connection, the shards of the other members stay available until the epoch rises, and a
//! false alarm costs no session.

use std::future::pending;
use std::pin::pin;

use farleaf_fabric::{Link, LinkError};
use futures::future::{Either, join_all, select};

use super::contact::Contact;
use super::error::{JoinError, SessionEnd};
use super::heartbeat::{TICK, get_silence_timeout, sleep_in_steps, wait_for_isolation};
use super::joiner::Joiner;
use super::joiner::search::Replies;
use super::lease::{Lease, PartialLease};

/// A vote gets half of the silence timeout and this many round trips. Then the fault is probably
/// this worker's link, and the other workers need its locks.
const VOTE_ROUND_TRIPS: u32 = 16;

enum Verdict {
    /// The suspect has replied on the link of the lease.
    Cleared,
    /// The lease has ended, or is of no further use.
    LeaseLost,
}

/// Sends the heartbeats of `lease`, votes against a lost member, and returns when the lease must
/// end. It leaves the suspect, if there is one, with `joiner`.
pub(super) async fn monitor_members(lease: &Lease, joiner: &Joiner) -> SessionEnd {
    let isolation = pin!(wait_for_isolation(&lease.fabric, lease.id, &lease.links));
    match select(pin!(resolve_alarms(lease, joiner)), isolation).await {
        Either::Left((end, _)) => end,
        Either::Right((end, _)) => {
            joiner.record_session_end(&end);
            joiner.clear_suspect();
            end
        }
    }
}

/// Reaches a verdict on each member that fails or falls silent, until one of them ends the lease.
async fn resolve_alarms(lease: &Lease, joiner: &Joiner) -> SessionEnd {
    if lease.links.len() == 1 {
        // No other member could hold a vote.
        return lease.to_partial().monitor_links(|| get_silence_timeout(&lease.fabric)).await;
    }
    // Silence is counted in whole ticks, so the alarm comes at about half of the timeout.
    let get_alarm_timeout = || (get_silence_timeout(&lease.fabric) - TICK) / 2;
    loop {
        let mut others = lease.to_partial();
        let alarm = others.monitor_links(get_alarm_timeout).await;
        joiner.record_session_end(&alarm);
        let suspect = alarm.get_suspect().and_then(|address| {
            // A member may answer at another address than its own.
            lease.links.iter().position(|link| link.get_address() == address)
        });
        let Some(suspect) = suspect else { return alarm };
        tracing::debug!(%alarm, "a member is suspected");
        others.members[suspect] = None;
        let suspicion = Suspicion { joiner, others: &others, suspect, link: &lease.links[suspect] };
        match others.run_with_heartbeats(suspicion.reach_verdict()).await {
            Ok(Verdict::Cleared) => {
                lease.fabric.count_event("suspect_cleared");
                joiner.clear_suspect();
                joiner.close_spare_links();
            }
            Err(end) if end.get_suspect().is_some() => {
                // With two members missing, the failure is probably on this worker's side.
                joiner.clear_suspect();
                return end;
            }
            Ok(Verdict::LeaseLost) | Err(_) => return alarm,
        }
    }
}

struct Suspicion<'a> {
    joiner: &'a Joiner,
    /// The lease, without the suspect.
    others: &'a PartialLease,
    suspect: usize,
    /// The link of the lease to the suspect.
    link: &'a Link,
}

impl Suspicion<'_> {
    async fn reach_verdict(&self) -> Verdict {
        let mut reply = pin!(self.wait_for_reply());
        let evidence = async {
            match select(pin!(self.probe_suspect()), pin!(self.confirm_silence())).await {
                Either::Left((loss, _)) => loss,
                Either::Right(_) => Some(JoinError::from_silence(self.link.get_address())),
            }
        };
        let (fabric, timeout) = (&self.others.fabric, get_silence_timeout(&self.others.fabric));
        let loss = match select(reply.as_mut(), pin!(evidence)).await {
            Either::Left((verdict, _)) => return verdict,
            Either::Right((loss, _)) => loss,
        };
        let Some(loss) = loss else {
            // Only the link is known to be slow or broken.
            self.joiner.clear_suspect();
            let failure = pin!(self.link.wait_for_failure());
            return match fabric.run_with_timeout(timeout, select(reply, failure)).await {
                Some(Either::Left((verdict, _))) => verdict,
                _ => Verdict::LeaseLost,
            };
        };
        self.joiner.open_spare_links(self.others);
        let time_limit = timeout / 2 + VOTE_ROUND_TRIPS * fabric.get_round_trip();
        let end = fabric.run_with_timeout(time_limit, reply);
        let vote = self.others.run_vote(self.joiner, self.suspect, false, || loss.clone(), end);
        vote.await.ok().flatten().unwrap_or(Verdict::LeaseLost)
    }

    /// Waits for a reply of the suspect to the lease. It stays pending if the link is broken.
    async fn wait_for_reply(&self) -> Verdict {
        match self.link.ping().await {
            Ok(_) => Verdict::Cleared,
            Err(LinkError::Disconnected(_)) => pending().await,
            Err(_) => Verdict::LeaseLost,
        }
    }

    /// Opens a new connection to the suspect, which waits behind no backlog of this worker. Returns
    /// the evidence of a loss, or `None` if the member runs or cannot be probed.
    async fn probe_suspect(&self) -> Option<JoinError> {
        let PartialLease { fabric, configuration, .. } = self.others;
        let incarnation = configuration.members[self.suspect].incarnation;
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

    /// Waits for the second half of the silence timeout, which starts when all other members have
    /// replied. A worker that was cut off itself thus blames no member.
    async fn confirm_silence(&self) {
        let fabric = &self.others.fabric;
        join_all(self.others.list_links().map(|(_, link)| link.ping())).await;
        sleep_in_steps(fabric, get_silence_timeout(fabric) / 2).await;
    }
}
