//! The local clock of a host or a server.

use farleaf_fabric::Timestamp;

/// A clock that runs at a percentage of the speed of virtual time.
pub(super) struct Clock {
    /// The virtual time of the last change of speed.
    changed_at: u64,
    /// The local time at that moment.
    local_origin: u64,
    speed_percent: u64,
}

impl Clock {
    /// Creates a clock that shows 0 at the virtual time `now`.
    pub(super) fn new(now: Timestamp) -> Self {
        Self { changed_at: now.0, local_origin: 0, speed_percent: 100 }
    }

    pub(super) fn get_local_time(&self, now: Timestamp) -> Timestamp {
        Timestamp(self.local_origin + (now.0 - self.changed_at) * self.speed_percent / 100)
    }

    /// Returns the first virtual time at which the clock shows `local` or more.
    pub(super) fn get_virtual_time(&self, local: Timestamp) -> Timestamp {
        let remaining = local.0.saturating_sub(self.local_origin).saturating_mul(100);
        Timestamp(self.changed_at.saturating_add(remaining.div_ceil(self.speed_percent)))
    }

    pub(super) fn set_speed(&mut self, now: Timestamp, speed_percent: u64) {
        *self = Self { changed_at: now.0, local_origin: self.get_local_time(now).0, speed_percent };
    }
}
