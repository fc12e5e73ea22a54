//! Which doorbells a poll reads.
//!
//! There is a doorbell per lease, so reading all of them at every poll costs the pool bytes in
//! proportion to the square of the number of workers. Most messages are predictable: requests go to
//! workers that hold a node, and answers come from workers that were sent a request. Any other worker
//! therefore reads only the doorbells of the latter, and finds the remaining messages in a periodic
//! *full poll* (journal/mailboxes.md).

use std::ops::Range;

use farleaf_fabric::{Fabric, Timestamp, wire::WORD_BYTES};

/// The bytes that full polls may read per round trip, however little else the worker transfers.
const BYTES_PER_ROUND_TRIP: u32 = 128;
/// Full polls may also read the other traffic of the worker divided by this.
const TRAFFIC_DIVISOR: u64 = 32;
/// The longest interval between full polls. A sender takes a receiver for stalled after twice that.
const MAX_INTERVAL_ROUND_TRIPS: u32 = 16;
/// Reading this many unneeded doorbells costs less than another verb.
const MAX_GAP_SLOTS: u32 = 2;

/// The time of the latest full poll, and the traffic of the worker until then.
#[derive(Default)]
pub(super) struct FullPollSchedule {
    polled_at: Timestamp,
    traffic_bytes: u64,
}

impl FullPollSchedule {
    /// Returns whether the next poll must read all `slot_count` doorbells.
    pub(super) fn is_due(&self, fabric: &Fabric, slot_count: usize) -> bool {
        let allowed_bytes = (count_traffic_bytes(fabric) - self.traffic_bytes) / TRAFFIC_DIVISOR;
        let excess_bytes = ((slot_count * WORD_BYTES) as u64).saturating_sub(allowed_bytes) as u32;
        let round_trips = (excess_bytes / BYTES_PER_ROUND_TRIP).min(MAX_INTERVAL_ROUND_TRIPS);
        // The next opportunity is one round trip later.
        let elapsed = fabric.get_time() - self.polled_at + fabric.get_round_trip();
        elapsed >= fabric.get_round_trip() * round_trips
    }

    /// Records that a full poll has been posted.
    pub(super) fn record_poll(&mut self, fabric: &Fabric) {
        (self.polled_at, self.traffic_bytes) = (fabric.get_time(), count_traffic_bytes(fabric));
    }
}

fn count_traffic_bytes(fabric: &Fabric) -> u64 {
    let traffic = fabric.get_traffic();
    traffic.sent_bytes + traffic.received_bytes
}

/// Returns the ranges of doorbells to read for `slots`, which ascend.
pub(super) fn group_slots(slots: &[u32]) -> impl Iterator<Item = Range<u32>> {
    slots
        .chunk_by(|previous, next| next - previous <= MAX_GAP_SLOTS + 1)
        .map(|group| group[0]..group[group.len() - 1] + 1)
}
