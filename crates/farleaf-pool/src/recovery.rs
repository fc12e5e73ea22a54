//! Recovery of ended leases. Every step is idempotent, so any number of workers may run it.
//!
//! 1. Revoke the lease on every member.
//! 2. Roll back and unlock each node in its lock lists.
//! 3. Finish its splits and merges, and free the nodes that it claimed and never linked.
//! 4. Release its scratch slots, at a time that depends on the [`SlotUsage`].

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::Call;
use farleaf_fabric::{LeaseId, ReplyData, Ticket, Timestamp};
use farleaf_membership::{RELEASE_DELAY, SlotUsage, get_worker_tag};
use futures::future::{LocalBoxFuture, join, join_all};
use futures::{StreamExt, stream};

use crate::layout::lock_word::{CACHED_BIT, ROLLBACK_BIT, get_lock_holder};
use crate::layout::{GROUP_NODES, NODE_BYTES, NodeId, Pointer};
use crate::lock_list::Record;
use crate::scratch::RecoveryStage;
use crate::session::{Session, wait_for_reply};
use crate::table::{NodeState, Table};

/// Live leases take turns, in an order that depends on the ended lease, so that usually one of
/// them does the work and a few confirm it.
const ROLLBACK_TURN: Duration = Duration::from_millis(40);
const TURN_ROUND_TRIPS: u32 = 12;
/// A few leases that miss their turn must not delay a rollback past its promised 2 s.
const MAX_ROLLBACK_TURN: Duration = Duration::from_millis(160);
const SETTLEMENT_TURN: Duration = Duration::from_millis(500);
const FIRST_LIST_READ_WORDS: usize = 128;
/// Large lock lists allow more.
const MIN_ROLLBACK_CONCURRENCY: usize = 256;
/// The locks without a commit are freed this many at a time. Each takes about 100 bytes.
const UNLOCK_CONCURRENCY: usize = 16_384;
/// Bound on the nodes of one lease that are repaired at a time. Each repair takes locks, and large lock lists allow more.
const REPAIR_CONCURRENCY: usize = 64;
/// A search of all allocation tables settles the claims of this many at a time.
const SEARCHED_TABLE_COUNT: usize = 1024;

/// What recovery needs from the data structure in the nodes.
pub trait Repairer {
    /// Finishes any split or merge at `pointer`, and returns whether the node is linked, unless that depends
    /// on an [unresolved](Session::is_unresolved) node. The lease that last worked on the node is rolled back.
    fn repair_node(self: Rc<Self>, pointer: Pointer) -> LocalBoxFuture<'static, Option<bool>>;

    /// Sorts `claims` by urgency, and returns a repairer that has read what their repairs share. Their
    /// lease is rolled back.
    fn plan_repairs(self: Rc<Self>, claims: &mut [Pointer])
    -> LocalBoxFuture<'_, Rc<dyn Repairer>>;
}

struct EndedLease {
    detected_at: Timestamp,
    release_at: Timestamp,
    turn: usize,
    is_started: bool,
}

/// The slots of one lease: pairs of a member and a slot.
type Slots = [(usize, u32)];

fn list_locked_nodes(records: &BTreeSet<Record>) -> impl Iterator<Item = NodeId> {
    records.iter().filter_map(|record| match record {
        Record::Lock(node) => Some(*node),
        Record::Intent(_) => None,
    })
}

impl Session {
    /// Recovers ended leases for as long as the session lives. `own_lease` is this worker's
    /// previous lease, which it recovers without waiting for its turn.
    pub async fn recover_leases(
        self: Rc<Self>,
        repairer: Rc<dyn Repairer>,
        own_lease: Option<LeaseId>,
    ) {
        let mut known = BTreeMap::<LeaseId, EndedLease>::new();
        // Without a listing of the live leases, every worker would take the first turn.
        let home = self.directory.get_own_home();
        self.directory.updated.wait_until(|| self.directory.get_listing_count(home) > 0).await;
        let mut listing_count = 0;
        loop {
            let counts =
                (0..self.get_member_count()).map(|it| self.directory.get_listing_count(it));
            if std::mem::replace(&mut listing_count, counts.sum()) != listing_count {
                self.assign_turns(&mut known, own_lease);
            }
            let now = self.fabric.get_time();
            let turn_length = (self.fabric.get_round_trip() * TURN_ROUND_TRIPS)
                .clamp(ROLLBACK_TURN, MAX_ROLLBACK_TURN);
            for (&id, state) in &mut known {
                let EndedLease { detected_at, release_at, turn, is_started } = *state;
                if !is_started && now >= detected_at + turn_length * turn as u32 {
                    state.is_started = true;
                    let task = self.clone().recover_lease(id, turn, release_at, repairer.clone());
                    self.spawner.spawn(task);
                }
            }
            let updated = self.directory.updated.wait();
            if known.values().all(|state| state.is_started) {
                updated.await;
            } else {
                self.fabric.sleep(ROLLBACK_TURN).await;
            }
        }
    }

