//! *Direct* attempts of small batches whose leaves nobody holds. The owner locks all of those leaves once, evaluates
//! the batch, and commits its [patches](super::patches) step by step.
//!
//! The lock of the anchor replaces its pending envelope. An attempt never waits for a lock while it has one. If its
//! owner dies, the locks are recovered as any others, and its envelopes are [settled](super::settlement) by whoever
//! meets them. The attempts wait in one queue per memory server, and need no task (journal/direct-batches.md).

use std::collections::VecDeque;
use std::rc::Rc;
use std::task;
use std::time::Duration;

use farleaf_fabric::{Purpose, Ticket, Timestamp, prefetch};
use farleaf_pool::layout::{NODE_BYTES, Pointer};
use farleaf_pool::{Lock, PendingCommit, PostedLock, is_lock_cached, wait_for_reply};

use super::evaluation::DecidedValues;
use super::group::{BatchResults, Group};
use super::patches::{
    EncodingBuffers, EncodingFailure, LeafBytes, List, PatchEncoder, Patches, Step, choose_anchor,
};
use crate::context::{Context, deref_to_context};
use crate::delegation::Delegator;
use crate::format::fill::{UNDERFULL, count_freed_bytes};
use crate::format::geometry::HEADER_BYTES;
use crate::format::overflow::MAX_INLINE_BYTES;
use crate::format::view::View;
use crate::key::Probe;
use crate::locks::BriefLatch;
use crate::request::BatchId;
use crate::routes::window::Window;
use crate::structure::Structure;

/// More keys would seldom all be free and have room for their envelopes.
const MAX_KEY_COUNT: usize = 8;
/// The slots that are read with a lock. An envelope often needs a shift to a nearby block.
const WINDOW_SLOT_COUNT: usize = 3;
const MAX_LOCK_ATTEMPT_COUNT: u8 = 4;
/// An attempt keeps its locks for about this many round trips, so another waits for up to as long.
const LOCK_ROUND_TRIPS: usize = 8;
/// An attempt unlocks its leaves after a step that has taken longer. A slow server or link thus delays the other
/// keys of those leaves little more than a single write does.
const MAX_STEP_TIME: Duration = Duration::from_millis(100);
const PREFETCH_DISTANCE: usize = 4;

/// How a direct attempt has ended.
pub(super) enum DirectOutcome {
    /// Its batches have their results, and no envelope is left.
    Settled,
    /// It has written nothing.
    Declined,
    /// It may have left envelopes. Its batches have their results if it has committed.
    Interrupted { id: BatchId, anchor_index: usize },
}

/// What an attempt waits for.
#[derive(Clone, Copy)]
enum Stage {
    /// The reads of its windows, some of which follow a `CAS`.
    Read,
    /// This many further round trips, without a lock.
    BackOff(u8),
    /// The proofs that it has had its locks in the current epoch. It changes nothing.
    Confirm,
    Write(Step),
}

/// The fields are dropped in their order, so the latch outlasts the lock.
struct Leaf {
    window: Window,
    posted_lock: Option<PostedLock>,
    lock: Option<Lock>,
    latch: Option<BriefLatch>,
    /// The reads of the header and of the window, until the patches are encoded.
    reads: Option<[Ticket; 2]>,
    commit: Option<PendingCommit>,
}

struct Attempt {
    group: Group,
    id: BatchId,
    stage: Stage,
    /// The number of its entries in the queues.
    wait_count: u8,
    lock_attempt_count: u8,
    anchor_index: usize,
    step_started_at: Timestamp,
    /// The index in `leaves` of each key.
    leaf_indexes: [u8; MAX_KEY_COUNT],
    leaves: List<Leaf>,
    results: BatchResults,
    patches: Patches,
    /// The leaves that are measured at the end, since they may have become underfull.
    shrunk_leaves: Vec<Pointer>,
}

