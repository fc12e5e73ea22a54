//! Allocation of nodes from the replicated tables.
//!
//! A worker claims free nodes in batches and locks them ahead of need. A claim names its lease
//! until the node is known to be linked, so a crash leaks nothing: recovery settles each claim.

mod extent;
mod open_shards;
mod scarcity;
mod search_limit;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Notify, Purpose, SeededBug, Semaphore, Timestamp};
use futures::future::join_all;

use self::open_shards::OpenShards;
use self::scarcity::Scarcity;
use self::search_limit::{MAX_SAMPLE_TABLES, RecentTables, get_sample_size};
use crate::layout::{GROUP_NODES, NodeId, Pointer};
use crate::lock::{Lock, PostedLock};
use crate::lock_list::TableIntent;
use crate::session::Session;
use crate::table::{ENTRY_BYTES, GROUP_CAPACITY, NodeState, Table, TableEntry, get_entry_offset};
use crate::table_update::apply_states;

/// Nodes of each group that [`Priority::Growth`] may not take. What a group lacks of them is its *deficit*. A change that
/// uses the reserve frees its old nodes in other groups, so growth must also leave as many free as the deficits.
const RESERVED_NODES: u32 = 4;
/// The reserve of a whole pool holds the largest value, which the removal of its envelope writes, and the splits of that
/// commit. A pool with too few groups for that reserves the difference for [`Priority::EnvelopeRemoval`] alone.
const MIN_POOL_RESERVE: u32 = 24;
/// A search that has met a deficit assumes the largest one for up to this many of the tables that it has not read.
const MAX_ASSUMED_DEFICITS: usize = 256;
/// Consecutive leaves come from one claim, hence one server, so claims stay small.
const MAX_CLAIM_NODES: usize = 48;
const PROBE_COUNT: usize = 16;
const TIDY_INTERVAL: Duration = Duration::from_millis(250);
/// The stock of spare nodes covers the demand of this long, or of `STOCK_ROUND_TRIPS`.
const STOCK_DURATION: Duration = Duration::from_millis(25);
const STOCK_ROUND_TRIPS: u32 = 24;
/// After a search has failed, allocations fail without one for this long.
const FULL_DURATION: Duration = Duration::from_millis(100);
/// The same for the tables that have no replica on an avoided member.
const OTHERS_FULL_DURATION: Duration = Duration::from_secs(10);

/// A change needs a node in a shard without a backup, or a free node that the other shards lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoWritableNode;

/// Whether an allocation may use the reserve.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// For new data.
    Growth,
    /// For the dump of a full pool, which has taken its last inner nodes from the reserve.
    Restore,
    /// For deletes, merges and inner nodes, which must work in a full pool.
    Structure,
    /// For the large value that replaces an envelope, which then frees at least as many nodes.
    EnvelopeRemoval,
}

/// A claimed and locked node that nothing points to. Its user ends the claim with
/// [`Allocator::finalize_claim`].
pub struct SpareNode {
    /// The node and its new generation.
    pub pointer: Pointer,
    /// Its lock.
    pub lock: Lock,
}

/// A claimed node whose lock has been requested. [`Allocator::finish_locks`] must follow.
#[must_use]
pub struct PendingNode {
    pointer: Pointer,
    attempt: Option<PostedLock>,
}

/// This lease's claims in one table.
struct TableClaims {
    _intent: TableIntent,
    /// Claims whose settlement is not in the table yet.
    open_count: usize,
    settlements: Vec<(Pointer, NodeState)>,
}

/// The result of a search.
#[derive(Clone, Copy)]
struct TableChoice {
    table: NodeId,
    /// The free nodes beyond the reserve and the deficits, if the search has met a deficit.
    max_count: Option<usize>,
}

/// The allocator of one session.
pub struct Allocator {
    session: Rc<Session>,
    stock: RefCell<VecDeque<SpareNode>>,
    claims: RefCell<BTreeMap<NodeId, TableClaims>>,
    /// Nodes handed out in the current and in the previous `TIDY_INTERVAL`.
    demand: Cell<(usize, usize)>,
    /// Nodes that callers wait for.
    shortage: Cell<usize>,
    is_refilling: Cell<bool>,
    full_until: Cell<Timestamp>,
    /// Until then, only the avoided members are expected to have room.
    others_full_until: Cell<Timestamp>,
    scarcity: Scarcity,
    /// While tables have deficits, the claims of this session run one at a time.
    deficit_permit: Rc<Semaphore>,
    open_shards: OpenShards,
    recent_tables: RecentTables,
    changed: Notify,
}

