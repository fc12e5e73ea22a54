//! Finds the leaves that are not provably current, and have every acknowledged write to their range.
//!
//! Such a leaf had all of them at some time, and no write since then has gone to a lost group. A later write to its
//! range is therefore in another leaf that overlaps it, whether that one is provably current or not.
//!
//! A *restored* leaf has the state [`NodeState::UNCERTAIN`], and has taken no write since the removal of its member.
//!
//! - On a former backup it lacks no commit. If it has one that was rolled back, the leaves which that commit
//!   links have taken no write either.
//! - On a former primary it may lack a split, whose new leaves have taken writes, or the absorption of frozen leaves.

use std::cmp::Reverse;

use farleaf_pool::cluster::UnrevokedLeases;
use farleaf_pool::layout::Pointer;
use farleaf_pool::table::NodeState;
use rustc_hash::{FxHashMap, FxHashSet};

use super::survey::Leaf;
use super::tables::CLAIMANT;
use crate::format::node::ROOT;

type Leaves = FxHashMap<Pointer, Leaf>;

/// The valid leaves that overlap another.
#[derive(Default)]
pub(super) struct Overlaps {
    leaves: Leaves,
    others: FxHashMap<Pointer, Vec<Pointer>>,
}

impl Overlaps {
    /// Finds the overlaps among `leaves`, unless none of them can be uncertain.
    pub(super) fn from_leaves(leaves: &Leaves) -> Self {
        let (mut overlaps, mut previous) = (Self::default(), Vec::<&Leaf>::new());
        if leaves.values().all(|leaf| leaf.state == NodeState::InUse) {
            return overlaps;
        }
        let mut sorted = Vec::from_iter(leaves.values());
        sorted.sort_unstable_by_key(|&leaf| (&leaf.span.low, leaf.child.pointer));
        for leaf in sorted {
            previous.retain(|other| other.span.overlaps(&leaf.span));
            for (a, b) in previous.iter().flat_map(|&other| [(leaf, other), (other, leaf)]) {
                overlaps.leaves.entry(a.child.pointer).or_insert_with(|| a.clone());
                overlaps.others.entry(a.child.pointer).or_default().push(b.child.pointer);
            }
            previous.push(leaf);
        }
        overlaps
    }

    pub(super) fn has_leaf(&self, pointer: Pointer) -> bool {
        self.others.contains_key(&pointer)
    }

