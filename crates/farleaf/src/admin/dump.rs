//! Copies the entries of a pool to a dump.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Bound;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use farleaf_membership::Repair;
use farleaf_tree::{Bytes, KeyRange, PoolHistory, record_dump_time};
use serde::Serialize;

use super::dump_format::{
    DumpFileError, DumpOrigin, DumpReader, DumpVersion, DumpWriter, Position,
};
use super::dump_target::{DumpTarget, resolve_target};
use super::restore_target::permit_dumps;
use super::{
    AdminError, connect_for_bulk_transfer, describe_file_error, estimate_status, read_pool_history,
    retry_until_timeout, run_on_fabric,
};
use crate::{Cause, Error, Options, SnapshotEnd, blocking};

/// A dump to a file starts with a new snapshot this many times if a failure of a server interrupts it.
const MAX_RESTARTS: usize = 2;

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

/// What a dump may replace and leave out.
#[derive(Clone, Copy, Debug, Default)]
pub struct DumpOptions {
    /// The format to write.
    pub version: DumpVersion,
    /// Replace any file, in spite of a [`DumpRefusal`].
    pub overwrite: bool,
    /// Leave out the lost ranges, instead of failing with [`Error::DataLost`].
    pub skip_lost: bool,
    /// Read each key at a different time. The dump then needs no memory for a snapshot and goes on after the loss
    /// of a memory server, but may hold a part of a batch.
    pub without_snapshot: bool,
}

/// Why an existing file may hold data that a new dump would lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs)]
pub enum DumpRefusal {
    #[error("the file is not a dump, or its header is damaged or has an unknown version")]
    NotDump,
    #[error("the file is a dump of format version 1 or 2, which does not name its pool")]
    UnknownPool,
    #[error("the file is a dump of another pool")]
    OtherPool,
    #[error("the pool has lost data since this dump, which may be needed for the repair")]
    PrecedesLoss,
}

/// Writes every entry of the pool to `path`, and calls `report_progress` after each page.
///
/// The pool may be in use. The dump is a [snapshot](crate::Snapshot) of one moment during the call, and starts
/// again if a memory server loses that. The file appears, readable by its owner only, once it is complete and synced. After
/// a failure, an existing file at `path` is unchanged, unless only the sync of its directory has failed.
/// It replaces only a dump of the same pool that is newer than its last loss of data. Once another dump has been
/// taken since that loss, it also takes the name of an earlier one, which it keeps as `PATH.before-loss-EPOCH`.
/// A dump whose time no member has recorded is kept as `PATH.before-rollback-TIME`.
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
    dump_with_options(options, path, DumpOptions::default(), is_cancelled, report_progress)
}

/// As [`dump_cancellable`], with `dump_options`.
pub fn dump_with_options(
    options: &Options,
    path: &Path,
    dump_options: DumpOptions,
    is_cancelled: &AtomicBool,
    mut report_progress: impl FnMut(DumpSize),
) -> Result<DumpSize, AdminError> {
    let describe_failure = |error: io::Error| describe_file_error(path, error);
    let check_cancellation = || match is_cancelled.load(Ordering::Relaxed) {
        true => Err(AdminError::Cancelled),
        false => Ok(()),
    };
    let target_path = resolve_target(path).map_err(describe_failure)?;
    let source = DumpSource::open(options, dump_options)?;
    let check_target = || match dump_options.overwrite {
        true => Ok(false),
        false => check_replacement(path, &source),
    };
    check_target()?;
    if !dump_options.overwrite {
        keep_unknown_dump(&target_path, &source)?;
    }
    let mut restart_count = 0;
    let (file, size) = loop {
        let file = DumpTarget::create(target_path.clone()).map_err(describe_failure)?;
        let result = source.write_dump(file.as_file(), describe_failure, |size| {
            report_progress(size);
            check_cancellation()
        });
        match result {
            Err(AdminError::Snapshot(error @ Error::SnapshotEnded(SnapshotEnd::Interrupted)))
                if restart_count < MAX_RESTARTS =>
            {
                tracing::warn!("the dump starts again: {error}");
                restart_count += 1;
            }
            // The pool has granted a snapshot before, so it has stopped, and a dump without one would fail too.
            Err(AdminError::Snapshot(
                error @ (Error::NotApplied(Cause::Timeout) | Error::PoolLost),
            )) if restart_count > 0 => {
                return Err(AdminError::Scan(error));
            }
            result => break (file, result?),
        }
    };
    // The sync can take most of the time, and the commit cannot be undone.
    file.as_file().sync_all().map_err(describe_failure)?;
    check_cancellation()?;
    // Another file may have taken the name meanwhile.
    if check_target()? {
        keep_earlier_dump(&target_path, &format!("before-loss-{}", source.origin.loss_epoch))?;
    }
    file.commit().map_err(describe_failure)?;
    source.permit_later_dumps();
    report_progress(size);
    Ok(size)
}

