//! A worker that cannot commit promptly holds no contended leaf, whatever the reason.

use std::collections::BTreeMap;
use std::time::Duration;

use farleaf_sim::requests::create_put;
use farleaf_sim::{
    Cluster, ClusterOptions, Crash, Cut, HostId, LOCK_RECOVERY_TIME, RequiredEvent, ServerId,
    Slowdown,
};
use fastrand::Rng;

use crate::support::{create_options, create_value};

const STEP: Duration = Duration::from_millis(2);
const DELAY: Duration = Duration::from_millis(300);
const SECOND: Duration = Duration::from_secs(1);
const TAIL_COUNT: u8 = 4;

/// Submits inserts at random tails for `duration`: in each step one to the first of `workers`, and six to each
/// other one. Returns the sorted latencies of the first. `inject_fault` gets the elapsed time before each step.
fn measure_inserts(
    cluster: &mut Cluster,
    workers: &[HostId],
    duration: Duration,
    mut inject_fault: impl FnMut(&mut Cluster, Duration),
) -> Vec<Duration> {
    let start = cluster.network.get_time();
    let (mut random, mut start_times, mut latencies) =
        (Rng::with_seed(start.0), BTreeMap::new(), Vec::new());
    while cluster.network.get_time() < start + duration || !start_times.is_empty() {
        let now = cluster.network.get_time();
        inject_fault(cluster, now - start);
        let bursts = workers[1..].iter().flat_map(|worker| [worker; 6]);
        for (index, &worker) in (now.0..).zip(bursts.chain(&workers[..1])) {
            let key = [&[random.u8(..TAIL_COUNT)][..], &index.to_be_bytes()].concat();
            let tag = cluster.submit(worker, create_put(&key, &create_value(index)));
            if worker == workers[0] && now < start + duration {
                start_times.insert(tag, now);
            }
        }
        cluster.run_for(STEP);
        let started = cluster.take_completions().filter_map(|it| start_times.remove(&it.tag));
        latencies.extend(started.map(|started_at| now + STEP - started_at));
    }
    latencies.sort_unstable();
    latencies
}

/// Returns a cluster and its workers, of which all but the first hold the tails.
fn create_holders(holder_count: usize, max_node_entries: Option<usize>) -> (Cluster, Vec<HostId>) {
    create_holders_in(create_options(max_node_entries, 32), holder_count)
}

fn create_holders_in(mut options: ClusterOptions, holder_count: usize) -> (Cluster, Vec<HostId>) {
    (options.server_count, options.engine.timeout) = (4, 10 * SECOND);
    options.network.batches_frames = true;
    options.network.memory.scratch_slot_bytes = 2 << 20;
    let mut cluster = Cluster::new(1, options);
    let workers = cluster.connect_workers(1 + holder_count);
    measure_inserts(&mut cluster, &[&workers[1..2], &workers[1..]].concat(), SECOND, |_, _| {});
    measure_inserts(&mut cluster, &workers, SECOND, |_, _| {});
    assert_ne!(cluster.find_busiest_holder(), workers[0]);
    (cluster, workers)
}

/// Asserts that the first worker no longer waits for the others some seconds after their fault has begun.
#[track_caller]
fn assert_prompt_inserts(cluster: &mut Cluster, workers: &[HostId]) {
    measure_inserts(cluster, workers, 6 * SECOND, |_, _| {});
    let latencies = measure_inserts(cluster, workers, 4 * SECOND, |_, _| {});
    let p90 = latencies[latencies.len() * 9 / 10];
    assert!(p90 < DELAY / 4, "the p90 is {p90:?}");
}

#[test]
fn a_holder_with_one_slow_link_gives_up_its_leaves() {
    for server in (0..4).map(ServerId) {
        let (mut cluster, workers) = create_holders(1, None);
        cluster.network.set_link_delay(workers[1], server, DELAY);
        assert_prompt_inserts(&mut cluster, &workers);
        cluster.network.set_link_delay(workers[1], server, Duration::ZERO);
        cluster.finish();
    }
}

#[test]
fn a_slow_majority_of_the_workers_gives_up_its_leaves() {
    let (mut cluster, workers) = create_holders(4, None);
    workers[1..].iter().for_each(|&worker| cluster.network.set_host_delay(worker, DELAY));
    assert_prompt_inserts(&mut cluster, &workers);
    workers[1..].iter().for_each(|&worker| cluster.network.set_host_delay(worker, Duration::ZERO));
    cluster.finish();
}

