//! The start of a session that follows the loss of a memory server.

use std::cmp::Reverse;
use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{
    BenchmarkOptions, Cluster, Crash, HostId, KeyOrder, Load, NetworkProfile, RequiredEvent,
    ServerId, WorkloadRunner,
};
use farleaf_tree::EngineState;

use crate::support::{create_key, create_options, execute_all, get_value, load_entries};

const SERVER_COUNT: usize = 5;

fn create_cluster() -> Cluster {
    let mut options = create_options(None, 16);
    options.server_count = SERVER_COUNT;
    Cluster::new(1, options)
}

/// Restarts a server, and returns when `worker` is between two sessions.
fn end_session(cluster: &mut Cluster, worker: HostId, server: ServerId) {
    cluster.network.restart_server(server);
    cluster.wait_until(|cluster| matches!(cluster.get_state(worker), EngineState::Joining { .. }));
}

/// Returns whether the holder of a tail serves the only write after the loss of `server`.
fn check_holder_is_kept(server: ServerId) -> bool {
    let mut cluster = create_cluster();
    let workers = cluster.connect_workers(3);
    Load::from_inserts(KeyOrder::Ascending, 1, 2).run_requests(&mut cluster, 1000);
    let holder = cluster.find_busiest_holder();
    let sender = workers.into_iter().find(|&worker| worker != holder).unwrap();
    let served_count = cluster.get_statistics(holder).delegated_served;

    end_session(&mut cluster, holder, server);
    cluster.run_for(Duration::from_millis(60));
    cluster.execute(sender, create_put(&[0xff; 20], b"")).unwrap();

    let is_kept = cluster.get_statistics(holder).delegated_served > served_count;
    cluster.finish();
    is_kept
}

#[test]
fn a_holder_keeps_its_tail_whichever_server_is_lost() {
    for server in create_cluster().get_servers() {
        assert!(check_holder_is_kept(server), "{server:?} is lost");
    }
}

/// Returns the operations that each worker serves for the others in the next `duration`.
fn count_served(cluster: &mut Cluster, runner: &WorkloadRunner, duration: Duration) -> Vec<u64> {
    let initial = runner.get_fleet().list_statistics();
    cluster.run_for(duration);
    let current = runner.get_fleet().list_statistics().into_iter().zip(initial);
    current.map(|(end, start)| end.delegated_served - start.delegated_served).collect()
}

/// The holders rejoin 250 ms after the other workers, whose backlogs would otherwise take all tails.
#[test]
fn late_holders_keep_their_ranges_through_an_eviction() {
    let second = Duration::from_secs(1);
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Slow);
    options.fleet.overrides = vec!["depot_count = 24".into(), "event_rate = 45000".into()];
    (options.fleet.worker_count, options.fleet.entry_count) = (12, 200_000);
    (options.server_count, options.fleet.write_timeout) = (6, 5 * second);
    let (mut cluster, _) = options.load_cluster().unwrap();
    let runner = options.start_workers(&mut cluster).unwrap();
    runner.start_step(&mut cluster, 150_000.0, [3 * second, 2 * second]);
    cluster.run_for(2 * second);
    let served_before = count_served(&mut cluster, &runner, second);
    let handoff_count = cluster.network.get_event_count("leaf_handed_off");

    let mut late_hosts = Vec::from_iter(runner.get_hosts().iter().zip(&served_before));
    late_hosts.sort_by_key(|(_, count)| Reverse(**count));
    late_hosts.truncate(3);
    cluster.network.kill_server(ServerId(2));
    cluster.wait_until(|cluster| cluster.network.get_event_count("eviction_chosen") > 0);
    late_hosts.iter().for_each(|(host, _)| cluster.network.set_host_paused(**host, true));
    cluster.run_for(second / 4);
    late_hosts.iter().for_each(|(host, _)| cluster.network.set_host_paused(**host, false));
    cluster.run_for(second * 3 / 4);
    let served_after = count_served(&mut cluster, &runner, second);

    for (before, after) in served_before.iter().zip(&served_after) {
        assert!(before.abs_diff(*after) <= before / 10 + 100, "{served_before:?} {served_after:?}");
    }
    assert_eq!(cluster.network.get_event_count("leaf_handed_off"), handoff_count);
    RequiredEvent::new("hint_restored").observe_network(&cluster.network);
    runner.wait_for_summary(&mut cluster).unwrap();
    runner.verify_and_close(&mut cluster).unwrap();
}

#[test]
fn a_read_overtakes_the_writes_of_a_backlog_and_no_request_starves() {
    const ENTRY_COUNT: u64 = 20_000;
    for server in create_cluster().get_servers() {
        let mut cluster = create_cluster();
        let worker = cluster.connect_worker();
        load_entries(&mut cluster, worker, 0..ENTRY_COUNT);
        end_session(&mut cluster, worker, server);

        let keys = || (0..ENTRY_COUNT).map(create_key);
        keys().for_each(|key| _ = cluster.submit(worker, create_put(&key, b"")));
        get_value(&mut cluster, worker, &create_key(ENTRY_COUNT));

        let pending_count = cluster.get_pending_count(None) as u64;
        assert!(
            pending_count > ENTRY_COUNT / 10 * 9,
            "{pending_count} after the loss of {server:?}"
        );
        execute_all(&mut cluster, worker, keys().map(|key| create_get(&key)));
        cluster.finish();
        assert_eq!(cluster.get_counts().not_applied + cluster.get_counts().unknown, 0);
    }
}

#[test]
fn writes_wait_for_300_ms_unless_their_holders_have_rejoined() {
    for is_holder_killed in [false, true] {
        let mut cluster = create_cluster();
        let workers = cluster.connect_workers(12);
        let mut load = Load::from_inserts(KeyOrder::Ascending, 1, 1);
        load.budget = usize::MAX;
        load.run_for(&mut cluster, Duration::from_millis(250));
        let holder = cluster.find_busiest_holder();
        let mut senders = workers.into_iter().filter(|&worker| worker != holder);
        let writer = senders.next().unwrap();
        for worker in senders.take(4).chain(is_holder_killed.then_some(holder)) {
            cluster.kill_host(worker, Crash::Immediate);
        }
        end_session(&mut cluster, writer, ServerId(0));
        cluster.wait_until(|cluster| cluster.get_lease(writer).is_some());
        let joined_at = cluster.network.get_time();
        cluster.execute(writer, create_put(b"key", b"")).unwrap();
        let elapsed_ms = (cluster.network.get_time() - joined_at).as_millis();
        let expected_ms = if is_holder_killed { 300..400 } else { 0..250 };
        assert!(expected_ms.contains(&elapsed_ms), "{elapsed_ms} ms, {is_holder_killed}");
        cluster.finish();
    }
}

#[test]
fn writes_wait_for_no_worker_that_has_held_no_range() {
    for killed_count in [3, 4] {
        let mut cluster = create_cluster();
        let workers = cluster.connect_workers(12);
        cluster.run_for(Duration::from_secs(1));
        workers[..killed_count].iter().for_each(|&it| cluster.kill_host(it, Crash::Immediate));
        end_session(&mut cluster, workers[11], ServerId(0));
        cluster.wait_until(|cluster| cluster.get_lease(workers[11]).is_some());
        let joined_at = cluster.network.get_time();
        cluster.execute(workers[11], create_put(b"key", b"")).unwrap();
        let elapsed_ms = (cluster.network.get_time() - joined_at).as_millis();
        assert!(elapsed_ms < 250, "{elapsed_ms} ms, killed_count is {killed_count}");
        cluster.finish();
    }
}
