//! The words through which a distant worker finds a nearer one to take a lock for it.

use std::time::Duration;

use farleaf_fabric::LeaseId;
use futures::future::join_all;

use crate::session::{Session, wait_for_reply};

/// No worker is distant below this round trip.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(10);

impl Session {
    /// Lets [`Session::find_nearer_worker`] find this worker, whose round trip is `round_trip`.
    pub fn publish_round_trip(&self, round_trip: Duration) {
        let address = self.scratch.locate_round_trip(self.lease.slots[0]);
        self.get_member_link(0).write_word(address, round_trip.as_nanos() as u64);
    }

    /// Returns the live worker that has published the shortest round trip, if this one is distant and takes twice as long.
    pub async fn find_nearer_worker(&self) -> Option<LeaseId> {
        let read_round_trip = async |(lease, slot)| {
            let read = self.get_member_link(0).read(self.scratch.locate_round_trip(slot), 8);
            (Duration::from_nanos(wait_for_reply(read).await.get_word(0)), lease)
        };
        let mut slots: Vec<_> =
            self.directory.get_table(0).values().map(|info| (info.id, info.slot)).collect();
        slots.retain(|&(lease, _)| lease != self.lease.id && self.directory.is_live(lease));
        let started_at = self.fabric.get_time();
        let round_trips = join_all(slots.into_iter().map(read_round_trip)).await;
        let (round_trip, lease) = round_trips.into_iter().filter(|it| !it.0.is_zero()).min()?;
        // The average round trip needs dozens of frames to follow a new delay.
        let own_round_trip = self.fabric.get_time() - started_at;
        (own_round_trip > MIN_DISTANT_ROUND_TRIP.max(2 * round_trip)).then_some(lease)
    }
}
