//! Reads an image of version 2, which release 0.5.0 saved at a stop.
//!
//! It is the nonzero pages of the regions in segments, then a manifest with the checksum of each segment,
//! then the trailer.

use std::ops::Range;

use farleaf_fabric::control::Start;
use farleaf_fabric::wire::{METADATA_REGION_BYTES, WORD_BYTES};
use farleaf_fabric::{Address, Epoch, Incarnation, LeaseId, Region, StartId};
use polymur_hash::PolymurHash;
use rayon::prelude::*;
use serde::Deserialize;

use super::error::ImageError;
use super::volume::{Buffer, Device};
use crate::memory::Memory;
use crate::redo::{ControlRecord, MalformedLog, PAGE_BYTES};
use crate::words::store_words;

pub(crate) const VERSION: u64 = 2;
const REGIONS: [Region; 3] = [Region::Data, Region::Metadata, Region::Scratch];
const SEGMENT_PAGES: usize = 256;

#[derive(Deserialize)]
struct Manifest {
    region_word_counts: [u64; 3],
    incarnation: Incarnation,
    epoch: Epoch,
    starts: Vec<StartId>,
    /// Indexed by scratch slot. Each has ended, and was retained.
    leases: Vec<Option<(LeaseId, Epoch)>>,
    retired_ids: Vec<LeaseId>,
    _lease_table_version: u32,
    scratch_slot_bytes: u32,
    segments: Vec<Segment>,
}

/// Up to [`SEGMENT_PAGES`] consecutive pages of one region.
#[derive(Deserialize)]
struct Segment {
    region_index: usize,
    words: Range<usize>,
    /// One bit per page, set if the file has the page.
    page_bitmap: [u64; SEGMENT_PAGES / 64],
    file_offset: u64,
    checksum: u64,
}

/// Gives the new `memory` the contents of the image, under the id of its own start.
pub(crate) fn load_image(
    device: &(dyn Device + 'static),
    manifest: &[u8],
    memory: &Memory,
) -> Result<(), ImageError> {
    let manifest: Manifest = postcard::from_bytes(manifest)
        .map_err(|_| ImageError::damaged("the manifest cannot be decoded"))?;
    let options = memory.get_options();
    let scratch_bytes =
        u64::from(options.scratch_slot_count) * u64::from(options.scratch_slot_bytes);
    let region_bytes = [options.capacity_bytes, METADATA_REGION_BYTES, scratch_bytes];
    if manifest.region_word_counts != region_bytes.map(|it| it / WORD_BYTES as u64)
        || manifest.scratch_slot_bytes != options.scratch_slot_bytes
    {
        let capacity_bytes = manifest.region_word_counts[0] * WORD_BYTES as u64;
        return Err(ImageError::OtherSize { capacity_bytes });
    }
    manifest.restore_control(memory)?;
    let hash = PolymurHash::from_u64_seed(manifest.incarnation.0);
    let load_segment = |buffer: &mut _, it: &Segment| it.load(device, &hash, memory, buffer);
    manifest.segments.par_iter().try_for_each_init(Buffer::default, load_segment)
}

impl Manifest {
    /// This zeroes the scratch slots of the leases.
    fn restore_control(&self, memory: &Memory) -> Result<(), MalformedLog> {
        memory.replay_incarnation(self.incarnation);
        memory.replay_control(ControlRecord::RaiseEpoch(self.epoch))?;
        for &id in self.starts.iter().chain(&[memory.get_start_id()]) {
            memory.replay_control(ControlRecord::Start(Start { id, position: 0 }))?;
        }
        for &lease in &self.retired_ids {
            memory.replay_control(ControlRecord::Retire(lease))?;
        }
        for (slot, row) in (0..).zip(&self.leases) {
            if let &Some((lease, epoch)) = row {
                memory.replay_control(ControlRecord::Open { lease, epoch, slot })?;
                memory.replay_control(ControlRecord::Retain(lease))?;
            }
        }
        Ok(())
    }
}

impl Segment {
    fn load(
        &self,
        device: &(dyn Device + 'static),
        hash: &PolymurHash,
        memory: &Memory,
        buffer: &mut Buffer,
    ) -> Result<(), ImageError> {
        let (offset, length) =
            ((self.words.start * WORD_BYTES) as u64, self.words.len() * WORD_BYTES);
        let words = REGIONS
            .get(self.region_index)
            .and_then(|&region| memory.get_words(Address { region, offset }, length))
            .filter(|_| length <= SEGMENT_PAGES * PAGE_BYTES)
            .ok_or_else(|| ImageError::damaged("a segment is outside its region"))?;
        let is_stored =
            |(index, _): &(usize, _)| self.page_bitmap[index / 64] >> (index % 64) & 1 == 1;
        let pages = words.chunks(PAGE_BYTES / WORD_BYTES).enumerate().filter(is_stored);
        let pages = pages.map(|(_, page)| page);
        let bytes =
            device.read_range(self.file_offset, pages.clone().map(size_of_val).sum(), buffer)?;
        if hash.hash(bytes) != self.checksum {
            return Err(ImageError::damaged("a segment fails its checksum"));
        }
        pages.zip(bytes.chunks(PAGE_BYTES)).for_each(|(page, data)| store_words(page, data));
        Ok(())
    }
}
