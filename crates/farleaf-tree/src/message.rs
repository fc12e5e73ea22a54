//! The messages of delegation, as bytes in the streams of a mailbox.
//!
//! A message is a tag byte and its fields. Requests are numbered by their order in the stream. Ticks
//! and the numbers in answers are differences from the previous one, so the usual answer takes one byte.

use std::time::Duration;

use farleaf_fabric::LeaseId;
use farleaf_pool::layout::Pointer;

use crate::action::{Action, KIND_MASK, MAX_FENCE_BYTES};
use crate::format::envelope::MAX_ENVELOPE_BYTES;
use crate::format::varint::{
    push_signed, push_string, push_varint, take_signed, take_string, take_varint,
};
use crate::key::copy_bytes;
use crate::operation::{OperationResult, Redirect, Rejection};
use crate::request::{MAX_KEY_BYTES, Span};

/// No message is longer, so more bytes than this that do not decode are invalid.
pub(crate) const MAX_MESSAGE_BYTES: usize = MAX_ENVELOPE_BYTES + MAX_KEY_BYTES + 64;

/// The kinds of the requests that are not an [`Action`].
const RELEASE: u8 = 2;
const ECHO: u8 = 3;
const WITHDRAWAL: u8 = 4;
const STATUS: u8 = 5;
const RANGE_QUERY: u8 = 7;
/// With any further bit in its tag, a message of that kind is a put in a short form, which has its own decoder.
pub(crate) const SIMILAR_PUT: u8 = RANGE_QUERY;

/// The kinds of an answer. The four before these are the flags of a write.
const BLOCK: u8 = 4;
const NO_WRITABLE_NODE: u8 = 5;
const DECLINED: u8 = 6;
const TICK: u8 = 7;
const RANGE: u8 = TICK | 1 << 5;
const NAMES_HOLDER: u8 = 8;
const NODES_CLAIMED: u8 = 8;
/// These share the kinds of the flags of a write.
const SUM: u8 = 8;
const BLOCKED: u8 = 9;
const NOT_INTEGER: u8 = 10;
const OVERFLOW: u8 = 11;
/// The top bits of the tag of an answer hold its step, or this if a varint does.
const LONG_STEP: u8 = 7;

/// A sender repeats its status whenever that changes.
pub(crate) const EXCESS_LATENCY_UNIT: Duration = Duration::from_millis(32);

/// A status omits the timeout of its sender if that is this one.
const IMPLIED_TIMEOUT: Duration = Duration::from_secs(5);

/// What a holder needs to know about a sender to serve it, and to choose it as a successor.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct WorkerStatus {
    /// The delegated operations per second on its hot ranges.
    pub(crate) served_rate: u32,
    /// Its longest recent round trip or pause.
    pub(crate) peak_delay: Duration,
    /// It has found a much faster worker, so holders take locks on its behalf.
    pub(crate) has_proxy: bool,
    /// Further writes wait at it, for room in its window at this holder or for admission.
    pub(crate) has_backlog: bool,
    /// By how much its writes to this holder are slower than they should be, in multiples of [`EXCESS_LATENCY_UNIT`].
    pub(crate) excess_latency: Duration,
    /// The recent mean over its links.
    pub(crate) round_trip: Duration,
    /// The share of its recent time for which it has worked.
    pub(crate) work_percent: u8,
    /// The timeout of its requests. Below format level 5 it is not sent.
    pub(crate) timeout: Duration,
}

impl WorkerStatus {
    /// Returns the status without the figures of an overload and the timeout, which need format level 5.
    pub(crate) fn reduce_to_level_4(self) -> Self {
        let (excess_latency, round_trip, work_percent) = Default::default();
        Self { excess_latency, round_trip, work_percent, timeout: IMPLIED_TIMEOUT, ..self }
    }
}

