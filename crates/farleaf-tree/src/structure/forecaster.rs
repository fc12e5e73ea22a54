//! The plans of the tails that this worker holds, and the claims and locks of their nodes.
//!
//! A tail of a steady run is cut by key span, so that each leaf is nearly full once its late inserts
//! have arrived. Its leaves take consecutive nodes, which are claimed about a second ahead. Readers
//! compute their addresses from the forecast in the tail (journal/newest-keys.md).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use farleaf_fabric::{Notify, Permit, Purpose, Semaphore};
use farleaf_pool::layout::Pointer;
use farleaf_pool::table::NodeState;
use farleaf_pool::{Allocator, PendingNode, SpareNode};

use super::node_demand::NodeDemand;
use super::tail_plan::TailPlan;
use crate::admission::Tuning;
use crate::context::{Context, deref_to_context};
use crate::format::forecast::Forecast;
use crate::format::node::Node;
use crate::format::split::{Parts, split_at_fences};
use crate::locks::HotRange;
use crate::request::Bytes;

/// A slower run gets no extents. Its tail stays in the caches of readers for long enough.
const MIN_LEAVES_PER_SECOND: f64 = 2.0;
/// The leaves of a slower run are put on the replicas of its tail, so that its commits need no further
/// frames. Those of a faster one would overload these servers.
const MAX_COLOCATED_LEAVES_PER_SECOND: f64 = 400.0;
/// Nodes are locked this many of the longest recent round trips before their expected use.
const LOCK_AHEAD_ROUND_TRIPS: u32 = 4;
const MIN_LOCK_AHEAD_TIME: Duration = Duration::from_millis(10);
/// A plan ends if its run has had no insert for this interval, and for this many of those round trips.
const TIDY_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_ROUND_TRIPS: u32 = 16;
/// After its keys have left a plan, a run goes without one for a number of splits that doubles up to
/// this power of two. A plan that lasts for as many splits resets the number.
const MAX_BACKOFF_SHIFT: u32 = 8;

/// A node of a plan, for the leaf that ends at `high`.
pub(super) struct PlannedNode {
    pub(super) high: Bytes,
    pub(super) spare: SpareNode,
    /// It is set if the node was locked ahead.
    pub(super) permit: Option<Permit>,
}

/// A split that follows a plan.
pub(super) struct PlannedSplit {
    pub(super) parts: Parts,
    /// In key order. Any node will do for the other parts.
    pub(super) nodes: Vec<PlannedNode>,
    pub(super) forecast: Option<Forecast>,
}

type RequestedLock = (PendingNode, Option<Permit>);

/// The state of one tail.
#[derive(Default)]
struct Run {
    range: Weak<HotRange>,
    plan: Option<TailPlan>,
    /// The next nodes of the plan, whose locks have been requested.
    locks: VecDeque<RequestedLock>,
    claim_count: usize,
    /// The splits since the last failure, and the recent failures.
    split_count: u32,
    failure_count: u32,
}

impl Run {
    fn has_nodes(&self, count: usize) -> bool {
        self.plan.as_ref().is_some_and(|plan| plan.count_unused_nodes() >= count)
    }
}

pub(super) struct Forecaster {
    context: Rc<Context>,
    allocator: Rc<Allocator>,
    runs: RefCell<BTreeMap<Pointer, Run>>,
    /// By the member of its primary: a node takes one from its early lock until it has its downlink.
    permits: Vec<Rc<Semaphore>>,
    /// One split has at most this many planned leaves, and its commit takes the keys of a quarter as many.
    max_leaf_count: usize,
    claim_finished: Notify,
    is_tidying: Cell<bool>,
}

deref_to_context!(Forecaster);

