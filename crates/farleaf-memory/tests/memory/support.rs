//! Builders of frames, and clients of the core and of the TCP server.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farleaf_fabric::control::{Answer, Call, LeaseTable};
use farleaf_fabric::handshake::{ClientHandshake, HandshakeError, MESSAGE_BYTES};
use farleaf_fabric::wire::{ReplyHeader, ReplyStatus, RequestHeader, Verb};
use farleaf_fabric::{Address, FormatLevel, Incarnation, LeaseId, Region, Timestamp, Token};
use farleaf_memory::{Connection, Memory, MemoryOptions, Server};

pub const INCARNATION: Incarnation = Incarnation(77);
pub const CAPACITY_BYTES: u64 = 4 << 20;
pub const SLOT_COUNT: u32 = 4;
/// Not a multiple of the page size, so zeroing a slot takes both of its paths.
pub const SLOT_BYTES: u32 = 10_000;
const TEST_TIMEOUT: Duration = Duration::from_secs(30);

pub fn create_memory() -> Arc<Memory> {
    let options = MemoryOptions {
        capacity_bytes: CAPACITY_BYTES,
        scratch_slot_count: SLOT_COUNT,
        scratch_slot_bytes: SLOT_BYTES,
        ..MemoryOptions::default()
    };
    Memory::new(options, INCARNATION).unwrap()
}

pub fn locate_data(offset: u64) -> Address {
    Address { region: Region::Data, offset }
}

pub fn encode_frame(body: &[u8], is_control: bool) -> Vec<u8> {
    [
        &RequestHeader { body_length: body.len(), is_control, has_log_positions: false }.encode(),
        body,
    ]
    .concat()
}

pub fn encode_verbs(verbs: &[Verb<'_>]) -> Vec<u8> {
    let mut body = Vec::new();
    verbs.iter().for_each(|verb| verb.encode(&mut body));
    encode_frame(&body, false)
}

pub fn encode_call(call: &Call) -> Vec<u8> {
    encode_frame(&postcard::to_stdvec(call).unwrap(), true)
}

/// Returns the body of `reply`, or `None` if it is a rejection.
pub fn decode_reply(reply: &[u8]) -> Option<Vec<u8>> {
    let (header, body) = reply.split_first_chunk().unwrap();
    let header = ReplyHeader::decode(header).unwrap();
    assert_eq!(header.body_length, body.len());
    (header.status != ReplyStatus::Rejected).then(|| body.to_vec())
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within {TEST_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

pub trait Client: Sized {
    fn exchange_frame(&mut self, frame: &[u8]) -> Vec<u8>;

    fn run_verbs(&mut self, verbs: &[Verb<'_>]) -> Option<Vec<u8>> {
        decode_reply(&self.exchange_frame(&encode_verbs(verbs)))
    }

    fn run_call(&mut self, call: Call) -> Answer {
        let body = decode_reply(&self.exchange_frame(&encode_call(&call))).unwrap();
        postcard::from_bytes(&body).unwrap()
    }

    fn read_bytes(&mut self, address: Address, length: usize) -> Vec<u8> {
        self.run_verbs(&[Verb::Read { address, length }]).unwrap()
    }

    fn write_bytes(&mut self, address: Address, data: &[u8]) {
        self.run_verbs(&[Verb::Write { address, data }]).unwrap();
    }

    fn has_live_lease(&mut self) -> bool {
        self.run_verbs(&[]).is_some()
    }

    fn open_lease(&mut self, id: u64) -> Answer {
        let Answer::Server(info, _) = self.run_call(Call::Describe) else { panic!("wrong answer") };
        self.run_call(Call::Open {
            incarnation: info.incarnation,
            epoch: info.epoch,
            lease: LeaseId(id),
            max_level: FormatLevel::LATEST,
        })
    }

    fn with_lease(mut self, id: u64) -> Self {
        assert!(matches!(self.open_lease(id), Answer::Opened { .. }));
        assert_eq!(self.run_call(Call::Retain), Answer::Done);
        self
    }

    fn list_leases(&mut self) -> LeaseTable {
        let Answer::Leases(table) = self.run_call(Call::ListLeases) else { panic!("wrong answer") };
        table
    }
}

impl Client for Connection {
    fn exchange_frame(&mut self, frame: &[u8]) -> Vec<u8> {
        self.handle_frame(frame, Timestamp(0)).unwrap()
    }
}

pub fn connect(memory: &Arc<Memory>) -> Connection {
    Connection::new(memory.clone())
}

pub struct TcpClient(pub TcpStream);

impl TcpClient {
    pub fn connect_without_handshake(server: &Server) -> Self {
        let stream = TcpStream::connect(server.get_address()).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        Self(stream)
    }

    pub fn connect(server: &Server) -> Self {
        Self::connect_without_handshake(server).authenticate(None).unwrap()
    }

    pub fn authenticate(mut self, token: Option<Token>) -> Result<Self, HandshakeError> {
        let mut handshake = ClientHandshake::new(token, [7; 16]);
        loop {
            let mut message = [0; MESSAGE_BYTES];
            self.0.read_exact(&mut message).unwrap();
            match handshake.handle_message(&message)? {
                Some(message) => self.0.write_all(&message).unwrap(),
                None => return Ok(self),
            }
        }
    }

    pub fn receive_reply(&mut self) -> Vec<u8> {
        let mut header = [0; ReplyHeader::BYTES];
        self.0.read_exact(&mut header).unwrap();
        let mut body = vec![0; ReplyHeader::decode(&header).unwrap().body_length];
        self.0.read_exact(&mut body).unwrap();
        [&header[..], &body].concat()
    }

    /// As [`TcpClient::receive_reply`], but skips notices, which a frame gets if its bytes arrive slowly.
    pub fn receive_results(&mut self) -> Vec<u8> {
        loop {
            let reply = self.receive_reply();
            let header = ReplyHeader::decode(reply.first_chunk().unwrap()).unwrap();
            if header.status != ReplyStatus::Notice {
                return reply;
            }
        }
    }

    /// Returns the number of bytes that arrive before the server closes the connection.
    pub fn wait_for_close(mut self) -> usize {
        let mut bytes = Vec::new();
        if let Err(error) = self.0.read_to_end(&mut bytes) {
            assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
        }
        bytes.len()
    }
}

impl Client for TcpClient {
    fn exchange_frame(&mut self, frame: &[u8]) -> Vec<u8> {
        self.0.write_all(frame).unwrap();
        self.receive_results()
    }
}
