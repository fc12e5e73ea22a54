//! Counts by name.

use std::collections::BTreeMap;

use crate::units::format_count;

/// Named totals, such as `frame_count`.
pub(crate) type Counters = BTreeMap<String, u64>;

pub(crate) fn add_counters(sums: &mut Counters, counters: Counters) {
    for (name, count) in counters {
        *sums.entry(name).or_default() += count;
    }
}

pub(crate) fn subtract_counters(mut counters: Counters, baseline: &Counters) -> Counters {
    for (name, count) in &mut counters {
        *count = count.saturating_sub(baseline.get(name).copied().unwrap_or(0));
    }
    counters
}

/// Formats named counts as a list, such as `commits 1.25M, splits 30`.
pub(crate) fn join_counts<'a>(counts: impl Iterator<Item = (&'a String, &'a u64)>) -> String {
    let counts = counts.map(|(name, &count)| format!("{name} {}", format_count(count as f64)));
    counts.collect::<Vec<_>>().join(", ")
}
