# One ended lease blocks every admission in a large fleet

**Found by** a model-run test of membership on real processes, with 840 workers.

**Symptom.** After two successive losses, 62 of 94 shards had no backup. Both servers restarted and were never admitted.

**Cause.** With more live leases than a fifth of the slots, a planned change waited until no ended lease was left. Four ended leases had
claims in shards without a backup, whose settlement waited for the admission. A fleet in which some worker ends every few seconds
was blocked by the same rule, without any lost shard.

**Fix.** A change waits only for leases of earlier epochs, and only while every shard has a backup.

**Cost.** The slots can fill up sooner, in which case some workers wait up to 3 s for a [release](bug-scratch-slots-exhausted.md).

**Tests.** `a_lease_that_cannot_be_settled_blocks_no_admission` and `workers_that_keep_crashing_block_no_readmission` in
`scenarios/scratch_slots.rs`.
