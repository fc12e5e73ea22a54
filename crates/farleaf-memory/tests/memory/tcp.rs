//! The TCP server: authentication, limits, timeouts and isolation between connections.

use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use farleaf_fabric::Token;
use farleaf_fabric::handshake::{HandshakeError, MESSAGE_BYTES};
use farleaf_fabric::wire::{MAX_VERB_BYTES, Verb, encode_notice};
use farleaf_memory::{Server, ServerOptions};

use crate::support::*;

/// Starts a server with one thread, so that a connection that blocks it would stall the others.
fn start_server(configure: impl FnOnce(&mut ServerOptions)) -> Server {
    let mut options = ServerOptions::new("127.0.0.1:0", CAPACITY_BYTES);
    options.thread_count = 1;
    options.memory.lease_timeout = Duration::from_secs(600);
    configure(&mut options);
    Server::start(options).unwrap()
}

fn has_ended(observer: &mut TcpClient, slot: usize) -> bool {
    observer.list_leases().leases[slot].ended_for_ms.is_some()
}

#[test]
fn only_the_right_token_authenticates() {
    let server = start_server(|options| options.token = Token::new("secret\n"));
    let connect =
        |token| TcpClient::connect_without_handshake(&server).authenticate(Token::new(token));
    assert_eq!(connect("").err(), Some(HandshakeError::MissingToken));
    assert_eq!(connect("other").err(), Some(HandshakeError::WrongToken));
    assert!(connect("secret").unwrap().with_lease(1).has_live_lease());

    let mut client = TcpClient::connect_without_handshake(&server);
    client.0.write_all(&encode_call(&farleaf_fabric::control::Call::Describe).repeat(20)).unwrap();
    assert!(client.wait_for_close() <= 2 * MESSAGE_BYTES);
}

#[test]
fn listening_beyond_loopback_requires_a_token() {
    let error = Server::start(ServerOptions::new("0.0.0.0:0", CAPACITY_BYTES)).err().unwrap();
    assert!(error.to_string().contains("FARLEAF_TOKEN"), "{error}");
}

#[test]
fn a_malformed_frame_closes_only_its_connection_and_ends_its_lease() {
    let server = start_server(|_| {});
    let mut observer = TcpClient::connect(&server).with_lease(100);
    let frames = [
        vec![0xff, 0xff, 0xff, 0],
        vec![0, 0, 0, 4],
        encode_frame(&[1, 2, 3], false),
        encode_frame(&[200], true),
        encode_verbs(&[Verb::Read { address: locate_data(CAPACITY_BYTES), length: 8 }]),
    ];
    for (frame, slot) in frames.iter().zip(1..) {
        let mut client = TcpClient::connect(&server).with_lease(slot as u64);
        client.0.write_all(frame).unwrap();
        assert_eq!(client.wait_for_close(), 0);
        wait_until(|| has_ended(&mut observer, slot));
    }
    assert!(observer.has_live_lease());
}

#[test]
fn closing_a_connection_ends_its_lease_after_its_last_frame() {
    let server = start_server(|options| options.latency = Duration::from_millis(2));
    let [mut client, mut observer] = [1, 2].map(|id| TcpClient::connect(&server).with_lease(id));
    let frame = encode_verbs(&[Verb::Write { address: locate_data(0), data: &[1; 8] }]);
    client.0.write_all(&frame).unwrap();
    drop(client);
    wait_until(|| has_ended(&mut observer, 0));
    assert_eq!(observer.read_bytes(locate_data(0), 8), [1; 8]);
}

#[test]
fn a_lease_expires_if_its_client_is_silent_or_stops_reading() {
    let server = start_server(|options| options.memory.lease_timeout = Duration::from_secs(1));
    let started_at = Instant::now();
    let [mut silent, mut blocked, mut active] =
        [1, 2, 3].map(|id| TcpClient::connect(&server).with_lease(id));
    let frame = encode_verbs(&[Verb::Read { address: locate_data(0), length: MAX_VERB_BYTES }]);
    blocked.0.write_all(&frame.repeat(100)).unwrap();
    wait_until(|| has_ended(&mut active, 0) && has_ended(&mut active, 1));
    assert!(started_at.elapsed() >= Duration::from_secs(1));
    assert!(!silent.has_live_lease() && active.has_live_lease());
}

#[test]
fn a_frame_that_waits_in_the_server_keeps_its_lease() {
    let server = start_server(|options| {
        options.latency = Duration::from_millis(700);
        options.memory.lease_timeout = Duration::from_millis(500);
    });
    let mut client = TcpClient::connect(&server).with_lease(1);
    let started_at = Instant::now();
    assert!(client.has_live_lease());
    assert!(started_at.elapsed() >= Duration::from_millis(700));
}

