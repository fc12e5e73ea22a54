//! Operations on a whole pool. Each function blocks the calling thread.
//!
//! ```
//! use farleaf::admin;
//!
//! # let cluster = farleaf::testing::TestCluster::start_unformatted(3, |_| {});
//! # let options = cluster.get_options();
//! admin::format_pool(&options)?;
//! assert_eq!(admin::get_status(&options)?.memory_servers.len(), 3);
//! assert!(admin::check_pool(&options)?.ok);
//! # Ok::<(), admin::AdminError>(())
//! ```

mod dump;
mod dump_format;
mod dump_target;
mod export;
mod loss_list_file;
mod recover;
mod repair;
mod restarts;
mod restore;
mod restore_plan;
mod restore_target;

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{io, panic, thread};

use farleaf_fabric::Fabric;
use farleaf_membership::JoinError;
pub use farleaf_membership::{
    AdminError as MembershipError, ChangeError, FormatError, LossEffect, MemberState, MemberStatus,
    RecoveryError, RecoveryRisk, Status, WorkerLoad, ZoneStatus,
};
use farleaf_tree::{CheckOptions, PoolHistory};
pub use farleaf_tree::{CheckReport, Problem, ProblemKind, RecoveryOptions, RecoveryReport};

pub use self::dump::{
    DumpOptions, DumpRefusal, DumpSize, dump, dump_cancellable, dump_to_writer, dump_with_options,
};
pub use self::dump_format::{DumpFileError, DumpVersion};
pub use self::recover::{recover_pool, recover_pool_with_directory};
pub use self::restore::{RestoreProgress, restore, restore_from_reader, restore_with_options};
pub use self::restore_target::{LossReport, RestoreOptions, RestoreRefusal, abandon_restore};
use crate::options::validate_address;
use crate::transport::Driver;
use crate::{ConnectError, Error, Options, OptionsError, blocking};

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// An allocation table covers 1 MiB of each copy.
const MAX_SAMPLED_TABLES: usize = 4096;

/// Why an operation on a pool failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum AdminError {
    /// The pool cannot be reached with these options.
    #[error(transparent)]
    Connect(#[from] ConnectError),
    /// The pool was not formatted.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// A server was not added or drained, or the pool was not upgraded.
    #[error(transparent)]
    Membership(#[from] MembershipError),
    /// A recovery did not finish.
    #[error(transparent)]
    Recovery(#[from] RecoveryError),
    /// A dump file cannot be read or written.
    #[error("{}: {error}", path.display())]
    File {
        /// The path that the caller gave.
        path: PathBuf,
        /// The cause.
        error: DumpFileError,
    },
    /// A dump has left the file at `path` unchanged.
    #[error("{}: {refusal}. Choose another name, or pass --overwrite to replace it", path.display())]
    DumpRefused {
        /// The path that the caller gave.
        path: PathBuf,
        /// The cause.
        refusal: DumpRefusal,
    },
    /// A restore has left the pool unchanged.
    #[error("nothing was restored, because {0}")]
    RestoreRefused(RestoreRefusal),
    /// The stream of a dump cannot be written.
    #[error("the dump is incomplete, because its output has failed: {0}")]
    Output(io::Error),
    /// The stream of a restore is invalid at its start, and the pool is unchanged.
    #[error("nothing was restored, because the input cannot be used: {0}")]
    Input(DumpFileError),
    /// The stream of a restore is invalid after some entries were stored.
    #[error("the restore is incomplete, and must be repeated with an intact dump: {0}")]
    InterruptedInput(DumpFileError),
    /// Another restore has changed the state of the pool during this one.
    #[error(
        "the restore is incomplete, because another one has taken the pool over or abandoned it"
    )]
    Superseded,
    /// A restore into a pool that serves clients has lost a lease. It stores nothing after that.
    #[error(
        "the restore is incomplete, because its lease has ended: it was paused or cut off, the members have \
         changed, or another restore has begun. A repetition also replaces what has been written since"
    )]
    Fenced,
    /// A recovery has found a loss during the restore.
    #[error(
        "the restore is incomplete, because the pool has lost data meanwhile. Run `farleaf recover`, and \
         repeat it"
    )]
    LossDuringRestore,
    /// A dump could not read the pool.
    #[error("no dump was written, because the scan failed: {0}")]
    Scan(Error),
    /// A dump could not create its snapshot, or that has ended. [`DumpOptions::without_snapshot`] needs none.
    #[error(
        "no dump was written, because it has no consistent snapshot: {0}. With --no-snapshot, a dump \
         reads each key at a different time instead"
    )]
    Snapshot(Error),
    /// The caller has cancelled a dump.
    #[error("no dump was written, because it was cancelled")]
    Cancelled,
    /// A restore stopped. Some entries may be stored, and repeating it is safe.
    #[error("the restore is incomplete, and safe to repeat: {0}")]
    Load(Error),
}

