//! Divides the scratch slots of a member among the leases, and decides when an ended lease loses its slot.
//!
//! A lease is *provisional* until it is retained: its slots are free as soon as it ends. Only a session
//! needs to retain them, for its recoverer. It never retains one of the last eighth, the *reserve*. So a
//! provisional lease can always be opened, and that is enough to change the configuration, and to roll back and release an
//! ended lease. No change waits for a slot.
//!
//! A new epoch ends all sessions at once, and their successors need slots too. So the more slots are in use, the sooner
//! an ended lease is released:
//!
//! | [`SlotUsage`] | A rolled-back lease is released |
//! | --- | --- |
//! | `Low` | when it is settled, and [`RELEASE_DELAY`] has passed |
//! | `High` | as with `Low`, but without that delay if it is of an earlier epoch |
//! | `Exhausted` | as with `High`, but also if its settlement does not finish |

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::{Call, LeaseInfo, LeaseTable};
use farleaf_fabric::{Epoch, LeaseId, SeededBug};
use futures::future::try_join_all;

use super::contact::{count_live_leases, list_leases, send_call};
use super::error::JoinError;
use super::joiner::{Joiner, MAX_RETRY_DELAY};
use super::lease::Lease;

/// An ended lease keeps its slots for this long. Its mailbox peers read their last answers there, unless a new epoch has
/// ended them too. After a second loss, a recovery reads there whether the lease was revoked.
pub const RELEASE_DELAY: Duration = Duration::from_secs(3);

/// How many slots of a member are in use. Later variants are higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SlotUsage {
    /// Each lease could get a successor that retains another slot.
    Low,
    /// A new epoch may leave some workers without a session until a lease is released.
    High,
    /// No further session can start.
    Exhausted,
}

impl Lease {
    /// Returns whether `slot` is in the reserve, so that its lease gets no session.
    pub fn is_reserved_slot(&self, slot: u32) -> bool {
        slot >= self.scratch_slot_count - self.scratch_slot_count.div_ceil(8)
    }

    /// Returns the number of sessions beyond which a worker waits. The eighth between them and the reserve is for the
    /// first sessions of the next epoch, which settle and release the others.
    pub fn get_max_session_count(&self) -> usize {
        self.scratch_slot_count as usize * 3 / 4
    }

    /// Returns the usage of a member that lists `lease_count` leases. Servers assign the lowest free slot.
    pub fn get_slot_usage(&self, lease_count: usize) -> SlotUsage {
        if self.is_reserved_slot(lease_count as u32) {
            SlotUsage::Exhausted
        } else if self.is_reserved_slot(2 * lease_count as u32) {
            SlotUsage::High
        } else {
            SlotUsage::Low
        }
    }

    /// Returns whether a lease that opened in `epoch` is released without [`RELEASE_DELAY`] at `usage`.
    pub fn skips_release_delay(&self, epoch: Epoch, usage: SlotUsage) -> bool {
        usage >= SlotUsage::High && epoch < self.configuration.epoch
    }

    /// Returns whether a planned change waits under the seeded bug `change-awaits-slots`: the first member, which has
    /// `table`, lists a lease of an earlier epoch, and lacks the slots for the rest of a round of moves and for an eviction.
    pub(super) fn lacks_slots_for_change(&self, table: &LeaseTable) -> bool {
        let epoch_count = if self.configuration.has_moves() { 2 } else { 4 };
        table.leases.iter().any(|lease| lease.epoch < self.configuration.epoch)
            && self.configuration.has_all_backups()
            && table.leases.len() + epoch_count * count_live_leases(table)
                > self.scratch_slot_count as usize
    }
}

impl Joiner {
    /// Makes the slots of `lease` outlast it, unless they are needed for other leases. If only ended leases
    /// are in the way, it calls `reclaim_slots` with one of them for the next attempt.
    pub(super) async fn retain_slots(
        &self,
        lease: &Rc<Lease>,
        reclaim_slots: &impl AsyncFn(&Rc<Lease>, LeaseId),
    ) -> Result<(), JoinError> {
        let refuse = |member: usize| {
            Err(JoinError::NoFreeSlot { address: lease.links[member].get_address().to_owned() })
        };
        let is_session = |it: &LeaseInfo| it.is_retained && it.ended_for_ms.is_none();
        let is_reserved = |&member: &usize| lease.is_reserved_slot(lease.slots[member]);
        let members: Vec<_> = (0..lease.slots.len()).filter(is_reserved).collect();
        if members.is_empty() || lease.fabric.has_bug(SeededBug("retain-in-reserve")) {
            if lease.slots[0] as usize >= lease.get_max_session_count() {
                let leases = list_leases(&lease.links[0]).await?.leases;
                if leases.iter().filter(|it| is_session(it)).count()
                    >= lease.get_max_session_count()
                {
                    return refuse(0);
                }
            }
            let calls = lease.links.iter().map(|link| send_call(link, &Call::Retain));
            return try_join_all(calls).await.map(drop);
        }
        lease.fabric.count_event("reserved_slot_refused");
        // Most of a fleet may be here, so their listings are spread over the members.
        let member = members[lease.fabric.choose_index(members.len())];
        let mut leases = list_leases(&lease.links[member]).await?.leases;
        // Newer workers retry sooner, and could take all slots that become free during one retry delay.
        let is_due =
            |age_ms: u32| Duration::from_millis(age_ms.into()) + MAX_RETRY_DELAY >= RELEASE_DELAY;
        self.expects_free_slot.set(
            leases.iter().filter_map(|it| it.ended_for_ms).any(is_due)
                && leases.iter().all(|it| it.epoch == lease.configuration.epoch),
        );
        // A session also settles a lease before it releases it.
        if !leases.iter().any(is_session) {
            leases.retain(|it| {
                it.ended_for_ms.is_some_and(|age_ms| {
                    u128::from(age_ms) >= RELEASE_DELAY.as_millis()
                        || lease.skips_release_delay(it.epoch, SlotUsage::Exhausted)
                })
            });
            // The leases of the latest epoch have had the least time to claim nodes.
            let latest_epoch = leases.iter().map(|it| it.epoch).max();
            leases.retain(|it| Some(it.epoch) == latest_epoch);
            if !leases.is_empty() {
                reclaim_slots(lease, leases[lease.fabric.choose_index(leases.len())].id).await;
            }
        }
        refuse(member)
    }
}
