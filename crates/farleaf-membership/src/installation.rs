//! The installation of an accepted planned change, once every worker is [drained](crate::drain).

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};

use super::configuration::Configuration;
use super::contact::sleep_randomly;
use super::drain::get_drain_timeout;
use super::error::JoinError;
use super::joiner::Joiner;
use super::lease::{OpenLink, PartialLease};
use super::report::{Report, Reporter, read_reports};

/// After the timeout of the drain, the other workers take over from the proposer one by one, at intervals of this
/// time and [`TAKEOVER_ROUND_TRIPS`].
const TAKEOVER_INTERVAL: Duration = Duration::from_millis(50);
const TAKEOVER_ROUND_TRIPS: u32 = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

impl PartialLease {
    /// Raises the epochs once the workers have drained, which ends the lease.
    /// `stored` is the next configuration, if this worker has stored it as the proposer.
    pub(super) async fn install_accepted_change(
        &self,
        joiner: &Joiner,
        stored: Option<Rc<Configuration>>,
    ) -> Result<(), JoinError> {
        joiner.open_spare_links(self);
        let Some(next) = stored else { return self.take_over_change(joiner).await };
        self.wait_for_drain().await?;
        joiner.record_installation(next.clone());
        self.raise_epochs(&next).await
    }

    /// Installs the accepted change and fails, if a session must not precede that change. The lease is open on all
    /// members, and has no session.
    ///
    /// Such a change may be a reinstatement. Or Farleaf 0.5.0 has chosen it to finish moves, of which this release
    /// knows nothing: even a drained session repairs and settles, and would not write to their targets.
    pub(super) async fn install_change_before_session(
        &self,
        joiner: &Joiner,
    ) -> Result<(), JoinError> {
        if self.configuration.list_just_evicted().is_empty()
            && self.configuration.level3_body.is_none()
        {
            return Ok(());
        }
        self.report_drained();
        self.install_accepted_change(joiner, None).await?;
        Err(JoinError::Reconfiguring)
    }

    async fn wait_for_drain(&self) -> Result<(), JoinError> {
        let is_drained =
            |it: &Reporter| it.has_posted(Report::Drained) || it.has_posted(Report::Abstention);
        let poll_reports = async {
            while !read_reports(&self.get_drain_witness().link).await?.iter().all(is_drained) {
                self.fabric.sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        let timeout = get_drain_timeout(&self.configuration);
        self.fabric.run_with_timeout(timeout, poll_reports).await.unwrap_or_else(|| {
            if !timeout.is_zero() {
                self.fabric.count_event("planned_change_forced");
            }
            Ok(())
        })
    }

    /// Finishes the change if its proposer does not. A proposer that has lost its ballot does not
    /// know that it was the last, so the worker in the lowest slot waits for the drain only.
    async fn take_over_change(&self, joiner: &Joiner) -> Result<(), JoinError> {
        let (fabric, OpenLink { link, slot }) = (&self.fabric, self.get_drain_witness());
        let interval = TAKEOVER_INTERVAL + TAKEOVER_ROUND_TRIPS * fabric.get_round_trip();
        let takeover = async {
            let is_before =
                |it: &&Reporter| it.lease.slot < *slot && !it.has_posted(Report::Abstention);
            let rank = read_reports(link).await?.iter().filter(is_before).count() as u32;
            match rank {
                0 => self.wait_for_drain().await?,
                _ => fabric.sleep(get_drain_timeout(&self.configuration) + interval * rank).await,
            }
            loop {
                self.fabric.count_event("interrupted_change_resumed");
                self.install_next(joiner, None).await?;
                sleep_randomly(fabric, interval * (rank + 1)).await;
            }
        };
        match select(pin!(takeover), pin!(self.probe_epoch())).await {
            Either::Left((result, _)) => result,
        }
    }
}
