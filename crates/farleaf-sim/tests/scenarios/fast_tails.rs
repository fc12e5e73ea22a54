//! A tail that splits off hundreds of leaves per second, when its holder changes or one writer is far ahead.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, HostId};

use crate::support::{create_key, create_options};

const STEP: Duration = Duration::from_millis(1);
/// A leaf holds about 15 such values.
const VALUE: [u8; 200] = [7; 200];
const KEYS_PER_STEP: u64 = 15;

/// Workers that take turns to insert the ascending keys of one run.
struct Run {
    cluster: Cluster,
    workers: Vec<HostId>,
    key_count: u64,
}

impl Run {
    /// Returns a run that has a forecast. Each further worker has a longer delay.
    fn start(seed: u64, worker_count: usize, seeded_bug: Option<SeededBug>) -> Self {
        let mut options = create_options(None, 64);
        options.network.seeded_bug = seeded_bug;
        let mut cluster = Cluster::new(seed, options);
        let workers = cluster.connect_workers(worker_count);
        for (index, &worker) in (0..).zip(&workers) {
            cluster.network.set_host_delay(worker, STEP * index / 8);
        }
        let mut run = Self { cluster, workers, key_count: 0 };
        run.insert_keys(100);
        run
    }

    fn insert_keys(&mut self, step_count: u32) {
        for _ in 0..step_count {
            for index in self.key_count..self.key_count + KEYS_PER_STEP {
                let worker = self.workers[index as usize % self.workers.len()];
                self.cluster.submit(worker, create_put(&create_key(index), &VALUE));
            }
            self.key_count += KEYS_PER_STEP;
            self.cluster.run_for(STEP);
        }
    }

    fn count_splits(&self) -> u64 {
        self.workers.iter().map(|&worker| self.cluster.get_statistics(worker).splits).sum()
    }
}

/// Returns how many writes are parked, and how many forecasts fail, if the tail moves to the home of its primary.
fn count_takeover_events(seed: u64, seeded_bug: Option<SeededBug>) -> Option<[u64; 2]> {
    let mut run = Run::start(seed, 12, seeded_bug);
    let count_events = |run: &Run| {
        ["leaf_handed_off", "write_parked", "forecast_failed"]
            .map(|it| run.cluster.network.get_event_count(it))
    };
    let before = count_events(&run);
    run.insert_keys(500);
    let after = count_events(&run);
    run.cluster.finish();
    (after[0] > before[0]).then(|| [1, 2].map(|index| after[index] - before[index]))
}

#[test]
fn a_new_holder_waits_for_the_echoes_of_its_senders_and_keeps_the_forecast() {
    let count_events = |bug| (0..10).find_map(|seed| count_takeover_events(seed, bug)).unwrap();
    let [parked_count, failure_count] = count_events(None);
    let [unordered_count, _] = count_events(Some(SeededBug("commit-before-echoes")));
    assert!(parked_count * 4 < unordered_count, "{parked_count} and {unordered_count}");
    assert_eq!(failure_count, 0);
}

#[test]
fn a_writer_that_is_far_ahead_gets_splits_of_a_bounded_size() {
    /// Twice the nodes of one commit, with the scratch slots of this cluster.
    const MAX_SPLIT_LEAVES: u64 = 128;
    let mut run = Run::start(1, 1, None);
    run.insert_keys(1000);
    let (worker, initial_count) = (run.workers[0], run.count_splits());
    let initial_failures = run.cluster.network.get_event_count("forecast_failed");
    // One key for each leaf of the next 0.6 s.
    for index in (1..=600).map(|step| run.key_count + step * KEYS_PER_STEP) {
        run.cluster.submit(worker, create_put(&create_key(index), &VALUE));
    }
    let mut split_count = initial_count;
    while run.cluster.get_pending_count(None) > 0 {
        run.cluster.run_for(STEP / 10);
        let previous_count = std::mem::replace(&mut split_count, run.count_splits());
        assert!(
            split_count - previous_count <= MAX_SPLIT_LEAVES,
            "{previous_count} to {split_count}"
        );
    }
    assert!(split_count - initial_count > 500, "{initial_count} to {split_count}");
    assert_eq!(run.cluster.network.get_event_count("forecast_failed"), initial_failures);
    run.cluster.finish();
}
