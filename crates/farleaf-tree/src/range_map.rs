//! An ordered map from high fences to values, searched by position.
//!
//! It is a two-level sorted array of 128-bit key heads. A search is two branch-free binary
//! searches, and compares whole keys only where heads are equal.

use std::hint::select_unpredictable;

use farleaf_fabric::prefetch;

use crate::key::{HEAD_BYTES, Probe, is_truncated};

const MAX_CHUNK_LENGTH: usize = 32;
/// Searches whose cache misses overlap.
pub(crate) const PREFETCH_GROUP: usize = 16;

struct Item<V> {
    /// The bytes of the fence that follow its head.
    tail: Box<[u8]>,
    value: V,
}

#[repr(C, align(64))]
struct Chunk<V> {
    /// The head of each item, and then `u128::MAX`. A chunk splits before it needs another.
    heads: [u128; MAX_CHUNK_LENGTH - 1],
    items: Box<[Item<V>]>,
}

impl<V> Chunk<V> {
    fn new(heads: &[u128], items: Vec<Item<V>>) -> Box<Self> {
        let heads = std::array::from_fn(|index| heads.get(index).copied().unwrap_or(u128::MAX));
        Box::new(Self { heads, items: items.into() })
    }

    fn get_heads(&self) -> &[u128] {
        &self.heads[..self.items.len()]
    }

    /// Returns the index of the first head that is not below `head`. The comparisons of one step are independent, so
    /// their cache misses overlap.
    #[inline(always)]
    fn search_heads(&self, head: u128) -> usize {
        let count_below = |start: usize, step: usize, count: usize| -> usize {
            (1..=count).map(|it| usize::from(self.heads[start + it * step - 1] < head)).sum()
        };
        let mut index = 8 * count_below(0, 8, 3);
        index += 4 * count_below(index, 4, 1);
        index + count_below(index, 1, 3)
    }
}

pub(crate) struct RangeMap<V> {
    /// The last head of each chunk. No chunk is empty.
    last_heads: Vec<u128>,
    #[expect(clippy::vec_box, reason = "a split moves the later elements")]
    chunks: Vec<Box<Chunk<V>>>,
}

impl<V> Default for RangeMap<V> {
    fn default() -> Self {
        Self { last_heads: Vec::new(), chunks: Vec::new() }
    }
}

/// The index of a chunk and an index in it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor(usize, usize);

impl<V> RangeMap<V> {
    /// Returns the first item whose high fence is right of `probe`.
    #[inline]
    pub(crate) fn seek(&self, probe: Probe<'_>) -> Option<Cursor> {
        let head = probe.get_head();
        let chunk_index = self.last_heads.partition_point(|&last| last < head);
        let chunk = self.chunks.get(chunk_index)?;
        let cursor = Cursor(chunk_index, chunk.search_heads(head));
        if self.has_tie(cursor, probe, head) {
            self.compare_tails(cursor, probe, head)
        } else {
            Some(cursor)
        }
    }