impl Forecaster {
    pub(super) fn new(context: Rc<Context>, allocator: Rc<Allocator>, tuning: &Tuning) -> Rc<Self> {
        let permits = (0..context.session.get_member_count())
            .map(|_| Semaphore::new(tuning.forecast_lock_count))
            .collect();
        let (runs, claim_finished, is_tidying) = Default::default();
        let max_leaf_count = 2 * tuning.commit_node_count;
        let forecaster = Rc::new(Self {
            context,
            allocator,
            runs,
            permits,
            max_leaf_count,
            claim_finished,
            is_tidying,
        });
        let reference = Rc::downgrade(&forecaster);
        let end_plans = move || reference.upgrade().iter().for_each(|it| it.end_all_plans());
        forecaster.allocator.set_extent_callback(end_plans);
        forecaster
    }

    /// Divides `tail`, the overflowed tail of `range`. Returns `None` if it has no usable plan. The
    /// caller links the leaves, or frees their nodes.
    pub(super) async fn plan_split(
        self: &Rc<Self>,
        range: &Rc<HotRange>,
        tail: &Node,
        demand: NodeDemand<'_>,
    ) -> Option<PlannedSplit> {
        let fences = self.update_plan(range, tail)?;
        // All writers of the range wait for these claims and locks, which take several round trips.
        let _suspension = self.fabric.suspend_pace();
        let claims = self.wait_for_extents(range.tail, fences.len());
        demand.run_until_cancelled(&self.fabric, claims).await?;
        let (mut split, locks) = self.advance_plan(range, tail, &fences)?;
        let (nodes, permits): (Vec<_>, Vec<_>) = locks.into_iter().unzip();
        let spares = Purpose::Allocation.instrument(self.allocator.finish_locks(nodes)).await;
        // A node that a stale writer has locked is left out. No later one may be used then.
        if spares.iter().any(Option::is_none) {
            self.allocator.return_unused(spares.into_iter().flatten());
            self.end_plan(self.runs.borrow_mut().get_mut(&range.tail)?);
            return None;
        }
        let nodes = fences.into_iter().zip(spares.into_iter().flatten()).zip(permits);
        split.nodes.extend(nodes.map(|((high, spare), permit)| PlannedNode {
            high,
            spare,
            permit,
        }));
        Some(split)
    }

    /// Starts, revises or ends the plan of `tail`, and returns the high fences of the leaves to split off.
    fn update_plan(self: &Rc<Self>, range: &Rc<HotRange>, tail: &Node) -> Option<Vec<Bytes>> {
        let (mut runs, mut meter) = (self.runs.borrow_mut(), range.meter.borrow_mut());
        let (now, max_entries) = (self.fabric.get_time(), self.worker.options.max_node_entries);
        if !self.is_tidying.replace(true) {
            self.spawner.spawn(self.clone().tidy_periodically());
        }
        let run = runs.entry(range.tail).or_default();
        (run.range, run.split_count) = (Rc::downgrade(range), run.split_count.saturating_add(1));
        range.forget_plan();
        let writer_positions = range.lag.borrow().find_positions(now);
        meter.leaves.settle_leaves(writer_positions.map_or(now, |[last, _]| last), now);
        if let Some(plan) = run.plan.as_mut().filter(|_| writer_positions.is_some()) {
            plan.confirm_density(meter.leaves.sum_young());
        }
        match run.plan.as_mut().map(|plan| plan.follow_run(tail, &meter, now)) {
            Some(None) => self.end_plan(run),
            Some(Some(true)) => self.fabric.count_event("forecast_revised"),
            _ => {}
        }
        if run.plan.is_none() && run.split_count >= 1 << run.failure_count && !tail.has_text_keys()
        {
            run.plan = TailPlan::new(tail, &mut meter, max_entries, now);
        }
        let fences = run.plan.as_ref()?.list_fences(tail, self.max_leaf_count);
        if fences.is_none() {
            self.fabric.count_event("forecast_failed");
            let is_repeated = run.split_count < 2 << MAX_BACKOFF_SHIFT;
            run.failure_count =
                if is_repeated { MAX_BACKOFF_SHIFT.min(run.failure_count + 1) } else { 0 };
            run.split_count = 0;
            meter.restart();
            self.end_plan(run);
        }
        fences
    }