/// The last verb that an attempt has posted for one of its leaves.
struct Wait {
    ticket: Ticket,
    attempt_index: u32,
    leaf_index: u8,
    is_replication: bool,
}

pub(super) struct DirectWriter {
    attempts: slab::Slab<Attempt>,
    stepper: Stepper,
}

/// Everything that advances an attempt.
struct Stepper {
    context: Rc<Context>,
    structure: Rc<Structure>,
    delegator: Rc<Delegator>,
    /// By member, in the order of its frames.
    queues: Vec<VecDeque<Wait>>,
    /// The keys of all attempts.
    key_count: usize,
    buffers: EncodingBuffers,
    /// Those of finished attempts, for their memory.
    spare_patches: Vec<Patches>,
}

deref_to_context!(Stepper);

impl DirectWriter {
    pub(super) fn new(
        context: Rc<Context>,
        structure: Rc<Structure>,
        delegator: Rc<Delegator>,
    ) -> Self {
        let queues = (0..context.session.get_member_count()).map(|_| VecDeque::new()).collect();
        let (attempts, key_count, buffers, spare_patches) = Default::default();
        let stepper =
            Stepper { context, structure, delegator, queues, key_count, buffers, spare_patches };
        Self { attempts, stepper }
    }

    /// Returns whether a further attempt may start. The limit keeps the attempts of all workers from locking much
    /// of a tree.
    pub(super) fn has_room(&self) -> bool {
        let Stepper { structure, queues, key_count, .. } = &self.stepper;
        2 * key_count <= structure.admission.get_block_write_limit() * queues.len()
    }

    pub(super) fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    /// Starts an attempt of `group` under `id`, or else returns `group`.
    pub(super) fn start_attempt(&mut self, group: Group, id: BatchId) -> Option<Group> {
        let stepper = &mut self.stepper;
        let round_trip =
            stepper.fabric.get_round_trip().max(stepper.worker.delays.get_link_delay());
        if !(1..=MAX_KEY_COUNT).contains(&group.keys.len())
            || 2 * round_trip > MAX_STEP_TIME
            || group.has_value_above(MAX_INLINE_BYTES)
        {
            return Some(group);
        }
        stepper.key_count += group.keys.len();
        let index = self.attempts.insert(Attempt {
            group,
            id,
            stage: Stage::Read,
            wait_count: 0,
            lock_attempt_count: 0,
            anchor_index: 0,
            step_started_at: Timestamp::default(),
            leaf_indexes: Default::default(),
            leaves: List::new(),
            results: BatchResults::new(),
            patches: Patches::default(),
            shrunk_leaves: Vec::new(),
        });
        stepper.post_locks(index, &mut self.attempts[index])?;
        Some(self.remove_attempt(index))
    }

    fn remove_attempt(&mut self, index: usize) -> Group {
        let Attempt { group, patches, .. } = self.attempts.remove(index);
        self.stepper.key_count -= group.keys.len();
        if patches.find_next_step(None).is_some() {
            self.stepper.spare_patches.push(patches);
        }
        group
    }

    /// Advances the attempts whose replies have arrived, and passes those that have ended to `finish`. Returns
    /// whether there was such a reply. After a link has failed, its attempts stay.
    pub(super) fn poll_attempts(
        &mut self,
        context: &mut task::Context<'_>,
        mut finish: impl FnMut(Group, DirectOutcome),
    ) -> bool {
        let mut has_advanced = false;
        for member in 0..self.stepper.queues.len() {
            while let Some(wait) = self.pop_wait(member, context) {
                let index = wait.attempt_index as usize;
                if let Some(outcome) = self.stepper.handle_reply(wait, &mut self.attempts[index]) {
                    finish(self.remove_attempt(index), outcome);
                }
                has_advanced = true;
            }
        }
        has_advanced
    }

