//! The metrics of the redo log and the checkpoints.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

/// Its clones share their values.
#[derive(Clone)]
pub(crate) struct StorageMetrics {
    pub(super) sync_seconds: Histogram,
    pub(super) log_written_bytes: Counter,
    pub(super) log_used_bytes: Gauge<u64, AtomicU64>,
    pub(super) log_limit_bytes: Gauge<u64, AtomicU64>,
    pub(super) write_rate_limit: Gauge<u64, AtomicU64>,
    pub(super) checkpoints: Counter,
    pub(super) checkpoint_written_bytes: Counter,
}

impl StorageMetrics {
    pub(super) fn new(checkpoint_written_bytes: Counter) -> Self {
        Self {
            sync_seconds: Histogram::new(exponential_buckets(62.5e-6, 2.0, 16)),
            log_written_bytes: Counter::default(),
            log_used_bytes: Gauge::default(),
            log_limit_bytes: Gauge::default(),
            write_rate_limit: Gauge::default(),
            checkpoints: Counter::default(),
            checkpoint_written_bytes,
        }
    }

    pub(crate) fn register(self, registry: &mut Registry) {
        let help = "Time to write one block of the redo log durably, which every write waits for";
        registry.register("log_sync_seconds", help, self.sync_seconds);
        let help = "Bytes that the redo log has written to the disk, padding included";
        registry.register("log_written_bytes", help, self.log_written_bytes);
        let help = "Bytes of the redo log that a restart would replay";
        registry.register("log_used_bytes", help, self.log_used_bytes);
        let help = "The log_used_bytes at which all frames wait for the end of a checkpoint";
        registry.register("log_limit_bytes", help, self.log_limit_bytes);
        let help = "Bytes per second that each worker may write while the disk lags, otherwise 0";
        registry.register("write_rate_limit_bytes", help, self.write_rate_limit);
        let help = "Completed checkpoints, each of which frees the redo log before its start";
        registry.register("checkpoints", help, self.checkpoints);
        let help = "Bytes of pages and page tables that checkpoints have written to the disk";
        registry.register("checkpoint_written_bytes", help, self.checkpoint_written_bytes);
    }
}
