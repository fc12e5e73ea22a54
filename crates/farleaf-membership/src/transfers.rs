//! Tracks which transfers are complete, and shares the remaining ones among the workers.
//!
//! The unit of copying is an allocation group. A writer waits for its own group only, and has it copied
//! at once. In the background, a worker takes the copy lock of a whole transfer, completes each of its
//! groups, and sets its marker. That lock only divides the work: each group has its own.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::wire::WORD_BYTES;
use farleaf_fabric::{FormatLevel, LeaseId, Notify, Timestamp};
use farleaf_layout::{GROUP_NODES, NODE_BYTES, NodeId};
use futures::future::{select_all, try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use super::configuration::{Progress, Purpose, Transfer};
use super::copy::{
    GroupCopy, GroupState, Mirror, get_group_marker, get_link, list_incomplete_groups,
    remove_commit_marks,
};
use super::error::JoinError;
use super::lease::{Lease, PartialLease};
use super::lease_tables::LeaseTables;
use super::metadata::{TRANSFER_ENTRY_BYTES, locate_copy_lock, locate_marker, wait_for_verb};
use super::moves::{complete_move, free_locks};

/// The number of groups that one worker copies at a time for its waiting writers. Its reads queue
/// behind them.
const URGENT_COPY_COUNT: usize = 2;
/// The state of this many of the groups that writers wait for is read at a time.
const MAX_WATCHED_GROUPS: usize = 256;
/// A group that another worker copies is read at intervals of this time and two round trips.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The number of groups of one transfer that are in flight at most.
const GROUP_CONCURRENCY: usize = 4;
/// The background copies one group per member in this time. That reads and writes at most 131 MB/s on
/// each link, and less by the share of unused nodes (journal/group-copies.md).
const GROUP_INTERVAL: Duration = Duration::from_millis(16);
/// The interval is shorter if all transfers would otherwise take longer than this.
const MAX_COPY_DURATION: Duration = Duration::from_secs(30);
/// Mirrors share one target or one source. So the pool fills only this many at a time, and as many more as it completes
/// in [`MIRROR_WINDOW`], which bounds the queue of a slow link.
const MIN_MIRROR_COUNT: usize = 2;
const MAX_MIRROR_COUNT: usize = 8;
const MIRROR_WINDOW: Duration = Duration::from_millis(250);
/// The writes to a group wait while it is copied to a mirror. So the number of groups in flight starts at one, and
/// doubles up to this limit while they take less than [`MAX_MIRROR_WAIT`].
const MAX_MIRROR_CONCURRENCY: usize = 16;
const MAX_MIRROR_WAIT: Duration = Duration::from_millis(100);
/// All mirrors together get the nodes of one full group in this time, which is 256 MiB/s.
const MIRROR_INTERVAL: Duration = Duration::from_millis(4);
/// A worker runs at most this many moves at a time.
const MAX_MOVE_CONCURRENCY: usize = 32;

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
    pub(super) lease_tables: LeaseTables,
    /// By shard: whether all of its groups are writable.
    is_writable: Vec<Cell<bool>>,
    unwritable_count: Cell<usize>,
    /// By shard: whether it has a former replica, so that its [marks](farleaf_layout::lock_word::is_commit_mark) count.
    has_former_replica: Vec<bool>,
    /// The transfer of each shard that has one.
    by_shard: BTreeMap<usize, usize>,
    incomplete: RefCell<BTreeSet<usize>>,
    /// The groups that local writers have waited for, by table, and whether each is copied.
    requested_groups: RefCell<BTreeMap<NodeId, bool>>,
    /// Those that are not known to be copied, in order of request.
    urgent: RefCell<Vec<NodeId>>,
    /// The urgent groups that had no copier at the last look.
    unclaimed: RefCell<VecDeque<NodeId>>,
    work_added: Notify,
    started_at: Timestamp,
    /// The number of transfers that were complete at the first look.
    initial_complete_count: OnceCell<usize>,
    pub(super) completed: Notify,
}

