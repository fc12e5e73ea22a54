//! The latch of a node that one write uses alone. It has no [`NodeLockState`](super::NodeLockState) until another
//! task asks for that, since creating one costs a tenth of such a write.

use std::rc::Rc;

use farleaf_pool::layout::Pointer;

use super::{LocalLatch, LockTable};

pub(crate) struct BriefLatch {
    /// It is `None` once the latch has been converted.
    table: Option<Rc<LockTable>>,
    pub(crate) pointer: Pointer,
}

impl LockTable {
    /// Returns the latch of a node that this worker neither has locked nor waits for.
    #[inline]
    pub(crate) fn try_latch(self: &Rc<Self>, pointer: Pointer) -> Option<BriefLatch> {
        let is_free = !self.states.borrow().contains_key(&pointer)
            && self.brief_latches.borrow_mut().insert(pointer);
        is_free.then(|| BriefLatch { table: Some(self.clone()), pointer })
    }
}

impl BriefLatch {
    /// Returns whether operations are queued for the node.
    #[inline]
    pub(crate) fn is_reserved(&self) -> bool {
        self.table.as_ref().is_some_and(|table| {
            table.states.borrow().get(&self.pointer).is_some_and(|state| state.is_reserved.get())
        })
    }

    /// Returns the same latch with the state of its node.
    pub(crate) fn into_local(mut self) -> LocalLatch {
        create_local_latch(self.table.take().expect("a latch is converted once"), self.pointer)
    }
}

#[cold]
fn create_local_latch(table: Rc<LockTable>, pointer: Pointer) -> LocalLatch {
    LocalLatch { state: table.get_state(pointer), table, locked: None, permit: None }
}

impl Drop for BriefLatch {
    #[inline]
    fn drop(&mut self) {
        if let Some(table) = self.table.take()
            && !table.brief_latches.borrow_mut().remove(&self.pointer)
        {
            drop(create_local_latch(table, self.pointer));
        }
    }
}
