//! A lookup that needs more than its first block, and the delivery of its result.

use farleaf_pool::layout::NodeId;
use futures::channel::oneshot;

use super::operation::Step;
use crate::context::Context;
use crate::entries::{OwnedValue, StoredValue};
use crate::key::copy_bytes;
use crate::pending::RequestId;
use crate::request::{Bytes, Response};

pub(super) struct Lookup {
    pub(super) key: Bytes,
    recipient: Recipient,
}

/// The result of a lookup on behalf of a task.
pub(super) struct StoredResult {
    pub(super) value: Option<OwnedValue>,
    /// The leaf that has the value, unless it is frozen or its holder has answered.
    pub(super) leaf: Option<NodeId>,
}

/// Who receives the result of a lookup.
enum Recipient {
    Request(RequestId),
    /// A task that needs the stored value, until it has it.
    Task(Option<oneshot::Sender<StoredResult>>),
}

/// A lookup that nobody waits for.
impl Default for Lookup {
    #[inline]
    fn default() -> Self {
        Self { key: Bytes::new(), recipient: Recipient::Task(None) }
    }
}

impl Lookup {
    #[inline]
    pub(super) fn for_request(key: Bytes, id: RequestId) -> Self {
        Self { key, recipient: Recipient::Request(id) }
    }

    pub(super) fn for_task(key: Bytes, sender: oneshot::Sender<StoredResult>) -> Self {
        Self { key, recipient: Recipient::Task(Some(sender)) }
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
        leaf: Option<NodeId>,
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
            (Recipient::Task(sender), _) => {
                let result = StoredResult { value: value.map(OwnedValue::from_stored), leaf };
                _ = sender.take().map(|sender| sender.send(result));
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
