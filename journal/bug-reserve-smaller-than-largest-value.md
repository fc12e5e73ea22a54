# The reserve of a small pool did not hold the largest value

**Found by** simulator seed 104102 on a286ef8a, in which a range delete got `PoolFull`. Seed 208229 on de21f7a8 refused a delete in such a pool too. It passes with the larger reserve, but we did not trace it.

## Cause

A batch with a value of 64 KiB had committed, and other writes had filled the pool before its intent was removed. That removal writes the value to 17 new nodes. The pool had two allocation groups with four reserved nodes each, so every removal failed, and so did every delete of that key.

Only pools of fewer than five groups lack those nodes. A memory server has at least 16 MiB, so such pools occur in the simulator, whose full pools have servers of 3 MiB.

## Fix

The reserve of a pool has at least 24 nodes. What that adds to the four of each group is only for the removal of an envelope. A pool of six or more groups is unchanged.

| Option | Result |
| --- | --- |
| Let a delete replace the intent of a committed batch | Not built: the anchor would stay blocked behind its intents. |
| One larger reserve for all structural changes | Inner nodes could take the added nodes too. |
| Let the removals of one worker take the reserve in turns | The test passes without it, also with four workers that send the same removal. Dropped. |

`a_chain_of_unposted_leaves_does_not_cost_a_descent_per_leaf` searches for a size of load that fills a small pool in a certain way. That size has moved with the capacity, so the search starts lower. Its assertion is unchanged.

Inner nodes can still use up the four nodes of each group in a pool of any size. The removal of a large envelope then waits until a delete of another key has freed nodes.

## Test

`a_small_pool_that_fills_up_before_a_batch_is_settled_can_delete_its_largest_value`
