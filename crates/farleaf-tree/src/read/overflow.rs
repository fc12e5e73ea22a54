//! Reads of values in overflow nodes.

use std::rc::Rc;

use farleaf_fabric::Semaphore;
use futures::future::join_all;

use super::locator::Locator;
use super::lookup::complete_lookup;
use super::operation::{Job, ReadOperation, Step};
use super::page::MAX_PAGE_BYTES;
use super::plan::restart_operation;
use super::scan::complete_page;
use crate::entries::Entries;
use crate::format::overflow::decode_reference;
use crate::pending::RequestId;
use crate::request::Bytes;
use crate::routes::Routes;

/// The values that are read at one time. Their size is unknown when a request is admitted, and the
/// running reads could otherwise hold gigabytes.
const MAX_READ_BYTES: usize = 8 << 20;

pub(super) struct OverflowReader {
    byte_permits: Rc<Semaphore>,
    locator: Rc<Locator>,
    routes: Rc<Routes>,
}

impl OverflowReader {
    pub(super) fn new(locator: Rc<Locator>, routes: Rc<Routes>) -> Self {
        Self { byte_permits: Semaphore::new(MAX_READ_BYTES), locator, routes }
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
        match self.routes.read_overflow(operation.job.get_probe().key, reference).await {
            Some(value) => complete_lookup(
                &self.locator,
                id,
                Some(Bytes::from_vec(value)),
                operation.progress.round_trips,
            ),
            None if self.locator.worker.pending.is_pending(id) => {
                return restart_operation(&self.locator, operation);
            }
            None => {}
        }
        Step::Finish
    }

    /// Completes a page with the overflow values that have not been replaced. It is read again only
    /// if that leaves it empty, so a scan always makes progress.
    pub(super) async fn finish_page(&self, operation: &mut ReadOperation) -> Step {
        let ReadOperation { job: Job::Scan(scan), reads, progress, .. } = &mut *operation else {
            unreachable!("only a scan has a page")
        };
        reads.clear();
        progress.round_trips += 1;
        let _permit = self.byte_permits.acquire(scan.page.overflow_bytes.min(MAX_PAGE_BYTES)).await;
        if !self.locator.worker.pending.is_pending(scan.id) {
            return Step::Finish;
        }
        if let Some(entries) = self.resolve_references(&scan.page.entries).await {
            let is_last = scan.page.is_exhausted && entries.len() == scan.page.entries.len();
            complete_page(&self.locator, scan.id, entries, is_last, progress.round_trips);
        } else if self.locator.worker.pending.is_pending(scan.id) {
            scan.rewind_page(self.locator.fabric.get_time());
            return restart_operation(&self.locator, operation);
        }
        Step::Finish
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
