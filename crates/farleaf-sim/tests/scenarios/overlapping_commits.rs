//! The next commit of a tail starts while the previous one is being written.

use std::panic::catch_unwind;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Crash, HostId, ServerId};
use farleaf_tree::{Condition, Request, Response, Write};

use crate::support::{create_key, create_options, create_value, get_value};

const ROUND_TRIP: Duration = Duration::from_millis(2);
/// Each commit of this many inserts splits the tail.
const BATCH_SIZE: u64 = 300;

/// A worker that appends to a tail with a forecast.
struct Run {
    cluster: Cluster,
    holder: HostId,
    key_count: u64,
}

impl Run {
    fn start(seeded_bug: Option<SeededBug>) -> Self {
        Self::start_with_home(ServerId(0), seeded_bug)
    }

    fn start_with_home(home: ServerId, seeded_bug: Option<SeededBug>) -> Self {
        let mut options = create_options(None, 32);
        (options.network.round_trip, options.network.seeded_bug) = (ROUND_TRIP, seeded_bug);
        options.network.memory.scratch_slot_bytes = 2 << 20;
        let mut cluster = Cluster::new(1, options);
        // The slot of a lease chooses its home.
        let holder =
            (0..=home.0).map(|_| cluster.connect_worker()).collect::<Vec<_>>().pop().unwrap();
        let mut run = Self { cluster, holder, key_count: 0 };
        for _ in 0..50 {
            run.submit_batch();
            run.cluster.run_for(5 * ROUND_TRIP);
        }
        run
    }

    /// Returns the tag of the last insert.
    fn submit_batch(&mut self) -> u64 {
        self.submit_batch_to(self.holder)
    }

    fn submit_batch_to(&mut self, worker: HostId) -> u64 {
        let indexes = self.key_count..self.key_count + BATCH_SIZE;
        self.key_count += BATCH_SIZE;
        let puts = indexes.map(|index| create_put(&create_key(index), &create_value(index)));
        puts.map(|put| self.cluster.submit(worker, put)).last().unwrap()
    }
}

#[test]
fn a_split_does_not_wait_for_the_previous_commit_of_its_tail() {
    let mut run = Run::start(None);
    run.submit_batch();
    run.cluster.run_for(ROUND_TRIP / 10);
    let (tag, submitted_at) = (run.submit_batch(), run.cluster.network.get_time());
    run.cluster.wait_for_completion(tag).result.unwrap();
    // It waits for a frame in flight, its new nodes, the backup and the primary.
    let latency = run.cluster.network.get_time() - submitted_at;
    assert!(latency < 4 * ROUND_TRIP, "{latency:?}");
    run.cluster.finish();
}

/// Returns whether a key vanishes that a write has found while its commit was delayed on `server`.
fn check_found_key_vanishes(server: ServerId, seeded_bug: Option<SeededBug>) -> bool {
    let mut run = Run::start(seeded_bug);
    run.cluster.network.set_link_delay(run.holder, server, 10 * ROUND_TRIP);
    run.submit_batch();
    let Run { mut cluster, holder, key_count } = run;
    cluster.run_for(ROUND_TRIP / 10);
    let (key, value) = (create_key(key_count - 1), Some(b"new"[..].into()));
    let write =
        Write { key: key.clone(), value, condition: Condition::Absent, return_previous: false };
    let result = cluster.execute(holder, Request::Write(write));
    assert_eq!(result, Ok(Response::Written { applied: false, existed: true, previous: None }));
    cluster.kill_host(holder, Crash::Immediate);
    let reader = cluster.connect_worker();
    get_value(&mut cluster, reader, &key).is_none()
}

#[test]
fn a_write_without_an_effect_is_answered_after_the_commit_that_it_has_seen() {
    for seeded_bug in [None, Some(SeededBug("confirm-before-publication"))] {
        let has_vanished = (0..3).any(|it| check_found_key_vanishes(ServerId(it), seeded_bug));
        assert_eq!(has_vanished, seeded_bug.is_some());
    }
}

/// A commit of delegated writes waits for the consumed offset on the slow `home` of the holder. Its next commit, which
/// begins `delay` after their arrival, is replicated before that wait ends.
fn append_with_slow_home(home: ServerId, delay: Duration, seeded_bug: Option<SeededBug>) {
    let mut run = Run::start_with_home(home, seeded_bug);
    let (holder, sender) = (run.holder, run.cluster.connect_worker());
    // The sender learns the holder, and echoes one of its ticks.
    for worker in [holder, holder, holder, sender].repeat(2) {
        run.submit_batch_to(worker);
        run.cluster.run_for(5 * ROUND_TRIP);
    }
    let tag = run.submit_batch();
    run.cluster.wait_for_completion(tag).result.unwrap();
    run.cluster.network.set_link_delay(holder, home, 6 * ROUND_TRIP);
    let served_count = run.cluster.get_statistics(holder).delegated_served;
    run.submit_batch_to(sender);
    run.cluster.wait_until(|it| it.get_statistics(holder).delegated_served > served_count);
    run.cluster.run_for(delay);
    run.submit_batch();
    assert_eq!(run.cluster.finish().entries, run.key_count);
}

#[test]
fn a_commit_is_published_after_a_predecessor_that_waits_for_the_consumed_offset() {
    let mut caught_count = 0;
    for home in (0..3).map(ServerId) {
        for delay in [ROUND_TRIP / 10, ROUND_TRIP, 2 * ROUND_TRIP] {
            append_with_slow_home(home, delay, None);
            let seeded_bug = Some(SeededBug("publish-out-of-order"));
            caught_count += usize::from(
                catch_unwind(|| append_with_slow_home(home, delay, seeded_bug)).is_err(),
            );
        }
    }
    assert!(caught_count > 0);
}
