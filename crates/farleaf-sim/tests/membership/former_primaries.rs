//! The lock words on the former primary of a shard without a backup.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use farleaf_membership::{Configuration, Recovery, Survivors};
use farleaf_pool::layout::NodeId;
use farleaf_pool::table::get_entry_offset;
use farleaf_sim::{Crash, ServerId};

use crate::harness::{Pool, milliseconds};

const EVICTED: ServerId = ServerId(0);
const SPARE: ServerId = ServerId(4);

/// Returns a pool to which [`EVICTED`] has just returned, the configuration before its eviction, and one of
/// its primary shards that has no backup.
fn create_former_primary() -> (Pool, Rc<Configuration>, usize) {
    let mut pool = Pool::with_workers(1, 5, 1);
    pool.network.kill_server(SPARE);
    pool.wait_until_stable(4);
    let old = pool.workers[0].1.get_configuration().unwrap();
    let image = pool.network.stop_server(EVICTED);
    pool.network.run_for(milliseconds(3000));
    let new = pool.workers[0].1.get_configuration().unwrap();
    let is_suitable = |&index: &usize| {
        usize::from(old.shards[index].primary.member) == EVICTED.0
            && !new.shards[index].has_backup()
    };
    let shard = (0..old.shards.len()).find(is_suitable).unwrap();
    pool.network.resume_server(EVICTED, image.as_ref());
    (pool, old, shard)
}

#[test]
fn a_readmitted_primary_keeps_each_lock_until_its_node_is_copied() {
    let (mut pool, configuration, index) = create_former_primary();
    let (geometry, primary) = (configuration.geometry, configuration.shards[index].primary);
    let node = NodeId(geometry.get_first_node(index).0 + 1);
    let addresses = [
        geometry.locate_lock(primary.extent, node),
        geometry.locate_image(primary.extent, node).add_offset(64),
    ];
    addresses.iter().for_each(|&it| pool.get_word(&configuration, primary, it).store(7, Relaxed));
    let deadline = pool.network.get_time() + milliseconds(10_000);
    while pool.get_word(&configuration, primary, addresses[0]).load(Relaxed) != 0 {
        assert!(pool.network.step(deadline), "the group is not copied");
    }
    assert_eq!(pool.get_event_count("former_member_reset"), 0);
    assert_eq!(pool.get_word(&configuration, primary, addresses[1]).load(Relaxed), 0);
}

#[test]
fn a_recovery_erases_a_free_node_that_is_locked_on_the_former_primary() {
    let (mut pool, configuration, index) = create_former_primary();
    pool.network.kill_host(pool.workers[0].0, Crash::Immediate);
    let (geometry, shard) = (configuration.geometry, configuration.shards[index]);
    let (table, extent) = (geometry.get_first_node(index), shard.primary.extent);
    let store_word =
        |address| pool.get_word(&configuration, shard.primary, address).store(7, Relaxed);
    let [locked, unlocked] = [100, 101].map(|offset| NodeId(table.0 + offset));
    for node in [locked, unlocked] {
        store_word(geometry.locate_image(extent, table).add_offset(get_entry_offset(node) as u64));
        store_word(geometry.locate_image(extent, node));
    }
    store_word(geometry.locate_lock(extent, locked));
    pool.network.restart_server(ServerId(shard.backup.member.into()));
    pool.network.restart_server(SPARE);
    let addresses = pool.get_addresses();
    let words = pool.network.run_task(async move |fabric| {
        let recovery = Recovery::new(&fabric, &addresses, false, false);
        recovery.acquire_pool().await?;
        let read_words = async |survivors: &Survivors| {
            let read_word =
                async |node| survivors.read_nodes(node, 1).await.unwrap().unwrap().get_word(0);
            Ok([read_word(locked).await, read_word(unlocked).await])
        };
        recovery.run_exclusively(read_words).await
    });
    assert_eq!(words, Ok([0, 7]));
}
