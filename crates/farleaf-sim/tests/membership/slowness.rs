//! Memory servers that answer much later than the others.

use std::time::Duration;

use farleaf_fabric::SeededBug;
use farleaf_membership::{AdminError, ChangeError, MemberState, add_server};
use farleaf_sim::{LinkSpeed, NetworkOptions, RequiredEvent, ServerFault, ServerId, Slowdown};

use crate::harness::Pool;

const SECOND: Duration = Duration::from_secs(1);
const SLOW: ServerId = ServerId(2);

/// Returns a pool whose workers keep the links busy, and that of the first member most.
fn create_pool(server_count: usize, seeded_bug: Option<SeededBug>) -> Pool {
    let link = LinkSpeed { message_time: Duration::from_micros(20), bytes_per_second: 4_000_000 };
    let options = NetworkOptions { server_link: Some(link), seeded_bug, ..Default::default() };
    let mut pool = Pool::new(1, server_count, options);
    pool.start_workers(8);
    pool.workers.iter().for_each(|(_, worker)| worker.extra_read_bytes.set(8 << 10));
    pool
}

#[test]
fn a_slow_member_is_named_and_keeps_its_replicas() {
    for fault in [ServerFault::Delay, ServerFault::Throttle] {
        let mut pool = create_pool(5, None);
        fault.inject(&mut pool.network, SLOW);
        pool.network.run_for(6 * SECOND);
        RequiredEvent::new("slow_member_reported").observe_network(&pool.network);
        let status = pool.get_status();
        assert_eq!((status.epoch, status.slow_servers), (1, vec![SLOW.get_address()]));

        // The pool still survives the loss of any other member.
        pool.network.kill_server(ServerId(1));
        pool.wait_for_members(4);
        pool.network.set_slowdown(SLOW, Slowdown::default());
        // A verdict lasts for 20 s after the last late sample.
        pool.network.run_for(21 * SECOND);
        assert_eq!(pool.wait_until_stable(4).slow_servers, [""; 0]);
        pool.check_writes();
    }
}

/// Restarts a server with a long delay, and returns how often it is admitted.
fn restart_distant_server(seeded_bug: Option<SeededBug>) -> u64 {
    let mut pool = create_pool(5, seeded_bug);
    ServerFault::Delay.inject(&mut pool.network, SLOW);
    pool.network.restart_server(SLOW);
    pool.network.run_for(10 * SECOND);
    pool.get_event_count("admission_chosen")
}

#[test]
fn a_restarted_server_with_a_long_delay_is_not_readmitted() {
    assert_eq!(restart_distant_server(None), 0);
    assert!(restart_distant_server(Some(SeededBug("readmit-slow-server"))) > 0);
}

fn create_delay(delay_ms: u64) -> Slowdown {
    Slowdown { delay: Duration::from_millis(delay_ms), ..Slowdown::default() }
}

/// Restarts a server with `slowdown`. Returns how often it is evicted in a minute, and whether it is a member then.
fn restart_slow_server(server_count: usize, slowdown: Slowdown) -> (u64, bool) {
    let mut pool = create_pool(server_count, None);
    pool.network.set_slowdown(SLOW, slowdown);
    pool.network.restart_server(SLOW);
    pool.network.run_for(60 * SECOND);
    let eviction_count = pool.get_event_count("eviction_chosen");
    let is_member = pool.get_event_count("admission_chosen") == eviction_count;
    pool.network.set_slowdown(SLOW, Slowdown::default());
    pool.wait_for_members(server_count);
    (eviction_count, is_member)
}

#[test]
fn a_slow_server_is_not_evicted_and_readmitted_repeatedly() {
    assert_eq!(restart_slow_server(3, create_delay(200)), (1, true));
    assert_eq!(restart_slow_server(3, create_delay(400)).0, 1);
    assert_eq!(restart_slow_server(3, create_delay(600)), (1, false));
    for server_count in [3, 5] {
        let throttle = Slowdown { time_factor: 64, ..Slowdown::default() };
        assert_eq!(restart_slow_server(server_count, throttle), (1, false));
    }
}

