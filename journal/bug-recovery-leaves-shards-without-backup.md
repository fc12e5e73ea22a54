# `recover` left shards without a backup although all backups fit

**Found by** a model-run test of repeated recoveries.

**Symptom.** In a pool without a reserve, two members of unequal capacities restarted empty. After `recover`, 8 of 94 shards stayed without a backup, since
the 8 free extents were on the member with their primaries. One more crash of that member stopped the pool.

**Cause.** A shard that is being reset gets its backup one epoch later than the others. `assign_backups` did not count it, and gave the extents that it needed to other shards.

**Fix.** `assign_backups` chooses destinations for both kinds of shards together, and leaves those of the reset shards free. If that leaves a shard
that has kept its data without a destination, it chooses for those shards alone.

**Cost.** None. The fix moves no replica in a pool that has this placement already. `add` gives such a pool its backups.

**Test.** `cluster/change/tests.rs`: `every_shard_has_a_backup_after_the_recovery_of_a_pool_without_a_reserve`.
