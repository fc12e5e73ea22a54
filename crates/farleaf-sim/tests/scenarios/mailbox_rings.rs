//! The rings of a mailbox suffice for any number of peers, in whatever order those arrive.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::LeaseId;
use farleaf_sim::requests::create_put;
use farleaf_sim::{Cluster, HostId, RequiredEvent};
use farleaf_tree::{Cause, Condition, Error, MAX_VALUE_BYTES, Request, Write};
use fastrand::Rng;
use futures::future::join;

use crate::mailbox_streams::start_holder;
use crate::raw_peer::RawPeer;
use crate::support::{create_key, create_options, execute_all};

/// Returns a cluster with as many bytes of rings per slot as a real one, and `slot_count` slots.
fn create_cluster(slot_count: u32) -> Cluster {
    let mut options = create_options(None, 8);
    options.network.batches_frames = true;
    options.network.memory.scratch_slot_count = slot_count;
    options.network.memory.scratch_slot_bytes = slot_count * 512;
    Cluster::new(1, options)
}

/// Sends up to `max_length` random bytes to `holder`, which must return them.
async fn check_echo(peer: &RawPeer, holder: LeaseId, max_length: usize) {
    let mut random = Rng::with_seed(peer.session.fabric.generate_random());
    let bytes: Vec<_> = (0..random.usize(1..=max_length)).map(|_| random.u8(..)).collect();
    peer.outbox.send_request(holder, bytes.len() as u64, |stream| stream.extend(&bytes));
    assert_eq!(peer.receive_answers(bytes.len()).await, bytes);
}

/// Starts a sender to `holder` that increments `count` after its first answer. It then stays idle, or
/// goes on if `is_active`.
fn start_sender(
    cluster: &mut Cluster,
    holder: LeaseId,
    is_active: bool,
    count: Rc<Cell<usize>>,
) -> HostId {
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster.network.spawn_host(|fabric| {
        RawPeer::run_program(fabric, addresses, async move |peer| {
            check_echo(peer, holder, 100).await;
            count.update(|count| count + 1);
            loop {
                let interval = if is_active { Duration::ZERO } else { Duration::from_secs(2) };
                peer.session.fabric.sleep(interval).await;
                let echo = check_echo(peer, holder, 3000);
                let result =
                    peer.session.fabric.run_with_timeout(Duration::from_secs(2), echo).await;
                assert!(result.is_some(), "a stream has stalled");
            }
        })
    })
}

/// The first senders get large rings, and the last ones arrive together.
#[test]
fn a_holder_answers_as_many_senders_as_can_join() {
    let mut events =
        [RequiredEvent::new("ring_resized"), RequiredEvent::new("sender_awaits_answer_ring")];
    let (mut cluster, count) = (create_cluster(256), Rc::new(Cell::new(0)));
    let (_, holder) = start_holder(&mut cluster, None, <[u8]>::to_vec);
    let mut first_senders = Vec::new();
    for index in 0..13 {
        first_senders.push(start_sender(&mut cluster, holder, index != 12, count.clone()));
        cluster.wait_until(|_| count.get() > index);
    }
    // Their rings cannot shrink while they are paused.
    first_senders.iter().for_each(|&sender| cluster.network.set_host_paused(sender, true));
    (13..190).for_each(|_| _ = start_sender(&mut cluster, holder, false, count.clone()));
    cluster.run_for(Duration::from_millis(600));
    first_senders.iter().for_each(|&sender| cluster.network.set_host_paused(sender, false));
    let is_complete = cluster.run_until(Duration::from_secs(1), |_| count.get() == 190);
    assert!(is_complete, "only {} senders have an answer", count.get());
    cluster.run_for(Duration::from_secs(5));
    events.iter_mut().for_each(|event| event.observe_network(&cluster.network));
}

