//! Keeps the provisional replies of a link until the redo log of its server is durable up to them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use crate::wire::LogTrailer;

/// The replies that wait for the log, each as a `T`. They complete in order.
pub(crate) struct Confirmations<T> {
    /// With the position that each requires.
    provisional_replies: RefCell<VecDeque<(u64, T)>>,
    data_position: Cell<u64>,
    durable_position: Cell<u64>,
}

impl<T> Confirmations<T> {
    pub(crate) fn new() -> Self {
        Self {
            provisional_replies: RefCell::default(),
            data_position: Cell::new(0),
            durable_position: Cell::new(0),
        }
    }

    pub(crate) fn push_reply(&self, trailer: LogTrailer, reply: T) {
        self.data_position.set(trailer.data_position);
        self.raise_durable_position(trailer.durable_position);
        self.provisional_replies.borrow_mut().push_back((trailer.required_position, reply));
    }

    pub(crate) fn raise_durable_position(&self, position: u64) {
        self.durable_position.update(|earlier| earlier.max(position));
    }

    /// Removes the oldest reply if it is durable.
    pub(crate) fn pop_durable_reply(&self) -> Option<T> {
        let is_durable = |(position, _): &mut (u64, T)| *position <= self.durable_position.get();
        self.provisional_replies.borrow_mut().pop_front_if(is_durable).map(|(_, reply)| reply)
    }

    /// Removes the replies that will never be confirmed.
    pub(crate) fn take_replies(&self) -> impl Iterator<Item = T> + use<T> {
        self.provisional_replies.take().into_iter().map(|(_, reply)| reply)
    }

    /// Applies `inspect` to the oldest provisional reply.
    #[inline]
    pub(crate) fn map_oldest_reply<R>(&self, inspect: impl FnOnce(&T) -> R) -> Option<R> {
        self.provisional_replies.borrow().front().map(|(_, reply)| inspect(reply))
    }

    pub(crate) fn get_durable_position(&self) -> u64 {
        self.durable_position.get()
    }

    pub(crate) fn get_data_position(&self) -> u64 {
        self.data_position.get().min(self.durable_position.get())
    }
}
