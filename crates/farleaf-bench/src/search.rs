//! The search for the highest rate that meets a latency limit.
//!
//! Short probes double the rate until the system is overloaded, whatever their latency. Longer ones
//! locate the limit below that rate, which is then held for the full duration. No probe exceeds a
//! sustained rate by more than a factor of 2, which bounds the time that its writes need to complete.
//!
//! A pause or a cold cache can fail a probe at any rate, so one failure must not become an upper
//! bound. The search is a probabilistic bisection instead (journal/rate-search.md).

#[cfg(test)]
mod tests;

use std::time::Duration;

use anyhow::Result;
use clap::{Args, value_parser};

use crate::plan::Plan;
use crate::record::Record;
use crate::units::parse_count;

const MIN_RATE: f64 = 100.0;
/// A rate is an overload if this many probes are, each twice as long as the one before.
const OVERLOAD_PROBE_COUNT: u32 = 3;
/// A median latency above this share of the length of a probe is due to a growing queue.
const OVERLOAD_LATENCY_SHARE: f64 = 1.0 / 16.0;
const MAX_BISECTION_COUNT: usize = 24;
/// The ratio between neighboring candidates for the limit.
const CANDIDATE_RATIO: f64 = 1.005;
/// The assumed probabilities that a probe passes below the limit, and above it.
const PASS_PROBABILITIES: [f64; 2] = [0.75, 0.02];
/// The factor on the rate before each hold. A long run meets more outliers than a probe.
const HOLD_FACTORS: [f64; 5] = [0.98, 0.97, 0.94, 0.85, 0.7];

/// The options of `--rate max`.
#[derive(Clone, Copy, Debug, Args)]
pub(crate) struct SearchArguments {
    /// The rate of the first probe of --rate max
    #[arg(long, value_name = "N", default_value = "4000", value_parser = parse_count)]
    initial_rate: u64,
    /// --rate max ends when the central 80% of its estimate span at most this many percent
    #[arg(long, value_name = "PERCENT", default_value = "8", value_parser = value_parser!(u8).range(1..=100))]
    precision: u8,
}

/// The lengths of one trial.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Timing {
    pub(crate) warmup: Duration,
    pub(crate) duration: Duration,
}

/// The result of one trial. Latencies are the highest of any operation type, in seconds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Measurement {
    /// It is lower than the requested rate if the pool has no room for more.
    rate: f64,
    p50: f64,
    p99: f64,
    /// Whether an operation failed, was late or was dropped.
    has_errors: bool,
}

impl Measurement {
    pub(crate) fn new(rate: f64, record: &Record, plan: &Plan) -> Self {
        let findings = &record.findings;
        let has_failures = findings.failed_operations > 0 && !plan.tolerates_faults;
        Self {
            rate,
            p50: record.get_worst_latency(0.5),
            p99: record.get_worst_latency(0.99),
            has_errors: has_failures || findings.has_delayed_writes() || findings.dropped_reads > 0,
        }
    }

    pub(crate) fn meets_limit(&self, p99_limit: Duration) -> bool {
        !self.has_errors && self.p99 <= p99_limit.as_secs_f64()
    }

    fn is_overloaded(&self, p99_limit: Duration, timing: Timing) -> bool {
        let queueing_delay = timing.duration.mul_f64(OVERLOAD_LATENCY_SHARE);
        self.has_errors || self.p50 > p99_limit.max(queueing_delay).as_secs_f64()
    }
}

/// A probability distribution of the limit: ascending rates, each with a weight.
struct LimitEstimate(Vec<(f64, f64)>);

impl LimitEstimate {
    /// Creates a uniform distribution up to `max_rate`.
    fn new(max_rate: f64) -> Self {
        let get_next = |&rate: &f64| (rate > MIN_RATE).then_some(rate / CANDIDATE_RATIO);
        let rates = std::iter::successors(Some(max_rate), get_next);
        let mut candidates: Vec<_> = rates.map(|rate| (rate, rate)).collect();
        candidates.reverse();
        Self(candidates)
    }