    fn pop_wait(&mut self, member: usize, context: &mut task::Context<'_>) -> Option<Wait> {
        let (attempts, queue) = (&self.attempts, &mut self.stepper.queues[member]);
        let get_attempt = |wait: &Wait| &attempts[wait.attempt_index as usize];
        let wait = queue.pop_front_if(|wait| {
            let get_commit =
                || get_attempt(wait).leaves[usize::from(wait.leaf_index)].commit.as_ref();
            wait.ticket.poll_completion(context)
                && wait.ticket.get_data().is_some()
                && (!wait.is_replication
                    || get_commit().is_none_or(|it| it.poll_replication(context)))
        })?;
        // Each level of an attempt is loaded before the next one is dereferenced.
        queue.get(PREFETCH_DISTANCE).inspect(|later| prefetch(get_attempt(later)));
        queue.get(PREFETCH_DISTANCE / 2).inspect(|later| get_attempt(later).prefetch_buffers());
        queue.front().inspect(|next| get_attempt(next).prefetch_patches(next));
        Some(wait)
    }
}

impl Attempt {
    fn prefetch_buffers(&self) {
        self.patches.prefetch_headers();
        if let Stage::Read = self.stage
            && self.wait_count == 1
        {
            self.group.prefetch_requests();
            let reads = self.leaves.iter().flat_map(|leaf| leaf.reads.iter().flatten());
            reads.for_each(Ticket::prefetch_result);
        }
    }

    fn prefetch_patches(&self, wait: &Wait) {
        let Stage::Write(step) = self.stage else { return };
        let next =
            if wait.is_replication { Some(step) } else { self.patches.find_next_step(Some(step)) };
        for (step, leaf_index) in
            next.into_iter().flat_map(|it| (0..self.leaves.len()).map(move |leaf| (it, leaf)))
        {
            self.patches.list_patches(step, leaf_index).for_each(|patch| prefetch(patch.bytes));
        }
    }
}

/// Each method that takes an attempt returns its outcome if it has ended. Otherwise the attempt is in a queue.
impl Stepper {
    fn add_wait(&mut self, member: usize, ticket: Ticket, (index, leaf_index): (usize, usize)) {
        let (attempt_index, leaf_index) = (index as u32, leaf_index as u8);
        let wait = Wait { ticket, attempt_index, leaf_index, is_replication: false };
        self.queues[member].push_back(wait);
    }

    /// Returns what to read for `key`, if the cache names its leaf and nobody is known to hold that.
    fn find_window(&self, key: &[u8]) -> Option<Window> {
        let (probe, mut window) = (Probe::at(key), None);
        self.delegator.find_holder(probe).is_none().then_some(())?;
        self.structure.locks.find_held_leaf(probe).is_none().then_some(())?;
        self.worker.cache.borrow().visit_leaves(&[probe], |_, leaf| {
            let slots = leaf.locate_key(key).and_then(|(child, position)| {
                let geometry = child.geometry?;
                let center = position * geometry.get_slot_count() as f32;
                let slot = geometry.clamp_slot(center - (WINDOW_SLOT_COUNT - 1) as f32 / 2.0);
                Some(Window::for_slots(child, slot..slot + WINDOW_SLOT_COUNT))
            });
            let slots = slots.filter(|_| self.worker.options.max_node_entries.is_none());
            let child = leaf.get_child();
            window = (!child.is_marked).then(|| slots.unwrap_or(Window::for_node(child)));
        });
        window.filter(|window| self.session.can_commit(window.child.pointer.node))
    }