impl Allocator {
    /// Starts the allocator. With `opens_all_shards` it keeps no shard empty.
    pub fn start(session: Rc<Session>, opens_all_shards: bool) -> Rc<Self> {
        let allocator = Rc::new(Self {
            open_shards: OpenShards::new(&session.lease, opens_all_shards),
            session,
            stock: RefCell::default(),
            claims: RefCell::default(),
            demand: Cell::default(),
            shortage: Cell::default(),
            is_refilling: Cell::default(),
            full_until: Cell::default(),
            others_full_until: Cell::default(),
            scarcity: Scarcity::default(),
            deficit_permit: Semaphore::new(1),
            recent_tables: RecentTables::default(),
            changed: Notify::default(),
        });
        allocator
            .session
            .spawner
            .spawn(Purpose::Allocation.instrument(allocator.clone().tidy_periodically()));
        allocator
    }

    /// Returns `count` spare nodes. After a failure, see [`Allocator::expects_returned_nodes`]. With
    /// [`Priority::Growth`] the future may be dropped.
    pub async fn allocate(
        self: &Rc<Self>,
        count: usize,
        priority: Priority,
    ) -> Result<Vec<SpareNode>, NoWritableNode> {
        let mut nodes = Vec::with_capacity(count);
        if self.session.avoidance.is_active() && !self.needs_avoided_members() {
            let is_avoided = |spare: &SpareNode| self.session.is_node_avoided(spare.pointer.node);
            let (avoided, others) = self.stock.take().into_iter().partition(is_avoided);
            self.stock.replace(others);
            self.return_unused(avoided);
        }
        let mut failed_at = None;
        loop {
            self.take_stock(count - nodes.len(), &mut nodes).await;
            while nodes.len() < count
                && priority != Priority::Growth
                && let Some(claimed) =
                    self.claim_nodes(count - nodes.len(), self.get_reserved_count(priority)).await
            {
                nodes.extend(claimed);
            }
            if nodes.len() == count {
                return Ok(nodes);
            }
            let failed_at = *failed_at.get_or_insert(self.session.fabric.get_time());
            if !self.wait_for_own_nodes(failed_at).await {
                self.session.fabric.count_event("pool_full");
                self.return_unused(nodes);
                return Err(NoWritableNode);
            }
        }
    }

    /// Returns how many nodes of each group an allocation with `priority` leaves free.
    fn get_reserved_count(&self, priority: Priority) -> u32 {
        let configuration = &self.session.lease.configuration;
        let end_node = configuration.geometry.get_first_node(configuration.count_unsealed_shards());
        let group_share = MIN_POOL_RESERVE.div_ceil(end_node.0 / GROUP_NODES);
        let removal_count = group_share.saturating_sub(RESERVED_NODES);
        match priority {
            Priority::Growth => removal_count + RESERVED_NODES,
            Priority::Restore => removal_count + RESERVED_NODES / 2,
            Priority::Structure => removal_count,
            Priority::EnvelopeRemoval => 0,
        }
    }

    /// Moves `count` nodes of the stock to `nodes`, or none if a search finds too few.
    async fn take_stock(self: &Rc<Self>, count: usize, nodes: &mut Vec<SpareNode>) {
        self.shortage.update(|shortage| shortage + count);
        let shortage = scopeguard::guard((), |()| self.shortage.update(|it| it - count));
        while self.stock.borrow().len() < count && (self.is_refilling.get() || !self.is_full()) {
            self.start_refill();
            self.changed.wait().await;
        }
        drop(shortage);
        if self.stock.borrow().len() >= count {
            nodes.extend(self.stock.borrow_mut().drain(..count));
            self.scarcity.failed_at.take();
            self.demand.set((self.demand.get().0 + count, self.demand.get().1));
            if self.stock.borrow().len() < self.get_stock_target() / 2 && !self.is_full() {
                self.start_refill();
            }
        }
    }

