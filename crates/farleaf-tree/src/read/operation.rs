//! The life of a reader: it is routed in a group, and then waits in the queue of the memory server
//! that it reads from. Only a read of a parent, of an overflow value or from a holder takes a task.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use farleaf_fabric::{Purpose, SeededBug, prefetch};

use super::Reader;
use super::attempt::{Attempt, Reply};
use super::guess::{Demand, Guess};
use super::lookup::Lookup;
use super::queues::Waiter;
use super::scan::Scan;
use crate::format::node::{Child, Route};
use crate::key::Probe;
use crate::pending::RequestId;
use crate::range_map::PREFETCH_GROUP;
use crate::request::Bytes;

const PREFETCH_DISTANCE: usize = 4;

/// A lookup or one page of a scan.
pub(super) struct ReadOperation {
    pub(super) job: Job,
    pub(super) progress: Progress,
}

pub(super) enum Job {
    Lookup(Lookup),
    Scan(Box<Scan>),
}

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub(super) round_trips: u32,
    /// The weighted reads since a block last covered the probe.
    pub(super) miss_weight: u32,
    /// The number of those reads that went to the current leaf.
    pub(super) leaf_miss_count: u32,
    /// The part of `miss_weight` that is due to the latest unbroken run of left links.
    pub(super) link_weight: u32,
    /// The value of `round_trips` when a request to the holder last timed out.
    pub(super) holder_timeout_round_trips: u32,
}

/// What a reader does next.
pub(super) enum Step {
    /// It waits for a read that it has just posted.
    Wait(Attempt),
    /// It waits for a read that it posted along with an earlier one.
    Resume(Attempt),
    /// It reads the parent, and then the leaf that the parent names.
    ReadParent,
    /// It asks the holder of the lock for the block. It has the low fence and the left link of the
    /// leaf that it read last, if the probe is left of that.
    AskHolder(Option<Box<(Bytes, Child)>>),
    /// It reads the value behind this reference, and completes this request.
    ReadValue(RequestId, Vec<u8>),
    /// It reads the values behind the references in its page, and completes.
    ReadPageValues,
    Finish,
}

impl Job {
    /// Returns `None` for a lookup on behalf of a repair.
    pub(super) fn get_request_id(&self) -> Option<RequestId> {
        match self {
            Self::Lookup(lookup) => lookup.get_request_id(),
            Self::Scan(scan) => Some(scan.id),
        }
    }

    #[inline]
    pub(super) fn get_probe(&self) -> Probe<'_> {
        match self {
            Self::Lookup(lookup) => Probe::at(&lookup.key),
            Self::Scan(scan) => scan.page.get_probe(),
        }
    }

    #[inline]
    pub(super) fn get_demand(&self) -> Demand {
        match self {
            Self::Lookup(_) => Demand::One,
            Self::Scan(scan) => scan.page.get_demand(),
        }
    }
}

impl Reader {
    /// Adds a reader to the group that [`Reader::route_reads`] starts.
    #[inline]
    pub(super) fn stage_reader(self: &Rc<Self>, job: Job) {
        let mut staged = self.staged.borrow_mut();
        staged.push(ReadOperation { job, progress: Progress::default() });
        if staged.len() == PREFETCH_GROUP {
            drop(staged);
            self.route_reads();
        }
    }

    /// Posts the first read of the lookups and scans that were started since the last call.
    pub(crate) fn route_reads(self: &Rc<Self>) {
        let mut staged = self.staged.borrow_mut();
        if staged.is_empty() {
            return;
        }
        self.posted.borrow().prefetch_free_slots(staged.len());
        let (mut probes, mut guesses) = ([Probe::at(&[]); PREFETCH_GROUP], [None; PREFETCH_GROUP]);
        let probes = &mut probes[..staged.len()];
        probes.iter_mut().zip(&*staged).for_each(|(probe, reader)| *probe = reader.job.get_probe());
        self.worker.cache.borrow().visit_leaves(probes, |index, leaf| {
            guesses[index] = Some(self.guess_from_child(leaf, probes[index]));
        });
        let hit_count = guesses.iter().flatten().count() as u64;
        self.update_statistics(|statistics| {
            statistics.cache_hits += hit_count;
            statistics.cache_misses += staged.len() as u64 - hit_count;
        });
        staged.drain(..).zip(guesses).for_each(|(reader, guess)| self.start_reader(reader, guess));
    }

