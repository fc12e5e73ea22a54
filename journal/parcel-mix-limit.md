# What limits the parcel mix on one machine

## Problem

The goals were twice the rate of 0.5.0 at a p99 of 10 ms, and 80% of that through the async `Client`. **Neither was reached.** The changes below gain 3% through `Worker` and 10% through `Client`.
The release build of `7465097`, which has other changes too, saturated at 9.6M ops/s against 7.2M for 0.5.0, and its `Client` at 6.6M against 5.1M.

## The limit

All figures of whole machines are from 32 vCPUs of an EPYC, with 12 memory servers, `--pin`, no redo log and no LTO. A scan is a page of up to 50 entries.

| Candidate | Observation | Verdict |
| --- | --- | --- |
| The mean CPU time of an operation | In an overload, the median of 26 workers uses 94 to 100% of its core. An operation takes about 2,900 ns. | This is the limit. |
| The busiest holder | It serves 2.4 times the median number of inserts. The other workers are no less busy. | No |
| The 6 cores of the memory servers | 28 workers beside 4 such cores complete 9.6M, 10.2M and 10.4M ops/s, and 26 complete 8.4M, 9.1M and 9.2M. | Not in an overload |
| Their time per frame | With 4 cores, a round trip takes 2.3 ms at 7.5M ops/s, against 0.4 to 0.7 ms with 6. Insert p50 is then 19 ms. | It rules out 28 workers at a p99 of 10 ms. |
| The pace | At 7.5M ops/s it is 2.4 to 2.5 ms, and the p99 of most seconds is 9 to 11 ms. | It sets the p99, and a shorter one is no better. |

These are nanoseconds per operation of 5 workers with 58 depots and 4 memory servers, on a Xeon at 2.2M ops/s, before the changes. The [profile of the whole machine](whole-machine-profile.md) was taken later.

| Part | ns | Of which |
| --- | --- | --- |
| Scans, and lookups that need more than a block | 338 | 91 to plan, 131 to use the reads, 116 to validate and copy the blocks |
| Other lookups | 201 | 141 to route and post, 60 to answer |
| Holder | 380 | |
| Sender of inserts | 101 | |
| Submit, complete and event loop | 143 | |
| Kernel | 242 | 95 to send, 48 to receive, 98 to wait |
| Generator and checker | 334 | 120 for pages |
| Total, with 12 unclassified | 1,753 | |

No function has more than 5%. We estimate the floor at 630 ns, and found no single change that is worth more than 2%.

## Changes

| Change | Reason |
| --- | --- |
| The lookups of a member wait for its next frame, and are posted as one batch. | A batch had ended whenever a frame left on any link. Each lookup keeps its own start, so its confirmation is no later than before. |
| A queue whose first read has no reply is not polled until its member replies. | Each poll of 24 waiting queues touched about six cache lines of each. |
| The search for timeouts waits until the oldest request can have expired. | It took 12 ns per operation in an overload. |
| `Worker::pop_completions` exchanges a vector. | Moving each completion took about 11 ns. |
| The lanes of a `Client` prefetch their slots, and six lines of each task. | The first loads from a task and the free list of the slab had about 270 ns in an overload. |
| The last loop of the checker is vectorized, and the generator has its own power function. | The checker of pages went from 83 to 74 ns, in profiles that are hard to compare. This is no gain of the index. |

They were measured only together. The old and the new build ran at the same time on one half of the machine each, with 13 workers, 6 memory servers and 150 depots, and changed halves between runs.
The cells are million ops/s in an overload.

| Driver | Before | After | Median ratio |
| --- | --- | --- | --- |
| `Worker` | 4.37, 5.23, 5.06, 5.19, 5.16, 5.13 | 4.51, 5.28, 5.25, 5.32, 5.31, 4.67 | 1.03 |
| `Client` | 3.02, 3.30, 3.34, 3.38, 3.50, 3.29 | 3.20, 3.65, 3.71, 3.84, 3.75, 3.63 | 1.10 |

The gain of `Worker` may be that of the generator alone. Alternating runs on the whole machine did not show it: 8.6M, 8.8M and 9.0M before, and 8.3M, 9.0M and 8.3M after.
Part of the gain of `Client` is from prefetches in the driver of the benchmark.

## What failed

**A shorter pace.** With 5 workers and 4 memory servers, a bound of 1.2 ms halved the p99 near the limit, from 9.5 to 4.9 ms. On the whole machine it does not.
Both bounds of the pace were scaled. The cells are p99 in ms of three runs, in steps of 1.5 s.

| Bound | 68% of the saturated rate | 77% | 86% |
| --- | --- | --- | --- |
| 2.5 ms, kept | 9.2, 8.6, 8.7 | 8.8, 39, 10.8 | 10.4, 11.3, 18.7 |
| 1.7 ms | 8.3, 8.0, 7.2 | 9.3, 8.6, 12.3 | 141, 13.2, 83 |
| 1.2 ms | 12.0, 10.1, 10.2 | 12.5, 11.3, 11.7 | 60, 147, 100 |

**Short turns.** We expected the steps of a holder to wait less if a generator submitted at most 112 operations per turn. The machine then completed 5.4M to 6.4M ops/s instead of 7.2M to 9.2M, with about ten times the commits.
We infer that the backlog stays in the generators, where no watermark sees it, so that they drift apart and their inserts are late.

**Four searches of the cache in registers, with chunks of half the size.** That needs fewer instructions than 16 interleaved searches, and took 43 ns instead of 27 in one pair of profiles. The searches wait for cache misses, of which fewer overlap.

**A profile of the simulator.** With 26 workers on one core, every turn starts with cold caches. It shows the misses that are not prefetched, but overstates everything that a turn touches once, by about ten times.

## What is left

- A frame costs a worker about 13 µs and a memory server probably more. At 7.5M ops/s there are 175,000 to 200,000 per second, where the pace alone needs 125,000.
- The first second after the rate has risen had 77 to 230 handoffs, and operations of up to 390 ms. Short steps therefore overstate the p99.
- In an overload the writes of a generator wait for about 200 ms while its reads do not. Its lookups of recent keys then leave the short path, and the checker visits long gaps.
- Pages without a copy, a short path for the newest page and lookups of recent keys on arrays are still not built. Each part of planning and using a read has 3 to 15 ns.
