//! Hot leaves: the failure of their holder, their handoff, and readers that chase them.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{ALL_KEYS, create_delete, create_get, create_put};
use farleaf_sim::{
    Cluster, ClusterOptions, Crash, Cut, Direction, HostId, KeyOrder, Load, RequiredEvent,
};
use farleaf_tree::{
    Cause, Completion, Condition, Error, MAX_VALUE_BYTES, Request, Response, Write,
};

use crate::support::{create_key, create_options, execute_all, get_value, load_entries};

#[test]
fn only_what_a_dead_holder_had_read_has_an_unknown_outcome() {
    for (index, crash) in
        [Crash::Immediate, Crash::Process, Crash::Machine].repeat(4).into_iter().enumerate()
    {
        let mut cluster = Cluster::new(index as u64, create_options(None, 4));
        cluster.connect_workers(4);
        let mut load = Load::from_inserts(KeyOrder::Ascending, 1, 8);
        load.budget = usize::MAX;
        load.run_for(&mut cluster, Duration::from_micros(80_000 + 300 * index as u64));
        let holder = cluster.find_busiest_holder();
        cluster.kill_host(holder, crash);
        let killed_at = cluster.network.get_time().0;

        // These are delegated to the dead holder too, and must all run again.
        load.concurrency = 200;
        load.run_requests(&mut cluster, 600);
        for failure in load.completions.iter().filter(|completion| completion.result.is_err()) {
            assert!(failure.result.as_ref().is_err_and(|error| error.may_have_applied()));
            assert!(failure.tag < killed_at + 1000, "{failure:?} was submitted after the crash");
        }
        cluster.finish();
    }
}

/// Returns a cluster with one hot leaf, its holder, and another worker that delegates to it.
fn create_hot_leaf(
    seed: u64,
    configure: impl FnOnce(&mut ClusterOptions),
) -> (Cluster, HostId, HostId) {
    let mut options = create_options(None, 4);
    options.server_count = 4;
    configure(&mut options);
    let mut cluster = Cluster::new(seed, options);
    let workers = cluster.connect_workers(3);
    Load::from_inserts(KeyOrder::Ascending, 1, 2).run_requests(&mut cluster, 60);
    let holder = cluster.find_busiest_holder();
    (cluster, holder, workers.into_iter().find(|&worker| worker != holder).unwrap())
}

/// Holds back the requests of a holder to a random server once it has received a write, and kills it
/// two round trips later. Returns how often that write found its own value.
fn count_repeated_writes(loses_server: bool, seeded_bug: Option<SeededBug>) -> usize {
    let is_repeated = |seed: &u64| {
        let mut random = fastrand::Rng::with_seed(*seed);
        let (mut cluster, holder, sender) =
            create_hot_leaf(*seed, |options| options.network.seeded_bug = seeded_bug);
        let servers = cluster.get_servers();
        let tag = cluster.submit(sender, create_put(b"\xff", b"once"));
        let served_count = cluster.get_statistics(holder).delegated_served;
        cluster.wait_until(|it| {
            it.get_statistics(holder).delegated_served > served_count || !it.is_pending(tag)
        });
        let server = random.choice(servers.iter().copied());
        cluster.network.add_cut(Cut {
            host: Some(holder),
            server,
            direction: Some(Direction::Requests),
        });
        cluster.run_for(Duration::from_millis(1));
        cluster.kill_host(holder, Crash::Immediate);
        if loses_server {
            // If this is the primary, it is lost before anybody has taken over the lock.
            for worker in cluster.get_workers() {
                cluster.network.set_host_paused(worker, worker != sender);
            }
            let is_retried =
                |it: &Cluster| it.network.get_event_count("holder_failed_before_reading") > 0;
            _ = cluster.run_until(Duration::from_millis(200), is_retried);
            cluster.network.restart_server(servers[random.usize(..servers.len())]);
            for worker in cluster.get_workers() {
                cluster.network.set_host_paused(worker, false);
            }
        }
        let result = cluster.wait_for_completion(tag).result;
        matches!(result, Ok(Response::Written { existed: true, .. }))
    };
    (0..200).filter(is_repeated).count()
}

