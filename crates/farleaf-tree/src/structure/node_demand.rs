//! How a split waits for its new nodes.

use std::pin::pin;
use std::time::Duration;

use farleaf_fabric::Fabric;
use farleaf_pool::Priority;

/// A split that waits checks at this interval whether its commit has been cancelled.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(super) struct NodeDemand<'a> {
    pub(super) priority: Priority,
    pub(super) should_cancel: &'a dyn Fn() -> bool,
}

impl NodeDemand<'_> {
    /// Returns the output of `wait`, or drops it after a cancellation. Only an allocation with [`Priority::Growth`]
    /// may be dropped.
    pub(super) async fn run_until_cancelled<T>(
        self,
        fabric: &Fabric,
        wait: impl Future<Output = T>,
    ) -> Option<T> {
        let mut wait = pin!(wait);
        loop {
            let output = fabric.run_with_timeout(CANCELLATION_INTERVAL, &mut wait).await;
            if output.is_some() || (self.priority == Priority::Growth && (self.should_cancel)()) {
                return output;
            }
        }
    }
}
