//! Planned changes beside engines under load.

use std::time::Duration;

use farleaf_membership::{add_server, force_drain_server};
use farleaf_sim::{Cluster, ClusterOptions, KeyOrder, Load, WorkloadShape};
use fastrand::Rng;

#[test]
fn adding_and_draining_under_load_fails_no_request() {
    for seed in 0..8 {
        let mut random = Rng::with_seed(seed);
        let mut options = ClusterOptions::default();
        options.network.memory.capacity_bytes = 16 << 20;
        options.network.memory.scratch_slot_count = 256;
        options.engine.max_node_entries = Some(16);
        let mut cluster = Cluster::new(seed, options);
        (0..4).for_each(|_| _ = cluster.connect_worker());
        let shape = WorkloadShape {
            key_order: [KeyOrder::Ascending, KeyOrder::Random(2000)][seed as usize % 2],
            large_value_percent: 0,
            has_overwrites: true,
            weights: [60, 10, 30, 5, 0, 0],
            ..WorkloadShape::generate(&mut random)
        };
        let mut load = Load::new(shape, 4, random.fork());
        load.run_requests(&mut cluster, 2000);

        let addresses = cluster.engine_options.memory_servers.clone();
        let new_address = cluster.network.add_server().get_address();
        let (host, result) = cluster.network.spawn_task(async move |fabric| {
            add_server(&fabric, &addresses, &new_address).await?;
            force_drain_server(&fabric, &addresses, &addresses[0]).await
        });
        load.budget = usize::MAX;
        let timeout = Duration::from_secs(20);
        assert!(load.run_until(&mut cluster, timeout, |it| !it.network.is_host_running(host)));
        result.take().unwrap().unwrap();
        load.run_requests(&mut cluster, 0);
        let counts = cluster.get_counts();
        assert_eq!((counts.unknown, counts.not_applied), (0, 0), "seed {seed}");
        assert!(!cluster.network.get_event_counts().contains_key("session_failed"), "seed {seed}");
        cluster.finish();
    }
}