    /// Makes `known` the ended leases of the last listings, each with the turn of this worker.
    fn assign_turns(&self, known: &mut BTreeMap<LeaseId, EndedLease>, own_lease: Option<LeaseId>) {
        let (ended, own_id) = (self.directory.list_ended(), self.lease.id);
        known.retain(|id, _| ended.contains_key(id));
        let table = self.directory.get_table(self.directory.get_own_home());
        let live = table
            .values()
            .filter(|it| !ended.contains_key(&it.id) && !self.lease.is_reserved_slot(it.slot));
        let live: Vec<_> = live.map(|info| info.id).collect();
        let own_position = live.partition_point(|&id| id < own_id);
        let now = self.fabric.get_time();
        for (&id, &age) in ended.iter().filter(|(id, _)| **id != own_id) {
            let release_at = now + RELEASE_DELAY.saturating_sub(age);
            let new = EndedLease { detected_at: now, release_at, turn: 0, is_started: false };
            let distance = own_position + live.len() - live.partition_point(|&other| other < id);
            known.entry(id).or_insert(new).turn =
                if Some(id) == own_lease { 0 } else { distance % live.len().max(1) };
        }
    }

    async fn recover_lease(
        self: Rc<Self>,
        id: LeaseId,
        turn: usize,
        release_at: Timestamp,
        repairer: Rc<dyn Repairer>,
    ) {
        if self.check_released_before_turn(id, turn).await {
            return;
        }
        let has_rolled_back = self.roll_back_lease(id).await;
        self.spawner.spawn(self.clone().release_if_slots_run_out(id, release_at));
        if !self.is_fully_writable() && self.supervisor.is_previous_lease(id) {
            let (_, records) = self.read_lock_lists(id).await;
            list_locked_nodes(&records).for_each(|node| self.remove_needless_mark(node, id));
        }
        // The settlement must read the lock lists before they are released.
        let turn = if has_rolled_back && self.directory.skips_release_delay(id) { 0 } else { turn };
        self.fabric.sleep(SETTLEMENT_TURN * turn as u32).await;
        if self.check_released_before_turn(id, turn).await {
            return;
        }
        if self.acquire_settlement(id).await {
            while !self.settle_lease(id, &repairer).await {
                while !self.is_fully_writable() {
                    self.fabric.sleep(SETTLEMENT_TURN).await;
                }
            }
            self.fabric.count_event("lease_settled");
        }
        self.wait_for_release_delay(id, release_at).await;
        if !self.list_slots(id).is_empty() {
            self.directory.call_everywhere(&Call::Release { lease: id }).await;
        }
    }

    /// Returns whether a worker before `turn` has released `id` without a delay. Its slots then have another
    /// lease and no flags, so each later turn would repeat the work on the lock lists of that one.
    async fn check_released_before_turn(&self, id: LeaseId, turn: usize) -> bool {
        turn > 0 && self.directory.skips_release_delay(id) && !self.directory.check_listed(id).await
    }

    async fn wait_for_release_delay(&self, id: LeaseId, release_at: Timestamp) {
        let exemption =
            self.directory.updated.wait_until(|| self.directory.skips_release_delay(id));
        self.fabric.run_with_timeout(release_at - self.fabric.get_time(), exemption).await;
    }

    /// Releases the rolled-back lease `id` once no other session could start. Its settlement can wait for a later
    /// epoch or for free nodes. One that has begun goes on, and otherwise the sweep does that work.
    async fn release_if_slots_run_out(self: Rc<Self>, id: LeaseId, release_at: Timestamp) {
        self.wait_for_release_delay(id, release_at).await;
        loop {
            self.fabric.sleep(SETTLEMENT_TURN).await;
            if self.list_slots(id).is_empty() {
                return;
            } else if self.directory.get_slot_usage() == SlotUsage::Exhausted
                && self.directory.check_listed(id).await
                && self.directory.get_slot_usage() == SlotUsage::Exhausted
            {
                return self.release_rolled_back_lease(id).await;
            }
        }
    }

