# The sweep freed the claims of a released lease that a former member links

**Found by.** A review of the fix for [the large values of a former primary](bug-former-primary-links-freed-value.md).

**How it showed.** In the simulator, a member stopped during overwrites of large values, the lease of those was released, and another member crashed. 4 of 400 keys were absent after `recover --accept-loss`.

**Cause.** The unlinked claims of a lease stay if its epoch precedes the eviction. A lease that is released for lack of scratch slots has no known epoch, and the sweep freed its claims.

**Fix.** An unknown epoch counts as the earliest. The sweep also skips the tables of shards without a backup, for which it would wait until the next epoch.

**Cost.** Such claims stay until every shard has a backup.

**Test.** `the_sweep_keeps_the_large_values_that_a_former_primary_links`.
