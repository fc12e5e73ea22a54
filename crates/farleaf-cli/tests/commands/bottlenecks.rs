//! What `status` shows of a slow pool.

use std::time::Duration;

use farleaf_launcher::MemorySettings;

use crate::support::{
    CommandAssertions, Pool, create_launcher, run_with_load, start_memory_servers, wait_until,
};

#[test]
fn status_names_the_slowest_memory_server() {
    let mut pool = Pool { nodes: start_memory_servers(3, &[]) };
    let settings =
        MemorySettings { latency: Duration::from_millis(30), ..MemorySettings::new(64 << 20) };
    pool.nodes.extend(create_launcher().start_memory_servers(1, &settings, None).unwrap());
    pool.run(&["init"]);
    let expected = format!("slowest      {} takes ", pool.nodes[3].get_address());
    wait_until("status names the server", || pool.run(&["status"]).contains(&expected));
    let status = pool.create_command(&["status"]).expect_json();
    let mut members = status["memory_servers"].as_array().unwrap().iter();
    let member = members.find(|member| member["address"] == *pool.nodes[3].get_address()).unwrap();
    for field in ["read_latency_us", "write_latency_us"] {
        assert!(member[field].as_u64() >= Some(30_000), "{member}");
    }
}

#[test]
fn status_names_the_holder_of_a_contended_leaf() {
    let pool = Pool::start(3);
    let clients = [(); 3].map(|()| pool.connect_client());
    let increment_counter = |index: usize| drop(clients[index].increment("counter", 1));
    let expected = format!(" pid {} commits ", std::process::id());
    run_with_load(clients.len(), increment_counter, || {
        wait_until("status names the holder", || pool.run(&["status"]).contains(&expected));
    });
}
