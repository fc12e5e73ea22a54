//! Anonymous memory that threads share as atomic words. All `unsafe` code of the crate is here.

#![allow(unsafe_code)]

use std::io;
use std::ops::{Deref, Range};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use farleaf_fabric::wire::WORD_BYTES;
use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};

const CACHE_LINE_WORDS: usize = 8;
/// The hardware prefetcher covers the rest of a longer access.
const MAX_PREFETCH_WORDS: usize = 16 * CACHE_LINE_WORDS;

/// A mapping of words that are initially 0. A page takes memory when it is first written.
pub(crate) struct Words(MmapRaw);

impl Words {
    /// Maps memory that will be used in full, so the kernel may refuse an impossible size.
    pub(crate) fn map_dense(byte_count: usize) -> io::Result<Self> {
        Ok(Self(MmapOptions::new().len(byte_count).map_anon()?.into()))
    }

    /// Maps address space of which little will be used.
    pub(crate) fn map_sparse(byte_count: usize) -> io::Result<Self> {
        let words = Self(MmapOptions::new().len(byte_count).no_reserve_swap().map_anon()?.into());
        // A kernel without huge pages refuses this advice, and does not need it.
        let _ = words.0.advise(Advice::NoHugePage);
        Ok(words)
    }

    /// Allocates every page, as a huge page if the kernel allows it. No word changes, so this can
    /// run beside other accesses.
    pub(crate) fn prefault(&self, thread_count: usize) {
        const HUGE_PAGE_WORDS: usize = (2 << 20) / WORD_BYTES;
        // A kernel without huge pages refuses this advice. That costs speed only.
        let _ = self.0.advise(Advice::HugePage);
        let page_words = rustix::param::page_size() / WORD_BYTES;
        let share = self.len().div_ceil(thread_count).max(1).next_multiple_of(HUGE_PAGE_WORDS);
        std::thread::scope(|scope| {
            for words in self.chunks(share) {
                let touch_pages = move || {
                    for word in words.iter().step_by(page_words) {
                        let _ = word.compare_exchange(0, 0, Relaxed, Relaxed);
                    }
                };
                // At a limit on threads, this one does the work.
                if std::thread::Builder::new().spawn_scoped(scope, touch_pages).is_err() {
                    touch_pages();
                }
            }
        });
    }

    /// Sets the words in `byte_range` to 0, and returns its whole pages to the kernel.
    pub(crate) fn zero(&self, byte_range: Range<usize>) {
        assert!(byte_range.end <= self.0.len());
        let page_bytes = rustix::param::page_size();
        let start = byte_range.start.next_multiple_of(page_bytes).min(byte_range.end);
        let end = (byte_range.end - byte_range.end % page_bytes).max(start);
        for edge in [byte_range.start..start, end..byte_range.end] {
            let words = &self[edge.start / WORD_BYTES..edge.end / WORD_BYTES];
            words.iter().for_each(|word| word.store(0, Relaxed));
        }
        if start < end {
            // SAFETY: The pages are inside this private anonymous mapping, so they stay mapped and
            // read as 0 afterwards. They are accessed through atomics only, and to those the call
            // looks like stores by another thread.
            unsafe { self.0.unchecked_advise_range(UncheckedAdvice::DontNeed, start, end - start) }
                .expect("MADV_DONTNEED succeeds on aligned pages of an anonymous mapping");
        }
    }
}

impl Deref for Words {
    type Target = [AtomicU64];

    #[inline]
    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: The mapping is page-aligned, writable, initialized and lives as long as `self`.
        // This is the only view of it.
        unsafe { std::slice::from_raw_parts(self.0.as_mut_ptr().cast(), self.0.len() / WORD_BYTES) }
    }
}

/// Appends `words` to `output`, without initializing the space first.
#[inline]
pub(crate) fn load_words(words: &[AtomicU64], output: &mut Vec<u8>) {
    let byte_count = size_of_val(words);
    output.reserve(byte_count);
    let targets = output.spare_capacity_mut()[..byte_count].as_chunks_mut::<WORD_BYTES>().0;
    for (target, word) in targets.iter_mut().zip(words) {
        target.write_copy_of_slice(&word.load(Relaxed).to_le_bytes());
    }
    // SAFETY: The loop initialized the first `byte_count` bytes of the spare capacity.
    unsafe { output.set_len(output.len() + byte_count) };
}

/// Stores `data`, which has the size of `words`.
#[inline]
pub(crate) fn store_words(words: &[AtomicU64], data: &[u8]) {
    for (word, bytes) in words.iter().zip(data.as_chunks().0) {
        word.store(u64::from_le_bytes(*bytes), Relaxed);
    }
}

/// Starts to load the first cache lines of `words`.
#[inline]
pub(crate) fn prefetch_words(words: &[AtomicU64]) {
    farleaf_fabric::prefetch(&words[..words.len().min(MAX_PREFETCH_WORDS)]);
}

/// Returns the byte ranges of `data` that differ from `words`. A range includes each single equal word between two
/// others, since a further record would start with a word too.
#[inline]
pub(crate) fn list_changed_runs(
    words: &[AtomicU64],
    data: &[u8],
) -> impl Iterator<Item = Range<usize>> {
    let (new_words, mut index) = (&data.as_chunks().0[..words.len()], 0);
    let is_changed = move |index: usize| {
        index < words.len() && words[index].load(Relaxed).to_le_bytes() != new_words[index]
    };
    std::iter::from_fn(move || {
        let start = (index..words.len()).find(|&index| is_changed(index))?;
        index = start + 1;
        while is_changed(index) || is_changed(index + 1) {
            index += 1;
        }
        Some(start * WORD_BYTES..index * WORD_BYTES)
    })
}
