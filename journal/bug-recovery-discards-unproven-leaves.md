# Open: `recover` discards leaves that may be correct

**Found by.** The design of the recovery; a model-run test of restarts measured it.

**How it showed.** After a compute server was killed during inserts and two memory servers were lost, 253 to 575 of 30,000 keys
were listed as lost although their leaf had a copy.

**Cause.** A split writes its new leaves, links them by the commit of their right sibling, and later marks them as linked. If that
sibling is lost in between, the surviving bytes are the same whether the commit took place or not. If it did not, the sibling may
have been rolled back and its keys changed since, so keeping the leaf could serve old values. The same holds for a frozen leaf
whose right sibling is lost.

**Fix.** Only in part: the left link of a frozen leaf now counts as a proof, since only linked leaves are frozen. The forecast of
a surviving tail proves nothing more, since its nodes share a shard and are lost together.

Not tried yet: a claimed leaf is also current if its lease was never revoked and no epoch has begun since, because its sibling has
then stayed locked. The recovery would have to record that before it changes the epoch itself. That covers two simultaneous
losses, but not successive ones.

**Test.** `a_recovery_keeps_the_leaves_of_the_last_splits_of_a_crashed_worker`, which is expected to fail.
