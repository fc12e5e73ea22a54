//! Addresses at which another server answers than the configuration names.

use std::time::Duration;

use farleaf_membership::{
    JoinError, MemberState, Recovery, force_drain_server, get_status, observe,
};
use farleaf_sim::{Crash, Cut, Network, NetworkOptions, RequiredEvent, ServerId, Slowdown};

use crate::harness::{Pool, milliseconds};

pub fn kill_workers(pool: &mut Pool) {
    for (host, _) in pool.workers.clone() {
        pool.network.kill_host(host, Crash::Immediate);
    }
}

fn add_delay(pool: &mut Pool, servers: &[ServerId]) {
    for &server in servers {
        pool.network.set_slowdown(server, Slowdown { delay: milliseconds(40), time_factor: 1 });
    }
}

/// Restarts each of `servers` from the image of the next one.
pub fn rotate_images(pool: &mut Pool, servers: &[ServerId]) {
    let mut images: Vec<_> = servers.iter().map(|&it| pool.network.stop_server(it)).collect();
    images.rotate_left(1);
    for (&server, image) in servers.iter().zip(&images) {
        pool.network.resume_server(server, image.as_ref());
    }
}

/// Checks that the only change of the configuration has been one that records addresses.
fn check_only_relocation(pool: &mut Pool) {
    pool.network.run_for(Duration::from_secs(3));
    assert_eq!((pool.get_status().epoch, pool.get_event_count("relocation_chosen")), (2, 1));
    RequiredEvent::new("relocation_chosen").observe_network(&pool.network);
}

/// Stops both members of a pool of two, and lets a new worker reach each in turn. At the address of the
/// other member it finds an empty server, or else the member that it reaches. Returns the epoch of each.
fn reach_members_in_turn(has_empty_server: bool) -> [u64; 2] {
    let mut pool = Pool::new(1, 3, NetworkOptions::default());
    pool.start_workers(1);
    pool.network.kill_server(ServerId(2));
    assert_eq!(pool.wait_until_stable(2).epoch, 2);
    kill_workers(&mut pool);
    let images = [0, 1].map(|index| pool.network.stop_server(ServerId(index)));
    [0, 1].map(|index| {
        let (own, other) = (ServerId(index), ServerId(1 - index));
        let server = if has_empty_server { own } else { other };
        pool.network.resume_server(server, images[index].as_ref());
        if has_empty_server {
            pool.network.restart_server(other);
        }
        pool.start_worker();
        pool.network.run_for(Duration::from_secs(5));
        let epoch = pool.network.get_memory(server).unwrap().get_info().epoch.0;
        assert_eq!(pool.get_status().is_stopped, epoch == 2);
        kill_workers(&mut pool);
        [own, other].into_iter().for_each(|server| pool.network.kill_server(server));
        epoch
    })
}

#[test]
fn two_members_that_exchange_their_addresses_do_not_evict_each_other() {
    assert_eq!(reach_members_in_turn(false), [2, 2]);
}

#[test]
fn an_empty_server_lets_no_member_that_has_restarted_evict_the_other() {
    assert_eq!(reach_members_in_turn(true), [2, 2]);
}

#[test]
fn members_with_exchanged_images_are_intact_although_they_answer_late() {
    let mut pool = Pool::with_workers(1, 4, 2);
    let servers = [0, 1].map(ServerId);
    rotate_images(&mut pool, &servers);
    add_delay(&mut pool, &servers);
    assert!(pool.get_status().memory_servers.iter().all(|it| it.state == MemberState::Up));
    let addresses = pool.get_addresses();
    let damage = pool.network.run_task(async move |fabric| {
        Recovery::new(&fabric, &addresses, false, false)
            .inspect_pool(async |it| Ok(it.get_damage()))
            .await
    });
    assert_eq!(damage.unwrap().missing_servers, [""; 0]);
    pool.check_writes();
    check_only_relocation(&mut pool);
}

#[test]
fn a_pool_whose_images_have_all_moved_is_not_lost() {
    let mut pool = Pool::with_workers(1, 4, 2);
    let servers = pool.servers.clone();
    rotate_images(&mut pool, &servers);
    pool.network.run_for(milliseconds(100));
    pool.check_writes();
    check_only_relocation(&mut pool);
}

#[test]
fn the_loss_of_a_member_at_another_address_evicts_that_member() {
    let mut pool = Pool::with_workers(1, 4, 2);
    rotate_images(&mut pool, &[0, 1].map(ServerId));
    pool.network.run_for(milliseconds(100));
    pool.check_writes();
    pool.network.kill_server(ServerId(0));
    assert!(pool.wait_for_members(3) < milliseconds(200));
    assert_eq!(pool.wait_until_stable(3).evicted_servers, ["memory-0"]);
    pool.check_writes();
}

/// Returns a pool without a worker, whose first two members have exchanged their images.
fn create_exchanged_pool() -> Pool {
    let mut pool = Pool::with_workers(1, 4, 1);
    kill_workers(&mut pool);
    rotate_images(&mut pool, &[0, 1].map(ServerId));
    pool
}

#[test]
fn a_moved_member_that_restarts_empty_is_readmitted() {
    for has_session in [false, true] {
        let mut pool = create_exchanged_pool();
        if has_session {
            pool.start_workers(1);
            pool.network.run_for(Duration::from_secs(1));
        }
        pool.network.restart_server(ServerId(0));
        pool.start_worker();
        pool.wait_for_members(3);
        assert_eq!(pool.wait_until_stable(4).evicted_servers, [""; 0]);
        assert_eq!(pool.get_event_count("relocation_chosen"), 1);
        assert_eq!(pool.get_event_count("eviction_chosen"), 1);
        pool.check_writes();
    }
}

