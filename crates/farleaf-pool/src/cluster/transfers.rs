//! Tracks which transfers are complete, and shares the remaining ones among the workers.
//!
//! The target member of a transfer holds its marker and its copy lock. A worker takes the lock,
//! reads the marker, fills the extent, sets the marker and unlocks.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::{Call, LeaseTable};
use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{LeaseId, Notify, SeededBug, Timestamp};
use futures::future::{select_all, try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use super::configuration::{Purpose, Transfer};
use super::contact::{list_leases, send_call};
use super::copy::{CopyWindow, fill_target};
use super::error::JoinError;
use super::heartbeat::TICK;
use super::lease::{Lease, PartialLease};
use super::metadata::{TRANSFER_ENTRY_BYTES, locate_copy_lock, locate_marker, wait_for_verb};

/// The number of shards that one worker copies at a time for its waiting writers. They share its
/// window, so more would only keep their locks from workers that have room.
const URGENT_COPY_COUNT: usize = 2;
/// While writers wait, their transfers are read at intervals of this time and two round trips.
const URGENT_POLL_INTERVAL: Duration = Duration::from_millis(4);
/// The pool runs one background copy per this many members, which bounds their share of bandwidth.
const MEMBERS_PER_BACKGROUND_COPY: usize = 3;
/// A copy moves a fixed number of bytes per round trip. From this round trip on, one copy per member
/// takes no more bandwidth than the usual number does on a fast network.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(5);

/// The marker and the copy lock of a transfer.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub(super) is_complete: bool,
    pub(super) lock_holder: Option<LeaseId>,
}

impl PartialLease {
    /// Returns the progress of each of `transfers`, with one `READ` per member. A transfer to a
    /// missing member counts as incomplete.
    pub(super) async fn read_progress(
        &self,
        transfers: &[Transfer],
    ) -> Result<Vec<Progress>, JoinError> {
        let mut ranges = BTreeMap::new();
        for Transfer { target, .. } in transfers {
            let range = ranges.entry(target.member).or_insert((target.extent, target.extent));
            *range = (range.0.min(target.extent), range.1.max(target.extent));
        }
        let reads = ranges.into_iter().filter_map(|(member, (first, last))| {
            let link = self.get_link(member.into())?;
            let length = (last - first + 1) as usize * TRANSFER_ENTRY_BYTES;
            let words = wait_for_verb(link, link.read(locate_marker(first), length));
            Some(async move { Ok::<_, JoinError>((member, (first, words.await?))) })
        });
        let tables: BTreeMap<_, _> = try_join_all(reads).await?.into_iter().collect();
        let decode = |transfer: &Transfer| {
            let (first, words) = tables.get(&transfer.target.member)?;
            let index =
                (transfer.target.extent - first) as usize * TRANSFER_ENTRY_BYTES / WORD_BYTES;
            Some(Progress {
                is_complete: words.get_word(index) == transfer.get_marker(),
                lock_holder: Some(LeaseId(words.get_word(index + 1))).filter(|id| id.0 != 0),
            })
        };
        Ok(transfers.iter().map(|transfer| decode(transfer).unwrap_or_default()).collect())
    }
}

/// One session's view of the transfers of its configuration, which it identifies by index.
pub(super) struct Transfers {
    lease: Rc<Lease>,
    is_writable: Vec<Cell<bool>>,
    unwritable_count: Cell<usize>,
    /// The transfer that fills a replica of each shard.
    by_shard: BTreeMap<usize, usize>,
    incomplete: RefCell<BTreeSet<usize>>,
    /// The incomplete transfers that local writers wait for.
    urgent: RefCell<BTreeSet<usize>>,
    /// The urgent transfers that had no copier at the last look.
    unclaimed: RefCell<Vec<usize>>,
    running: RefCell<BTreeSet<usize>>,
    /// By member, with the time of the listing.
    lease_tables: RefCell<BTreeMap<usize, (Timestamp, Rc<LeaseTable>)>>,
    window: CopyWindow,
    work_added: Notify,
    pub(super) completed: Notify,
}

