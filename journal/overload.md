# Overload: slices of reads and commits

## Problem

A cluster that held 7 million ops/s of the parcel mix completed only 5 million once it was overloaded. Any stall near
the peak, such as a failover, therefore left a backlog that never drained.

We had blamed the order of inserts: workers lag by different times, so each leaf is committed once per worker. The
planned cure was a reorder buffer at the holder. The counters disproved that. In overload there were *fewer* commits per
insert (0.05 against 0.08), and commits took 6% of the profile. Instead every other part had doubled its cost, even
the load generator, whose work had not changed. A round had grown from 200 to 3,000 operations, and its data left the
processor's cache between each two steps. Routes and tail hints were also a long round old, so a lookup took 1.35 round
trips instead of 1.03, and an operation 1,000 bytes instead of 600.

Earlier attempts to shorten the rounds had [failed](rounds.md#overload-costs-more-than-load), and for the reason
that we had suspected: *then* the commits multiply. Both effects are real, and each hides the other.

## Attempts

32 cores, 24 pinned compute servers, 12 memory servers, steps of 1.5 or 2 s, builds with thin link-time optimization. A cell
has each run. The two tables are from two machines.

| 11M ops/s offered | Completed, M ops/s | Commits per insert | Bytes per operation |
| --- | --- | --- | --- |
| No limit, as before | 5.3, 5.4 | 0.04, 0.05 | 816, 959 |
| Reads start 256 at a time | 5.2, 4.4 | 0.28, 0.34 | 850, 926 |
| That, and writes start in bursts, when it is the oldest one's turn | 3.7, 4.0 | 0.11, 0.14 | 965, 1,027 |

The bursts were meant to batch each sender's inserts, and did. But they were further apart than a leaf stays locked, so
each commit read and rewrote a whole leaf. The place to wait is the leaf, where the inserts of *all* senders collect.
So a *slice* bounds the commits too, and bounds them more tightly while reads wait.

| 10M ops/s offered. Reads and commits per slice, commits while reads wait, pause | Completed, M ops/s | Commits per insert | Bytes per operation |
| --- | --- | --- | --- |
| No limit, as before | 5.5 | 0.06 | 856 |
| 256, 32, 32, 150 µs | 5.4 | 0.18 | 784 |
| 256, 8, 8, 150 µs | 7.1 | 0.08 | 690 |
| 256, 32, 8, 150 µs | 6.8, 6.5, 7.4 | 0.08, 0.08, 0.07 | 620, 623, 651 |
| 128, 8, 2, 100 µs | 7.1 | 0.04 | 612 |
| 512, 32, 8, 300 µs | 8.0 | 0.04 | 571 |
| **256, 16, 4, 150 µs** (chosen) | 8.5, 8.6 | 0.04, 0.05 | 547, 572 |

What counts is the ratio of reads to commits. The pause makes the bound one of work *per time*, so that a slow network,
whose rounds last many pauses, is not limited by it. A commit that has waited for 250 ms lifts the lower bound, so
that a worker which is saturated with reads still writes. [The measurements](measurements-0.4.md) have the repeated runs.

**Those steps were short, and flattered the result.** On the final code, an overload that had lasted for several seconds completed
5.9M ops/s against 5.1M without slices, and two of three runs at 7M did not catch up after a memory server's pause. At 7M, p99 was
16 ms against 12, within the range of the earlier code. Slices also do nothing for a [full network](congestion.md).

Scattered writes gain less, since their commits cannot be combined. Overloaded `churn` completed 1.24M ops/s without
slices and 1.43M with them, and its lookups had a p99 of 15 ms instead of 729, in one run each.

## A write that waits at every detour

After a failover a write passes several leaves, and waits for a slice at each. Version 0.3.0 waited at the first only. Two runs
each at 7M ops/s, with a paused memory server, had suggested a gain:

| | Writes resume, ms | Longest read, ms |
| --- | --- | --- |
| Wait at every leaf | 2,480, 1,910 | 2,142, 1,035 |
| That, and defer commits for at most 50 ms | 2,445, 1,453 | 1,895, 941 |
| Wait once | 1,376, 1,971 | 1,123, 1,799 |

The simulator shows none, so **it was removed**. Six workers insert 240,000 entries/s into 100 skewed depots and look up twice as many,
with a round trip of 0.8 ms. The figures are of the inserts from the start of the stall, for three seeds.

| Stall | Waits | Mean latency, ms | Longest, ms | Commits |
| --- | --- | --- | --- | --- |
| A memory server for 400 ms | At every leaf (chosen) | 128, 131, 127 | 477, 440, 441 | 21,516, 20,086, 19,875 |
| | Once | 123, 130, 126 | 458, 437, 485 | 21,552, 19,201, 21,717 |
| Three workers for 200, 300 and 400 ms | At every leaf (chosen) | 106, 59, 64 | 479, 430, 425 | 28,071, 29,045, 28,530 |
| | Once | 90, 62, 61 | 454, 420, 427 | 28,578, 29,205, 30,302 |

## One overloaded holder

Slices do not help a single tail, whose holder takes everything that has arrived into one commit. These are three
runs with 16 compute servers and 2M inserts/s offered, on a machine that was slower than the two above.

| Change | Completed, M inserts/s | Kept |
| --- | --- | --- |
| None | 0.73, 0.66, 0.78 | |
| Apply a batch in key order, so that no insert shifts the later ones | 0.92, 0.75, 0.91 | Yes. With 5 compute servers on 6 noisy cores it gained nothing. |
| That, and read at most 48 KiB per poll, in equal shares from the rings | 0.59, 0.60, 0.69 | No |

The last row leaves the backlog in the rings, to keep the holder's data in its cache. It probably lost for the same
reason as the second row of the first table: the senders' inserts no longer met at their leaves.

The reorder buffer is not built. Below saturation, one tail with 16 senders takes 0.005 commits per insert, of which the
tail's own and the posts are a part, so there is little left for it to save.