/// An idle holder reads the doorbells of high slots only after their counter has changed.
#[test]
fn senders_with_high_slots_reach_an_idle_holder() {
    const IDLE_TIME: Duration = Duration::from_millis(1800);
    let mut cluster = create_cluster(512);
    let (_, holder) = start_holder(&mut cluster, None, <[u8]>::to_vec);
    cluster.connect_workers(270);
    cluster.run_for(IDLE_TIME);
    // The holder lists the first of these leases at once, and the sender only after its first request.
    cluster.connect_worker();
    let addresses = cluster.engine_options.memory_servers.clone();
    let answer_count = cluster.run_task(async move |fabric| {
        let program = async |peer: &RawPeer| {
            let (fabric, mut answer_count) = (&peer.session.fabric, 0);
            for _ in 0..3 {
                let echo = check_echo(peer, holder, 100);
                let result = fabric.run_with_timeout(Duration::from_millis(200), echo).await;
                answer_count += result.into_iter().count();
                fabric.sleep(IDLE_TIME).await;
            }
            answer_count
        };
        RawPeer::run_program(fabric, addresses, program).await
    });
    assert_eq!(answer_count, 3);
    RequiredEvent::new("doorbell_counter_changed").observe_network(&cluster.network);
}

#[test]
fn a_sender_reaches_holders_that_start_one_by_one() {
    let (mut cluster, holders) = (create_cluster(256), Rc::new(RefCell::new(Vec::new())));
    let (addresses, queue) = (cluster.engine_options.memory_servers.clone(), holders.clone());
    cluster.network.spawn_host(|fabric| {
        RawPeer::run_program(fabric, addresses, async move |peer| {
            loop {
                peer.session.fabric.sleep(Duration::from_millis(1)).await;
                let holder = queue.borrow().first().copied();
                if let Some(holder) = holder {
                    check_echo(peer, holder, 1000).await;
                    queue.borrow_mut().remove(0);
                }
            }
        })
    });
    let mut leases = Vec::new();
    for _ in 0..190 {
        let (_, lease) = start_holder(&mut cluster, None, <[u8]>::to_vec);
        leases.push(lease);
        holders.borrow_mut().push(lease);
        assert!(cluster.run_until(Duration::from_secs(1), |_| holders.borrow().is_empty()));
    }
    holders.replace(leases);
    cluster.wait_until(|_| holders.borrow().is_empty());
}

/// Two workers keep a tail busy, while further ones start in groups of `get_group_size` of their number,
/// insert there, and exit if `is_short_lived`.
fn insert_from_new_workers(
    worker_count: usize,
    is_short_lived: bool,
    get_group_size: fn(usize) -> usize,
) {
    let mut cluster = create_cluster(4096);
    let (writers, mut indexes, mut started_count) = (cluster.connect_workers(2), 0.., 0);
    let mut create_insert = || create_put(&create_key(indexes.next().unwrap()), b"");
    while started_count < worker_count {
        let workers: Vec<_> =
            (0..get_group_size(started_count)).map(|_| cluster.start_worker()).collect();
        started_count += workers.len();
        let tags: Vec<_> = workers.iter().map(|&it| cluster.submit(it, create_insert())).collect();
        while tags.iter().any(|&tag| cluster.is_pending(tag)) {
            cluster.submit(writers[0], create_insert());
            execute_all(&mut cluster, writers[1], [create_insert()]);
        }
        let errors: Vec<_> = cluster.take_completions().filter_map(|it| it.result.err()).collect();
        assert_eq!(errors, [], "with {started_count} workers");
        workers.into_iter().filter(|_| is_short_lived).for_each(|it| cluster.close_worker(it));
    }
    cluster.wait_until(|it| it.get_pending_count(None) == 0);
    cluster.check_history();
}

#[test]
fn workers_that_start_one_by_one_insert_at_a_hot_tail() {
    insert_from_new_workers(120, false, |_| 1);
}

#[test]
fn short_lived_workers_insert_at_a_hot_tail() {
    insert_from_new_workers(300, true, |_| 2);
}

#[test]
fn a_fleet_that_grows_to_1600_workers_inserts_at_a_hot_tail() {
    insert_from_new_workers(1600, false, |count| if count < 100 { 1 } else { 500 });
}

