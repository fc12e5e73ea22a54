//! Decides which leaves stay in the tree, without a path from the root.
//!
//! A valid image proves nothing: an interrupted split leaves new leaves that were never linked, and a
//! merge leaves frozen ones whose entries have changed since. A leaf is *current* if
//!
//! - it is not frozen, and its table, any inner node or any frozen leaf says that it was linked,
//! - it is frozen and has entries, and its table says that it is linked, so its absorption has not begun,
//! - it is the left sibling of a current leaf, or
//! - it is not both frozen and empty, the lease that claimed it is of the last epoch and has lost no lock, and no
//!   other current leaf overlaps it. If it was absorbed, its right sibling has stayed locked. If its split was not
//!   committed, the leaf that it was split off has stayed locked, and it has the entries of that leaf, with writes
//!   whose outcome is unknown.
//!
//! If every group has a copy, the left links make the current leaves cover all keys. Otherwise the gaps are lost.
//!
//! A leaf in a gap is *uncontested* if the last rule holds for an earlier epoch, after which no lost group has taken
//! a write, and no other leaf overlaps it. It then has every acknowledged write, and stays. Readers may have seen its
//! range without the writes of its split, so that range is still lost.
//!
//! Any other leaf may have values that a lost leaf has replaced. Its entries in the gaps are [exported](super::export).

use std::collections::{BTreeSet, BinaryHeap};

use farleaf_fabric::{LeaseId, SeededBug};
use farleaf_membership::UnrevokedLeases;
use farleaf_pool::layout::Pointer;
use farleaf_pool::table::NodeState;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::format::node::Child;
use crate::request::{Bytes, Span};

/// What a recovery needs to know of a leaf.
pub(super) struct Leaf {
    pub(super) child: Child,
    pub(super) span: Span,
    pub(super) left: Option<Pointer>,
    pub(super) is_frozen: bool,
    /// The key and the nodes of each overflow value and envelope. Once the leaf is selected, only those that are lost.
    pub(super) references: Vec<(Bytes, Vec<Pointer>)>,
    pub(super) entry_count: u32,
    pub(super) state: NodeState,
}

impl Leaf {
    /// Returns whether its absorption would have changed its `state` first.
    fn has_reliable_state(&self) -> bool {
        !self.is_frozen || self.entry_count > 0
    }

    fn is_claimed_by(&self, leases: &BTreeSet<LeaseId>) -> bool {
        matches!(self.state, NodeState::Claimed(id) if leases.contains(&id))
            && self.has_reliable_state()
    }

    /// Returns a key that orders leaves by their high fences.
    fn get_sort_key(&self) -> (bool, Bytes, Pointer) {
        (self.span.high.is_empty(), self.span.high.clone(), self.child.pointer)
    }
}

type Leaves = FxHashMap<Pointer, Leaf>;

/// A partition of all valid leaves. Each part is in the order of the low fences.
pub(super) struct Selection {
    pub(super) current: Vec<Leaf>,
    pub(super) uncontested: Vec<Leaf>,
    pub(super) discarded: Vec<Leaf>,
}

/// Partitions `leaves`. An inner node or a frozen leaf points to each of `posted`.
pub(super) fn select_leaves(
    mut leaves: Leaves,
    posted: &FxHashSet<Pointer>,
    leases: &UnrevokedLeases,
    has_bug: impl Fn(SeededBug) -> bool,
) -> Selection {
    let is_unproven = |_: &Pointer, leaf: &mut Leaf| leaf.state == NodeState::UNPROVEN;
    let unproven: Vec<_> = leaves.extract_if(is_unproven).map(|(_, leaf)| leaf).collect();
    let mut current = take_linked_leaves(&mut leaves, posted, has_bug);
    let (claimed, mut discarded) = take_claimed_leaves(&mut leaves, &current, &leases.latest);
    current.extend(claimed);
    sort_leaves(&mut current);

    discarded.extend(unproven);
    let contested = find_overlapping_leaves(leaves.values().chain(&discarded).collect());
    discarded.extend(contested.iter().filter_map(|pointer| leaves.remove(pointer)));
    let (mut uncontested, rejected) = take_claimed_leaves(&mut leaves, &current, &leases.earlier);
    discarded.extend(rejected.into_iter().chain(leaves.into_values()));
    [&mut uncontested, &mut discarded].into_iter().for_each(|part| sort_leaves(part));
    Selection { current, uncontested, discarded }
}

