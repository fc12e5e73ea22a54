//! The redo log, without its files.
//!
//! A *position* counts the bytes of all records since the log was created. A *driver*, which is the
//! storage of a server or the simulator, takes the records in blocks, makes each block durable, and
//! confirms its end position. Every reply tells the client which position it depends on, so a crash
//! loses only changes that no client has relied on.

mod backpressure;
mod checkpoint;
mod pages;
mod peer_positions;
mod record;
mod recorder;
mod stamps;

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock};
use std::task::Waker;
use std::time::Duration;

use farleaf_fabric::control::LogPosition;
use farleaf_fabric::{SeededBug, Timestamp};

pub use backpressure::{Backpressure, CHECKPOINT_START_SHARE, LogLimits};
pub use checkpoint::{Checkpoint, Replay};
pub use pages::{DirtyPages, PAGE_BYTES};
use peer_positions::PeerPositions;
pub use record::MalformedLog;
pub(crate) use record::{ControlRecord, Record};
pub(crate) use recorder::{Dependencies, Recorder};
use stamps::Stamps;

/// A record that is not durable after once or twice this time shows that the disk has stalled.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const NO_PANIC: &str = "no thread panics with a lock of the log";

/// The end of the log. Its lock covers a change and its record, so the log has the order of the memory.
pub(crate) struct Tail {
    /// The records that the driver has not taken.
    records: Vec<u8>,
    /// The position at the end of `records`.
    position: u64,
    dirty_pages: DirtyPages,
    peer_positions: PeerPositions,
    /// Whether a reply waits for any of `records`.
    is_awaited: bool,
    is_driver_waiting: bool,
}

impl Tail {
    /// Returns the position after `record`.
    #[inline]
    pub(crate) fn append_record(&mut self, record: Record<'_>) -> u64 {
        let earlier_length = self.records.len();
        record.encode(&mut self.records);
        self.dirty_pages.mark_record(record);
        self.position += (self.records.len() - earlier_length) as u64;
        self.position
    }
}

/// Keeps a value that all threads read off the cache lines that they write.
#[repr(align(128))]
struct Aligned<T>(T);

/// The records of one server that are not durable yet, and the positions that its replies depend on.
pub struct RedoLog {
    /// It is locked after the control state and after any lease.
    tail: Aligned<Mutex<Tail>>,
    appended: Condvar,
    /// The position of the [`Tail`] at the end of the latest frame or control record.
    flushed_position: Aligned<AtomicU64>,
    durable_position: AtomicU64,
    /// The end of the log at the stall check before the last one.
    overdue_position: AtomicU64,
    /// The time of the last stall check, and the end of the log then.
    stall_check: Mutex<(Timestamp, u64)>,
    /// These three are the [`LogLimits`].
    position_limit: AtomicU64,
    write_limit: AtomicU64,
    write_rate: AtomicU32,
    wakers: Aligned<Mutex<Vec<Waker>>>,
    /// It changes only with the lock of `wakers`.
    wake_count: AtomicU64,
    stamps: Stamps,
    enabled_bug: OnceLock<SeededBug>,
}

impl RedoLog {
    fn new(position: u64, dirty_pages: DirtyPages, peer_positions: PeerPositions) -> Self {
        let tail = Tail {
            records: Vec::new(),
            position,
            dirty_pages,
            peer_positions,
            is_awaited: false,
            is_driver_waiting: false,
        };
        Self {
            tail: Aligned(Mutex::new(tail)),
            appended: Condvar::new(),
            flushed_position: Aligned(position.into()),
            durable_position: position.into(),
            overdue_position: 0.into(),
            stall_check: Mutex::default(),
            position_limit: u64::MAX.into(),
            write_limit: u64::MAX.into(),
            write_rate: 0.into(),
            wakers: Aligned(Mutex::default()),
            wake_count: 0.into(),
            stamps: Stamps::new(position),
            enabled_bug: OnceLock::new(),
        }
    }

    /// Returns the position after the last record. Bytes that were copied from the memory before this
    /// call may be written to a checkpoint once that position is durable.
    pub fn get_end_position(&self) -> u64 {
        self.lock_tail().position
    }

    /// Returns the position of the last [`RedoLog::confirm_position`].
    #[inline]
    pub fn get_durable_position(&self) -> u64 {
        self.durable_position.load(Acquire)
    }

    /// Replaces the contents of `block` with all records that were not taken yet, and returns their
    /// positions. If no reply waits for them, it first waits for up to `timeout`. The range may be empty then.
    pub fn take_block(&self, block: &mut Vec<u8>, timeout: Duration) -> Range<u64> {
        let mut tail = self.lock_tail();
        if !tail.is_awaited && !timeout.is_zero() {
            tail.is_driver_waiting = true;
            let is_waiting = |tail: &mut Tail| tail.is_driver_waiting;
            tail = self.appended.wait_timeout_while(tail, timeout, is_waiting).expect(NO_PANIC).0;
            tail.is_driver_waiting = false;
        }
        block.clear();
        tail.is_awaited = false;
        std::mem::swap(block, &mut tail.records);
        tail.position - block.len() as u64..tail.position
    }

    /// Declares that every record up to `position` survives a power loss.
    pub fn confirm_position(&self, position: u64) {
        self.durable_position.store(position, Release);
        self.wake_all();
    }

