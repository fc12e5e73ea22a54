# The scheduled dump failed for good after a repair

**Found by.** An independent, model-run test of the manual.

**How it showed.** After the last step of the runbook, with a new dump under another name, `dump index.dump` still failed.

**Cause.** The old file preceded the loss, and nothing ever moved it.

**Fix.** The first dump after a loss records that in the pool, and so does a recovery that has lost nothing. From then on `dump` gives the old file a second name and goes on. Replacing it was rejected, since the repair may have used another file.

**What failed.** The first fix let the scheduled dump run from the acceptance on. It could then precede the replay, and after a second loss the changes before that dump were never replayed.

**Test.** The end of each drill in `backups/drills.rs`, and `a_recovery_that_loses_nothing_does_not_stop_the_scheduled_dump`
