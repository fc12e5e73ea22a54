//! The queues through which other threads reach one worker.
//!
//! A single request goes through the [`Lane`] of its calling thread. Batches and queries are rare, and
//! go as messages through one shared queue. The worker is woken by a system call only if it sleeps.

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::{Context, Poll, Waker, ready};
use std::{array, iter, mem};

use farleaf_tree::{Bytes, Cause, Error, KeyRange, Request};
use futures::FutureExt;
use futures::channel::oneshot::{self, Receiver, Sender};

use super::lane::{Lane, Outcome, SlotIndex, Ticket, create_exit_error};
use crate::Metrics;
use crate::transport::WorkerWaker;

/// Further calling threads share lanes.
pub(super) const LANE_COUNT: usize = u64::BITS as usize;
/// The requests of one batch whose timeouts run together. Each can move a leaf of its own, which makes 1 MiB.
/// After a failure no further one starts, and those count as timed out.
pub(super) const MAX_RUNNING_REQUESTS: usize = 256;

pub(super) enum Message {
    Batch(Vec<Request>, Sender<Vec<Outcome>>),
    Fences { range: KeyRange, is_reverse: bool, sender: Sender<Vec<Bytes>> },
    Metrics(Sender<Metrics>),
}

pub(super) struct Inbox {
    pub(super) lanes: [Arc<Lane>; LANE_COUNT],
    /// The bound on the queued requests of each lane, and of all messages.
    max_request_count: usize,
    /// Set before the worker first takes requests.
    pub(super) waker: OnceLock<WorkerWaker>,
    /// Whether the future of a write has been dropped, since the worker last looked.
    pub(super) has_cancellation: Arc<AtomicBool>,
    shared: SharedQueues,
}

/// The part that all threads write, on cache lines of its own.
#[derive(Default)]
#[repr(align(128))]
struct SharedQueues {
    /// One bit for each lane that has requests.
    lane_mask: AtomicU64,
    messages: Mutex<MessageQueue>,
}

#[derive(Default)]
struct MessageQueue {
    messages: Vec<Message>,
    request_count: usize,
    is_closed: bool,
}

/// Iterates over the indexes of the set bits of `mask`.
pub(super) fn iterate_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(index)
    })
}

impl Inbox {
    pub(super) fn new(max_request_count: usize) -> Self {
        let (has_cancellation, waker, shared) = <(Arc<AtomicBool>, _, _)>::default();
        let lanes = array::from_fn(|_| Arc::new(Lane::new(has_cancellation.clone())));
        Self { lanes, max_request_count, waker, has_cancellation, shared }
    }

    /// Submits `request` through the lane at `lane_index`, for the task of `waker`.
    #[inline]
    pub(super) fn submit_for_task(
        &self,
        lane_index: usize,
        request: Request,
        waker: &Waker,
    ) -> Result<Ticket<&Lane>, Error> {
        let index = self.push_request(lane_index, request, Some(waker.clone()))?;
        Ok(Ticket::new(&self.lanes[lane_index], index))
    }

    /// Submits `request` for a task that polls the reply later.
    pub(super) fn submit_request(&self, lane_index: usize, request: Request) -> SingleReply {
        let index = self.push_request(lane_index, request, None);
        SingleReply(index.map(|index| Ticket::new(self.lanes[lane_index].clone(), index)))
    }

    #[inline]
    fn push_request(
        &self,
        lane_index: usize,
        request: Request,
        waker: Option<Waker>,
    ) -> Result<SlotIndex, Error> {
        let (index, is_first) =
            self.lanes[lane_index].push_request(request, waker, self.max_request_count)?;
        if is_first {
            self.shared.lane_mask.fetch_or(1 << lane_index, Ordering::AcqRel);
            self.wake_worker();
        }
        Ok(index)
    }

    /// Submits `requests`, which must not be empty, as one message.
    pub(super) fn submit_batch(&self, requests: Vec<Request>) -> Reply<Vec<Outcome>> {
        let is_read_only = requests.iter().all(Request::is_read);
        self.send_message(requests.len(), is_read_only, |sender| Message::Batch(requests, sender))
    }