impl Transfers {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        let (shards, transfers) = (&lease.configuration.shards, &lease.configuration.transfers);
        let by_shard: BTreeMap<_, _> =
            transfers.iter().enumerate().map(|(index, transfer)| (transfer.shard, index)).collect();
        let is_writable =
            |shard: usize| shards[shard].has_backup() && !by_shard.contains_key(&shard);
        Self {
            is_writable: (0..shards.len()).map(is_writable).map(Cell::new).collect(),
            unwritable_count: Cell::new((0..shards.len()).filter(|&it| !is_writable(it)).count()),
            by_shard,
            incomplete: RefCell::new((0..transfers.len()).collect()),
            urgent: RefCell::default(),
            unclaimed: RefCell::default(),
            running: RefCell::default(),
            lease_tables: RefCell::default(),
            window: CopyWindow::new(lease.fabric.get_round_trip()),
            work_added: Notify::default(),
            completed: Notify::default(),
            lease,
        }
    }

    #[inline]
    pub(super) fn is_writable(&self, shard: usize) -> bool {
        self.is_writable[shard].get()
    }

    #[inline]
    pub(super) fn is_fully_writable(&self) -> bool {
        self.unwritable_count.get() == 0
    }

    pub(super) fn are_complete(&self) -> bool {
        self.incomplete.borrow().is_empty()
    }

    /// Only queues the shard, so that dropping the future never abandons a copy lock.
    pub(super) async fn wait_until_writable(&self, shard: usize) {
        if let Some(&index) = self.by_shard.get(&shard)
            && self.incomplete.borrow().contains(&index)
            && self.urgent.borrow_mut().insert(index)
        {
            self.work_added.notify_all();
        }
        self.completed.wait_until(|| self.is_writable(shard)).await;
    }

    fn get_transfer(&self, index: usize) -> &Transfer {
        &self.lease.configuration.transfers[index]
    }

    fn mark_complete(&self, index: usize) {
        self.incomplete.borrow_mut().remove(&index);
        self.urgent.borrow_mut().remove(&index);
        let transfer = self.get_transfer(index);
        if transfer.purpose == Purpose::Replicate && !self.is_writable[transfer.shard].replace(true)
        {
            self.unwritable_count.update(|count| count - 1);
        }
        self.completed.notify_all();
    }

    /// Copies the shards that local writers wait for.
    pub(super) async fn run_urgent_copies(&self) -> Result<Infallible, JoinError> {
        let copiers = (0..URGENT_COPY_COUNT).map(|_| Box::pin(self.run_urgent_copier()));
        let copy = async { select_all(copiers).await.0 };
        Ok(try_join(self.watch_urgent_transfers(), copy).await?.0)
    }

    /// This is separate from the copiers, so that a writer continues as soon as any worker has copied
    /// its shard.
    async fn watch_urgent_transfers(&self) -> Result<Infallible, JoinError> {
        let fabric = &self.lease.fabric;
        loop {
            self.work_added.wait_until(|| !self.urgent.borrow().is_empty()).await;
            let indexes = self.urgent.borrow().iter().copied().collect();
            self.unclaimed.replace(self.update_progress(indexes).await?.0);
            self.work_added.notify_all();
            fabric.sleep(URGENT_POLL_INTERVAL + fabric.get_round_trip()).await;
        }
    }

    async fn run_urgent_copier(&self) -> Result<Infallible, JoinError> {
        loop {
            self.window.wait_for_room().await;
            let count = self.unclaimed.borrow().len();
            if count == 0 {
                self.work_added.wait().await;
                continue;
            }
            let index =
                self.unclaimed.borrow_mut().swap_remove(self.lease.fabric.choose_index(count));
            self.run_transfer(index).await?;
        }
    }

    /// Learns which of the transfers at `indexes` are complete. Of the others, it returns those whose
    /// copy lock no live lease has, and the number of the rest.
    async fn update_progress(&self, indexes: Vec<usize>) -> Result<(Vec<usize>, usize), JoinError> {
        let transfers: Vec<_> = indexes.iter().map(|&index| *self.get_transfer(index)).collect();
        let progress = self.lease.to_partial().read_progress(&transfers).await?;
        let (mut unlocked, mut locked_count) = (Vec::new(), 0);
        for (index, progress) in indexes.into_iter().zip(progress) {
            match progress.lock_holder {
                _ if progress.is_complete => self.mark_complete(index),
                Some(holder) if self.is_live(index, holder).await? => locked_count += 1,
                _ => unlocked.push(index),
            }
        }
        Ok((unlocked, locked_count))
    }

    /// Learns which transfers are complete, and runs one more if the pool has bandwidth to spare.
    /// Returns whether it completed one.
    pub(super) async fn run_background_step(&self) -> Result<bool, JoinError> {
        self.window.wait_for_room().await;
        let indexes = self.incomplete.borrow().iter().copied().collect();
        let (unlocked, locked_count) = self.update_progress(indexes).await?;
        if unlocked.is_empty() {
            return Ok(false);
        }
        let fabric = &self.lease.fabric;
        let index = unlocked[fabric.choose_index(unlocked.len())];
        // A batch of moves stops all sessions until all of it is complete, so it is not throttled.
        let is_throttled = !matches!(self.get_transfer(index).purpose, Purpose::Move(_));
        if is_throttled && locked_count >= self.get_background_copy_limit() {
            return Ok(false);
        }
        let started_at = fabric.get_time();
        let is_complete = self.run_transfer(index).await?;
        if is_throttled {
            // Leaves half of this worker's time to its own requests.
            fabric.sleep((fabric.get_time() - started_at).min(4 * TICK)).await;
        }
        Ok(is_complete)
    }

    /// Completes every transfer, while no session needs the links.
    pub(super) async fn complete_all(&self) -> Result<(), JoinError> {
        while !self.are_complete() {
            let indexes = self.incomplete.borrow().iter().copied().collect();
            let unlocked = stream::iter(self.update_progress(indexes).await?.0).map(Ok);
            let run_transfer = async |index| self.run_transfer(index).await.map(drop);
            unlocked.try_for_each_concurrent(self.lease.links.len(), run_transfer).await?;
        }
        Ok(())
    }

    /// Writers that wait for one shard will probably need others next, such as that of a parent.
    fn get_background_copy_limit(&self) -> usize {
        let member_count = self.lease.links.len();
        match self.urgent.borrow().is_empty()
            && self.lease.fabric.get_round_trip() < LONG_ROUND_TRIP
        {
            true => member_count.div_ceil(MEMBERS_PER_BACKGROUND_COPY),
            false => member_count,
        }
    }

    /// Completes a transfer, unless another task or a live lease is working on it.
    async fn run_transfer(&self, index: usize) -> Result<bool, JoinError> {
        if !self.running.borrow_mut().insert(index) {
            return Ok(false);
        }
        let is_complete =
            farleaf_fabric::Purpose::Copy.instrument(self.copy_under_lock(index)).await?;
        self.running.borrow_mut().remove(&index);
        if is_complete {
            self.mark_complete(index);
        }
        Ok(is_complete)
    }

    async fn copy_under_lock(&self, index: usize) -> Result<bool, JoinError> {
        let (lease, transfer) = (&self.lease, self.get_transfer(index));
        let link = &lease.links[transfer.target.get_member_index()];
        let extent = transfer.target.extent;
        let (lock, marker) = (locate_copy_lock(extent), locate_marker(extent));
        let mut expected_holder = 0;
        loop {
            let swap = link.compare_and_swap(lock, expected_holder, lease.id.0);
            // Writes resume once the marker is set, and a second copy would overwrite them. So the
            // marker is read after the lock is taken.
            let marker_word = wait_for_verb(link, link.read(marker, WORD_BYTES)).await?.get_word(0);
            let holder = wait_for_verb(link, swap).await?.get_word(0);
            let is_complete = marker_word == transfer.get_marker();
            if holder == expected_holder {
                if is_complete && !lease.fabric.has_bug(SeededBug("skip-marker-reread")) {
                    link.compare_and_swap(lock, lease.id.0, 0);
                    return Ok(true);
                }
                break;
            }
            if is_complete || holder == 0 || self.is_live(index, LeaseId(holder)).await? {
                return Ok(is_complete);
            }
            lease.fabric.count_event("copy_lock_stolen");
            let revoke = Call::Revoke { lease: LeaseId(holder) };
            try_join_all(lease.links.iter().map(|link| send_call(link, &revoke))).await?;
            expected_holder = holder;
        }
        fill_target(lease, transfer, &self.window).await?;
        link.write_word(marker, transfer.get_marker());
        wait_for_verb(link, link.compare_and_swap(lock, lease.id.0, 0)).await?;
        lease.fabric.count_event(match transfer.purpose {
            Purpose::Replicate => "shard_replicated",
            Purpose::Move(_) => "shard_moved",
            Purpose::Clear | Purpose::Reset => "shard_cleared",
        });
        Ok(true)
    }

    /// Returns whether `holder`, which had the copy lock before this call, may be live.
    async fn is_live(&self, index: usize, holder: LeaseId) -> Result<bool, JoinError> {
        let member = self.get_transfer(index).target.get_member_index();
        let is_live_in = |table: &LeaseTable| {
            table.leases.iter().any(|lease| lease.id == holder && lease.ended_for_ms.is_none())
        };
        // The cached table may be older than the holder.
        Ok(is_live_in(&*self.get_lease_table(member).await?)
            || is_live_in(&*self.refresh_lease_table(member).await?))
    }

    /// Returns the lease table of `member`, as of the last reply or at most one tick ago.
    pub(super) async fn get_lease_table(&self, member: usize) -> Result<Rc<LeaseTable>, JoinError> {
        let cached = self.lease_tables.borrow().get(&member).cloned();
        match cached {
            Some((listed_at, table))
                if table.version == self.lease.links[member].get_lease_table_version()
                    || self.lease.fabric.get_time() - listed_at < TICK =>
            {
                Ok(table)
            }
            _ => self.refresh_lease_table(member).await,
        }
    }

    async fn refresh_lease_table(&self, member: usize) -> Result<Rc<LeaseTable>, JoinError> {
        let table = Rc::new(list_leases(&self.lease.links[member]).await?);
        self.lease_tables
            .borrow_mut()
            .insert(member, (self.lease.fabric.get_time(), table.clone()));
        Ok(table)
    }
}
