//! The async `Client` under Tokio: every operation crosses to a worker thread and back.
//!
//! The thread of the generator has a runtime of its own. Each operation runs in a task, and tasks are
//! reused, as those of an application outlive one operation.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use farleaf::{Client, Completion, Options, Request};
use farleaf_fabric::{prefetch, prefetch_task};
use farleaf_tree::push_created;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use tokio::task::yield_now;

use super::Driver;
use super::library::list_counters;
use crate::counters::Counters;

const PREFETCH_DISTANCE: usize = 4;

/// What the generator shares with its tasks.
#[derive(Default)]
struct Queues {
    requests: VecDeque<(u64, Request)>,
    /// Of the tasks that wait for a request.
    idle_wakers: Vec<Waker>,
    completions: VecDeque<Completion>,
}

pub(super) struct ClientDriver {
    runtime: LocalRuntime,
    client: Client,
    queues: Rc<RefCell<Queues>>,
    /// The timers of Tokio resolve only milliseconds, so the thread sleeps for this long instead.
    batch_interval: Duration,
}

pub(super) fn connect(options: &Options, batch_interval: Duration) -> Result<ClientDriver> {
    // The runtime has no I/O or timers to look at between two tasks.
    let runtime = Builder::new_current_thread()
        .event_interval(u32::MAX)
        .build_local(LocalOptions::default())?;
    let client = runtime.block_on(Client::connect(options))?;
    Ok(ClientDriver { runtime, client, queues: Rc::default(), batch_interval })
}

async fn run_requests(client: Client, queues: Rc<RefCell<Queues>>) {
    loop {
        let (tag, request) = poll_fn(|context| {
            let Queues { requests, idle_wakers, .. } = &mut *queues.borrow_mut();
            let request = requests.pop_front();
            requests.get(PREFETCH_DISTANCE).map(prefetch);
            idle_wakers.extend(request.is_none().then(|| context.waker().clone()));
            request.map_or(Poll::Pending, Poll::Ready)
        })
        .await;
        let result = client.execute(request).await;
        let completions = &mut queues.borrow_mut().completions;
        push_created(completions, || Completion { tag, result, round_trips: 0 });
    }
}

impl ClientDriver {
    /// Readies one task for each queued request.
    fn assign_tasks(&self) {
        let Queues { requests, idle_wakers, .. } = &mut *self.queues.borrow_mut();
        for _ in 0..requests.len() {
            idle_wakers.iter().nth_back(PREFETCH_DISTANCE).map(prefetch_task);
            match idle_wakers.pop() {
                Some(waker) => waker.wake(),
                None => {
                    let task = run_requests(self.client.clone(), self.queues.clone());
                    drop(self.runtime.spawn_local(task));
                }
            }
        }
    }
}

impl Driver for ClientDriver {
    fn submit(&mut self, tag: u64, request: Request) {
        push_created(&mut self.queues.borrow_mut().requests, || (tag, request));
    }

    fn poll(&mut self, timeout: Duration) -> Result<()> {
        // A task that finishes takes the next request, so only the other requests need a wake-up.
        self.runtime.block_on(async {
            yield_now().await;
            self.assign_tasks();
            yield_now().await;
        });
        if self.queues.borrow().completions.is_empty() {
            thread::sleep(timeout.min(self.batch_interval));
        }
        Ok(())
    }

    fn pop_completion(&mut self) -> Option<Completion> {
        self.queues.borrow_mut().completions.pop_front()
    }

    fn get_counters(&self) -> Counters {
        let mut totals = Counters::default();
        let metrics = self.runtime.block_on(self.client.get_metrics());
        for (name, count) in metrics.iter().flatten().flat_map(list_counters) {
            *totals.entry(name).or_default() += count;
        }
        totals
    }

    fn close(self: Box<Self>) {
        self.runtime.block_on(self.client.close());
    }
}
