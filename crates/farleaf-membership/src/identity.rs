//! Verifies that the addresses that a process was given lead to one pool.

use farleaf_fabric::{Epoch, Fabric, SeededBug};
use futures::StreamExt;
use futures::future::try_join_all;

use super::configuration::Configuration;
use super::contact::{Contact, limit_request};
use super::error::JoinError;
use super::joiner::Joiner;
use super::joiner::search::{Replies, try_probe_addresses};
use super::metadata::{CLAIM_WORD, read_word};
use super::starts::read_start_records;

/// Fails if a server at one of `seed_addresses` belongs to another pool than `configuration`, which
/// was read from the first of `contacts`, or is in a later epoch.
///
/// The server of another pool may be the first to answer. So the addresses that are not among
/// `contacts` are awaited, unless most of `seed_addresses` have answered as members.
pub(super) async fn confirm_pool(
    joiner: &Joiner,
    seed_addresses: &[String],
    configuration: &Configuration,
    contacts: &[&Contact],
) -> Result<(), JoinError> {
    let fabric = &joiner.fabric;
    if fabric.has_bug(SeededBug("trust-highest-epoch")) {
        return Ok(());
    }
    let find_contact = |address: &str| contacts.iter().find(|it| it.link.get_address() == address);
    let is_member =
        |contact: &Contact| configuration.find_member(contact.info.incarnation).is_some();
    let member_count =
        seed_addresses.iter().filter_map(|it| find_contact(it)).filter(|it| is_member(it)).count();
    // An evicted server belongs to this pool, and may be too slow to open the lease that would confirm that.
    let is_unknown = |Contact { info, .. }: &Contact| {
        let is_listed = match fabric.has_bug(SeededBug("confirm-evicted-server")) {
            true => configuration.find_member(info.incarnation).is_some(),
            false => configuration.list_servers().any(|it| it.0 == info.incarnation),
        };
        info.epoch > Epoch(0) && !is_listed
    };
    let needs_check = |address: &&String| match find_contact(address) {
        Some(contact) => is_unknown(contact),
        None => 2 * member_count <= seed_addresses.len(),
    };
    let check_server = async |address: &String| {
        let Some(contact) = Contact::probe_address(fabric, address).await? else { return Ok(()) };
        if is_unknown(&contact) {
            let read_claim = read_word(&contact.link, CLAIM_WORD);
            let pool_id = match contact.run_with_lease(fabric, read_claim).await {
                // A readmission has reset it.
                Err(JoinError::Restarted { .. }) => return Err(JoinError::Reconfiguring),
                result => result?,
            };
            if pool_id != configuration.pool_id {
                return Err(JoinError::ConflictingPools {
                    first_address: contacts[0].get_address(),
                    second_address: address.clone(),
                });
            }
        }
        match contact.info.epoch > configuration.epoch {
            true => Err(joiner.record_later_epoch(&contact)),
            false => Ok(()),
        }
    };
    let checks = try_join_all(seed_addresses.iter().filter(needs_check).map(check_server));
    let copy_checks =
        try_join_all(contacts.iter().map(|it| reject_copy(fabric, configuration, it)));
    futures::try_join!(checks, copy_checks).map(drop)
}

/// Fails if the server of `contact` runs from a copy of the image of a member, which runs at its own address.
/// Workers would otherwise mix the two, and take one for an old image of the other.
async fn reject_copy(
    fabric: &Fabric,
    configuration: &Configuration,
    contact: &Contact,
) -> Result<(), JoinError> {
    if configuration.find_address(contact.link.get_address()).is_none()
        && let Some(member) = configuration.find_member(contact.info.incarnation)
        && let Some(original) =
            Contact::probe_address(fabric, &configuration.members[member].address).await?
        && original.info.incarnation == contact.info.incarnation
        && original.starts.diverges_from(&contact.starts)
    {
        let (first_address, second_address) = (contact.get_address(), original.get_address());
        return Err(JoinError::ConflictingPools { first_address, second_address });
    }
    Ok(())
}

/// Returns whether every member of `configuration` has restarted without its data. `contacts` is the result
/// of a survey. The members may have moved, so all known addresses are probed before that conclusion.
pub(super) async fn check_pool_lost(
    joiner: &Joiner,
    configuration: &Configuration,
    contacts: &[Contact],
) -> bool {
    let (fabric, members) = (&joiner.fabric, &configuration.members);
    let is_member = |contact: &Contact| {
        members.iter().any(|it| joiner.known_starts.is_member(contact, it.incarnation))
    };
    let has_answered = |address: &str| contacts.iter().any(|it| it.link.get_address() == address);
    if contacts.iter().any(is_member) || !members.iter().all(|it| has_answered(&it.address)) {
        return false;
    }
    let mut probes = try_probe_addresses(fabric, joiner.list_known_addresses(configuration));
    let mut replies = Replies::default();
    while let Some((address, contact)) = probes.next().await {
        let Ok(contact) = contact else { return false };
        if contact.as_ref().is_some_and(is_member) {
            return false;
        }
        replies.record_reply(&address, contact.map(|it| it.info.incarnation));
    }
    members.iter().all(|it| {
        matches!(
            replies.describe_absence(configuration, it.incarnation, &it.address),
            JoinError::Restarted { .. }
        )
    })
}

/// Returns `contact`, or `None` if its server could not be identified. Fails if that server has joined this pool
/// after `configuration`, whose members a recovery may have given up. They must not take it for an empty one.
pub(super) async fn reject_later_member(
    joiner: &Joiner,
    configuration: &Configuration,
    contact: Contact,
) -> Result<Option<Contact>, JoinError> {
    let is_listed = configuration.list_servers().any(|it| it.0 == contact.info.incarnation);
    if is_listed || contact.info.epoch <= configuration.epoch {
        return Ok(Some(contact));
    }
    match contact.run_with_lease(&joiner.fabric, read_word(&contact.link, CLAIM_WORD)).await {
        Ok(pool_id) if pool_id == configuration.pool_id => Err(joiner.record_later_epoch(&contact)),
        result => Ok(result.ok().map(|_| contact)),
    }
}

/// Fails if the first of `contacts`, which has a lease and a later epoch than `known`, is no member of it, and
/// has not come from the present contents of the members. A worker stays with them, and its next probe of that
/// server stops the pool, unless the operator has given that server up.
pub(super) async fn reject_other_history(
    fabric: &Fabric,
    known: &Configuration,
    contacts: &[&Contact],
) -> Result<(), JoinError> {
    let Contact { link, info, .. } = contacts[0];
    // A member that stays is at most one epoch behind.
    let lagging: Vec<_> = (contacts.iter().filter(|it| it.info.epoch.0 + 1 < info.epoch.0))
        .filter_map(|it| {
            Some((&it.starts, known.members[known.find_member(it.info.incarnation)?].start_slot))
        })
        .collect();
    if known.find_member(info.incarnation).is_some() || lagging.is_empty() {
        return Ok(());
    }
    let records = limit_request(fabric, link.get_address(), read_start_records(link)).await?;
    match lagging.iter().any(|(starts, slot)| starts.is_refuted_by(&records, *slot)) {
        true => Err(JoinError::OtherPool { address: link.get_address().to_owned() }),
        false => Ok(()),
    }
}