#[test]
fn large_writes_beyond_the_rate_of_a_ring_wait_in_their_sender() {
    let mut options = create_options(None, 96);
    options.engine.timeout = Duration::from_millis(200);
    options.network.round_trip = Duration::from_millis(1);
    let mut cluster = Cluster::new(1, options);
    let [holder, sender] = [(); 2].map(|()| cluster.connect_worker());
    let mut keys = (0..).map(create_key);
    let mut run_step = |cluster: &mut Cluster, value_lengths: &[usize]| {
        // The holder keeps the tail, since most of its writes are its own.
        keys.by_ref().take(6).for_each(|key| _ = cluster.submit(holder, create_put(&key, b"")));
        let submit =
            |&length| cluster.submit(sender, create_put(&keys.next().unwrap(), &vec![1; length]));
        let tags: Vec<_> = value_lengths.iter().map(submit).collect();
        cluster.run_for(Duration::from_millis(1));
        tags
    };
    (0..50).for_each(|_| _ = run_step(&mut cluster, &[]));
    (0..500).for_each(|_| _ = run_step(&mut cluster, &[16 << 10; 8]));
    (0..500).for_each(|_| _ = run_step(&mut cluster, &[]));
    assert!(cluster.get_statistics(sender).delegated_sent > 100);
    let errors: Vec<_> = cluster.take_completions().filter_map(|it| it.result.err()).collect();
    assert!(!errors.is_empty(), "the load exceeds the rate of the ring");
    assert_eq!(errors.iter().find(|&it| *it != Error::NotApplied(Cause::Timeout)), None);

    let tag = run_step(&mut cluster, &[1])[0];
    (0..20).for_each(|_| _ = run_step(&mut cluster, &[]));
    assert!(!cluster.is_pending(tag));
    cluster.finish();
}

/// Each write needs an echo, which follows the other writes in the stream.
#[test]
fn large_overwrites_of_one_key_are_not_declined_while_their_stream_advances() {
    let mut options = create_options(None, 32);
    options.engine.timeout = Duration::from_secs(10);
    options.network.round_trip = Duration::from_millis(1);
    options.network.memory.scratch_slot_bytes = 64 << 10;
    let mut cluster = Cluster::new(1, options);
    let [holder, sender] = [(); 2].map(|()| cluster.connect_worker());
    let mut tags = Vec::new();
    for step in 0.. {
        (0..6).for_each(|_| _ = cluster.submit(holder, create_put(b"key", b"")));
        if step == 50 {
            let put = create_put(b"key", &[1; MAX_VALUE_BYTES]);
            tags.extend((0..20).map(|_| cluster.submit(sender, put.clone())));
        } else if step > 50 && !tags.iter().any(|&tag| cluster.is_pending(tag)) {
            break;
        }
        cluster.run_for(Duration::from_millis(2));
    }
    assert_eq!(cluster.take_completions().find_map(|it| it.result.err()), None);
    let sent_count = cluster.get_statistics(sender).delegated_sent;
    assert!((20..30).contains(&sent_count), "{sent_count} requests were sent");
}

/// Returns a cluster, a sender, and a function that runs `step_count` steps in which that sends `insert_count` inserts
/// each. Their holder answers each with a previous value of 16 KiB.
fn start_large_answers() -> (Cluster, HostId, impl Fn(&mut Cluster, usize, usize)) {
    let mut options = create_options(None, 8);
    options.engine.timeout = Duration::from_millis(200);
    options.network.round_trip = Duration::from_millis(1);
    let mut cluster = Cluster::new(1, options);
    let [holder, sender] = [(); 2].map(|()| cluster.connect_worker());
    cluster.execute(holder, create_put(b"large", &[1; 16 << 10])).unwrap();
    let (key, value, condition) = (b"large"[..].into(), Some(b""[..].into()), Condition::Absent);
    let insert = Request::Write(Write { key, value, condition, return_previous: true });
    let run_steps = move |cluster: &mut Cluster, step_count: usize, insert_count: usize| {
        for _ in 0..step_count {
            (0..40).for_each(|key| _ = cluster.submit(holder, create_put(&[key], b"")));
            (0..insert_count).for_each(|_| _ = cluster.submit(sender, insert.clone()));
            cluster.run_for(Duration::from_millis(1));
        }
    };
    run_steps(&mut cluster, 50, 0);
    (cluster, sender, run_steps)
}

