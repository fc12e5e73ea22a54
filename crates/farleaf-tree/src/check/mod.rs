//! The structure check: a read-only verification of the tree, both replicas and the allocator.
//!
//! It takes no lock, so beside writers it sees states that never existed at one moment. Each
//! anomaly is therefore only a [`Finding`], and the work that produced it runs again from the root.
//! A finding becomes a problem when several consecutive rounds yield the same evidence.

mod allocation;
mod levels;
mod reader;
mod report;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, LeaseId};
use farleaf_membership::{JoinError, Joiner, Lease, PoolIdentity};
use farleaf_pool::layout::{GROUP_NODES, NodeId};
use fixedbitset::FixedBitSet;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use self::levels::{Bounds, Span};
pub use self::report::{CheckOptions, CheckReport, Problem, ProblemKind};
use crate::lost_ranges::read_current_record;

/// The number of consecutive rounds in which a finding must be the same.
const CONFIRMATION_COUNT: u32 = 3;
const MAX_ROUNDS: u32 = 12;
const ROUND_DELAY: Duration = Duration::from_millis(20);
/// Further findings of one round count as unverified.
const MAX_FINDINGS: usize = 100_000;
/// The number of times that a check starts again because the configuration changed.
const MAX_RESTARTS: u32 = 8;
const RESTART_DELAY: Duration = Duration::from_millis(200);

/// Verifies the pool that `addresses` lead to. Every member must be reachable.
///
/// It reads both replicas of every linked node once. Its memory is two bits per node of the pool.
pub async fn check_pool(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    options: CheckOptions,
) -> Result<CheckReport, JoinError> {
    check_identified_pool(fabric, addresses, PoolIdentity::default(), options).await
}

/// As [`check_pool`]. All calls with clones of `identity` verify one pool.
pub async fn check_identified_pool(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    identity: PoolIdentity,
    options: CheckOptions,
) -> Result<CheckReport, JoinError> {
    fabric.enable_flow_control();
    let joiner = Joiner::with_identity(fabric.clone(), addresses.to_vec(), identity);
    for _ in 0..MAX_RESTARTS {
        match check_one_epoch(&joiner, options).await {
            Err(JoinError::Reconfiguring) => fabric.sleep(RESTART_DELAY).await,
            result => return result,
        }
    }
    check_one_epoch(&joiner, options).await
}

async fn check_one_epoch(joiner: &Joiner, options: CheckOptions) -> Result<CheckReport, JoinError> {
    let lease = joiner.observe_pool().await?;
    let check = async { Checker::new(&lease, options).await?.run().await };
    let report = lease.run_with_heartbeats(check).await;
    lease.release().await;
    report?
}

/// A unit of the check.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    /// Verifies an allocation table and the lock words of its group.
    Table(NodeId),
    /// Verifies the nodes of every level that overlap these bounds.
    Range(Rc<Bounds>),
    /// Verifies one child of a parent, as part of the `Range` with these bounds.
    Span(Box<Span>, Rc<Bounds>),
    /// Looks for leaks among the nodes of a table that the traversal did not reach.
    Leaks(NodeId),
}

/// An anomaly that a concurrent writer may explain.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Finding {
    problem: Problem,
    /// Differs between rounds unless the anomaly is the same.
    evidence: u64,
}

struct Checker<'a> {
    lease: &'a Lease,
    options: CheckOptions,
    has_complete_backup: Vec<bool>,
    live_leases: RefCell<BTreeSet<LeaseId>>,
    /// By node: whether it is counted in the report, so that a later round skips it.
    is_counted: RefCell<FixedBitSet>,
    /// By node: whether it was allocated before the traversal, and has not been reached.
    is_leak_candidate: RefCell<FixedBitSet>,
    /// A stack, so that the traversal is depth-first and its memory bounded.
    pending: RefCell<Vec<Work>>,
    /// The findings of this round, each with the work that repeats it.
    findings: RefCell<BTreeMap<Finding, Work>>,
    report: RefCell<CheckReport>,
}

impl<'a> Checker<'a> {
    async fn new(lease: &'a Lease, options: CheckOptions) -> Result<Self, JoinError> {
        let configuration = &lease.configuration;
        let node_count = configuration.shards.len() << configuration.geometry.shard_shift;
        Ok(Self {
            lease,
            options,
            has_complete_backup: lease.find_complete_backups().await?,
            live_leases: RefCell::new(lease.list_live_leases().await?),
            is_counted: RefCell::new(FixedBitSet::with_capacity(node_count)),
            is_leak_candidate: RefCell::new(FixedBitSet::with_capacity(node_count)),
            pending: RefCell::default(),
            findings: RefCell::default(),
            report: RefCell::default(),
        })
    }

