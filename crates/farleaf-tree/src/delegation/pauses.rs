//! The 2 s bound on the locks of a holder whose pauses are each shorter than its lease.
//!
//! After a pause a holder cannot tell whether another follows, nor whether the memory servers were paused too. So it
//! keeps its session, and leaves the decision to the memory servers, which know their own pauses. It first shortens
//! its lease until it runs normally again, and then asks them to end it.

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
/// A memory server has shared a pause if it has measured this fraction of it. Its checks miss the start.
const SHARED_PAUSE_DIVISOR: u32 = 4;
/// A lease outlasts a longer pause only if the memory servers were paused too.
const MAX_COUNTED_PAUSE: Duration = Duration::from_millis(1100);
/// A holder answers a request within this many round trips to its home.
const ANSWER_ROUND_TRIPS: u64 = 16;

/// The latest successive samples with a pause. Timers miss short pauses, so it also lasts for [`ANSWER_ROUND_TRIPS`].
#[derive(Default)]
pub(super) struct PauseSeries {
    /// The start of the first pause, and the number of replies of the home at its end.
    start: Option<(Timestamp, u64)>,
    pub(super) longest_pause: Duration,
    is_lease_short: bool,
}

impl PauseSeries {
    /// Records the longest `pause` since the last call, if there was one.
    pub(super) fn record_sample(&mut self, session: &Session, pause: Option<Duration>) {
        let (now, home) = (session.fabric.get_time(), session.directory.get_own_home());
        let reply_count = session.get_member_link(home).get_reply_count();
        if let Some(pause) = pause.filter(|&pause| pause <= MAX_COUNTED_PAUSE) {
            let paused_at = Timestamp(now.0.saturating_sub(pause.as_nanos() as u64));
            self.longest_pause = self.start.map_or(pause, |_| pause.max(self.longest_pause));
            self.start.get_or_insert((paused_at, reply_count));
        } else {
            self.start.take_if(|(_, count)| reply_count >= *count + ANSWER_ROUND_TRIPS);
        }
    }

    pub(super) fn is_active(&self) -> bool {
        self.start.is_some()
    }

    /// Shortens or restores the lease timeout, and returns whether even the short one is too long. `get_locked_at`
    /// returns when the oldest lock was taken that other workers may wait for.
    pub(super) fn update_lease_timeout(
        &mut self,
        session: &Session,
        get_locked_at: impl FnOnce() -> Option<Timestamp>,
    ) -> bool {
        let now = session.fabric.get_time();
        let locked_since = self.start.and_then(|(time, _)| Some(time.max(get_locked_at()?)));
        let lock_time = now - locked_since.unwrap_or(now);
        let needs_short_lease = lock_time > SHORT_LEASE_LOCK_TIME;
        if std::mem::replace(&mut self.is_lease_short, needs_short_lease) != needs_short_lease {
            session.fabric.count_event("lease_timeout_changed");
            let limit_ms = needs_short_lease.then_some(SHORT_LEASE_TIMEOUT_MS);
            call_members(session, &Call::LimitTimeout { limit_ms });
        }
        lock_time > MAX_LOCK_TIME
    }
}

/// Has each member end the lease of `session`, unless it has shared the `pause` of this worker.
pub(super) fn request_expiry(session: &Session, pause: Duration) {
    session.fabric.count_event("paused_holder_requested_expiry");
    tracing::warn!(
        ?pause,
        "other workers wait for its locks, so the lease ends unless the memory servers were paused too"
    );
    let min_pause_ms = (pause / SHARED_PAUSE_DIVISOR).as_millis() as u32;
    call_members(session, &Call::ExpireUnlessPaused { min_pause_ms });
}

fn call_members(session: &Session, call: &Call) {
    for member in 0..session.get_member_count() {
        // The call is posted at once, and a failed link ends the session.
        drop(session.get_member_link(member).call(call));
    }
}
