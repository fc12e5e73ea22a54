//! Turns the server at an address into an empty server that the pool has claimed.

use farleaf_fabric::Epoch;
use farleaf_fabric::control::Call;

use super::change::Change;
use super::contact::{Contact, limit_request, send_call};
use super::error::{AdminError, JoinError};
use super::format::claim_server;
use super::lease::Lease;
use super::metadata::{CLAIM_WORD, read_word};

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

/// Resets a server that is not a member in the epoch of `lease`, if it was one earlier.
async fn reset_former_member(lease: &Lease, contact: &Contact) -> Result<(), JoinError> {
    let (fabric, address) = (&lease.fabric, contact.get_address());
    let pool_id = contact.run_with_lease(fabric, read_word(&contact.link, CLAIM_WORD)).await?;
    if pool_id != lease.configuration.pool_id {
        return Err(JoinError::OtherPool { address });
    }
    // A server in a later epoch was admitted after this lease opened. One in an earlier epoch has
    // left for good, since only a server in epoch 0 is admitted.
    if contact.info.epoch > lease.configuration.epoch {
        return Err(JoinError::Reconfiguring);
    }
    fabric.count_event("former_member_reset");
    tracing::info!(address, "resetting a former member");
    let reset = send_call(&contact.link, &Call::Reset { incarnation: contact.info.incarnation });
    limit_request(fabric, &address, reset).await.map(drop)
}