    async fn run(self) -> Result<CheckReport, JoinError> {
        let node_count = self.is_counted.borrow().len() as u32;
        let tables = (0..node_count).step_by(GROUP_NODES as usize).map(NodeId);
        let tables = tables.filter(|&table| self.is_in_part(table));
        self.run_rounds(tables.clone().map(Work::Table).collect()).await;
        self.run_rounds(vec![Work::Range(Rc::default())]).await;
        for pointer in read_current_record(self.lease).await?.pointers {
            self.mark_counted(pointer.node);
        }
        self.live_leases.replace(self.lease.list_live_leases().await?);
        let has_candidate = |table: &NodeId| {
            let nodes = table.0 as usize..(table.0 + GROUP_NODES) as usize;
            self.is_leak_candidate.borrow().contains_any_in_range(nodes)
        };
        self.run_rounds(tables.filter(has_candidate).map(Work::Leaks).collect()).await;

        let mut report = self.report.take();
        report.degraded_shards = self.has_complete_backup.iter().filter(|&&it| !it).count() as u64;
        Ok(report)
    }

    /// Returns whether this part of the check is responsible for `node`.
    fn is_in_part(&self, node: NodeId) -> bool {
        node.0 / GROUP_NODES % self.options.part_count == self.options.part_index
    }

    /// Returns whether `node` is seen for the first time.
    fn mark_counted(&self, node: NodeId) -> bool {
        self.is_leak_candidate.borrow_mut().remove(node.0 as usize);
        !self.is_counted.borrow_mut().put(node.0 as usize)
    }

    fn add_finding(&self, work: &Work, problem: Problem, evidence: u64) {
        let mut findings = self.findings.borrow_mut();
        if findings.len() < MAX_FINDINGS {
            findings.insert(Finding { problem, evidence }, work.clone());
        } else {
            self.report.borrow_mut().unverified_findings += 1;
        }
    }

    /// Has `work` run again, for an anomaly that proves nothing however often it repeats.
    fn add_inconclusive_finding(&self, work: &Work, problem: Problem) {
        self.add_finding(work, problem, self.lease.fabric.generate_random());
    }

    /// Runs `work`, and then the work of its findings until each has vanished or is confirmed.
    async fn run_rounds(&self, mut work: Vec<Work>) {
        let fabric = &self.lease.fabric;
        let (mut sighting_counts, mut confirmed) = (BTreeMap::new(), BTreeSet::new());
        for round in 1..=MAX_ROUNDS {
            self.run_work(work).await;
            let earlier_counts = std::mem::take(&mut sighting_counts);
            let mut repeated = BTreeSet::new();
            for (finding, work) in self.findings.take() {
                let count = earlier_counts.get(&finding).unwrap_or(&0) + 1;
                if confirmed.contains(&finding.problem) {
                    continue;
                } else if count == CONFIRMATION_COUNT {
                    confirmed.insert(finding.problem.clone());
                    self.report.borrow_mut().add_problem(finding.problem);
                } else {
                    sighting_counts.insert(finding, count);
                    repeated.insert(work);
                }
            }
            if repeated.is_empty() {
                return;
            }
            fabric.count_event("check_round_repeated");
            fabric.sleep((ROUND_DELAY + 4 * fabric.get_round_trip()) * round).await;
            work = repeated.into_iter().collect();
        }
        self.report.borrow_mut().unverified_findings += sighting_counts.len() as u64;
    }

    async fn run_work(&self, work: Vec<Work>) {
        self.pending.replace(work);
        let mut running = FuturesUnordered::new();
        loop {
            while running.len() < self.options.concurrency.get()
                && let Some(work) = self.pending.borrow_mut().pop()
            {
                running.push(async move {
                    match &work {
                        Work::Table(table) => self.check_table(*table).await,
                        Work::Range(bounds) => self.check_span(&Span::for_root(), bounds).await,
                        Work::Span(span, bounds) => self.check_span(span, bounds).await,
                        Work::Leaks(table) => self.check_leaks(*table).await,
                    }
                });
            }
            if running.next().await.is_none() {
                return;
            }
        }
    }
}
