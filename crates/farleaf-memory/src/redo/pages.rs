//! The pages of the data region that the next checkpoint must write.

use farleaf_fabric::{Address, Region};

use super::record::{ControlRecord, Record};

/// The unit in which a checkpoint writes the data region. The last page can be shorter.
pub const PAGE_BYTES: usize = 4096;

/// How the data region differs from that of the previous checkpoint.
#[derive(Clone)]
pub struct DirtyPages {
    bitmap: Vec<u64>,
    is_cleared: bool,
}

impl DirtyPages {
    pub(super) fn new(capacity_bytes: u64, is_cleared: bool) -> Self {
        Self { bitmap: vec![0; (capacity_bytes as usize).div_ceil(PAGE_BYTES * 64)], is_cleared }
    }

    /// Returns whether every page that is not listed is zero, whatever the previous checkpoint has.
    pub fn is_cleared(&self) -> bool {
        self.is_cleared
    }

    /// Returns whether the page at `page_index` is listed.
    pub fn contains_page(&self, page_index: usize) -> bool {
        self.bitmap[page_index / 64] >> (page_index % 64) & 1 == 1
    }

    /// Returns the number of listed pages.
    pub fn count_pages(&self) -> usize {
        self.bitmap.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Returns the indexes of the changed pages, in ascending order.
    pub fn list_pages(&self) -> impl Iterator<Item = usize> {
        let words = self.bitmap.iter().enumerate().filter(|(_, word)| **word != 0);
        words
            .flat_map(|(index, _)| index * 64..(index + 1) * 64)
            .filter(|&page_index| self.contains_page(page_index))
    }

    #[inline]
    pub(super) fn mark_page(&mut self, page_index: usize) {
        self.bitmap[page_index / 64] |= 1 << (page_index % 64);
    }

    #[inline]
    pub(super) fn mark_record(&mut self, record: Record<'_>) {
        match record {
            Record::Store { address: Address { region: Region::Data, offset }, data } => {
                let start = offset as usize;
                let pages = start / PAGE_BYTES..(start + data.len()).div_ceil(PAGE_BYTES);
                pages.for_each(|page_index| self.mark_page(page_index));
            }
            Record::Control(ControlRecord::Reset(_)) => {
                self.bitmap.fill(0);
                self.is_cleared = true;
            }
            _ => {}
        }
    }
}
