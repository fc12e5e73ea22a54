//! Causes that end all memory servers together.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::process::Command;

use farleaf_fabric::handshake::{ClientHandshake, MESSAGE_BYTES};
use farleaf_fabric::wire::{MAX_BODY_BYTES, RequestHeader};
use farleaf_launcher::{Node, Process};
use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};

use super::SavingPool;
use crate::support::*;

impl SavingPool {
    /// Restarts all servers with commands that `prepare_command` has changed.
    pub(super) fn restart_with(&mut self, prepare_command: impl Fn(&mut Command)) -> Vec<Process> {
        self.stop_servers(&[0, 1, 2]);
        self.start_with(prepare_command)
    }

    pub(super) fn start_with(&self, prepare_command: impl Fn(&mut Command)) -> Vec<Process> {
        let start_server = |node: &Node| {
            let mut command =
                create_command(&["memory", "--capacity=64MiB", "--listen", node.get_address()]);
            prepare_command(command.env("FARLEAF_DATA_DIR", self.directory.path()));
            let process = Process::spawn(command).unwrap();
            wait_until("the server listens", || TcpStream::connect(node.get_address()).is_ok());
            process
        };
        self.pool.nodes.iter().map(start_server).collect()
    }

    /// Requires that `processes` exit with `expected_code` or else by a signal, and that their images have every entry.
    pub(super) fn assert_resumption(
        &mut self,
        processes: Vec<Process>,
        expected_code: Option<i32>,
    ) {
        for mut process in processes {
            wait_until("the server exits", || process.get_exit_status().is_some());
            assert_eq!(process.wait_for_exit().unwrap().code(), expected_code);
        }
        self.start_servers(&[0, 1, 2]);
        self.assert_entries("first");
    }
}

/// Returns a connection that has sent all but one byte of the largest frame, which the server must buffer.
fn send_incomplete_frame(address: &str) -> io::Result<TcpStream> {
    let (mut stream, mut message) = (TcpStream::connect(address)?, [0; MESSAGE_BYTES]);
    let mut handshake = ClientHandshake::new(None, [7; 16]);
    stream.read_exact(&mut message)?;
    while let Some(answer) = handshake.handle_message(&message).unwrap() {
        stream.write_all(&answer)?;
        stream.read_exact(&mut message)?;
    }
    stream.write_all(
        &RequestHeader { body_length: MAX_BODY_BYTES, is_control: false, has_log_positions: false }
            .encode(),
    )?;
    stream.write_all(&vec![0; MAX_BODY_BYTES - 1]).map(|()| stream)
}

/// Sets `RLIMIT_AS` to what `process` has mapped.
fn limit_address_space(process: &Process) {
    let status = procfs::process::Process::new(process.get_id().cast_signed()).unwrap();
    let byte_count = Some(status.stat().unwrap().vsize);
    let limit = Rlimit { current: byte_count, maximum: byte_count };
    prlimit(Some(get_pid(process)), Resource::As, limit).unwrap();
}

#[test]
fn servers_that_all_run_out_of_memory_resume() {
    let mut pool = SavingPool::start(3);
    // By default the allocator maps 1 GiB ahead of need.
    let processes = pool.restart_with(|it| _ = it.env("MIMALLOC_ARENA_RESERVE", "32MiB"));
    for (process, node) in processes.iter().zip(&pool.pool.nodes) {
        limit_address_space(process);
        let streams: Vec<_> =
            (0..500).map_while(|_| send_incomplete_frame(node.get_address()).ok()).collect();
        assert!(streams.len() < 500, "no allocation has failed");
    }
    pool.assert_resumption(processes, None);
}

/// Each thread maps a stack, so one of these limits fails each thread of a start.
#[test]
fn a_start_that_cannot_create_a_thread_keeps_its_image() {
    const STACK_BYTES: u64 = 1 << 30;
    let mut pool = SavingPool::start(3);
    pool.stop_servers(&[0, 1, 2]);
    let address = pool.pool.nodes[0].get_address();
    let try_start = |limit_kib: u64| {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("ulimit -v {limit_kib} && exec \"$@\""), "sh"]);
        command.arg(create_command(&[]).get_program());
        command.args(["memory", "--capacity=64MiB", "--threads=1", "--listen", address]);
        // The arenas of glibc would shift the limits by varying amounts.
        command.env("FARLEAF_DATA_DIR", pool.directory.path()).env("MALLOC_ARENA_MAX", "1");
        command.env("RUST_MIN_STACK", STACK_BYTES.to_string()).env("RUST_BACKTRACE", "0");
        let mut process = Process::spawn(command).unwrap();
        wait_until("the server listens or exits", || {
            process.get_exit_status().is_some() || TcpStream::connect(address).is_ok()
        });
        process.terminate();
        let status = process.wait_for_exit().unwrap();
        assert!(pool.locate_image(0).exists(), "no image after {status} at {limit_kib} KiB");
        status.success()
    };
    let stack_kib = STACK_BYTES >> 10;
    let upper_kib = (2..60).map(|step| step * stack_kib / 2).find(|&it| try_start(it)).unwrap();
    assert!(upper_kib > 2 * stack_kib);
    pool.start_servers(&[0, 1, 2]);
    pool.assert_entries("first");
}

#[test]
fn servers_that_all_receive_sigquit_stop_gracefully() {
    let mut pool = SavingPool::start(3);
    let processes = pool.restart_with(|_| {});
    processes.iter().for_each(|process| kill_process(get_pid(process), Signal::QUIT).unwrap());
    pool.assert_resumption(processes, Some(0));
}

/// No function of a memory server is recursive, so no input needs a deeper stack.
#[test]
fn servers_load_serve_and_stop_with_a_sixteenth_of_the_default_stacks() {
    let mut pool = SavingPool::start(3);
    let mut processes =
        pool.restart_with(|it| _ = it.env("RUST_MIN_STACK", (128 << 10).to_string()));
    pool.write_entries("first");
    for process in &mut processes {
        let limit = Rlimit { current: Some(512 << 10), maximum: Some(512 << 10) };
        prlimit(Some(get_pid(process)), Resource::Stack, limit).unwrap();
        process.terminate();
    }
    pool.assert_resumption(processes, Some(0));
}

#[test]
fn servers_that_are_all_killed_during_their_stop_resume() {
    let mut pool = SavingPool::start(3);
    for node in &mut pool.pool.nodes {
        node.terminate();
        wait_until("the stop begins", || TcpStream::connect(node.get_address()).is_err());
        node.kill();
    }
    pool.start_servers(&[0, 1, 2]);
    pool.assert_entries("first");
}
