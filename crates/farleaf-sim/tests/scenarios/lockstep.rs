//! Overload of workers whose processors are the limit, and differ.

use std::time::Duration;

use farleaf_fabric::{Purpose, SeededBug};
use farleaf_sim::{BenchmarkOptions, NetworkProfile, RequiredEvent, StepCost};

const SECOND: Duration = Duration::from_secs(1);
/// The processors are nearly saturated at this rate, in operations per second.
const PEAK_RATE: f64 = 1.2e6;

/// Returns the cost of a second at the peak, and that of a second at twice the peak after `warmup`.
/// The workers take from `min_percent` of the processor time upward, `step_percent` apart.
fn run_overload(
    seed: u64,
    seeded_bug: Option<SeededBug>,
    [min_percent, step_percent]: [u64; 2],
    warmup: Duration,
) -> [StepCost; 2] {
    let mut options = BenchmarkOptions::new("parcel-mix", NetworkProfile::Fast);
    options.fleet.overrides =
        vec!["depot_count = 36".to_owned(), "event_rate = 540_000".to_owned()];
    (options.fleet.entry_count, options.fleet.read_history_entries) = (2_000_000, None);
    (options.fleet.worker_count, options.fleet.write_timeout) = (12, 20 * SECOND);
    (options.server_count, options.seed, options.seeded_bug) = (6, seed, seeded_bug);
    let (mut cluster, _) = options.load_cluster().unwrap();
    let runner = options.start_workers(&mut cluster).unwrap();
    for (index, &host) in (0..).zip(runner.get_hosts()) {
        cluster.network.set_processor_time(host, Some(min_percent + step_percent * index));
    }
    let mut run_step = |rate, timing| runner.run_step(&mut cluster, rate, timing, |_| {}).unwrap();
    run_step(PEAK_RATE / 2.0, [Duration::ZERO, SECOND]);
    let costs =
        [run_step(PEAK_RATE, [SECOND / 2, SECOND]), run_step(2.0 * PEAK_RATE, [warmup, SECOND])];
    if seeded_bug.is_none() {
        RequiredEvent::new("worker_held_back").observe_network(&cluster.network);
    }
    runner.verify_and_close(&mut cluster).unwrap();
    costs
}

/// Returns whether the overload completes 90% of the peak, at no more than 1.15 times its bytes.
fn is_level([peak, overload]: &[StepCost; 2]) -> bool {
    overload.get_throughput() >= 0.9 * PEAK_RATE
        && overload.get_wire_bytes(&Purpose::ALL) <= 1.15 * peak.get_wire_bytes(&Purpose::ALL)
}

#[test]
fn unequal_workers_complete_90_percent_of_the_peak_in_an_overload() {
    let costs = run_overload(0, None, [300, 18], 4 * SECOND);
    assert!(is_level(&costs), "{}\n{}", costs[0], costs[1]);
    assert_eq!(costs[1].summary.failed_count, 0);
}

/// The bytes of single runs vary by about as much as lockstep saves, so the test compares the sums of several.
#[test]
fn unequal_workers_that_do_not_stay_in_step_add_more_bytes_in_an_overload() {
    let start_run = |seed, seeded_bug| {
        std::thread::spawn(move || {
            let [peak, overload] = run_overload(seed, seeded_bug, [300, 18], 4 * SECOND);
            overload.get_wire_bytes(&Purpose::ALL) / peak.get_wire_bytes(&Purpose::ALL)
        })
    };
    let runs = [None, Some(SeededBug("skip-lockstep"))]
        .map(|seeded_bug| [0, 1, 2].map(|seed| start_run(seed, seeded_bug)));
    let ratios = runs.map(|runs| runs.map(|run| run.join().unwrap()));
    let [in_step, out_of_step] = ratios.map(|ratios| ratios.iter().sum::<f64>());
    eprintln!("the bytes grow by {ratios:.3?}");
    assert!(out_of_step > 1.03 * in_step, "{ratios:?}");
}

#[test]
fn slower_and_less_unequal_workers_meet_those_limits_a_second_earlier() {
    let costs = run_overload(0, None, [360, 12], 3 * SECOND);
    assert!(is_level(&costs), "{}\n{}", costs[0], costs[1]);
    assert_eq!(costs[1].summary.failed_count, 0);
}
