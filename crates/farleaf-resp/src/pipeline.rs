//! The commands of one connection, from request bytes to reply bytes, without I/O.

use std::time::Instant;

use farleaf::Request;

use crate::commands::{Command, KeysCommand, LocalCommand, Refusal};
use crate::encoder::Encoder;
use crate::parser::Parser;
use crate::replies::{Replies, Source};
use crate::requests::{
    check_key, create_key_request, parse_get, parse_range, parse_scan, parse_set,
};
use crate::scheduler::{Scheduler, Sequence};
use crate::server::Shared;
use crate::session::Session;

/// A range operation counts as this many point operations, since its result can be far larger.
const RANGE_WEIGHT: usize = 32;
/// No command starts while the pending ones hold, or can return, values of this size.
const MAX_PENDING_VALUE_BYTES: usize = 64 << 20;

/// The bounds on the buffers of a connection.
pub(crate) struct Limits {
    request_bytes: usize,
    /// No command starts while this many bytes of replies are unsent.
    pub(crate) unsent_bytes: usize,
    /// Meanwhile this much input is received, because many clients read only after they have sent
    /// a whole pipeline.
    pub(crate) input_bytes: usize,
}

const AUTHENTICATED_LIMITS: Limits =
    Limits { request_bytes: 4 << 20, unsent_bytes: 16 << 20, input_bytes: 32 << 20 };
const UNAUTHENTICATED_LIMITS: Limits =
    Limits { request_bytes: 16 << 10, unsent_bytes: 16 << 10, input_bytes: 16 << 10 };

/// What a connection needs from its event loop for one turn.
pub(crate) struct Turn<'a, F: FnMut(Sequence, Request)> {
    pub(crate) shared: &'a Shared,
    pub(crate) now: Instant,
    /// The number of commands, and of operations, that may be pending on the connection.
    pub(crate) window: usize,
    pub(crate) submit: F,
    /// A buffer that all connections of the thread share.
    pub(crate) buffer: &'a mut Vec<u8>,
}

/// Why [`Pipeline::start_commands`] returned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StopReason {
    IncompleteInput,
    WindowFull,
    Closed,
}

pub(crate) struct Pipeline {
    parser: Parser,
    session: Session,
    pub(crate) scheduler: Scheduler,
    replies: Replies,
    /// The command at the start of the input and the index of its next key, while it has more keys
    /// than the window has room for.
    remaining_keys: Option<(KeysCommand, usize)>,
    is_closed: bool,
}

impl Pipeline {
    pub(crate) fn new(shared: &Shared) -> Self {
        Self {
            parser: Parser::default(),
            session: Session::new(shared),
            scheduler: Scheduler::default(),
            replies: Replies::default(),
            remaining_keys: None,
            is_closed: false,
        }
    }

    pub(crate) fn is_authenticated(&self) -> bool {
        self.session.is_authenticated
    }