impl From<OptionsError> for AdminError {
    fn from(error: OptionsError) -> Self {
        Self::Connect(error.into())
    }
}

/// The refusal is no source of the error, whose message already has it.
impl From<RestoreRefusal> for AdminError {
    fn from(refusal: RestoreRefusal) -> Self {
        Self::RestoreRefused(refusal)
    }
}

impl From<JoinError> for AdminError {
    fn from(error: JoinError) -> Self {
        Self::Connect(error.into())
    }
}

/// Formats all servers of `options`, at least three, as one pool with an empty tree.
///
/// It waits for unreachable servers for the timeout of `options`, and refuses servers that belong to
/// a formatted pool. Repeating an interrupted call resumes it. The pool gets the highest format level
/// that all servers support.
pub fn format_pool(options: &Options) -> Result<(), AdminError> {
    run_on_fabric(options, async |fabric, addresses| {
        let deadline = fabric.get_time() + options.get_timeout();
        let try_format = async || {
            fabric.set_max_level(farleaf_membership::read_max_level(fabric, addresses).await?);
            farleaf_tree::format_pool(fabric, addresses).await
        };
        loop {
            match try_format().await {
                Err(FormatError::Unavailable(error))
                    if !error.is_permanent() && fabric.get_time() < deadline => {}
                result => return result,
            }
            fabric.sleep(RETRY_DELAY).await;
        }
    })
}

/// Returns the members, capacity, leases and redundancy of the pool. It changes nothing, and works
/// while members are unreachable.
pub fn get_status(options: &Options) -> Result<Status, AdminError> {
    run_on_fabric(options, farleaf_membership::get_status)
}

/// As [`get_status`], and also measures the latency of each member and reads the load of each worker.
pub fn measure_status(options: &Options) -> Result<Status, AdminError> {
    run_on_fabric(options, farleaf_membership::measure_status)
}

/// As [`get_status`], at a cost that does not grow with the capacity, for periodic monitoring. Above
/// 8 GiB of raw capacity, each `used_bytes` is extrapolated from a sample.
pub fn estimate_status(options: &Options) -> Result<Status, AdminError> {
    run_on_fabric(options, async |fabric, addresses| {
        farleaf_membership::estimate_status(fabric, addresses, MAX_SAMPLED_TABLES).await
    })
}

/// Verifies the tree, both replicas and the allocator, on as many threads as `options` has. It changes
/// nothing, and the pool may be in use. Every member must be reachable.
pub fn check_pool(options: &Options) -> Result<CheckReport, AdminError> {
    check_pool_part(options, 0, NonZeroU32::MIN)
}

/// As [`check_pool`], for the share at `index` of `count` machines. The pool is intact if the report
/// of every share is, and [`CheckReport::merge`] combines them.
///
/// # Panics
///
/// If `index` is not below `count`.
pub fn check_pool_part(
    options: &Options,
    index: u32,
    count: NonZeroU32,
) -> Result<CheckReport, AdminError> {
    assert!(index < count.get(), "index {index} is not below count {count}");
    options.validate()?;
    let thread_count = NonZeroU32::new(options.thread_count as u32).expect("the options are valid");
    let (part_count, first_index) =
        (count.saturating_mul(thread_count), index * thread_count.get());
    let identity = farleaf_membership::PoolIdentity::default();
    let check_part = |part_index| {
        let part = CheckOptions { part_count, part_index, ..CheckOptions::default() };
        run_on_fabric(options, async |fabric, addresses| {
            farleaf_tree::check_identified_pool(fabric, addresses, identity.clone(), part).await
        })
    };
    thread::scope(|scope| {
        let start_part = |part_index| scope.spawn(move || check_part(part_index));
        let threads: Vec<_> =
            (first_index..first_index + thread_count.get()).map(start_part).collect();
        let mut report = CheckReport::default();
        for thread in threads {
            report.merge(thread.join().unwrap_or_else(|payload| panic::resume_unwind(payload))?);
        }
        Ok(report)
    })
}

