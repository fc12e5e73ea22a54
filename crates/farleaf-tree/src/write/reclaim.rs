//! A worker takes the tails that it held into its next session.
//!
//! A new epoch ends every lock. The first worker to write would then lock nearly all tails with its
//! backlog, and serve the writes of the whole pool until it has handed them off (journal/failover.md).

use std::rc::Rc;
use std::time::Duration;

use farleaf_pool::layout::Pointer;

use super::acquire::LockOutcome;
use super::run::Run;
use crate::tree::Tree;

impl Tree {
    /// Returns the last leaf of each run that this worker holds and has not handed off.
    pub(crate) fn list_held_tails(&self) -> Vec<Pointer> {
        let slots = self.held.slots.borrow();
        let tails = slots.values().filter(|slot| {
            slot.is_tail() && slot.span.borrow().is_some() && slot.get_successor().is_none()
        });
        tails.map(|slot| slot.pointer).collect()
    }

    /// Tries once to lock `tail`. It lingers as if it had a write after `delay`.
    pub(crate) async fn reclaim_tail(self: Rc<Self>, tail: Pointer, delay: Duration) {
        // A sender whose shard has been copied would be declined until this worker has noticed that.
        if !self.session.is_writable(tail.node) {
            return;
        }
        let slot = self.get_slot(tail);
        let turn = self.wait_for_turn(slot.clone()).await;
        if let LockOutcome::Locked(_guard) = self.try_lock_node(turn).await {
            self.fabric.count_event("tail_reclaimed");
            slot.linger_until.set(self.fabric.get_time() + delay + self.get_linger());
            slot.run.borrow_mut().get_or_insert_with(|| Run::new(tail));
        }
    }
}