#[test]
fn a_write_whose_mark_was_lost_is_applied_once() {
    assert_eq!(count_repeated_writes(false, None), 0);
    assert!(count_repeated_writes(false, Some(SeededBug("publish-before-mark"))) > 0);
}

/// A delegated put and a delete by the holder cancel out. With a large value their commit writes nothing.
#[test]
fn a_write_that_only_a_delete_has_seen_is_applied_once() {
    let mut seen_count = 0;
    for (seed, value_length) in (0..256).flat_map(|seed| [(seed, 4), (seed, 2000)]) {
        let mut options = create_options(None, 4);
        options.server_count = 4;
        let mut cluster = Cluster::new(seed, options);
        // The homes of successive workers differ.
        let workers: Vec<_> = (0..4).map(|_| cluster.connect_worker()).collect();
        let (holder, sender) = (workers[seed as usize / 64], workers[(seed as usize / 64 + 1) % 4]);
        // The holder then has spare nodes.
        execute_all(&mut cluster, holder, (0..20).map(|key| create_put(&[key], &[1; 2000])));
        // These writes keep the leaf busy. They do not count in the order of writes, so the put needs no echo.
        let run_until = |cluster: &mut Cluster, is_done: &dyn Fn(&Cluster) -> bool| {
            while !is_done(cluster) {
                let (key, condition) = (b"absent"[..].into(), Condition::Present);
                cluster.submit(
                    holder,
                    Request::Write(Write { key, value: None, condition, return_previous: false }),
                );
                cluster.run_for(Duration::from_micros(10));
            }
        };
        let first = cluster.submit(sender, create_put(&[0], &[2; 2000]));
        run_until(&mut cluster, &|it| !it.is_pending(first));
        let end = cluster.network.get_time() + Duration::from_micros(seed % 64 / 4 * 70);
        run_until(&mut cluster, &|it| it.network.get_time() >= end);
        let served_count = cluster.get_statistics(holder).delegated_served;
        let tag = cluster.submit(sender, create_put(b"token", &vec![1; value_length]));
        run_until(&mut cluster, &|it| {
            it.get_statistics(holder).delegated_served > served_count || !it.is_pending(tag)
        });
        let server = Some(cluster.get_servers()[seed as usize % 4]);
        let direction = Some(Direction::Requests);
        cluster.network.add_cut(Cut { host: Some(holder), server, direction });
        let delete = cluster.submit(holder, create_delete(b"token"));
        cluster.run_for(Duration::from_millis(5));
        cluster.kill_host(holder, Crash::Immediate);
        cluster.wait_for_completion(tag);
        let has_seen_put = |Completion { tag, result, .. }| {
            tag == delete && matches!(result, Ok(Response::Written { existed: true, .. }))
        };
        if cluster.take_completions().any(has_seen_put) {
            seen_count += 1;
            assert_eq!(get_value(&mut cluster, sender, b"token"), None, "seed {seed}");
        }
    }
    assert!(seen_count > 0);
}

#[test]
fn an_unmarked_write_on_a_promoted_backup_does_not_run_again() {
    assert_eq!(count_repeated_writes(true, None), 0);
    assert!(count_repeated_writes(true, Some(SeededBug("trust-unmarked"))) > 0);
}

