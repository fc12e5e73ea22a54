//! Keeps scratch slots available, whatever has become of their leases.
//!
//! A lease is *provisional* until it is retained: its slots are free as soon as it ends. Only a session
//! needs to retain them, for its recoverer. It never retains one of the last eighth, the *reserve*. So a
//! provisional lease can always be opened, and that is enough to roll back and release an ended one.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::{Call, LeaseInfo};
use farleaf_fabric::{LeaseId, SeededBug};
use futures::future::try_join_all;

use super::contact::{count_live_leases, list_leases, send_call};
use super::error::JoinError;
use super::lease::Lease;

/// The scratch slots of an ended lease are released no sooner than this after its end.
pub const RELEASE_DELAY: Duration = Duration::from_secs(3);

impl Lease {
    /// Returns the first slot of the reserve.
    pub fn get_first_reserved_slot(&self) -> u32 {
        self.scratch_slot_count - self.scratch_slot_count.div_ceil(8)
    }
}

/// Makes the slots of `lease` outlast it, unless they are needed for other leases. If only ended leases
/// are in the way, it calls `reclaim_slots` with one of them for the next attempt.
pub(super) async fn retain_slots(
    lease: &Rc<Lease>,
    reclaim_slots: &impl AsyncFn(&Rc<Lease>, LeaseId),
) -> Result<(), JoinError> {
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
    // Servers assign the lowest free slot.
    let reserve_start = lease.get_first_reserved_slot();
    let member = lease.slots.iter().position(|&slot| slot >= reserve_start);
    let Some(member) = member.filter(|_| !lease.fabric.has_bug(SeededBug("retain-in-reserve")))
    else {
        let calls = lease.links.iter().map(|link| send_call(link, &Call::Retain));
        return try_join_all(calls).await.map(drop);
    };
    lease.fabric.count_event("reserved_slot_refused");
    let mut leases = list_leases(&lease.links[member]).await?.leases;
    // A session also settles a lease before it releases it.
    if !leases.iter().any(|it| it.is_retained && it.ended_for_ms.is_none()) {
        let is_releasable = |it: &LeaseInfo| {
            it.ended_for_ms.is_some_and(|age_ms| u128::from(age_ms) >= RELEASE_DELAY.as_millis())
        };
        leases.retain(is_releasable);
        if !leases.is_empty() {
            reclaim_slots(lease, leases[lease.fabric.choose_index(leases.len())].id).await;
        }
    }
    refuse(member)
}