    /// Finds the leaves of `attempt`, and tries to lock and read all of them.
    fn post_locks(&mut self, index: usize, attempt: &mut Attempt) -> Option<DirectOutcome> {
        let Attempt { group, leaves, leaf_indexes, .. } = attempt;
        leaves.clear();
        for (key, leaf_index) in group.keys.iter().zip(leaf_indexes) {
            let Some(window) = self.find_window(key) else { return Some(DirectOutcome::Declined) };
            match leaves.last_mut().filter(|it| it.window.child.pointer == window.child.pointer) {
                Some(leaf) => leaf.window = Window::for_node(window.child),
                None => {
                    let latch = self.structure.locks.try_latch(window.child.pointer);
                    let (posted_lock, lock, reads, commit) = Default::default();
                    leaves.push(Leaf { window, posted_lock, lock, latch, reads, commit });
                }
            }
            *leaf_index = leaves.len() as u8 - 1;
        }
        (attempt.stage, attempt.step_started_at) = (Stage::Read, self.fabric.get_time());
        attempt.lock_attempt_count += 1;
        if attempt.leaves.iter().all(|leaf| leaf.latch.is_some()) {
            for leaf_index in 0..attempt.leaves.len() {
                let (_purpose, leaf) = (Purpose::Lock.enter(), &mut attempt.leaves[leaf_index]);
                leaf.posted_lock = self.session.post_lock(leaf.window.child.pointer.node);
                if leaf.posted_lock.is_some() {
                    self.post_read((index, leaf_index), attempt);
                }
            }
        }
        if attempt.wait_count == 0 { self.back_off(index, attempt) } else { None }
    }

    fn post_read(&mut self, (index, leaf_index): (usize, usize), attempt: &mut Attempt) {
        let (_purpose, leaf) = (Purpose::Lock.enter(), &mut attempt.leaves[leaf_index]);
        let (node, (offset, length)) = (leaf.window.child.pointer.node, leaf.window.get_bytes());
        let header = (offset > 0).then(|| self.session.read_primary(node, 0, HEADER_BYTES));
        let ticket = self.session.read_primary(node, offset, length);
        leaf.reads = Some([header.unwrap_or_else(|| ticket.clone()), ticket.clone()]);
        attempt.wait_count += 1;
        self.add_wait(self.session.get_primary_index(node), ticket, (index, leaf_index));
    }

    /// Unlocks the leaves of `attempt`, of which one is busy, and waits before it tries again.
    fn back_off(&mut self, index: usize, attempt: &mut Attempt) -> Option<DirectOutcome> {
        if attempt.lock_attempt_count == MAX_LOCK_ATTEMPT_COUNT {
            return Some(DirectOutcome::Declined);
        }
        self.fabric.count_event("direct_batch_lock_retried");
        attempt.leaves.iter_mut().for_each(Leaf::unlock);
        let round_trips = self.fabric.choose_index(LOCK_ROUND_TRIPS) as u8;
        self.post_pings(index, attempt, Stage::BackOff(round_trips))
    }

    /// Enters `stage`, which waits for a frame to the backup of each leaf.
    fn post_pings(
        &mut self,
        index: usize,
        attempt: &mut Attempt,
        stage: Stage,
    ) -> Option<DirectOutcome> {
        (attempt.stage, attempt.wait_count) = (stage, attempt.leaves.len() as u8);
        for (leaf_index, leaf) in attempt.leaves.iter().enumerate() {
            let member = self.session.get_backup_index(leaf.window.child.pointer.node);
            self.add_wait(member, self.session.get_member_link(member).ping(), (index, leaf_index));
        }
        None
    }

    fn handle_reply(&mut self, wait: Wait, attempt: &mut Attempt) -> Option<DirectOutcome> {
        let (index, leaf_index) = (wait.attempt_index as usize, usize::from(wait.leaf_index));
        if let (Stage::Write(step), true) = (attempt.stage, wait.is_replication) {
            self.publish_commit((index, leaf_index), attempt, step);
            return None;
        }
        attempt.wait_count -= 1;
        (attempt.wait_count == 0).then_some(())?;
        match attempt.stage {
            Stage::Read => self.finish_locks(index, attempt),
            Stage::BackOff(0) => self.post_locks(index, attempt),
            Stage::BackOff(count) => self.post_pings(index, attempt, Stage::BackOff(count - 1)),
            Stage::Confirm => {
                attempt.group.complete_batches(std::mem::take(&mut attempt.results));
                Some(DirectOutcome::Settled)
            }
            Stage::Write(step) => {
                if step == Step::Commit {
                    self.fabric.count_event("direct_batch_committed");
                    attempt.group.complete_batches(std::mem::take(&mut attempt.results));
                }
                self.start_step(index, attempt, Some(step))
            }
        }
    }

