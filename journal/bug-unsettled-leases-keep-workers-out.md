# Ended leases kept workers out while a shard had no backup

**Found by.** A model-run test of the fixes for [a second loss after an eviction](bug-second-loss-just-after-eviction.md), as a lead.

**How it showed.** In the simulator, with 64 scratch slots, 13 of 40 workers had no session 15 s after an eviction that left shards without a backup.

**Cause.** A lease from before that eviction was settled and released only once every shard had a backup, even if it had no claim. A waiting worker releases an unsettled lease only if no session runs.

**Fix.** A lease whose settlement keeps no claim is released as usual. The sessions release the others once only reserved slots are free.

**Cost.** The claims of such a lease are left to the sweep, and a recovery no longer knows whether it was revoked.

**Tests.** `leases_without_claims_keep_no_slot_while_a_shard_lacks_a_backup` and `leases_that_cannot_be_settled_keep_no_worker_out`.
