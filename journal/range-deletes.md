# Overlapping range deletes

## Problem

Retention starts a range delete from the beginning of a depot hundreds of times per second, without waiting for
the earlier ones. Each locked every leaf of its range. Once they fell behind, every leaf had hundreds of local
waiters, and each turn woke all of them. They timed out for 30 s and more, and leases expired.

## Changes

The simulator deletes 8,000 entries in 1,000 leaves, by one request or by 200 ever longer prefixes.

| Version | One request, verbs | 200 on one worker | 200 on 16 workers |
| --- | --- | --- | --- |
| One pass over the union of a worker's overlapping requests | 44,471 | About the same | 397,415 |
| And skip the leaves that another worker holds, for two walks | 44,520 | 44,782 | 130,063 |

A pass also reads the leaf at each end of its range before it locks it. The low end usually lies in the hot tail
of the previous depot, and each request used to take that leaf from its holder. [Alone](ablations.md), that has no measurable gain:
with 30 depots, 50,000 inserts and 400 range deletes per second in the simulator, holders gave up 398 locks on request (357 to 436), and 378
without the read. Insert p99 was 6 ms in both.

`bench --workload single-tail --keep 1` at 500,000 inserts per second, with 3 memory and 5 compute servers on 8
cores, used to stop after one request had failed for 31 s. The longest request now takes 29 to 46 ms. With 300
depots and `--keep 10`, those cores complete 1.14M inserts per second beside range deletes and 1.18M without, so
the inserts are the limit.

## What failed

- **Walking the whole range again** after a skipped leaf. That deleted some keys twice, with an insert between,
  which no single moment explains. The simulator and `chaos` both reported it at once. Only the skipped ranges are
  walked again, and the keys of a request that times out pass to another request within the same walk.
- **Helping a merge by recursion.** A stale cache names every leaf of a deleted range, each frozen. Absorbing one
  locked the next and helped that too, until the stack overflowed. A frozen node from the cache now causes a
  descent, and a run is absorbed in a loop.

## Open

With 300 depots and one second of history, the whole tree has about 50 parents, which every split and merge
locks. At 700,000 inserts per second on 8 cores, range deletes then took up to 5 s.