    /// Finishes the splits and merges of `id`, and settles its claims. Returns `false` if it has kept one.
    async fn settle_lease(self: &Rc<Self>, id: LeaseId, repairer: &Rc<dyn Repairer>) -> bool {
        let (slots, records) = self.read_lock_lists(id).await;
        let intents = records.into_iter().filter_map(|record| match record {
            Record::Intent(pointer) => Some(pointer),
            Record::Lock(_) => None,
        });
        let (tables, nodes): (Vec<_>, Vec<_>) =
            intents.partition(|pointer| pointer.node == pointer.node.get_table());
        let settlement = self.settle_tables(tables.iter().map(|table| table.node), id, repairer);
        let (has_unlisted_claims, mut is_settled) =
            join(self.check_unlisted_claims(id, &slots), settlement).await;
        let repair = async |pointer| _ = repairer.clone().repair_node(pointer).await;
        stream::iter(nodes).for_each_concurrent(REPAIR_CONCURRENCY, repair).await;
        if has_unlisted_claims {
            self.fabric.count_event("unlisted_claims_searched");
            for first in (0..self.count_tables()).step_by(SEARCHED_TABLE_COUNT) {
                let indexes = (first..self.count_tables()).take(SEARCHED_TABLE_COUNT);
                let tables = indexes.map(|index| NodeId(index as u32 * GROUP_NODES));
                is_settled &= self.settle_tables(tables, id, repairer).await;
            }
        }
        if is_settled {
            self.complete_stage(id, &slots, RecoveryStage::Settled).await;
        }
        is_settled
    }

    /// Returns whether a recovery may take a node from a former replica that has diverged under release 0.5.0, and
    /// so links nodes that its primary does not. No such node may be freed.
    pub fn may_need_unlinked_nodes(&self) -> bool {
        !self.is_fully_writable() && self.lease.configuration.has_divergent_replica()
    }

    /// Returns `false` if `id` was rolled back already.
    async fn roll_back_lease(self: &Rc<Self>, id: LeaseId) -> bool {
        let _suspension = self.fabric.suspend_pace();
        let is_needed = !self.check_stage(id, RecoveryStage::RolledBack).await;
        if is_needed {
            let (slots, records) = self.read_lock_lists(id).await;
            let nodes = self.free_idle_locks(list_locked_nodes(&records).collect(), id).await;
            let concurrency = MIN_ROLLBACK_CONCURRENCY.max(self.get_lock_budget() / 4);
            stream::iter(nodes)
                .for_each_concurrent(concurrency, |node| self.free_lock(node, id))
                .await;
            self.complete_stage(id, &slots, RecoveryStage::RolledBack).await;
            self.fabric.count_event("lease_rolled_back");
            tracing::info!(
                lease = id.0,
                record_count = records.len(),
                "rolled back an ended lease"
            );
        }
        is_needed
    }

    /// Frees the locks of the fenced lease `id` among `nodes` that need no rollback, and returns the other nodes.
    async fn free_idle_locks(&self, nodes: Vec<NodeId>, id: LeaseId) -> Vec<NodeId> {
        // A lease of another worker from an earlier epoch may be one of release 0.5.0, which wrote no marks.
        if self.directory.get_epoch(id) != Some(self.lease.configuration.epoch)
            && !self.supervisor.is_previous_lease(id)
        {
            return nodes;
        }
        let free = async |node| (!self.free_idle_lock(node, id).await).then_some(node);
        let results = stream::iter(nodes).map(free).buffered(UNLOCK_CONCURRENCY);
        results.filter_map(std::future::ready).collect().await
    }

    /// Rolls back and releases the ended lease `id`, and leaves its claims, splits and merges to the sweep.
    ///
    /// The own lease need not be retained. It locks only nodes that `id` lists, and `id` counts as rolled
    /// back only after it has unlocked them. So if this worker dies, the next recoverer of `id` finds them.
    pub(crate) async fn release_unsettled_lease(self: &Rc<Self>, id: LeaseId) {
        self.directory.refresh_all_tables().await;
        self.roll_back_lease(id).await;
        self.release_rolled_back_lease(id).await;
    }