    /// Waits until the plan of `tail` has `count` nodes, or until its claims have failed. A few nodes come
    /// sooner from the stock of the allocator, unless readers already follow the plan.
    async fn wait_for_extents(self: &Rc<Self>, tail: Pointer, count: usize) {
        let is_missing = |run: &&mut Run| {
            !run.has_nodes(count) && run.plan.as_ref().is_some_and(|plan| plan.needs_nodes(count))
        };
        match self.runs.borrow_mut().get_mut(&tail).filter(is_missing) {
            Some(run) => self.claim_extents(tail, run, count),
            None => return,
        }
        let is_finished =
            |run: &Run| run.claim_count == 0 || run.plan.is_none() || run.has_nodes(count);
        self.claim_finished
            .wait_until(|| self.runs.borrow().get(&tail).is_none_or(is_finished))
            .await;
    }

    /// Cuts `tail` at `fences`. Also returns the locks of their nodes, if the plan has enough.
    fn advance_plan(
        self: &Rc<Self>,
        range: &HotRange,
        tail: &Node,
        fences: &[Bytes],
    ) -> Option<(PlannedSplit, Vec<RequestedLock>)> {
        let (mut runs, mut meter) = (self.runs.borrow_mut(), range.meter.borrow_mut());
        let (run, max_entries) = (runs.get_mut(&range.tail)?, self.worker.options.max_node_entries);
        let (plan, has_nodes) = (run.plan.as_ref()?, run.has_nodes(fences.len()));
        let parts = split_at_fences(tail, fences, plan.get_capacity().geometry, max_entries);
        let mut split = PlannedSplit { parts, nodes: Vec::new(), forecast: None };
        meter.request_sample(plan.get_leaf_entry_count());
        let first_count = tail.entries.count_below_fence(&fences[0]);
        if meter.needs_sample(first_count) {
            meter.sample_spacing(&tail.copy_part(0..first_count, &tail.low, &fences[0]));
        }
        if !has_nodes && plan.has_begun() {
            self.end_plan(run);
            return Some((split, Vec::new()));
        }
        let node_count = if has_nodes { fences.len() } else { 0 };
        self.request_locks(run, node_count, true);
        let locks = run.locks.drain(..node_count).collect();
        let plan = run.plan.as_mut()?;
        plan.advance(tail, fences, has_nodes, &mut meter.leaves, self.fabric.get_time());
        split.forecast = plan.create_forecast();
        range
            .forecast_entry_count
            .set(split.forecast.as_ref().map(|_| plan.get_leaf_entry_count()));
        range.split_limit.replace(plan.estimate_fence(self.max_leaf_count / 4));
        self.claim_extents(range.tail, run, 0);
        self.lock_ahead(run);
        Some((split, locks))
    }

    /// Claims the nodes that `run` will need after its next `count` leaves, and for those.
    fn claim_extents(self: &Rc<Self>, tail: Pointer, run: &mut Run, count: usize) {
        let is_useful = |plan: &&TailPlan| plan.leaves_per_second >= MIN_LEAVES_PER_SECOND;
        let Some(plan) = run.plan.as_ref().filter(is_useful).filter(|_| !self.is_closing.get())
        else {
            return;
        };
        let (extent_count, leaf_count) = plan.get_missing_extents(count);
        let neighbor =
            (plan.leaves_per_second <= MAX_COLOCATED_LEAVES_PER_SECOND).then_some(tail.node);
        for _ in run.claim_count..extent_count {
            let forecaster = self.clone();
            let claim = async move {
                let extent = forecaster.allocator.claim_extent(leaf_count, neighbor).await;
                forecaster.add_extent(tail, extent);
            };
            self.spawner.spawn(Purpose::Allocation.instrument(claim));
        }
        run.claim_count = run.claim_count.max(extent_count);
    }

