//! The page slots of an image. A page is never written in place: it takes a free slot, and its old slot
//! is free once a root without it is durable. So a torn write damages nothing that a start reads.

use std::io;
use std::sync::{Arc, Mutex};

use farleaf_fabric::wire::WORD_BYTES;
use fixedbitset::FixedBitSet;
use polymur_hash::PolymurHash;
use prometheus_client::metrics::counter::Counter;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::error::ImageError;
use super::root::Layout;
use super::trailer::write_trailer;
use super::volume::{Buffer, Device};
use crate::redo::PAGE_BYTES;

/// The most pages of one read or write.
pub(crate) const BATCH_PAGES: usize = 128;
/// A thread that is woken for a part of a batch spins afterwards, on the cores of the event loops.
const MIN_WRITES_PER_THREAD: usize = 8;

/// The slot of a page plus 1 in the high half, and its checksum in the low half. A page of zeros has no
/// slot, and the pointer 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PagePointer(u64);

impl PagePointer {
    fn new(slot: usize, page: &[u8], hash: &PolymurHash) -> Self {
        Self((slot as u64 + 1) << 32 | u64::from(hash.hash(page) as u32))
    }

    pub(super) fn get_slot(self) -> Option<usize> {
        ((self.0 >> 32) as usize).checked_sub(1)
    }
}

pub(crate) fn encode_pointers(pointers: &[PagePointer]) -> Vec<u8> {
    pointers.iter().flat_map(|pointer| pointer.0.to_le_bytes()).collect()
}

pub(crate) fn decode_pointers(bytes: &[u8]) -> Vec<PagePointer> {
    bytes.as_chunks().0.iter().map(|word| PagePointer(u64::from_le_bytes(*word))).collect()
}

/// Bytes of any length. If they exceed one page, the pointers to their pages are a blob in turn.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BlobPointer {
    length: usize,
    top_page: PagePointer,
}

/// Returns the number of slots that a blob of `length` bytes can take.
pub(crate) fn count_blob_pages(length: usize) -> usize {
    match length.div_ceil(PAGE_BYTES) {
        page_count @ ..=1 => page_count,
        page_count => page_count + count_blob_pages(page_count * WORD_BYTES),
    }
}

pub(crate) struct PageStore {
    device: Arc<dyn Device>,
    layout: Layout,
    hash: PolymurHash,
    free_slots: FixedBitSet,
    free_count: usize,
    /// No lower slot is free. Taking the lowest keeps the pages dense, which a start reads fastest.
    search_start: usize,
    /// The slots that only the durable root may need.
    released_slots: Vec<usize>,
    buffer: Buffer,
    written_bytes: Counter,
}

impl PageStore {
    /// Every slot is free until its page is read.
    pub(crate) fn new(device: Arc<dyn Device>, layout: Layout, slot_count: usize) -> Self {
        let mut store = Self {
            device,
            layout,
            hash: layout.create_hash(),
            free_slots: FixedBitSet::new(),
            free_count: 0,
            search_start: 0,
            released_slots: Vec::new(),
            buffer: Buffer::default(),
            written_bytes: Counter::default(),
        };
        store.add_free_slots(slot_count);
        store
    }

    pub(crate) fn get_slot_count(&self) -> usize {
        self.free_slots.len()
    }

    pub(crate) fn get_written_bytes(&self) -> &Counter {
        &self.written_bytes
    }

    pub(crate) fn get_free_count(&self) -> usize {
        self.free_count
    }

    /// Extends the file, unless it has `slot_count` slots.
    pub(crate) fn reserve_slots(&mut self, slot_count: usize) -> io::Result<()> {
        if slot_count <= self.get_slot_count() {
            return Ok(());
        }
        if slot_count >= u32::MAX as usize {
            return Err(io::Error::other(format!("an image cannot have {slot_count} pages")));
        }
        let start = self.device.get_length()?.min(self.layout.locate_slot(self.get_slot_count()));
        let end = self.layout.locate_slot(slot_count);
        write_trailer(&*self.device, end)?;
        self.device.allocate(start, end - start)?;
        self.add_free_slots(slot_count);
        Ok(())
    }

    fn add_free_slots(&mut self, slot_count: usize) {
        let old_count = self.get_slot_count();
        self.free_slots.grow(slot_count);
        self.free_slots.insert_range(old_count..);
        self.free_count += slot_count - old_count;
    }

    fn take_slot(&mut self) -> usize {
        let slot = (self.search_start..self.get_slot_count()).find(|&slot| self.free_slots[slot]);
        let slot = slot.expect("a checkpoint reserves its slots");
        self.free_slots.remove(slot);
        (self.free_count, self.search_start) = (self.free_count - 1, slot + 1);
        slot
    }

    /// The slot stays in use until [`PageStore::free_released_slots`].
    pub(crate) fn release_page(&mut self, pointer: PagePointer) {
        self.released_slots.extend(pointer.get_slot());
    }

    /// It must follow the write of a root that has none of the released pages.
    pub(crate) fn free_released_slots(&mut self) {
        self.free_count += self.released_slots.len();
        self.free_slots.extend(std::mem::take(&mut self.released_slots));
        self.search_start = 0;
    }