#[test]
fn a_slow_worker_that_has_never_held_a_leaf_finds_that_it_is_slow() {
    let (mut cluster, workers) = create_holders(1, None);
    let newcomer = cluster.connect_worker();
    cluster.network.set_host_delay(newcomer, DELAY);
    measure_inserts(&mut cluster, &[newcomer, workers[1]], 4 * SECOND, |_, _| {});
    assert_eq!(cluster.network.get_event_count("worker_slow"), 1);
    cluster.network.set_host_delay(newcomer, Duration::ZERO);
    cluster.finish();
}

#[test]
fn a_holder_that_is_paused_again_and_again_frees_its_locks_within_2_s() {
    let mut event = RequiredEvent::new("holder_revoked");
    let periods = [400, 650, 800, 850, 900].map(Duration::from_millis);
    // Small nodes make most commits split, which takes several steps.
    for (period, max_entries) in periods.into_iter().flat_map(|it| [(it, None), (it, Some(4))]) {
        let (mut cluster, workers) = create_holders(1, max_entries);
        let latencies = measure_inserts(&mut cluster, &workers, 2 * SECOND, |cluster, elapsed| {
            // It runs for less than a round trip, which renews its lease.
            cluster.network.set_host_paused(workers[1], false);
            if !elapsed.is_zero() && elapsed.as_millis() % period.as_millis() < STEP.as_millis() {
                cluster.run_for(Duration::from_micros(100));
            }
            cluster.network.set_host_paused(workers[1], true);
        });
        assert!(latencies.last() < Some(&LOCK_RECOVERY_TIME), "{:?}", latencies.last());
        event.observe_network(&cluster.network);
        cluster.network.set_host_paused(workers[1], false);
        cluster.finish();
    }
}

#[test]
fn a_memory_server_that_is_slow_for_all_workers_makes_none_of_them_late() {
    for server in (0..4).map(ServerId) {
        let (mut cluster, workers) = create_holders(2, None);
        cluster.network.set_slowdown(server, Slowdown { delay: DELAY, time_factor: 1 });
        measure_inserts(&mut cluster, &workers, 5 * SECOND, |_, _| {});
        assert_eq!(cluster.network.get_event_count("holder_revoked"), 0);
    }
}

/// Returns the longest insert while the holder repeats `pauses_ms`, and runs for less than a round trip in between.
fn measure_longest(pauses_ms: &[u64]) -> Duration {
    measure_paused_holder(create_holders(1, Some(4)), pauses_ms, Duration::from_micros(100))
}

/// Returns the longest insert while the holders repeat `pauses_ms` together, and run for `run_time` in between.
fn measure_paused_holder(
    (mut cluster, workers): (Cluster, Vec<HostId>),
    pauses_ms: &[u64],
    run_time: Duration,
) -> Duration {
    measure_pauses(&mut cluster, &workers, pauses_ms, run_time)
}

fn measure_pauses(
    cluster: &mut Cluster,
    workers: &[HostId],
    pauses_ms: &[u64],
    run_time: Duration,
) -> Duration {
    let set_holders_paused = |cluster: &mut Cluster, is_paused| {
        workers[1..].iter().for_each(|&worker| cluster.network.set_host_paused(worker, is_paused));
    };
    let mut pauses = pauses_ms.iter().cycle().map(|&it| Duration::from_millis(it));
    let mut resume_at = pauses.next().unwrap();
    let latencies = measure_inserts(cluster, workers, 2 * SECOND, |cluster, elapsed| {
        if elapsed >= resume_at {
            resume_at += pauses.next().unwrap();
            set_holders_paused(cluster, false);
            cluster.run_for(run_time);
        }
        set_holders_paused(cluster, true);
    });
    set_holders_paused(cluster, false);
    cluster.finish();
    *latencies.last().unwrap()
}

