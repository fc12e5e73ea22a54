//! Servers whose redo logs have lost confirmed writes, when no process remembers the pool.

use farleaf_sim::DiskOptions;
use farleaf_tree::Error;

use super::*;

fn create_durable_pool() -> Cluster {
    let mut options = create_options(None, 10);
    let disk = DiskOptions { sync_time: Duration::from_micros(300), log_bytes: 1 << 20 };
    (options.server_count, options.network.disk) = (4, Some(disk));
    let mut cluster = Cluster::new(1, options);
    write_value(&mut cluster, b"old");
    cluster
}

/// Writes a new value through a worker that closes at once, and cuts the power of all servers. Those in
/// `short_servers` lose that write.
fn lose_last_write(cluster: &mut Cluster, short_servers: &[ServerId]) {
    let worker = cluster.connect_worker();
    cluster.run_for(SETTLE_TIME);
    let servers = cluster.get_servers();
    let old_images: Vec<_> = servers.iter().map(|&it| cluster.network.copy_disk(it)).collect();
    cluster.execute(worker, create_put(KEY, b"new")).unwrap();
    cluster.close_worker(worker);
    cluster.wait_for_exit(&[worker]);
    for (server, old_image) in servers.into_iter().zip(old_images) {
        let image = cluster.network.crash_server(server);
        let image = if short_servers.contains(&server) { old_image } else { image };
        cluster.network.resume_server(server, image.as_ref());
    }
}

#[test]
fn a_client_that_exits_at_once_has_recorded_its_last_write() {
    for server in (0..4).map(ServerId) {
        let mut cluster = create_durable_pool();
        lose_last_write(&mut cluster, &[server]);
        let worker = cluster.connect_worker();
        assert_eq!(get_value(&mut cluster, worker, KEY).unwrap()[..], b"new"[..]);
        cluster.wait_for_recovery();
        cluster.finish();
    }
}

#[test]
fn two_short_logs_stop_the_pool_and_a_recovery_serves_no_old_value() {
    let mut lost_count = 0;
    for pair in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let mut cluster = create_durable_pool();
        lose_last_write(&mut cluster, &pair.map(ServerId));
        let worker = cluster.start_worker();
        assert!(!check_old_value(&mut cluster, worker), "{pair:?}");
        if cluster.get_status().unwrap().is_stopped {
            assert_eq!(run_recovery(&mut cluster, FORCE).refusal, None, "{pair:?}");
        }
        match cluster.execute(worker, create_get(KEY)) {
            Err(Error::DataLost) => lost_count += 1,
            result => assert_eq!(result, Ok(Response::Value(Some(b"new"[..].into()))), "{pair:?}"),
        }
    }
    assert_eq!(lost_count, 1);
}
