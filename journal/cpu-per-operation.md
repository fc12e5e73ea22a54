# CPU per operation

## Problem

15 million operations per second on 32 cores allows 2.1 µs each. The first run took 5.2 µs at
saturation, 84% of it in user space, with a flat profile: no function had more than 9%.

We had expected the kernel's copies to dominate. A pointer-chasing test explained the difference. On
these virtual machines every access beyond the 1 MiB L2 cache takes 200 to 400 ns, and `qsort` of
4,096 integers takes 90 ns per element. The budget is about ten cache misses.

## Attempts

All on an 8-core virtual machine with 3 memory servers and 5 to 7 compute servers, overloaded, old and
new alternating. The machine drifted by up to 2 times between groups, so compare within a row only.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Prefetch routes in groups of 16, replies and pending requests; route by 8-byte words; copy short entries with fixed-size moves; validate only the deciding block. [Each alone](#each-of-the-first-row-alone) is below. | 6,453 and 5,447 ns/op | 5,688 and 4,460 | Yes |
| Start at most 256 requests per turn, so that replies stay in L2 | 1.14 and 1.24 M ops/s | 0.78 and 0.83 | No |
| Commit by splicing the changed blocks instead of encoding the leaf | 624, 652, 717 k ops/s | 752, 754, 789 | Yes |
| Pin each process to a core | p99 5.6 and 6.1 ms | 9.5, 40.5, 4.7 | No |
| Never return freed memory to the kernel | p99 373 and 48 ms | 287 and 19 | No: within the noise |

The second row was the instructive failure. Shorter turns meant more commits with fewer inserts each,
and a commit cost about 30 µs, mostly cache misses on 11 KB of leaf. That led to the third row.

### Each of the first row alone

Two [rotations](ablations.md) of the parcel mix, with 20 compute servers at 4 million ops/s and 2,800 ns per operation:

| Change | Saves, ns per operation |
| --- | --- |
| Route and prefetch in groups of 16 | 111 and 124 |
| Prefetch replies | 3 and -7: no measurable gain |
| Prefetch pending requests | 18 and 22 |
| Search a block by 8-byte words. Routes have since moved to [decoded segments](read-path.md), so this is the search of leaves. | 26 and 9: within the error |
| Copy short entries with fixed-size moves | 45 and 49 |
| Validate only the deciding block | 41 and 33 |

A reply is probably still in the processor's cache at this rate, since the kernel has just copied it.

## Bulk loads and build options

A load takes about 470 ns of CPU per entry, and its profile is flat too: packing leaves 13%, copying entries
11%, the generator 11%, and 20% idle. These runs loaded 40 million entries on two 8-core machines, with 3
memory servers and 6 compute servers. Each cell has three runs per machine.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Copy adjacent entries in one move. Million entries/s. | 14.7, 8.6, 17.5 and 10.3, 10.5, 6.6 | 17.2, 6.1, 17.9 and 13.3, 11.0, 11.8 | No: within the noise |
| That and `codegen-units = 1`. Million entries/s. | The same | 16.7, 15.7, 14.9 and 11.9, 11.9, 12.6 | No |
| `codegen-units = 1`. Million ops/s of the overloaded parcel mix. | 1.43, 1.43, 1.49 and 1.36, 1.13, 1.37 | 1.50, 1.59, 1.50 and 1.38, 1.20, 1.69 | No: about 5%, for twice the build time |

On 32 cores with 100 million entries and 18 compute servers, the load ran at 25.5, 15.2 and 32.2 million
entries/s. With both changes it ran at 17.1, 31.9 and 31.9, and unchanged with 28 compute servers at 28.2, 33.6
and 27.4. [Bulk loads](bulk-loads.md) has the later changes.

## Memory threads and profile-guided optimization

With 12 memory servers on 8 cores, four cores had two servers and four had one, and every round waited for the busier ones. Two
event loops per server, each pinned by itself, put three on every core. These are p99 in ms of three alternating runs, with 24 pinned
compute servers and steps of 2 s:

| Offered | One loop per server | Two |
| --- | --- | --- |
| 3M ops/s | 7.6, 6.6, 6.8 | 6.1, 5.0, 5.4 |
| 7M | 11.4, 9.6, 8.6 | 13.8, 7.4, 7.6 |
| 8M | 17.4, 10.4, 13.6 | 19.7, 10.4, 10.4 |

The gain is clear only at 3M. The first attempt at profile-guided optimization failed because the benchmark killed its memory
servers, which then wrote no profile. They now stop gracefully. On another machine, whose host was busy during the first run of each cell:

| Offered | 0.3.0 | `f816d3d`, two loops | That, from `scripts/build-pgo` |
| --- | --- | --- | --- |
| 5M ops/s | 20.5, 10.5, 7.9 | 7.7, 6.5, 6.0 | 7.3, 8.1, 5.6 |
| 7M | 295, 14.1, 9.5 | 16.9, 8.6, 7.0 | 9.1, 7.9, 6.4 |
| 8M | 209, 17.4, 9.6 | 16.0, 9.7, 8.7 | 14.2, 11.1, 7.2 |
| 9M | 623, 51.7, 11.4 | 71.7, 24.6, 14.8 | 44.5, 15.1, 9.5 |
| Completed of 11M | 6.1M, 7.7M, 9.4M | 7.7M, 6.9M, 9.8M | 8.0M, 7.9M, 10.1M |

It is not the default, since `cargo install` cannot train a profile, and a committed one goes stale with each change.

Runs of 60 s on `f816d3d` show what a busy host does. A stall of the whole machine leaves a backlog, and
[an overloaded cluster](overload.md) completes less than it did before. Each cell is insert p99 in ms, from the busiest period to the quietest.

| Build | Offered | Runs |
| --- | --- | --- |
| Default | 6M | Fell behind, 10.1, 8.3 |
| | 7M | 119, 7.7, 7.1 |
| | 7.5M, on another machine | Fell behind, 50.7, 10.5 |
| Profile-guided | 7M | 9.7, 7.2, 6.5 |
| | 8M | Fell behind, 11.9, 7.7 |
| | 9M, on that other machine | Fell behind twice, 14 |

## The hand-off of the async client

At 350,000 ops/s on two clients, the hand-off takes about 520 ns per operation on the calling thread and 230 ns
on the worker, and twice to three times that in overload. Nearly all samples are loads of cache lines that the
other core wrote last: the reply channel, the caller's task and the executor's queue. Two of the three belong to
the executor, so nothing was changed at first. [Batches between the threads](async-client.md) later removed most of it.

## A stall that looked like slowness

Some runs ended with a full scan at 0.5 to 6 million entries/s instead of 50. One worker was taking one
lock after another. Its cache named an inner node that had been merged away. The frozen blocks of that
node stay valid until it is reused, so each refresh "succeeded" with the same stale leaf. Every answer
was right, so no checker saw it. A frozen inner node now counts only when a left link led to it, and a
scenario test bounds the round trips (38 before the fix, at most 12 after).
