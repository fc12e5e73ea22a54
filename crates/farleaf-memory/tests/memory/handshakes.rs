//! The limits on connections that have not proven the token.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use farleaf_fabric::Token;
use farleaf_fabric::control::Call;
use farleaf_fabric::handshake::{ClientHandshake, MESSAGE_BYTES, Message, is_tls_announced};
use farleaf_fabric::wire::ReplyHeader;
use farleaf_memory::{Server, ServerOptions};
use farleaf_tls::TlsCodec;

use crate::support::*;

const TOKEN: &str = "secret";
const MAX_PENDING_COUNT: usize = 4096;
const WORKER_COUNT: usize = 3072;

/// Starts a server whose timeouts close no connection during a test.
fn start_server(uses_tls: bool, configure: impl FnOnce(&mut ServerOptions)) -> Server {
    let mut options = ServerOptions::new("127.0.0.1:0", CAPACITY_BYTES);
    (options.token, options.uses_tls, options.thread_count) = (Token::new(TOKEN), uses_tls, 1);
    options.handshake_timeout = Duration::from_secs(600);
    configure(&mut options);
    Server::start(options).unwrap()
}

/// A client with one method per round trip, so that a thread can interleave many connections.
struct StagedClient {
    stream: TcpStream,
    tls: Option<TlsCodec>,
    handshake: ClientHandshake,
    greeting: Message,
    input: Vec<u8>,
}

impl StagedClient {
    const STAGES: [fn(&mut Self); 6] = [
        Self::receive_greeting,
        Self::send_hello,
        Self::send_proof,
        Self::receive_verdict,
        Self::send_call,
        Self::receive_answer,
    ];

    fn connect(server: &Server) -> Self {
        Self {
            stream: TcpClient::connect_without_handshake(server).0,
            tls: None,
            handshake: ClientHandshake::new(Token::new(TOKEN), [7; 16]),
            greeting: [0; MESSAGE_BYTES],
            input: Vec::new(),
        }
    }

    /// Opens `count` connections, and runs the first `stage_count` stages, each on all of them.
    fn connect_many(server: &Server, count: usize, stage_count: usize) -> Vec<Self> {
        let mut clients: Vec<_> = (0..count).map(|_| Self::connect(server)).collect();
        for stage in &Self::STAGES[..stage_count] {
            clients.iter_mut().for_each(stage);
        }
        clients
    }

    fn connect_authenticated(server: &Server, count: usize) -> Vec<Self> {
        Self::connect_many(server, count, Self::STAGES.len())
    }

    fn receive_greeting(&mut self) {
        self.stream.read_exact(&mut self.greeting).unwrap();
    }

    fn send_hello(&mut self) {
        self.tls = is_tls_announced(&self.greeting).then(TlsCodec::connect_link);
        self.send_bytes(&[]);
    }

    fn send_proof(&mut self) {
        while self.tls.as_ref().is_some_and(|tls| tls.get_channel_binding().is_none()) {
            self.receive_bytes();
        }
        if let Some(binding) = self.tls.as_ref().and_then(TlsCodec::get_channel_binding) {
            self.handshake.bind_channel(&binding);
        }
        let proof = self.handshake.handle_message(&self.greeting).unwrap().unwrap();
        self.send_bytes(&proof);
    }

    fn receive_verdict(&mut self) {
        let verdict = self.take_bytes(MESSAGE_BYTES).try_into().unwrap();
        assert_eq!(self.handshake.handle_message(&verdict), Ok(None));
    }

    fn send_call(&mut self) {
        self.send_bytes(&encode_call(&Call::Describe));
    }

    fn receive_answer(&mut self) {
        let header = self.take_bytes(ReplyHeader::BYTES).try_into().unwrap();
        assert!(!self.take_bytes(ReplyHeader::decode(&header).unwrap().body_length).is_empty());
    }

    fn send_bytes(&mut self, bytes: &[u8]) {
        let records = self.tls.as_mut().map(|tls| tls.encrypt(bytes).unwrap());
        self.stream.write_all(records.as_deref().unwrap_or(bytes)).unwrap();
    }

    fn receive_bytes(&mut self) {
        let mut buffer = [0; 4096];
        let length = self.stream.read(&mut buffer).unwrap();
        assert!(length > 0, "the server closed the connection");
        match &mut self.tls {
            Some(tls) => _ = tls.decrypt(&buffer[..length], &mut self.input).unwrap(),
            None => self.input.extend(&buffer[..length]),
        }
    }

    fn take_bytes(&mut self, length: usize) -> Vec<u8> {
        while self.input.len() < length {
            self.receive_bytes();
        }
        self.input.drain(..length).collect()
    }

