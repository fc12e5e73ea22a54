//! New processes beside a server that answers slowly.

use std::panic::catch_unwind;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, SeededBug};
use farleaf_membership::{MemberState, get_status, observe};
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, DiskOptions, HostId, ServerId, Slowdown};

use crate::support::*;

const DISK: DiskOptions = DiskOptions { sync_time: Duration::from_micros(300), log_bytes: 4 << 20 };
const SLOW: ServerId = ServerId(1);
const STEP: Duration = Duration::from_millis(20);
/// The default timeout of a client, within which it must join.
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Keeps one put pending on each of `workers`, until `is_done` holds or `timeout` has passed.
fn write_until(
    cluster: &mut Cluster,
    workers: &[HostId],
    timeout: Duration,
    is_done: impl Fn(&Cluster) -> bool,
) -> bool {
    let deadline = cluster.network.get_time() + timeout;
    while !is_done(cluster) && cluster.network.get_time() < deadline {
        for (index, &worker) in (0..).zip(workers) {
            if cluster.get_pending_count(Some(worker)) == 0 {
                let key = create_key(index * 500 + cluster.network.get_time().0 / 1000 % 500);
                cluster.submit(worker, create_put(&key, b"value"));
            }
        }
        cluster.run_for(STEP);
    }
    is_done(cluster)
}

fn check_joins_beside_slow_syncs(seeded_bug: Option<SeededBug>) {
    let mut options = create_options(Some(8), 16);
    (options.server_count, options.network.disk) = (4, Some(DISK));
    (options.network.jitter_percent, options.network.seeded_bug) = (0, seeded_bug);
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(4);
    execute_all(&mut cluster, workers[0], (0..2000).map(|it| create_put(&create_key(it), b"")));
    for sync_ms in [100, 200, 300, 400] {
        cluster.network.set_sync_time(SLOW, Duration::from_millis(sync_ms));
        write_until(&mut cluster, &workers, Duration::from_secs(2), |_| false);
    }
    for index in 0..3 {
        let worker = cluster.start_worker();
        let has_joined = |cluster: &Cluster| cluster.get_lease(worker).is_some();
        assert!(write_until(&mut cluster, &workers, JOIN_TIMEOUT, has_joined), "worker {index}");

        let addresses = cluster.engine_options.memory_servers.clone();
        let read_status = async move |fabric: Rc<Fabric>| get_status(&fabric, &addresses).await;
        let (host, status) = cluster.network.spawn_task(read_status);
        let has_exited = |cluster: &Cluster| !cluster.network.is_host_running(host);
        assert!(write_until(&mut cluster, &workers, JOIN_TIMEOUT, has_exited), "status {index}");
        let members = status.take().unwrap().unwrap().memory_servers;
        let reachable = members.iter().filter(|it| it.state != MemberState::Unreachable);
        assert_eq!(reachable.count(), 4, "{members:?}");
    }
    cluster.network.set_sync_time(SLOW, DISK.sync_time);
    cluster.finish();
}

#[test]
fn a_process_joins_beside_a_member_whose_slow_syncs_the_workers_tolerate() {
    check_joins_beside_slow_syncs(None);
    let bug = Some(SeededBug("join-ignores-call-time"));
    assert!(catch_unwind(|| check_joins_beside_slow_syncs(bug)).is_err());
}

#[test]
fn an_evicted_server_that_answers_slowly_keeps_no_process_out() {
    check_joins_beside_evicted_server(None);
    let bug = Some(SeededBug("confirm-evicted-server"));
    assert!(catch_unwind(|| check_joins_beside_evicted_server(bug)).is_err());
}

fn check_joins_beside_evicted_server(seeded_bug: Option<SeededBug>) {
    for delay_ms in [400, 800, 1200] {
        let mut options = create_options(None, 16);
        (options.server_count, options.network.seeded_bug) = (4, seeded_bug);
        let mut cluster = Cluster::new(1, options);
        cluster.connect_workers(2);
        cluster.network.set_server_paused(SLOW, true);
        cluster.run_for(Duration::from_secs(3));
        let delay = Duration::from_millis(delay_ms);
        cluster.network.set_slowdown(SLOW, Slowdown { delay, ..Slowdown::default() });
        cluster.network.set_server_paused(SLOW, false);
        let addresses = [ServerId(0), SLOW].map(ServerId::get_address);
        let count_members = async move |fabric: Rc<Fabric>| {
            let lease = observe(&fabric, &addresses).await?;
            lease.release().await;
            Ok::<_, farleaf_membership::JoinError>(lease.configuration.members.len())
        };
        assert_eq!(cluster.network.run_task(count_members), Ok(3), "delay_ms {delay_ms}");
    }
}