    fn add_extent(&self, tail: Pointer, extent: Option<(Pointer, usize)>) {
        let mut runs = self.runs.borrow_mut();
        let run = runs.get_mut(&tail).expect("a run stays while it has a claim in flight");
        run.claim_count -= 1;
        self.claim_finished.notify_all();
        let Some((first, count)) = extent else { return };
        match run.plan.as_mut() {
            Some(plan) => plan.add_extent(first, count),
            None => self.allocator.free_extent(first, count),
        }
        self.lock_ahead(run);
    }

    fn lock_ahead(&self, run: &mut Run) {
        let Some(plan) = &run.plan else { return };
        let duration =
            MIN_LOCK_AHEAD_TIME.max(self.fabric.get_peak_round_trip() * LOCK_AHEAD_ROUND_TRIPS);
        let count = 2 + plan.count_leaves(duration);
        self.request_locks(run, count, false);
    }

    /// Requests the locks of the next `count` nodes of `run`, as far as it has nodes. Unless a split
    /// `is_waiting` for them, it stops at one without a permit.
    fn request_locks(&self, run: &mut Run, count: usize, is_waiting: bool) {
        let _purpose = Purpose::Allocation.enter();
        while run.locks.len() < count
            && let Some(pointer) =
                run.plan.as_ref().and_then(|plan| plan.get_pointer(run.locks.len()))
            && let permit =
                self.permits[self.session.get_primary_index(pointer.node)].try_acquire(1)
            && (permit.is_some() || is_waiting)
        {
            run.locks.push_back((self.allocator.start_lock(pointer), permit));
        }
    }

    /// Frees the unused nodes of the plan of `run`.
    fn end_plan(&self, run: &mut Run) {
        let (Some(plan), locks) = (run.plan.take(), std::mem::take(&mut run.locks)) else { return };
        run.range.upgrade().inspect(|range| range.forget_plan());
        for pointer in (locks.len()..).map_while(|offset| plan.get_pointer(offset)) {
            self.allocator.finalize_claim(pointer, NodeState::Free);
        }
        let allocator = self.allocator.clone();
        self.spawner.spawn(async move {
            let (nodes, _permits): (Vec<_>, Vec<_>) = locks.into_iter().unzip();
            allocator.return_unused(allocator.finish_locks(nodes).await.into_iter().flatten());
        });
    }

    /// Ends the plans for which `should_end` holds, and forgets their runs.
    fn end_plans(&self, should_end: impl Fn(&Run) -> bool) {
        self.runs.borrow_mut().retain(|_, run| {
            let is_ended = should_end(run);
            if is_ended {
                self.end_plan(run);
            }
            !is_ended || run.claim_count > 0
        });
    }

    /// Ends the plan of `tail`, and returns its forecast.
    pub(super) fn take_forecast(&self, tail: Pointer) -> Option<Forecast> {
        let mut runs = self.runs.borrow_mut();
        let run = runs.get_mut(&tail)?;
        let forecast = run.plan.as_ref()?.create_forecast();
        self.end_plan(run);
        forecast
    }

    /// Frees all planned nodes, because nodes are scarce or the session is closing.
    pub(super) fn end_all_plans(&self) {
        self.end_plans(|_| true);
    }

    async fn tidy_periodically(self: Rc<Self>) {
        while !self.runs.borrow().is_empty() {
            self.fabric.sleep(TIDY_INTERVAL).await;
            let now = self.fabric.get_time();
            let idle_time = TIDY_INTERVAL.max(self.fabric.get_peak_round_trip() * IDLE_ROUND_TRIPS);
            let is_active = |range: Rc<HotRange>| {
                // A tail that waits for the senders behind it has no inserts of its own.
                let is_recent = |time| now - time < idle_time;
                range.successor.get().is_none()
                    && (is_recent(range.meter.borrow().last_insert_at)
                        || range
                            .merge
                            .borrow()
                            .as_ref()
                            .is_some_and(|it| it.updated_at.is_some_and(is_recent)))
            };
            self.end_plans(|run| !run.range.upgrade().is_some_and(is_active));
        }
        self.is_tidying.set(false);
    }
}
