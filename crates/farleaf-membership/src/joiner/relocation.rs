//! Records the addresses of members that have moved to another address of the configuration.
//!
//! Any other address is never recorded, since it may lead to the member from one process only.

use std::cell::RefCell;
use std::collections::BTreeMap;

use farleaf_fabric::Incarnation;
use futures::StreamExt;

use super::search::probe_addresses;
use crate::change::Change;
use crate::configuration::Configuration;
use crate::lease::Lease;

/// By member: the last address at which both this worker and a configuration had it.
///
/// A stale host name leads processes to different servers. If a member has not moved for this worker,
/// it leaves the configuration as another one has changed it, so the changes do not alternate forever.
#[derive(Default)]
pub(crate) struct AgreedAddresses(RefCell<BTreeMap<Incarnation, String>>);

impl AgreedAddresses {
    /// Returns the change that gives the moved members of `lease` their addresses, if there are any.
    pub(crate) async fn prepare_relocation(&self, lease: &Lease) -> Option<Change> {
        let configuration = &lease.configuration;
        let addresses = configuration.list_assigned_addresses();
        // By index into `addresses`.
        let mut found: Vec<_> =
            (addresses.iter()).map(|address| lease.find_link(address)).collect();
        if (0..lease.links.len()).any(|member| !found.contains(&Some(member))) {
            // The link of that member has an address that only this process knows.
            let unknown = addresses.iter().zip(&found).filter(|it| it.1.is_none());
            let unknown: Vec<_> = unknown.map(|it| it.0.clone()).collect();
            let mut probes = probe_addresses(&lease.fabric, unknown);
            while let Some((address, contact)) = probes.next().await {
                let index = addresses.iter().position(|it| *it == address).expect("it was probed");
                found[index] =
                    contact.and_then(|it| configuration.find_member(it.info.incarnation));
            }
        }
        let (mut agreed, mut moves) = (self.0.borrow_mut(), Vec::new());
        agreed.retain(|&incarnation, _| configuration.find_member(incarnation).is_some());
        for (index, member) in configuration.members.iter().enumerate() {
            if found[index] == Some(index) {
                agreed.insert(member.incarnation, member.address.clone());
            } else if let Some(target) = found.iter().position(|&it| it == Some(index))
                && agreed.get(&member.incarnation) != Some(&addresses[target])
            {
                moves.push((index as u8, target as u8));
            }
        }
        (!moves.is_empty()).then_some(Change::Relocate { moves })
    }
}

impl Configuration {
    /// Returns the addresses of the members, and then those of the evicted servers.
    fn list_assigned_addresses(&self) -> Vec<String> {
        let members = self.members.iter().map(|member| &member.address);
        members.chain(self.list_evicted_addresses()).cloned().collect()
    }

    /// Exchanges the address of each member of `moves` with the assigned address at the given index.
    pub(crate) fn relocate_members(&mut self, moves: &[(u8, u8)]) {
        let addresses = self.list_assigned_addresses();
        for &(member, target) in moves {
            let old = self.members[usize::from(member)].address.clone();
            let new = &addresses[usize::from(target)];
            let former_members = self.former_members.iter_mut().map(|it| &mut it.member);
            let members = self.members.iter_mut().chain(former_members).map(|it| &mut it.address);
            for address in members.chain(self.evicted_servers.iter_mut().map(|it| &mut it.address))
            {
                if *address == old {
                    address.clone_from(new);
                } else if address == new {
                    address.clone_from(&old);
                }
            }
        }
    }
}
