//! A fair, weighted semaphore for the tasks of one thread, whose limit can change.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use futures::channel::oneshot;

/// Grants permits in order of request. A permit that exceeds the limit is granted alone.
pub struct Semaphore {
    limit: Cell<usize>,
    used_count: Cell<usize>,
    waiters: RefCell<VecDeque<(usize, oneshot::Sender<Permit>)>>,
}

/// A share of the limit of a [`Semaphore`], until it is dropped.
#[must_use]
pub struct Permit {
    semaphore: Rc<Semaphore>,
    count: usize,
}

impl Semaphore {
    /// Creates a semaphore with `limit` units.
    pub fn new(limit: usize) -> Rc<Self> {
        Rc::new(Self { limit: limit.into(), used_count: 0.into(), waiters: RefCell::default() })
    }

    /// Changes the limit. The permits that were granted stay valid.
    pub fn set_limit(self: &Rc<Self>, limit: usize) {
        if self.limit.replace(limit) < limit {
            self.grant_permits();
        }
    }

    /// Takes `count` units if that needs no wait.
    pub fn try_acquire(self: &Rc<Self>, count: usize) -> Option<Permit> {
        (self.waiters.borrow().is_empty() && self.has_room(count))
            .then(|| self.create_permit(count))
    }

    /// Waits for `count` units, which it takes all at once.
    pub async fn acquire(self: &Rc<Self>, count: usize) -> Permit {
        if let Some(permit) = self.try_acquire(count) {
            return permit;
        }
        let (sender, receiver) = oneshot::channel();
        self.waiters.borrow_mut().push_back((count, sender));
        receiver.await.expect("the semaphore outlives this call")
    }

    fn has_room(&self, count: usize) -> bool {
        self.used_count.get() == 0 || self.used_count.get() + count <= self.limit.get()
    }

    fn create_permit(self: &Rc<Self>, count: usize) -> Permit {
        self.used_count.update(|used_count| used_count + count);
        Permit { semaphore: self.clone(), count }
    }

    fn grant_permits(self: &Rc<Self>) {
        let can_leave = |(count, sender): &mut (usize, oneshot::Sender<Permit>)| {
            sender.is_canceled() || self.has_room(*count)
        };
        while let Some((count, sender)) = { self.waiters.borrow_mut().pop_front_if(can_leave) } {
            if !sender.is_canceled() {
                _ = sender.send(self.create_permit(count));
            }
        }
    }
}

impl Permit {
    /// Moves `count` units to a permit of their own.
    pub fn split_off(&mut self, count: usize) -> Self {
        self.count -= count;
        Self { semaphore: self.semaphore.clone(), count }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.semaphore.used_count.update(|used_count| used_count - self.count);
        self.semaphore.grant_permits();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn permits_are_granted_whole_and_in_order() {
        let semaphore = Semaphore::new(4);
        let mut first = semaphore.acquire(3).now_or_never().unwrap();
        let [mut oversized, mut small] = [9, 1].map(|count| semaphore.acquire(count).boxed_local());
        assert!((&mut oversized).now_or_never().is_none() && (&mut small).now_or_never().is_none());
        drop(first.split_off(2));
        assert!((&mut oversized).now_or_never().is_none());
        drop(first);
        let _oversized = oversized.now_or_never().unwrap();
        assert!((&mut small).now_or_never().is_none());
        semaphore.set_limit(10);
        assert!(small.now_or_never().is_some());
    }
}
