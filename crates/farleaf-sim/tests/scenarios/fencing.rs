//! Workers and primaries that have been replaced without noticing.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{
    Cluster, ClusterOptions, Cut, Direction, HostId, LOCK_RECOVERY_TIME, RequiredEvent, ServerId,
};
use farleaf_tree::{Condition, Error, Request, Response, Write};

use crate::support::{create_key, create_options, execute_all, get_value, load_entries};

#[test]
fn the_delayed_writes_of_a_fenced_worker_are_rejected() {
    let mut unknown_count = 0;
    for verb_count in 0..8 {
        let mut cluster = Cluster::new(1, ClusterOptions::default());
        let (fenced, other) = (cluster.connect_worker(), cluster.connect_worker());
        execute_all(&mut cluster, fenced, [create_put(b"parcel", b"first")]);
        let tag = cluster.submit(fenced, create_put(b"parcel", b"delayed"));
        cluster.run_verbs(fenced, verb_count);
        let cut = Cut { host: Some(fenced), server: None, direction: Some(Direction::Requests) };
        cluster.network.add_cut(cut);
        // The worker sends its next frames, and then stops before it can notice the silence.
        cluster.run_for(Duration::from_millis(100));
        cluster.network.set_host_paused(fenced, true);
        cluster.run_for(LOCK_RECOVERY_TIME);
        execute_all(&mut cluster, other, [create_put(b"parcel", b"second")]);

        cluster.network.heal_cut(cut);
        cluster.run_for(Duration::from_millis(100));
        assert!(cluster.network.get_rejected_frame_count(fenced) > 0);
        assert_eq!(get_value(&mut cluster, other, b"parcel").as_deref(), Some(&b"second"[..]));
        cluster.network.set_host_paused(fenced, false);
        let result = cluster.wait_for_completion(tag).result;
        unknown_count += usize::from(matches!(result, Err(Error::OutcomeUnknown(_))));
        cluster.finish();
    }
    assert!(unknown_count > 0, "no run held back a frame of the commit");
}

#[test]
fn a_write_runs_again_if_its_lease_ends_during_the_transfer_of_its_value() {
    let mut cluster = Cluster::new(1, create_options(None, 16));
    let (worker, value) = (cluster.connect_worker(), vec![7; 64 << 10]);
    execute_all(&mut cluster, worker, [create_put(b"other", &value)]);
    for server in cluster.get_servers() {
        cluster.network.set_frame_limit(server, Some((Direction::Requests, 3000)));
    }
    let Request::Write(put) = create_put(b"parcel", &value) else { unreachable!() };
    let tag = cluster.submit(worker, Request::Write(Write { condition: Condition::Absent, ..put }));
    cluster.run_for(Duration::from_millis(100));
    assert!(cluster.is_pending(tag));
    for server in cluster.get_servers() {
        cluster.network.reset_connections(worker, server);
        cluster.network.set_frame_limit(server, None);
    }
    let result = cluster.wait_for_completion(tag).result;
    assert!(matches!(result, Ok(Response::Written { applied: true, .. })), "{result:?}");
    assert_eq!(cluster.get_statistics(worker).sessions_lost, 1);
    assert!(get_value(&mut cluster, worker, b"parcel").as_deref() == Some(&value));
    cluster.finish();
}

#[test]
fn a_write_whose_transfer_ends_every_session_runs_again_only_once() {
    let mut options = create_options(None, 16);
    options.engine.timeout = Duration::from_secs(60);
    let mut cluster = Cluster::new(1, options);
    let (worker, value) = (cluster.connect_worker(), vec![7; 64 << 10]);
    execute_all(&mut cluster, worker, [create_put(b"other", &value)]);
    let servers = cluster.get_servers();
    for &server in &servers {
        cluster.network.set_frame_limit(server, Some((Direction::Requests, 20_000)));
    }
    let tag = cluster.submit(worker, create_put(b"parcel", &value));
    for _ in 0..2 {
        cluster.run_for(Duration::from_millis(300));
        assert!(cluster.is_pending(tag));
        servers.iter().for_each(|&server| cluster.network.reset_connections(worker, server));
    }
    cluster.run_for(Duration::from_millis(300));
    assert_eq!(cluster.get_statistics(worker).sessions_lost, 2);
    assert!(!cluster.is_pending(tag), "the write runs a third time");
    servers.iter().for_each(|&server| cluster.network.set_frame_limit(server, None));
    cluster.finish();
}

