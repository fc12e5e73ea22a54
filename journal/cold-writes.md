# A write to a cold leaf changes one block

## Problem

Every lock attempt read the whole leaf, so a write away from a tail moved over 4,096 bytes, and decoded and indexed
about 115 entries to change one.

## Decision

A lone write to a leaf that the worker does not hold reads the header and the two slots nearest to its key, behind its
`CAS`. If one of them has the block of the key and the result fits, one `WRITE` per replica commits it, and the unlock
follows in the same frame. An update of a 100,000-entry tree moves 868 bytes in the simulator, in the same three round trips.

Otherwise the worker reads the rest of the leaf under the lock that it has, which costs one more round trip: for a full
block, a displaced key, a large value, or a delete that leaves its slot less than 60% used. That last rule lets the leaf be
measured before it can be underfull.

## No task per write

Such a write still ran as a task of the combiner, with a queue, two boxed futures and one of the permits for locks of leaves. The profile of
YCSB A was flat: allocation, copies of futures, polling and hash tables. The tails of slow runs never took the block path, since their slot is unknown.

The writes now pass through one queue per memory server, as lookups do. They keep the latch of the lock table, so no other code had to learn of them.
The bytes of their reads limit them, and half of each lock list.

Each row is one run of 6 workers and 3 memory servers on 8 cores of a busy machine, with 6 million entries and 1M ops/s offered from a cold start.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| The queues, a whole read for tails, and one neighbor for a full block. Completed per second. | `ycsb-a` | 723k | 1,000k, p99 25 ms |
| | `secondary-key` | 630k | 958k |
| | `many-depots` | 564k | 772k, and 996k at p99 5 ms after a ramp |
| Shift entries as far as the nearest block with room. Share of block writes that end in the combiner. | `secondary-key` | 30% and 52% | 1.3%, at 800k |

One neighbor was too few because full blocks cluster, as in linear probing. The last row also has fewer collisions, since it was not overloaded.

## Finding the holder

With rolling deletes, the contended leaf changes every 120 entries, and each worker must find its holder anew. That took up to five round trips
before the delegation. A writer also took a lock that it saw three times for a cached one, and was then declined. A bit of the lock word now says that a lock is cached.

Cells are p99 in ms on the fast simulated network, at 600k ops/s. Each change is on top of those above.

| Change | `rolling-deletes` | `churn`, deletes | `clustered-timestamps` | `rolling-expiry`, deletes | `ycsb-a` |
| --- | --- | --- | --- | --- | --- |
| None | 19.5 | 29.4 | 15.0 | 12.7 | 11.3 |
| Delegate at once if the bit is set | 20.0 | 28.2 | 12.8 | 11.5 | 10.6 |
| Do not delegate if it is clear | 19.5 | 25.9 | 12.7 | 10.8 | 10.6 |
| Keep a leaf that was busy and needs a whole commit. This row also has unrelated changes of the combiner. | 18.4 | 18.7 | 14.1 | 10.8 | 10.6 |

We had expected the first change to halve the tail. Traces of the slowest 2% showed why not: those writes arrive before anybody has cached the leaf,
lose the lock two to six times, and after their delegation wait 3 ms more for an [echo](late-writes.md), since the holder is new to them.
Caching a leaf after any collision was not tried. At 19 writes per second and leaf, a lock of 40 ms would cause most of the next collisions.

## Sizes

The highest rate at p99 100 ms, in thousand ops/s, of 5 workers on 8 cores of a busy machine. Each is one search with probes of 0.4 s, over 300 MB of entries.

| Value bytes | 256 | 600 | 1,024 | 1,025 | 4,000 | 4,200 | 16,000 | 65,536 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Parcel mix with pages of 5 | 905 | 535 | 337 | 510 | 301 | 251 | 106 | 34 |
| `uniform-updates` | 977 | | 756 | **118** | | 95 | | |

Keys of 110 and 256 bytes gave 1,072 and 872. Inserts have no cliff, but **replacing a value of over 1,024 bytes has one**. The old node is claimed before the
commit and freed after it. Each is a commit of an allocation table, which together move 15 KB, and the first runs under the lock of the leaf.
Random updates share no table, so batching gains nothing. Removing the claim needs another way for recovery to find the node, and was not built.
