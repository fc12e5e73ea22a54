//! Reads and lock attempts that find the mark of a commit on a promoted backup.

use std::rc::Rc;
use std::time::Duration;

use farleaf_membership::observe;
use farleaf_pool::layout::NodeId;
use farleaf_pool::{Session, wait_for_reply};
use farleaf_sim::Crash;
use futures::FutureExt;

use super::{EVICTED, create_pool};
use crate::raw_peer::RawPeer;

/// Runs `program` in the first session after an eviction. It gets a marked node, and a node of each other promoted shard.
fn run_with_marked_node(program: impl AsyncFnOnce(&Rc<Session>, NodeId, Vec<NodeId>) + 'static) {
    let (mut cluster, worker) = create_pool(1, 4, None);
    cluster.kill_host(worker, Crash::Immediate);
    let addresses = cluster.engine_options.memory_servers.clone();
    let configuration = cluster.run_task(async move |fabric| {
        observe(&fabric, &addresses).await.unwrap().configuration.clone()
    });
    let shards = configuration.shards.iter().enumerate();
    let mut nodes: Vec<_> = (shards
        .filter(|(_, shard)| usize::from(shard.primary.member) == EVICTED.0))
    .map(|(index, _)| NodeId(configuration.geometry.get_first_node(index + 1).0 - 1))
    .collect();
    let marked_node = nodes.pop().unwrap();
    cluster.network.kill_server(EVICTED);
    cluster.network.options.round_trip = Duration::from_millis(2);
    let mark_and_run = async move |RawPeer { session, .. }: &RawPeer| {
        let geometry = configuration.geometry;
        let backup = configuration.shards[geometry.get_shard(marked_node)].backup;
        let [_, link] = session.get_replica_links(marked_node);
        wait_for_reply(link.write_word(geometry.locate_lock(backup.extent, marked_node), u64::MAX))
            .await;
        assert!(!session.is_writable(marked_node));
        program(session, marked_node, nodes).await;
        assert!(session.is_writable(marked_node), "the group of the marked node is not copied");
    };
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster
        .run_task(async move |fabric| RawPeer::run_program(fabric, addresses, mark_and_run).await);
}

#[test]
fn a_lock_attempt_that_finds_a_mark_waits_for_the_copy_of_its_group() {
    run_with_marked_node(async |session, marked_node, _| {
        assert!(session.try_lock(marked_node, 0).await.lock.is_ok());
    });
}

#[test]
fn a_read_that_finds_a_mark_does_not_wait_for_the_groups_of_earlier_writes() {
    run_with_marked_node(async |session, marked_node, nodes| {
        nodes.iter().for_each(|&node| _ = session.wait_until_writable(node).now_or_never());
        session.read(marked_node, 0, 8).wait().await;
        let copied_count = nodes.iter().filter(|&&node| session.is_writable(node)).count();
        assert!(copied_count < nodes.len() / 2, "{copied_count} of {} groups", nodes.len());
    });
}
