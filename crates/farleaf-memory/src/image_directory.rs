//! The directory in which one server keeps its image between a stop and the next start.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use farleaf_socket::start_thread;
use rayon_core::{ThreadBuilder, ThreadPool, ThreadPoolBuilder};

use crate::image::ImageError;
use crate::memory::Memory;

/// The name of the image in `DIRECTORY/PORT`.
pub const IMAGE_FILE_NAME: &str = "image";
/// The name of the image until it is complete and synced, and while it is removed. It is never loaded.
const PARTIAL_FILE_NAME: &str = "image.partial";
/// The name of an image that could not be loaded, until the next save.
pub const DAMAGED_FILE_NAME: &str = "image.damaged";
/// It has an empty file for each image from which a server has resumed here. Unlike one list, these
/// stay if a backup of the directory is copied over it.
const RESUMED_DIRECTORY_NAME: &str = "resumed";
const LOCK_FILE_NAME: &str = "lock";
/// These threads mostly wait for the disk, so their number does not depend on the cores.
const LOAD_THREAD_COUNT: usize = 8;
/// One thread copies while the other writes. More contend for the lock of the file (journal/restarts.md).
const SAVE_THREAD_COUNT: usize = 2;

pub(crate) struct ImageDirectory {
    path: PathBuf,
    /// Held while the server serves. A second server that finds it held fails.
    serving_lock: Option<File>,
    /// The directory itself, locked until the image is saved. The next server waits for it.
    _saving_lock: File,
    /// The image is complete, so a repeated save only syncs its name, and needs no room for a second one.
    is_written: bool,
    save_threads: Option<ThreadPool>,
}

impl ImageDirectory {
    /// Creates and locks the directory at `path`, and verifies that it can take an image of
    /// `max_image_bytes`.
    pub(crate) fn open(path: &Path, max_image_bytes: u64) -> io::Result<Self> {
        let open_directory = || {
            let directory = Self::lock(std::path::absolute(path)?)?;
            directory.verify_writable(max_image_bytes)?;
            Ok(directory)
        };
        open_directory().map_err(|error| add_context(error, "cannot use the data directory", path))
    }

