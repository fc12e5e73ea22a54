//! A lookup that needs more than its first block, and the delivery of its result.

use futures::channel::oneshot;

use super::operation::Step;
use crate::context::Context;
use crate::entries::StoredValue;
use crate::key::copy_bytes;
use crate::pending::RequestId;
use crate::request::{Bytes, Response};

pub(super) struct Lookup {
    pub(super) key: Bytes,
    recipient: Recipient,
}

/// Who receives the result of a lookup.
enum Recipient {
    Request(RequestId),
    /// A caller of `Reader::read_reference`, until it has its result.
    Repair(Option<oneshot::Sender<Vec<u8>>>),
}

impl Lookup {
    #[inline]
    pub(super) fn for_request(key: Bytes, id: RequestId) -> Self {
        Self { key, recipient: Recipient::Request(id) }
    }

    /// The result is the reference in the entry of `key`, or empty if there is none.
    pub(super) fn for_repair(key: Bytes, sender: oneshot::Sender<Vec<u8>>) -> Self {
        Self { key, recipient: Recipient::Repair(Some(sender)) }
    }

    pub(super) fn get_request_id(&self) -> Option<RequestId> {
        if let Recipient::Request(id) = self.recipient { Some(id) } else { None }
    }

    /// Answers the lookup with the value in a current block that covers its key.
    pub(super) fn answer(
        &mut self,
        context: &Context,
        round_trips: u32,
        value: Option<StoredValue<'_>>,
    ) -> Step {
        let reference = value.filter(|value| value.is_reference).map(|value| value.bytes);
        match (&mut self.recipient, reference) {
            (&mut Recipient::Request(id), None) => complete_lookup(
                context,
                id,
                value.map(|value| copy_bytes(value.bytes)),
                round_trips,
            ),
            (&mut Recipient::Request(id), Some(reference)) => {
                return Step::ReadValue(id, reference.to_vec());
            }
            (Recipient::Repair(sender), _) => {
                _ = sender.take().map(|sender| sender.send(reference.unwrap_or_default().to_vec()));
            }
        }
        Step::Finish
    }
}

#[inline(always)]
pub(super) fn complete_lookup(
    context: &Context,
    id: RequestId,
    value: Option<Bytes>,
    round_trips: u32,
) {
    context.worker.pending.complete(id, Ok(Response::Value(value)), Some(round_trips));
}
