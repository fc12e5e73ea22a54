//! Causes that end all memory servers together, after they have removed their images.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::process::Command;

use farleaf_fabric::handshake::{ClientHandshake, MESSAGE_BYTES};
use farleaf_fabric::wire::{MAX_BODY_BYTES, RequestHeader};
use farleaf_launcher::{Node, Process};
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};

use super::SavingPool;
use crate::support::*;

impl SavingPool {
    /// Restarts all servers with commands that `prepare_command` has changed.
    pub(super) fn restart_with(&mut self, prepare_command: impl Fn(&mut Command)) -> Vec<Process> {
        self.stop_servers(&[0, 1, 2]);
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

    /// Requires that `processes` exit with `expected_code`, and that their images have every entry.
    pub(super) fn assert_saved(&mut self, processes: Vec<Process>, expected_code: i32) {
        for mut process in processes {
            wait_until("the server exits", || process.get_exit_status().is_some());
            assert_eq!(process.wait_for_exit().unwrap().code(), Some(expected_code));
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
    stream.write_all(&RequestHeader { body_length: MAX_BODY_BYTES, is_control: false }.encode())?;
    stream.write_all(&vec![0; MAX_BODY_BYTES - 1]).map(|()| stream)
}

/// Sets `RLIMIT_AS` to `deficit_bytes` less than `process` has mapped.
fn limit_address_space(process: &Process, deficit_bytes: u64) {
    let status = procfs::process::Process::new(process.get_id().cast_signed()).unwrap();
    let byte_count = Some(status.stat().unwrap().vsize - deficit_bytes);
    let limit = Rlimit { current: byte_count, maximum: byte_count };
    prlimit(Some(get_pid(process)), Resource::As, limit).unwrap();
}

#[test]
fn servers_that_all_run_out_of_memory_save_it() {
    let mut pool = SavingPool::start(3);
    // By default the allocator maps 1 GiB ahead of need.
    let processes = pool.restart_with(|it| _ = it.env("MIMALLOC_ARENA_RESERVE", "32MiB"));
    for (process, node) in processes.iter().zip(&pool.pool.nodes) {
        limit_address_space(process, 0);
        let streams: Vec<_> =
            (0..500).map_while(|_| send_incomplete_frame(node.get_address()).ok()).collect();
        assert!(streams.len() < 500, "no allocation has failed");
    }
    pool.assert_saved(processes, 1);
}

#[test]
fn servers_that_can_map_no_more_memory_save_theirs() {
    let mut pool = SavingPool::start(3);
    // An event loop that ends unmaps its signal stack, and leaves its stack to the next thread.
    let mut processes = pool.restart_with(|it| _ = it.arg("--threads=1"));
    for process in &mut processes {
        limit_address_space(process, 1 << 20);
        process.terminate();
    }
    pool.assert_saved(processes, 0);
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
    let upper_kib = (2..40).map(|step| step * stack_kib / 2).find(|&it| try_start(it)).unwrap();
    assert!(upper_kib > 2 * stack_kib);
    let limits: Vec<_> = (upper_kib - stack_kib / 2..=upper_kib).step_by(4).collect();
    let lowest_kib = limits[limits.partition_point(|&it| it < upper_kib && !try_start(it))];
    // Here a thread of the save gets its stack, and perhaps no signal stack.
    for base_kib in [lowest_kib + stack_kib, lowest_kib + 2 * stack_kib] {
        (base_kib - 32..base_kib + 64).step_by(4).for_each(|it| _ = try_start(it));
    }
    pool.start_servers(&[0, 1, 2]);
    pool.assert_entries("first");
}

#[test]
fn servers_that_all_receive_sigquit_save_their_memory() {
    let mut pool = SavingPool::start(3);
    let processes = pool.restart_with(|_| {});
    processes.iter().for_each(|process| kill_process(get_pid(process), Signal::QUIT).unwrap());
    pool.assert_saved(processes, 0);
}

/// No function of a memory server is recursive, so no input needs a deeper stack.
#[test]
fn servers_load_serve_and_save_with_a_sixteenth_of_the_default_stacks() {
    let mut pool = SavingPool::start(3);
    let mut processes =
        pool.restart_with(|it| _ = it.env("RUST_MIN_STACK", (128 << 10).to_string()));
    pool.write_entries("first");
    for process in &mut processes {
        let limit = Rlimit { current: Some(512 << 10), maximum: Some(512 << 10) };
        prlimit(Some(get_pid(process)), Resource::Stack, limit).unwrap();
        process.terminate();
    }
    pool.assert_saved(processes, 0);
}

/// journal/bug-servers-end-without-image.md
#[test]
#[should_panic(expected = "known issue: SIGKILL during the save discards the memory")]
fn servers_that_are_all_killed_during_their_save_resume() {
    let mut pool = SavingPool::start(3);
    for index in 0..3 {
        // The save blocks on this file, as on a slow disk.
        let partial_path = pool.locate_image(index).with_extension("partial");
        mkfifoat(CWD, &partial_path, Mode::RWXU).unwrap();
        let node = &mut pool.pool.nodes[index];
        node.terminate();
        wait_until("the save begins", || TcpStream::connect(node.get_address()).is_err());
    }
    for index in 0..3 {
        pool.pool.nodes[index].kill();
        pool.pool.nodes[index].wait_for_exit().unwrap();
        std::fs::remove_file(pool.locate_image(index).with_extension("partial")).unwrap();
    }
    pool.start_servers(&[0, 1, 2]);
    let output = pool.pool.create_command(&["get", "key:000000"]).output().unwrap();
    assert!(output.status.success(), "known issue: SIGKILL during the save discards the memory");
}
