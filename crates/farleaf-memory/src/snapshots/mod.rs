//! The snapshots of one server: read-only views of its data region, which share a limit on memory.
//!
//! A new snapshot *suspends* the writes until its client confirms it. That only makes the confirmation likely to
//! succeed. No answer depends on the suspension, so it can be short and imprecise.

mod preserved;

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{RwLock, RwLockReadGuard};
use std::time::Duration;

use farleaf_fabric::control::{
    MAX_BRIEF_SNAPSHOTS, MAX_LOW_PRIORITY_SNAPSHOTS, MAX_SNAPSHOTS, Refusal, SNAPSHOT_TIMEOUT,
    SnapshotPriority,
};
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{SnapshotId, Timestamp};

use self::preserved::PreservedRanges;
use crate::words::Words;

/// It is shorter than the silence after which a client suspects a server.
const MAX_SUSPENSION: Duration = Duration::from_millis(200);
/// A longer time between two checks means that the server was paused or starved, and so could take no renewal.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const NO_PANIC: &str = "no thread panics with the lock of the snapshots";

struct Snapshot {
    id: SnapshotId,
    priority: SnapshotPriority,
    /// `None` once it has run out of memory.
    contents: Option<PreservedRanges>,
    /// Until when the writes wait for its confirmation. Its creator may have failed, so that ends long before it expires.
    awaited_until: Timestamp,
    expires_at: Timestamp,
    /// The time of its last renewal or of the last check of its expiry.
    checked_at: Timestamp,
}

impl Snapshot {
    fn get_contents(&self) -> Option<&PreservedRanges> {
        self.contents.as_ref().filter(|contents| !contents.is_exhausted())
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        self.contents.take().into_iter().for_each(PreservedRanges::release_memory);
    }
}

pub(crate) struct Snapshots {
    max_bytes: usize,
    /// Whether `list` is not empty.
    are_present: AtomicBool,
    /// It is locked after the control state, any lease and the tail of the log.
    list: RwLock<Vec<Snapshot>>,
    /// The times of the latest suspension. They change with the write lock of `list`.
    suspended_at: AtomicU64,
    resumed_at: AtomicU64,
}

impl Snapshots {
    pub(crate) fn new(max_bytes: usize) -> Self {
        let (are_present, list, suspended_at, resumed_at) = Default::default();
        Self { max_bytes, are_present, list, suspended_at, resumed_at }
    }

    #[inline]
    pub(crate) fn are_present(&self) -> bool {
        self.are_present.load(Relaxed)
    }

    #[inline]
    pub(crate) fn are_writes_suspended(&self, now: Timestamp) -> bool {
        now.0 < self.resumed_at.load(Relaxed)
    }

    /// Returns the number of snapshots, and the bytes of their copies and tables.
    pub(crate) fn measure_usage(&self) -> (usize, usize) {
        let list = self.read_list();
        (list.len(), sum_used_bytes(&list))
    }

    pub(crate) fn count_kept_snapshots(&self) -> usize {
        self.read_list().iter().filter(|it| it.priority != SnapshotPriority::Brief).count()
    }

