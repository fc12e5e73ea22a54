//! Changes of allocation tables. All changes that a worker has queued for a table become one
//! commit, so a worker has one contender for the lock of a table, and no change is overtaken.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use farleaf_fabric::{LeaseId, Purpose};
use futures::channel::oneshot;

use crate::layout::{GROUP_NODES, NODE_BYTES, NodeId, Pointer};
use crate::session::{Patch, Session, wait_for_reply};
use crate::table::{NodeState, Table, TableEntry};

/// Changes a table, and returns the callback that reports the commit of the change.
type Update = Box<dyn FnOnce(&mut Table) -> Box<dyn FnOnce()>>;
/// The updates of one table. A task waits for each, so the number of tasks bounds the length.
type UpdateQueue = RefCell<Vec<Update>>;

/// The queue of each table that has a writer task. That task owns the queue, since an update can
/// refer to the session.
#[derive(Default)]
pub(crate) struct TableUpdates(RefCell<BTreeMap<NodeId, Weak<UpdateQueue>>>);

/// Applies each of `changes` whose node is allocated under its generation and, if a `claimant` is
/// given, claimed by it.
pub(crate) fn apply_states(
    table: &mut Table,
    changes: &[(Pointer, NodeState)],
    claimant: Option<LeaseId>,
) {
    for &(pointer, state) in changes {
        let entry = table.get_entry(pointer.node);
        if entry.is_allocated_as(pointer)
            && claimant.is_none_or(|lease| entry.state == NodeState::Claimed(lease))
        {
            table.set_entry(pointer.node, TableEntry { state, ..entry });
        }
    }
}

impl Session {
    /// Returns the number of allocation tables in the pool.
    pub(crate) fn count_tables(&self) -> usize {
        let configuration = &self.lease.configuration;
        configuration.shards.len()
            * (configuration.geometry.get_shard_nodes() / GROUP_NODES) as usize
    }

    /// Commits [`apply_states`] to the table at `table_node`.
    pub(crate) async fn set_node_states(
        self: &Rc<Self>,
        table_node: NodeId,
        changes: Vec<(Pointer, NodeState)>,
        claimant: Option<LeaseId>,
    ) {
        if self.has_node(table_node) {
            let update = move |table: &mut Table| apply_states(table, &changes, claimant);
            self.update_table(table_node, update).await;
        }
    }

    /// Runs `update` under the lock of `table_node`, after all earlier updates of this session.
    /// Returns its result once the change is on both replicas.
    pub(crate) async fn update_table<T: 'static>(
        self: &Rc<Self>,
        table_node: NodeId,
        update: impl FnOnce(&mut Table) -> T + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.get_update_queue(table_node).borrow_mut().push(Box::new(move |table| {
            let result = update(table);
            Box::new(move || _ = sender.send(result))
        }));
        match receiver.await {
            Ok(result) => result,
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }

    /// Returns the queue of `table_node`, and starts its writer if it has none.
    fn get_update_queue(self: &Rc<Self>, table_node: NodeId) -> Rc<UpdateQueue> {
        let mut queues = self.table_updates.0.borrow_mut();
        queues.get(&table_node).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Rc::default();
            queues.insert(table_node, Rc::downgrade(&queue));
            self.spawner.spawn(
                Purpose::Allocation
                    .instrument(self.clone().write_updates(table_node, Rc::clone(&queue))),
            );
            queue
        })
    }

    /// Commits `queue` until it is empty. After a change the table is unlocked for a round trip.
    async fn write_updates(self: Rc<Self>, table_node: NodeId, queue: Rc<UpdateQueue>) {
        while !queue.borrow().is_empty() {
            self.wait_until_writable(table_node).await;
            let _permit = self.lock_lists.table_lock_permits.acquire(1).await;
            let (lock, image) = self.wait_for_lock(table_node, NODE_BYTES).await;
            let mut table = Table::decode(&image);
            let callbacks: Vec<_> =
                queue.take().into_iter().map(|update| update(&mut table)).collect();
            let is_changed = |(new, old): (&u8, &u8)| new != old;
            if let Some(last) = table.as_bytes().iter().zip(image.iter()).rposition(is_changed) {
                // Only the primary is read. If this worker dies, its recoverer rolls the backup back.
                let patches = [Patch::new(0, &table.as_bytes()[..(last + 1).next_multiple_of(8)])];
                let commit = self.start_commit(&lock, patches, None);
                commit.wait_for_replication().await;
                let published = commit.publish(&self, &lock, patches);
                drop(lock);
                wait_for_reply(published).await;
            }
            callbacks.into_iter().for_each(|report_commit| report_commit());
        }
        self.table_updates.0.borrow_mut().remove(&table_node);
    }
}
