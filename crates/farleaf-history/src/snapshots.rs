//! Ties the reads of a snapshot to one moment.
//!
//! Each is a scan with the interval in which the snapshot was created. That moment is not before the start of any
//! write whose value the snapshot has, so all of its reads get the latest such start. The check of each key then
//! finds a snapshot that has one write and lacks an earlier one.

use rustc_hash::FxHashMap;

use crate::linearizability::list_observed_starts;
use crate::operation::{Interval, Operation, Origin, Requirement};
use crate::ranges::RangeOperation;
use crate::violation::{Violation, ViolationKind};

/// Moves the start of the interval of each of `snapshots`, and gives it to its reads. `operations` must be sorted by key.
pub(crate) fn synchronize_snapshots<K: Ord>(
    snapshots: &mut FxHashMap<u64, Interval>,
    operations: &mut [(K, Operation)],
    ranges: &mut [RangeOperation<K>],
) {
    for group in operations.chunk_by(|left, right| left.0 == right.0) {
        let get_snapshot = |read: &Operation| find_snapshot(ranges, read);
        if !group.iter().any(|(_, operation)| get_snapshot(operation).is_some()) {
            continue;
        }
        let operations = Vec::from_iter(group.iter().map(|(_, operation)| *operation));
        let starts = list_observed_starts(&operations);
        for read in &operations {
            if let (Some(id), Requirement::Equals(value)) = (get_snapshot(read), read.requirement)
                && let (Some(interval), Some(&start)) = (snapshots.get_mut(&id), starts.get(&value))
            {
                interval.start = start.clamp(interval.start, interval.end);
            }
        }
    }
    for (_, read) in operations {
        read.interval = find_snapshot(ranges, read).map_or(read.interval, |id| snapshots[&id]);
    }
    for RangeOperation { operation, snapshot, .. } in ranges {
        operation.interval = snapshot.map_or(operation.interval, |id| snapshots[&id]);
    }
}

fn find_snapshot<K>(ranges: &[RangeOperation<K>], operation: &Operation) -> Option<u64> {
    let Origin::Scan(index) = operation.origin else { return None };
    ranges[index as usize].snapshot
}

/// Checks that all reads of each snapshot among the `operations` of one key agree.
pub(crate) fn check_repeated_reads<K>(
    ranges: &[RangeOperation<K>],
    operations: &[Operation],
) -> Result<(), Violation> {
    let mut first_reads = FxHashMap::default();
    for (id, read) in operations.iter().filter_map(|it| Some((find_snapshot(ranges, it)?, it))) {
        let first = *first_reads.entry(id).or_insert(read);
        if first.requirement != read.requirement {
            let details = format!("snapshot {id:x}: {first}, and {read}");
            return Err(Violation { kind: ViolationKind::ChangedSnapshot, details });
        }
    }
    Ok(())
}
