//! Rolling upgrades. Programs that support one more format level stand for the next release.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::{Address, Epoch, FormatLevel, Region, SeededBug};
use farleaf_membership::{AdminError, ChangeError, JoinError, add_server, upgrade_pool};
use farleaf_sim::{
    Cluster, ClusterOptions, Crash, HostId, KeyOrder, Load, NetworkOptions, RequiredEvent, ServerId,
};
use farleaf_tree::{EngineState, Request};

use crate::harness::Pool;

const OLD_LEVEL: FormatLevel = FormatLevel::LATEST;
const NEW_LEVEL: FormatLevel = OLD_LEVEL.get_next();
const TIMEOUT: Duration = Duration::from_secs(30);

fn run_upgrade(cluster: &mut Cluster, load: &mut Load) -> Result<FormatLevel, AdminError> {
    let addresses = cluster.engine_options.memory_servers.clone();
    let (host, result) =
        cluster.network.spawn_task(async move |fabric| upgrade_pool(&fabric, &addresses).await);
    assert!(load.run_until(cluster, TIMEOUT, |it| !it.network.is_host_running(host)));
    result.take().unwrap()
}

/// Checks that `status` and `upgrade` both name `obstacle`.
#[track_caller]
fn check_refusal(cluster: &mut Cluster, load: &mut Load, obstacle: ChangeError) {
    let status = cluster.wait_for_recovery();
    assert_eq!((status.format_level, status.can_upgrade), (OLD_LEVEL.0, false));
    assert_eq!(status.upgrade_obstacle, Some(obstacle.to_string()));
    assert_eq!(run_upgrade(cluster, load), Err(obstacle.into()));
}

fn create_cluster(seed: u64, max_level: FormatLevel) -> Cluster {
    let mut cluster = Cluster::new(seed, ClusterOptions::default());
    cluster.network.options.memory.max_level = max_level;
    cluster
}

fn restart_server(cluster: &mut Cluster, server: ServerId) {
    let image = cluster.network.stop_server(server);
    cluster.network.resume_server(server, image.as_ref());
}

#[test]
fn a_rolling_upgrade_under_load_waits_for_every_member_and_lease() {
    for seed in 0..3 {
        let mut cluster = create_cluster(seed, OLD_LEVEL);
        let old_workers = cluster.connect_workers(3);
        let mut load = Load::from_inserts(KeyOrder::Ascending, 4, 1);
        load.run_requests(&mut cluster, 500);
        assert_eq!(run_upgrade(&mut cluster, &mut load), Ok(OLD_LEVEL));

        cluster.network.options.memory.max_level = NEW_LEVEL;
        cluster.connect_worker();
        load.budget = usize::MAX;
        for server in cluster.get_servers() {
            let obstacle =
                ChangeError::OutdatedServer { address: server.get_address(), level: NEW_LEVEL };
            check_refusal(&mut cluster, &mut load, obstacle);
            load.run_planned_stop(&mut cluster, server);
            restart_server(&mut cluster, server);
            load.run_for(&mut cluster, Duration::from_millis(100));
        }
        cluster.wait_for_recovery();
        for (index, &worker) in old_workers.iter().enumerate() {
            let lease_count = old_workers.len() - index;
            let obstacle = ChangeError::OutdatedLeases { lease_count, level: NEW_LEVEL };
            check_refusal(&mut cluster, &mut load, obstacle);
            cluster.close_worker(worker);
            cluster.wait_for_exit(&[worker]);
            cluster.connect_worker();
        }
        assert!(cluster.wait_for_recovery().can_upgrade);
        assert_eq!(run_upgrade(&mut cluster, &mut load), Ok(NEW_LEVEL));
        load.run_requests(&mut cluster, 500);
        RequiredEvent::new("upgrade_chosen").observe_network(&cluster.network);

        let status = cluster.wait_for_recovery();
        assert_eq!((status.format_level, status.can_upgrade), (NEW_LEVEL.0, false));
        let counts = cluster.get_counts();
        assert_eq!((counts.unknown, counts.not_applied), (0, 0), "seed {seed}");
        cluster.finish();
    }
}

/// Returns a pool at the new level, and a worker of the old release that was paused during the upgrade.
fn create_upgraded_cluster() -> (Cluster, HostId) {
    let mut cluster = create_cluster(1, OLD_LEVEL);
    let old_worker = cluster.connect_worker();
    cluster.network.set_host_paused(old_worker, true);
    cluster.network.options.memory.max_level = NEW_LEVEL;
    cluster.get_servers().into_iter().for_each(|server| restart_server(&mut cluster, server));
    let mut load = Load::from_new_keys(1, 1);
    assert_eq!(run_upgrade(&mut cluster, &mut load), Ok(NEW_LEVEL));
    cluster.network.options.memory.max_level = OLD_LEVEL;
    (cluster, old_worker)
}

