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

## What is left

From about 30 to 150 inserts per second, a tail alternates between kept and free. Its senders are then declined, try the lock, and wait for an echo, so their p99 stays near 12 ms in the simulator.
