//! Single-threaded tasks that are cancelled together, and a signal between them.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;

use crate::Fabric;

/// A set of tasks. Dropping the set cancels them all.
pub struct TaskSet {
    fabric: Rc<Fabric>,
    running: FuturesUnordered<LocalBoxFuture<'static, ()>>,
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
    /// It returns early after two tasks that have woken themselves. Frames can therefore leave, and
    /// replies arrive, before a task that is ready or has just been spawned runs.
    pub fn poll_tasks(&mut self, context: &mut Context<'_>) {
        loop {
            let mut spawned = self.spawner.0.borrow_mut();
            match self.fabric.interrupts_tasks() {
                true => {
                    self.running.extend(spawned.drain(..).map(|it| add_yields(it, &self.fabric)))
                }
                false => self.running.extend(spawned.drain(..)),
            }
            drop(spawned);
            if self.fabric.draw_task_interruption() {
                return context.waker().wake_by_ref();
            }
            while let Poll::Ready(Some(())) = self.running.poll_next_unpin(context) {}
            if self.spawner.0.borrow().is_empty() {
                return;
            }
        }
    }
}

/// Makes `task` wake itself at random, which ends [`TaskSet::poll_tasks`] between any two tasks.
fn add_yields(
    mut task: LocalBoxFuture<'static, ()>,
    fabric: &Rc<Fabric>,
) -> LocalBoxFuture<'static, ()> {
    let fabric = fabric.clone();
    Box::pin(poll_fn(move |context| {
        if fabric.draw_task_interruption() {
            context.waker().wake_by_ref();
        }
        task.as_mut().poll(context)
    }))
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