    /// Frees spare nodes that were not linked.
    pub fn return_unused(self: &Rc<Self>, nodes: impl IntoIterator<Item = SpareNode>) {
        nodes.into_iter().for_each(|node| self.finalize_claim(node.pointer, NodeState::Free));
    }

    /// Ends a claim of this lease, in the background. `state` is `InUse` for a node that is linked
    /// and needs no repair, and `Free` for one that is not linked.
    pub fn finalize_claim(self: &Rc<Self>, pointer: Pointer, state: NodeState) {
        let table = pointer.node.get_table();
        let mut claims = self.claims.borrow_mut();
        let table_claims = claims.get_mut(&table).expect("the node is claimed");
        table_claims.settlements.push((pointer, state));
        let is_freed = state == NodeState::Free;
        self.scarcity.unwritten_count.update(|count| count + usize::from(is_freed));
        if table_claims.settlements.len() == table_claims.open_count
            || (is_freed && self.is_scarce())
        {
            self.start_settlement(table);
        }
    }

    fn start_settlement(self: &Rc<Self>, table: NodeId) {
        let allocator = self.clone();
        self.session.spawner.spawn(async move { allocator.write_settlements(table).await });
    }

    /// Claims linked nodes that the next commit unlinks, so that a crash after it leaks nothing.
    pub async fn claim_linked(self: &Rc<Self>, pointers: &[Pointer]) {
        let state = NodeState::Claimed(self.session.lease.id);
        join_all(group_by_table(pointers, state).into_iter().map(async |(table, changes)| {
            self.open_claims(table, changes.len()).await;
            // An earlier claim of this lease on the same node must not be settled after this one.
            self.write_settlements(table).await;
            self.session.set_node_states(table, changes, None).await;
        }))
        .await;
    }

    /// Frees the nodes that are still allocated under these generations.
    pub async fn free_nodes(&self, pointers: &[Pointer]) {
        let tables = group_by_table(pointers, NodeState::Free);
        let free = async |(table, changes)| {
            self.session.set_node_states(table, changes, None).await;
            self.recent_tables.add_table(table);
        };
        join_all(tables.into_iter().map(free)).await;
        self.record_freed_nodes();
    }

    /// Returns whether `pointer` has not been freed.
    pub async fn check_allocated(&self, pointer: Pointer) -> bool {
        if !self.session.has_node(pointer.node) {
            return false;
        }
        let offset = get_entry_offset(pointer.node);
        let entry = self.session.read(pointer.node.get_table(), offset, ENTRY_BYTES).wait().await;
        TableEntry::decode(&entry).is_allocated_as(pointer)
    }

    /// Returns the stock and waits until every claim is settled.
    pub async fn close(self: &Rc<Self>) {
        while self.is_refilling.get() || !self.claims.borrow().is_empty() {
            if self.shortage.get() == 0 {
                self.return_unused(self.stock.take());
            }
            self.changed.wait().await;
        }
    }

    /// Returns whether new nodes are allocated on avoided members, because the others were full.
    pub fn needs_avoided_members(&self) -> bool {
        self.session.fabric.get_time() < self.others_full_until.get()
    }

    fn is_full(&self) -> bool {
        self.session.fabric.get_time() < self.full_until.get()
    }

    fn get_stock_target(&self) -> usize {
        if self.is_scarce() {
            return 0;
        }
        let (current, previous) = self.demand.get();
        let duration = STOCK_DURATION.max(self.session.fabric.get_round_trip() * STOCK_ROUND_TRIPS);
        let demand = current.max(previous) as f64 * duration.div_duration_f64(TIDY_INTERVAL);
        (demand.ceil() as usize * 2 + 1).min(self.session.get_lock_budget() / 4)
    }

    fn start_refill(self: &Rc<Self>) {
        if self.is_refilling.replace(true) {
            return;
        }
        let allocator = self.clone();
        self.session.spawner.spawn(async move {
            Purpose::Allocation.instrument(allocator.refill_stock()).await;
            allocator.is_refilling.set(false);
            allocator.changed.notify_all();
        });
    }

