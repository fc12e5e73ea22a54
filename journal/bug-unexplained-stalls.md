# Stalls that were not reproduced

None of these has a fix. [One form of the first](bug-late-worker-never-catches-up.md) has a test that shows it.

## An overload that sustains itself

It was seen on [200 machines](large-clusters.md). The simulator, with 200 workers on 4 memory servers and two seeds, did not show it.

| Attempt | Result |
| --- | --- |
| Twice the peak for 5 s, and then 80% of it | No failure, and a p99 below 200 ms from the first second on. The overload left a backlog of under 0.2 s, so it was too mild. |
| 95% of the peak, with a third of the bandwidth for 2 s | No failure. The p99 rose to about 1 s, and was normal again a second after the links. |

Those workers take no processor time, and the pool has a small part of the real rate. Two related causes are [fixed](bug-unposted-chains.md): slow chains of unposted leaves, and
handoffs during the backlog of a new epoch. A handoff during any other backlog still declines all of it. Lockstep also [does not help](bug-lockstep-control.md) very unequal workers.

## A cold start on an empty pool

It had [failed up to 44,000 operations](overload-control.md#a-cold-start) on a busy host. These runs have 16 compute and 4 memory servers on 8 cores, for 6 s, in a build of the `dev` profile.

| Offered | Other work | Runs | Failed operations | p99 |
| --- | --- | --- | --- | --- |
| 400,000 per second | None | 2 | 0 | 19 ms |
| 900,000 | None | 3 | 0 | 0.3 to 0.8 s |
| 900,000 | A busy loop per core | 3 | 0 | 3.2 to 8.7 s |

The last row completed only 373,000 to 714,000 per second, and nearly all of its writes were late. Its latencies resemble those of the failed runs, so those may have been plain overloads. That is not proven.

With 24 compute servers on 12 cores of a busy host, at 900,000 per second, no operation failed either. The p99 was 0.4 to 1.3 s in three runs on an empty pool, and 0.08 and 0.12 s with 2 million entries.

## A restart that took 53 s

One `chaos` run of 45 s on 8 idle cores resumed 3.9 s after its restart of the pool, and 0.3 s after one with an old image.

A run of 138 s on 2 cores, beside six busy loops, had nine restarts and no violation. It reported that writes resumed after up to 27 s, although the longest write of those rolling restarts took 4.7 s,
and 80% of the rate was back within 0.2 s. That figure lasts for as long as some operations take over 50 ms, so on a busy host it need not be an outage. That may explain the 53 s. It is not proven.

## The lock of a claimed node

The allocation that [waited for ever](simulator.md) now passes over such a node, as `an_allocation_passes_over_a_free_node_that_is_still_locked` shows. The holder of that lock is still not identified.
