//! Full links end no lease and evict no server. The 2 s bound on the locks of a failed worker still holds on them.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_sim::requests::{ALL_KEYS, create_get, create_put};
use farleaf_sim::{
    Cluster, Cut, Direction, DiskOptions, HostId, KeyOrder, LOCK_RECOVERY_TIME, LinkSpeed, Load,
    ServerId, Slowdown,
};

use crate::support::{create_options, execute_all};

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const STEP_TIME: Duration = Duration::from_millis(4);

fn count_lost_sessions(cluster: &Cluster) -> u64 {
    cluster.network.get_event_count("session_failed")
}

/// Returns a cluster with four workers, and their load of ascending inserts.
fn start_inserts(seed: u64, seeded_bug: Option<SeededBug>) -> (Cluster, Load) {
    let mut options = create_options(None, 64);
    options.network.memory.scratch_slot_bytes = 2 << 20;
    (options.server_count, options.engine.timeout) = (4, 60 * SECOND);
    (options.network.batches_frames, options.network.seeded_bug) = (true, seeded_bug);
    options.network.round_trip = 3 * MILLISECOND;
    let mut cluster = Cluster::new(seed, options);
    cluster.connect_workers(4);
    let mut load = Load::from_inserts(KeyOrder::Ascending, 1, 4);
    load.budget = usize::MAX;
    load.run_for(&mut cluster, SECOND);
    (cluster, load)
}

fn set_delay(cluster: &mut Cluster, servers: &[ServerId], delay: Duration) {
    for &server in servers {
        cluster.network.set_slowdown(server, Slowdown { delay, ..Slowdown::default() });
    }
}

/// Returns the lost sessions while the queues of the first `server_count` servers grow to 2.5 s.
fn grow_queues(server_count: usize, seeded_bug: Option<SeededBug>) -> u64 {
    let (mut cluster, mut load) = start_inserts(1, seeded_bug);
    let servers = &cluster.get_servers()[..server_count];
    for step in 1..=100 {
        set_delay(&mut cluster, servers, step * 25 * MILLISECOND);
        load.run_for(&mut cluster, 100 * MILLISECOND);
    }
    load.run_for(&mut cluster, 5 * SECOND);
    let lost_count = count_lost_sessions(&cluster);
    set_delay(&mut cluster, servers, Duration::ZERO);
    cluster.finish();
    lost_count
}

#[test]
fn no_lease_expires_behind_a_queue_that_is_longer_than_the_lease_timeout() {
    for server_count in [1, 4] {
        assert_eq!(grow_queues(server_count, None), 0, "{server_count} servers");
        assert_ne!(grow_queues(server_count, Some(SeededBug("heartbeat-waits-for-reply"))), 0);
    }
}

/// The ping of a suspicion waits behind the frame in flight, so it takes two of these round trips.
#[test]
fn a_late_reply_clears_a_suspect() {
    let count_votes = |seeded_bug| {
        let (mut cluster, mut load) = start_inserts(1, seeded_bug);
        set_delay(&mut cluster, &[ServerId(1)], 340 * MILLISECOND);
        load.run_for(&mut cluster, 3 * SECOND);
        assert_ne!(cluster.network.get_event_count("member_silent"), 0);
        cluster.network.get_event_count("suspect_reported") + count_lost_sessions(&cluster)
    };
    assert_eq!(count_votes(None), 0);
    assert_ne!(count_votes(Some(SeededBug("suspect-needs-new-reply"))), 0);
}

/// The stall lengthens the silence timeout to 3 s, so only the end of the heartbeats can end the lease in time.
#[test]
fn a_holder_whose_replies_from_one_server_are_cut_off_after_a_stall_frees_its_locks_within_2_s() {
    for server in (0..4).map(ServerId) {
        let (mut cluster, mut load) = start_inserts(1, None);
        let (holder, servers) = (cluster.find_busiest_holder(), cluster.get_servers());
        let lease = cluster.get_lease(holder).unwrap();
        cluster.network.set_host_paused(holder, true);
        for is_paused in [true, false] {
            servers.iter().for_each(|&it| cluster.network.set_server_paused(it, is_paused));
            cluster.run_for(400 * MILLISECOND);
        }
        cluster.network.set_host_paused(holder, false);
        load.run_for(&mut cluster, 50 * MILLISECOND);
        assert!(cluster.list_lock_holders().contains(&lease));

        let direction = Some(Direction::Replies);
        let cut = Cut { host: Some(holder), server: Some(server), direction };
        cluster.network.add_cut(cut);
        cluster.run_for(LOCK_RECOVERY_TIME - 200 * MILLISECOND);

        assert!(!cluster.list_lock_holders().contains(&lease), "{server:?}");
        cluster.network.heal_cut(cut);
        cluster.finish();
    }
}