    async fn refill_stock(self: &Rc<Self>) {
        let target = self.get_stock_target() + self.shortage.get();
        let count = target.min(self.session.get_lock_budget() / 2);
        // An allocation above that limit still gets a whole claim in each refill.
        let stock_count = self.stock.borrow().len();
        let min_count = self.shortage.get().saturating_sub(stock_count).clamp(1, MAX_CLAIM_NODES);
        let mut count = count.saturating_sub(stock_count).max(min_count);
        // Each claim has a search of its own, and in a full pool all of them would fail.
        if self.scarcity.failed_at.get().is_some() {
            count = count.min(MAX_CLAIM_NODES);
        }
        let reserve = self.get_reserved_count(Priority::Growth);
        let claim = async |start: usize| {
            let commit_count = self.scarcity.commit_count.get();
            match self.claim_nodes((count - start).min(MAX_CLAIM_NODES), reserve).await {
                Some(nodes) => self.stock.borrow_mut().extend(nodes),
                // The search may have missed nodes that were freed meanwhile.
                None if self.scarcity.commit_count.get() != commit_count => {}
                None => self.full_until.set(self.session.fabric.get_time() + FULL_DURATION),
            }
            self.changed.notify_all();
        };
        join_all((0..count).step_by(MAX_CLAIM_NODES).map(claim)).await;
    }

    async fn tidy_periodically(self: Rc<Self>) {
        loop {
            self.session.fabric.sleep(TIDY_INTERVAL).await;
            self.check_scarcity().await;
            if (self.demand.get() == (0, 0) || self.is_scarce()) && self.shortage.get() == 0 {
                self.return_unused(self.stock.take());
            }
            self.demand.set((0, self.demand.get().0));
            let tables: Vec<NodeId> = self.claims.borrow().keys().copied().collect();
            join_all(tables.into_iter().map(|table| self.write_settlements(table))).await;
        }
    }

    /// Claims and locks up to `count` nodes of one table, leaving `reserve` nodes free in it.
    /// Returns `None` if no table has a node to give.
    async fn claim_nodes(self: &Rc<Self>, count: usize, reserve: u32) -> Option<Vec<SpareNode>> {
        if let TableChoice { table, max_count: None } = self.find_table(count, reserve).await? {
            return Some(self.claim_in_table(table, count, reserve).await);
        }
        let _permit = self.deficit_permit.acquire(1).await;
        let TableChoice { table, max_count } = self.find_table(count, reserve).await?;
        let nodes =
            self.claim_in_table(table, count.min(max_count.unwrap_or(count)), reserve).await;
        // Another worker may have counted the same free nodes.
        if max_count.is_some() && self.search_tables(1, reserve, true, 0).await.is_none() {
            self.return_unused(nodes);
            return None;
        }
        Some(nodes)
    }

    async fn claim_in_table(
        self: &Rc<Self>,
        table_node: NodeId,
        count: usize,
        reserve: u32,
    ) -> Vec<SpareNode> {
        self.open_claims(table_node, count).await;
        let state = NodeState::Claimed(self.session.lease.id);
        let claim = move |table: &mut Table| {
            let mut pointers = Vec::new();
            let available = (GROUP_CAPACITY - table.get_used_count()).saturating_sub(reserve);
            for node in Table::list_nodes(table_node) {
                let entry = table.get_entry(node);
                if entry.state == NodeState::Free && pointers.len() < count.min(available as usize)
                {
                    let generation = entry.get_next_generation();
                    table.set_entry(node, TableEntry { generation, state });
                    pointers.push(Pointer { node, generation });
                }
            }
            pointers
        };
        let pointers = self.session.update_table(table_node, claim).await;
        self.recent_tables.add_table(table_node);
        self.close_claims(table_node, count - pointers.len());
        let nodes = pointers.into_iter().map(|pointer| self.start_lock(pointer)).collect();
        self.finish_locks(nodes).await.into_iter().flatten().collect()
    }

    /// Posts the lock of a claimed node, if the lock list has room to spare.
    pub fn start_lock(&self, pointer: Pointer) -> PendingNode {
        PendingNode { pointer, attempt: self.session.post_lock(pointer.node) }
    }

