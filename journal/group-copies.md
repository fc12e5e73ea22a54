# Copying allocation groups

## Problem

After the loss of one of 24 memory machines, p99 took 34 s to return. A write waited for the copy of a whole shard of 64 MiB, every
worker with such a write kept up to 8 MiB in flight, and nothing bounded the share of the links. A readmission then stopped all writes
once per 128 MiB, which is 220 times for a server of 28 GiB.

All figures below are from single simulated runs of `farleaf-sim --workload parcel-mix --network slow`.

## The unit of copying

| Option | Verdict |
| --- | --- |
| A writer copies its own node, and the copier takes each node's lock | The copier would compete for locks that holders keep for seconds. |
| The copier compares afterwards, without locks | An acknowledged write can be missing on the backup until the comparison, and hot nodes never compare equal. |
| Tails move to complete shards | A tail would give up its fixed address. Parents and tables would still wait. |
| **One copy word per allocation group of 1 MiB** (chosen) | The old rule at a 64th of the size: a group takes no write until it is on both replicas. |

This replaces "no write with fewer than two complete replicas of the shard" by "of the group". A second loss during the copy still stops
the pool, and `recover` then keeps the copied groups, so a write between the two losses survives. The seeded bug `copy-complete-group`
covers the copy word, and `writes_to_a_shard_that_is_being_copied_reach_both_replicas` the history.

With 40 workers, 12 servers, 100M entries in shards of 16 MiB, 1.2M ops/s, and the 3 s after a kill:

| | Insert p99, ms | Slowest insert | Lookup p99 | Scan p99 |
| --- | --- | --- | --- | --- |
| Whole shards | 471 | 730 | 61 | 75 |
| Groups | 332 | 520 | 54 | 58 |

The gain is small at this size, where a shard is only 16 groups and all copies take 3 s. Shards of 64 MiB need a pool of 300 GB, which
was not simulated.

Writes that are scattered over all groups still make every group urgent. They are limited only by two groups per worker.

## The pace of the background

The old limit was a window that grew with the round trip, so a congested link got more. The pace is now one group per member in 16 ms, or
faster if that would take over 30 s. A server with 440 shards of 64 MiB, 31% full, then takes 20 s and about 40 MB/s of each link, by
calculation. A faster pace shortens the time in which a second loss destroys data, and at 80% load it overloads the links.

## Moves

| Option | Verdict |
| --- | --- |
| The target becomes the backup at once, and the old backup keeps the groups that are not copied | No stop at all. But the loss of the primary must then assemble a shard from two servers before any read, and primaries need a role swap besides. |
| **Precopy while writes go on, and copy the dirty groups in the stop** (chosen) | The stop and its failure handling stay as they were. |

A restarted server, with 12 workers, 12 servers of 1 GiB, links of 12 MB/s and 60,000 ops/s:

| | Result |
| --- | --- |
| Batches of 128 MiB | Unfinished after 30 s and 16 epochs |
| Precopy | Finished within 15 s, in epoch 5: eviction, admission, one batch, and its end |

The first version of the group copy looked up its transfer by shard. A staged shard has two, so one replica was never cleared, and `check`
found the old tables as leaks.

## Open

After a pause, the slowest insert of `a_lost_server_costs_seconds` has taken between 1.6 and 3.2 s, depending on the write path, against a limit of 3 s.
Halving the pace of the background while frames queue gave 3.13 s instead of 3.18 s, and was dropped. Only 48 groups were urgent in that run, and
77,000 operations were retried, so the time probably goes to the backlog and not to the copies.
