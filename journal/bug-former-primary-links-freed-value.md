# Open: the settlement frees a large value that a former primary links

**Found by** a model-run attempt to break the fixes of `recover`.

**How it shows.** After two graceful stops during overwrites and one crash, `recover` listed 1 to 6 of 200 keys, and they were absent once the loss was accepted. That happened in 8 of 18 runs.

**Cause.** An overwrite that reached only the promoted backup unlinks the old value, and the settlement frees it. A recovery restores the leaf from the former primary, which still links it.
`may_have_backup_ahead` keeps such claims only for a former backup. So it takes an evicted member that was the primary of every shard without a backup.

**Fix, not yet made.** Testing `may_be_behind` there too ended the losses in 120 simulated layouts, of which two had them. Its effect on the scratch slots is not tested.

**Test.** `an_accepted_loss_keeps_the_large_values_of_a_former_primary` is expected to fail.