/// Each pause is shorter than the lease time.
#[test]
fn a_holder_frees_its_locks_within_2_s_whatever_the_lengths_of_its_pauses() {
    let patterns: [&[u64]; 18] = [
        &[990],
        &[950],
        &[550, 990],
        &[700, 990],
        &[900, 100],
        &[990, 20],
        &[240, 240, 240, 990],
        &[240],
        &[200],
        &[100],
        &[990, 240],
        &[650, 990],
        &[590, 990],
        &[990, 380],
        &[990, 100, 990],
        &[240, 990],
        &[990, 60, 60, 380],
        &[100, 100, 100, 990],
    ];
    let latencies = patterns.map(|pattern| (pattern, measure_longest(pattern)));
    // The rest is the margin for a slower network.
    assert!(latencies.iter().all(|it| it.1 < LOCK_RECOVERY_TIME * 7 / 8), "{latencies:?}");
}

/// Returns the longest insert of a worker whose first one begins during a pause of the holder.
fn measure_first_sender(pause_ms: u64, run_time_us: u64) -> Duration {
    let (mut cluster, workers) = create_holders(1, Some(4));
    measure_inserts(&mut cluster, &[workers[1]; 2], 4 * SECOND, |_, _| {});
    measure_paused_holder((cluster, workers), &[pause_ms], Duration::from_micros(run_time_us))
}

/// The holder runs for three round trips between its pauses.
#[test]
fn a_first_sender_waits_no_longer_for_a_paused_holder_than_a_known_one() {
    let longest = measure_first_sender(990, 1600);
    assert!(longest < LOCK_RECOVERY_TIME * 7 / 8, "{longest:?}");
}

/// The holder would need two round trips to see the request.
#[test]
fn a_holder_that_runs_for_less_than_a_round_trip_frees_its_locks_for_a_first_sender_within_2_s() {
    let longest = measure_first_sender(950, 100);
    assert!(longest < LOCK_RECOVERY_TIME, "{longest:?}");
}

/// Returns the longest insert while four workers, which take turns on the leaves, are paused together.
fn measure_paused_workers(pause_ms: u64) -> Duration {
    measure_paused_holder(create_holders(4, Some(4)), &[pause_ms], Duration::from_micros(1100))
}

/// As [`measure_paused_workers`], in a pool that does not fill.
fn measure_paused_workers_with_room(pause_ms: u64) -> Duration {
    let (mut cluster, workers) = create_holders_in(create_options(Some(4), 128), 4);
    let longest = measure_pauses(&mut cluster, &workers, &[pause_ms], Duration::from_micros(1100));
    // In a full pool an insert fails without a lock, or waits for nodes instead of one. The backlog of a run that
    // misses the bound can fill the pool afterwards.
    assert!(longest >= LOCK_RECOVERY_TIME || cluster.network.get_event_count("pool_full") == 0);
    longest
}

/// Each length takes seconds, so several threads share them (journal/bug-pauses-below-lease-time.md).
#[test]
fn four_workers_delay_no_insert_of_another_for_2_s_whatever_the_length_of_their_pauses() {
    const THREAD_COUNT: usize = 6;
    let check_pauses = |offset| {
        for pause_ms in (100..250).skip(offset).step_by(THREAD_COUNT) {
            let longest = measure_paused_workers_with_room(pause_ms);
            assert!(longest < LOCK_RECOVERY_TIME, "an insert took {longest:?} at {pause_ms} ms");
        }
    };
    std::thread::scope(|scope| {
        (0..THREAD_COUNT).for_each(|offset| _ = scope.spawn(move || check_pauses(offset)));
    });
}

#[test]
fn four_workers_with_short_pauses_delay_no_insert_of_another_for_2_s() {
    let latencies = [100, 150, 200, 240, 400, 950].map(measure_paused_workers);
    assert!(latencies.iter().all(|&it| it < LOCK_RECOVERY_TIME), "{latencies:?}");
}

/// With these pauses, a worker locks the leaves just after the leases of the others have been revoked.
#[test]
fn four_paused_workers_that_take_turns_on_a_lock_delay_no_insert_of_another_for_2_s() {
    let latencies = [112, 184, 238].map(measure_paused_workers_with_room);
    assert!(latencies.iter().all(|&it| it < LOCK_RECOVERY_TIME), "{latencies:?}");
}