/// journal/bug-stall-ends-sessions.md
#[test]
fn a_stall_of_all_memory_servers_ends_no_session() {
    let (mut cluster, mut load) = start_inserts(1, None);
    for is_paused in [true, false] {
        for server in cluster.get_servers() {
            cluster.network.set_server_paused(server, is_paused);
        }
        load.run_for(&mut cluster, 5 * SECOND);
    }
    assert_eq!(cluster.wait_for_recovery().epoch, 1);
    assert_eq!((count_lost_sessions(&cluster), cluster.get_counts().unknown), (0, 0));
    cluster.finish();
}

/// Stalls all servers, or only their disks, for 20 s. They stop and continue 50 ms apart. Returns the lost sessions.
fn stall_servers_in_turn(server_count: usize, is_disk_stall: bool) -> u64 {
    let mut options = create_options(None, 16);
    let disk = DiskOptions { sync_time: MILLISECOND, log_bytes: 4 << 20 };
    (options.server_count, options.network.disk) = (server_count, Some(disk));
    options.engine.timeout = 60 * SECOND;
    let mut cluster = Cluster::new(1, options);
    cluster.connect_workers(3);
    let mut load = Load::from_inserts(KeyOrder::Ascending, 1, 4);
    load.budget = usize::MAX;
    load.run_for(&mut cluster, SECOND);
    for (is_stalled, duration) in [(true, 20 * SECOND), (false, SECOND)] {
        for server in cluster.get_servers() {
            match is_disk_stall {
                true => cluster.network.set_disk_stalled(server, is_stalled),
                false => cluster.network.set_server_paused(server, is_stalled),
            }
            load.run_for(&mut cluster, 50 * MILLISECOND);
        }
        load.run_for(&mut cluster, duration);
        let has_session = |&worker: &HostId| cluster.get_lease(worker).is_some();
        assert!(cluster.get_workers().iter().all(|it| has_session(it) != is_stalled));
    }
    assert_eq!(cluster.wait_for_recovery().epoch, 1);
    let lost_count = count_lost_sessions(&cluster);
    cluster.finish();
    lost_count
}

#[test]
fn a_long_stall_of_all_memory_servers_with_redo_logs_ends_no_session() {
    assert_eq!([3, 6].map(|server_count| stall_servers_in_turn(server_count, false)), [0, 0]);
}

/// The servers answer reads for up to a second more, so two are silent before the others (journal/bug-stall-ends-sessions.md).
#[test]
#[should_panic(expected = "known issue: a stall of all disks ends the sessions")]
fn a_stall_of_all_disks_ends_no_session() {
    let lost_count = stall_servers_in_turn(4, true);
    assert!(lost_count == 0, "known issue: a stall of all disks ends the sessions");
}

#[test]
fn a_suspended_worker_ends_its_listings_of_fences_and_closes_at_once() {
    let (mut cluster, _) = start_inserts(1, None);
    let worker = cluster.connect_worker();
    cluster.get_servers().into_iter().for_each(|it| cluster.network.set_server_paused(it, true));
    let mut earlier = cluster.request_fences(worker, &ALL_KEYS);
    cluster.run_for(2 * SECOND);
    let mut later = cluster.request_fences(worker, &ALL_KEYS);
    assert!(earlier.try_recv().is_err() && later.try_recv().is_err());
    cluster.close_worker(worker);
    cluster.run_for(MILLISECOND);
    assert!(!cluster.network.is_host_running(worker));
}

/// The holder cannot tell this from a stall of all servers, so it closes no connection.
#[test]
fn a_holder_whose_replies_from_all_servers_are_cut_off_frees_its_locks_within_2_s() {
    for seed in 0..4 {
        let (mut cluster, mut load) = start_inserts(seed, None);
        let holder = cluster.find_busiest_holder();
        let lease = cluster.get_lease(holder).unwrap();
        assert!(cluster.list_lock_holders().contains(&lease));
        let cut = Cut { host: Some(holder), server: None, direction: Some(Direction::Replies) };
        cluster.network.add_cut(cut);
        load.run_for(&mut cluster, LOCK_RECOVERY_TIME - 400 * MILLISECOND);
        assert!(!cluster.list_lock_holders().contains(&lease), "seed {seed}");
        cluster.network.heal_cut(cut);
        cluster.finish();
    }
}