    /// Writes `page_count` pages without a sync, and returns their pointers. `fill_page` gets each index.
    pub(crate) fn write_pages(
        &mut self,
        page_count: usize,
        mut fill_page: impl FnMut(usize, &mut [u8]),
    ) -> io::Result<Vec<PagePointer>> {
        let mut buffer = std::mem::take(&mut self.buffer);
        let bytes = buffer.get_bytes(page_count * PAGE_BYTES)?;
        // Each element is a slot and the offset of its page in `bytes`.
        let mut stored_pages = Vec::new();
        let add_page = |index| {
            let start = stored_pages.len() * PAGE_BYTES;
            let page = &mut bytes[start..start + PAGE_BYTES];
            fill_page(index, page);
            if *page == [0; PAGE_BYTES] {
                return PagePointer::default();
            }
            let slot = self.take_slot();
            stored_pages.push((slot, start));
            PagePointer::new(slot, page, &self.hash)
        };
        let pointers = (0..page_count).map(add_page).collect();
        let runs = Vec::from_iter(stored_pages.chunk_by(|a, b| a.0 + 1 == b.0));
        runs.par_iter().with_min_len(MIN_WRITES_PER_THREAD).try_for_each(|run| {
            let (slot, start) = run[0];
            self.device
                .write(self.layout.locate_slot(slot), &bytes[start..][..run.len() * PAGE_BYTES])
        })?;
        self.written_bytes.inc_by((stored_pages.len() * PAGE_BYTES) as u64);
        self.buffer = buffer;
        Ok(pointers)
    }

    /// Reads and verifies the pages that have a slot, and passes each to `use_page` with its index.
    pub(crate) fn read_pages(
        &mut self,
        pointers: &[PagePointer],
        use_page: impl Fn(usize, &[u8]) + Sync,
    ) -> Result<(), ImageError> {
        let mut indexes: Vec<_> = (0..pointers.len()).filter(|&it| pointers[it].0 != 0).collect();
        indexes.par_sort_unstable_by_key(|&index| pointers[index].0);
        let get_slot = |index: usize| pointers[index].get_slot().expect("the pointer is not 0");
        for &index in &indexes {
            self.free_slots.remove(get_slot(index));
        }
        self.free_count -= indexes.len();
        let read_batch = |buffer: &mut Buffer, batch: &[usize]| {
            let first_slot = get_slot(batch[0]);
            let length = (get_slot(batch[batch.len() - 1]) + 1 - first_slot) * PAGE_BYTES;
            let bytes =
                self.device.read_range(self.layout.locate_slot(first_slot), length, buffer)?;
            for &index in batch {
                let slot = get_slot(index);
                let page = &bytes[(slot - first_slot) * PAGE_BYTES..][..PAGE_BYTES];
                if PagePointer::new(slot, page, &self.hash) != pointers[index] {
                    return Err(ImageError::damaged(format!("slot {slot} fails its checksum")));
                }
                use_page(index, page);
            }
            Ok(())
        };
        indexes
            .par_chunk_by(|&a, &b| get_slot(a) / BATCH_PAGES == get_slot(b) / BATCH_PAGES)
            .try_for_each_init(Buffer::default, read_batch)
    }

    /// Writes `bytes` without a sync, appends the pointers of all its pages to `blob_pages`, and passes the
    /// page count of each batch to `finish_batch`.
    pub(crate) fn write_blob(
        &mut self,
        bytes: &[u8],
        blob_pages: &mut Vec<PagePointer>,
        finish_batch: &mut impl FnMut(usize) -> io::Result<()>,
    ) -> io::Result<BlobPointer> {
        let first_index = blob_pages.len();
        for batch in bytes.chunks(BATCH_PAGES * PAGE_BYTES) {
            let pointers = self.write_pages(batch.len().div_ceil(PAGE_BYTES), |index, page| {
                let part = &batch[index * PAGE_BYTES..batch.len().min((index + 1) * PAGE_BYTES)];
                page[..part.len()].copy_from_slice(part);
                page[part.len()..].fill(0);
            })?;
            finish_batch(pointers.len())?;
            blob_pages.extend(pointers);
        }
        let top_page = match &blob_pages[first_index..] {
            [] => PagePointer::default(),
            [pointer] => *pointer,
            pointers => {
                self.write_blob(&encode_pointers(pointers), blob_pages, finish_batch)?.top_page
            }
        };
        Ok(BlobPointer { length: bytes.len(), top_page })
    }

    /// Returns the bytes of `blob`, and appends the pointers of all its pages to `blob_pages`.
    pub(crate) fn read_blob(
        &mut self,
        blob: BlobPointer,
        blob_pages: &mut Vec<PagePointer>,
    ) -> Result<Vec<u8>, ImageError> {
        let pointers = match blob.length.div_ceil(PAGE_BYTES) {
            ..=1 => vec![blob.top_page],
            page_count => {
                let pointer_blob = BlobPointer { length: page_count * WORD_BYTES, ..blob };
                decode_pointers(&self.read_blob(pointer_blob, blob_pages)?)
            }
        };
        let bytes = Mutex::new(vec![0; pointers.len() * PAGE_BYTES]);
        self.read_pages(&pointers, |index, page| {
            let mut bytes = bytes.lock().expect("a copy does not panic");
            bytes[index * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(page);
        })?;
        blob_pages.extend(pointers);
        let mut bytes = bytes.into_inner().expect("a copy does not panic");
        bytes.truncate(blob.length);
        Ok(bytes)
    }
}
