//! A session that hears from no member is *suspended*: its owner runs none of its tasks, as if it were paused.
//!
//! The worker cannot tell a stall of all servers from a cut of its own replies, so it lets each server decide. Its
//! heartbeats stop. A running server then ends the lease, and a stalled one does not, since it counts only its running time.
//!
//! A forced recovery may give up some members meanwhile. So the session uses no reply until every member has
//! confirmed the lease again.

use std::cell::RefCell;
use std::pin::pin;

use farleaf_fabric::{Notify, SeededBug};
use futures::future::{Either, join_all, select};

use super::contact::{Contact, limit_request, list_leases};
use super::error::SessionEnd;
use super::heartbeat::{count_link_bytes, wait_for_tick};
use super::joiner::{Joiner, MAX_RETRY_DELAY};
use super::lease::Lease;

#[derive(Default)]
pub(super) struct Suspension {
    /// The silence that has suspended the session.
    cause: RefCell<Option<SessionEnd>>,
    resumed: Notify,
}

impl Suspension {
    #[inline]
    pub(super) fn is_active(&self) -> bool {
        self.cause.borrow().is_some()
    }

    /// Suspends the session for `cause`, and returns once it has resumed.
    pub(super) async fn suspend_session(&self, cause: SessionEnd) {
        self.cause.replace(Some(cause));
        self.resumed.wait_until(|| !self.is_active()).await;
    }

    /// Resumes the session once every member has confirmed `lease`. It fails if the session must end instead.
    pub(super) async fn resume_session(
        &self,
        lease: &Lease,
        joiner: &Joiner,
    ) -> Result<(), SessionEnd> {
        let cause = self.cause.borrow().clone().expect("the session is suspended");
        joiner.set_last_error(cause.clone().into());
        let is_live =
            match select(pin!(wait_for_link(lease)), pin!(probe_lease(lease, joiner))).await {
                Either::Left(((), _)) => true,
                Either::Right((is_live, _)) => is_live,
            };
        if !is_live {
            return Err(cause);
        }
        if !lease.fabric.has_bug(SeededBug("resume-at-first-reply")) {
            let pings = join_all(lease.links.iter().map(|link| link.ping()));
            // The monitor of its link reports a ping that has failed.
            let confirmations = async {
                if pings.await.iter().any(Result::is_err) {
                    std::future::pending().await
                }
            };
            lease.run_with_heartbeats(confirmations).await?;
        }
        lease.fabric.count_event("session_resumed");
        joiner.clear_last_error();
        self.cause.take();
        self.resumed.notify_all();
        Ok(())
    }
}

/// Returns at the first tick by which a link of `lease` has made progress or has failed.
async fn wait_for_link(lease: &Lease) {
    let (links, initial_count) = (&lease.links, count_link_bytes(&lease.links));
    while count_link_bytes(links) == initial_count
        && links.iter().all(|it| it.get_error().is_none())
    {
        wait_for_tick(&lease.fabric, lease.id).await;
        // A server whose disk stalls still replies, and expects heartbeats.
        links.iter().for_each(|link| link.renew_lease());
    }
}

/// Opens new connections until a server answers that should have `lease` or is in a later epoch, and returns whether
/// the lease is live there. After a long cut, TCP retransmits only rarely on the links of the lease.
async fn probe_lease(lease: &Lease, joiner: &Joiner) -> bool {
    let configuration = &lease.configuration;
    let is_relevant = |Contact { link, info, .. }: &Contact| {
        info.epoch > configuration.epoch
            || configuration.find_member(info.incarnation).is_some()
            || lease.find_link(link.get_address()).is_some()
    };
    loop {
        let contacts = joiner.survey_servers().await.unwrap_or_default();
        if let Some(Contact { link, .. }) = contacts.into_iter().find(is_relevant) {
            let listing = limit_request(&lease.fabric, link.get_address(), list_leases(&link));
            if let Ok(table) = listing.await {
                return table
                    .leases
                    .iter()
                    .any(|it| it.id == lease.id && it.ended_for_ms.is_none());
            }
        }
        lease.fabric.sleep(MAX_RETRY_DELAY).await;
    }
}
