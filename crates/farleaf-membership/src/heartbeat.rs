//! Renews a lease on one member and detects its silence.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, LeaseId, Link, SeededBug, Sleep};
use futures::future::{Either, select};

use super::error::SessionEnd;

/// An idle worker wakes once per tick. The wake-ups are most of its processor time.
pub(super) const TICK: Duration = Duration::from_millis(100);
/// The links without traffic get their heartbeats together, on one of this many ticks.
const TICKS_PER_HEARTBEAT: u32 = 2;
/// A link without traffic has a reply within this time.
pub(super) const MAX_IDLE_TIME: Duration = TICK.saturating_mul(TICKS_PER_HEARTBEAT);
pub(super) const MIN_SILENCE: Duration = Duration::from_millis(500);
const MIN_SILENT_ROUND_TRIPS: u32 = 20;
/// An overloaded server answers ever later before it seems silent, so recent delays lengthen the timeout.
const MIN_SILENT_PEAKS: u32 = 3;
/// A longer round trip is probably a pause of this worker.
const MAX_COUNTED_PEAK: Duration = Duration::from_secs(1);
/// A running worker ends or suspends its session within this time of losing a member. The suspicion and the vote
/// take one and a half silence timeouts.
pub(super) const SESSION_END_TIME: Duration = MAX_COUNTED_PEAK.saturating_mul(2 * MIN_SILENT_PEAKS);
/// The requests of a worker that receives no replies still renew its lease, so the worker must
/// stop them. That must happen within the 2 s bound on locks, so this timeout does not grow.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns how long a member must be silent to be suspected.
pub(super) fn get_silence_timeout(fabric: &Fabric) -> Duration {
    let peak = fabric.get_peak_round_trip().min(MAX_COUNTED_PEAK);
    MIN_SILENCE.max(MIN_SILENT_ROUND_TRIPS * fabric.get_round_trip()).max(MIN_SILENT_PEAKS * peak)
}

/// Sleeps until the next tick of `lease`. All periodic work of one worker shares a wake-up, and
/// different workers have different phases.
pub(super) fn wait_for_tick(fabric: &Fabric, lease: LeaseId) -> Sleep {
    wait_for_tick_within(fabric, lease, TICK)
}

/// Sleeps until the last tick of `lease` within `duration`, which is at least one tick of 100 ms.
pub fn wait_for_tick_within(fabric: &Fabric, lease: LeaseId, duration: Duration) -> Sleep {
    let deadline_ns = get_shifted_time(fabric, lease) + duration.as_nanos() as u64;
    fabric.sleep(duration - Duration::from_nanos(deadline_ns % TICK.as_nanos() as u64))
}

/// Returns the nanoseconds on a clock whose multiples of [`TICK`] are the ticks of `lease`.
fn get_shifted_time(fabric: &Fabric, lease: LeaseId) -> u64 {
    fabric.get_time().0 + lease.0 % (TICKS_PER_HEARTBEAT * TICK).as_nanos() as u64
}

/// Sleeps for `duration` of this worker's running time: a pause counts as one of several steps.
pub(super) async fn sleep_in_steps(fabric: &Fabric, duration: Duration) {
    const STEP_COUNT: u32 = 5;
    for _ in 0..STEP_COUNT {
        fabric.sleep(duration / STEP_COUNT).await;
    }
}

/// Sends heartbeats on `link` until it fails or is silent for the result of `get_timeout`.
pub(super) async fn monitor_link(
    fabric: &Fabric,
    lease: LeaseId,
    link: &Link,
    get_timeout: impl Fn() -> Duration,
) -> SessionEnd {
    let address = link.get_address().to_owned();
    let silence = wait_for_silence(fabric, lease, link, get_timeout);
    match select(pin!(link.wait_for_failure()), pin!(silence)).await {
        Either::Left(_) => {
            let error = link.get_error().expect("the link has failed").clone();
            SessionEnd::LinkFailed { address, error }
        }
        Either::Right((duration, _)) => {
            fabric.count_event("member_silent");
            SessionEnd::Silent { address, duration }
        }
    }
}

pub(super) fn count_link_bytes(links: &[Rc<Link>]) -> u64 {
    links.iter().map(|link| link.get_byte_count()).sum()
}

/// Returns when none of `links`, which carry heartbeats, has had a reply for [`ISOLATION_TIMEOUT`]
/// of this worker's running time. `duration` has that time meanwhile.
pub(super) async fn wait_for_isolation(
    fabric: &Fabric,
    lease: LeaseId,
    links: &[Rc<Link>],
    duration: &Cell<Duration>,
) -> SessionEnd {
    while duration.get() < ISOLATION_TIMEOUT {
        let earlier_count = count_link_bytes(links);
        wait_for_tick(fabric, lease).await;
        // The links to a suspected failure domain have no monitor.
        links.iter().for_each(|link| link.renew_lease());
        let has_progress = count_link_bytes(links) > earlier_count;
        duration.update(|it| if has_progress { Duration::ZERO } else { it + TICK });
    }
    fabric.count_event("worker_isolated");
    SessionEnd::Silent { address: links[0].get_address().to_owned(), duration: duration.get() }
}

/// Returns at the first tick by which the server of `link` has made progress.
pub(super) async fn wait_for_progress(fabric: &Fabric, lease: LeaseId, link: &Link) {
    let earlier_count = link.get_byte_count();
    while link.get_byte_count() == earlier_count
        || fabric.has_bug(SeededBug("suspect-needs-new-reply"))
    {
        wait_for_tick(fabric, lease).await;
    }
}

/// Returns for how long frames have had no reply. It counts ticks instead of time, so that a pause
/// of this worker is not blamed on the member.
async fn wait_for_silence(
    fabric: &Fabric,
    lease: LeaseId,
    link: &Link,
    get_timeout: impl Fn() -> Duration,
) -> Duration {
    let (mut silence, mut quiet_tick_count) = (Duration::ZERO, 0);
    while silence < get_timeout() {
        let earlier_count = link.get_byte_count();
        let is_awaited = link.get_in_flight_count() + link.get_unsent_count() > 0;
        let started_at = fabric.get_time();
        wait_for_tick(fabric, lease).await;
        // If the next ticks are as late, the lease would end before the link counts as quiet.
        if fabric.get_time() - started_at > TICKS_PER_HEARTBEAT * TICK {
            link.ping();
        }
        link.renew_lease();
        if link.get_byte_count() > earlier_count {
            (silence, quiet_tick_count) = (Duration::ZERO, 0);
            continue;
        }
        quiet_tick_count += 1;
        silence += TICK * u32::from(is_awaited);
        let tick_number = get_shifted_time(fabric, lease) / TICK.as_nanos() as u64;
        let is_due = tick_number.is_multiple_of(TICKS_PER_HEARTBEAT.into())
            || quiet_tick_count >= TICKS_PER_HEARTBEAT;
        // As in `renew_lease`: if only the replies are cut off, a later ping would keep the locks for over 2 s.
        if is_due && silence < MIN_SILENCE {
            link.ping();
        }
    }
    silence
}
