//! The contents that some ranges of the data region had at one moment, kept by copy-on-write.
//!
//! A writer copies each *granule* before its first change, and publishes the copy in a table. A reader takes the
//! current bytes of a granule, and the copy instead if the table has one afterwards. Neither takes a lock.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, fence};

use farleaf_fabric::wire::WORD_BYTES;

use crate::words::{Words, load_words};

/// Most writes change one block of a node, so a copy of each page would take several times the memory.
const GRANULE_BYTES: usize = 512;
const GRANULE_WORDS: usize = GRANULE_BYTES / WORD_BYTES;
/// The entry of a granule that has not changed. Any other entry is the index of its copy plus 1.
const UNCHANGED: u64 = 0;
/// The first copy is never written. It stands for all granules of zeros.
const ZEROS: u64 = 1;

pub(super) struct PreservedRanges {
    /// Indexes of granules, in the order of their starts.
    ranges: Vec<Range<usize>>,
    /// One entry per granule of the data region.
    table: Words,
    /// One bit per page of `table`, which is set before that page is written and so takes memory.
    written_pages: Box<[AtomicU64]>,
    written_page_count: AtomicUsize,
    page_bytes: usize,
    copies: Words,
    /// The used granules of `copies`, without the first.
    copy_count: AtomicUsize,
    has_changed: AtomicBool,
    /// A granule may have changed without a copy.
    is_exhausted: AtomicBool,
}

impl PreservedRanges {
    /// Preserves the `byte_ranges` of `data`, in at most `max_bytes`. No write may be running.
    pub(super) fn new(
        data: &Words,
        byte_ranges: &[Range<u64>],
        max_bytes: usize,
    ) -> io::Result<Self> {
        let granule_count = data.len() / GRANULE_WORDS;
        let convert_offset = |offset: u64| (offset as usize / GRANULE_BYTES).min(granule_count);
        let mut ranges = Vec::from_iter(
            byte_ranges.iter().map(|range| convert_offset(range.start)..convert_offset(range.end)),
        );
        ranges.sort_unstable_by_key(|range| range.start);
        let (table_bytes, page_bytes) = (granule_count * WORD_BYTES, rustix::param::page_size());
        let bitmap_length = table_bytes.div_ceil(page_bytes * u64::BITS as usize);
        Ok(Self {
            ranges,
            table: Words::map_sparse(table_bytes)?,
            written_pages: (0..bitmap_length).map(|_| 0.into()).collect(),
            written_page_count: 0.into(),
            page_bytes,
            copies: Words::map_sparse(GRANULE_BYTES + max_bytes)?,
            copy_count: 0.into(),
            has_changed: false.into(),
            is_exhausted: false.into(),
        })
    }

    /// Returns the memory of the copies and of the table.
    pub(super) fn get_used_bytes(&self) -> usize {
        self.copy_count.load(Relaxed) * GRANULE_BYTES
            + self.written_page_count.load(Relaxed) * self.page_bytes
    }

    pub(super) fn has_changed(&self) -> bool {
        self.has_changed.load(SeqCst)
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(Relaxed)
    }

    /// Lets writes go on without copies, and fails all reads.
    pub(super) fn mark_exhausted(&self) {
        self.is_exhausted.store(true, Relaxed);
    }

    fn contains_granule(&self, granule: usize) -> bool {
        let count = self.ranges.partition_point(|range| range.start <= granule);
        self.ranges[..count].last().is_some_and(|range| granule < range.end)
    }

    fn get_copy(&self, entry: u64) -> Option<&[AtomicU64]> {
        self.copies.as_chunks::<GRANULE_WORDS>().0.get(entry as usize - 1).map(|it| &it[..])
    }

    /// It must precede each change of the `words` of `data`.
    pub(super) fn preserve_words(&self, data: &Words, words: Range<usize>) {
        for granule in words.start / GRANULE_WORDS..words.end.div_ceil(GRANULE_WORDS) {
            if !self.is_exhausted()
                && self.contains_granule(granule)
                && self.table[granule].load(Acquire) == UNCHANGED
            {
                self.copy_granule(&data[granule * GRANULE_WORDS..][..GRANULE_WORDS], granule);
            }
        }
        // A reader that sees the change also sees the entry or the exhaustion.
        fence(Release);
    }

    /// Of several concurrent copies the first entry counts. Its source had not changed, since every writer
    /// has seen an entry before it stores.
    fn copy_granule(&self, source: &[AtomicU64], granule: usize) {
        if !self.has_changed() {
            self.has_changed.store(true, SeqCst);
        }
        let mut entry = ZEROS;
        if source.iter().any(|word| word.load(Relaxed) != 0) {
            entry += 1 + self.copy_count.fetch_add(1, Relaxed) as u64;
            let Some(copy) = self.get_copy(entry) else { return self.mark_exhausted() };
            copy.iter()
                .zip(source)
                .for_each(|(target, word)| target.store(word.load(Relaxed), Relaxed));
        }
        self.count_table_page(granule);
        _ = self.table[granule].compare_exchange(UNCHANGED, entry, SeqCst, SeqCst);
    }

    /// Counts the page of the table that has the entry of `granule`, unless it has been counted.
    fn count_table_page(&self, granule: usize) {
        let page_index = granule * WORD_BYTES / self.page_bytes;
        let (word, bit) = (&self.written_pages[page_index / 64], 1 << (page_index % 64));
        if word.load(Relaxed) & bit == 0 && word.fetch_or(bit, Relaxed) & bit == 0 {
            self.written_page_count.fetch_add(1, Relaxed);
        }
    }

    /// Appends the preserved `words` of `data` to `output`. Returns `false` if some are not preserved.
    pub(super) fn read_words(
        &self,
        data: &Words,
        mut words: Range<usize>,
        output: &mut Vec<u8>,
    ) -> bool {
        while !words.is_empty() {
            let (granule, start) = (words.start / GRANULE_WORDS, words.start % GRANULE_WORDS);
            if !self.contains_granule(granule) {
                return false;
            }
            let (count, output_length) = (words.len().min(GRANULE_WORDS - start), output.len());
            load_words(&data[words.start..][..count], output);
            fence(Acquire);
            let entry = self.table[granule].load(Acquire);
            if entry != UNCHANGED {
                output.truncate(output_length);
                load_words(
                    &self.get_copy(entry).expect("an entry names a copy")[start..][..count],
                    output,
                );
            }
            words.start += count;
        }
        !self.is_exhausted()
    }

    /// Returns the memory to the kernel. A large amount takes long, so another thread does that in parts.
    pub(super) fn release_memory(self) {
        const PART_BYTES: usize = 4 << 20;
        if self.get_used_bytes() > PART_BYTES {
            let release_parts = move || {
                let copy_bytes = self.get_used_bytes().min(self.copies.len() * WORD_BYTES);
                let table_bytes = self.table.len() * WORD_BYTES;
                for (words, byte_count) in [(&self.copies, copy_bytes), (&self.table, table_bytes)]
                {
                    for end in (PART_BYTES..=byte_count).step_by(PART_BYTES) {
                        words.zero(end - PART_BYTES..end);
                    }
                }
            };
            // At a limit on threads, this one drops the mappings.
            _ = std::thread::Builder::new().spawn(release_parts);
        }
    }
}