/// As [`dump`], to a stream, which cannot start again. After a failure `output` lacks the end of the dump, which a restore detects.
pub fn dump_to_writer(
    options: &Options,
    output: impl Write,
    dump_options: DumpOptions,
    mut report_progress: impl FnMut(DumpSize),
) -> Result<DumpSize, AdminError> {
    let source = DumpSource::open(options, dump_options)?;
    let size = source.write_dump(output, AdminError::Output, |size| {
        report_progress(size);
        Ok(())
    })?;
    source.permit_later_dumps();
    Ok(size)
}

/// Writes the ascending `entries` to a new file at `path`, durably. It replaces no file.
pub(super) fn write_export<'a>(
    path: &Path,
    origin: &DumpOrigin,
    entries: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
) -> Result<DumpSize, AdminError> {
    let write_file = || {
        let target_path = resolve_target(path)?;
        if target_path.try_exists()? {
            return Err(io::Error::from(ErrorKind::AlreadyExists));
        }
        let file = DumpTarget::create(target_path)?;
        let mut writer = DumpWriter::new(file.as_file(), DumpVersion::default(), origin)?;
        entries.into_iter().try_for_each(|(key, value)| writer.write_entry(key, value))?;
        let size = writer.finish()?.into();
        file.as_file().sync_all()?;
        file.commit().map(|()| size)
    };
    write_file().map_err(|error| describe_file_error(path, error))
}

/// Fails unless a dump of `source` may take the name `path`. Returns whether the file there must be kept.
fn check_replacement(path: &Path, source: &DumpSource) -> Result<bool, AdminError> {
    let origin = &source.origin;
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        file => file.map_err(|error| describe_file_error(path, error))?,
    };
    let refusal = match DumpReader::new(&file).map(|reader| reader.origin) {
        Ok(Some(old)) if old.pool_id != origin.pool_id => DumpRefusal::OtherPool,
        Ok(Some(old)) if old.loss_epoch == origin.loss_epoch => return Ok(false),
        Ok(Some(_)) if source.permits_dump => return Ok(true),
        Ok(Some(_)) => DumpRefusal::PrecedesLoss,
        Ok(None) => DumpRefusal::UnknownPool,
        Err(DumpFileError::Io(error)) => return Err(describe_file_error(path, error)),
        Err(_) if file.metadata().is_ok_and(|it| it.len() == 0) => return Ok(false),
        Err(_) => DumpRefusal::NotDump,
    };
    Err(AdminError::DumpRefused { path: path.to_owned(), refusal })
}

/// Keeps the dump at `path` if no member has its time, since they may all have resumed from older images. This
/// precedes the new dump, whose time removes that evidence.
fn keep_unknown_dump(path: &Path, source: &DumpSource) -> Result<(), AdminError> {
    let origin = File::open(path).ok().and_then(|file| DumpReader::new(file).ok()?.origin);
    match origin.filter(|it| it.has_recorded_time && it.loss_epoch == source.origin.loss_epoch) {
        Some(DumpOrigin { time_ms, .. }) if time_ms > source.previous_time_ms => {
            keep_earlier_dump(path, &format!("before-rollback-{time_ms}"))
        }
        _ => Ok(()),
    }
}

