//! The right of one connection at a time to keep a reply or an incomplete request outside of the memory budget.
//!
//! A reply to `MGET` or `EXEC` can exceed any share, and stays for as long as its client takes to read it. So does a
//! request or a transaction for as long as its client takes to send it. The oldest command that waits for the exemption
//! gets it next, and gets the shared memory that becomes free meanwhile.

use std::collections::BTreeSet;
use std::time::Instant;

use crate::replies::MAX_MULTI_GET_BYTES;

#[derive(Default)]
pub(super) struct Exemption {
    holder_index: Option<usize>,
    /// The memory of the holder that is outside of the budget.
    byte_count: usize,
    /// For each waiting connection, the start of its timeout and its index.
    waiters: BTreeSet<(Instant, usize)>,
    /// Whether it was refused since the last maintenance.
    pub(super) is_awaited: bool,
}

impl Exemption {
    #[inline]
    pub(super) fn is_holder(&self, index: usize) -> bool {
        self.holder_index == Some(index)
    }

    #[inline]
    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the index of the holder, if a connection waits.
    pub(super) fn get_contended_holder(&self) -> Option<usize> {
        self.holder_index.filter(|_| !self.waiters.is_empty())
    }

    /// If the connection at `index` is the holder, applies the exemption to at most its `used_bytes`. The results of a
    /// batch can be far smaller than their reservation.
    #[inline]
    pub(super) fn limit_byte_count(&mut self, index: usize, used_bytes: usize) {
        if self.is_holder(index) {
            self.byte_count = self.byte_count.min(used_bytes);
        }
    }

    /// Makes the connection at `index`, whose timeout began at `started_at`, the holder and returns `true`. If
    /// there is a holder or an older waiter, it queues the connection instead.
    pub(super) fn try_acquire(&mut self, index: usize, started_at: Instant) -> bool {
        if self.holder_index.is_none() && !self.has_older_waiter(index, started_at) {
            self.holder_index = Some(index);
            return true;
        }
        self.waiters.insert((started_at, index));
        self.is_awaited = true;
        false
    }

    #[inline]
    pub(super) fn has_older_waiter(&self, index: usize, started_at: Instant) -> bool {
        self.waiters.first().is_some_and(|&oldest| oldest < (started_at, index))
    }

    /// Removes the connection that [`Exemption::try_acquire`] has queued with these arguments.
    pub(super) fn remove_waiter(&mut self, index: usize, started_at: Instant) {
        self.waiters.remove(&(started_at, index));
    }

    /// Returns whether a waiter would become the holder in its next turn.
    #[inline]
    pub(super) fn can_pass(&self) -> bool {
        self.holder_index.is_none() && !self.waiters.is_empty()
    }

    /// If the connection at `index` is the holder, applies the exemption to `reply_bytes`, or ends it at 0.
    #[inline]
    pub(super) fn update_reply(&mut self, index: usize, reply_bytes: usize) {
        if self.is_holder(index) {
            self.holder_index = (reply_bytes > 0).then_some(index);
            self.byte_count = reply_bytes.min(MAX_MULTI_GET_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_exemption_goes_to_the_oldest_command_whichever_asks_first() {
        let (mut exemption, start) = (Exemption::default(), Instant::now());
        let get_time = |index| start + Duration::from_millis(index as u64);
        let mut waiters = vec![3, 2, 0, 1];
        for expected in [3, 0, 1, 2] {
            let holders = waiters.extract_if(.., |&mut index| {
                exemption.remove_waiter(index, get_time(index));
                exemption.try_acquire(index, get_time(index))
            });
            assert_eq!(holders.collect::<Vec<_>>(), [expected]);
            exemption.update_reply(expected, 0);
        }
    }
}
