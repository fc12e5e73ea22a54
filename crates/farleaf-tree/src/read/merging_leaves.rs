//! An empty page among leaves that are being merged, as at the head of a queue
//! (journal/bug-scan-behind-rolling-deletes.md).
//!
//! A frozen leaf counts only if the left link of its sibling names it, and is freed sooner than a reader can follow a
//! chain of such links. So the page reads the children of a parent at once, and checks their links afterwards. The order
//! of those reads does not matter, since a frozen leaf never changes.

use std::ops::RangeInclusive;
use std::rc::Rc;

use futures::future::{join, join_all};

use super::locator::Locator;
use super::operation::{Job, ReadOperation, Step};
use super::page::Page;
use super::plan::{MAX_PARALLEL_READS, restart_operation};
use crate::format::node::{Node, Route};
use crate::key::Probe;
use crate::routes::Routes;

/// Runs [`Step::ReadLeaves`]. Each round reads twice as many leaves as the last, up to all children of a parent.
pub(super) async fn pass_merging_leaves(
    locator: &Locator,
    routes: &Rc<Routes>,
    operation: &mut ReadOperation,
) -> Step {
    let ReadOperation { job: Job::Scan(scan), progress, reads, .. } = operation else {
        unreachable!("only a scan has a page")
    };
    reads.clear();
    let (mut leaf_count, mut next_parent) = (MAX_PARALLEL_READS, None);
    while scan.page.entries.is_empty() {
        if !locator.worker.pending.is_pending(scan.id) {
            return Step::Finish;
        }
        let (page, mut has_advanced) = (&scan.page, false);
        let parent = match next_parent.filter(|it: &Node| it.covers(page.get_probe())) {
            Some(parent) => Some(parent),
            None => read_parent(routes, page.get_probe(), &mut progress.round_trips).await,
        };
        let Some(parent) = parent else { return Step::ReadParent };
        let Some(indexes) = choose_children(&parent, page, leaf_count) else {
            return Step::ReadParent;
        };
        // The next round begins at this fence, if these leaves are empty.
        let next_probe = match page.is_reverse {
            true => Probe::below(parent.entries.get_key(*indexes.start())),
            false => Probe::at(parent.get_child_high(*indexes.end())),
        };
        let mut leaves;
        (leaves, next_parent) = join(
            read_leaves(routes, &parent, indexes),
            read_parent(routes, next_probe, &mut progress.round_trips),
        )
        .await;
        if !page.is_reverse {
            leaves.reverse();
        }
        for leaf in &leaves {
            if !scan.page.is_finished() && leaf.covers(scan.page.get_probe()) {
                scan.page.emit_leaf(leaf);
                has_advanced = true;
            }
        }
        if !has_advanced {
            return Step::ReadParent;
        }
        locator.fabric.count_event("scan_passed_merging_leaves");
        if let Some(step) = scan.finish_page(locator, progress) {
            return step;
        }
        leaf_count = leaf_count.saturating_mul(2);
    }
    restart_operation(locator, operation)
}

/// Returns the parent of the leaf at `probe`, unless that has changed.
async fn read_parent(routes: &Rc<Routes>, probe: Probe<'_>, round_trips: &mut u32) -> Option<Node> {
    let cached = routes.worker.cache.borrow().find_unmarked_route(1, probe);
    let read_node = async |route: Route| {
        let node = routes.read_node(route.child.pointer).await;
        node.filter(|it| it.level == 1 && !it.is_frozen && it.covers(probe))
    };
    if let Some(route) = cached {
        *round_trips += 1;
        if let Some(parent) = read_node(route).await {
            return Some(parent);
        }
    }
    *round_trips += 1;
    read_node(routes.descend(1, probe, true, round_trips).await?).await
}

/// Returns the indexes of up to `leaf_count` children from the cursor of `page` on, and of the marked ones to their
/// right, up to the sibling that absorbs those.
fn choose_children(parent: &Node, page: &Page, leaf_count: usize) -> Option<RangeInclusive<usize>> {
    let [mut first, mut last] =
        [Probe::at(&page.span.low), Probe::below(&page.span.high)].map(|it| parent.find_child(it));
    match page.is_reverse {
        true => first = first.max(last.saturating_sub(leaf_count - 1)),
        false => last = last.min(first.saturating_add(leaf_count - 1)),
    }
    Some(first..=(last..parent.entries.len()).find(|&index| !parent.get_child(index).is_marked)?)
}

/// Reads the children of `parent` at `indexes`. Returns those that have been current during this call, in descending
/// order.
async fn read_leaves(routes: &Routes, parent: &Node, indexes: RangeInclusive<usize>) -> Vec<Node> {
    let read_leaf = async |index| {
        let pointer = parent.get_child(index).pointer;
        Some((pointer, routes.read_node(pointer).await?))
    };
    let mut leaves = Vec::<Node>::new();
    for (pointer, leaf) in join_all(indexes.rev().map(read_leaf)).await.into_iter().flatten() {
        let link = leaves.last().and_then(|right| right.left);
        if leaf.level == 0 && (!leaf.is_frozen || link.is_some_and(|it| it.pointer == pointer)) {
            leaves.push(leaf);
        }
    }
    leaves
}
