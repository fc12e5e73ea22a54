//! Keeps a server that most processes cannot reach from being readmitted by the others.
//!
//! A worker that reports the same address in two epochs, without a lease on it in between, would have it
//! evicted after each readmission. So it goes on reporting that server, as a *veto*, until it reaches it.

use std::cell::RefCell;
use std::time::Duration;

use farleaf_fabric::Epoch;

use super::configuration::EvictedServer;
use super::contact::Contact;
use super::error::JoinError;
use super::joiner::Joiner;
use super::lease::{Lease, OpenLink};
use super::report::{Report, Votes, read_reports};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The last member that a worker has reported, until it has a lease there again.
#[derive(Default)]
pub(super) struct Veto(RefCell<Option<ReportedMember>>);

struct ReportedMember {
    address: String,
    epoch: Epoch,
    is_repeated: bool,
}

impl Veto {
    pub(super) fn record_report(&self, address: &str, epoch: Epoch) {
        let earlier = self.0.take().filter(|it| it.address == address);
        let is_repeated = earlier.is_some_and(|it| it.is_repeated || it.epoch < epoch);
        self.0.replace(Some(ReportedMember { address: address.to_owned(), epoch, is_repeated }));
    }

    pub(super) fn withdraw_report(&self, address: &str) {
        self.0.borrow_mut().take_if(|it| it.address == address);
    }

    /// Posts the veto of this worker, if it has one, and withdraws it once the server answers.
    pub(super) async fn maintain_report(&self, joiner: &Joiner, lease: &Lease) {
        let address =
            self.0.borrow().as_ref().filter(|it| it.is_repeated).map(|it| it.address.clone());
        let Some(evicted) = address.and_then(|it| lease.configuration.find_evicted(&it)) else {
            return;
        };
        let witness = OpenLink { link: lease.links[0].clone(), slot: lease.slots[0] };
        Report::Suspect(evicted.incarnation).post(lease.id, &witness);
        while Contact::connect(&lease.fabric, &joiner.locate_evicted(lease, evicted).await)
            .await
            .is_err()
        {
            lease.fabric.sleep(PROBE_INTERVAL).await;
        }
        self.withdraw_report(&evicted.address);
        Report::None.post(lease.id, &witness);
    }
}

/// Returns whether enough processes have a veto against `evicted` to evict it again.
pub(super) async fn check_vetoed(
    lease: &Lease,
    evicted: &EvictedServer,
) -> Result<bool, JoinError> {
    let (voters, report) =
        (read_reports(&lease.links[0]).await?, Report::Suspect(evicted.incarnation));
    Ok(Votes::count(&lease.fabric, &voters, report).exceeds_fraction(1, 2))
}
