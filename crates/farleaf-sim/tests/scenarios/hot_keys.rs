//! The writes of a slow worker to a key that the others write many times per round trip of that worker.

use std::time::Duration;

use farleaf_sim::requests::{create_delete, create_put};
use farleaf_sim::{Cluster, HostId, RequiredEvent};
use farleaf_tree::{Condition, Error, Request, Response, Write};

use crate::support::create_options;

const STEP: Duration = Duration::from_millis(2);
const KEY: &[u8] = b"hot";

/// Two workers that repeat a write to [`KEY`], and a slow one.
struct HotKey {
    cluster: Cluster,
    workers: Vec<HostId>,
    /// Whether the fast writes return the previous value.
    return_previous: bool,
    /// The longest time for which a fast worker has had pending writes without a completion.
    longest_stall: Duration,
}

impl HotKey {
    fn start(delay: Duration, return_previous: bool) -> Self {
        let mut cluster = Cluster::new(1, create_options(None, 4));
        let workers = cluster.connect_workers(3);
        cluster.network.set_host_delay(workers[2], delay);
        let mut hot_key = Self { cluster, workers, return_previous, longest_stall: Duration::ZERO };
        (0..500).for_each(|_| hot_key.run_step());
        // The slow worker is served as long as its key is not the hot one.
        hot_key.execute_slowly(create_put(b"other", b"slow")).unwrap();
        hot_key.longest_stall = Duration::ZERO;
        hot_key
    }

    fn run_step(&mut self) {
        for (value, &worker) in (self.cluster.network.get_time().0..).zip(&self.workers[..2]) {
            let write = create_write(&value.to_be_bytes(), Condition::Always, self.return_previous);
            self.cluster.submit(worker, write);
        }
        self.cluster.run_for(STEP);
        let pending_count = self.cluster.get_pending_count(Some(self.workers[0]));
        self.longest_stall = self.longest_stall.max(STEP * pending_count as u32);
    }

    fn execute_slowly(&mut self, request: Request) -> Result<Response, Error> {
        let tag = self.cluster.submit(self.workers[2], request);
        while self.cluster.is_pending(tag) {
            self.run_step();
        }
        self.cluster.wait_for_completion(tag).result
    }

    fn finish(mut self) {
        assert!(self.longest_stall <= 5 * STEP, "longest_stall is {:?}", self.longest_stall);
        self.cluster.network.set_host_delay(self.workers[2], Duration::ZERO);
        self.cluster.finish();
    }
}

fn create_write(value: &[u8], condition: Condition, return_previous: bool) -> Request {
    Request::Write(Write { key: KEY.into(), value: Some(value.into()), condition, return_previous })
}

#[test]
fn a_slow_worker_writes_a_key_that_others_write_continuously() {
    let mut event = RequiredEvent::new("slow_write_superseded");
    for delay in [100, 300].map(Duration::from_millis) {
        let mut hot_key = HotKey::start(delay, false);
        for write in [
            create_write(b"put", Condition::Always, false),
            create_write(b"update", Condition::Present, false),
            create_write(b"swap", Condition::Always, true),
        ] {
            let result = hot_key.execute_slowly(write);
            assert!(matches!(result, Ok(Response::Written { applied: true, .. })), "{result:?}");
        }
        event.observe_network(&hot_key.cluster.network);
        hot_key.finish();
    }
}

#[test]
fn a_slow_worker_learns_that_its_condition_on_such_a_key_fails() {
    let mut hot_key = HotKey::start(Duration::from_millis(100), true);
    for condition in [Condition::Absent, Condition::Equals(b"old"[..].into())] {
        let result = hot_key.execute_slowly(create_write(b"slow", condition, true));
        assert!(matches!(result, Ok(Response::Written { applied: false, .. })), "{result:?}");
    }
    hot_key.finish();
}

/// The next write would show the effect, which needs an echo that is later than every write to the key
/// (journal/bug-slow-worker-on-hot-key.md).
#[test]
#[should_panic(expected = "known issue: a slow worker cannot change what the next write returns")]
fn a_slow_worker_changes_such_a_key_visibly() {
    let is_served = |return_previous, write| {
        HotKey::start(Duration::from_millis(100), return_previous).execute_slowly(write).is_ok()
    };
    assert!(
        is_served(false, create_delete(KEY)) || is_served(true, create_put(KEY, b"slow")),
        "known issue: a slow worker cannot change what the next write returns"
    );
}