/// A message to a holder.
pub(crate) enum RequestMessage<'a> {
    Operation(Action<'a>),
    /// Asks the receiver to unlock a node.
    Release(Pointer),
    /// The sender has seen this many more ticks.
    Echo(u64),
    /// The requests before this sequence number may no longer be pending.
    Withdrawal(u64),
    Status(WorkerStatus),
    /// Asks for the hot range that contains this key.
    RangeQuery(&'a [u8]),
}

/// A message from a holder.
pub(crate) enum AnswerMessage {
    Result {
        sequence_step: i64,
        result: OperationResult,
    },
    Tick {
        step: u64,
        needs_echo: bool,
    },
    /// The holder has the leaves of this span. It answers a [`RequestMessage::RangeQuery`].
    Range(Box<Span>),
}

fn push_numbers(stream: &mut Vec<u8>, tag: u8, numbers: &[u64]) {
    stream.push(tag);
    numbers.iter().for_each(|&number| push_varint(stream, number as usize));
}

fn take_number(stream: &mut &[u8]) -> Option<u64> {
    take_varint(stream).map(|number| number as u64)
}

fn take_word(stream: &mut &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*stream.split_off(..8)?.first_chunk()?))
}

fn push_span(stream: &mut Vec<u8>, Span { low, high }: &Span) {
    [low, high].into_iter().for_each(|fence| push_string(stream, fence));
}

fn take_span(stream: &mut &[u8]) -> Option<Span> {
    Some(Span { low: copy_bytes(take_string(stream)?), high: copy_bytes(take_string(stream)?) })
}

fn is_valid_span(Span { low, high }: &Span) -> bool {
    low.len().max(high.len()) <= MAX_FENCE_BYTES
}

impl<'a> RequestMessage<'a> {
    /// Returns whether the fields of a decoded message are within their limits.
    #[inline(always)]
    pub(crate) fn is_valid(&self) -> bool {
        match self {
            Self::Operation(action) => action.is_valid(),
            Self::RangeQuery(key) => key.len() <= MAX_FENCE_BYTES,
            Self::Release(_) | Self::Echo(_) | Self::Withdrawal(_) | Self::Status(_) => true,
        }
    }

    pub(crate) fn encode(&self, stream: &mut Vec<u8>) {
        match *self {
            Self::Operation(action) => action.encode(stream, false),
            Self::Release(pointer) => {
                stream.push(RELEASE);
                stream.extend(pointer.to_word().to_le_bytes());
            }
            Self::RangeQuery(key) => {
                stream.push(RANGE_QUERY);
                push_string(stream, key);
            }
            Self::Echo(step) => push_numbers(stream, ECHO, &[step]),
            Self::Withdrawal(sequence) => push_numbers(stream, WITHDRAWAL, &[sequence]),
            Self::Status(status) => {
                let [delay_ms, excess_ms] =
                    [status.peak_delay, status.excess_latency].map(|it| it.as_millis() as u64);
                let round_trip_us = status.round_trip.as_micros() as u64;
                let numbers = [
                    status.served_rate.into(),
                    delay_ms,
                    excess_ms,
                    round_trip_us,
                    status.work_percent.into(),
                ];
                let has_timeout = status.timeout != IMPLIED_TIMEOUT;
                let flags = u8::from(status.has_proxy) << 3
                    | u8::from(status.has_backlog) << 4
                    | u8::from(has_timeout) << 6;
                match numbers[2..] {
                    [0, 0, 0] => push_numbers(stream, STATUS | flags, &numbers[..2]),
                    _ => push_numbers(stream, STATUS | flags | 1 << 5, &numbers),
                }
                if has_timeout {
                    push_varint(
                        stream,
                        status.timeout.as_millis().clamp(1, u32::MAX.into()) as usize,
                    );
                }
            }
        }
    }

