//! Memory servers that only some processes, or only small frames, can reach.

use std::time::Duration;

use farleaf_membership::{ChangeError, add_server, replace_server};
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, ClusterOptions, Cut, Direction, RequiredEvent, ServerId};

use crate::harness::{Pool, milliseconds};

const FAULTY: ServerId = ServerId(3);

#[test]
fn a_server_that_most_processes_cannot_reach_stays_evicted_until_they_can() {
    let mut pool = Pool::with_workers(1, 4, 3);
    let cuts = [1, 2].map(|it| Cut {
        host: Some(pool.workers[it].0),
        server: Some(FAULTY),
        direction: None,
    });
    cuts.into_iter().for_each(|cut| pool.network.add_cut(cut));
    pool.network.run_for(Duration::from_secs(60));
    assert!(pool.get_event_count("eviction_chosen") <= 2, "{:?}", pool.network.get_event_counts());
    RequiredEvent::new("readmission_vetoed").observe_network(&pool.network);
    pool.check_writes();
    cuts.into_iter().for_each(|cut| pool.network.heal_cut(cut));
    pool.wait_until_stable(4);
    pool.check_writes();
}

#[test]
fn a_server_whose_link_passes_only_small_frames_is_evicted_once() {
    for direction in [Direction::Requests, Direction::Replies] {
        let mut cluster = Cluster::new(1, ClusterOptions { server_count: 4, ..Default::default() });
        let workers = cluster.connect_workers(3);
        let create_key = |index: usize| format!("{:03}", index % 600).into_bytes();
        for index in 0..600 {
            cluster
                .execute(workers[index % 3], create_put(&create_key(index), &[7; 1000]))
                .unwrap();
        }
        cluster.network.set_frame_limit(FAULTY, Some((direction, 1000)));
        for index in 0..1500 {
            let key = create_key(index * 7);
            let request =
                if index % 2 == 0 { create_get(&key) } else { create_put(&key, &[8; 1000]) };
            cluster.submit(workers[index % 3], request);
            cluster.run_for(Duration::from_millis(20));
            if index == 250 {
                assert_eq!(cluster.network.get_event_count("eviction_chosen"), 1, "{direction:?}");
            }
        }
        assert_eq!(cluster.network.get_event_count("admission_chosen"), 0, "{direction:?}");
        cluster.network.set_frame_limit(FAULTY, None);
        cluster.finish();
    }
}

fn measure_status(pool: &mut Pool) -> farleaf_membership::Status {
    let addresses = pool.get_addresses();
    let measure = async move |fabric| farleaf_membership::measure_status(&fabric, &addresses).await;
    pool.network.run_task(measure).unwrap()
}

#[test]
fn a_running_status_fails_soon_after_all_servers_fall_silent() {
    let mut failure_count = 0;
    for delay_ms in [1, 2, 3, 5, 8] {
        let mut pool = Pool::with_workers(1, 4, 1);
        pool.network.options.round_trip = milliseconds(1);
        let addresses = pool.get_addresses();
        let (_, output) = pool.network.spawn_task(async move |fabric| {
            farleaf_membership::measure_status(&fabric, &addresses).await
        });
        pool.network.run_for(milliseconds(delay_ms));
        pool.servers.iter().for_each(|&server| pool.network.set_server_paused(server, true));
        pool.network.run_for(Duration::from_secs(8));
        let result = output.take();
        assert!(result.is_some(), "the status still runs, and delay_ms is {delay_ms}");
        failure_count += usize::from(result.is_some_and(|it| it.is_err()));
    }
    assert!(failure_count > 1);
}

#[test]
fn the_status_reports_a_stall_only_while_no_worker_wins_its_vote() {
    let mut pool = Pool::with_workers(1, 4, 2);
    for (index, is_stalled) in [(0, false), (1, true)] {
        let (host, server) = (Some(pool.workers[index].0), Some(pool.servers[2 + index]));
        pool.network.add_cut(Cut { host, server, direction: None });
        pool.network.run_for(Duration::from_secs(3));
        let status = measure_status(&mut pool);
        assert_eq!((status.are_writes_stalled, status.is_healthy()), (is_stalled, !is_stalled));
    }
}

#[test]
fn the_status_reports_a_stall_only_while_a_worker_leaves_the_moves_unfinished() {
    let mut pool = Pool::with_workers(1, 4, 1);
    let (addresses, worker) = (pool.get_addresses(), pool.workers[0].clone());
    pool.network.restart_server(pool.servers[3]);
    // The first of these changes starts the moves.
    assert!(
        pool.network
            .run_until(Duration::from_secs(30), |it| it.get_event_count("advance_chosen") > 0)
    );
    let epoch = worker.1.get_configuration().unwrap().epoch;
    pool.wait_for_workers(|_, it| it.get_configuration().is_some_and(|it| it.epoch > epoch));
    pool.network.set_host_paused(worker.0, true);
    pool.network.run_for(Duration::from_secs(3));
    assert!(measure_status(&mut pool).is_healthy());

    pool.network.spawn_task(async move |fabric| {
        let lease = farleaf_membership::Joiner::new(fabric, addresses).join_provisionally().await;
        _ = lease.run_with_heartbeats(std::future::pending::<()>()).await;
    });
    pool.network.run_for(milliseconds(100));
    assert!(measure_status(&mut pool).are_writes_stalled);
    pool.network.set_host_paused(worker.0, false);
    assert!(measure_status(&mut pool).is_healthy());
}

#[test]
fn a_worker_with_a_bad_link_does_not_block_the_eviction_of_another_server() {
    let mut pool = Pool::with_workers(1, 4, 2);
    let (host, server) = (Some(pool.workers[1].0), Some(pool.servers[0]));
    pool.network.add_cut(Cut { host, server, direction: None });
    pool.network.run_for(Duration::from_secs(4));
    pool.network.set_server_paused(FAULTY, true);
    let worker = pool.workers[0].1.clone();
    let has_evicted = || worker.get_configuration().is_some_and(|it| it.members.len() == 3);
    assert!(pool.network.run_until(Duration::from_secs(2), |_| has_evicted()));
    pool.network.run_for(Duration::from_secs(10));
    assert_eq!(pool.get_status().evicted_servers, [FAULTY.get_address()]);
}

#[test]
fn the_addition_of_a_server_that_the_workers_cannot_reach_fails() {
    for (worker_count, is_replacement) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut pool = Pool::with_workers(1, 4, worker_count);
        let (addresses, server) = (pool.get_addresses(), pool.network.add_server());
        for &(host, _) in &pool.workers {
            pool.network.add_cut(Cut { host: Some(host), server: Some(server), direction: None });
        }
        let result = pool.network.run_task(async move |fabric| match is_replacement {
            true => replace_server(&fabric, &addresses, &addresses[0], &server.get_address()).await,
            false => add_server(&fabric, &addresses, &server.get_address()).await,
        });
        let address = server.get_address();
        let errors = [
            ChangeError::Unreached { address: address.clone() },
            ChangeError::ReplacementEvicted { address },
        ];
        assert!(
            errors.into_iter().any(|it| result == Err(it.into())),
            "{result:?} with {worker_count} workers"
        );
        pool.wait_for_members(4);
        pool.check_writes();
        assert!(pool.get_event_count("admission_chosen") <= 2);
    }
}
