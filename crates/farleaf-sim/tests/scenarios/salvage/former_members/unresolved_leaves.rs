//! The leaves whose commit was in flight at an eviction, while their shard has no backup.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::observe;
use farleaf_pool::layout::NodeId;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, Cut, Direction, HostId, Image, RequiredEvent, ServerId};
use farleaf_tree::{Entries, MAX_BATCH_OPERATIONS, Request, Response, WriteBatch};

use super::{
    ENTRY_COUNT, EVICTED, SPARE, assert_unchanged_values, create_four_members, read_all_values,
    read_resolved_values,
};
use crate::support::*;

/// The puts go to one key in this many, which is more than a leaf has.
const PUT_INTERVAL: u64 = 20;
const MAX_NODE_ENTRIES: u64 = 8;

/// Stops a member while it has lost the frames in `direction`. Returns a running worker and the image.
fn interrupt_puts(
    seed: u64,
    direction: Direction,
    is_killed: bool,
) -> (Cluster, HostId, Option<Image>) {
    let (mut cluster, mut worker) = create_four_members(seed, false, None);
    read_all_values(&mut cluster, worker);
    for index in (0..ENTRY_COUNT).step_by(PUT_INTERVAL as usize) {
        cluster.submit(worker, create_put(&create_key(index), b"new"));
    }
    cluster.run_verbs(worker, 450);
    let cut = Cut { host: None, server: Some(EVICTED), direction: Some(direction) };
    cluster.network.add_cut(cut);
    cluster.run_for(Duration::from_millis(5));
    let image = cluster.network.stop_server(EVICTED);
    cluster.network.heal_cut(cut);
    if is_killed {
        cluster.kill_host(worker, Crash::Immediate);
        worker = cluster.connect_worker();
    }
    cluster.run_for(Duration::from_secs(5));
    cluster.wait_until(|cluster| cluster.get_pending_count(None) == 0);
    (cluster, worker, image)
}

fn list_unreadable_indexes(values: &[Option<Vec<u8>>]) -> Vec<u64> {
    (0..ENTRY_COUNT).filter(|&index| values[index as usize].is_none()).collect()
}

#[test]
fn only_the_leaves_of_interrupted_commits_are_unreadable_and_only_until_a_server_returns() {
    let mut event = RequiredEvent::new("unresolved_node_found");
    for seed in 0..8 {
        let direction = [Direction::Requests, Direction::Replies][seed as usize % 2];
        let (mut cluster, worker, image) = interrupt_puts(seed, direction, seed % 4 < 2);
        let values = read_resolved_values(&mut cluster, worker);
        let is_near_put =
            |index: &u64| (index + MAX_NODE_ENTRIES - 1) % PUT_INTERVAL < 2 * MAX_NODE_ENTRIES - 1;
        assert!(list_unreadable_indexes(&values).iter().all(is_near_put), "seed {seed}");
        assert_eq!(cluster.list_lock_holders(), []);
        cluster.network.resume_server(EVICTED, image.as_ref().filter(|_| seed < 4));
        let lease = cluster.get_lease(worker);
        cluster.wait_until(|cluster| cluster.get_lease(worker) != lease);
        let later_values = read_all_values(&mut cluster, worker);
        assert!(!later_values.contains(&None));
        assert_unchanged_values(&later_values, &values);
        cluster.network.restart_server(SPARE);
        assert_eq!(cluster.finish().entries, ENTRY_COUNT);
        event.observe_network(&cluster.network);
    }
}

/// journal/unresolved-commits.md
#[test]
#[should_panic(expected = "known issue: unresolved leaves are unreadable without a backup")]
fn every_key_is_readable_while_shards_have_no_backup() {
    let (mut cluster, worker, _) = interrupt_puts(1, Direction::Requests, true);
    let indexes = list_unreadable_indexes(&read_resolved_values(&mut cluster, worker));
    assert!(indexes.is_empty(), "known issue: unresolved leaves are unreadable without a backup");
}

#[test]
fn requests_for_unresolved_leaves_fail_and_leave_no_work_behind() {
    let (mut cluster, worker, _) = interrupt_puts(1, Direction::Requests, true);
    let values = read_resolved_values(&mut cluster, worker);
    let indexes = list_unreadable_indexes(&values);
    assert!(!indexes.is_empty());
    let mut tags = Vec::new();
    for &index in &indexes {
        let (key, mut entries) = (create_key(index), Entries::default());
        entries.push(&key, b"loaded");
        let range = create_range(index..index + 1);
        let scans =
            [false, true].map(|reverse| Request::Scan { range: range.clone(), reverse, limit: 10 });
        let others = [
            create_get(&key),
            create_put(&key, b""),
            Request::Load(entries),
            Request::DeleteRange(range),
        ];
        tags.extend(scans.into_iter().chain(others).map(|it| cluster.submit(worker, it)));
    }
    assert_eq!(read_resolved_values(&mut cluster, worker), values);
    for tag in tags {
        assert!(!cluster.wait_for_completion(tag).result.unwrap_err().may_have_applied());
    }
    cluster.run_for(Duration::from_secs(5));
    let verb_count = cluster.network.get_executed_verb_count(worker);
    cluster.run_for(Duration::from_secs(10));
    let idle_count = cluster.network.get_executed_verb_count(worker) - verb_count;
    assert!(idle_count < 5000, "the idle worker has executed {idle_count} verbs");
    cluster.close_worker(worker);
    cluster.wait_for_exit(&[worker]);
    cluster.check_history();
}