    fn read_list(&self) -> RwLockReadGuard<'_, Vec<Snapshot>> {
        self.list.read().expect(NO_PANIC)
    }

    /// Applies `update`, and resumes the writes unless a snapshot awaits its confirmation.
    fn update_list<T>(&self, now: Timestamp, update: impl FnOnce(&mut Vec<Snapshot>) -> T) -> T {
        let mut list = self.list.write().expect(NO_PANIC);
        let result = update(&mut list);
        self.are_present.store(!list.is_empty(), Relaxed);
        if list.iter().all(|snapshot| snapshot.awaited_until <= now) {
            self.resumed_at.fetch_min(now.0, Relaxed);
        }
        result
    }

    /// Suspends the writes, unless they have not run for as long as their last suspension has taken.
    pub(crate) fn suspend_writes(&self, now: Timestamp) {
        let _list = self.list.write().expect(NO_PANIC);
        let [start, end] = [&self.suspended_at, &self.resumed_at].map(|it| it.load(Relaxed));
        if now.0 >= end + end.saturating_sub(start) {
            self.suspended_at.store(now.0, Relaxed);
            self.resumed_at.store((now + MAX_SUSPENSION).0, Relaxed);
        }
    }

    /// Preserves `ranges` of `data`. No verb may be running.
    pub(crate) fn start_snapshot(
        &self,
        (id, default_priority): (SnapshotId, SnapshotPriority),
        (data, ranges): (&Words, &[Range<u64>]),
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let priority = id.get_priority().unwrap_or(default_priority);
        let is_brief = |priority| priority == SnapshotPriority::Brief;
        let max_count = match priority {
            SnapshotPriority::Brief => MAX_BRIEF_SNAPSHOTS,
            SnapshotPriority::Low => MAX_LOW_PRIORITY_SNAPSHOTS,
            SnapshotPriority::Normal => MAX_SNAPSHOTS,
        };
        self.update_list(now, |list| {
            let counted = list.iter().filter(|it| is_brief(it.priority) == is_brief(priority));
            if counted.count() >= max_count || list.iter().any(|snapshot| snapshot.id == id) {
                return Err(Refusal::NoFreeSlot);
            }
            let contents = PreservedRanges::new(data, ranges, self.max_bytes);
            let contents = Some(contents.map_err(|_| Refusal::SnapshotOutOfMemory)?);
            list.push(Snapshot {
                id,
                priority,
                contents,
                awaited_until: now + MAX_SUSPENSION,
                expires_at: now + SNAPSHOT_TIMEOUT,
                checked_at: now,
            });
            Ok(())
        })
    }

    pub(crate) fn confirm_snapshot(&self, id: SnapshotId, now: Timestamp) -> Result<(), Refusal> {
        self.update_list(now, |list| {
            let snapshot = find_snapshot(list, id)?;
            snapshot.awaited_until = Timestamp(0);
            let is_current = snapshot.get_contents().is_some_and(|it| !it.has_changed());
            is_current.then_some(()).ok_or(Refusal::SnapshotOutdated)
        })
    }

    pub(crate) fn renew_snapshot(&self, id: SnapshotId, now: Timestamp) -> Result<(), Refusal> {
        self.update_list(now, |list| {
            let snapshot = find_snapshot(list, id)?;
            (snapshot.expires_at, snapshot.checked_at) = (now + SNAPSHOT_TIMEOUT, now);
            snapshot.get_contents().map(drop).ok_or(Refusal::SnapshotOutOfMemory)
        })
    }

    pub(crate) fn release_snapshots(
        &self,
        now: Timestamp,
        is_selected: impl Fn(SnapshotId) -> bool,
    ) {
        // They are dropped without the lock.
        self.update_list(now, |list| Vec::from_iter(list.extract_if(.., |it| is_selected(it.id))));
    }

    /// Ends the snapshots that were not renewed, and frees the copies of those that have run out of memory.
    pub(crate) fn expire_snapshots(&self, now: Timestamp) {
        self.update_list(now, |list| {
            for Snapshot { expires_at, checked_at, .. } in list.iter_mut() {
                // Another thread may have read the clock later.
                let interval = now.max(*checked_at) - *checked_at;
                *expires_at = *expires_at + interval.saturating_sub(MAX_CHECK_INTERVAL);
                *checked_at = *checked_at + interval;
            }
            list.retain(|snapshot| now < snapshot.expires_at);
            let exhausted =
                list.iter_mut().filter_map(|it| it.contents.take_if(|it| it.is_exhausted()));
            exhausted.for_each(PreservedRanges::release_memory);
        });
    }

    /// It must precede each change of `length` bytes at `offset` of `data`. At the limit on memory, the
    /// largest snapshot ends, and one of normal priority only if there is no other.
    #[cold]
    pub(crate) fn preserve_bytes(&self, data: &Words, offset: u64, length: usize) {
        let list = self.read_list();
        let contents = list.iter().filter_map(|snapshot| snapshot.contents.as_ref());
        contents.for_each(|it| it.preserve_words(data, convert_to_words(offset, length)));
        if sum_used_bytes(&list) > self.max_bytes {
            let live = list.iter().filter_map(|it| Some((it.priority, it.get_contents()?)));
            let largest = live.max_by_key(|(priority, contents)| {
                (*priority != SnapshotPriority::Normal, contents.get_used_bytes())
            });
            largest.inspect(|(_, contents)| contents.mark_exhausted());
        }
    }

    /// Appends `length` bytes at `offset` of snapshot `id` to `output`, or zeros if it lacks them.
    pub(crate) fn read_bytes(
        &self,
        id: SnapshotId,
        (data, offset, length): (&Words, u64, usize),
        output: &mut Vec<u8>,
    ) {
        let (list, start) = (self.read_list(), output.len());
        let contents =
            list.iter().find(|snapshot| snapshot.id == id).and_then(Snapshot::get_contents);
        if !contents.is_some_and(|it| it.read_words(data, convert_to_words(offset, length), output))
        {
            output.truncate(start);
            output.resize(start + length, 0);
        }
    }
}

fn find_snapshot(list: &mut [Snapshot], id: SnapshotId) -> Result<&mut Snapshot, Refusal> {
    list.iter_mut().find(|snapshot| snapshot.id == id).ok_or(Refusal::UnknownSnapshot)
}

fn sum_used_bytes(list: &[Snapshot]) -> usize {
    list.iter().filter_map(Snapshot::get_contents).map(PreservedRanges::get_used_bytes).sum()
}

fn convert_to_words(offset: u64, length: usize) -> Range<usize> {
    offset as usize / WORD_BYTES..(offset as usize + length) / WORD_BYTES
}
