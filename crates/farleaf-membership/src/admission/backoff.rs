//! Delays the readmission of a server whose previous one has failed. Each attempt ends all sessions several times.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_fabric::{Epoch, SeededBug, Timestamp};

use crate::lease::Lease;

/// The delay after the first failure, and how often further ones double it.
const INITIAL_DELAY: Duration = Duration::from_secs(2);
const MAX_DOUBLINGS: u32 = 5;

/// By address: the servers that a worker has seen evicted, until they have their replicas again.
#[derive(Default)]
pub(crate) struct ReadmissionBackoff(RefCell<BTreeMap<String, Eviction>>);

struct Eviction {
    /// The first epoch without the server.
    epoch: Epoch,
    /// The number of successive readmissions that have ended in an eviction.
    failure_count: u32,
    retry_at: Timestamp,
}

impl ReadmissionBackoff {
    /// Records the evictions and the finished readmissions in the configuration of a new `lease`.
    pub(crate) fn record_configuration(&self, lease: &Lease) {
        let (configuration, now) = (&lease.configuration, lease.fabric.get_time());
        let mut evictions = self.0.borrow_mut();
        if !configuration.has_unfinished_plan() {
            evictions.retain(|address, _| configuration.find_evicted(address).is_some());
        }
        for server in &configuration.evicted_servers {
            let first = Eviction { epoch: server.epoch, failure_count: 0, retry_at: now };
            let eviction = evictions.entry(server.address.clone()).or_insert(first);
            if eviction.epoch < server.epoch {
                let delay = INITIAL_DELAY * (1 << eviction.failure_count.min(MAX_DOUBLINGS));
                let failure_count = eviction.failure_count + 1;
                *eviction = Eviction { epoch: server.epoch, failure_count, retry_at: now + delay };
            }
        }
    }

    /// Returns whether the evicted server at `index` must wait. It never does while a shard lacks a backup.
    pub(crate) fn is_delayed(&self, lease: &Lease, index: usize) -> bool {
        let (address, now) =
            (&lease.configuration.evicted_servers[index].address, lease.fabric.get_time());
        lease.configuration.has_all_backups()
            && self.0.borrow().get(address).is_some_and(|eviction| now < eviction.retry_at)
            && !lease.fabric.has_bug(SeededBug("readmit-without-backoff"))
    }
}