impl Transfers {
    pub(super) fn new(lease: Rc<Lease>) -> Self {
        let (shards, transfers) = (&lease.configuration.shards, &lease.configuration.transfers);
        let by_shard: BTreeMap<_, _> =
            transfers.iter().enumerate().map(|(index, transfer)| (transfer.shard, index)).collect();
        let is_writable = |shard: usize| {
            shards[shard].has_backup()
                && by_shard.get(&shard).is_none_or(|&it| transfers[it].is_mirror())
        };
        let mut has_former_replica = vec![false; shards.len()];
        for replica in lease.configuration.former_members.iter().flat_map(|it| &it.replicas) {
            has_former_replica[replica.shard] = true;
        }
        Self {
            has_former_replica,
            lease_tables: LeaseTables::new(lease.clone()),
            is_writable: (0..shards.len()).map(is_writable).map(Cell::new).collect(),
            unwritable_count: Cell::new((0..shards.len()).filter(|&it| !is_writable(it)).count()),
            by_shard,
            incomplete: RefCell::new((0..transfers.len()).collect()),
            requested_groups: RefCell::default(),
            urgent: RefCell::default(),
            unclaimed: RefCell::default(),
            work_added: Notify::default(),
            started_at: lease.fabric.get_time(),
            initial_complete_count: OnceCell::new(),
            completed: Notify::default(),
            lease,
        }
    }

    #[inline]
    pub(super) fn is_writable(&self, node: NodeId) -> bool {
        // No write follows a stale pointer into a removed shard, so none has to wait.
        self.is_writable
            .get(self.lease.configuration.geometry.get_shard(node))
            .is_none_or(Cell::get)
            || self.requested_groups.borrow().get(&node.get_table()) == Some(&true)
    }

    pub(super) fn has_former_source(&self, node: NodeId) -> bool {
        self.has_former_replica.get(self.lease.configuration.geometry.get_shard(node))
            == Some(&true)
            && !self.is_writable(node)
    }

    #[inline]
    pub(super) fn is_fully_writable(&self) -> bool {
        self.unwritable_count.get() == 0
    }

    pub(super) fn are_complete(&self) -> bool {
        self.incomplete.borrow().is_empty()
    }

    /// Returns whether a planned change may be proposed. It cancels the mirrors, or keeps them.
    pub(super) fn has_only_mirrors_left(&self) -> bool {
        self.incomplete.borrow().iter().all(|&index| self.get_transfer(index).is_mirror())
    }

    /// Returns the mirror of each shard, or nothing if no shard has one.
    pub(super) fn list_mirrors(&self) -> Vec<Option<Mirror>> {
        let (configuration, mut mirrors) = (&self.lease.configuration, Vec::new());
        for transfer in configuration.transfers.iter().filter(|it| it.is_mirror()) {
            mirrors.resize(configuration.shards.len(), None);
            let announcement = get_group_marker(transfer);
            mirrors[transfer.shard] = Some(Mirror { replica: transfer.target, announcement });
        }
        mirrors
    }

    /// Returns whether the group of `table` is known to be complete on its mirror.
    pub(super) fn is_mirrored(&self, table: NodeId) -> bool {
        let index = &self.by_shard[&self.lease.configuration.geometry.get_shard(table)];
        !self.incomplete.borrow().contains(index)
            || self.requested_groups.borrow().get(&table) == Some(&true)
    }

    /// Waits until the announced copy of the group of `table` is complete, and takes it over from an ended lease.
    pub(super) async fn complete_mirrored_group(&self, table: NodeId) -> Result<(), JoinError> {
        let (fabric, group) = (&self.lease.fabric, self.get_urgent_group(table));
        loop {
            match group.read_state().await? {
                GroupState::Complete => break,
                GroupState::Unlocked => _ = group.complete_group().await?,
                GroupState::Locked => fabric.sleep(POLL_INTERVAL + fabric.get_round_trip()).await,
            }
        }
        self.mark_group_copied(table);
        Ok(())
    }

