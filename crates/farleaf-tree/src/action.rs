//! What an operation does to its key, and the request message that encodes it.
//!
//! An operation keeps that message as its only copy of the key and the value, so a holder copies neither
//! between its mailbox and the leaf.

use crate::format::envelope::{Envelope, MAX_ENVELOPE_BYTES, push_batch_id, take_batch_id};
use crate::format::varint::{
    get_varint_length, push_signed, push_string, take_signed, take_string,
};
use crate::key::Probe;
use crate::request::{BatchStep, ConditionRef, MAX_KEY_BYTES, MAX_VALUE_BYTES, WriteRef};

/// A fence can be one byte longer than a key.
pub(crate) const MAX_FENCE_BYTES: usize = MAX_KEY_BYTES + 1;

/// The kinds of the messages that are actions. [`crate::message`] has the others.
pub(crate) const KIND_MASK: u8 = 7;
const WRITE: u8 = 0;
const READ: u8 = 1;
const READ_VALUE: u8 = 6;

/// The kind of a write and the code of its condition. Those of format level 4 share the kind of `READ_VALUE`.
const CONDITION_MASK: u8 = KIND_MASK | 3 << 3;
const ALWAYS: u8 = WRITE;
const ABSENT: u8 = WRITE | 1 << 3;
const PRESENT: u8 = WRITE | 2 << 3;
const EQUALS: u8 = WRITE | 3 << 3;
const INCREMENT: u8 = READ_VALUE | 1 << 3;
const PREPARE: u8 = READ_VALUE | 2 << 3;
const REPLACE: u8 = READ_VALUE | 3 << 3;

/// The flags of a write.
const HAS_VALUE: u8 = 1 << 5;
const RETURNS_PREVIOUS: u8 = 1 << 6;
const IS_REDIRECTED: u8 = 1 << 7;
/// The byte that follows the value of a `REPLACE`. Earlier releases ignore the last two bits, and so take both of those
/// steps for a [`BatchStep::Replace`].
const REPLACES_RECORD: u8 = 1;
const STORES_ENVELOPE: u8 = 1 << 1;
const COMMIT_STEP: u8 = 1 << 2;
const RESTORE_STEP: u8 = 1 << 3;
/// The flags of a read.
const IS_BELOW: u8 = 1 << 3;
const IS_BARRIER: u8 = 1 << 4;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Action<'a> {
    Write(WriteRef<'a>),
    /// Returns the block that covers `probe`.
    Read {
        probe: Probe<'a>,
        /// A write to the leaf that has returned before this read began must not follow it.
        is_barrier: bool,
    },
    /// Returns the value of this key as the `previous` of a write that was not applied. A block would have
    /// only the reference to a large value.
    ReadValue(&'a [u8]),
}

/// What the message of a put has besides its key and its value, if their lengths take one byte each.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PutShape {
    pub(crate) tag: u8,
    pub(crate) key_length: u8,
    pub(crate) value_length: u8,
}

impl<'a> Action<'a> {
    /// Returns the shape of its message and its value, if it is a short put that does not need the current value.
    #[inline(always)]
    pub(crate) fn get_put_shape(self, is_redirected: bool) -> Option<(PutShape, &'a [u8])> {
        let Self::Write(write @ WriteRef { key, value: Some(value), .. }) = self else {
            return None;
        };
        (!write.needs_value() && get_varint_length(key.len() | value.len()) == 1).then_some(())?;
        let (key_length, value_length) = (key.len() as u8, value.len() as u8);
        Some((PutShape { tag: encode_tag(write, is_redirected), key_length, value_length }, value))
    }

