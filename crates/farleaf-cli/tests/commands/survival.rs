//! No single cause stops all servers at once: neither their output, nor signals, nor connections.

use std::fs::File;
use std::io::{self, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;

use farleaf_launcher::{Process, list_addresses};
use redis::Commands;
use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};

use crate::support::*;

/// Makes every server log while `output` takes no bytes, and requires that they go on.
fn assert_servers_survive(output: &File, prepare_process: fn(&Process)) {
    let start_memory_server =
        |_| start_server(create_command(&["memory", "--capacity=16MiB", "--no-save"]), output);
    let (mut processes, addresses): (Vec<_>, Vec<_>) = (0..3).map(start_memory_server).unzip();
    let memory_option = format!("--memory={}", addresses.join(","));
    create_command(&["init", &memory_option]).expect_success();
    let (server, address) = start_server(create_command(&["serve", &memory_option]), output);
    let mut client = redis::Client::open(format!("redis://{address}")).unwrap();
    wait_until("the key is stored", || client.set("key", "value") == Ok(()));
    processes.push(server);
    processes.iter().for_each(prepare_process);

    // The memory servers log that the lease expired, and the RESP server logs its recovery.
    processes[3].pause();
    wait_until("the lease expires", || {
        create_command(&["status", &memory_option]).expect_json()["live_leases"] == 0
    });
    processes[3].resume();
    wait_until("the key is read", || client.get("key") == Ok("value".to_owned()));
    for process in processes.iter_mut().rev() {
        assert_eq!(process.get_exit_status(), None);
        process.terminate();
        wait_until("the server exits", || process.get_exit_status().is_some());
        assert!(process.wait_for_exit().unwrap().success());
    }
}

fn convert_to_file(writer: io::PipeWriter) -> File {
    std::os::fd::OwnedFd::from(writer).into()
}

#[test]
fn servers_survive_a_full_log_device() {
    assert_servers_survive(&File::options().write(true).open("/dev/full").unwrap(), |_| {});
}

#[test]
fn servers_survive_a_closed_log_pipe() {
    let (_, writer) = io::pipe().unwrap();
    assert_servers_survive(&convert_to_file(writer), |_| {});
}

#[test]
fn servers_survive_a_full_log_pipe() {
    let (_reader, mut writer) = io::pipe().unwrap();
    writer.write_all(&vec![0; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
    assert_servers_survive(&convert_to_file(writer), |_| {});
}

#[test]
fn servers_survive_a_log_file_at_the_size_limit() {
    assert_servers_survive(&tempfile::tempfile().unwrap(), |process| {
        let limit = Rlimit { current: Some(1), maximum: Some(1) };
        prlimit(Some(get_pid(process)), Resource::Fsize, limit).unwrap();
    });
}

#[test]
fn servers_survive_sighup_and_the_signals_of_log_rotation() {
    assert_servers_survive(&tempfile::tempfile().unwrap(), |process| {
        for signal in [Signal::HUP, Signal::USR1, Signal::USR2, Signal::TTOU] {
            kill_process(get_pid(process), signal).unwrap();
        }
    });
}

#[test]
fn a_failed_command_keeps_its_exit_status_when_standard_error_is_full() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let mut command = create_command(&["memory", "--listen", &address]);
    run_to_exit(command.stderr(Stdio::from(full_device)), 1);
}

#[test]
fn memory_servers_at_their_descriptor_limit_serve_their_leases_and_recover() {
    let pool = Pool::start(3);
    let client = pool.connect_client();
    client.put("key", "old").unwrap();
    let limit = Rlimit { current: Some(64), maximum: Some(64) };
    let mut idle_connections = Vec::new();
    for (node, address) in pool.nodes.iter().zip(list_addresses(&pool.nodes)) {
        prlimit(Some(get_pid(node)), Resource::Nofile, limit).unwrap();
        idle_connections.extend((0..100).map(|_| TcpStream::connect(&address).unwrap()));
        let process = procfs::process::Process::new(node.get_id().cast_signed()).unwrap();
        wait_until("the descriptors are used up", || process.fd_count().unwrap() >= 64);
    }
    assert_eq!(client.get("key").unwrap().as_deref(), Some(&b"old"[..]));
    drop(idle_connections);
    pool.run(&["put", "key", "new"]);
    assert_eq!(client.get("key").unwrap().as_deref(), Some(&b"new"[..]));
}
