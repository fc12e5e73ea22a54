//! A scan as a stream of pages or entries.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::{Bound, Range};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use farleaf_tree::{Bytes, Entries, Error, KeyRange, Request, Response, SnapshotHandle};
use futures::future::Either;
use futures::{FutureExt, Stream};

use super::Client;
use super::calls::Call;
use super::inbox::{Reply, SingleReply};
use super::lane::Outcome;
use super::partition::{FenceQueue, cut_range};
use super::thread::ThreadGroup;
use super::throughput::Throughput;

/// Pages start small, so that a caller who stops early has not paid for much, and grow
/// geometrically, so that a long scan takes few round trips.
const FIRST_PAGE_ENTRIES: usize = 128;
const PAGE_GROWTH_FACTOR: usize = 4;
const MAX_PAGE_ENTRIES: usize = 64 << 10;
/// After a page of this size, several pages are read in parallel.
const PARALLEL_PAGE_BYTES: usize = 768 << 10;
/// A worker decodes one page while it waits for the leaves of the other.
const READS_PER_THREAD: usize = 2;
const MAX_READS: usize = 16;
/// A long page with fewer entries has values outside its leaves, so a parent holds many such pages.
const MIN_INLINE_PART_ENTRIES: usize = 768;

/// A stream of entries in key order. It reads ahead by one page of at most about 1 MiB, and a
/// long scan by two pages per worker thread, up to 16.
///
/// It includes every key that was acknowledged before it was first polled and not deleted since. Only
/// the scan of a [`Snapshot`](crate::Snapshot) reads one moment. It ends after an error, and a new scan can continue after the last key.
///
/// [`Client::close`] waits for a started scan until it has ended, is dropped, or has been idle for the
/// timeout.
///
/// ```
/// # let cluster = farleaf::testing::TestCluster::start();
/// # futures::executor::block_on(async {
/// # let client = farleaf::Client::connect(&cluster.get_options()).await?;
/// client.put_many([("a", "1"), ("b", "2"), ("c", "3"), ("d", "4")]).await?;
///
/// let mut scan = client.scan("a".."d").reverse().limit(2);
/// let mut keys = Vec::new();
/// while let Some(page) = scan.next_page().await? {
///     page.iter().for_each(|(key, _value)| keys.extend_from_slice(key));
/// }
/// assert_eq!(keys, b"cb");
/// # Ok::<(), Box<dyn std::error::Error>>(()) }).unwrap();
/// ```
#[must_use = "a scan reads nothing until it is polled"]
pub struct Scan {
    client: Client,
    snapshot: Option<SnapshotHandle>,
    thread_index: usize,
    is_started: bool,
    /// Keeps a closing client open, from the first read to the last.
    call: Option<Call<Arc<ThreadGroup>>>,
    /// The next parts of the range, in scan order.
    reads: VecDeque<PageRead>,
    /// The part that follows `reads`.
    rest: Option<KeyRange>,
    /// The entries of a part that probably fits in one page, or 0 until a page has been long.
    part_entry_count: usize,
    /// The source of the cuts, once an extrapolated part has been too short.
    fences: Option<FenceQueue>,
    /// In bytes.
    throughput: Throughput,
    is_reverse: bool,
    remaining_count: usize,
    page: Entries,
    /// The index in `page` of the next entry to return.
    next_index: usize,
}

/// A range, and its first page.
struct PageRead {
    range: KeyRange,
    /// A closing client accepts only batches.
    reply: Either<SingleReply, Reply<Vec<Outcome>>>,
}

impl PageRead {
    fn poll_outcome(&mut self, context: &mut Context<'_>) -> Poll<Outcome> {
        match &mut self.reply {
            Either::Left(reply) => reply.poll_unpin(context),
            Either::Right(reply) => reply.poll_unpin(context).map(|outcomes| outcomes?.remove(0)),
        }
    }
}

impl Scan {
    pub(super) fn new(client: Client, range: KeyRange) -> Self {
        Self {
            thread_index: client.assign_thread(),
            throughput: Throughput::new(client.0.threads.options.get_timeout()),
            client,
            snapshot: None,
            is_started: false,
            call: None,
            reads: VecDeque::new(),
            rest: Some(range),
            part_entry_count: 0,
            fences: None,
            is_reverse: false,
            remaining_count: usize::MAX,
            page: Entries::default(),
            next_index: 0,
        }
    }

