# Returning empty shards

**Problem.** `add` turns all unused capacity into shards, and a pool never removed one. So `add` and then `drain` silently used the reserve. In a model-run test, one crash then
blocked 574 of 2,000 writes in a pool that was 96% empty. They failed with a plain timeout, and `status` exited with 0.

## Removing empty shards is not enough

The allocator chose a random table for each claim, so a few hundred nodes reach every shard. With that allocator, the drain of a pool of 22 shards with 2,000 keys finds too few empty shards, and is refused.

| Option | Result |
| --- | --- |
| Move the nodes out of the last shards | Not built. A node keeps its address and its high fence. A split and a merge can move its entries, but the last child of a parent is never merged. |
| Create shards only when the pool fills | Not built. Each step would be an epoch, which stops all writes at the time of the highest insert rate. |
| Remove any empty shard, not only the last ones | Not built. Every user of the shard list would need to handle gaps, and random allocation leaves none empty. |
| Allocate in the first shards until they are crowded | Chosen. It needs no shared state, since each session derives the limit from the tables that it probes anyway. |

A session opens a quarter more shards when a probe finds its tables three quarters full. The probes are samples and a session never closes a shard, so the limit rises earlier than that. The table has
the position of the last used shard, in the simulator with 4 workers, servers of 64 MiB and nodes of 4 entries.

| Used | 6 members, ascending keys | 6 members, random keys | 12 members, ascending keys | 12 members, random keys |
| --- | --- | --- | --- | --- |
| About 25% | 49 to 60% | 49% | 50% | 50% |
| About 36% | 78% | 60% | 78% | 78% |
| About 46% | 78% | 78% | 100% | 78% |
| About 55% | 100% | 98% | 100% | 98% |

So a drain keeps the reserve while the data takes up to about two fifths of the remaining capacity. A higher threshold would raise that, but was not tried: a forecast needs consecutive free nodes near its tail.

**Cost.** A session starts with few open shards, so in a well filled pool its first claim takes one more round trip per step: up to 4 in a small pool, and 13 with 12 servers of 64 GiB.
A pool of three members opens all shards at once, as before. In the simulator's parcel mix on the fast network, with seeds 0 to 3, an operation moves 488 to 495 bytes, against
480 to 491 in 0.5.0, of which 2 more are for allocation. The p99 of inserts is 18 to 24 ms, against 17 to 21. That build also had the other changes up to 2ad7a50, so the allocator's own share is not isolated.

**Result.** With real processes, 8,000 keys in three servers of 64 MiB, `add`, `drain` and one crash, 1,213 of 2,000 writes failed in 0.5.0. Now none failed, in three runs.

## The protocol

Locking the tables does not make a removal safe, since a change can be chosen long after the lease of its proposer has ended. So one epoch seals the shards, and the tables are read in that epoch.
The seal also names the member to drain. An interrupted command thus leaves no smaller pool without its drain, unless an eviction cancels that drain.

Pointers into a removed shard remain in caches, in lock lists, and in a parent whose merge was interrupted between freeing a child and removing it. Clearing the caches would not reach the last two.
Instead, `Session` makes such a node behave like a reused one, which every reader and writer handles already. A shard that is created again must not match those pointers either, so its nodes are erased,
and start at a generation that is a hash of the epoch.

A pool without room for its backups removes shards only if all backups then fit. A partial removal would cost capacity and two epochs, and leave the pool degraded.

## Errors

A write to a shard without a backup still waits, since a restarted server is readmitted within its timeout. It then fails with the new cause `BackupTimeout`. `NoBackup` did not fit:
the RESP server takes that for a refusal which depends on the value, and repeats combined writes one by one.

## Tests

`scenarios/shrinking.rs` has the user's case, allocations and crashes at each step, stale pointers of both kinds, and random sequences under load. Seeded bugs prove the seal, the second read of the tables,
the generations and the erasure.

The other scenarios set `opens_all_shards`. Their few keys would otherwise leave most shards empty, and the loss of a server would degrade nothing.
