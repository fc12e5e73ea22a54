# Keys of acknowledged batches got their previous values after a loss

**Found by.** Two independent, model-run tests of batches and of the operator's commands.

**How it showed.** A compute server was killed after its `MSET`s, a dump had the new values, and two disks were lost. After the runbook, 3 to 42 of 400 keys had the value from before the batch.

**Cause.** An intent whose anchor was lost stayed in its leaf. Once the anchor read as absent, the intent counted as aborted, and its previous value kept the dump from storing the key.
The reverse case had the same effect: a worker skipped an intent in a listed leaf, and then removed the commit record.

**Fix.** The salvage exports both values of an intent whose decision is lost, and removes the key. Workers settle intents in lost ranges too. Guessing that the batch has committed was rejected, since an intent can hold a mispredicted value.

**What remains.** A batch that is newer than the dump can lose some of its keys. Settled keys do not name each other, so no recovery can find the others, and only a replay completes it.

**Test.** `salvage/batches.rs`, with the seeded bugs `keep-intent-without-anchor` and `skip-intent-in-lost-range`. The earlier test had passed because no acknowledged batch had its anchor on the one pair of servers that it destroyed.
