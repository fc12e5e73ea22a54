//! The exclusive use of a pool by a restore, across power losses and a takeover by another restore.

use std::time::Duration;

use farleaf_membership::{RestorePhase, RestoreState, swap_restore_state};
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, Cut, Direction, DiskOptions, HostId, RequiredEvent};
use farleaf_tree::{Cause, Error, Response, read_pool_history};

use crate::support::*;

const DISK: DiskOptions = DiskOptions { sync_time: Duration::from_micros(300), log_bytes: 1 << 20 };
const ENTRY_COUNT: u64 = 200;

fn create_loading_state(owner: u64) -> RestoreState {
    RestoreState { phase: RestorePhase::Loading { owner }, ..RestoreState::default() }
}

fn create_finished_state(owner: u64) -> RestoreState {
    RestoreState { finished_owner: Some(owner), ..RestoreState::default() }
}

/// Kills the first attempt after `verb_count` verbs, together with the power of all servers. Returns the
/// result of the second.
fn swap_state(cluster: &mut Cluster, [expected, new]: [RestoreState; 2], verb_count: u64) -> bool {
    let addresses = cluster.engine_options.memory_servers.clone();
    let swap = async move |fabric| {
        let pool_id = read_pool_history(&fabric, &addresses).await.unwrap().pool_id;
        swap_restore_state(&fabric, &addresses, pool_id, expected, new).await.unwrap()
    };
    let (host, _) = cluster.network.spawn_task(swap.clone());
    cluster.wait_until(|it| {
        !it.network.is_host_running(host) || it.network.get_executed_verb_count(host) >= verb_count
    });
    cluster.network.kill_host(host, Crash::Immediate);
    for server in cluster.get_servers() {
        let image = cluster.network.crash_server(server);
        cluster.network.resume_server(server, image.as_ref());
    }
    cluster.run_task(swap)
}

fn connect_owner(cluster: &mut Cluster, owner: u64) -> HostId {
    cluster.engine_options.restore.owner = Some(owner);
    let worker = cluster.connect_worker();
    cluster.engine_options.restore.owner = None;
    worker
}

#[track_caller]
fn assert_excluded(cluster: &mut Cluster, worker: HostId) {
    for request in [create_get(&create_key(0)), create_put(&create_key(0), b"excluded")] {
        assert_eq!(cluster.execute(worker, request), Err(Error::NotApplied(Cause::Restoring)));
    }
}

#[test]
fn only_the_owner_of_a_restore_uses_the_pool_whichever_step_is_interrupted() {
    let mut event = RequiredEvent::new("restore_step_chosen");
    for verb_count in (0..400).step_by(13) {
        let mut options = create_options(Some(8), 16);
        options.network.disk = Some(DISK);
        let mut cluster = Cluster::new(verb_count, options);
        let (client, [first, second]) =
            (cluster.connect_worker(), [1, 2].map(create_loading_state));

        assert!(swap_state(&mut cluster, [RestoreState::default(), first], verb_count));
        let first_owner = connect_owner(&mut cluster, 1);
        load_entries(&mut cluster, first_owner, 0..ENTRY_COUNT / 2);
        assert_excluded(&mut cluster, client);

        assert!(swap_state(&mut cluster, [first, second], verb_count));
        let second_owner = connect_owner(&mut cluster, 2);
        load_entries(&mut cluster, second_owner, ENTRY_COUNT / 2..ENTRY_COUNT);
        [client, first_owner].into_iter().for_each(|it| assert_excluded(&mut cluster, it));

        assert!(swap_state(&mut cluster, [second, create_finished_state(2)], verb_count));
        assert!(!swap_state(&mut cluster, [first, create_finished_state(1)], verb_count));
        assert_eq!(cluster.scan_all(client).len() as u64, ENTRY_COUNT);
        for owner in [first_owner, second_owner] {
            assert_excluded(&mut cluster, owner);
            cluster.kill_host(owner, Crash::Process);
        }
        event.observe_network(&cluster.network);
        assert_eq!(cluster.finish().entries, ENTRY_COUNT);
    }
}

#[test]
fn a_worker_that_has_missed_the_end_of_a_restore_refuses_no_later_request() {
    let mut cluster = Cluster::new(1, create_options(Some(8), 16));
    let client = cluster.connect_worker();
    let swap_state = |cluster: &mut Cluster, expected, new| {
        let addresses = cluster.engine_options.memory_servers.clone();
        assert!(cluster.run_task(async move |fabric| {
            let pool_id = read_pool_history(&fabric, &addresses).await.unwrap().pool_id;
            swap_restore_state(&fabric, &addresses, pool_id, expected, new).await.unwrap()
        }));
    };
    swap_state(&mut cluster, RestoreState::default(), create_loading_state(1));
    assert_excluded(&mut cluster, client);
    // With this clock, the worker does not notice the cut.
    cluster.network.set_host_clock_speed(client, 1);
    let cut = Cut { host: Some(client), server: None, direction: Some(Direction::Replies) };
    cluster.network.add_cut(cut);
    swap_state(&mut cluster, create_loading_state(1), create_finished_state(1));

    let tag = cluster.submit(client, create_get(&create_key(0)));
    cluster.run_for(Duration::from_millis(1));
    cluster.network.heal_cut(cut);
    cluster.network.set_host_clock_speed(client, 100);
    assert_eq!(cluster.wait_for_completion(tag).result, Ok(Response::Value(None)));
    cluster.finish();
}