    #[inline(always)]
    pub(crate) fn get_key(self) -> &'a [u8] {
        match self {
            Self::Write(WriteRef { key, .. })
            | Self::Read { probe: Probe { key, .. }, .. }
            | Self::ReadValue(key) => key,
        }
    }

    /// Returns the length of its value, or 0.
    #[inline(always)]
    fn get_value_length(self) -> usize {
        if let Self::Write(WriteRef { value: Some(value), .. }) = self { value.len() } else { 0 }
    }

    /// Returns the length that its message has, unless its condition has an operand.
    #[inline]
    pub(crate) fn estimate_length(self) -> usize {
        self.get_key().len() + self.get_value_length() + 6
    }

    /// Appends the message. `is_redirected` tells the receiver of a write to lock the leaf if it must.
    #[inline(always)]
    pub(crate) fn encode(self, stream: &mut Vec<u8>, is_redirected: bool) {
        let tag = match self {
            Self::Write(write) => return encode_write(stream, write, is_redirected),
            Self::Read { probe, is_barrier } => {
                READ + u8::from(probe.is_below) * IS_BELOW + u8::from(is_barrier) * IS_BARRIER
            }
            Self::ReadValue(_) => READ_VALUE,
        };
        stream.push(tag);
        push_string(stream, self.get_key());
    }

    /// Removes the fields of the message with `tag` from `stream`. Returns `None` if they are incomplete.
    #[inline(always)]
    pub(crate) fn decode(tag: u8, stream: &mut &'a [u8]) -> Option<Self> {
        Self::decode_after_key(tag, take_string(stream)?, stream)
    }

    #[inline(always)]
    fn decode_after_key(tag: u8, key: &'a [u8], stream: &mut &'a [u8]) -> Option<Self> {
        if tag & KIND_MASK == READ {
            let probe = Probe { key, is_below: tag & IS_BELOW != 0 };
            return Some(Self::Read { probe, is_barrier: tag & IS_BARRIER != 0 });
        } else if tag & CONDITION_MASK == READ_VALUE {
            return Some(Self::ReadValue(key));
        }
        let value = if tag & HAS_VALUE != 0 { Some(take_string(stream)?) } else { None };
        let condition = match tag & CONDITION_MASK {
            ALWAYS => ConditionRef::Always,
            ABSENT => ConditionRef::Absent,
            PRESENT => ConditionRef::Present,
            EQUALS => ConditionRef::Equals(take_string(stream)?),
            INCREMENT => ConditionRef::Increment(take_signed(stream)?),
            PREPARE => ConditionRef::BatchStep(BatchStep::Prepare),
            _ => {
                let (flags, id) = (*stream.split_off_first()?, take_batch_id(stream)?);
                ConditionRef::BatchStep(match flags {
                    COMMIT_STEP => BatchStep::Commit(id),
                    RESTORE_STEP => BatchStep::Restore(id),
                    _ => BatchStep::Replace {
                        id,
                        is_committed: flags & REPLACES_RECORD != 0,
                        is_envelope: flags & STORES_ENVELOPE != 0,
                    },
                })
            }
        };
        let return_previous = tag & RETURNS_PREVIOUS != 0;
        Some(Self::Write(WriteRef { key, value, condition, return_previous }))
    }

    /// Returns whether the fields of a decoded action are within their limits.
    #[inline(always)]
    pub(crate) fn is_valid(self) -> bool {
        let Self::Write(write) = self else { return self.get_key().len() <= MAX_FENCE_BYTES };
        let ConditionRef::BatchStep(_) = write.condition else { return write.validate().is_ok() };
        let value = write.value.unwrap_or_default();
        write.key.len() <= MAX_KEY_BYTES
            && match write.stores_envelope() {
                true => value.len() <= MAX_ENVELOPE_BYTES && Envelope::decode(value).is_some(),
                false => value.len() <= MAX_VALUE_BYTES,
            }
    }
}

#[inline(always)]
fn encode_tag(write: WriteRef<'_>, is_redirected: bool) -> u8 {
    let WriteRef { value, condition, return_previous, .. } = write;
    let condition_code = match condition {
        ConditionRef::Always => ALWAYS,
        ConditionRef::Absent => ABSENT,
        ConditionRef::Present => PRESENT,
        ConditionRef::Equals(_) => EQUALS,
        ConditionRef::Increment(_) => INCREMENT,
        ConditionRef::BatchStep(BatchStep::Prepare) => PREPARE,
        ConditionRef::BatchStep(_) => REPLACE,
    };
    let flags = u8::from(value.is_some()) * HAS_VALUE
        + u8::from(return_previous) * RETURNS_PREVIOUS
        + u8::from(is_redirected) * IS_REDIRECTED;
    condition_code | flags
}