    /// As [`RangeMap::seek`] for up to [`PREFETCH_GROUP`] probes, and calls `prefetch_value` for each result.
    /// It takes one step of all searches at a time, so that their cache misses overlap.
    pub(crate) fn seek_group(
        &self,
        probes: &[Probe<'_>],
        prefetch_value: impl Fn(&V),
    ) -> [Option<Cursor>; PREFETCH_GROUP] {
        let mut results = [None; PREFETCH_GROUP];
        let Some(&last_head) = self.last_heads.last() else { return results };
        let mut searches = [(0, Cursor::default()); PREFETCH_GROUP];
        let searches = &mut searches[..probes.len()];
        searches.iter_mut().zip(probes).for_each(|(search, probe)| search.0 = probe.get_head());
        let mut length = self.last_heads.len();
        while length > 1 {
            let step = length / 2;
            for (head, Cursor(index, _)) in &mut *searches {
                let is_passed = self.last_heads[*index + step - 1] < *head;
                *index = select_unpredictable(is_passed, *index + step, *index);
            }
            length -= step;
        }
        searches.iter().for_each(|(_, cursor)| prefetch(&*self.chunks[cursor.0]));
        for (head, Cursor(chunk_index, index)) in &mut *searches {
            *index = self.chunks[*chunk_index].search_heads(*head);
        }
        for ((result, &probe), &mut (head, cursor)) in results.iter_mut().zip(probes).zip(searches)
        {
            // A result that either branch may produce would pass through memory, and stall on store forwarding.
            if head > last_head || self.has_tie(cursor, probe, head) {
                *result =
                    (head <= last_head).then(|| self.compare_tails(cursor, probe, head)).flatten();
            } else {
                *result = Some(cursor);
                prefetch_value(self.get(cursor));
            }
        }
        results
    }

    /// Returns whether the whole keys decide a search at `cursor`, the first item whose head is not below `head`, that
    /// of `probe`.
    #[inline(always)]
    fn has_tie(&self, cursor: Cursor, probe: Probe<'_>, head: u128) -> bool {
        self.chunks[cursor.0].heads[cursor.1] == head && (!probe.is_below || is_truncated(head))
    }

    #[inline(never)]
    fn compare_tails(&self, cursor: Cursor, probe: Probe<'_>, head: u128) -> Option<Cursor> {
        let tail = probe.key.get(HEAD_BYTES..).unwrap_or_default();
        let is_passed = |item: &Item<V>| !probe.is_before_ordering(tail.cmp(&item.tail));
        let passed_count = self.chunks[cursor.0..].partition_point(|chunk| {
            chunk.get_heads().last() == Some(&head) && chunk.items.last().is_some_and(is_passed)
        });
        let chunk = self.chunks.get(cursor.0 + passed_count)?;
        let start = if passed_count == 0 { cursor.1 } else { 0 };
        let end = chunk.get_heads().partition_point(|&other| other <= head);
        Some(Cursor(
            cursor.0 + passed_count,
            start + chunk.items[start..end].partition_point(is_passed),
        ))
    }

    #[inline]
    pub(crate) fn get(&self, cursor: Cursor) -> &V {
        &self.chunks[cursor.0].items[cursor.1].value
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, cursor: Cursor) -> &mut V {
        &mut self.chunks[cursor.0].items[cursor.1].value
    }

    /// Returns the value of the first high fence that is right of `probe`.
    #[inline]
    pub(crate) fn find(&self, probe: Probe<'_>) -> Option<&V> {
        self.seek(probe).map(|cursor| self.get(cursor))
    }

    #[inline]
    pub(crate) fn find_mut(&mut self, probe: Probe<'_>) -> Option<&mut V> {
        self.seek(probe).map(|cursor| self.get_mut(cursor))
    }

    /// Returns an arbitrary item that depends on `random`.
    pub(crate) fn choose_item(&self, random: u64) -> Option<Cursor> {
        let chunk_index = (random >> 32).checked_rem(self.chunks.len() as u64)? as usize;
        Some(Cursor(chunk_index, random as u32 as usize % self.chunks[chunk_index].items.len()))
    }

    /// Inserts or replaces the value of `high`.
    pub(crate) fn insert(&mut self, high: &[u8], value: V) {
        let head = Probe::below(high).get_head();
        let item = Item { tail: high.get(HEAD_BYTES..).unwrap_or_default().into(), value };
        let Some(last) = self.chunks.last() else {
            self.last_heads.push(head);
            return self.chunks.push(Chunk::new(&[head], vec![item]));
        };
        let end = Cursor(self.chunks.len() - 1, last.items.len());
        let Cursor(chunk_index, index) = self.seek(Probe::below(high)).unwrap_or(end);
        let chunk = &mut self.chunks[chunk_index];
        if chunk.get_heads().get(index) == Some(&head) && chunk.items[index].tail == item.tail {
            chunk.items[index] = item;
            return;
        }
        let mut items = std::mem::take(&mut chunk.items).into_vec();
        items.reserve_exact(1);
        items.insert(index, item);
        let length = items.len();
        chunk.heads.copy_within(index..length - 1, index + 1);
        chunk.heads[index] = head;
        self.last_heads[chunk_index] = chunk.heads[length - 1];
        if length < chunk.heads.len() {
            chunk.items = items.into();
            return;
        }
        // Ascending inserts leave nearly full chunks behind.
        let cut = index.clamp(length / 2, length - 2);
        let upper = Chunk::new(&chunk.heads[cut..], items.split_off(cut));
        self.last_heads.insert(chunk_index, chunk.heads[cut - 1]);
        *chunk = Chunk::new(&chunk.heads[..cut], items);
        self.chunks.insert(chunk_index + 1, upper);
    }

    pub(crate) fn remove(&mut self, Cursor(chunk_index, index): Cursor) -> V {
        let chunk = &mut self.chunks[chunk_index];
        let mut items = std::mem::take(&mut chunk.items).into_vec();
        // The element after the last head is `u128::MAX`.
        chunk.heads.copy_within(index + 1..=items.len(), index);
        let item = items.remove(index);
        chunk.items = items.into();
        if let Some(&head) = chunk.get_heads().last() {
            self.last_heads[chunk_index] = head;
        } else {
            self.last_heads.remove(chunk_index);
            self.chunks.remove(chunk_index);
        }
        item.value
    }

    pub(crate) fn list_values(&self) -> impl Iterator<Item = &V> {
        self.chunks.iter().flat_map(|chunk| &chunk.items).map(|item| &item.value)
    }

    pub(crate) fn retain(&mut self, mut is_kept: impl FnMut(&V) -> bool) {
        for chunk_index in (0..self.chunks.len()).rev() {
            for index in (0..self.chunks[chunk_index].items.len()).rev() {
                if !is_kept(self.get(Cursor(chunk_index, index))) {
                    self.remove(Cursor(chunk_index, index));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn searches_agree_with_a_btree_set() {
        let mut random = fastrand::Rng::with_seed(2);
        let (mut map, mut expected) = (RangeMap::default(), BTreeSet::<Vec<u8>>::new());
        map.insert(&[], Vec::new());
        for _ in 0..50_000 {
            let key: Vec<u8> = (0..random.usize(1..24)).map(|_| random.u8(..7) / 6).collect();
            let probe = Probe { key: &key, is_below: random.bool() };
            let next = expected.range(key.clone()..).find(|high| probe.is_before(high)).cloned();
            assert_eq!(map.find(probe), Some(&next.clone().unwrap_or_default()));
            assert_eq!(
                map.seek_group(&[probe], |_| {})[0].map(|cursor| map.get(cursor)),
                map.find(probe)
            );
            if let Some(high) = next.filter(|_| random.u8(..3) == 0) {
                assert_eq!(map.remove(map.seek(probe).unwrap()), high);
                expected.remove(&high);
            } else {
                map.insert(&key, key.clone());
                expected.insert(key);
            }
        }
        assert_eq!(map.find(Probe::below(&[])), Some(&Vec::new()));
    }
}
