//! Reads of the values that are not in their leaves as they are: those in overflow nodes or in envelopes.
//!
//! A nearly full pool can reuse the nodes of a replaced value within one round trip of a reader, every time. So
//! such a reader also asks the holder of the leaf, which reads the value under the lock.

use std::pin::pin;
use std::rc::Rc;

use farleaf_fabric::Semaphore;
use futures::future::{Either, join_all, select};

use super::envelope::EnvelopeReader;
use super::locator::Locator;
use super::operation::{Job, ReadOperation, Step, ValueRequest};
use super::page::{MAX_PAGE_BYTES, needs_read};
use super::plan::restart_operation;
use super::scan::complete_page;
use crate::entries::{Entries, OwnedValue, StoredValue};
use crate::format::overflow::decode_reference;
use crate::key::copy_bytes;
use crate::pending::RequestId;
use crate::request::{Bytes, Error, Response};
use crate::write::Writer;

/// The values that are read at one time. Their size is unknown when a request is admitted, and the
/// running reads could otherwise hold gigabytes.
const MAX_READ_BYTES: usize = 8 << 20;
/// A reader that finds its value replaced asks the holder after this many round trips, which are two attempts.
const HOLDER_REQUEST_ROUND_TRIPS: u32 = 4;

/// The value of a key, which is `None` if it is absent.
type ValueResult = Result<Option<Vec<u8>>, Error>;

pub(super) struct OverflowReader {
    pub(super) byte_permits: Rc<Semaphore>,
    locator: Rc<Locator>,
    pub(super) envelopes: EnvelopeReader,
    writer: Rc<Writer>,
}

impl OverflowReader {
    pub(super) fn new(locator: Rc<Locator>, envelopes: EnvelopeReader, writer: Rc<Writer>) -> Self {
        Self { byte_permits: Semaphore::new(MAX_READ_BYTES), locator, envelopes, writer }
    }

    /// Completes a lookup that has found `reference`, or starts it again if its value has been replaced.
    pub(super) async fn finish_lookup(
        &self,
        operation: &mut ReadOperation,
        id: RequestId,
        reference: &[u8],
    ) -> Step {
        operation.reads.clear();
        operation.progress.round_trips += 1;
        let _permit = self.byte_permits.acquire(decode_reference(reference).0).await;
        let pending = &self.locator.worker.pending;
        if !pending.is_pending(id) {
            return Step::Finish;
        }
        let (key, mut entries) = (copy_bytes(operation.job.get_probe().key), Entries::default());
        entries.push_stored(&[], &key, StoredValue { bytes: reference, is_reference: true });
        let Some(value) =
            self.read_values(&entries, false, &mut operation.value_request).await.pop()
        else {
            return self.retry_read(operation, key);
        };
        let response = value.map(|value| Response::Value(value.map(Bytes::from_vec)));
        pending.complete(id, response, Some(operation.progress.round_trips));
        Step::Finish
    }

    /// Completes a page with the leading values that have not been replaced. It is read again only
    /// if there is none, so a scan always makes progress.
    pub(super) async fn finish_page(&self, operation: &mut ReadOperation) -> Step {
        let ReadOperation { job: Job::Scan(scan), reads, progress, value_request, .. } =
            &mut *operation
        else {
            unreachable!("only a scan has a page")
        };
        reads.clear();
        progress.round_trips += 1;
        let _permit = self.byte_permits.acquire(scan.page.overflow_bytes.min(MAX_PAGE_BYTES)).await;
        let (pending, page) = (&self.locator.worker.pending, &mut scan.page);
        if !pending.is_pending(scan.id) {
            return Step::Finish;
        }
        let values = self.read_values(&page.entries, page.omits_large_values, value_request).await;
        let (mut entries, mut read_count) = (Entries::default(), 0);
        for value in values.iter().map_while(|value| value.as_ref().ok()) {
            value.iter().for_each(|value| entries.push(page.entries.get_key(read_count), value));
            read_count += 1;
        }
        let mut is_last = page.is_exhausted && read_count == page.entries.len();
        match values.into_iter().next() {
            None => {
                let key = copy_bytes(page.entries.get_key(0));
                scan.rewind_page(self.locator.fabric.get_time());
                return self.retry_read(operation, key);
            }
            Some(Err(error)) => {
                pending.complete(scan.id, Err(error), None);
                return Step::Finish;
            }
            Some(Ok(_)) if entries.is_empty() && !is_last => {
                if page.skip_entries(read_count) {
                    self.locator.fabric.count_event("absent_entries_skipped");
                    return restart_operation(&self.locator, operation);
                }
                is_last = true;
            }
            Some(Ok(_)) => {}
        }
        complete_page(&self.locator, scan.id, entries, is_last, progress.round_trips);
        Step::Finish
    }

    /// Starts `operation` again after the value of `key` was replaced, unless it has timed out.
    fn retry_read(&self, operation: &mut ReadOperation, key: Bytes) -> Step {
        if !operation.is_pending(&self.locator) {
            return Step::Finish;
        }
        if operation.value_request.is_none()
            && operation.progress.round_trips >= HOLDER_REQUEST_ROUND_TRIPS
        {
            self.locator.fabric.count_event("value_read_sent_to_holder");
            let answer = self.writer.request_value(&key);
            operation.value_request = Some(Box::new(ValueRequest { key, answer }));
        }
        restart_operation(&self.locator, operation)
    }

    /// Returns the values of the leading `entries` whose overflow nodes can still be read. If `request` is for the
    /// first key and is answered earlier, it returns only that value. The holder may never answer.
    async fn read_values(
        &self,
        entries: &Entries,
        omits_large_values: bool,
        request: &mut Option<Box<ValueRequest>>,
    ) -> Vec<ValueResult> {
        let read = pin!(self.resolve_references(entries, omits_large_values));
        let Some(mut pending) = request.take().filter(|it| it.key[..] == *entries.get_key(0))
        else {
            return read.await;
        };
        match select(&mut pending.answer, read).await {
            Either::Left((Ok(value), _)) => vec![Ok(value.map(Bytes::into_vec))],
            Either::Left((Err(_), read)) => read.await,
            Either::Right((values, _)) => {
                *request = Some(pending);
                values
            }
        }
    }

    async fn resolve_references(
        &self,
        entries: &Entries,
        omits_large_values: bool,
    ) -> Vec<ValueResult> {
        let mut page_bytes = 0;
        let fits = |(_, value): &(&[u8], StoredValue<'_>)| {
            let was_full = page_bytes >= MAX_PAGE_BYTES;
            page_bytes += if value.is_reference { decode_reference(value.bytes).0 } else { 0 };
            !was_full
        };
        let read_value = async |(key, value)| {
            Some((key, self.envelopes.read_full_value(key, OwnedValue::from_stored(value)).await?))
        };
        let stored_values = entries.iterate_stored(0..entries.len()).map(|(key, value)| {
            (key, StoredValue { is_reference: needs_read(value, omits_large_values), ..value })
        });
        let stored_values = stored_values.take_while(fits);
        let values = join_all(stored_values.map(read_value)).await;
        self.envelopes.resolve_values(values.into_iter().map_while(|it| it).collect()).await
    }
}
