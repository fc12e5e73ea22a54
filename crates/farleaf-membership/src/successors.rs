//! Finds the empty servers that replace the missing members in a recovery.

use std::collections::BTreeSet;

use farleaf_fabric::Epoch;
use futures::future::join_all;

use super::admission::claim_candidate;
use super::change::{Change, MAX_SUCCESSORS, Successor};
use super::configuration::{MAX_ADDRESS_BYTES, Member};
use super::contact::Contact;
use super::error::{ChangeError, JoinError};
use super::lease::PartialLease;
use super::metadata::Proposal;

impl PartialLease {
    /// Returns the result of `create_change` for the restarted servers at the addresses of the members
    /// with `errors`. While the lost shards have no room, it adds the empty servers at evicted
    /// addresses and at `seed_addresses`.
    pub(super) async fn choose_successors(
        &self,
        errors: &[Option<JoinError>],
        seed_addresses: &[String],
        create_change: impl Fn(Vec<Successor>) -> Change,
    ) -> Result<Change, ChangeError> {
        let (configuration, missing) = (&self.configuration, self.list_missing());
        // The empty server may run at an address that another server has left. It still gets that of the
        // missing member, so that both stay in the configuration until a relocation.
        let claims = missing.iter().filter_map(|&member| match &errors[member] {
            Some(JoinError::Restarted { address, .. }) => {
                Some(self.claim_successor(member, address))
            }
            _ => None,
        });
        let mut incarnations = BTreeSet::new();
        let mut successors: Vec<_> = (join_all(claims).await.into_iter().flatten())
            .filter(|it| incarnations.insert(it.incarnation))
            .take(MAX_SUCCESSORS)
            .collect();
        let addresses = configuration.list_evicted_addresses().chain(seed_addresses);
        let mut spare_addresses = addresses
            .filter(|it| configuration.find_address(it).is_none() && it.len() <= MAX_ADDRESS_BYTES);
        loop {
            let change = create_change(successors.clone());
            if !Proposal::can_store(&change) {
                return Err(ChangeError::NoRoomForLostShards);
            }
            let Err(error) = configuration.apply(&change) else { return Ok(change) };
            let is_vacant =
                |&&member: &&usize| successors.iter().all(|it| member != usize::from(it.member));
            let (&member, address) =
                missing.iter().find(is_vacant).zip(spare_addresses.next()).ok_or(error)?;
            let spare = self.claim_successor(member, address).await;
            let spare = spare.filter(|it| incarnations.insert(it.incarnation));
            successors.extend(spare.map(|it| Successor { address: Some(address.clone()), ..it }));
        }
    }

    /// Claims the server at `address` for the missing `member`, if it is empty and fits the pool.
    async fn claim_successor(&self, member: usize, address: &str) -> Option<Successor> {
        let Self { fabric, configuration, .. } = self;
        let contact = Contact::connect(fabric, address).await.ok()?;
        let extent_count = Member::count_extents(&contact.info, configuration.geometry);
        let claim = claim_candidate(&contact.link, configuration.pool_id);
        let is_usable = contact.info.epoch == Epoch(0)
            && configuration.find_member(contact.info.incarnation).is_none()
            && configuration.matches_scratch(&contact.info)
            && extent_count > 0
            && contact.run_with_lease(fabric, claim).await.ok()?;
        let incarnation = contact.info.incarnation;
        is_usable.then_some(Successor {
            member: member as u8,
            address: None,
            incarnation,
            extent_count,
        })
    }
}
