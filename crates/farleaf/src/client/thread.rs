//! A thread that runs a [`Worker`] for other threads, and the queue that feeds it.
//!
//! A request costs its caller one allocation, for the reply, and one short critical section. The
//! thread takes the whole queue at once, and is woken by a system call only if it sleeps.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::{io, mem, thread};

use farleaf_tree::{Bytes, Cause, Completion, Error, KeyRange, Request, Response};
use futures::FutureExt;
use futures::channel::oneshot::{self, Receiver, Sender};
use slab::Slab;

use crate::transport::WorkerWaker;
use crate::{ConnectError, Metrics, Options, Worker};

pub(super) type Outcome = Result<Response, Error>;

enum Message {
    Single(Request, Sender<Outcome>),
    Batch(Vec<Request>, Sender<Vec<Outcome>>),
    Fences { range: KeyRange, is_reverse: bool, sender: Sender<Vec<Bytes>> },
    Metrics(Sender<Metrics>),
}

struct Inbox {
    queue: Mutex<Queue>,
    max_request_count: usize,
    waker: WorkerWaker,
}

#[derive(Default)]
struct Queue {
    messages: Vec<Message>,
    request_count: usize,
    is_closed: bool,
}

impl Inbox {
    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push_message(&self, message: Message, request_count: usize) -> Result<(), Error> {
        let mut queue = self.lock_queue();
        if queue.is_closed {
            return Err(Error::NotApplied(Cause::Closed));
        }
        if queue.request_count >= self.max_request_count {
            return Err(Error::NotApplied(Cause::Overloaded));
        }
        queue.request_count += request_count;
        queue.messages.push(message);
        let is_first = queue.messages.len() == 1;
        drop(queue);
        if is_first {
            self.waker.wake();
        }
        Ok(())
    }

    /// Exchanges the queued messages for the empty `messages`. Returns whether more can follow.
    fn take_messages(&self, messages: &mut Vec<Message>) -> bool {
        let mut queue = self.lock_queue();
        mem::swap(&mut queue.messages, messages);
        queue.request_count = 0;
        !queue.is_closed
    }

    fn close(&self) {
        self.lock_queue().is_closed = true;
        self.waker.wake();
    }
}

/// Closes an inbox when it is dropped, so that the thread of a cancelled connect exits.
struct InboxGuard(Arc<Inbox>);

impl Drop for InboxGuard {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// The future reply to a message. Dropping it does not cancel the request.
pub(super) struct Reply<T> {
    receiver: Result<Receiver<T>, Error>,
    is_read_only: bool,
}

impl<T> Future for Reply<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let receiver = self.receiver.as_mut().map_err(|error| error.clone())?;
        // The sender is dropped only if the thread has failed or has given up closing.
        Poll::Ready(ready!(receiver.poll_unpin(context)).map_err(|_| match self.is_read_only {
            true => Error::NotApplied(Cause::Closed),
            false => Error::OutcomeUnknown(Cause::Closed),
        }))
    }
}

pub(super) struct WorkerThread {
    inbox: InboxGuard,
}

impl WorkerThread {
    /// The thread drops `exit_sender` when it exits.
    pub(super) async fn start(
        options: Options,
        index: usize,
        exit_sender: Arc<Sender<()>>,
    ) -> Result<Self, ConnectError> {
        let (inbox_sender, inbox_receiver) = oneshot::channel();
        thread::Builder::new().name(format!("farleaf-{index}")).spawn(move || {
            run_thread(&options, inbox_sender);
            drop(exit_sender);
        })?;
        let inbox = inbox_receiver.await.map_err(|_| io::Error::other("the thread panicked"))??;
        Ok(Self { inbox })
    }

    pub(super) fn submit_request(&self, request: Request) -> Reply<Outcome> {
        self.send_message(1, is_read_only(&request), |sender| Message::Single(request, sender))
    }

