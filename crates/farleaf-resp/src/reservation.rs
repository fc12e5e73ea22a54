//! The memory that an operation takes, before and after its result is known.
//!
//! Reserving 64 KiB for each lookup would leave too few in flight. A read therefore reserves for
//! values that fit in a leaf, or for the sizes that its connection has recently received. A larger
//! result is kept only if the budget has room for it.

use farleaf::{
    BatchOperation, Bytes, Condition, Entries, Error, MAX_KEY_BYTES, MAX_VALUE_BYTES, Request,
    Response, Write,
};

/// The state of an operation in the worker.
pub(crate) const OPERATION_BYTES: usize = 512;
/// A value is held twice: in a result and its reply, or in a request and its frames.
const COPY_COUNT: usize = 2;
/// The reservation of a lookup whose value can have any size.
pub(crate) const MAX_LOOKUP_BYTES: usize = OPERATION_BYTES + COPY_COUNT * MAX_VALUE_BYTES;
pub(crate) const INLINE_VALUE_BYTES: usize = 1024;
const INLINE_ENTRY_BYTES: usize = MAX_KEY_BYTES + INLINE_VALUE_BYTES;
const MAX_ENTRY_BYTES: usize = MAX_KEY_BYTES + MAX_VALUE_BYTES;
/// The offsets of an entry in a page, or its RESP headers.
const ENTRY_OVERHEAD_BYTES: usize = 16;
const MAX_PAGE_BYTES: usize = (1 << 20) + MAX_ENTRY_BYTES;
/// Few pages have more entries than this, whatever their limit.
const MAX_RESERVED_ENTRIES: usize = 1 << 15;
/// The task and the span of a count. The worker limits the pages of all counts together.
const COUNT_BYTES: usize = 4096;
/// One of those pages, and its leaves.
pub(crate) const COUNT_PAGE_BYTES: usize = COPY_COUNT * MAX_PAGE_BYTES;
const LISTED_KEY_BYTES: usize = MAX_KEY_BYTES + ENTRY_OVERHEAD_BYTES;
/// About this many of the longest keys complete the last leaf of a listing.
const LEAF_KEY_COUNT: usize = 128;

/// The sizes of the recent results of one connection.
pub(crate) struct SizeEstimate {
    /// A maximum that decays with each result.
    value_length: usize,
    /// The mean in the latest page.
    entry_length: Option<usize>,
}

impl Default for SizeEstimate {
    fn default() -> Self {
        Self { value_length: MAX_VALUE_BYTES, entry_length: None }
    }
}

impl SizeEstimate {
    #[inline]
    pub(crate) fn get_reservation(&self, request: &Request) -> usize {
        let byte_count = match request {
            Request::Get(_) => self.value_length,
            Request::Write(write) => measure_write(write),
            // The value of a read in a batch cannot be discarded. It is freed as its reply is encoded.
            Request::Batch(batch) if batch.is_read_only() => {
                let operation_bytes = COPY_COUNT * OPERATION_BYTES + MAX_VALUE_BYTES;
                return OPERATION_BYTES + batch.get_operations().len() * operation_bytes;
            }
            Request::Batch(batch) => (batch.get_operations().iter())
                .map(|operation| match operation {
                    BatchOperation::Get(_) => OPERATION_BYTES + MAX_VALUE_BYTES,
                    _ => OPERATION_BYTES + operation.get_write().map_or(0, measure_write),
                })
                .sum(),
            &Request::Scan { limit, .. } => {
                (limit * self.entry_length.unwrap_or(MAX_ENTRY_BYTES)).min(MAX_PAGE_BYTES)
                    + limit.min(MAX_RESERVED_ENTRIES) * ENTRY_OVERHEAD_BYTES
            }
            Request::Count { .. } => return COUNT_BYTES,
            &Request::ListKeys { min_count, .. } => (min_count + LEAF_KEY_COUNT) * LISTED_KEY_BYTES,
            // Its lookup cannot be discarded and repeated.
            Request::AtSnapshot(_, read) if matches!(**read, Request::Get(_)) => MAX_VALUE_BYTES,
            Request::AtSnapshot(_, scan) => return self.get_reservation(scan),
            // The range deletes of a worker share a fixed number of passes, and a snapshot is in the memory servers.
            Request::DeleteRange(_)
            | Request::CreateSnapshot
            | Request::CreateLowPrioritySnapshot => 0,
            Request::Load(entries) => entries.get_byte_count(),
        };
        OPERATION_BYTES + COPY_COUNT * byte_count
    }

    /// Returns the number of entries, at least 1, of a page that is expected to take `byte_count`.
    pub(crate) fn get_page_limit(&self, byte_count: usize) -> usize {
        let entry_length = self.entry_length.unwrap_or(INLINE_ENTRY_BYTES);
        (byte_count / (COPY_COUNT * (entry_length + ENTRY_OVERHEAD_BYTES))).max(1)
    }

    #[inline]
    pub(crate) fn record_result(&mut self, result: &Result<Response, Error>) {
        match result {
            Ok(Response::Value(value)) => {
                let decayed = (self.value_length - self.value_length / 16).max(INLINE_VALUE_BYTES);
                self.value_length = decayed.max(value.as_ref().map_or(0, Bytes::len));
            }
            Ok(Response::Page { entries, .. }) => {
                let mean = entries.get_byte_count().div_ceil(entries.len().max(1));
                self.entry_length = Some(mean.max(INLINE_ENTRY_BYTES));
            }
            _ => {}
        }
    }
}

/// Returns the `min_count`, at least 1, of a listing that takes at most `byte_count`.
pub(crate) fn get_listing_count(byte_count: usize) -> usize {
    (byte_count / (COPY_COUNT * LISTED_KEY_BYTES)).saturating_sub(LEAF_KEY_COUNT).max(1)
}

/// Returns the bytes of `write` and of its largest result.
#[inline]
fn measure_write(write: &Write) -> usize {
    let expected_length = match &write.condition {
        Condition::Equals(expected) => expected.len(),
        _ => 0,
    };
    write.key.len()
        + write.value.as_ref().map_or(0, Bytes::len)
        + expected_length
        + usize::from(write.return_previous) * MAX_VALUE_BYTES
}

/// Returns the memory that `result` and its reply take.
#[inline]
pub(crate) fn measure_result(result: &Result<Response, Error>) -> usize {
    match result {
        Ok(Response::Value(Some(value)) | Response::Written { previous: Some(value), .. }) => {
            COPY_COUNT * value.len()
        }
        Ok(Response::Page { entries, .. } | Response::Keys { keys: entries, .. }) => {
            COPY_COUNT * (entries.get_byte_count() + entries.len() * ENTRY_OVERHEAD_BYTES)
        }
        Ok(Response::Batch(outcome)) => {
            outcome.results.iter().map(|it| size_of_val(it) + measure_result(it) / COPY_COUNT).sum()
        }
        _ => 0,
    }
}

/// Returns the leading entries, at least one, that take at most `byte_count`.
#[cold]
pub(crate) fn truncate_page(entries: &Entries, byte_count: usize) -> Entries {
    let (mut leading, mut used_bytes) = (Entries::default(), 0);
    for (key, value) in entries.iter() {
        used_bytes += COPY_COUNT * (key.len() + value.len() + ENTRY_OVERHEAD_BYTES);
        if used_bytes > byte_count && !leading.is_empty() {
            break;
        }
        leading.push(key, value);
    }
    leading
}