    /// Waits for the locks of `nodes`. A node is `None` if it is busy, and is then freed.
    pub async fn finish_locks(self: &Rc<Self>, nodes: Vec<PendingNode>) -> Vec<Option<SpareNode>> {
        let (mut spares, mut retries) = (Vec::with_capacity(nodes.len()), Vec::new());
        for (index, PendingNode { pointer, attempt }) in nodes.into_iter().enumerate() {
            let lock = match attempt {
                Some(attempt) => attempt.wait_for_outcome().await.ok(),
                None => None,
            };
            if lock.is_none() {
                retries.push(async move { (index, self.lock_claimed(pointer).await) });
            }
            spares.push(lock.map(|lock| SpareNode { pointer, lock }));
        }
        join_all(retries).await.into_iter().for_each(|(index, spare)| spares[index] = spare);
        spares
    }

    /// Locks a claimed node, or else frees it again once its lock is free. The caller must not wait
    /// for that: the last user of the node can still hold it, and wait for a lock of the caller.
    async fn lock_claimed(self: &Rc<Self>, pointer: Pointer) -> Option<SpareNode> {
        if let Ok(lock) = self.session.try_lock(pointer.node, 0).await.lock {
            return Some(SpareNode { pointer, lock });
        }
        self.session.fabric.count_event("claimed_node_busy");
        let allocator = self.clone();
        self.session.spawner.spawn(async move {
            let (lock, _) = allocator.session.wait_for_lock(pointer.node, 0).await;
            allocator.return_unused([SpareNode { pointer, lock }]);
        });
        None
    }

    /// Returns a table with room, which is on an avoided member only if no other has any.
    async fn find_table(&self, count: usize, reserve: u32) -> Option<TableChoice> {
        if self.session.avoidance.is_active() && !self.needs_avoided_members() {
            if let Some(table) = self.search_tables(count, reserve, false, 1).await {
                return Some(table);
            }
            self.others_full_until.set(self.session.fabric.get_time() + OTHERS_FULL_DURATION);
        }
        self.search_tables(count, reserve, true, 1).await
    }

    /// Returns a table with room in the open shards, and opens more of them while they are crowded.
    async fn search_tables(
        &self,
        count: usize,
        reserve: u32,
        includes_avoided: bool,
        min_total: usize,
    ) -> Option<TableChoice> {
        loop {
            let shard_count = self.open_shards.get_count();
            let search =
                self.search_shards(shard_count, count, reserve, includes_avoided, min_total);
            let table = search.await;
            if table.is_some() || !self.open_shards.open_more(shard_count) {
                return table;
            }
        }
    }

    /// Reads the used counts of ever more tables of the first `shard_count` shards, from a random start, until they have `min_total` free
    /// nodes beyond their deficits, and returns one with room. A table whose shard is being copied or moved is the last
    /// choice, since a claim waits for it. Returns `None` early if more shards should be opened. A search that leaves
    /// the whole reserve reads at most a [sample](search_limit), and one that may use the reserve goes on to the last table.
    async fn search_shards(
        &self,
        shard_count: usize,
        count: usize,
        reserve: u32,
        includes_avoided: bool,
        min_total: usize,
    ) -> Option<TableChoice> {
        let geometry = self.session.lease.configuration.geometry;
        let end_node = geometry.get_first_node(shard_count);
        let table_count = (end_node.0 / GROUP_NODES) as usize;
        let is_sample = reserve >= RESERVED_NODES
            && !self.session.fabric.has_bug(SeededBug("search-all-tables"));
        let max_read_count = match is_sample {
            true => get_sample_size(self.session.directory.get_live_count()),
            false => usize::MAX,
        };
        let first = self.session.fabric.choose_index(table_count);
        // A stride that is a large prime visits every table, and different shards in turn.
        let get_table = |step: usize| {
            let index = (first as u64 + step as u64 * 2_147_483_647) % table_count as u64;
            NodeId(index as u32 * GROUP_NODES)
        };
        let (mut probed_count, mut best, mut has_foreign_claims) = (0, None, false);
        let (mut total, mut deficit, mut usable_count, mut choice) = (0, 0, 0, None);
        let mut recent_tables = Vec::new();
        while probed_count < table_count && usable_count < max_read_count {
            let step_count = (probed_count * 3 + PROBE_COUNT).min(max_read_count - usable_count);
            let end = (probed_count + step_count.min(MAX_SAMPLE_TABLES)).min(table_count);
            // The first round is enough unless the pool is nearly full. The second also reads the recent tables.
            let mut added_tables = Vec::new();
            if probed_count == PROBE_COUNT && table_count > max_read_count {
                added_tables = self.recent_tables.list_tables(end_node);
                added_tables.retain(|&table| (0..PROBE_COUNT).all(|it| get_table(it) != table));
                recent_tables.clone_from(&added_tables);
            }
            let probe = |table| (table, self.session.read(table, 0, 8));
            let tables =
                (probed_count..end).map(get_table).filter(|it| !recent_tables.contains(it));
            let tables = tables.chain(added_tables);
            let is_usable = |&table: &NodeId| {
                self.session.has_backup(table)
                    && (includes_avoided || !self.session.is_node_avoided(table))
            };
            let probes: Vec<_> = tables.filter(is_usable).map(probe).collect();
            usable_count += probes.len();
            for (table, read) in probes {
                let word = read.wait().await.get_word(0);
                let (used_count, claimed_count) = (word as u32, (word >> 32) as usize);
                has_foreign_claims = has_foreign_claims
                    || claimed_count
                        > self.claims.borrow().get(&table).map_or(0, |it| it.open_count);
                let available = GROUP_CAPACITY.saturating_sub(used_count + reserve) as usize;
                total += available;
                deficit += (used_count + reserve).saturating_sub(GROUP_CAPACITY) as usize;
                let score = (self.session.is_writable(table), available.min(count));
                if available > 0 && best.is_none_or(|(best_score, _)| score > best_score) {
                    best = Some((score, table));
                }
            }
            if self.open_shards.is_crowded(shard_count, usable_count, total) {
                return None;
            }
            let assumed_count =
                if deficit > 0 { MAX_ASSUMED_DEFICITS.min(table_count - end) } else { 0 };
            let spare_count = total.checked_sub(deficit + assumed_count * reserve as usize);
            let max_count = spare_count.filter(|_| deficit > 0);
            choice = (best.filter(|_| spare_count >= Some(min_total)))
                .map(|(_, table)| TableChoice { table, max_count });
            if choice.is_some() && matches!(best, Some(((true, _), _))) {
                return choice;
            }
            probed_count = end;
        }
        self.scarcity.has_foreign_claims.set(has_foreign_claims);
        choice
    }

