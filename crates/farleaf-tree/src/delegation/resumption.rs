//! Hot ranges keep their holders in a new epoch.
//!
//! A new epoch ends every lock. The first worker to write would then lock nearly all tails with its backlog, and
//! serve the writes of the whole pool. So a worker keeps its hints. It sends its writes to the new session of each
//! former holder as to a successor, which takes the locks (journal/hot-range-ownership.md).

use std::rc::Rc;
use std::time::Duration;

use farleaf_membership::{Supervisor, get_worker_tag};

use super::Delegator;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A holder that has no session after this time loses its ranges.
const REJOIN_TIMEOUT: Duration = Duration::from_millis(300);
const REJOIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A holder may need this long for the copy of its leaves, and for their locks.
const REDIRECT_TIME: Duration = Duration::from_secs(1);
/// If at most one in `HINTS_PER_MISSING_HOLDER` hints lacks its holder, the ranges are spread about as well as before,
/// and none moves for this long.
const RESUMPTION_TIME: Duration = Duration::from_secs(2);
const HINTS_PER_MISSING_HOLDER: usize = 8;

impl Delegator {
    /// Saves the hints while writes can complete. By the end of a session that has lost a member, they have expired.
    pub(crate) async fn save_hints_periodically(self: Rc<Self>, supervisor: Rc<Supervisor>) {
        loop {
            self.session.sleep_coarsely(SAMPLE_INTERVAL).await;
            if supervisor.accepts_writes() && !self.session.has_overdue_member() {
                self.worker.saved_hints.replace(self.hints.borrow().list_hints());
            }
        }
    }

    /// Waits until the holder of each saved hint has a session, and restores the hints of those that have.
    pub(crate) async fn restore_hints(&self) {
        let saved_hints = self.worker.saved_hints.borrow().clone();
        if saved_hints.is_empty() {
            return;
        }
        let deadline = self.fabric.get_time() + REJOIN_TIMEOUT;
        self.resuming_until.set(deadline);
        let (sessions, missing_count) = loop {
            let sessions = self.session.directory.list_sessions().await;
            let is_missing = |it: &&(_, _)| !sessions.contains_key(&get_worker_tag(it.1));
            let missing_count = saved_hints.iter().filter(is_missing).count();
            if missing_count == 0 || self.fabric.get_time() >= deadline {
                break (sessions, missing_count);
            }
            self.fabric.sleep(REJOIN_POLL_INTERVAL + self.fabric.get_round_trip()).await;
        };
        let now = self.fabric.get_time();
        if missing_count * HINTS_PER_MISSING_HOLDER <= saved_hints.len() {
            self.resuming_until.set(now + RESUMPTION_TIME);
        }
        for (span, former_holder) in saved_hints {
            let holder = sessions.get(&get_worker_tag(former_holder));
            if let Some(&holder) = holder.filter(|&&holder| self.can_delegate_to(holder)) {
                self.fabric.count_event("hint_restored");
                self.hints.borrow_mut().add_hint(&span, holder, now, now + REDIRECT_TIME);
            }
        }
    }
}
