//! The short message of a put that is like the previous one in its stream.
//!
//! The link of a holder carries every insert of its ranges, and those of one range differ only in the ends of their
//! keys and in their values. A *similar* put has the flags and the lengths of the previous put, so its message is a tag
//! with the length of the prefix that their keys share, the rest of its key, and its value.

use crate::action::{Action, ActionHeader, KIND_MASK, PutShape};
use crate::entries::{append_bytes, append_leading};
use crate::key::{get_coordinate, load_word};
use crate::message::SIMILAR_PUT;

/// A message omits at most this many bytes of its key.
const HEAD_BYTES: usize = size_of::<u128>();
const KIND_BITS: u32 = KIND_MASK.count_ones();

/// The last put of a stream that has a [`PutShape`]. Both ends of the stream keep it.
#[derive(Default)]
pub(super) struct PreviousPut {
    shape: Option<PutShape>,
    /// The start of its key, padded with zeros.
    head: [u8; HEAD_BYTES],
}

/// Why a stream does not start with a whole similar put.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum ExpansionError {
    Incomplete,
    Invalid,
}

#[inline(always)]
fn load_head(key: &[u8]) -> [u8; HEAD_BYTES] {
    key.first_chunk().copied().unwrap_or_else(|| {
        (u128::from(load_word(key)) << 64 | u128::from(get_coordinate(key, 8))).to_be_bytes()
    })
}

/// Returns whether the message with `tag` is a similar put.
#[inline(always)]
pub(super) fn is_similar_put(tag: u8) -> bool {
    tag & KIND_MASK == SIMILAR_PUT && tag != SIMILAR_PUT
}

impl PreviousPut {
    /// As [`Action::encode`], with the short message if `action` is a similar put.
    #[inline(always)]
    pub(super) fn encode_action(
        &mut self,
        action: Action<'_>,
        stream: &mut Vec<u8>,
        is_redirected: bool,
    ) {
        if let Some((shape, value)) = action.get_put_shape(is_redirected) {
            let (key, head) = (action.get_key(), load_head(action.get_key()));
            let previous = std::mem::replace(self, Self { shape: Some(shape), head });
            let difference = u128::from_le_bytes(previous.head) ^ u128::from_le_bytes(head);
            let shared_count = key.len().min(difference.trailing_zeros() as usize / 8);
            if previous.shape == Some(shape) && shared_count > 0 {
                stream.push(SIMILAR_PUT | (shared_count as u8) << KIND_BITS);
                append_bytes(stream, &key[shared_count..]);
                return append_bytes(stream, value);
            }
        }
        action.encode(stream, is_redirected);
    }

    /// Records an `action` that has been received in its long message, which `header` describes.
    #[inline(always)]
    pub(super) fn record_action(&mut self, action: Action<'_>, header: ActionHeader) {
        if let Some((shape, _)) = action.get_put_shape(header.is_redirected()) {
            *self = Self { shape: Some(shape), head: load_head(action.get_key()) };
        }
    }

    /// Removes the similar put at the start of `stream`, appends its long message to `messages`, and describes that.
    #[inline(always)]
    pub(super) fn expand_put(
        &mut self,
        stream: &mut &[u8],
        messages: &mut Vec<u8>,
    ) -> Result<ActionHeader, ExpansionError> {
        let (shared_count, source) = (usize::from(stream[0] >> KIND_BITS), &stream[1..]);
        let shape = self.shape.filter(|it| shared_count <= HEAD_BYTES.min(it.key_length.into()));
        let shape @ PutShape { tag, key_length, value_length } =
            shape.ok_or(ExpansionError::Invalid)?;
        let suffix_length = usize::from(key_length) - shared_count;
        let rest = source.get(suffix_length + usize::from(value_length)..);
        *stream = rest.ok_or(ExpansionError::Incomplete)?;
        let header = ActionHeader::for_put(shape, messages.len());
        messages.extend_from_slice(&[tag, key_length]);
        let key_offset = messages.len();
        messages.extend_from_slice(&self.head);
        messages.truncate(key_offset + shared_count);
        append_leading(messages, source, suffix_length);
        messages.push(value_length);
        append_leading(messages, &source[suffix_length..], value_length.into());
        self.head = load_head(header.get_key(messages));
        Ok(header)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::{ConditionRef, WriteRef};

    #[test]
    fn a_stream_expands_to_the_long_messages_of_its_actions() {
        let mut random = fastrand::Rng::with_seed(1);
        let [mut sender, mut receiver] = [(); 2].map(|()| PreviousPut::default());
        let (mut key, mut value, mut similar_count) = (Vec::new(), Vec::new(), 0);
        for _ in 0..20_000 {
            if random.u8(..8) == 0 {
                let max_length = *random.choice(&[3, 20, 200]).unwrap();
                key.resize(random.usize(..max_length), 0);
                value.resize(random.usize(..max_length), 0);
            }
            let start = random.usize(..=key.len());
            key[start..].iter_mut().chain(&mut value).for_each(|byte| *byte = random.u8(..3));
            let action = match random.u8(..16) {
                0 => Action::ReadValue(&key),
                choice => Action::Write(WriteRef {
                    key: &key,
                    value: Some(&value[..]).filter(|_| choice != 1),
                    condition: match choice {
                        2 => ConditionRef::Equals(b"old"),
                        3 => ConditionRef::Present,
                        _ => ConditionRef::Absent,
                    },
                    return_previous: choice == 4,
                }),
            };
            let (is_redirected, mut stream, mut expected) = (random.u8(..16) == 0, vec![], vec![9]);
            sender.encode_action(action, &mut stream, is_redirected);
            action.encode(&mut expected, is_redirected);
            let decoded = Action::decode(expected[1], &mut &expected[2..]).unwrap();
            let expected_header = ActionHeader::new(decoded, &expected, 1);
            if !is_similar_put(stream[0]) {
                assert_eq!(stream, expected[1..]);
                receiver.record_action(decoded, expected_header);
                continue;
            }
            let mut messages = vec![9];
            for end in 1..stream.len() {
                let result = receiver.expand_put(&mut &stream[..end], &mut messages);
                assert_eq!(result, Err(ExpansionError::Incomplete));
            }
            let extra_count = random.usize(..100);
            stream.resize(stream.len() + extra_count, 7);
            let mut rest = &stream[..];
            assert_eq!(receiver.expand_put(&mut rest, &mut messages), Ok(expected_header));
            assert_eq!((messages, rest.len()), (expected, extra_count));
            similar_count += 1;
        }
        assert!(similar_count > 3000, "{similar_count} puts were similar");
    }

    #[test]
    fn a_similar_put_needs_a_previous_one_with_its_prefix() {
        let create_stream = |shared_count: u8| [SIMILAR_PUT | shared_count << KIND_BITS; 300];
        for (key_length, shared_count) in [(None, 1), (Some(3), 4), (Some(100), 17)] {
            let shape =
                key_length.map(|key_length| PutShape { tag: 0, key_length, value_length: 1 });
            let mut previous = PreviousPut { shape, ..PreviousPut::default() };
            let result =
                previous.expand_put(&mut &create_stream(shared_count)[..], &mut Vec::new());
            assert_eq!(result, Err(ExpansionError::Invalid));
        }
    }
}
