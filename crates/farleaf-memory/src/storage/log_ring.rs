//! The redo log in the image: a ring of checksummed blocks.
//!
//! A block is written only after its predecessor is durable, so a crash can tear only the last one.

use std::io;
use std::sync::Arc;

use farleaf_fabric::wire::WORD_BYTES;
use polymur_hash::PolymurHash;
use rayon::prelude::*;

use super::error::ImageError;
use super::root::{LOG_FILE_OFFSET, Layout, LogPoint};
use super::volume::{Buffer, Device, FileStatus};
use crate::redo::{PAGE_BYTES, Replay};

/// The fields of a [`BlockHeader`], and their checksum.
const HEADER_BYTES: usize = 5 * WORD_BYTES;
/// The ring is a multiple of this size. A block that enters a segment for the first time fills it with zeros,
/// because only a write to written extents needs no commit of the file system's journal.
const SEGMENT_BYTES: u64 = 256 << 10;
/// A replay reads this much at once, unless a block is longer.
const READ_AHEAD_BYTES: usize = 8 << 20;

struct BlockHeader {
    /// The unwrapped offset of the block, and the position of its first record.
    start: LogPoint,
    records_length: usize,
    records_checksum: u64,
}

impl BlockHeader {
    fn encode(&self, hash: &PolymurHash, output: &mut [u8]) {
        let Self { start, records_length, records_checksum } = *self;
        let words = [start.offset, start.position, records_length as u64, records_checksum];
        let words = words.map(u64::to_le_bytes);
        let (fields, checksum) = output.split_at_mut(HEADER_BYTES - WORD_BYTES);
        fields.copy_from_slice(words.as_flattened());
        checksum.copy_from_slice(&hash.hash(fields).to_le_bytes());
    }

    /// Returns `None` unless `page` begins with a valid header.
    fn decode(hash: &PolymurHash, page: &[u8]) -> Option<Self> {
        let [offset, position, length, records_checksum, checksum] =
            std::array::from_fn(|index| u64::from_le_bytes(page.as_chunks().0[index]));
        let start = LogPoint { offset, position };
        (hash.hash(&page[..HEADER_BYTES - WORD_BYTES]) == checksum).then_some(Self {
            start,
            records_length: length as usize,
            records_checksum,
        })
    }
}

/// Returns the space that a block with `records_length` bytes of records takes in the ring.
fn get_block_length(records_length: usize) -> usize {
    (HEADER_BYTES + records_length).next_multiple_of(PAGE_BYTES)
}

pub(crate) struct LogRing {
    device: Arc<dyn Device>,
    hash: PolymurHash,
    ring_bytes: u64,
    /// The offset of the next block, and the position after the last durable record.
    pub(crate) tail: LogPoint,
    /// The unwrapped offset of the last block that this process has written.
    last_block_offset: Option<u64>,
    buffer: Buffer,
    /// During a replay, the unwrapped offsets of the bytes in `buffer`.
    buffered_offsets: std::ops::Range<u64>,
}

impl LogRing {
    pub(crate) fn new(device: Arc<dyn Device>, layout: &Layout, tail: LogPoint) -> Self {
        let (hash, ring_bytes) = (layout.create_hash(), layout.log_bytes);
        let (buffer, buffered_offsets) = (Buffer::default(), 0..0);
        Self { device, hash, ring_bytes, tail, last_block_offset: None, buffer, buffered_offsets }
    }

    pub(crate) fn get_file_status(&self) -> io::Result<FileStatus> {
        self.device.get_status()
    }

    pub(crate) fn get_last_block_offset(&self) -> Option<u64> {
        self.last_block_offset
    }

    /// Returns whether the file lacks the header of the block at `offset`, which no later block has replaced.
    pub(crate) fn has_lost_block(&mut self, offset: u64) -> io::Result<bool> {
        if self.tail.offset - offset > self.ring_bytes {
            return Ok(false);
        }
        let page = self.buffer.get_bytes(PAGE_BYTES)?;
        let length = self.device.read(LOG_FILE_OFFSET + offset % self.ring_bytes, page)?;
        let header = BlockHeader::decode(&self.hash, page).filter(|_| length == PAGE_BYTES);
        Ok(header.is_none_or(|header| header.start.offset != offset))
    }

