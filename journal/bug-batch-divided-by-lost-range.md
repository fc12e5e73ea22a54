# Open: a batch that a lost range divides stays partly applied

**Found** in the design of [atomic batches](atomic-batches.md), from reading the code.

**How it shows.** Two memory servers lose their data, so that some key ranges have no copy. One key of an acknowledged batch is in such a range, and another is not. Until the loss is accepted, a read of the first key fails.
Afterwards that key is absent, or has the value of the dump that filled the range, while the second key has the value of the batch.

**Cause.** The keys of a settled batch are plain entries that do not name each other, so `recover` cannot find the surviving ones. `salvage/intents.rs` covers only batches that are not yet settled.

**Fix.** None was tried for a batch that is newer than the dump. A dump that has the batch completes it, and so does a [replay](../docs/operations/runbooks.md#replaying-changes) of all changes since the dump.
To list the surviving keys, each would have to keep the names of the others after its settlement.

**Test.** `no_batch_is_partly_applied_after_an_accepted_loss` is an expected failure. After two of four servers are emptied, 47 of 200 batches of two keys have exactly one key left. In the control with one emptied server, none has.