    async fn release_rolled_back_lease(&self, id: LeaseId) {
        self.directory.call_everywhere(&Call::Release { lease: id }).await;
        self.fabric.count_event("unsettled_lease_released");
    }

    /// Returns `false` once `id` is settled, and `true` if this worker should settle it, since no other
    /// live one does. Recoverers of one lease need the same locks, so each would slow the others.
    ///
    /// The recoverer stores `id` XOR its own lease id in one of the flags. That is neither a set flag nor,
    /// in a reused slot, the id of a live lease. If the recoverer fails, the next one replaces it.
    async fn acquire_settlement(&self, id: LeaseId) -> bool {
        // Recoverers that know different slots would choose different flags.
        let members = 0..self.get_member_count();
        let unlisted = members.filter(|&it| self.directory.get_listing_count(it) == 0);
        join_all(unlisted.map(|it| self.directory.refresh_table(it))).await;
        while !self.check_stage(id, RecoveryStage::Settled).await {
            let slots = self.list_slots(id);
            let Some(&(member, slot)) = slots.get(id.0 as usize % slots.len().max(1)) else {
                break;
            };
            let (link, address) =
                (&self.lease.links[member], self.scratch.locate_flag(slot, RecoveryStage::Settled));
            let read_flag = async || wait_for_reply(link.read(address, 8)).await.get_word(0);
            let flag = read_flag().await;
            let recoverer = LeaseId(flag ^ id.0);
            if flag == id.0 || recoverer == self.lease.id {
                return true;
            }
            if !self.directory.check_live(recoverer).await {
                let swap = link.compare_and_swap(address, flag, id.0 ^ self.lease.id.0);
                if wait_for_reply(swap).await.get_word(0) == flag {
                    return true;
                }
                continue;
            }
            self.fabric.count_event("settlement_awaited");
            while self.directory.is_live(recoverer) && read_flag().await == flag {
                self.fabric.sleep(SETTLEMENT_TURN).await;
            }
        }
        false
    }

    fn list_slots(&self, id: LeaseId) -> Vec<(usize, u32)> {
        (0..self.get_member_count())
            .filter_map(|member| Some((member, self.directory.get_slot(member, id)?)))
            .collect()
    }

    /// Returns whether `stage` is complete on every member, or the lease is released.
    async fn check_stage(&self, id: LeaseId, stage: RecoveryStage) -> bool {
        let reads = self.list_slots(id).into_iter().map(|(member, slot)| {
            wait_for_reply(self.lease.links[member].read(self.scratch.locate_flag(slot, stage), 8))
        });
        join_all(reads).await.iter().all(|flag| flag.get_word(0) == id.0)
    }

    async fn complete_stage(&self, id: LeaseId, slots: &Slots, stage: RecoveryStage) {
        join_all(self.write_flags(id, slots, stage).into_iter().map(wait_for_reply)).await;
    }

    fn write_flags(&self, id: LeaseId, slots: &Slots, stage: RecoveryStage) -> Vec<Ticket> {
        let write_flag = |&(member, slot): &(usize, u32)| {
            self.lease.links[member].write_word(self.scratch.locate_flag(slot, stage), id.0)
        };
        slots.iter().map(write_flag).collect()
    }

    /// Fences `id` and reads its records. If it was released meanwhile, they may be those of
    /// another lease, which is harmless: every step checks that `id` owns what it changes.
    async fn read_lock_lists(&self, id: LeaseId) -> (Vec<(usize, u32)>, BTreeSet<Record>) {
        self.directory.revoke_and_read(id, self.read_records(id)).await
    }

    async fn read_records(&self, id: LeaseId) -> (Vec<(usize, u32)>, BTreeSet<Record>) {
        if self.list_slots(id).len() < self.get_member_count() {
            self.directory.refresh_all_tables().await;
        }
        let slots = self.list_slots(id);
        let reads = slots.iter().map(|&(member, slot)| self.read_lock_list(member, slot));
        let lists = join_all(reads).await;
        let words = lists.iter().flat_map(|list| list.as_chunks().0);
        (slots, words.filter_map(|word| Record::decode(u64::from_le_bytes(*word))).collect())
    }