#[test]
fn a_snapshot_shows_no_unresolved_leaf() {
    for bug in [None, Some(SeededBug("snapshot-of-marked-node"))] {
        let (mut cluster, worker, _) = interrupt_puts(1, Direction::Requests, true);
        bug.inspect(|&bug| cluster.network.get_fabric(worker).enable_bug(bug));
        let (values, snapshot) =
            (read_resolved_values(&mut cluster, worker), cluster.create_snapshot(worker));
        let read_value = |index| {
            let lookup = Box::new(create_get(&create_key(index)));
            match cluster.execute(worker, Request::AtSnapshot(snapshot.clone(), lookup)) {
                Ok(Response::Value(value)) => value.map(|value| value.to_vec()),
                _ => None,
            }
        };
        assert_eq!(Vec::from_iter((0..ENTRY_COUNT).map(read_value)) == values, bug.is_none());
    }
}

/// As for a worker that was killed before it could remove its marks.
#[test]
fn a_mark_on_an_inner_node_a_table_or_a_large_value_blocks_no_read() {
    let (mut cluster, worker) = create_four_members(1, false, None);
    execute_all(
        &mut cluster,
        worker,
        (0..ENTRY_COUNT).step_by(10).map(|it| create_put(&create_key(it), &[0; 2000])),
    );
    cluster.network.kill_server(EVICTED);
    cluster.run_for(Duration::from_secs(5));
    cluster.kill_host(worker, Crash::Immediate);
    let addresses = cluster.engine_options.memory_servers.clone();
    let configuration = cluster.run_task(async move |fabric| {
        observe(&fabric, &addresses).await.unwrap().configuration.clone()
    });
    let (geometry, mut marked_count) = (configuration.geometry, 0);
    for (index, shard) in configuration.shards.iter().enumerate().filter(|it| !it.1.has_backup()) {
        let address = &configuration.members[usize::from(shard.primary.member)].address;
        let memory = cluster.network.get_memory(ServerId::from_address(address).unwrap()).unwrap();
        for node in
            (geometry.get_first_node(index).0..geometry.get_first_node(index + 1).0).map(NodeId)
        {
            let image =
                memory.get_words(geometry.locate_image(shard.primary.extent, node), 24).unwrap();
            // An overflow node has a key length of 18 after its checksum, and a tree node its level in byte 16.
            if node == node.get_table()
                || image[1].load(Relaxed) as u32 == 2000 << 16 | 18
                || image[2].load(Relaxed) as u8 > 0
            {
                memory.get_words(geometry.locate_lock(shard.primary.extent, node), 8).unwrap()[0]
                    .store(u64::MAX, Relaxed);
                marked_count += usize::from(node != node.get_table());
            }
        }
    }
    assert!(marked_count > 0);
    let reader = cluster.connect_worker();
    assert!(!read_all_values(&mut cluster, reader).contains(&None));
}

#[test]
fn a_batch_on_an_unreadable_leaf_does_not_keep_later_batches_from_running() {
    let (mut cluster, worker, image) = interrupt_puts(0, Direction::Requests, true);
    let unreadable = list_unreadable_indexes(&read_resolved_values(&mut cluster, worker));
    // This batch takes all permits of its worker.
    let (anchor, mut batch) = (create_key(unreadable[0]), WriteBatch::new());
    batch.put(anchor, "new");
    (1..MAX_BATCH_OPERATIONS).for_each(|index| _ = batch.put(format!("key {index}"), "new"));
    assert!(cluster.execute(worker, Request::Batch(batch)).is_err());
    let create_read = |index| Request::Batch(WriteBatch::new().get(create_key(index)).clone());
    let indexes = (0..ENTRY_COUNT).step_by(ENTRY_COUNT as usize / 20);
    let tags = Vec::from_iter(indexes.map(|index| cluster.submit(worker, create_read(index))));
    assert!(tags.into_iter().any(|tag| cluster.wait_for_completion(tag).result.is_ok()));
    cluster.network.resume_server(EVICTED, image.as_ref());
    cluster.network.restart_server(SPARE);
    cluster.finish();
}
