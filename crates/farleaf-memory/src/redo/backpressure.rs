//! Slows the writers of a server down to the rate of its disk (journal/log-backpressure.md).
//!
//! A checkpoint frees its part of the ring only when it ends. So the ring that is free at its start is granted
//! in proportion to its progress. Beyond that grant the server announces a *write rate* to each worker, which falls
//! with the excess. Workers hold their writes back before they post them, so no read queues behind those. A frame
//! that changes the data region waits only if the log still grows further.

use std::time::Duration;

/// A checkpoint begins when this share of the ring is used.
pub const CHECKPOINT_START_SHARE: f64 = 0.5;
/// Of the ring that is free at the start of a checkpoint, this share is granted at once, and the second one in
/// proportion to the progress. The write rate falls from its maximum to its minimum over the third.
const INITIAL_GRANT: f64 = 0.15;
const PROPORTIONAL_GRANT: f64 = 0.6;
const THROTTLED_SHARE: f64 = 0.2;
/// The write rate in bytes per second, and how often it halves up to the highest pressure.
const MAX_WRITE_RATE: u32 = 1 << 30;
const MAX_HALVINGS: f64 = 20.0;
/// The records that are not durable may take the disk this long, since a control call waits for all of them.
/// With one more frame, it stays below the 200 ms of silence after which a worker suspects a server.
const MAX_SYNC_BACKLOG: Duration = Duration::from_millis(100);
const MIN_UNSYNCED_BYTES: u64 = 256 << 10;
const MAX_UNSYNCED_BYTES: u64 = 16 << 20;
/// A block of at least this size and sync time shows that records arrive faster than the disk writes them.
const SATURATED_BLOCK_BYTES: u64 = 512 << 10;
const SATURATED_SYNC_TIME: Duration = Duration::from_millis(50);
/// The write rate halves in this time while the disk is saturated, and otherwise doubles in twice this time.
const HALVING_TIME: Duration = Duration::from_millis(100);
/// Each block is padded to a page. So a log that lacks space writes blocks below this size at longer intervals.
const SMALL_BLOCK_BYTES: u64 = 64 << 10;
const MAX_BLOCK_DELAY: Duration = Duration::from_millis(16);

/// What a driver lets the clients append to its log.
#[derive(Clone, Copy, Debug)]
pub struct LogLimits {
    /// Every frame waits while the end of the log is at or beyond this position.
    pub position_limit: u64,
    /// The same for the frames that change the data region.
    pub write_limit: u64,
    /// The bytes of writes that each worker may start per second, or 0 without a limit.
    pub write_rate: u32,
}

/// Derives the [`LogLimits`] of a server from what its driver observes.
pub struct Backpressure {
    ring_bytes: u64,
    /// The used share of the ring at the start of the running checkpoint, or of the next one.
    start_share: f64,
    /// The written share of that checkpoint.
    progress: f64,
    max_unsynced_bytes: u64,
    /// How often the saturation of the disk has halved the write rate.
    saturation_halvings: f64,
}

impl Backpressure {
    /// The log may use `ring_bytes` beyond its last checkpoint.
    pub fn new(ring_bytes: u64) -> Self {
        Self {
            ring_bytes,
            start_share: CHECKPOINT_START_SHARE,
            progress: 0.0,
            max_unsynced_bytes: MIN_UNSYNCED_BYTES,
            saturation_halvings: 0.0,
        }
    }

    /// Records that a checkpoint begins while `used_bytes` of the ring are used.
    pub fn start_checkpoint(&mut self, used_bytes: u64) {
        self.start_share = self.get_share(used_bytes).clamp(CHECKPOINT_START_SHARE, 1.0);
    }

    /// Records that the share `progress` of the checkpoint is written.
    pub fn record_progress(&mut self, progress: f64) {
        self.progress = progress.clamp(self.progress, 1.0);
    }

    /// Records that the checkpoint has freed its part of the ring.
    pub fn finish_checkpoint(&mut self) {
        (self.start_share, self.progress) = (CHECKPOINT_START_SHARE, 0.0);
    }

    /// Records that a block with `byte_count` bytes of records has taken `sync_time`.
    pub fn record_block(&mut self, byte_count: u64, sync_time: Duration) {
        // The limit rises to at most four times a size that has been measured.
        let factor = MAX_SYNC_BACKLOG.div_duration_f64(sync_time).min(4.0);
        let supported_bytes = (byte_count as f64 * factor) as u64;
        let floor = if sync_time > MAX_SYNC_BACKLOG / 2 { 0 } else { self.max_unsynced_bytes };
        self.max_unsynced_bytes =
            supported_bytes.max(floor).clamp(MIN_UNSYNCED_BYTES, MAX_UNSYNCED_BYTES);
        if byte_count < SATURATED_BLOCK_BYTES || sync_time < SATURATED_SYNC_TIME {
            return self.record_idle_time(sync_time);
        }
        // One stall of the disk counts little.
        let halvings = sync_time.div_duration_f64(HALVING_TIME).min(1.0);
        self.saturation_halvings = MAX_HALVINGS.min(self.saturation_halvings + halvings);
    }