#[test]
fn a_paused_holder_frees_its_locks_within_2_s_for_a_sender_that_was_paused_before() {
    let measure = |sender_pause_count| {
        let (mut cluster, workers) = create_holders(1, Some(4));
        for _ in 0..sender_pause_count {
            cluster.network.set_host_paused(workers[0], true);
            cluster.run_for(SECOND / 5);
            cluster.network.set_host_paused(workers[0], false);
            measure_inserts(&mut cluster, &workers, 5 * STEP, |_, _| {});
        }
        measure_paused_holder((cluster, workers), &[700], Duration::from_micros(100))
    };
    assert!(measure(0) < LOCK_RECOVERY_TIME);
    let longest = measure(3);
    assert!(longest < LOCK_RECOVERY_TIME, "{longest:?}");
}

#[test]
fn a_paused_holder_frees_its_locks_within_2_s_for_a_distant_sender() {
    let (mut cluster, workers) = create_holders(1, Some(4));
    cluster.network.set_host_delay(workers[0], Duration::from_millis(50));
    measure_inserts(&mut cluster, &workers, SECOND, |_, _| {});
    let (lease, mut freed_after) = (cluster.get_lease(workers[1]).unwrap(), None);
    measure_inserts(&mut cluster, &workers, 2 * SECOND, |cluster, elapsed| {
        if elapsed.as_millis() % 380 < STEP.as_millis() {
            cluster.network.set_host_paused(workers[1], false);
            cluster.run_for(Duration::from_micros(100));
            cluster.network.set_host_paused(workers[1], true);
            if !cluster.list_lock_holders().contains(&lease) {
                freed_after.get_or_insert(elapsed);
            }
        }
    });
    assert!(freed_after.is_some_and(|it| it < LOCK_RECOVERY_TIME), "{freed_after:?}");
}

/// Returns the lost sessions of four holders that are paused repeatedly, with the memory servers if `is_shared`.
fn count_lost_holder_sessions(pause_ms: u128, run_ms: u128, is_shared: bool) -> u64 {
    let (mut cluster, workers) = create_holders(4, None);
    let duration = 4 * SECOND;
    measure_inserts(&mut cluster, &workers, duration + SECOND, |cluster, elapsed| {
        let is_paused = elapsed < duration && elapsed.as_millis() % (pause_ms + run_ms) < pause_ms;
        workers[1..].iter().for_each(|&worker| cluster.network.set_host_paused(worker, is_paused));
        for server in cluster.get_servers() {
            cluster.network.set_server_paused(server, is_paused && is_shared);
        }
    });
    workers.iter().map(|&it| cluster.get_statistics(it).sessions_lost).sum()
}

/// Returns the revocations, proxies and failed sessions while the work of a holder takes 350 times the usual time.
/// Unless `has_work_clock`, it cannot tell that time from a pause.
fn count_busy_holder_events(has_work_clock: bool) -> [u64; 3] {
    let (mut cluster, workers) = create_holders(1, None);
    let holder = cluster.find_busiest_holder();
    cluster.network.set_processor_time(holder, Some(35_000));
    if !has_work_clock {
        cluster.network.get_fabric(holder).set_work_clock(Duration::default);
    }
    measure_inserts(&mut cluster, &workers, 5 * SECOND, |cluster, elapsed| {
        // One real pause starts a series.
        cluster.network.set_host_paused(holder, (1000..1400).contains(&elapsed.as_millis()));
    });
    ["holder_revoked", "worker_slow", "session_failed"]
        .map(|it| cluster.network.get_event_count(it))
}

#[test]
fn a_busy_holder_keeps_its_lease_and_its_leaves() {
    assert_ne!(count_busy_holder_events(false), [0; 3]);
    assert_eq!(count_busy_holder_events(true), [0; 3]);
}

#[test]
fn a_cpu_quota_ends_no_session() {
    assert_eq!(count_lost_holder_sessions(80, 20, false), 0);
}

#[test]
fn pauses_that_the_holders_share_with_the_memory_servers_end_no_session() {
    assert_eq!(count_lost_holder_sessions(300, 2, true), 0);
}

/// The timers of a holder miss some of the short pauses after the long one.
#[test]
fn a_holder_frees_its_locks_within_2_s_under_random_series_of_short_and_long_pauses() {
    let mut random = Rng::with_seed(1);
    let mut draw_pause = |_| match random.u8(..5) {
        0 => random.u64(500..990),
        1 => random.u64(100..400),
        _ => random.u64(10..80),
    };
    for _ in 0..24 {
        let mut pattern = [0; 8].map(&mut draw_pause);
        pattern[0] = 600 + pattern[0] % 390;
        let longest = measure_longest(&pattern);
        assert!(longest < LOCK_RECOVERY_TIME, "{pattern:?}: {longest:?}");
    }
}

