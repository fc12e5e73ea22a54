# An unsettled leaf that a later eviction makes uncertain loses its entries

**Superseded.** [A later decision](unresolved-commits.md) removed the cause, and with it the uncertain leaves and the expected failures that this entry names.

**Found by.** A model-run test of the fix for [the unlinked leaves of old splits](bug-unlinked-leaf-discards-uncertain-leaf.md).

**How it showed.** One member stopped during inserts and left shards without a backup. Another stopped seconds later during overwrites, and a third crashed.
In 20 of 30 runs, `recover --accept-loss` dropped 6 to 87 of about 5,000 keys, all in listed ranges.

**Causes.** Most runs had a rolled-back leaf beside an uncertain one, which [the lock holder](bug-accepted-loss-drops-overlapped-leaves.md) decides. 6 of 26 runs still lost keys then.
In those, the first former primary lacked a split, and the second eviction made its new leaf uncertain. That state replaced the one which proved that the leaf was linked.

**Fix.** A restored table says whether an uncertain node was in use. Such a leaf stays, and the old leaf keeps the range above it. None of 40 runs has lost a key since.

**Cost.** One bit of the tag of the lock holder.

**What stays open.** If the second eviction precedes the settlement of the split, the new leaf is still claimed, and the restored entry has no room for its claimant. Its range is dropped. Only a unit test has shown that.

**Tests.** `a_settled_leaf_that_a_later_eviction_has_made_uncertain_stays_beside_its_old_leaf`, and the expected failure `an_unsettled_leaf_that_a_later_eviction_has_made_uncertain_loses_no_range`.
