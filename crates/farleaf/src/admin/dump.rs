//! Copies the entries of a pool to a dump file and back.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use farleaf_tree::{Entries, estimate_load_bytes};
use futures_lite::future::block_on;
use serde::Serialize;

use super::dump_format::{DumpFileError, DumpReader, DumpVersion, DumpWriter, Position};
use super::dump_target::DumpTarget;
use super::restore_plan::RestorePlan;
use super::{AdminError, estimate_status};
use crate::client::ChunkLoader;
use crate::{Options, blocking};

/// An amount of dump data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct DumpSize {
    /// Entries.
    pub entry_count: u64,
    /// Bytes of the file.
    pub byte_count: u64,
}

impl From<Position> for DumpSize {
    fn from(position: Position) -> Self {
        Self { entry_count: position.entry_count, byte_count: position.offset }
    }
}

/// How far [`restore`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum RestoreProgress {
    /// The file is being checked, and the pool is unchanged.
    Verifying { byte_count: u64, total_byte_count: u64 },
    /// The entries are being stored.
    Loading { entry_count: u64, total_entry_count: u64 },
}

/// Writes every entry of the pool to `path`, and calls `report_progress` after each page.
///
/// The pool may be in use. The dump holds every key that was acknowledged before the call and not
/// deleted since. The file appears, readable by its owner only, once it is complete and synced. After
/// a failure, an existing file at `path` is unchanged, unless only the sync of its directory has failed.
/// With `O_TMPFILE` and `/proc`, an incomplete file has no name, so even a killed process leaves none behind.
///
/// ```
/// use farleaf::admin;
///
/// # let (cluster, other) = (farleaf::testing::TestCluster::start(), farleaf::testing::TestCluster::start());
/// # let (options, other_options) = (cluster.get_options(), other.get_options());
/// # let directory = tempfile::tempdir()?;
/// # let path = directory.path().join("index.dump");
/// # farleaf::blocking::Client::connect(&options)?.put("key", "value")?;
/// let dumped = admin::dump(&options, &path, |size| eprintln!("{} entries", size.entry_count))?;
/// let restored = admin::restore(&other_options, &path, |_progress| {})?;
/// assert_eq!(dumped, restored);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub fn dump(
    options: &Options,
    path: &Path,
    report_progress: impl FnMut(DumpSize),
) -> Result<DumpSize, AdminError> {
    dump_cancellable(options, path, &AtomicBool::new(false), report_progress)
}

/// As [`dump`], and fails with [`AdminError::Cancelled`] after the current page or the sync once
/// `is_cancelled` is set. With that, a signal handler removes the unfinished file on every file system.
pub fn dump_cancellable(
    options: &Options,
    path: &Path,
    is_cancelled: &AtomicBool,
    report_progress: impl FnMut(DumpSize),
) -> Result<DumpSize, AdminError> {
    dump_with_version(options, path, DumpVersion::default(), is_cancelled, report_progress)
}

/// As [`dump_cancellable`], in the format `version`.
pub fn dump_with_version(
    options: &Options,
    path: &Path,
    version: DumpVersion,
    is_cancelled: &AtomicBool,
    mut report_progress: impl FnMut(DumpSize),
) -> Result<DumpSize, AdminError> {
    let describe_failure = |error: io::Error| describe_file_error(path, error);
    let check_cancellation = || match is_cancelled.load(Ordering::Relaxed) {
        true => Err(AdminError::Cancelled),
        false => Ok(()),
    };
    let target_path = resolve_target(path).map_err(describe_failure)?;
    let client = connect_for_bulk_transfer(options.clone())?;
    let file = DumpTarget::create(target_path).map_err(describe_failure)?;

    let mut writer = DumpWriter::new(file.as_file(), version).map_err(describe_failure)?;
    let mut scan = client.scan(..);
    while let Some(page) = scan.next_page().map_err(AdminError::Scan)? {
        let written = page.iter().try_for_each(|(key, value)| writer.write_entry(key, value));
        written.map_err(describe_failure)?;
        report_progress(writer.position.into());
        check_cancellation()?;
    }
    let size = writer.finish().map_err(describe_failure)?.into();
    // The sync can take most of the time, and the commit cannot be undone.
    file.as_file().sync_all().map_err(describe_failure)?;
    check_cancellation()?;
    file.commit().map_err(describe_failure)?;
    report_progress(size);
    Ok(size)
}

fn connect_for_bulk_transfer(mut options: Options) -> Result<blocking::Client, AdminError> {
    options.uses_flow_control = true;
    Ok(blocking::Client::connect(&options)?)
}

/// Returns the absolute path to rename a finished dump to. A rename would replace a symbolic link or
/// a device instead of writing to it.
fn resolve_target(path: &Path) -> io::Result<PathBuf> {
    match require_regular_file(path) {
        Ok(()) => path.canonicalize(),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        // The volume of its target may not be mounted.
        Err(_) if path.is_symlink() => {
            Err(io::Error::other("the target of the symbolic link does not exist"))
        }
        // `Path` ignores the `/` or `/.` at the end of the name of a directory.
        Err(error) => match path.file_name() {
            Some(name) if path.as_os_str().as_bytes().ends_with(name.as_bytes()) => {
                std::path::absolute(path)
            }
            _ => Err(error),
        },
    }
}

fn require_regular_file(path: &Path) -> io::Result<()> {
    if path.metadata()?.is_file() { Ok(()) } else { Err(io::Error::other("not a regular file")) }
}