    /// Reads the used words of a lock list. They are a prefix, because a lease takes the lowest
    /// unused position and clears none.
    async fn read_lock_list(&self, member: usize, slot: u32) -> ReplyData {
        let (address, capacity) =
            (self.scratch.locate_lock_list(slot, 0), self.scratch.get_lock_list_capacity());
        let mut word_count = FIRST_LIST_READ_WORDS.min(capacity);
        loop {
            let words =
                wait_for_reply(self.lease.links[member].read(address, word_count * 8)).await;
            if word_count == capacity || words.get_word(word_count - 1) == 0 {
                return words;
            }
            word_count = (word_count * 8).min(capacity);
        }
    }

    /// Returns once `id` does not hold `node` and no rollback of the node is in progress. Only then does
    /// the primary decide for good whether the last commit of `id` took effect, unless the node has a mark.
    async fn free_lock(self: &Rc<Self>, node: NodeId, id: LeaseId) {
        let link = self.get_link(self.get_shard(node).primary);
        for attempt in 0.. {
            let word = wait_for_reply(self.read_lock_word(node)).await.get_word(0);
            let Some(holder) = get_lock_holder(word) else { return };
            // Nobody recovers a holder that is not retained.
            if holder != id
                && word & ROLLBACK_BIT == 0
                && self.directory.check_retained(holder).await
            {
                return;
            }
            if self.supervisor.is_moving(node) {
                let Err(_) = self.supervisor.free_moving_lock(node, word).await else { return };
                return std::future::pending().await;
            }
            if word & !CACHED_BIT == id.0 && self.replace_uncopied_lock(node, id, word).await {
                continue;
            }
            if let Ok(lock) = self.try_lock(node, 0).await.lock {
                drop(lock);
                wait_for_reply(link.ping()).await;
                return;
            }
            self.back_off(attempt).await;
        }
    }

    /// Returns whether the fenced lease `id` may have claims in tables that its lock lists omit.
    async fn check_unlisted_claims(&self, id: LeaseId, slots: &Slots) -> bool {
        let reads = slots.iter().map(|&(member, slot)| {
            wait_for_reply(
                self.lease.links[member].read(self.scratch.locate_unlisted_claims(slot), 8),
            )
        });
        join_all(reads).await.iter().any(|word| word.get_word(0) == id.0)
    }

    /// Settles the claims of `id` in `tables`, and returns whether it has kept none.
    async fn settle_tables(
        self: &Rc<Self>,
        tables: impl Iterator<Item = NodeId>,
        id: LeaseId,
        repairer: &Rc<dyn Repairer>,
    ) -> bool {
        let claims = stream::iter(tables).map(|table| self.list_claims(table, id));
        self.settle_claims(claims.buffered(REPAIR_CONCURRENCY).concat().await, id, repairer).await
    }

    /// Returns the nodes that the ended lease `id` has claimed in the table at `table_node`.
    async fn list_claims(&self, table_node: NodeId, id: LeaseId) -> Vec<Pointer> {
        if !self.has_node(table_node) {
            return Vec::new();
        }
        // Entries that `id` owns change only when they are settled, so no lock is needed to read.
        let table = Table::decode(&self.read(table_node, 0, NODE_BYTES).wait().await);
        Table::list_nodes(table_node)
            .filter(|&node| table.get_entry(node).state == NodeState::Claimed(id))
            .map(|node| Pointer { node, generation: table.get_entry(node).generation })
            .collect()
    }

    /// Settles `claims` of `id`. Each decision is stored at once, so no later recoverer repeats it.
    /// Returns whether it has kept none.
    async fn settle_claims(
        self: &Rc<Self>,
        mut claims: Vec<Pointer>,
        id: LeaseId,
        repairer: &Rc<dyn Repairer>,
    ) -> bool {
        let repairer = repairer.clone().plan_repairs(&mut claims).await;
        let keeps_unlinked = self.may_need_unlinked_nodes();
        let settle = async |pointer: Pointer| {
            let state = match repairer.clone().repair_node(pointer).await {
                // A wait for this table would last as long as the session, and delay the other repairs.
                _ if !self.has_backup(pointer.node) => return false,
                Some(true) => NodeState::InUse,
                Some(false) if !keeps_unlinked => {
                    self.fabric.count_event("unlinked_node_freed");
                    NodeState::Free
                }
                _ => return false,
            };
            self.set_node_states(pointer.node.get_table(), vec![(pointer, state)], Some(id)).await;
            true
        };
        let is_settled = Cell::new(true);
        let record_result =
            async |pointer| is_settled.set(settle(pointer).await && is_settled.get());
        let concurrency = REPAIR_CONCURRENCY.max(self.get_lock_budget() / 16);
        stream::iter(claims).for_each_concurrent(concurrency, record_result).await;
        is_settled.get()
    }

