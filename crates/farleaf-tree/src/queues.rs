//! The requests that wait for admission, in one queue per [`Lane`].

use std::collections::VecDeque;

use smallvec::SmallVec;

use crate::pending::{Lane, RequestId};
use crate::range_map::PREFETCH_GROUP;

/// Moves the first `count` items of `queue` to its end, except that `filter` may take any. Returns how many
/// it has given back.
pub(crate) fn rotate_items<T>(
    queue: &mut VecDeque<T>,
    count: usize,
    mut filter: impl FnMut(T) -> Option<T>,
) -> usize {
    let other_count = queue.len() - count;
    for _ in 0..count {
        let kept = queue.pop_front().and_then(&mut filter);
        queue.extend(kept);
    }
    queue.len() - other_count
}

#[derive(Default)]
pub(crate) struct RequestQueues {
    /// Indexed by [`Lane`].
    queues: [VecDeque<RequestId>; 2],
    /// The lane that starts the next group, if both can.
    next_lane: Lane,
    /// The deletes in a full pool and the writes of batches, which do not wait for the earlier requests of [`Lane::Write`].
    urgent_writes: VecDeque<RequestId>,
    /// Whether the last group of that lane consisted of those.
    was_group_urgent: bool,
}

impl RequestQueues {
    #[inline]
    pub(crate) fn push_request(&mut self, lane: Lane, id: RequestId) {
        self.queues[lane as usize].push_back(id);
    }

    /// Adds a write to a queue that takes turns with the other writes.
    #[cold]
    pub(crate) fn push_urgent_write(&mut self, id: RequestId) {
        self.urgent_writes.push_back(id);
    }

    /// Removes up to `max_count` of the oldest requests of a lane for which `can_start` holds. The lanes alternate.
    #[inline]
    pub(crate) fn pop_group(
        &mut self,
        max_count: usize,
        can_start: impl Fn(Lane) -> bool,
    ) -> Option<(Lane, SmallVec<[RequestId; PREFETCH_GROUP]>)> {
        let has_urgent_write = |lane| lane == Lane::Write && !self.urgent_writes.is_empty();
        let is_ready = |&lane: &Lane| {
            (!self.queues[lane as usize].is_empty() || has_urgent_write(lane)) && can_start(lane)
        };
        let lane = [self.next_lane, self.next_lane.get_other()].into_iter().find(is_ready)?;
        self.next_lane = lane.get_other();
        let mut queue = &mut self.queues[lane as usize];
        if lane == Lane::Write {
            self.was_group_urgent =
                has_urgent_write(lane) && (queue.is_empty() || !self.was_group_urgent);
            if self.was_group_urgent {
                queue = &mut self.urgent_writes;
            }
        }
        Some((lane, queue.drain(..queue.len().min(max_count)).collect()))
    }

    /// Removes a group of the writes of [`RequestQueues::push_urgent_write`], if there are any.
    #[cold]
    pub(crate) fn pop_urgent_writes(&mut self) -> Option<SmallVec<[RequestId; PREFETCH_GROUP]>> {
        let count = self.urgent_writes.len().min(PREFETCH_GROUP);
        (count > 0).then(|| self.urgent_writes.drain(..count).collect())
    }

    /// Returns about the requests that the next group of `lane` has.
    #[inline]
    pub(crate) fn get_next_group(&self, lane: Lane) -> &[RequestId] {
        let (ids, _) = self.queues[lane as usize].as_slices();
        &ids[..ids.len().min(PREFETCH_GROUP)]
    }

    #[inline]
    pub(crate) fn get_length(&self, lane: Lane) -> usize {
        let urgent_count = if lane == Lane::Write { self.urgent_writes.len() } else { 0 };
        self.queues[lane as usize].len() + urgent_count
    }

    pub(crate) fn get_oldest_read(&self) -> Option<RequestId> {
        self.queues[Lane::Read as usize].front().copied()
    }

    /// Replaces the queues with `ids`, which is indexed by [`Lane`].
    pub(crate) fn replace_requests(&mut self, ids: [Vec<RequestId>; 2]) {
        self.queues = ids.map(VecDeque::from);
        self.urgent_writes.clear();
    }

    pub(crate) fn retain_requests(&mut self, is_kept: impl Fn(RequestId) -> bool) {
        self.queues.iter_mut().for_each(|queue| queue.retain(|&id| is_kept(id)));
        self.urgent_writes.retain(|&id| is_kept(id));
    }
}
