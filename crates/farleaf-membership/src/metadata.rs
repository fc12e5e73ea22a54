//! The layout of the metadata region.

mod level3;
mod record;

use farleaf_fabric::wire::{METADATA_REGION_BYTES, WORD_BYTES};
use farleaf_fabric::{Address, Link, Region, ReplyData, Ticket};

pub(super) use self::record::{Proposal, Record, RecordSlot};
use super::configuration::{MAX_EXTENTS, MAX_SCRATCH_SLOTS};
use super::error::JoinError;

pub(super) const PROPOSAL_SLOT_COUNT: u32 = 256;
/// Per extent: the marker word, then the copy lock word.
pub(super) const TRANSFER_ENTRY_BYTES: usize = 16;
/// Per scratch slot: the report word, then the vote word.
pub(super) const REPORT_ENTRY_BYTES: usize = 16;

const PROPOSAL_SLOT_BYTES: usize = 768;
const CONFIGURATION_SLOT_COUNT: u64 = 4;
pub(super) const CONFIGURATION_SLOT_BYTES: usize = 320 << 10;

/// The id of the pool that has claimed the server, or 0.
pub(super) const CLAIM_WORD: Address = Address { region: Region::Metadata, offset: 0 };
/// See [`AcceptorState`](super::acceptor::AcceptorState).
pub(super) const ACCEPTOR_WORD: Address = CLAIM_WORD.add_offset(64);
/// Nothing writes it. It stands for the lock word of a node in a removed shard.
pub const ZERO_WORD: Address = CLAIM_WORD.add_offset(512);
/// On the first member, from format level 5 on: one word for each part of a roll-forward.
pub(super) const ROLL_FORWARD_PARTS: Address = CLAIM_WORD.add_offset(768);
pub(super) const ROLL_FORWARD_PART_COUNT: usize = 32;
/// The latest start of this server that was verified against the records on all members.
pub(super) const VERIFIED_START_WORD: Address = CLAIM_WORD.add_offset(1032);
/// The latest start of this server whose interrupted commits were rolled forward.
pub(super) const ROLLED_FORWARD_START_WORD: Address = CLAIM_WORD.add_offset(1280);
/// On the first member, below format level 5: the lease that rolls members forward, or 0.
pub(super) const ROLL_FORWARD_LOCK: Address = CLAIM_WORD.add_offset(1288);
/// The time of the latest dump in milliseconds since 1970, or 0. Earlier releases neither read nor write it.
pub(super) const DUMP_TIME_WORD: Address = CLAIM_WORD.add_offset(1408);
/// Takes the writes of probes. Nothing depends on its content.
pub(super) const PROBE_AREA: Address = CLAIM_WORD.add_offset(1536);
const PROBE_AREA_BYTES: usize = 512;
/// One word for each `start_slot`.
const START_RECORDS: Address = CLAIM_WORD.add_offset(2048);
const PROPOSALS: Address = CLAIM_WORD.add_offset(4096);
const REPORTS: Address =
    PROPOSALS.add_offset(PROPOSAL_SLOT_COUNT as u64 * PROPOSAL_SLOT_BYTES as u64);
const TRANSFERS: Address = REPORTS.add_offset(MAX_SCRATCH_SLOTS as u64 * REPORT_ENTRY_BYTES as u64);
const CONFIGURATIONS: Address =
    TRANSFERS.add_offset(MAX_EXTENTS as u64 * TRANSFER_ENTRY_BYTES as u64);

const _: () = assert!(
    CONFIGURATIONS.offset + CONFIGURATION_SLOT_COUNT * CONFIGURATION_SLOT_BYTES as u64
        <= METADATA_REGION_BYTES
);

/// Returns the address of the report of the lease in scratch slot `slot`.
pub(super) fn locate_report(slot: u32) -> Address {
    REPORTS.add_offset(u64::from(slot) * REPORT_ENTRY_BYTES as u64)
}

pub(super) fn locate_vote(slot: u32) -> Address {
    locate_report(slot).add_offset(WORD_BYTES as u64)
}

pub(super) fn locate_start_record(start_slot: u8) -> Address {
    START_RECORDS.add_offset(u64::from(start_slot) * WORD_BYTES as u64)
}

pub(super) fn locate_marker(extent: u32) -> Address {
    TRANSFERS.add_offset(u64::from(extent) * TRANSFER_ENTRY_BYTES as u64)
}

pub(super) fn locate_copy_lock(extent: u32) -> Address {
    locate_marker(extent).add_offset(WORD_BYTES as u64)
}

/// Waits for the result of a verb on `link`. The next step of a vote, a ballot or a copy depends on it,
/// so it does not wait for the pace.
pub(super) async fn wait_for_verb(link: &Link, ticket: Ticket) -> Result<ReplyData, JoinError> {
    link.expedite();
    ticket.await.map_err(|error| JoinError::from_link_error(link, error))
}

/// Sends `byte_count` bytes to the server of `link`, and receives as many. It changes nothing.
pub(super) async fn transfer_probe(link: &Link, byte_count: usize) -> Result<(), JoinError> {
    for _ in 0..byte_count / PROBE_AREA_BYTES {
        link.write(PROBE_AREA, &[0; PROBE_AREA_BYTES]);
    }
    wait_for_verb(link, link.read(CLAIM_WORD, byte_count)).await.map(drop)
}

/// Reads the word at `address`.
pub(super) async fn read_word(link: &Link, address: Address) -> Result<u64, JoinError> {
    Ok(wait_for_verb(link, link.read(address, WORD_BYTES)).await?.get_word(0))
}
