//! An ordered map from high fences to values, searched by position.
//!
//! It is a two-level sorted array of 128-bit key heads. A search is two branch-free binary
//! searches, and compares whole keys only where heads are equal.

use farleaf_fabric::prefetch;
use smallvec::SmallVec;

use crate::key::{Probe, load_word};

const HEAD_BYTES: usize = 15;
const MAX_CHUNK_LENGTH: usize = 32;
/// Searches whose cache misses overlap.
pub(crate) const PREFETCH_GROUP: usize = 16;

/// Returns the first 15 bytes and then the length, capped at 16. Heads order as their keys do,
/// except that keys of 16 bytes or more may tie.
#[inline]
fn get_head(key: &[u8]) -> u128 {
    let second_word = load_word(key.get(8..).unwrap_or_default()) & !0xff;
    u128::from(load_word(key)) << 64 | u128::from(second_word | key.len().min(16) as u64)
}

struct Item<V> {
    /// The bytes of the fence that follow its head.
    tail: Box<[u8]>,
    value: V,
}

struct Chunk<V> {
    heads: Vec<u128>,
    items: Vec<Item<V>>,
}

pub(crate) struct RangeMap<V> {
    /// The last head of each chunk. No chunk is empty.
    last_heads: Vec<u128>,
    chunks: Vec<Chunk<V>>,
}

impl<V> Default for RangeMap<V> {
    fn default() -> Self {
        Self { last_heads: Vec::new(), chunks: Vec::new() }
    }
}

/// The index of a chunk and an index in it.
#[derive(Clone, Copy)]
pub(crate) struct Cursor(usize, usize);

impl<V> RangeMap<V> {
    /// Returns the first item whose high fence is right of `probe`.
    #[inline]
    pub(crate) fn seek(&self, probe: Probe<'_>) -> Option<Cursor> {
        let head = if probe.is_infinite() { u128::MAX } else { get_head(probe.key) };
        let tail = probe.key.get(HEAD_BYTES..).unwrap_or_default();
        let is_passed = |item: &Item<V>| !probe.is_before_ordering(tail.cmp(&item.tail));
        let mut chunk_index = self.last_heads.partition_point(|&last| last < head);
        if self.last_heads.get(chunk_index) == Some(&head) {
            chunk_index += self.chunks[chunk_index..].partition_point(|chunk| {
                chunk.heads.last() == Some(&head) && chunk.items.last().is_some_and(is_passed)
            });
        }
        let chunk = self.chunks.get(chunk_index)?;
        let mut index = chunk.heads.partition_point(|&other| other < head);
        if chunk.heads[index] == head {
            let tie_count = chunk.heads[index..].partition_point(|&other| other == head);
            index += chunk.items[index..][..tie_count].partition_point(is_passed);
        }
        Some(Cursor(chunk_index, index))
    }

    /// Loads what searches for `keys` will touch, one step of all searches at a time, and calls
    /// `visit` with the value that each will probably find.
    pub(crate) fn prefetch_values<'a>(
        &self,
        keys: impl Iterator<Item = &'a [u8]>,
        visit: impl Fn(&V),
    ) {
        let find_chunk = |key| {
            let head = get_head(key);
            let chunk = self.chunks.get(self.last_heads.partition_point(|&last| last < head))?;
            prefetch(chunk);
            Some((head, chunk))
        };
        let chunks: SmallVec<[_; PREFETCH_GROUP]> = keys.filter_map(find_chunk).collect();
        chunks.iter().for_each(|(_, chunk)| prefetch(&chunk.heads[..]));
        let items = chunks
            .iter()
            .map(|(head, chunk)| &chunk.items[chunk.heads.partition_point(|other| other < head)]);
        let items: SmallVec<[_; PREFETCH_GROUP]> = items.inspect(|item| prefetch(*item)).collect();
        items.iter().for_each(|item| visit(&item.value));
    }

    #[inline]
    pub(crate) fn get(&self, cursor: Cursor) -> &V {
        &self.chunks[cursor.0].items[cursor.1].value
    }

    /// Returns the value of the first high fence that is right of `probe`.
    #[inline]
    pub(crate) fn find(&self, probe: Probe<'_>) -> Option<&V> {
        self.seek(probe).map(|cursor| self.get(cursor))
    }

    #[inline]
    pub(crate) fn find_mut(&mut self, probe: Probe<'_>) -> Option<&mut V> {
        self.seek(probe).map(|cursor| &mut self.chunks[cursor.0].items[cursor.1].value)
    }

    /// Returns an arbitrary item that depends on `random`.
    pub(crate) fn choose_item(&self, random: u64) -> Option<Cursor> {
        let chunk_index = (random >> 32).checked_rem(self.chunks.len() as u64)? as usize;
        Some(Cursor(chunk_index, random as u32 as usize % self.chunks[chunk_index].heads.len()))
    }

    /// Inserts or replaces the value of `high`.
    pub(crate) fn insert(&mut self, high: &[u8], value: V) {
        let head = if high.is_empty() { u128::MAX } else { get_head(high) };
        let item = Item { tail: high.get(HEAD_BYTES..).unwrap_or_default().into(), value };
        if self.chunks.is_empty() {
            self.last_heads.push(head);
            return self.chunks.push(Chunk { heads: vec![head], items: vec![item] });
        }
        let last = self.chunks.len() - 1;
        let Cursor(chunk_index, index) =
            self.seek(Probe::below(high)).unwrap_or(Cursor(last, self.chunks[last].heads.len()));
        let chunk = &mut self.chunks[chunk_index];
        if chunk.heads.get(index) == Some(&head) && chunk.items[index].tail == item.tail {
            chunk.items[index] = item;
            return;
        }
        chunk.heads.insert(index, head);
        chunk.items.insert(index, item);
        let length = chunk.heads.len();
        self.last_heads[chunk_index] = chunk.heads[length - 1];
        if length == MAX_CHUNK_LENGTH {
            let heads = chunk.heads.drain(..length / 2).collect();
            let lower = Chunk { heads, items: chunk.items.drain(..length / 2).collect() };
            self.last_heads.insert(chunk_index, lower.heads[length / 2 - 1]);
            self.chunks.insert(chunk_index, lower);
        }
    }

    pub(crate) fn remove(&mut self, Cursor(chunk_index, index): Cursor) -> V {
        let chunk = &mut self.chunks[chunk_index];
        chunk.heads.remove(index);
        let item = chunk.items.remove(index);
        if let Some(&head) = chunk.heads.last() {
            self.last_heads[chunk_index] = head;
        } else {
            self.last_heads.remove(chunk_index);
            self.chunks.remove(chunk_index);
        }
        item.value
    }

    pub(crate) fn retain(&mut self, mut is_kept: impl FnMut(&V) -> bool) {
        for chunk_index in (0..self.chunks.len()).rev() {
            for index in (0..self.chunks[chunk_index].heads.len()).rev() {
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
