//! TLS on the links to memory servers, and a change of the token.

use std::sync::{Arc, Mutex};

use farleaf::{Options, admin, blocking};
use farleaf_launcher::list_addresses;
use farleaf_launcher::proxy::Proxy;
use tempfile::NamedTempFile;

use crate::support::{CommandAssertions, TIMEOUT, create_command, start_memory_servers};

const SECRET_VALUE: &[u8] = b"a value that no eavesdropper may read";

fn write_token_file(token: &str) -> (NamedTempFile, String) {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, token).unwrap();
    let path = file.path().display().to_string();
    (file, path)
}

/// Writes and reads entries of several sizes, and returns whether their text was on the wire.
fn is_traffic_readable(extra_arguments: &[&str]) -> bool {
    let (_file, path) = write_token_file("token");
    let nodes = start_memory_servers(3, &[&["--token-file", &path], extra_arguments].concat());
    let record = Arc::new(Mutex::new(Vec::new()));
    let proxies = Vec::from_iter(nodes.iter().map(|node| {
        let record = record.clone();
        Proxy::start(node.get_address().parse().unwrap(), 64 << 10, move |_, _, bytes| {
            record.lock().unwrap().extend_from_slice(bytes);
        })
        .unwrap()
    }));
    let options = Options::new(proxies.iter().map(Proxy::get_address));
    let options = options.with_token("token").with_timeout(TIMEOUT);
    admin::format_pool(&options).unwrap();

    let client = blocking::Client::connect(&options).unwrap();
    let create_entry = |index: usize| (index.to_be_bytes(), SECRET_VALUE.repeat(1 + index * 17));
    client.put_many((0..100).map(create_entry)).unwrap();
    for (key, value) in (0..100).map(create_entry) {
        assert_eq!(client.get(key).unwrap().as_deref(), Some(&value[..]));
    }
    assert!(admin::check_pool(&options).unwrap().ok);
    record.lock().unwrap().windows(SECRET_VALUE.len()).any(|window| window == SECRET_VALUE)
}

#[test]
fn only_tls_hides_the_values_on_the_links() {
    assert!(is_traffic_readable(&[]));
    assert!(!is_traffic_readable(&["--tls"]));
}

#[test]
fn a_pool_can_mix_servers_with_and_without_tls_and_accept_two_tokens() {
    let ((_old_file, old), (_new_file, new)) = (write_token_file("old"), write_token_file("new"));
    let mut nodes = start_memory_servers(2, &["--token-file", &old, "--second-token-file", &new]);
    let arguments = ["--token-file", &new, "--second-token-file", &old, "--tls"];
    nodes.extend(start_memory_servers(2, &arguments));
    let create_pool_command = |token, arguments: &[&str], index: usize| {
        let mut command = create_command(arguments);
        let addresses = list_addresses(&nodes[index..]).join(",");
        command.env("FARLEAF_MEMORY", addresses).env("FARLEAF_TOKEN", token);
        command
    };
    create_pool_command("old", &["init"], 0).expect_success();
    create_pool_command("old", &["put", "key", "value"], 0).expect_success();
    assert_eq!(create_pool_command("new", &["get", "key"], 0).expect_success(), "value\n");
    for index in [0, 3] {
        create_pool_command("other", &["get", "key"], index).expect_failure(1, "the token differs");
    }
}

#[test]
fn tls_without_a_token_is_refused() {
    create_command(&["memory", "--listen=127.0.0.1:0", "--no-save", "--tls"])
        .expect_failure(1, "need a token");
}
