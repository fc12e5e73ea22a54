//! Connecting while a server is silent or incompatible.

use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use farleaf::blocking::Client;
use farleaf::testing::{TestCluster, clear_cached_addresses, override_lookup};
use farleaf::{ConnectError, Options, admin};
use farleaf_fabric::Token;

use crate::connect_client;
use crate::dns::start_named_cluster;

fn repoint_name(name: &str, address: &str) {
    let address: SocketAddr = address.parse().unwrap();
    override_lookup(name, move || Ok(vec![address]));
    clear_cached_addresses(name);
}

#[test]
fn waits_for_a_silent_server_until_the_connect_timeout() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (timeout, started_at) = (Duration::from_secs(3), Instant::now());
    let options = Options::new(listener.local_addr()).with_connect_timeout(timeout);
    assert!(matches!(Client::connect(&options), Err(ConnectError::Timeout { .. })));
    assert!(started_at.elapsed() >= timeout);
}

#[test]
fn evicts_a_member_that_has_restarted_with_another_token() {
    let (mut cluster, names, _) = start_named_cluster("token");
    let other = TestCluster::start_unformatted(1, |server| server.token = Token::new("other"));
    cluster.stop_server(0);
    repoint_name(&names[0], &other.get_addresses()[0]);
    let options = Options::new(&names).with_timeout(Duration::from_secs(60));
    assert_eq!(connect_client(&options).get("key"), Ok(None));
    assert_eq!(admin::get_status(&options).unwrap().evicted_servers, names[..1]);
}

/// Both members keep running, and each name in turn leads to an empty server.
#[test]
fn stale_names_let_neither_of_two_members_continue_alone() {
    let (mut cluster, names, addresses) = start_named_cluster("stale");
    let options = Options::new(&names).with_timeout(Duration::from_secs(60));
    cluster.stop_server(2);
    let client = connect_client(&options);
    while admin::get_status(&options).unwrap().degraded_shards > 0 {
        std::thread::sleep(Duration::from_millis(20));
    }
    client.close();
    let empty_address = cluster.start_server();
    let is_stopped = [0, 1].map(|index| {
        repoint_name(&names[index], &empty_address);
        let status = admin::get_status(&options).unwrap();
        assert_eq!((status.memory_servers.len(), status.lost_shards), (2, 0));
        let connecting = Client::connect(&options.clone().with_timeout(Duration::from_secs(1)));
        assert!(connecting.is_err() || !status.is_stopped);
        drop(connecting);
        repoint_name(&names[index], &addresses[index].to_string());
        status.is_stopped
    });
    assert_eq!(is_stopped, [true, true]);
}

#[test]
fn an_empty_server_with_the_names_of_two_members_replaces_one_of_them() {
    let (mut cluster, names, _) = start_named_cluster("alias");
    let empty_address = cluster.start_server();
    for (index, name) in names[..2].iter().enumerate() {
        cluster.stop_server(index);
        repoint_name(name, &empty_address);
    }
    let options = Options::new(&names).with_timeout(Duration::from_secs(60));
    let recovery_options = admin::RecoveryOptions { force: true, accept_loss: true };
    let directory = tempfile::tempdir().unwrap();
    admin::recover_pool_with_directory(&options, recovery_options, directory.path()).unwrap();
    assert_eq!(admin::get_status(&options).unwrap().memory_servers.len(), 2);
}