pub(super) fn sort_leaves(leaves: &mut [Leaf]) {
    leaves.sort_unstable_by(|a, b| {
        (&a.span.low, a.child.pointer).cmp(&(&b.span.low, b.child.pointer))
    });
}

/// Removes the leaves that are proven to be linked, and returns them in key order.
fn take_linked_leaves(
    leaves: &mut Leaves,
    posted: &FxHashSet<Pointer>,
    has_bug: impl Fn(SeededBug) -> bool,
) -> Vec<Leaf> {
    let trusts_frozen = has_bug(SeededBug("salvage-frozen-leaves"));
    let trusts_claimed = has_bug(SeededBug("salvage-claimed-leaves"));
    let is_current = |(pointer, leaf): &(&Pointer, &Leaf)| {
        leaf.state == NodeState::InUse && (leaf.has_reliable_state() || trusts_frozen)
            || (!leaf.is_frozen || trusts_frozen) && (trusts_claimed || posted.contains(pointer))
    };
    let mut pending: Vec<_> = leaves.iter().filter(is_current).map(|it| *it.0).collect();
    let mut linked = Vec::new();
    while let Some(pointer) = pending.pop() {
        if let Some(leaf) = leaves.remove(&pointer) {
            pending.extend(leaf.left);
            linked.push(leaf);
        }
    }
    sort_leaves(&mut linked);
    linked
}

/// Removes the leaves of `leases` and their left siblings. Returns those that lie in the gaps of `current`, and
/// the others. It goes from right to left, so a leaf that has not committed its split precedes the leaves of that
/// split, which overlap it.
fn take_claimed_leaves(
    leaves: &mut Leaves,
    current: &[Leaf],
    leases: &BTreeSet<LeaseId>,
) -> (Vec<Leaf>, Vec<Leaf>) {
    let claimed = leaves.values().filter(|leaf| leaf.is_claimed_by(leases));
    let mut pending: BinaryHeap<_> = claimed.map(Leaf::get_sort_key).collect();
    let (mut accepted, mut rejected) = (Vec::<Leaf>::new(), Vec::new());
    while let Some((.., pointer)) = pending.pop() {
        let Some(leaf) = leaves.remove(&pointer) else { continue };
        let index = current.partition_point(|it| it.span.low < leaf.span.low);
        let neighbors = current[index.saturating_sub(1)..].iter().take(2);
        if neighbors.chain(accepted.last()).any(|it| it.span.overlaps(&leaf.span)) {
            rejected.push(leaf);
        } else {
            pending.extend(leaf.left.and_then(|left| leaves.get(&left)).map(Leaf::get_sort_key));
            accepted.push(leaf);
        }
    }
    (accepted, rejected)
}

/// Returns those of `leaves` that overlap another.
fn find_overlapping_leaves(mut leaves: Vec<&Leaf>) -> Vec<Pointer> {
    leaves.sort_unstable_by_key(|&leaf| &leaf.span.low);
    let (mut overlapping, mut last_ending) = (Vec::new(), None::<&Leaf>);
    for leaf in leaves {
        if let Some(other) = last_ending.filter(|other| other.span.overlaps(&leaf.span)) {
            overlapping.extend([other.child.pointer, leaf.child.pointer]);
        }
        last_ending = last_ending.filter(|it| it.span.ends_after(&leaf.span)).or(Some(leaf));
    }
    overlapping
}

/// Returns the range that no leaf covers before the one at `index`, which may be `leaves.len()`.
pub(super) fn find_gap(leaves: &[Leaf], index: usize) -> Option<Span> {
    let low = index.checked_sub(1).map(|previous| &leaves[previous].span.high);
    let high = leaves.get(index).map(|leaf| &leaf.span.low);
    let is_empty = match (low, high) {
        (Some(low), Some(high)) => low == high,
        (Some(fence), None) | (None, Some(fence)) => fence.is_empty(),
        (None, None) => false,
    };
    let copy_fence = |fence: Option<&Bytes>| fence.cloned().unwrap_or_default();
    (!is_empty).then(|| Span { low: copy_fence(low), high: copy_fence(high) })
}

