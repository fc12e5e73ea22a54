//! A short audit of real processes.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use farleaf_audit::check::{Promise, Report, check_history};
use farleaf_audit::history::{History, Outcome, Request};
use farleaf_audit::{local, workload};

/// Cargo does not build the binaries of other packages for a test. Naming a test target selects the
/// features of `cargo test --workspace`, so that after that command nothing is compiled again.
fn build_farleaf() -> PathBuf {
    let status = Command::new(env!("CARGO"))
        .args(["build", "--quiet", "--workspace", "--bin", "farleaf", "--test", "local_audit"])
        .args((!cfg!(debug_assertions)).then_some("--release"))
        .status()
        .unwrap();
    assert!(status.success());
    Path::new(env!("CARGO_BIN_EXE_farleaf-audit")).with_file_name("farleaf")
}

fn create_options(farleaf: PathBuf, duration: Duration) -> local::Options {
    local::Options {
        workload: workload::Options { duration, rate: 2000, connections: 3, seed: 1 },
        capacity: "64MiB".into(),
        torn_reads: true,
        late_writes: false,
        crashes: false,
        farleaf: Some(farleaf),
    }
}

fn run_audit(options: &local::Options) -> (History, Report) {
    local::run_audit(options, tempfile::tempdir().unwrap().path()).unwrap()
}

#[test]
fn reports_a_failed_structure_check() {
    let directory = tempfile::tempdir().unwrap();
    let wrapper = directory.path().join("farleaf");
    let script = "#!/bin/sh\n[ \"$1\" = check ] && echo injected failure >&2 && exit 1\nexec";
    fs::write(&wrapper, format!("{script} '{}' \"$@\"", build_farleaf().display())).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    let (_, report) = run_audit(&create_options(wrapper, Duration::ZERO));
    let message = &report.violations[&Promise::Recovery][0];
    assert!(message.contains("check") && message.contains("injected failure"), "{report}");
}

#[test]
fn no_write_takes_effect_after_a_later_one_when_its_sender_is_cut_off_or_reset() {
    let mut options = create_options(build_farleaf(), Duration::from_secs(15));
    (options.late_writes, options.workload.rate, options.workload.connections) = (true, 8000, 8);
    let (_, report) = run_audit(&options);
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.counts.contains_key("operations with an unknown outcome"), "{report}");
}

#[test]
fn crashes_of_memory_servers_lose_nothing() {
    let mut options = create_options(build_farleaf(), Duration::from_secs(15));
    options.crashes = true;
    let (_, report) = run_audit(&options);
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.counts.keys().any(|name| name.starts_with("crashes")), "{report}");
}

#[test]
fn keeps_every_promise_under_faults() {
    let (mut history, report) =
        run_audit(&create_options(build_farleaf(), Duration::from_secs(15)));
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.counts.contains_key("acknowledged transfers"), "{report}");

    // The same history is rejected if a snapshot has half of a transfer.
    let mut snapshots =
        history.operations.iter_mut().filter(|it| matches!(it.request, Request::ReadSnapshot));
    let Some(Outcome::Numbers(balances)) =
        snapshots.find(|it| it.is_acknowledged()).map(|it| &mut it.outcome)
    else {
        panic!("no snapshot was read");
    };
    balances[0] -= 1;
    assert!(check_history(&history).violations.contains_key(&Promise::Atomicity));

    // The same history is rejected if the final dump lacks one key in ten.
    let Outcome::Entries(entries) = &mut history.operations.last_mut().unwrap().outcome else {
        panic!("the last operation is not the dump");
    };
    entries.retain(|(key, _)| key % 10 != 0);
    assert!(check_history(&history).violations.contains_key(&Promise::Durability));
}
