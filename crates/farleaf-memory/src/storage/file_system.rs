//! The [`Volume`] of a real server: a locked directory, whose files bypass the page cache.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, FallocateFlags, OFlags};
use rustix::io::Errno;

use super::volume::{Device, Volume};
use crate::redo::PAGE_BYTES;

const LOCK_FILE_NAME: &str = "lock";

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

impl Device for DiskFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut length = 0;
        while length < buffer.len() && length.is_multiple_of(PAGE_BYTES) {
            match self.file.read_at(&mut buffer[length..], offset + length as u64)? {
                0 => break,
                byte_count => length += byte_count,
            }
        }
        Ok(length)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn write_durably(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.durable_file.write_all_at(bytes, offset)
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        // A failed `fallocate` would first fill the disk, which other servers may share.
        let volume = rustix::fs::fstatvfs(&self.file)?;
        let free_bytes = volume.f_bavail.saturating_mul(volume.f_frsize);
        if free_bytes < length {
            let message = format!("the disk has {free_bytes} free bytes");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        match rustix::fs::fallocate(&self.file, FallocateFlags::empty(), offset, length) {
            // Such a file system reports a full disk at a later write.
            Err(Errno::OPNOTSUPP) => Ok(()),
            result => Ok(result?),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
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
