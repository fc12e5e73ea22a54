//! The word in which a worker that has just been paused reports its progress to those that wait for it.

use std::num::NonZeroU32;
use std::time::Duration;

use farleaf_fabric::LeaseId;

use crate::session::{Session, wait_for_reply};

/// The progress of a worker during a series of pauses. It is stored in its slot on its home.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PauseReport {
    /// It increases at a fixed interval while the worker runs.
    pub step_count: NonZeroU32,
    /// For how long the pauses have kept a lock held.
    pub lock_time: Duration,
}

impl Session {
    /// Replaces the report of this worker. `None` means that it runs normally.
    pub fn write_pause_report(&self, report: Option<PauseReport>) {
        let word = report.map_or(0, |PauseReport { step_count, lock_time }| {
            (lock_time.as_millis() as u64) << 32 | u64::from(step_count.get())
        });
        let home = self.directory.get_own_home();
        let link = self.get_member_link(home);
        link.write_word(self.scratch.locate_pause_report(self.lease.slots[home]), word);
        // The next pause may precede the reply to the frame in flight.
        link.finish_frame();
    }

    /// Returns the report of `lease`, unless it runs normally or has ended.
    pub async fn read_pause_report(&self, lease: LeaseId) -> Option<PauseReport> {
        let (home, slot) = self.directory.locate_home(lease).await?;
        let read = self.get_member_link(home).read(self.scratch.locate_pause_report(slot), 8);
        let word = wait_for_reply(read).await.get_word(0);
        let step_count = NonZeroU32::new(word as u32).filter(|_| self.directory.is_live(lease))?;
        Some(PauseReport { step_count, lock_time: Duration::from_millis(word >> 32) })
    }
}
