//! Keeps a closing client open for its started calls that send several messages in turn.

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use farleaf_tree::{Cause, Error, Request};

use super::inbox::Reply;
use super::lane::Outcome;
use super::thread::ThreadGroup;

#[derive(Default)]
pub(super) struct StartedCalls {
    /// Written under `state`.
    is_closing: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    call_count: usize,
    /// When a worker of the closing client last had a request, or a scan returned an entry.
    active_at: Option<Instant>,
}

impl StartedCalls {
    /// Refuses further calls. Returns whether none is running.
    pub(super) fn start_closing(&self) -> bool {
        let state = self.lock_state();
        self.is_closing.store(true, Ordering::Relaxed);
        state.call_count == 0
    }

    #[inline]
    pub(super) fn is_closing(&self) -> bool {
        self.is_closing.load(Ordering::Relaxed)
    }

    /// Returns for how long no worker has had a request, counting the one that calls this.
    pub(super) fn measure_idle_time(&self, has_request: bool) -> Duration {
        let active_at = &mut self.lock_state().active_at;
        active_at.take_if(|_| has_request);
        active_at.get_or_insert_with(Instant::now).elapsed()
    }

    /// Restarts the idle time for a call that makes progress without a request.
    #[inline]
    pub(super) fn record_activity(&self) {
        if self.is_closing() {
            self.measure_idle_time(true);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One call, from its start to its end.
pub(super) struct Call<G: Deref<Target = ThreadGroup>>(G);

impl<G: Deref<Target = ThreadGroup>> Call<G> {
    pub(super) fn start(group: G) -> Result<Self, Error> {
        let mut state = group.calls.lock_state();
        if group.calls.is_closing() {
            return Err(Error::NotApplied(Cause::Closed));
        }
        state.call_count += 1;
        drop(state);
        Ok(Self(group))
    }

    /// Starts `requests` on the worker at `thread_index`, also while the client is closing.
    pub(super) fn submit_batch(
        &self,
        thread_index: usize,
        requests: Vec<Request>,
    ) -> Reply<Vec<Outcome>> {
        self.0.get_inboxes()[thread_index].submit_batch(requests)
    }
}

impl<G: Deref<Target = ThreadGroup>> Drop for Call<G> {
    fn drop(&mut self) {
        let mut state = self.0.calls.lock_state();
        state.call_count -= 1;
        if state.call_count == 0 && self.0.calls.is_closing() {
            self.0.close_inboxes();
        }
    }
}

/// Returns the outcome of a batch of one request.
pub(super) async fn wait_for_outcome(reply: Reply<Vec<Outcome>>) -> Outcome {
    reply.await?.remove(0)
}
