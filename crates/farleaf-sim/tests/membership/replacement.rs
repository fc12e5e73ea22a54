//! A replacement succeeds only if the new server is a member at its end.

use std::time::Duration;

use farleaf_membership::{AdminError, ChangeError, JoinError, replace_server};
use farleaf_sim::ServerId;

use crate::harness::Pool;

#[test]
fn a_replacement_fails_and_keeps_the_old_server_if_the_new_one_is_lost() {
    let mut pool = Pool::with_workers(1, 4, 2);
    let (addresses, new_server) = (pool.get_addresses(), pool.network.add_server());
    let address = new_server.get_address();
    let replace = async move |fabric| {
        replace_server(&fabric, &addresses, "memory-0", &new_server.get_address()).await
    };
    let (host, result) = pool.network.spawn_task(replace);
    pool.wait_for_workers(|_, worker| {
        worker.get_configuration().is_some_and(|it| it.members[0].is_draining)
    });
    pool.network.kill_server(new_server);
    assert!(pool.network.run_until(Duration::from_secs(30), |it| !it.is_host_running(host)));
    assert_eq!(result.take(), Some(Err(ChangeError::ReplacementEvicted { address }.into())));
    assert!(pool.wait_until_stable(4).has_reserve);
    pool.check_writes();
}

#[test]
fn a_server_does_not_replace_itself() {
    let mut pool = Pool::with_workers(1, 4, 2);
    pool.network.restart_server(ServerId(0));
    let addresses = pool.get_addresses();
    let replace =
        async move |fabric| replace_server(&fabric, &addresses, "memory-0", "memory-0").await;
    let error = ChangeError::SameAddress { address: "memory-0".to_owned() };
    assert_eq!(pool.network.run_task(replace), Err(error.into()));
    assert!(pool.wait_until_stable(4).has_reserve);
}

/// The old address could be another name of a member, which the operator would stop after a success.
#[test]
fn a_repeated_replacement_needs_a_descriptor_for_the_old_server() {
    let mut pool = Pool::with_workers(1, 3, 2);
    let new_server = pool.network.add_server();
    let mut run_replace = |server_without_socket| {
        pool.network.options.server_without_socket = server_without_socket;
        let addresses = pool.get_addresses().split_off(1);
        pool.network.run_task(async move |fabric| {
            replace_server(&fabric, &addresses, "memory-0", &new_server.get_address()).await
        })
    };
    assert_eq!(run_replace(None), Ok(()));
    let result = run_replace(Some(ServerId(0)));
    assert!(
        matches!(result, Err(AdminError::Unavailable(JoinError::OutOfResources { .. }))),
        "{result:?}"
    );
    assert_eq!(run_replace(None), Ok(()));
}

#[test]
fn a_replacement_by_a_member_that_has_grown_the_pool_keeps_the_reserve() {
    let mut pool = Pool::with_workers(1, 4, 1);
    let (addresses, address) = (pool.get_addresses(), pool.network.add_server().get_address());
    let arguments = (addresses.clone(), address.clone());
    let add = async move |it| farleaf_membership::add_server(&it, &arguments.0, &arguments.1).await;
    pool.network.run_task(add).unwrap();
    // No shard is empty afterwards.
    pool.check_writes();
    let expected = ChangeError::NoReserve { address: addresses[0].clone() };
    let replace = async move |it| replace_server(&it, &addresses, &addresses[0], &address).await;
    assert_eq!(pool.network.run_task(replace), Err(expected.into()));
    assert!(pool.get_status().has_reserve);
}
