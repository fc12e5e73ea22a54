//! The HTTP endpoints `/metrics` and `/ready`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use farleaf::admin::{self, Status};
use tokio::sync::Mutex;

use crate::exposition::encode_metrics;
use crate::shared::Shared;

/// Scrapes within this time share one query of the memory servers.
const STATUS_LIFETIME: Duration = Duration::from_secs(2);

/// The time and the result of the latest query.
type CachedStatus = (Instant, Option<Arc<Status>>);

pub(crate) struct Endpoints {
    shared: Arc<Shared>,
    cached_status: Arc<Mutex<Option<CachedStatus>>>,
}

impl farleaf_socket::Endpoints for Endpoints {
    async fn encode_metrics(&self) -> String {
        let status = self.get_pool_status().await;
        encode_metrics(self.shared.copy_snapshots(), status)
    }

    fn check_readiness(&self) -> Result<(), &'static str> {
        let is_ready = self.shared.copy_snapshots().iter().all(|snapshot| snapshot.is_ready);
        if is_ready { Ok(()) } else { Err("a worker has no lease") }
    }
}

impl Endpoints {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, cached_status: Arc::default() }
    }

    /// Returns `None` if the pool does not answer.
    async fn get_pool_status(&self) -> Option<Arc<Status>> {
        let mut cached = self.cached_status.clone().lock_owned().await;
        if cached.as_ref().is_none_or(|(queried_at, _)| queried_at.elapsed() > STATUS_LIFETIME) {
            let options = self.shared.options.client.clone();
            // The query owns the lock, since it outlives a scrape that its client aborts.
            let query = tokio::task::spawn_blocking(move || {
                let status = admin::estimate_status(&options).ok().map(Arc::new);
                *cached = Some((Instant::now(), status));
                cached
            });
            cached = query.await.ok()?;
        }
        cached.as_ref()?.1.clone()
    }
}