    async fn open_claims(&self, table: NodeId, count: usize) {
        if let Some(claims) = self.claims.borrow_mut().get_mut(&table) {
            claims.open_count += count;
            return;
        }
        let intent = self.session.record_table_intent(table).await;
        let new = TableClaims { _intent: intent, open_count: 0, settlements: Vec::new() };
        self.claims.borrow_mut().entry(table).or_insert(new).open_count += count;
    }

    fn close_claims(&self, table: NodeId, count: usize) {
        let mut claims = self.claims.borrow_mut();
        if let Some(table_claims) = claims.get_mut(&table) {
            table_claims.open_count -= count;
            if table_claims.open_count == 0 {
                claims.remove(&table);
                self.changed.notify_all();
            }
        }
    }

    /// Writes the queued settlements of `table`. They are taken under its lock, so they reach the
    /// table in the order in which they were queued.
    async fn write_settlements(self: &Rc<Self>, table_node: NodeId) {
        let is_idle = |claims: &TableClaims| claims.settlements.is_empty();
        if self.claims.borrow().get(&table_node).is_none_or(is_idle) {
            return;
        }
        let allocator = self.clone();
        let settle = move |table: &mut Table| {
            let take = |claims: &mut TableClaims| std::mem::take(&mut claims.settlements);
            let mut claims = allocator.claims.borrow_mut();
            let settlements = claims.get_mut(&table_node).map(take).unwrap_or_default();
            apply_states(table, &settlements, Some(allocator.session.lease.id));
            (settlements.len(), settlements.iter().filter(|it| it.1 == NodeState::Free).count())
        };
        let (settled_count, freed_count) = self.session.update_table(table_node, settle).await;
        if freed_count > 0 {
            self.scarcity.unwritten_count.update(|count| count - freed_count);
            self.recent_tables.add_table(table_node);
            self.record_freed_nodes();
        }
        self.close_claims(table_node, settled_count);
    }
}

fn group_by_table(
    pointers: &[Pointer],
    state: NodeState,
) -> BTreeMap<NodeId, Vec<(Pointer, NodeState)>> {
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for &pointer in pointers {
        tables.entry(pointer.node.get_table()).or_default().push((pointer, state));
    }
    tables
}
