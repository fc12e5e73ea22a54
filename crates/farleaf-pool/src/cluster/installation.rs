//! The installation of an accepted planned change.
//!
//! A new epoch ends every lease, and a write in flight would have an unknown outcome. So each worker
//! first finishes its own writes and reports that it is *drained*. It keeps its session, and with it
//! its reads and the writes that others delegate to it, until the proposer raises the epochs.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};

use super::configuration::Configuration;
use super::contact::sleep_randomly;
use super::error::JoinError;
use super::joiner::Joiner;
use super::lease::{OpenLink, PartialLease};
use super::report::{Report, read_reports};

/// The proposer waits at most this long for the other workers to drain.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// Replaces [`DRAIN_TIMEOUT`] while a shard has no backup, since its writes cannot finish.
const DEGRADED_DRAIN_TIMEOUT: Duration = Duration::from_millis(50);
/// The other workers take over from the proposer at a random time between one and two of these
/// after its timeout.
const TAKEOVER_DELAY: Duration = Duration::from_millis(100);
const TAKEOVER_ROUND_TRIPS: u32 = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(2);

impl PartialLease {
    /// Reports that this worker has no write in flight, and starts none.
    pub(super) fn report_drained(&self) {
        Report::Drained.post(self.id, self.get_drain_witness());
    }

    /// Returns the member that collects these reports. Votes use the first two.
    fn get_drain_witness(&self) -> &OpenLink {
        self.members.last().and_then(Option::as_ref).expect("a session has every member")
    }

    /// Raises the epochs once the workers have drained, which ends the lease.
    /// `stored` is the next configuration, if this worker has stored it as the proposer.
    pub(super) async fn install_accepted_change(
        &self,
        joiner: &Joiner,
        stored: Option<Rc<Configuration>>,
    ) -> Result<(), JoinError> {
        joiner.open_spare_links(self);
        let Some(next) = stored else { return self.take_over_change(joiner).await };
        let drain =
            self.fabric.run_with_timeout(self.get_drain_timeout(), self.wait_until_drained());
        if drain.await.transpose()?.is_none() && !self.configuration.has_moves() {
            self.fabric.count_event("planned_change_forced");
        }
        joiner.record_installation(next.clone());
        self.raise_epochs(&next).await
    }

    fn get_drain_timeout(&self) -> Duration {
        if self.configuration.has_moves() {
            // No write starts in such an epoch.
            Duration::ZERO
        } else if self.configuration.shards.iter().all(|shard| shard.has_backup()) {
            DRAIN_TIMEOUT
        } else {
            DEGRADED_DRAIN_TIMEOUT
        }
    }

    async fn wait_until_drained(&self) -> Result<(), JoinError> {
        loop {
            let reports = read_reports(&self.get_drain_witness().link).await?;
            if reports
                .iter()
                .all(|it| it.has_posted(Report::Drained) || it.has_posted(Report::Abstention))
            {
                return Ok(());
            }
            self.fabric.sleep(POLL_INTERVAL).await;
        }
    }

    /// Finishes the change if its proposer does not.
    async fn take_over_change(&self, joiner: &Joiner) -> Result<(), JoinError> {
        let delay = TAKEOVER_DELAY + TAKEOVER_ROUND_TRIPS * self.fabric.get_round_trip();
        let takeover = async {
            self.fabric.sleep(self.get_drain_timeout() + delay).await;
            loop {
                sleep_randomly(&self.fabric, delay).await;
                self.fabric.count_event("interrupted_change_resumed");
                self.install_next(joiner, None).await?;
            }
        };
        match select(pin!(takeover), pin!(self.probe_epoch())).await {
            Either::Left((result, _)) => result,
        }
    }
}