#[test]
fn one_pause_of_a_holder_or_of_the_whole_machine_ends_no_session() {
    let mut event = RequiredEvent::new("pause_reported");
    let machine_pauses = [650, 750, 950, 3000].map(|pause_ms| (pause_ms, true));
    for (pause_ms, is_machine) in machine_pauses.into_iter().chain([(650, false), (750, false)]) {
        let (mut cluster, workers) = create_holders(1, Some(4));
        let lease = cluster.get_lease(workers[1]);
        // The second pause finds the lease timeout restored.
        for _ in 0..2 {
            let mut has_paused = false;
            measure_inserts(&mut cluster, &workers, 5 * SECOND, |cluster, elapsed| {
                if elapsed > SECOND && !std::mem::replace(&mut has_paused, true) {
                    set_paused(cluster, &workers, is_machine, true);
                    cluster.run_for(Duration::from_millis(pause_ms));
                    set_paused(cluster, &workers, is_machine, false);
                }
            });
        }
        event.observe_network(&cluster.network);
        assert_eq!(cluster.get_lease(workers[1]), lease, "{pause_ms} ms, is_machine: {is_machine}");
        assert_eq!(cluster.get_counts().unknown, 0);
        cluster.finish();
    }
}

/// Pauses all workers and servers for each of `pauses_ms`, with two round trips in between, and runs the load for
/// 5 s more. Returns the number of sessions that have ended.
fn count_ended_sessions(pauses_ms: &[u64]) -> u64 {
    count_ended_sessions_in(create_holders(2, None), pauses_ms)
}

fn count_ended_sessions_in(
    (mut cluster, workers): (Cluster, Vec<HostId>),
    pauses_ms: &[u64],
) -> u64 {
    // Each worker locks other tails, so each has senders.
    cluster.run_for(SECOND);
    for index in 0..4 * u64::from(TAIL_COUNT) {
        let (tail, time) = (index as u8 % TAIL_COUNT, cluster.network.get_time().0 + index);
        let key = [&[tail][..], &time.to_be_bytes()].concat();
        cluster.submit(workers[usize::from(tail) % workers.len()], create_put(&key, b""));
    }
    cluster.run_for(2 * STEP);
    let mut pauses = pauses_ms.iter().map(|&it| Duration::from_millis(it));
    measure_inserts(&mut cluster, &workers, SECOND, |cluster, elapsed| {
        for pause in pauses.by_ref().take(if elapsed > SECOND / 2 { usize::MAX } else { 0 }) {
            set_paused(cluster, &workers, true, true);
            cluster.run_for(pause);
            set_paused(cluster, &workers, true, false);
            cluster.run_for(STEP / 2);
        }
    });
    measure_inserts(&mut cluster, &workers, 5 * SECOND, |_, _| {});
    workers.iter().map(|&it| cluster.get_statistics(it).sessions_lost).sum()
}

#[test]
fn two_long_pauses_of_the_whole_machine_end_no_session() {
    let counts = [400, 900, 1400].map(|pause_ms| count_ended_sessions(&[pause_ms; 2]));
    assert_eq!(counts, [0; 3]);
}

#[test]
fn short_pauses_of_the_whole_machine_end_no_session() {
    assert_eq!([&[950, 150, 150, 150][..], &[200; 8]].map(count_ended_sessions), [0, 0]);
}

#[test]
fn pauses_of_the_whole_machine_end_no_session_after_an_earlier_slow_round_trip() {
    let (mut cluster, workers) = create_holders(2, None);
    measure_inserts(&mut cluster, &workers, 3 * SECOND, |cluster, elapsed| {
        cluster.network.set_server_paused(ServerId(0), elapsed < Duration::from_millis(450));
    });
    assert_eq!(count_ended_sessions_in((cluster, workers), &[400; 4]), 0);
}

