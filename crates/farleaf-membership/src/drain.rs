//! Lets the writes of a worker finish before an event that ends its session.
//!
//! A write in flight at the end of its session would have an unknown outcome. Two such events are known in
//! advance: a planned change, and the stop that a memory server announces. The worker then starts no write, and
//! reports when it is *drained*. It keeps its session, and with it its reads and the writes that others delegate to it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::STOP_BIT;
use farleaf_fabric::{Link, Notify, SeededBug};
use futures::future::join_all;

use super::configuration::Configuration;
use super::lease::{Lease, OpenLink, PartialLease};
use super::report::Report;

/// A planned change or a stop waits at most this long for a drain.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// Replaces [`DRAIN_TIMEOUT`] while a shard has no backup, since its writes cannot finish.
const DEGRADED_DRAIN_TIMEOUT: Duration = Duration::from_millis(50);

/// The drain of one lease.
pub(super) struct Drain {
    lease: Rc<Lease>,
    is_requested: Cell<bool>,
    is_finished: Cell<bool>,
    changed: Notify,
}

pub(super) fn has_announced_stop(link: &Link) -> bool {
    link.get_lease_table_version() & STOP_BIT != 0
}

pub(super) fn get_drain_timeout(configuration: &Configuration) -> Duration {
    if configuration.has_moves() {
        // No write starts in such an epoch.
        Duration::ZERO
    } else if configuration.has_all_backups() {
        DRAIN_TIMEOUT
    } else {
        DEGRADED_DRAIN_TIMEOUT
    }
}

impl Drain {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        let is_requested = lease.is_changing || lease.links.iter().any(|it| has_announced_stop(it));
        let (is_finished, changed) = Default::default();
        Self { lease, is_requested: is_requested.into(), is_finished, changed }
    }

    #[inline]
    pub(super) fn is_requested(&self) -> bool {
        self.is_requested.get()
    }

    pub(super) fn request_drain(&self) {
        self.is_requested.set(true);
        self.changed.notify_all();
    }

    pub(super) async fn wait_for_request(&self) {
        self.changed.wait_until(|| self.is_requested()).await;
    }

    /// Reports that this worker has no write in flight, and starts none.
    pub(super) fn report_drained(&self) {
        self.is_finished.set(true);
        self.changed.notify_all();
        self.lease.to_partial().report_drained();
    }

    /// Requests the drain when a member announces its stop, and then accepts that stop.
    pub(super) async fn accept_stops(&self) {
        let Lease { fabric, configuration, links, .. } = &*self.lease;
        let accept_stop = async |link: &Rc<Link>| {
            while !has_announced_stop(link) {
                link.wait_for_lease_table_change(link.get_lease_table_version()).await;
            }
            if !fabric.has_bug(SeededBug("accept-stop-without-drain")) {
                self.request_drain();
                let drain = self.changed.wait_until(|| self.is_finished.get());
                fabric.run_with_timeout(get_drain_timeout(configuration), drain).await;
            }
            fabric.count_event("stop_accepted");
            drop(link.call(&Call::AcceptStop));
        };
        join_all(links.iter().map(accept_stop)).await;
    }
}

impl PartialLease {
    /// Tells the proposer of a planned change that this worker is drained.
    pub(super) fn report_drained(&self) {
        Report::Drained.post(self.id, self.get_drain_witness());
    }

    /// Returns the member that collects these reports, and those of backlogs.
    pub(super) fn get_drain_witness(&self) -> &OpenLink {
        self.members.last().and_then(Option::as_ref).expect("a session has every member")
    }
}
