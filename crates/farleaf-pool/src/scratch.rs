//! The layout of a scratch slot. A lease has one slot on each member.
//!
//! | Part | Written by | Purpose |
//! | --- | --- | --- |
//! | Flags | recoverers | How far the recovery of this lease has come |
//! | Unlisted claims | the owner | Its lease id, while it has claims in tables that its lock lists omit |
//! | Revocation mark | peers | Nonzero before any of them takes a lock from this lease in its epoch |
//! | Round trip | the owner | On the first member, if it has written a large value |
//! | Probe | `status` | A word whose write it times |
//! | Lock list | the owner | The nodes that it may have locked, and its unfinished work |
//! | Doorbells | peers | One word per channel and slot: how far that peer has written |
//! | Doorbell counter | peers | In place of its own doorbell: how often peers with high slots have set theirs |
//! | Consumed offsets | the owner | One word per channel and slot: how far it has read from that peer |
//! | Progress report | the owner | On its home, in place of its own consumed offset: its delays and pauses |
//! | Rings | the owner | Its outgoing messages |
//! | Load report | the owner | On the first member: its queues, for `status` |

use std::ops::Range;

use farleaf_fabric::wire::SAVED_SCRATCH_BYTES;
use farleaf_fabric::{Address, Region};
use farleaf_membership::{LOAD_REPORT_BYTES, Lease};

/// Rings are allocated in pages of this size. A slot has a page for every stream that it can have.
pub(crate) const PAGE_BYTES: u64 = 256;
/// A doorbell has 13 bits for the first page of a ring.
pub(crate) const MAX_PAGES: u64 = 1 << 13;
const UNLISTED_CLAIMS_OFFSET: u64 = 16;
const ROUND_TRIP_OFFSET: u64 = 40;
const LOCK_LIST_OFFSET: u64 = 64;
const MAX_LOCK_LIST_ENTRIES: u64 = 8192;

// An image has all that the recovery of a lease needs.
const _: () = assert!(LOCK_LIST_OFFSET + MAX_LOCK_LIST_ENTRIES * 8 <= SAVED_SCRATCH_BYTES);

/// A stage of recovery. Its flag word holds the id of the lease once the stage is complete, so a
/// late write to a reused slot sets no flag of the new owner.
#[derive(Clone, Copy)]
pub(crate) enum RecoveryStage {
    /// No lock is held, and the replicas of every node that was locked are equal.
    RolledBack = 0,
    /// Splits and merges are finished, and no node is claimed. Until then, the flag on one member names
    /// the recoverer.
    Settled = 1,
}

/// The direction of a mailbox stream.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Channel {
    Requests = 0,
    Answers = 1,
}

impl Channel {
    pub(crate) const ALL: [Self; 2] = [Self::Requests, Self::Answers];
}

#[derive(Clone, Copy)]
pub(crate) struct ScratchLayout {
    slot_bytes: u64,
    slot_count: u64,
}

impl ScratchLayout {
    pub(crate) fn new(lease: &Lease) -> Self {
        Self {
            slot_bytes: lease.scratch_slot_bytes.into(),
            slot_count: lease.scratch_slot_count.into(),
        }
    }

    pub(crate) fn locate(self, slot: u32, offset: u64) -> Address {
        Address { region: Region::Scratch, offset: u64::from(slot) * self.slot_bytes + offset }
    }

    pub(crate) fn locate_flag(self, slot: u32, stage: RecoveryStage) -> Address {
        self.locate(slot, stage as u64 * 8)
    }

    pub(crate) fn locate_unlisted_claims(self, slot: u32) -> Address {
        self.locate(slot, UNLISTED_CLAIMS_OFFSET)
    }

    /// A lease has no stream to itself, so that word is free. The redo log does not cover it.
    pub(crate) fn locate_progress_report(self, slot: u32) -> Address {
        self.locate_consumed_offset(slot, Channel::Answers, slot)
    }

    /// A lease has no stream to itself, so this word is free too.
    pub(crate) fn locate_doorbell_counter(self, slot: u32) -> Address {
        self.locate_doorbell(slot, Channel::Answers, slot)
    }

    pub(crate) fn locate_round_trip(self, slot: u32) -> Address {
        self.locate(slot, ROUND_TRIP_OFFSET)
    }

    pub(crate) fn get_lock_list_capacity(self) -> usize {
        (self.slot_bytes / 256).min(MAX_LOCK_LIST_ENTRIES) as usize
    }

    pub(crate) fn locate_lock_list(self, slot: u32, index: usize) -> Address {
        self.locate(slot, LOCK_LIST_OFFSET + index as u64 * 8)
    }

    fn get_doorbells_offset(self) -> u64 {
        LOCK_LIST_OFFSET + self.get_lock_list_capacity() as u64 * 8
    }

    pub(crate) fn locate_doorbell(self, slot: u32, channel: Channel, writer_slot: u32) -> Address {
        let index = channel as u64 * self.slot_count + u64::from(writer_slot);
        self.locate(slot, self.get_doorbells_offset() + index * 8)
    }

    pub(crate) fn locate_consumed_offset(
        self,
        slot: u32,
        channel: Channel,
        writer_slot: u32,
    ) -> Address {
        self.locate_doorbell(slot, channel, writer_slot).add_offset(self.slot_count * 16)
    }

    pub(crate) fn get_ring_pages(self) -> Range<usize> {
        let start = (self.get_doorbells_offset() + self.slot_count * 32).div_ceil(PAGE_BYTES);
        start as usize..((self.slot_bytes - LOAD_REPORT_BYTES) / PAGE_BYTES).min(MAX_PAGES) as usize
    }
}
