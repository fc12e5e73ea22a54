//! A worker's sorted copy of the undrained slots. Slots are immutable, so each is fetched once.

use std::ops::{Bound, Range};

use farleaf_fabric::Ticket;

use super::layout::{Layout, MAX_WINDOW_SLOTS, SLOT_BYTES, Slot};
use crate::entries::Entries;
use crate::key::{compare_keys, get_head};
use crate::request::{Bytes, KeyRange};

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub(super) key_head: u128,
    pub(super) position: u64,
    pub(super) slot: Slot,
}

impl Entry {
    pub(super) fn compare_key(&self, other: &Self) -> std::cmp::Ordering {
        let compare_rest = || compare_keys(self.slot.get_key(), other.slot.get_key());
        self.key_head.cmp(&other.key_head).then_with(compare_rest)
    }
}

#[derive(Default)]
pub(super) struct Window {
    pub(super) entries: Vec<Entry>,
    /// The number of leading `entries` that are in key order.
    sorted_count: usize,
    /// The reserved positions that have not been read as valid, in ascending order.
    pub(super) holes: Vec<Range<u64>>,
    pub(super) head: u64,
    pub(super) tail: u64,
}

impl Window {
    /// Drops the slots below `head`, and adds those up to `tail` as a hole.
    pub(super) fn set_bounds(&mut self, head: u64, tail: u64) {
        // Later slots are reserved, but their inserters wait for the head.
        let tail = tail.min(head + MAX_WINDOW_SLOTS);
        self.holes.push(self.tail..tail);
        self.holes.retain_mut(|hole| {
            hole.start = hole.start.max(head);
            hole.start < hole.end
        });
        if head > self.head {
            let sorted = &self.entries[..self.sorted_count];
            self.sorted_count = sorted.iter().filter(|entry| entry.position >= head).count();
            self.entries.retain(|entry| entry.position >= head);
        }
        (self.head, self.tail) = (head, tail);
    }

    /// Posts reads of all holes. `confirmations` receives a ping of each backup, if it is given.
    pub(super) fn read_holes(
        &mut self,
        layout: &Layout,
        mut confirmations: Option<&mut Vec<Ticket>>,
    ) -> Vec<(u64, Ticket)> {
        let extents = self.holes.drain(..).flat_map(|hole| layout.split_range(hole));
        let reads = extents.map(|extent| {
            if let Some(confirmations) = &mut confirmations {
                confirmations.push(extent.backup.ping());
            }
            let length = (extent.positions.end - extent.positions.start) as usize * SLOT_BYTES;
            (extent.positions.start, extent.primary.read(extent.address, length))
        });
        reads.collect()
    }

    /// Adds the valid slots of `reads`, and keeps the others as holes. Returns the new entries.
    pub(super) fn add_slots(&mut self, reads: &[(u64, Ticket)]) -> &[Entry] {
        let initial_count = self.entries.len();
        for (start, ticket) in reads {
            let bytes = ticket.get_data().expect("the read has succeeded");
            for (position, bytes) in (*start..).zip(bytes.as_chunks().0) {
                let slot = Slot(*bytes);
                if slot.is_valid(position) {
                    let key_head = get_head(slot.get_key());
                    self.entries.push(Entry { key_head, position, slot });
                } else if let Some(hole) = self.holes.last_mut().filter(|it| it.end == position) {
                    hole.end += 1;
                } else {
                    self.holes.push(position..position + 1);
                }
            }
        }
        &self.entries[initial_count..]
    }

    /// Prepares the window for reads. Only the old entries above the lowest new key move.
    pub(super) fn sort_entries(&mut self) {
        let (old, new) = self.entries.split_at(self.sorted_count);
        let Some(lowest) = new.iter().map(|entry| entry.key_head).min() else { return };
        let start = old.partition_point(|entry| entry.key_head < lowest);
        self.entries[start..].sort_by(Entry::compare_key);
        self.sorted_count = self.entries.len();
    }

    pub(super) fn find_value(&self, key: &[u8]) -> Option<Bytes> {
        let index =
            self.entries.binary_search_by(|it| compare_keys(it.slot.get_key(), key)).ok()?;
        Some(Bytes::from_slice(self.entries[index].slot.get_value()))
    }

    /// Returns the first `limit` entries of `range`, in the order of the scan.
    pub(super) fn copy_page(&self, range: &KeyRange, is_reverse: bool, limit: usize) -> Entries {
        let count_keys = |key: &[u8], includes_equal: bool| {
            self.entries.partition_point(|entry| {
                let ordering = compare_keys(entry.slot.get_key(), key);
                ordering.is_lt() || (includes_equal && ordering.is_eq())
            })
        };
        let start = match &range.start {
            Bound::Unbounded => 0,
            Bound::Included(key) => count_keys(key, false),
            Bound::Excluded(key) => count_keys(key, true),
        };
        let end = match &range.end {
            Bound::Unbounded => self.entries.len(),
            Bound::Included(key) => count_keys(key, true),
            Bound::Excluded(key) => count_keys(key, false),
        };
        let count = end.saturating_sub(start).min(limit);
        let mut page = Entries::with_capacity(count, count * SLOT_BYTES);
        for offset in 0..count {
            let slot =
                &self.entries[if is_reverse { end - 1 - offset } else { start + offset }].slot;
            page.push(slot.get_key(), slot.get_value());
        }
        page
    }
}

/// Merges a page of the tree with one of the window. Returns the page and whether it is the last.
pub(super) fn merge_pages(
    (tree, is_last): (Entries, bool),
    window: &Entries,
    is_reverse: bool,
    limit: usize,
) -> (Entries, bool) {
    if window.is_empty() {
        return (tree, is_last);
    }
    let mut page = Entries::with_capacity(tree.len(), tree.get_byte_count());
    let (mut tree_index, mut window_index) = (0, 0);
    // Unless `is_last`, the tree has further keys, so the page ends with its last one.
    while page.len() < limit
        && (tree_index < tree.len() || (is_last && window_index < window.len()))
    {
        let ordering = match (tree_index < tree.len(), window_index < window.len()) {
            (true, true) => {
                let ordering = compare_keys(tree.get_key(tree_index), window.get_key(window_index));
                if is_reverse { ordering.reverse() } else { ordering }
            }
            (has_tree_entry, _) => false.cmp(&has_tree_entry).then(std::cmp::Ordering::Greater),
        };
        match ordering.is_le() {
            true => page.push(tree.get_key(tree_index), tree.get_value(tree_index)),
            false => page.push(window.get_key(window_index), window.get_value(window_index)),
        }
        tree_index += usize::from(ordering.is_le());
        window_index += usize::from(ordering.is_ge());
    }
    let is_complete = tree_index == tree.len() && window_index == window.len();
    (page, is_last && is_complete && window.len() < limit)
}
