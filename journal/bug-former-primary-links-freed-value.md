# The settlement freed a large value that a former primary links

**Superseded.** [A later decision](unresolved-commits.md) removed the cause, and with it the uncertain leaves and the expected failures that this entry names.

**Found by** a model-run attempt to break the fixes of `recover`.

**How it showed.** After two graceful stops during overwrites and one crash, `recover` listed 1 to 6 of 200 keys, and they were absent once the loss was accepted. That happened in 8 of 18 runs.

**Cause.** An overwrite that reached only the promoted backup unlinks the old value, and the settlement freed it. A recovery restores the leaf from the former primary, which still links it.
Such claims stayed only for a former backup. So it took an evicted member that was the primary of every shard without a backup.

**Fix.** `may_have_divergent_replica` keeps them for a former primary too.

**Cost.** The leases from before the eviction keep their claims and scratch slots until every shard has a backup, as they already did in the other layouts.

**Test.** `an_accepted_loss_keeps_the_large_values_of_a_former_primary`.
