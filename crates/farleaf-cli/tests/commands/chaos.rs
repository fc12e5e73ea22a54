//! Short runs of `farleaf chaos`.

use std::fs;

use serde_json::Value;

use crate::support::*;

/// Returns the report and the timeline. The machine may be overloaded, so stalls are not judged.
fn run_chaos(arguments: &[&str], expected_code: i32) -> (Value, String) {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(&["chaos", "--json", "--seed=1", "--lock-bound=2min"]);
    command.args(["--rate=3000", "--memory-servers=4", "--compute-servers=3", "--capacity=64MiB"]);
    command.args(arguments).current_dir(&directory).env("TMPDIR", directory.path());
    let output = run_to_exit(&mut command, expected_code);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1, "only the timeline stays");
    let timeline = fs::read_to_string(directory.path().join("chaos.svg")).unwrap();
    (serde_json::from_slice(&output.stdout).unwrap(), timeline)
}

#[test]
fn a_short_run_breaks_no_promise() {
    let (report, timeline) = run_chaos(&["--duration=15s", "--faults=combined"], 0);
    assert!(report["violations"] == 0 && report["max_write_stall_ms"].is_number(), "{report}");
    assert!(
        report["operations"] != 0 && report["faults"] != 0 && report["snapshots"] != 0,
        "{report}"
    );
    assert_eq!(report["fault_kinds"]["combined"]["faults"], report["faults"]);
    assert!(timeline.contains("<svg") && timeline.contains("combined"));
}

#[test]
fn graceful_restarts_and_old_images_break_no_promise() {
    for kind in ["rolling-restart", "unready-restart", "old-image"] {
        let (report, _) = run_chaos(&["--duration=3s", &format!("--faults={kind}")], 0);
        assert!(report["violations"] == 0 && report["faults"] != 0, "{report}");
    }
}

#[test]
fn crashes_in_each_phase_break_no_promise() {
    for kind in ["checkpoint-crash", "replay-crash", "replication-crash"] {
        let (report, _) = run_chaos(&["--duration=3s", &format!("--faults={kind}")], 0);
        let crash_counts = report["crashes"].as_object().unwrap();
        assert!(report["violations"] == 0 && crash_counts.values().any(|it| it != 0), "{report}");
    }
}

#[test]
fn the_locks_of_a_killed_compute_server_are_measured_beside_single_deletes() {
    let (report, _) = run_chaos(&["--duration=3s", "--faults=compute-kill", "--single-deletes"], 0);
    assert!(report["fault_kinds"]["compute-kill"]["locks_free_ms"]["max"].is_number(), "{report}");
    assert!(report["capacity_turnover"].as_f64().unwrap() > 0.0, "{report}");
}

#[test]
fn only_the_listed_ranges_vanish_in_a_double_loss() {
    let (report, _) = run_chaos(&["--duration=5s", "--faults=double-loss"], 0);
    assert!(report["violations"] == 0 && report["faults"] != 0, "{report}");
}

#[test]
fn the_loss_of_a_zone_breaks_no_promise() {
    for kind in ["zone-kill", "zone-cut"] {
        let faults = format!("--faults={kind}");
        let (report, _) =
            run_chaos(&["--duration=3s", "--zones=4", "--zone-bound=2min", &faults], 0);
        assert!(report["violations"] == 0 && report["faults"] != 0, "{report}");
    }
}

#[test]
fn each_seeded_bug_is_reported() {
    for (bug, expected) in [
        ("lose-writes", "not linearizable"),
        ("repeat-increments", "torn or invented value"),
        ("split-batches", "the accounts of a snapshot have the sum"),
        ("ignore-snapshots", "not linearizable"),
    ] {
        let (report, _) = run_chaos(&["--duration=5s", "--fault-gap=1min", "--seeded-bug", bug], 1);
        let details = report["violation_details"].as_array().unwrap();
        assert!(
            details.iter().any(|it| it.as_str().unwrap().starts_with(expected)),
            "{bug}: {report}"
        );
    }
}