    /// Stops new frames while the end of the log is at or beyond `position`. There is no limit at first.
    ///
    /// The log can exceed the limit by [`MemoryOptions::get_max_log_overrun`](crate::MemoryOptions::get_max_log_overrun).
    /// The driver itself must never wait for space, because a checkpoint waits for the driver.
    pub fn set_position_limit(&self, position: u64) {
        self.position_limit.store(position, Release);
        self.wake_all();
    }

    /// Combines [`RedoLog::confirm_position`] with new `limits`, and wakes each event loop once.
    pub fn confirm_with_limits(&self, position: u64, limits: LogLimits) {
        self.position_limit.store(limits.position_limit, Release);
        let bugs = [SeededBug("no-log-backpressure"), SeededBug("ignore-full-log")];
        if !bugs.into_iter().any(|bug| self.has_bug(bug)) {
            self.write_limit.store(limits.write_limit, Release);
            self.write_rate.store(limits.write_rate, Release);
        }
        self.confirm_position(position);
    }

    /// Returns whether new frames must wait for a higher [`RedoLog::set_position_limit`].
    #[inline]
    pub fn is_full(&self) -> bool {
        self.has_reached(&self.position_limit)
    }

    /// Returns whether a new frame must wait for higher limits. `changes_data` tells whether it changes the data region.
    #[inline]
    pub fn blocks_frame(&self, changes_data: bool) -> bool {
        self.is_full() || changes_data && self.has_reached(&self.write_limit)
    }

    #[inline]
    fn has_reached(&self, limit: &AtomicU64) -> bool {
        self.flushed_position.0.load(Acquire) >= limit.load(Acquire)
            && !self.has_bug(SeededBug("ignore-full-log"))
    }

    /// Returns [`LogLimits::write_rate`].
    #[inline]
    pub fn get_write_rate(&self) -> u32 {
        self.write_rate.load(Acquire)
    }

    /// Notes which records should be durable by now. The driver calls it with each check of the leases.
    pub fn check_stall(&self, now: Timestamp) {
        let (checked_at, position) = &mut *self.stall_check.lock().expect(NO_PANIC);
        if now - *checked_at >= STALL_CHECK_INTERVAL && !self.has_bug(SeededBug("hide-disk-stall"))
        {
            self.overdue_position.store(*position, Release);
            (*checked_at, *position) = (now, self.flushed_position.0.load(Acquire));
        }
    }

    /// Returns the position that the log should have made durable, if its disk has stalled.
    #[inline]
    pub(crate) fn get_overdue_position(&self) -> Option<u64> {
        Some(self.overdue_position.load(Acquire)).filter(|&it| it > self.get_durable_position())
    }

    /// Wakes `waker` once, after the next confirmation or the next limit. The caller checks its
    /// condition after this call, and again when [`RedoLog::get_wake_count`] differs from the result.
    pub fn register_waker(&self, waker: &Waker) -> u64 {
        let mut wakers = self.wakers.0.lock().expect(NO_PANIC);
        if !wakers.iter().any(|it| it.will_wake(waker)) {
            wakers.push(waker.clone());
        }
        self.get_wake_count()
    }

    /// Returns the number of confirmations and limits so far.
    #[inline]
    pub fn get_wake_count(&self) -> u64 {
        self.wake_count.load(Acquire)
    }

    /// Enables `bug`, in a build for the simulator.
    pub fn enable_bug(&self, bug: SeededBug) {
        self.enabled_bug.get_or_init(|| bug);
    }

    #[inline]
    pub(crate) fn has_bug(&self, bug: SeededBug) -> bool {
        SeededBug::ARE_COMPILED && self.enabled_bug.get() == Some(&bug)
    }

    fn wake_all(&self) {
        let wakers = {
            let mut wakers = self.wakers.0.lock().expect(NO_PANIC);
            self.wake_count.fetch_add(1, Release);
            std::mem::take(&mut *wakers)
        };
        wakers.into_iter().for_each(Waker::wake);
    }

    #[inline]
    pub(crate) fn lock_tail(&self) -> MutexGuard<'_, Tail> {
        self.tail.0.lock().expect(NO_PANIC)
    }

    /// Offers the records of `tail` to the driver. A frame does this at its end, so that it needs one sync.
    pub(crate) fn flush_tail(&self, mut tail: MutexGuard<'_, Tail>) {
        self.flushed_position.0.store(tail.position, Release);
        tail.is_awaited = !tail.records.is_empty();
        let needs_wake = tail.is_awaited && std::mem::take(&mut tail.is_driver_waiting);
        drop(tail);
        if needs_wake {
            self.appended.notify_one();
        }
    }

    /// Appends those of `positions` that are higher than the known ones. No reply waits for them, so they cost
    /// no sync of their own. They precede the changes of their request, which a crash thus cannot keep without them.
    pub(crate) fn log_peer_positions(&self, positions: impl Iterator<Item = LogPosition>) {
        let mut tail = self.lock_tail();
        for position in positions {
            if tail.peer_positions.raise_position(position) {
                tail.append_record(Record::Control(ControlRecord::PeerPosition(position)));
            }
        }
        self.flushed_position.0.store(tail.position, Release);
    }

    pub(crate) fn list_peer_positions(&self) -> Vec<LogPosition> {
        self.lock_tail().peer_positions.list_positions()
    }

    /// Appends `record` and calls `apply_change`, with no logged verb in between.
    pub(crate) fn log_control(&self, record: ControlRecord, apply_change: impl FnOnce()) {
        let mut tail = self.lock_tail();
        let position = tail.append_record(Record::Control(record));
        if record.may_zero_slot() {
            self.stamps.raise_scratch_stamp(position);
        }
        apply_change();
        self.flush_tail(tail);
    }
}
