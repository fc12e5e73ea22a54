//! How many slots around that of its key a block write reads with its lock.
//!
//! A write whose block is full passes entries on to the nearest block with room. If the first read lacks that block, a
//! second one fetches the whole leaf. So each class of writes has the margin with which its recent writes would have
//! been cheapest (journal/cold-write-reads.md).

use std::cell::Cell;

use farleaf_pool::layout::NODE_BYTES;

use crate::request::{Condition, Write};

/// A write that needs a wider margin reads the whole leaf.
const MAX_MARGIN: usize = 7;
/// The cost of a second read besides its bytes, in bytes: a round trip under the lock, and a second evaluation.
const RETRY_COST_BYTES: usize = 4096;
/// After this many writes of a class its margin is chosen again, and the earlier writes count half.
const SAMPLE_COUNT: u32 = 64;
const CLASS_COUNT: usize = 6;

/// Writes that probably need similar margins.
#[derive(Clone, Copy)]
pub(super) struct WriteClass(u8);

impl WriteClass {
    /// `has_directory` tells whether a directory has located the key of `write`, and not a grid.
    #[inline]
    pub(super) fn new(write: &Write, has_directory: bool) -> Self {
        let index = match (&write.value, &write.condition) {
            (None, _) => 0,
            (_, Condition::Absent) => 1,
            _ => 2,
        };
        Self(2 * index + u8::from(has_directory))
    }
}

#[derive(Default)]
struct ClassMargin {
    margin: Cell<u8>,
    /// The recent writes, by the margin that they have needed. The last count is of those beyond [`MAX_MARGIN`].
    counts: [Cell<u32>; MAX_MARGIN + 2],
    sample_count: Cell<u32>,
}

#[derive(Default)]
pub(super) struct SlotMargins([ClassMargin; CLASS_COUNT]);

impl SlotMargins {
    /// Returns how many slots a write reads on either side of the nearest two, or `None` if it reads the whole leaf.
    #[inline]
    pub(super) fn get_margin(&self, class: WriteClass) -> Option<usize> {
        Some(self.0[usize::from(class.0)].margin.get().into()).filter(|&it| it <= MAX_MARGIN)
    }

    /// Records that a write has needed `margin` slots of `stride` bytes, or else the whole leaf.
    #[inline]
    pub(super) fn record_write(&self, class: WriteClass, margin: Option<usize>, stride: usize) {
        let class = &self.0[usize::from(class.0)];
        class.counts[margin.unwrap_or(usize::MAX).min(MAX_MARGIN + 1)].update(|count| count + 1);
        class.sample_count.update(|count| count + 1);
        if class.sample_count.get() == SAMPLE_COUNT {
            class.choose_margin(stride);
        }
    }
}

impl ClassMargin {
    #[cold]
    fn choose_margin(&self, stride: usize) {
        let counts = self.counts.each_ref().map(|count| count.replace(count.get() / 2) as usize);
        let total_count: usize = counts.iter().sum();
        let get_cost = |&margin: &usize| {
            let retry_count: usize = counts[margin + 1..].iter().sum();
            let length = if margin > MAX_MARGIN { NODE_BYTES } else { 2 * (margin + 1) * stride };
            total_count * length + retry_count * (NODE_BYTES + RETRY_COST_BYTES)
        };
        self.margin.set((0..counts.len()).min_by_key(get_cost).unwrap_or_default() as u8);
        self.sample_count.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_margin_of_a_class_follows_its_recent_writes() {
        let (margins, [class, other_class]) = (SlotMargins::default(), [0, 1].map(WriteClass));
        let record_writes = |needed_margins: &[Option<usize>]| {
            let writes = needed_margins.iter().cycle().take(1000);
            writes.for_each(|&margin| margins.record_write(class, margin, 140));
            margins.get_margin(class)
        };
        assert_eq!(record_writes(&[Some(0), Some(1), Some(3)]), Some(3));
        assert_eq!(record_writes(&[Some(0), None]), None);
        assert_eq!(margins.get_margin(other_class), Some(0));
        assert_eq!(record_writes(&[&[Some(0); 99][..], &[Some(5)]].concat()), Some(0));
    }
}