/// Sends `chunks` at intervals of a tenth of the default lease timeout.
fn send_slowly<'a>(client: &mut TcpClient, chunks: impl IntoIterator<Item = &'a [u8]>) {
    for chunk in chunks {
        std::thread::sleep(Duration::from_millis(100));
        client.0.write_all(chunk).unwrap();
    }
}

#[test]
fn a_frame_that_arrives_slowly_keeps_its_lease_and_gets_notices() {
    let server = start_server(|options| options.memory.lease_timeout = Duration::from_secs(1));
    let mut client = TcpClient::connect(&server).with_lease(1);
    let frame = encode_verbs(&[Verb::Write { address: locate_data(0), data: &[1; 4096] }]);
    send_slowly(&mut client, frame.chunks(200));
    assert_eq!(client.receive_reply(), encode_notice(0));
    assert_eq!(decode_reply(&client.receive_results()), Some(vec![]));
}

/// The server still reads behind the smaller backlog, and leaves the heartbeats in the kernel behind the larger one.
#[test]
fn heartbeats_keep_a_lease_while_unsent_replies_block_its_frames() {
    const READ_COUNT: usize = 100;
    let server = start_server(|options| options.memory.lease_timeout = Duration::from_secs(1));
    let read = encode_verbs(&[Verb::Read { address: locate_data(0), length: MAX_VERB_BYTES }]);
    let heartbeat = encode_verbs(&[]);
    for (id, backlog_count) in [(1, 0), (2, 4000)] {
        let mut client = TcpClient::connect(&server).with_lease(id);
        let backlog = [read.repeat(READ_COUNT), heartbeat.repeat(backlog_count)].concat();
        client.0.write_all(&backlog).unwrap();
        send_slowly(&mut client, [&heartbeat[..]; 20]);
        for _ in 0..READ_COUNT + backlog_count + 20 {
            assert!(decode_reply(&client.receive_results()).is_some(), "lease {id} has expired");
        }
    }
}

#[test]
fn a_client_that_never_reads_is_throttled_and_stalls_no_other() {
    let server = start_server(|_| {});
    let [mut blocked, mut other] = [1, 2].map(|id| TcpClient::connect(&server).with_lease(id));
    let frames =
        encode_verbs(&[Verb::Read { address: locate_data(0), length: 4096 }]).repeat(10_000);
    blocked.0.set_write_timeout(Some(Duration::from_millis(300))).unwrap();
    let error = (0..2000).find_map(|_| blocked.0.write_all(&frames).err());
    assert_eq!(error.expect("the server buffered 240 MB").kind(), ErrorKind::WouldBlock);
    assert!(other.has_live_lease());
    for _ in 0..10_000 {
        assert_eq!(decode_reply(&blocked.receive_reply()).unwrap().len(), 4096);
    }
}

#[test]
fn pipelined_frames_keep_their_order_under_jitter_and_fragmentation() {
    let server = start_server(|options| options.jitter = Duration::from_micros(300));
    let mut client = TcpClient::connect(&server).with_lease(1);
    let data: Vec<u8> = (0..MAX_VERB_BYTES).map(|index| (index % 251) as u8).collect();
    let mut bytes = encode_verbs(&[Verb::Write { address: locate_data(8), data: &data }]);
    bytes.extend(
        encode_verbs(&[Verb::FetchAndAdd { address: locate_data(0), addend: 1 }]).repeat(2000),
    );
    bytes.chunks(1237).for_each(|chunk| client.0.write_all(chunk).unwrap());
    assert_eq!(decode_reply(&client.receive_results()), Some(vec![]));
    for expected in 0..2000u64 {
        assert_eq!(decode_reply(&client.receive_results()).unwrap(), expected.to_le_bytes());
    }
    assert!(client.read_bytes(locate_data(8), MAX_VERB_BYTES) == data);
}

#[test]
fn forced_torn_reads_tear_between_words_even_on_one_thread() {
    let server = start_server(|options| options.force_torn_reads = true);
    let [mut writer, mut reader] = [1, 2].map(|id| TcpClient::connect(&server).with_lease(id));
    let is_done = AtomicBool::new(false);
    let is_uniform = |bytes: &[u8]| bytes.iter().all(|byte| *byte == bytes[0]);
    let mut image = Vec::new();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let images = [[1; 512], [2; 512]];
            let verbs = images.each_ref().map(|data| Verb::Write { address: locate_data(0), data });
            while !is_done.load(Relaxed) {
                writer.run_verbs(&verbs.repeat(100)).unwrap();
            }
        });
        let _stop_writer = SetOnDrop(&is_done);
        wait_until(|| {
            image = reader.read_bytes(locate_data(0), 512);
            !is_uniform(&image)
        });
    });
    assert!(image.chunks(8).all(is_uniform));
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// No timeout can close the idle connections.
#[test]
fn connections_that_have_not_authenticated_count_toward_the_limit() {
    let server = start_server(|options| {
        options.max_connections = 2;
        options.handshake_timeout = Duration::from_secs(600);
    });
    let mut first = TcpClient::connect(&server);
    let mut idle = TcpClient::connect_without_handshake(&server);
    for _ in 0..3 {
        let next = TcpClient::connect_without_handshake(&server);
        assert_eq!(std::mem::replace(&mut idle, next).wait_for_close(), MESSAGE_BYTES);
    }
    assert_eq!(first.list_leases().leases, []);
}