    /// Removes the first message from `stream`. Returns `None` if it is incomplete, in which case the
    /// position of `stream` is unspecified.
    #[inline(always)]
    pub(crate) fn decode(stream: &mut &'a [u8]) -> Option<Self> {
        let tag = *stream.split_off_first()?;
        let has_bit = |bit: u8| tag >> bit & 1 == 1;
        let take_figure =
            |stream: &mut &[u8]| if has_bit(5) { take_number(stream) } else { Some(0) };
        Some(match tag & KIND_MASK {
            RELEASE => Self::Release(Pointer::from_word(take_word(stream)?)),
            RANGE_QUERY => Self::RangeQuery(take_string(stream)?),
            ECHO => Self::Echo(take_number(stream)?),
            WITHDRAWAL => Self::Withdrawal(take_number(stream)?),
            STATUS => Self::Status(WorkerStatus {
                served_rate: take_number(stream)? as u32,
                peak_delay: Duration::from_millis(take_number(stream)?),
                excess_latency: Duration::from_millis(take_figure(stream)?),
                round_trip: Duration::from_micros(take_figure(stream)?),
                work_percent: take_figure(stream)? as u8,
                timeout: match has_bit(6) {
                    true => Duration::from_millis(take_number(stream)?),
                    false => IMPLIED_TIMEOUT,
                },
                has_proxy: has_bit(3),
                has_backlog: has_bit(4),
            }),
            _ => Self::Operation(Action::decode(tag, stream)?),
        })
    }
}

/// Appends the [`AnswerMessage::Result`] of each of `count` consecutive requests. More than one have only the flags
/// of a write.
#[inline(always)]
pub(crate) fn encode_results(
    stream: &mut Vec<u8>,
    step: i64,
    result: &OperationResult,
    count: usize,
) {
    let start = stream.len();
    encode_result(stream, step, result);
    if count > 1 {
        debug_assert!(matches!(result, OperationResult::Written { previous: None, .. }));
        stream.resize(stream.len() + count - 1, stream[start] & !(LONG_STEP << 5));
    }
}

#[inline(always)]
fn encode_result(stream: &mut Vec<u8>, step: i64, result: &OperationResult) {
    let mut successor_bytes = Vec::new();
    let (kind, payload) = match result {
        OperationResult::Written { applied, existed, previous } => {
            (u8::from(*applied) | u8::from(*existed) << 1, previous.as_deref())
        }
        OperationResult::Sum(_) => (SUM, None),
        OperationResult::Rejected(Rejection::Blocked) => (BLOCKED, None),
        OperationResult::Rejected(Rejection::NotInteger) => (NOT_INTEGER, None),
        OperationResult::Rejected(Rejection::Overflow) => (OVERFLOW, None),
        OperationResult::Block(block) => (BLOCK, Some(&block[..])),
        OperationResult::NoWritableNode => (NO_WRITABLE_NODE, None),
        OperationResult::NodesClaimed => (NO_WRITABLE_NODE | NODES_CLAIMED, None),
        OperationResult::Declined(Redirect::Lock) => (DECLINED, None),
        OperationResult::Declined(Redirect::LockBelow(key)) => (DECLINED, Some(&key[..])),
        OperationResult::Declined(Redirect::Retry) => (DECLINED | NAMES_HOLDER, None),
        OperationResult::Declined(Redirect::Successor(successor)) => {
            let (lease, span) = &**successor;
            successor_bytes.extend(lease.0.to_le_bytes());
            push_span(&mut successor_bytes, span);
            (DECLINED | NAMES_HOLDER, Some(&successor_bytes[..]))
        }
    };
    let short_step = (step.wrapping_sub(1) as u64).min(LONG_STEP.into()) as u8;
    stream.push(kind | u8::from(payload.is_some()) << 4 | short_step << 5);
    if short_step == LONG_STEP {
        push_signed(stream, step);
    }
    if let OperationResult::Sum(sum) = *result {
        push_signed(stream, sum);
    }
    if let Some(payload) = payload {
        push_string(stream, payload);
    }
}

impl AnswerMessage {
    /// As [`RequestMessage::is_valid`].
    #[inline]
    pub(crate) fn is_valid(&self) -> bool {
        match self {
            Self::Result { result: OperationResult::Declined(redirect), .. } => match redirect {
                Redirect::Successor(successor) => is_valid_span(&successor.1),
                Redirect::LockBelow(key) => key.len() <= MAX_FENCE_BYTES,
                Redirect::Lock | Redirect::Retry => true,
            },
            Self::Range(span) => is_valid_span(span),
            Self::Result { .. } | Self::Tick { .. } => true,
        }
    }

