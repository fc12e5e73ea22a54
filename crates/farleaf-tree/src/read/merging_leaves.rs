//! An empty page among leaves that are being merged, as at the head of a queue
//! (journal/bug-scan-behind-rolling-deletes.md).
//!
//! A frozen leaf counts only if the left link of its sibling names it, and is freed sooner than a reader can follow a
//! chain of such links. So the page reads the children of a parent at once, and checks their links afterwards. The order
//! of those reads does not matter, since a frozen leaf never changes.

use std::rc::Rc;

use futures::future::join_all;

use super::locator::Locator;
use super::operation::{Job, ReadOperation, Step};
use super::page::Page;
use super::plan::restart_operation;
use crate::format::node::Node;
use crate::key::Probe;
use crate::routes::Routes;

/// The leaves of the first round. Each further one reads twice as many, up to all children of a parent.
const FIRST_LEAF_COUNT: usize = 16;

/// Runs [`Step::ReadLeaves`].
pub(super) async fn pass_merging_leaves(
    locator: &Locator,
    routes: &Rc<Routes>,
    operation: &mut ReadOperation,
) -> Step {
    let ReadOperation { job: Job::Scan(scan), progress, reads, .. } = operation else {
        unreachable!("only a scan has a page")
    };
    reads.clear();
    let mut leaf_count = FIRST_LEAF_COUNT;
    while scan.page.entries.is_empty() {
        if !locator.worker.pending.is_pending(scan.id) {
            return Step::Finish;
        }
        let mut has_advanced = false;
        let leaves = read_leaves(routes, &scan.page, leaf_count, &mut progress.round_trips).await;
        for leaf in leaves.iter().flatten() {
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

/// Reads up to `leaf_count` leaves from the cursor of `page` on, and the marked ones after them. Returns those that
/// have been current during this call, in the order of the scan, or `None` if their parent has changed.
async fn read_leaves(
    routes: &Rc<Routes>,
    page: &Page,
    leaf_count: usize,
    round_trips: &mut u32,
) -> Option<Vec<Node>> {
    let route = routes.descend(1, page.get_probe(), true, round_trips).await?;
    *round_trips += 2;
    let parent = routes.read_node(route.child.pointer).await;
    let parent = parent.filter(|it| it.level == 1 && it.covers(page.get_probe()))?;
    let [mut first, mut last] =
        [Probe::at(&page.span.low), Probe::below(&page.span.high)].map(|it| parent.find_child(it));
    match page.is_reverse {
        true => first = first.max(last.saturating_sub(leaf_count - 1)),
        false => last = last.min(first.saturating_add(leaf_count - 1)),
    }
    last = (last..parent.entries.len()).find(|&index| !parent.get_child(index).is_marked)?;
    let read_leaf = async |index| {
        let pointer = parent.get_child(index).pointer;
        Some((pointer, routes.read_node(pointer).await?))
    };
    let mut leaves = Vec::<Node>::new();
    for (pointer, leaf) in join_all((first..=last).rev().map(read_leaf)).await.into_iter().flatten()
    {
        let link = leaves.last().and_then(|right| right.left);
        if leaf.level == 0 && (!leaf.is_frozen || link.is_some_and(|it| it.pointer == pointer)) {
            leaves.push(leaf);
        }
    }
    if !page.is_reverse {
        leaves.reverse();
    }
    Some(leaves)
}