    pub(super) fn request_fences(&self, range: KeyRange, is_reverse: bool) -> Reply<Vec<Bytes>> {
        self.send_message(1, true, |sender| Message::Fences { range, is_reverse, sender })
    }

    pub(super) fn request_metrics(&self) -> Reply<Metrics> {
        self.send_message(1, true, Message::Metrics)
    }

    fn send_message<T>(
        &self,
        request_count: usize,
        is_read_only: bool,
        create_message: impl FnOnce(Sender<T>) -> Message,
    ) -> Reply<T> {
        let (sender, receiver) = oneshot::channel();
        let pushed = self.push_message(create_message(sender), request_count);
        let has_cancellation = (!is_read_only).then(|| self.has_cancellation.clone());
        Reply { receiver: pushed.map(|()| receiver), has_cancellation }
    }

    fn push_message(&self, message: Message, request_count: usize) -> Result<(), Error> {
        let mut queue = self.lock_messages();
        if queue.is_closed {
            return Err(Error::NotApplied(Cause::Closed));
        }
        if queue.request_count >= self.max_request_count {
            return Err(Error::NotApplied(Cause::Overloaded));
        }
        queue.request_count += request_count;
        queue.messages.push(message);
        drop(queue);
        self.wake_worker();
        Ok(())
    }

    /// Exchanges the queued messages for the empty `messages`. Returns whether the inbox is open, and
    /// the mask of the lanes that may have requests.
    pub(super) fn take_messages(&self, messages: &mut Vec<Message>) -> (bool, u64) {
        let mut queue = self.lock_messages();
        mem::swap(&mut queue.messages, messages);
        queue.request_count = 0;
        match queue.is_closed {
            // A caller sets the bit of its lane only after it has queued its request.
            true => (false, u64::MAX),
            false => (true, self.shared.lane_mask.swap(0, Ordering::AcqRel)),
        }
    }

    /// Refuses new single requests.
    pub(super) fn close_lanes(&self) {
        self.lanes.iter().for_each(|lane| lane.close());
        self.wake_worker();
    }

    /// Refuses all new requests. The worker exits once the earlier ones have finished.
    pub(super) fn close(&self) {
        self.close_lanes();
        self.lock_messages().is_closed = true;
        self.wake_worker();
    }

    fn lock_messages(&self) -> MutexGuard<'_, MessageQueue> {
        self.shared.messages.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wake_worker(&self) {
        self.waker.get().map(WorkerWaker::wake);
    }
}

/// The future outcome of a request that borrows nothing from its client.
pub(super) struct SingleReply(Result<Ticket<Arc<Lane>>, Error>);

impl SingleReply {
    /// Returns whether the request was refused because its lane is closed.
    pub(super) fn is_closed(&self) -> bool {
        matches!(self.0, Err(Error::NotApplied(Cause::Closed)))
    }
}

impl Future for SingleReply {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome> {
        self.0.as_mut().map_err(|error| error.clone())?.poll_unpin(context)
    }
}

/// The future reply to a message. Dropping it cancels the writes of the message.
pub(super) struct Reply<T> {
    receiver: Result<Receiver<T>, Error>,
    /// The flag of the inbox, while the message has pending writes.
    has_cancellation: Option<Arc<AtomicBool>>,
}

impl<T> Drop for Reply<T> {
    fn drop(&mut self) {
        if let (Ok(receiver), Some(flag)) = (&mut self.receiver, &self.has_cancellation) {
            receiver.close();
            flag.store(true, Ordering::SeqCst);
        }
    }
}

impl<T> Future for Reply<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let receiver = self.receiver.as_mut().map_err(|error| error.clone())?;
        // The sender is dropped only if the thread has failed or has given up closing.
        let reply = ready!(receiver.poll_unpin(context));
        let is_read_only = self.has_cancellation.take().is_none();
        Poll::Ready(reply.map_err(|_| create_exit_error(is_read_only)))
    }
}