#[test]
fn workers_of_the_old_release_refuse_an_upgraded_pool() {
    let (mut cluster, paused_worker) = create_upgraded_cluster();
    cluster.network.set_host_paused(paused_worker, false);
    let workers = [paused_worker, cluster.start_worker()];
    cluster.run_for(Duration::from_secs(5));
    for state in workers.map(|worker| cluster.get_state(worker)) {
        let EngineState::Joining { last_error: Some(error) } = state else { panic!("{state:?}") };
        assert!(
            matches!(error, JoinError::FormatVersion { version, .. } if version == NEW_LEVEL.0)
        );
    }
}

#[test]
fn a_server_of_the_old_release_is_not_admitted_to_an_upgraded_pool() {
    let (mut cluster, _) = create_upgraded_cluster();
    let address = cluster.network.add_server().get_address();
    let refusal = ChangeError::OutdatedServer { address: address.clone(), level: NEW_LEVEL };
    cluster.network.options.memory.max_level = NEW_LEVEL;
    let addresses = cluster.engine_options.memory_servers.clone();
    let addition = async move |fabric| add_server(&fabric, &addresses, &address).await;
    assert_eq!(cluster.run_task(addition), Err(refusal.into()));
}

/// A memory server does not read the level of its pool, so it stays a member after a restart with the old release.
#[test]
fn members_that_restart_with_level_4_take_the_snapshots_of_a_pool_of_level_5() {
    let mut cluster = create_cluster(1, FormatLevel::LEVEL_4);
    cluster.get_servers().into_iter().for_each(|server| restart_server(&mut cluster, server));
    cluster.network.options.memory.max_level = FormatLevel::LATEST;
    let worker = cluster.connect_worker();
    assert_eq!(cluster.get_status().unwrap().format_level, FormatLevel::LATEST.0);
    cluster.execute(worker, Request::CreateLowPrioritySnapshot).unwrap();
}

/// Starts an upgrade by a program that computes other configurations than the workers do, and pauses it after
/// `verb_count` verbs. Returns `None` if it has finished before.
fn interrupt_upgrade(verb_count: u64) -> Option<(Pool, HostId)> {
    let mut pool = Pool::new(1, 3, NetworkOptions::default());
    pool.network.options.memory.max_level = NEW_LEVEL;
    for &server in &pool.servers {
        let image = pool.network.stop_server(server);
        pool.network.resume_server(server, image.as_ref());
    }
    pool.start_workers(2);
    let addresses = pool.get_addresses();
    let (host, _) = pool.network.spawn_task(async move |fabric| {
        fabric.enable_bug(SeededBug("compute-other-result"));
        // The pause can outlast a timeout of the command.
        while upgrade_pool(&fabric, &addresses).await.is_err() {}
    });
    assert!(pool.network.run_until(TIMEOUT, |it| {
        !it.is_host_running(host) || it.get_executed_verb_count(host) >= verb_count
    }));
    pool.network.is_host_running(host).then(|| {
        pool.network.set_host_paused(host, true);
        (pool, host)
    })
}

#[test]
fn workers_install_only_the_configuration_that_the_proposer_has_computed() {
    let mut mismatch = RequiredEvent::new("proposal_result_mismatch");
    for (mut pool, host) in (1..).map_while(interrupt_upgrade) {
        pool.network.run_for(Duration::from_secs(3));
        pool.network.set_host_paused(host, false);
        assert!(pool.network.run_until(TIMEOUT, |it| !it.is_host_running(host)));
        pool.check_writes();
        for (_, worker) in &pool.workers {
            let configuration = worker.get_configuration().unwrap();
            assert_eq!((configuration.level, configuration.salvage_epoch), (NEW_LEVEL, Epoch(2)));
        }
        mismatch.observe_network(&pool.network);
    }
}

#[test]
fn workers_finish_a_proposal_of_0_5_0_although_it_has_no_checksum() {
    let mut upgrade_count = 0;
    for (mut pool, host) in (1..).map_while(interrupt_upgrade) {
        pool.network.kill_host(host, Crash::Immediate);
        for &server in &pool.servers {
            let memory = pool.network.get_memory(server).unwrap();
            // The header of the proposal of ballot 1 in epoch 1: its tag, and the level of its encoding.
            let header = Address { region: Region::Metadata, offset: 4096 + 768 };
            let words = memory.get_words(header, 16).unwrap();
            if words[0].load(Relaxed) == 1 << 24 | 1 {
                words[1].fetch_sub(1, Relaxed);
            }
        }
        pool.network.run_for(Duration::from_secs(3));
        pool.check_writes();
        let configurations: Vec<_> =
            pool.workers.iter().map(|(_, worker)| worker.get_configuration().unwrap()).collect();
        assert_eq!(configurations[0], configurations[1]);
        let configuration = &configurations[0];
        upgrade_count +=
            u32::from((configuration.level, configuration.salvage_epoch) == (NEW_LEVEL, Epoch(0)));
    }
    assert!(upgrade_count > 0);
}
