//! Limits the bytes in flight to what the network delivers promptly.
//!
//! A maintenance command posts megabytes at once. On a slow link they would queue for so long that its
//! lease expires, or a member seems silent. Each link has a window, since its server may be the
//! bottleneck, and all links share another, since the host of the command may be.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use crate::wire::PACKET_BYTES;

/// A window holds the bytes that add this much to a round trip. The silence timeout is at least five times as long.
const TARGET_DELAY: Duration = Duration::from_millis(100);

/// The bytes in flight on one or more links, and their limit.
#[derive(Default)]
pub(crate) struct Window {
    limit_bytes: Cell<usize>,
    used_bytes: Cell<usize>,
}

impl Window {
    fn get_free_bytes(&self) -> usize {
        self.limit_bytes.get().saturating_sub(self.used_bytes.get())
    }

    /// Records that a frame took `delay` beyond the shortest round trip, with `byte_count` bytes in flight.
    /// The limit rises to at most twice a count that has passed.
    fn add_sample(&self, byte_count: usize, delay: Duration) {
        let supported_bytes =
            (byte_count as f64 * TARGET_DELAY.div_duration_f64(delay).min(2.0)) as usize;
        self.limit_bytes.update(|limit| match delay > TARGET_DELAY {
            true => limit.min(supported_bytes),
            false => limit.max(supported_bytes),
        });
    }
}

/// The window of one link, and the one that all links share.
#[derive(Clone)]
pub(crate) struct Windows([Rc<Window>; 2]);

impl Windows {
    pub(crate) fn new(shared_window: Rc<Window>) -> Self {
        Self([Rc::default(), shared_window])
    }

    /// Returns the size limit of the next frame. A link may always send one packet, which renews its lease.
    pub(crate) fn get_frame_limit(&self) -> usize {
        self.0[0].get_free_bytes().min(self.0[1].get_free_bytes()).max(PACKET_BYTES)
    }

    pub(crate) fn reserve_bytes(&self, byte_count: usize) -> Reservation {
        self.0.iter().for_each(|window| window.used_bytes.update(|used| used + byte_count));
        let used_bytes = self.0.each_ref().map(|window| window.used_bytes.get());
        Reservation { windows: self.clone(), byte_count, used_bytes }
    }
}

/// The share of the windows that one frame in flight has, until this value is dropped.
pub(crate) struct Reservation {
    windows: Windows,
    byte_count: usize,
    /// By window: the bytes in flight when the frame was sent, with its own.
    used_bytes: [usize; 2],
}

impl Reservation {
    /// Adjusts the windows to a reply that took `delay` beyond the shortest round trip.
    pub(crate) fn record_delay(&self, delay: Duration) {
        for (window, byte_count) in self.windows.0.iter().zip(self.used_bytes) {
            window.add_sample(byte_count, delay);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        for window in &self.windows.0 {
            window.used_bytes.update(|used| used - self.byte_count);
        }
    }
}
