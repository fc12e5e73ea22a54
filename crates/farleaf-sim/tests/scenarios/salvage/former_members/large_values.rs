//! The large values that a leaf on a former primary still links.

use std::time::Duration;

use farleaf_fabric::control::Call;
use farleaf_membership::add_server;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, Cut, Direction, RequiredEvent, ServerId};

use super::super::accept_any_loss;
use crate::support::*;

const KEY_COUNT: u64 = 400;

/// Returns a pool of two small members and two of `capacities_mib`, which has used its reserve.
fn create_unequal_pool(seed: u64, capacities_mib: [u64; 2]) -> Cluster {
    let mut cluster = Cluster::new(seed, create_options(Some(4), 6));
    for capacity_mib in capacities_mib {
        cluster.network.options.memory.capacity_bytes = capacity_mib << 20;
        let (server, addresses) =
            (cluster.network.add_server(), cluster.engine_options.memory_servers.clone());
        let add = async move |fabric| add_server(&fabric, &addresses, &server.get_address()).await;
        cluster.run_task(add).unwrap();
        cluster.engine_options.memory_servers.push(server.get_address());
    }
    cluster.network.kill_server(ServerId(2));
    cluster
}

/// Stops a member after `published_count` commits of overwrites, and crashes another after their settlement. Returns how many keys are
/// absent after the loss is accepted. With `orphan_event`, the lease of the overwrites loses its scratch slots first.
fn count_absent_keys(
    mut cluster: Cluster,
    stopped: ServerId,
    crashed: ServerId,
    published_count: u64,
    orphan_event: Option<&mut RequiredEvent>,
) -> u64 {
    let create_puts =
        |byte| (0..KEY_COUNT).map(move |it| create_put(&create_key(it), &[byte; 2000]));
    let worker = cluster.connect_worker();
    cluster.run_for(Duration::from_secs(5));
    execute_all(&mut cluster, worker, create_puts(1));
    let lease = cluster.get_lease(worker).unwrap();
    let commit_count = cluster.get_statistics(worker).commits;
    create_puts(2).for_each(|put| _ = cluster.submit(worker, put));
    cluster.wait_until(|cluster| {
        cluster.get_statistics(worker).commits > commit_count + published_count
    });
    let cut = Cut { host: None, server: Some(stopped), direction: Some(Direction::Requests) };
    cluster.network.add_cut(cut);
    cluster.run_for(Duration::from_millis(5));
    let image = cluster.network.stop_server(stopped);
    cluster.run_for(Duration::from_secs(10));
    cluster.network.heal_cut(cut);
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    if let Some(event) = orphan_event {
        for server in [0, 1, 3, 4].map(ServerId).into_iter().filter(|&it| it != stopped) {
            cluster.run_task(async move |fabric| {
                let link = fabric.connect(&server.get_address());
                link.call(&Call::Release { lease }).await.unwrap();
            });
        }
        cluster.run_for(Duration::from_secs(60));
        event.observe_network(&cluster.network);
    }
    [crashed, ServerId(2)].into_iter().for_each(|it| cluster.network.restart_server(it));
    cluster.network.resume_server(stopped, image.as_ref());
    accept_any_loss(&mut cluster);
    KEY_COUNT - cluster.scan_all(worker).len() as u64
}

#[test]
fn an_accepted_loss_keeps_the_large_values_of_a_former_primary() {
    let counts = [([6, 11], 1, 4), ([10, 7], 4, 3)].map(|(capacities_mib, stopped, crashed)| {
        count_absent_keys(
            create_unequal_pool(1, capacities_mib),
            ServerId(stopped),
            ServerId(crashed),
            40,
            None,
        )
    });
    assert_eq!(counts, [0, 0]);
}

#[test]
fn the_sweep_keeps_the_large_values_that_a_former_primary_links() {
    // Claims are left to the sweep only if the stop interrupts the commit of a leaf that then has no backup.
    let mut event = RequiredEvent::new("orphaned_claims_found");
    // That happens in about half of the runs that stop the member at the first commit.
    for (capacities_mib, stopped, crashed) in [([6, 11], 1, 4), ([10, 7], 4, 3)] {
        for (seed, published_count) in (1..=8).map(|seed| (seed, 0)).chain([(1, 40)]) {
            let absent_count = count_absent_keys(
                create_unequal_pool(seed, capacities_mib),
                ServerId(stopped),
                ServerId(crashed),
                published_count,
                Some(&mut event),
            );
            assert_eq!(absent_count, 0, "seed {seed}, capacities {capacities_mib:?} MiB");
        }
    }
}