    /// Revokes a copier of the group of `table` that has no session.
    pub(super) async fn revoke_copying_command(&self, table: NodeId) -> Result<(), JoinError> {
        self.get_urgent_group(table).revoke_command().await
    }

    pub(super) fn is_moving(&self, node: NodeId) -> bool {
        self.find_transfer(node).is_some_and(Transfer::is_move)
    }

    /// Rolls back and unlocks `node`, which has `lock_word` and is moving.
    pub(super) async fn free_moving_lock(
        &self,
        node: NodeId,
        lock_word: u64,
    ) -> Result<(), JoinError> {
        let transfer = self.find_transfer(node).expect("the shard has a move");
        free_locks(&self.lease, transfer, &[(node, lock_word)]).await
    }

    /// Only queues the group, so that dropping the future never abandons a copy lock.
    pub(super) async fn wait_until_writable(&self, node: NodeId) {
        let table = node.get_table();
        if self.can_request_group(table)
            && self.requested_groups.borrow_mut().insert(table, false).is_none()
        {
            self.urgent.borrow_mut().push(table);
            self.work_added.notify_all();
        }
        self.completed.wait_until(|| self.is_writable(node)).await;
    }

    /// Reads whether the group of `node`, whose shard is being re-replicated, is on its backup.
    pub(super) async fn check_copied(&self, node: NodeId) -> Result<bool, JoinError> {
        let table = node.get_table();
        let is_copied = self.get_urgent_group(table).check_complete().await?;
        if is_copied {
            self.mark_group_copied(table);
        }
        Ok(is_copied)
    }

    fn can_request_group(&self, table: NodeId) -> bool {
        self.find_transfer(table).is_some_and(|it| it.purpose == Purpose::Replicate)
            && !self.is_writable(table)
    }

    /// Queues the group of `node`, which has a mark, ahead of those that only writers wait for.
    pub(super) fn prioritize_copy(&self, node: NodeId) {
        let table = node.get_table();
        self.requested_groups.borrow_mut().entry(table).or_insert(false);
        let mut urgent = self.urgent.borrow_mut();
        urgent.retain(|&other| other != table);
        urgent.insert(0, table);
        self.work_added.notify_all();
    }

    fn get_transfer(&self, index: usize) -> &Transfer {
        &self.lease.configuration.transfers[index]
    }

    fn find_transfer(&self, node: NodeId) -> Option<&Transfer> {
        let shard = self.lease.configuration.geometry.get_shard(node);
        self.by_shard.get(&shard).map(|&index| self.get_transfer(index))
    }

