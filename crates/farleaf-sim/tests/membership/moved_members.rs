//! Members that have moved to other addresses, and a loss after that.

use std::time::Duration;

use farleaf_membership::{AdminError, ChangeError, JoinError, replace_server};
use farleaf_sim::{Network, ServerId, Slowdown};
use fastrand::Rng;

use crate::addresses::{kill_workers, rotate_images};
use crate::harness::{Pool, milliseconds};

const FAULTS: [fn(&mut Network, ServerId); 3] =
    [Network::restart_server, Network::kill_server, |it, id| it.set_server_paused(id, true)];

/// Moves the images of some members to random addresses, old and new, and then loses one member.
fn lose_member_after_moves(seed: u64) {
    let mut random = Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
    let member_count = random.usize(3..7);
    let mut pool = Pool::with_workers(seed, member_count, 0);
    let mut running = pool.servers.clone();
    for _ in 0..random.usize(..3) {
        let spare = pool.network.add_server();
        pool.network.kill_server(spare);
        pool.servers.push(spare);
    }
    pool.start_workers(random.usize(1..4));
    for _ in 0..random.usize(1..3) {
        let mut servers = pool.servers.clone();
        random.shuffle(&mut servers);
        // The workers would evict a single member while it moves.
        servers.truncate(random.usize(2..=servers.len()));
        if servers.iter().filter(|it| running.contains(it)).count() < 2 {
            continue;
        }
        running.iter_mut().for_each(|server| {
            let Some(index) = servers.iter().position(|it| it == server) else { return };
            *server = servers[(index + servers.len() - 1) % servers.len()];
        });
        let mut images: Vec<_> = (servers.iter())
            .map(|&it| {
                pool.network.get_memory(it).cloned().and_then(|_| pool.network.stop_server(it))
            })
            .collect();
        images.rotate_left(1);
        for (&server, image) in servers.iter().zip(&images) {
            if image.is_some() || random.bool() {
                pool.network.resume_server(server, image.as_ref());
            }
            let delay = milliseconds([0, 0, 0, 15][random.usize(..4)]);
            pool.network.set_slowdown(server, Slowdown { delay, time_factor: 1 });
        }
        pool.check_writes();
        pool.network.run_for(milliseconds(random.u64(..3000) >> random.u8(..8)));
    }
    assert_eq!(pool.get_event_count("eviction_chosen"), 0, "seed {seed}");
    if random.bool() {
        kill_workers(&mut pool);
        pool.start_worker();
    }
    let started_at = pool.network.get_time();
    FAULTS[random.usize(..3)](&mut pool.network, running[random.usize(..member_count)]);
    let is_evicted = |network: &Network| network.get_event_count("eviction_chosen") > 0;
    let is_evicted = pool.network.run_until(Duration::from_secs(60), is_evicted);
    let (elapsed, error) =
        (pool.network.get_time() - started_at, pool.workers.last().unwrap().1.get_last_error());
    assert!(is_evicted && elapsed < Duration::from_secs(5), "seed {seed}: {elapsed:?}, {error:?}");
    pool.check_writes();
}

#[test]
fn a_member_that_is_lost_after_random_moves_is_evicted() {
    (0..60).for_each(lose_member_after_moves);
}

#[test]
fn a_member_that_is_lost_while_all_others_move_is_replaced_by_a_forced_recovery() {
    let mut pool = Pool::with_workers(1, 4, 2);
    rotate_images(&mut pool, &[0, 1, 2].map(ServerId));
    pool.network.kill_server(ServerId(3));
    pool.network.run_for(Duration::from_secs(40));
    let refusal = ChangeError::UnverifiedImages { address: ServerId(3).get_address() };
    assert_eq!(pool.workers[0].1.get_last_error(), Some(JoinError::CannotEvict(refusal)));
    assert!(pool.get_status().is_stopped);
    pool.network.restart_server(ServerId(3));
    pool.run_recovery(true).unwrap();
    pool.check_writes();
}

