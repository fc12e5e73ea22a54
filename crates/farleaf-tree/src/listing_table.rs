//! What a process knows about the listings that it runs, beyond their cursors (journal/bug-scan-follows-queue.md).
//!
//! A listing is *tracked* from its first page for as long as each of its pages runs on a worker with the same
//! [`ListingTable`]. It then continues at a key, so it does not depend on the leaf of its cursor.
//!
//! A listing need not return the keys that are newer than itself. So it records the last key of each prefix that it
//! enters. A position above that key shows that the prefix grows, as a queue does. The listing then reads the last key
//! again, and skips the rest of the prefix when it gets there.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use crate::key::{copy_bytes, count_common_bytes};
use crate::request::{Bytes, Span};

/// A table evicts its oldest listings above this size. Most of those have been abandoned.
const MAX_TABLE_BYTES: usize = 2 << 20;

/// The last key that a prefix has had. Listings with the same cursor can exchange it, so it is only a hint.
#[derive(Clone, Debug)]
struct PrefixEnd {
    prefix_length: usize,
    last_key: Bytes,
}

/// The progress of one listing.
#[derive(Clone, Debug)]
pub(crate) struct Listing {
    /// The keys that remain to be listed. Its low key is the *position*.
    pub(crate) rest: Span,
    /// Of prefixes of the position, from the shortest to the longest.
    prefix_ends: Vec<PrefixEnd>,
    /// Keys that this listing has found absent. Another listing may have begun after their insertion, so a listing with
    /// a gap needs a cursor of its own.
    pub(crate) gap: Option<Span>,
}

impl Listing {
    pub(crate) fn new(rest: Span) -> Self {
        Self { rest, prefix_ends: Vec::new(), gap: None }
    }

    /// Moves the position past the gap, if it has reached that. Returns `false` if no key remains.
    pub(crate) fn skip_gap(&mut self) -> bool {
        if let Some(gap) = self.gap.take_if(|gap| gap.low <= self.rest.low) {
            if !self.rest.ends_after(&gap) {
                return false;
            }
            self.rest.low = gap.high.max(self.rest.low.clone());
        }
        let position = &self.rest.low;
        self.prefix_ends.retain(|end| position.starts_with(&end.last_key[..end.prefix_length]));
        true
    }

    /// Returns the length of the shortest prefix whose last key is below the position, and forgets that key and those
    /// of the longer prefixes.
    pub(crate) fn take_growing_prefix(&mut self) -> Option<usize> {
        let index = self.prefix_ends.iter().position(|end| end.last_key < self.rest.low)?;
        self.prefix_ends.drain(index..).next().map(|end| end.prefix_length)
    }

    /// Returns the length of the shortest prefix of the position whose last key is unknown.
    pub(crate) fn find_unread_prefix(&self) -> Option<usize> {
        let position = &self.rest.low;
        let get_next_length = |end: &PrefixEnd| count_common_bytes(position, &end.last_key) + 1;
        Some(self.prefix_ends.last().map_or(0, get_next_length)).filter(|&it| it <= position.len())
    }

    /// Returns the remaining keys that share `prefix_length` bytes with the position.
    pub(crate) fn get_prefix_span(&self, prefix_length: usize) -> Span {
        let prefix = &self.rest.low[..prefix_length];
        let below = prefix.iter().rposition(|&byte| byte < u8::MAX).and_then(|index| {
            let mut fence = copy_bytes(&prefix[..=index]);
            fence[index] += 1;
            Some(self.rest.split_at(fence)?.0)
        });
        below.unwrap_or_else(|| self.rest.clone())
    }

    /// Records the `last_key` of a prefix that is longer than all recorded ones.
    pub(crate) fn add_prefix_end(&mut self, prefix_length: usize, last_key: Bytes) {
        self.prefix_ends.push(PrefixEnd { prefix_length, last_key });
    }
}

#[derive(Debug)]
struct TableEntry {
    cursor: u64,
    /// The range of the request.
    range: Span,
    listing: Listing,
}

