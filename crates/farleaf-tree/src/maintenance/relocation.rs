//! Moves contended leaves off the members that this worker avoids.
//!
//! The address of a node never changes. So the leaf is split just below its high fence: a new node takes
//! all entries and nearly the whole range, and the sweep later merges the empty rest.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use farleaf_pool::layout::Pointer;
use farleaf_pool::{Allocator, Priority};
use futures::future::join_all;

use crate::format::node::{Node, ROOT};
use crate::format::split::SplitHint;
use crate::locks::{Guard, HotRange, NodeLockState};
use crate::request::Bytes;
use crate::structure::Structure;

const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A leaf that is not the end of a run may be one that a backlog passes through, and a member that is only delayed
/// is usually relieved without a move. Such leaves move only when they have been held at this many successive checks.
const MIN_CHECK_COUNT: u32 = 16;
/// One in this many leaves of a delayed member moves at each check, since the first few usually relieve it.
const DELAYED_DIVISOR: usize = 8;

/// Relocates the contended leaves that this worker holds on avoided members.
pub(crate) async fn relocate_leaves(structure: Rc<Structure>, allocator: Rc<Allocator>) {
    let (session, mut check_counts) = (&structure.session, BTreeMap::new());
    loop {
        session.avoidance.wait_until_active().await;
        let interval = structure.admission.get_lock_cache_time().min(MAX_CHECK_INTERVAL);
        structure.fabric.sleep(interval).await;
        let is_candidate = |state: &Rc<NodeLockState>| {
            state.is_tail()
                && state.get_successor().is_none()
                && state.pointer != ROOT
                && session.is_node_avoided(state.pointer.node)
                && session.has_backup(state.pointer.node)
        };
        let leaves = structure.locks.list_held_leaves().into_iter().filter(is_candidate);
        let count_check = |pointer| (pointer, check_counts.get(&pointer).unwrap_or(&0) + 1);
        check_counts = leaves.map(|state| count_check(state.pointer)).collect();
        if structure.may_hold_leaves() && !allocator.needs_avoided_members() {
            let relocate = |(&pointer, &count)| relocate_leaf(&structure, pointer, count);
            let is_due = |&(pointer, &count): &(&Pointer, &u32)| {
                session.is_node_slow(pointer.node)
                    || (count >= MIN_CHECK_COUNT
                        && structure.fabric.choose_index(DELAYED_DIVISOR) == 0)
            };
            join_all(check_counts.iter().filter(is_due).map(relocate)).await;
        }
    }
}

async fn relocate_leaf(structure: &Rc<Structure>, pointer: Pointer, check_count: u32) {
    let Some(mut guard) = structure.lock_node(pointer).await else { return };
    let is_due =
        !guard.node.is_frozen && (guard.node.is_run_end() || check_count >= MIN_CHECK_COUNT);
    let Some(fence) = find_highest_fence(&guard.node).filter(|_| is_due) else { return };
    let hint = SplitHint { fence: Some(fence), ..SplitHint::default() };
    if structure.commit_node(&mut guard, &hint, Priority::Growth, Default::default()).await.is_ok()
    {
        structure.fabric.count_event("leaf_relocated");
        move_range(structure, &guard);
    }
}

/// Makes the leaf that has just taken the entries of `guard` the tail of its hot range. A new range would lack the
/// density of the run and the positions of its writers, so its first splits would leave no room for late inserts.
fn move_range(structure: &Structure, guard: &Guard) {
    let (rest, locks) = (guard.get_state(), &structure.locks);
    // The load of the empty rest would count beside that of the new leaf, and cause its handoff.
    let Some(old_range) = rest.hot_range.take() else { return };
    let Some(tail) = guard.node.left.and_then(|left| locks.find_state(left.pointer)) else {
        return;
    };
    let range = HotRange::new(tail.pointer);
    range.former_tail.set(Some(rest.pointer));
    range.operation_counts.set(old_range.operation_counts.get());
    range.is_established.set(old_range.is_established.get());
    range.successor.set(old_range.successor.get());
    range.meter.swap(&old_range.meter);
    range.lag.swap(&old_range.lag);
    range.merge.swap(&old_range.merge);
    // Its nodes may be on the avoided member, so only the density of the plan continues.
    if let Some(forecast) = structure.take_forecast(rest.pointer) {
        range.meter.borrow_mut().inherited = Some(Box::new(forecast));
    }
    tail.locked_at.set(rest.locked_at.get());
    tail.was_handed_over.set(rest.was_handed_over.get());
    for leaf in locks.list_held_leaves() {
        let mut leaf_range = leaf.hot_range.borrow_mut();
        if leaf_range.as_ref().is_some_and(|it| Rc::ptr_eq(it, &old_range)) {
            *leaf_range = Some(range.clone());
        }
    }
}

/// Returns the highest fence below that of `leaf` which is no longer than that one or than the last key,
/// if the leaf has keys and all are below it.
fn find_highest_fence(leaf: &Node) -> Option<Bytes> {
    let (last_key, mut fence) = (leaf.entries.get_last_key()?, leaf.high.to_vec());
    fence.resize(fence.len().max(last_key.len()), 0);
    // An empty high fence is above every key, and its zeros wrap around to the highest bytes.
    for byte in fence.iter_mut().rev() {
        *byte = byte.wrapping_sub(1);
        if *byte != u8::MAX {
            break;
        }
    }
    (last_key < &fence[..] && (leaf.high.is_empty() || fence[..] < leaf.high[..]))
        .then(|| Bytes::from_slice(&fence))
}
