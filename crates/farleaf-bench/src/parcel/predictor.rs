//! Identifies the keys of a page by comparing them with the entries that are likely to come next.
//!
//! Finding the entry of one key is a long chain of dependent hashes and divisions. A block of
//! consecutive entries has no such dependency, and the compiler vectorizes it.

use multiversion::multiversion;

use super::depot::{Depot, Entry, TickGroup};
use crate::hash::HashStream;

const BLOCK_LENGTH: usize = 32;

/// Consecutive entries in the order of the scan.
struct Block {
    /// The entry at `position` has the index `first_index + position * direction`.
    first_index: i64,
    /// The tick of each entry before it is rounded down.
    ticks: [f64; BLOCK_LENGTH],
    hashes: [HashStream; BLOCK_LENGTH],
    ids: [u64; BLOCK_LENGTH],
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl"))]
fn fill_block(block: &mut Block, depot: &Depot, direction: i64) {
    for position in 0..BLOCK_LENGTH {
        let index = (block.first_index + position as i64 * direction) as u64;
        let hashes = depot.get_hashes(index);
        block.ticks[position] = depot.get_exact_tick(index, hashes);
        block.hashes[position] = hashes;
        block.ids[position] = TickGroup::get_sole_id(hashes);
    }
}

pub(super) struct Predictor<'a> {
    depot: &'a Depot,
    /// 1 for an ascending scan and -1 for a descending one.
    direction: i64,
    block: Block,
    /// The next entry of the block to compare with. The first and the last are only neighbors.
    position: usize,
    group: TickGroup,
}

impl<'a> Predictor<'a> {
    #[inline]
    pub(super) fn new(depot: &'a Depot, reverse: bool) -> Self {
        let block = Block {
            first_index: 0,
            ticks: [0.0; BLOCK_LENGTH],
            hashes: [HashStream::default(); BLOCK_LENGTH],
            ids: [0; BLOCK_LENGTH],
        };
        let direction = if reverse { -1 } else { 1 };
        Self { depot, direction, block, position: BLOCK_LENGTH, group: TickGroup::NONE }
    }

    /// Returns the entry whose key is `key`.
    #[inline]
    pub(super) fn identify_key(&mut self, key: &[u8]) -> Option<Entry> {
        let (tick, id) = self.depot.parse_key(key)?;
        let entry = match self.find_in_block(tick, id) {
            Some(entry) => entry,
            None => self.find_and_refill(tick, id)?,
        };
        self.depot.matches_key_tail(entry, key).then_some(entry)
    }

    /// Returns the entry if it is ahead in the block, and has its tick to itself.
    #[inline]
    fn find_in_block(&mut self, tick: i64, id: u64) -> Option<Entry> {
        let Block { first_index, ticks, hashes, ids } = &self.block;
        let position = (self.position..BLOCK_LENGTH - 1).find(|&position| ids[position] == id)?;
        let is_in_tick = |position: usize| {
            (ticks[position] >= tick as f64) & (ticks[position] < (tick + 1) as f64)
        };
        let index = first_index + position as i64 * self.direction;
        self.position = position + 1;
        let is_match = is_in_tick(position) & !is_in_tick(position - 1) & !is_in_tick(position + 1);
        (is_match && index >= 0).then_some(Entry {
            index: index as u64,
            hashes: hashes[position],
            tick,
        })
    }

    #[inline(never)]
    fn find_and_refill(&mut self, tick: i64, id: u64) -> Option<Entry> {
        let entry = self.depot.find_entry(tick, id, &mut self.group)?;
        let position = (entry.index as i64 - self.block.first_index) * self.direction;
        let is_in_block =
            self.position < BLOCK_LENGTH && (0..BLOCK_LENGTH as i64 - 2).contains(&position);
        if !is_in_block && self.depot.has_short_ticks() {
            (self.block.first_index, self.position) = (entry.index as i64, 1);
            fill_block(&mut self.block, self.depot, self.direction);
        }
        Some(entry)
    }
}
