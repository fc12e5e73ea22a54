//! Finds an evicted server that runs at an address which the configuration does not have.

use std::cell::RefCell;
use std::collections::BTreeMap;

use farleaf_fabric::Epoch;
use futures::StreamExt;
use futures::future::ready;

use super::Joiner;
use super::search::probe_addresses;
use crate::configuration::EvictedServer;
use crate::heartbeat::get_silence_timeout;
use crate::lease::{Lease, PartialLease};

/// By the address of a member or an evicted server: where this worker has last reached it, if elsewhere.
#[derive(Default)]
pub(super) struct LastLocations(RefCell<BTreeMap<String, String>>);

impl LastLocations {
    pub(super) fn record_members(&self, lease: &PartialLease) {
        let (configuration, mut locations) = (&lease.configuration, self.0.borrow_mut());
        locations.retain(|address, _| configuration.find_evicted(address).is_some());
        for (member, link) in lease.list_links() {
            let address = &configuration.members[member].address;
            if address != link.get_address() {
                locations.insert(address.clone(), link.get_address().to_owned());
            }
        }
    }
}

impl Joiner {
    /// Returns the address at which `evicted` runs, or an empty server that has replaced it. That is its own,
    /// unless one that only this process knows has answered.
    pub(crate) async fn locate_evicted(&self, lease: &Lease, evicted: &EvictedServer) -> String {
        let (fabric, configuration) = (&self.fabric, &lease.configuration);
        let last_location = self.last_locations.0.borrow().get(&evicted.address).cloned();
        let mut addresses = lease.to_partial().list_other_addresses(self);
        addresses.retain(|address| configuration.find_evicted(address).is_none());
        let mut matches = probe_addresses(fabric, addresses).filter_map(|(address, contact)| {
            let is_match = contact.is_some_and(|it| {
                it.info.incarnation == evicted.incarnation
                    || it.info.epoch == Epoch(0) && last_location.as_ref() == Some(&address)
            });
            ready(is_match.then_some(address))
        });
        let found = fabric.run_with_timeout(get_silence_timeout(fabric), matches.next()).await;
        let Some(address) = found.flatten() else { return evicted.address.clone() };
        // After its reset, only this identifies the server.
        self.last_locations.0.borrow_mut().insert(evicted.address.clone(), address.clone());
        address
    }
}
