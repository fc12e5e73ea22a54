//! One client connection: when to receive, when to send, and when to close.

use std::io;
use std::time::{Duration, Instant};

use farleaf::{Cause, Request};
use farleaf_socket::Socket;

use crate::admission::Usage;
use crate::pipeline::{Pipeline, Room, StopReason, Turn};
use crate::reservation::MAX_LOOKUP_BYTES;
use crate::scheduler::Sequence;
use crate::server::Shared;

/// Closing a socket with unread input resets it, which can destroy the last replies. So a closing
/// connection discards input for up to this long.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// Replies are encoded and sent in pieces of about this size, which stay in the processor's cache.
const SEND_CHUNK_BYTES: usize = 256 << 10;
/// The input buffer of a connection that fills a smaller one. A turn can then start a whole window of
/// commands, which the worker batches.
const STREAMING_INPUT_BYTES: usize = 256 << 10;
/// The least room of an admitted connection that has nothing in progress. It covers any one entry.
const MIN_GRANTED_BYTES: usize = MAX_LOOKUP_BYTES + 1024;
/// The same if it is not admitted, for commands that start no operation.
const MIN_LOCAL_BYTES: usize = 8 << 10;

/// What a connection needs after a turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// It has more work now.
    Runnable,
    /// It waits for an event or a completion.
    Waiting,
    /// It has more work, and must wait in the admission queue.
    NotAdmitted,
    Finished,
}

pub(crate) struct Connection {
    pub(crate) socket: Socket,
    pub(crate) pipeline: Pipeline,
    accepted_at: Instant,
    /// When the client last accepted unsent bytes, or sent bytes while none were unsent.
    progressed_at: Instant,
    /// Whether the connection can do nothing until the client reads.
    is_stalled: bool,
    /// Whether the last turn left input that it could not start or receive.
    is_backlogged: bool,
    /// Whether the latest receive left bytes in the kernel.
    is_streaming: bool,
    has_discarded_input: bool,
    linger_deadline: Option<Instant>,
}

impl Connection {
    pub(crate) fn new(socket: Socket, shared: &Shared, now: Instant) -> Self {
        Self {
            socket,
            pipeline: Pipeline::new(shared),
            accepted_at: now,
            progressed_at: now,
            is_stalled: false,
            is_backlogged: false,
            is_streaming: false,
            has_discarded_input: false,
            linger_deadline: None,
        }
    }

    pub(crate) fn get_usage(&self) -> Usage {
        let mut usage = self.pipeline.get_usage();
        usage.buffer_bytes += self.socket.get_capacity_bytes();
        usage
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub(crate) fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    /// Returns for how long the client has neither read its replies nor continued its request.
    pub(crate) fn get_stall_duration(&self, now: Instant) -> Duration {
        let awaits_client = self.socket.get_unsent_length() > 0
            || (!self.is_backlogged && !self.socket.get_input().is_empty());
        if awaits_client { now - self.progressed_at } else { Duration::ZERO }
    }

    /// Fails the commands that have arrived and not started, for `cause`.
    pub(crate) fn expire_input(&mut self, cause: Cause) {
        let length = self.socket.get_input().len() + self.socket.count_queued_bytes();
        self.pipeline.expire_input(length, cause);
    }

    /// Sends the complete replies with one system call, and starts commands after at most one more.
    pub(crate) fn run_turn(
        &mut self,
        turn: &mut Turn<'_, impl FnMut(Sequence, Request)>,
    ) -> io::Result<Progress> {
        let unsent_length = self.socket.get_unsent_length();
        self.socket.flush()?;
        if unsent_length == 0 || self.socket.get_unsent_length() < unsent_length {
            self.progressed_at = turn.now;
        }
        self.is_stalled = false;
        self.send_replies(turn.buffer)?;
        if self.pipeline.is_closed() {
            return self.continue_closing(turn.now);
        }

        let mut room = self.create_room(turn);
        let (free_bytes, limits) = (room.free_bytes, self.pipeline.get_limits());
        let stop_reason = if self.socket.get_unsent_length() < limits.unsent_bytes {
            self.receive_and_start(&mut room, turn)?
        } else if self.socket.get_input().len() >= limits.input_bytes {
            // A client that is blocked in its own write would otherwise wait forever.
            self.is_stalled = true;
            return Ok(Progress::Waiting);
        } else if !self.socket.is_readable() || self.receive_input(&mut room, turn)? {
            return Ok(self.get_receive_progress());
        } else {
            StopReason::GrantUsed
        };
        self.is_backlogged = matches!(stop_reason, StopReason::WindowFull | StopReason::GrantUsed);
        let is_runnable = self.pipeline.is_closed()
            || match stop_reason {
                StopReason::WindowFull => self.pipeline.is_below_limits(),
                StopReason::GrantUsed => room.free_bytes < free_bytes,
                _ => self.socket.is_readable(),
            };
        if is_runnable {
            return Ok(Progress::Runnable);
        }
        if stop_reason == StopReason::GrantUsed && !turn.is_running {
            if turn.grant.window == 0 {
                return Ok(Progress::NotAdmitted);
            }
            self.is_stalled = self.socket.get_unsent_length() > 0;
        }
        Ok(Progress::Waiting)
    }

    /// Returns why the connection must be closed, if one of its timeouts has passed.
    pub(crate) fn find_timeout(&self, shared: &Shared, now: Instant) -> Option<&'static str> {
        let timeout = shared.options.client_timeout;
        if self.linger_deadline.is_some_and(|deadline| deadline <= now) {
            Some("the client did not close its side after the last reply")
        } else if !self.pipeline.is_authenticated() && self.accepted_at + timeout <= now {
            Some("the client did not authenticate")
        } else if self.is_stalled && self.progressed_at + timeout <= now {
            Some("the client does not read its replies")
        } else {
            None
        }
    }

