//! Answering a lookup from the block that covers its key.

use std::rc::Rc;

use farleaf_fabric::SeededBug;
use futures::channel::oneshot;

use super::Reader;
use super::attempt::Reply;
use super::guess::GuessKind;
use super::operation::{Job, Progress, ReadOperation, Step};
use crate::entries::StoredValue;
use crate::key::{Probe, copy_bytes};
use crate::pending::RequestId;
use crate::request::{Bytes, Response};
use crate::routes::window::Search;

pub(super) struct Lookup {
    pub(super) key: Bytes,
    recipient: Recipient,
}

/// Who receives the result of a lookup.
enum Recipient {
    Request(RequestId),
    /// A caller of [`Reader::read_reference`], until it has its result.
    Repair(Box<Option<oneshot::Sender<Vec<u8>>>>),
}

impl Lookup {
    pub(super) fn get_request_id(&self) -> Option<RequestId> {
        if let Recipient::Request(id) = self.recipient { Some(id) } else { None }
    }
}

impl Reader {
    /// Starts a lookup. The caller follows it with [`Reader::route_reads`].
    #[inline]
    pub(crate) fn start_lookup(self: &Rc<Self>, id: RequestId, key: &[u8]) {
        self.stage_reader(Job::Lookup(Lookup {
            key: copy_bytes(key),
            recipient: Recipient::Request(id),
        }));
    }

    /// Returns the stored form of the value of `key`, if it is a reference to overflow nodes.
    pub(crate) async fn read_reference(self: &Rc<Self>, key: &[u8]) -> Option<Vec<u8>> {
        let (sender, receiver) = oneshot::channel();
        let recipient = Recipient::Repair(Box::new(Some(sender)));
        self.stage_reader(Job::Lookup(Lookup { key: copy_bytes(key), recipient }));
        self.route_reads();
        match receiver.await {
            Ok(reference) => Some(reference).filter(|reference| !reference.is_empty()),
            Err(_) => std::future::pending().await,
        }
    }

    /// Returns `None` if no current block of `reply` covers the key.
    #[inline(always)]
    pub(super) fn advance_lookup(
        &self,
        lookup: &mut Lookup,
        progress: Progress,
        reply: &Reply<'_>,
    ) -> Option<Step> {
        let (probe, guess) = (Probe::at(&lookup.key), &reply.attempt.guess);
        let search = match reply.get_guessed_block(probe) {
            Some((unit, block)) => Search::Found(unit, block),
            None => reply.search(probe).0,
        };
        if guess.kind == GuessKind::Interpolated
            && guess.child.size_shift < 4
            && progress.miss_weight == 0
        {
            self.record_guess(matches!(search, Search::Found(..) | Search::Left(..)));
        }
        let value = match search {
            Search::Found(_, block) if self.is_current(&block, reply.attempt.is_via_link) => {
                block.find_value(&lookup.key)
            }
            Search::Left(..) if self.fabric.has_bug(SeededBug("mismatch-means-absent")) => None,
            _ => return None,
        };
        Some(self.answer_lookup(lookup, progress, value))
    }

    #[inline(always)]
    pub(super) fn answer_lookup(
        &self,
        lookup: &mut Lookup,
        progress: Progress,
        value: Option<StoredValue<'_>>,
    ) -> Step {
        let reference = value.filter(|value| value.is_reference).map(|value| value.bytes);
        match (&mut lookup.recipient, reference) {
            (&mut Recipient::Request(id), None) => {
                self.complete_lookup(id, value.map(|value| copy_bytes(value.bytes)), progress)
            }
            (&mut Recipient::Request(id), Some(reference)) => {
                return Step::ReadValue(id, reference.to_vec());
            }
            (Recipient::Repair(sender), _) => {
                _ = sender.take().map(|sender| sender.send(reference.unwrap_or_default().to_vec()));
            }
        }
        Step::Finish
    }

    /// Completes a lookup from overflow nodes, or starts it again if its value has been replaced.
    pub(super) async fn finish_large_lookup(
        self: Rc<Self>,
        mut reader: ReadOperation,
        id: RequestId,
        reference: Vec<u8>,
    ) {
        reader.progress.round_trips += 1;
        match self.routes.read_overflow(reader.job.get_probe().key, &reference).await {
            Some(value) => self.complete_lookup(id, Some(Bytes::from_vec(value)), reader.progress),
            None if self.worker.pending.is_pending(id) => self.restart_reader(reader),
            None => {}
        }
    }

    #[inline(always)]
    fn complete_lookup(&self, id: RequestId, value: Option<Bytes>, progress: Progress) {
        self.worker.pending.complete(id, Ok(Response::Value(value)), Some(progress.round_trips));
    }
}
