//! Sends the verbs of one frame in several smaller frames, and joins their replies.
//!
//! A `READ` or `WRITE` is cut at a multiple of [`PACKET_BYTES`] from its start. A failure between two
//! fragments therefore has an effect that a failure during the whole frame can have too.

use crate::wire::{PACKET_BYTES, ReplyHeader, Verb};

/// How much of the body of a request has been sent.
#[derive(Default)]
pub(crate) struct FragmentCursor {
    /// The offset of the first verb that is not completely sent.
    body_offset: usize,
    /// The bytes of that verb's extent that are sent.
    extent_offset: usize,
}

impl FragmentCursor {
    /// Appends the next verbs of `body` to `request`, and returns the length of their results. It stops
    /// once `request` or the results have `max_bytes`, which they exceed by less than a packet and a verb header.
    pub(crate) fn encode_fragment(
        &mut self,
        body: &[u8],
        max_bytes: usize,
        request: &mut Vec<u8>,
    ) -> usize {
        let mut reply_length = 0;
        while !self.is_at_end(body) && request.len().max(reply_length) < max_bytes {
            let mut rest = &body[self.body_offset..];
            let verb = Verb::decode(&mut rest).expect("the link has encoded the verb");
            let free_bytes = max_bytes - request.len().max(reply_length);
            let ((address, length), start) = (verb.get_extent(), self.extent_offset);
            let end = length.min(start + free_bytes.next_multiple_of(PACKET_BYTES));
            let address = address.add_offset(start as u64);
            let part = match verb {
                Verb::Read { .. } => Verb::Read { address, length: end - start },
                Verb::ReadSnapshot { snapshot, .. } => {
                    Verb::ReadSnapshot { snapshot, offset: address.offset, length: end - start }
                }
                Verb::Write { data, .. } => Verb::Write { address, data: &data[start..end] },
                Verb::CompareAndSwap { .. } | Verb::FetchAndAdd { .. } => verb,
            };
            part.encode(request);
            reply_length += part.get_reply_length();
            *self = match end == length {
                true => Self { body_offset: body.len() - rest.len(), extent_offset: 0 },
                false => Self { extent_offset: end, ..*self },
            };
        }
        reply_length
    }

    pub(crate) fn is_at_end(&self, body: &[u8]) -> bool {
        self.body_offset == body.len()
    }
}

/// Returns the results of `reply` appended to `earlier_replies`, which is empty or has the header of the first.
pub(crate) fn join_replies(mut earlier_replies: Vec<u8>, reply: Vec<u8>) -> Vec<u8> {
    if earlier_replies.is_empty() {
        return reply;
    }
    earlier_replies.extend_from_slice(&reply[ReplyHeader::BYTES..]);
    earlier_replies
}
