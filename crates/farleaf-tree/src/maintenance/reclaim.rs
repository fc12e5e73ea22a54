//! A worker takes the tails that it held into its next session.
//!
//! A new epoch ends every lock. The first worker to write would then lock nearly all tails with its
//! backlog, and serve the writes of the whole pool until it has handed them off (journal/failover.md).

use std::rc::Rc;
use std::time::Duration;

use farleaf_membership::Supervisor;
use farleaf_pool::layout::Pointer;

use crate::admission::MIN_CONTENDING_WORKERS;
use crate::locks::{COMMIT_ROUND_TRIPS, HotRange, LockClass, LockOutcome, LockTable};

/// Each reclaimed tail costs a read of the whole leaf.
const MAX_RECLAIMED_COUNT: usize = 256;
/// The other workers rejoin within about this time.
const REJOIN_TIME: Duration = Duration::from_millis(100);
const MAX_REJOIN_TIME: Duration = Duration::from_millis(300);
/// The copies of the lost shards and the backlog of the writes take about this time.
const RESUMPTION_TIME: Duration = Duration::from_secs(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// Records the number of workers, and the tails of this one while its writes can complete. By the end of the session they have
/// been idle, and unlocked.
pub(crate) async fn sample_tails(locks: Rc<LockTable>, supervisor: Rc<Supervisor>) {
    loop {
        locks.session.sleep_coarsely(SAMPLE_INTERVAL).await;
        if supervisor.accepts_writes() && !locks.session.has_overdue_member() {
            locks.worker.live_count.set(locks.session.directory.get_live_count());
            let leaves = locks.list_held_leaves();
            let tails =
                leaves.iter().filter(|state| state.is_tail() && state.get_successor().is_none());
            let pointers = tails.map(|state| state.pointer).take(MAX_RECLAIMED_COUNT);
            locks.worker.held_tails.replace(pointers.collect());
        }
    }
}

/// Waits until most workers of the last epoch have joined this one. The writes of the first ones would
/// split the tails before the backlog of the others arrives.
pub(crate) async fn wait_for_rejoins(locks: &LockTable) {
    let (directory, expected_count) = (&locks.session.directory, locks.worker.live_count.get());
    if expected_count >= MIN_CONTENDING_WORKERS {
        locks.resuming_until.set(locks.fabric.get_time() + RESUMPTION_TIME);
        let have_joined = || 4 * directory.get_live_count() >= 3 * expected_count;
        locks
            .fabric
            .run_with_timeout(MAX_REJOIN_TIME, directory.updated.wait_until(have_joined))
            .await;
    }
}

/// Tries to lock each of the recorded tails, unless another worker keeps it.
pub(crate) fn reclaim_tails(locks: &Rc<LockTable>) {
    for &tail in locks.worker.held_tails.borrow().iter() {
        // A sender whose shard has been copied would be declined until this worker has noticed that.
        if locks.session.is_writable(tail.node) {
            locks.spawner.spawn(reclaim_tail(locks.clone(), tail));
        }
    }
}

async fn reclaim_tail(locks: Rc<LockTable>, tail: Pointer) {
    // A recoverer takes the lock of the previous session, and has it for about as long as a commit.
    for _ in 0..=COMMIT_ROUND_TRIPS {
        match locks.try_lock(tail, LockClass::Limited).await {
            LockOutcome::Locked(guard) => {
                locks.fabric.count_event("tail_reclaimed");
                locks.cache_lock(guard.get_state(), REJOIN_TIME);
                guard.get_state().hot_range.borrow_mut().get_or_insert_with(|| HotRange::new(tail));
                return;
            }
            LockOutcome::Busy { .. } => {}
            _ => return,
        }
    }
}
