//! Cuts the rest of a long scan into ranges of about one page, which can be read in parallel.
//!
//! The cuts are extrapolated from the keys of the last page, or taken from the tree if the keys are
//! too uneven for that. The ranges always partition their input, so a bad cut costs time only.

use std::ops::{Bound, RangeBounds};
use std::{mem, vec};

use farleaf_tree::{Bytes, Entries, KeyRange, MAX_KEY_BYTES};
use futures::FutureExt;

use super::inbox::{Inbox, Reply};

/// The step is the median over this many parts of the page, which ignores a gap between key runs.
const SAMPLE_COUNT: usize = 9;
/// Bytes of the common prefix that remain part of a coordinate, to take the carry of an addition.
const CARRY_BYTES: usize = 4;

/// Removes the first keys of `rest`, in scan order, and returns their range. They are about
/// `entry_count` if they are as dense as those of `page`, an earlier page that is not empty. Returns
/// `None` if `rest` is too short or too far from `page`.
pub(super) fn cut_range(
    rest: &mut KeyRange,
    page: &Entries,
    is_reverse: bool,
    entry_count: usize,
) -> Option<KeyRange> {
    let cut = extrapolate_key(get_origin(rest, is_reverse)?, page, is_reverse, entry_count)?;
    cut_at_key(rest, cut, is_reverse)
}

/// Returns the key of the bound at which a scan of `range` starts.
fn get_origin(range: &KeyRange, is_reverse: bool) -> Option<&Bytes> {
    match if is_reverse { &range.end } else { &range.start } {
        Bound::Included(key) | Bound::Excluded(key) => Some(key),
        Bound::Unbounded => None,
    }
}

/// Removes the keys of `rest` up to the fence `cut`, in scan order, and returns their range. Returns
/// `None` if `cut` is not inside `rest`.
pub(super) fn cut_at_key(rest: &mut KeyRange, cut: Bytes, is_reverse: bool) -> Option<KeyRange> {
    let is_inside = (rest.start.as_ref(), rest.end.as_ref()).contains(&cut);
    (is_inside && get_origin(rest, is_reverse) != Some(&cut)).then_some(())?;
    let (below, above) = (Bound::Excluded(cut.clone()), Bound::Included(cut));
    Some(match is_reverse {
        false => KeyRange { start: mem::replace(&mut rest.start, above), end: below },
        true => KeyRange { start: above, end: mem::replace(&mut rest.end, below) },
    })
}

/// The next fences between parents of leaves. The leaves of one parent fill at most about one page.
#[derive(Default)]
pub(super) struct FenceQueue {
    fences: vec::IntoIter<Bytes>,
    reply: Option<Reply<Vec<Bytes>>>,
    /// The tree has named no further fence.
    is_exhausted: bool,
}

impl FenceQueue {
    /// As [`cut_range`], at the next fence. If none is known, it asks `thread` for more and does not
    /// wait for them.
    pub(super) fn cut_range(
        &mut self,
        rest: &mut KeyRange,
        is_reverse: bool,
        thread: &Inbox,
    ) -> Option<KeyRange> {
        if let Some(outcome) = self.reply.as_mut().and_then(FutureExt::now_or_never) {
            (self.fences, self.reply) = (outcome.unwrap_or_default().into_iter(), None);
            self.is_exhausted = self.fences.len() == 0;
        }
        let part = self.fences.find_map(|fence| cut_at_key(rest, fence, is_reverse));
        if self.fences.len() == 0 && self.reply.is_none() && !self.is_exhausted {
            self.reply = Some(thread.request_fences(rest.clone(), is_reverse));
        }
        part
    }
}

/// Returns the key that is `entry_count` entries past `origin` at the density of `page`.
fn extrapolate_key(
    origin: &[u8],
    page: &Entries,
    is_reverse: bool,
    entry_count: usize,
) -> Option<Bytes> {
    let (first_key, last_key) = (page.get_key(0), page.get_key(page.len() - 1));
    let common_length =
        first_key.iter().zip(last_key).take_while(|(left, right)| left == right).count();
    let prefix = &last_key[..common_length.saturating_sub(CARRY_BYTES)];
    let get_coordinate = |suffix: &[u8]| {
        u128::from_be_bytes(std::array::from_fn(|index| suffix.get(index).copied().unwrap_or(0)))
    };
    let get_sample = |sample: usize| {
        get_coordinate(&page.get_key((page.len() - 1) * sample / SAMPLE_COUNT)[prefix.len()..])
    };
    let mut spans: [u128; SAMPLE_COUNT] =
        std::array::from_fn(|sample| get_sample(sample).abs_diff(get_sample(sample + 1)));
    spans.sort_unstable();
    let entry_span = spans[SAMPLE_COUNT / 2] / (page.len() - 1).max(1) as u128;
    let step = entry_span.checked_mul(entry_count as u128)?.checked_mul(SAMPLE_COUNT as u128)?;
    let advance = if is_reverse { u128::checked_sub } else { u128::checked_add };
    let coordinate = advance(get_coordinate(origin.strip_prefix(prefix)?), step)?;
    Some(prefix.iter().copied().chain(coordinate.to_be_bytes()).take(MAX_KEY_BYTES).collect())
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

    /// Cuts `rest` into at most `max_count` ranges that are a little shorter than `page`.
    fn partition_range(
        mut rest: KeyRange,
        page: &Entries,
        is_reverse: bool,
        max_count: usize,
    ) -> Vec<KeyRange> {
        let entry_count = page.len() * 8 / 9;
        let cuts = std::iter::from_fn(|| cut_range(&mut rest, page, is_reverse, entry_count));
        let mut ranges: Vec<_> = cuts.take(max_count - 1).collect();
        ranges.push(rest);
        ranges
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
