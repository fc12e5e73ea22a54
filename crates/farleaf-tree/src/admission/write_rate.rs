//! Holds writes back while the disk of a member lags. They have posted nothing yet, so no read waits behind them.

use std::rc::Rc;

use farleaf_fabric::FormatLevel;
use farleaf_pool::layout::NODE_BYTES;
use futures::future::select_all;

use super::Admission;

impl Admission {
    /// Lets the writes start at the lowest write rate of the members, whenever one has announced a rate.
    pub(super) async fn follow_write_rate(self: Rc<Self>) {
        let (fabric, session) = (&self.context.fabric, &self.context.session);
        let pending = &self.context.worker.pending;
        // Workers of earlier releases follow no rate, and would take all of the disk.
        if session.get_format_level() < FormatLevel::LEVEL_5 {
            return;
        }
        loop {
            select_all(session.list_links().map(|link| Box::pin(link.wait_for_write_rate()))).await;
            fabric.count_event("writes_throttled");
            self.write_byte_limit.set(pending.get_started_write_bytes() + 1);
            self.range_delete_credit.set(Some(1));
            while let Some(granted_bytes) = fabric.wait_for_write_grant(session.list_links()).await
            {
                // A grant first covers the excess of earlier writes. An unused one expires.
                let started_bytes = pending.get_started_write_bytes();
                self.write_byte_limit.update(|limit| limit.min(started_bytes) + granted_bytes);
                self.range_delete_credit.update(|it| Some(it?.min(0) + granted_bytes as i64));
                self.credit_added.notify_all();
            }
            self.write_byte_limit.set(u64::MAX);
            self.range_delete_credit.set(None);
            self.credit_added.notify_all();
        }
    }

    /// Waits until a range delete may change a further leaf. All range deletes of a worker share a rate of their own,
    /// so they and the other writes do not starve each other.
    pub(crate) async fn wait_for_leaf_credit(&self) {
        let credit = &self.range_delete_credit;
        self.credit_added.wait_until(|| credit.get().is_none_or(|bytes| bytes > 0)).await;
        credit.update(|bytes| Some(bytes? - NODE_BYTES as i64));
    }
}
