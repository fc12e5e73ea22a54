//! A server in a later epoch than a pool whose members have resumed from old images.

use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, Image, ServerId};

use super::{KEY, SETTLE_TIME, create_pool, write_value};
use crate::salvage::accept_any_loss;
use crate::support::*;

const NEWER: ServerId = ServerId(3);

/// Restores the other servers to a time at which [`NEWER`] was evicted. It has been a member for many epochs
/// since. Returns a worker that has then written `restored`, and the image of that server, which is stopped.
fn restore_earlier_epoch() -> (Cluster, HostId, Option<Image>) {
    let (mut cluster, others) = (create_pool(4), [0, 1, 2].map(ServerId));
    cluster.network.kill_server(NEWER);
    write_value(&mut cluster, b"old");
    let images = others.map(|server| cluster.network.stop_server(server));
    let resume_others = |cluster: &mut Cluster| {
        others.into_iter().for_each(|it| cluster.network.resume_server(it, images[it.0].as_ref()));
    };
    resume_others(&mut cluster);
    let worker = cluster.connect_worker();
    for _ in 0..3 {
        cluster.network.restart_server(NEWER);
        cluster.wait_for_recovery();
    }
    cluster.kill_host(worker, Crash::Process);
    let image = cluster.network.stop_server(NEWER);
    resume_others(&mut cluster);
    let worker = cluster.connect_worker();
    cluster.execute(worker, create_put(KEY, b"restored")).unwrap();
    (cluster, worker, image)
}

#[test]
fn a_process_that_finds_the_later_epoch_leaves_the_members_unchanged() {
    let (mut cluster, worker, image) = restore_earlier_epoch();
    cluster.kill_host(worker, Crash::Process);
    let get_epoch =
        |cluster: &Cluster| cluster.network.get_memory(ServerId(0)).unwrap().get_info().epoch;
    let epoch = get_epoch(&cluster);
    cluster.network.resume_server(NEWER, image.as_ref());
    let worker = cluster.start_worker();
    assert!(cluster.execute(worker, create_get(KEY)).is_err());
    cluster.network.kill_server(NEWER);
    cluster.run_for(SETTLE_TIME);
    assert_eq!(get_epoch(&cluster), epoch);
    let worker = cluster.connect_worker();
    assert_eq!(get_value(&mut cluster, worker, KEY).as_deref(), Some(&b"restored"[..]));
    assert!(cluster.check_pool().ok);
}

#[test]
fn a_server_in_a_later_epoch_is_reset_after_an_accepted_loss() {
    let (mut cluster, worker, image) = restore_earlier_epoch();
    cluster.network.resume_server(NEWER, image.as_ref());
    cluster.run_for(SETTLE_TIME);
    assert_eq!(cluster.network.get_event_count("stop_chosen"), 1);
    cluster.engine_options.memory_servers.truncate(NEWER.0);
    accept_any_loss(&mut cluster);
    assert_eq!(cluster.wait_for_recovery().memory_servers.len(), 4);
    assert_eq!(get_value(&mut cluster, worker, KEY).as_deref(), Some(&b"restored"[..]));
    assert!(cluster.check_pool().ok);
}