    /// Records that the log has not saturated the disk for `duration`.
    pub fn record_idle_time(&mut self, duration: Duration) {
        let doublings = duration.div_duration_f64(2 * HALVING_TIME);
        self.saturation_halvings = (self.saturation_halvings - doublings).max(0.0);
    }

    /// Returns the limits of a log that is durable up to `durable_position`, with which it uses `used_bytes`.
    pub fn compute_limits(&self, durable_position: u64, used_bytes: u64) -> LogLimits {
        let locate_limit = |share: f64, max_bytes: u64| {
            let limit_bytes = (share * self.ring_bytes as f64) as u64;
            durable_position + limit_bytes.saturating_sub(used_bytes).min(max_bytes)
        };
        let write_share = self.get_granted_share() + THROTTLED_SHARE * (1.0 - self.start_share);
        let halvings = self.saturation_halvings.max(MAX_HALVINGS * self.get_pressure(used_bytes));
        // Each change of the rate costs a notice on every connection, so it has four steps per halving.
        let step = (4.0 * halvings) as u32;
        let write_rate = (MAX_WRITE_RATE >> (step / 4)) / 8 * (8 - step % 4);
        LogLimits {
            position_limit: locate_limit(1.0, 2 * MAX_UNSYNCED_BYTES),
            write_limit: locate_limit(write_share, self.max_unsynced_bytes),
            write_rate: if step == 0 { 0 } else { write_rate },
        }
    }

    /// Returns how long the driver waits after a block with `byte_count` bytes of records.
    pub fn get_block_delay(&self, byte_count: u64, used_bytes: u64) -> Duration {
        match byte_count < SMALL_BLOCK_BYTES {
            true => MAX_BLOCK_DELAY.mul_f64(self.get_pressure(used_bytes)),
            false => Duration::ZERO,
        }
    }

    fn get_share(&self, byte_count: u64) -> f64 {
        byte_count as f64 / self.ring_bytes as f64
    }

    fn get_granted_share(&self) -> f64 {
        let grant = INITIAL_GRANT + PROPORTIONAL_GRANT * self.progress;
        self.start_share + grant * (1.0 - self.start_share)
    }

    /// Returns 0 within the grant, and rises to 1 at the write limit.
    fn get_pressure(&self, used_bytes: u64) -> f64 {
        let excess = self.get_share(used_bytes) - self.get_granted_share();
        if excess <= 0.0 {
            return 0.0;
        }
        (excess / (THROTTLED_SHARE * (1.0 - self.start_share))).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RING_BYTES: u64 = 4 << 30;

    /// Writers that would send without limit follow their rate during a checkpoint of ten minutes.
    #[test]
    fn no_frame_waits_for_a_long_checkpoint_whatever_the_number_of_writers() {
        const STEP_COUNT: u32 = 60_000;
        for writer_count in [1, 30, 1000] {
            let (mut backpressure, mut used_bytes) =
                (Backpressure::new(RING_BYTES), RING_BYTES / 2);
            backpressure.record_block(1 << 20, Duration::from_millis(1));
            backpressure.start_checkpoint(used_bytes);
            for step in 0..STEP_COUNT {
                backpressure.record_progress(f64::from(step) / f64::from(STEP_COUNT));
                let limits = backpressure.compute_limits(0, used_bytes);
                let rate = if limits.write_rate == 0 { u32::MAX } else { limits.write_rate };
                let byte_count = (writer_count * u64::from(rate) / 100).min(1 << 20);
                assert!(byte_count < limits.write_limit, "{writer_count} writers, step {step}");
                // The mean of a step is 21 KB.
                assert!(byte_count > 10_000, "{writer_count} writers, step {step}");
                used_bytes += byte_count;
            }
            assert!(used_bytes > RING_BYTES / 8 * 7, "{writer_count} writers");
        }
    }

    #[test]
    fn a_checkpoint_that_begins_in_a_nearly_full_ring_admits_writes_from_its_start() {
        let (mut backpressure, used_bytes) = (Backpressure::new(RING_BYTES), RING_BYTES / 100 * 97);
        backpressure.start_checkpoint(used_bytes);
        let limits = backpressure.compute_limits(0, used_bytes);
        assert_eq!((limits.write_limit, limits.write_rate), (MIN_UNSYNCED_BYTES, 0));
    }

    #[test]
    fn only_a_saturated_disk_limits_the_rate_and_the_unsynced_bytes() {
        let mut backpressure = Backpressure::new(RING_BYTES);
        let mut write_blocks = |bytes_per_second: f64| {
            for _ in 0..20 {
                let byte_count = backpressure.compute_limits(0, 0).write_limit;
                let sync_time = Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
                backpressure.record_block(byte_count, sync_time);
            }
            backpressure.compute_limits(0, 0)
        };
        let (fast, slow) = (write_blocks(500e6), write_blocks(20e6));
        assert_eq!((fast.write_limit, fast.write_rate), (MAX_UNSYNCED_BYTES, 0));
        assert!((1_900_000..2_100_000).contains(&slow.write_limit), "{slow:?}");
        assert!((1..1 << 20).contains(&slow.write_rate), "{slow:?}");
        backpressure.record_idle_time(Duration::from_secs(4));
        assert_eq!(backpressure.compute_limits(0, 0).write_rate, 0);
    }
}