#[inline(always)]
fn encode_write(stream: &mut Vec<u8>, write: WriteRef<'_>, is_redirected: bool) {
    let WriteRef { key, value, condition, .. } = write;
    stream.push(encode_tag(write, is_redirected));
    push_string(stream, key);
    if let Some(value) = value {
        push_string(stream, value);
    }
    match condition {
        ConditionRef::Equals(expected) => push_string(stream, expected),
        ConditionRef::Increment(amount) => push_signed(stream, amount),
        ConditionRef::BatchStep(step) => push_step_operands(stream, step),
        _ => {}
    }
}

fn push_step_operands(stream: &mut Vec<u8>, step: BatchStep) {
    let (flags, id) = match step {
        BatchStep::Prepare => return,
        BatchStep::Replace { id, is_committed, is_envelope } => {
            (u8::from(is_committed) * REPLACES_RECORD + u8::from(is_envelope) * STORES_ENVELOPE, id)
        }
        BatchStep::Commit(id) => (COMMIT_STEP, id),
        BatchStep::Restore(id) => (RESTORE_STEP, id),
    };
    stream.push(flags);
    push_batch_id(stream, id);
}

/// The position of a valid action in a buffer of messages, and the facts that need no decoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ActionHeader {
    key_offset: u32,
    value_length: u32,
    key_length: u16,
    tag: u8,
    /// Its result depends on the whole current value of its key, and not only on its presence.
    pub(crate) reads_value: bool,
}

impl ActionHeader {
    /// Describes `action`, which has been decoded from the message at `offset` of `messages`.
    #[inline(always)]
    pub(crate) fn new(action: Action<'_>, messages: &[u8], offset: usize) -> Self {
        let key = action.get_key();
        Self {
            key_offset: (key.as_ptr().addr() - messages.as_ptr().addr()) as u32,
            value_length: action.get_value_length() as u32,
            key_length: key.len() as u16,
            tag: messages[offset],
            reads_value: match action {
                Action::Write(write) => write.needs_value(),
                Action::Read { .. } => false,
                Action::ReadValue(_) => true,
            },
        }
    }

    /// Describes the put with `shape` whose message is at `offset`.
    #[inline(always)]
    pub(crate) fn for_put(
        PutShape { tag, key_length, value_length }: PutShape,
        offset: usize,
    ) -> Self {
        let (key_length, value_length) = (key_length.into(), value_length.into());
        Self { key_offset: offset as u32 + 2, value_length, key_length, tag, reads_value: false }
    }

    /// Returns the header for a copy of its message that is `distance` bytes further into its buffer.
    #[inline(always)]
    pub(crate) fn shift_offset(self, distance: usize) -> Self {
        Self { key_offset: self.key_offset + distance as u32, ..self }
    }

    #[inline(always)]
    pub(crate) fn get_key(self, messages: &[u8]) -> &[u8] {
        let start = self.key_offset as usize;
        &messages[start..start + self.get_key_length()]
    }

