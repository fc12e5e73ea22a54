//! Finds the empty servers that replace the missing members in a recovery.

use farleaf_fabric::Epoch;
use futures::future::join_all;

use super::change::{Change, MAX_SUCCESSORS, Successor};
use super::configuration::{MAX_ADDRESS_BYTES, Member};
use super::contact::Contact;
use super::error::{ChangeError, JoinError};
use super::format::claim_server;
use super::lease::PartialLease;
use super::metadata::RecordSlot;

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
        let has_restarted = |it: &&usize| matches!(errors[**it], Some(JoinError::Restarted { .. }));
        let claims = missing.iter().filter(has_restarted).map(|&it| self.claim_successor(it, None));
        let mut successors: Vec<_> =
            join_all(claims).await.into_iter().flatten().take(MAX_SUCCESSORS).collect();
        let addresses = configuration.list_evicted_addresses().chain(seed_addresses);
        let mut spare_addresses = addresses
            .filter(|it| configuration.find_address(it).is_none() && it.len() <= MAX_ADDRESS_BYTES);
        loop {
            let change = create_change(successors.clone());
            if !RecordSlot::for_proposal(configuration.epoch, 0).can_store(&change) {
                return Err(ChangeError::NoRoomForLostShards);
            }
            let Err(error) = configuration.apply(&change) else { return Ok(change) };
            let is_vacant =
                |&&member: &&usize| successors.iter().all(|it| member != usize::from(it.member));
            let (&member, address) =
                missing.iter().find(is_vacant).zip(spare_addresses.next()).ok_or(error)?;
            let spare = self.claim_successor(member, Some(address.clone())).await;
            let is_new = |spare: &Successor| {
                configuration.find_member(spare.incarnation).is_none()
                    && successors.iter().all(|it| it.incarnation != spare.incarnation)
            };
            successors.extend(spare.filter(is_new));
        }
    }

    /// Claims the server at `address`, or else at the address of the missing `member`, if it is empty and
    /// fits the pool.
    async fn claim_successor(&self, member: usize, address: Option<String>) -> Option<Successor> {
        let Self { fabric, configuration, .. } = self;
        let target = address.as_ref().unwrap_or(&configuration.members[member].address);
        let contact = Contact::connect(fabric, target).await.ok()?;
        let extent_count = Member::count_extents(&contact.info, configuration.geometry);
        let claim = claim_server(&contact.link, configuration.pool_id);
        let is_usable = contact.info.epoch == Epoch(0)
            && configuration.matches_scratch(&contact.info)
            && extent_count > 0
            && contact.run_with_lease(fabric, claim).await.ok()?;
        let incarnation = contact.info.incarnation;
        is_usable.then_some(Successor { member: member as u8, address, incarnation, extent_count })
    }
}
