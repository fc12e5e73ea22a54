# Bug: batches took the reserve of a full pool, and deletes failed behind them

**Found by** independent, model-run tests of batches and of clients, and by a model-run review.

| Symptom | Cause |
| --- | --- |
| A one-key `MSET` of a large value succeeded where `SET` got `OOM`, until no node was free. The dump of that pool fit no pool of its size, and `DEL` got `OOM`. | A batch that changes only its anchor needs no commit record, so its commit stores a plain value. The holder took that step for the removal of an envelope, which may use the reserve. |
| `DEL` failed after an `MSET` of 30 values of 64 KiB had taken the last free nodes. | All removals allocated at once, exhausted the reserve together, and the first refusal was passed to the delete. |
| The removal of an envelope could not split its leaf. A value of up to 1,024 bytes moves into the leaf if its envelope was in an overflow node. | The step counted as an overwrite, whose split must not use the reserve. |
| The reserve shrank as batches ran in a nearly full pool. | A removal borrows nodes in some groups, and frees its envelope in others. The reserve was counted per group, so growth took the freed nodes. |

## Fix

- That commit is a step of its own, `BatchStep::Commit`, and is growth. It uses a bit of the message that earlier releases ignore.
- A removal is no overwrite.
- A worker repeats a refused removal for half of its timeout, with at most 64 KiB of values in flight. Each removal frees at least as many nodes as it takes, so the next one finds them.
- A search for nodes subtracts what groups lack of their reserve. Once it has met such a group, it assumes the worst of up to 256 tables that it has not read, its worker makes one claim at a time, and it counts again after the claim. That is exact for 272 tables, and a sample beyond. A pool that has never been full has no such group, and searches as before.

## A removal that takes no node at all

That would need an envelope whose overflow nodes the plain value can keep. Each value would have to begin and end with a node, which adds two nodes to every large envelope, and exceeds the length that a reader of an earlier release accepts for the largest. A value that moves into its leaf would still need a split. It was not built.

## Tests

`batches_of_one_key_store_no_more_than_puts`, `no_delete_fails_behind_a_batch_that_has_taken_the_last_free_nodes`, and `growth_does_not_take_the_nodes_that_repay_the_reserve`, in which the pool had grown from 1,757 to 1,772 nodes.

## Cost

A one-key batch that overwrites a large value is now refused in a full pool, as a put is. The first nodes that deletes free repay the reserve. While a group lacks some of it, a claim takes three searches instead of one.
