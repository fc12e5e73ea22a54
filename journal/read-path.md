# The read path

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

## What is left

- A lookup takes 285 to 300 bytes and an ascending page 2,200, against floors of 264 and about 2,050 in this
  format. At those floors the reads of the mix alone are 360 bytes per operation.
- A tail that moves its blocks once in 32 inserts would save about 60 bytes of commits per operation, and add
  about 25 to the scans. With large commits it would only add. That is arithmetic; it was not built.
- Keys that interpolate badly cost more: 2,800 bytes per lookup in `many-depots` at 5 million entries.
- An idle lookup takes 1.6 to 3.0 times a bare `READ` with 3 memory servers, and 3.3 times with 12. About a tenth
  of its profile is in user space. It wakes two sleeping servers one after the other, while the bare `READ` goes
  to one server again and again.
