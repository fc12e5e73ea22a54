//! The mapping between wall-clock time and event time.

use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use crate::workload::Workload;

/// The rates of the steps of a ramp, as shares of the rate that follows.
pub const RAMP_SHARES: [f64; 3] = [0.25, 0.5, 0.75];
/// The share of each burst period that runs at the higher speed.
const BURST_SHARE: f64 = 0.1;

/// One period at a constant mean rate. Its warm-up is checked and not timed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) wall_start: SystemTime,
    pub(crate) event_start: f64,
    /// Operations per second of all generators together.
    pub(crate) rate: f64,
    pub(crate) warmup: Duration,
    pub(crate) duration: Duration,
    /// A generator that is this far behind drops its reads, so that its writes complete sooner.
    pub(crate) max_lag: Option<Duration>,
    /// Set if later steps start without waiting for this one.
    pub(crate) schedule_end: Option<ScheduleEnd>,
    /// The first part of the warm-up, in which the rate rises linearly from 0.
    pub(crate) ramp: Duration,
}

/// The end of a list of steps that run without a coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ScheduleEnd {
    pub(crate) event_time: f64,
    /// Generators start no operation from this time on.
    pub(crate) deadline: SystemTime,
}

impl Step {
    pub(crate) fn get_length(&self) -> Duration {
        self.warmup + self.duration
    }

    /// Returns the same operations with a longer ramp, in which they gradually fall behind by `delay`.
    pub(crate) fn fall_behind(self, delay: Duration) -> Self {
        let delay = delay.min(self.get_length() - self.ramp);
        Self { ramp: self.ramp + 2 * delay, warmup: self.warmup + delay, ..self }
    }
}

/// Converts between event time and the wall-clock seconds since the start of a [`Step`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pace {
    pub(crate) event_start: f64,
    /// Wall-clock seconds per event second outside a burst.
    slowness: f64,
    /// The inverse of `slowness`.
    speed: f64,
    burst_factor: f64,
    burst_period: f64,
    ramp: f64,
    length: f64,
}

impl Pace {
    pub(crate) fn new(workload: &Workload, step: &Step) -> Self {
        let (burst_factor, burst_period) = workload.get_burst();
        let mean_factor = 1.0 + BURST_SHARE * (burst_factor - 1.0);
        let slowness = mean_factor * workload.get_operation_density() / step.rate;
        Self {
            event_start: step.event_start,
            slowness,
            speed: 1.0 / slowness,
            burst_factor,
            burst_period,
            ramp: step.ramp.as_secs_f64(),
            length: step.get_length().as_secs_f64(),
        }
    }

    pub(crate) fn get_event_end(&self) -> f64 {
        self.get_event_time(self.length)
    }

    /// Returns the event time at `wall_time`. It stands still before and after the step.
    #[inline]
    pub(crate) fn get_event_time(&self, wall_time: f64) -> f64 {
        let mut progress = wall_time.max(0.0).min(self.length);
        progress = match progress < self.ramp {
            true => progress * progress / (2.0 * self.ramp),
            false => progress - self.ramp / 2.0,
        };
        if self.burst_factor > 1.0 {
            let burst_length = BURST_SHARE * self.burst_period;
            let period_count = (progress / self.burst_period).floor();
            let in_period = progress - period_count * self.burst_period;
            let in_bursts = period_count * burst_length + in_period.min(burst_length);
            progress += in_bursts * (self.burst_factor - 1.0);
        }
        self.event_start + progress * self.speed
    }

    /// Returns the wall-clock time at which `event_time` is due.
    #[inline]
    pub(crate) fn get_wall_time(&self, event_time: f64) -> f64 {
        let time = self.get_time_without_ramp(event_time);
        match (0.0..self.ramp / 2.0).contains(&time) {
            true => (2.0 * self.ramp * time).sqrt(),
            false if time < 0.0 => time,
            false => time + self.ramp / 2.0,
        }
    }

    #[inline]
    fn get_time_without_ramp(&self, event_time: f64) -> f64 {
        let progress = (event_time - self.event_start) * self.slowness;
        if self.burst_factor == 1.0 {
            return progress;
        }
        let burst_progress = BURST_SHARE * self.burst_period * self.burst_factor;
        let period_progress = burst_progress + (1.0 - BURST_SHARE) * self.burst_period;
        let period_count = (progress / period_progress).floor();
        let in_period = progress - period_count * period_progress;
        let in_burst = in_period.min(burst_progress);
        period_count * self.burst_period + in_burst / self.burst_factor + (in_period - in_burst)
    }
}

/// A monotonic clock that reads 0 at a given wall-clock time.
pub(crate) struct StepClock {
    reference: Instant,
    reference_seconds: f64,
}

impl StepClock {
    pub(crate) fn new(wall_start: SystemTime) -> Self {
        // Preemption between the two clock reads would skew this process, so take the best of a few.
        let read_clocks = |_| {
            let (reference, wall_time) = (Instant::now(), SystemTime::now());
            (reference.elapsed(), reference, wall_time)
        };
        let (_, reference, wall_time) = (0..5).map(read_clocks).min().expect("5 readings");
        let reference_seconds = match wall_time.duration_since(wall_start) {
            Ok(elapsed) => elapsed.as_secs_f64(),
            Err(remaining) => -remaining.duration().as_secs_f64(),
        };
        Self { reference, reference_seconds }
    }

    pub(crate) fn get_seconds(&self) -> f64 {
        self.reference_seconds + self.reference.elapsed().as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::modify_workload;

    #[test]
    fn the_rate_rises_linearly_during_a_ramp() {
        let step = Step {
            wall_start: SystemTime::UNIX_EPOCH,
            event_start: 7.0,
            rate: 15e6,
            warmup: Duration::from_secs(5),
            duration: Duration::from_secs(5),
            max_lag: None,
            schedule_end: None,
            ramp: Duration::from_secs(4),
        };
        let pace = Pace::new(&modify_workload("parcel-mix", &[]).unwrap(), &step);
        for (wall_time, event_time) in [(0.0, 7.0), (2.0, 7.5), (4.0, 9.0), (10.0, 15.0)] {
            assert!((pace.get_event_time(wall_time) - event_time).abs() < 1e-9);
            assert!((pace.get_wall_time(event_time) - wall_time).abs() < 1e-9);
        }
    }

    #[test]
    fn bursts_keep_the_mean_rate() {
        let workload = modify_workload("parcel-mix", &["burst_factor = 11"]).unwrap();
        let step = Step {
            wall_start: SystemTime::UNIX_EPOCH,
            event_start: 7.0,
            rate: 15e6,
            warmup: Duration::ZERO,
            duration: Duration::from_secs(30),
            max_lag: None,
            schedule_end: None,
            ramp: Duration::ZERO,
        };
        let pace = Pace::new(&workload, &step);
        for (wall_time, event_time) in [(0.0, 7.0), (1.0, 12.5), (2.0, 13.0), (20.5, 29.75)] {
            assert!((pace.get_event_time(wall_time) - event_time).abs() < 1e-9);
            assert!((pace.get_wall_time(event_time) - wall_time).abs() < 1e-9);
        }
        assert_eq!(pace.get_event_time(-1.0), 7.0);
        assert!((pace.get_event_time(99.0) - 37.0).abs() < 1e-9);
    }
}
