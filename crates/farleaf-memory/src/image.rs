//! The file format of a saved memory server.
//!
//! An image is the nonzero pages of the regions in segments, then a manifest, then a trailer. The
//! manifest has the checksum of each segment, and the trailer that of the manifest. The segments are
//! in no order, so that several threads can write and read them.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use farleaf_fabric::wire::{METADATA_REGION_BYTES, SAVED_SCRATCH_BYTES, WORD_BYTES};
use farleaf_fabric::{Epoch, Incarnation, Region, StartId};
use polymur_hash::PolymurHash;
use rayon_core::ThreadPool;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::leases::{MAX_RETIRED_IDS, SavedLeases};
use crate::memory::{MAX_STARTS, MemoryOptions};
use crate::words::{Words, load_words, store_words};

/// It rises with the pool format too, since a server removes the image that it has loaded.
const IMAGE_VERSION: u64 = 2;
/// The version, the length of the manifest, and its checksum seeded with the version. Every version
/// ends with these words.
const TRAILER_BYTES: usize = 3 * WORD_BYTES;
const MAX_MANIFEST_BYTES: u64 = 1 << 30;
/// The manifest encodes a word in at most this many bytes.
const MAX_VARINT_BYTES: u64 = 10;
const PAGE_WORDS: usize = 4096 / WORD_BYTES;
const SEGMENT_PAGES: usize = 256;
const SEGMENT_WORDS: usize = SEGMENT_PAGES * PAGE_WORDS;
/// The most of an image that stays in the page cache, if the disk keeps up (journal/restarts.md).
const WRITEBACK_BYTES: u64 = 128 << 20;

/// Why an image was not loaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ImageError {
    #[error("the image is truncated or fails its checksum")]
    Damaged,
    #[error(
        "the image has version {version}, and this program needs version {IMAGE_VERSION}. To keep \
         its entries, start the memory servers with the executable that saved it, and run `farleaf \
         dump FILE` with that executable. Then start memory servers of this version with another \
         --data-dir, and run `farleaf init` and `farleaf restore FILE` with this version"
    )]
    OtherVersion { version: u64 },
    #[error(
        "the image has a capacity of {capacity_bytes} bytes, which differs from the capacity of this \
         server, or it has other scratch slots"
    )]
    OtherSize { capacity_bytes: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The state of a server outside its regions.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedControl {
    pub(crate) incarnation: Incarnation,
    pub(crate) epoch: Epoch,
    pub(crate) starts: Vec<StartId>,
    pub(crate) leases: SavedLeases,
    pub(crate) lease_table_version: u32,
    pub(crate) scratch_slot_bytes: u32,
}

impl SavedControl {
    /// Segments hold users' bytes, which could be chosen to hide damage from a fixed function. The
    /// incarnation is random, and no user sees it.
    fn create_segment_hash(&self) -> PolymurHash {
        PolymurHash::from_u64_seed(self.incarnation.0)
    }
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    region_word_counts: [usize; 3],
    control: SavedControl,
    segments: Vec<Segment>,
}

/// Up to [`SEGMENT_PAGES`] consecutive pages of one region.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Segment {
    region_index: usize,
    words: Range<usize>,
    /// One bit per page, set if the file has the page.
    page_bitmap: [u64; SEGMENT_PAGES / 64],
    file_offset: u64,
    checksum: u64,
}

