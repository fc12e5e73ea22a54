//! Checks the replies to `DELRANGE` in the retention partition. Each key there is inserted once, so
//! the counts of a segment add up to its inserted keys minus those that remain.

use std::collections::BTreeMap;

use super::{Promise, Report};
use crate::encoding::{Key, RETENTION_PARTITION, SEGMENT_KEYS, get_partition};
use crate::history::{History, Outcome, Request};

#[derive(Debug, Default)]
struct Segment {
    /// Inserts that may have been applied.
    inserted_count: u64,
    /// The sum of the replies to the range deletes.
    deleted_count: u64,
    /// Keys in the final read-back.
    remaining_count: u64,
    has_unknown_outcome: bool,
}

type Segments = BTreeMap<u64, Segment>;

fn find_segment(segments: &mut Segments, key: Key) -> Option<&mut Segment> {
    (get_partition(key) == RETENTION_PARTITION)
        .then(|| segments.entry(key / SEGMENT_KEYS).or_default())
}

pub fn check_deleted_counts(history: &History, report: &mut Report) {
    let (recorded, read_back) = history.operations.split_at(history.read_back_index);
    let Some(Outcome::Entries(remaining)) = read_back.last().map(|scan| &scan.outcome) else {
        return;
    };
    let mut segments = Segments::new();
    for operation in recorded.iter().filter(|operation| operation.outcome != Outcome::NotApplied) {
        if let Request::Set { key, .. } | Request::DeleteRange(std::ops::Range { start: key, .. }) =
            operation.request
            && let Some(segment) = find_segment(&mut segments, key)
        {
            segment.has_unknown_outcome |= !operation.is_acknowledged();
            segment.inserted_count += u64::from(operation.is_single_key_write());
            if let Outcome::DeletedCount(count) = operation.outcome {
                segment.deleted_count += count;
            }
        }
    }
    for &(key, _) in remaining {
        if let Some(segment) = find_segment(&mut segments, key) {
            segment.remaining_count += 1;
        }
    }
    for (index, segment) in segments {
        let is_exact = !segment.has_unknown_outcome;
        report.add_count("segments with an exact sum of deleted keys", usize::from(is_exact));
        let total_count = segment.deleted_count + segment.remaining_count;
        if total_count > segment.inserted_count || is_exact && total_count < segment.inserted_count
        {
            report.add_violation(Promise::DeletedCount, format!("segment {index:#x}: {segment:?}"));
        }
    }
}