/// The scheduler of an overloaded machine prefers the memory servers, which mostly sleep.
#[test]
fn workers_that_are_all_starved_keep_their_sessions() {
    let (mut cluster, workers) = create_holders(1, Some(4));
    for pause_ms in [100; 40].into_iter().chain([240, 240, 240, 480, 480]) {
        for (index, &worker) in (cluster.network.get_time().0..).zip(&workers.repeat(8)) {
            let key = [&[(index / 2) as u8 % TAIL_COUNT][..], &index.to_be_bytes()].concat();
            cluster.submit(worker, create_put(&key, b""));
        }
        cluster.run_for(Duration::from_micros(100));
        workers.iter().for_each(|&worker| cluster.network.set_host_paused(worker, true));
        cluster.run_for(Duration::from_millis(pause_ms));
        workers.iter().for_each(|&worker| cluster.network.set_host_paused(worker, false));
    }
    cluster.run_for(SECOND);
    assert!(workers.iter().all(|&it| cluster.get_statistics(it).sessions_lost == 0));
}

/// The waiter runs for 30 ms after each pause of 70 ms, and the holder for less than a round trip after each of 900 ms
/// (journal/bug-starved-holders-lose-leases.md).
#[test]
#[should_panic(expected = "known issue: a starved waiter revokes no paused holder")]
fn a_paused_holder_frees_its_locks_within_2_s_for_a_starved_waiter() {
    let (mut cluster, workers) = create_holders(1, Some(4));
    let latencies = measure_inserts(&mut cluster, &workers, SECOND / 4, |cluster, elapsed| {
        let is_faulty = elapsed < 4 * SECOND;
        cluster.network.set_host_paused(workers[0], is_faulty && elapsed.as_millis() % 100 < 70);
        if !elapsed.is_zero() && elapsed.as_millis() % 900 < STEP.as_millis() {
            cluster.network.set_host_paused(workers[1], false);
            cluster.run_for(Duration::from_micros(100));
        }
        cluster.network.set_host_paused(workers[1], is_faulty);
    });
    let longest = *latencies.last().unwrap();
    assert!(
        longest < LOCK_RECOVERY_TIME,
        "known issue: a starved waiter revokes no paused holder: {longest:?}"
    );
}

/// No lock changes hands before every member has revoked its lease (journal/bug-conditions-of-lock-bound.md).
#[test]
#[should_panic(expected = "known issue: no live worker reaches every member")]
fn the_locks_of_a_crashed_worker_are_free_within_2_s_if_the_live_worker_misses_two_members() {
    let (mut cluster, workers) = create_holders(1, None);
    let lease = cluster.get_lease(workers[1]).unwrap();
    cluster.kill_host(workers[1], Crash::Machine);
    for server in [0, 1].map(|index| Some(ServerId(index))) {
        cluster.network.add_cut(Cut { host: Some(workers[0]), server, direction: None });
    }
    cluster.run_for(LOCK_RECOVERY_TIME);
    let is_locked = cluster.list_lock_holders().contains(&lease);
    assert!(!is_locked, "known issue: no live worker reaches every member");
}

#[test]
fn a_paused_holder_frees_its_locks_within_2_s_while_all_memory_servers_have_shorter_pauses() {
    let (mut cluster, workers) = create_holders(1, Some(4));
    let mut step_indexes = (0..190).cycle();
    let latencies = measure_inserts(&mut cluster, &workers, SECOND, |cluster, _| {
        let step_index = step_indexes.next().unwrap();
        if step_index == 189 {
            cluster.network.set_host_paused(workers[1], false);
            cluster.run_for(Duration::from_micros(100));
        }
        cluster.network.set_host_paused(workers[1], true);
        for server in cluster.get_servers() {
            cluster.network.set_server_paused(server, step_index < 100);
        }
    });
    let longest = *latencies.last().unwrap();
    assert!(longest < LOCK_RECOVERY_TIME, "{longest:?}");
}

/// The median of the senders of each is slow too.
#[test]
fn a_majority_of_the_workers_with_100_ms_of_delay_gives_up_its_leaves() {
    let (delay, (mut cluster, workers)) = (Duration::from_millis(100), create_holders(4, None));
    workers[1..].iter().for_each(|&worker| cluster.network.set_host_delay(worker, delay));
    measure_inserts(&mut cluster, &workers, 6 * SECOND, |_, _| {});
    let latencies = measure_inserts(&mut cluster, &workers, 2 * SECOND, |_, _| {});
    let p90 = latencies[latencies.len() * 9 / 10];
    assert!(p90 < delay, "the p90 is {p90:?}");
}

