//! Finds the empty servers that replace the missing members in a recovery.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use farleaf_fabric::{Epoch, FormatLevel, Zone};
use futures::future::join_all;

use super::admission::claim_candidate;
use super::change::{Change, MAX_SUCCESSORS, Successor};
use super::configuration::{MAX_ADDRESS_BYTES, Member};
use super::contact::Contact;
use super::error::{ChangeError, JoinError};
use super::lease::PartialLease;
use super::metadata::Proposal;

/// By reported name: the zone of the successors that have it.
type ChosenZones = RefCell<BTreeMap<Zone, Option<Zone>>>;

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
        let zones = ChosenZones::default();
        // The empty server may run at an address that another server has left. It still gets that of the
        // missing member, so that both stay in the configuration until a relocation.
        let claims = missing.iter().filter_map(|&member| match &errors[member] {
            Some(JoinError::Restarted { address, .. }) => {
                Some(self.claim_successor(member, address, &zones))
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
            let address = spare_addresses.next().filter(|_| successors.len() < missing.len());
            let spare = self.claim_spare(address.ok_or(error)?, &successors, &zones).await;
            successors.extend(spare.filter(|it| incarnations.insert(it.incarnation)));
        }
    }

    /// Claims the server at `location` for the missing `member`.
    async fn claim_successor(
        &self,
        member: usize,
        location: &str,
        zones: &ChosenZones,
    ) -> Option<Successor> {
        let contact = Contact::connect(&self.fabric, location).await.ok()?;
        self.choose_successor_zone(&self.configuration.members[member].address, &contact, zones)
            .await?;
        self.claim_empty_server(member, &contact).await
    }

    /// Claims the server at `address`, which is not that of a member, if a [`Successor`] can name its zone.
    async fn claim_spare(
        &self,
        address: &str,
        successors: &[Successor],
        zones: &ChosenZones,
    ) -> Option<Successor> {
        let configuration = &self.configuration;
        let contact = Contact::connect(&self.fabric, address).await.ok()?;
        let zone = self.choose_successor_zone(address, &contact, zones).await?;
        let has_any_zone = configuration.level >= FormatLevel::LEVEL_5;
        let has_recorded_zone =
            has_any_zone && configuration.find_evicted(address).is_some_and(|it| it.zone.is_some());
        let is_vacant =
            |&member: &usize| successors.iter().all(|it| member != usize::from(it.member));
        let vacancies = self.list_missing().into_iter().filter(is_vacant);
        let has_zone = |&member: &usize| {
            !configuration.has_zones()
                || has_recorded_zone
                || configuration.members[member].zone == zone
        };
        let Some(member) = vacancies
            .chain((0..configuration.members.len()).filter(|_| has_any_zone))
            .find(has_zone)
        else {
            tracing::warn!(
                address,
                "an empty server is not used, since no member that it could replace has its --zone"
            );
            return None;
        };
        let successor = self.claim_empty_server(member, &contact).await?;
        Some(Successor { address: Some(address.to_owned()), ..successor })
    }

    /// Returns the zone of the server of `contact` if it gets `address`, or `None` if it must stay out.
    async fn choose_successor_zone(
        &self,
        address: &str,
        contact: &Contact,
        zones: &ChosenZones,
    ) -> Option<Option<Zone>> {
        let zone = self.choose_candidate_zone(address, &contact.info).await;
        let zone =
            zone.inspect_err(|error| tracing::warn!(%error, "an empty server is not used")).ok()?;
        if contact
            .info
            .zone
            .is_some_and(|name| *zones.borrow_mut().entry(name).or_insert(zone) != zone)
        {
            tracing::warn!(
                address,
                "an empty server is not used, since one of another zone has its --zone"
            );
            return None;
        }
        Some(zone)
    }

    /// Claims the server of `contact` for `member`, if it is empty and fits the pool.
    async fn claim_empty_server(&self, member: usize, contact: &Contact) -> Option<Successor> {
        let Self { fabric, configuration, .. } = self;
        let extent_count = Member::count_extents(&contact.info, configuration.geometry);
        // The survivors may have older data than the pool of an earlier claim. A salvage copies their time.
        let claim = claim_candidate(&contact.link, configuration.pool_id, 0);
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
