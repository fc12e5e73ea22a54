# Thousands of quiet tails

## Problem

On 26 compute servers, `many-depots` carried 2M operations per second, and completed only 1.0M when offered 3M. The simulator showed two stable states at one rate.

A worker that finds many locks taken sends the writes to tails through the combiner, which keeps a tail locked for 40 ms on the guess that others need it. That is right for 300 busy tails.
With 20 inserts per second and tail, those guesses alone lock half of the tails, so the workers keep finding locks taken. A new session starts with that expectation, and never left it.

## Decision

A worker guesses at most 32 times in 250 ms, and a collision with a single write no longer counts as a taken lock. A tail with real contention is still kept.

The simulator with 16 workers and 2,000 tails, one seed. Both changes were measured together.

| Inserts per second and tail | p50 and p99 of an insert before, ms | After | Block writes among the commits, before and after |
| --- | --- | --- | --- |
| 9 | 3.1, 4.4 | Not measured | 99% |
| 20 | 6.8, 12.8 | 3.2, 6.1 | 0 and 98% |
| 37 | 8.1, 13.6 | 3.8, 12.2 | 0 and 52% |
| 75 | Not measured | 5.1, 12.4 | 0 |

A block write reads its whole tail, so an operation moves 1,910 bytes instead of 1,130.

## Inner nodes

Each downlink laid its parent out again, which moved most of its blocks. They were then written to both replicas and cached again, for 4% of the CPU time of `many-depots`. An inner node now
keeps its layout while its blocks fit. The downlinks of `long-records` fell from 201 to 180 bytes per operation. The rest is the read of the whole parent.

## The race for the tails

A trace of each write in the simulator showed what the slowest hundredth of `small-depots` waited for: a timer. A worker that finds a quarter of its tails locked lets the worker at the home of a tail lock it first,
by sleeping for three round trips. It then reads only the header, and the leaf in a further round trip. Both suit the first moments of an epoch, when all workers want the same 300 tails. With depots of all sizes,
a third of the attempts find a lock for ever, so 15% of all writes slept.

Those rules now hold only for eight lock cache times, or 320 ms, after the attempts of a worker have begun. A hint also outlasts six mean intervals between its uses, since each worker writes rarely to a tail
that all of them keep locked.

The simulator had 26 workers with processor time, and 12 servers that take 24 µs per frame. One seed each. The changes were measured together with [those of the reads](cold-write-reads.md), which shorten other writes.

| Workload | p99 of an insert before, ms | After | Writes that slept, before | Declined per 1,000 operations, before and after |
| --- | --- | --- | --- | --- |
| `small-depots` at 2M | 10.5 | 6.8 | 15% | 1.8 and 0.5 |
| `long-records` at 0.6M | 10.0 | 8.3 | 8% | |

## An overload keeps every tail, and a bound did not help

On a disturbed host, `many-depots` fell behind at 2M operations per second and stayed there. Only 4% of its inserts were then block writes. The lock cache time is 32 round trips, and the round trips of an overloaded
worker take 10 ms. So a tail with 15 inserts per second stays locked once two writes have collided. Each later insert fails on the lock, is delegated and gets a commit of its own, which keeps up the overload.

The commit "Bound the quiet leaves that stay locked for long" gave each worker 256 permits for the whole time, and an eighth of it to further leaves. It also ended the race after 2,048 attempts.
The simulator had 26 workers, a round trip of 10 ms, and 24,000 tails with 10 inserts per second each.

| Variant | Delegated inserts | p50 and p99, ms | Bytes per insert |
| --- | --- | --- | --- |
| Unchanged | 98% | 128, 209 | 2,459 |
| The permits | 69% | 129, 442 | 4,206 |
| Also the end of the race | 66% | 87, 186 | 6,609 |
| Also half as many permits in all, and prompt expiries | 66% | 86, 186 | 6,687 |

**A wrong guess.** We expected the short time to free most tails. With its commit and the next poll, it still lasts as long as the gap between two inserts. The mixed state is the most expensive one, since each failed
attempt reads a whole leaf. The commit was reverted, and was not run on real cores. A cure probably has to keep the round trip of an overloaded worker short.

## What is left

From about 30 to 150 inserts per second, a tail alternates between kept and free. Its senders are then declined, try the lock, and wait for an echo, so their p99 stays near 12 ms in the simulator.
