//! The client for code without an executor. Each method blocks the calling thread.
//!
//! ```
//! # let cluster = farleaf::testing::TestCluster::start();
//! # let options = cluster.get_options();
//! let client = farleaf::blocking::Client::connect(&options)?;
//! client.put("depot/7", "Leeds")?;
//! client.put("van/3", "idle")?;
//! for entry in client.scan_prefix("depot/") {
//!     let (key, value) = entry?;
//!     assert_eq!((&key[..], &value[..]), (&b"depot/7"[..], &b"Leeds"[..]));
//! }
//! assert_eq!(client.delete_range(..)?, 2);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};

use crate::client::ExitWatcher;
use crate::{
    BatchOutcome, BulkLoadError, Bytes, ConnectError, Entries, Error, Grouping, IntoKeyRange,
    Metrics, Mismatch, Options, Request, Response, WriteBatch,
};

/// A blocking [`Client`](crate::Client). It is cheap to clone, and threads can share it.
///
/// Dropping the last handle blocks until the client has closed.
#[derive(Clone, Debug)]
pub struct Client(crate::Client, ExitGuard);

/// Waits for the worker threads if the field before it was the last handle of their client.
#[derive(Clone, Debug)]
struct ExitGuard(ExitWatcher);

impl Drop for ExitGuard {
    fn drop(&mut self) {
        block_on(self.0.wait_if_dropped());
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Runs `future` on this thread. The executors of `futures` and `futures-lite` use a thread-local, and so
/// abort the process when the destructor of another thread-local calls them.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    let (waker, mut future) = (Waker::from(Arc::new(ThreadWaker(thread::current()))), pin!(future));
    loop {
        match future.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(output) => return output,
            Poll::Pending => thread::park(),
        }
    }
}

/// Defines methods that block on the asynchronous method of the same name.
macro_rules! define_blocking_methods {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {$(
        #[doc = concat!("Blocks on [`Client::", stringify!($name), "`](crate::Client::", stringify!($name), ").")]
        pub fn $name(&self, $($parameter: $type),*) -> $output {
            block_on(self.0.$name($($parameter),*))
        }
    )*};
}

impl Client {
    /// Blocks on [`Client::connect`](crate::Client::connect).
    pub fn connect(options: &Options) -> Result<Self, ConnectError> {
        block_on(crate::Client::connect(options)).map(Self::from)
    }

    define_blocking_methods! {
        fn get(key: impl AsRef<[u8]>) -> Result<Option<Bytes>, Error>;
        fn put(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error>;
        fn insert(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<bool, Error>;
        fn update(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<bool, Error>;
        fn delete(key: impl AsRef<[u8]>) -> Result<bool, Error>;
        fn compare_and_swap(key: impl AsRef<[u8]>, expected: Option<&[u8]>, new: Option<&[u8]>)
            -> Result<Result<(), Mismatch>, Error>;
        fn increment(key: impl AsRef<[u8]>, amount: i64) -> Result<i64, Error>;
        fn write_batch(batch: WriteBatch) -> Result<BatchOutcome, Error>;
        fn delete_range(range: impl IntoKeyRange) -> Result<u64, Error>;
        fn get_many(keys: impl IntoIterator<Item = impl AsRef<[u8]>>)
            -> Result<Vec<Option<Bytes>>, Error>;
        fn put_many(entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>)
            -> Result<(), Error>;
        fn bulk_load(entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>)
            -> Result<u64, BulkLoadError>;
        fn bulk_delete(range: impl IntoKeyRange) -> Result<u64, Error>;
        fn trim(prefix: impl AsRef<[u8]>, grouping: Grouping, expired: impl IntoKeyRange)
            -> Result<u64, Error>;
        fn trim_if(prefix: impl AsRef<[u8]>, grouping: Grouping, expired: impl IntoKeyRange,
            filter: impl FnMut(&[u8]) -> bool + Send) -> Result<u64, Error>;
        fn count(range: impl IntoKeyRange) -> Result<u64, Error>;
        fn estimate_count(range: impl IntoKeyRange) -> Result<u64, Error>;
        fn execute(request: Request) -> Result<Response, Error>;
        fn get_metrics() -> Result<Vec<Metrics>, Error>;
        fn close() -> ();
    }

    /// Returns an iterator over the entries in `range`, in ascending order.
    pub fn scan(&self, range: impl IntoKeyRange) -> Scan {
        Scan(self.0.scan(range), self.1.clone())
    }

    /// Returns an iterator over the entries whose keys start with `prefix`, in ascending order.
    pub fn scan_prefix(&self, prefix: impl AsRef<[u8]>) -> Scan {
        Scan(self.0.scan_prefix(prefix), self.1.clone())
    }

    /// Blocks on [`Client::create_snapshot`](crate::Client::create_snapshot).
    pub fn create_snapshot(&self) -> Result<Snapshot, Error> {
        Ok(Snapshot(block_on(self.0.create_snapshot())?, self.1.clone()))
    }

    /// Returns the asynchronous client that shares the worker threads of this one.
    pub fn as_async(&self) -> &crate::Client {
        &self.0
    }
}

impl From<crate::Client> for Client {
    fn from(client: crate::Client) -> Self {
        let guard = ExitGuard(client.watch_exit());
        Self(client, guard)
    }
}

/// A blocking [`Snapshot`](crate::Snapshot).
#[derive(Clone, Debug)]
pub struct Snapshot(crate::Snapshot, ExitGuard);

impl Snapshot {
    /// Blocks on [`Snapshot::get`](crate::Snapshot::get).
    pub fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>, Error> {
        block_on(self.0.get(key))
    }

    /// Returns an iterator over the entries that `range` had, in ascending order.
    pub fn scan(&self, range: impl IntoKeyRange) -> Scan {
        Scan(self.0.scan(range), self.1.clone())
    }

    /// Returns an iterator over the entries whose keys start with `prefix`, in ascending order.
    pub fn scan_prefix(&self, prefix: impl AsRef<[u8]>) -> Scan {
        Scan(self.0.scan_prefix(prefix), self.1.clone())
    }
}

/// A blocking [`Scan`](crate::Scan).
#[must_use = "a scan reads nothing until it is iterated"]
pub struct Scan(crate::Scan, ExitGuard);

impl Scan {
    /// See [`Scan::reverse`](crate::Scan::reverse).
    pub fn reverse(self) -> Self {
        Self(self.0.reverse(), self.1)
    }

    /// See [`Scan::limit`](crate::Scan::limit).
    pub fn limit(self, entry_count: usize) -> Self {
        Self(self.0.limit(entry_count), self.1)
    }

    /// Blocks on [`Scan::next_page`](crate::Scan::next_page).
    pub fn next_page(&mut self) -> Result<Option<Entries>, Error> {
        block_on(self.0.next_page())
    }
}

impl Iterator for Scan {
    type Item = Result<(Bytes, Bytes), Error>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.0.pop_entry().map(Ok).or_else(|| block_on(self.0.next_entry()).transpose())
    }
}