    /// A shard that writers wait for has one transfer. A staged shard has two.
    fn get_urgent_group(&self, table: NodeId) -> GroupCopy<'_> {
        self.get_group(self.find_transfer(table).expect("the shard has a transfer"), table)
    }

    fn get_group<'a>(&'a self, transfer: &'a Transfer, table: NodeId) -> GroupCopy<'a> {
        GroupCopy { lease: &self.lease, lease_tables: &self.lease_tables, transfer, table }
    }

    fn mark_complete(&self, index: usize) {
        self.incomplete.borrow_mut().remove(&index);
        let transfer = self.get_transfer(index);
        if transfer.purpose == Purpose::Replicate && !self.is_writable[transfer.shard].replace(true)
        {
            self.unwritable_count.update(|count| count - 1);
        }
        self.completed.notify_all();
    }

    /// Copies the groups that local writers wait for.
    pub(super) async fn run_urgent_copies(&self) -> Result<Infallible, JoinError> {
        let copiers = (0..URGENT_COPY_COUNT).map(|_| Box::pin(self.run_urgent_copier()));
        let copy = async { select_all(copiers).await.0 };
        let work = try_join(self.watch_urgent_groups(), copy);
        Ok(farleaf_fabric::Purpose::Copy.instrument(work).await?.0)
    }

    /// This is separate from the copiers, so that a writer continues as soon as any worker has copied
    /// its group.
    async fn watch_urgent_groups(&self) -> Result<Infallible, JoinError> {
        let fabric = &self.lease.fabric;
        loop {
            self.urgent.borrow_mut().retain(|&table| !self.is_writable(table));
            self.work_added.wait_until(|| !self.urgent.borrow().is_empty()).await;
            let tables: Vec<_> =
                self.urgent.borrow().iter().copied().take(MAX_WATCHED_GROUPS).collect();
            let read_state =
                async |table: &NodeId| self.get_urgent_group(*table).read_state().await;
            let states = try_join_all(tables.iter().map(read_state)).await?;
            self.unclaimed.borrow_mut().clear();
            for (table, state) in tables.into_iter().zip(states) {
                match state {
                    GroupState::Complete => self.mark_group_copied(table),
                    GroupState::Unlocked => self.unclaimed.borrow_mut().push_back(table),
                    GroupState::Locked => {}
                }
            }
            self.work_added.notify_all();
            fabric.sleep(POLL_INTERVAL + fabric.get_round_trip()).await;
        }
    }

    async fn run_urgent_copier(&self) -> Result<Infallible, JoinError> {
        loop {
            self.work_added.wait_until(|| !self.unclaimed.borrow().is_empty()).await;
            let table = self.unclaimed.borrow_mut().pop_front().expect("the queue is not empty");
            // Each of the steps of a copy would otherwise wait for the pace of its link.
            let suspension = self.lease.fabric.suspend_pace();
            if self.is_writable(table) {
                continue;
            }
            let copy = self.get_urgent_group(table);
            let node_count = copy.complete_group().await?;
            drop(suspension);
            if node_count.is_some() {
                self.lease.fabric.count_event("group_copied_for_writer");
                self.mark_group_copied(table);
            }
            self.wait_for_target(copy.transfer, node_count.unwrap_or(0)).await;
        }
    }

    /// Waits for the time that `node_count` copied nodes take at the write rate of the target of `transfer`.
    /// Returns whether that has limited the rate. Below level 5, other workers may follow no rate, so none does.
    async fn wait_for_target(&self, transfer: &Transfer, node_count: usize) -> bool {
        let (fabric, link) = (&self.lease.fabric, get_link(&self.lease, transfer.target));
        let (mut byte_count, mut is_limited) = ((node_count * NODE_BYTES) as u64, false);
        while byte_count > 0
            && self.lease.configuration.level >= FormatLevel::LEVEL_5
            && let Some(granted_bytes) = fabric.wait_for_write_grant([link].into_iter()).await
        {
            (byte_count, is_limited) = (byte_count.saturating_sub(granted_bytes), true);
        }
        is_limited
    }

    fn mark_group_copied(&self, table: NodeId) {
        self.requested_groups.borrow_mut().insert(table, true);
        self.completed.notify_all();
    }

    /// Learns which transfers are complete. Of the others, it returns those whose copy lock no live
    /// lease has, each with its lock word, and the number of the rest.
    async fn update_progress(&self) -> Result<(Vec<(usize, u64)>, usize), JoinError> {
        let indexes: Vec<_> = self.incomplete.borrow().iter().copied().collect();
        let transfers: Vec<_> = indexes.iter().map(|&index| *self.get_transfer(index)).collect();
        let progress = self.lease.to_partial().read_progress(&transfers).await?;
        let (mut unlocked, mut locked_count) = (Vec::new(), 0);
        for (index, progress) in indexes.into_iter().zip(progress) {
            match progress.lock_holder {
                _ if progress.is_complete => self.mark_complete(index),
                Some(holder) if self.lease_tables.check_live(holder).await? => locked_count += 1,
                holder => unlocked.push((index, holder.map_or(0, |lease| lease.0))),
            }
        }
        Ok((unlocked, locked_count))
    }

    /// Learns which transfers are complete, and runs one more unless the pool runs enough of them.
    /// Returns whether it completed one. `is_turn` tells that few other workers take a step at the same time.
    pub(super) async fn run_background_step(&self, is_turn: bool) -> Result<bool, JoinError> {
        let (mut unlocked, locked_count) = self.update_progress().await?;
        let live_count = self.lease_tables.count_live().await?;
        // A configuration with a move or a mirror has no other kind of transfer.
        let first = self.get_transfer(0);
        if first.is_move() {
            return self.run_moves(live_count, is_turn).await;
        }
        let interval = if first.is_mirror() {
            // All workers choose among the same transfers, so the limit also holds if they choose at the same time.
            let limit = self.get_mirror_limit();
            unlocked.truncate(limit.saturating_sub(locked_count));
            MIRROR_INTERVAL * live_count.min(limit) as u32
        } else {
            // All workers share the copies, so that none falls behind with the hot ranges that it holds.
            // The last transfers get no more than the rate of one member each.
            let share_count = self.lease.links.len().max(locked_count + unlocked.len());
            self.get_pool_interval() * live_count.min(share_count) as u32
        };
        if unlocked.is_empty() {
            return Ok(false);
        }
        let (index, lock_word) = unlocked[self.lease.fabric.choose_index(unlocked.len())];
        self.run_transfer(index, lock_word, interval).await
    }

    fn get_mirror_limit(&self) -> usize {
        let complete_count =
            self.lease.configuration.transfers.len() - self.incomplete.borrow().len();
        // A session that has joined late does not count the earlier mirrors.
        let recent_count =
            complete_count - self.initial_complete_count.get_or_init(|| complete_count);
        let elapsed = (self.lease.fabric.get_time() - self.started_at).max(MIRROR_WINDOW);
        let extra_count = (MIRROR_WINDOW * recent_count as u32).div_duration_f64(elapsed) as usize;
        (MIN_MIRROR_COUNT + extra_count).min(MAX_MIRROR_COUNT)
    }

    /// Runs twice the share of one of `live_count` leases of the incomplete moves, from a random one on, and at least
    /// one if `is_turn`. Returns whether it has run any.
    async fn run_moves(&self, live_count: usize, is_turn: bool) -> Result<bool, JoinError> {
        let (fabric, mut indexes) =
            (&self.lease.fabric, Vec::from_iter(self.incomplete.borrow().clone()));
        let share = (2 * indexes.len() + fabric.choose_index(live_count)) / live_count;
        let first = fabric.choose_index(indexes.len().max(1));
        indexes.rotate_left(first);
        indexes.truncate(share.clamp(is_turn.into(), MAX_MOVE_CONCURRENCY));
        let run_move = async |index| {
            complete_move(&self.lease, self.get_transfer(index)).await?;
            self.mark_complete(index);
            Ok(())
        };
        let moves = try_join_all(indexes.into_iter().map(run_move));
        farleaf_fabric::Purpose::Copy.instrument(moves).await.map(|moves| !moves.is_empty())
    }

    /// Returns the time between two groups of all background copiers together.
    fn get_pool_interval(&self) -> Duration {
        let (configuration, member_count) = (&self.lease.configuration, self.lease.links.len());
        let groups_per_shard = configuration.geometry.get_shard_nodes() / GROUP_NODES;
        let group_count = configuration.transfers.len() as u32 * groups_per_shard;
        (GROUP_INTERVAL / member_count as u32).min(MAX_COPY_DURATION / group_count)
    }

    /// Completes every transfer, while no session needs the links.
    pub(super) async fn complete_all(&self) -> Result<(), JoinError> {
        while !self.are_complete() {
            let unlocked = stream::iter(self.update_progress().await?.0).map(Ok);
            let run_transfer = async |(index, lock_word)| {
                self.run_transfer(index, lock_word, Duration::ZERO).await.map(drop)
            };
            unlocked.try_for_each_concurrent(self.lease.links.len(), run_transfer).await?;
        }
        Ok(())
    }

    /// Completes a transfer at one group per `interval`, unless its copy lock has changed from
    /// `lock_word`.
    async fn run_transfer(
        &self,
        index: usize,
        lock_word: u64,
        interval: Duration,
    ) -> Result<bool, JoinError> {
        let (lease, transfer) = (&self.lease, self.get_transfer(index));
        let (link, extent) =
            (&lease.links[transfer.target.get_member_index()], transfer.target.extent);
        let swap = link.compare_and_swap(locate_copy_lock(extent), lock_word, lease.id.0);
        let tables = list_incomplete_groups(lease, transfer).await?;
        if wait_for_verb(link, swap).await?.get_word(0) != lock_word {
            return Ok(false);
        }
        let copy = async {
            match transfer.is_mirror() {
                true => self.fill_mirror(transfer, tables, interval).await,
                false => self.fill_replica(transfer, tables, interval).await,
            }
        };
        farleaf_fabric::Purpose::Copy.instrument(copy).await?;
        if transfer.purpose == Purpose::Replicate {
            remove_commit_marks(lease, transfer.shard).await?;
        }
        link.write_word(locate_marker(extent), transfer.get_marker());
        wait_for_verb(link, link.compare_and_swap(locate_copy_lock(extent), lease.id.0, 0)).await?;
        lease.fabric.count_event(match transfer.purpose {
            Purpose::Replicate => "shard_replicated",
            Purpose::Clear | Purpose::Reset => "shard_cleared",
            Purpose::CatchUp => "shard_caught_up",
            _ => "shard_mirrored",
        });
        self.mark_complete(index);
        Ok(true)
    }

    async fn fill_replica(
        &self,
        transfer: &Transfer,
        tables: Vec<NodeId>,
        interval: Duration,
    ) -> Result<(), JoinError> {
        let wait_for_interval = async |table| {
            self.lease.fabric.sleep(interval).await;
            Ok(table)
        };
        let complete_group = async |table| {
            let node_count = self.wait_for_group(transfer, table).await?;
            // The concurrent copies share the rate.
            self.wait_for_target(transfer, GROUP_CONCURRENCY * node_count).await;
            Ok(())
        };
        let tables = stream::iter(tables).then(wait_for_interval);
        tables.try_for_each_concurrent(GROUP_CONCURRENCY, complete_group).await
    }

    /// Copies the nodes of one full group per `interval`.
    async fn fill_mirror(
        &self,
        transfer: &Transfer,
        tables: Vec<NodeId>,
        interval: Duration,
    ) -> Result<(), JoinError> {
        let (fabric, mut tables, mut concurrency) = (&self.lease.fabric, tables.into_iter(), 1);
        while tables.len() > 0 {
            let started_at = fabric.get_time();
            let copies =
                tables.by_ref().take(concurrency).map(|it| self.wait_for_group(transfer, it));
            let node_count: usize = try_join_all(copies).await?.into_iter().sum();
            let elapsed = fabric.get_time() - started_at;
            let paced_time = interval * node_count as u32 / GROUP_NODES;
            let is_limited = self.wait_for_target(transfer, node_count).await;
            concurrency = match is_limited || elapsed > MAX_MIRROR_WAIT {
                true => 1,
                false if elapsed < paced_time => concurrency,
                false => (2 * concurrency).min(MAX_MIRROR_CONCURRENCY),
            };
            fabric.sleep(started_at + paced_time - fabric.get_time()).await;
        }
        Ok(())
    }

    /// Completes the group of `table`, or waits for its copier. Returns the number of nodes that this call has copied.
    async fn wait_for_group(&self, transfer: &Transfer, table: NodeId) -> Result<usize, JoinError> {
        loop {
            if let Some(node_count) = self.get_group(transfer, table).complete_group().await? {
                return Ok(node_count);
            }
            self.lease.fabric.sleep(POLL_INTERVAL + self.lease.fabric.get_round_trip()).await;
        }
    }
}
