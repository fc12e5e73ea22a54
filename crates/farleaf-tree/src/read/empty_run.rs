//! A page that has passed many leaves without finding an entry.
//!
//! Such a page cannot tell its caller how far it has come, so a repetition would time out on the same empty
//! leaves. Its timeout therefore restarts. But deletes can stay ahead of the page for ever. So a search finds
//! an entry at which the empty leaves end. If the page passes its key without finding any, it returns that entry: the
//! search has read it during the request, and the page has found each earlier key absent
//! (journal/bug-scan-behind-rolling-deletes.md).

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::Timestamp;

use super::page::Page;
use crate::context::Context;
use crate::format::node::{Node, ROOT};
use crate::key::Probe;
use crate::pending::RequestId;
use crate::request::{Bytes, Span};
use crate::routes::Routes;

/// An empty page restarts its timeout and its search after this many round trips, and at least this often per timeout.
const ROUND_TRIPS_PER_RESTART: u32 = 32;
const RESTARTS_PER_TIMEOUT: u32 = 8;

/// The nearest entry that a search has found ahead of a page.
struct EndEntry {
    key: Bytes,
    /// It is unknown if the entry is an envelope, or its overflow nodes have been reused.
    value: Option<Vec<u8>>,
}

/// The empty leaves that one page is passing.
#[derive(Default)]
pub(super) struct EmptyRun {
    restarted_at: Timestamp,
    /// A running search owns a reference.
    end: Rc<RefCell<Option<EndEntry>>>,
}

/// Returns the time after which an empty page needs an [`EmptyRun`].
#[inline]
pub(super) fn get_restart_interval(context: &Context) -> Duration {
    (context.fabric.get_round_trip() * ROUND_TRIPS_PER_RESTART)
        .min(context.worker.options.timeout / RESTARTS_PER_TIMEOUT)
}

impl EmptyRun {
    /// Records that `page`, which began at `started_at`, has advanced. Gives it the entry of the search once it has
    /// passed that, and until then restarts the timeout of request `id`.
    #[cold]
    pub(super) fn record_progress(
        &mut self,
        routes: &Rc<Routes>,
        id: RequestId,
        page: &mut Page,
        started_at: Timestamp,
    ) {
        let (now, options) = (routes.fabric.get_time(), &routes.worker.options);
        // A server must reply in time.
        let may_restart = options.outcome_timeout.is_none_or(|it| now - started_at <= it);
        let (mut span, is_reverse) = (page.span.clone(), page.is_reverse);
        match &*self.end.borrow() {
            Some(EndEntry { key, value }) if !Probe::at(key).is_within(&span.low, &span.high) => {
                if let Some(value) = value {
                    routes.fabric.count_event("scan_returned_passed_entry");
                    return page.entries.push(key, value);
                }
                // The next key is usually near. Deletes that stay ahead for half a timeout are not being
                // overtaken. The table enforces that deadline, since the page may not advance again.
                let extension =
                    (self.restarted_at - started_at).saturating_sub(options.timeout / 2);
                return routes.worker.pending.set_timeout_start(id, started_at + extension);
            }
            _ if now < self.restarted_at + get_restart_interval(routes) || !may_restart => return,
            Some(EndEntry { key, .. }) if is_reverse => span.low = key.clone(),
            Some(EndEntry { key, .. }) => span.high = key.clone(),
            None => {}
        }
        self.restarted_at = now;
        routes.worker.pending.record_progress(id);
        // The last search may have failed, or found the end of a later run of empty leaves.
        if Rc::strong_count(&self.end) == 1 {
            routes.spawner.spawn(search_end_entry(
                routes.clone(),
                span,
                is_reverse,
                self.end.clone(),
            ));
        }
    }
}

/// Bisects `span` at random leaves, and stores each entry that it finds in `end`. It stops with the page.
async fn search_end_entry(
    routes: Rc<Routes>,
    mut span: Span,
    is_reverse: bool,
    end: Rc<RefCell<Option<EndEntry>>>,
) {
    while Rc::strong_count(&end) > 1
        && let Some((fences, Node { entries, .. })) = read_random_leaf(&routes, &span).await
    {
        let is_inside =
            |&index: &usize| Probe::at(entries.get_key(index)).is_within(&span.low, &span.high);
        let mut indexes = (0..entries.len()).filter(is_inside);
        let index = if is_reverse { indexes.next_back() } else { indexes.next() };
        if let Some((key, stored)) = index.map(|it| (entries.get_key(it), entries.get_stored(it))) {
            let value = match stored.is_reference {
                true if stored.is_envelope() => None,
                true => routes.read_overflow(key, stored.bytes).await,
                false => Some(stored.bytes.to_vec()),
            };
            end.replace(Some(EndEntry { key: Bytes::from_slice(key), value }));
        }
        match index.is_some() == is_reverse {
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
