//! What a recovery reports after an earlier one was interrupted, or while the pool is in use.

use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{Crash, Cut, ServerId};
use farleaf_tree::RecoveryOptions;

use super::*;

/// A recovery has opened its first lease after this many verbs.
const FIRST_LEASE_VERB_COUNT: u64 = 30;

#[test]
fn an_interrupted_acceptance_leaves_the_whole_list_to_the_next_recovery() {
    let create_damaged_pool = || {
        let (mut cluster, worker) = create_loaded_pool(4);
        (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
        (cluster, worker)
    };
    let expected_ranges = run_recovery(&mut create_damaged_pool().0, FORCE).lost_ranges;
    assert!(!expected_ranges.is_empty());
    for options in [TRUST_OLD_DATA, ACCEPT_LOSS] {
        for verb_count in (0..).step_by(97) {
            let (mut cluster, worker) = create_damaged_pool();
            if !options.force {
                run_recovery(&mut cluster, FORCE);
            }
            let start = cluster.network.get_time();
            let host = start_recovery(&mut cluster, options, verb_count);
            if !cluster.network.is_host_running(host) {
                break;
            }
            cluster.kill_host(host, Crash::Process);
            let report = run_recovery(&mut cluster, if options.force { options } else { FORCE });
            // In its last ballot the acceptance has given up the list.
            if !options.force
                && report.entries.is_none()
                && report.lost_ranges.is_empty()
                && report.lost_shards == 0
            {
                continue;
            }
            assert!(report.lost_ranges == expected_ranges, "after {verb_count} verbs: {report:?}");
            scan_around(&mut cluster, worker, &expected_ranges);
            cluster.record_accepted_loss(start, &expected_ranges);
            accept_loss(&mut cluster);
            cluster.finish();
        }
    }
}

#[test]
fn a_recovery_that_cannot_reach_two_members_of_a_busy_pool_refuses() {
    // The survey must have more groups than it reads at a time.
    let mut options = create_options(Some(8), 48);
    options.server_count = 5;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    (0..ENTRY_COUNT).step_by(100).for_each(|it| load_entries(&mut cluster, worker, it..it + 100));
    let mut indexes = (0..).map(|step| step * 1621 % ENTRY_COUNT).zip(0_u32..);
    let mut uncounted_count = 0;
    for _ in 0..3 {
        let addresses = cluster.engine_options.memory_servers.clone();
        let recover =
            async move |it| recover_pool(&it, &addresses, RecoveryOptions::default()).await;
        let (host, report) = cluster.network.spawn_task(recover);
        cluster.network.set_host_delay(host, Duration::from_millis(30));
        for server in [ServerId(0), ServerId(1)] {
            cluster.network.add_cut(Cut {
                host: Some(host),
                server: Some(server),
                direction: None,
            });
        }
        while cluster.network.is_host_running(host) {
            // The pool would be full if the inserts also ran during the timeouts of the recovery.
            let verb_count = cluster.network.get_executed_verb_count(host);
            cluster.wait_until(|Cluster { network, .. }| {
                !network.is_host_running(host) || network.get_executed_verb_count(host) > verb_count
            });
            let create_insert = |(index, suffix): (u64, u32)| {
                create_put(&[&create_key(index)[..], &suffix.to_be_bytes()].concat(), b"")
            };
            execute_all(&mut cluster, worker, indexes.by_ref().take(20).map(create_insert));
        }
        let report = report.take().unwrap().unwrap();
        assert!(report.refusal.is_some() && report.missing_servers.len() == 2, "{report:?}");
        uncounted_count += u32::from(report.entries.is_none());
    }
    assert!(uncounted_count > 0, "no survey has met a split");
    cluster.finish();
}

#[test]
fn status_reports_a_stop_only_if_the_workers_miss_the_servers_too() {
    for is_cut_for_workers in [false, true] {
        let (mut cluster, _) = create_loaded_pool(4);
        let addresses = cluster.engine_options.memory_servers.clone();
        let measure = async move |it| farleaf_membership::measure_status(&it, &addresses).await;
        let (host, status) = cluster.network.spawn_task(measure);
        for server in [ServerId(0), ServerId(1)] {
            let host = (!is_cut_for_workers).then_some(host);
            cluster.network.add_cut(Cut { host, server: Some(server), direction: None });
        }
        cluster.wait_until(|cluster| !cluster.network.is_host_running(host));
        let status = status.take().unwrap().unwrap();
        let actual = [status.is_stopped, status.lost_shards > 0, !status.has_partial_view];
        assert!(actual == [is_cut_for_workers; 3] && !status.is_healthy(), "{status:?}");
    }
}

/// In these seeds, a recovery is killed between the acceptance of its first change and the installation.
#[test]
fn a_recovery_finishes_one_whose_first_change_is_only_accepted() {
    [177, 1187].into_iter().for_each(|seed| run_random_loss(seed, None));
}

/// Runs a recovery, and calls `interrupt` once that has executed `verb_count` verbs. Returns `None` if it has fewer.
fn run_interrupted_recovery(
    cluster: &mut Cluster,
    options: RecoveryOptions,
    verb_count: u64,
    interrupt: impl FnOnce(&mut Cluster, HostId),
) -> Option<RecoveryReport> {
    let addresses = cluster.engine_options.memory_servers.clone();
    let recover = async move |it| recover_pool(&it, &addresses, options).await;
    let (host, result) = cluster.network.spawn_task(recover);
    cluster.wait_until(|Cluster { network, .. }| {
        !network.is_host_running(host) || network.get_executed_verb_count(host) >= verb_count
    });
    cluster.network.is_host_running(host).then(|| interrupt(cluster, host))?;
    cluster.wait_until(|cluster| !cluster.network.is_host_running(host));
    Some(result.take().unwrap().unwrap_or_else(|it| panic!("after {verb_count} verbs: {it}")))
}

/// Requires that a salvage and an acceptance end as usual, at whichever verb `interrupt` is called.
fn check_interrupted_recoveries(
    seeded_bug: Option<SeededBug>,
    interrupt: fn(&mut Cluster, HostId),
) {
    let mut event = RequiredEvent::new("recovery_step_restarted");
    let create_damaged_pool = || {
        let (mut cluster, worker) = create_loaded_pool(4);
        (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
        (cluster, worker)
    };
    let expected = run_recovery(&mut create_damaged_pool().0, FORCE);
    for (options, step) in [(FORCE, 61), (ACCEPT_LOSS, 11)] {
        let first_lease_counts = (0..FIRST_LEASE_VERB_COUNT).step_by(7);
        for verb_count in first_lease_counts.chain((FIRST_LEASE_VERB_COUNT..).step_by(step)) {
            let (mut cluster, worker) = create_damaged_pool();
            if options.accept_loss {
                run_recovery(&mut cluster, FORCE);
            }
            cluster.network.options.seeded_bug = seeded_bug;
            let start = cluster.network.get_time();
            let Some(report) =
                run_interrupted_recovery(&mut cluster, options, verb_count, interrupt)
            else {
                break;
            };
            assert!(
                report.refusal.is_none() && report.lost_ranges == expected.lost_ranges,
                "after {verb_count} verbs: {report:?}"
            );
            if options.accept_loss {
                cluster.record_accepted_loss(start, &report.lost_ranges);
            } else {
                accept_loss(&mut cluster);
            }
            assert_eq!(Some(cluster.scan_all(worker).len() as u64), expected.entries);
            event.observe_network(&cluster.network);
            assert_eq!(cluster.finish().leaked_nodes, 0);
        }
    }
}

fn pause_recovery(cluster: &mut Cluster, host: HostId) {
    cluster.network.set_host_paused(host, true);
    cluster.run_for(Duration::from_secs(12));
    cluster.network.set_host_paused(host, false);
}

fn pause_survivor(cluster: &mut Cluster, _: HostId) {
    cluster.network.set_server_paused(ServerId(3), true);
    cluster.run_for(Duration::from_secs(3));
    cluster.network.set_server_paused(ServerId(3), false);
}

#[test]
fn a_recovery_outlasts_a_pause_of_its_process() {
    check_interrupted_recoveries(None, pause_recovery);
    let bug = Some(SeededBug("recover-without-restart"));
    assert!(catch_unwind(|| check_interrupted_recoveries(bug, pause_recovery)).is_err());
}

#[test]
fn a_recovery_waits_if_no_server_answers_at_its_start() {
    let pause_all_servers = |cluster: &mut Cluster, _| {
        for is_paused in [true, false] {
            (0..4).for_each(|index| cluster.network.set_server_paused(ServerId(index), is_paused));
            cluster.run_for(Duration::from_secs(3));
        }
    };
    let (mut cluster, _) = create_loaded_pool(4);
    let options = RecoveryOptions::default();
    let report = run_interrupted_recovery(&mut cluster, options, 0, pause_all_servers).unwrap();
    assert!(report.refusal.is_none() && report.missing_servers.is_empty(), "{report:?}");
}

#[test]
fn a_recovery_waits_for_a_survivor_that_pauses() {
    check_interrupted_recoveries(None, pause_survivor);
    let bug = Some(SeededBug("recover-ignores-new-silence"));
    assert!(catch_unwind(|| check_interrupted_recoveries(bug, pause_survivor)).is_err());
}
