# Fewer instructions and stalls in reads

## Problem

The goal was to halve the CPU time of a worker for everything but the holder's work. **It was not reached.** Answering reads became 15 to 25% cheaper, and starting them 3 to 15%.

These are nanoseconds per operation of the parcel mix before the changes, with 3 saturated workers and 35 depots on a busy Xeon, by `perf record -e cpu-clock -g` with inlined frames:

| Part | ns | Of which |
| --- | --- | --- |
| Answer scans and lookups of recent keys | 513 | 265 for the 14 blocks of a page, with 80 in checksums |
| Answer other lookups | 98 | 31 in checksums |
| Start lookups | 277 | 90 to search the cache, and 38 at one stalled load |
| Start scans | 101 | |
| Send inserts and take their answers | 123 | 41 to find the holder |
| Generator and checker | 500 | 149 to identify the entries of pages |
| Holder | 541 | |
| Kernel, submit, complete and the rest | 300 | |

The core retires about 10 independent instructions per nanosecond, and this code about 5 where it does not stall. A block of a page took about 600 instructions. Its checksum, fences and copy
need about 200, so the floor of a page of 14 blocks is about 550 ns there.

## Changes

The host varied by 20% between profiles, and an overloaded run has up to four times as many lookups of recent keys. So each figure is from one or two profiles, and differences below 15 ns are noise.

| Change | Own gain, ns per operation |
| --- | --- |
| NH instead of PolymurHash | Checksums of blocks that are read: 111 to about 50 |
| One loop for the blocks that continue a page, with the fence in registers | Emitting: 209 to 145. A block now takes about 430 instructions. |
| Prefetch the queue that a lookup is about to enter | The stalled load: 38 to 3 |
| Find the holders of 16 inserts at once | 35 to 24 |
| Plan into the operation, reuse operations, and copy no fences for a tail with a forecast | None measurable. It removed a type and a copy of every read. |
| Decode replies when the caller pops completions | None on the Xeon, with 2 MiB of second-level cache. 2 to 10% of the rate on 32 vCPUs of an EPYC, below. |
| The checker identifies entries in several short vector loops | 125 to 114. This is a cheaper checker, and no gain of the index. |

`farleaf bench --memory-servers 12 --compute-servers 26 --pin --entries 60M --ramp --rate 14M --duration 3s --write-timeout 20s`, without LTO or the redo log, completed these million operations per second in three
alternating rounds. That is an overload, and no rate within a latency limit. The newer builds also have the cheaper holder and its bounded queues, so the ratio of 1.3 is not that of these changes alone.

| Build | Rounds | Wire bytes per operation |
| --- | --- | --- |
| 0.5.0 | 7.19, 7.44, 7.77 | 413 to 449 |
| With these changes, but decoding in the poll | 8.92, 9.74, 9.91 | 363 to 385 |
| Decoding as the caller pops | 9.77, 10.0, 10.1 | 361 to 393 |
| The same through the async `Client` | 6.49, 6.68, 7.20 | 355 to 376 |

## The checksum

| Option | Verdict |
| --- | --- |
| Write NH from level 4 on, and try both functions on each block | Not built. Every old block and every torn read would be hashed twice, and writers would have to know the level. |
| **The configuration names the algorithm, which never changes** | Chosen. No code outside `ChecksumKey` knows of it. An upgraded pool keeps the slower hash. |
| Carry-less NH | Not built. It needs a portable second implementation. |

NH alone is not XOR-universal, which the location, the prefix and the complement of a retired block rely on. The final multiply-shift makes it so. Inputs above 1,024 bytes keep PolymurHash, so the key stays at 1 KiB.

## What failed

| Attempt | Result |
| --- | --- |
| Merge each fence into an aligned chunk of its buffer, and copy entries without zeroing | 209 to about 180, for 40 lines. The loop replaced it. |
| Search the cache one key at a time, with fewer instructions | 44 to 69. The dependent steps of one search fill the scheduler of a hyperthread, so the searches did not overlap. |
| Push a constant and assign its fields, or `extend` with `once_with` | Both worse. The compiler still copied each item through the stack. |

**A page without a copy was not built.** The copy and its allocation are about 45 ns per operation, and `Entries` returns each key as one slice, so its caller would do the same work. Such a page would also pin whole reply buffers,
which cannot leave their thread. Lookups of recent keys were not moved to the arrays either: they are about 5% of the lookups, and each needs up to three reads on two servers.

## The threads of a `Client`

No fixed number does as well as adding threads under load, so that stays. `examples/throughput.rs` shared 4 cores with its pool, in two rounds:

| Tasks | Default | 1 thread | 3 threads |
| --- | --- | --- | --- |
| 4,096: million operations per second | 1.02, 0.86 | 0.71, 0.61 | 1.09, 0.69 |
| 64: µs of CPU time per operation | 12.9, 8.3 | 7.3, 8.0 | 15.5, 18.8 |

The hand-off costs about 600 ns per operation on the Xeon. About a third of that is in the lanes, and the rest in Tokio and in the tasks, each of which has left the processor's cache when it is woken.

## What is left

- The profile is as flat as before. On the full machine, searching the cache, starting lookups and advancing operations have about 3.5% of all samples each.
- While a holder is behind, the newest leaves of its tails can be sparse. In the simulator a page then used 47 to 56 blocks instead of 14, and read twice as many as it used instead of 1.4 times.
  The density that plans a page is one mean per geometry, so sparse pages probably widen the reads of all others.
