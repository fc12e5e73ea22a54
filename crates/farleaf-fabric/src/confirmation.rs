//! Keeps the provisional replies of a link until the redo log of its server is durable up to them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use crate::control::{LogPosition, StartId};
use crate::wire::LogTrailer;

/// The replies that wait for the log, each as a `T`. They complete in order.
pub(crate) struct Confirmations<T> {
    /// With the position that each requires.
    provisional_replies: RefCell<VecDeque<(u64, T)>>,
    /// The start of the server, and the position that the latest reply requires.
    required_position: Cell<Option<LogPosition>>,
    durable_position: Cell<u64>,
}

impl<T> Confirmations<T> {
    pub(crate) fn new() -> Self {
        Self {
            provisional_replies: RefCell::default(),
            required_position: Cell::new(None),
            durable_position: Cell::new(0),
        }
    }

    pub(crate) fn push_reply(&self, trailer: LogTrailer, reply: T) {
        let LogTrailer { start, required_position: position, .. } = trailer;
        self.required_position.set(Some(LogPosition { start, position }));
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

    /// Returns the running start of the server, if that has a log and has replied.
    pub(crate) fn get_start(&self) -> Option<StartId> {
        self.required_position.get().map(|it| it.start)
    }

    /// Returns a durable position that covers every result that the link may hand out. It does not follow
    /// the rest of the log, since reporting it to other servers would then keep their logs and this one growing.
    pub(crate) fn get_observed_position(&self) -> Option<LogPosition> {
        let LogPosition { start, position } = self.required_position.get()?;
        Some(LogPosition { start, position: position.min(self.durable_position.get()) })
    }
}