    /// Returns `false` if the request of `reader` has timed out.
    pub(super) fn is_reader_pending(&self, reader: &ReadOperation) -> bool {
        reader.job.get_request_id().is_none_or(|id| self.worker.pending.is_pending(id))
    }

    pub(super) fn restart_reader(self: &Rc<Self>, reader: ReadOperation) {
        let guess = self.guess_from_cache(reader.job.get_probe());
        self.start_reader(reader, guess);
    }

    /// Posts the read of `guess`, and for a scan those of the following leaves. Without a guess, it
    /// reads the parent.
    #[inline(always)]
    pub(super) fn start_reader(self: &Rc<Self>, mut reader: ReadOperation, guess: Option<Guess>) {
        let attempt = match (guess, &mut reader.job) {
            (Some(guess), Job::Lookup(_)) => {
                let is_first = reader.progress.round_trips == 0;
                let _purpose =
                    if is_first { Purpose::Lookup } else { Purpose::Misdirected }.enter();
                self.post_attempt(guess, Demand::One, false)
            }
            (Some(guess), Job::Scan(scan)) => {
                let _purpose = Purpose::Scan.enter();
                self.post_scan_reads(scan, guess, false)
            }
            (None, _) => return self.take_step(reader, Step::ReadParent),
        };
        self.wait_for_attempt(reader, attempt);
    }

    #[inline(always)]
    fn wait_for_attempt(self: &Rc<Self>, mut reader: ReadOperation, mut attempt: Attempt) {
        reader.progress.round_trips += 1;
        if attempt.guess.needs_parent {
            return self.spawner.spawn(
                Purpose::Misdirected.instrument(self.clone().wait_with_parent(reader, attempt)),
            );
        }
        let member = self.session.get_primary_index(attempt.guess.child.pointer.node);
        let mut posted = self.posted.borrow_mut();
        if self.fabric.has_bug(SeededBug("share-earlier-read"))
            && let Some((_, earlier)) = (0..)
                .map_while(|position| posted.get_waiter(member, position))
                .find(|(_, it)| it.get_extent() == attempt.get_extent())
        {
            attempt.read = earlier.read.clone();
        }
        posted.push_back(member, (reader, attempt));
    }

    /// Advances the readers whose reads have returned.
    pub(crate) fn poll_reads(self: &Rc<Self>, context: &mut Context<'_>) {
        for member in 0..self.session.get_member_count() {
            let posted = self.posted.borrow();
            if posted.get_waiter(member, 0).is_none_or(|(_, it)| it.poll_reply(context).is_none()) {
                continue;
            }
            // A frame answers few readers, so the start of the pipeline counts.
            (1..2 * PREFETCH_DISTANCE).for_each(|index| posted.prefetch_waiter(member, index));
            (0..PREFETCH_DISTANCE)
                .map_while(|position| posted.get_waiter(member, position))
                .for_each(|waiter| self.prefetch_for_reply(waiter));
            drop(posted);
            while self.advance_first_reader(member, context) {}
        }
    }

    /// Returns `false` if `member` has no reader whose read has returned.
    #[inline(always)]
    fn advance_first_reader(self: &Rc<Self>, member: usize, context: &mut Context<'_>) -> bool {
        let mut posted = self.posted.borrow_mut();
        posted.prefetch_waiter(member, 2 * PREFETCH_DISTANCE);
        posted.get_waiter(member, PREFETCH_DISTANCE).inspect(|it| self.prefetch_for_reply(it));
        let Some((reader, attempt)) = posted.get_front_mut(member) else { return false };
        let Some(reply) = attempt.poll_reply(context) else { return false };
        let step = self.handle_reply(reader, &reply, None);
        let slot = posted.pop_front(member);
        if matches!(step, Step::Finish) {
            *slot = None;
        } else if let Some((reader, _)) = slot.take() {
            drop(posted);
            self.take_step(reader, step);
        }
        true
    }

