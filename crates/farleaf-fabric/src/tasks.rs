//! Single-threaded tasks that are cancelled together, and a signal between them.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;

/// A set of tasks. Dropping the set cancels them all.
#[derive(Default)]
pub struct TaskSet {
    running: FuturesUnordered<LocalBoxFuture<'static, ()>>,
    spawner: Spawner,
}

/// Adds tasks to a [`TaskSet`].
///
/// Spawning wakes nobody: a task that is spawned from outside the set starts at the next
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
    /// Returns a handle that adds tasks to this set.
    pub fn get_spawner(&self) -> Spawner {
        self.spawner.clone()
    }

    /// Runs the tasks that are ready. The waker of `context` is woken when more are.
    pub fn poll_tasks(&mut self, context: &mut Context<'_>) {
        loop {
            self.running.extend(self.spawner.0.borrow_mut().drain(..));
            while let Poll::Ready(Some(())) = self.running.poll_next_unpin(context) {}
            if self.spawner.0.borrow().is_empty() {
                return;
            }
        }
    }
}

impl Drop for TaskSet {
    fn drop(&mut self) {
        self.running.clear();
        // Tasks hold spawners, so tasks that never started would form a reference cycle.
        while !self.spawner.0.take().is_empty() {}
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