    pub(super) fn with_snapshot(self, snapshot: SnapshotHandle) -> Self {
        Self { snapshot: Some(snapshot), ..self }
    }

    /// Starts at the upper bound and descends.
    ///
    /// # Panics
    /// If the scan has been polled.
    pub fn reverse(mut self) -> Self {
        assert!(!self.is_started, "reverse must precede the first read");
        self.is_reverse = true;
        self
    }

    /// Ends the scan after `entry_count` entries.
    ///
    /// # Panics
    /// If the scan has been polled.
    pub fn limit(mut self, entry_count: usize) -> Self {
        assert!(!self.is_started, "limit must precede the first read");
        self.remaining_count = entry_count;
        self
    }

    /// Returns the next key and value. A key or a value of more than 24 bytes is allocated.
    pub async fn next_entry(&mut self) -> Result<Option<(Bytes, Bytes)>, Error> {
        poll_fn(|context| self.poll_entry(context)).await
    }

    /// Returns the next entries, at least one, with no allocation or copy per entry.
    pub async fn next_page(&mut self) -> Result<Option<Entries>, Error> {
        self.record_activity();
        if self.next_index < self.page.len() {
            let rest = copy_entries(&self.page, self.next_index..self.page.len());
            self.next_index = self.page.len();
            return Ok(Some(rest));
        }
        poll_fn(|context| self.poll_page(context)).await
    }

    /// Keeps a closing client open while the caller consumes entries that have been received.
    #[inline]
    fn record_activity(&self) {
        if self.call.is_some() {
            self.client.0.threads.calls.record_activity();
        }
    }

    /// Returns the next entry if it has been received.
    #[inline]
    pub(crate) fn pop_entry(&mut self) -> Option<(Bytes, Bytes)> {
        let index = Some(self.next_index).filter(|&index| index < self.page.len())?;
        self.next_index += 1;
        self.record_activity();
        Some((
            Bytes::from_slice(self.page.get_key(index)),
            Bytes::from_slice(self.page.get_value(index)),
        ))
    }

