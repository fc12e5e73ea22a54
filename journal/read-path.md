# The read path

This is the reader of 0.4.1. Its tail hints have been replaced by [forecasts](newest-keys.md).

## Problem

Routing, lookups and scans took about 40% of the CPU time of the parcel mix. Each scan and each second read
was a task with nested boxed futures. Near a moving tail, reads took several round trips, more so under
overload.

All timings are from 6 cores of a 32-core virtual machine with a load average of 25 to 50 from other work.
The command is `farleaf bench --pin --entries 40M --memory-servers 3 --compute-servers 3 --rate 1M`, which
overloads them, in three alternating runs of 3 to 4 s. CPU time includes the writes and the load generator.

## Attempts

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Readers as state machines, fences compared as 128-bit heads, fixed-size copies, and predicted tails, each of which is below. ns/op | 6,536, 6,554, 6,177 | 4,764, 4,985, 4,917 | Yes |
| The same, bytes/op | 757, 754, 773 | 700, 726, 718 | |
| The same, round trips of a scan | 1.90, 1.78, 1.86 | 1.51, 1.53, 1.57 | |
| Decoded segments in the cache, ns/op | 4,879, 4,325, 4,656 | 4,692, 4,865, 4,894 | Yes, see below |
| Never return freed memory to the kernel, ns/op at `--rate 1.2M` | 4,682, 4,501, 5,340 | 4,342, 4,364, 4,286 | Yes |
| Return it only in units of 2 MiB (one run) | | 4,415, with 58% of the heap on huge pages | No |

Switched off one at a time, in two [rotations](ablations.md) at 4 million ops/s and 2,800 ns per operation:

