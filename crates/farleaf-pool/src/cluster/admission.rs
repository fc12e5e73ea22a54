//! Turns the server at an address into an empty server that the pool has claimed.

use farleaf_fabric::Epoch;
use farleaf_fabric::control::Call;
use futures::future::try_join;

use super::change::Change;
use super::contact::{Contact, limit_request, send_call};
use super::error::{AdminError, ChangeError, JoinError};
use super::format::claim_server;
use super::lease::Lease;
use super::metadata::{CLAIM_WORD, read_word};
use super::starts::{check_newer_records, read_start_records};

/// Returns the change that admits the server at an evicted `address`, or that stops the pool if that
/// server proves the pool's data to be old.
pub(super) async fn prepare_readmission(
    lease: &Lease,
    address: &str,
) -> Result<Change, AdminError> {
    match prepare_admission(lease, address, false).await {
        Err(AdminError::Invalid(ChangeError::NewerServer { address })) => {
            tracing::error!(address, "an evicted server has newer data: stopping the pool");
            Ok(Change::Stop { address })
        }
        result => result,
    }
}

/// Returns the change that admits the server at `address`. A former member is reset first, so the
/// caller must have seen every transfer complete.
pub(super) async fn prepare_admission(
    lease: &Lease,
    address: &str,
    adds_shards: bool,
) -> Result<Change, AdminError> {
    let (fabric, configuration) = (&lease.fabric, &lease.configuration);
    let mut contact = Contact::connect(fabric, address).await?;
    if contact.info.epoch > Epoch(0)
        && configuration.find_member(contact.info.incarnation).is_none()
    {
        reset_former_member(lease, &contact).await?;
        contact = Contact::connect(fabric, address).await?;
    }
    let change = Change::Admit { address: address.to_owned(), info: contact.info, adds_shards };
    configuration.apply(&change)?;
    if contact.info.epoch > Epoch(0) {
        return Err(JoinError::Reconfiguring.into());
    }
    match contact.run_with_lease(fabric, claim_server(&contact.link, configuration.pool_id)).await?
    {
        true => Ok(change),
        false => Err(JoinError::OtherPool { address: address.to_owned() }.into()),
    }
}

/// Resets a server that is not a member in the epoch of `lease`, if it was one earlier and has no data
/// that the pool lacks.
async fn reset_former_member(lease: &Lease, contact: &Contact) -> Result<(), AdminError> {
    let (fabric, configuration) = (&lease.fabric, &lease.configuration);
    let (address, info) = (contact.get_address(), contact.info);
    let reads = try_join(read_word(&contact.link, CLAIM_WORD), read_start_records(&contact.link));
    let (pool_id, records) = contact.run_with_lease(fabric, reads).await?;
    if pool_id != configuration.pool_id {
        return Err(JoinError::OtherPool { address }.into());
    }
    let evicted =
        configuration.evicted_servers.iter().find(|it| it.incarnation == info.incarnation);
    let evicted = evicted.or(configuration.find_evicted(&address));
    let has_unknown_epoch = info.epoch > configuration.epoch
        || evicted.is_some_and(|it| it.incarnation == info.incarnation && it.epoch <= info.epoch);
    if !evicted.is_some_and(|it| it.is_discarded)
        && (has_unknown_epoch || check_newer_records(lease, &records).await?)
    {
        // A later epoch of this pool has left an accepted change, or has ended the lease.
        return Err(match lease.to_partial().has_accepted_change().await? {
            true => JoinError::Reconfiguring.into(),
            false => ChangeError::NewerServer { address }.into(),
        });
    }
    if configuration.loss_record.is_some() && info.epoch < configuration.salvage_epoch {
        return Err(ChangeError::UnacceptedLoss { address }.into());
    }
    // A server in a later epoch may have been admitted after this lease opened. One in an earlier epoch
    // has left for good: only a server in epoch 0 is admitted, and this session rules out a reinstatement.
    if info.epoch > configuration.epoch {
        return Err(JoinError::Reconfiguring.into());
    }
    fabric.count_event("former_member_reset");
    tracing::info!(address, "resetting a former member");
    let reset = send_call(&contact.link, &Call::Reset { incarnation: contact.info.incarnation });
    Ok(limit_request(fabric, &address, reset).await.map(drop)?)
}
