//! Holds writes back while the disk of a member lags. They have posted nothing yet, so no read waits behind them.

use std::rc::Rc;

use futures::future::select_all;

use super::Admission;

impl Admission {
    /// Lets the writes start at the lowest write rate of the members, whenever one has announced a rate.
    pub(super) async fn follow_write_rate(self: Rc<Self>) {
        let (fabric, session) = (&self.context.fabric, &self.context.session);
        let pending = &self.context.worker.pending;
        loop {
            select_all(session.list_links().map(|link| Box::pin(link.wait_for_write_rate()))).await;
            fabric.count_event("writes_throttled");
            self.write_byte_limit.set(pending.get_started_write_bytes() + 1);
            while let Some(granted_bytes) = fabric.wait_for_write_grant(session.list_links()).await
            {
                // A grant first covers the excess of earlier writes. An unused one expires.
                let started_bytes = pending.get_started_write_bytes();
                self.write_byte_limit.update(|limit| limit.min(started_bytes) + granted_bytes);
            }
            self.write_byte_limit.set(u64::MAX);
        }
    }
}
