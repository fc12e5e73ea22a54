//! Notices that another process has copied a file over the open image, which keeps its inode.
//!
//! A copy that truncates the image shows in its length. Any other copy lacks a recent block of the log,
//! which is therefore read back (journal/bug-removed-image-confirms-writes.md).

use std::io;
use std::time::{Duration, Instant};

use super::log_ring::LogRing;
use super::volume::FileStatus;

/// Bounds the reads of a busy server. Copying the smallest image takes longer.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct OverwriteDetector {
    /// An image never shrinks.
    min_length: u64,
    /// After the last write of the log, or before the last read.
    status: FileStatus,
    /// The offset of the block that was the newest at the last read. A later one may follow the copy.
    witness_offset: Option<u64>,
    read_at: Option<Instant>,
}

impl OverwriteDetector {
    pub(crate) fn new(ring: &LogRing) -> io::Result<Self> {
        let (status, witness_offset) = (ring.get_file_status()?, ring.get_last_block_offset());
        Ok(Self { min_length: status.length, status, witness_offset, read_at: None })
    }

    /// Call it before each block, and while the log is idle. It reads only if the file has been modified.
    pub(crate) fn check_modification(&mut self, ring: &mut LogRing) -> io::Result<()> {
        if self.read_status(ring)? == self.status { Ok(()) } else { self.check_witness(ring) }
    }

    /// Call it after the write of each block, and before its confirmation. It never reads.
    pub(crate) fn check_length(&mut self, ring: &LogRing) -> io::Result<()> {
        self.read_status(ring).map(|status| self.status = status)
    }

    /// Call it after each confirmation, since the write of that block hides a concurrent modification.
    pub(crate) fn check_witness(&mut self, ring: &mut LogRing) -> io::Result<()> {
        if self.read_at.is_some_and(|time| time.elapsed() < MIN_READ_INTERVAL) {
            return Ok(());
        }
        self.check_length(ring)?;
        if let Some(offset) = self.witness_offset
            && ring.has_lost_block(offset)?
        {
            return Err(io::Error::other("the file has been overwritten"));
        }
        (self.witness_offset, self.read_at) = (ring.get_last_block_offset(), Some(Instant::now()));
        Ok(())
    }

    fn read_status(&self, ring: &LogRing) -> io::Result<FileStatus> {
        let status = ring.get_file_status()?;
        match status.length < self.min_length {
            true => Err(io::Error::other("the file has been truncated")),
            false => Ok(status),
        }
    }
}
