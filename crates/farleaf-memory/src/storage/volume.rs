//! Every file access of the storage, as traits that a test implements with a disk that loses power.

use std::io;
use std::sync::Arc;

use memmap2::MmapMut;

use crate::redo::PAGE_BYTES;

/// A directory. A power loss can undo each change that no [`Volume::sync_names`] has followed.
pub(crate) trait Volume {
    fn has_file(&self, name: &str) -> io::Result<bool>;
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn Device>>;
    /// Replaces an existing file.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn Device>>;
    /// Creates an empty file durably. `name` may have a subdirectory.
    fn create_marker(&self, name: &str) -> io::Result<()>;
    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_names(&self) -> io::Result<()>;
}

/// The device and the inode of a file.
pub(crate) type FileIdentity = (u64, u64);

/// What a write to a file changes in its inode.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileStatus {
    pub(crate) length: u64,
    /// The seconds and nanoseconds of `st_ctime`, which `cp --preserve` cannot set.
    pub(crate) changed_at: (i64, i64),
}

/// An open file. Every buffer, offset and length is aligned to [`PAGE_BYTES`].
///
/// A power loss can undo any bytes of the writes that no [`Device::sync`] has followed.
pub(crate) trait Device: Send + Sync {
    fn get_identity(&self) -> io::Result<FileIdentity>;
    fn get_length(&self) -> io::Result<u64>;
    fn get_status(&self) -> io::Result<FileStatus>;
    /// Fills `buffer` up to the end of the file, and returns the number of bytes.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Returns when `bytes` are durable. Other writes need not be.
    fn write_durably(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Reserves disk space for `length` bytes at `offset`, without writing them.
    fn allocate(&self, offset: u64, length: u64) -> io::Result<()>;
    /// Reserves disk space for the parts of the file that have none, as in a sparse copy.
    fn allocate_holes(&self) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

impl dyn Device {
    /// Reads `length` bytes at any `offset` into `buffer`.
    pub(crate) fn read_range<'a>(
        &self,
        offset: u64,
        length: usize,
        buffer: &'a mut Buffer,
    ) -> io::Result<&'a [u8]> {
        let start = offset as usize % PAGE_BYTES;
        let pages = buffer.get_bytes((start + length).next_multiple_of(PAGE_BYTES))?;
        let read_length = self.read(offset - start as u64, pages)?;
        pages[..read_length].get(start..start + length).ok_or(io::ErrorKind::UnexpectedEof.into())
    }
}

/// Reusable memory that is aligned for a [`Device`].
#[derive(Default)]
pub(crate) struct Buffer(Option<MmapMut>);

impl Buffer {
    /// The bytes keep their content unless `length` is larger than in every earlier call.
    pub(crate) fn get_bytes(&mut self, length: usize) -> io::Result<&mut [u8]> {
        let mapping = match self.0.take().filter(|mapping| mapping.len() >= length) {
            Some(mapping) => mapping,
            None => MmapMut::map_anon(length.next_power_of_two())?,
        };
        Ok(&mut self.0.insert(mapping)[..length])
    }
}