/// A stall lengthens the silence timeout of a worker, and its requests keep renewing its lease.
#[test]
fn a_worker_that_loses_its_replies_after_a_stall_frees_its_locks() {
    for stall_ms in [700, 1500, 5000] {
        let mut cluster = Cluster::new(1, ClusterOptions::default());
        let (victim, other) = (cluster.connect_worker(), cluster.connect_worker());
        cluster.submit(victim, create_get(b"parcel"));
        cluster.run_verbs(victim, 1);
        cluster.network.set_host_paused(victim, true);
        cluster.run_for(Duration::from_millis(stall_ms));
        cluster.network.set_host_paused(victim, false);
        cluster.run_for(Duration::from_millis(100));
        execute_all(&mut cluster, victim, [create_put(b"parcel", b"first")]);
        let lease = cluster.get_lease(victim).unwrap();
        cluster.submit(victim, create_put(b"parcel", b"second"));
        cluster.run_verbs(victim, 1);

        let cut = Cut { host: Some(victim), server: None, direction: Some(Direction::Replies) };
        cluster.network.add_cut(cut);
        cluster.run_for(Duration::from_millis(100));
        assert!(cluster.list_lock_holders().contains(&lease), "no lock after {stall_ms} ms");
        cluster.run_for(LOCK_RECOVERY_TIME - Duration::from_millis(200));
        assert!(!cluster.list_lock_holders().contains(&lease), "a lock after {stall_ms} ms");
        RequiredEvent::new("worker_isolated").observe_network(&cluster.network);
        execute_all(&mut cluster, other, [create_put(b"parcel", b"third")]);
        cluster.network.heal_cut(cut);
        cluster.finish();
    }
}

/// Separates one worker and one memory server from all others.
struct Partition {
    stale: HostId,
    deposed: ServerId,
    cuts: Vec<Cut>,
}

impl Partition {
    /// Returns once the others have evicted `deposed`. With `keeps_lease`, the clocks of the pair are
    /// too slow to notice that.
    fn depose_server(
        cluster: &mut Cluster,
        stale: HostId,
        deposed: ServerId,
        keeps_lease: bool,
    ) -> Self {
        if keeps_lease {
            cluster.network.set_host_clock_speed(stale, 1);
            cluster.network.set_server_clock_speed(deposed, 1);
        }
        let cuts =
            Cut::isolate_pair(stale, deposed, &cluster.get_workers(), &cluster.get_servers());
        cuts.iter().for_each(|&cut| cluster.network.add_cut(cut));
        cluster.wait_until(|cluster| cluster.network.get_event_count("eviction_chosen") > 0);
        Self { stale, deposed, cuts }
    }

    fn heal_cuts(self, cluster: &mut Cluster) {
        self.cuts.into_iter().for_each(|cut| cluster.network.heal_cut(cut));
        cluster.network.set_host_clock_speed(self.stale, 100);
        cluster.network.set_server_clock_speed(self.deposed, 100);
    }
}

/// Returns the number of lookups that a stale worker answered from a deposed primary. With
/// `keeps_lease` the worker notices nothing. Without, it tries to join again all the time.
fn read_from_deposed_primaries(keeps_lease: bool, seeded_bug: Option<SeededBug>) -> usize {
    let mut stale_count = 0;
    for index in 0..3 {
        let mut options = create_options(Some(4), 4);
        options.network.seeded_bug = seeded_bug;
        let mut cluster = Cluster::new(1, options);
        let (workers, servers) = (cluster.connect_workers(3), cluster.get_servers());
        let (stale, writer, deposed) = (workers[0], workers[1], servers[index]);
        let keys = || (0..100).map(create_key);
        execute_all(&mut cluster, writer, keys().map(|key| create_put(&key, b"old")));
        cluster.run_for(Duration::from_secs(1));
        cluster.scan_all(stale);

        let partition = Partition::depose_server(&mut cluster, stale, deposed, keeps_lease);
        execute_all(&mut cluster, writer, keys().map(|key| create_put(&key, b"new")));
        let tags: Vec<_> = keys().map(|key| cluster.submit(stale, create_get(&key))).collect();
        cluster.run_for(Duration::from_secs(1));
        // The worker now reaches every server, and nobody else reaches the deposed one.
        let own_cuts = partition.cuts.iter().filter(|cut| cut.host == Some(stale));
        own_cuts.for_each(|&cut| cluster.network.heal_cut(cut));
        cluster.run_for(Duration::from_secs(1));

        partition.heal_cuts(&mut cluster);
        let expected = Ok(Response::Value(Some(b"new"[..].into())));
        stale_count +=
            tags.iter().filter(|&&tag| cluster.wait_for_completion(tag).result != expected).count();
        if seeded_bug.is_none() {
            cluster.finish();
        }
    }
    stale_count
}

