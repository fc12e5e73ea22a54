//! What a recovery reports after an earlier one was interrupted, or while the pool is in use.

use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{Crash, Cut, ServerId};
use farleaf_tree::RecoveryOptions;

use super::*;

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

/// In these seeds, a recovery is killed between the acceptance of its first change and the installation.
#[test]
fn a_recovery_finishes_one_whose_first_change_is_only_accepted() {
    [177, 1187].into_iter().for_each(|seed| run_random_loss(seed, None));
}