/// Loses two servers in turn, so that shards have no backup, and restarts one of them with `slowdown`. It must
/// neither stop the pool nor be evicted again. Returns whether every shard has a backup after a minute.
fn restart_only_candidate(server_count: usize, slowdown: Slowdown) -> bool {
    let mut pool = create_pool(server_count, None);
    pool.network.kill_server(SLOW);
    pool.wait_until_stable(server_count - 1);
    pool.network.kill_server(ServerId(1));
    if server_count == 3 {
        // Of two members, neither evicts the other.
        pool.run_recovery(true).unwrap();
    }
    pool.wait_for_members(server_count - 2);
    let eviction_count = pool.get_event_count("eviction_chosen");
    pool.network.set_slowdown(SLOW, slowdown);
    pool.network.restart_server(SLOW);
    pool.network.run_for(60 * SECOND);
    let status = pool.get_status();
    assert_eq!(
        (status.is_stopped, pool.get_event_count("eviction_chosen")),
        (false, eviction_count),
        "{slowdown:?}"
    );
    pool.network.set_slowdown(SLOW, Slowdown::default());
    pool.check_writes();
    status.degraded_shards == 0
}

#[test]
fn a_slow_server_restores_the_redundancy_if_no_other_has_room() {
    for (server_count, delay_ms) in [(3, 200), (3, 400), (5, 200), (5, 400)] {
        assert!(restart_only_candidate(server_count, create_delay(delay_ms)), "{delay_ms} ms");
    }
}

/// journal/bug-slow-server-readmitted-repeatedly.md
#[test]
#[should_panic(expected = "known issue: a very slow server gets no backups")]
fn a_very_slow_server_restores_the_redundancy_if_no_other_has_room() {
    let slowdowns = [create_delay(600), Slowdown { time_factor: 64, ..Slowdown::default() }];
    let results = [3, 5].map(|count| slowdowns.map(|it| restart_only_candidate(count, it)));
    assert_eq!(results, [[true; 2]; 2], "known issue: a very slow server gets no backups");
}

#[test]
fn an_addition_does_not_admit_a_very_slow_server_twice() {
    let mut pool = create_pool(4, None);
    let server = pool.network.add_server();
    // Up to a factor of 36, it depends on the seed whether the server is evicted at all.
    pool.network.set_slowdown(server, Slowdown { time_factor: 48, ..Slowdown::default() });
    let (addresses, address) = (pool.get_addresses(), server.get_address());
    let error = AdminError::Invalid(ChangeError::TooSlow { address: address.clone() });
    let result = pool.network.run_task(async move |it| add_server(&it, &addresses, &address).await);
    assert_eq!((result, pool.get_event_count("admission_chosen")), (Err(error), 1));
    pool.check_writes();
}

/// journal/bug-throttled-server-not-named.md
#[test]
#[should_panic(expected = "known issue: a member that answers within 20 ms is not named")]
fn a_member_that_is_many_times_slower_than_the_others_is_named() {
    let mut pool = Pool::with_workers(1, 5, 8);
    pool.network.set_slowdown(SLOW, create_delay(12));
    pool.network.run_for(20 * SECOND);
    let status = pool.get_status();
    assert_eq!(status.epoch, 1);
    let expected = [SLOW.get_address()];
    assert_eq!(
        status.slow_servers, expected,
        "known issue: a member that answers within 20 ms is not named"
    );
}

#[test]
fn a_slow_member_of_three_is_named() {
    let mut pool = create_pool(3, None);
    ServerFault::Delay.inject(&mut pool.network, SLOW);
    pool.network.run_for(6 * SECOND);
    let status = pool.get_status();
    assert_eq!((status.epoch, status.memory_servers[SLOW.0].state), (1, MemberState::Slow));
}

/// Saturates the link of the first member, and returns the number of times that a member is named.
fn overload_one_server(seeded_bug: Option<SeededBug>) -> u64 {
    let mut pool = create_pool(5, seeded_bug);
    pool.workers.iter().for_each(|(_, worker)| worker.extra_read_bytes.set(128 << 10));
    pool.network.run_for(10 * SECOND);
    pool.get_event_count("slow_member_reported")
}

#[test]
fn a_server_that_is_late_because_it_is_the_busiest_is_not_reported() {
    assert_eq!(overload_one_server(None), 0);
    assert!(overload_one_server(Some(SeededBug("report-busiest"))) > 0);
}
