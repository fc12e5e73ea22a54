//! The streams of a mailbox: their end, and peers that break the protocol.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, SeededBug};
use farleaf_pool::layout::NodeId;
use farleaf_sim::requests::{create_get, create_put};
use farleaf_sim::{Cluster, Crash, HostId, RequiredEvent};
use farleaf_tree::{MAX_VALUE_BYTES, Response};
use fastrand::Rng;

use crate::raw_peer::RawPeer;
use crate::support::{create_options, get_value};

/// The only leaf of a new tree.
const FIRST_LEAF: NodeId = NodeId(2);

/// Starts a peer that keeps the lock of `node`, if there is one, and answers with `create_answer`.
pub fn start_holder(
    cluster: &mut Cluster,
    node: Option<NodeId>,
    create_answer: impl FnMut(&[u8]) -> Vec<u8> + 'static,
) -> (HostId, LeaseId) {
    let (addresses, lease) =
        (cluster.engine_options.memory_servers.clone(), Rc::new(Cell::new(None)));
    let output = lease.clone();
    let host = cluster.network.spawn_host(|fabric| {
        RawPeer::run_program(fabric, addresses, async move |peer| {
            let mut lock = None;
            if let Some(node) = node {
                lock.insert(peer.session.try_lock(node, 0).await.lock.unwrap()).mark_cached();
            }
            output.set(Some(peer.session.get_lease_id()));
            peer.answer_requests(create_answer).await;
        })
    });
    cluster.wait_until(|_| lease.get().is_some());
    (host, lease.get().unwrap())
}

/// A worker can be redirected to a holder whose end it has handled. Returns the number of seeds in which
/// its new requests then get the old answers, or count as consumed.
fn count_stale_answers(seeded_bug: Option<SeededBug>) -> usize {
    let has_stale_answers = |seed: &u64| {
        let mut options = create_options(None, 4);
        options.network.task_interruption_permille = 400;
        options.network.seeded_bug = seeded_bug;
        let mut cluster = Cluster::new(*seed, options);
        let (holder, lease) = start_holder(&mut cluster, None, <[u8]>::to_vec);
        let addresses = cluster.engine_options.memory_servers.clone();
        let is_answered = Rc::new(Cell::new(false));
        let flag = is_answered.clone();
        let (sender, output) = cluster.network.spawn_task(async move |fabric| {
            let program = async |peer: &RawPeer| {
                peer.outbox.send_request(lease, 3, |stream| stream.extend(b"old"));
                assert_eq!(peer.receive_answers(3).await, b"old");
                flag.set(true);
                assert_eq!(peer.outbox.wait_for_peer_end().await.consumed_offset, 3);
                let mut is_stale = false;
                // The slot of the holder is not released meanwhile, since no peer recovers it.
                for _ in 0..20 {
                    peer.outbox.send_request(lease, 3, |stream| stream.extend(b"new"));
                    let end = peer.outbox.wait_for_peer_end().await;
                    is_stale |= !end.answers.is_empty() || end.consumed_offset > 0;
                }
                is_stale
            };
            RawPeer::run_program(fabric, addresses, program).await
        });
        cluster.wait_until(|_| is_answered.get());
        cluster.kill_host(holder, Crash::Process);
        cluster.wait_for_exit(&[sender]);
        output.take().unwrap()
    };
    (0..20).filter(has_stale_answers).count()
}

#[test]
fn a_request_to_an_ended_holder_gets_no_answer_of_an_earlier_stream() {
    assert_eq!(count_stale_answers(None), 0);
    assert!(count_stale_answers(Some(SeededBug("reopen-ended-stream"))) > 0);
}

/// Returns `tag` and then each of `strings` with its length.
fn encode_message(tag: u8, strings: &[&[u8]]) -> Vec<u8> {
    let mut bytes = vec![tag];
    for string in strings {
        let mut length = string.len();
        while length >= 0x80 {
            bytes.push(length as u8 | 0x80);
            length >>= 7;
        }
        bytes.push(length as u8);
        bytes.extend_from_slice(string);
    }
    bytes
}

