//! Cells of equal key span. A reader interpolates between the fences of a node to find the cell of
//! its key, and reads the slot with that number.

use std::ops::Range;

use smallvec::SmallVec;

use super::boundaries::Boundaries;
use super::geometry::MAX_SLOT_COUNT;
use super::node::Node;
use crate::entries::Entries;
use crate::key::{count_common_bytes, get_coordinate};
use crate::request::MAX_KEY_BYTES;

/// A fence keeps the bytes that resolve this fraction of a cell.
const FENCE_RESOLUTION: u64 = 8;
/// A boundary is at most this fraction of a cell from its quantile.
const QUANTILE_SLACK_DIVISOR: usize = 4;

/// An index into the entries for each boundary of the cells, the outer two included.
pub(super) type Indexes = SmallVec<[usize; MAX_SLOT_COUNT + 2]>;

/// The cells of a range, as coordinates after the prefix that its fences share.
pub(super) struct Grid {
    pub(super) skip_count: usize,
    cell_count: usize,
    /// No rounded fence is further than a multiple of the width above this coordinate.
    max_origin: u64,
    /// The high word of a product with this number is at most the quotient by the width of a cell.
    reciprocal: u64,
    /// The low fence of each cell. That of the first is 0, and any after the last is `u64::MAX`.
    lows: [u64; MAX_SLOT_COUNT + 1],
}

impl Grid {
    /// Divides `[low, high)`. Returns `None` if the range is too narrow.
    #[inline]
    pub(super) fn new(low: &[u8], high: &[u8], cell_count: usize) -> Option<Self> {
        let skip_count = count_common_bytes(low, high);
        let origin = get_coordinate(low, skip_count);
        let end = if high.is_empty() { u64::MAX } else { get_coordinate(high, skip_count) };
        let width = (end - origin) / cell_count as u64;
        let dropped_bytes = ((width / FENCE_RESOLUTION).checked_ilog2()? as usize / 8)
            .max((skip_count + 8).saturating_sub(MAX_KEY_BYTES));
        let unit = 1_u64.checked_shl(8 * dropped_bytes as u32).filter(|&unit| unit <= width)?;
        let mut lows = [u64::MAX; MAX_SLOT_COUNT + 1];
        for (cell, low) in lows[..cell_count].iter_mut().enumerate().skip(1) {
            *low = (origin + width * cell as u64 + unit / 2) & !(unit - 1);
        }
        lows[0] = 0;
        Some(Self {
            skip_count,
            cell_count,
            max_origin: origin + unit / 2,
            reciprocal: u64::MAX / width,
            lows,
        })
    }

    #[inline(always)]
    pub(super) fn get_low(&self, cell: usize) -> u64 {
        self.lows[cell]
    }

    /// Returns for each cell where its `entries` end, of those at `indexes`, which the range covers.
    #[inline]
    pub(super) fn find_cell_ends(
        &self,
        entries: &Entries,
        indexes: Range<usize>,
    ) -> [usize; MAX_SLOT_COUNT] {
        let (mut ends, last_cell) = ([indexes.start; MAX_SLOT_COUNT], self.cell_count - 1);
        // Each entry finds its cell by itself, since a walk along the boundaries would mispredict each.
        for (end, (key, _)) in (indexes.start + 1..).zip(entries.iter_range(indexes)) {
            let coordinate = get_coordinate(key, self.skip_count);
            let distance = coordinate.saturating_sub(self.max_origin);
            let product = u128::from(distance) * u128::from(self.reciprocal);
            let mut cell = last_cell.min((product >> 64) as usize);
            while cell < last_cell && coordinate >= self.lows[cell + 1] {
                cell += 1;
            }
            ends[cell] = end;
        }
        (1..self.cell_count).for_each(|cell| ends[cell] = ends[cell].max(ends[cell - 1]));
        ends
    }
}

impl Boundaries {
    /// Divides `[low, high)`, which holds `entries`. Returns `None` if the range is too narrow.
    pub(super) fn for_grid(
        low: &[u8],
        high: &[u8],
        entries: &Entries,
        cell_count: usize,
    ) -> Option<Self> {
        let grid = Grid::new(low, high, cell_count)?;
        let ends = grid.find_cell_ends(entries, 0..entries.len());
        let mut boundaries = Self::for_blocks(cell_count);
        boundaries.push(low, 0);
        for cell in 1..cell_count {
            boundaries.push_coordinate(&low[..grid.skip_count], grid.lows[cell], ends[cell - 1]);
        }
        boundaries.push(high, entries.len());
        Some(boundaries)
    }

    /// Divides the entries of `node`, of which it has at least `cell_count`, into cells of about equal size. Each
    /// boundary is the shortest separator nearby, which keeps the directory small and the prefixes of blocks long.
    pub(super) fn for_quantiles(node: &Node, cell_count: usize) -> Self {
        let count = node.entries.len();
        let slack = count / cell_count / QUANTILE_SLACK_DIVISOR;
        let mut boundaries = Self::for_blocks(cell_count);
        boundaries.push(&node.low, 0);
        for center in (1..cell_count).map(|cell| cell * count / cell_count) {
            let rank = |&index: &usize| (node.get_separator(index).len(), index.abs_diff(center));
            let index = (center - slack..=center + slack).min_by_key(rank).unwrap_or(center);
            boundaries.push(node.get_separator(index), index);
        }
        boundaries.push(&node.high, count);
        boundaries
    }

    /// Returns the boundaries that are nearest to those of the cells, with at most the entries of
    /// `capacities` between two of them.
    ///
    /// The difference between an index and the capacity below it must not ascend, so this is an isotonic
    /// regression, which the pool adjacent violators algorithm solves. A full cell thus passes entries
    /// to either side.
    pub(super) fn balance_indexes(&self, capacities: impl Iterator<Item = f32>) -> Indexes {
        let mut totals = SmallVec::<[f32; MAX_SLOT_COUNT + 2]>::from_slice(&[0.0]);
        capacities.for_each(|capacity| totals.push(totals[totals.len() - 1] + capacity));
        let (cell_count, entry_count) = (totals.len() - 1, self.get_index(totals.len() - 1));
        // The capacities are estimates.
        let scale = (entry_count as f32 / totals[cell_count]).max(1.0);
        totals.iter_mut().for_each(|total| *total *= scale);
        let mut pools = SmallVec::<[(f32, usize); MAX_SLOT_COUNT + 2]>::new();
        for (index, total) in self.iterate_indexes().zip(&totals) {
            let (mut sum, mut count) = (index as f32 - total, 1);
            while let Some(&(left_sum, left_count)) = pools.last()
                && left_sum * (count as f32) < sum * left_count as f32
            {
                (sum, count) = (sum + left_sum, count + left_count);
                pools.pop();
            }
            pools.push((sum, count));
        }
        let min_mean = entry_count as f32 - totals[cell_count];
        let means = pools.iter().flat_map(|&(sum, count)| {
            std::iter::repeat_n((sum / count as f32).max(min_mean).min(0.0), count)
        });
        let get_index =
            |(mean, total): (f32, &f32)| ((mean + total + 0.5) as usize).min(entry_count);
        let mut indexes: Indexes = means.zip(&totals).map(get_index).collect();
        (indexes[0], indexes[cell_count]) = (0, entry_count);
        indexes
    }
}
