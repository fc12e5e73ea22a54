//! Leaves whose addresses readers compute from the forecast of their tail.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{ALL_KEYS, create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId};
use farleaf_tree::{Request, Response};

use crate::support::{create_key, create_options, create_value, execute_all, get_value};

const STEP: Duration = Duration::from_millis(10);
const KEYS_PER_STEP: u64 = 50;

/// A writer that appends keys at a steady rate, and a reader that follows them.
struct Run {
    cluster: Cluster,
    writer: HostId,
    reader: HostId,
    key_count: u64,
}

impl Run {
    /// Returns a run whose tail has a forecast, which the reader knows.
    fn start(seeded_bug: Option<SeededBug>) -> Self {
        let mut options = create_options(None, 16);
        options.network.seeded_bug = seeded_bug;
        let mut cluster = Cluster::new(1, options);
        let (writer, reader) = (cluster.connect_worker(), cluster.connect_worker());
        let mut run = Self { cluster, writer, reader, key_count: 0 };
        (0..30).for_each(|_| _ = run.run_step(1));
        run
    }

    /// Submits `count` keys whose indexes are `stride` apart.
    fn submit_keys(&mut self, count: u64, stride: u64) {
        for index in (0..count).map(|number| self.key_count + number * stride) {
            self.cluster.submit(self.writer, create_put(&create_key(index), &create_value(index)));
        }
        self.key_count += count * stride;
    }

    /// Appends keys, and returns the round trips of a lookup of one that has left the tail.
    fn run_step(&mut self, stride: u64) -> u32 {
        self.submit_keys(KEYS_PER_STEP, stride);
        let key = create_key(self.key_count.saturating_sub(6 * KEYS_PER_STEP * stride));
        let tag = self.cluster.submit(self.reader, create_get(&key));
        self.cluster.run_for(STEP);
        self.cluster.wait_for_completion(tag).round_trips
    }

    /// Appends keys while the reader is paused, so that its sweep does not refresh its cache.
    fn append_keys(&mut self, step_count: u32, stride: u64) {
        self.cluster.network.set_host_paused(self.reader, true);
        for _ in 0..step_count {
            self.submit_keys(KEYS_PER_STEP, stride);
            self.cluster.run_for(STEP);
        }
        self.cluster.network.set_host_paused(self.reader, false);
    }

    fn count_round_trips(&mut self, step_count: u32, stride: u64) -> u32 {
        (0..step_count).map(|_| self.run_step(stride)).sum()
    }
}

/// The writer is killed at each verb of a split. A key that was read before must not vanish.
#[test]
fn a_leaf_is_not_read_before_its_tail_has_linked_it() {
    for seeded_bug in [None, Some(SeededBug("read-unlinked-leaf"))] {
        let has_vanished = |verb_count: &u64| {
            let mut run = Run::start(seeded_bug);
            let key = create_key(run.key_count + 125);
            run.submit_keys(500, 1);
            let Run { mut cluster, writer, reader, .. } = run;
            cluster.run_verbs(writer, *verb_count);
            cluster.network.set_host_paused(writer, true);
            // The reader now expects the leaf of `key` to be linked.
            cluster.run_for(STEP * 8);
            let was_present = get_value(&mut cluster, reader, &key).is_some();
            cluster.kill_host(writer, Crash::Immediate);
            cluster.run_for(Duration::from_secs(3));
            cluster.settle_killed_requests();
            let witness = cluster.connect_worker();
            let has_vanished = was_present && get_value(&mut cluster, witness, &key).is_none();
            if seeded_bug.is_none() {
                assert_eq!(cluster.finish().leaked_nodes, 0, "after verb {verb_count}");
            }
            has_vanished
        };
        assert_eq!((0..40).find(has_vanished).is_some(), seeded_bug.is_some());
    }
}

#[test]
fn a_reader_finds_each_new_leaf_in_one_round_trip_and_follows_a_new_density() {
    let mut run = Run::start(None);
    assert!(run.count_round_trips(200, 1) <= 204);

    run.count_round_trips(150, 3);

    let round_trips = run.count_round_trips(200, 3);
    // At this density a quarter of the blocks span a carry, and displace an entry.
    assert!(round_trips <= 225, "{round_trips} round trips");
    run.cluster.finish();
}

#[test]
fn an_idle_run_returns_the_nodes_of_its_forecast() {
    let mut cluster = Run::start(None).cluster;
    assert!(cluster.check_pool().spare_nodes >= 24);

    cluster.run_for(Duration::from_secs(1));

    assert_eq!(cluster.check_pool().spare_nodes, 0);
}

