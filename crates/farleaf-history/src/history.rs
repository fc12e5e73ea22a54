//! Records operations and splits them by key.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::{Bound, RangeBounds};

use rustc_hash::FxHashMap;

use crate::enumerations::Enumerations;
use crate::linearizability::check_key;
use crate::operation::{
    Certainty, Condition, Effect, Interval, Operation, Origin, Outcome, Requirement, ValueId,
};
use crate::ranges::{RangeOperation, RangeSweep};
use crate::snapshots::{check_repeated_reads, synchronize_snapshots};
use crate::violation::{Violation, ViolationKind};

/// A check stops after this many violations.
const MAX_VIOLATIONS: usize = 100;

/// A scan request and the page that answered it.
#[derive(Clone, Debug)]
pub struct ScanPage<K> {
    /// The requested range, lower bound first.
    pub range: (Bound<K>, Bound<K>),
    /// Whether the scan descends.
    pub reverse: bool,
    /// The entries, in the order in which they were returned.
    pub entries: Vec<(K, ValueId)>,
    /// Whether the page claims to reach the end of the range.
    pub is_last: bool,
}

/// The finished operations on an index that started empty. `K` must order as the key bytes do.
/// Failed reads are not recorded.
pub struct History<K> {
    pub(crate) operations: Vec<(K, Operation)>,
    pub(crate) batch_count: u32,
    pub(crate) idempotency_keys: BTreeSet<K>,
    pub(crate) enumerations: Enumerations<K>,
    /// The interval of the creation of each snapshot, by its id.
    snapshots: FxHashMap<u64, Interval>,
    ranges: Vec<RangeOperation<K>>,
    violations: Vec<Violation>,
}

impl<K> Default for History<K> {
    fn default() -> Self {
        let (operations, snapshots, ranges, violations) = Default::default();
        let (idempotency_keys, enumerations) = Default::default();
        Self {
            operations,
            batch_count: 0,
            idempotency_keys,
            enumerations,
            snapshots,
            ranges,
            violations,
        }
    }
}

impl<K: Ord + Clone + Debug> History<K> {
    /// Records a lookup that returned `value`.
    pub fn record_get(&mut self, interval: Interval, key: K, value: Option<ValueId>) {
        self.operations.push((key, Operation::from_read(interval, value, Origin::Get)));
    }

    /// Records a write of `value`, or a delete if it is `None`.
    pub fn record_write(
        &mut self,
        interval: Interval,
        key: K,
        value: Option<ValueId>,
        condition: Condition,
        outcome: Outcome,
    ) {
        let requirement = Requirement::from_condition(condition);
        let effect = Effect::from_state(value);
        let write = Operation::from_write(interval, requirement, effect, outcome, Origin::Write);
        let operation = match outcome {
            Outcome::NotApplied | Outcome::Unknown | Outcome::Interrupted => write,
            Outcome::Written { applied, existed, previous } => {
                let Some(requirement) =
                    Requirement::from_response(condition, applied, existed, previous)
                else {
                    let details = format!("key {key:?}, {interval:?}: {condition:?}, {outcome:?}");
                    return self.report(ViolationKind::ContradictoryResponse, details);
                };
                if !applied {
                    let unapplied = Operation { certainty: Certainty::NotApplied, ..write };
                    self.operations.push((key.clone(), unapplied));
                }
                let effect = if applied { write.effect } else { Effect::None };
                Operation { requirement, effect, ..write }
            }
        };
        self.operations.push((key, operation));
    }

