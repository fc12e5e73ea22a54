//! The messages of delegation, as bytes in a mailbox stream.
//!
//! A message is a tag byte and its fields. Requests are numbered by their order in the stream. An
//! answer names its request by the difference from the previous answer's number, so the usual
//! answer takes two bytes.

use farleaf_fabric::LeaseId;
use farleaf_pool::layout::Pointer;

use super::operation::{Action, Answer};
use crate::format::varint::{push_string, push_varint, take_string, take_varint};
use crate::request::{Bytes, Condition, Write};

const KIND_MASK: u8 = 3;
const WRITE: u8 = 0;
const READ: u8 = 1;
const RELEASE: u8 = 2;
const ANSWER: u8 = 3;

pub(super) enum Message {
    Request(Action),
    /// Asks the receiver to unlock a node.
    Release(Pointer),
    Answer {
        sequence_step: i32,
        was_held: bool,
        answer: Answer,
    },
}

#[inline]
pub(super) fn encode_write(stream: &mut Vec<u8>, write: &Write) {
    let Write { key, value, condition, return_previous } = write;
    let condition_code = match condition {
        Condition::Always => 0,
        Condition::Absent => 1,
        Condition::Present => 2,
        Condition::Equals(_) => 3,
    };
    stream.push(
        WRITE
            | condition_code << 2
            | u8::from(value.is_some()) << 4
            | u8::from(*return_previous) << 5,
    );
    push_string(stream, key);
    if let Some(value) = value {
        push_string(stream, value);
    }
    if let Condition::Equals(expected) = condition {
        push_string(stream, expected);
    }
}

pub(super) fn encode_request(stream: &mut Vec<u8>, action: &Action) {
    match action {
        Action::Write(write) => encode_write(stream, write),
        Action::Read { key, is_below } => {
            stream.push(READ | u8::from(*is_below) << 2);
            push_string(stream, key);
        }
    }
}

pub(super) fn encode_release(stream: &mut Vec<u8>, pointer: Pointer) {
    stream.push(RELEASE);
    stream.extend(pointer.to_word().to_le_bytes());
}

#[inline]
pub(super) fn encode_answer(
    stream: &mut Vec<u8>,
    sequence_step: i32,
    was_held: bool,
    answer: &Answer,
) {
    let successor_bytes;
    let (code, payload) = match answer {
        Answer::Written { applied, existed, previous } => {
            (u8::from(*applied) | u8::from(*existed) << 1, previous.as_deref())
        }
        Answer::Block(block) => (4, Some(&block[..])),
        Answer::PoolFull => (5, None),
        Answer::Declined { successor } => {
            successor_bytes = successor.map(|lease| lease.0.to_le_bytes());
            (6, successor_bytes.as_ref().map(|bytes| &bytes[..]))
        }
        Answer::NeedsLock => (7, None),
    };
    stream.push(ANSWER | code << 2 | u8::from(was_held) << 5 | u8::from(payload.is_some()) << 6);
    push_varint(stream, (sequence_step << 1 ^ sequence_step >> 31) as u32 as usize);
    if let Some(payload) = payload {
        push_string(stream, payload);
    }
}

/// Removes the first message from `stream`. Returns `None` if it is incomplete, in which case the
/// position of `stream` is unspecified.
#[inline]
pub(super) fn decode_message(stream: &mut &[u8]) -> Option<Message> {
    let tag = *stream.split_off_first()?;
    let has_bit = |bit: u8| tag >> bit & 1 == 1;
    Some(match tag & KIND_MASK {
        WRITE => {
            let key = Bytes::from_slice(take_string(stream)?);
            let value =
                if has_bit(4) { Some(Bytes::from_slice(take_string(stream)?)) } else { None };
            let condition = match tag >> 2 & 3 {
                0 => Condition::Always,
                1 => Condition::Absent,
                2 => Condition::Present,
                _ => Condition::Equals(take_string(stream)?.into()),
            };
            Message::Request(Action::Write(Write {
                key,
                value,
                condition,
                return_previous: has_bit(5),
            }))
        }
        READ => Message::Request(Action::Read {
            key: Bytes::from_slice(take_string(stream)?),
            is_below: has_bit(2),
        }),
        RELEASE => Message::Release(Pointer::from_word(u64::from_le_bytes(
            *stream.split_off(..8)?.first_chunk()?,
        ))),
        _ => {
            let zigzag = take_varint(stream)? as u32;
            let payload = if has_bit(6) { Some(take_string(stream)?) } else { None };
            let answer = match tag >> 2 & 7 {
                0..4 => Answer::Written {
                    applied: has_bit(2),
                    existed: has_bit(3),
                    previous: payload.map(Bytes::from_slice),
                },
                4 => Answer::Block(payload.unwrap_or_default().to_vec()),
                5 => Answer::PoolFull,
                6 => {
                    let word = payload.and_then(|bytes| bytes.first_chunk());
                    Answer::Declined {
                        successor: word.map(|word| LeaseId(u64::from_le_bytes(*word))),
                    }
                }
                _ => Answer::NeedsLock,
            };
            Message::Answer {
                sequence_step: (zigzag >> 1) as i32 ^ -((zigzag & 1) as i32),
                was_held: has_bit(5),
                answer,
            }
        }
    })
}
