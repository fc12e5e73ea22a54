//! The TCP connection of one link, from name resolution through the handshake to frames.

use std::io::{self, ErrorKind, Read, Write};
use std::mem;
use std::net::SocketAddr;
use std::rc::Rc;

use farleaf_fabric::handshake::{ClientHandshake, HandshakeError, MESSAGE_BYTES, Message, Token};
use farleaf_fabric::{Link, LinkError};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry};

use super::framing::{Framing, create_closed_error};
use super::resolver::Resolution;

pub(super) struct Connection {
    link: Rc<Link>,
    poll_token: mio::Token,
    resolution: Resolution,
    /// The number of resolved addresses that have been tried.
    attempt_count: usize,
    state: State,
}

enum State {
    Resolving,
    /// Includes connecting: the server sends first, so the first read reports a failed connect.
    Handshaking(TcpStream, Box<Handshake>),
    Open(TcpStream, Framing),
    Closed,
}

impl Connection {
    pub(super) fn new(link: Rc<Link>, resolution: Resolution, poll_token: mio::Token) -> Self {
        Self { link, poll_token, resolution, attempt_count: 0, state: State::Resolving }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.link.is_finished()
    }

    pub(super) fn get_in_flight_count(&self) -> usize {
        self.link.get_in_flight_count()
    }

    /// Sends the frames that are due, or connects if the address has been resolved.
    pub(super) fn send_requests(&mut self, registry: &Registry, token: Option<&Token>) {
        match &mut self.state {
            State::Resolving => match self.resolution.get() {
                Some(Ok(_)) => self.connect_next(registry, token, ErrorKind::NotFound.into()),
                Some(Err(error)) => self.fail(error),
                None => {}
            },
            State::Handshaking(..) | State::Closed => {}
            State::Open(stream, framing) => {
                if let Err(error) = framing.send_requests(stream, &self.link) {
                    self.fail(&error);
                }
            }
        }
    }

    pub(super) fn handle_event(
        &mut self,
        event: &Event,
        registry: &Registry,
        token: Option<&Token>,
    ) {
        let is_closing = event.is_read_closed() || event.is_error();
        match mem::replace(&mut self.state, State::Closed) {
            state @ (State::Resolving | State::Closed) => self.state = state,
            State::Handshaking(stream, mut handshake) => match handshake.advance(&stream) {
                Ok(false) => self.state = State::Handshaking(stream, handshake),
                Ok(true) if is_closing => self.fail(&create_closed_error()),
                Ok(true) => self.state = State::Open(stream, Framing::default()),
                Err(HandshakeFailure::Io(error)) => self.connect_next(registry, token, error),
                Err(HandshakeFailure::Refused(error)) => {
                    self.link.fail(LinkError::Incompatible(error.to_string()));
                }
            },
            State::Open(stream, mut framing) => {
                framing.is_send_blocked &= !event.is_writable();
                if (event.is_readable() || is_closing)
                    && let Err(error) = framing.receive_replies(&stream, &self.link, is_closing)
                {
                    self.fail(&error);
                }
                self.state = State::Open(stream, framing);
            }
        }
    }

    /// Connects to the next resolved address, or fails the link with the latest error.
    fn connect_next(&mut self, registry: &Registry, token: Option<&Token>, mut error: io::Error) {
        let addresses = self.resolution.get().into_iter().flatten().flatten();
        for &address in addresses.skip(self.attempt_count) {
            self.attempt_count += 1;
            match start_connection(address, registry, self.poll_token, token) {
                Ok(state) => return self.state = state,
                Err(next_error) => error = next_error,
            }
        }
        self.fail(&error);
    }

    fn fail(&self, error: &io::Error) {
        self.link.fail(LinkError::Disconnected(error.to_string()));
    }
}

impl Drop for Connection {
    /// Tickets can outlive every other reference to their link, and must still complete.
    fn drop(&mut self) {
        self.link.close();
    }
}

fn start_connection(
    address: SocketAddr,
    registry: &Registry,
    poll_token: mio::Token,
    token: Option<&Token>,
) -> io::Result<State> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_nodelay(true)?;
    registry.register(&mut stream, poll_token, Interest::READABLE | Interest::WRITABLE)?;
    let mut nonce = [0; _];
    getrandom::fill(&mut nonce)?;
    let protocol = ClientHandshake::new(token.cloned(), nonce);
    let handshake = Handshake { protocol, message: [0; MESSAGE_BYTES], received_length: 0 };
    Ok(State::Handshaking(stream, Box::new(handshake)))
}

struct Handshake {
    protocol: ClientHandshake,
    message: Message,
    received_length: usize,
}

enum HandshakeFailure {
    Io(io::Error),
    Refused(HandshakeError),
}

impl Handshake {
    /// Handles the bytes that have arrived, and returns whether the handshake is complete.
    fn advance(&mut self, mut stream: &TcpStream) -> Result<bool, HandshakeFailure> {
        loop {
            match stream.read(&mut self.message[self.received_length..]) {
                Ok(0) => return Err(HandshakeFailure::Io(create_closed_error())),
                Ok(length) => self.received_length += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(HandshakeFailure::Io(error)),
            }
            if self.received_length < MESSAGE_BYTES {
                continue;
            }
            self.received_length = 0;
            match self.protocol.handle_message(&self.message).map_err(HandshakeFailure::Refused)? {
                // The send buffer of a new socket has room for one message.
                Some(message) => stream.write_all(&message).map_err(HandshakeFailure::Io)?,
                None => return Ok(true),
            }
        }
    }
}