    fn finish_locks(&mut self, index: usize, attempt: &mut Attempt) -> Option<DirectOutcome> {
        let mut has_holder = false;
        for leaf in &mut attempt.leaves {
            match leaf.posted_lock.take().map(PostedLock::finish_attempt) {
                Some(Ok(lock)) => leaf.lock = Some(lock),
                Some(Err(word)) => has_holder |= is_lock_cached(word),
                None => {}
            }
        }
        if has_holder {
            return Some(DirectOutcome::Declined);
        } else if attempt.leaves.iter().any(|leaf| leaf.lock.is_none()) {
            return self.back_off(index, attempt);
        }
        match self.evaluate_attempt(attempt) {
            Ok(has_change) => {
                attempt.leaves.iter_mut().for_each(|leaf| leaf.reads = None);
                match has_change {
                    true => self.start_step(index, attempt, None),
                    false => self.post_pings(index, attempt, Stage::Confirm),
                }
            }
            Err(EncodingFailure::Window(leaf_index))
                if !attempt.leaves[leaf_index].window.is_whole_node() =>
            {
                self.fabric.count_event("direct_batch_window_widened");
                let window = &mut attempt.leaves[leaf_index].window;
                *window = Window::for_node(window.child);
                self.post_read((index, leaf_index), attempt);
                None
            }
            Err(_) => {
                self.fabric.count_event("direct_batch_not_encoded");
                Some(DirectOutcome::Declined)
            }
        }
    }

    /// Sets the results and the patches of `attempt`, whose leaves are locked. Returns whether a key changes.
    fn evaluate_attempt(&mut self, attempt: &mut Attempt) -> Result<bool, EncodingFailure> {
        let leaves = List::from_iter(attempt.leaves.iter().map(|leaf| {
            let reads = leaf.reads.as_ref().expect("a locked leaf has been read");
            let [header, bytes] = reads.each_ref().map(|it| it.get_data().expect("it has arrived"));
            LeafBytes { window: leaf.window, header, bytes }
        }));
        let keys = &attempt.group.keys[..];
        let encoder = PatchEncoder {
            checksum_key: self.context.session.get_checksum_key(),
            max_entries: self.worker.options.max_node_entries,
            keys,
            leaf_indexes: &attempt.leaf_indexes[..keys.len()],
            leaves: &leaves,
        };
        let (previous, free_bytes) = encoder.read_values()?;
        let (results, values) = attempt.group.evaluate_batches(previous);
        attempt.results = results;
        let Some(anchor_index) = choose_anchor(&values, &free_bytes) else { return Ok(false) };
        let mut patches = self.spare_patches.pop().unwrap_or_default();
        let ids = (attempt.id, anchor_index);
        if let Err(failure) = encoder.encode_patches(ids, &values, &mut self.buffers, &mut patches)
        {
            self.spare_patches.push(patches);
            return Err(failure);
        }
        (attempt.anchor_index, attempt.patches) = (anchor_index, patches);
        let indexes = (0..keys.len()).filter(|&it| self.sample_shrinkage(&keys[it], &values, it));
        let get_leaf = |index: usize| &leaves[usize::from(attempt.leaf_indexes[index])];
        attempt.shrunk_leaves = indexes.map(|it| get_leaf(it).window.child.pointer).collect();
        Ok(true)
    }

