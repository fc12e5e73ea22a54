//! Finds the rows of the lease table that have changed since a listing (journal/bug-lease-listings-fill-links.md).

use farleaf_fabric::control::{LeaseChanges, LeaseInfo, LeaseTable};

/// Each slot as the latest listing has shown it. Every listing must be recorded.
#[derive(Default)]
pub(crate) struct ListedSlots {
    slots: Vec<ListedSlot>,
    /// That of the first listing with the latest version.
    first_stamp: Option<u32>,
}

#[derive(Clone, Copy, Default)]
struct ListedSlot {
    /// Without the time since its end.
    lease: Option<LeaseInfo>,
    /// That of the first listing that has shown this state.
    stamp: u32,
}

/// Orders the listings, modulo 2^32 and without the stop bit. `Retain` changes a row and no version, so a listing that
/// repeats a version is later than the first.
fn compute_stamp(version: u32, is_repetition: bool) -> u32 {
    version << 1 | u32::from(is_repetition)
}

impl ListedSlots {
    pub(crate) fn record_listing(&mut self, table: &LeaseTable) {
        let slot_count = table.leases.last().map_or(0, |lease| lease.slot as usize + 1);
        self.slots.resize(slot_count.max(self.slots.len()), ListedSlot::default());
        let first_stamp = compute_stamp(table.version, false);
        let stamp = compute_stamp(
            table.version,
            self.first_stamp.replace(first_stamp) == Some(first_stamp),
        );
        let mut leases = table.leases.iter().peekable();
        for (index, slot) in self.slots.iter_mut().enumerate() {
            let lease = leases
                .next_if(|lease| lease.slot as usize == index)
                .map(|lease| LeaseInfo { ended_for_ms: lease.ended_for_ms.and(Some(0)), ..*lease });
            if slot.lease != lease {
                *slot = ListedSlot { lease, stamp };
            }
        }
    }

    /// Reduces `table`, the latest listing, to its differences from any listing with `known_version`.
    pub(crate) fn select_changes(&self, mut table: LeaseTable, known_version: u32) -> LeaseChanges {
        let get_age = |stamp: u32| compute_stamp(table.version, true).wrapping_sub(stamp);
        let known_age = get_age(compute_stamp(known_version, false));
        let has_changed = |slot: &ListedSlot| get_age(slot.stamp) < known_age;
        table.leases.retain(|lease| has_changed(&self.slots[lease.slot as usize]));
        let freed =
            (0..).zip(&self.slots).filter(|(_, slot)| slot.lease.is_none() && has_changed(slot));
        LeaseChanges { freed_slots: freed.map(|(index, _)| index).collect(), table }
    }
}
