//! A prediction of how far the entries of a tail have advanced, in leaves of its forecast.

use std::ops::Range;
use std::time::Duration;

use farleaf_fabric::Timestamp;

/// The weight of a sample in the position, and in the mean error.
const POSITION_GAIN: f64 = 0.25;
const ERROR_GAIN: f64 = 1.0 / 8.0;
const INITIAL_ERROR: f64 = 0.25;
/// A prediction is trusted to within this many mean errors.
const ERRORS_PER_MARGIN: f64 = 2.0;
/// A run has stalled if it has not split off a leaf for this long, and for the time of this many.
const MIN_STALL_TIME: Duration = Duration::from_millis(100);
const MIN_STALL_LEAVES: f64 = 4.0;

pub(super) struct TailClock {
    position: f64,
    time: Timestamp,
    leaves_per_second: f64,
    /// The moving average of the error of a prediction.
    error: f64,
    /// Reads that are sent together see the same, and count as one sample.
    sampled_at: Timestamp,
    /// When the tail was last seen with a new left link.
    advanced_at: Timestamp,
    is_stalled: bool,
}

impl TailClock {
    pub(super) fn new(position: f64, time: Timestamp) -> Self {
        Self {
            position,
            time,
            leaves_per_second: 0.0,
            error: INITIAL_ERROR,
            sampled_at: Timestamp(0),
            advanced_at: time,
            is_stalled: false,
        }
    }

    /// Follows a new forecast, in which positions are lower by `shift`.
    pub(super) fn follow_forecast(&mut self, shift: f64, leaves_per_second: f32) {
        (self.position, self.leaves_per_second) = (self.position - shift, leaves_per_second.into());
    }

    /// Returns the position that a read would see if it were sent at `time`.
    #[inline]
    pub(super) fn predict_position(&self, time: Timestamp) -> f64 {
        let seconds = (time.0 as i64 - self.time.0 as i64) as f64 * 1e-9;
        self.position + if self.is_stalled { 0.0 } else { seconds * self.leaves_per_second }
    }

    #[inline]
    pub(super) fn get_margin(&self) -> f64 {
        self.error * ERRORS_PER_MARGIN
    }

    /// Returns whether the last sample is from a read that was sent at `time`.
    #[inline]
    pub(super) fn has_sample(&self, time: Timestamp) -> bool {
        self.sampled_at == time
    }

    /// Records that a read sent at `time` has seen `position`.
    pub(super) fn record_position(&mut self, position: f64, time: Timestamp) {
        if std::mem::replace(&mut self.sampled_at, time) == time {
            return;
        }
        let predicted = self.predict_position(time);
        self.error += ((position - predicted).abs() - self.error) * ERROR_GAIN;
        (self.position, self.time) = (predicted + (position - predicted) * POSITION_GAIN, time);
    }

    /// Records that a read sent at `time` has seen a left link that allows only `positions`.
    pub(super) fn record_link(&mut self, positions: Range<f64>, is_new: bool, time: Timestamp) {
        let predicted = self.predict_position(time);
        if is_new {
            self.advanced_at = time;
        }
        let idle_time = time.max(self.advanced_at) - self.advanced_at;
        self.is_stalled = idle_time > MIN_STALL_TIME
            && idle_time.as_secs_f64() * self.leaves_per_second > MIN_STALL_LEAVES;
        let position = predicted.clamp(positions.start, positions.end);
        self.error += ((position - predicted).abs() - self.error).max(0.0) * ERROR_GAIN;
        (self.position, self.time) = (position, time);
    }
}