| Change | Saves, ns per operation |
| --- | --- |
| State machines, against a task for each scan and each second read. The old boxed futures no longer exist, and are not counted. | 46 and 33 |
| Fences compared as heads | 33 and 34 |
| Fixed-size copies of keys | 1 and 18: within the error |
| Extrapolating a tail by its velocity | -12 and 0: none. The gain of the prediction is in [round trips and bytes](#the-moving-tail). |

**The decoded cache shows no gain end to end** at this size. A route through raw blocks touched about 13
cache lines, and we counted about 7 for a segment. In one profile each, the routing functions fell from 4,360
to 3,300 samples, and decoding added 580. Most of the decoding was of unchanged blocks after the commit of a
parent, which is no longer done. We kept it because a leaf takes under 17 bytes instead of 20. Slots of 12
bytes would hold only four bytes of a fence, which fragments the segments for most keys, and were not built.

**A wrong guess: that prefetched cache misses are free.** Half of the time of routing was spent in the
prefetch instructions. Only 34 to 54% of the heap was on huge pages, because mimalloc splits them when it
returns memory after a second. Without that it is all of it, for a resident size of about 130 MB instead of
90. An [earlier attempt](cpu-per-operation.md) had judged the same option by p99, and found only noise.

## The moving tail

A tail keeps its newest block at the top, so every block moves down once in 8 inserts. The old hint was the
last fence seen, with a fixed allowance for drift. The new one extrapolates the newest key by its velocity,
and sizes each read by the error of earlier predictions. In the simulator, with 16 reads every 10 round trips:

| Read | Round trips before | After | Bytes before | After |
| --- | --- | --- | --- | --- |
| Lookup among the newest 100 keys, 5 inserts per step | 1.27 | 1.15 | 1,029 | 707 |
| Lookup among the newest 1,000, 300 inserts per step | 1.59 | 1.35 | 826 | 655 |
| Lookup ahead of late inserts | 1.00 | 1.00 | 308 | 357 |
| Newest 50 entries | 1.33 | 1.30 | 2,314 | 2,200 |

With `--latency 5ms` and 12 compute servers at 250,000 ops/s, a lookup went from 1.06 round trips (p99 4) to
1.02 (p99 2). With 100 workers and `--latency 10ms` it went from 1.16 and 1.19 (p99 4) to 1.10 and 1.11 (p99 3).
Temporary counters gave these bytes per descending page in the run with 12:

| Step | Bytes |
| --- | --- |
| First version | 2,977 |
| Skip the empty units of a short tail, and halve the margin at the far end | 2,774, but more pages chased the tail for 4 or more round trips |
| The full margin again, and repeat the read of the link while a shed is predicted | 2,888: the chase remained |
| Expect a tail that has just been seen not to have shed | 2,742, and the chase is gone |

The cause of the chase was that a tail advances in steps, one per commit, and the prediction is smooth.

## Tails that a worker seldom sees

With 200 workers and a round trip of 15 ms, a lookup took 1.25 round trips. Each worker made about one lookup per new
leaf. Four workers reproduce that with a copy of the parcel mix that has 30 depots, an `event_rate` of 450,000, and
3.8% lookups, 0.6% scans and 95.6% inserts: `--entries 30M --rate 110k --latency 15ms --warmup 4s --duration 12s`.

We expected stale parents. A trace of the reads of each lookup showed that they were the smallest part:

| Lookups | Share | Extra round trips per lookup of the run |
| --- | --- | --- |
| A link and the stale parent, then the right leaf | 3.6% | 0.036 |
| Other chains of links, mostly through leaves that were not posted yet | 3.6% | 0.059 |
| One partial read of the tail, before or after a link | 5.6% | 0.059 |
| Several partial reads of the tail | 2.4% | 0.075 |

Such a tail moves by several blocks per commit, so a second prediction misses too. Meanwhile the key leaves for an
unposted leaf, and the lookup follows links until the parent names it.

| Change, one run each | Round trips, mean and p99 | Kept |
| --- | --- | --- |
| None | 1.25 and 5 | |
| After a miss, read the whole tail if its predictions are off by more than 1.5 blocks | 1.20 and 4 | Yes, for lookups |
| The same for every tail, or for fast ones too | 1.20 and 4 | No |
| And read the tail instead of its link while the key may be in it | 1.20 and 4 | No |
| Or read the parent with every link | 1.19 and 4 | Yes, for those tails |
| Or double the margin of the first read | 1.19 and 4 | No: it widens scans too |

Three alternating runs gave 1.24, 1.23 and 1.24 before, and 1.19 each after, at the same bytes. The rule costs bytes where
reads are frequent and the tail rests between bursts: 578 instead of 504 in the test of a fast tail. It has not run on 200 machines.

**A hint could lead backwards.** A hint compares eight bytes of a fence. When long fences tied in those, it named a leaf
that the reader had just passed, and the reader repeated one link until it asked the holder or timed out. A reader now
follows a hint only if it is strictly ahead of the link.

## Cache misses of stores

A third of the samples of `route_reads` were on one load from the stack. It could not be forwarded from a narrower store,
so it waited for all earlier stores, and those had missed the cache: the queues of readers were ring buffers that cycled through
the capacity of their largest burst. Readers now wait in a table with LIFO slots. That changed the time of the read path from
2.16, 2.09 and 1.87 times that of the load generator to 2.07, 1.93 and 1.80, with both builds running at once on the same cores.

Separate runs differed by a factor of two on this machine. So one temporary build switched between variants every 17 ms, and
`perf` samples were grouped by their time. The figure is the gain in operations per user-space sample, in three runs of the
parcel mix near saturation. Its noise is about 2%.

| Variant | Gain, % | Kept |
| --- | --- | --- |
| Prefetch the buffers of a page when they are allocated | 4.2, 4.7, 1.9 | Yes |
| Prefetch the request buffer for the next verb | 5.9, 3.6, 0.9 | Yes |
| Prefetch the free slots of readers, and the start of each queue | 2.4, 1.3, 4.3 | Yes |
| Prefetch whole chunks of the cache's index | 1.0, 1.1, 1.0 | Yes |
| A LIFO cache of free blocks per thread, in front of mimalloc | 5.1, 3.7, 5.0 | No: an allocator of our own, which programs that use the library would lack |
| Keep spare slots in a refreshed segment | 3.5, 1.1, 1.6 | No: it enlarges the cache |
| Do not prefetch replies | -0.5, 0.3, -1.4 | No |
| Prefetch the hints of tails while routing | -0.3, 0.1, 1.4 | No |
| Reuse the allocations of scans | -1.4, -0.1, 0.1 | No |
| Prefetch 10 slots of a segment instead of 4 | -2.6, 1.0, 1.2 | No |

## What is left

- A lookup takes 285 to 300 bytes and an ascending page 2,200, against floors of 264 and about 2,050 in this
  format. At those floors the reads of the mix alone are 360 bytes per operation.
- A tail that moves its blocks once in 32 inserts would save about 60 bytes of commits per operation, and add
  about 25 to the scans. With large commits it would only add. That is arithmetic; it was not built.
- Keys that interpolate badly cost more: 2,800 bytes per lookup in `many-depots` at 5 million entries.
- Temporary counters on a slow network found 1.03 blocks per lookup, and 9.9 per descending page against 8 that hold its
  entries. Perfect guesses for those pages would save about 35 bytes per operation of the mix.
