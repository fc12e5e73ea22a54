//! Follows the write rate that a server announces while its disk lags (journal/log-backpressure.md).

use std::time::Duration;

use crate::fabric::Fabric;
use crate::link::Link;

const GRANT_INTERVAL: Duration = Duration::from_millis(10);
/// A pause of the worker counts as this long, so that it does not end in a burst.
const MAX_GRANT_TIME: Duration = Duration::from_millis(40);

impl Fabric {
    /// Sleeps for one interval, and returns the bytes of writes that the lowest [write rate](Link::get_write_rate)
    /// of `links` grants for it. Returns `None` at once if none has a rate.
    pub async fn wait_for_write_grant(&self, links: impl Iterator<Item = &Link>) -> Option<u64> {
        let (rate, started_at) = (links.filter_map(Link::get_write_rate).min()?, self.get_time());
        self.sleep(GRANT_INTERVAL).await;
        let elapsed = (self.get_time() - started_at).min(MAX_GRANT_TIME);
        Some((f64::from(rate) * elapsed.as_secs_f64()) as u64)
    }
}
