//! Bad usage, wrong secrets and incompatible peers.

use std::io::{self, Write};
use std::net::TcpListener;
use std::{fs, thread};

use farleaf_fabric::handshake::ServerHandshake;
use farleaf_fabric::wire::WIRE_VERSION;
use farleaf_launcher::list_addresses;

use crate::support::*;

#[test]
fn bad_usage_has_exit_status_2() {
    for (arguments, expected) in [
        ("", "Usage"),
        ("status", "--memory"),
        ("status --memory localhost", "HOST:PORT"),
        ("memory --listen 127.0.0.1:0 --capacity 256", "16MiB"),
        ("memory --listen 127.0.0.1:0 --capacity large", "such as"),
        ("memory --listen 127.0.0.1:0 --latency 5", "unit"),
        ("memory --listen 7400", "HOST:PORT"),
        ("up --memory-servers 2", "--memory-servers"),
        ("up --base-port 65535", "--base-port"),
        ("chaos --faults flood", "compute-kill"),
        ("bench --rate fast", "--rate"),
    ] {
        create_command(&Vec::from_iter(arguments.split_whitespace())).expect_failure(2, expected);
    }
}

#[test]
fn only_init_accepts_unformatted_servers_and_only_once() {
    let pool = Pool { nodes: start_memory_servers(3, &[]) };
    pool.create_command(&["get", "key"]).expect_failure(1, "farleaf init");
    let two_addresses = list_addresses(&pool.nodes[..2]).join(",");
    pool.create_command(&["init", "--memory", &two_addresses]).expect_failure(1, "at least 3");
    pool.run(&["init"]);
    pool.run(&["put", "key", "value"]);
    pool.create_command(&["init"]).expect_failure(1, "already belongs");
    let host_name = pool.nodes[1].get_address().replace("127.0.0.1", "localhost");
    assert_eq!(pool.run(&["get", "key", "--memory", &host_name]), "value\n");
}

#[test]
fn servers_need_a_secret_beyond_loopback() {
    create_command(&["memory", "--listen", "0.0.0.0:0"]).expect_failure(1, "FARLEAF_TOKEN");
    let pool = Pool::start(3);
    pool.create_command(&["serve", "--listen", "0.0.0.0:0"]).expect_failure(1, "FARLEAF_PASSWORD");
}

#[test]
fn a_token_file_equals_the_variable_and_no_token_is_logged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("token");
    let file_argument = format!("--token-file={}", path.display());
    fs::write(&path, "\u{feff}secret-one\r\n").unwrap();
    let pool = Pool { nodes: start_memory_servers(3, &[&file_argument]) };
    pool.create_command(&["init"]).env("FARLEAF_TOKEN", "secret-one").expect_success();
    fs::write(&path, "secret-one\n").unwrap();
    pool.run(&["put", "key", "value", &file_argument]);

    let mut command = pool.create_command(&["get", "key", "--log-level=trace"]);
    command.expect_failure(1, "requires a token");
    let log = command.env("FARLEAF_TOKEN", "secret-two").expect_failure(1, "token differs");
    let help = command.arg("--help").expect_success();
    assert!(!(log + &help).contains("secret-"));
    fs::write(&path, "\n").unwrap();
    pool.create_command(&["status", &file_argument]).expect_failure(1, "empty");
}

#[test]
fn another_wire_version_is_refused_by_number() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let (_, mut greeting) = ServerHandshake::start(None, [0; 16]);
        greeting[8..12].copy_from_slice(&(WIRE_VERSION + 1).to_le_bytes());
        for mut stream in listener.incoming().flatten() {
            let _ =
                stream.write_all(&greeting).and_then(|()| io::copy(&mut stream, &mut io::sink()));
        }
    });
    for arguments in [&["get", "key"][..], &["status"], &["serve", "--listen=127.0.0.1:0"]] {
        let expected = format!("wire version {}", WIRE_VERSION + 1);
        create_command(arguments).args(["--memory", &address]).expect_failure(1, &expected);
    }
}

#[test]
fn a_memory_server_refuses_a_capacity_above_its_memory_limit() {
    create_command(&["memory", "--listen=127.0.0.1:0", "--no-save", "--capacity=100TiB"])
        .expect_failure(1, "100.0 TiB, but the memory limit");
}

/// A private mount namespace shows the files of a systemd unit with `MemoryMax=96M`. No cgroup changes.
#[test]
fn a_memory_server_finds_the_memory_limit_of_its_own_cgroup() {
    const SCRIPT: &str = r#"
        mkdir -p root/system.slice/unit
        echo memory >root/cgroup.controllers
        echo max >root/system.slice/memory.max
        (cd root/system.slice/unit; echo 'anon 0' >memory.stat; echo 0 >memory.current; echo 100663296 >memory.max)
        echo 0::/system.slice/unit >cgroup
        echo "1 0 0:1 / $PWD/root rw - cgroup2 cgroup2 rw" >mountinfo
        mount --bind cgroup /proc/$$/cgroup
        mount --bind mountinfo /proc/$$/mountinfo
        exec "$0" memory --listen=127.0.0.1:0 --no-save --capacity=256MiB --token-file=missing"#;
    let create_unshare = |arguments: &[&str]| {
        let mut command = std::process::Command::new("unshare");
        command.args(["--mount", "--map-root-user"]).args(arguments);
        command
    };
    if !create_unshare(&["true"]).status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this machine permits no user namespace");
    }
    let directory = tempfile::tempdir().unwrap();
    create_unshare(&["sh", "-ec", SCRIPT, env!("CARGO_BIN_EXE_farleaf")])
        .current_dir(&directory)
        .expect_failure(1, "the memory limit of this machine or container is 96.0 MiB");
}
