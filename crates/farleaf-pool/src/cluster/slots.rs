//! Keeps scratch slots free for recoverers.
//!
//! Only a live lease can recover an ended one and release its slots. If ended leases took every slot,
//! no worker could ever join again.

use farleaf_fabric::control::LeaseInfo;

use super::contact::{count_live_leases, list_leases};
use super::error::JoinError;
use super::lease::Lease;
use crate::recovery::RELEASE_DELAY;

/// A session starts in the reserve only if fewer live leases than this have a lower slot. One of those may
/// be a command that recovers nothing.
const MAX_RECOVERER_COUNT: usize = 3;

/// Fails if the slots of `lease` are needed for the recovery of ended leases.
pub(super) async fn check_slots(lease: &Lease) -> Result<(), JoinError> {
    let slot_count = lease.scratch_slot_count;
    let refuse = |member: usize| {
        Err(JoinError::NoFreeSlot { address: lease.links[member].get_address().to_owned() })
    };
    // A new epoch ends all live leases at once.
    let max_live_count = slot_count * 3 / 4;
    if lease.slots[0] >= max_live_count
        && count_live_leases(&list_leases(&lease.links[0]).await?) > max_live_count as usize
    {
        return refuse(0);
    }
    // Servers assign the lowest free slot, so the last eighth is a reserve. It is for a few sessions that can
    // release slots at once. Otherwise each further failure would fill it with more ended leases.
    let Some(member) = lease.slots.iter().position(|&slot| slot >= slot_count / 8 * 7) else {
        return Ok(());
    };
    let leases = list_leases(&lease.links[member]).await?.leases;
    let is_before = |it: &&LeaseInfo| it.ended_for_ms.is_none() && it.slot < lease.slots[member];
    let is_releasable = |it: &LeaseInfo| {
        it.ended_for_ms.is_some_and(|age_ms| u128::from(age_ms) >= RELEASE_DELAY.as_millis())
    };
    if leases.iter().filter(is_before).count() < MAX_RECOVERER_COUNT
        && leases.iter().any(is_releasable)
    {
        return Ok(());
    }
    lease.fabric.count_event("reserved_slot_refused");
    refuse(member)
}