#[test]
fn a_sender_awaits_at_most_512_kib_of_answers_from_a_holder() {
    let (mut cluster, sender, run_steps) = start_large_answers();
    // The sender learns the length of the answers.
    for _ in 0..20 {
        run_steps(&mut cluster, 1, 1);
        run_steps(&mut cluster, 9, 0);
    }
    let initial_count = cluster.get_statistics(sender).delegated_sent;
    run_steps(&mut cluster, 1, 50);
    let sent_count = cluster.get_statistics(sender).delegated_sent - initial_count;
    assert!((16..=32).contains(&sent_count), "sent_count is {sent_count}");
    run_steps(&mut cluster, 300, 0);
    assert!(cluster.get_statistics(sender).delegated_sent >= initial_count + 50);
    cluster.finish();
}

#[test]
fn large_answers_beyond_the_rate_of_a_ring_do_not_pile_up_in_their_holder() {
    let mut event = RequiredEvent::new("answer_backlog_declined");
    let (mut cluster, sender, run_steps) = start_large_answers();
    run_steps(&mut cluster, 500, 8);
    run_steps(&mut cluster, 500, 0);
    assert!(cluster.get_statistics(sender).delegated_sent > 100);

    let tag = cluster.submit(sender, create_put(b"small", b""));
    run_steps(&mut cluster, 20, 0);
    assert!(!cluster.is_pending(tag) && cluster.wait_for_completion(tag).result.is_ok());
    event.observe_network(&cluster.network);
}

/// Each of the two has a ring of two pages to the other, and all its further pages in rings to idle leases.
#[test]
fn two_workers_without_a_free_page_answer_each_other() {
    const IDLE_COUNT: usize = 18;
    let mut event = RequiredEvent::new("sender_awaits_answer_ring");
    let mut options = create_options(None, 8);
    // That leaves 20 pages for rings.
    (options.network.memory.scratch_slot_count, options.network.memory.scratch_slot_bytes) =
        (128, 42 * 256);
    let mut cluster = Cluster::new(1, options);
    let leases = Rc::new(RefCell::new(Vec::new()));
    let [joined_count, answered_count] = [(); 2].map(|()| Rc::new(Cell::new(0)));
    let is_complete = |leases: &RefCell<Vec<LeaseId>>| leases.borrow().len() == 2 + IDLE_COUNT;
    while !is_complete(&leases) {
        let (addresses, index) =
            (cluster.engine_options.memory_servers.clone(), joined_count.get());
        let (leases, joined, answered) =
            (leases.clone(), joined_count.clone(), answered_count.clone());
        let program = async move |peer: &RawPeer| {
            let (fabric, position) = (&peer.session.fabric, leases.borrow().len());
            let is_at_first_member = peer.session.directory.get_own_home() == 0;
            leases.borrow_mut().extend(is_at_first_member.then(|| peer.session.get_lease_id()));
            joined.update(|count| count + 1);
            if !is_at_first_member || position >= 2 {
                return std::future::pending().await;
            }
            for other in (0..2 + IDLE_COUNT).filter(|&other| other != position) {
                while leases.borrow().len() <= other {
                    fabric.sleep(Duration::from_millis(1)).await;
                }
                let lease = leases.borrow()[other];
                peer.outbox.send_request(lease, u64::from(other < 2), |stream| stream.push(7));
            }
            fabric.sleep(Duration::from_secs(1)).await;
            let receive = async {
                assert_eq!(peer.receive_answers(1).await, [7]);
                answered.update(|count| count + 1);
            };
            join(peer.answer_requests(<[u8]>::to_vec), receive).await;
        };
        cluster.network.spawn_host(|fabric| RawPeer::run_program(fabric, addresses, program));
        cluster.wait_until(|_| joined_count.get() > index);
        cluster.run_for(Duration::from_millis(10));
    }
    assert!(cluster.run_until(Duration::from_secs(2), |_| answered_count.get() == 2));
    event.observe_network(&cluster.network);
}