    /// Appends `records` durably, and returns the number of bytes that it wrote. A replay would start at
    /// `head_offset`, so that block must not be overwritten.
    pub(crate) fn append_block(&mut self, records: &[u8], head_offset: u64) -> io::Result<u64> {
        let LogPoint { offset, position } = self.tail;
        let end_offset = offset + get_block_length(records.len()) as u64;
        if end_offset - head_offset > self.ring_bytes {
            return Err(io::Error::other(format!(
                "a block of {} bytes overflows the log",
                records.len()
            )));
        }
        let enters_segment = offset.next_multiple_of(SEGMENT_BYTES) < end_offset;
        let write_length = match enters_segment && end_offset < self.ring_bytes {
            true => end_offset.next_multiple_of(SEGMENT_BYTES) - offset,
            false => end_offset - offset,
        };
        let block = self.buffer.get_bytes(write_length as usize)?;
        let (header, body) = block.split_at_mut(HEADER_BYTES);
        let (records_length, records_checksum) = (records.len(), self.hash.hash(records));
        BlockHeader { start: self.tail, records_length, records_checksum }
            .encode(&self.hash, header);
        body[..records_length].copy_from_slice(records);
        body[records_length..].fill(0);
        for (file_offset, part) in split_at_wrap(self.ring_bytes, offset, block) {
            self.device.write_durably(file_offset, part)?;
        }
        self.tail = LogPoint { offset: end_offset, position: position + records_length as u64 };
        self.last_block_offset = Some(offset);
        Ok(write_length)
    }

    /// Applies the blocks from `tail` on, and moves `tail` to the end of the log.
    pub(crate) fn replay_blocks(&mut self, replay: &mut Replay<'_>) -> Result<(), ImageError> {
        let head_offset = self.tail.offset;
        while let Some((position, records)) = self.read_block(self.tail.offset)? {
            replay.apply_block(position, records)?;
            self.tail.offset += get_block_length(records.len()) as u64;
        }
        self.tail.position = replay.get_position();
        self.check_tail(head_offset + self.ring_bytes)?;
        (self.buffer, self.buffered_offsets) = Default::default();
        Ok(())
    }

    /// Verifies that no block up to `end_offset` was written after the invalid one at `tail`.
    fn check_tail(&mut self, end_offset: u64) -> Result<(), ImageError> {
        let tail_offset = self.tail.offset;
        for offset in (tail_offset..end_offset).step_by(PAGE_BYTES) {
            if self.read_header(offset)?.is_some_and(|header| header.start.offset > tail_offset) {
                return Err(ImageError::damaged(format!(
                    "the log block at offset {tail_offset} is invalid, and a later one is valid"
                )));
            }
        }
        Ok(())
    }

    fn read_header(&mut self, offset: u64) -> Result<Option<BlockHeader>, ImageError> {
        let hash = self.hash.clone();
        Ok(BlockHeader::decode(&hash, self.read_bytes(offset, PAGE_BYTES)?))
    }

    /// Returns the position and the records of the block at `offset`, if it is valid.
    fn read_block(&mut self, offset: u64) -> Result<Option<(u64, &[u8])>, ImageError> {
        let header = self.read_header(offset)?.filter(|header| header.start.offset == offset);
        let Some(header) = header else { return Ok(None) };
        let hash = self.hash.clone();
        let block = self.read_bytes(offset, get_block_length(header.records_length))?;
        let records = &block[HEADER_BYTES..][..header.records_length];
        Ok((hash.hash(records) == header.records_checksum)
            .then_some((header.start.position, records)))
    }

    fn read_bytes(&mut self, offset: u64, length: usize) -> Result<&[u8], ImageError> {
        if offset < self.buffered_offsets.start
            || offset + length as u64 > self.buffered_offsets.end
        {
            let read_length = length.max(READ_AHEAD_BYTES).min(self.ring_bytes as usize);
            let bytes = self.buffer.get_bytes(read_length)?;
            for (file_offset, part) in split_at_wrap(self.ring_bytes, offset, bytes) {
                let chunks = part.par_chunks_mut(READ_AHEAD_BYTES / 8).enumerate();
                chunks.try_for_each(|(index, chunk)| {
                    let chunk_offset = file_offset + (index * READ_AHEAD_BYTES / 8) as u64;
                    self.device.read(chunk_offset, chunk).map(drop)
                })?;
            }
            self.buffered_offsets = offset..offset + read_length as u64;
        }
        let start = (offset - self.buffered_offsets.start) as usize;
        Ok(&self.buffer.get_bytes(start + length)?[start..])
    }
}

/// Returns the one or two parts of `bytes` at the unwrapped `offset`, each with its file offset.
fn split_at_wrap(
    ring_bytes: u64,
    offset: u64,
    bytes: &mut [u8],
) -> impl Iterator<Item = (u64, &mut [u8])> {
    let ring_offset = offset % ring_bytes;
    let (first, second) = bytes.split_at_mut(bytes.len().min((ring_bytes - ring_offset) as usize));
    let parts = [(LOG_FILE_OFFSET + ring_offset, first), (LOG_FILE_OFFSET, second)];
    parts.into_iter().filter(|(_, part)| !part.is_empty())
}
