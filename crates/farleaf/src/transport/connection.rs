//! The TCP connection of one link.

use std::rc::Rc;

use farleaf_fabric::handshake::Token;
use farleaf_fabric::{Link, Timestamp};
use mio::Registry;
use mio::event::Event;

use super::connector::{Connector, convert_error};
use super::framing::Framing;
use super::resolver::Resolution;
use super::server_clocks::ClockSample;
use super::stream::Stream;

pub(super) struct Connection {
    link: Rc<Link>,
    state: State,
}

enum State {
    Connecting(Box<Connector>),
    Open(Stream, Framing),
}

impl Connection {
    pub(super) fn new(link: Rc<Link>, resolution: Resolution, poll_token: mio::Token) -> Self {
        Self { link, state: State::Connecting(Box::new(Connector::new(resolution, poll_token))) }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.link.is_finished()
    }

    pub(super) fn get_link(&self) -> &Rc<Link> {
        &self.link
    }

    pub(super) fn get_in_flight_count(&self) -> usize {
        self.link.get_in_flight_count()
    }

    /// Sends the frames that are due, or starts the connection attempts that are due.
    pub(super) fn send_requests(
        &mut self,
        registry: &Registry,
        token: Option<&Token>,
        now: Timestamp,
    ) {
        let result = match &mut self.state {
            State::Connecting(connector) => connector.start_attempts(registry, token),
            State::Open(stream, framing) => {
                framing.send_requests(stream, &self.link, now).map_err(convert_error)
            }
        };
        if let Err(error) = result {
            self.link.fail(error);
        }
    }

    /// Returns the clock of the server if `event` has brought a reading of it.
    pub(super) fn handle_event(
        &mut self,
        event: &Event,
        registry: &Registry,
    ) -> Option<ClockSample> {
        match &mut self.state {
            State::Connecting(connector) => {
                let (stream, sample) = connector.advance_handshakes(registry)?;
                self.state = State::Open(stream, Framing::new(sample));
                sample
            }
            State::Open(stream, framing) => {
                let is_closing = event.is_read_closed() || event.is_error();
                framing.is_send_blocked &= !event.is_writable();
                if (event.is_readable() || is_closing)
                    && let Err(error) = framing.receive_replies(stream, &self.link, is_closing)
                {
                    self.link.fail(convert_error(error));
                }
                framing.clock_sample.take()
            }
        }
    }
}

impl Drop for Connection {
    /// Tickets can outlive every other reference to their link, and must still complete.
    fn drop(&mut self) {
        self.link.close();
    }
}
