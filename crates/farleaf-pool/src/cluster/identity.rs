//! Verifies that the addresses that a process was given lead to one pool.

use farleaf_fabric::{Epoch, Fabric, SeededBug};
use futures::future::try_join_all;

use super::configuration::Configuration;
use super::contact::Contact;
use super::error::JoinError;
use super::metadata::{CLAIM_WORD, read_word};
use super::starts::KnownStarts;

/// Fails if a server at one of `seed_addresses` belongs to another pool than `configuration`, which
/// was read from the first of `contacts`.
///
/// The server of another pool may be the first to answer. So the addresses that are not among
/// `contacts` are awaited, unless most of `seed_addresses` have answered as members.
pub(super) async fn confirm_pool(
    fabric: &Fabric,
    seed_addresses: &[String],
    configuration: &Configuration,
    contacts: &[&Contact],
) -> Result<(), JoinError> {
    if fabric.has_bug(SeededBug("trust-highest-epoch")) {
        return Ok(());
    }
    let find_contact = |address: &str| contacts.iter().find(|it| it.link.get_address() == address);
    let is_member =
        |contact: &Contact| configuration.find_member(contact.info.incarnation).is_some();
    let member_count =
        seed_addresses.iter().filter_map(|it| find_contact(it)).filter(|it| is_member(it)).count();
    let needs_check = |address: &&String| match find_contact(address) {
        Some(contact) => contact.info.epoch > Epoch(0) && !is_member(contact),
        None => 2 * member_count <= seed_addresses.len(),
    };
    let check_server = async |address: &String| {
        let Ok(contact) = Contact::connect(fabric, address).await else { return Ok(()) };
        if contact.info.epoch == Epoch(0) || is_member(&contact) {
            return Ok(());
        }
        match contact.run_with_lease(fabric, read_word(&contact.link, CLAIM_WORD)).await? {
            pool_id if pool_id == configuration.pool_id => Ok(()),
            _ => Err(JoinError::ConflictingPools {
                first_address: contacts[0].get_address(),
                second_address: address.clone(),
            }),
        }
    };
    try_join_all(seed_addresses.iter().filter(needs_check).map(check_server)).await.map(drop)
}

/// Returns whether another incarnation or an old image answers at the address of every member of
/// `configuration`.
pub(super) fn is_pool_lost(
    configuration: &Configuration,
    contacts: &[Contact],
    known_starts: &KnownStarts,
) -> bool {
    configuration.members.iter().all(|member| {
        let is_successor = |contact: &Contact| {
            contact.link.get_address() == member.address
                && !known_starts.is_member(contact, member.incarnation)
        };
        contacts.iter().any(is_successor)
    })
}