    /// Settles the claims, in the table of group `group_index` modulo the number of groups, whose
    /// leases no member knows. Their records can leave the pool before a recoverer has read them,
    /// when one of their two servers is drained and the other is lost.
    pub async fn settle_orphaned_claims(
        self: &Rc<Self>,
        group_index: usize,
        repairer: Rc<dyn Repairer>,
    ) {
        let table_node = NodeId((group_index % self.count_tables()) as u32 * GROUP_NODES);
        // The sweep would wait for this table for the rest of the session.
        if !self.has_backup(table_node) {
            return;
        }
        let table = Table::decode(&self.read(table_node, 0, NODE_BYTES).wait().await);
        let get_claimant = |node| match table.get_entry(node).state {
            NodeState::Claimed(id) => Some(id),
            NodeState::Free | NodeState::InUse => None,
        };
        let claimants: BTreeSet<_> =
            Table::list_nodes(table_node).filter_map(get_claimant).collect();
        for id in claimants.into_iter().filter(|&id| self.list_slots(id).is_empty()) {
            // The lease may be newer than the listings. If it is in none of the next ones, it was
            // rolled back, or its locks have left the pool with their servers.
            self.directory.refresh_all_tables().await;
            if self.list_slots(id).is_empty() {
                self.fabric.count_event("orphaned_claims_found");
                self.settle_claims(self.list_claims(table_node, id).await, id, &repairer).await;
            }
        }
    }

    /// Waits for some seconds while ended leases hold most scratch slots. Only a session settles
    /// them, so the workers that fill the last ones should not all exit.
    pub async fn wait_for_free_slots(&self) {
        let (directory, limit) = (&self.directory, self.lease.get_max_session_count());
        if self.lease.slots[0] as usize >= limit {
            self.fabric.count_event("exit_delayed");
            let has_room = || directory.get_lease_count() < limit;
            directory.refresh_table(directory.get_own_home()).await;
            self.fabric
                .run_with_timeout(RELEASE_DELAY * 3 / 2, directory.updated.wait_until(has_room))
                .await;
        }
    }

    /// Waits until the earlier leases of this worker are settled, unless a shard takes no write. If the
    /// worker left before, their claims, splits and merges would stay until another one runs.
    pub async fn wait_for_own_settlements(&self) {
        self.directory.refresh_table(self.directory.get_own_home()).await;
        let is_own = |&id: &LeaseId| get_worker_tag(id) == get_worker_tag(self.lease.id);
        for id in self.directory.list_ended().into_keys().filter(is_own) {
            while self.is_fully_writable() && !self.check_stage(id, RecoveryStage::Settled).await {
                self.fabric.sleep(ROLLBACK_TURN).await;
            }
        }
    }

    /// Waits until the session has no lock, claim or intent, and marks its lease as recovered.
    /// Returns whether the caller may release it, which is not so if other workers may still read its mailbox.
    #[must_use]
    pub async fn end_lease(&self) -> bool {
        self.lock_lists.close().await;
        // Every unlock must have been executed before any member carries a flag.
        join_all(self.lease.links.iter().map(|link| wait_for_reply(link.ping()))).await;
        self.supervisor.get_commit_log().remove_all_marks();
        let id = self.lease.id;
        let slots: Vec<_> = self.lease.slots.iter().copied().enumerate().collect();
        self.write_flags(id, &slots, RecoveryStage::RolledBack);
        self.complete_stage(id, &slots, RecoveryStage::Settled).await;
        !self.mailbox_space.has_peers.get() && !self.check_unseen_peers().await
    }

    /// Returns whether a worker may have found a lock of this lease and sent bytes that were never
    /// read. Without the consumed offsets in the slot, it could not tell that they were not applied.
    async fn check_unseen_peers(&self) -> bool {
        if !self.lock_lists.was_used() {
            return false;
        }
        self.directory.refresh_table(self.directory.get_own_home()).await;
        self.directory.get_lease_count() > 1
    }
}
