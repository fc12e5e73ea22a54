//! A single-key operation on its way to the leaf that covers it.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{LeaseId, Timestamp};
use futures::channel::oneshot;

use crate::format::overflow::MAX_INLINE_BYTES;
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Condition, Error, Response, Write};
use crate::tree::Tree;

pub(super) enum Action {
    Write(Write),
    /// Returns the block that covers a probe.
    Read {
        key: Bytes,
        is_below: bool,
    },
}

/// Who waits for the answer.
pub(super) enum Origin {
    Request(RequestId),
    Reader(oneshot::Sender<Vec<u8>>),
    Remote { sender: LeaseId, sequence: u32, was_held: bool, received_at: Timestamp },
}

pub(super) struct Operation {
    pub(super) action: Action,
    pub(super) origin: Origin,
    /// How often the operation has been routed to the wrong leaf or declined.
    pub(super) detour_count: u8,
    /// The operation is not delegated: its worker takes the lock itself.
    pub(super) is_direct: bool,
    /// A failed holder may have written it to a backup. Whoever takes the lock next discards that,
    /// but the loss of the primary would publish it. So it can no longer fail as "not applied".
    pub(super) is_suspect: bool,
}

/// The result of an operation at the holder of its leaf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    Written {
        applied: bool,
        existed: bool,
        previous: Option<Bytes>,
    },
    Block(Vec<u8>),
    PoolFull,
    /// Not applied. The sender tries `successor` next, or else the lock.
    Declined {
        successor: Option<LeaseId>,
    },
    /// Not applied, because it involves an overflow value.
    NeedsLock,
}

impl Action {
    #[inline]
    pub(super) fn get_probe(&self) -> Probe<'_> {
        match self {
            Self::Write(write) => Probe::at(&write.key),
            Self::Read { key, is_below } => Probe { key, is_below: *is_below },
        }
    }
}

/// Returns whether `write` involves an overflow value, and so cannot be delegated.
#[inline]
pub(super) fn needs_lock(write: &Write) -> bool {
    let is_large = |value: &[u8]| value.len() > MAX_INLINE_BYTES;
    write.value.as_deref().is_some_and(is_large)
        || matches!(&write.condition, Condition::Equals(expected) if is_large(expected))
}

impl Operation {
    #[inline]
    pub(super) fn new(action: Action, origin: Origin) -> Self {
        let is_direct = matches!(&action, Action::Write(write) if needs_lock(write));
        Self { action, origin, detour_count: 0, is_direct, is_suspect: false }
    }

    #[inline]
    pub(super) fn is_write(&self) -> bool {
        matches!(self.action, Action::Write(_))
    }

    #[inline]
    pub(super) fn is_remote(&self) -> bool {
        matches!(self.origin, Origin::Remote { .. })
    }

    /// Returns whether the operation was received from another worker more than `max_age` ago.
    #[inline]
    pub(super) fn is_remote_and_older(&self, max_age: Duration, now: Timestamp) -> bool {
        matches!(self.origin, Origin::Remote { received_at, .. } if now - received_at > max_age)
    }
}

impl Tree {
    /// Returns the operation of a write, unless it has timed out.
    #[inline]
    pub(super) fn create_operation(&self, id: RequestId) -> Option<Operation> {
        let write = self.worker.pending.get_write(id)?;
        // The `clone` of a `SmallVec` copies byte by byte.
        let (key, value) =
            (Bytes::from_slice(&write.key), write.value.as_deref().map(Bytes::from_slice));
        let write = Write { key, value, condition: write.condition.clone(), ..*write };
        Some(Operation::new(Action::Write(write), Origin::Request(id)))
    }

    /// Records whether `operation` may take effect. Returns `false` if its caller has been told
    /// that it will not, or has stopped waiting for a read.
    #[inline]
    #[must_use]
    pub(super) fn set_may_apply(&self, operation: &Operation, may_apply: bool) -> bool {
        match operation.origin {
            Origin::Request(id) => {
                self.worker.pending.set_may_have_applied(id, may_apply || operation.is_suspect)
            }
            Origin::Reader(ref reader) if reader.is_canceled() => {
                self.fabric.count_event("abandoned_read_dropped");
                false
            }
            Origin::Reader(_) | Origin::Remote { .. } => true,
        }
    }

    /// Passes `answer` to whoever waits for `operation`.
    #[inline]
    pub(super) fn deliver_answer(self: &Rc<Self>, operation: Operation, answer: Answer) {
        match (operation.origin, answer) {
            (Origin::Remote { sender, sequence, was_held, .. }, answer) => {
                self.send_answer(sender, sequence, was_held, &answer)
            }
            (Origin::Request(id), Answer::Written { applied, existed, previous }) => {
                self.worker.pending.complete(
                    id,
                    Ok(Response::Written { applied, existed, previous }),
                    None,
                );
            }
            (Origin::Request(id), Answer::PoolFull) => {
                self.worker.pending.complete(id, Err(Error::PoolFull), None)
            }
            (Origin::Reader(reader), Answer::Block(block)) => _ = reader.send(block),
            (origin, answer) => {
                let is_direct = operation.is_direct || answer == Answer::NeedsLock;
                self.retry_operation(Operation { origin, is_direct, ..operation });
            }
        }
    }
}