/// Pauses or resumes the holder, or all workers and servers if `is_machine`.
fn set_paused(cluster: &mut Cluster, workers: &[HostId], is_machine: bool, is_paused: bool) {
    for &worker in workers.iter().filter(|&&worker| is_machine || worker == workers[1]) {
        cluster.network.set_host_paused(worker, is_paused);
    }
    for server in cluster.get_servers().into_iter().filter(|_| is_machine) {
        cluster.network.set_server_paused(server, is_paused);
    }
}

/// The tails are unlocked between the rare writes of the first worker.
#[test]
fn a_slow_worker_locks_no_free_tail_in_its_next_sessions() {
    let (mut cluster, workers) = create_holders(1, None);
    cluster.network.set_host_delay(workers[1], DELAY);
    measure_inserts(&mut cluster, &workers, 3 * SECOND, |_, _| {});
    for index in 0..150_u64 {
        let create_insert = |suffix| {
            let time = cluster.network.get_time().0.to_be_bytes();
            create_put(&[&[index as u8 % TAIL_COUNT][..], &time, &[suffix]].concat(), b"")
        };
        let [slow, prompt] = [0, 1].map(create_insert);
        cluster.submit(workers[1], slow);
        cluster.run_for(Duration::from_millis(100));
        let started_at = cluster.network.get_time();
        cluster.execute(workers[0], prompt).unwrap();
        let latency = cluster.network.get_time() - started_at;
        assert!(index < 30 || latency < DELAY / 4, "insert {index} took {latency:?}");
    }
    cluster.network.set_host_delay(workers[1], Duration::ZERO);
    cluster.finish();
}

/// The worst time for the second fault is just before the lease ends, which is 1 s after its last heartbeat.
#[test]
fn the_locks_of_a_crashed_worker_are_free_within_2_s_if_one_memory_server_is_paused_too() {
    for offset in [500, 750, 950].map(Duration::from_millis) {
        for server in (0..4).map(ServerId) {
            let (mut cluster, workers) = create_holders(1, None);
            let lease = cluster.get_lease(workers[1]).unwrap();
            assert!(cluster.network.list_lock_words().iter().any(|it| it.holder == lease));
            cluster.kill_host(workers[1], Crash::Machine);
            cluster.run_for(offset);
            cluster.network.set_server_paused(server, true);
            cluster.run_for(LOCK_RECOVERY_TIME - offset);
            // The lock words of the evicted server have no meaning.
            let words = cluster.network.list_lock_words();
            let word = words.iter().find(|it| it.holder == lease && it.server != server);
            assert!(word.is_none(), "{server:?} was paused after {offset:?}");
            cluster.network.set_server_paused(server, false);
            cluster.finish();
        }
    }
}

/// Returns the longest insert after the holder is cut off, if every round trip is longer by `delay`.
/// The inserts of the first `warm_up` after that change are not measured.
fn measure_takeover(delay: Duration, warm_up: Duration) -> Duration {
    let (mut cluster, workers) = create_holders(1, None);
    for server in cluster.get_servers() {
        cluster.network.set_slowdown(server, Slowdown { delay, time_factor: 1 });
    }
    measure_inserts(&mut cluster, &workers, warm_up, |_, _| {});
    let longest = *measure_inserts(&mut cluster, &workers, 2 * SECOND, |_, _| {}).last().unwrap();
    assert!(longest < LOCK_RECOVERY_TIME, "an insert took {longest:?} before the cut");
    let holder = cluster.find_busiest_holder();
    let other = workers[usize::from(holder == workers[0])];
    cluster.network.add_cut(Cut { host: Some(holder), ..Cut::default() });
    *measure_inserts(&mut cluster, &[other], SECOND, |_, _| {}).last().unwrap()
}

#[test]
fn inserts_finish_within_2_s_of_a_cut_at_a_round_trip_of_20_ms() {
    let longest = measure_takeover(Duration::from_millis(20), Duration::ZERO);
    assert!(longest > SECOND / 2 && longest < LOCK_RECOVERY_TIME, "{longest:?}");
}

