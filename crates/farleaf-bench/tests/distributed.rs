//! `farleaf bench process` and `merge`, with one thread in place of each machine.

use std::process::ExitCode;
use std::thread;
use std::time::{Duration, SystemTime};

use clap::Parser;
use farleaf::blocking::Client;
use farleaf::testing::TestCluster;

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    bench: farleaf_bench::Arguments,
}

fn run_bench(arguments: &str) -> anyhow::Result<ExitCode> {
    CommandLine::try_parse_from(format!("bench {arguments}").split(' '))?.bench.run(None)
}

#[test]
fn merged_phases_pass_unless_a_process_or_an_entry_is_missing() {
    let (cluster, directory) = (TestCluster::start(), tempfile::tempdir().unwrap());
    let get_path = |name: &str| directory.path().join(name).display().to_string();
    let run_phase = |phase: &str| {
        let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_millis(300);
        let options = format!(
            "--memory {} --entries 5k --rate 2k --ramp --warmup 100ms --duration 300ms --write-timeout 60s \
             --process-count 2 --threads 2 --start-at {} --phase {phase}",
            cluster.get_addresses().join(","),
            start_at.as_secs_f64(),
        );
        thread::scope(|scope| {
            for index in 0..2 {
                let output = get_path(&format!("{phase}-{index}"));
                let mut arguments =
                    format!("process {options} --process-index {index} --output {output}");
                if phase == "verify" {
                    assert_eq!(run_bench(&arguments).unwrap(), ExitCode::from(2), "no --after");
                    arguments += &format!(" --after {} {}", get_path("run-0"), get_path("run-1"));
                }
                scope.spawn(move || assert_eq!(run_bench(&arguments).unwrap(), ExitCode::SUCCESS));
            }
        });
    };
    let merge_files = |names: &[&str]| {
        let paths: Vec<_> = names.iter().map(|name| get_path(name)).collect();
        run_bench(&format!("merge {}", paths.join(" ")))
    };
    ["load", "run", "verify"].into_iter().for_each(run_phase);
    let all = ["load-0", "load-1", "run-0", "run-1", "verify-0", "verify-1"];
    assert_eq!(merge_files(&all).unwrap(), ExitCode::SUCCESS);
    assert_eq!(merge_files(&["run-1"]).unwrap(), ExitCode::FAILURE);
    let message = merge_files(&["run-0", "run-1", "run-1"]).unwrap_err().to_string();
    assert_eq!(message, "two files are from process 1");

    let client = Client::connect(&cluster.get_options()).unwrap();
    let page = client.scan_prefix("").limit(1).next_page().unwrap().unwrap();
    assert!(client.delete(page.get_key(0)).unwrap());
    run_phase("verify");
    assert_eq!(merge_files(&all).unwrap(), ExitCode::FAILURE);
}
