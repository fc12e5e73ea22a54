//! The plans of the tails that this worker holds, and the claims and locks of their nodes.
//!
//! A tail of a steady run is cut by key span, so that each leaf is nearly full once its late inserts
//! have arrived. Its leaves take consecutive nodes, which are claimed about a second ahead. Readers
//! compute their addresses from the forecast in the tail (journal/newest-keys.md).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use farleaf_fabric::Purpose;
use farleaf_pool::layout::Pointer;
use farleaf_pool::table::NodeState;
use farleaf_pool::{Allocator, PendingNode, SpareNode};

use super::tail_plan::TailPlan;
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
/// Nodes are locked this many round trips before their expected use.
const LOCK_AHEAD_ROUND_TRIPS: u32 = 4;
const MIN_LOCK_AHEAD_TIME: Duration = Duration::from_millis(10);
/// A plan ends if its run has had no insert for this interval, and for this many round trips.
const TIDY_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_ROUND_TRIPS: u32 = 32;
/// After its keys have left a plan, a run goes without one for a number of splits that doubles up to
/// this power of two. A plan that lasts for as many splits resets the number.
const MAX_BACKOFF_SHIFT: u32 = 8;

/// A split that follows a plan.
pub(super) struct PlannedSplit<N = SpareNode> {
    pub(super) parts: Parts,
    /// The nodes of the plan, one for each of its fences.
    pub(super) nodes: Vec<N>,
    /// The fences, if the plan has nodes for them.
    pub(super) fences: Vec<Bytes>,
    pub(super) forecast: Option<Forecast>,
}

impl<N> PlannedSplit<N> {
    pub(super) fn without_nodes(parts: Parts) -> Self {
        Self { parts, nodes: Vec::new(), fences: Vec::new(), forecast: None }
    }
}

/// The state of one tail.
#[derive(Default)]
struct Run {
    range: Weak<HotRange>,
    plan: Option<TailPlan>,
    /// The next nodes of the plan, whose locks have been requested.
    locks: VecDeque<PendingNode>,
    claim_count: usize,
    /// The splits since the last failure, and the recent failures.
    split_count: u32,
    failure_count: u32,
}

pub(super) struct Forecaster {
    context: Rc<Context>,
    allocator: Rc<Allocator>,
    runs: RefCell<BTreeMap<Pointer, Run>>,
    /// The total length of the `locks` of all runs, and its limit.
    lock_count: Cell<usize>,
    max_lock_count: usize,
    is_tidying: Cell<bool>,
}

deref_to_context!(Forecaster);

impl Forecaster {
    pub(super) fn new(
        context: Rc<Context>,
        allocator: Rc<Allocator>,
        max_lock_count: usize,
    ) -> Rc<Self> {
        let (runs, lock_count, is_tidying) = Default::default();
        let forecaster =
            Rc::new(Self { context, allocator, runs, lock_count, max_lock_count, is_tidying });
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
    ) -> Option<PlannedSplit> {
        let PlannedSplit { parts, nodes, fences, forecast } = self.advance_plan(range, tail)?;
        let nodes = Purpose::Allocation.instrument(self.allocator.finish_locks(nodes)).await;
        let nodes: Vec<_> = nodes.into_iter().flatten().collect();
        // A node that a stale writer has locked is left out. No later one may be used then.
        if nodes.len() < fences.len() {
            self.allocator.return_unused(nodes);
            self.end_plan(self.runs.borrow_mut().get_mut(&range.tail)?);
            return None;
        }
        Some(PlannedSplit { parts, nodes, fences, forecast })
    }

    fn advance_plan(
        self: &Rc<Self>,
        range: &Rc<HotRange>,
        tail: &Node,
    ) -> Option<PlannedSplit<PendingNode>> {
        let (mut runs, mut meter) = (self.runs.borrow_mut(), range.meter.borrow_mut());
        let (now, max_entries) = (self.fabric.get_time(), self.worker.options.max_node_entries);
        if !self.is_tidying.replace(true) {
            self.spawner.spawn(self.clone().tidy_periodically());
        }
        let run = runs.entry(range.tail).or_default();
        (run.range, run.split_count) = (Rc::downgrade(range), run.split_count.saturating_add(1));
        range.forecast_entry_count.set(None);
        match run.plan.as_mut().map(|plan| plan.follow_run(tail, &meter, now)) {
            Some(None) => self.end_plan(run),
            Some(Some(true)) => self.fabric.count_event("forecast_revised"),
            _ => {}
        }
        if run.plan.is_none() && run.split_count >= 1 << run.failure_count {
            run.plan = TailPlan::new(tail, &mut meter, max_entries, now);
        }
        let Some(mut fences) = run.plan.as_ref()?.list_fences(tail) else {
            self.fabric.count_event("forecast_failed");
            let is_repeated = run.split_count < 2 << MAX_BACKOFF_SHIFT;
            run.failure_count =
                if is_repeated { MAX_BACKOFF_SHIFT.min(run.failure_count + 1) } else { 0 };
            run.split_count = 0;
            meter.restart();
            self.end_plan(run);
            return None;
        };
        let plan = run.plan.as_ref()?;
        let parts = split_at_fences(tail, &fences, plan.get_capacity().geometry, max_entries);
        meter.request_sample(plan.get_leaf_entry_count());
        let first_count = tail.entries.count_below_fence(&fences[0]);
        if meter.needs_sample(first_count) {
            meter.sample_spacing(&tail.copy_part(0..first_count, &tail.low, &fences[0]));
        }
        let has_nodes = plan.get_pointer(fences.len() - 1).is_some();
        if !has_nodes && plan.has_begun() {
            self.end_plan(run);
            return Some(PlannedSplit::without_nodes(parts));
        }
        let node_count = if has_nodes { fences.len() } else { 0 };
        self.request_locks(run, node_count);
        self.lock_count.update(|count| count - node_count);
        let nodes = run.locks.drain(..node_count).collect();
        let plan = run.plan.as_mut()?;
        plan.advance(tail, &fences, has_nodes, &mut meter.leaves, now);
        let forecast = plan.create_forecast();
        range.forecast_entry_count.set(forecast.as_ref().map(|_| plan.get_leaf_entry_count()));
        self.prepare_nodes(range.tail, run);
        fences.truncate(node_count);
        Some(PlannedSplit { parts, nodes, fences, forecast })
    }

