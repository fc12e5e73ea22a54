//! The loss of several memory servers.

use std::fs;
use std::net::TcpStream;
use std::ops::Range;

use farleaf::Error;
use redis::Commands;
use serde_json::Value;

use crate::support::*;

const KEY_COUNT: usize = 20_000;

fn create_entry(index: usize) -> (String, String) {
    (format!("key:{index:06}"), format!("{index:0100}"))
}

fn start_loaded_pool(server_count: usize) -> Pool {
    let pool = Pool::start(server_count);
    let client = pool.connect_client();
    client.put_many((0..KEY_COUNT).map(create_entry)).unwrap();
    client.close();
    pool
}

/// Returns the exit code and the report of a command with `--json`.
fn run_with_json(pool: &Pool, arguments: &[&str]) -> (i32, Value) {
    let directory = tempfile::tempdir().unwrap();
    let output =
        pool.create_command(arguments).arg("--json").current_dir(&directory).output().unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

fn kill_servers(pool: &mut Pool, indexes: Range<usize>) {
    pool.nodes[indexes].iter_mut().for_each(|node| node.kill());
}

fn restart_servers(pool: &mut Pool, indexes: Range<usize>) {
    pool.nodes[indexes].iter_mut().for_each(|node| node.restart().unwrap());
}

/// The survivor cannot tell this from a forced recovery that has given it up, so it waits for the operator.
#[test]
fn two_successive_losses_of_three_servers_lose_nothing_and_need_no_force() {
    let mut pool = start_loaded_pool(3);
    let _servers = pool.start_resp_servers(1);
    kill_servers(&mut pool, 2..3);
    wait_until("two members hold all shards", || {
        let (_, status) = run_with_json(&pool, &["status"]);
        status["degraded_shards"] == 0 && status["evicted_servers"][0].is_string()
    });
    kill_servers(&mut pool, 1..2);
    let (code, status) = run_with_json(&pool, &["status"]);
    assert!(code == 1 && status["is_stopped"] == true && status["lost_shards"] == 0, "{status}");
    restart_servers(&mut pool, 1..3);
    let (code, status) = run_with_json(&pool, &["status"]);
    assert!(code == 1 && status["is_stopped"] == true && status["lost_shards"] == 0, "{status}");
    let (code, report) = run_with_json(&pool, &["recover"]);
    assert!(code == 0 && report["lost_ranges"] == serde_json::json!([]), "{report}");
    pool.wait_for_redundancy();
    assert_eq!(pool.run(&["scan", "--count", "--timeout=2min"]).trim(), KEY_COUNT.to_string());
}

#[test]
fn recover_returns_every_key_with_a_copy_and_lists_the_others() {
    let mut pool = start_loaded_pool(4);
    let client = pool.connect_client();
    // A client stores consecutive leaves in one shard, and large values anywhere.
    client.put_many((0..400).map(|index| (format!("large:{index}"), [7; 20_000]))).unwrap();
    kill_servers(&mut pool, 0..2);
    let (code, status) = run_with_json(&pool, &["status"]);
    assert!(code == 1 && status["lost_shards"] != 0, "{status}");
    let (code, report) = run_with_json(&pool, &["recover"]);
    assert!(code == 1 && report["refusal"].is_string(), "{report}");
    assert_eq!(run_with_json(&pool, &["status"]).1["epoch"], status["epoch"]);

    restart_servers(&mut pool, 0..2);
    let (code, report) = run_with_json(&pool, &["recover"]);
    assert!(code == 1 && report["refusal"].is_null(), "{report}");
    assert_eq!(report["lost_shards"], status["lost_shards"]);
    let ranges = report["lost_ranges"].as_array().unwrap();
    let (code, status) = run_with_json(&pool, &["status"]);
    assert!(code == 1 && status["lost_ranges"] == ranges.len() && !ranges.is_empty(), "{status}");
    let is_lost = |key: &str| {
        ranges.iter().any(|range| {
            range["from"].as_str().is_none_or(|from| from <= key)
                && range["before"].as_str().is_none_or(|before| key < before)
        })
    };
    for (key, value) in (0..KEY_COUNT).step_by(10).map(create_entry) {
        let expected =
            if is_lost(&key) { Err(Error::DataLost) } else { Ok(Some(value.as_bytes().into())) };
        assert_eq!(client.get(&key), expected, "{key}");
    }
    pool.create_command(&["scan", "--count"]).expect_failure(1, "the key range is lost");

    assert!(pool.run(&["recover", "--accept-loss"]).ends_with("ok: the pool serves every key\n"));
    assert_eq!(pool.run(&["scan", "--count"]).trim(), report["entries"].to_string());
    client.put_many((0..KEY_COUNT).map(create_entry)).unwrap();
    client.close();
    assert_eq!(run_with_json(&pool, &["status"]).0, 0);
    let (code, check) = run_with_json(&pool, &["check"]);
    assert!(code == 0 && check["leaked_nodes"] == 0, "{check}");
}

#[test]
fn metrics_report_lost_shards_and_then_lost_ranges() {
    let (mut pool, port) = (start_loaded_pool(4), find_free_ports(1));
    let entries = (0..400).map(|index| (format!("large:{index}"), [7; 20_000]));
    pool.connect_client().put_many(entries).unwrap();
    let command = pool.create_command(&["serve", &format!("--metrics=127.0.0.1:{port}")]);
    let _server = start_server(command, &tempfile::tempfile().unwrap());
    let wait_for_metrics = |pool: &Pool, field: &str, is_stopped: bool| {
        let count = run_with_json(pool, &["status"]).1[field].as_u64().unwrap();
        assert!(count > 0, "{field} is 0");
        let lines = [format!("{field} {count}"), format!("stopped {}", u8::from(is_stopped))];
        wait_until("the metrics agree with status", || {
            let page = fetch_page(port, "/metrics");
            lines.iter().all(|line| page.contains(&format!("\nfarleaf_pool_{line}\n")))
        });
    };
    wait_until("serve is ready", || {
        TcpStream::connect(("127.0.0.1", port)).is_ok()
            && fetch_page(port, "/ready").contains(" 200 OK")
    });
    kill_servers(&mut pool, 0..2);
    wait_for_metrics(&pool, "lost_shards", true);
    restart_servers(&mut pool, 0..2);
    run_with_json(&pool, &["recover"]);
    wait_for_metrics(&pool, "lost_ranges", false);
}

#[test]
fn addresses_of_two_pools_are_refused() {
    let pools = [Pool::start(3), Pool::start(3)];
    let addresses = pools.each_ref().map(|pool| pool.nodes[0].get_address());
    let message = create_command(&["scan", "--count", "--memory", &addresses.join(",")])
        .expect_failure(1, "belong to different pools");
    assert!(addresses.iter().all(|address| message.contains(address)), "{message}");
}

#[test]
fn clients_of_a_pool_that_was_formatted_again_fail_and_serve_exits() {
    let mut pool = Pool::start(3);
    let (client, log) = (pool.connect_client(), tempfile::NamedTempFile::new().unwrap());
    let (mut server, address) = start_server(pool.create_command(&["serve"]), log.as_file());
    let mut resp_client = redis::Client::open(format!("redis://{address}")).unwrap();
    wait_until("serve has joined", || resp_client.set("key", "value") == Ok(()));
    kill_servers(&mut pool, 0..3);
    restart_servers(&mut pool, 0..3);
    pool.run(&["init"]);
    assert_eq!(client.get("key"), Err(Error::PoolLost));
    assert_eq!(client.put("key", "value"), Err(Error::PoolLost));
    wait_until("serve exits", || server.get_exit_status().is_some());
    assert_eq!(server.get_exit_status().unwrap().code(), Some(1));
    let output = fs::read_to_string(log.path()).unwrap();
    assert!(output.contains("error: the pool no longer exists"), "{output}");
}
