//! A scan as a stream of pages or entries.

use std::future::poll_fn;
use std::ops::Bound;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use farleaf_tree::{Bytes, Entries, Error, KeyRange, Request, Response};
use futures::{FutureExt, Stream};

use super::Client;
use super::thread::{Outcome, Reply};

/// Pages start small, so that a caller who stops early has not paid for much, and grow
/// geometrically, so that a long scan takes few round trips.
const FIRST_PAGE_ENTRIES: usize = 128;
const PAGE_GROWTH_FACTOR: usize = 4;
const MAX_PAGE_ENTRIES: usize = 64 << 10;

/// A stream of entries in key order. It holds the current page and reads one page ahead, each of at
/// most about 1 MiB.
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
    /// The keys that no received page has covered.
    range: KeyRange,
    is_reverse: bool,
    remaining_count: usize,
    page_limit: usize,
    state: State,
    page: Entries,
    /// The index in `page` of the next entry to return.
    next_index: usize,
}

enum State {
    Unstarted,
    Reading(Reply<Outcome>),
    Finished,
}

impl Scan {
    pub(super) fn new(client: Client, range: KeyRange) -> Self {
        Self {
            thread_index: client.assign_thread(),
            client,
            range,
            is_reverse: false,
            remaining_count: usize::MAX,
            page_limit: FIRST_PAGE_ENTRIES,
            state: State::Unstarted,
            page: Entries::default(),
            next_index: 0,
        }
    }

    /// Starts at the upper bound and descends.
    ///
    /// # Panics
    /// If the scan has been polled.
    pub fn reverse(mut self) -> Self {
        assert!(matches!(self.state, State::Unstarted), "reverse must precede the first read");
        self.is_reverse = true;
        self
    }

    /// Ends the scan after `entry_count` entries.
    ///
    /// # Panics
    /// If the scan has been polled.
    pub fn limit(mut self, entry_count: usize) -> Self {
        assert!(matches!(self.state, State::Unstarted), "limit must precede the first read");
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
            let mut rest = Entries::default();
            self.page.iter().skip(self.next_index).for_each(|(key, value)| rest.push(key, value));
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
        Some((self.page.get_key(index).into(), self.page.get_value(index).into()))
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
        if matches!(self.state, State::Unstarted) {
            self.request_page();
        }
        let State::Reading(reply) = &mut self.state else { return Poll::Ready(Ok(None)) };
        let outcome = ready!(reply.poll_unpin(context));
        self.state = State::Finished;
        let Response::Page { entries, is_last } = outcome?? else {
            unreachable!("the response to Request::Scan is Response::Page");
        };
        let Some(last_key) = entries.get_last_key() else { return Poll::Ready(Ok(None)) };
        if !is_last {
            let bound = if self.is_reverse { &mut self.range.end } else { &mut self.range.start };
            *bound = Bound::Excluded(last_key.into());
            self.remaining_count -= entries.len();
            // Pages of large values end early, and a limit far above their length reads in vain.
            self.page_limit = (entries.len() * PAGE_GROWTH_FACTOR).min(MAX_PAGE_ENTRIES);
            self.request_page();
        }
        Poll::Ready(Ok(Some(entries)))
    }

    fn request_page(&mut self) {
        self.state = match self.page_limit.min(self.remaining_count) {
            0 => State::Finished,
            limit => {
                let (range, reverse) = (self.range.clone(), self.is_reverse);
                let thread = &self.client.0.threads[self.thread_index];
                State::Reading(thread.submit_request(Request::Scan { range, reverse, limit }))
            }
        };
    }
}

impl Stream for Scan {
    type Item = Result<(Bytes, Bytes), Error>;

    #[inline]
    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_entry(context).map(Result::transpose)
    }
}
