//! Single-threaded tasks that are cancelled together, and a signal between them.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;

use crate::Fabric;

/// A set of tasks. Dropping the set cancels them all.
pub struct TaskSet {
    fabric: Rc<Fabric>,
    running: FuturesUnordered<Task>,
    spawner: Spawner,
}

/// Adds tasks to a [`TaskSet`].
///
/// Spawning wakes nobody: a task that is spawned from outside the set is scheduled by the next
/// [`TaskSet::poll_tasks`].
#[derive(Clone, Default)]
pub struct Spawner(Rc<RefCell<Vec<LocalBoxFuture<'static, ()>>>>);

impl Spawner {
    /// Schedules `task`.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.0.borrow_mut().push(Box::pin(task));
    }
}

impl TaskSet {
    /// Creates an empty set for the thread of `fabric`.
    pub fn new(fabric: Rc<Fabric>) -> Self {
        Self { fabric, running: FuturesUnordered::new(), spawner: Spawner::default() }
    }

    /// Returns a handle that adds tasks to this set.
    pub fn get_spawner(&self) -> Spawner {
        self.spawner.clone()
    }

    /// Runs tasks that are ready. The waker of `context` is woken when more are.
    ///
    /// It returns early after two tasks that have woken themselves, and when the time slice expires. Frames can
    /// therefore leave, and replies arrive, before a task that is ready or has just been spawned runs.
    pub fn poll_tasks(&mut self, context: &mut Context<'_>) {
        let fabric = &self.fabric;
        fabric.time_slice.restart_measurement();
        loop {
            let create_task = |future| Task { future, fabric: fabric.clone() };
            self.running.extend(self.spawner.0.borrow_mut().drain(..).map(create_task));
            if fabric.draw_task_interruption() {
                return context.waker().wake_by_ref();
            }
            while !fabric.is_time_slice_expired()
                && let Poll::Ready(Some(())) = self.running.poll_next_unpin(context)
            {}
            if fabric.is_time_slice_expired() {
                return context.waker().wake_by_ref();
            } else if self.spawner.0.borrow().is_empty() {
                return;
            }
        }
    }
}

/// A task that wakes itself to end [`TaskSet::poll_tasks`]: after the time slice, and in tests at random.
struct Task {
    future: LocalBoxFuture<'static, ()>,
    fabric: Rc<Fabric>,
}

impl Future for Task {
    type Output = ();

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.fabric.time_slice.record_poll() || self.fabric.draw_task_interruption() {
            context.waker().wake_by_ref();
        }
        self.future.as_mut().poll(context)
    }
}

impl Drop for TaskSet {
    fn drop(&mut self) {
        self.running.clear();
        // Tasks hold spawners, so tasks that never started would form a reference cycle.
        while !self.spawner.0.take().is_empty() {}
    }
}

impl Fabric {
    /// Runs `future`, which is one of many that a task joins. Each poll of it counts as that of a task, and is
    /// deferred to the next turn if the time slice has expired.
    pub async fn run_within_time_slices<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| {
            if self.time_slice.record_poll() {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            future.as_mut().poll(context)
        })
        .await
    }
}

/// Wakes every task that waits for a change of some state.
#[derive(Default)]
pub struct Notify {
    notification_count: Cell<u64>,
    waiters: RefCell<Vec<Waker>>,
}

impl Notify {
    /// Wakes all current waiters.
    #[inline]
    pub fn notify_all(&self) {
        self.notification_count.set(self.notification_count.get() + 1);
        self.waiters.borrow_mut().drain(..).for_each(Waker::wake);
    }

    /// Completes at the first [`Notify::notify_all`] after this call.
    pub fn wait(&self) -> impl Future<Output = ()> + Unpin + '_ {
        let initial_count = self.notification_count.get();
        poll_fn(move |context| {
            if self.notification_count.get() != initial_count {
                return Poll::Ready(());
            }
            let mut waiters = self.waiters.borrow_mut();
            if !waiters.iter().rev().take(4).any(|waiter| waiter.will_wake(context.waker())) {
                waiters.push(context.waker().clone());
            }
            Poll::Pending
        })
    }

    /// Waits until `condition` holds. It is evaluated now and after each notification.
    pub async fn wait_until(&self, mut condition: impl FnMut() -> bool) {
        while !condition() {
            self.wait().await;
        }
    }
}
