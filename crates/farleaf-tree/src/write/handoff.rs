//! Load balancing among holders. Otherwise the first worker to write would keep every hot leaf.
//!
//! A holder that serves much more than it submits names a *successor* for some of its runs. It
//! unlocks their leaves and redirects their operations, and the successor locks them when the first
//! one arrives. Nobody else reads a leaf or tries its lock (journal/hot-leaves.md).

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::LeaseId;
use farleaf_pool::layout::Pointer;

use super::held::Slot;
use super::operation::{Answer, Operation};
use super::run::Run;
use crate::key::compare_keys;
use crate::request::Span;
use crate::tree::Tree;

const MIN_INTERVAL: Duration = Duration::from_millis(50);
/// The round trip of an overloaded holder is long, and must not delay its relief any further.
const MAX_INTERVAL: Duration = Duration::from_millis(250);
const INTERVAL_ROUND_TRIPS: u32 = 16;
/// A worker hands off runs only while it serves this many operations per second beyond its own.
const MIN_SURPLUS_RATE: f32 = 15_000.0;

/// A held leaf of a run that has a successor.
struct HandedOffLeaf {
    tail: Pointer,
    successor: LeaseId,
    span: Span,
}

impl Tree {
    pub(crate) async fn balance_delegation(self: Rc<Self>) {
        loop {
            let started_at = self.fabric.get_time();
            self.session.sleep_coarsely(self.get_balance_interval() + MIN_INTERVAL).await;
            let senders = select_less_loaded(self.expire_delegations());
            self.hand_off_surplus(&senders, self.fabric.get_time() - started_at);
        }
    }

    fn get_balance_interval(&self) -> Duration {
        (self.fabric.get_round_trip() * INTERVAL_ROUND_TRIPS).clamp(MIN_INTERVAL, MAX_INTERVAL)
    }

    /// Spreads the runs that exceed the share of this worker over `senders`.
    fn hand_off_surplus(self: &Rc<Self>, senders: &[LeaseId], elapsed: Duration) {
        let runs = self.take_run_loads();
        let own_count = self.delegation.take_own_count();
        let served_count: u32 = runs.iter().map(|(_, count)| count).sum();
        let mut surplus = served_count.saturating_sub(own_count + own_count / 4);
        let min_surplus = if farleaf_fabric::Experiment::HandoffByCount.is_enabled() {
            1000
        } else {
            (MIN_SURPLUS_RATE * elapsed.as_secs_f32()) as u32
        };
        if surplus < min_surplus || runs.len() < 2 || senders.is_empty() {
            return;
        }
        let mut successors = senders.iter().cycle().skip(self.fabric.choose_index(senders.len()));
        let busiest = runs.iter().max_by_key(|(_, count)| count).map(|(run, _)| run.tail);
        let (low_runs, high_runs) = runs.split_at(self.fabric.choose_index(runs.len()));
        for (run, count) in high_runs.iter().chain(low_runs) {
            // Handing off a run that is larger than the surplus would only move the imbalance.
            if surplus >= min_surplus / 2 && *count <= surplus && Some(run.tail) != busiest {
                self.fabric.count_event("leaf_handed_off");
                run.successor.set(successors.next().copied());
                surplus -= count;
            }
        }
        let slots: Vec<_> = self.held.slots.borrow().values().cloned().collect();
        if farleaf_fabric::Experiment::NoSuccessor.is_enabled() {
            return self.release_handed_off_runs(&slots);
        }
        self.add_successor_hints(&slots);
        for slot in &slots {
            if let Some(successor) = slot.get_successor() {
                let queue = slot.queue.take().into_iter();
                let direct =
                    queue.filter_map(|operation| self.redirect_operation(successor, operation));
                *slot.queue.borrow_mut() = direct.collect();
                self.settle_slot(slot);
            }
        }
    }

    /// Unlocks the leaves of the runs that have a successor, and leaves them to any sender.
    fn release_handed_off_runs(self: &Rc<Self>, slots: &[Rc<Slot>]) {
        let released: Vec<_> = slots.iter().filter(|slot| slot.get_successor().is_some()).collect();
        for slot in released {
            slot.run.take();
            slot.linger_until.take();
            self.request_release(slot.pointer);
        }
    }

    /// Returns each run whose last leaf is held, with its operations since the last call. A new one
    /// that does not ascend is left out: it may be a leaf that a backlog passes through.
    fn take_run_loads(&self) -> Vec<(Rc<Run>, u32)> {
        let slots = self.held.slots.borrow();
        let tails = slots.values().filter(|slot| slot.is_tail() && slot.span.borrow().is_some());
        let runs = tails.filter_map(|slot| slot.run.borrow().clone());
        let kept_runs = runs.filter(|run| run.successor.get().is_none());
        kept_runs
            .map(|run| (run.clone(), run.operation_count.take()))
            .filter(|(run, count)| run.is_established.replace(*count > 0) && *count > 0)
            .collect()
    }

    /// Adds one hint for the held leaves of each run that has a successor.
    fn add_successor_hints(&self, slots: &[Rc<Slot>]) {
        let describe_leaf = |slot: &Rc<Slot>| {
            let (tail, successor) = (slot.run.borrow().as_ref()?.tail, slot.get_successor()?);
            Some(HandedOffLeaf { tail, successor, span: slot.span.borrow().clone()? })
        };
        let mut leaves: Vec<_> = slots.iter().filter_map(describe_leaf).collect();
        leaves.sort_unstable_by(|left, right| {
            left.tail.cmp(&right.tail).then_with(|| compare_keys(&left.span.low, &right.span.low))
        });
        let (now, shared_for) = (self.fabric.get_time(), self.get_balance_interval());
        for run in leaves.chunk_by(|left, right| left.tail == right.tail) {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            let span = Span { low: first.span.low.clone(), high: last.span.high.clone() };
            self.delegation.hints.borrow_mut().add_hint(&span, first.successor, now, shared_for);
        }
    }

    /// Sends an operation on a leaf that has been handed off to `successor`. Returns it if it needs
    /// the lock here.
    pub(super) fn redirect_operation(
        self: &Rc<Self>,
        successor: LeaseId,
        operation: Operation,
    ) -> Option<Operation> {
        if operation.is_remote() {
            self.deliver_answer(operation, Answer::Declined { successor: Some(successor) });
        } else if !operation.is_direct && self.can_delegate_to(successor) {
            self.delegate_operation(successor, operation);
        } else {
            return Some(operation);
        }
        None
    }
}

/// Returns the workers whose load is at most the median. Several holders may hand off at once, so
/// the least loaded worker alone would get too much.
fn select_less_loaded(mut loads: Vec<(LeaseId, u32)>) -> Vec<LeaseId> {
    if farleaf_fabric::Experiment::RandomSuccessor.is_enabled() {
        loads.iter_mut().for_each(|(_, load)| *load = 0);
    }
    loads.sort_unstable_by_key(|&(lease, load)| (load, lease));
    let median = loads.get(loads.len().saturating_sub(1) / 2).map_or(0, |&(_, load)| load);
    loads.into_iter().filter(|&(_, load)| load <= median).map(|(lease, _)| lease).collect()
}
