//! Positions that are close to a Poisson process of rate 1, with random access by index.
//!
//! The arrivals of a Poisson process within an interval are sorted uniform numbers. Each *group* of
//! consecutive indexes takes one of a few precomputed *patterns* of such numbers.

use std::sync::LazyLock;

use crate::hash::{HashStream, mix};

const GROUP_LENGTH: u64 = 1024;
const PATTERN_COUNT: u64 = 64;
/// The unit of the offsets in a pattern.
const OFFSET_UNIT: f64 = GROUP_LENGTH as f64 / (1u64 << 32) as f64;
/// No position is farther than this from its index.
pub(super) const MAX_DISPLACEMENT: u64 = 64;
/// The indexes around a position among which the first one above it is.
const WINDOW_LENGTH: usize = 2 * MAX_DISPLACEMENT as usize;

type Pattern = [u32; GROUP_LENGTH as usize];

static PATTERNS: LazyLock<Vec<Pattern>> = LazyLock::new(|| {
    let create_pattern = |number| {
        let hashes = HashStream::new(0, number);
        let mut pattern: Pattern =
            std::array::from_fn(|position| (hashes.get_word(position as u64) >> 32) as u32);
        pattern.sort_unstable();
        pattern
    };
    (0..PATTERN_COUNT).map(create_pattern).collect()
});

/// Returns the first index of the group of `index`, and its pattern.
#[inline]
fn get_group(depot_hash: u64, index: u64) -> (u64, &'static Pattern) {
    let first_index = index - index % GROUP_LENGTH;
    let number = mix(depot_hash.wrapping_add(first_index)) % PATTERN_COUNT;
    (first_index, &PATTERNS[number as usize])
}

/// Returns the position of `index`. It never decreases with `index`.
#[inline(always)]
pub(super) fn get_position(depot_hash: u64, index: u64) -> f64 {
    let (first_index, pattern) = get_group(depot_hash, index);
    first_index as i64 as f64 + f64::from(pattern[(index - first_index) as usize]) * OFFSET_UNIT
}

/// Returns the number of indexes whose position is below `position`, or slightly fewer.
pub(super) fn count_below(depot_hash: u64, position: f64) -> u64 {
    let (first_index, pattern) = get_group(depot_hash, position as u64);
    let offset = ((position - first_index as f64) / OFFSET_UNIT) as u32;
    let nearest = (position as u64 - first_index) as usize;
    let start =
        nearest.saturating_sub(MAX_DISPLACEMENT as usize).min(pattern.len() - WINDOW_LENGTH);
    // A count vectorizes, and has none of the dependent loads of a binary search.
    let window = pattern[start..][..WINDOW_LENGTH].iter();
    first_index
        + start as u64
        + u64::from(window.map(|&other| u32::from(other < offset)).sum::<u32>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_pattern_exceeds_the_maximum_displacement() {
        for (index, &offset) in PATTERNS.iter().flat_map(|pattern| pattern.iter().enumerate()) {
            let displacement = f64::from(offset) * OFFSET_UNIT - index as f64;
            assert!(displacement.abs() < MAX_DISPLACEMENT as f64, "{displacement} at {index}");
        }
    }

    #[test]
    fn gaps_are_exponential() {
        let get_gap = |index| get_position(7, index + 1) - get_position(7, index);
        let gaps: Vec<_> = (0..100_000).map(get_gap).collect();
        for length in [0.0, 0.1, 1.0, 3.0] {
            let share = gaps.iter().filter(|gap| **gap >= length).count() as f64 / 1e5;
            assert!((share - (-length).exp()).abs() < 0.01, "{share} of the gaps reach {length}");
        }
    }
}