impl TableEntry {
    fn estimate_bytes(&self) -> usize {
        let Listing { rest, prefix_ends, gap } = &self.listing;
        let fence_bytes = [&self.range, rest].into_iter().chain(gap);
        let end_bytes = prefix_ends.iter().map(|end| size_of_val(end) + end.last_key.len());
        size_of_val(self)
            + fence_bytes.map(|span| span.low.len() + span.high.len()).sum::<usize>()
            + end_bytes.sum::<usize>()
    }
}

#[derive(Debug, Default)]
struct TableState {
    /// The oldest is first. Several listings can have the same cursor.
    entries: VecDeque<TableEntry>,
    byte_count: usize,
}

impl TableState {
    fn find_entry(&self, cursor: u64, range: &Span) -> Option<usize> {
        self.entries.iter().rposition(|entry| entry.cursor == cursor && entry.range == *range)
    }

    fn remove_entry(&mut self, index: usize) {
        self.byte_count -= self.entries.remove(index).map_or(0, |entry| entry.estimate_bytes());
    }
}

/// The tracked listings of the workers that have clones of this table.
#[derive(Clone, Debug, Default)]
pub struct ListingTable(Arc<Mutex<TableState>>);

impl ListingTable {
    /// Returns the listing of `range` whose last page has had `cursor`. It stays in the table, since its next page can
    /// fail.
    pub(crate) fn get_listing(&self, cursor: u64, range: &Span) -> Option<Listing> {
        let state = self.0.lock().expect("no holder of the lock panics");
        Some(state.entries[state.find_entry(cursor, range)?].listing.clone())
    }

    /// Removes the listing of `range` at `old_cursor`, and adds the `next` cursor and listing.
    pub(crate) fn replace_listing(
        &self,
        old_cursor: u64,
        range: Span,
        next: Option<(u64, Listing)>,
    ) {
        let mut state = self.0.lock().expect("no holder of the lock panics");
        if old_cursor != 0
            && let Some(index) = state.find_entry(old_cursor, &range)
        {
            state.remove_entry(index);
        }
        let Some((cursor, listing)) = next else { return };
        let entry = TableEntry { cursor, range, listing };
        state.byte_count += entry.estimate_bytes();
        state.entries.push_back(entry);
        while state.byte_count > MAX_TABLE_BYTES {
            state.remove_entry(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_span(low: &[u8], high: &[u8]) -> Span {
        Span { low: copy_bytes(low), high: copy_bytes(high) }
    }

    #[test]
    fn the_span_of_a_prefix_ends_with_that_prefix_or_with_the_range() {
        let listing = Listing::new(create_span(b"a\xffbc", b"c"));
        let highs: [&[u8]; 5] = [b"c", b"b", b"b", b"a\xffc", b"a\xffbd"];
        for (prefix_length, high) in highs.into_iter().enumerate() {
            assert_eq!(listing.get_prefix_span(prefix_length), create_span(b"a\xffbc", high));
        }
        assert_eq!(Listing::new(create_span(b"ab", b"ac")).get_prefix_span(1).high[..], *b"ac");
    }

    #[test]
    fn a_table_evicts_abandoned_listings_and_none_for_the_pages_of_a_running_one() {
        let (table, range) = (ListingTable::default(), create_span(b"", b""));
        let replace_cursor = |old_cursor, cursor| {
            let next = (cursor, Listing::new(range.clone()));
            table.replace_listing(old_cursor, range.clone(), Some(next));
        };
        replace_cursor(0, u64::MAX);
        (0..100_000).for_each(|cursor| replace_cursor(cursor, cursor + 1));
        assert!(table.get_listing(u64::MAX, &range).is_some());
        assert!(table.get_listing(u64::MAX, &create_span(b"a", b"")).is_none());
        (1..100_000).for_each(|cursor| replace_cursor(0, cursor));
        assert!(table.get_listing(u64::MAX, &range).is_none());
        let entry_count = table.0.lock().unwrap().entries.len();
        assert_eq!(entry_count, MAX_TABLE_BYTES / size_of::<TableEntry>());
    }
}
