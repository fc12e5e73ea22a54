//! The layout of an image, and the root page that describes its latest checkpoint.
//!
//! An image is two root pages, the log ring, the page slots and the trailer. Checkpoints write the roots
//! in turn, so a torn write leaves the previous one.

use std::io;

use farleaf_fabric::wire::WORD_BYTES;
use polymur_hash::PolymurHash;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::error::ImageError;
use super::page_store::BlobPointer;
use super::trailer::IMAGE_VERSION;
use super::volume::{Buffer, Device};
use crate::memory::MemoryOptions;
use crate::redo::PAGE_BYTES;

const ROOT_COUNT: usize = 2;
pub(crate) const LOG_FILE_OFFSET: u64 = (ROOT_COUNT * PAGE_BYTES) as u64;

/// What is fixed when an image is created.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// Pages and records hold users' bytes, which could be chosen to hide damage from a fixed checksum, or
    /// to look like a block of the log. This seed is random, and no user sees it.
    pub(crate) checksum_seed: u64,
    pub(crate) capacity_bytes: u64,
    pub(crate) scratch_slot_count: u32,
    pub(crate) scratch_slot_bytes: u32,
    pub(crate) log_bytes: u64,
}

impl Layout {
    pub(crate) fn new(options: &MemoryOptions, log_bytes: u64, checksum_seed: u64) -> Self {
        let MemoryOptions { capacity_bytes, scratch_slot_count, scratch_slot_bytes, .. } = *options;
        Self { checksum_seed, capacity_bytes, scratch_slot_count, scratch_slot_bytes, log_bytes }
    }

    pub(crate) fn check_options(&self, options: &MemoryOptions) -> Result<(), ImageError> {
        let Self { capacity_bytes, scratch_slot_count, scratch_slot_bytes, .. } = *self;
        let is_equal = capacity_bytes == options.capacity_bytes
            && scratch_slot_count == options.scratch_slot_count
            && scratch_slot_bytes == options.scratch_slot_bytes;
        is_equal.then_some(()).ok_or(ImageError::OtherSize { capacity_bytes })
    }

    pub(crate) fn create_hash(&self) -> PolymurHash {
        PolymurHash::from_u64_seed(self.checksum_seed)
    }

    pub(crate) fn get_data_page_count(&self) -> usize {
        (self.capacity_bytes as usize).div_ceil(PAGE_BYTES)
    }

    /// Returns the file offset of a page slot. The trailer follows the last one.
    pub(crate) fn locate_slot(&self, slot: usize) -> u64 {
        LOG_FILE_OFFSET + self.log_bytes + (slot * PAGE_BYTES) as u64
    }
}

/// A point of the log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogPoint {
    /// The unwrapped offset of a block. No earlier block has a record after `position`.
    pub(crate) offset: u64,
    /// The number of record bytes before this point.
    pub(crate) position: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Root {
    pub(crate) layout: Layout,
    /// The number of earlier roots.
    pub(crate) generation: u64,
    pub(crate) slot_count: usize,
    /// The page table, followed by the state outside the data region as of `replay_start`.
    pub(crate) blob: BlobPointer,
    pub(crate) replay_start: LogPoint,
    /// The log was durable up to this position. The pages can have changes up to it, so a shorter log
    /// does not make them consistent.
    pub(crate) min_end_position: u64,
}

impl Root {
    /// Replaces the older root durably.
    pub(crate) fn write(&self, device: &dyn Device) -> io::Result<()> {
        let mut buffer = Buffer::default();
        let page = buffer.get_bytes(PAGE_BYTES)?;
        let (checksum, body) = page.split_at_mut(WORD_BYTES);
        postcard::to_slice(self, body).expect("a root fits a page");
        checksum.copy_from_slice(&compute_checksum(body));
        device.write_durably(self.generation % ROOT_COUNT as u64 * PAGE_BYTES as u64, page)
    }

    /// Returns the newest valid root. If that is not the newest one that was written, its pages or its log
    /// may have been overwritten, which their checksums and offsets then show.
    pub(crate) fn read(device: &(dyn Device + 'static)) -> Result<Self, ImageError> {
        let decode_page = |page: &[u8]| {
            let (checksum, body) = page.split_at(WORD_BYTES);
            postcard::from_bytes::<Self>(body).ok().filter(|_| checksum == compute_checksum(body))
        };
        let mut buffer = Buffer::default();
        let pages = device.read_range(0, ROOT_COUNT * PAGE_BYTES, &mut buffer)?.chunks(PAGE_BYTES);
        let root = pages.filter_map(decode_page).max_by_key(|root| root.generation);
        root.ok_or_else(|| ImageError::damaged("no root page passes its checksum"))
    }
}

fn compute_checksum(body: &[u8]) -> [u8; WORD_BYTES] {
    xxh3_64_with_seed(body, IMAGE_VERSION).to_le_bytes()
}