    #[inline]
    fn poll_entry(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<(Bytes, Bytes)>, Error>> {
        if self.next_index == self.page.len() {
            self.page = ready!(self.poll_page(context))?.unwrap_or_default();
            self.next_index = 0;
        }
        Poll::Ready(Ok(self.pop_entry()))
    }

    fn poll_page(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Entries>, Error>> {
        let page = self.poll_reads(context);
        self.call.take_if(|_| self.reads.is_empty());
        page
    }

    fn poll_reads(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Entries>, Error>> {
        if !std::mem::replace(&mut self.is_started, true)
            && let Some(range) = self.rest.take().filter(|_| self.remaining_count > 0)
        {
            self.call = Some(Call::start(self.client.0.threads.clone())?);
            let read = self.request_page(range, FIRST_PAGE_ENTRIES);
            self.reads.push_back(read);
        }
        while let Some(read) = self.reads.front_mut() {
            let outcome = ready!(read.poll_outcome(context));
            let range = self.reads.pop_front().expect("the read was polled").range;
            let Response::Page { mut entries, is_last } =
                outcome.inspect_err(|_| self.reads.clear())?
            else {
                unreachable!("the response to Request::Scan is Response::Page");
            };
            if entries.len() > self.remaining_count {
                entries = copy_entries(&entries, 0..self.remaining_count);
            }
            self.remaining_count -= entries.len();
            if self.remaining_count == 0 {
                self.reads.clear();
            } else {
                self.read_after_page(Some(range).filter(|_| !is_last), &entries);
            }
            if !entries.is_empty() {
                return Poll::Ready(Ok(Some(entries)));
            }
        }
        Poll::Ready(Ok(None))
    }

    /// Starts the reads that follow `page`. `range` is that of the page, if it has more keys.
    fn read_after_page(&mut self, range: Option<KeyRange>, page: &Entries) {
        let read_limit =
            self.throughput.record_completion(page.get_byte_count()) / PARALLEL_PAGE_BYTES;
        let is_long =
            page.len() == MAX_PAGE_ENTRIES || page.get_byte_count() >= PARALLEL_PAGE_BYTES;
        // All reads can be on one thread, together with a request for fences.
        let max_read_count = (READS_PER_THREAD * self.client.get_inboxes().len())
            .min(self.client.0.threads.options.engine.max_pending - 1)
            .clamp(1, MAX_READS);
        if is_long && range.is_some() && max_read_count > 1 {
            self.part_entry_count = (page.len() * 3 / 4).max(1);
        } else if self.part_entry_count > 0 && page.get_byte_count() < PARALLEL_PAGE_BYTES / 4 {
            // The entries have become smaller than those that the parts were sized for.
            self.part_entry_count =
                self.part_entry_count.max((2 * page.len()).min(MAX_PAGE_ENTRIES * 3 / 4));
        }
        // Pages of large values end early, and a limit far above their length reads in vain.
        let page_limit =
            (page.len().max(self.part_entry_count) * PAGE_GROWTH_FACTOR).min(MAX_PAGE_ENTRIES);
        if let Some(mut range) = range {
            let bound = if self.is_reverse { &mut range.end } else { &mut range.start };
            *bound = Bound::Excluded(Bytes::from_slice(page.get_key(page.len() - 1)));
            if self.reads.is_empty() && self.rest.is_none() {
                self.rest = Some(range);
            } else {
                let read = self.request_page(range, page_limit);
                self.reads.push_front(read);
            }
        }
        let part_count = self.part_entry_count;
        // A short page says little about the next keys.
        let can_extrapolate = (1..page.len() * 4).contains(&part_count);
        if !can_extrapolate && part_count >= MIN_INLINE_PART_ENTRIES {
            self.fences.get_or_insert_default();
        }
        while self.reads.len() < read_limit.clamp(1, max_read_count)
            && let Some(rest) = &mut self.rest
        {
            let thread = &self.client.get_inboxes()[self.thread_index];
            let part = match &mut self.fences {
                _ if (self.reads.len() + 1) * part_count >= self.remaining_count => None,
                Some(fences) => fences.cut_range(rest, self.is_reverse, thread),
                None if can_extrapolate => cut_range(rest, page, self.is_reverse, part_count),
                None => None,
            };
            // The fences that are missing now have probably arrived by the next page.
            if part.is_none() && self.fences.is_some() && !self.reads.is_empty() {
                break;
            }
            let Some(range) = part.or_else(|| self.rest.take()) else { break };
            let read = self.request_page(range, page_limit);
            self.reads.push_back(read);
        }
    }

    /// Requests the first page of `range`. The parts of a long scan go to each thread in turn.
    fn request_page(&mut self, range: KeyRange, page_limit: usize) -> PageRead {
        let (threads, limit) = (self.client.get_inboxes(), page_limit.min(self.remaining_count));
        self.thread_index =
            (self.thread_index + usize::from(self.part_entry_count > 0)) % threads.len();
        let create_request = || {
            let scan = Request::Scan { range: range.clone(), reverse: self.is_reverse, limit };
            match self.snapshot.clone() {
                Some(snapshot) => Request::AtSnapshot(snapshot, Box::new(scan)),
                None => scan,
            }
        };
        let reply = self.client.submit_request(self.thread_index, create_request());
        let reply = match &self.call {
            Some(call) if reply.is_closed() => {
                Either::Right(call.submit_batch(self.thread_index, vec![create_request()]))
            }
            _ => Either::Left(reply),
        };
        PageRead { range, reply }
    }
}

fn copy_entries(entries: &Entries, indexes: Range<usize>) -> Entries {
    let mut copy = Entries::default();
    indexes.for_each(|index| copy.push(entries.get_key(index), entries.get_value(index)));
    copy
}

impl Stream for Scan {
    type Item = Result<(Bytes, Bytes), Error>;

    #[inline]
    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_entry(context).map(Result::transpose)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use futures::executor::block_on;

    use super::*;
    use crate::testing::TestCluster;

    #[test]
    fn a_page_that_needs_no_request_restarts_the_idle_time_of_a_closing_client() {
        let cluster = TestCluster::start();
        let options = cluster.get_options().with_timeout(Duration::from_secs(60));
        let client = block_on(Client::connect(&options)).unwrap();
        block_on(client.bulk_load((0..1000_u32).map(|key| (key.to_be_bytes(), "")))).unwrap();
        let mut scan = client.scan(..);
        block_on(scan.next_entry()).unwrap().unwrap();
        client.0.threads.close();
        let calls = &client.0.threads.calls;
        calls.record_activity();
        std::thread::sleep(Duration::from_millis(100));
        let requested_at = Instant::now();
        block_on(scan.next_page()).unwrap().unwrap();
        assert!(calls.measure_idle_time(false) <= requested_at.elapsed());
    }
}
