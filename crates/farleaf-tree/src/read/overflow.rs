//! Reads of values in overflow nodes.
//!
//! A nearly full pool can reuse the nodes of a replaced value within one round trip of a reader, every time. So
//! such a reader also asks the holder of the leaf, which reads the value under the lock.

use std::pin::pin;
use std::rc::Rc;

use farleaf_fabric::Semaphore;
use futures::future::{Either, join_all, select};

use super::locator::Locator;
use super::lookup::complete_lookup;
use super::operation::{Job, ReadOperation, Step, ValueRequest};
use super::page::MAX_PAGE_BYTES;
use super::plan::restart_operation;
use super::scan::complete_page;
use crate::entries::Entries;
use crate::format::overflow::decode_reference;
use crate::key::copy_bytes;
use crate::pending::RequestId;
use crate::request::Bytes;
use crate::routes::Routes;
use crate::write::Writer;

/// The values that are read at one time. Their size is unknown when a request is admitted, and the
/// running reads could otherwise hold gigabytes.
const MAX_READ_BYTES: usize = 8 << 20;
/// A reader that finds its value replaced asks the holder after this many round trips, which are two attempts.
const HOLDER_REQUEST_ROUND_TRIPS: u32 = 4;

pub(super) struct OverflowReader {
    byte_permits: Rc<Semaphore>,
    locator: Rc<Locator>,
    routes: Rc<Routes>,
    writer: Rc<Writer>,
}

impl OverflowReader {
    pub(super) fn new(locator: Rc<Locator>, routes: Rc<Routes>, writer: Rc<Writer>) -> Self {
        Self { byte_permits: Semaphore::new(MAX_READ_BYTES), locator, routes, writer }
    }

    /// Completes a lookup from overflow nodes, or starts it again if its value has been replaced.
    pub(super) async fn finish_lookup(
        &self,
        operation: &mut ReadOperation,
        id: RequestId,
        reference: &[u8],
    ) -> Step {
        operation.reads.clear();
        operation.progress.round_trips += 1;
        let _permit = self.byte_permits.acquire(decode_reference(reference).0).await;
        if !self.locator.worker.pending.is_pending(id) {
            return Step::Finish;
        }
        let key = operation.job.get_probe().key;
        let read = self.routes.read_overflow(key, reference);
        let value = match race_with_holder(read, &mut operation.value_request, key).await {
            ValueSource::Nodes(Some(value)) => Some(Bytes::from_vec(value)),
            ValueSource::Holder(value) => value,
            ValueSource::Nodes(None) => {
                let key = copy_bytes(key);
                return self.retry_read(operation, key);
            }
        };
        complete_lookup(&self.locator, id, value, operation.progress.round_trips);
        Step::Finish
    }

    /// Completes a page with the overflow values that have not been replaced. It is read again only
    /// if that leaves it empty, so a scan always makes progress.
    pub(super) async fn finish_page(&self, operation: &mut ReadOperation) -> Step {
        let ReadOperation { job: Job::Scan(scan), reads, progress, value_request, .. } =
            &mut *operation
        else {
            unreachable!("only a scan has a page")
        };
        reads.clear();
        progress.round_trips += 1;
        let _permit = self.byte_permits.acquire(scan.page.overflow_bytes.min(MAX_PAGE_BYTES)).await;
        if !self.locator.worker.pending.is_pending(scan.id) {
            return Step::Finish;
        }
        let (key, read) =
            (scan.page.entries.get_key(0), self.resolve_references(&scan.page.entries));
        let entries = match race_with_holder(read, value_request, key).await {
            ValueSource::Nodes(entries) => entries,
            ValueSource::Holder(value) => value.map(|value| {
                let mut entries = Entries::default();
                entries.push(key, &value);
                entries
            }),
        };
        let Some(entries) = entries else {
            let key = copy_bytes(key);
            scan.rewind_page(self.locator.fabric.get_time());
            return self.retry_read(operation, key);
        };
        let is_last = scan.page.is_exhausted && entries.len() == scan.page.entries.len();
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

    /// Returns the leading entries whose overflow values can still be read, with those values. It
    /// returns `None` if the first one was replaced meanwhile.
    async fn resolve_references(&self, entries: &Entries) -> Option<Entries> {
        let mut page_bytes = 0;
        let fits = |&index: &usize| {
            let (value, was_full) = (entries.get_stored(index), page_bytes >= MAX_PAGE_BYTES);
            page_bytes += if value.is_reference { decode_reference(value.bytes).0 } else { 0 };
            !was_full
        };
        let read_value = async |index: usize| match entries.get_stored(index) {
            value if value.is_reference => {
                self.routes.read_overflow(entries.get_key(index), value.bytes).await
            }
            value => Some(value.bytes.to_vec()),
        };
        let values = join_all((0..entries.len()).take_while(fits).map(read_value)).await;
        let mut resolved = Entries::default();
        for (index, value) in values.iter().map_while(Option::as_ref).enumerate() {
            resolved.push(entries.get_key(index), value);
        }
        (!resolved.is_empty() || entries.is_empty()).then_some(resolved)
    }
}

enum ValueSource<T> {
    /// The result of the reads of the overflow nodes.
    Nodes(T),
    /// The value that the holder has read, or `None` if the key is absent.
    Holder(Option<Bytes>),
}

/// Runs `read`, unless `request` is for `key` and is answered first. The holder may never answer.
async fn race_with_holder<T>(
    read: impl Future<Output = T>,
    request: &mut Option<Box<ValueRequest>>,
    key: &[u8],
) -> ValueSource<T> {
    let read = pin!(read);
    let Some(mut pending) = request.take().filter(|it| it.key[..] == *key) else {
        return ValueSource::Nodes(read.await);
    };
    match select(&mut pending.answer, read).await {
        Either::Left((Ok(value), _)) => ValueSource::Holder(value),
        Either::Left((Err(_), read)) => ValueSource::Nodes(read.await),
        Either::Right((result, _)) => {
            *request = Some(pending);
            ValueSource::Nodes(result)
        }
    }
}