#[test]
fn a_process_with_one_address_finds_a_member_at_an_evicted_address() {
    let faults: [fn(&mut Network, ServerId); 3] =
        [Network::restart_server, Network::kill_server, |it, id| it.set_server_paused(id, true)];
    for inject_fault in faults {
        let mut pool = create_exchanged_pool();
        inject_fault(&mut pool.network, ServerId(0));
        pool.start_worker();
        pool.wait_for_members(3);
        kill_workers(&mut pool);
        add_delay(&mut pool, &[ServerId(1)]);
        pool.servers = vec![ServerId(2)];
        let status = pool.get_status();
        assert!(status.degraded_shards > 0 && !status.is_stopped, "{status:?}");
        assert_eq!(status.memory_servers[0].state, MemberState::Slow);
        pool.start_workers(1);
        pool.check_writes();
        assert_eq!(pool.get_event_count("eviction_chosen"), 1);
    }
}

#[test]
fn a_drain_empties_the_server_that_runs_at_its_address() {
    // The second prefix gives other names for the same servers.
    for prefix in ["memory-", "memory-0"] {
        let mut pool = create_exchanged_pool();
        let addresses: Vec<_> = (0..4).map(|index| format!("{prefix}{index}")).collect();
        let drain = async move |fabric| force_drain_server(&fabric, &addresses, "memory-0").await;
        pool.network.run_task(drain).unwrap();
        pool.network.kill_server(ServerId(0));
        let status = pool.get_status();
        assert_eq!((status.memory_servers.len(), status.degraded_shards), (3, 0));
    }
}

#[test]
fn a_former_member_that_answers_first_keeps_no_process_out() {
    // With one other address, half of them answer as members of the old configuration. With all, the
    // process also waits for the others.
    for address_count in [1, 4] {
        let mut pool = Pool::new(1, 4, NetworkOptions::default());
        let addresses = pool.get_addresses();
        let drain =
            async move |fabric| force_drain_server(&fabric, &addresses, &addresses[0]).await;
        pool.network.run_task(drain).unwrap();
        add_delay(&mut pool, &[1, 2, 3].map(ServerId));
        pool.servers.truncate(address_count);
        assert_eq!(pool.get_status().memory_servers.len(), 3);
        let addresses = pool.get_addresses();
        let count_members =
            async move |fabric| observe(&fabric, &addresses).await.map(|lease| lease.links.len());
        assert_eq!(pool.network.run_task(count_members), Ok(3));
        pool.start_worker();
        pool.wait_for_members(3);
    }
}

#[test]
fn an_observer_follows_a_change_of_the_epoch() {
    let mut pool = Pool::with_workers(1, 4, 2);
    pool.network.restart_server(ServerId(0));
    pool.wait_for_members(3);
    let mut results = Vec::new();
    let is_chosen = |network: &Network| network.get_event_count("admission_chosen") > 0;
    assert!(pool.network.run_until(Duration::from_secs(5), is_chosen));
    while pool.network.get_memory(ServerId(1)).unwrap().get_info().epoch.0 < 3 {
        let addresses = pool.get_addresses();
        let read_epoch = async move |fabric| {
            let lease = observe(&fabric, &addresses).await?;
            lease.release().await;
            Ok::<_, JoinError>(lease.configuration.epoch.0)
        };
        results.push(pool.network.spawn_task(read_epoch).1);
        pool.network.run_for(Duration::from_micros(200));
    }
    pool.network.run_for(Duration::from_secs(5));
    let epochs: Vec<_> = results.iter().map(|it| it.take().unwrap().unwrap()).collect();
    assert!(epochs.contains(&3), "{epochs:?}");
}

#[test]
fn observers_that_wait_for_a_silent_address_block_no_eviction() {
    let mut pool = Pool::with_workers(1, 4, 1);
    pool.network.add_cut(Cut { server: Some(ServerId(3)), ..Cut::default() });
    for _ in 0..12 {
        // The first member collects the votes.
        let addresses = [0, 3].map(|index| ServerId(index).get_address());
        pool.network.spawn_task(async move |fabric| {
            loop {
                _ = get_status(&fabric, &addresses).await;
            }
        });
    }
    let outage = pool.wait_for_members(3);
    assert!(outage < milliseconds(1000), "{outage:?}");
}

#[test]
fn copies_of_the_images_are_refused_while_the_originals_run() {
    let mut pool = Pool::with_workers(1, 3, 1);
    let images: Vec<_> = pool.servers.iter().map(|&it| pool.network.stop_server(it)).collect();
    let mut addresses = Vec::new();
    for (&server, image) in pool.servers.iter().zip(&images) {
        let copy = pool.network.add_server();
        [server, copy].into_iter().for_each(|it| pool.network.resume_server(it, image.as_ref()));
        addresses.push(copy.get_address());
    }
    let status = pool.network.run_task(async move |fabric| get_status(&fabric, &addresses).await);
    assert!(matches!(status, Err(JoinError::ConflictingPools { .. })), "{status:?}");
    pool.check_writes();
}

#[test]
fn a_lack_of_a_descriptor_hides_no_original_of_a_copied_image() {
    let mut pool = Pool::with_workers(1, 3, 0);
    let (original, copy) = (ServerId(0), pool.network.add_server());
    let image = pool.network.stop_server(original);
    [original, copy].into_iter().for_each(|it| pool.network.resume_server(it, image.as_ref()));
    pool.network.options.server_without_socket = Some(original);
    let addresses = [copy.get_address()];
    let result = pool.network.run_task(async move |it| observe(&it, &addresses).await.map(drop));
    assert!(matches!(result, Err(JoinError::OutOfResources { .. })), "{result:?}");
}
