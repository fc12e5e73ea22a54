//! Cuts the rest of a long scan into ranges of about one page, which can be read in parallel.
//!
//! The cuts are extrapolated from the keys of the last page. The ranges always partition their input,
//! so a bad estimate costs time only.

use std::mem;
use std::ops::{Bound, RangeBounds};

use farleaf_tree::{Bytes, Entries, KeyRange, MAX_KEY_BYTES};

/// The step is the median over this many parts of the page, which ignores a gap between key runs.
const SAMPLE_COUNT: usize = 9;
/// A range is this many samples wide, so that it usually fits in one page.
const SAMPLES_PER_RANGE: u128 = 8;
/// Bytes of the common prefix that remain part of a coordinate, to take the carry of an addition.
const CARRY_BYTES: usize = 4;

/// Cuts `rest`, which follows the non-empty `page`, into at most `max_count` ranges in scan order.
pub(super) fn partition_range(
    mut rest: KeyRange,
    page: &Entries,
    is_reverse: bool,
    max_count: usize,
) -> Vec<KeyRange> {
    let mut ranges = Vec::new();
    for cut in extrapolate_keys(page, is_reverse).take(max_count.saturating_sub(1)) {
        if !(rest.start.as_ref(), rest.end.as_ref()).contains(&cut) {
            break;
        }
        let (below, above) = (Bound::Excluded(cut.clone()), Bound::Included(cut));
        ranges.push(match is_reverse {
            false => KeyRange { start: mem::replace(&mut rest.start, above), end: below },
            true => KeyRange { start: above, end: mem::replace(&mut rest.end, below) },
        });
    }
    ranges.push(rest);
    ranges
}

/// Returns the keys at which the following pages would end if they were as dense as `page`.
fn extrapolate_keys(page: &Entries, is_reverse: bool) -> impl Iterator<Item = Bytes> {
    let (first_key, last_key) = (page.get_key(0), page.get_key(page.len() - 1));
    let common_length =
        first_key.iter().zip(last_key).take_while(|(left, right)| left == right).count();
    let prefix = &last_key[..common_length.saturating_sub(CARRY_BYTES)];
    let get_coordinate = |sample: usize| {
        let suffix = &page.get_key((page.len() - 1) * sample / SAMPLE_COUNT)[prefix.len()..];
        u128::from_be_bytes(std::array::from_fn(|index| suffix.get(index).copied().unwrap_or(0)))
    };
    let mut spans: [u128; SAMPLE_COUNT] =
        std::array::from_fn(|sample| get_coordinate(sample).abs_diff(get_coordinate(sample + 1)));
    spans.sort_unstable();
    let step = spans[SAMPLE_COUNT / 2].saturating_mul(SAMPLES_PER_RANGE);
    let advance = if is_reverse { u128::checked_sub } else { u128::checked_add };
    std::iter::successors(Some(get_coordinate(SAMPLE_COUNT)), move |&coordinate| {
        advance(coordinate, step)
    })
    .skip(1)
    .map(|coordinate| {
        prefix.iter().copied().chain(coordinate.to_be_bytes()).take(MAX_KEY_BYTES).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{IntoKeyRange, keys};

    fn create_page(keys: &[Bytes]) -> Entries {
        let mut page = Entries::default();
        keys.iter().for_each(|key| page.push(key, b""));
        page
    }

    fn select_keys<'a>(keys: &'a [Bytes], range: &KeyRange) -> Vec<&'a Bytes> {
        keys.iter()
            .filter(|&key| (range.start.as_ref(), range.end.as_ref()).contains(key))
            .collect()
    }

    #[test]
    fn cuts_evenly_spaced_keys_into_pages_despite_a_gap() {
        let create_key = |index: u64| keys::encode(&(u16::from(index > 100), index * 1000));
        let keys: Vec<_> = (0..10_000).map(create_key).collect();
        let ranges =
            partition_range((&keys[901]..).into_key_range(), &create_page(&keys[..901]), false, 4);
        let counts: Vec<_> = ranges.iter().map(|range| select_keys(&keys, range).len()).collect();
        assert_eq!(counts, [800, 800, 800, 6699]);
    }

    #[test]
    fn ranges_hold_each_key_once_and_in_order() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut cut_count = 0;
        for _ in 0..5_000 {
            let prefix = vec![random.u8(..); [0, 3, 20, MAX_KEY_BYTES - 3][random.usize(..4)]];
            let mut generate_key = |_| {
                let suffix =
                    (0..random.usize(..4)).map(|_| [0, 1, 2, 0x80, 0xff][random.usize(..5)]);
                prefix.iter().copied().chain(suffix).collect()
            };
            let keys =
                std::collections::BTreeSet::<Bytes>::from_iter((0..100).map(&mut generate_key));
            let (mut keys, is_reverse) = (Vec::from_iter(keys), random.bool());
            if is_reverse {
                keys.reverse();
            }
            let page_length = random.usize(1..keys.len() / 2);
            let end = random.usize(page_length..keys.len());
            let (near, far) =
                (Bound::Excluded(&keys[page_length - 1]), Bound::Included(&keys[end]));
            let rest = if is_reverse { (far, near) } else { (near, far) }.into_key_range();
            let ranges = partition_range(rest, &create_page(&keys[..page_length]), is_reverse, 5);
            let selected = ranges.iter().flat_map(|range| select_keys(&keys, range));
            assert!(selected.eq(&keys[page_length..=end]));
            cut_count += ranges.len() - 1;
        }
        assert!(cut_count > 5_000, "cut_count is {cut_count}");
    }
}
