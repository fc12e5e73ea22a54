//! Renews a lease on one member and detects its silence.

use std::pin::pin;
use std::time::Duration;

use farleaf_fabric::{Fabric, LeaseId, Link, Sleep};
use futures::future::{Either, select};

use super::error::SessionEnd;

pub(super) const TICK: Duration = Duration::from_millis(50);
/// A link gets a heartbeat once it has had no reply for this long.
const HEARTBEAT_SILENCE: Duration = Duration::from_millis(100);
const MIN_SILENCE: Duration = Duration::from_millis(600);
const MIN_SILENT_ROUND_TRIPS: u32 = 20;

/// Returns how long a member must be silent to be suspected.
pub(super) fn get_silence_timeout(fabric: &Fabric) -> Duration {
    MIN_SILENCE.max(MIN_SILENT_ROUND_TRIPS * fabric.get_round_trip())
}

/// Sleeps until the next tick of `lease`. All periodic work of one worker shares a wake-up, and
/// different workers have different phases.
pub(super) fn wait_for_tick(fabric: &Fabric, lease: LeaseId) -> Sleep {
    let tick_ns = TICK.as_nanos() as u64;
    let phase_ns = (fabric.get_time().0 % tick_ns + lease.0 % tick_ns) % tick_ns;
    fabric.sleep(Duration::from_nanos(tick_ns - phase_ns))
}

/// Sends heartbeats on `link` until it fails or is silent.
pub(super) async fn monitor_link(fabric: &Fabric, lease: LeaseId, link: &Link) -> SessionEnd {
    let address = link.get_address().to_owned();
    let (failure, silence) = (link.wait_for_failure(), wait_for_silence(fabric, lease, link));
    match select(pin!(failure), pin!(silence)).await {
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

/// Counts ticks instead of time, so that a pause of this worker is not blamed on the member.
async fn wait_for_silence(fabric: &Fabric, lease: LeaseId, link: &Link) -> Duration {
    let mut silence = Duration::ZERO;
    while silence < get_silence_timeout(fabric) {
        let earlier_count = link.get_reply_count();
        wait_for_tick(fabric, lease).await;
        let has_replied = link.get_reply_count() > earlier_count;
        silence = if has_replied { Duration::ZERO } else { silence + TICK };
        if silence >= HEARTBEAT_SILENCE {
            link.ping();
        }
    }
    silence
}
