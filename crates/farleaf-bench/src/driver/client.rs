//! The async `Client`: every operation crosses to a worker thread and back.
//!
//! The driver is a minimal executor. Each operation runs as a task with its own waker, and tasks are
//! reused, as those of an application outlive one operation.

use std::collections::VecDeque;
use std::mem;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use anyhow::Result;
use farleaf::{Client, Completion, Error, Options, Request, Response};
use farleaf_fabric::{prefetch, prefetch_for_write};
use futures::executor::block_on;

use super::Driver;
use super::library::list_counters;
use crate::record::Counters;

/// Tasks are loaded into the cache this many ahead.
const PREFETCH_DISTANCE: usize = 8;

/// The indexes of the woken tasks.
struct RunQueue {
    indexes: Mutex<Vec<usize>>,
    thread: Thread,
}

struct TaskWaker {
    index: usize,
    queue: Arc<RunQueue>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        let mut indexes = self.queue.indexes.lock().expect("no thread panics with the lock");
        indexes.push(self.index);
        if indexes.len() == 1 {
            drop(indexes);
            self.queue.thread.unpark();
        }
    }
}

struct Task<F> {
    tag: u64,
    future: Option<F>,
    waker: Waker,
}

struct ClientDriver<F, S> {
    client: &'static Client,
    /// Creates the future of a request, whose type has no name.
    create_future: S,
    tasks: Vec<Task<F>>,
    idle_indexes: Vec<usize>,
    queue: Arc<RunQueue>,
    woken_indexes: Vec<usize>,
    completions: VecDeque<Completion>,
}

pub(super) fn connect(options: &Options) -> Result<impl Driver + use<>> {
    // The futures borrow the client. A process connects once per generator.
    let client: &'static Client = Box::leak(Box::new(block_on(Client::connect(options))?));
    Ok(ClientDriver {
        client,
        create_future: move |request| client.execute(request),
        tasks: Vec::new(),
        idle_indexes: Vec::new(),
        queue: Arc::new(RunQueue { indexes: Mutex::default(), thread: thread::current() }),
        woken_indexes: Vec::new(),
        completions: VecDeque::new(),
    })
}

impl<F: Future<Output = Result<Response, Error>> + Unpin, S> ClientDriver<F, S> {
    fn poll_task(&mut self, index: usize) {
        let Task { tag, future: Some(future), waker } = &mut self.tasks[index] else { return };
        if let Poll::Ready(result) = Pin::new(future).poll(&mut Context::from_waker(waker)) {
            self.completions.push_back(Completion { tag: *tag, result, round_trips: 0 });
            self.tasks[index].future = None;
            self.idle_indexes.push(index);
        }
    }

    /// Polls woken tasks until there are none.
    fn run_tasks(&mut self) {
        let mut indexes = mem::take(&mut self.woken_indexes);
        loop {
            mem::swap(&mut indexes, &mut self.queue.indexes.lock().expect("no waker panics"));
            if indexes.is_empty() {
                self.woken_indexes = indexes;
                return;
            }
            for (position, &index) in indexes.iter().enumerate() {
                if let Some(&later) = indexes.get(position + PREFETCH_DISTANCE) {
                    prefetch(&self.tasks[later]);
                }
                self.poll_task(index);
            }
            indexes.clear();
        }
    }
}

impl<F, S> Driver for ClientDriver<F, S>
where
    F: Future<Output = Result<Response, Error>> + Unpin,
    S: Fn(Request) -> F,
{
    fn submit(&mut self, tag: u64, request: Request) {
        let index = self.idle_indexes.pop().unwrap_or_else(|| {
            let (index, queue) = (self.tasks.len(), self.queue.clone());
            let waker = Arc::new(TaskWaker { index, queue }).into();
            self.tasks.push(Task { tag, future: None, waker });
            index
        });
        if let [.., later, _, _, _, _, soon, _, _] = self.idle_indexes[..] {
            prefetch(&self.tasks[later]);
            prefetch_for_write(self.tasks[soon].waker.data().cast());
        }
        let task = &mut self.tasks[index];
        (task.tag, task.future) = (tag, Some((self.create_future)(request)));
        self.poll_task(index);
    }

    fn poll(&mut self, timeout: Duration) -> Result<()> {
        self.run_tasks();
        if self.completions.is_empty() {
            thread::park_timeout(timeout);
            self.run_tasks();
        }
        Ok(())
    }

    fn pop_completion(&mut self) -> Option<Completion> {
        self.completions.pop_front()
    }

    fn get_counters(&self) -> Counters {
        block_on(self.client.get_metrics()).iter().flatten().flat_map(list_counters).collect()
    }

    fn close(self: Box<Self>) {
        block_on(self.client.close());
    }
}
