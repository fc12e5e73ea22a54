//! Drains and crashes in a pool whose shards have no room for all backups.

use std::fs;

use redis::Commands;
use serde_json::Value;

use super::{KEY_COUNT, SavingPool};
use crate::support::*;

const LARGE_VALUE_COUNT: usize = 900;

fn get_status(pool: &SavingPool) -> Value {
    let output = pool.pool.create_command(&["status", "--json"]).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

#[test]
fn recover_readmits_the_evicted_servers_so_that_the_next_lost_disk_loses_no_key() {
    let mut pool = SavingPool::start_with_capacity(5, 16 << 20);
    let client = pool.pool.connect_client();
    // These values leave no shard empty.
    let entries = (0..LARGE_VALUE_COUNT).map(|index| (format!("large:{index}"), [7; 20_000]));
    client.put_many(entries).unwrap();
    for index in [0, 1] {
        pool.stop_servers(&[index]);
        wait_until("every backup that has room is complete", || {
            let status = get_status(&pool);
            status["evicted_servers"][index].is_string()
                && status["degraded_shards"] == status["shards_without_backup"]
        });
    }
    assert_ne!(get_status(&pool)["shards_without_backup"], 0);
    client.close();
    pool.start_servers(&[0, 1]);
    for lost_index in [2, 3] {
        pool.pool.nodes[lost_index].kill();
        fs::remove_dir_all(pool.locate_image(lost_index).parent().unwrap()).unwrap();
        pool.start_servers(&[lost_index]);
        pool.pool.run(&["recover"]);
    }
    pool.assert_entries("first");
    let count = pool.pool.run(&["scan", "--prefix=large:", "--count"]);
    assert_eq!(count.trim(), LARGE_VALUE_COUNT.to_string());
}

#[test]
fn a_drain_without_a_reserve_needs_force_and_a_crash_then_fails_status_and_writes() {
    let mut pool = SavingPool::start_with_capacity(4, 16 << 20);
    let client = pool.pool.connect_client();
    let entries = (0..LARGE_VALUE_COUNT).map(|index| (format!("large:{index}"), [7; 16_000]));
    client.put_many(entries).unwrap();
    client.close();
    let address = pool.pool.nodes[0].get_address();
    pool.pool.create_command(&["drain", address]).expect_failure(1, "drain --force");
    pool.pool.run(&["drain", "--force", address]);
    assert!(pool.pool.run(&["status"]).contains("no room to re-replicate"));

    pool.pool.nodes[1].kill();
    let servers = pool.pool.start_resp_servers(1);
    wait_until("the server is evicted", || get_status(&pool)["shards_without_backup"] != 0);
    let output = run_to_exit(&mut pool.pool.create_command(&["status"]), 1);
    assert!(String::from_utf8_lossy(&output.stdout).contains("BLOCKED"), "{output:?}");
    let mut client = redis::Client::open(format!("redis://{}", servers[0].get_address())).unwrap();
    let mut keys = (0..KEY_COUNT).step_by(10).map(|index| format!("key:{index:06}"));
    let error = keys.find_map(|key| client.set::<_, _, ()>(key, "value").err()).unwrap();
    assert!(error.to_string().contains("no backup"), "{error}");
}
