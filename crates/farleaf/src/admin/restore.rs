//! Stores the entries of a dump in a pool.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::mpsc::{self, SyncSender};
use std::{iter, thread};

use farleaf_tree::{Entries, estimate_load_bytes};
use futures_lite::future::block_on;

use super::dump_format::{DumpFileError, DumpReader, Position};
use super::dump_target::require_regular_file;
use super::restarts::RestartingLoader;
use super::restore_plan::RestorePlan;
use super::restore_target::{RestoreOptions, RestoreTarget};
use super::{AdminError, DumpSize, describe_file_error};
use crate::{Cause, Client, Error, Options};

/// With the usual packing, restored entries take up to this many times the nodes that they came from.
const MAX_USUAL_GROWTH: f64 = 1.33;

/// How far [`restore`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum RestoreProgress {
    /// The file is being checked, and no entry has changed.
    Verifying { byte_count: u64, total_byte_count: u64 },
    /// The entries are being stored.
    Loading { entry_count: u64, total_entry_count: u64 },
}

/// Stores the entries of the dump at `path` in a pool that has never been written to.
///
/// It verifies the whole file first, so a truncated or damaged file changes no entry. Other clients
/// fail with [`Cause::Restoring`](crate::Cause::Restoring) from its start until a restore has stored its last entry
/// or [is abandoned](super::abandon_restore), so a failed restore can be repeated. It resumes after a lost lease. It loads two ranges per thread of `options`. If the pool
/// has little room, it fills the leaves completely, and may use one range and one thread.
pub fn restore(
    options: &Options,
    path: &Path,
    report_progress: impl FnMut(RestoreProgress),
) -> Result<DumpSize, AdminError> {
    restore_with_options(options, path, &RestoreOptions::default(), report_progress)
}

/// As [`restore`], with `restore_options` for a pool that is in use. The result counts the entries
/// that it has stored. While other clients may write the same keys, a lost lease ends it with [`AdminError::Fenced`].
pub fn restore_with_options(
    options: &Options,
    path: &Path,
    restore_options: &RestoreOptions,
    mut report_progress: impl FnMut(RestoreProgress),
) -> Result<DumpSize, AdminError> {
    let describe_failure = |error: DumpFileError| describe_file_error(path, error);
    // The file is opened once, since another may take its name meanwhile.
    let file = require_regular_file(path).and_then(|()| File::open(path));
    let file = &file.map_err(|error| describe_file_error(path, error))?;
    let reader = DumpReader::new(file).map_err(describe_failure)?;
    // A pool that cannot be used is reported before the whole file is read.
    let mut target = RestoreTarget::open(options, restore_options)?;
    target.admit_source(reader.origin)?;
    let (blocks, size) =
        verify_file(file, reader, &target, &mut report_progress).map_err(describe_failure)?;
    target.begin_restore()?;

    let source = DumpFile { file, path, target: &target };
    let plan =
        RestorePlan::new(&target.options, |is_dense| source.estimate_bytes(&blocks, is_dense))?;
    let (mut entry_count, total_entry_count) = (0, size.entry_count);
    source.load_in_parallel(plan, &blocks, |block_entry_count| {
        entry_count += block_entry_count;
        report_progress(RestoreProgress::Loading { entry_count, total_entry_count });
    })?;
    Ok(DumpSize { entry_count: target.finish_restore(size.entry_count)?, ..size })
}

