//! The public API against real memory servers over TCP.

mod admin;
mod client;
mod concurrency;
mod connecting;
mod deferred_reads;
mod dns;
mod lifecycle;
mod long_computations;
mod model;
mod ranges;
mod restore_space;
mod slow_links;
mod snapshots;
mod space;

use std::path::Path;
use std::process::Command;
use std::{env, thread};

use farleaf::Options;
use farleaf::admin::{DumpSize, RestoreOptions};
use farleaf::blocking::Client;
use farleaf::testing::TestCluster;

type Entry = (Vec<u8>, Vec<u8>);

fn start_cluster(capacity_mib: u64) -> TestCluster {
    TestCluster::start_with(3, |server| server.memory.capacity_bytes = capacity_mib << 20)
}

/// Runs the calling test in a process of its own, and requires that it passes. Returns false in that process.
/// The other tests of one process can block a poll for longer than a lease (journal/bug-test-process-blocks-poll.md).
fn run_test_in_child_process() -> bool {
    const CHILD_VARIABLE: &str = "FARLEAF_TEST_IS_CHILD";
    if env::var_os(CHILD_VARIABLE).is_some() {
        return false;
    }
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", thread::current().name().unwrap()]).env(CHILD_VARIABLE, "1");
    let output = command.output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains(" 1 passed;"), "{report}");
    true
}

fn connect_client(options: &Options) -> Client {
    Client::connect(options).unwrap()
}

#[track_caller]
fn restore_with_overwrite(options: &Options, path: &Path) -> DumpSize {
    let restore_options = RestoreOptions { overwrite: true, ..RestoreOptions::default() };
    farleaf::admin::restore_with_options(options, path, &restore_options, |_| {}).unwrap()
}

fn collect_entries(scan: farleaf::blocking::Scan) -> Vec<Entry> {
    scan.map(Result::unwrap).map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

/// Checks the structure, the replicas and the allocator of a pool whose clients have closed.
#[track_caller]
fn assert_pool_is_clean(cluster: &TestCluster, expected_entry_count: usize) {
    let report = farleaf::admin::check_pool(&cluster.get_options().with_threads(2)).unwrap();
    assert!(report.ok && report.locked_nodes == 0, "{report:?}");
    assert_eq!(
        (report.entries, report.leaked_nodes),
        (expected_entry_count as u64, 0),
        "{report:?}"
    );
}
