# The scheduled dump failed for good after a repair

**Found by.** An independent, model-run test of the manual.

**How it showed.** After the last step of the runbook, with a new dump under another name, `dump index.dump` still failed.

**Cause.** The old file preceded the loss, and nothing ever moved it.

**Fix.** Once a complete dump has filled the ranges and the loss is accepted, `dump` gives the old file a second name and goes on. Replacing it was rejected, since the repair may have used another file.

**Test.** The end of each drill in `backups/drills.rs`