/// Gives the dump at `path` a second name with `extension`, since it may have entries that the pool lacks.
fn keep_earlier_dump(path: &Path, extension: &str) -> Result<(), AdminError> {
    let kept_path = path.with_added_extension(extension);
    let get_identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    // An interrupted dump may have created the link.
    if get_identity(&kept_path) != get_identity(path) {
        fs::hard_link(path, &kept_path).map_err(|error| describe_file_error(&kept_path, error))?;
    }
    tracing::warn!(
        "the earlier dump may have entries that the pool lacks, and is kept as {}",
        kept_path.display()
    );
    Ok(())
}

/// A pool that is being dumped.
struct DumpSource<'a> {
    options: &'a Options,
    client: blocking::Client,
    dump_options: DumpOptions,
    origin: DumpOrigin,
    lost_ranges: Vec<KeyRange>,
    /// See [`Repair::permits_dump`].
    permits_dump: bool,
    /// The time of the newest dump that a repair has used, which the next repair must not take for a newer one.
    repair_time_ms: u64,
    /// See [`PoolHistory::dump_time_ms`].
    previous_time_ms: u64,
}

impl<'a> DumpSource<'a> {
    fn open(options: &'a Options, dump_options: DumpOptions) -> Result<Self, AdminError> {
        let client = connect_for_bulk_transfer(options.clone())?;
        let PoolHistory { pool_id, epoch, loss_epoch, lost_ranges, restore, dump_time_ms, .. } =
            read_pool_history(options)?;
        let is_partial = !lost_ranges.is_empty();
        if restore.phase.get_owner().is_some() {
            return Err(AdminError::Scan(Error::NotApplied(Cause::Restoring)));
        } else if is_partial && !dump_options.skip_lost {
            return Err(AdminError::Scan(Error::DataLost));
        } else if is_partial {
            tracing::warn!("the dump leaves out {} lost key ranges", lost_ranges.len());
        }
        let node_bytes = retry_until_timeout(options, || estimate_status(options))?.used_bytes / 2;
        let origin = DumpOrigin {
            pool_id,
            loss_epoch,
            node_bytes,
            is_partial,
            time_ms: 0,
            has_recorded_time: !is_partial,
            epoch,
        };
        let Repair { permits_dump, source_time_ms, .. } = restore.get_repair().for_loss(loss_epoch);
        let repair_time_ms = source_time_ms.unwrap_or(0);
        Ok(Self {
            options,
            client,
            dump_options,
            origin,
            lost_ranges,
            permits_dump,
            repair_time_ms,
            previous_time_ms: dump_time_ms,
        })
    }

    /// The operator takes a complete dump once the repair is finished. No state of the pool tells the end of a replay.
    fn permit_later_dumps(&self) {
        let DumpOrigin { loss_epoch, is_partial, .. } = self.origin;
        if loss_epoch > 0 && !is_partial && !self.permits_dump {
            permit_dumps(self.options, loss_epoch);
        }
    }

    /// Returns the time and the epoch of a dump whose snapshot exists.
    fn choose_time(&self) -> Result<(u64, u64), AdminError> {
        let clock_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let min_time_ms = (clock_time.as_millis() as u64).max(self.repair_time_ms + 1);
        if !self.origin.has_recorded_time {
            return Ok((min_time_ms, self.origin.epoch));
        }
        retry_until_timeout(self.options, || {
            run_on_fabric(self.options, async |fabric, addresses| {
                record_dump_time(fabric, addresses, min_time_ms).await
            })
        })
    }

