//! The structure check beside live writers.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{
    Cluster, ClusterOptions, Crash, Load, NetworkOptions, RequiredEvent, WorkloadShape,
};
use farleaf_tree::{CheckOptions, CheckReport, EngineOptions, check_pool};
use fastrand::Rng;

/// Runs one part of a check, while `load` has a budget.
fn run_check(cluster: &mut Cluster, load: &mut Load, options: CheckOptions) -> CheckReport {
    let addresses = cluster.engine_options.memory_servers.clone();
    let check = async move |fabric| check_pool(&fabric, &addresses, options).await.unwrap();
    let (host, report) = cluster.network.spawn_task(check);
    let timeout = Duration::from_secs(60);
    assert!(load.run_until(cluster, timeout, |it| !it.network.is_host_running(host)));
    report.take().unwrap()
}

#[test]
fn a_pool_that_splits_and_merges_is_never_called_corrupt() {
    let mut event = RequiredEvent::new("check_round_repeated");
    for seed in 0..24 {
        println!("seed {seed}");
        let mut random = Rng::with_seed(seed);
        let mut network = NetworkOptions {
            jitter_percent: 100,
            late_permille: 30,
            interleave_permille: 100,
            torn_permille: 100,
            ..NetworkOptions::default()
        };
        network.memory.capacity_bytes = 24 << 20;
        let engine = EngineOptions { max_node_entries: Some(4), ..EngineOptions::default() };
        let mut cluster = Cluster::new(seed, ClusterOptions { network, engine, server_count: 3 });
        let workers = [(); 3].map(|()| cluster.connect_worker());
        let shape =
            WorkloadShape { weights: [0, 0, 60, 40, 2, 1], ..WorkloadShape::generate(&mut random) };
        let mut load = Load::new(shape, 4, random.fork());
        load.run_requests(&mut cluster, 500);

        for part_index in 0..4 {
            load.budget = 2000;
            let part_count = NonZeroU32::new(part_index + 1).unwrap();
            // Few reads at a time widen the window between a parent and its children.
            let concurrency = NonZeroUsize::new(random.usize(1..16)).unwrap();
            let options = CheckOptions { part_count, part_index, concurrency };
            let report = run_check(&mut cluster, &mut load, options);
            assert!(report.ok, "{report:?}");
            if part_index == 1 {
                cluster.kill_host(workers[0], Crash::Machine);
            }
        }

        load.run_requests(&mut cluster, 0);
        cluster.wait_for_released_leases();
        cluster.run_for(Duration::from_secs(2));
        let entry_count = cluster.scan_all(workers[1]).len() as u64;
        workers[1..].iter().for_each(|&worker| cluster.close_worker(worker));
        cluster.wait_until(|it| !workers.iter().any(|&worker| it.network.is_host_running(worker)));
        let report = run_check(&mut cluster, &mut load, CheckOptions::default());
        assert!(report.ok && report.entries == entry_count, "{report:?}");
        assert_eq!(
            (report.leaked_nodes, report.locked_nodes, report.unverified_findings),
            (0, 0, 0)
        );
        event.observe_network(&cluster.network);
    }
}

#[test]
fn values_that_alternate_in_step_with_the_round_trips_are_no_replica_mismatch() {
    const PERIOD: Duration = Duration::from_millis(30);
    for seed in 0..3 {
        let engine = EngineOptions { max_node_entries: Some(4), ..EngineOptions::default() };
        let options =
            ClusterOptions { network: NetworkOptions::default(), engine, server_count: 3 };
        let mut cluster = Cluster::new(seed, options);
        let worker = cluster.connect_worker();
        (0..60).for_each(|key| _ = cluster.execute(worker, create_put(&[key], &[0])).unwrap());
        cluster.run_for(Duration::from_secs(2));
        let addresses = cluster.engine_options.memory_servers.clone();
        let check = async move |fabric| check_pool(&fabric, &addresses, Default::default()).await;
        let (host, report) = cluster.network.spawn_task(check);
        let server = cluster.get_servers()[seed as usize];
        cluster.network.set_host_delay(host, PERIOD);
        cluster.network.set_link_delay(host, server, PERIOD);
        cluster.run_for(PERIOD / 2);
        let mut flag = 0;
        while cluster.network.is_host_running(host) {
            flag ^= 1;
            (0..60)
                .step_by(6)
                .for_each(|key| _ = cluster.submit(worker, create_put(&[key], &[flag])));
            cluster.run_for(PERIOD);
        }
        let report = report.take().unwrap().unwrap();
        assert!(report.ok && report.entries == 60, "seed {seed}: {report:?}");
    }
}
