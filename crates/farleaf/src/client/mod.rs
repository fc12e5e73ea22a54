//! The asynchronous client, which hands operations to its worker threads.

mod batch;
mod calls;
mod count;
mod delete;
mod inbox;
mod lane;
mod load;
mod partition;
mod saturation;
mod scan;
mod snapshot;
mod thread;
mod throughput;
mod trim;

use std::cell::Cell;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::{fmt, mem};

use farleaf_tree::{BatchOutcome, Bytes, Condition, Error, Request, Response, Write, WriteBatch};
use futures::channel::oneshot::{self, Receiver};
use futures::future::{Shared, try_join_all};
use futures::{FutureExt, TryFutureExt};

use self::calls::Call;
use self::inbox::{Inbox, LANE_COUNT, SingleReply};
use self::lane::{Lane, Ticket};
pub use self::load::BulkLoadError;
pub(crate) use self::load::ChunkLoader;
pub use self::scan::Scan;
pub use self::snapshot::Snapshot;
use self::thread::ThreadGroup;
pub use self::trim::Grouping;
use crate::{ConnectError, IntoKeyRange, Metrics, Options, keys};

/// A calling thread sends this many consecutive requests to one worker, which can then batch them.
const REQUESTS_PER_WORKER: usize = 64;

/// The position of a calling thread. Threads share no counter, and start at different workers.
#[derive(Clone, Copy)]
struct Caller {
    lane_index: usize,
    request_count: usize,
}

thread_local! {
    static CALLER: Cell<Caller> = {
        static CALLER_COUNT: AtomicUsize = AtomicUsize::new(0);
        let index = CALLER_COUNT.fetch_add(1, Ordering::Relaxed);
        Cell::new(Caller { lane_index: index % LANE_COUNT, request_count: index * REQUESTS_PER_WORKER })
    };
}

/// A handle to the index. It is cheap to clone, and its futures work under any executor.
///
/// An operation starts when its future is first polled. Dropping the future cancels a write. It may
/// still take effect, but not after a write to its key that begins later. Operations that are pending together take effect in any order.
///
/// Dropping the last handle closes the client in the background, and never blocks. Await
/// [`Client::close`] before the process exits, or the pool must recover as from a crash.
///
/// ```
/// # let cluster = farleaf::testing::TestCluster::start();
/// # let options = cluster.get_options();
/// # futures::executor::block_on(async {
/// let client = farleaf::Client::connect(&options).await?;
/// assert!(client.insert("parcel", "sorted").await?);
/// assert!(!client.insert("parcel", "lost").await?);
/// assert_eq!(client.compare_and_swap("parcel", Some(b"sorted"), Some(b"loaded")).await?, Ok(()));
/// assert_eq!(client.get("parcel").await?.as_deref(), Some(&b"loaded"[..]));
/// client.close().await;
/// # Ok::<(), Box<dyn std::error::Error>>(()) }).unwrap();
/// ```
#[derive(Clone)]
pub struct Client(Arc<Workers>);

/// Aligned, so that operations do not read the cache line of its reference count.
#[repr(align(128))]
struct Workers {
    threads: Arc<ThreadGroup>,
    /// Completes when the last thread has exited.
    exit: Shared<Receiver<()>>,
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.threads.close();
    }
}

/// The future of one request. Nested `async` functions would each hold a copy of the request, and
/// spread the state of a task over more cache lines.
enum Execution<'a> {
    Unstarted(&'a Client, Request),
    Started(Ticket<&'a Lane>),
    Refused,
}

impl Future for Execution<'_> {
    type Output = Result<Response, Error>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        if let Self::Started(ticket) = &mut *self {
            return ticket.poll_unpin(context);
        }
        let Self::Unstarted(client, request) = mem::replace(&mut *self, Self::Refused) else {
            panic!("a finished future was polled");
        };
        let (inbox_index, lane_index) = client.choose_lane(1);
        let inbox = &client.get_inboxes()[inbox_index];
        *self = Self::Started(inbox.submit_for_task(lane_index, request, context.waker())?);
        Poll::Pending
    }
}

/// Observes the worker threads of a client without keeping it open.
#[derive(Clone, Debug)]
pub(crate) struct ExitWatcher {
    workers: Weak<Workers>,
    exit: Shared<Receiver<()>>,
}

impl ExitWatcher {
    /// Waits until the threads have exited, if every handle of the client was dropped.
    pub(crate) async fn wait_if_dropped(&mut self) {
        if self.workers.strong_count() == 0 {
            (&mut self.exit).await.ok();
        }
    }
}

