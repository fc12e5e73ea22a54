//! How far to read a ring of requests beyond what its doorbell has announced.
//!
//! Reading a ring only after its doorbell takes two frames. So the ring of a sender whose next chunk
//! is due is read in the frame of the doorbell, as far as its recent chunks suggest. An estimate that
//! is too short costs the second frame, and one that is too long costs bytes (journal/mailboxes.md).

use std::time::Duration;

use farleaf_fabric::Timestamp;

/// Weight of one arrival in the means.
const MEAN_WEIGHT: f32 = 1.0 / 8.0;
/// The length is the mean and this many mean deviations.
const DEVIATION_FACTOR: f32 = 2.0;
/// Beyond its allowance, a ring is read ahead only if the length is at most this many times the mean.
/// The first factor holds while frames queue for less than `MAX_SPARE_DELAY`, and bytes are cheap.
const MAX_WASTE_FACTORS: [f32; 2] = [2.5, 1.75];
const MAX_SPARE_DELAY: Duration = Duration::from_micros(500);
/// A ring is not read ahead after this many mean intervals without a chunk.
const MAX_IDLE_INTERVALS: f32 = 4.0;

/// The recent arrivals in one ring.
#[derive(Default)]
pub(super) struct ReadAhead {
    mean_length: f32,
    mean_deviation: f32,
    mean_interval_ns: f32,
    arrived_at: Timestamp,
}

impl ReadAhead {
    /// Records that the poll that was posted at `now` has found `byte_count` new bytes.
    pub(super) fn record_arrival(&mut self, byte_count: u64, now: Timestamp) {
        let interval =
            (now - std::mem::replace(&mut self.arrived_at, now)).min(Duration::from_secs(1));
        let error = byte_count as f32 - self.mean_length;
        self.mean_length += error * MEAN_WEIGHT;
        self.mean_deviation += (error.abs() - self.mean_deviation) * MEAN_WEIGHT;
        let interval_ns = interval.as_nanos() as u64 as f32;
        // A pause must not suspend the estimate for many chunks.
        let interval_ns = interval_ns.min(self.mean_interval_ns * MAX_IDLE_INTERVALS + 1e6);
        self.mean_interval_ns += (interval_ns - self.mean_interval_ns) * MEAN_WEIGHT;
    }

    /// Returns how many bytes a poll at `now` reads ahead. Up to `allowance` need no justification.
    #[inline]
    pub(super) fn get_length(
        &self,
        now: Timestamp,
        next_poll_at: Timestamp,
        allowance: u64,
        queueing_delay: Duration,
    ) -> u64 {
        let get_age_ns = |time: Timestamp| time.0.saturating_sub(self.arrived_at.0) as f32;
        if get_age_ns(now) > self.mean_interval_ns * MAX_IDLE_INTERVALS {
            return 0;
        }
        let length = self.mean_length + DEVIATION_FACTOR * self.mean_deviation;
        let is_worthwhile = get_age_ns(next_poll_at) > self.mean_interval_ns
            && length
                <= MAX_WASTE_FACTORS[usize::from(queueing_delay >= MAX_SPARE_DELAY)]
                    * self.mean_length;
        if is_worthwhile || length as u64 <= allowance { length as u64 } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of arrivals that were not covered, and the bytes read ahead per byte sent.
    fn simulate_polls(mut draw_bytes: impl FnMut(u64) -> u64) -> (f64, f64) {
        let mut read_ahead = ReadAhead::default();
        let [mut miss_count, mut arrival_count, mut read_bytes, mut sent_bytes] = [0; 4];
        for poll in 0..10_000 {
            let [now, next_poll_at] = [poll, poll + 1].map(|poll| Timestamp(poll * 1_000_000));
            let (length, byte_count) =
                (read_ahead.get_length(now, next_poll_at, 0, MAX_SPARE_DELAY), draw_bytes(poll));
            miss_count += u64::from(byte_count > length);
            (read_bytes, sent_bytes) = (read_bytes + length, sent_bytes + byte_count);
            if byte_count > 0 {
                read_ahead.record_arrival(byte_count, now);
                arrival_count += 1;
            }
        }
        (miss_count as f64 / arrival_count as f64, read_bytes as f64 / sent_bytes as f64)
    }

    #[test]
    fn a_periodic_sender_is_covered_in_its_phase_and_an_erratic_one_is_not_read_ahead() {
        let mut random = fastrand::Rng::with_seed(1);
        let (miss_share, cost) =
            simulate_polls(|poll| u64::from(poll % 5 == 0) * random.u64(800..1200));
        assert!(miss_share < 0.1 && cost < 2.6, "{miss_share} missed at a cost of {cost}");
        let (_, cost) = simulate_polls(|_| 8 << random.u32(..10));
        assert!(cost < 0.1, "the cost is {cost}");
    }
}
