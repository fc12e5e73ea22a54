//! The puts of slow senders that the next write to their key may *supersede*.
//!
//! While others write a key more than once per round trip of a sender, none of its echoes is
//! [current](crate::write_order). Its put needs none if it is ordered just before a write that replaces its value
//! and returns the same with or without it. Nobody then sees that value, so it is harmless if the call has
//! returned long ago. The put is answered with the commit of that write (journal/bug-slow-worker-on-hot-key.md).

use std::cell::RefCell;

use rustc_hash::FxHashMap;

use crate::operation::Operation;
use crate::request::ConditionRef;

/// The puts that wait for an echo or for such a write, by the bucket of their key. They block no other write.
#[derive(Default)]
pub(crate) struct SlowPuts {
    /// Each has a stamp that covers the writes before it.
    buckets: RefCell<FxHashMap<usize, Vec<(Operation, u64)>>>,
}

/// Returns whether `operation` stores a value under a present key, whatever the current value is.
pub(crate) fn is_overwrite(operation: &Operation) -> bool {
    operation.get_write().is_some_and(|write| {
        write.value.is_some()
            && matches!(write.condition, ConditionRef::Always | ConditionRef::Present)
    })
}

impl SlowPuts {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.buckets.borrow().is_empty()
    }

    pub(super) fn add_put(&self, bucket: usize, put: Operation, stamp: u64) {
        debug_assert!(is_overwrite(&put));
        self.buckets.borrow_mut().entry(bucket).or_default().push((put, stamp));
    }

    /// Removes the puts that `should_leave` selects, given the stamp that each waits to pass.
    pub(super) fn take_puts(
        &self,
        should_leave: impl Fn(&Operation, u64) -> bool,
    ) -> Vec<(Operation, u64)> {
        let mut taken = Vec::new();
        self.buckets.borrow_mut().retain(|_, puts| {
            taken.extend(puts.extract_if(.., |(put, stamp)| should_leave(put, *stamp)));
            !puts.is_empty()
        });
        taken
    }

    /// Removes the first put that `successor` supersedes and `is_answerable` accepts. `successor` is being
    /// applied to a present key of `bucket`, and its result does not depend on the current value.
    pub(crate) fn take_superseded(
        &self,
        bucket: usize,
        successor: &Operation,
        mut is_answerable: impl FnMut(&Operation) -> bool,
    ) -> Option<Operation> {
        // The stamp of `successor` must cover the put. And `successor` must have been pending after the put had
        // begun, or else it would take effect after a write that began after its return.
        let pending_tick =
            successor.get_remote().map_or(successor.get_stamp(), |it| it.sender.echo.get());
        let is_superseded = |(put, _): &(Operation, u64)| {
            put.get_key() == successor.get_key()
                && put.get_stamp() <= successor.get_stamp()
                && put.get_stamp() < pending_tick
                && is_answerable(put)
        };
        let mut buckets = self.buckets.borrow_mut();
        let puts = buckets.get_mut(&bucket)?;
        Some(puts.remove(puts.iter().position(is_superseded)?).0)
    }
}
