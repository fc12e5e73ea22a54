# How far the other workloads are from the parcel mix

The goal is half of the rate of the parcel mix, or three times that of 0.5.0, at p99 10 ms. **It is not met.**

## One machine

`a9c536a5` and 0.5.0 ran alternately, without LTO, with 12 memory servers, 26 compute servers and 16 million entries. Each workload had four steps of 0.7 s, once.
The host was busy: its processors waited for up to 430 s in a run of 50 s, most of all for the first six rows of 0.5.0. The parcel mix itself then missed p99 10 ms, so only large
differences count. Cells are the most operations per second that a step completed, and its p99 in ms.

| Workload | 0.5.0 | `a9c536a5` |
| --- | --- | --- |
| `parcel-mix` | 6.7M, 295 | 6.9M, 211 |
| `churn` | 1.0M, 184 | 1.5M, 381 |
| `rolling-deletes` | 1.0M, 942 | 2.5M, 15, the highest step |
| `rolling-expiry` | 0.6M, 1,376 | 1.3M, 145 |
| `ycsb-a` | Not usable | 2.0M, 119 |
| `uniform-updates` | 1.5M, 1,950 | 2.5M, 729 |
| `many-depots` | 2.0M, 25 | 2.0M, 31 |
| `small-depots` | 2.1M, 1,130 | 2.3M, 926 |
| `late-arrivals` | 2.3M, 385 | 2.0M, 44 |
| `late-uploads` | 2.5M, 385 | 2.1M, 590 |
| `secondary-key` | 3.0M, 17 | 2.9M, 22 |
| `clustered-timestamps` | 1.8M, 385 | 2.0M, 451 |
| `read-your-writes` | 3.0M, 31 | 4.0M, 18, the highest step |
| `bursting-corrections` | 2.0M, 99, the highest step | 2.1M, 78, the highest step |
| `poisson-timestamps` | 5.8M, 508 | 7.3M, 182 |
| `ycsb-d` | 4.0M, 9.7 | 4.0M, 9.1 |
| `ycsb-f` | 3.9M, 22 | 3.9M, 21 |
| `long-keys` | 1.6M, 983 | 2.4M, 614 |

A second comparison had `61bf19a3` and 3 to 12 million entries, with four steps of 0.6 s. The host was busy for the first eight rows of 0.5.0. Cells are the most that a step completed.
The last column is from the [benchmarks](../docs/benchmarks.md#other-workloads), after [shorter tails](cold-write-tails.md) and other changes. It has another host and larger trees, so it gives no exact ratio.

| Workload | 0.5.0 | `61bf19a3` | `4f860372` |
| --- | --- | --- | --- |
| `parcel-mix` | 6.1M | 9.1M | 9.2M |
| `churn` | 1.3M | 2.1M | 2.5M |
| `rolling-deletes` | 1.4M | 3.4M | 5.0M |
| `rolling-expiry` | 1.1M | 2.3M | 2.0M |
| `ycsb-a` | 2.1M | 3.9M | 5.1M |
| `uniform-updates` | 3.1M | 2.9M | 4.4M |
| `many-depots` | 1.5M | 1.4M | 4.6M |
| `long-records` | 0.67M | 0.98M | 1.2M |
| `small-depots` | 2.1M | 2.3M | 2.6M |
| `late-arrivals` | 3.0M | 3.1M | 4.0M |
| `late-uploads` | 2.4M | 2.3M |  |
| `secondary-key` | 2.7M | 2.4M | 3.8M |
| `clustered-timestamps` | 2.4M | 3.8M |  |
| `read-your-writes` | 3.6M | 4.3M | 4.9M |
| `bursting-corrections` | 2.6M | 2.8M |  |
| `large-values` | 0.92M | 1.2M |  |
| `ycsb-b` | 7.4M | 9.1M |  |
| `ycsb-d` | 4.0M | 4.0M | 6.1M |
| `ycsb-f` | 3.6M | 5.9M | 5.9M |
| `long-keys` | 2.0M | 2.1M |  |
| `ycsb-e` | 1.2M | 1.2M |  |
| `bursting-hub` | 1.1M | 1.8M |  |
| `large-tail` | 0.14M | 0.16M |  |

`late-arrivals` was no slower than 0.5.0 in it. With writers 2 s apart, 12 simulated workers now move 963 bytes per operation of the parcel mix, against 607 without skew.

## Causes

Profiles of three workers are flat. The fixes so far removed states that cost a multiple: [whole leaves for text keys](directories.md), [contention for each old leaf](lock-lookahead.md) and
[quiet tails that stay locked](quiet-tails.md). The last came after this run.

| Cause | Evidence | Thought |
| --- | --- | --- |
| A write away from a tail is a commit of its own, of about ten verbs | 4 to 5 µs, with no function above 6% | Only sharing commits would change that. |
| An overload lengthens each lock, so single writes collide more | `secondary-key`, `ycsb-d` and `ycsb-f` complete less when they are offered more. | Those in flight are now [bounded](cold-write-tails.md). |
| Updates of a hot key wait for an echo | 84 of 100 delegated updates of `ycsb-a` | Ordering a put before a later overwrite would spare only the hottest keys, and leave p99. |
| Hashed inserts meet full blocks | About half of those of `secondary-key` read the whole leaf | Earlier splits would cost pool bytes. |
| Merges | 3 to 6% of the CPU time of `rolling-deletes` and `rolling-expiry` | Delaying them would batch them, but leave empty leaves in the way of scans. |
| The checker of the benchmark, for Poisson timestamps | 8 to 10% of `late-uploads` and `rolling-expiry` | |