    fn write_dump(
        &self,
        output: impl Write,
        describe_failure: impl Fn(io::Error) -> AdminError + Copy,
        mut finish_page: impl FnMut(DumpSize) -> Result<(), AdminError>,
    ) -> Result<DumpSize, AdminError> {
        let snapshot = (!self.dump_options.without_snapshot).then(|| self.client.create_snapshot());
        let snapshot = snapshot.transpose().map_err(AdminError::Snapshot)?;
        let describe_error = |error| match error {
            Error::SnapshotEnded(_) => AdminError::Snapshot(error),
            _ => AdminError::Scan(error),
        };
        let (time_ms, epoch) = self.choose_time()?;
        let origin = DumpOrigin { time_ms, epoch, ..self.origin };
        let mut writer = DumpWriter::new(output, self.dump_options.version, &origin)
            .map_err(describe_failure)?;
        for range in list_gaps(&self.lost_ranges) {
            let mut scan = match &snapshot {
                Some(snapshot) => snapshot.scan(range),
                None => self.client.scan(range),
            };
            while let Some(page) = scan.next_page().map_err(describe_error)? {
                let written =
                    page.iter().try_for_each(|(key, value)| writer.write_entry(key, value));
                written.map_err(describe_failure)?;
                finish_page(writer.position.into())?;
            }
        }
        // A loss that was accepted during the scan has left ranges that only appear to be empty.
        if read_pool_history(self.options)?.loss_epoch != self.origin.loss_epoch {
            return Err(AdminError::Scan(Error::DataLost));
        }
        Ok(writer.finish().map_err(describe_failure)?.into())
    }
}

/// Returns the ranges before, between and after the ascending, disjoint `ranges`.
fn list_gaps(ranges: &[KeyRange]) -> Vec<KeyRange> {
    let invert_bound = |bound: &Bound<Bytes>| match bound.clone() {
        Bound::Included(key) => Some(Bound::Excluded(key)),
        Bound::Excluded(key) => Some(Bound::Included(key)),
        Bound::Unbounded => None,
    };
    let starts =
        [Some(Bound::Unbounded)].into_iter().chain(ranges.iter().map(|it| invert_bound(&it.end)));
    let ends = ranges.iter().map(|it| invert_bound(&it.start)).chain([Some(Bound::Unbounded)]);
    starts
        .zip(ends)
        .filter_map(|(start, end)| Some(KeyRange { start: start?, end: end? }))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admin::replace_server;
    use crate::testing::TestCluster;

    /// In the year 2096.
    const FUTURE_TIME_MS: u64 = 4_000_000_000_000;

    /// Returns the time of a dump that follows one from a machine whose clock is ahead, and the replacement of
    /// `replaced_count` of three servers.
    fn dump_after_wrong_clock(replaced_count: usize) -> u64 {
        let mut cluster = TestCluster::start_with(3, |_| {});
        let record_time = async |fabric: &_, addresses: &_| {
            record_dump_time(fabric, addresses, FUTURE_TIME_MS).await
        };
        assert_eq!(run_on_fabric(&cluster.get_options(), record_time).unwrap().0, FUTURE_TIME_MS);
        let mut addresses = cluster.get_addresses().to_vec();
        for index in 0..replaced_count {
            let (options, new_address) = (Options::new(addresses.clone()), cluster.start_server());
            replace_server(&options, &addresses[index], &new_address).unwrap();
            addresses[index] = new_address;
        }
        let (options, mut bytes) = (Options::new(addresses).with_threads(1), Vec::new());
        dump_to_writer(&options, &mut bytes, DumpOptions::default(), |_| {}).unwrap();
        DumpReader::new(&bytes[..]).unwrap().origin.unwrap().time_ms
    }

    #[test]
    fn the_times_of_dumps_increase_whatever_the_clocks_say() {
        assert_eq!([0, 2].map(dump_after_wrong_clock), [FUTURE_TIME_MS + 1; 2]);
    }

    #[test]
    fn the_times_of_dumps_increase_after_the_replacement_of_all_servers() {
        assert_eq!(dump_after_wrong_clock(3), FUTURE_TIME_MS + 1);
    }
}
