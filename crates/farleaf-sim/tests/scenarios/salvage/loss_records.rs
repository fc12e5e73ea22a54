//! Pools whose lost ranges are listed and not yet accepted.

use farleaf_tree::{KeyRangeSet, read_pool_history};

use super::*;

#[test]
fn accepting_a_listed_loss_does_not_accept_a_later_one() {
    for is_interrupted in [false, true] {
        let (mut cluster, worker) = create_loaded_pool(4);
        (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
        let first = run_recovery(&mut cluster, RecoveryOptions::default());
        cluster.wait_for_recovery();
        (2..4).for_each(|index| cluster.network.restart_server(ServerId(index)));
        if is_interrupted {
            let addresses = cluster.engine_options.memory_servers.clone();
            let acquire =
                async move |it| Recovery::new(&it, &addresses, false, false).acquire_pool().await;
            cluster.run_task(acquire).unwrap();
        }
        for _ in 0..2 {
            let refusal = run_recovery(&mut cluster, ACCEPT_LOSS).refusal;
            assert_eq!(refusal, Some(RecoveryRisk::UnlistedLoss));
        }
        let second = run_recovery(&mut cluster, TRUST_OLD_DATA);
        assert!(second.refusal.is_none() && second.entries < first.entries, "{second:?}");
        cluster.wait_for_recovery();
        scan_around(&mut cluster, worker, &second.lost_ranges);
        for key in (0..ENTRY_COUNT).step_by(7).map(create_key) {
            let result = cluster.execute(worker, create_get(&key));
            assert!(
                matches!(result, Ok(Response::Value(Some(_))) | Err(Error::DataLost)),
                "{result:?}"
            );
        }
        assert!(second.is_acceptance_deferred);

        let third = accept_loss(&mut cluster);
        assert!(!third.is_acceptance_deferred);
        assert_eq!(third.lost_ranges, second.lost_ranges);
        assert_eq!(Some(cluster.scan_all(worker).len() as u64), second.entries);
        cluster.finish();
    }
}

#[test]
fn trusting_a_single_survivor_accepts_no_lost_range() {
    let (mut cluster, worker) = create_loaded_pool(3);
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    for options in [FORCE, ACCEPT_LOSS] {
        let refusal = run_recovery(&mut cluster, options).refusal;
        assert!(matches!(refusal, Some(RecoveryRisk::SingleSurvivor { .. })), "{refusal:?}");
    }
    let first = run_recovery(&mut cluster, TRUST_OLD_DATA);
    assert!(first.is_acceptance_deferred && first.entries < Some(ENTRY_COUNT), "{first:?}");
    cluster.wait_for_recovery();
    let second = run_recovery(&mut cluster, TRUST_OLD_DATA);
    assert!(second.is_acceptance_deferred && second.lost_ranges == first.lost_ranges);
    assert_eq!(Some(scan_around(&mut cluster, worker, &first.lost_ranges)), first.entries);
    assert_eq!(accept_loss(&mut cluster).lost_ranges, first.lost_ranges);
    cluster.finish();
}

/// The seeded bug stands for a pool whose free nodes all go to the leaves of the gaps.
#[test]
fn a_list_without_room_in_the_pool_has_every_key() {
    let (mut cluster, worker) = create_loaded_pool(4);
    cluster.network.options.seeded_bug = Some(SeededBug("no-room-for-loss-record"));
    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    let report = run_recovery(&mut cluster, TRUST_OLD_DATA);
    assert_eq!(report.lost_ranges, [KeyRange { start: Bound::Included(Bytes::new()), ..ALL_KEYS }]);
    cluster.wait_for_recovery();
    assert_eq!(scan_around(&mut cluster, worker, &report.lost_ranges), 0);
    assert_eq!(run_recovery(&mut cluster, FORCE).lost_ranges, report.lost_ranges);
    accept_loss(&mut cluster);
    assert_eq!(Some(cluster.scan_all(worker).len() as u64), report.entries);
    assert_eq!(cluster.finish().leaked_nodes, 0);
}

#[test]
fn a_join_reads_a_long_loss_record_in_few_round_trips() {
    const ROUND_TRIP: Duration = Duration::from_millis(20);
    let mut options = create_options(None, 160);
    options.server_count = 4;
    let mut cluster = Cluster::new(1, options);
    let worker = cluster.connect_worker();
    for start in (0..12_000).step_by(100) {
        let create_request =
            |index: u64| create_put(format!("{index:06}{:0249}", 0).as_bytes(), &[7; 5000]);
        execute_all(&mut cluster, worker, (start..start + 100).map(create_request));
    }
    cluster.close_worker(worker);
    cluster.run_for(Duration::from_secs(5));
    let measure_join = |cluster: &mut Cluster| {
        let (start, worker) = (cluster.network.get_time(), cluster.start_worker());
        cluster.network.set_host_delay(worker, ROUND_TRIP);
        cluster.wait_until(|cluster| cluster.get_lease(worker).is_some());
        cluster.network.set_host_delay(worker, Duration::ZERO);
        (worker, cluster.network.get_time() - start)
    };
    let (_, intact_time) = measure_join(&mut cluster);

    (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
    let report = run_recovery(&mut cluster, RecoveryOptions::default());
    // A node of the record holds about 8 ranges.
    assert!(report.lost_ranges.len() > 1000, "{} ranges", report.lost_ranges.len());
    cluster.wait_for_recovery();
    let (worker, join_time) = measure_join(&mut cluster);
    assert!(join_time < intact_time + 20 * ROUND_TRIP, "{join_time:?}, intact {intact_time:?}");
    assert_eq!(Some(scan_around(&mut cluster, worker, &report.lost_ranges)), report.entries);

    assert!(accept_loss(&mut cluster).lost_ranges == report.lost_ranges);
    let check = cluster.check_pool();
    assert!(check.ok && check.leaked_nodes == 0, "{check:?}");
}

#[test]
fn a_list_that_a_second_loss_destroys_returns_from_its_copy() {
    let lose_twice = |pair: [usize; 2], has_copy: bool| {
        let (mut cluster, worker) = create_loaded_pool(4);
        (0..2).for_each(|index| cluster.network.restart_server(ServerId(index)));
        let first = run_recovery(&mut cluster, FORCE);
        cluster.wait_for_recovery();
        let addresses = cluster.engine_options.memory_servers.clone();
        let history = cluster.run_task(async move |it| read_pool_history(&it, &addresses).await);
        let copy = history.unwrap().loss_record.filter(|_| has_copy).map(|(_, list)| list);
        pair.into_iter().for_each(|index| cluster.network.restart_server(ServerId(index)));
        let addresses = cluster.engine_options.memory_servers.clone();
        let second = cluster.run_task(async move |it| {
            farleaf_tree::recover_pool(&it, &addresses, FORCE, |_, _| Ok(()), |_| copy.clone())
                .await
        });
        let lost_ranges = second.unwrap().lost_ranges;
        let [earlier, later] = [&first.lost_ranges, &lost_ranges].map(KeyRangeSet::new);
        assert!(earlier.intersect(&later) == earlier, "the list has shrunk");
        cluster.wait_for_recovery();
        scan_around(&mut cluster, worker, &lost_ranges)
    };
    let pairs = [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]];
    let pair = pairs.into_iter().find(|&pair| lose_twice(pair, false) == 0);
    assert!(lose_twice(pair.expect("one pair has the record"), true) > 0);
}
