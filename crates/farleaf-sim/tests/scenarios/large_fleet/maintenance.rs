//! Planned changes at half of the peak rate.

use farleaf_membership::{add_server, force_drain_server};
use farleaf_memory::PlannedStop;

use super::*;

/// Runs `change`, and checks that it fails no operation and ends within `load_time`.
fn check_change(load_time: Duration, change: impl FnOnce(&mut Cluster)) {
    let mut fleet = Fleet::start(4, 500_000, true, Some(1 << 30));
    fleet.run_step(PEAK_RATE / 2.0, WARMUP, Duration::ZERO);
    let deadline = fleet.cluster.network.get_time() + load_time;
    fleet.start_step(PEAK_RATE / 2.0, Duration::ZERO, load_time);
    fleet.cluster.run_for(SECOND / 2);
    change(&mut fleet.cluster);
    let status = fleet.cluster.wait_for_recovery();
    assert!(fleet.cluster.network.get_time() < deadline, "the change has outlasted the load");
    let summary = fleet.finish_step();
    let max_latency = summary.timeline.iter().map(|second| second.max_latency).max().unwrap();
    eprintln!("slowest: {max_latency:?}, epoch: {}", status.epoch);
    assert!(summary.failed_count == 0 && max_latency < 3 * SECOND, "{summary:?}");
    fleet.finish();
}

#[test]
fn the_restart_of_a_memory_server_fails_no_operation() {
    check_change(18 * SECOND, |cluster| {
        let memory = cluster.network.get_memory(ServerId(0)).unwrap().clone();
        let mut stop = PlannedStop::new(cluster.network.get_time());
        while !stop.poll_completion(&memory, cluster.network.get_time()) {
            cluster.run_for(MILLISECOND);
        }
        let image = cluster.network.stop_server(ServerId(0));
        cluster.run_for(2 * SECOND);
        cluster.network.resume_server(ServerId(0), image.as_ref());
    });
}

#[test]
fn an_addition_and_a_drain_fail_no_operation() {
    check_change(24 * SECOND, |cluster| {
        let addresses = cluster.engine_options.memory_servers.clone();
        let address = cluster.network.add_server().get_address();
        let change = async move |fabric| {
            add_server(&fabric, &addresses, &address).await?;
            force_drain_server(&fabric, &addresses, &addresses[0]).await
        };
        cluster.run_task(change).unwrap();
    });
}
