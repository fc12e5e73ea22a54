//! The timeout of a page that has found no entry yet.
//!
//! Such a page cannot tell its caller how far it has come, so a repetition would time out on the same empty
//! leaves. Its timeout therefore restarts. But deletes can stay ahead of the page for ever. So a search finds
//! a key at which the empty leaves end, and the restarts stop once the page has passed that key.

use std::cell::RefCell;
use std::rc::Rc;

use farleaf_fabric::Timestamp;

use super::page::Page;
use crate::format::node::{Node, ROOT};
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Span};
use crate::routes::Routes;

/// An empty page restarts its timeout this often per timeout.
pub(super) const RESTARTS_PER_TIMEOUT: u32 = 8;

/// The empty leaves that one page is passing.
#[derive(Default)]
pub(super) struct EmptyRun {
    restarted_at: Timestamp,
    /// The nearest key that a search has found ahead of the page. A running search owns a reference.
    end_key: Rc<RefCell<Option<Bytes>>>,
}

impl EmptyRun {
    /// Records that `page`, which began at `started_at`, has advanced. Restarts the timeout of request `id`, unless
    /// `page` has passed a key that was deleted while it ran.
    #[cold]
    pub(super) fn record_progress(
        &mut self,
        routes: &Rc<Routes>,
        id: RequestId,
        page: &Page,
        started_at: Timestamp,
    ) {
        let (now, timeout) = (routes.fabric.get_time(), routes.worker.options.timeout);
        let (mut span, is_reverse) = (page.span.clone(), page.is_reverse);
        match self.end_key.borrow().clone() {
            Some(key) if !Probe::at(&key).is_within(&span.low, &span.high) => {
                // The next key is usually near. Deletes that stay ahead for half a timeout are not being
                // overtaken. The table enforces that deadline, since the page may not advance again.
                let extension = (self.restarted_at - started_at).saturating_sub(timeout / 2);
                return routes.worker.pending.set_timeout_start(id, started_at + extension);
            }
            _ if now < self.restarted_at + timeout / RESTARTS_PER_TIMEOUT => return,
            Some(key) if is_reverse => span.low = key,
            Some(key) => span.high = key,
            None => {}
        }
        self.restarted_at = now;
        routes.worker.pending.record_progress(id);
        // The last search may have failed, or found the end of a later run of empty leaves.
        if Rc::strong_count(&self.end_key) == 1 {
            let search = search_end_key(routes.clone(), span, is_reverse, self.end_key.clone());
            routes.spawner.spawn(search);
        }
    }
}

/// Bisects `span` at random leaves, and stores each key that it finds in `end_key`. It stops with the page.
async fn search_end_key(
    routes: Rc<Routes>,
    mut span: Span,
    is_reverse: bool,
    end_key: Rc<RefCell<Option<Bytes>>>,
) {
    while Rc::strong_count(&end_key) > 1
        && let Some((fences, leaf)) = read_random_leaf(&routes, &span).await
    {
        let keys = leaf.entries.iter().map(|(key, _)| key);
        let mut keys = keys.filter(|key| Probe::at(key).is_within(&span.low, &span.high));
        let key = if is_reverse { keys.next_back() } else { keys.next() };
        if let Some(key) = key {
            end_key.replace(Some(Bytes::from_slice(key)));
        }
        match key.is_some() == is_reverse {
            true if span.ends_after(&fences) => span.low = fences.high,
            false if span.low < fences.low => span.high = fences.low,
            _ => return,
        }
    }
}

/// Returns a leaf that overlaps `span`, and its fences in its parent. A leaf that is frozen or unreadable
/// counts as empty. Returns `None` if an inner node has changed.
async fn read_random_leaf(routes: &Routes, span: &Span) -> Option<(Span, Node)> {
    let mut parent = routes.read_node(ROOT).await.filter(|root| root.level > 0)?;
    loop {
        let [first, last] =
            [Probe::at(&span.low), Probe::below(&span.high)].map(|probe| parent.find_child(probe));
        let index = first + routes.fabric.choose_index(last.checked_sub(first)? + 1);
        let [low, high] =
            [parent.entries.get_key(index), parent.get_child_high(index)].map(Bytes::from_slice);
        let fences = Some(Span { low, high }).filter(|fences| fences.overlaps(span))?;
        let child = routes.read_node(parent.get_child(index).pointer).await;
        if parent.level == 1 {
            return Some((fences, child.filter(|leaf| !leaf.is_frozen).unwrap_or_default()));
        }
        parent = child?;
    }
}