#[test]
fn the_locks_of_a_worker_are_free_within_2_s_of_its_cut_at_a_round_trip_of_60_ms() {
    let (mut cluster, workers) = create_holders(1, None);
    let slowdown = Slowdown { delay: Duration::from_millis(60), time_factor: 1 };
    cluster.get_servers().into_iter().for_each(|it| cluster.network.set_slowdown(it, slowdown));
    measure_inserts(&mut cluster, &workers, 4 * SECOND, |_, _| {});
    let holder = cluster.find_busiest_holder();
    let lease = cluster.get_lease(holder).unwrap();
    let has_lock =
        |cluster: &Cluster| cluster.network.list_lock_words().iter().any(|it| it.holder == lease);
    assert!(has_lock(&cluster));
    cluster.network.add_cut(Cut { host: Some(holder), ..Cut::default() });
    cluster.run_for(LOCK_RECOVERY_TIME);
    assert!(!has_lock(&cluster));
}

/// On a host with too few cores, the waits for the scheduler make a round trip that long
/// (journal/bug-lock-bound-after-one-cut.md).
#[test]
#[should_panic(expected = "known issue: a takeover takes too many round trips")]
fn inserts_finish_within_2_s_of_a_cut_at_a_round_trip_of_60_ms() {
    let longest = measure_takeover(Duration::from_millis(60), 2 * SECOND);
    assert!(
        longest < LOCK_RECOVERY_TIME,
        "known issue: a takeover takes too many round trips for this network: {longest:?}"
    );
}

/// No lock changes hands before every member has revoked its lease or is evicted
/// (journal/bug-conditions-of-lock-bound.md).
#[test]
#[should_panic(
    expected = "known issue: a second fault keeps the locks of a crashed worker for over 2 s"
)]
fn the_locks_of_a_crashed_worker_are_free_within_2_s_while_two_memory_servers_are_paused() {
    let (mut cluster, workers) = create_holders(1, None);
    let lease = cluster.get_lease(workers[1]).unwrap();
    let words = cluster.network.list_lock_words();
    let primary = words.iter().find(|it| it.holder == lease).unwrap().server;
    let paused_servers = [1, 2].map(|offset| ServerId((primary.0 + offset) % 4));
    cluster.kill_host(workers[1], Crash::Machine);
    paused_servers.iter().for_each(|&server| cluster.network.set_server_paused(server, true));
    cluster.run_for(LOCK_RECOVERY_TIME);
    let words = cluster.network.list_lock_words();
    let was_locked = words.iter().any(|it| it.holder == lease && it.server == primary);
    paused_servers.iter().for_each(|&server| cluster.network.set_server_paused(server, false));
    cluster.run_for(LOCK_RECOVERY_TIME);
    assert!(!cluster.list_lock_holders().contains(&lease));
    assert!(
        !was_locked,
        "known issue: a second fault keeps the locks of a crashed worker for over 2 s"
    );
}

/// The second delay varies around the limit above which a worker can be late.
#[test]
fn a_memory_server_with_a_moderate_delay_makes_no_worker_slow() {
    for (server, delays_ms) in [(0, 60..120), (1, 220..280)] {
        let ((mut cluster, workers), mut random) = (create_holders(2, None), Rng::with_seed(1));
        measure_inserts(&mut cluster, &workers, 15 * SECOND, |cluster, _| {
            let delay = Duration::from_millis(random.u64(delays_ms.clone()));
            cluster.network.set_slowdown(ServerId(server), Slowdown { delay, time_factor: 1 });
        });
        assert_eq!(cluster.network.get_event_count("worker_slow"), 0, "{delays_ms:?}");
    }
}

/// The rules for slow workers take no part in this (journal/bug-inserts-with-slow-member.md).
#[test]
#[should_panic(expected = "known issue: a slow member delays inserts for seconds")]
fn a_memory_server_with_250_ms_of_delay_delays_no_insert_for_2_s() {
    let slowdown = Slowdown { delay: Duration::from_millis(250), time_factor: 1 };
    for server in (0..4).map(ServerId) {
        let (mut cluster, workers) = create_holders(2, None);
        cluster.network.set_slowdown(server, slowdown);
        let longest = measure_inserts(&mut cluster, &workers, 4 * SECOND, |_, _| {}).pop().unwrap();
        assert_eq!(cluster.network.get_event_count("worker_slow"), 0);
        assert!(
            longest < 2 * SECOND,
            "known issue: a slow member delays inserts for seconds: {longest:?} with {server:?}"
        );
    }
}
