//! Pools whose memory servers have zones.

use farleaf_launcher::{MemorySettings, Node};
use serde_json::json;

use crate::support::*;

fn start_zoned_servers(server_count: usize, zone_count: usize) -> Vec<Node> {
    let settings = MemorySettings { zone_count, ..MemorySettings::new(32 << 20) };
    create_launcher().start_memory_servers(server_count, &settings, None).unwrap()
}

#[test]
fn a_pool_keeps_its_entries_through_the_loss_and_the_return_of_a_zone() {
    let mut pool = Pool { nodes: start_zoned_servers(6, 3) };
    assert!(pool.run(&["init"]).contains("6 memory servers in 3 zones"));
    assert!(pool.run(&["status"]).contains("survives     the loss of any one zone\n"));
    let client = pool.connect_client();
    (0..2000).for_each(|index| client.put(format!("{index:04}"), [7; 900]).unwrap());

    pool.nodes.iter_mut().step_by(3).for_each(|node| node.kill());
    assert_eq!(pool.run(&["scan", "--count", "--timeout=2min"]), "2000\n");
    let mut zone = pool.create_command(&["status"]).expect_json()["zones"][0].take();
    assert_eq!(zone["evicted_servers"].take().as_array().map(Vec::len), Some(2));
    assert_eq!((&zone["name"], &zone["memory_servers"]), (&json!("zone-1"), &json!(0)));
    assert!(pool.run(&["status"]).contains("  zone-1  evicted"));

    pool.nodes.iter_mut().step_by(3).for_each(|node| node.restart().unwrap());
    pool.wait_for_redundancy();
    assert_eq!(pool.create_command(&["check"]).expect_json()["entries"], 2000);
}

#[test]
fn zones_that_cannot_work_are_refused() {
    let mut pool = Pool { nodes: start_zoned_servers(4, 3) };
    pool.create_command(&["init"])
        .expect_failure(1, "zone zone-1 would have 2 of the 4 memory servers");
    pool.nodes[3] = start_memory_servers(1, &[]).remove(0);
    pool.create_command(&["init"]).expect_failure(1, "has no zone, and others have one");
    create_command(&["memory", "--listen=127.0.0.1:0", "--zone=rack 1"])
        .expect_failure(2, "a zone name has");
    for command in ["up", "chaos"] {
        create_command(&[command, "--zones=3", "--memory-servers=4"])
            .expect_failure(2, "cannot form 3 zones");
    }
}

#[test]
fn apply_zones_records_the_zones_of_the_servers_that_have_replaced_the_members() {
    let mut pool = Pool::start(3);
    pool.run(&["put", "key", "value"]);
    for index in 0..3 {
        let node = start_memory_servers(1, &[&format!("--zone= Rack-{index}")]).remove(0);
        pool.run(&["add", node.get_address(), "--replace", pool.nodes[index].get_address()]);
        pool.nodes[index] = node;
    }
    assert!(
        pool.run(&["status"]).contains("runs with --zone rack-0, which the pool has not recorded")
    );
    assert!(pool.run(&["apply-zones"]).starts_with("the pool has 3 zones"));
    let status = pool.create_command(&["status"]).expect_json();
    assert_eq!(
        (&status["zones"][2]["name"], &status["zones"][2]["if_lost"]),
        (&json!("rack-2"), &json!("tolerated"))
    );
    assert_eq!(pool.run(&["get", "key"]), "value\n");
}
