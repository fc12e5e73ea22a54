//! TLS on the links to memory servers, and a change of the token.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use farleaf::{Options, admin, blocking};
use farleaf_launcher::list_addresses;
use tempfile::NamedTempFile;

use crate::support::{CommandAssertions, TIMEOUT, create_command, start_memory_servers};

const SECRET_VALUE: &[u8] = b"a value that no eavesdropper may read";

fn write_token_file(token: &str) -> (NamedTempFile, String) {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, token).unwrap();
    let path = file.path().display().to_string();
    (file, path)
}

fn copy_and_record(mut source: &TcpStream, mut target: &TcpStream, record: &Mutex<Vec<u8>>) {
    let mut buffer = vec![0; 64 << 10];
    while let Ok(length @ 1..) = source.read(&mut buffer) {
        record.lock().unwrap().extend_from_slice(&buffer[..length]);
        if target.write_all(&buffer[..length]).is_err() {
            break;
        }
    }
    _ = target.shutdown(Shutdown::Both);
}

/// Starts a proxy for `target_address` that appends all traffic to `record`, and returns its address.
fn start_recording_proxy(target_address: String, record: Arc<Mutex<Vec<u8>>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (client, server) = (listener.accept()?.0, TcpStream::connect(&target_address)?);
            for (source, target) in [(client.try_clone()?, server.try_clone()?), (server, client)] {
                let record = record.clone();
                target.set_nodelay(true)?;
                thread::spawn(move || copy_and_record(&source, &target, &record));
            }
        }
    });
    address
}

/// Writes and reads entries of several sizes, and returns whether their text was on the wire.
fn is_traffic_readable(extra_arguments: &[&str]) -> bool {
    let (_file, path) = write_token_file("token");
    let nodes = start_memory_servers(3, &[&["--token-file", &path], extra_arguments].concat());
    let record = Arc::new(Mutex::new(Vec::new()));
    let addresses = list_addresses(&nodes).into_iter();
    let options = Options::new(addresses.map(|it| start_recording_proxy(it, record.clone())));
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