    #[inline(always)]
    pub(crate) fn get_action(self, messages: &[u8]) -> Action<'_> {
        let mut rest = &messages[self.key_offset as usize + self.get_key_length()..];
        Action::decode_after_key(self.tag, self.get_key(messages), &mut rest)
            .expect("the message has been decoded before")
    }

    /// Returns the put that has the same effect and result on an absent key, if that is a plain insert.
    #[inline(always)]
    pub(crate) fn get_insert(self, messages: &[u8]) -> Option<WriteRef<'_>> {
        const IGNORED_BITS: u8 = ABSENT ^ ALWAYS | RETURNS_PREVIOUS | IS_REDIRECTED;
        (self.tag & !IGNORED_BITS == ALWAYS | HAS_VALUE).then_some(())?;
        let (key, mut rest) = messages[self.key_offset as usize..].split_at(self.get_key_length());
        let value = Some(take_string(&mut rest)?);
        Some(WriteRef { key, value, condition: ConditionRef::Always, return_previous: false })
    }

    #[inline(always)]
    pub(crate) fn get_key_length(self) -> usize {
        self.key_length.into()
    }

    /// Returns the length of the value of a write, or 0.
    #[inline(always)]
    pub(crate) fn get_value_length(self) -> usize {
        self.value_length as usize
    }

    #[inline(always)]
    pub(crate) fn is_block_read(self) -> bool {
        self.tag & KIND_MASK == READ
    }

    #[inline(always)]
    pub(crate) fn is_write(self) -> bool {
        !self.is_block_read() && self.tag & CONDITION_MASK != READ_VALUE
    }

    /// Returns whether its probe is just below its key.
    #[inline(always)]
    pub(crate) fn is_below(self) -> bool {
        self.tag & (KIND_MASK | IS_BELOW) == READ | IS_BELOW
    }

    /// Returns whether the receiver should lock the leaf if it must. A reader asks only after it has failed to
    /// catch up.
    #[inline(always)]
    pub(crate) fn is_redirected(self) -> bool {
        self.tag & IS_REDIRECTED != 0 || !self.is_write()
    }
}

#[cfg(test)]
mod tests {
    use farleaf_fabric::LeaseId;

    use super::*;
    use crate::request::BatchId;

    #[test]
    fn an_action_decodes_whole_or_not_at_all_and_its_header_finds_it() {
        let (key, id) = (&[5; 200][..], BatchId { lease: LeaseId(9), sequence: 3 });
        let conditions = [
            ConditionRef::Always,
            ConditionRef::Absent,
            ConditionRef::Present,
            ConditionRef::Equals(b"old"),
            ConditionRef::Increment(-70_000),
            ConditionRef::BatchStep(BatchStep::Prepare),
            ConditionRef::BatchStep(BatchStep::Replace {
                id,
                is_committed: true,
                is_envelope: false,
            }),
            ConditionRef::BatchStep(BatchStep::Commit(id)),
            ConditionRef::BatchStep(BatchStep::Restore(id)),
        ];
        let mut actions = vec![
            Action::ReadValue(b""),
            Action::Read { probe: Probe::below(b""), is_barrier: false },
            Action::Read { probe: Probe::at(key), is_barrier: true },
        ];
        for condition in conditions {
            for (value, return_previous) in [(None, true), (Some(&[7; 300][..]), false)] {
                actions.push(Action::Write(WriteRef { key, value, condition, return_previous }));
            }
        }
        for (action, is_redirected) in actions.iter().flat_map(|&it| [(it, false), (it, true)]) {
            let mut messages = vec![0xff; 3];
            action.encode(&mut messages, is_redirected);
            let decode = |end: usize| Action::decode(messages[3], &mut &messages[4..end]);
            assert!((4..messages.len()).all(|end| decode(end).is_none()), "{action:?}");
            let header = ActionHeader::new(decode(messages.len()).unwrap(), &messages, 3);
            assert_eq!(format!("{:?}", header.get_action(&messages)), format!("{action:?}"));
            let is_insert = matches!(action, Action::Write(write) if write.value.is_some()
                && matches!(write.condition, ConditionRef::Always | ConditionRef::Absent));
            let insert = header.get_insert(&messages).map(|write| (write.key, write.value));
            assert_eq!(insert, is_insert.then_some((key, Some(&[7; 300][..]))));
            assert_eq!(header.is_write(), matches!(action, Action::Write(_)));
            assert_eq!(header.is_redirected(), is_redirected || !header.is_write());
            let is_below = matches!(action, Action::Read { probe, .. } if probe.is_below);
            assert_eq!(header.is_below(), is_below);
        }
    }
}
