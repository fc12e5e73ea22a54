//! The start of a session that follows the loss of a memory server.

use std::time::Duration;

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, KeyOrder, Load, ServerId};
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
fn a_holder_keeps_its_tail_unless_the_shard_has_lost_a_copy() {
    let servers = create_cluster().get_servers();
    let kept_count = servers.into_iter().filter(|&server| check_holder_is_kept(server)).count();
    assert_eq!(kept_count, SERVER_COUNT - 2);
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
fn writes_wait_for_300_ms_unless_three_quarters_of_the_workers_have_rejoined() {
    for (killed_count, should_wait) in [(3, false), (4, true)] {
        let mut cluster = create_cluster();
        let workers = cluster.connect_workers(12);
        cluster.run_for(Duration::from_secs(1));
        workers[..killed_count].iter().for_each(|&it| cluster.kill_host(it, Crash::Immediate));
        end_session(&mut cluster, workers[11], ServerId(0));
        cluster.wait_until(|cluster| cluster.get_lease(workers[11]).is_some());
        let joined_at = cluster.network.get_time();
        cluster.execute(workers[11], create_put(b"key", b"")).unwrap();
        let elapsed_ms = (cluster.network.get_time() - joined_at).as_millis();
        let expected_ms = if should_wait { 300..400 } else { 0..250 };
        assert!(
            expected_ms.contains(&elapsed_ms),
            "{elapsed_ms} ms, killed_count is {killed_count}"
        );
        cluster.finish();
    }
}
