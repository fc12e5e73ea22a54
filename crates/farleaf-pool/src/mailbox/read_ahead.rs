//! How far to read a ring beyond what its doorbell has announced.
//!
//! Reading a ring only after its doorbell takes two round trips. So the ring of an active sender is
//! read in the same frame as the doorbell, as far as recent chunks suggest. A guess that is too short
//! costs the second round trip, and one that is too long costs bytes (journal/mailboxes.md).

/// The length shrinks by this share per poll, and so settles where about one poll in 100 exceeds it.
const DECAY: f32 = 1.0 / 256.0;
const GROWTH: f32 = 1.5;
/// Weight of one poll in the mean.
const MEAN_WEIGHT: f32 = 1.0 / 64.0;
/// Beyond its allowance, a ring is read ahead by at most this many times its mean traffic.
const MAX_WASTE_FACTOR: f32 = 4.0;
/// A length this many times the mean traffic is left from a burst.
const BURST_FACTOR: f32 = 12.0;
/// A ring is not read ahead after this many polls without a chunk.
const MAX_IDLE_POLLS: u32 = 64;
/// Lengths are rounded up to this.
const GRANULE_BYTES: u64 = 32;
const MAX_BYTES: f32 = 64.0 * 1024.0;

/// The recent traffic of one ring, in bytes per poll.
#[derive(Default)]
pub(super) struct ReadAhead {
    mean: f32,
    peak: f32,
    idle_poll_count: u32,
}

impl ReadAhead {
    /// Records that one poll has found `byte_count` new bytes.
    pub(super) fn record_poll(&mut self, byte_count: u64) {
        let sample = byte_count as f32;
        self.mean += (sample - self.mean) * MEAN_WEIGHT;
        self.idle_poll_count =
            if byte_count > 0 { 0 } else { self.idle_poll_count.saturating_add(1) };
        self.peak = match self.peak {
            // One burst must not inflate hundreds of polls.
            peak if sample > peak => (peak * GROWTH).max(sample.min(4.0 * GRANULE_BYTES as f32)),
            peak if peak > BURST_FACTOR * self.mean.max(GRANULE_BYTES as f32) => peak / GROWTH,
            peak => peak * (1.0 - DECAY),
        }
        .min(MAX_BYTES);
    }

    /// Returns how many bytes to read ahead. Up to `allowance` need no traffic to justify them.
    pub(super) fn get_length(&self, allowance: u64) -> u64 {
        let length = (self.peak as u64).next_multiple_of(GRANULE_BYTES);
        let is_worthwhile = length <= (MAX_WASTE_FACTOR * self.mean) as u64 + allowance;
        let is_worthwhile = is_worthwhile && !farleaf_fabric::Experiment::NoReadAhead.is_enabled();
        if is_worthwhile && self.idle_poll_count < MAX_IDLE_POLLS { length } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of polls that a read ahead does not cover, and the mean length.
    fn simulate_polls(mut draw_bytes: impl FnMut() -> u64) -> (f64, u64) {
        let (mut read_ahead, mut miss_count, mut total_length) = (ReadAhead::default(), 0, 0);
        for _ in 0..10_000 {
            let (length, byte_count) = (read_ahead.get_length(0), draw_bytes());
            miss_count += u32::from(byte_count > length);
            total_length += length;
            read_ahead.record_poll(byte_count);
        }
        (f64::from(miss_count) / 10_000.0, total_length / 10_000)
    }

    #[test]
    fn a_steady_sender_is_covered_and_a_rare_one_is_not_read_ahead() {
        let mut random = fastrand::Rng::with_seed(1);
        let (miss_share, length) = simulate_polls(|| random.u64(..5) * 40);
        assert!(miss_share < 0.02 && length < 240, "{miss_share} missed at {length} bytes");
        let (_, length) = simulate_polls(|| if random.u32(..100) == 0 { 48 } else { 0 });
        assert_eq!(length, 0);
    }
}