#[test]
fn a_deposed_primary_never_answers_a_stale_worker() {
    assert_eq!(read_from_deposed_primaries(true, None), 0);
    assert_eq!(read_from_deposed_primaries(false, None), 0);
}

#[test]
fn a_read_that_no_witness_confirms_is_caught() {
    assert!(read_from_deposed_primaries(true, Some(SeededBug("witness-is-source"))) > 0);
}

/// Returns whether a stale worker answers a lookup from the deposed server at `server_index`, while the frame
/// of an earlier lookup has waited for much longer than the frame of its witness.
fn read_behind_confirmed_lookups(server_index: usize, seeded_bug: Option<SeededBug>) -> bool {
    let mut options = create_options(None, 8);
    options.network.batches_frames = true;
    options.network.seeded_bug = seeded_bug;
    let mut cluster = Cluster::new(1, options);
    let (workers, servers) = (cluster.connect_workers(3), cluster.get_servers());
    let (stale, writer, deposed) = (workers[0], workers[1], servers[server_index]);
    load_entries(&mut cluster, writer, 0..2000);
    cluster.run_for(Duration::from_secs(1));
    cluster.scan_all(stale);
    let key = create_key(1000);
    let cut = Cut { host: Some(stale), server: Some(deposed), direction: Some(Direction::Replies) };
    cluster.network.add_cut(cut);
    // The second frame for `deposed` waits behind the first.
    for _ in 0..2 {
        cluster.submit(stale, create_get(&key));
        cluster.run_for(Duration::from_millis(1));
    }

    let partition = Partition::depose_server(&mut cluster, stale, deposed, true);
    execute_all(&mut cluster, writer, [create_put(&key, b"new")]);
    let tag = cluster.submit(stale, create_get(&key));
    cluster.run_for(Duration::from_millis(1));
    cluster.network.heal_cut(cut);
    cluster.run_for(Duration::from_secs(1));
    partition.heal_cuts(&mut cluster);
    cluster.wait_for_completion(tag).result != Ok(Response::Value(Some(b"new"[..].into())))
}

#[test]
fn a_lookup_does_not_share_a_confirmation_that_was_sent_before_it_began() {
    for seeded_bug in [None, Some(SeededBug("reuse-earlier-confirmation"))] {
        let has_stale_answer = (0..3).any(|index| read_behind_confirmed_lookups(index, seeded_bug));
        assert_eq!(has_stale_answer, seeded_bug.is_some());
    }
}

/// A single write locks its leaf on the deposed primary, and finds the old value there.
#[test]
fn a_condition_never_fails_on_a_deposed_primary() {
    for seeded_bug in [None, Some(SeededBug("witness-is-source"))] {
        let mut options = create_options(None, 8);
        options.network.seeded_bug = seeded_bug;
        let mut cluster = Cluster::new(1, options);
        let (workers, servers) = (cluster.connect_workers(3), cluster.get_servers());
        let (stale, writer, deposed) = (workers[0], workers[1], servers[0]);
        load_entries(&mut cluster, writer, 0..40_000);
        cluster.run_for(Duration::from_secs(1));
        let keys = || (100..40_000).step_by(1000).map(create_key);
        execute_all(&mut cluster, stale, keys().map(|key| create_get(&key)));

        let partition = Partition::depose_server(&mut cluster, stale, deposed, true);
        execute_all(&mut cluster, writer, keys().map(|key| create_put(&key, b"new")));
        let create_swap = |key| {
            let (value, condition) =
                (Some(b"newer"[..].into()), Condition::Equals(b"new"[..].into()));
            Request::Write(Write { key, value, condition, return_previous: false })
        };
        let tags: Vec<_> = keys().map(|key| cluster.submit(stale, create_swap(key))).collect();
        cluster.run_for(Duration::from_secs(1));
        partition.heal_cuts(&mut cluster);
        let is_stale = tags.into_iter().any(|tag| {
            matches!(
                cluster.wait_for_completion(tag).result,
                Ok(Response::Written { applied: false, .. })
            )
        });
        assert_eq!(is_stale, seeded_bug.is_some());
    }
}

#[test]
fn a_lease_that_spans_two_epochs_is_caught() {
    assert!(read_from_deposed_primaries(false, Some(SeededBug("open-in-later-epoch"))) > 0);
}