    fn lock(path: PathBuf) -> io::Result<Self> {
        create_directory(&path)?;
        let serving_lock = create_file(&path.join(LOCK_FILE_NAME))?;
        serving_lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another memory server is using it"),
            TryLockError::Error(error) => error,
        })?;
        let saving_lock = File::open(&path)?;
        if saving_lock.try_lock().is_err() {
            tracing::info!("waiting until the previous server has saved its image");
            saving_lock.lock()?;
        }
        Ok(Self {
            path,
            serving_lock: Some(serving_lock),
            _saving_lock: saving_lock,
            is_written: false,
            save_threads: None,
        })
    }

    /// This also removes the rest of an interrupted save.
    fn verify_writable(&self, max_image_bytes: u64) -> io::Result<()> {
        let partial_path = self.path.join(PARTIAL_FILE_NAME);
        let mut file = create_file(&partial_path)?;
        fs::remove_file(partial_path)?;
        // An image frees its space when it is loaded, and must stay loadable on a full disk.
        if self.get_image_path().try_exists()? {
            return Ok(());
        }
        // A save removes a damaged image first.
        let damaged_bytes = self.path.join(DAMAGED_FILE_NAME).metadata().map_or(0, |it| it.len());
        if damaged_bytes == 0 {
            file.write_all(&[0])?;
        }
        let volume = rustix::fs::statvfs(&self.path)?;
        let free_bytes =
            volume.f_bavail.saturating_mul(volume.f_frsize).saturating_add(damaged_bytes);
        if free_bytes < max_image_bytes {
            let message = format!(
                "it has {free_bytes} free bytes, and an image can need {max_image_bytes} bytes; \
                 choose another with --data-dir, or pass --no-save"
            );
            return Err(io::Error::new(ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    fn get_image_path(&self) -> PathBuf {
        self.path.join(IMAGE_FILE_NAME)
    }

    /// Loads the image into the new `memory`, which stays empty if it is missing or damaged.
    pub(crate) fn load_image(&self, memory: &Memory) -> io::Result<()> {
        let (path, started_at) = (self.get_image_path(), Instant::now());
        let file = File::open(&path).map_err(ImageError::from);
        let load_file = |file| {
            ThreadPoolBuilder::new()
                .num_threads(LOAD_THREAD_COUNT)
                .build_scoped(ThreadBuilder::run, |threads| memory.load_image(&file, Some(threads)))
                .unwrap_or_else(|_| memory.load_image(&file, None))
        };
        match file.and_then(load_file) {
            Ok(()) if self.locate_resumption(memory).is_some_and(|record| record.exists()) => {
                let message = format!(
                    "a server has resumed from it before, so it lacks the writes since then; remove the \
                     file to start empty, or remove {} to load it anyway",
                    self.path.join(RESUMED_DIRECTORY_NAME).display()
                );
                return Err(add_context(io::Error::other(message), "cannot load", &path));
            }
            Ok(()) => {
                let (epoch, elapsed) = (memory.get_info().epoch.0, started_at.elapsed());
                tracing::info!(path = %path.display(), epoch, ?elapsed, "loaded the image");
            }
            Err(ImageError::Io(error)) if error.kind() == ErrorKind::NotFound => {}
            // A second damaged image is an error, since it must not replace the first.
            Err(error @ ImageError::Damaged) if !self.path.join(DAMAGED_FILE_NAME).exists() => {
                // It may be the last copy, and be intact after an unfinished copy or a failed read.
                let damaged_path = self.path.join(DAMAGED_FILE_NAME);
                fs::rename(&path, &damaged_path)
                    .and_then(|()| sync_directory(&self.path))
                    .map_err(|error| add_context(error, "cannot rename", &path))?;
                tracing::warn!(path = %damaged_path.display(), %error, "starting empty");
            }
            Err(error) => {
                let error = io::Error::other(format!("{error}; remove the file to start empty"));
                return Err(add_context(error, "cannot load", &path));
            }
        }
        Ok(())
    }

    /// Starts the threads of the save now, since a thread that starts without free memory aborts the
    /// process. At a limit on threads, the caller of the save does its work.
    pub(crate) fn start_save_threads(&mut self) {
        let mut handles = Vec::new();
        let builder = ThreadPoolBuilder::new().spawn_handler(|thread| {
            start_thread("save", || thread.run()).map(|handle| handles.push(handle))
        });
        self.save_threads = builder.num_threads(SAVE_THREAD_COUNT).build().ok();
        // Each thread must have finished its set-up, or have ended.
        match &self.save_threads {
            Some(threads) => _ = threads.broadcast(|_| ()),
            None => handles.into_iter().for_each(|handle| _ = handle.join()),
        }
    }

    /// Removes the image durably. After the first write it is old, and a crash must not bring it back.
    /// An error leaves it in its place, unless the file system refuses that too.
    pub(crate) fn remove_image(&self) -> io::Result<()> {
        let (path, partial_path) = (self.get_image_path(), self.path.join(PARTIAL_FILE_NAME));
        let result = match fs::rename(&path, &partial_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            Err(error) => Err(error),
            Ok(()) => sync_directory(&self.path)
                .and_then(|()| fs::remove_file(&partial_path))
                .inspect_err(|_| _ = fs::rename(&partial_path, &path)),
        };
        result.map_err(|error| add_context(error, "cannot remove", &path))
    }

    /// Returns the file that records a start from the image which `memory` has loaded, if it has loaded one.
    fn locate_resumption(&self, memory: &Memory) -> Option<PathBuf> {
        let name = format!("{:016x}", memory.get_previous_start()?.0);
        Some(self.path.join(RESUMED_DIRECTORY_NAME).join(name))
    }

    /// Makes later starts refuse a copy of the image that `memory` has loaded. That image must be removed
    /// already. A failure only leaves the detection to the pool, so it does not stop the start.
    pub(crate) fn record_resumption(&self, memory: &Memory) {
        let Some(path) = self.locate_resumption(memory) else { return };
        let directory = self.path.join(RESUMED_DIRECTORY_NAME);
        let result = create_directory(&directory).and_then(|()| create_file(&path));
        if let Err(error) = result.and_then(|_| sync_directory(&directory)) {
            tracing::warn!(path = %path.display(), %error, "cannot record the start");
        }
    }

    pub(crate) fn has_image(&self) -> bool {
        self.get_image_path().exists()
    }

    /// Lets the next server wait for the image instead of failing.
    pub(crate) fn release_serving_lock(&mut self) {
        self.serving_lock = None;
    }

    /// Saves `memory`, and returns when the image is durable.
    pub(crate) fn save_image(&mut self, memory: &Memory) -> io::Result<()> {
        let (path, partial_path) = (self.get_image_path(), self.path.join(PARTIAL_FILE_NAME));
        let started_at = Instant::now();
        let mut write_file = || {
            if !(self.is_written && self.has_image()) {
                create_directory(&self.path)?;
                // The volume may have room for only one image, and this server has joined a pool since.
                let _ = fs::remove_file(self.path.join(DAMAGED_FILE_NAME));
                let file = create_file(&partial_path)?;
                memory.save_image(&file, self.save_threads.as_ref())?;
                file.sync_all()?;
                fs::rename(&partial_path, &path)?;
                self.is_written = true;
            }
            sync_directory(&self.path)?;
            fs::metadata(&path).map(|metadata| metadata.len())
        };
        let byte_count = write_file().map_err(|error| {
            // Other servers may share the disk.
            let _ = fs::remove_file(&partial_path);
            add_context(error, "cannot save", &path)
        })?;
        let elapsed = started_at.elapsed();
        tracing::info!(path = %path.display(), byte_count, ?elapsed, "saved the image");
        Ok(())
    }
}

/// Creates the missing directories of the absolute `path` durably, for their owner only.
fn create_directory(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|directory| !directory.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// An image holds the keys and values of users, so only the owner may read it.
fn create_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn add_context(error: io::Error, action: &str, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{action} {}: {error}", path.display()))
}