    /// Submits `requests`, which must not be empty, as one message.
    pub(super) fn submit_batch(&self, requests: Vec<Request>) -> Reply<Vec<Outcome>> {
        let is_read_only = requests.iter().all(is_read_only);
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
        let pushed = self.inbox.0.push_message(create_message(sender), request_count);
        Reply { receiver: pushed.map(|()| receiver), is_read_only }
    }

    /// Refuses new requests. The thread exits once the earlier ones have finished.
    pub(super) fn begin_close(&self) {
        self.inbox.0.close();
    }
}

fn is_read_only(request: &Request) -> bool {
    matches!(request, Request::Get(_) | Request::Scan { .. })
}

fn run_thread(options: &Options, inbox_sender: Sender<Result<InboxGuard, ConnectError>>) {
    let mut worker = match Worker::connect(options) {
        Ok(worker) => worker,
        Err(error) => return drop(inbox_sender.send(Err(error))),
    };
    let (max_request_count, waker) = (options.engine.max_pending, worker.get_waker());
    let inbox = Arc::new(Inbox { queue: Mutex::default(), max_request_count, waker });
    drop(inbox_sender.send(Ok(InboxGuard(inbox.clone()))));

    let mut callers = Callers::default();
    let serving = catch_unwind(AssertUnwindSafe(|| serve_inbox(&inbox, &mut worker, &mut callers)));
    // After a failure, no caller may wait for a message that stays in the queue.
    inbox.close();
    inbox.take_messages(&mut Vec::new());
    match serving {
        Ok(Ok(())) => worker.close_with(|completion| callers.complete_request(completion)),
        Ok(Err(error)) => tracing::error!(%error, "a worker thread failed"),
        Err(panic) => resume_unwind(panic),
    }
}

fn serve_inbox(inbox: &Inbox, worker: &mut Worker, callers: &mut Callers) -> io::Result<()> {
    let mut messages = Vec::new();
    loop {
        let is_open = inbox.take_messages(&mut messages);
        messages.drain(..).for_each(|message| callers.submit_message(worker, message));
        if !is_open {
            return Ok(());
        }
        worker.poll(None)?;
        while let Some(completion) = worker.pop_completion() {
            callers.complete_request(completion);
        }
    }
}

/// Who waits for each pending request. A tag holds the index of the caller in its upper half, and
/// the index of the request within a batch in its lower half.
#[derive(Default)]
struct Callers(Slab<Caller>);

enum Caller {
    Single(Sender<Outcome>),
    Batch { outcomes: Vec<Outcome>, pending_count: usize, sender: Sender<Vec<Outcome>> },
}

impl Callers {
    fn submit_message(&mut self, worker: &mut Worker, message: Message) {
        let first_tag = (self.0.vacant_key() as u64) << 32;
        match message {
            Message::Single(request, sender) => {
                self.0.insert(Caller::Single(sender));
                worker.submit(first_tag, request);
            }
            Message::Batch(requests, sender) => {
                let pending_count = requests.len();
                let outcomes = vec![Err(Error::OutcomeUnknown(Cause::Closed)); pending_count];
                self.0.insert(Caller::Batch { outcomes, pending_count, sender });
                (first_tag..).zip(requests).for_each(|(tag, request)| worker.submit(tag, request));
            }
            Message::Fences { range, is_reverse, sender } => {
                worker.request_fences(&range, is_reverse, sender);
            }
            Message::Metrics(sender) => drop(sender.send(worker.get_metrics())),
        }
    }

    /// A send fails if the caller has dropped its future, which is allowed.
    fn complete_request(&mut self, Completion { tag, result, .. }: Completion) {
        let caller_index = (tag >> 32) as usize;
        if let Caller::Batch { outcomes, pending_count, .. } = &mut self.0[caller_index] {
            outcomes[tag as u32 as usize] = result;
            *pending_count -= 1;
            if *pending_count == 0
                && let Caller::Batch { outcomes, sender, .. } = self.0.remove(caller_index)
            {
                drop(sender.send(outcomes));
            }
        } else if let Caller::Single(sender) = self.0.remove(caller_index) {
            drop(sender.send(result));
        }
    }
}
