//! The [`Volume`] of a real server: a locked directory, whose files bypass the page cache.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, FallocateFlags, OFlags};
use rustix::io::Errno;

use super::volume::{Device, FileIdentity, FileStatus, Volume};
use crate::redo::PAGE_BYTES;

const LOCK_FILE_NAME: &str = "lock";
/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;

pub(crate) struct LockedDirectory {
    path: PathBuf,
    /// Held while the server serves. A second server that finds it held fails.
    serving_lock: Option<File>,
    /// The directory itself, locked until the last write has ended. The next server waits for it.
    directory: File,
}

impl LockedDirectory {
    /// Creates the directory at `path` if it is missing, and locks it.
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        create_directory(&path)?;
        let serving_lock = create_empty_file(&path.join(LOCK_FILE_NAME))?;
        serving_lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another memory server is using it"),
            TryLockError::Error(error) => error,
        })?;
        let directory = File::open(&path)?;
        if directory.try_lock().is_err() {
            tracing::info!("waiting until the previous server has stopped");
            directory.lock()?;
        }
        Ok(Self { path, serving_lock: Some(serving_lock), directory })
    }

    /// Lets the next server wait for this one instead of failing.
    pub(crate) fn release_serving_lock(&mut self) {
        self.serving_lock = None;
    }
}

impl Volume for LockedDirectory {
    fn has_file(&self, name: &str) -> io::Result<bool> {
        self.path.join(name).try_exists()
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn Device>> {
        let path = self.path.join(name);
        let (file, durable_file) =
            (open_uncached(&path, OFlags::empty())?, open_uncached(&path, OFlags::DSYNC)?);
        // After a failed sync, the page cache can have pages that the disk lacks.
        let _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
        Ok(Arc::new(DiskFile { file, durable_file }))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn Device>> {
        create_empty_file(&self.path.join(name))?;
        self.open_file(name)
    }

    fn create_marker(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        let parent = path.parent().expect("the path is in the directory");
        create_directory(parent)?;
        create_empty_file(&path)?;
        sync_directory(parent)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(name), self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.directory.sync_all()
    }
}

struct DiskFile {
    file: File,
    /// The same file with `O_DSYNC`.
    durable_file: File,
}

impl DiskFile {
    /// Allocates `length` bytes at `offset`, of which `missing_bytes` have no space yet.
    fn allocate_missing_bytes(
        &self,
        offset: u64,
        length: u64,
        missing_bytes: u64,
    ) -> io::Result<()> {
        // A failed `fallocate` would first fill the disk, which other servers may share.
        let volume = rustix::fs::fstatvfs(&self.file)?;
        let free_bytes = volume.f_bavail.saturating_mul(volume.f_frsize);
        let result = if free_bytes < missing_bytes {
            let message = format!("the disk has {free_bytes} free bytes");
            Err(io::Error::new(io::ErrorKind::StorageFull, message))
        } else {
            match rustix::fs::fallocate(&self.file, FallocateFlags::empty(), offset, length) {
                // Such a file system reports a full disk at a later write.
                Err(Errno::OPNOTSUPP) => Ok(()),
                result => result.map_err(io::Error::from),
            }
        };
        result.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot allocate {missing_bytes} bytes: {error}"))
        })
    }
}