/// The state of a key that did not have the value that [`Client::compare_and_swap`] expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the key does not have the expected value")]
pub struct Mismatch {
    /// The value that the key had, or `None` if it was absent.
    pub current: Option<Bytes>,
}

impl Client {
    /// Starts the worker threads and joins the pool, as [`Worker::connect`](crate::Worker::connect)
    /// does.
    pub async fn connect(options: &Options) -> Result<Self, ConnectError> {
        options.validate()?;
        let (exit_sender, exit) = oneshot::channel();
        let exit_sender = Arc::new(exit_sender);
        let threads = Arc::new(ThreadGroup::new(options, options.get_max_thread_count()));
        // If connecting fails or is cancelled, dropping this stops the threads.
        let client = Self(Arc::new(Workers { threads: threads.clone(), exit: exit.shared() }));
        let start_thread = |index| threads.clone().start_thread(index, exit_sender.clone());
        try_join_all((0..options.thread_count).map(start_thread)).await?;
        Ok(client)
    }

    /// Returns the value of `key`.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>, Error> {
        self.execute(Request::Get(copy_bytes(key))).await.map(unwrap_value)
    }

    /// Sets `key` to `value`.
    pub async fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.write_if(copy_bytes(key), Some(copy_bytes(value)), Condition::Always).await.map(drop)
    }

    /// Sets `key` to `value` if it is absent, and returns whether it was.
    pub async fn insert(
        &self,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
    ) -> Result<bool, Error> {
        self.write_if(copy_bytes(key), Some(copy_bytes(value)), Condition::Absent).await
    }

    /// Sets `key` to `value` if it is present, and returns whether it was.
    pub async fn update(
        &self,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
    ) -> Result<bool, Error> {
        self.write_if(copy_bytes(key), Some(copy_bytes(value)), Condition::Present).await
    }

    /// Deletes `key`, and returns whether it was present.
    pub async fn delete(&self, key: impl AsRef<[u8]>) -> Result<bool, Error> {
        let response = self.execute(Request::Write(Write::for_delete(copy_bytes(key)))).await?;
        Ok(matches!(response, Response::Written { existed: true, .. }))
    }

    /// Changes `key` from `expected` to `new`, where `None` stands for an absent key. If the key is in
    /// another state, the inner result holds that state and nothing changes.
    pub async fn compare_and_swap(
        &self,
        key: impl AsRef<[u8]>,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<Result<(), Mismatch>, Error> {
        let write = Write::for_swap(key.as_ref(), expected, new);
        match self.execute(Request::Write(write)).await? {
            Response::Written { applied: true, .. } => Ok(Ok(())),
            Response::Written { previous, .. } => Ok(Err(Mismatch { current: previous })),
            _ => unreachable!("the response to Request::Write is Response::Written"),
        }
    }

    /// Adds `amount` to the counter at `key`, and returns its new value. A counter is an `i64` as decimal text,
    /// and an absent key counts as 0. A repeated call adds `amount` again.
    pub async fn increment(&self, key: impl AsRef<[u8]>, amount: i64) -> Result<i64, Error> {
        match self.execute(Request::Write(Write::for_increment(copy_bytes(key), amount))).await? {
            Response::Counter(sum) => Ok(sum),
            _ => unreachable!("the response to an increment is Response::Counter"),
        }
    }

    /// Runs all operations of `batch` at one moment, or none if a condition fails. After an unknown outcome too,
    /// it takes effect whole or not at all.
    ///
    /// ```
    /// # let cluster = farleaf::testing::TestCluster::start();
    /// # let options = cluster.get_options();
    /// # futures::executor::block_on(async {
    /// # let client = farleaf::Client::connect(&options).await?;
    /// let mut batch = farleaf::WriteBatch::new();
    /// batch.insert("event/7/1000", "parcel 41").put("parcel/41", "event/7/1000").increment("events", 1);
    /// assert!(client.write_batch(batch.clone()).await?.applied);
    /// // The insert makes the batch safe to repeat.
    /// assert!(!client.write_batch(batch).await?.applied);
    /// assert_eq!(client.get("events").await?.as_deref(), Some(&b"1"[..]));
    /// # Ok::<(), Box<dyn std::error::Error>>(()) }).unwrap();
    /// ```
    pub async fn write_batch(&self, batch: WriteBatch) -> Result<BatchOutcome, Error> {
        match self.execute(Request::Batch(batch)).await? {
            Response::Batch(outcome) => Ok(outcome),
            _ => unreachable!("the response to Request::Batch is Response::Batch"),
        }
    }

    /// Deletes the keys in `range`, not atomically, and returns their number.
    pub async fn delete_range(&self, range: impl IntoKeyRange) -> Result<u64, Error> {
        match self.execute(Request::DeleteRange(range.into_key_range())).await? {
            Response::Deleted(key_count) => Ok(key_count),
            _ => unreachable!("the response to Request::DeleteRange is Response::Deleted"),
        }
    }

    /// Returns a stream of the entries in `range`, in ascending order.
    pub fn scan(&self, range: impl IntoKeyRange) -> Scan {
        Scan::new(self.clone(), range.into_key_range())
    }

    /// Returns a stream of the entries whose keys start with `prefix`, in ascending order.
    pub fn scan_prefix(&self, prefix: impl AsRef<[u8]>) -> Scan {
        self.scan(keys::get_prefix_range(prefix))
    }

    /// Runs any request, such as a write that returns the previous value.
    #[inline]
    pub fn execute(&self, request: Request) -> impl Future<Output = Result<Response, Error>> {
        Execution::Unstarted(self, request)
    }

    /// Returns the counters of each worker thread.
    pub async fn get_metrics(&self) -> Result<Vec<Metrics>, Error> {
        try_join_all(self.get_inboxes().iter().map(Inbox::request_metrics)).await
    }

    /// Finishes the operations that have started, releases all locks and leaves the pool. Later
    /// operations of every handle fail as not applied.
    ///
    /// A scan, a batch, a bulk load or a bulk delete needs to be polled or dropped meanwhile. Once none
    /// has made progress for the timeout, the rest of such a call fails.
    pub async fn close(&self) {
        self.0.threads.close();
        self.0.exit.clone().await.ok();
    }

    pub(crate) fn watch_exit(&self) -> ExitWatcher {
        ExitWatcher { workers: Arc::downgrade(&self.0), exit: self.0.exit.clone() }
    }

    fn write_if(
        &self,
        key: Bytes,
        value: Option<Bytes>,
        condition: Condition,
    ) -> impl Future<Output = Result<bool, Error>> {
        let write = Write { key, value, condition, return_previous: false };
        let is_applied = |response| matches!(response, Response::Written { applied: true, .. });
        self.execute(Request::Write(write)).map_ok(is_applied)
    }

    #[inline]
    fn get_inboxes(&self) -> &[Inbox] {
        self.0.threads.get_inboxes()
    }

    /// Returns the indexes of the worker and of the lane for work that counts as `request_count`.
    #[inline]
    fn choose_lane(&self, request_count: usize) -> (usize, usize) {
        let caller = CALLER.get();
        CALLER.set(Caller {
            request_count: caller.request_count.wrapping_add(request_count),
            ..caller
        });
        (caller.request_count / REQUESTS_PER_WORKER % self.get_inboxes().len(), caller.lane_index)
    }

    /// Chooses the index of the worker for a large piece of work, in rotation.
    fn assign_thread(&self) -> usize {
        self.choose_lane(REQUESTS_PER_WORKER).0
    }

    fn start_call(&self) -> Result<Call<&ThreadGroup>, Error> {
        Call::start(&*self.0.threads)
    }

    /// Starts `request` on the worker at `thread_index`.
    fn submit_request(&self, thread_index: usize, request: Request) -> SingleReply {
        self.get_inboxes()[thread_index].submit_request(CALLER.get().lane_index, request)
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Client").field("thread_count", &self.get_inboxes().len()).finish()
    }
}

fn copy_bytes(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::from_slice(bytes.as_ref())
}

fn unwrap_value(response: Response) -> Option<Bytes> {
    match response {
        Response::Value(value) => value,
        _ => unreachable!("the response to Request::Get is Response::Value"),
    }
}

/// Refuses an oversized entry before any other entry of its batch or chunk is sent.
fn validate_entry(key: &[u8], value: &[u8]) -> Result<(), Error> {
    if key.len() > farleaf_tree::MAX_KEY_BYTES {
        return Err(Error::KeyTooLarge(key.len()));
    }
    if value.len() > farleaf_tree::MAX_VALUE_BYTES {
        return Err(Error::ValueTooLarge(value.len()));
    }
    Ok(())
}
