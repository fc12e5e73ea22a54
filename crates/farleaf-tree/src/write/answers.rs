//! The results of a batch and their recipients, from its evaluation until its commit is published.
//!
//! Consecutive requests of one sender usually have the same result, and share an entry. The operations are dropped
//! before the commit waits for its replies, so they need not be loaded into the processor's cache again.

use std::rc::Rc;

use crate::delegation::Responder;
use crate::operation::{Arrival, Operation, OperationResult, Origin, Sender, complete_request};
use crate::pending::RequestId;

const APPLIED: u32 = 1;
const EXISTED: u32 = 2;
/// The code of the first result in the table.
const FIRST_CODE: u32 = 4;
/// The list starts with room for at most this many entries.
const MAX_INITIAL_COUNT: usize = 64;

/// The two flags of a write without a previous value, or else an index in the table of other results.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ResultCode(u32);

impl ResultCode {
    #[inline(always)]
    pub(super) fn from_flags(applied: bool, existed: bool) -> Self {
        Self(u32::from(applied) * APPLIED + u32::from(existed) * EXISTED)
    }
}

enum Recipient {
    /// The `count` requests of `sender` that end before the sequence number `end`.
    Remote {
        sender: Rc<Sender>,
        end: u64,
        count: u32,
    },
    Request(RequestId),
    Reader(Rc<Arrival>),
}

struct Answer {
    recipient: Recipient,
    code: ResultCode,
    is_write: bool,
}

#[derive(Default)]
#[must_use]
pub(super) struct Answers {
    answers: Vec<Answer>,
    results: Vec<Option<OperationResult>>,
    /// The number of remote operations among them.
    pub(super) remote_count: usize,
}

impl Answers {
    pub(super) fn for_operations(operation_count: usize) -> Self {
        let answers = Vec::with_capacity(operation_count.min(MAX_INITIAL_COUNT));
        Self { answers, ..Self::default() }
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }

    /// Returns the code of `result`, which one operation may use.
    pub(super) fn store_result(&mut self, result: OperationResult) -> ResultCode {
        self.results.push(Some(result));
        ResultCode(FIRST_CODE + self.results.len() as u32 - 1)
    }

    pub(super) fn add_result(&mut self, operation: &Operation, result: OperationResult) {
        let code = self.store_result(result);
        self.add_answer(operation, code);
    }

    #[inline(always)]
    pub(super) fn add_answer(&mut self, operation: &Operation, code: ResultCode) {
        if let Some(remote) = operation.get_remote() {
            self.remote_count += 1;
            // Only writes have codes that repeat.
            if let Some(answer) = self.answers.get_mut(remote.sender.answer_index.get())
                && let Recipient::Remote { sender, end, count } = &mut answer.recipient
                && (answer.code == code) & (*end == operation.get_sequence(remote))
                && Rc::ptr_eq(sender, &remote.sender)
            {
                return (*end, *count) = (*end + 1, *count + 1);
            }
        }
        self.add_entry(operation, code);
    }

    fn add_entry(&mut self, operation: &Operation, code: ResultCode) {
        let recipient = match operation.get_origin() {
            Origin::Remote(remote) => {
                remote.sender.answer_index.set(self.answers.len());
                let end = operation.get_sequence(remote) + 1;
                Recipient::Remote { sender: remote.sender.clone(), end, count: 1 }
            }
            &Origin::Request(id) => Recipient::Request(id),
            Origin::Reader(_) | Origin::ValueReader(_) => {
                Recipient::Reader(operation.get_arrival().clone())
            }
        };
        self.answers.push(Answer { recipient, code, is_write: operation.is_write() });
    }

    /// Lists the slot of the sender of each write, or `None` for this worker. It leaves out most repetitions.
    #[inline]
    pub(super) fn list_writers(&self) -> impl Iterator<Item = Option<u32>> {
        self.answers.iter().filter(|it| it.is_write).map(|it| match &it.recipient {
            Recipient::Remote { sender, .. } => Some(sender.slot),
            Recipient::Request(_) | Recipient::Reader(_) => None,
        })
    }

    /// Answers the remote operations, and keeps the others.
    #[inline]
    pub(super) fn deliver_remote_results(&mut self, responder: &Responder) {
        self.answers.retain(|Answer { recipient, code, .. }| {
            let Recipient::Remote { sender, end, count } = recipient else { return true };
            let sequences = end - u64::from(*count)..*end;
            responder.send_results(sender, sequences, &take_result(&mut self.results, *code));
            false
        });
        self.remote_count = 0;
    }

    /// Passes each result to whoever waits for it. The operations have been dropped.
    #[inline]
    pub(super) fn deliver_results(mut self, responder: &Responder) {
        if self.remote_count > 0 {
            self.deliver_remote_results(responder);
        }
        for Answer { recipient, .. } in &self.answers {
            if let Recipient::Request(id) = *recipient {
                responder.worker.pending.prefetch_requests(&[id]);
            }
        }
        for Answer { recipient, code, .. } in self.answers {
            let result = take_result(&mut self.results, code);
            match recipient {
                Recipient::Request(id) => complete_request(responder, id, result),
                Recipient::Reader(arrival) => arrival.complete_read(result),
                Recipient::Remote { .. } => {
                    unreachable!("the remote operations have been answered")
                }
            }
        }
    }
}

#[inline(always)]
fn take_result(results: &mut [Option<OperationResult>], code: ResultCode) -> OperationResult {
    let Some(index) = code.0.checked_sub(FIRST_CODE) else {
        let (applied, existed) = (code.0 & APPLIED != 0, code.0 & EXISTED != 0);
        return OperationResult::Written { applied, existed, previous: None };
    };
    results[index as usize].take().expect("a stored result has one recipient")
}
