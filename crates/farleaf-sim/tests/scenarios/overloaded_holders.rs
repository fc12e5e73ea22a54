//! The holder of the largest depot is over 80% busy, and then fails, stalls or turns out to be on a slow machine.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::{Cluster, CommandSummary, HostId, RequiredEvent, ServerId, WorkloadRunner};

use crate::holder_backlog::{
    NORMAL_P99, PROCESSOR_PERCENT, RATE, find_busiest_holder, start_fleet,
};

const SECOND: Duration = Duration::from_secs(1);

/// Runs a step of `seconds`, and calls `inject_fault` with the busiest holder after its first second.
fn run_with_fault(
    seeded_bug: Option<SeededBug>,
    seconds: u32,
    inject_fault: impl FnOnce(&mut Cluster, &WorkloadRunner, HostId),
) -> (Cluster, CommandSummary) {
    let (mut cluster, runner) = start_fleet(seeded_bug);
    runner.start_step(&mut cluster, RATE, [Duration::ZERO, seconds * SECOND]);
    let holder = runner.get_hosts()[find_busiest_holder(&mut cluster, &runner, SECOND)];
    inject_fault(&mut cluster, &runner, holder);
    let summary = runner.wait_for_summary(&mut cluster).unwrap();
    runner.verify_and_close(&mut cluster).unwrap();
    (cluster, summary)
}

fn is_prompt_from(summary: &CommandSummary, second: usize) -> bool {
    summary.timeline[second..].iter().all(|it| it.p99 <= NORMAL_P99)
}

fn format_report(summary: &CommandSummary) -> String {
    format!("{:#?}{}", summary.timeline, summary.trace)
}

fn halve_processor(cluster: &mut Cluster, _: &WorkloadRunner, holder: HostId) {
    cluster.network.set_processor_time(holder, Some(2 * PROCESSOR_PERCENT));
}

#[test]
fn the_range_of_a_holder_with_half_of_the_processor_moves_without_a_failure() {
    let (cluster, summary) = run_with_fault(None, 7, halve_processor);
    RequiredEvent::new("busiest_range_moved").observe_network(&cluster.network);
    assert!(
        summary.failed_count == 0 && is_prompt_from(&summary, 6),
        "{}",
        format_report(&summary)
    );
}

#[test]
fn the_backlog_of_a_holder_with_a_quarter_of_the_processor_follows_its_range() {
    let (cluster, summary) = run_with_fault(None, 9, |cluster, _, holder| {
        cluster.network.set_processor_time(holder, Some(4 * PROCESSOR_PERCENT));
    });
    RequiredEvent::new("withheld_writes_moved").observe_network(&cluster.network);
    assert!(
        summary.failed_count == 0 && is_prompt_from(&summary, 8),
        "{}",
        format_report(&summary)
    );
}

#[test]
fn a_range_that_stays_on_a_slow_holder_falls_behind() {
    let (_, summary) = run_with_fault(Some(SeededBug("keep-busiest-range")), 7, halve_processor);
    assert!(!is_prompt_from(&summary, 6));
}

#[test]
fn the_range_of_a_holder_with_a_slow_link_moves_without_a_failure() {
    let (_, summary) = run_with_fault(None, 7, |cluster, _, holder| {
        cluster.network.set_host_rate(holder, Some(7_000_000));
    });
    assert!(
        summary.failed_count == 0 && is_prompt_from(&summary, 6),
        "{}",
        format_report(&summary)
    );
}

#[test]
fn the_successor_of_a_paused_holder_keeps_the_forecast_and_catches_up() {
    let mut initial_count = 0;
    let (cluster, summary) = run_with_fault(None, 8, |cluster, _, holder| {
        initial_count = cluster.network.get_event_count("forecast_failed");
        cluster.network.set_host_paused(holder, true);
        cluster.run_for(3 * SECOND / 2);
        cluster.network.set_host_paused(holder, false);
    });
    assert!(is_prompt_from(&summary, 7), "{}", format_report(&summary));
    assert_eq!(cluster.network.get_event_count("forecast_failed"), initial_count);
}

#[test]
fn senders_that_resume_one_after_another_are_merged_behind_the_tail() {
    let (_, summary) = run_with_fault(None, 6, |cluster, runner, holder| {
        let senders = Vec::from_iter(runner.get_hosts().iter().filter(|&&it| it != holder));
        senders.iter().for_each(|&&sender| cluster.network.set_host_paused(sender, true));
        for &sender in senders {
            cluster.run_for(SECOND / 18);
            cluster.network.set_host_paused(sender, false);
        }
    });
    assert!(
        summary.failed_count == 0 && is_prompt_from(&summary, 5),
        "{}",
        format_report(&summary)
    );
}

/// Its senders have a backlog of over a second by the time of the longer stalls.
#[test]
fn a_holder_that_makes_progress_between_its_stalls_keeps_its_lease() {
    let (cluster, summary) =
        run_with_fault(Some(SeededBug("keep-busiest-range")), 6, |cluster, _, holder| {
            for pause_ms in [60; 30].into_iter().chain([480]).chain([60; 5]) {
                cluster.network.set_host_paused(holder, true);
                cluster.run_for(Duration::from_millis(pause_ms));
                cluster.network.set_host_paused(holder, false);
                cluster.run_for(Duration::from_millis(40));
            }
            cluster.network.set_link_delay(holder, ServerId(1), Duration::from_millis(400));
            cluster.run_for(SECOND / 2);
            cluster.network.set_link_delay(holder, ServerId(1), Duration::ZERO);
        });
    assert_eq!((cluster.network.get_event_count("holder_revoked"), summary.failed_count), (0, 0));
}
