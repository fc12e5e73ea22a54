# `recover` discarded the leaves of earlier splits after an unfinished readmission

**Superseded.** [A later decision](unresolved-commits.md) removed the cause, and with it the uncertain leaves and the expected failures that this entry names.

**Found by.** A model-run test of the fixes for [a second loss after an eviction](bug-second-loss-just-after-eviction.md).

**How it showed.** Two of four memory servers stopped gracefully in turn, the second during inserts. It returned, and stopped again during its copy. A third server then crashed.
In 6 of 8 runs, `recover --accept-loss` dropped 33 to 161 of 20,000 keys from before any fault, although every group had a copy. It listed their ranges. Without the second stop, none of 8 runs lost a key.

**Cause.** A recovery keeps a [claimed leaf](bug-recovery-discards-unproven-leaves.md) only if no lost group can have taken a write after the epoch of its lease. `find_last_lost_write_epoch` took the latest
removal of a replica of each shard as that bound. The lease of the split was from before the first removal, so its new leaves were discarded, even if the recovery restored every group that was copied in between.

**Fix.** If every group has a copy, no write is lost, so the leaves of unrevoked leases of all epochs are candidates. A later write to such a range is in an overlapping leaf, which excludes the claimed one.
An uncertain leaf does so only if its group was writable after the epoch of the lease.

The first removal is no valid bound: the groups that were copied in between can have taken writes, and their copy can be lost.

**Cost.** A recovery reads the revocation marks of the older leases too, one word per lease and member.

**Tests.** `an_unfinished_readmission_keeps_the_entries_of_earlier_splits` lost 14 to 168 keys on 6 of its 16 seeds. `a_leaf_from_before_the_last_removal_stays_only_if_no_group_or_leaf_can_have_a_later_write` covers the exclusions.
`the_leaves_of_earlier_splits_undo_no_write_of_an_unfinished_readmission` checks for stale values, with the seeded bug `salvage-ignores-lost-writes`.
