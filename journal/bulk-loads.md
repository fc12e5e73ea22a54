# Bulk loads

## Problem

A load ran at 27 million entries/s on 32 cores, against a target of 50 million. A worker copied each entry
three times, one entry at a time: into a batch, into the merged leaf and into its part. It then measured each
entry twice and tested the exact size of a block after every entry, once to choose the cuts and once to pack.

Over existing keys, a load took a lock and two writes for each leaf in turn.

## Changes

All runs had 3 memory servers and 3 generators on 6 cores of a busy machine, and entries of 34 bytes. Each row is
from one profile before and one after, in ns per entry, so differences under 20% mean nothing.

| Change | Before | After |
| --- | --- | --- |
| Merge straight from the request, and copy adjacent entries with one move. `extend_from`. | 62 | 9 |
| Measure one leaf in 16 if all entries have one size, and compare 16 bytes of two keys at once. Measuring. | 44 | 25 |
| Test the exact size only for the last entries of a block. Packing, which every split shares. | 43 | 14 |
| Generate the benchmark's entries in vectorized batches | 71 | 7 |
| Commit up to 64 existing leaves concurrently. Seconds for a `restore` of 10 million entries over themselves. | 4.7 | 1.6 |

The rows with two changes were later [switched off alone](ablations.md), in a load of 137 ns per entry on an idle machine. Measuring one
leaf in 16 saves 16 ns, comparing 16 bytes at once 11, and copying adjacent entries with one move 5, with errors of 1 to 3 ns. The merge
through a batch no longer exists.

| The released version against all changes, alternating | Before | After |
| --- | --- | --- |
| User time of the workers, ns per entry | 325, 384, 356 | 248, 213, 218 |
| Million entries/s | 5.8, 5.3, 6.4 | 8.1, 9.6, 7.5 |

A load first commits one leaf. Only if that ends at the leaf's fence does it read the parent and divide the input
among the children, so a load into an empty range pays no extra round trip. One round adds no more than one commit
may, which keeps the bound on the locks of new nodes.

What remains is flat: `memmove` 45 ns, the kernel's sockets about 45, encoding and checksums 27, and up to 75 for the
first touch of the worker's own buffers during its first second.

## Without effect

| Attempt | Million entries/s, against 6.6 to 7.3, 5.6 to 9.2 and 5.7 to 9.8 unchanged |
| --- | --- |
| Reserve a whole frame once it has 8 KiB | 8.3 to 9.7 in the first series, which looked like a gain. Then 5.7 to 8.5 and 4.4 to 9.4. |
| Requests of 160 to 180 KiB, which stay in L2 | 8.1 to 8.7, then 5.9 to 8.7 |
| 16 nodes per commit instead of 48 | 5.3 to 6.8: more round trips per entry |
| 96 nodes per commit, with reserved frames | 5.7 to 7.8 |

A separate packer that writes blocks straight from the input was not built. After the changes above it could
save about 50 ns, and a new node must exist in decoded form anyway, for the tasks that wait for its lock.

## Dump and restore

Each worker of a restore loaded one range, and was idle during every commit. With two ranges per worker, and room
for a block's entries reserved at once, `restore --threads 2` of 10 million entries took 2.1, 2.1 and 2.8 s instead of
3.8, 3.3 and 4.3 s. On an idle machine it took 1.3, 1.0 and 1.1 s, against 1.4, 1.3 and 1.5 with one range, and 1.3, 1.3 and 1.1
without the reservation, which thus has no measurable gain. It still verifies the file on one thread first. A fifth of its CPU time is the first touch of its
buffers, and never returning memory to the kernel did not change that.

`dump` took 1.0 to 4.0 s on the shared disk, with 0.5 to 0.9 s of user time. The rest is the kernel's page cache and
the sync, so it was left alone.

## Long commits

Commits of up to 256 nodes, which hot leaves need on a slow network, first applied to loads too. On 32 cores, 24 pinned
compute servers then loaded 15, 10 and 17 million entries/s, with a long tail in which most of them waited. With 48 nodes per
commit of a load they reached 35, 25 and 17 million, on another machine of that type. All lanes start at one leaf, so the
likely cause is the time for which each holds it. Without `--pin`, 20 compute servers load 39, 18 and 19 million, against 35,
17 and 25 for version 0.1.0 in alternating runs: the lower CPU time above is no measured gain there.

## The stalled lane

A profile over time showed the cause of that tail: in the second half of a load, one worker locked and decoded leaves and packed
none. Its lane had waited for the last leaf of another lane, which shed thousands of leaves meanwhile. The lane then followed
their left links back to its key, with one lock each. We had blamed copies and page faults, because a profile of the whole run
does not show one waiting lane.

A writer now reads the parent again after a few links. The number of links per descent doubles, so a chain that is never
posted is still followed to its end. These runs load 100 million entries with 24 pinned compute servers on 32 quiet cores:

| | Million entries/s | Until the last lane has stored one request, s |
| --- | --- | --- |
| Follow every link | 36, 19, 18 | 1.8, 5.0, 5.0 |
| Read the parent again | 48, 52, 52 | 0.34, 0.59, 0.66 |

In the simulator, 32 lanes on 8 workers have all stored a request after 149 to 266 round trips, over six seeds. Before, the other
lanes filled the pool first in four of them.

One profile after the change has 384 ns per entry in the compute servers and 118 in the memory servers, polling included:
`memmove` 47, the generator 50, measuring and packing 29, encoding 16 and page faults 38. That machine lacks AVX-512, so the
generator's batches are now compiled for AVX2 too. That was not timed alone: `identify_heads` took 153 ns per operation in one
profile of the parcel mix before it, and 70 in one after it.

| Without effect | Result |
| --- | --- |
| Restart the backoff of a waiter when the holder changes | 146 to 225 round trips in that simulation |
| Ask the holder to unlock after 4 polls instead of 10 | 153 to 260 |
| `Entries::push` without a call of `memcpy` | 25, 23 and 24 ns per loaded entry in the copying functions, against 25, 27 and 20 |