impl Segment {
    /// Writes the nonzero pages at `file_length`, and increases it.
    fn write(
        mut self,
        regions: &[Words; 3],
        hash: &PolymurHash,
        file: &File,
        file_length: &AtomicU64,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Option<Self>> {
        buffer.clear();
        let pages = regions[self.region_index][self.words.clone()].chunks(PAGE_WORDS);
        for (index, page) in pages.enumerate() {
            if page.iter().any(|word| word.load(Relaxed) != 0) {
                self.page_bitmap[index / 64] |= 1 << (index % 64);
                load_words(page, buffer);
            }
        }
        let Some(length) = NonZeroU64::new(buffer.len() as u64) else { return Ok(None) };
        self.checksum = hash.hash(&buffer);
        self.file_offset = file_length.fetch_add(length.get(), Relaxed);
        file.write_all_at(buffer, self.file_offset)?;
        // The first call starts the writeback, so the disk works while other segments are copied. The
        // second frees pages that are written, so the next ones reuse their memory.
        for offset in [self.file_offset, self.file_offset.saturating_sub(WRITEBACK_BYTES)] {
            let _ = rustix::fs::fadvise(file, offset, Some(length), rustix::fs::Advice::DontNeed);
        }
        Ok(Some(self))
    }

    fn read(
        &self,
        regions: &[Words; 3],
        hash: &PolymurHash,
        file: &File,
        buffer: &mut Vec<u8>,
    ) -> Result<(), ImageError> {
        let words = regions.get(self.region_index).and_then(|it| it.get(self.words.clone()));
        let words =
            words.filter(|words| words.len() <= SEGMENT_WORDS).ok_or(ImageError::Damaged)?;
        let is_stored =
            |(index, _): &(usize, _)| self.page_bitmap[index / 64] >> (index % 64) & 1 == 1;
        let pages = words.chunks(PAGE_WORDS).enumerate().filter(is_stored).map(|(_, page)| page);
        buffer.resize(pages.clone().map(size_of_val).sum(), 0);
        read_bytes(file, self.file_offset, buffer)?;
        if hash.hash(&buffer) != self.checksum {
            return Err(ImageError::Damaged);
        }
        let page_data = buffer.chunks(PAGE_WORDS * WORD_BYTES);
        pages.zip(page_data).for_each(|(page, data)| store_words(page, data));
        Ok(())
    }
}

impl MemoryOptions {
    /// Returns a bound on the length of an image, whatever the clients have stored.
    pub fn get_max_image_bytes(&self) -> u64 {
        let slot_count = u64::from(self.scratch_slot_count);
        let slot_bytes = SAVED_SCRATCH_BYTES.min(self.scratch_slot_bytes.into());
        let segment_count = [self.capacity_bytes, METADATA_REGION_BYTES]
            .map(|byte_count| byte_count.div_ceil((SEGMENT_WORDS * WORD_BYTES) as u64));
        let word_count = (size_of::<Manifest>() / WORD_BYTES + MAX_RETIRED_IDS + MAX_STARTS + 1) as u64
            // The row of a lease has a tag, an id and an epoch.
            + 3 * slot_count
            + (segment_count[0] + segment_count[1] + slot_count) * (size_of::<Segment>() / WORD_BYTES) as u64;
        let other_bytes = METADATA_REGION_BYTES + slot_count * slot_bytes + TRAILER_BYTES as u64;
        self.capacity_bytes.saturating_add(other_bytes + word_count * MAX_VARINT_BYTES)
    }
}

/// Writes `control` and the `word_ranges` of `regions` to the empty `file`, and returns its length.
pub(crate) fn write_image(
    file: &File,
    regions: &[Words; 3],
    word_ranges: impl Iterator<Item = (Region, Range<usize>)>,
    control: SavedControl,
    threads: Option<&ThreadPool>,
) -> io::Result<u64> {
    let split_range = |(region, words): (Region, Range<usize>)| {
        words.clone().step_by(SEGMENT_WORDS).map(move |start| Segment {
            region_index: region as usize,
            words: start..words.end.min(start + SEGMENT_WORDS),
            ..Segment::default()
        })
    };
    let segments: Vec<_> = word_ranges.flat_map(split_range).collect();
    let (file_length, hash) = (AtomicU64::new(0), control.create_segment_hash());
    let written = map_segments(&segments, threads, |segment, buffer| {
        segment.clone().write(regions, &hash, file, &file_length, buffer)
    })?;
    let manifest = Manifest {
        region_word_counts: regions.each_ref().map(|words| words.len()),
        control,
        segments: written.into_iter().flatten().collect(),
    };
    let mut bytes = postcard::to_stdvec(&manifest).expect("a Vec accepts every write");
    let trailer = [IMAGE_VERSION, bytes.len() as u64, xxh3_64_with_seed(&bytes, IMAGE_VERSION)];
    bytes.extend(trailer.map(u64::to_le_bytes).as_flattened());
    let offset = file_length.into_inner();
    file.write_all_at(&bytes, offset)?;
    Ok(offset + bytes.len() as u64)
}

/// Stores the pages of `file` in `regions`, which are all zeros. After an error they may hold some.
pub(crate) fn read_image(
    file: &File,
    regions: &[Words; 3],
    scratch_slot_bytes: u32,
    threads: Option<&ThreadPool>,
) -> Result<SavedControl, ImageError> {
    let Manifest { region_word_counts, control, segments } = read_manifest(file)?;
    if region_word_counts != regions.each_ref().map(|words| words.len())
        || control.scratch_slot_bytes != scratch_slot_bytes
    {
        let capacity_bytes = (region_word_counts[Region::Data as usize] * WORD_BYTES) as u64;
        return Err(ImageError::OtherSize { capacity_bytes });
    }
    let hash = control.create_segment_hash();
    map_segments(&segments, threads, |segment, buffer| segment.read(regions, &hash, file, buffer))?;
    Ok(control)
}

fn read_manifest(file: &File) -> Result<Manifest, ImageError> {
    let trailer_offset = file.metadata()?.len().saturating_sub(TRAILER_BYTES as u64);
    let mut trailer = [[0; WORD_BYTES]; 3];
    read_bytes(file, trailer_offset, trailer.as_flattened_mut())?;
    let [version, length, checksum] = trailer.map(u64::from_le_bytes);
    if length > trailer_offset.min(MAX_MANIFEST_BYTES) {
        return Err(ImageError::Damaged);
    }
    let mut bytes = vec![0; length as usize];
    read_bytes(file, trailer_offset - length, &mut bytes)?;
    if xxh3_64_with_seed(&bytes, version) != checksum {
        return Err(ImageError::Damaged);
    }
    if version != IMAGE_VERSION {
        return Err(ImageError::OtherVersion { version });
    }
    postcard::from_bytes(&bytes).map_err(|_| ImageError::Damaged)
}

fn read_bytes(file: &File, offset: u64, buffer: &mut [u8]) -> Result<(), ImageError> {
    file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => ImageError::Damaged,
        _ => error.into(),
    })
}

/// Applies `process` to each of `segments` on `threads`, or else on this thread. Each
/// thread passes a buffer of its own. The results are in no order.
fn map_segments<T: Send, E: Send>(
    segments: &[Segment],
    threads: Option<&ThreadPool>,
    process: impl Fn(&Segment, &mut Vec<u8>) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let next_index = AtomicUsize::new(0);
    let process_share = || {
        let mut buffer = Vec::new();
        let share = std::iter::from_fn(|| segments.get(next_index.fetch_add(1, Relaxed)));
        share.map(|segment| process(segment, &mut buffer)).collect::<Result<Vec<_>, _>>()
    };
    let shares = match threads {
        Some(threads) => threads.broadcast(|_| process_share()),
        None => vec![process_share()],
    };
    Ok(shares.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
}
