//! Chooses how many event loops serve the connections.
//!
//! A lightly loaded thread sleeps and wakes for each frame, or polls, so each further one takes CPU time
//! from the network stack and from other tenants of the host (journal/memory-server.md).

use std::time::Duration;

use farleaf_fabric::Timestamp;

/// Threads are added when one works for more than this fraction of its time.
const MAX_LOAD: f64 = 0.75;
/// A thread is removed when the others would then work for less than this fraction on average.
const MIN_LOAD: f64 = 0.4;
/// After a change, the connections move and every thread measures its load anew within this time.
const SETTLING_TIME: Duration = Duration::from_millis(200);

/// The times of one thread between two checks.
#[derive(Clone, Copy)]
pub(crate) struct LoadSample {
    pub(crate) interval: Duration,
    /// The time in which it waited for work, asleep or polling.
    pub(crate) wait_time: Duration,
    pub(crate) processor_time: Duration,
}

impl LoadSample {
    /// Returns the fraction of the interval in which the thread has worked. A wait for a core is no work, since
    /// further threads would only wait too.
    pub(crate) fn compute_load(self) -> f64 {
        let work_time = self.interval.saturating_sub(self.wait_time).min(self.processor_time);
        work_time.div_duration_f64(self.interval)
    }
}

pub(crate) struct ThreadScaler {
    /// By thread, the load of its latest interval.
    loads: Vec<f64>,
    min_count: usize,
    active_count: usize,
    next_change_at: Timestamp,
}

impl ThreadScaler {
    pub(crate) fn new(min_count: usize, max_count: usize) -> Self {
        let (loads, min_count) = (vec![0.0; max_count], min_count.clamp(1, max_count));
        Self { loads, min_count, active_count: min_count, next_change_at: Timestamp(0) }
    }

    /// Returns the number of threads that serve connections. They have the lowest indexes.
    pub(crate) fn get_active_count(&self) -> usize {
        self.active_count
    }

    /// Returns the sum of the loads, in threads.
    pub(crate) fn get_total_load(&self) -> f64 {
        self.loads.iter().sum()
    }

    pub(crate) fn record_load(&mut self, thread_index: usize, load: f64, now: Timestamp) {
        self.loads[thread_index] = load;
        if now < self.next_change_at {
            return;
        }
        let count = self.active_count;
        let needed_count = if self.loads.iter().any(|&load| load > MAX_LOAD) {
            count + count.div_ceil(2)
        } else {
            count - usize::from(self.get_total_load() < MIN_LOAD * (count - 1) as f64)
        };
        self.set_active_count(needed_count, now);
    }

    /// The count stays within its bounds.
    pub(crate) fn set_active_count(&mut self, count: usize, now: Timestamp) {
        let count = count.clamp(self.min_count, self.loads.len());
        if std::mem::replace(&mut self.active_count, count) != count {
            self.next_change_at = now + SETTLING_TIME;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_COUNT: usize = 8;

    /// Returns the active count after each of `step_count` steps of 50 ms. Connection `i` needs
    /// `demands[i]` of a thread.
    fn list_counts(scaler: &mut ThreadScaler, demands: &[f64], step_count: u32) -> Vec<usize> {
        let started_at = scaler.next_change_at;
        let run_step = |step| {
            let (count, now) = (scaler.active_count, started_at + SETTLING_TIME / 4 * step);
            for index in 0..MAX_COUNT {
                let load: f64 = demands.iter().skip(index).step_by(count).sum();
                scaler.record_load(index, if index < count { load.min(1.0) } else { 0.0 }, now);
            }
            scaler.active_count
        };
        (0..step_count).map(run_step).collect()
    }

    #[test]
    fn every_steady_load_ends_at_a_steady_count_that_carries_it() {
        let mut scaler = ThreadScaler::new(1, MAX_COUNT);
        for percent in (0..600).step_by(10).chain((0..600).step_by(10).rev()) {
            let load = f64::from(percent) / 100.0;
            let counts = list_counts(&mut scaler, &[load / 840.0; 840], 100);
            assert!(counts[50..].iter().all(|&it| it == counts[50]), "load {load}: {counts:?}");
            let count = counts[50] as f64;
            assert!(load / count < MAX_LOAD + 0.01, "load {load}: {count}");
            assert!(load >= (MIN_LOAD - 0.01) * (count - 1.0), "load {load}: {count}");
        }
    }

    #[test]
    fn two_busy_connections_get_separate_threads() {
        let counts = list_counts(&mut ThreadScaler::new(1, MAX_COUNT), &[0.6, 0.0, 0.6], 100);
        assert_eq!(counts[50..], [3; 50]);
    }

    #[test]
    fn an_overloaded_server_adds_threads_only_while_they_get_cores() {
        for (core_count, expected) in [(0.3, 1), (2.0, 3), (8.0, MAX_COUNT)] {
            let (mut scaler, interval) = (ThreadScaler::new(1, MAX_COUNT), SETTLING_TIME);
            for step in 0..20 {
                let count = scaler.active_count;
                let processor_time = interval.mul_f64(f64::min(core_count / count as f64, 1.0));
                let sample = LoadSample { interval, wait_time: Duration::ZERO, processor_time };
                scaler.loads[..count].fill(sample.compute_load());
                scaler.record_load(0, sample.compute_load(), Timestamp(0) + interval * step);
            }
            assert_eq!(scaler.active_count, expected, "{core_count} cores");
        }
    }

    #[test]
    fn the_count_stays_within_its_bounds() {
        let mut scaler = ThreadScaler::new(3, MAX_COUNT);
        assert_eq!(list_counts(&mut scaler, &[1.0; 100], 10)[9], MAX_COUNT);
        assert_eq!(list_counts(&mut scaler, &[], 100)[99], 3);
    }
}
