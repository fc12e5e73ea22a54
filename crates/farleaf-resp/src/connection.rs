//! One client connection: when to receive, when to send, and when to close.

use std::io;
use std::time::{Duration, Instant};

use farleaf::Request;
use farleaf_socket::Socket;

use crate::pipeline::{Pipeline, StopReason, Turn};
use crate::scheduler::Sequence;
use crate::server::Shared;

/// Closing a socket with unread input resets it, which can destroy the last replies. So a closing
/// connection discards input for up to this long.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// What a connection needs after a turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// It has more work now.
    Runnable,
    /// It waits for an event or a completion.
    Waiting,
    Finished,
}

pub(crate) struct Connection {
    pub(crate) socket: Socket,
    pub(crate) pipeline: Pipeline,
    accepted_at: Instant,
    /// Since when the client has read nothing while the connection can do nothing else.
    stalled_since: Option<Instant>,
    has_discarded_input: bool,
    linger_deadline: Option<Instant>,
}

impl Connection {
    pub(crate) fn new(socket: Socket, shared: &Shared, now: Instant) -> Self {
        Self {
            socket,
            pipeline: Pipeline::new(shared),
            accepted_at: now,
            stalled_since: None,
            has_discarded_input: false,
            linger_deadline: None,
        }
    }

    pub(crate) fn get_buffered_length(&self) -> usize {
        self.socket.get_input().len()
            + self.socket.get_unsent_length()
            + self.pipeline.get_buffered_length()
    }

    /// Sends the complete replies with one system call, and starts commands after at most one more.
    pub(crate) fn run_turn(
        &mut self,
        turn: &mut Turn<'_, impl FnMut(Sequence, Request)>,
    ) -> io::Result<Progress> {
        let unsent_length = self.socket.get_unsent_length();
        self.socket.flush()?;
        if self.socket.get_unsent_length() < unsent_length {
            self.stalled_since = None;
        }
        self.send_replies(turn.buffer)?;
        if self.pipeline.is_closed() {
            return self.continue_closing(turn.now);
        }
        if self.socket.get_unsent_length() >= self.pipeline.get_limits().unsent_bytes {
            return self.receive_while_blocked(turn.now);
        }

        let mut stop_reason = self.start_commands(turn);
        if stop_reason == StopReason::IncompleteInput && self.socket.is_readable() {
            self.socket.receive()?;
            stop_reason = self.start_commands(turn);
        }
        // The replies that needed no operation.
        self.send_replies(turn.buffer)?;
        if stop_reason == StopReason::IncompleteInput && self.socket.is_at_end() {
            self.pipeline.close();
        }
        let is_runnable = self.pipeline.is_closed()
            || match stop_reason {
                StopReason::WindowFull => self.pipeline.has_room(turn.window),
                _ => self.socket.is_readable(),
            };
        Ok(if is_runnable { Progress::Runnable } else { Progress::Waiting })
    }

    /// Returns why the connection must be closed, if one of its timeouts has passed.
    pub(crate) fn find_timeout(&self, shared: &Shared, now: Instant) -> Option<&'static str> {
        let timeout = shared.options.client_timeout;
        if self.linger_deadline.is_some_and(|deadline| deadline <= now) {
            Some("the client did not close its side after the last reply")
        } else if !self.pipeline.is_authenticated() && self.accepted_at + timeout <= now {
            Some("the client did not authenticate")
        } else if self.stalled_since.is_some_and(|since| since + timeout <= now) {
            Some("the client does not read its replies")
        } else {
            None
        }
    }

    pub(crate) fn shrink_buffers(&mut self) {
        self.socket.shrink_buffers();
        self.pipeline.shrink_buffers();
    }

    fn start_commands(&mut self, turn: &mut Turn<'_, impl FnMut(Sequence, Request)>) -> StopReason {
        let mut input = self.socket.get_input();
        let stop_reason = self.pipeline.start_commands(&mut input, turn);
        self.socket.consume_input(self.socket.get_input().len() - input.len());
        stop_reason
    }

    fn send_replies(&mut self, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.clear();
        self.pipeline.encode_replies(buffer);
        self.socket.send(buffer)
    }

    fn receive_while_blocked(&mut self, now: Instant) -> io::Result<Progress> {
        if self.socket.get_input().len() >= self.pipeline.get_limits().input_bytes {
            // A client that is blocked in its own write would otherwise wait forever.
            self.stalled_since.get_or_insert(now);
            return Ok(Progress::Waiting);
        }
        self.socket.receive()?;
        Ok(self.get_receive_progress())
    }

    fn continue_closing(&mut self, now: Instant) -> io::Result<Progress> {
        self.socket.receive()?;
        self.has_discarded_input |= !self.socket.get_input().is_empty();
        self.socket.consume_input(self.socket.get_input().len());
        if self.socket.get_unsent_length() > 0 {
            self.stalled_since.get_or_insert(now);
        } else if self.pipeline.is_idle() {
            if self.socket.is_at_end() || !self.has_discarded_input {
                return Ok(Progress::Finished);
            }
            if self.linger_deadline.is_none() {
                self.socket.finish_sending()?;
                self.linger_deadline = Some(now + LINGER_TIMEOUT);
            }
        }
        Ok(self.get_receive_progress())
    }

    fn get_receive_progress(&self) -> Progress {
        if self.socket.is_readable() { Progress::Runnable } else { Progress::Waiting }
    }
}
