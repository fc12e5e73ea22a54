//! The requests that wait for room in the read window of their link. They have posted nothing, and are routed
//! again when they start, so one that expires here has cost a search of the cache.

use std::cell::{Cell, RefCell};

use farleaf_fabric::{Link, MIN_SATURATED_DELAY};
use smallvec::SmallVec;

use crate::context::Context;
use crate::pending::{Lane, RequestId};
use crate::queues::RequestQueues;
use crate::range_map::PREFETCH_GROUP;

/// A group of requests has one for each this many free bytes of the window. It starts as a whole.
const BYTES_PER_REQUEST: usize = 1024;

pub(crate) struct LinkQueues {
    /// By member.
    queues: Vec<RefCell<RequestQueues>>,
    /// The requests in all queues, indexed by [`Lane`].
    lengths: [Cell<usize>; 2],
    /// The member whose group is starting. Its requests do not return to the end of its queue.
    starting_member: Cell<Option<usize>>,
}

impl LinkQueues {
    pub(crate) fn new(member_count: usize) -> Self {
        let queues = (0..member_count).map(|_| RefCell::default()).collect();
        Self { queues, lengths: Default::default(), starting_member: Cell::new(None) }
    }

    #[inline]
    pub(crate) fn get_length(&self, lane: Lane) -> usize {
        self.lengths[lane as usize].get()
    }

    /// Returns whether a group of the requests that have waited for `member` is starting.
    #[inline]
    pub(crate) fn is_starting(&self, member: usize) -> bool {
        self.starting_member.get() == Some(member)
    }

    pub(crate) fn retain_requests(&self, is_kept: impl Fn(RequestId) -> bool) {
        self.queues.iter().for_each(|queue| queue.borrow_mut().retain_requests(&is_kept));
        for lane in [Lane::Read, Lane::Write] {
            let lengths = self.queues.iter().map(|queue| queue.borrow().get_length(lane));
            self.lengths[lane as usize].set(lengths.sum());
        }
    }

    fn pop_group(
        &self,
        member: usize,
        free_bytes: usize,
        can_start: impl Fn(Lane) -> bool,
    ) -> Option<SmallVec<[RequestId; PREFETCH_GROUP]>> {
        let max_count = free_bytes.div_ceil(BYTES_PER_REQUEST).min(PREFETCH_GROUP);
        let can_start = |lane| max_count > 0 && can_start(lane);
        let (lane, group) = self.queues[member].borrow_mut().pop_group(max_count, can_start)?;
        self.lengths[lane as usize].update(|length| length - group.len());
        Some(group)
    }
}

impl Context {
    /// Returns whether the request `id`, which has posted nothing, may read from `member` now. Otherwise the
    /// caller must forget the request, which [`Context::start_deferred_requests`] starts again.
    #[inline]
    #[must_use]
    pub(crate) fn admit_to_link(&self, id: RequestId, member: usize) -> bool {
        let has_room = self.has_link_room(member);
        if !has_room {
            self.defer_request(id, member);
        }
        has_room
    }

    /// Returns whether [`Context::admit_to_link`] would admit a request.
    #[inline]
    pub(crate) fn has_link_room(&self, member: usize) -> bool {
        self.session.get_member_link(member).get_free_read_bytes() > 0
            || self.link_queues.is_starting(member)
    }

    /// Has the running request `id`, which has posted nothing, wait for room on the link to `member`.
    #[cold]
    pub(crate) fn defer_request(&self, id: RequestId, member: usize) {
        let LinkQueues { queues, lengths, .. } = &self.link_queues;
        if let Some(lane) = self.worker.pending.mark_waiting(id) {
            self.fabric.count_event("request_awaits_link");
            queues[member].borrow_mut().push_request(lane, id);
            lengths[lane as usize].update(|length| length + 1);
        }
    }

    /// Returns whether a read waits for a saturated link.
    #[inline]
    pub(crate) fn has_read_backlog(&self) -> bool {
        let has_backlog = |(queue, link): (&RefCell<RequestQueues>, &Link)| {
            queue.borrow().get_length(Lane::Read) > 0 && is_saturated(link)
        };
        self.link_queues.get_length(Lane::Read) > 0
            && self.link_queues.queues.iter().zip(self.session.list_links()).any(has_backlog)
    }

    /// Returns whether any link is saturated, by the reads of this worker or by those of others.
    pub(crate) fn has_saturated_link(&self) -> bool {
        self.session.list_links().any(is_saturated)
    }

    /// Passes groups of the deferred requests whose links have room to `start_requests`, oldest first.
    /// `can_start` takes their lane and the member of their link.
    #[inline]
    pub(crate) fn start_deferred_requests(
        &self,
        can_start: impl Fn(Lane, usize) -> bool,
        start_requests: impl Fn(&[RequestId]),
    ) {
        let queues = &self.link_queues;
        if queues.get_length(Lane::Read) + queues.get_length(Lane::Write) == 0 {
            return;
        }
        for member in 0..queues.queues.len() {
            let link = self.session.get_member_link(member);
            queues.starting_member.set(Some(member));
            let can_start = |lane| can_start(lane, member);
            while let Some(group) = queues.pop_group(member, link.get_free_read_bytes(), can_start)
            {
                start_requests(&group);
            }
        }
        queues.starting_member.set(None);
    }
}

#[inline]
fn is_saturated(link: &Link) -> bool {
    link.get_queueing_delay() > MIN_SATURATED_DELAY
}