/// Returns a cluster, its holder, and one step of a load in which that holder also reads large values at 4 MB/s.
/// The round trips of the holder grow to about a second, and those of the other workers stay at 3 ms.
fn fill_holder_links(
    seed: u64,
    seeded_bug: Option<SeededBug>,
) -> (Cluster, HostId, impl FnMut(&mut Cluster)) {
    const READ_COUNT: u8 = 64;
    let (mut cluster, mut load) = start_inserts(seed, seeded_bug);
    let holder = cluster.find_busiest_holder();
    let keys = (0..READ_COUNT).map(|index| [0, 0, index]);
    execute_all(&mut cluster, holder, keys.clone().map(|key| create_put(&key, &[1; 60_000])));
    cluster.network.set_host_rate(holder, Some(4_000_000));
    let (mut tags, mut keys) = (Vec::new(), keys.cycle());
    let run_step = move |cluster: &mut Cluster| {
        tags.retain(|&tag| cluster.is_pending(tag));
        if tags.len() < READ_COUNT.into() {
            tags.push(cluster.submit(holder, create_get(&keys.next().unwrap())));
        }
        load.run_for(cluster, STEP_TIME);
    };
    (cluster, holder, run_step)
}

#[test]
fn a_holder_with_full_links_keeps_its_lease() {
    let count_events = |seed, seeded_bug| {
        let (mut cluster, _, mut run_step) = fill_holder_links(seed, seeded_bug);
        (0..1000).for_each(|_| run_step(&mut cluster));
        ["holder_revoked", "session_failed"].map(|name| cluster.network.get_event_count(name))
    };
    for seed in 0..4 {
        assert_eq!(count_events(seed, None), [0, 0], "seed {seed}");
    }
    let seeded_bug = Some(SeededBug("full-links-count-as-distance"));
    assert!((0..16).any(|seed| count_events(seed, seeded_bug)[0] > 0));
}

#[test]
fn a_holder_with_full_links_that_is_paused_repeatedly_frees_its_locks_within_2_s() {
    for pause_step_count in [50, 100, 225] {
        let (mut cluster, holder, mut run_step) = fill_holder_links(1, None);
        let lease = cluster.get_lease(holder).unwrap();
        let has_lock = |cluster: &Cluster| {
            cluster.network.list_lock_words().iter().any(|word| word.holder == lease)
        };
        (0..125).for_each(|_| run_step(&mut cluster));
        assert!(has_lock(&cluster));
        for step in 1..LOCK_RECOVERY_TIME.as_millis() / STEP_TIME.as_millis() {
            if step % pause_step_count == 0 {
                cluster.network.set_host_paused(holder, false);
                cluster.run_for(MILLISECOND / 10);
            }
            cluster.network.set_host_paused(holder, true);
            run_step(&mut cluster);
        }
        assert!(!has_lock(&cluster), "pauses of {pause_step_count} steps");
    }
}

/// journal/bug-full-links-revoke-holders.md
#[test]
#[should_panic(expected = "known issue: a holder with a slow full link loses its lease")]
fn a_holder_whose_full_link_carries_500_kb_per_second_keeps_its_lease() {
    let (mut cluster, holder, mut run_step) = fill_holder_links(0, None);
    cluster.network.set_host_rate(holder, Some(500_000));
    (0..1500).for_each(|_| run_step(&mut cluster));
    let lost_count = cluster.get_statistics(holder).sessions_lost;
    assert!(lost_count == 0, "known issue: a holder with a slow full link loses its lease");
}

/// The replies to one worker occupy the link of a server for over a second (journal/bug-full-links-end-leases.md).
#[test]
#[should_panic(expected = "known issue: a burst on the link of a server ends leases")]
fn a_burst_on_the_link_of_a_server_ends_no_session() {
    let (mut cluster, mut load) = start_inserts(1, None);
    let reader = cluster.connect_worker();
    let keys = (0..=255).map(|index| [0, 0, index]);
    execute_all(&mut cluster, reader, keys.clone().map(|key| create_put(&key, &[1; 60_000])));
    let speed = LinkSpeed { message_time: Duration::ZERO, bytes_per_second: 200_000 };
    cluster.network.options.server_link = Some(speed);
    keys.for_each(|key| _ = cluster.submit(reader, create_get(&key)));
    load.run_for(&mut cluster, 6 * SECOND);
    let lost_count = count_lost_sessions(&cluster);
    assert!(lost_count == 0, "known issue: a burst on the link of a server ends leases");
}