    /// Returns whether the connection is open and has no unread byte.
    fn is_silent(&self) -> bool {
        self.stream.set_nonblocking(true).unwrap();
        self.stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}

#[test]
fn idle_connections_do_not_keep_out_a_client_with_the_token() {
    for uses_tls in [false, true] {
        let server = start_server(uses_tls, |options| options.max_connections = 8);
        let mut first = StagedClient::connect_authenticated(&server, 1).remove(0);
        let _idle_clients = StagedClient::connect_many(&server, 50, 0);
        let _clients = StagedClient::connect_authenticated(&server, 7);
        first.send_call();
        first.receive_answer();
        assert_eq!(TcpClient::connect_without_handshake(&server).wait_for_close(), 0);
    }
}

#[test]
fn a_connection_beyond_the_limit_of_unauthenticated_ones_closes_the_oldest() {
    let server = start_server(false, |_| {});
    let connect = |_| StagedClient::connect_many(&server, 1, 1).remove(0);
    let clients: Vec<_> = (0..MAX_PENDING_COUNT + 10).map(connect).collect();
    wait_until(|| !clients[..10].iter().any(StagedClient::is_silent));
    assert!(clients[10..].iter().all(StagedClient::is_silent));
}

#[test]
#[should_panic(expected = "known issue: a flood of connections has closed a handshake")]
fn a_handshake_outlasts_a_flood_of_further_connections() {
    let server = start_server(false, |_| {});
    let connect = |_| StagedClient::connect_many(&server, 1, 1).remove(0);
    let client = connect(0);
    let _flood: Vec<_> = (0..MAX_PENDING_COUNT + 1).map(connect).collect();
    assert!(client.is_silent(), "known issue: a flood of connections has closed a handshake");
}

#[test]
fn an_incomplete_hello_of_more_than_4_kib_closes_its_connection() {
    let server = start_server(true, |_| {});
    let mut client = StagedClient::connect_many(&server, 1, 1).remove(0);
    // A record of 4,096 bytes, with the start of a ClientHello of 65,280 bytes.
    let mut record = vec![0x16, 3, 1, 0x10, 0, 1, 0, 0xff, 0];
    record.resize(5 + 4096, 0);
    client.stream.write_all(&record).unwrap();
    assert_eq!(TcpClient(client.stream).wait_for_close(), 0);
}

/// Returns whether `action` can finish while the server still has to answer a tenth of 2,000 earlier hellos.
fn can_overtake_hellos(server: &Server, mut action: impl FnMut()) -> bool {
    let hello = TlsCodec::connect_link().encrypt(&[]).unwrap();
    // An attempt is inconclusive if the server answers the hellos as fast as this thread sends them.
    (0..10).any(|_| {
        let mut others = StagedClient::connect_many(server, 2000, 1);
        others.iter_mut().for_each(|other| other.stream.write_all(&hello).unwrap());
        action();
        others.iter().filter(|other| other.is_silent()).count() >= 200
    })
}

#[test]
fn a_frame_overtakes_the_hellos_that_arrived_before_it() {
    let server = start_server(true, |_| {});
    let mut client = StagedClient::connect_authenticated(&server, 1).remove(0);
    assert!(can_overtake_hellos(&server, || {
        client.send_call();
        client.receive_answer();
    }));
}

#[test]
fn a_new_client_overtakes_the_hellos_that_arrived_before_it() {
    let server = start_server(true, |_| {});
    assert!(can_overtake_hellos(&server, || _ = StagedClient::connect_authenticated(&server, 1)));
}

#[test]
fn all_workers_of_the_largest_fleet_can_be_in_their_handshakes_at_once() {
    let server = start_server(true, |options| options.thread_count = 4);
    assert_eq!(StagedClient::connect_authenticated(&server, WORKER_COUNT).len(), WORKER_COUNT);
}

#[test]
#[ignore = "a benchmark: cargo test -p farleaf-memory --test memory measure_reconnection -- --ignored --nocapture"]
fn measure_reconnection_burst() {
    const CLIENT_THREAD_COUNT: usize = 4;
    for (uses_tls, thread_count) in [(false, 1), (false, 4), (true, 1), (true, 4)] {
        let server = start_server(uses_tls, |options| {
            (options.min_thread_count, options.thread_count) = (thread_count, thread_count);
        });
        let connect =
            || StagedClient::connect_authenticated(&server, WORKER_COUNT / CLIENT_THREAD_COUNT);
        let started_at = Instant::now();
        let _clients = std::thread::scope(|scope| {
            [(); CLIENT_THREAD_COUNT].map(|()| scope.spawn(connect)).map(|it| it.join().unwrap())
        });
        let duration_ms = started_at.elapsed().as_millis();
        println!("uses_tls={uses_tls} thread_count={thread_count} duration_ms={duration_ms}");
    }
}