    pub(crate) fn shrink_buffers(&mut self) {
        self.socket.release_buffers();
        self.pipeline.shrink_buffers();
    }

    fn create_room(&self, turn: &Turn<'_, impl FnMut(Sequence, Request)>) -> Room {
        let is_idle = !turn.is_running && self.socket.get_unsent_length() == 0;
        let min_bytes = match (is_idle, turn.grant.window) {
            (false, _) => 0,
            (true, 0) => MIN_LOCAL_BYTES,
            (true, _) => MIN_GRANTED_BYTES,
        };
        let free_bytes = turn.grant.allowed_bytes.saturating_sub(self.get_usage().get_total());
        Room { free_bytes: free_bytes.max(min_bytes), shortens_page: is_idle }
    }

    fn receive_and_start(
        &mut self,
        room: &mut Room,
        turn: &mut Turn<'_, impl FnMut(Sequence, Request)>,
    ) -> io::Result<StopReason> {
        let mut stop_reason = self.start_commands(room, turn);
        if stop_reason == StopReason::IncompleteInput && self.socket.is_readable() {
            stop_reason = match self.receive_input(room, turn)? {
                true => self.start_commands(room, turn),
                false => StopReason::GrantUsed,
            };
        }
        // The replies that needed no operation.
        self.send_replies(turn.buffer)?;
        if stop_reason == StopReason::IncompleteInput && self.socket.is_at_end() {
            self.pipeline.close();
        }
        Ok(stop_reason)
    }

    /// Receives once, and returns `true`, if `room` allows the input buffer to grow. A connection
    /// that is not admitted receives only into a buffer of the initial size.
    fn receive_input(
        &mut self,
        room: &mut Room,
        turn: &Turn<'_, impl FnMut(Sequence, Request)>,
    ) -> io::Result<bool> {
        let is_small = self.socket.get_input().len() < MIN_LOCAL_BYTES;
        if room.free_bytes == 0 || (turn.grant.window == 0 && !is_small) {
            return Ok(false);
        }
        let capacity_bytes = self.socket.get_capacity_bytes();
        let can_grow = self.is_streaming && room.free_bytes > 4 * STREAMING_INPUT_BYTES;
        if can_grow {
            self.socket.reserve_input(STREAMING_INPUT_BYTES);
        }
        self.socket.receive()?;
        self.is_streaming = self.socket.is_readable();
        if can_grow || !is_small {
            room.take_bytes(self.socket.get_capacity_bytes() - capacity_bytes);
        }
        Ok(true)
    }

    fn start_commands(
        &mut self,
        room: &mut Room,
        turn: &mut Turn<'_, impl FnMut(Sequence, Request)>,
    ) -> StopReason {
        let mut input = self.socket.get_input();
        let stop_reason = self.pipeline.start_commands(&mut input, room, turn);
        self.socket.consume_input(self.socket.get_input().len() - input.len());
        stop_reason
    }

    fn send_replies(&mut self, buffer: &mut Vec<u8>) -> io::Result<()> {
        let has_unread_commands = !self.socket.get_input().is_empty()
            || (self.socket.is_readable() && !self.socket.has_hangup());
        loop {
            buffer.clear();
            self.pipeline.encode_replies(buffer, SEND_CHUNK_BYTES, has_unread_commands);
            self.socket.send(buffer)?;
            if buffer.len() < SEND_CHUNK_BYTES {
                return Ok(());
            }
        }
    }

    fn continue_closing(&mut self, now: Instant) -> io::Result<Progress> {
        self.is_backlogged = false;
        self.socket.receive()?;
        self.has_discarded_input |= !self.socket.get_input().is_empty();
        self.socket.consume_input(self.socket.get_input().len());
        self.is_stalled = self.socket.get_unsent_length() > 0;
        if !self.is_stalled && self.pipeline.is_idle() {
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