/// Adds the empty server at `address`, and returns when it holds its share of the data. The pool may
/// be in use.
pub fn add_server(options: &Options, address: &str) -> Result<(), AdminError> {
    validate_address(address)?;
    run_on_fabric(options, async |fabric, addresses| {
        farleaf_membership::add_server(fabric, addresses, address).await
    })
}

/// Raises the format level of the pool to the highest that this release supports, and returns that level.
/// The pool may be in use. It fails while a memory server or a connected program runs an earlier release,
/// and cannot be undone.
pub fn upgrade_pool(options: &Options) -> Result<u32, AdminError> {
    run_on_fabric(options, farleaf_membership::upgrade_pool).map(|level| level.0)
}

/// Records the zone with which each memory server runs, and returns when the two copies of each shard are in
/// different zones. The pool may be in use. It gives up as many empty shards as leave a reserve for a lost zone.
pub fn apply_zones(options: &Options) -> Result<(), AdminError> {
    run_on_fabric(options, farleaf_membership::apply_zones)
}

/// Moves all data off the member at `address` and removes it from the pool, without lowering the copy
/// count. The pool gives up as many empty shards as leave the other members a reserve for a lost server.
/// If too few are empty, it fails with [`ChangeError::NoReserve`].
pub fn drain_server(options: &Options, address: &str) -> Result<(), AdminError> {
    run_on_fabric(options, async |fabric, addresses| {
        farleaf_membership::drain_server(fabric, addresses, address).await
    })
}

/// As [`drain_server`], and gives the reserve up if too few shards are empty. The loss of a server then
/// leaves shards without a backup, which take no writes.
pub fn force_drain_server(options: &Options, address: &str) -> Result<(), AdminError> {
    run_on_fabric(options, async |fabric, addresses| {
        farleaf_membership::force_drain_server(fabric, addresses, address).await
    })
}

/// Moves all data from the member at `old_address` to the empty server at `new_address`, without
/// lowering the copy count.
pub fn replace_server(
    options: &Options,
    old_address: &str,
    new_address: &str,
) -> Result<(), AdminError> {
    validate_address(new_address)?;
    run_on_fabric(options, async |fabric, addresses| {
        farleaf_membership::replace_server(fabric, addresses, old_address, new_address).await
    })
}

fn read_pool_history(options: &Options) -> Result<PoolHistory, AdminError> {
    retry_until_timeout(options, || run_on_fabric(options, farleaf_tree::read_pool_history))
}

/// Repeats the idempotent `operation` while the pool is unavailable, for the timeout of `options`.
fn retry_until_timeout<T>(
    options: &Options,
    operation: impl Fn() -> Result<T, AdminError>,
) -> Result<T, AdminError> {
    let started_at = Instant::now();
    loop {
        // An attempt that a pause of this process has prolonged is not the last one.
        let is_last_attempt = started_at.elapsed() >= options.get_timeout();
        match operation() {
            Err(
                AdminError::Connect(ConnectError::Join(error))
                | AdminError::Membership(MembershipError::Unavailable(error)),
            ) if !error.is_permanent() && !is_last_attempt => {
                thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}

fn connect_for_bulk_transfer(mut options: Options) -> Result<blocking::Client, AdminError> {
    options.uses_flow_control = true;
    Ok(blocking::Client::connect(&options)?)
}

fn describe_file_error(path: &Path, error: impl Into<DumpFileError>) -> AdminError {
    AdminError::File { path: path.to_owned(), error: error.into() }
}

/// Runs `operation` on a new driver, with the addresses of `options`.
fn run_on_fabric<T, E: Into<AdminError>>(
    options: &Options,
    operation: impl AsyncFnOnce(&Rc<Fabric>, &[String]) -> Result<T, E>,
) -> Result<T, AdminError> {
    options.validate()?;
    let run_driver = || -> io::Result<_> {
        let mut driver = Driver::new(options.get_token())?;
        let fabric = driver.get_fabric();
        driver.block_on(operation(&fabric, options.get_memory_servers()))
    };
    run_driver().map_err(ConnectError::Io)?.map_err(E::into)
}