    /// Records one page of a scan. For a page of a stream, `interval` starts with the stream.
    pub fn record_scan(&mut self, interval: Interval, page: ScanPage<K>) {
        let ScanPage { mut range, reverse, mut entries, is_last } = page;
        if reverse {
            entries.reverse();
        }
        let is_well_formed = entries.is_sorted_by(|left, right| left.0 < right.0)
            && entries.iter().all(|(key, _)| range.contains(key))
            && (is_last || !entries.is_empty());
        if !is_well_formed {
            let details = format!("{interval:?}, range {range:?}, is_last {is_last}: {entries:?}");
            return self.report(ViolationKind::MalformedPage, details);
        }
        match (is_last, reverse) {
            (true, _) => {}
            (false, true) => range.0 = Bound::Included(entries[0].0.clone()),
            (false, false) => range.1 = Bound::Included(entries[entries.len() - 1].0.clone()),
        }
        let origin = Origin::Scan(self.ranges.len() as u32);
        let operation = Operation::from_read(interval, None, origin);
        self.ranges.push(RangeOperation { range, operation, snapshot: None });
        let to_read = |(key, value)| (key, Operation::from_read(interval, Some(value), origin));
        self.operations.extend(entries.into_iter().map(to_read));
    }

    /// Records the creation of the snapshot `id`. It precedes the records of its reads.
    pub fn record_snapshot(&mut self, interval: Interval, id: u64) {
        self.snapshots.insert(id, interval);
    }

    /// Records a lookup in the snapshot `id`.
    pub fn record_snapshot_get(&mut self, id: u64, key: K, value: Option<ValueId>) {
        let range = (Bound::Included(key.clone()), Bound::Included(key.clone()));
        let entries = Vec::from_iter(value.map(|value| (key, value)));
        self.record_snapshot_scan(id, ScanPage { range, reverse: false, entries, is_last: true });
    }

    /// Records one page of a scan of the snapshot `id`.
    pub fn record_snapshot_scan(&mut self, id: u64, page: ScanPage<K>) {
        let index = self.ranges.len();
        self.record_scan(self.snapshots[&id], page);
        self.ranges[index..].iter_mut().for_each(|scan| scan.snapshot = Some(id));
    }

    /// Records a range delete. `outcome` applies to each key, and the fields of
    /// [`Outcome::Written`] are ignored.
    pub fn record_delete_range(
        &mut self,
        interval: Interval,
        range: (Bound<K>, Bound<K>),
        outcome: Outcome,
    ) {
        if outcome != Outcome::NotApplied {
            let (requirement, origin) = (Requirement::Any, Origin::DeleteRange);
            let operation =
                Operation::from_write(interval, requirement, Effect::Delete, outcome, origin);
            self.ranges.push(RangeOperation { range, operation, snapshot: None });
        }
    }

    pub(crate) fn report(&mut self, kind: ViolationKind, details: String) {
        if self.violations.len() < MAX_VIOLATIONS {
            self.violations.push(Violation { kind, details });
        }
    }

    /// Checks the history, and returns at most one violation per key and 100 in all.
    pub fn find_violations(mut self) -> Vec<Violation> {
        self.operations.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        self.unify_records();
        self.synchronize_batches();
        self.synchronize_read_only_batches();
        synchronize_snapshots(&mut self.snapshots, &mut self.operations, &mut self.ranges);
        let mut sweep = RangeSweep::new(&self.ranges);
        let mut operations = Vec::new();
        for group in self.operations.chunk_by(|left, right| left.0 == right.0) {
            if self.violations.len() >= MAX_VIOLATIONS {
                return self.violations;
            }
            let key = &group[0].0;
            operations.clear();
            operations.extend(group.iter().map(|(_, operation)| *operation));
            sweep.add_operations(key, &mut operations);
            let result = self
                .enumerations
                .check_key(key, &operations)
                .and_then(|()| check_repeated_reads(&self.ranges, &operations))
                .and_then(|()| check_key(&mut operations));
            if let Err(Violation { kind, details }) = result {
                self.violations
                    .push(Violation { kind, details: format!("key {key:?}: {details}") });
            }
        }
        self.violations.extend(self.enumerations.list_violations());
        self.violations.truncate(MAX_VIOLATIONS);
        self.violations
    }
}