/// The leaf is not a tail, so the retry could be a block write. It finds the lock of a stalled rollback.
#[test]
fn an_unmarked_write_does_not_run_again_after_it_has_waited_for_a_rollback() {
    let mut retried_count = 0;
    for seed in 0..128 {
        let mut options = create_options(None, 4);
        options.server_count = 4;
        let mut cluster = Cluster::new(seed / 16, options);
        let [holder, sender, recoverer] = [(); 3].map(|()| cluster.connect_worker());
        let (key, servers) = (create_key(1500), cluster.get_servers());
        load_entries(&mut cluster, holder, 0..3000);
        cluster.run_for(Duration::from_secs(1));
        let old_value = get_value(&mut cluster, sender, &key);
        // `holder` takes the leaf, and `sender` learns of that.
        for step in 0..200 {
            cluster.submit(holder, create_put(&create_key(1502), b""));
            if step == 20 {
                cluster.submit(sender, create_put(&create_key(1501), b""));
            }
            cluster.run_for(Duration::from_micros(100));
        }
        assert_eq!(cluster.get_pending_count(Some(sender)), 0);
        let served_count = cluster.get_statistics(holder).delegated_served;
        let (value, condition) = (Some(b"once"[..].into()), Condition::Always);
        let write = Write { key, value, condition, return_previous: true };
        let tag = cluster.submit(sender, Request::Write(write));
        cluster.wait_until(|it| it.get_statistics(holder).delegated_served > served_count);
        let (server, direction) = (Some(servers[seed as usize % 4]), Some(Direction::Requests));
        cluster.network.add_cut(Cut { host: Some(holder), server, direction });
        cluster.network.set_host_paused(sender, true);
        cluster.run_for(Duration::from_millis(1));
        cluster.kill_host(holder, Crash::Immediate);
        cluster.wait_until(|it| it.network.get_event_count("lock_rolled_back") > 0);
        cluster.network.add_cut(Cut { host: Some(recoverer), ..Cut::default() });
        cluster.network.set_host_paused(sender, false);
        let is_retried =
            |it: &Cluster| it.network.get_event_count("holder_failed_before_reading") > 0;
        cluster.wait_until(|it| is_retried(it) || !it.is_pending(tag));
        retried_count += usize::from(is_retried(&cluster));
        cluster.run_for(cluster.network.options.round_trip * (seed as u32 / 16 * 3));
        cluster.network.restart_server(servers[seed as usize / 4 % 4]);
        cluster.kill_host(recoverer, Crash::Immediate);
        if let Ok(Response::Written { previous, .. }) = cluster.wait_for_completion(tag).result {
            assert_eq!(previous, old_value, "seed {seed}");
        }
    }
    assert!(retried_count > 0);
}

#[test]
fn a_write_that_waits_in_a_mailbox_at_its_timeout_reports_its_outcome() {
    let timeout = Duration::from_millis(200);
    let (mut cluster, holder, sender) =
        create_hot_leaf(1, |options| options.engine.timeout = timeout);
    cluster.network.set_host_paused(holder, true);
    let sent = cluster.submit(sender, create_put(b"\xff", b"sent"));
    cluster.run_for(timeout / 4);
    let deferred = cluster.submit(sender, create_put(b"\xff", b"deferred"));
    assert_eq!(
        cluster.wait_for_completion(deferred).result,
        Err(Error::NotApplied(Cause::Timeout))
    );
    // If it had failed by now, it could still overwrite whatever its caller writes next.
    assert!(cluster.is_pending(sent));
    cluster.network.set_host_paused(holder, false);
    assert!(cluster.wait_for_completion(sent).result.is_ok());
    assert_eq!(get_value(&mut cluster, sender, b"\xff").as_deref(), Some(&b"sent"[..]));
    cluster.finish();
}

#[test]
fn a_holder_of_several_hot_leaves_hands_one_off() {
    let mut cluster = Cluster::new(1, create_options(None, 16));
    cluster.connect_workers(4);
    Load::from_inserts(KeyOrder::Ascending, 5, 128).run_requests(&mut cluster, 30_000);
    RequiredEvent::new("leaf_handed_off").observe_network(&cluster.network);
    assert_eq!(cluster.get_counts().acknowledged, 30_000);
    cluster.finish();
}

