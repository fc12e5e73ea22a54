# Open bug: an anchor in a shard without a backup blocks keys of other shards

**Found by** an independent, model-run test of batches. Batches were running when a memory server was lost, in a pool without room for new backups. Of 617 of their keys in writable leaves, 59 refused writes and 17 refused lookups 25 s later. That lasts until a server returns or is added. No data is lost.

## Cause

Only the anchor decides a batch, and its record is removed last.

| State | Why the key stays blocked |
| --- | --- |
| The anchor is pending, or lacks the record of a direct attempt, in a shard without a backup. | An abort is a write to the anchor, or needs its lock. |
| The leaf of the anchor is unresolved. | Nobody can read the decision, so lookups fail too. |
| The record is writable, and one of its intents is not. | Without the record, that intent would count as aborted. |

## Why it is open

The first case looks safe to abort without a write, since the lease of the owner has ended with the epoch. But a commit reaches the backup first. The lost server may have a record that the primary lacks, and after a second loss `recover` can take the leaf from that copy. The batch would then be committed on its anchor, and aborted on the keys that were freed meanwhile. That trades a wait for a wrong answer.

The second case cannot be decided while the leaf is unreadable. The third needs a record that can move to another key, which is a new format. None of these was built.

## Test

`an_anchor_in_a_shard_without_a_backup_blocks_no_key_of_another_shard` is expected to fail.
