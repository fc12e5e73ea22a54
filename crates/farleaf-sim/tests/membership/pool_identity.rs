//! A worker that starts later than the others of its client.

use std::time::Duration;

use farleaf_membership::{JoinError, PoolIdentity};
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, ClusterOptions};
use farleaf_tree::{EngineState, format_pool};

/// Lets `replace_pool` run beside one worker, and requires that a second one finds the pool lost. Without
/// the shared identity, it must join.
fn assert_later_worker_stays_out(replace_pool: impl Fn(&mut Cluster)) {
    for pool_identity in [Some(PoolIdentity::default()), None] {
        let (is_shared, mut options) = (pool_identity.is_some(), ClusterOptions::default());
        options.engine.pool_identity = pool_identity;
        let mut cluster = Cluster::new(1, options);
        cluster.connect_worker();
        replace_pool(&mut cluster);
        let worker = cluster.start_worker();
        cluster.run_for(Duration::from_secs(5));
        match cluster.get_state(worker) {
            EngineState::Joining { last_error: Some(JoinError::PoolLost) } if is_shared => {}
            EngineState::Ready { .. } if !is_shared => {}
            state => panic!("is_shared is {is_shared}: {state:?}"),
        }
    }
}

#[test]
fn a_later_worker_joins_no_new_pool_at_the_same_addresses() {
    assert_later_worker_stays_out(|cluster| {
        cluster.get_servers().into_iter().for_each(|it| cluster.network.restart_server(it));
        let addresses = cluster.engine_options.memory_servers.clone();
        cluster.run_task(async move |fabric| format_pool(&fabric, &addresses).await).unwrap();
    });
}

#[test]
fn a_later_worker_joins_no_old_images_of_all_members() {
    assert_later_worker_stays_out(|cluster| {
        let servers = cluster.get_servers();
        let images: Vec<_> = servers.iter().map(|&it| cluster.network.stop_server(it)).collect();
        let resume_servers = |cluster: &mut Cluster| {
            for (&server, image) in servers.iter().zip(&images) {
                cluster.network.resume_server(server, image.as_ref());
            }
        };
        resume_servers(cluster);
        let worker = cluster.get_workers()[0];
        cluster.run_for(Duration::from_secs(1));
        cluster.execute(worker, create_put(b"key", b"value")).unwrap();
        resume_servers(cluster);
    });
}