    fn list_others(&self, leaf: &Leaf) -> impl Iterator<Item = &Leaf> + Clone + use<'_> {
        self.others
            .get(&leaf.child.pointer)
            .into_iter()
            .flatten()
            .filter_map(|it| self.leaves.get(it))
    }

    /// Removes the new leaves of each split of a restored leaf that has not written all of them, and so was
    /// not committed. Every group must have a copy.
    pub(super) fn remove_incomplete_splits(&mut self, leaves: &mut Leaves) {
        let mut unlinked = Vec::new();
        for source in self.leaves.values().filter(|leaf| leaf.is_restored()) {
            let get_left = |leaf: &&Leaf| leaves.get(&leaf.left?);
            let is_complete = |leaf: &Leaf| {
                std::iter::successors(leaves.get(&leaf.child.pointer), get_left)
                    .any(|left| left.span.low <= source.span.low || left.is_in_use())
            };
            let others = self.list_others(source).filter(|it| !it.span.ends_after(&source.span));
            let is_lower = |leaf: &&Leaf| source.span.ends_after(&leaf.span);
            // The root moves all of its entries to new leaves.
            let is_whole_root = source.child.pointer == ROOT
                && !others
                    .clone()
                    .any(|leaf| leaf.is_in_use() || !is_lower(&leaf) && is_complete(leaf));
            let incomplete = others.filter(|it| is_whole_root || is_lower(it) && !is_complete(it));
            unlinked.extend(incomplete.map(|leaf| leaf.child.pointer));
        }
        for pointer in unlinked {
            self.leaves.remove(&pointer);
            leaves.remove(&pointer);
        }
    }

    /// Removes the uncertain leaves that stay from `leaves`, which has none of the `current` ones, and returns them.
    pub(super) fn take_uncertain_leaves(
        &self,
        leaves: &mut Leaves,
        current: &[Leaf],
        leases: &UnrevokedLeases,
        has_all_groups: bool,
    ) -> Vec<Leaf> {
        // Whether an unrevoked lease has claimed `leaf` in an epoch after which no lost group has taken a write.
        let has_earlier_claim = |leaf: &Leaf| {
            leaf.get_claimant().is_some_and(|id| {
                leases.earlier.contains(&id) || has_all_groups && leases.oldest.contains_key(&id)
            })
        };
        // Whether `other` is a restored leaf whose group has taken no write after the epoch of that claim.
        let is_unchanged = |leaf: &Leaf, other: &Leaf| {
            let claim_epoch = leaf.get_claimant().and_then(|id| leases.oldest.get(&id));
            other.is_restored()
                && claim_epoch.is_none_or(|epoch| u64::from(other.removal_epoch) <= epoch.0 + 1)
        };
        let claimed = leaves.extract_if(|_, leaf| {
            has_earlier_claim(leaf) && self.list_others(leaf).all(|other| is_unchanged(leaf, other))
        });
        let mut uncertain = Vec::from_iter(claimed.map(|(_, leaf)| leaf));
        let kept_leaves = current.iter().chain(&uncertain);
        let kept: FxHashSet<_> =
            kept_leaves.map(|it| it.child.pointer).filter(|&it| self.has_leaf(it)).collect();
        // The leaves that had every acknowledged write to their range when they last changed.
        let mut linked: FxHashSet<_> = (current.iter())
            .chain(uncertain.iter().filter(|_| has_all_groups))
            .filter_map(|leaf| leaf.left.filter(|left| leaves.contains_key(left)))
            .collect();
        let restored = leaves.values().filter(|leaf| leaf.is_restored());
        let first_removal_epoch = restored.map(|leaf| leaf.removal_epoch).min().unwrap_or_default();

        let mut remaining = Vec::from_iter(leaves.drain().map(|(_, leaf)| leaf));
        remaining.sort_by_cached_key(|leaf| Reverse(leaf.get_sort_key()));
        let claimed_count = uncertain.len();
        for mut leaf in remaining {
            let others = self.list_others(&leaf);
            let is_valid = linked.contains(&leaf.child.pointer)
                || has_all_groups
                    && leaf.is_restored()
                    && others.clone().all(|other| leaf.span.ends_after(&other.span));
            // The removal of a former primary that may lack a commit which has moved entries of `leaf`.
            let move_epoch = match leaf.is_frozen {
                true => Some(first_removal_epoch),
                false => Some(leaf.removal_epoch)
                    .filter(|_| leaf.is_restored() && !leaf.is_from_former_backup),
            };
            let is_covered =
                uncertain[claimed_count..].last().is_some_and(|it| it.span.overlaps(&leaf.span));
            if !is_valid || is_covered || move_epoch.is_some() && !has_all_groups {
                continue;
            }
            let is_kept = |other: &Leaf| kept.contains(&other.child.pointer);
            // The highest leaf that `leaf` has split off is never frozen, and keeps the claim of its lock holder until it is settled.
            let is_of_lock_holder = |other: &Leaf| {
                let claimant =
                    other.get_claimant().filter(|_| !leaf.is_frozen && !other.is_restored())?;
                Some(leaf.lock_holder? == claimant.into())
            };
            // A leaf that ends after `leaf` also overlaps the one that links `leaf`, and has been rejected there.
            let successors = others.filter(|other| {
                is_kept(other)
                    || move_epoch.is_some_and(|epoch| other.may_have_write_after(epoch))
                        && !other.span.ends_after(&leaf.span)
                        && !other.is_frozen
                        && is_of_lock_holder(other) != Some(false)
            });
            if let Some(highest) = successors.clone().max_by_key(|other| other.get_sort_key()) {
                // Such a leaf is of the last commit of `leaf`, or of the commit that has absorbed it.
                let is_of_last_commit = highest.was_in_use
                    || is_of_lock_holder(highest) == Some(true)
                    || has_earlier_claim(highest) && is_unchanged(highest, &leaf)
                    || !leaf.is_restored()
                        && leaf.get_claimant().is_some_and(|id| highest.get_claimant() == Some(id));
                if is_of_last_commit
                    && successors.filter(|other| other.span.high == highest.span.high).count() == 1
                {
                    linked.insert(highest.child.pointer);
                }
                if !leaf.span.ends_after(&highest.span) {
                    continue;
                }
                leaf.raise_low_fence(&highest.span.high);
            }
            linked.extend(leaf.left);
            uncertain.push(leaf);
        }
        uncertain.iter_mut().for_each(|leaf| leaf.state = NodeState::UNCERTAIN);
        uncertain
    }
}

impl Leaf {
    fn is_restored(&self) -> bool {
        self.state == NodeState::UNCERTAIN
    }

    /// Returns whether it may have taken a write after the removal of a restored leaf in `epoch`.
    /// An earlier `removal_epoch` of any other leaf can be that of an earlier recovery.
    fn may_have_write_after(&self, epoch: u32) -> bool {
        match self.is_restored() {
            true => self.removal_epoch > epoch,
            false => {
                self.state != NodeState::Claimed(CLAIMANT)
                    && (self.removal_epoch != epoch || epoch == 0)
            }
        }
    }
}
