//! The commands that start other processes.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use farleaf_launcher::Process;
use redis::Commands;

use crate::support::*;

/// Returns the processes that are neither gone nor zombies.
fn list_live_processes() -> impl Iterator<Item = procfs::process::Stat> {
    let processes = procfs::process::all_processes().unwrap();
    processes.flat_map(|process| process?.stat()).filter(|stat| stat.state != 'Z')
}

/// Waits until `parent` has `child_count` children, stops it, and waits until they are gone.
fn assert_children_end(mut parent: Process, child_count: usize, stop_parent: fn(&mut Process)) {
    let mut children = Vec::new();
    wait_until("the children have started", || {
        assert_eq!(parent.get_exit_status(), None);
        let all_children = list_live_processes().filter(|stat| stat.ppid as u32 == parent.get_id());
        children = all_children.map(|stat| (stat.pid, stat.starttime)).collect();
        children.len() >= child_count
    });
    stop_parent(&mut parent);
    wait_until("the children have ended", || {
        !list_live_processes().any(|stat| children.contains(&(stat.pid, stat.starttime)))
    });
}

/// Returns the process and what it printed until the cluster was ready.
fn start_up_command() -> (Process, Vec<String>) {
    let mut command = create_command(&["up", "--base-port=0", "--capacity=16MiB"]);
    command.args(["--memory-servers=3", "--compute-servers=2"]).stdout(Stdio::piped());
    let mut process = Process::spawn(command).unwrap();
    let lines = BufReader::new(process.take_output().unwrap()).lines().map(Result::unwrap);
    (process, lines.take_while(|line| !line.contains("is ready")).collect())
}

#[test]
fn up_prints_how_to_connect_and_stops_on_sigterm() {
    let (process, lines) = start_up_command();
    let find_word_after = |prefix: &str| {
        let rest = lines.iter().find_map(|line| line.trim().strip_prefix(prefix)).unwrap();
        rest.split(' ').next().unwrap()
    };
    let addresses = find_word_after("export FARLEAF_MEMORY=");
    create_command(&["put", "hello", "world", "--memory", addresses]).expect_success();
    let url = format!("redis://127.0.0.1:{}", find_word_after("redis-cli -p "));
    assert_eq!(redis::Client::open(url).unwrap().get("hello"), Ok("world".to_owned()));
    assert_children_end(process, 5, |process| {
        process.terminate();
        assert!(process.wait_for_exit().unwrap().success());
    });
}

#[test]
fn up_leaves_no_process_after_sigkill() {
    assert_children_end(start_up_command().0, 5, Process::kill);
}

const SMALL_BENCH: [&str; 5] =
    ["bench", "--entries=20000", "--rate=2000", "--memory-servers=3", "--compute-servers=2"];

#[test]
fn bench_leaves_no_process_after_sigkill() {
    let mut command = create_command(&SMALL_BENCH);
    command.arg("--duration=10min").stderr(Stdio::null());
    assert_children_end(Process::spawn(command).unwrap(), 5, Process::kill);
}

#[test]
fn bench_reports_checked_answers_as_json() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(&SMALL_BENCH);
    // Bytes get their purpose when a read is posted, and count in the total when its reply arrives. After a
    // warm-up, reads would be in flight at the start of the measurement.
    command.args(["--warmup=0s", "--duration=1s", "--write-timeout=60s"]).current_dir(&directory);
    let report = command.expect_json();
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
    assert!(report["wrong_answers"] == 0 && report["failed_operations"] == 0, "{report}");
    for field in ["ops_per_second", "wire_bytes_per_op", "pool_bytes_per_entry", "cpu_seconds"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    assert!(report["frames_per_second"].as_f64().unwrap() > 0.0, "{report}");
    for unit in ["wire_bytes", "verbs"] {
        let purposes = report[format!("{unit}_by_purpose")].as_object().unwrap();
        let total: f64 = purposes.values().map(|amount| amount.as_f64().unwrap()).sum();
        let expected = report[format!("{unit}_per_op")].as_f64().unwrap();
        assert!((total / expected - 1.0).abs() < 0.05, "{report}");
        // The lookups that a stall has queued share their reads, so the simulator checks the amount.
        assert!(purposes["lookup"].as_f64().unwrap() > 0.0, "{report}");
    }
    for field in ["p99_ms", "p999_ms", "round_trips"] {
        for operation in ["lookup", "insert", "scan"] {
            assert!(report[field][operation].is_number(), "{field}.{operation}");
        }
    }
}

#[test]
fn bench_measures_faults_and_checks_every_answer() {
    let mut command = create_command(&["bench", "--entries=20000", "--rate=2000", "--check"]);
    command.args(["--memory-servers=3", "--compute-servers=3", "--write-timeout=2min"]);
    command.args(["--duration=3s", "--fault=compute-kill@0s", "--fault=memory-kill@1s"]);
    let report = command.expect_json();
    assert!(report["wrong_answers"] == 0 && report["epoch"].as_u64() > Some(1), "{report}");
    let faults = report["faults"].as_array().unwrap();
    assert!(faults.iter().map(|fault| &fault["kind"]).eq(["compute-kill", "memory-kill"]));
    for field in ["reads_resume_ms", "writes_resume_ms", "max_write_stall_ms", "p99_before_ms"] {
        assert!(faults[1][field].as_f64().unwrap() > 0.0, "{field}");
    }
}

#[test]
fn overload_evicts_no_server_and_fences_no_worker() {
    let mut command = create_command(&["bench", "--json", "--entries=200k", "--rate=5M"]);
    command.args(["--memory-servers=3", "--compute-servers=2", "--warmup=0s", "--duration=300ms"]);
    // The exit status reports the operations that were too late.
    let output = command.args(["--write-timeout=2min", "--tolerate-faults"]).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["epoch"] == 1 && report["sessions_lost"] == 0, "{report}");
    assert_eq!(report["wrong_answers"], 0);
}