#[cfg(test)]
mod tests {
    use farleaf_pool::layout::NodeId;

    use super::*;

    const LATEST: NodeState = NodeState::Claimed(LeaseId(7));
    const EARLIER: NodeState = NodeState::Claimed(LeaseId(8));
    const REVOKED: NodeState = NodeState::Claimed(LeaseId(9));

    fn create_pointer(index: usize) -> Pointer {
        Pointer { node: NodeId(index as u32 + 2), generation: 1 }
    }

    /// Each of `leaves` has its fences and its state.
    fn create_leaves(leaves: &[(&str, &str, NodeState)]) -> Vec<Leaf> {
        let create_leaf = |(index, &(low, high, state)): (usize, &(&str, &str, _))| Leaf {
            child: Child::new(create_pointer(index), None),
            span: Span { low: low.as_bytes().into(), high: high.as_bytes().into() },
            left: None,
            is_frozen: false,
            references: Vec::new(),
            entry_count: 1,
            state,
        };
        leaves.iter().enumerate().map(create_leaf).collect()
    }

    /// Returns the indexes of the current leaves, of the uncontested ones, and of the discarded ones.
    fn select_indexes(leaves: Vec<Leaf>) -> [Vec<u32>; 3] {
        let leases = UnrevokedLeases { latest: [LeaseId(7)].into(), earlier: [LeaseId(8)].into() };
        let leaves = leaves.into_iter().map(|leaf| (leaf.child.pointer, leaf)).collect();
        let Selection { current, uncontested, discarded } =
            select_leaves(leaves, &FxHashSet::default(), &leases, |_| false);
        [current, uncontested, discarded]
            .map(|part| part.iter().map(|leaf| leaf.child.pointer.node.0 - 2).collect())
    }

    #[test]
    fn a_leaf_of_an_earlier_lease_stays_only_if_no_leaf_can_have_a_later_write() {
        let leaves = create_leaves(&[
            ("", "b", EARLIER),
            ("b", "c", EARLIER),
            ("b", "d", REVOKED),
            ("d", "f", EARLIER),
            ("d", "e", NodeState::InUse),
            ("f", "g", REVOKED),
            ("g", "h", EARLIER),
            ("g", "i", NodeState::UNPROVEN),
            ("i", "j", LATEST),
        ]);
        assert_eq!(select_indexes(leaves), [vec![4, 8], vec![0], vec![1, 2, 3, 5, 6, 7]]);
    }

    #[test]
    fn a_leaf_contests_every_leaf_inside_its_range() {
        let leaves = [("", "e", REVOKED), ("a", "b", EARLIER), ("c", "d", EARLIER)];
        assert_eq!(select_indexes(create_leaves(&leaves)), [vec![], vec![], vec![0, 1, 2]]);
    }

    #[test]
    fn a_frozen_leaf_keeps_the_range_of_an_earlier_rolled_back_split() {
        for (is_frozen, state) in
            [(false, NodeState::InUse), (true, NodeState::InUse), (true, REVOKED)]
        {
            let mut leaves =
                create_leaves(&[("", "c", state), ("", "b", REVOKED), ("c", "", NodeState::InUse)]);
            (leaves[0].is_frozen, leaves[2].left) = (is_frozen, Some(create_pointer(0)));
            assert_eq!(select_indexes(leaves), [vec![0, 2], vec![], vec![1]]);
        }
    }

    #[test]
    fn no_link_makes_an_unproven_leaf_current_and_none_of_its_links_counts() {
        let mut leaves = create_leaves(&[
            ("", "b", REVOKED),
            ("b", "c", NodeState::UNPROVEN),
            ("c", "", NodeState::InUse),
        ]);
        (leaves[1].left, leaves[2].left) = (Some(create_pointer(0)), Some(create_pointer(1)));
        assert_eq!(select_indexes(leaves), [vec![2], vec![], vec![0, 1]]);
    }
}
