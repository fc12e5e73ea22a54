# Where the time of the other workloads goes

## Latency

One machine had 12 memory servers on 6 cores and 26 pinned workers, with `55b4b4f5`. These are single steps of 0.8 s.

| Workload | Rate | Frames per second | p50 and p99 of a lookup, ms | Of the slowest type of write |
| --- | --- | --- | --- | --- |
| `uniform-updates` | 0.1M | 390,000 | 0.3, 0.7 | 0.4, 1.1 |
| | 0.5M | 506,000 | 0.8, 3.3 | 2.1, 5.2 |
| | 3M | 258,000 | 1.1, 4.6 | 3.5, 7.9 |
| `churn` | 0.1M | 459,000 | 0.4, 1.5 | 1.7, 3.9 |
| | 0.5M | 446,000 | 1.0, 4.2 | 3.7, 10.2 |
| | 1.5M | 295,000 | 1.5, 6.2 | 6.0, 19.2 |
| `churn` with 6 memory servers | 0.5M | 484,000 | 0.6, 2.2 | 2.2, 5.2 |
| | 1.5M | 381,000 | 0.7, 3.0 | 3.3, 8.7 |

**Frames saturate the memory servers at any rate.** Six cores answer about 480,000 per second, so 312 links get one each per 0.65 ms. That is the limit for one step, and a write has three to six. Expedited frames take
that capacity, and the others then wait for a pace of up to 2.6 ms. Half as many servers on the same cores halve p99. The published p99 of over 10 ms at 0.1M did not recur for these workloads, so it was mostly the host.

The simulator reproduces this with `--workers 26 --round-trip 50us --message-time 12us --processor-time 100`. A trace of each write there gave these paths, in ms on average.

| Path | Time | Where it is among the slowest 2% |
| --- | --- | --- |
| A block write | 2.4 | |
| A delegated write | 3.7 to 4.7 | Everywhere, if it meets several long paces |
| A second read under the lock | 0.8 more | `churn`. [Now rarer](cold-write-reads.md). |
| A failed attempt that finds the holder | 0.8 more | `rolling-expiry`, where each worker writes to a leaf two or three times |
| A stale route | 1.1 to 1.9 more | `churn` and `small-depots` |
| A wait for an echo | 3.1 more | `ycsb-a` and `rolling-expiry` |
| A sleep before the lock of a tail | 3.0 more | Nearly all of `small-depots`. [Removed](quiet-tails.md#the-race-for-the-tails). |

A smoother pace, with 0.5 ms between expedited frames, lowered the simulated p99 of `late-arrivals` from 7.3 to 5.8 ms. A part of it [showed no gain on real cores](resp-tail.md#a-common-pace-reverted).

## Processor time

Percent of the samples of eight of the 26 workers, near or beyond saturation. The host was disturbed, and each is one profile of 1 s.

| Part | `small-depots` | `late-arrivals` | `late-uploads` | `rolling-expiry` | `long-records` | `uniform-updates` |
| --- | --- | --- | --- | --- | --- | --- |
| Reads, without their parents | 30 | 24 | 29 | 22 | 21 | 12 |
| Reading parents again | 13 | 8 | 4 | 4 | 11 | |
| Generator and checker | 13 | 37 | 20 | 17 | 9 | 7 |
| Sockets and waiting | 13 | 8 | 11 | 8 | 23 | 22 |
| Block writes | 6 | 4 | 11 | 2 | 3 | 33 |
| Commits of held leaves | 4 | 3 | 4 | 16 | 5 | 4 |

**We had expected the writes to dominate.** In the workloads with timestamps the reads do, since a tenth to a fifth of them need a second read and leave the short path.

| Change | Its target in those profiles | Measured gain |
| --- | --- | --- |
| A block write has a latch without a lock state | About 6% of `uniform-updates`, in a profile of three workers | The latch now has 2%. |
| The cache skips the blocks of a parent whose checksums it has seen | 9% of `small-depots`, and 4 to 6% of two others | Not measured alone |
| The checker visits only the early entries of a gap, and not all of them | 29% of `late-arrivals`. This is no gain of the index. | Not measured alone |
| The generator keeps its distant events in a ring | 2% of `small-depots`, and no gain of the index | 0.6% are left. |
| One grouped search for the held leaves of 16 writes | 3% of `uniform-updates` | None, so it was dropped. |

Two workloads collapse in an overload. `many-depots` [keeps every tail locked](quiet-tails.md#an-overload-keeps-every-tail-and-a-bound-did-not-help). The hashed leaves of `secondary-key` were all loaded to the same fill,
so they split at the same time, and their parents then had six failed attempts on a lock for each split.

## Result

**The goal of half of the rate of the parcel mix at p99 10 ms is not met.** The [benchmarks](../docs/benchmarks.md#other-workloads) have one search for each of 30 workloads. Of those with cold writes, `uniform-updates` reached 3.1M within that limit,
and most others 0.3M to 2.4M. The earlier table had 0.06M to 0.2M for most, but on a busier host, so the two give no ratio. What they complete at saturation has hardly changed.