    /// Claims and locks the nodes that `run` will need next.
    fn prepare_nodes(self: &Rc<Self>, tail: Pointer, run: &mut Run) {
        let is_useful = |plan: &&TailPlan| plan.leaves_per_second >= MIN_LEAVES_PER_SECOND;
        let Some(plan) = run.plan.as_ref().filter(is_useful).filter(|_| !self.is_closing.get())
        else {
            return;
        };
        let (extent_count, leaf_count) = plan.get_missing_extents();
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
        self.lock_ahead(run);
    }

    fn add_extent(self: &Rc<Self>, tail: Pointer, extent: Option<(Pointer, usize)>) {
        let mut runs = self.runs.borrow_mut();
        let run = runs.get_mut(&tail).expect("a run stays while it has a claim in flight");
        run.claim_count -= 1;
        let Some((first, count)) = extent else { return };
        match run.plan.as_mut() {
            Some(plan) => plan.add_extent(first, count),
            None => self.allocator.free_extent(first, count),
        }
        self.lock_ahead(run);
    }

    fn lock_ahead(self: &Rc<Self>, run: &mut Run) {
        let Some(plan) = &run.plan else { return };
        let duration =
            MIN_LOCK_AHEAD_TIME.max(self.fabric.get_round_trip() * LOCK_AHEAD_ROUND_TRIPS);
        let count = 2 + (plan.leaves_per_second * duration.as_secs_f64()) as usize;
        let available_count = self.max_lock_count.saturating_sub(self.lock_count.get());
        self.request_locks(run, count.min(run.locks.len() + available_count));
    }

    /// Requests the locks of the next `count` nodes of `run`, as far as it has nodes.
    fn request_locks(&self, run: &mut Run, count: usize) {
        let _purpose = Purpose::Allocation.enter();
        while run.locks.len() < count
            && let Some(pointer) =
                run.plan.as_ref().and_then(|plan| plan.get_pointer(run.locks.len()))
        {
            run.locks.push_back(self.allocator.start_lock(pointer));
            self.lock_count.update(|count| count + 1);
        }
    }

    /// Frees the unused nodes of the plan of `run`.
    fn end_plan(&self, run: &mut Run) {
        let (Some(plan), locks) = (run.plan.take(), std::mem::take(&mut run.locks)) else { return };
        run.range.upgrade().inspect(|range| range.forecast_entry_count.set(None));
        self.lock_count.update(|count| count - locks.len());
        for pointer in (locks.len()..).map_while(|offset| plan.get_pointer(offset)) {
            self.allocator.finalize_claim(pointer, NodeState::Free);
        }
        let allocator = self.allocator.clone();
        self.spawner.spawn(async move {
            allocator
                .return_unused(allocator.finish_locks(locks.into()).await.into_iter().flatten());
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

    /// Frees all planned nodes, because nodes are scarce or the session is closing.
    pub(super) fn end_all_plans(&self) {
        self.end_plans(|_| true);
    }

    async fn tidy_periodically(self: Rc<Self>) {
        while !self.runs.borrow().is_empty() {
            self.fabric.sleep(TIDY_INTERVAL).await;
            let now = self.fabric.get_time();
            let idle_time = TIDY_INTERVAL.max(self.fabric.get_round_trip() * IDLE_ROUND_TRIPS);
            let is_active = |range: Rc<HotRange>| {
                range.successor.get().is_none()
                    && now - range.meter.borrow().last_insert_at < idle_time
            };
            self.end_plans(|run| !run.range.upgrade().is_some_and(is_active));
        }
        self.is_tidying.set(false);
    }
}