    /// Prefetches what [`Reader::handle_reply`] needs for a waiter.
    #[inline(always)]
    fn prefetch_for_reply(&self, (reader, attempt): &Waiter) {
        attempt.prefetch_reply();
        attempt.guess.tail.inspect(|&tail| self.tails.borrow().prefetch_hint(tail));
        if let Job::Scan(scan) = &reader.job {
            prefetch(&**scan);
        }
    }

    /// `route` is what the parent named, if it was read along with the leaf.
    #[inline(always)]
    fn handle_reply(
        &self,
        reader: &mut ReadOperation,
        reply: &Reply<'_>,
        route: Option<&Route>,
    ) -> Step {
        if let Some(tail) = reply.attempt.guess.tail {
            self.record_tail_read(tail, reply);
        }
        let step = match &mut reader.job {
            Job::Lookup(lookup) => self.advance_lookup(lookup, reader.progress, reply),
            Job::Scan(scan) => {
                let _purpose = Purpose::Scan.enter();
                self.advance_scan(scan, &mut reader.progress, reply)
            }
        };
        step.unwrap_or_else(|| self.correct_read(reader, reply, route))
    }

    pub(super) fn take_step(self: &Rc<Self>, mut reader: ReadOperation, mut step: Step) {
        while let Step::Resume(attempt) = step {
            let Some(reply) = attempt.poll_reply(&mut Context::from_waker(Waker::noop())) else {
                // The read is older than those at the back of the queue.
                let member = self.session.get_primary_index(attempt.guess.child.pointer.node);
                return self.posted.borrow_mut().push_front(member, (reader, attempt));
            };
            step = self.handle_reply(&mut reader, &reply, None);
        }
        match step {
            Step::Wait(attempt) => self.wait_for_attempt(reader, attempt),
            Step::ReadParent => {
                self.spawner.spawn(
                    Purpose::Misdirected.instrument(self.clone().route_by_fresh_parent(reader)),
                );
            }
            Step::AskHolder(link) => self
                .spawner
                .spawn(Purpose::Misdirected.instrument(self.clone().ask_holder(reader, link))),
            Step::ReadValue(id, reference) => self.spawner.spawn(
                Purpose::Lookup.instrument(self.clone().finish_large_lookup(reader, id, reference)),
            ),
            Step::ReadPageValues => {
                self.spawner.spawn(Purpose::Scan.instrument(self.clone().finish_large_page(reader)))
            }
            Step::Resume(_) | Step::Finish => {}
        }
    }

    async fn route_by_fresh_parent(self: Rc<Self>, mut reader: ReadOperation) {
        let probe = reader.job.get_probe();
        let route = self.routes.refresh_route(probe, &mut reader.progress.round_trips).await;
        let guess = match probe.is_before(&route.low) {
            // The parent has passed over a marked child, whose keys this leaf takes.
            true => Guess::for_whole_leaf(route.child),
            false => Guess { needs_parent: false, ..self.guess_from_route(&route, probe) },
        };
        self.start_reader(reader, Some(guess));
    }

    async fn wait_with_parent(self: Rc<Self>, mut reader: ReadOperation, attempt: Attempt) {
        let mut round_trips = 0;
        let route = self.routes.refresh_route(reader.job.get_probe(), &mut round_trips).await;
        reader.progress.round_trips += round_trips - 1;
        let poll_step = |context: &mut Context<'_>| match attempt.poll_reply(context) {
            Some(reply) => Poll::Ready(self.handle_reply(&mut reader, &reply, Some(&route))),
            None => Poll::Pending,
        };
        let step = poll_fn(poll_step).await;
        self.take_step(reader, step);
    }
}
