//! The search for the highest rate that meets a latency limit.
//!
//! Short probes double the rate until the system saturates, longer ones bisect, and the best rate
//! is then held for the full duration. No probe exceeds a sustained rate by more than a factor of
//! 2, which bounds the time that its writes need to complete.

use std::time::Duration;

use anyhow::Result;

use crate::plan::Plan;
use crate::record::Record;

const INITIAL_RATE: f64 = 4000.0;
const MIN_RATE: f64 = 100.0;
const BISECTION_COUNT: usize = 4;
/// The factor on the rate before the first hold, since a long run meets more outliers than a probe.
const HOLD_FACTOR: f64 = 0.97;
/// The factors on the rate after each failed hold.
const BACKOFF_FACTORS: [f64; 2] = [0.88, 0.7];

/// The lengths of one trial.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Timing {
    pub(crate) warmup: Duration,
    pub(crate) duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Passed,
    /// The tail exceeded the limit and the median did not, which one pause can cause.
    SlowTail,
    Saturated,
}

impl Verdict {
    pub(crate) fn judge_record(record: &Record, plan: &Plan) -> Self {
        let (findings, limit) = (&record.findings, plan.p99_limit.as_secs_f64());
        let has_failures = findings.failed_operations > 0 && !plan.tolerates_faults;
        if has_failures
            || findings.has_delayed_writes()
            || findings.dropped_reads > 0
            || record.get_worst_latency(0.5) > limit
        {
            Self::Saturated
        } else if record.get_worst_latency(0.99) > limit {
            Self::SlowTail
        } else {
            Self::Passed
        }
    }
}

/// Runs trials until one of the full duration passes or the attempts are used up.
///
/// `run_trial` returns the rate that it ran, which is lower if the pool has no room for more.
pub(crate) fn search_rate(
    hold: Timing,
    p99_limit: Duration,
    mut run_trial: impl FnMut(f64, Timing) -> Result<(f64, Verdict)>,
) -> Result<()> {
    let create_timing = |duration: Duration| {
        let duration = duration.min(hold.duration);
        Timing { warmup: duration / 4, duration }
    };
    let coarse = create_timing((p99_limit * 5).max(Duration::from_millis(250)));
    let fine = create_timing((p99_limit * 20).max(Duration::from_secs(1)));

    let (mut passed, mut sustained, mut rate) = (None, MIN_RATE, INITIAL_RATE);
    let mut upper = loop {
        let (mut actual, mut verdict) = run_trial(rate, coarse)?;
        if verdict == Verdict::Saturated {
            (actual, verdict) = run_trial(rate, coarse)?;
        }
        match verdict {
            Verdict::Saturated => break actual,
            Verdict::SlowTail => sustained = actual,
            Verdict::Passed => (passed, sustained) = (Some(actual), actual),
        }
        if actual < rate {
            break actual;
        }
        rate *= 2.0;
    };

    let mut lower = passed.unwrap_or(sustained / 2.0).max(sustained / 4.0).min(upper);
    for _ in 0..if lower < upper { BISECTION_COUNT } else { 0 } {
        let (mut actual, mut verdict) = run_trial((lower * upper).sqrt(), fine)?;
        if verdict == Verdict::SlowTail {
            (actual, verdict) = run_trial(actual, fine)?;
        }
        *(if verdict == Verdict::Passed { &mut lower } else { &mut upper }) = actual;
    }

    rate = lower.min(upper);
    for factor in [HOLD_FACTOR].into_iter().chain(BACKOFF_FACTORS) {
        let verdict;
        (rate, verdict) = run_trial((rate * factor).max(MIN_RATE), hold)?;
        if verdict == Verdict::Passed {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLD: Timing = Timing { warmup: Duration::ZERO, duration: Duration::from_secs(60) };

    /// Returns the rate of the last trial, and the highest rate of any.
    fn search(max_rate: f64, mut judge: impl FnMut(f64, Timing) -> Verdict) -> (f64, f64) {
        let (mut last, mut highest) = (None, 0.0f64);
        let run_trial = |rate: f64, timing| {
            let rate = rate.min(max_rate);
            (last, highest) = (Some((rate, timing)), highest.max(rate));
            Ok((rate, judge(rate, timing)))
        };
        search_rate(HOLD, Duration::from_millis(10), run_trial).unwrap();
        let (rate, timing) = last.unwrap();
        assert_eq!(timing, HOLD);
        (rate, highest)
    }

    #[test]
    fn finds_the_limit_with_bounded_overshoot_despite_pauses() {
        for limit in [6400.0, 300e3, 15e6] {
            let mut trial_count = 0;
            let (rate, highest) = search(f64::MAX, |rate, timing| {
                trial_count += 1;
                match trial_count % 5 {
                    _ if rate > limit => Verdict::Saturated,
                    0 if timing != HOLD => Verdict::SlowTail,
                    _ => Verdict::Passed,
                }
            });
            assert!((limit * 0.88..=limit).contains(&rate), "{rate} for {limit}");
            assert!(highest <= limit * 2.0);
        }
    }

    #[test]
    fn backs_off_when_only_the_hold_fails() {
        let (rate, _) = search(f64::MAX, |rate, timing| match (rate, timing) {
            (1e6.., _) | (0.9e6.., HOLD) => Verdict::Saturated,
            _ => Verdict::Passed,
        });
        assert!((0.75e6..0.9e6).contains(&rate), "{rate}");
    }

    #[test]
    fn ends_at_the_capacity_of_the_pool_and_when_nothing_passes() {
        assert_eq!(search(50e3, |_, _| Verdict::Passed), (50e3 * HOLD_FACTOR, 50e3));
        assert_eq!(search(f64::MAX, |_, _| Verdict::Saturated).0, MIN_RATE);
    }
}
