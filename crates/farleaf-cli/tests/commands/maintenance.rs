//! Restarting, adding and draining servers under load.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use farleaf_launcher::{Node, list_addresses};

use crate::support::*;

const PIPELINE_LENGTH: u64 = 16;

/// Inserts ascending keys through RESP servers, and remembers which ones were acknowledged.
struct Writers {
    /// The connection to each server, while it works.
    connections: Vec<(redis::Client, Mutex<Option<redis::Connection>>)>,
    next_number: AtomicU64,
    acknowledged: Vec<Mutex<Vec<u64>>>,
}

impl Writers {
    fn new(servers: &[Node]) -> Self {
        let open_client = |address| redis::Client::open(format!("redis://{address}")).unwrap();
        let clients = list_addresses(servers).into_iter().map(open_client);
        Self {
            connections: clients.map(|client| (client, Mutex::default())).collect(),
            next_number: AtomicU64::new(0),
            acknowledged: servers.iter().map(|_| Mutex::default()).collect(),
        }
    }

    /// Runs `action` while every server receives writes.
    fn run_during(&self, action: impl FnOnce()) {
        run_with_load(
            self.connections.len(),
            |index| self.write_pipeline(index),
            || {
                self.wait_for_progress();
                action();
            },
        );
    }

    fn write_pipeline(&self, index: usize) {
        let first = self.next_number.fetch_add(PIPELINE_LENGTH, Ordering::Relaxed);
        let mut pipeline = redis::pipe();
        for number in first..first + PIPELINE_LENGTH {
            pipeline.set(format!("{number:012}"), number);
        }
        let (client, connection) = &self.connections[index];
        let mut connection = connection.lock().unwrap();
        *connection = connection.take().or_else(|| client.get_connection().ok());
        match connection.as_mut().map(|connection| pipeline.exec(connection)) {
            Some(Ok(())) => {
                self.acknowledged[index].lock().unwrap().extend(first..first + PIPELINE_LENGTH)
            }
            _ => *connection = None,
        }
        thread::sleep(Duration::from_millis(2));
    }

    fn wait_for_progress(&self) {
        for numbers in &self.acknowledged {
            let expected_count = numbers.lock().unwrap().len() + 200;
            wait_until("more writes are acknowledged", || {
                numbers.lock().unwrap().len() >= expected_count
            });
        }
    }

    fn assert_nothing_is_lost(&self, pool: &Pool) {
        let listing = pool.run(&["scan", "--timeout=2min"]);
        let stored: BTreeSet<&str> = listing.lines().collect();
        for numbers in &self.acknowledged {
            for number in numbers.lock().unwrap().iter() {
                assert!(stored.contains(&*format!("{number:012}\t{number}")), "{number} is lost");
            }
        }
    }
}

fn stop_gracefully(node: &mut Node) {
    node.terminate();
    assert!(node.wait_for_exit().unwrap().success());
}

#[test]
fn a_rolling_restart_of_every_process_loses_nothing() {
    let mut pool = Pool::start(4);
    let mut servers = pool.start_resp_servers(2);
    let writers = Writers::new(&servers);
    writers.run_during(|| {
        for server in &mut servers {
            stop_gracefully(server);
            server.restart().unwrap();
            writers.wait_for_progress();
        }
        for index in 0..pool.nodes.len() {
            stop_gracefully(&mut pool.nodes[index]);
            pool.nodes[index].restart().unwrap();
            pool.wait_for_redundancy();
            writers.wait_for_progress();
        }
    });
    writers.assert_nothing_is_lost(&pool);
    servers.iter_mut().for_each(stop_gracefully);
    assert_eq!(pool.create_command(&["check"]).expect_json()["replica_mismatches"], 0);
}

#[test]
fn sigterm_under_load_leaves_no_lock_and_no_lease() {
    let pool = Pool::start(3);
    let mut servers = pool.start_resp_servers(3);
    let writers = Writers::new(&servers);
    writers.run_during(|| {
        servers.iter_mut().for_each(|server| server.terminate());
        servers.iter_mut().for_each(stop_gracefully);
    });
    // No compute server is left that could recover a lease, and both commands only read.
    let report = pool.create_command(&["check"]).expect_json();
    assert!(report["locked_nodes"] == 0 && report["leaked_nodes"] == 0, "{report}");
    assert_eq!(pool.create_command(&["status"]).expect_json()["live_leases"], 0);
    writers.assert_nothing_is_lost(&pool);
}

#[test]
fn add_replace_and_drain_work_under_load() {
    let mut pool = Pool::start(4);
    let servers = pool.start_resp_servers(2);
    let writers = Writers::new(&servers);
    let mut spare_nodes = start_memory_servers(2, &[]);
    writers.run_during(|| {
        pool.run(&["add", spare_nodes[0].get_address()]);
        pool.nodes.push(spare_nodes.remove(0));
        let status = pool.create_command(&["status"]).expect_json();
        let members = status["memory_servers"].as_array().unwrap();
        assert!(members.len() == 5 && members.iter().all(|m| m["primary_shards"] != 0), "{status}");
        writers.wait_for_progress();

        let (new_address, old_address) =
            (spare_nodes[0].get_address(), pool.nodes[0].get_address());
        pool.run(&["add", new_address, "--replace", old_address]);
        pool.run(&["add", new_address, "--replace", old_address]);
        let member_alias = pool.nodes[1].get_address().replace("127.0.0.1", "localhost");
        pool.create_command(&["add", new_address, "--replace", &member_alias])
            .expect_failure(1, "not the address");
        pool.nodes[0] = spare_nodes.remove(0);
        writers.wait_for_progress();

        pool.run(&["drain", pool.nodes[1].get_address()]);
        let drained = pool.nodes.remove(1);
        assert_eq!(pool.create_command(&["status"]).expect_json()["degraded_shards"], 0);
        pool.create_command(&["drain", drained.get_address()]).expect_failure(1, "not the address");
        drop(drained);
        pool.wait_for_redundancy();
        writers.wait_for_progress();
    });
    writers.assert_nothing_is_lost(&pool);
}