    #[inline]
    pub(crate) fn encode(&self, stream: &mut Vec<u8>) {
        match *self {
            Self::Result { sequence_step, ref result } => {
                encode_result(stream, sequence_step, result)
            }
            Self::Range(ref span) => {
                stream.push(RANGE);
                push_span(stream, span);
            }
            Self::Tick { step, needs_echo } => {
                push_numbers(stream, TICK | u8::from(needs_echo) << 3, &[step]);
            }
        }
    }

    /// As [`RequestMessage::decode`].
    #[inline]
    pub(crate) fn decode(stream: &mut &[u8]) -> Option<Self> {
        let tag = *stream.split_off_first()?;
        let has_bit = |bit: u8| tag >> bit & 1 == 1;
        if tag & KIND_MASK == TICK {
            if tag == RANGE {
                return Some(Self::Range(Box::new(take_span(stream)?)));
            }
            return Some(Self::Tick { step: take_number(stream)?, needs_echo: has_bit(3) });
        }
        let sequence_step = match tag >> 5 {
            LONG_STEP => take_signed(stream)?,
            short_step => i64::from(short_step) + 1,
        };
        let payload = if has_bit(4) { Some(take_string(stream)?) } else { None };
        let result = match tag & KIND_MASK {
            BLOCK => OperationResult::Block(payload.unwrap_or_default().to_vec()),
            NO_WRITABLE_NODE if tag & NODES_CLAIMED != 0 => OperationResult::NodesClaimed,
            NO_WRITABLE_NODE => OperationResult::NoWritableNode,
            DECLINED => OperationResult::Declined(match payload {
                Some(mut bytes) if tag & NAMES_HOLDER != 0 => {
                    let lease = LeaseId(take_word(&mut bytes)?);
                    Redirect::Successor(Box::new((lease, take_span(&mut bytes)?)))
                }
                None if tag & NAMES_HOLDER != 0 => Redirect::Retry,
                Some(key) => Redirect::LockBelow(copy_bytes(key)),
                None => Redirect::Lock,
            }),
            _ => match tag & (KIND_MASK | SUM) {
                SUM => OperationResult::Sum(take_signed(stream)?),
                BLOCKED => OperationResult::Rejected(Rejection::Blocked),
                NOT_INTEGER => OperationResult::Rejected(Rejection::NotInteger),
                OVERFLOW => OperationResult::Rejected(Rejection::Overflow),
                _ => {
                    let previous = payload.map(copy_bytes);
                    OperationResult::Written { applied: has_bit(0), existed: has_bit(1), previous }
                }
            },
        };
        Some(Self::Result { sequence_step, result })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_decodes_whole_or_not_at_all() {
        let previous = Some(copy_bytes(&[7; 300]));
        let span = Span { low: copy_bytes(b"low"), high: copy_bytes(b"") };
        let results = [
            OperationResult::Written { applied: true, existed: false, previous: None },
            OperationResult::Written { applied: false, existed: true, previous },
            OperationResult::Declined(Redirect::Successor(Box::new((
                LeaseId(u64::MAX >> 1),
                span,
            )))),
            OperationResult::Declined(Redirect::Retry),
            OperationResult::Declined(Redirect::LockBelow(copy_bytes(b"eight by"))),
            OperationResult::Sum(i64::MIN),
            OperationResult::Rejected(Rejection::Blocked),
            OperationResult::Rejected(Rejection::NotInteger),
            OperationResult::Rejected(Rejection::Overflow),
            OperationResult::Block(vec![1, 2]),
            OperationResult::NoWritableNode,
            OperationResult::NodesClaimed,
        ];
        for (result, step) in
            results.iter().flat_map(|it| [-70_000, 0, 1, 7, 8].map(|step| (it, step)))
        {
            let mut stream = Vec::new();
            AnswerMessage::Result { sequence_step: step, result: result.clone() }
                .encode(&mut stream);
            assert!(
                (0..stream.len()).all(|end| AnswerMessage::decode(&mut &stream[..end]).is_none())
            );
            assert!(matches!(AnswerMessage::decode(&mut &stream[..]),
                Some(AnswerMessage::Result { sequence_step,  result: decoded })
                    if (sequence_step, &decoded) == (step, result)));
        }
    }
}
