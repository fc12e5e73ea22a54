//! A scan as a stream of pages or entries.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::{Bound, Range};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use farleaf_tree::{Bytes, Entries, Error, KeyRange, Request, Response};
use futures::{FutureExt, Stream};

use super::Client;
use super::partition::partition_range;
use super::thread::{Outcome, Reply};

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

/// A stream of entries in key order. It reads ahead by one page of at most about 1 MiB, and a
/// long scan by two pages per worker thread, up to 16.
///
/// It includes every key that was acknowledged before it was first polled and not deleted since. It
/// is not a snapshot. It ends after an error, and a new scan can continue after the last key.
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
    thread_index: usize,
    /// The whole range, until the first poll.
    initial_range: Option<KeyRange>,
    /// The rest of the range, in scan order.
    reads: VecDeque<PageRead>,
    is_reverse: bool,
    remaining_count: usize,
    page: Entries,
    /// The index in `page` of the next entry to return.
    next_index: usize,
}

/// A range, and its first page.
struct PageRead {
    range: KeyRange,
    reply: Reply<Outcome>,
}

impl Scan {
    pub(super) fn new(client: Client, range: KeyRange) -> Self {
        Self {
            thread_index: client.assign_thread(),
            client,
            initial_range: Some(range),
            reads: VecDeque::new(),
            is_reverse: false,
            remaining_count: usize::MAX,
            page: Entries::default(),
            next_index: 0,
        }
    }

    /// Starts at the upper bound and descends.
    ///
    /// # Panics
    /// If the scan has been polled.
    pub fn reverse(mut self) -> Self {
        assert!(self.initial_range.is_some(), "reverse must precede the first read");
        self.is_reverse = true;
        self
    }

    /// Ends the scan after `entry_count` entries.
    ///
    /// # Panics
    /// If the scan has been polled.
    pub fn limit(mut self, entry_count: usize) -> Self {
        assert!(self.initial_range.is_some(), "limit must precede the first read");
        self.remaining_count = entry_count;
        self
    }

    /// Returns the next key and value. A key or a value of more than 24 bytes is allocated.
    pub async fn next_entry(&mut self) -> Result<Option<(Bytes, Bytes)>, Error> {
        poll_fn(|context| self.poll_entry(context)).await
    }

    /// Returns the next entries, at least one, with no allocation or copy per entry.
    pub async fn next_page(&mut self) -> Result<Option<Entries>, Error> {
        if self.next_index < self.page.len() {
            let rest = copy_entries(&self.page, self.next_index..self.page.len());
            self.next_index = self.page.len();
            return Ok(Some(rest));
        }
        poll_fn(|context| self.poll_page(context)).await
    }

    /// Returns the next entry if it has been received.
    #[inline]
    pub(crate) fn pop_entry(&mut self) -> Option<(Bytes, Bytes)> {
        let index = Some(self.next_index).filter(|&index| index < self.page.len())?;
        self.next_index += 1;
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
        if let Some(range) = self.initial_range.take() {
            self.request_pages(vec![range], FIRST_PAGE_ENTRIES);
        }
        while let Some(read) = self.reads.front_mut() {
            let outcome = ready!(read.reply.poll_unpin(context)).flatten();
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
            } else if !is_last {
                self.read_after_page(range, &entries);
            }
            if !entries.is_empty() {
                return Poll::Ready(Ok(Some(entries)));
            }
        }
        Poll::Ready(Ok(None))
    }

    /// Starts to read the keys of `range` that follow `page`.
    fn read_after_page(&mut self, mut range: KeyRange, page: &Entries) {
        let bound = if self.is_reverse { &mut range.end } else { &mut range.start };
        *bound = Bound::Excluded(page.get_key(page.len() - 1).into());
        let is_long_scan =
            page.len() == MAX_PAGE_ENTRIES || page.get_byte_count() >= PARALLEL_PAGE_BYTES;
        let ranges = if is_long_scan {
            let max_read_count = (READS_PER_THREAD * self.client.0.threads.len()).min(MAX_READS);
            let max_count =
                (max_read_count - self.reads.len()).min(self.remaining_count / page.len());
            partition_range(range, page, self.is_reverse, max_count)
        } else {
            vec![range]
        };
        // Pages of large values end early, and a limit far above their length reads in vain.
        self.request_pages(ranges, (page.len() * PAGE_GROWTH_FACTOR).min(MAX_PAGE_ENTRIES));
    }

    /// Requests the first page of each of `ranges`, which precede the ranges that are being read.
    fn request_pages(&mut self, ranges: Vec<KeyRange>, page_limit: usize) {
        let limit @ 1.. = page_limit.min(self.remaining_count) else { return };
        let threads = &self.client.0.threads;
        for (index, range) in ranges.into_iter().enumerate() {
            let request = Request::Scan { range: range.clone(), reverse: self.is_reverse, limit };
            let reply =
                threads[(self.thread_index + index) % threads.len()].submit_request(request);
            self.reads.insert(index, PageRead { range, reply });
        }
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
