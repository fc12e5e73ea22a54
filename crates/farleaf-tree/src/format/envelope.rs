//! The format of *envelopes*, which replace the values of the keys of an atomic batch while it runs.
//!
//! An envelope is its kind, three bytes of flags, the id of its batch, a list of keys, the effect of the batch on
//! the key, and the previous value. It is stored like a value with the tag of a reference. The flags are in the place
//! of the length of a reference, and one above [`MAX_INLINE_BYTES`](super::overflow::MAX_INLINE_BYTES) goes to overflow nodes.

use farleaf_fabric::LeaseId;

use super::overflow::INLINE_ENVELOPE_FLAGS;
use super::varint::{push_string, push_varint, take_string, take_varint};
use crate::entries::Effect;
use crate::request::{BatchId, MAX_KEY_BYTES, MAX_VALUE_BYTES};

/// An intent has two values and a key. A commit record has one value, and keys that are not larger than another.
pub(crate) const MAX_ENVELOPE_BYTES: usize = 2 * MAX_VALUE_BYTES + MAX_KEY_BYTES + 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EnvelopeKind {
    /// On the *anchor*, the lowest key of a batch that is undecided. It has the previous value.
    Pending,
    /// On the anchor of a batch that has committed. It has the new value, and the other keys that change.
    Committed,
    /// On any other key. It has the anchor, the effect and the previous value.
    Intent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Envelope<'a> {
    pub(crate) kind: EnvelopeKind,
    pub(crate) id: BatchId,
    /// The result of [`encode_keys`].
    pub(crate) keys: &'a [u8],
    pub(crate) effect: Effect<'a>,
    pub(crate) previous: Option<&'a [u8]>,
}

pub(crate) fn encode_keys<'a>(keys: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut bytes = Vec::new();
    keys.into_iter().for_each(|key| push_string(&mut bytes, key));
    bytes
}

pub(crate) fn push_batch_id(bytes: &mut Vec<u8>, id: BatchId) {
    bytes.extend(id.lease.0.to_le_bytes());
    push_varint(bytes, id.sequence as usize);
}

pub(crate) fn take_batch_id(bytes: &mut &[u8]) -> Option<BatchId> {
    let lease = LeaseId(u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?));
    Some(BatchId { lease, sequence: take_varint(bytes)? as u64 })
}

/// Appends 0 for [`Effect::None`], 1 for [`Effect::Remove`], or else 2 plus the length of the value and the value.
fn push_effect(bytes: &mut Vec<u8>, effect: Effect<'_>) {
    let value = effect.get_value();
    push_varint(bytes, value.map_or(usize::from(effect.is_applied()), |value| 2 + value.len()));
    bytes.extend_from_slice(value.unwrap_or_default());
}

fn take_effect<'a>(bytes: &mut &'a [u8]) -> Option<Effect<'a>> {
    Some(match take_varint(bytes)? {
        0 => Effect::None,
        1 => Effect::Remove,
        code => Effect::Store(bytes.split_off(..code - 2)?),
    })
}

impl<'a> Envelope<'a> {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let values = [self.effect.get_value(), self.previous].into_iter().flatten();
        let mut bytes =
            Vec::with_capacity(40 + self.keys.len() + values.map(<[u8]>::len).sum::<usize>());
        bytes.extend((INLINE_ENVELOPE_FLAGS | self.kind as u32).to_le_bytes());
        push_batch_id(&mut bytes, self.id);
        push_string(&mut bytes, self.keys);
        push_effect(&mut bytes, self.effect);
        push_effect(&mut bytes, Effect::for_value(self.previous));
        bytes
    }

    /// Returns `None` if `bytes` is malformed.
    pub(crate) fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let head = Self::take_head(&mut bytes)?;
        let (effect, previous) = (take_effect(&mut bytes)?, take_effect(&mut bytes)?.get_value());
        bytes.is_empty().then_some(Self { effect, previous, ..head })
    }

    /// Returns the batch of the envelope that begins with `bytes`, which may be only its first chunk.
    pub(crate) fn find_batch_id(mut bytes: &[u8]) -> Option<BatchId> {
        Self::take_kind(&mut bytes).and_then(|_| take_batch_id(&mut bytes))
    }

    /// As [`Envelope::find_batch_id`], and returns the anchor of an intent and whether it has an effect.
    pub(crate) fn find_intent(mut bytes: &'a [u8]) -> Option<(&'a [u8], bool)> {
        Some((Self::take_head(&mut bytes)?.get_anchor()?, take_varint(&mut bytes)? != 0))
    }

    fn take_kind(bytes: &mut &[u8]) -> Option<EnvelopeKind> {
        let word = u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?);
        let kinds = [EnvelopeKind::Pending, EnvelopeKind::Committed, EnvelopeKind::Intent];
        kinds.get((word ^ INLINE_ENVELOPE_FLAGS) as usize).copied()
    }

    /// Removes the fields before the values from `bytes`.
    fn take_head(bytes: &mut &'a [u8]) -> Option<Self> {
        let envelope = Self {
            kind: Self::take_kind(bytes)?,
            id: take_batch_id(bytes)?,
            keys: take_string(bytes)?,
            effect: Effect::None,
            previous: None,
        };
        let lacks_anchor = envelope.kind == EnvelopeKind::Intent && envelope.get_anchor().is_none();
        (!lacks_anchor).then_some(envelope)
    }

    pub(crate) fn iterate_keys(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut bytes = self.keys;
        std::iter::from_fn(move || take_string(&mut bytes))
    }

    /// Returns the anchor, if this is an intent.
    pub(crate) fn get_anchor(&self) -> Option<&'a [u8]> {
        self.iterate_keys().next().filter(|_| self.kind == EnvelopeKind::Intent)
    }

    /// Returns the value of the key after its batch has committed or aborted.
    pub(crate) fn get_value(&self, is_committed: bool) -> Option<&'a [u8]> {
        match is_committed && self.effect.is_applied() {
            true => self.effect.get_value(),
            false => self.previous,
        }
    }

    /// Returns the value that the key had when this envelope was stored.
    pub(crate) fn get_initial_value(&self) -> Option<&'a [u8]> {
        self.get_value(self.kind == EnvelopeKind::Committed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_envelope_decodes_whole_or_not_at_all() {
        let (key, value) = ([7; MAX_KEY_BYTES], vec![1; MAX_VALUE_BYTES]);
        let id = BatchId { lease: LeaseId(u64::MAX >> 2), sequence: u64::MAX };
        let keys = &encode_keys([&key[..]]);
        for effect in [Effect::None, Effect::Remove, Effect::Store(b""), Effect::Store(&value)] {
            for previous in [None, Some(&b""[..]), Some(&value)] {
                let envelope = Envelope { kind: EnvelopeKind::Intent, id, keys, effect, previous };
                let bytes = envelope.encode();
                assert!(bytes.len() <= MAX_ENVELOPE_BYTES);
                assert_eq!(Envelope::decode(&bytes), Some(envelope));
                assert_eq!(envelope.get_anchor(), Some(&key[..]));
                assert!((0..bytes.len()).all(|end| Envelope::decode(&bytes[..end]).is_none()));
            }
        }
    }
}
