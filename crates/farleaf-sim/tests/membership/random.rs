//! Random sequences of faults and membership changes, with one lost server at a time.

use farleaf_fabric::SeededBug;
use farleaf_membership::{add_server, force_drain_server};
use farleaf_sim::{Crash, Cut, NetworkOptions};
use fastrand::Rng;

use crate::harness::{Pool, milliseconds};

/// Pauses, isolates or disconnects a worker for a random time.
fn disturb_worker(pool: &mut Pool, random: &mut Rng) {
    let host = pool.workers[random.usize(..pool.workers.len())].0;
    let server = pool.servers[random.usize(..pool.servers.len())];
    let max_delay_ms = 1 << random.u32(2..12);
    let duration = milliseconds(random.u64(..max_delay_ms));
    match random.u8(..4) {
        0 => pool.network.set_host_paused(host, true),
        1 => pool.network.add_cut(Cut { host: Some(host), ..Cut::default() }),
        2 => pool.network.reset_connections(host, server),
        _ => {}
    }
    pool.network.run_for(duration);
    pool.network.set_host_paused(host, false);
    pool.network.heal_cut(Cut { host: Some(host), ..Cut::default() });
}

/// Returns the number of lost writes.
fn run_scenario(seed: u64, seeded_bug: Option<SeededBug>) -> u32 {
    let mut random = Rng::with_seed(seed);
    let options = NetworkOptions {
        round_trip: milliseconds(random.u64(1..4)),
        jitter_percent: 100,
        late_permille: 20,
        interleave_permille: 50,
        torn_permille: 50,
        seeded_bug,
        ..NetworkOptions::default()
    };
    let server_count = random.usize(3..7);
    let mut pool = Pool::new(seed, server_count, options);
    pool.start_workers(random.usize(1..5));
    for _ in 0..4 {
        let server = pool.servers[random.usize(..server_count)];
        let (addresses, address) = (pool.get_addresses(), server.get_address());
        let mut admin = None;
        match random.u8(..4) {
            0 => pool.network.restart_server(server),
            1 => pool.network.set_server_paused(server, true),
            2 if server_count > 3 => {
                let drain =
                    async move |fabric| force_drain_server(&fabric, &addresses, &address).await;
                admin = Some(pool.network.spawn_task(drain).0);
            }
            _ => pool.network.kill_server(server),
        }
        (0..random.u8(..6)).for_each(|_| disturb_worker(&mut pool, &mut random));
        pool.network.set_server_paused(server, false);
        if pool.network.get_memory(server).is_none() {
            pool.network.restart_server(server);
        }
        if let Some(host) = admin {
            pool.network.kill_host(host, Crash::Process);
            pool.network.run_for(milliseconds(2000));
            let (addresses, address) = (pool.get_addresses(), server.get_address());
            let add = async move |fabric| add_server(&fabric, &addresses, &address).await;
            pool.network.run_task(add).unwrap();
        }
        (0..random.u8(..6)).for_each(|_| disturb_worker(&mut pool, &mut random));
        pool.wait_for_writes();
        if pool.count_lost_writes() > 0 {
            break;
        }
        pool.wait_until_stable(server_count);
    }
    pool.count_lost_writes()
}

#[test]
fn random_faults_lose_no_write() {
    // In seed 1057, `status` reads from a former member while that server is being reset.
    for seed in (0..40).chain([1057]) {
        println!("seed {seed}");
        assert_eq!(run_scenario(seed, None), 0, "seed {seed}");
    }
}

#[test]
fn random_faults_expose_seeded_bugs() {
    for bug in [SeededBug("copy-complete-group"), SeededBug("move-lowers-copy-count")] {
        let is_exposed = |seed| run_scenario(seed, Some(bug)) > 0;
        assert!((0..40).any(is_exposed), "{bug:?} was not exposed");
    }
}