impl Device for DiskFile {
    fn get_identity(&self) -> io::Result<FileIdentity> {
        self.file.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn get_status(&self) -> io::Result<FileStatus> {
        let metadata = self.file.metadata()?;
        Ok(FileStatus {
            length: metadata.len(),
            changed_at: (metadata.ctime(), metadata.ctime_nsec()),
        })
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min(self.get_length()?.saturating_sub(offset) as usize);
        let read_part = |start, part: &mut [u8]| self.file.read_at(part, offset + start as u64);
        fill_buffer(buffer, length, read_part).map(|()| length)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn write_durably(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.durable_file.write_all_at(bytes, offset)
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        self.allocate_missing_bytes(offset, length, length)
    }

    fn allocate_holes(&self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        match metadata.len().saturating_sub(metadata.blocks() * STAT_BLOCK_BYTES) {
            0 => Ok(()),
            missing_bytes => self.allocate_missing_bytes(0, metadata.len(), missing_bytes),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

/// Fills at least `length` bytes of `buffer` with `read_part`, which takes an offset in `buffer` and may return fewer
/// bytes than it could. The file has those bytes, so no error has the kind that stands for a truncated image.
fn fill_buffer(
    buffer: &mut [u8],
    length: usize,
    mut read_part: impl FnMut(usize, &mut [u8]) -> io::Result<usize>,
) -> io::Result<()> {
    let mut start = 0;
    while start < length {
        let end = match read_part(start, &mut buffer[start..]) {
            Ok(0) => return Err(io::Error::other("a read has ended before the end of the file")),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => start + result?,
        };
        // `O_DIRECT` needs an aligned offset, so a partial page is read again.
        let page_start = end - end % PAGE_BYTES;
        start = if end < length && page_start > start { page_start } else { end };
    }
    Ok(())
}

/// Fails if `path` does not name the open file with `identity`.
pub(crate) fn check_file_path(path: &Path, identity: FileIdentity) -> io::Result<()> {
    match fs::metadata(path).map(|it| (it.dev(), it.ino())).map_err(|error| error.kind()) {
        Ok(current) if current != identity => Err(io::Error::other("the file has been replaced")),
        Err(io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Err(io::Error::other("the file has been removed or moved"))
        }
        // Another error tells nothing about the file.
        _ => Ok(()),
    }
}

/// On a file system without `O_DIRECT` the same writes pass through the page cache.
fn open_uncached(path: &Path, flags: OFlags) -> io::Result<File> {
    let open_with = |flags: OFlags| {
        File::options().read(true).write(true).custom_flags(flags.bits().cast_signed()).open(path)
    };
    open_with(flags | OFlags::DIRECT).or_else(|_| open_with(flags))
}

/// Creates the missing directories of the absolute `path` durably, for their owner only.
fn create_directory(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|directory| !directory.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// An image holds the keys and values of users, so only the owner may read it.
fn create_empty_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_and_interrupted_reads_fill_the_buffer() {
        let file = Vec::from_iter((0..5 * PAGE_BYTES + 100).map(|index| (index % 251) as u8));
        for max_length in [1, 100, PAGE_BYTES, PAGE_BYTES + 24, 3 * PAGE_BYTES - 24] {
            let (mut buffer, mut call_count) = (vec![0; 8 * PAGE_BYTES], 0);
            let read_part = |start: usize, part: &mut [u8]| {
                assert!(max_length < PAGE_BYTES || start.is_multiple_of(PAGE_BYTES));
                call_count += 1;
                if call_count % 3 == 0 {
                    return Err(io::ErrorKind::Interrupted.into());
                }
                let length = max_length.min(file.len() - start);
                part[..length].copy_from_slice(&file[start..][..length]);
                Ok(length)
            };
            fill_buffer(&mut buffer, file.len(), read_part).unwrap();
            assert!(buffer.starts_with(&file), "{max_length}");
        }
    }

    #[test]
    fn an_open_file_keeps_its_identity_when_another_takes_its_name() {
        let directory = tempfile::tempdir().unwrap();
        let (volume, path) = (LockedDirectory::open(directory.path()).unwrap(), directory.path());
        let [image, _] = ["image", "other"].map(|name| volume.create_file(name).unwrap());
        let check_image = || check_file_path(&path.join("image"), image.get_identity().unwrap());
        check_image().unwrap();
        volume.rename_file("other", "image").unwrap();
        check_image().unwrap_err();
    }

    #[test]
    fn a_read_without_bytes_inside_the_file_is_no_damage() {
        let error = fill_buffer(&mut [0; PAGE_BYTES], PAGE_BYTES, |_, _| Ok(0)).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::Other);
    }
}