/// As [`restore_with_options`], from a stream, on one thread.
///
/// It verifies each block before it stores it. So a dump that is truncated or damaged after its first
/// 2 MiB ends in an interrupted restore.
pub fn restore_from_reader(
    options: &Options,
    input: impl Read,
    restore_options: &RestoreOptions,
    mut report_progress: impl FnMut(DumpSize),
) -> Result<DumpSize, AdminError> {
    // The first byte of a stream can take long to arrive.
    let mut target = RestoreTarget::open(options, restore_options)?;
    let mut reader = DumpReader::new(input).map_err(AdminError::Input)?;
    target.admit_source(reader.origin)?;
    let mut first_blocks = Vec::new();
    while first_blocks.len() < 2
        && let Some(entries) =
            reader.read_entries(0, |key| target.selects_key(key)).map_err(AdminError::Input)?
    {
        first_blocks.push(entries);
    }
    let has_more_blocks = first_blocks.len() == 2;
    target.begin_restore()?;

    // The entries are still unknown, so the space that they took in their pool stands in for them.
    let origin = reader.origin.filter(|_| restore_options.ranges.is_none());
    let byte_count = origin.map_or(0.0, |it| it.node_bytes as f64 * MAX_USUAL_GROWTH) as u64;
    let plan = RestorePlan::new(&target.options, |_| Ok(byte_count))?;
    let client = target.connect_loader(plan.options.with_threads(1))?;
    let (mut loader, mut size) =
        (RestartingLoader::new(client.as_async(), true), DumpSize::from(reader.position));
    size.entry_count = 0;
    let read_block = || {
        let entries =
            has_more_blocks.then(|| reader.read_entries(0, |key| target.selects_key(key)));
        Some((entries?.transpose()?, reader.position.offset))
    };
    let first_blocks = first_blocks.into_iter().map(move |it| (Ok(it), size.byte_count));
    for (entries, byte_count) in first_blocks.chain(iter::from_fn(read_block)) {
        let entries = entries.map_err(AdminError::InterruptedInput)?;
        size = DumpSize { entry_count: size.entry_count + entries.len() as u64, byte_count };
        block_on(loader.submit_chunk(entries)).map_err(|it| target.describe_load_error(it))?;
        report_progress(size);
    }
    block_on(loader.wait_for_chunk()).map_err(|it| target.describe_load_error(it))?;
    drop(loader);
    drop(client);
    let entry_count = target.finish_restore(size.entry_count)?;
    Ok(DumpSize { entry_count, byte_count: reader.position.offset })
}

