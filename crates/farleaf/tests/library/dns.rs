//! Pools whose members have host names, while DNS fails or is slow.

use std::net::{SocketAddr, TcpListener};
use std::time::Duration;
use std::{io, thread};

use farleaf::testing::{TestCluster, override_lookup};
use farleaf::{Options, admin};

use crate::connect_client;

/// Formats three servers under the names `PREFIX-INDEX.invalid`. Returns the cluster, the names and
/// their addresses.
pub fn start_named_cluster(prefix: &str) -> (TestCluster, Vec<String>, Vec<SocketAddr>) {
    let cluster = TestCluster::start_unformatted(3, |_| {});
    let names: Vec<_> = (0..3).map(|index| format!("{prefix}-{index}.invalid:7400")).collect();
    let addresses: Vec<SocketAddr> =
        cluster.get_addresses().iter().map(|address| address.parse().unwrap()).collect();
    for (name, &address) in names.iter().zip(&addresses) {
        override_lookup(name, move || Ok(vec![address]));
    }
    admin::format_pool(&Options::new(&names)).unwrap();
    (cluster, names, addresses)
}

fn assert_failover_succeeds(prefix: &str, lookup: fn() -> io::Result<Vec<SocketAddr>>) {
    let (mut cluster, names, _) = start_named_cluster(prefix);
    let client = connect_client(&Options::new(&names).with_timeout(Duration::from_secs(20)));
    client.put("key", "old").unwrap();
    names.iter().for_each(|name| override_lookup(name, lookup));
    cluster.stop_server(0);
    assert_eq!(client.get("key").unwrap().as_deref(), Some(&b"old"[..]));
    // The first write can be in flight when the epoch rises.
    client.put("key", "new").or_else(|_| client.put("key", "new")).unwrap();
    let status = admin::get_status(&Options::new(&names[1..])).unwrap();
    assert_eq!(status.evicted_servers, names[..1]);
}

#[test]
fn fails_over_while_lookups_fail() {
    assert_failover_succeeds("failing", || Err(io::Error::other("no such record")));
}

#[test]
fn fails_over_while_lookups_hang() {
    assert_failover_succeeds("hanging", || {
        loop {
            thread::park();
        }
    });
}

#[test]
fn tries_the_address_behind_a_silent_one() {
    let cluster = TestCluster::start();
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses =
        vec![silent_listener.local_addr().unwrap(), cluster.get_addresses()[0].parse().unwrap()];
    override_lookup("multiple.invalid:7400", move || Ok(addresses.clone()));
    connect_client(&Options::new(["multiple.invalid:7400"])).put("key", "value").unwrap();
}

#[test]
fn follows_a_name_to_its_new_address() {
    let (mut cluster, names, _) = start_named_cluster("moving");
    let client = connect_client(&Options::new(&names));
    cluster.stop_server(0);
    let new_address = cluster.start_server().parse().unwrap();
    override_lookup(&names[0], move || Ok(vec![new_address]));
    let is_readmitted = || {
        thread::sleep(Duration::from_millis(100));
        let is_up = |member: &admin::MemberStatus| member.state == admin::MemberState::Up;
        admin::get_status(&Options::new(&names[1..]))
            .is_ok_and(|status| status.memory_servers.iter().filter(|it| is_up(it)).count() == 3)
    };
    assert!(std::iter::repeat_with(is_readmitted).take(600).any(|is_done| is_done));
    drop(client);
}

/// Makes `name` unknown, as in a new process, and each lookup of it take `delay`.
fn delay_first_lookup(name: &str, address: SocketAddr, delay: Duration) {
    farleaf::testing::clear_cached_addresses(name);
    override_lookup(name, move || {
        thread::sleep(delay);
        Ok(vec![address])
    });
}

#[test]
fn does_not_evict_a_member_whose_first_lookup_is_slow() {
    let (_cluster, names, addresses) = start_named_cluster("slow-join");
    let options = Options::new(&names[..1]).with_timeout(Duration::from_secs(20));
    let epoch = admin::get_status(&options).unwrap().epoch;
    delay_first_lookup(&names[2], addresses[2], Duration::from_millis(2500));
    connect_client(&options).put("key", "value").unwrap();
    assert_eq!(admin::get_status(&options).unwrap().epoch, epoch);
}

#[test]
fn reports_no_degraded_shard_while_a_first_lookup_is_slow() {
    let (_cluster, names, addresses) = start_named_cluster("slow-status");
    delay_first_lookup(&names[0], addresses[0], Duration::from_millis(2200));
    delay_first_lookup(&names[2], addresses[2], Duration::from_millis(1500));
    assert_eq!(admin::get_status(&Options::new(&names[..1])).unwrap().degraded_shards, 0);
}
