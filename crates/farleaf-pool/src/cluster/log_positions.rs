//! Detects a member whose redo log has lost changes that it had confirmed.
//!
//! Such a member has all of its starts, so [`starts`](super::starts) cannot tell. But each start lists the log
//! position from which it has resumed. Workers remember the durable positions that they have seen, and at
//! each tick they record those of new changes on other members. A start that has ended below such a
//! position runs from old data.

use std::convert::Infallible;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{Link, SeededBug};
use xxhash_rust::xxh3::xxh3_64;

use super::heartbeat::wait_for_tick;
use super::lease::Lease;
use super::metadata::locate_position_record;
use super::pool_identity::PoolIdentity;

/// The position of a member is recorded on this many of the members that follow it.
const WITNESS_COUNT: usize = 2;

/// The statement that the log of a start was durable up to a position.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PositionRecord {
    /// The record word of the start.
    pub(super) start: u64,
    pub(super) position: u64,
}

impl PositionRecord {
    pub(super) const BYTES: usize = 2 * WORD_BYTES;

    /// The second word depends on the first, so a torn or unwritten record names no existing start.
    pub(super) fn decode([position, masked_start]: [u64; 2]) -> Self {
        Self { start: masked_start ^ xxh3_64(&position.to_le_bytes()), position }
    }

    /// Posts the record for the member with `start_slot` on `witness`.
    pub(super) fn post(self, witness: &Link, start_slot: u8) {
        let words = [self.position, self.start ^ xxh3_64(&self.position.to_le_bytes())];
        witness
            .write(locate_position_record(start_slot), words.map(u64::to_le_bytes).as_flattened());
    }
}

/// Keeps the positions of the members of one lease. Dropping it remembers their last ones.
pub(super) struct PositionRecorder<'a> {
    pub(super) lease: &'a Lease,
    pub(super) identity: &'a PoolIdentity,
}

impl PositionRecorder<'_> {
    /// Only a change of nodes causes a record, since each record advances the log of its witness. A late
    /// record can replace a newer one, until its worker learns the newer position too.
    pub(super) async fn record_periodically(self) -> Infallible {
        let Lease { fabric, id, links, starts, configuration, .. } = self.lease;
        // A member without a log stays at position 0.
        if links.iter().all(|link| link.get_durable_position() == 0)
            || fabric.has_bug(SeededBug("skip-position-records"))
        {
            return std::future::pending().await;
        }
        let mut recorded_positions = vec![None; starts.len()];
        loop {
            for (member, &start) in starts.iter().enumerate() {
                let data_position = Some(links[member].get_data_position());
                if std::mem::replace(&mut recorded_positions[member], data_position)
                    != data_position
                {
                    let record =
                        PositionRecord { start, position: links[member].get_durable_position() };
                    let witnesses = links.iter().cycle().skip(member + 1);
                    for witness in witnesses.take(WITNESS_COUNT.min(links.len() - 1)) {
                        record.post(witness, configuration.members[member].start_slot);
                    }
                }
            }
            wait_for_tick(fabric, *id).await;
        }
    }
}

impl Drop for PositionRecorder<'_> {
    fn drop(&mut self) {
        if self.lease.fabric.has_bug(SeededBug("forget-log-positions")) {
            return;
        }
        for (link, &start) in self.lease.links.iter().zip(&self.lease.starts) {
            self.identity
                .add_position(PositionRecord { start, position: link.get_durable_position() });
        }
    }
}