/// Returns the start and the end of each data block that has entries for `target`, and the number of
/// those entries with the size of the file.
fn verify_file(
    file: &File,
    mut reader: DumpReader<&File>,
    target: &RestoreTarget,
    report_progress: &mut impl FnMut(RestoreProgress),
) -> Result<(Vec<Range<Position>>, DumpSize), DumpFileError> {
    let total_byte_count = file.metadata()?.len();
    let (mut blocks, mut entry_count) = (Vec::new(), 0);
    loop {
        let (position, earlier_count) = (reader.position, entry_count);
        let is_data =
            reader.visit_block(|key, _| entry_count += u64::from(target.selects_key(key)))?;
        let byte_count = reader.position.offset;
        report_progress(RestoreProgress::Verifying { byte_count, total_byte_count });
        if !is_data {
            return Ok((blocks, DumpSize { entry_count, byte_count }));
        }
        blocks.extend((entry_count > earlier_count).then_some(position..reader.position));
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

/// A file that has been verified.
struct DumpFile<'a> {
    file: &'a File,
    path: &'a Path,
    target: &'a RestoreTarget,
}

impl DumpFile<'_> {
    /// Returns the entries of `block` that are to be restored.
    fn read_block(&self, block: &Range<Position>) -> Result<Entries, AdminError> {
        let cursor = FileCursor { file: self.file, offset: block.start.offset };
        let mut reader = DumpReader::resume(cursor, block.start);
        let entry_count = (block.end.entry_count - block.start.entry_count) as usize;
        match reader.read_entries(entry_count, |key| self.target.selects_key(key)) {
            // A position includes the checksum of the block before it.
            Ok(Some(entries)) if reader.position == block.end => Ok(entries),
            Err(DumpFileError::Io(error)) => Err(describe_file_error(self.path, error)),
            _ => {
                let error = io::Error::other("the file has changed since it was verified");
                Err(describe_file_error(self.path, error))
            }
        }
    }

    /// Returns the space that all `blocks` take. A sample could miss the few that take most of it.
    fn estimate_bytes(
        &self,
        blocks: &[Range<Position>],
        is_dense: bool,
    ) -> Result<u64, AdminError> {
        let estimate_block = |block| Ok(estimate_load_bytes(&self.read_block(block)?, is_dense));
        thread::scope(|scope| {
            let parts =
                blocks.chunks(blocks.len().div_ceil(self.target.options.thread_count).max(1));
            let threads: Vec<_> = parts
                .map(|part| {
                    scope.spawn(|| part.iter().map(estimate_block).sum::<Result<u64, AdminError>>())
                })
                .collect();
            threads.into_iter().map(|it| it.join().expect("an estimate has panicked")).sum()
        })
    }

    /// Loads `blocks`, and calls `report_block` with the entry count of each.
    fn load_in_parallel(
        &self,
        RestorePlan { options, range_count }: RestorePlan,
        blocks: &[Range<Position>],
        mut report_block: impl FnMut(u64),
    ) -> Result<(), AdminError> {
        let client = self.target.connect_loader(options)?;
        let ranges = Vec::from_iter(blocks.chunks(blocks.len().div_ceil(range_count).max(1)));
        let loader_count = ranges.len();
        let queue = &Mutex::new(RangeQueue { ranges, loader_count, has_failed: false });
        let (sender, receiver) = mpsc::sync_channel(range_count);
        thread::scope(|scope| {
            for _ in 0..loader_count {
                let (client, sender) = (client.as_async(), sender.clone());
                scope.spawn(move || {
                    if let Err(error) = self.load_ranges(client, queue, &sender) {
                        queue.lock().unwrap().has_failed = true;
                        sender.send(Err(error)).ok();
                    }
                });
            }
            drop(sender);
            receiver.into_iter().try_for_each(|entry_count| entry_count.map(&mut report_block))
        })
    }

    /// Loads ranges of `queue` until it is empty. The loaders share the disks and the links, so one that times out
    /// leaves the rest of its range to the others. Only a repeated timeout of a loader that runs alone is an error.
    fn load_ranges(
        &self,
        client: &Client,
        queue: &Mutex<RangeQueue<'_>>,
        progress: &SyncSender<Result<u64, AdminError>>,
    ) -> Result<(), AdminError> {
        let mut state = queue.lock().unwrap();
        while let Some(mut blocks) = state.ranges.pop() {
            let is_alone = state.loader_count == 1;
            drop(state);
            let loader = RestartingLoader::new(client, is_alone);
            let result = block_on(self.load_blocks(loader, &mut blocks, queue, progress));
            state = queue.lock().unwrap();
            match result {
                Err(AdminError::Load(
                    Error::NotApplied(Cause::Timeout) | Error::Incomplete(Cause::Timeout),
                )) if !is_alone => {
                    tracing::info!(
                        state.loader_count,
                        "a range has timed out, and is resumed later"
                    );
                    state.ranges.push(blocks);
                    if state.loader_count > 1 {
                        break;
                    }
                }
                result => result?,
            }
        }
        state.loader_count -= 1;
        Ok(())
    }

    /// Loads the consecutive `blocks`. It removes each that is stored, and sends its entry count to `progress`.
    async fn load_blocks(
        &self,
        mut loader: RestartingLoader<'_>,
        blocks: &mut &[Range<Position>],
        queue: &Mutex<RangeQueue<'_>>,
        progress: &SyncSender<Result<u64, AdminError>>,
    ) -> Result<(), AdminError> {
        let read_block = |block: Option<_>| block.map(|it| self.read_block(it)).transpose();
        let mut next_entries = read_block(blocks.first())?;
        while let Some(entries) = next_entries.filter(|_| !queue.lock().unwrap().has_failed) {
            let entry_count = entries.len() as u64;
            loader.submit_chunk(entries).await.map_err(|it| self.target.describe_load_error(it))?;
            next_entries = read_block(blocks.get(1))?;
            loader.wait_for_chunk().await.map_err(|it| self.target.describe_load_error(it))?;
            *blocks = &blocks[1..];
            progress.send(Ok(entry_count)).ok();
        }
        Ok(())
    }
}

/// The work that the loaders of one file share.
struct RangeQueue<'a> {
    /// The runs of consecutive blocks that no loader has taken.
    ranges: Vec<&'a [Range<Position>]>,
    /// The number of loaders that have not exited.
    loader_count: usize,
    has_failed: bool,
}
