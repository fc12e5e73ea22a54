//! The recent delays of a worker, and the comparison of two workers.
//!
//! No delay makes a worker slow by itself. A slow memory server or an overload delays all workers, and none of
//! them would serve a leaf better than another. The time of its own work is no delay either, since any other
//! holder would have the same work.

use std::cell::Cell;
use std::time::Duration;

use farleaf_pool::Delay;

/// No worker is slow below this delay.
pub(crate) const MIN_SLOW_DELAY: Duration = Duration::from_millis(50);
/// A worker is slow beside one whose delay is this many times shorter.
pub(crate) const SLOW_FACTOR: u32 = 8;
/// A holder needs up to 8 steps to finish its commits. With a longer delay, that can exceed the 2 s bound on locks.
pub(crate) const MAX_HOLDER_DELAY: Duration = Duration::from_millis(250);
/// These samples outlast a retransmission, and the time in which an idle worker notices the same delay.
const SAMPLE_COUNT: usize = 8;
/// Pauses persist if this many successive samples have one.
const PAUSE_SAMPLE_COUNT: usize = 3;

/// Returns whether a worker with `delay` is slow beside one with `other`, which must be `factor` times shorter in
/// one respect, and shorter than that in the other.
pub(crate) fn is_slower(delay: Delay, other: Delay, factor: u32) -> bool {
    let floor = MIN_SLOW_DELAY.max(get_longest(other));
    delay.link > floor.max(other.link * factor) || delay.pause > floor.max(other.pause * factor)
}

/// Returns the longer part of `delay`.
pub(crate) fn get_longest(delay: Delay) -> Duration {
    delay.link.max(delay.pause)
}

/// The latest samples, newest first. They outlast sessions, since a slow worker loses those.
#[derive(Default)]
pub(crate) struct DelayHistory(Cell<[Sample; SAMPLE_COUNT]>);

#[derive(Clone, Copy, Default)]
struct Sample {
    delay: Delay,
    /// The part of the round trip for which the reply cannot have waited for this worker.
    network_time: Duration,
}

impl DelayHistory {
    /// Adds `delay`. For `network_time` of a round trip, its reply cannot have waited for this worker.
    pub(crate) fn add_sample(&self, delay: Delay, network_time: Duration) {
        let mut samples = self.0.get();
        samples.rotate_right(1);
        samples[0] = Sample { delay, network_time };
        self.0.set(samples);
    }

    /// Returns a lower bound on the latest delay of the slowest link.
    pub(crate) fn get_link_delay(&self) -> Duration {
        self.0.get()[0].network_time
    }

    /// Returns an upper bound on the recent delays.
    pub(crate) fn get_peak(&self) -> Delay {
        let delays = self.0.get().map(|it| it.delay);
        Delay {
            link: delays.iter().map(|it| it.link).max().unwrap_or_default(),
            pause: delays.iter().map(|it| it.pause).max().unwrap_or_default(),
        }
    }

    /// Returns a lower bound on the delays that every recent sample has had.
    pub(crate) fn get_persistent(&self) -> Delay {
        let samples = self.0.get();
        let pauses = samples[..PAUSE_SAMPLE_COUNT].iter().map(|it| it.delay.pause);
        Delay {
            link: samples.iter().map(|it| it.network_time).min().unwrap_or_default(),
            pause: pauses.min().unwrap_or_default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_delay(link_ms: u64, pause_ms: u64) -> Delay {
        Delay { link: Duration::from_millis(link_ms), pause: Duration::from_millis(pause_ms) }
    }

    #[test]
    fn a_worker_is_slow_only_beside_one_that_is_faster_in_both_respects() {
        let is_slow = |(link, pause), (other_link, other_pause)| {
            is_slower(create_delay(link, pause), create_delay(other_link, other_pause), SLOW_FACTOR)
        };
        assert!(is_slow((60, 0), (4, 0)) && is_slow((30, 80), (30, 4)));
        assert!(!is_slow((40, 40), (0, 0)) && !is_slow((300, 0), (40, 0)));
        assert!(!is_slow((0, 80), (100, 0)) && !is_slow((100, 0), (0, 120)));
    }

    #[test]
    fn one_prompt_sample_ends_a_persistent_delay_but_not_its_peak() {
        let (history, delay) = (DelayHistory::default(), create_delay(100, 80));
        (0..PAUSE_SAMPLE_COUNT).for_each(|_| history.add_sample(delay, delay.link));
        assert_eq!(history.get_persistent(), create_delay(0, 80));
        (PAUSE_SAMPLE_COUNT..SAMPLE_COUNT).for_each(|_| history.add_sample(delay, delay.link));
        assert_eq!(history.get_persistent(), delay);
        history.add_sample(Delay::default(), Duration::ZERO);
        assert_eq!((history.get_persistent(), history.get_peak()), (Delay::default(), delay));
    }
}