fn generate_bytes(seed: u64) -> Vec<u8> {
    let mut random = Rng::with_seed(seed);
    let max_byte = if random.bool() { 63 } else { u8::MAX };
    (0..random.usize(1..300)).map(|_| random.u8(..=max_byte)).collect()
}

/// Has a holder answer a write with `answer`, and returns whether the sender has ended its session.
fn send_answer(answer: Vec<u8>, event: &mut RequiredEvent) -> bool {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let worker = cluster.connect_worker();
    let (holder, _) = start_holder(&mut cluster, Some(FIRST_LEAF), move |_| answer.clone());
    let tag = cluster.submit(worker, create_put(b"key", b"value"));
    cluster.run_for(Duration::from_millis(200));
    assert!(cluster.get_statistics(worker).delegated_sent > 0);
    cluster.kill_host(holder, Crash::Process);
    cluster.wait_for_completion(tag);
    assert_eq!(cluster.execute(worker, create_get(b"other")), Ok(Response::Value(None)));
    event.observe_network(&cluster.network);
    cluster.get_statistics(worker).sessions_lost > 0
}

#[test]
fn an_invalid_answer_ends_the_session_and_not_the_worker() {
    let mut event = RequiredEvent::new("invalid_message_received");
    // A result has a tag, and then the step from the previous sequence number.
    const APPLIED: u8 = 1 | 7 << 5;
    assert!(!send_answer(vec![APPLIED, 0], &mut event));
    let (second_result, later_result) = (vec![APPLIED, 0, APPLIED, 0], vec![APPLIED, 6]);
    let block_for_write = encode_message(4 | 1 << 4 | 7 << 5, &[&[], &[0; 32]]);
    let long_fence = encode_message(6 | 1 << 4 | 7 << 5, &[&[], &[9; 1000]]);
    let endless_message = encode_message(1 | 1 << 4, &[&vec![0; 4 * MAX_VALUE_BYTES]]);
    let endless_message = endless_message[..3 * MAX_VALUE_BYTES].to_vec();
    for answer in [second_result, later_result, block_for_write, long_fence, endless_message] {
        assert!(send_answer(answer, &mut event));
    }
    (0..100).for_each(|seed| _ = send_answer(generate_bytes(seed), &mut event));
}

/// Sends `request` to a worker, and returns whether that has ended its session.
fn send_request(request: Vec<u8>) -> bool {
    let mut cluster = Cluster::new(1, create_options(None, 4));
    let worker = cluster.connect_worker();
    let lease = cluster.get_lease(worker).unwrap();
    let addresses = cluster.engine_options.memory_servers.clone();
    cluster.run_task(async move |fabric| {
        let program = async |peer: &RawPeer| {
            peer.outbox.send_request(lease, 0, |stream| stream.extend(request));
            peer.session.fabric.sleep(Duration::from_millis(500)).await;
        };
        RawPeer::run_program(fabric, addresses, program).await
    });
    cluster.execute(worker, create_put(b"key", b"value")).unwrap();
    assert_eq!(get_value(&mut cluster, worker, b"key").unwrap()[..], *b"value");
    assert!(cluster.check_pool().ok);
    cluster.get_statistics(worker).sessions_lost > 0
}

#[test]
fn an_invalid_request_ends_the_session_and_not_the_worker() {
    const ECHO: u8 = 3;
    const REDIRECTED_PUT: u8 = 1 << 5 | 1 << 7;
    // After the largest echo, no write waits for another one. A second one must not overflow.
    let echo = [&[ECHO][..], &[0xff; 9], &[1]].concat();
    let create_put = |key: &[u8], value: &[u8]| {
        [&echo[..], &echo, &encode_message(REDIRECTED_PUT, &[key, value])].concat()
    };
    assert!(!send_request(create_put(b"key", b"")));
    assert!(send_request(create_put(&[1; 5000], b"")));
    assert!(send_request(create_put(b"key", &vec![0; MAX_VALUE_BYTES + 1])));
    assert!(send_request(encode_message(1, &[&[1; 5000]])));
    (0..100).for_each(|seed| _ = send_request(generate_bytes(seed)));
}