#[test]
fn reads_at_the_moving_end_terminate_under_heavy_inserts() {
    for (key_order, beyond_newest) in [(KeyOrder::Ascending, 0xff), (KeyOrder::Descending, 0)] {
        let mut cluster = Cluster::new(1, create_options(Some(16), 32));
        let reader = cluster.connect_workers(4)[3];
        let mut load = Load::from_inserts(key_order, 1, 64);
        load.budget = 20_000;
        let reverse = key_order == KeyOrder::Ascending;
        let reads =
            [create_get(&[beyond_newest]), Request::Scan { range: ALL_KEYS, reverse, limit: 50 }];
        let mut round_trips = Vec::new();
        while load.budget > 0 {
            for read in &reads {
                let tag = cluster.submit(reader, read.clone());
                assert!(
                    load.run_until(&mut cluster, Duration::from_secs(1), |it| !it.is_pending(tag))
                );
                let completion = load.completions.drain(..).find(|it| it.tag == tag).unwrap();
                assert!(completion.result.is_ok(), "{completion:?}");
                round_trips.push(completion.round_trips);
            }
        }
        // The reads finished while the inserts went on, and not because they stopped.
        assert!(round_trips.len() >= 20, "{key_order:?}: {round_trips:?}");
        assert!(round_trips.iter().all(|&count| count <= 100), "{key_order:?}: {round_trips:?}");
        cluster.finish();
    }
}

/// Writes keep arriving while their sender finds out how far the holder has read.
#[test]
fn a_holder_that_closes_leaves_no_outcome_unknown() {
    let (mut cluster, holder, sender) = create_hot_leaf(1, |_| {});
    let tags: Vec<_> = (0..2000_u32)
        .map(|index| {
            if index == 100 {
                cluster.close_worker(holder);
            }
            cluster.run_for(Duration::from_micros(100));
            cluster.submit(sender, create_put(&[[0xff; 4], index.to_be_bytes()].concat(), b""))
        })
        .collect();
    for tag in tags {
        cluster.wait_for_completion(tag).result.unwrap();
    }
    cluster.finish();
}

/// The sender still has its hint, and adds to the stream while it reads how far the holder had got.
#[test]
fn a_write_to_a_holder_that_has_already_ended_has_a_known_outcome() {
    let mut event = RequiredEvent::new("holder_failed_before_reading");
    for delay_ms in (0..150).step_by(5) {
        let (mut cluster, holder, sender) = create_hot_leaf(1, |_| {});
        cluster.kill_host(holder, Crash::Process);
        cluster.run_for(Duration::from_millis(delay_ms));
        let submit_write = |index: u32| {
            cluster.run_for(cluster.network.options.round_trip);
            cluster.submit(sender, create_put(&[[0xff; 4], index.to_be_bytes()].concat(), b""))
        };
        for tag in (0..100).map(submit_write).collect::<Vec<_>>() {
            let result = cluster.wait_for_completion(tag).result;
            assert!(result.is_ok(), "delay_ms is {delay_ms}: {result:?}");
        }
        event.observe_network(&cluster.network);
        cluster.finish();
    }
}

/// The requests exceed the ring, so the holder stops reading in the middle of one.
#[test]
fn large_writes_to_a_holder_that_closes_are_applied_once() {
    for round_trip_count in 0..12 {
        let (mut cluster, holder, sender) = create_hot_leaf(1, |_| {});
        let submit_write =
            |index| cluster.submit(sender, create_put(&[0xff, index], &[index; 30_000]));
        let tags: Vec<_> = (0..24).map(submit_write).collect();
        cluster.run_for(cluster.network.options.round_trip * round_trip_count);
        cluster.close_worker(holder);
        for tag in tags {
            let result = cluster.wait_for_completion(tag).result;
            assert!(
                matches!(result, Ok(Response::Written { existed: false, .. })),
                "round_trip_count is {round_trip_count}: {result:?}"
            );
        }
        cluster.finish();
    }
}

