//! The search against models of a system with noise.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

use super::*;

const HOLD: Timing = Timing { warmup: Duration::from_secs(1), duration: Duration::from_secs(8) };
const P99_LIMIT: Duration = Duration::from_millis(10);
const SEED_COUNT: u64 = 400;

/// A queue whose p99 is `idle_p99 / (1 - utilization) ^ 0.25`, and whose median is half of that.
#[derive(Clone, Copy, Debug)]
struct Model {
    arguments: SearchArguments,
    capacity: f64,
    idle_p99: f64,
    /// The standard deviation of the logarithm of the latencies of a trial.
    latency_noise: f64,
    /// The share of the trials in which a pause raises p99 beyond the limit.
    pause_ratio: f64,
    /// From this rate on, caches are cold and the median exceeds the limit for the first second.
    cold_rate: f64,
    /// Below this rate, p99 exceeds the limit, as when idle processes are slow to wake up.
    min_passing_rate: f64,
    /// For this many seconds after an overload, p99 exceeds the limit.
    recovery_seconds: f64,
    /// A trial that is shorter than this misses the bursts, and has half of the utilization.
    burst_period: Duration,
    /// The pool has room for this rate.
    max_rate: f64,
}

const QUIET: Model = Model {
    arguments: SearchArguments { initial_rate: 4000, precision: 8 },
    capacity: 7e6,
    idle_p99: 0.005,
    latency_noise: 0.02,
    pause_ratio: 0.0,
    cold_rate: f64::INFINITY,
    min_passing_rate: 0.0,
    recovery_seconds: 0.0,
    burst_period: Duration::ZERO,
    max_rate: f64::INFINITY,
};

struct Outcome {
    last_trial: Measurement,
    highest_rate: f64,
    seconds: f64,
}

impl Model {
    fn get_limit(&self) -> f64 {
        self.capacity * (1.0 - (self.idle_p99 / P99_LIMIT.as_secs_f64()).powi(4))
    }

    fn run_search(&self, seed: u64) -> Outcome {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut last, mut highest_rate, mut seconds) = (None, 0.0f64, 0.0);
        let (mut cold_seconds, mut recovers_at) = (1.0, 0.0);
        let run_trial = |rate: f64, timing: Timing| {
            let rate = rate.min(self.max_rate);
            let length = (timing.warmup + timing.duration).as_secs_f64();
            let burst_share = if timing.duration < self.burst_period { 0.5 } else { 1.0 };
            let utilization = burst_share * rate / self.capacity;
            let noise = (random.sample::<f64, _>(StandardNormal) * self.latency_noise).exp();
            let mut p99 = noise * self.idle_p99 / (1.0 - utilization).max(0.001).powf(0.25);
            let backlog_seconds = (utilization - 1.0).max(0.0) * length;
            let mut p50 = (p99 + backlog_seconds) / 2.0;
            p99 += backlog_seconds;
            if rate >= self.cold_rate && cold_seconds > 0.0 {
                (p50, p99) = (0.03, 0.2);
                cold_seconds -= length;
            }
            if random.random_bool(self.pause_ratio)
                || rate < self.min_passing_rate
                || seconds + timing.warmup.as_secs_f64() < recovers_at
            {
                p99 += 0.05;
            }
            seconds += length + backlog_seconds;
            if backlog_seconds > 0.0 {
                recovers_at = seconds + self.recovery_seconds;
            }
            let measurement = Measurement { rate, p50, p99, has_errors: backlog_seconds > 1.0 };
            (last, highest_rate) = (Some((measurement, timing)), highest_rate.max(rate));
            Ok(measurement)
        };
        search_rate(self.arguments, HOLD, P99_LIMIT, self.burst_period, run_trial).unwrap();
        let (last_trial, timing) = last.unwrap();
        assert_eq!(timing, HOLD);
        Outcome { last_trial, highest_rate, seconds }
    }
}

#[test]
fn finds_the_limit_of_each_model_with_bounded_overshoot() {
    // With each model, the share of its limit that 95% of the searches must reach.
    let cases = [
        (QUIET, 0.95),
        (Model { idle_p99: 0.009, ..QUIET }, 0.75),
        (Model { latency_noise: 0.2, ..QUIET }, 0.85),
        (Model { pause_ratio: 0.25, ..QUIET }, 0.8),
        (Model { cold_rate: 30e3, ..QUIET }, 0.95),
        (Model { min_passing_rate: 500e3, ..QUIET }, 0.95),
        (Model { recovery_seconds: 2.0, ..QUIET }, 0.9),
        (Model { burst_period: Duration::from_secs(2), ..QUIET }, 0.95),
    ];
    for (model, expected_share) in cases {
        let (mut shares, mut total_seconds) = (Vec::new(), 0.0);
        for seed in 0..SEED_COUNT {
            // The capacities cover every position between two doublings.
            let capacity = model.capacity * (seed as f64 / SEED_COUNT as f64).exp2();
            let model = Model { capacity, ..model };
            let Outcome { last_trial, highest_rate, seconds } = model.run_search(seed);
            let max_factor = if model.burst_period.is_zero() { 2.5 } else { 5.0 };
            assert!(highest_rate < max_factor * capacity, "{highest_rate} for {model:?}");
            let rate = if last_trial.meets_limit(P99_LIMIT) { last_trial.rate } else { 0.0 };
            shares.push(rate / model.get_limit());
            total_seconds += seconds;
        }
        shares.sort_by(f64::total_cmp);
        let (share, mean_seconds) = (shares[shares.len() / 20], total_seconds / SEED_COUNT as f64);
        assert!(share >= expected_share, "{share} of the limit of {model:?}");
        assert!(mean_seconds < 90.0, "{mean_seconds} s for {model:?}");
    }
}

#[test]
fn a_close_initial_rate_and_a_coarse_precision_each_shorten_the_search() {
    let default_seconds = QUIET.run_search(0).seconds;
    for (initial_rate, precision) in [(4_096_000, 8), (4000, 20)] {
        let model = Model { arguments: SearchArguments { initial_rate, precision }, ..QUIET };
        let Outcome { last_trial, seconds, .. } = model.run_search(0);
        assert!(seconds < default_seconds - 1.0, "{seconds} s for {model:?}");
        assert!(last_trial.rate > 0.85 * model.get_limit(), "{last_trial:?} for {model:?}");
    }
}

#[test]
fn ends_at_the_capacity_of_the_pool() {
    let outcome = Model { max_rate: 50e3, ..QUIET }.run_search(0);
    assert!((45e3..=50e3).contains(&outcome.last_trial.rate), "{:?}", outcome.last_trial);
}

#[test]
fn ends_when_no_rate_meets_the_limit() {
    for idle_p99 in [0.015, 10.0] {
        let outcome = Model { idle_p99, ..QUIET }.run_search(0);
        assert!(!outcome.last_trial.meets_limit(P99_LIMIT) && outcome.seconds < 100.0);
    }
}
