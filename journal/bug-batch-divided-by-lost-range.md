# Open: a batch that a lost range divides stays partly applied

**Found** in the design of [atomic batches](atomic-batches.md), from reading the code.

**How it shows.** Two memory servers lose their data, so that some key ranges have no copy. One key of an acknowledged batch is in such a range, and another is not. Until the loss is accepted, a read of the first key fails.
Afterwards that key is absent, or has the value of the dump that filled the range, while the second key has the value of the batch.

**Cause.** The keys of a settled batch are plain entries that do not name each other, so `recover` cannot find the surviving ones. `salvage/intents.rs` covers only batches that are not yet settled.

**Repair.** A dump that has the batch completes it, and so does a [replay](../docs/operations/runbooks.md#replaying-changes) of all changes since the dump.

**No recovery can fix it.** Take the keys A and B, and two histories after the last dump. In the first, one batch writes both. In the second, a batch writes B and a key C with the same length, and both stay in surviving leaves.
Both copies of the leaf of A are then lost. If C had its new value before in both histories, every surviving entry is equal in the two, because a settled batch leaves only plain values. A recovery therefore treats B alike in both:

- If it serves B, the first history has a partly applied batch, since the new value of A exists nowhere.
- If it undoes B, it needs a previous value that no leaf has, and destroys the only copy of an acknowledged write in the second.
- If it lists B as lost, it must do so for every key, since any key can be B. That is the restore of the dump into a new pool, which has all or nothing of each batch, and which the operator can choose today.

| Other option | Why not |
| --- | --- |
| Name the keys of the batches whose envelopes still exist | The recovery already lists the intents whose anchor is lost. The test waits until no envelope is left, so this names none of its 47 divided batches. In a real pool it would name those of the last moments, out of all since the dump. |
| Keep the names of the other keys and the previous value with each key until the next dump | It doubles the space of each batched key, and a pool without dumps never frees it. An overwrite must keep the history too. Undoing B also invalidates each later batch or condition that has read B, so the rollback can spread to the whole pool. |
| A third copy, or a log of batches on other servers | It moves the case to three lost servers. |

**Test.** `no_batch_is_partly_applied_after_an_accepted_loss` is an expected failure. After two of four servers are emptied, 47 of 200 batches of two keys have exactly one key left. In the control with one emptied server, none has.
