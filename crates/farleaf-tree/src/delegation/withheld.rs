//! The writes that wait at their worker until the holder of their leaf can take them.
//!
//! They do not count as running, so the backlog of one holder delays no write to another. One that times out
//! here has cost the pool nothing (journal/holder-backlog.md).

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_fabric::Timestamp;

use super::peer::Delegated;
use crate::pending::{PendingTable, RequestId};

const SAMPLE_COUNT: usize = 16;

/// They leave in the order of their submission, in which time-ordered keys ascend.
#[derive(Default)]
pub(crate) struct WithheldWrites {
    /// Each with the time of its submission. The steps of batches hold locks on keys, and have the time 0.
    writes: VecDeque<(Timestamp, Delegated)>,
    /// A step, or a write that was rerouted, is behind later writes.
    is_unsorted: bool,
}

impl WithheldWrites {
    pub(crate) fn get_length(&self) -> usize {
        self.writes.len()
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Returns for how long the first write has been pending. It is zero for a step, and without any write.
    pub(super) fn get_age(&self, now: Timestamp) -> Duration {
        let first = self.writes.front().filter(|it| it.0 != Timestamp(0));
        first.map_or(Duration::ZERO, |it| now - it.0)
    }

    /// Adds `write`, unless its request is no longer in `pending`.
    pub(crate) fn push_write(&mut self, write: Delegated, pending: &PendingTable) {
        let id = get_request_id(&write);
        let Some(submitted_at) = pending.inherit_submission_time(id) else { return };
        let time = if pending.is_step(id) { Timestamp(0) } else { submitted_at };
        pending.mark_waiting(id);
        self.push_entry((time, write));
    }

    fn push_entry(&mut self, entry: (Timestamp, Delegated)) {
        self.is_unsorted |= self.writes.back().is_some_and(|last| entry.0 < last.0);
        self.writes.push_back(entry);
    }

    #[inline]
    fn sort_writes(&mut self) {
        if std::mem::take(&mut self.is_unsorted) {
            self.writes.make_contiguous().sort_by_key(|it| it.0);
        }
    }

    /// Removes the oldest write if `is_admitted` holds for it. Its request in `pending` then counts as running.
    pub(crate) fn pop_write(
        &mut self,
        pending: &PendingTable,
        is_admitted: impl FnOnce(RequestId) -> bool,
    ) -> Option<Delegated> {
        self.sort_writes();
        while self.writes.pop_front_if(|it| !pending.is_pending(get_request_id(&it.1))).is_some() {}
        let (_, write) = self.writes.pop_front_if(|it| is_admitted(get_request_id(&it.1)))?;
        pending.mark_running(get_request_id(&write));
        Some(write)
    }

    /// Returns whether `is_selected` holds for one of a few writes, which are spread over the queue.
    pub(super) fn check_sample(&self, is_selected: impl Fn(RequestId) -> bool) -> bool {
        let sample = self.writes.iter().step_by(self.writes.len() / SAMPLE_COUNT + 1);
        sample.map(|it| get_request_id(&it.1)).any(is_selected)
    }

    /// Moves the writes that `is_selected` selects to `target`.
    pub(super) fn move_writes(
        &mut self,
        target: &mut Self,
        is_selected: impl Fn(RequestId) -> bool,
    ) {
        for entry in std::mem::take(&mut self.writes) {
            let is_moved = is_selected(get_request_id(&entry.1));
            if is_moved { target.push_entry(entry) } else { self.push_entry(entry) }
        }
    }

    /// Drops the writes whose requests are no longer in `pending`.
    pub(crate) fn drop_failed_writes(&mut self, pending: &PendingTable) {
        self.writes.retain(|it| pending.is_pending(get_request_id(&it.1)));
    }
}

fn get_request_id(write: &Delegated) -> RequestId {
    write.get_request_id().expect("a withheld write is a request of this worker")
}

#[cfg(test)]
mod tests {
    use farleaf_fabric::Fabric;

    use super::*;
    use crate::request::{Bytes, Cause, Request, Write};

    #[test]
    fn a_repeated_write_leaves_at_the_position_of_its_first_attempt() {
        let fabric = Fabric::new(0);
        let pending = PendingTable::new(fabric.clone(), Duration::from_secs(5), None);
        let mut writes = WithheldWrites::default();
        let mut submit = |key: u8| {
            fabric.advance_time(fabric.get_time() + Duration::from_millis(1));
            let request = Request::Write(Write::for_delete(Bytes::from_slice(&[key])));
            let id = pending.add_request(0, request, fabric.get_time());
            writes.push_write(Delegated::Request(id), &pending);
            id
        };
        let ids = [1, 2, 3].map(&mut submit);
        pending.fail(ids[1], Cause::Timeout);
        pending.fail(submit(2), Cause::Timeout);
        let [last_id, repeated_id] = [4, 2].map(&mut submit);
        let order = std::iter::from_fn(|| writes.pop_write(&pending, |_| true)?.get_request_id());
        assert_eq!(Vec::from_iter(order), [ids[0], repeated_id, ids[2], last_id]);
    }
}
