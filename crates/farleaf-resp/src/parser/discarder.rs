//! Finds the end of a request without keeping its bytes.

use super::{ProtocolError, parse_header};

#[derive(Default)]
enum State {
    #[default]
    Start,
    Line,
    /// Before the header of the next argument.
    Header,
    /// Before this many bytes of an argument, and its line end.
    Argument(usize),
}

#[derive(Default)]
pub(crate) struct Discarder {
    state: State,
    /// The arguments whose headers have yet to arrive.
    remaining_count: usize,
}

impl Discarder {
    /// Removes the next bytes of the request from `input`, and returns whether it has ended. It leaves only an
    /// incomplete header or line end.
    pub(crate) fn discard_input(&mut self, input: &mut &[u8]) -> Result<bool, ProtocolError> {
        loop {
            let (length, state) = match (&self.state, *input) {
                (State::Header, _) if self.remaining_count == 0 => return Ok(true),
                (_, []) | (State::Argument(0), [_]) => return Ok(false),
                (State::Start, [b'*', ..]) => {
                    let Some((count, end)) = parse_header(input, 0)? else { return Ok(false) };
                    self.remaining_count = count;
                    (end, State::Header)
                }
                (State::Start | State::Line, _) => match input.iter().position(|&it| it == b'\n') {
                    Some(offset) => (offset + 1, State::Header),
                    None => (input.len(), State::Line),
                },
                (State::Header, [b'$', ..]) => {
                    let Some((length, end)) = parse_header(input, 0)? else { return Ok(false) };
                    self.remaining_count -= 1;
                    (end, State::Argument(length))
                }
                (State::Header, _) => {
                    return Err(ProtocolError::Expected("'$' before an argument"));
                }
                (State::Argument(0), [b'\r', b'\n', ..]) => (2, State::Header),
                (State::Argument(0), _) => {
                    return Err(ProtocolError::Expected("CRLF after an argument"));
                }
                (&State::Argument(remaining_length), _) => {
                    let length = remaining_length.min(input.len());
                    (length, State::Argument(remaining_length - length))
                }
            };
            (*input, self.state) = (&input[length..], state);
        }
    }
}
