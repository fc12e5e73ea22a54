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

impl Lease {
    /// Posts the durable position of `member` on its witnesses, if it has a log and its start is recorded.
    pub(super) fn post_position(&self, member: usize) {
        let position = self.links[member].get_durable_position();
        if let Some(&start) = self.starts.get(member)
            && position > 0
            && !self.fabric.has_bug(SeededBug("skip-position-records"))
        {
            let (record, start_slot) =
                (PositionRecord { start, position }, self.configuration.members[member].start_slot);
            let others = self.links[member + 1..].iter().chain(&self.links[..member]);
            others.take(WITNESS_COUNT).for_each(|witness| record.post(witness, start_slot));
        }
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
        let Lease { fabric, id, links, .. } = self.lease;
        if links.iter().all(|link| link.get_durable_position() == 0) {
            return std::future::pending().await;
        }
        let mut recorded_positions = vec![None; links.len()];
        loop {
            for (member, link) in links.iter().enumerate() {
                let data_position = Some(link.get_data_position());
                if std::mem::replace(&mut recorded_positions[member], data_position)
                    != data_position
                {
                    self.lease.post_position(member);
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
