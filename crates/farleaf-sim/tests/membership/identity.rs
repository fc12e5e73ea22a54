//! Address lists that lead to several pools.

use farleaf_fabric::SeededBug;
use farleaf_membership::{JoinError, format, observe};
use farleaf_sim::{Cut, NetworkOptions, ServerId};

use crate::harness::{Pool, milliseconds};

/// Lets a pool with a higher epoch take over the first address of another pool, and observes through
/// the addresses of that one. Its own servers answer after `delay_ms`. Returns the member count.
fn observe_two_pools(seeded_bug: Option<SeededBug>, delay_ms: u64) -> Result<usize, JoinError> {
    let mut pool = Pool::new(1, 3, NetworkOptions { seeded_bug, ..NetworkOptions::default() });
    let addresses = pool.get_addresses();
    pool.network.restart_server(ServerId(0));
    pool.servers.truncate(1);
    pool.servers.extend([(); 4].map(|()| pool.network.add_server()));
    let other_addresses = pool.get_addresses();
    pool.network
        .run_task(async move |fabric| format(&fabric, &other_addresses, |_| Vec::new()).await)
        .unwrap();
    pool.start_workers(1);
    pool.network.kill_server(pool.servers[4]);
    pool.wait_until_stable(4);

    let cuts = [1, 2].map(|index| Cut { server: Some(ServerId(index)), ..Cut::default() });
    cuts.iter().for_each(|&cut| pool.network.add_cut(cut));
    let (_, result) = pool.network.spawn_task(async move |fabric| {
        observe(&fabric, &addresses).await.map(|lease| lease.links.len())
    });
    pool.network.run_for(milliseconds(delay_ms));
    cuts.iter().for_each(|&cut| pool.network.heal_cut(cut));
    pool.network.run_for(milliseconds(1000));
    result.take().expect("the observer has finished")
}

#[test]
fn addresses_of_two_pools_give_an_error_that_names_both() {
    for delay_ms in [0, 100, 1500] {
        let error = observe_two_pools(None, delay_ms).unwrap_err();
        assert!(error.is_permanent(), "{error}");
        let JoinError::ConflictingPools { first_address, second_address } = error else {
            panic!("unexpected error: {error}")
        };
        assert_eq!(first_address, "memory-0");
        assert!(["memory-1", "memory-2"].contains(&second_address.as_str()));
    }
    assert_eq!(observe_two_pools(Some(SeededBug("trust-highest-epoch")), 0), Ok(4));
}

#[test]
fn a_lack_of_a_descriptor_hides_no_second_pool() {
    let mut pool = Pool::new(1, 3, NetworkOptions::default());
    let other_servers = [(); 3].map(|()| pool.network.add_server());
    let other_addresses = other_servers.map(ServerId::get_address);
    pool.network
        .run_task(async move |fabric| format(&fabric, &other_addresses, |_| Vec::new()).await)
        .unwrap();
    pool.network.options.server_without_socket = Some(other_servers[0]);
    let addresses = [ServerId(0), other_servers[0]].map(ServerId::get_address);
    let result = pool.network.run_task(async move |it| observe(&it, &addresses).await.map(drop));
    assert!(matches!(result, Err(JoinError::OutOfResources { .. })), "{result:?}");
}