/// The lease of a holder ends on one server. It does not notice that, and can still commit on the others.
#[test]
fn a_holder_is_fenced_before_its_unread_writes_run_elsewhere() {
    for seed in 0..40 {
        let (mut cluster, holder, sender) = create_hot_leaf(seed, |_| {});
        // The sender is then the only recoverer, and it may not have the first turn.
        for worker in cluster.get_workers() {
            cluster.network.set_host_paused(worker, worker != sender);
        }
        let tag = cluster.submit(sender, create_put(b"\xff", b"once"));
        cluster.run_for(Duration::from_millis(2));
        let server = cluster.get_servers()[seed as usize % 4];
        let cut =
            Cut { host: Some(holder), server: Some(server), direction: Some(Direction::Replies) };
        cluster.network.add_cut(cut);
        cluster.network.reset_connections(holder, server);
        cluster.wait_until(|it| it.network.get_event_count("holder_failed_before_reading") > 0);
        cluster.network.add_cut(Cut { host: Some(sender), ..Cut::default() });
        cluster.network.set_host_paused(holder, false);
        cluster.run_for(Duration::from_millis(10));
        cluster.network.heal_cut(Cut { host: Some(sender), ..Cut::default() });
        let result = cluster.wait_for_completion(tag).result;
        assert!(
            matches!(result, Ok(Response::Written { existed: false, .. })),
            "seed {seed}: {result:?}"
        );
    }
}

/// The transfer of the value takes longer than the timeout of the holder, and a small part of that of the sender.
#[test]
fn a_holder_with_a_short_timeout_commits_the_slow_write_of_a_sender_with_a_long_one() {
    let mut options = create_options(None, 4);
    options.network.round_trip = Duration::from_millis(10);
    let mut cluster = Cluster::new(1, options);
    let sender = cluster.connect_worker();
    cluster.engine_options.timeout = Duration::from_millis(150);
    let holder = cluster.connect_worker();
    cluster.run_for(Duration::from_millis(300));
    cluster.network.set_host_rate(holder, Some(1_200_000));
    for _ in 0..3 {
        execute_all(&mut cluster, holder, [b"a", b"b"].map(|key| create_put(key, b"small")));
    }
    let result = cluster.execute(sender, create_put(b"a", &[1; MAX_VALUE_BYTES]));
    assert_eq!(result.err(), None);
    assert_eq!(cluster.find_busiest_holder(), holder);
    assert_eq!(cluster.network.get_event_count("stale_operation_declined"), 0);
    cluster.finish();
}

/// With many leases, each ring of a small scratch slot is short, and a stream advances by one ring in a few round trips.
#[test]
#[should_panic = "known issue: a large value takes many round trips through a short ring"]
fn a_delegated_swap_of_the_largest_value_takes_under_200_round_trips_beside_many_leases() {
    let mut options = create_options(None, 4);
    options.network.round_trip = Duration::from_millis(20);
    options.network.memory.scratch_slot_count = 160;
    options.network.memory.scratch_slot_bytes = 256 << 10;
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(65);
    let (holder, sender) = (workers[0], workers[1]);
    cluster.execute(holder, create_put(b"a", &[1; MAX_VALUE_BYTES])).unwrap();
    let swap = Write::for_swap(b"a", Some(&[1; MAX_VALUE_BYTES]), Some(&[2; MAX_VALUE_BYTES]));
    let mut tag = None;
    while tag.is_none_or(|tag| cluster.is_pending(tag)) {
        execute_all(&mut cluster, holder, [b"b", b"c"].map(|key| create_put(key, b"small")));
        tag.get_or_insert_with(|| cluster.submit(sender, Request::Write(swap.clone())));
    }
    let Completion { result, round_trips, .. } = cluster.wait_for_completion(tag.unwrap());
    assert!(
        result.is_ok() && round_trips < 200,
        "known issue: a large value takes many round trips through a short ring, round_trips={round_trips}"
    );
}