#[test]
fn a_forecast_is_dropped_when_its_leaves_have_been_merged() {
    let Run { mut cluster, writer, reader, key_count } = Run::start(None);
    let newest = Request::Scan { range: ALL_KEYS, reverse: true, limit: 1 };
    cluster.execute(reader, newest).unwrap();
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(
        cluster.execute(writer, Request::DeleteRange(ALL_KEYS)),
        Ok(Response::Deleted(key_count))
    );
    let key = create_key(key_count - 400);
    cluster.execute(writer, create_put(&key, b"stored again")).unwrap();
    cluster.run_for(Duration::from_secs(2));

    let round_trips = [0; 4].map(|_| {
        let tag = cluster.submit(reader, create_get(&key));
        cluster.wait_for_completion(tag).round_trips
    });

    assert_eq!(cluster.network.get_event_count("read_sent_to_holder"), 0, "{round_trips:?}");
    assert_eq!(round_trips[3], 1, "{round_trips:?}");
    cluster.finish();
}

/// Kills the writer at each verb of a split, so the next leaf of its forecast may be written and never linked. A
/// successor overwrites the keys of that split, and appends keys for `step_count` steps.
fn read_after_abandoned_forecast(step_count: u32) {
    for verb_count in 0..40 {
        for offset in [25, 125, 225] {
            let mut run = Run::start(None);
            let (first, last) = (run.key_count, run.key_count + 499);
            run.submit_keys(500, 1);
            run.cluster.run_verbs(run.writer, verb_count);
            run.cluster.kill_host(run.writer, Crash::Immediate);
            run.cluster.run_for(STEP * 30);
            run.writer = run.cluster.connect_worker();
            // The reader learns the last link, and the successor then splits the tail without the forecast.
            get_value(&mut run.cluster, run.reader, &create_key(last));
            let puts = (first..=last).map(|index| create_put(&create_key(index), b"new"));
            execute_all(&mut run.cluster, run.writer, puts);
            run.append_keys(step_count, 1);
            let Run { mut cluster, reader, key_count, .. } = run;
            get_value(&mut cluster, reader, &create_key(key_count - 1));
            for index in [first + offset, last] {
                let value = get_value(&mut cluster, reader, &create_key(index));
                assert_eq!(value.as_deref(), Some(&b"new"[..]), "verb_count is {verb_count}");
            }
            let is_dropped = cluster.network.get_event_count("forecast_dropped") > 0;
            assert_eq!(is_dropped, step_count == 0, "verb_count is {verb_count}");
        }
    }
}

#[test]
fn a_reader_does_not_cache_the_unlinked_leaf_of_an_abandoned_forecast() {
    read_after_abandoned_forecast(0);
}

#[test]
fn a_reader_does_not_cache_the_unlinked_leaf_of_a_replaced_forecast() {
    // With some of these, the successor reuses the node of that leaf.
    [20, 30, 40].into_iter().for_each(read_after_abandoned_forecast);
}

/// The seeded bug has the reader cache a dropped forecast with spans that are too long, as after a revision that it has
/// missed. Its cache then names leaves that are left of their keys. It changes no code that routes a write.
#[test]
fn a_write_follows_no_left_link_away_from_its_key() {
    let mut drop_count = 0;
    // The forecast is replaced instead, if the lookup is due to read it.
    for step_count in [200, 215, 230, 245, 260] {
        let mut run = Run::start(Some(SeededBug("cache-outdated-spans")));
        run.count_round_trips(step_count, 10);
        let first = run.key_count;
        run.append_keys(60, 5);
        let Run { mut cluster, reader, key_count, .. } = run;
        let tag = cluster.submit(reader, create_get(&create_key(key_count - 1)));
        let initial_count = cluster.network.get_event_count("forecast_dropped");
        let is_dropped =
            |it: &Cluster| it.network.get_event_count("forecast_dropped") > initial_count;
        drop_count += u32::from(cluster.run_until(STEP, is_dropped));
        let puts = [create_put(&create_key(first), b"")];
        let round_trips = execute_all(&mut cluster, reader, puts)[0].round_trips;
        assert!(round_trips < 40, "{round_trips} round trips, and step_count is {step_count}");
        cluster.wait_for_completion(tag);
        cluster.finish();
    }
    assert!(drop_count > 0);
}
