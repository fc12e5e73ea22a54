# `recover` discarded uncertain leaves although no group was lost

**Found by** a review of [the uncertain leaves](bug-second-loss-just-after-eviction.md).

**Symptom.** In a pool that had been recovered before, `--accept-loss` left the ranges of those leaves empty, although they had every acknowledged write.

**Cause.** They are kept only if every group had a copy. `recover` inferred a lost group from its table: all nodes free, with one generation. That also holds for a group that an
earlier recovery has reset and nobody has used since, and for one that was filled and emptied once. The test never led to the reset of a server.

**Fix.** A reset stores its epoch in the second word of the table, which was unused. A group is lost if that epoch is later than the last one with a session.

**Tests.** `the_unused_groups_of_an_earlier_loss_discard_no_locked_leaf`, and `a_group_is_lost_only_for_the_recovery_that_has_reset_it_and_those_that_resume_it`.
