# Open: `recover` discards the leaves of earlier splits after an unfinished readmission

**Found by.** A model-run test of the fixes for [a second loss after an eviction](bug-second-loss-just-after-eviction.md).

**How it showed.** Two of four memory servers stopped gracefully in turn, the second during inserts. It returned, and stopped again during its copy. A third server then crashed.
In 6 of 8 runs, `recover --accept-loss` dropped 33 to 161 of 20,000 keys from before any fault, although every group had a copy. It listed their ranges. Without the second stop, none of 8 runs lost a key.

**Cause.** A recovery keeps a [claimed leaf](bug-recovery-discards-unproven-leaves.md) only if no lost group can have taken a write after the epoch of its lease. `find_last_lost_write_epoch` takes the latest
removal of a replica of each shard as that bound. The lease of the split is from before the first removal, so its new leaves are discarded, even if the recovery restores every group that was copied in between.

**Test.** `an_unfinished_readmission_keeps_the_entries_of_earlier_splits` is expected to fail.
