//! The 2 s bound on the locks of a holder whose pauses are each shorter than its lease.
//!
//! After one pause a holder cannot tell whether another follows, nor whether the memory servers were paused too. So it
//! keeps its session, and shortens its lease until it has run without a pause. The memory servers then decide: they
//! count only the time in which they run.

use std::time::Duration;

use farleaf_fabric::Timestamp;
use farleaf_fabric::control::Call;
use farleaf_pool::Session;

/// Once pauses have kept a leaf locked for this long, a further one of 1 s leaves too little time for the takeover.
const SHORT_LEASE_LOCK_TIME: Duration = Duration::from_millis(600);
/// Twice the interval of the heartbeats.
const SHORT_LEASE_TIMEOUT_MS: u32 = 400;
/// After this time, a pause within the short lease leaves too little time too.
const MAX_LOCK_TIME: Duration = Duration::from_millis(1100);
/// A lease outlasts a longer pause only if the memory servers were paused too.
const MAX_COUNTED_PAUSE: Duration = Duration::from_secs(1);

/// The latest successive samples with a pause.
#[derive(Default)]
pub(super) struct PauseSeries {
    /// The start of the first pause.
    started_at: Option<Timestamp>,
    /// For how long since then the oldest lock has been held.
    lock_time: Duration,
    is_lease_short: bool,
}

impl PauseSeries {
    /// Records the longest `pause` since the last call, if there was one. `get_locked_at` returns when the oldest lock
    /// was taken that other workers may wait for.
    pub(super) fn record_sample(
        &mut self,
        session: &Session,
        pause: Option<Duration>,
        get_locked_at: impl FnOnce() -> Option<Timestamp>,
    ) {
        let now = session.fabric.get_time();
        let get_start =
            |pause: Duration| now.0.saturating_sub(pause.min(MAX_COUNTED_PAUSE).as_nanos() as u64);
        self.started_at = pause.map(|it| self.started_at.unwrap_or(Timestamp(get_start(it))));
        let locked_since = self.started_at.and_then(|start| Some(start.max(get_locked_at()?)));
        self.lock_time = now - locked_since.unwrap_or(now);
        let needs_short_lease = self.lock_time > SHORT_LEASE_LOCK_TIME;
        if std::mem::replace(&mut self.is_lease_short, needs_short_lease) != needs_short_lease {
            session.fabric.count_event("lease_timeout_changed");
            let limit_ms = needs_short_lease.then_some(SHORT_LEASE_TIMEOUT_MS);
            for member in 0..session.get_member_count() {
                // The call is posted at once, and a failed link ends the session.
                drop(session.get_member_link(member).call(&Call::LimitTimeout { limit_ms }));
            }
        }
    }

    /// Returns whether the short lease no longer keeps the locks within their bound.
    pub(super) fn is_lock_overdue(&self) -> bool {
        self.lock_time > MAX_LOCK_TIME
    }
}
