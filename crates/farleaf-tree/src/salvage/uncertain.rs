//! Finds the leaves that are not provably current, and have every acknowledged write to their range.
//!
//! Such a leaf had all of them at some time, and no write since then has gone to a lost group. A later write to its
//! range is therefore in another leaf that overlaps it, whether that one is provably current or not.

use farleaf_pool::cluster::UnrevokedLeases;
use farleaf_pool::layout::Pointer;
use farleaf_pool::table::NodeState;

use super::survey::Leaf;

/// A leaf whose range counts as lost, and whose entries stay.
pub(super) struct UncertainLeaf {
    pub(super) pointer: Pointer,
    /// The overlapping leaf with the highest fence. Only the entries from that fence on can stay.
    pub(super) overlapping: Option<Pointer>,
    /// All overlapping leaves that may have a later write, if this leaf proves that none of them is linked.
    pub(super) unlinked: Option<Vec<Pointer>>,
}

/// Returns whether one of `leases` has claimed `leaf` in an earlier epoch, after which no lost group has taken a write.
pub(super) fn has_earlier_claim(
    leaf: &Leaf,
    leases: &UnrevokedLeases,
    has_all_groups: bool,
) -> bool {
    leaf.get_claimant().is_some_and(|id| {
        leases.earlier.contains(&id) || has_all_groups && leases.oldest.contains_key(&id)
    })
}

/// Returns the uncertain ones of all valid `leaves`.
pub(super) fn list_uncertain_leaves<'a>(
    leaves: impl Iterator<Item = &'a Leaf> + Clone,
    leases: &UnrevokedLeases,
    has_all_groups: bool,
) -> Vec<UncertainLeaf> {
    let is_restored = |leaf: &Leaf| has_all_groups && leaf.state == NodeState::UNCERTAIN;
    let is_claimed = |leaf: &Leaf| has_earlier_claim(leaf, leases, has_all_groups);
    if !leaves.clone().any(|leaf| is_restored(leaf) || is_claimed(leaf)) {
        return Vec::new();
    }
    let mut leaves: Vec<_> = leaves.collect();
    leaves.sort_unstable_by_key(|&leaf| (&leaf.span.low, leaf.child.pointer));
    let mut uncertain = find_overlaps(&leaves, is_restored, |_, _| false);
    // Whether `other` is a restored leaf whose group has taken no write after the epoch of the claim of `leaf`.
    let is_unchanged = |leaf: &Leaf, other: &Leaf| {
        let claim_epoch = leaf.get_claimant().and_then(|id| leases.oldest.get(&id));
        other.state == NodeState::UNCERTAIN
            && claim_epoch.is_none_or(|epoch| u64::from(other.removal_epoch) <= epoch.0 + 1)
    };
    let claimed = find_overlaps(&leaves, is_claimed, is_unchanged).into_iter();
    uncertain.extend(claimed.filter(|leaf| leaf.overlapping.is_none()));
    uncertain
}

/// Returns whether `other`, which overlaps the uncertain `leaf`, is of a split that was never committed. A former
/// backup lacks no commit, and only a frozen leaf is absorbed.
fn is_unlinked_split(leaf: &Leaf, other: &Leaf) -> bool {
    leaf.is_from_former_backup
        && !leaf.is_frozen
        && !other.is_frozen
        && other.state != NodeState::UNCERTAIN
        && other.get_claimant().is_some()
}

/// Returns each leaf that `is_selected`, unless another overlaps its upper end. `leaves` are ordered by their low fences.
/// An overlap does not count if `is_ignored` holds for the selected leaf and the other one.
fn find_overlaps(
    leaves: &[&Leaf],
    is_selected: impl Fn(&Leaf) -> bool,
    is_ignored: impl Fn(&Leaf, &Leaf) -> bool,
) -> Vec<UncertainLeaf> {
    let (mut uncertain, mut previous) = (Vec::new(), Vec::<&Leaf>::new());
    for (index, &leaf) in leaves.iter().enumerate() {
        let overlaps = |other: &&Leaf| other.span.overlaps(&leaf.span);
        previous.retain(overlaps);
        if is_selected(leaf) {
            let following = leaves[index + 1..].iter().copied().take_while(overlaps);
            let others =
                following.chain(previous.iter().copied()).filter(|other| !is_ignored(leaf, other));
            if others.clone().all(|other| leaf.span.ends_after(&other.span)) {
                let may_have_later_write = |other: &&Leaf| {
                    other.state != NodeState::UNCERTAIN || other.removal_epoch > leaf.removal_epoch
                };
                let others = others.filter(may_have_later_write);
                let unlinked = (others.clone().all(|other| is_unlinked_split(leaf, other)))
                    .then(|| others.clone().map(|other| other.child.pointer).collect());
                let highest = others.max_by_key(|&other| &other.span.high);
                let overlapping = highest.map(|other| other.child.pointer);
                uncertain.push(UncertainLeaf {
                    pointer: leaf.child.pointer,
                    overlapping,
                    unlinked,
                });
            }
        }
        previous.push(leaf);
    }
    uncertain
}