    #[inline]
    pub(crate) fn get_limits(&self) -> &'static Limits {
        if self.is_authenticated() { &AUTHENTICATED_LIMITS } else { &UNAUTHENTICATED_LIMITS }
    }

    /// Returns whether every command that has started has its reply encoded.
    pub(crate) fn is_idle(&self) -> bool {
        self.replies.get_reply_count() == 0
    }

    pub(crate) fn get_buffered_length(&self) -> usize {
        self.replies.get_buffered_length()
    }

    /// Starts no further command. Those that have started still run and reply.
    pub(crate) fn close(&mut self) {
        self.is_closed = true;
    }

    /// Returns whether no further input will be used.
    #[inline]
    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed && self.remaining_keys.is_none()
    }

    #[inline]
    pub(crate) fn has_room(&self, window: usize) -> bool {
        let has_reply_room = self.replies.get_reply_count() < window
            && self.replies.get_literal_length() < self.get_limits().request_bytes;
        (has_reply_room || self.remaining_keys.is_some())
            && self.scheduler.get_operation_count() < window
            && self.scheduler.get_range_count() < (window / RANGE_WEIGHT).max(2)
            && self.scheduler.get_value_length() < MAX_PENDING_VALUE_BYTES
    }

    /// Starts commands from `input`, and removes them from it.
    pub(crate) fn start_commands(
        &mut self,
        input: &mut &[u8],
        turn: &mut Turn<'_, impl FnMut(Sequence, Request)>,
    ) -> StopReason {
        // Empty requests and keys take no room among the replies, and must not extend the turn.
        for _ in 0..turn.window {
            if self.is_closed() {
                return StopReason::Closed;
            }
            if !self.has_room(turn.window) {
                break;
            }
            let length = match self.parser.parse(input, self.get_limits().request_bytes) {
                Ok(Some(length)) => length,
                Ok(None) => return StopReason::IncompleteInput,
                Err(error) => {
                    let code = if self.is_authenticated() { "ERR" } else { "NOAUTH" };
                    self.push_error(format_args!("{code} Protocol error: {error}"), turn.buffer);
                    self.close();
                    return StopReason::Closed;
                }
            };
            if let Err(refusal) = self.start_operation(input, turn) {
                self.push_error(refusal, turn.buffer);
            }
            if self.remaining_keys.is_none() {
                self.parser.reset();
                *input = &input[length..];
            }
        }
        StopReason::WindowFull
    }

    /// Appends the replies that are complete to `output`.
    #[inline]
    pub(crate) fn encode_replies(&mut self, output: &mut Vec<u8>) {
        self.replies.encode_complete(|| self.scheduler.pop_result(), output);
    }

    pub(crate) fn shrink_buffers(&mut self) {
        self.parser.shrink_buffers();
        self.replies.shrink_buffers();
    }

    /// Starts the parsed command at the start of `input`, or its next key.
    #[inline]
    fn start_operation(
        &mut self,
        input: &[u8],
        turn: &mut Turn<'_, impl FnMut(Sequence, Request)>,
    ) -> Result<(), Refusal> {
        let arguments = self.parser.get_arguments(input);
        if let Some((command, index)) = self.remaining_keys {
            let request = create_key_request(command, arguments.get(index));
            self.scheduler.push_request(request, turn.now, &mut turn.submit);
            self.remaining_keys = (index + 1 < arguments.len()).then_some((command, index + 1));
            return Ok(());
        }
        if arguments.len() == 0 {
            return Ok(());
        }
        let (request, source) = match self.session.admit_command(arguments)? {
            Command::Get => (parse_get(arguments)?, Source::Operation),
            Command::Set => {
                let write = parse_set(arguments)?;
                let source =
                    if write.return_previous { Source::PreviousValue } else { Source::Operation };
                (Request::Write(write), source)
            }
            Command::Range => (parse_scan(arguments)?, Source::Operation),
            Command::DeleteRange => {
                (Request::DeleteRange(parse_range(arguments)?), Source::Operation)
            }
            Command::Keys(command) => {
                // A refused command changes nothing, so every key is checked before one runs.
                arguments.iter_from(1).try_for_each(|key| check_key(key).map(drop))?;
                self.replies
                    .push_source(Source::Keys(command, arguments.len() - 1), self.session.protocol);
                self.remaining_keys = Some((command, 1));
                return Ok(());
            }
            Command::Local(command) => {
                turn.buffer.clear();
                self.session.run_command(command, arguments, turn.shared, turn.buffer)?;
                self.replies.push_literal(turn.buffer);
                self.is_closed |= command == LocalCommand::Quit;
                return Ok(());
            }
        };
        self.replies.push_source(source, self.session.protocol);
        self.scheduler.push_request(request, turn.now, &mut turn.submit);
        Ok(())
    }

    #[cold]
    fn push_error(&mut self, message: impl std::fmt::Display, buffer: &mut Vec<u8>) {
        buffer.clear();
        Encoder { bytes: buffer, protocol: self.session.protocol }.write_error(message);
        self.replies.push_literal(buffer);
    }
}