#[test]
fn connections_and_handshake_time_are_bounded() {
    let server = start_server(|options| {
        options.max_connections = 2;
        options.handshake_timeout = Duration::from_secs(1);
        options.memory.lease_timeout = Duration::from_secs(1);
    });
    let mut first = TcpClient::connect(&server);
    let idle = TcpClient::connect_without_handshake(&server);
    assert_eq!(idle.wait_for_close(), MESSAGE_BYTES);
    let second = TcpClient::connect(&server);
    assert_eq!(TcpClient::connect_without_handshake(&server).wait_for_close(), 0);
    drop(second);
    wait_until(|| TcpClient::connect_without_handshake(&server).0.read(&mut [0]).unwrap() == 1);
    assert_eq!(first.list_leases().leases, []);
}

#[test]
fn a_thousand_clients_join_at_once_and_shutdown_closes_them() {
    let server = start_server(|options| (options.min_thread_count, options.thread_count) = (4, 4));
    let clients: Vec<_> =
        (0..1000).map(|_| TcpClient::connect_without_handshake(&server)).collect();
    let open_lease =
        |(client, id): (TcpClient, u64)| client.authenticate(None).unwrap().with_lease(id);
    let mut clients: Vec<_> = clients.into_iter().zip(1..).map(open_lease).collect();
    assert_eq!(clients[0].list_leases().leases.len(), 1000);
    server.shutdown();
    assert!(clients.into_iter().all(|client| client.wait_for_close() == 0));
}

/// Pipelines frames that increment the word at `offset` until `is_done`, and checks every result.
fn increment_word(
    mut client: TcpClient,
    offset: u64,
    is_saturating: &AtomicBool,
    is_done: &AtomicBool,
) {
    let increment = Verb::FetchAndAdd { address: locate_data(offset), addend: 1 };
    let frames = [1, 5000].map(|count| (count, encode_verbs(&vec![increment; count]).repeat(3)));
    let mut expected = 0;
    while !is_done.load(Relaxed) {
        let (verb_count, frames) = &frames[usize::from(is_saturating.load(Relaxed))];
        client.0.write_all(frames).unwrap();
        for _ in 0..3 {
            let results = decode_reply(&client.receive_results()).unwrap();
            assert_eq!(results[..8], u64::to_le_bytes(expected));
            expected += *verb_count as u64;
        }
        if *verb_count == 1 {
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn connections_keep_their_frames_and_leases_while_the_thread_count_changes() {
    let server = start_server(|options| options.thread_count = 3);
    assert_eq!(server.get_active_thread_count(), 1);
    let (is_saturating, is_done) = (&AtomicBool::new(false), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        for id in 1..=6 {
            let client = TcpClient::connect(&server).with_lease(id);
            scope.spawn(move || increment_word(client, id * 64, is_saturating, is_done));
        }
        let controller = scope.spawn(|| {
            for _ in 0..2 {
                is_saturating.store(true, Relaxed);
                // The load adds no thread on a machine without free cores.
                server.set_active_thread_count(3);
                std::thread::sleep(Duration::from_millis(200));
                is_saturating.store(false, Relaxed);
                wait_until(|| server.get_active_thread_count() == 1);
                std::thread::sleep(Duration::from_millis(200));
            }
        });
        let result = controller.join();
        is_done.store(true, Relaxed);
        result.unwrap();
    });
}

#[test]
fn random_bytes_before_or_after_the_handshake_harm_no_other_connection() {
    let server = start_server(|_| {});
    let mut observer = TcpClient::connect(&server).with_lease(1);
    observer.write_bytes(locate_data(0), &[7; 8]);
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut client = match random.bool() {
            true => TcpClient::connect(&server),
            false => TcpClient::connect_without_handshake(&server),
        };
        let mut bytes = vec![0; random.usize(..3000)];
        random.fill(&mut bytes);
        if random.bool() {
            bytes = encode_frame(&bytes, random.bool());
        }
        // The server may close the connection first.
        let _ = client.0.write_all(&bytes).and_then(|()| client.0.shutdown(Shutdown::Write));
        client.wait_for_close();
    }
    assert_eq!(observer.read_bytes(locate_data(0), 8), [7; 8]);
}
