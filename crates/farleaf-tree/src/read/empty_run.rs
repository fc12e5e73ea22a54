//! The timeout of a page that has found no entry yet.
//!
//! Such a page cannot tell its caller how far it has come, so a repetition would time out on the same empty
//! leaves. Its timeout therefore restarts, but only while those leaves exist. Once they are being merged, a
//! repetition does not meet them, and the deletes that have emptied them can stay ahead of the page for ever.

use std::cell::Cell;
use std::rc::Rc;

use farleaf_fabric::Timestamp;
use farleaf_pool::layout::Pointer;
use futures::future::join_all;

use crate::context::Context;
use crate::format::node::Child;
use crate::format::view::View;
use crate::pending::RequestId;
use crate::routes::window::Window;

/// An empty page samples its current leaf this often per timeout.
pub(super) const SAMPLES_PER_TIMEOUT: u32 = 8;

/// The empty leaves that one page has passed.
#[derive(Default)]
pub(super) struct EmptyRun {
    /// The first sample and the latest one. A merger may follow the page closely or far behind.
    leaves: Option<[Pointer; 2]>,
    sampled_at: Timestamp,
    has_merged_leaf: Rc<Cell<bool>>,
}

impl EmptyRun {
    /// Records that the page of request `id`, which began at `started_at`, has reached `leaf`. Restarts its
    /// timeout if the earlier samples are still in the tree.
    #[cold]
    pub(super) fn record_leaf(
        &mut self,
        context: &Context,
        (id, started_at): (RequestId, Timestamp),
        leaf: Pointer,
    ) {
        let (now, timeout) = (context.fabric.get_time(), context.worker.options.timeout);
        if now < self.sampled_at + timeout / SAMPLES_PER_TIMEOUT || self.has_merged_leaf.get() {
            return;
        }
        self.sampled_at = now;
        let Some(leaves) = self.leaves.replace([self.leaves.map_or(leaf, |it| it[0]), leaf]) else {
            // A second sample would come too late.
            if now > started_at + timeout / 3 {
                context.worker.pending.record_progress(id);
            }
            return;
        };
        let (session, worker) = (context.session.clone(), context.worker.clone());
        let has_merged_leaf = self.has_merged_leaf.clone();
        context.spawner.spawn(async move {
            let check_merged = async |pointer| {
                let window = Window::for_header(Child::new(pointer, None));
                let bytes = window.post_read(&session).read.wait().await;
                let view = View::from_start(session.get_checksum_key(), pointer, &bytes);
                view.header.is_none_or(|header| header.is_frozen)
            };
            match join_all(leaves.map(check_merged)).await.contains(&true) {
                true => has_merged_leaf.set(true),
                false => worker.pending.record_progress(id),
            }
        });
    }
}
