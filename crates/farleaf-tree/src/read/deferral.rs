//! New readers wait in the worker while their link is congested.
//!
//! A write takes about ten round trips and a read one. If reads filled the queues of the network,
//! writes would time out first, and their retries would add to the load. A reader that waits here
//! also guesses its position only when it is sent (journal/congestion.md).

use std::collections::VecDeque;
use std::rc::Rc;

use farleaf_pool::layout::NODE_BYTES;

use super::guess::Guess;
use super::reader::Reader;
use crate::tree::Tree;

/// This many readers start per reply, and this many may read a parent, however full the links are.
const MIN_READER_COUNT: usize = 16;

/// Beyond this many deferred readers per member, requests wait in the order of their arrival. Those
/// for the busiest link would otherwise time out while later ones succeed.
const MAX_DEFERRED_PER_MEMBER: usize = 256;

pub(super) struct DeferredReaders {
    /// By member, with the reply count of its link when some were last started.
    routed: Vec<(u64, VecDeque<Reader>)>,
    /// The readers whose parent is not cached, so that their link is unknown.
    unrouted: VecDeque<Reader>,
    /// The number of readers that are reading a parent.
    pub(super) descending_count: usize,
}

impl DeferredReaders {
    pub(super) fn new(member_count: usize) -> Self {
        let routed = (0..member_count).map(|_| Default::default()).collect();
        Self { routed, unrouted: VecDeque::new(), descending_count: 0 }
    }
}

impl Tree {
    /// Starts a new reader, or defers it.
    #[inline(always)]
    pub(super) fn admit_reader(self: &Rc<Self>, reader: Reader, guess: Option<Guess>) {
        let mut deferred = self.reads.deferred.borrow_mut();
        let (has_room, queue) = match &guess {
            Some(guess) => {
                let member = self.session.get_primary_index(guess.child.pointer.node);
                (self.session.get_member_link(member).has_room(), &mut deferred.routed[member].1)
            }
            None => (deferred.descending_count < self.get_descent_limit(), &mut deferred.unrouted),
        };
        if has_room && queue.is_empty() {
            drop(deferred);
            return self.start_reader(reader, guess);
        }
        self.fabric.count_event("read_deferred");
        queue.push_back(reader);
    }

    /// Returns whether further reads may start, or else too many are deferred.
    pub(crate) fn can_defer_reads(&self) -> bool {
        let DeferredReaders { routed, unrouted, .. } = &*self.reads.deferred.borrow();
        let routed_count: usize = routed.iter().map(|(_, queue)| queue.len()).sum();
        routed_count + unrouted.len() < MAX_DEFERRED_PER_MEMBER * routed.len()
    }

    /// Returns how many parents fit into the windows of all links.
    fn get_descent_limit(&self) -> usize {
        let members = 0..self.session.get_member_count();
        let links = members.map(|member| self.session.get_member_link(member));
        links.map(|link| link.get_window_bytes() / NODE_BYTES).sum::<usize>().max(MIN_READER_COUNT)
    }

    /// Starts the deferred readers for which there is room.
    pub(crate) fn resume_deferred_reads(self: &Rc<Self>) {
        let deferred = &self.reads.deferred;
        for member in 0..self.session.get_member_count() {
            let link = self.session.get_member_link(member);
            let reply_count = link.get_reply_count();
            if std::mem::replace(&mut deferred.borrow_mut().routed[member].0, reply_count)
                == reply_count
            {
                continue;
            }
            let pop_reader = || self.pop_pending(&mut deferred.borrow_mut().routed[member].1);
            let turns = (0..).take_while(|&count| count < MIN_READER_COUNT || link.has_room());
            turns.map_while(|_| pop_reader()).for_each(|reader| self.restart_reader(reader));
        }
        let pop_reader = || {
            let DeferredReaders { unrouted, descending_count, .. } = &mut *deferred.borrow_mut();
            let has_room = !unrouted.is_empty() && *descending_count < self.get_descent_limit();
            has_room.then(|| self.pop_pending(unrouted))?
        };
        while let Some(reader) = pop_reader() {
            match self.guess_from_cache(reader.job.get_probe()) {
                None => self.start_reader(reader, None),
                guess => self.admit_reader(reader, guess),
            }
        }
    }

    /// Removes the first reader whose request has not timed out, and those before it.
    fn pop_pending(&self, queue: &mut VecDeque<Reader>) -> Option<Reader> {
        std::iter::from_fn(|| queue.pop_front()).find(|reader| self.is_reader_pending(reader))
    }
}
