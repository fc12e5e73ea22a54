//! Keeps the memory of a server on its disk, in one file: the *image*.
//!
//! The image has the redo log, and a checkpoint of the pages from which the log is replayed at a start.

mod checkpointer;
mod error;
mod file_system;
mod image;
mod image_v2;
mod log_ring;
mod metrics;
mod overwrite_detector;
mod page_store;
mod root;
mod startup;
#[cfg(test)]
mod tests;
mod trailer;
mod volume;
mod writers;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::ThreadPoolBuilder;

use self::error::ImageError;
use self::file_system::{LockedDirectory, check_file_path};
use self::image::ImagePlan;
pub(crate) use self::metrics::StorageMetrics;
pub use self::startup::{DAMAGED_FILE_NAME, IMAGE_FILE_NAME};
use self::volume::Volume;
use self::writers::Writers;
use crate::memory::{Memory, MemoryOptions};

/// These threads mostly wait for the disk, so their number does not depend on the cores.
const IO_THREAD_COUNT: usize = 8;

/// The storage of a running server. Dropping it is a crash to the image.
pub(crate) struct Storage {
    /// It is dropped before the lock of the directory.
    writers: Writers,
    directory: LockedDirectory,
    image_path: PathBuf,
}

impl Storage {
    /// Returns a server from `create_memory` with the contents of the image in the directory at `path`, and
    /// with a redo log for `loop_count` event loops. If `watches_image`, it fails once the image has left its path.
    pub(crate) fn open(
        path: &Path,
        options: &MemoryOptions,
        loop_count: usize,
        watches_image: bool,
        create_memory: impl Fn() -> io::Result<Arc<Memory>> + Sync,
    ) -> io::Result<(Arc<Memory>, Self)> {
        let directory = LockedDirectory::open(path)
            .map_err(|error| add_context(error, "cannot use the data directory", path))?;
        let plan = ImagePlan::new(options, getrandom::u64().map_err(io::Error::other)?);
        let builder = ThreadPoolBuilder::new().thread_name(|index| format!("disk-{index}"));
        let io_threads = builder.num_threads(IO_THREAD_COUNT).build().map_err(io::Error::other)?;
        let image_path = path.join(IMAGE_FILE_NAME);
        let (memory, image) =
            io_threads.install(|| startup::open_image(&directory, plan, &create_memory)).map_err(
                |error| add_context(describe_start_error(error), "cannot open", &image_path),
            )?;
        let (watched_path, identity) =
            (image_path.clone(), image.checkpointer.get_file_identity()?);
        let check_path =
            move || if watches_image { check_file_path(&watched_path, identity) } else { Ok(()) };
        let writers = Writers::start(memory.clone(), image, loop_count, io_threads, check_path)?;
        Ok((memory, Self { writers, directory, image_path }))
    }

    pub(crate) fn get_metrics(&self) -> &StorageMetrics {
        self.writers.get_metrics()
    }

    /// Returns the error of a failed write, once. The server confirms no change after it.
    pub(crate) fn check_writes(&self) -> io::Result<()> {
        let failure = self.writers.take_failure();
        failure.map_or(Ok(()), |error| Err(add_context(error, "cannot write", &self.image_path)))
    }

    /// Lets the next server wait for this one instead of failing.
    pub(crate) fn release_serving_lock(&mut self) {
        self.directory.release_serving_lock();
    }

    /// Ends the writes, once no connection runs. A `memory` outside a pool needs no image.
    pub(crate) fn close(mut self, memory: &Memory) -> io::Result<()> {
        self.writers.stop();
        self.check_writes()?;
        if !memory.is_formatted() {
            // An image that stays is valid.
            let _ = self.directory.remove_file(IMAGE_FILE_NAME);
        }
        Ok(())
    }
}

fn describe_start_error(error: ImageError) -> io::Error {
    match error {
        ImageError::Io(error) if error.kind() == io::ErrorKind::StorageFull => {
            let message =
                format!("{error}; make room, choose another --data-dir, or pass --no-save");
            io::Error::new(error.kind(), message)
        }
        ImageError::Io(error) => error,
        error => io::Error::other(error),
    }
}

fn add_context(error: io::Error, action: &str, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{action} {}: {error}", path.display()))
}
