//! Establishes a connection to one of the addresses of a name, handshake included.
//!
//! As in RFC 8305, the next address is tried when the previous one fails or after a delay, and the
//! earlier attempts continue. An address that drops packets therefore hides no other.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::net::UnixDatagram;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::handshake::{
    ClientHandshake, ClockReading, MESSAGE_BYTES, Message, Token, is_tls_announced,
    request_clock_notices,
};
use farleaf_fabric::{Fabric, LinkError, Sleep, Timestamp};
use farleaf_tls::TlsCodec;
use mio::net::TcpStream;
use mio::{Interest, Registry};
use rustix::io::Errno;

use super::resolver::{Resolution, has_expired};
use super::server_clocks::ClockSample;
use super::stream::{Receipt, Stream};

/// The time between the starts of two attempts. Several fit into the probe of a suspected member.
const ATTEMPT_DELAY: Duration = Duration::from_millis(50);
const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

pub(super) struct Connector {
    fabric: Rc<Fabric>,
    /// All attempts share this token.
    poll_token: mio::Token,
    /// `None` once the addresses are known.
    resolution: Option<Resolution>,
    untried_addresses: VecDeque<SocketAddr>,
    handshakes: Vec<Handshake>,
    /// Delays the next attempt.
    attempt_timer: Option<Sleep>,
    error: LinkError,
    started_at: Timestamp,
}

impl Connector {
    pub(super) fn new(resolution: Resolution, poll_token: mio::Token) -> Self {
        Self {
            fabric: resolution.fabric.clone(),
            started_at: resolution.fabric.get_time(),
            poll_token,
            resolution: Some(resolution),
            untried_addresses: VecDeque::new(),
            handshakes: Vec::new(),
            attempt_timer: None,
            error: LinkError::Disconnected("the host name has no address".to_owned()),
        }
    }

    /// Starts the attempts that are due. It fails when every address has failed.
    pub(super) fn start_attempts(
        &mut self,
        registry: &Registry,
        token: Option<&Token>,
    ) -> Result<(), LinkError> {
        if let Some(resolution) = &mut self.resolution {
            let Some(result) = resolution.poll_result() else { return Ok(()) };
            self.untried_addresses = result.map_err(convert_lookup_error)?.into();
            self.resolution = None;
        }
        while !self.untried_addresses.is_empty()
            && self.attempt_timer.as_mut().is_none_or(has_expired)
            && let Some(address) = self.untried_addresses.pop_front()
        {
            match Handshake::start(address, registry, self.poll_token, token) {
                Ok(handshake) => {
                    self.handshakes.push(handshake);
                    self.attempt_timer = Some(self.fabric.sleep(ATTEMPT_DELAY));
                }
                Err(error) => self.record_failure(convert_socket_error(error)),
            }
        }
        if self.handshakes.is_empty() { Err(self.error.clone()) } else { Ok(()) }
    }

    /// Handles the bytes that have arrived, and returns the first stream to complete its handshake, with
    /// the clock of its server.
    pub(super) fn advance_handshakes(
        &mut self,
        registry: &Registry,
    ) -> Option<(Stream, Option<ClockSample>)> {
        for mut handshake in std::mem::take(&mut self.handshakes) {
            match handshake.advance() {
                Ok(false) => self.handshakes.push(handshake),
                // The end of the stream may have come with this event. Registering repeats it.
                Ok(true) => {
                    match registry.reregister(
                        &mut handshake.stream.socket,
                        self.poll_token,
                        INTEREST,
                    ) {
                        Ok(()) => {
                            let sample = handshake.clock_reading.map(|reading| ClockSample {
                                reading,
                                requested_at: self.started_at,
                            });
                            return Some((handshake.stream, sample));
                        }
                        Err(error) => self.record_failure(convert_error(error)),
                    }
                }
                Err(error) => self.record_failure(error),
            }
        }
        None
    }

    /// Keeps the latest error, except that a refusal by a server outranks an unreachable address.
    fn record_failure(&mut self, error: LinkError) {
        self.attempt_timer = None;
        if !matches!(self.error, LinkError::Incompatible(_)) {
            self.error = error;
        }
    }
}

pub(super) fn convert_error(error: io::Error) -> LinkError {
    LinkError::Disconnected(error.to_string())
}

/// Converts an error of the creation of a socket.
fn convert_socket_error(error: io::Error) -> LinkError {
    match Errno::from_io_error(&error) {
        // `ENOSPC` is the limit of epoll watches.
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::NOBUFS | Errno::NOSPC) => {
            LinkError::OutOfResources(error.to_string())
        }
        _ => convert_error(error),
    }
}

/// `getaddrinfo` needs a descriptor, and can report the lack of one as an unknown name.
fn convert_lookup_error(reason: String) -> LinkError {
    match UnixDatagram::unbound().map_err(convert_socket_error) {
        Err(error @ LinkError::OutOfResources(_)) => error,
        _ => LinkError::Disconnected(reason),
    }
}

/// Includes connecting: the server sends first, so the first read reports a failed connect.
struct Handshake {
    stream: Stream,
    protocol: ClientHandshake,
    input: Vec<u8>,
    /// The first message of a server with TLS, until that session is established.
    greeting: Option<Message>,
    clock_reading: Option<ClockReading>,
}

impl Handshake {
    fn start(
        address: SocketAddr,
        registry: &Registry,
        poll_token: mio::Token,
        token: Option<&Token>,
    ) -> io::Result<Self> {
        let mut socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, poll_token, INTEREST)?;
        let mut nonce = [0; _];
        getrandom::fill(&mut nonce)?;
        let protocol = ClientHandshake::new(token.cloned(), nonce);
        let (stream, input) = (Stream { socket, tls: None }, Vec::with_capacity(MESSAGE_BYTES));
        Ok(Self { stream, protocol, input, greeting: None, clock_reading: None })
    }

    /// Handles the bytes that have arrived, and returns whether the handshake is complete.
    fn advance(&mut self) -> Result<bool, LinkError> {
        while self.stream.receive(&mut self.input).map_err(convert_error)? != Receipt::Nothing {
            let Some(message) = self.take_message().map_err(convert_error)? else { continue };
            match self.protocol.handle_message(&message) {
                Ok(Some(mut answer)) => {
                    request_clock_notices(&mut answer);
                    self.send_bytes(&answer).map_err(convert_error)?;
                }
                Ok(None) => {
                    self.clock_reading = ClockReading::decode(&message);
                    return Ok(true);
                }
                Err(error) => return Err(LinkError::Incompatible(error.to_string())),
            }
        }
        Ok(false)
    }

    /// Returns the next message of the server. One that announces TLS is returned once that is established.
    fn take_message(&mut self) -> io::Result<Option<Message>> {
        if self.greeting.is_some() {
            self.send_bytes(&[])?;
            let binding = self.stream.tls.as_ref().and_then(TlsCodec::get_channel_binding);
            let Some(binding) = binding else { return Ok(None) };
            self.protocol.bind_channel(&binding);
            return Ok(self.greeting.take());
        }
        let Some(&message) = self.input.first_chunk() else { return Ok(None) };
        self.input.clear();
        if self.stream.tls.is_none() && is_tls_announced(&message) {
            (self.stream.tls, self.greeting) = (Some(TlsCodec::connect_link()), Some(message));
            return self.take_message();
        }
        Ok(Some(message))
    }

    /// The send buffer of a new socket has room for the whole handshake.
    fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let records = self.stream.tls.as_mut().map(|tls| tls.encrypt(bytes)).transpose()?;
        self.stream.socket.write_all(records.as_deref().unwrap_or(bytes))
    }
}
