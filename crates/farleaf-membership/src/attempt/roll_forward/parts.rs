//! A roll-forward that the waiting leases share, since every node passes the link of its copier twice.
//!
//! The shards form *parts* by their index modulo [`ROLL_FORWARD_PART_COUNT`]. The word of a part is the id of the lease
//! that has locked it, or the *completion word* once it is copied. With any other value the part is free. No lease locks
//! a complete part, and the members take sessions only when all parts are complete. So no copy is then in flight.

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Address, LeaseId, SeededBug};
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    POLL_INTERVAL, fence_other_leases, list_pending_members, record_completion, roll_forward_shards,
};
use crate::error::JoinError;
use crate::lease::Lease;
use crate::lease_tables::LeaseTables;
use crate::metadata::{ROLL_FORWARD_PART_COUNT, ROLL_FORWARD_PARTS, wait_for_verb};
use crate::starts::{KnownStarts, Starts};

/// A lease first locks this many parts, which leaves the rest to workers that join a little later.
const FIRST_BATCH_SIZE: usize = 2;
/// Each further batch is larger by this factor, so a single worker needs three.
const BATCH_GROWTH_FACTOR: usize = 4;
/// It is set in a completion word, and in no lease id.
const COMPLETION_BIT: u64 = 1 << 63;

/// A part, and its word as last read.
#[derive(Clone, Copy)]
struct Part {
    index: usize,
    word: u64,
}

impl Part {
    fn get_address(self) -> Address {
        ROLL_FORWARD_PARTS.add_offset((self.index * WORD_BYTES) as u64)
    }

    fn get_holder(self) -> Option<LeaseId> {
        (self.word != 0 && self.word & COMPLETION_BIT == 0).then_some(LeaseId(self.word))
    }
}

/// As [`roll_forward_members`](super::roll_forward_members).
pub(super) async fn roll_forward_parts(
    lease: &Lease,
    lease_tables: &LeaseTables,
    known_starts: &KnownStarts,
    starts: &[Option<Starts>],
) -> Result<(), JoinError> {
    let mut members = list_pending_members(lease, starts).await?;
    let (link, completion_word) = (&lease.links[0], compute_completion_word(lease, starts));
    let (mut batch_size, mut has_fenced) = (FIRST_BATCH_SIZE, false);
    while !members.is_empty() {
        let incomplete = list_incomplete_parts(lease, completion_word).await?;
        if incomplete.is_empty() {
            record_completion(lease, &members);
            members = list_pending_members(lease, starts).await?;
            continue;
        }
        let parts = lock_parts(lease, lease_tables, incomplete, batch_size).await?;
        if parts.is_empty() {
            lease.fabric.sleep(POLL_INTERVAL + lease.fabric.get_round_trip()).await;
            members = list_pending_members(lease, starts).await?;
            continue;
        }
        let has_previous_holder = parts.iter().any(|part| part.get_holder().is_some())
            && !lease.fabric.has_bug(SeededBug("take-part-without-fencing"));
        if !std::mem::replace(&mut has_fenced, true) || has_previous_holder {
            members = fence_other_leases(lease, known_starts, starts).await?;
        }
        let is_locked = |shard| parts.iter().any(|it| it.index == shard % ROLL_FORWARD_PART_COUNT);
        roll_forward_shards(lease, &members, is_locked).await?;
        for part in parts {
            // A successor that has taken the lock over may still copy.
            match lease.fabric.has_bug(SeededBug("roll-forward-without-lock")) {
                true => link.write_word(part.get_address(), completion_word),
                false => link.compare_and_swap(part.get_address(), lease.id.0, completion_word),
            };
        }
        batch_size = (batch_size * BATCH_GROWTH_FACTOR).min(ROLL_FORWARD_PART_COUNT);
    }
    Ok(())
}

/// Returns a word that is the same for all leases that are live on every member. It changes with each start
/// and each epoch, and not with the members that still await the roll-forward.
fn compute_completion_word(lease: &Lease, starts: &[Option<Starts>]) -> u64 {
    let words =
        starts.iter().flatten().map(Starts::get_latest).chain([lease.configuration.epoch.0]);
    xxh3_64(&words.flat_map(u64::to_le_bytes).collect::<Vec<_>>()) | COMPLETION_BIT
}

async fn list_incomplete_parts(
    lease: &Lease,
    completion_word: u64,
) -> Result<Vec<Part>, JoinError> {
    let link = &lease.links[0];
    let read = link.read(ROLL_FORWARD_PARTS, ROLL_FORWARD_PART_COUNT * WORD_BYTES);
    let words = wait_for_verb(link, read).await?;
    let parts =
        (0..ROLL_FORWARD_PART_COUNT).map(|index| Part { index, word: words.get_word(index) });
    Ok(parts.filter(|part| part.word != completion_word).collect())
}

/// Tries to lock up to `max_count` of `parts` that no live lease has locked, and returns those that it has got.
async fn lock_parts(
    lease: &Lease,
    lease_tables: &LeaseTables,
    mut parts: Vec<Part>,
    max_count: usize,
) -> Result<Vec<Part>, JoinError> {
    if lease.fabric.has_bug(SeededBug("roll-forward-without-lock")) {
        return Ok(parts);
    }
    let mut candidates = Vec::new();
    while candidates.len() < max_count && !parts.is_empty() {
        let part = parts.swap_remove(lease.fabric.choose_index(parts.len()));
        match part.get_holder() {
            Some(holder) if lease_tables.check_live(holder).await? => {}
            _ => candidates.push(part),
        }
    }
    let link = &lease.links[0];
    let swaps = candidates.into_iter().map(async |part| {
        let swap = link.compare_and_swap(part.get_address(), part.word, lease.id.0);
        Ok::<_, JoinError>(
            (wait_for_verb(link, swap).await?.get_word(0) == part.word).then_some(part),
        )
    });
    Ok(try_join_all(swaps).await?.into_iter().flatten().collect())
}
