//! The content of `/metrics` and `/ready`.

use std::sync::Arc;

use farleaf_socket::Endpoints;
use prometheus_client::encoding::text;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::server::Shared;
use crate::storage::StorageMetrics;

pub(crate) struct MemoryEndpoints {
    pub(crate) shared: Arc<Shared>,
    pub(crate) storage_metrics: Option<StorageMetrics>,
}

impl Endpoints for MemoryEndpoints {
    async fn encode_metrics(&self) -> String {
        let memory = &self.shared.memory;
        let (info, leases) =
            (memory.get_info(), memory.get_lease_table(self.shared.clock.read_time()).leases);
        let live_count = leases.iter().filter(|lease| lease.ended_for_ms.is_none()).count();
        let (snapshot_count, snapshot_bytes) = memory.measure_snapshots();
        let mut registry = Registry::with_prefix("farleaf_memory");
        let (active_count, total_load) = {
            let scaler = self.shared.lock_scaler();
            (scaler.get_active_count(), scaler.get_total_load())
        };
        let help = "The threads' worth of time in which the server works instead of waiting";
        registry.register("busy_threads", help, ConstGauge::new(total_load));
        for (name, help, value) in [
            ("ready", "1 if /ready answers 200", memory.is_ready().into()),
            ("tls", "1 if every connection is encrypted", self.shared.tls.is_some().into()),
            ("active_threads", "Threads that serve connections", active_count as u64),
            ("epoch", "The epoch of this server, 0 outside a pool", info.epoch.0),
            ("capacity_bytes", "Size of the data region", info.capacity_bytes),
            ("live_leases", "Leases that have not ended", live_count as u64),
            ("used_scratch_slots", "Leases that are not released", leases.len() as u64),
            ("scratch_slots", "The limit of used_scratch_slots", info.scratch_slot_count.into()),
            ("snapshots", "Snapshots that are not released", snapshot_count as u64),
            ("snapshot_bytes", "The memory of their copies and tables", snapshot_bytes as u64),
            (
                "snapshot_limit_bytes",
                "The limit of snapshot_bytes",
                memory.get_options().get_snapshot_bytes(),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        if let Some(metrics) = self.storage_metrics.clone() {
            metrics.register(&mut registry);
        }
        let mut body = String::new();
        text::encode(&mut body, &registry).expect("a String accepts every write");
        body
    }

    fn check_readiness(&self) -> Result<(), &'static str> {
        let reason = "no compute server confirms that this server is a member of a pool with two \
                      copies of every shard";
        if self.shared.memory.is_ready() { Ok(()) } else { Err(reason) }
    }
}