#[test]
fn a_member_that_answers_late_at_an_evicted_address_is_not_evicted() {
    for inject_fault in &FAULTS[..2] {
        let mut pool = Pool::with_workers(1, 5, 1);
        // The next plan forgets the former member, and leaves only its evicted address.
        (0..2).for_each(|index| {
            pool.network.kill_server(ServerId(index));
            pool.network.run_for(Duration::from_secs(5));
        });
        pool.network.restart_server(ServerId(1));
        pool.wait_until_stable(4);
        kill_workers(&mut pool);
        let image = pool.network.stop_server(ServerId(2));
        pool.network.resume_server(ServerId(0), image.as_ref());
        pool.network
            .set_slowdown(ServerId(0), Slowdown { delay: milliseconds(60), time_factor: 1 });
        inject_fault(&mut pool.network, ServerId(2));
        pool.servers = vec![ServerId(3)];
        pool.start_workers(1);
        assert_eq!(pool.get_event_count("eviction_chosen"), 2);
    }
}

#[test]
fn a_session_does_not_evict_one_of_two_members_for_the_evicted_server_at_its_address() {
    let mut pool = Pool::with_workers(1, 3, 1);
    let evicted_image = pool.network.stop_server(ServerId(2));
    pool.wait_until_stable(2);
    let image = pool.network.stop_server(ServerId(1));
    pool.network.resume_server(ServerId(1), evicted_image.as_ref());
    pool.network.resume_server(ServerId(2), image.as_ref());
    pool.wait_until_stable(3);
    assert_eq!(pool.get_event_count("eviction_chosen"), 1);
    pool.check_writes();
}

#[test]
fn members_that_answer_late_at_new_addresses_are_no_lost_pool() {
    let mut pool = Pool::with_workers(1, 4, 0);
    let spares = [(); 3].map(|()| pool.network.add_server());
    pool.servers.extend(spares);
    pool.start_workers(1);
    let evicted_image = pool.network.stop_server(ServerId(3));
    pool.wait_until_stable(3);
    for (server, spare) in (0..3).map(ServerId).zip(spares) {
        let image = pool.network.stop_server(server);
        pool.network.resume_server(spare, image.as_ref());
        pool.network.set_slowdown(spare, Slowdown { delay: milliseconds(60), time_factor: 1 });
    }
    (1..4).for_each(|index| pool.network.restart_server(ServerId(index)));
    // A survey waits only briefly once a formatted server has answered.
    pool.network.resume_server(ServerId(0), evicted_image.as_ref());
    pool.check_writes();
}

/// Returns a pool of four whose first member runs at the returned server, which is only in the lists.
fn move_to_unrecorded_address() -> (Pool, ServerId) {
    let mut pool = Pool::with_workers(1, 4, 0);
    let moved = pool.network.add_server();
    pool.servers.push(moved);
    let image = pool.network.stop_server(ServerId(0));
    pool.network.resume_server(moved, image.as_ref());
    pool.start_workers(2);
    (pool, moved)
}

#[test]
fn a_member_at_an_unrecorded_address_is_readmitted_there() {
    for (has_image, has_new_worker) in [(true, false), (true, true), (false, false)] {
        let (mut pool, moved) = move_to_unrecorded_address();
        for _ in 0..2 {
            let image = pool.network.stop_server(moved).filter(|_| has_image);
            pool.wait_until_stable(3);
            if has_new_worker {
                kill_workers(&mut pool);
                pool.start_workers(1);
            }
            pool.network.resume_server(moved, image.as_ref());
            assert_eq!(pool.wait_until_stable(4).evicted_servers, [""; 0]);
            pool.check_writes();
        }
    }
}

#[test]
fn a_new_server_at_the_recorded_address_of_a_moved_member_replaces_nothing() {
    let (mut pool, moved) = move_to_unrecorded_address();
    pool.network.restart_server(ServerId(0));
    let addresses = pool.get_addresses();
    let replace =
        async move |it| replace_server(&it, &addresses, &addresses[1], &addresses[0]).await;
    let (address, location) = (ServerId(0).get_address(), moved.get_address());
    let error = AdminError::Invalid(ChangeError::AddressOfMovedMember { address, location });
    assert_eq!(pool.network.run_task(replace), Err(error));
    assert_eq!(pool.get_status().memory_servers.len(), 4);
}
