# An anchor in a shard without a backup blocks keys of other shards

**Found by** an independent, model-run test of batches. Batches were running when a memory server was lost, in a pool without room for new backups. Of 617 of their keys in writable leaves, 59 refused writes and 17 refused lookups 25 s later. That lasts until a server returns or is added. No data is lost.

## Cause

Only the anchor decides a batch, and its record is removed last.

| Case | State | Why the key stayed blocked | Now |
| --- | --- | --- | --- |
| 1 | The anchor is pending, or lacks the record of a direct attempt, in a shard without a backup. | An abort is a write to the anchor, or needs its lock. | Fixed |
| 2 | The leaf of the anchor is unresolved. | Nobody can read the decision, so lookups fail too. | Open |
| 3 | The record is writable, and one of its intents is not. | Without the record, that intent would count as aborted. | Open |

On de21f7a8, which has the fix of case 1, one run of the same test left 40 of 558 keys refusing writes, and 31 refusing lookups.

## The fix of case 1

An abort without a write was first rejected as unsafe. A commit reaches the backup first, so the lost server may have a record that the survivor lacks, and after a second loss `recover` takes the leaf from that copy. That argument overlooked the lock word. Such a commit leaves a lock or a [mark](unresolved-commits.md) on the survivor until the shard has a backup again, and every recovery from a former member already relies on that.

So a worker removes an intent if its anchor has no record, the shard of that anchor has no backup, and the lock word of its leaf is free. Neither replica then has a record. None can follow, because the shard takes no write before the next epoch, and the steps of an attempt end with their session in every release. Nothing new is stored, so earlier releases run beside it. The pending envelope stays until its shard is writable.

**Cost.** While some shard has no backup, a write that meets an undecided intent takes up to three more reads.

The exhaustive model now has a leaf that loses either replica, also amid the commit of either kind of attempt, and later keeps either version. It finds a violation if a writer ignores the lock word, and if an attempt outlasts the epoch.

## Why cases 2 and 3 need a new format

In case 2, take two histories in which the lost backup has the record, and the other key is overwritten afterwards. In one the record has reached the primary and was acknowledged, so the intent was settled. In the other it has not, and the intent was aborted. After the loss of the primary, a recovery sees the same bytes in both, and must keep the record in the first and drop it in the second. So a worker that frees the key must store its decision in a healthy shard, where every reader and every recovery looks for it.

In case 3 the record must stay readable under the key that its intents name, and they cannot be rewritten. A write would have to be evaluated inside the record, and a later batch would need a second envelope on that key. A holder of an earlier release can do neither.

Both thus need decisions that are stored apart from their anchors. The tree has no reserved keys for them, and lookups, scans, snapshots, `check` and the salvage would all have to read them. That was not built: it would add a second path to every decision, for keys that are free again as soon as a server returns or is added.

## Tests

`an_anchor_in_a_shard_without_a_backup_blocks_no_key_of_another_shard` shows case 1. `a_batch_that_is_aborted_without_a_write_to_its_anchor_stays_aborted_after_a_recovery` loses the survivor too, and finds partial batches if the marks are omitted. The expected failures are `an_unresolved_anchor_blocks_no_key_of_another_shard` and `an_intent_in_a_shard_without_a_backup_blocks_no_anchor_in_another_shard`.