    /// Applies Bayes' rule.
    fn add_probe(&mut self, rate: f64, has_passed: bool) {
        for (limit, weight) in &mut self.0 {
            let probability = PASS_PROBABILITIES[usize::from(rate > *limit)];
            *weight *= if has_passed { probability } else { 1.0 - probability };
        }
    }

    fn get_quantile(&self, quantile: f64) -> f64 {
        let mut remaining = quantile * self.0.iter().map(|(_, weight)| weight).sum::<f64>();
        let found = self.0.iter().find(|(_, weight)| {
            remaining -= weight;
            remaining <= 0.0
        });
        found.expect("the quantile is below 1").0
    }
}

struct Search<F> {
    arguments: SearchArguments,
    hold: Timing,
    p99_limit: Duration,
    burst_period: Duration,
    run_trial: F,
}

impl<F: FnMut(f64, Timing) -> Result<Measurement>> Search<F> {
    fn create_timing(&self, duration: Duration) -> Timing {
        let duration = duration.min(self.hold.duration);
        Timing { warmup: duration / 4, duration }
    }

    /// Returns the first rate that is an overload, or the highest that the pool has room for.
    fn find_upper_bound(&mut self) -> Result<f64> {
        let min_duration = (self.p99_limit * 5).max(Duration::from_millis(250));
        let (mut rate, mut overload_count) =
            ((self.arguments.initial_rate as f64).max(MIN_RATE), 0);
        loop {
            let timing = self.create_timing(min_duration * (1 << overload_count));
            let probe = (self.run_trial)(rate, timing)?;
            let is_overloaded = probe.is_overloaded(self.p99_limit, timing);
            overload_count = if is_overloaded { overload_count + 1 } else { 0 };
            if probe.rate < rate || overload_count == OVERLOAD_PROBE_COUNT {
                return Ok(probe.rate);
            }
            rate *= if is_overloaded { 1.0 } else { 2.0 };
        }
    }

    /// Returns a rate up to `max_rate` that is probably just within the limit.
    fn bisect_rates(&mut self, max_rate: f64) -> Result<f64> {
        let duration = (self.p99_limit * 20).max(Duration::from_secs(1));
        let timing = self.create_timing(duration.max(self.burst_period));
        let mut estimate = LimitEstimate::new(max_rate);
        for _ in 0..MAX_BISECTION_COUNT {
            let [low, median, high] =
                [0.1, 0.5, 0.9].map(|quantile| estimate.get_quantile(quantile));
            if high < low * (1.0 + f64::from(self.arguments.precision) / 100.0) {
                break;
            }
            let probe = (self.run_trial)(median, timing)?;
            let has_passed = probe.meets_limit(self.p99_limit);
            if has_passed && probe.rate < median {
                return Ok(probe.rate);
            }
            estimate.add_probe(probe.rate, has_passed);
        }
        Ok(estimate.get_quantile(0.3))
    }
}

/// Runs trials until one with the timing `hold` passes or the attempts are used up. A probe must
/// last for `burst_period` to be sure to time a burst.
pub(crate) fn search_rate(
    arguments: SearchArguments,
    hold: Timing,
    p99_limit: Duration,
    burst_period: Duration,
    run_trial: impl FnMut(f64, Timing) -> Result<Measurement>,
) -> Result<()> {
    let mut search = Search { arguments, hold, p99_limit, burst_period, run_trial };
    let max_rate = search.find_upper_bound()?;
    let mut rate = search.bisect_rates(max_rate)?;
    for factor in HOLD_FACTORS {
        let trial = (search.run_trial)((rate * factor).max(MIN_RATE), hold)?;
        rate = trial.rate;
        if trial.meets_limit(p99_limit) || rate <= MIN_RATE {
            break;
        }
    }
    Ok(())
}
