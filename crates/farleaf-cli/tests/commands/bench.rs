//! What `farleaf bench` writes to, and what it refuses.

use std::time::SystemTime;

use farleaf_launcher::{Process, list_addresses};

use crate::support::{CommandAssertions, Pool, create_command, run_to_exit, wait_until};

#[test]
fn bench_ignores_the_pool_of_the_environment() {
    let pool = Pool::start(3);
    let options = ["--entries=2000", "--rate=500", "--duration=100ms", "--write-timeout=60s"];
    let mut local = pool.create_command(&["bench", "--compute-servers=1", "--warmup=0s"]);
    local.args(options).expect_success();
    let directory = tempfile::tempdir().unwrap();
    let mut process = pool.create_command(&["bench", "process", "--phase=load"]);
    process.args(["--process-index=0", "--process-count=1"]).args(options);
    process.arg("--output").arg(directory.path().join("load")).expect_failure(2, "--memory");
    assert_eq!(pool.run(&["scan", "--count"]).trim(), "0");
}

#[test]
fn the_report_says_whether_the_redo_log_was_on() {
    let directory = tempfile::tempdir().unwrap();
    let create_bench = |arguments: &[&str]| {
        let mut command = create_command(&["bench", "--compute-servers=1", "--memory-servers=3"]);
        command.args(["--entries=2000", "--rate=500", "--duration=100ms", "--write-timeout=60s"]);
        command.arg("--warmup=0s").args(arguments).current_dir(&directory);
        command
    };
    let text = create_bench(&[]).expect_success();
    assert!(text.contains("redo log off"), "{text}");
    let output = run_to_exit(&mut create_bench(&["--durable", "--json"]), 0);
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["durable"], true, "{report}");
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0, "no image stays");
    create_bench(&["--durable=missing"]).expect_failure(1, "cannot use --durable missing");
}

#[test]
fn bench_refuses_a_retention_that_outpaces_its_range_deletes() {
    create_command(&["bench", "--keep=1e-300"]).expect_failure(2, "--keep is 1e-300");
}

#[test]
fn the_scan_has_a_verdict_after_generators_were_terminated_and_killed() {
    let (pool, directory) = (Pool::start(3), tempfile::tempdir().unwrap());
    let create_bench = |arguments: &str| {
        let mut command = create_command(&["bench"]);
        command.args(arguments.split_whitespace()).current_dir(&directory);
        command
    };
    let addresses = list_addresses(&pool.nodes).join(",");
    let create_process = |options: &str| {
        create_bench(&format!(
            "process --memory={addresses} --entries=2000 --warmup=0s --write-timeout=2min {options}"
        ))
    };
    let create_run = |options: &str| {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        create_process(&format!("--phase=run --rate=1000 --start-at={now} {options}"))
    };
    let single = "--process-index=0 --process-count=1";
    create_process(&format!("--phase=load {single} --output=load")).expect_success();
    let count_entries = || pool.run(&["scan", "--count"]).trim().parse::<u64>().unwrap();

    // Each run has a second process, which never starts.
    let first = "--process-index=0 --process-count=2 --duration=10min";
    for (options, is_killed) in [("--output=a", false), ("--output=b --after a", true)] {
        let initial_count = count_entries();
        let mut process = Process::spawn(create_run(&format!("{first} {options}"))).unwrap();
        wait_until("the run has inserted entries", || count_entries() > initial_count + 50);
        if is_killed {
            process.kill()
        } else {
            process.terminate()
        }
        assert_eq!(process.wait_for_exit().unwrap().success(), !is_killed);
    }
    let output = run_to_exit(&mut create_bench("merge --json a"), 1);
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["stopped_generators"] == 2 && report["wrong_answers"] == 0, "{report}");

    let run_scan = |options: &str, expected_code| {
        create_process(&format!("--phase=verify {single} --output=scan {options}"))
            .expect_success();
        run_to_exit(&mut create_bench("merge scan"), expected_code);
    };
    run_scan("--after a b", 0);
    assert!(report["end"].is_null(), "{report}");
    let options = format!("--phase=verify {single} --output=scan --rate=1000 --duration=20min");
    let output = run_to_exit(&mut create_process(&options), 2);
    assert!(String::from_utf8_lossy(&output.stderr).contains("--phase verify needs --after"));
    let client = pool.connect_client();
    let page = client.scan_prefix("").limit(1).next_page().unwrap().unwrap();
    assert!(client.delete(page.get_key(0)).unwrap());
    run_scan("--after a b", 1);
}
