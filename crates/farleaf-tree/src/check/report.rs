//! The options and the result of the structure check.

use std::fmt;
use std::num::{NonZeroU32, NonZeroUsize};

use farleaf_pool::layout::NodeId;
use serde::{Deserialize, Serialize};

/// A report lists at most this many problems, and counts the rest.
const MAX_LISTED_PROBLEMS: usize = 100;

/// How [`check_pool`](crate::check_pool) runs.
#[derive(Clone, Copy, Debug)]
pub struct CheckOptions {
    /// The number of parts that threads or machines share. Each part reads all inner nodes and its
    /// share of the leaves and tables. [`CheckReport::merge`] combines their reports.
    pub part_count: NonZeroU32,
    /// The part to check, below `part_count`.
    pub part_index: u32,
    /// The number of nodes that are being read at any time, at 8 KiB each.
    pub concurrency: NonZeroUsize,
}

impl Default for CheckOptions {
    fn default() -> Self {
        let concurrency = NonZeroUsize::new(1024).expect("1024 is not 0");
        Self { part_count: NonZeroU32::MIN, part_index: 0, concurrency }
    }
}

/// The rule that a [`Problem`] breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// A link leads to something other than a valid node of that generation.
    UnreadableNode,
    /// The level or a fence of a node disagrees with its parent or its right sibling.
    Fence,
    /// A left link does not lead to the node that the parents name.
    LeftLink,
    /// Entries are out of order, outside their fences or malformed.
    Entries,
    /// The overflow nodes of a value do not match its key or its length.
    Overflow,
    /// The replicas of an unlocked node differ.
    ReplicaMismatch,
    /// A backup has a lock word that is not 0.
    BackupLock,
    /// An allocation table contradicts itself.
    Table,
    /// A linked node is free, or allocated under another generation.
    UnallocatedNode,
    /// Nodes are in use according to their table, and are not linked.
    Leak,
}

/// A confirmed violation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Problem {
    /// The rule.
    pub kind: ProblemKind,
    /// The logical address of the node, or of the table that describes the nodes.
    pub node: u32,
    /// The number of nodes that are affected.
    pub node_count: u32,
    /// The details. Keys appear with their bytes escaped.
    pub description: String,
}

impl Problem {
    pub(super) fn new(kind: ProblemKind, node: NodeId, description: impl Into<String>) -> Self {
        Self { kind, node: node.0, node_count: 1, description: description.into() }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "node {}: {}", self.node, self.description)
    }
}

/// The result of [`check_pool`](crate::check_pool).
///
/// `ok`, the problems and `replica_mismatches` are reliable beside writers. The other counts are
/// exact only on a pool without writers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    /// Whether there is no problem. Locks, unfinished splits and merges, and the claims of ended
    /// leases are valid states that recovery removes.
    pub ok: bool,
    /// Keys in the leaves.
    pub entries: u64,
    /// Those of `entries` that belong to an unfinished atomic batch. They may be absent for readers.
    #[serde(default)]
    pub batch_keys: u64,
    /// Linked nodes by level, leaves first.
    pub nodes_by_level: Vec<u64>,
    /// Linked nodes that hold large values.
    pub overflow_nodes: u64,
    /// Locked nodes, without the spare nodes.
    pub locked_nodes: u64,
    /// Locked nodes whose holder is not a live lease.
    pub stale_locks: u64,
    /// Nodes that only a left link leads to.
    pub unfinished_splits: u64,
    /// Separators that are marked for a merge.
    pub unfinished_merges: u64,
    /// Allocated nodes that are not linked, without the spare nodes.
    pub leaked_nodes: u64,
    /// Leaked nodes that an ended lease has claimed. Recovery frees them.
    pub unsettled_nodes: u64,
    /// Nodes that a live lease has claimed and not linked.
    pub spare_nodes: u64,
    /// Unlocked nodes and tables whose replicas differ.
    pub replica_mismatches: u64,
    /// Shards without a complete backup. Their replicas were not compared.
    pub degraded_shards: u64,
    /// Anomalies that neither vanished nor stayed the same, because their nodes kept changing or
    /// were locked.
    pub unverified_findings: u64,
    /// The number of problems.
    pub problem_count: u64,
    /// The first problems.
    pub problems: Vec<Problem>,
}

impl Default for CheckReport {
    /// Returns the report that [`CheckReport::merge`] starts from.
    fn default() -> Self {
        Self {
            ok: true,
            entries: 0,
            batch_keys: 0,
            nodes_by_level: Vec::new(),
            overflow_nodes: 0,
            locked_nodes: 0,
            stale_locks: 0,
            unfinished_splits: 0,
            unfinished_merges: 0,
            leaked_nodes: 0,
            unsettled_nodes: 0,
            spare_nodes: 0,
            replica_mismatches: 0,
            degraded_shards: 0,
            unverified_findings: 0,
            problem_count: 0,
            problems: Vec::new(),
        }
    }
}

impl CheckReport {
    /// Adds the report of another part of the same check.
    pub fn merge(&mut self, other: Self) {
        self.ok &= other.ok;
        self.entries += other.entries;
        self.batch_keys += other.batch_keys;
        for (level, count) in other.nodes_by_level.into_iter().enumerate() {
            self.count_nodes(level, count);
        }
        self.overflow_nodes += other.overflow_nodes;
        self.locked_nodes += other.locked_nodes;
        self.stale_locks += other.stale_locks;
        self.unfinished_splits += other.unfinished_splits;
        self.unfinished_merges += other.unfinished_merges;
        self.leaked_nodes += other.leaked_nodes;
        self.unsettled_nodes += other.unsettled_nodes;
        self.spare_nodes += other.spare_nodes;
        self.replica_mismatches += other.replica_mismatches;
        self.degraded_shards = self.degraded_shards.max(other.degraded_shards);
        self.unverified_findings += other.unverified_findings;
        self.problem_count += other.problem_count;
        for problem in other.problems {
            // Every part finds the problems of the inner nodes.
            if self.problems.contains(&problem) {
                self.problem_count -= 1;
            } else if self.problems.len() < MAX_LISTED_PROBLEMS {
                self.problems.push(problem);
            }
        }
    }

    pub(super) fn count_nodes(&mut self, level: usize, count: u64) {
        self.nodes_by_level.resize(self.nodes_by_level.len().max(level + 1), 0);
        self.nodes_by_level[level] += count;
    }

    pub(super) fn add_problem(&mut self, problem: Problem) {
        self.ok = false;
        self.problem_count += 1;
        match problem.kind {
            ProblemKind::ReplicaMismatch => self.replica_mismatches += 1,
            ProblemKind::Leak => self.leaked_nodes += u64::from(problem.node_count),
            _ => {}
        }
        if self.problems.len() < MAX_LISTED_PROBLEMS {
            self.problems.push(problem);
        }
    }
}