fn describe_file_error(path: &Path, error: impl Into<DumpFileError>) -> AdminError {
    AdminError::File { path: path.to_owned(), error: error.into() }
}

/// Stores the entries of the dump at `path`, in two parallel ranges per thread of `options`.
///
/// It verifies the whole file first, so a truncated or damaged file changes nothing. It replaces the
/// values of existing keys and keeps other keys, so an interrupted restore can be repeated. If the pool
/// has little room, it fills the leaves completely, and may use one range and one thread.
pub fn restore(
    options: &Options,
    path: &Path,
    mut report_progress: impl FnMut(RestoreProgress),
) -> Result<DumpSize, AdminError> {
    // The file is opened once, since another may take its name meanwhile.
    let file = require_regular_file(path).and_then(|()| File::open(path));
    let file = &file.map_err(|error| describe_file_error(path, error))?;
    // A pool that cannot be used is reported before the whole file is read.
    drop(blocking::Client::connect(&options.clone().with_threads(1))?);
    let (blocks, size) = verify_file(file, &mut report_progress)
        .map_err(|error| describe_file_error(path, error))?;
    let RestorePlan { options, range_count } = plan_restore(options, file, path, &blocks)?;
    let client = connect_for_bulk_transfer(options)?;

    let has_failed = &AtomicBool::new(false);
    let (sender, receiver) = mpsc::sync_channel(range_count);
    thread::scope(|scope| {
        for range in blocks.chunks(blocks.len().div_ceil(range_count).max(1)) {
            let (loader, sender) = (ChunkLoader::new(client.as_async()), sender.clone());
            scope.spawn(move || {
                let loading = load_blocks(loader, file, path, range, has_failed, &sender);
                if let Err(error) = block_on(loading) {
                    has_failed.store(true, Ordering::Relaxed);
                    sender.send(Err(error)).ok();
                }
            });
        }
        drop(sender);
        let (mut entry_count, total_entry_count) = (0, size.entry_count);
        for block_entry_count in receiver {
            entry_count += block_entry_count?;
            report_progress(RestoreProgress::Loading { entry_count, total_entry_count });
        }
        Ok(size)
    })
}

/// Returns the start and the end of each data block, and the size of the file.
fn verify_file(
    file: &File,
    report_progress: &mut impl FnMut(RestoreProgress),
) -> Result<(Vec<Range<Position>>, DumpSize), DumpFileError> {
    let total_byte_count = file.metadata()?.len();
    let mut reader = DumpReader::new(file)?;
    let mut blocks = Vec::new();
    loop {
        let position = reader.position;
        let is_data = reader.visit_block(|_, _| {})?;
        let byte_count = reader.position.offset;
        report_progress(RestoreProgress::Verifying { byte_count, total_byte_count });
        if !is_data {
            return Ok((blocks, reader.position.into()));
        }
        blocks.push(position..reader.position);
    }
}

/// Reads a file that other threads read too.
struct FileCursor<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for FileCursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&length| self.offset += length as u64)
    }
}

/// Returns the entries of a `block` that has been verified.
fn read_block(file: &File, path: &Path, block: &Range<Position>) -> Result<Entries, AdminError> {
    let cursor = FileCursor { file, offset: block.start.offset };
    let mut reader = DumpReader::resume(cursor, block.start);
    match reader.read_entries((block.end.entry_count - block.start.entry_count) as usize) {
        // A position includes the checksum of the block before it.
        Ok(Some(entries)) if reader.position == block.end => Ok(entries),
        Err(DumpFileError::Io(error)) => Err(describe_file_error(path, error)),
        _ => {
            let error = io::Error::other("the file has changed since it was verified");
            Err(describe_file_error(path, error))
        }
    }
}

/// Compares the space that all `blocks` take with the free space. A sample could miss the few that take most of it.
fn plan_restore(
    options: &Options,
    file: &File,
    path: &Path,
    blocks: &[Range<Position>],
) -> Result<RestorePlan, AdminError> {
    let status = estimate_status(options)?;
    let free_bytes = status.capacity_bytes.saturating_sub(status.used_bytes) / 2;
    RestorePlan::new(options, free_bytes, |is_dense| {
        let estimate_block =
            |block| Ok(estimate_load_bytes(&read_block(file, path, block)?, is_dense));
        thread::scope(|scope| {
            let parts = blocks.chunks(blocks.len().div_ceil(options.thread_count).max(1));
            let threads: Vec<_> = parts
                .map(|part| {
                    scope.spawn(|| part.iter().map(estimate_block).sum::<Result<u64, AdminError>>())
                })
                .collect();
            threads.into_iter().map(|it| it.join().expect("an estimate has panicked")).sum()
        })
    })
}

/// Loads the consecutive `blocks` of `file`, and sends the entry count of each to `progress`.
async fn load_blocks(
    mut loader: ChunkLoader<'_>,
    file: &File,
    path: &Path,
    blocks: &[Range<Position>],
    has_failed: &AtomicBool,
    progress: &SyncSender<Result<u64, AdminError>>,
) -> Result<(), AdminError> {
    for block in blocks.iter().take_while(|_| !has_failed.load(Ordering::Relaxed)) {
        let entries = read_block(file, path, block)?;
        let entry_count = entries.len() as u64;
        loader.submit_chunk(entries).await.map_err(|failure| AdminError::Load(failure.error))?;
        progress.send(Ok(entry_count)).ok();
    }
    loader.wait_for_chunk().await.map(drop).map_err(|failure| AdminError::Load(failure.error))
}
