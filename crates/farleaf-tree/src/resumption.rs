//! The start of the first session of a new epoch, when every worker has a backlog.
//!
//! Writes wait until the reads of the backlog have finished. Those then compete with few shard copies,
//! and the tails that they read shed no leaves. Meanwhile each worker locks the tails that it held
//! before. Few reads run at once until the copies are complete, so that the round trip stays short for
//! the copies and for the writes, which take dozens (journal/failover.md).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_pool::cluster::Supervisor;

use crate::pending::{Lane, RequestId};
use crate::tree::Tree;

/// The longest time for which writes wait for the reads.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const TAIL_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// While shards are copied, this many reads run at once, or one per [`ROUND_TRIP_PER_READ`].
const MIN_READ_LIMIT: usize = 1024;
const ROUND_TRIP_PER_READ: Duration = Duration::from_micros(2);

/// Which requests may start while a session takes over from the previous one.
pub(crate) struct Resumption {
    tree: Rc<Tree>,
    is_delaying_writes: Cell<bool>,
    /// It follows from the round trip before any copy has lengthened it.
    read_limit: usize,
}

impl Resumption {
    pub(crate) fn start(tree: Rc<Tree>, supervisor: Rc<Supervisor>) -> Rc<Self> {
        tree.spawner.spawn(sample_tails(tree.clone(), supervisor));
        let read_limit = tree.fabric.get_round_trip().div_duration_f64(ROUND_TRIP_PER_READ);
        let read_limit = MIN_READ_LIMIT.max(read_limit as usize);
        Rc::new(Self { tree, is_delaying_writes: Cell::new(false), read_limit })
    }

    /// Locks the previous tails, and delays the writes until `reads` have finished.
    pub(crate) fn order_backlog(self: &Rc<Self>, supervisor: &Supervisor, reads: Vec<RequestId>) {
        let tree = &self.tree;
        if supervisor.accepts_writes() {
            for &tail in tree.worker.held_tails.borrow().iter() {
                tree.spawner.spawn(tree.clone().reclaim_tail(tail, MAX_WRITE_DELAY));
            }
        }
        self.is_delaying_writes.set(!reads.is_empty());
        tree.spawner.spawn(self.clone().delay_writes(reads));
    }

    #[inline]
    pub(crate) fn admits_request(&self, lane: Lane) -> bool {
        match lane {
            Lane::Read => {
                !self.tree.session.is_copying_shards()
                    || self.tree.worker.pending.get_running_count(lane) < self.read_limit
            }
            Lane::Write => !self.is_delaying_writes.get(),
        }
    }

    async fn delay_writes(self: Rc<Self>, reads: Vec<RequestId>) {
        let (fabric, worker) = (&self.tree.fabric, &self.tree.worker);
        let wait_for_reads = async {
            for id in reads {
                while worker.pending.is_pending(id) {
                    fabric.sleep(POLL_INTERVAL).await;
                }
            }
        };
        if fabric.run_with_timeout(MAX_WRITE_DELAY, wait_for_reads).await.is_none() {
            fabric.count_event("write_delay_timed_out");
        }
        self.is_delaying_writes.set(false);
    }
}

/// Records the tails of this worker while its writes can complete. By the end of the session they have been
/// idle, and unlocked.
async fn sample_tails(tree: Rc<Tree>, supervisor: Rc<Supervisor>) {
    loop {
        tree.session.sleep_coarsely(TAIL_SAMPLE_INTERVAL).await;
        if supervisor.accepts_writes() && !tree.session.has_overdue_member() {
            tree.worker.held_tails.replace(tree.list_held_tails());
        }
    }
}