    /// Returns whether the leaf of `key`, which is at `index` of `values`, should be measured afterwards.
    fn sample_shrinkage(&self, key: &[u8], values: &DecidedValues, index: usize) -> bool {
        let [old_length, length] = [values.previous[index].as_deref(), values.get_value(index)]
            .map(|value| Some(value?.len()));
        let freed_bytes = count_freed_bytes(key, old_length, length);
        let (compactions, options) = (&self.structure.locks.compactions, &self.worker.options);
        freed_bytes > 0
            && compactions.record_shrinkage(freed_bytes, options.max_node_entries) == UNDERFULL
    }

    /// Starts the commits of the step after `previous`, whose commits are visible.
    fn start_step(
        &mut self,
        index: usize,
        attempt: &mut Attempt,
        previous: Option<Step>,
    ) -> Option<DirectOutcome> {
        let Some(step) = attempt.patches.find_next_step(previous) else {
            for &pointer in &attempt.shrunk_leaves {
                self.spawner.spawn(measure_leaf(self.structure.clone(), pointer));
            }
            return Some(DirectOutcome::Settled);
        };
        let (now, mut locks) =
            (self.fabric.get_time(), attempt.leaves.iter().filter_map(|leaf| leaf.lock.as_ref()));
        if now - std::mem::replace(&mut attempt.step_started_at, now) > MAX_STEP_TIME
            || !locks.all(|lock| self.session.can_commit(lock.get_node()))
            || (step == Step::Commit && !attempt.group.begin_commit(&attempt.results))
        {
            self.fabric.count_event("direct_batch_interrupted");
            let Attempt { id, anchor_index, .. } = *attempt;
            let interrupted = DirectOutcome::Interrupted { id, anchor_index };
            return Some(if previous.is_some() { interrupted } else { DirectOutcome::Declined });
        }
        attempt.stage = Stage::Write(step);
        for (leaf_index, leaf) in attempt.leaves.iter_mut().enumerate() {
            let mut patches = attempt.patches.list_patches(step, leaf_index).peekable();
            let Some(lock) = leaf.lock.as_ref().filter(|_| patches.peek().is_some()) else {
                continue;
            };
            let (_purpose, member) =
                (Purpose::Commit.enter(), self.session.get_backup_index(lock.get_node()));
            leaf.commit = Some(self.session.start_commit(lock, patches, None));
            let ticket = self.session.get_member_link(member).ping();
            let (attempt_index, leaf_index) = (index as u32, leaf_index as u8);
            let wait = Wait { ticket, attempt_index, leaf_index, is_replication: true };
            self.queues[member].push_back(wait);
            attempt.wait_count += 1;
        }
        None
    }

    /// Makes a commit of `step` visible, and unlocks its leaf if it is the last one there.
    fn publish_commit(
        &mut self,
        (index, leaf_index): (usize, usize),
        Attempt { leaves, patches, .. }: &mut Attempt,
        step: Step,
    ) {
        let (_purpose, leaf) = (Purpose::Commit.enter(), &mut leaves[leaf_index]);
        let (commit, lock) = leaf.commit.take().zip(leaf.lock.as_ref()).expect("it has started");
        let ticket = commit.publish(&self.session, lock, patches.list_patches(step, leaf_index));
        self.add_wait(self.session.get_primary_index(lock.get_node()), ticket, (index, leaf_index));
        self.update_statistics(|statistics| statistics.commits += 1);
        if !patches.has_later_patch(step, leaf_index) {
            leaf.unlock();
        }
    }
}

impl Leaf {
    fn unlock(&mut self) {
        (self.reads, self.lock) = (None, None);
        self.latch = None;
    }
}

/// Queues the leaf `pointer` for a compaction if it is underfull.
async fn measure_leaf(structure: Rc<Structure>, pointer: Pointer) {
    let session = &structure.session;
    let bytes = wait_for_reply(session.read_primary(pointer.node, 0, NODE_BYTES)).await;
    let view = View::from_start(session.get_checksum_key(), pointer, &bytes);
    if view.measure_fill(structure.worker.options.max_node_entries) < UNDERFULL
        && let Some(high) = view.get_high()
    {
        structure.locks.compactions.add_node(0, high);
    }
}
