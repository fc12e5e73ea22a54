# Where the time of a whole machine goes

## Problem

An operation of the parcel mix took 1,750 ns with 5 workers and 2,900 ns with 26, and [nobody had profiled the whole machine](parcel-mix-limit.md). The goals were twice the rate of 0.5.0, and 80% of that through the async `Client`.
**Neither was reached.** The changes below gain about 12%, a part of it in the benchmark. With other changes too, the [release build](../docs/benchmarks.md#parcel-mix) saturates at 1.3 times 0.5.0, as before, and its `Client` at 67% of that.
On a calmer host and without LTO, `c228c8bc` completed 10.9M, 11.2M and 10.7M ops/s, against 7.3M, 8.2M and 8.1M for 0.5.0, and its `Client` 7.2M, 7.7M and 7.3M. So the whole machine does not confirm the gain of its halves.

## Method

All figures are from virtual machines with 32 vCPUs of an EPYC of the Zen 3 generation, without hardware counters. The build has the profile `application` and frame pointers, and the pool has no redo log.

```sh
farleaf bench --memory-servers 12 --compute-servers 26 --pin --ramp --entries 30M --rate 7M,13M --duration 2s --write-timeout 20s
```

Samples of `perf record -e cpu-clock -g` were expanded with their inlined frames. Instructions were counted by Callgrind in `farleaf-sim --workload parcel-mix` with 4 workers, as the difference between two durations.
Valgrind needs the feature `use-libc-auxv` of `rustix`. Two builds were compared on one half of the machine each, at the same time, with 13 workers, 6 memory servers and 150 depots.

## The difference is mostly the hardware

| Loop, ns per iteration | 1 busy vCPU | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| 24 additions in 6 independent chains | 2.15 | 3.40 | 3.33 | 3.81 |
| 4 dependent multiplications | 3.81 | 3.78 | 3.80 | 4.95 |
| A dependent load in 8 MiB | 33 | 64 | 115 | 124 |

With all vCPUs busy, each has 56% of the throughput of a lone one, as sibling hyperthreads would, and the third-level cache saves nothing. On the same host 5 workers saturated at 1,710 ns per operation and 26 at 3,010, which is the same ratio.
The 5 workers also had 296 operations per frame instead of 134, so smaller frames explain a part. The heap and the data of the memory servers already ask for huge pages.

## The profile of `55b4b4f5`

Nanoseconds per operation in the workers. The columns are from two hosts.

| Part | At 7M ops/s, near the limit | In an overload, at 10.2M |
| --- | --- | --- |
| Kernel | 548 | About 210 |
| Holder, and other tasks | 669 | 459 |
| Sender of inserts | 262 | 162 |
| Start lookups | 279 | 314 |
| Of that, those of recent keys, which take the general path | 52 | 137 |
| Answer lookups from one block | 108 | 51 |
| Start scans | 150 | 142 |
| Use the reads of scans and of recent keys | 532 | 564 |
| Complete requests | 37 | 61 |
| Generator and checker | 530 | About 520 |
| Total, with the rest | 3,329 | 2,594 |
| Operations per frame | 64 | 156 |

Near the limit, a `send` took 19 µs and a `recv` 7 µs. The memory servers took another 710 ns per operation, of which 259 in `send`.

A worker runs about 8,500 instructions per operation outside the kernel. The inner loops of a page and of the checker run 6 to 8 of them per nanosecond, and the general read path 1.6. That path waits for cache misses on its operation,
its pending request, the forecast and the reply, and no single instruction of it has over 0.5% of the time. At 6 instructions per nanosecond, an operation would take 1,400 ns and its share of the frames.

## Changes

Each own gain is the difference in one pair of profiles of an overload, in which unchanged parts differed by up to 10%.

| Change | Before, ns | After | Instructions |
| --- | --- | --- | --- |
| Prefetch the request of a result 8 results ahead. It was prefetched when the result arrived, up to thousands of results earlier. | 49 | 24 | |
| A page hashes the prefix once for the blocks that share it, and compares their fences as words. | 98 | 81 | 663 to 571 |
| A lookup decodes a short block directly, and compares two words of each entry without a branch. | 44 | 39 | 419 to 295 |
| A segment of the cache has the first word of its prefix, and whether it has directories, beside its slots. | 44 | 26 | |
| A chunk of the cache is searched in three steps of independent comparisons. | 46 | 43 | 219 to 177 |
| Prefetch the forecast that the next read updates. | 124 | 117, with the prefetch | |
| The checker generates the entries from the lowest key of a page on, instead of two candidates for each key. This is no gain of the index. | 125 | 81 | 917 to 727 |
| The generator converts numbers without scalar instructions, and fills one histogram at a time. This is none either. | 38 | 30 | 194 to 138 |
| The `farleaf` program reuses the blocks that a thread has freed last. A program that uses the library does not gain. | 120 | 25 | |

| Halves, million ops/s in an overload | First pair | Second pair |
| --- | --- | --- |
| `55b4b4f5`, against all changes but the last | 4.75, 5.15 | 4.24, 4.64 |
| Those, against all changes | 4.94, 5.09 | 5.06, 5.25 |

So the gains are 9% and a further 3%. Single runs on the whole machine did not show them: the three builds completed 10.2M, 9.8M and 10.1M, each while it was profiled.

Three later changes were not measured by themselves. The engine prefetches the next group of waiting requests, and the generator its table at a fixed distance. Each of those misses had 25 to 35 ns.
The cache no longer compares two empty directories with `memcmp`, which took 16 ns per operation on a Zen 4. We suspect its masked loads at the dangling pointer of an empty slice.

**The allocator.** mimalloc reads each free block for the address of the next, and that one load had 54 ns. An [earlier attempt](read-path.md#cache-misses-of-stores) at a cache of blocks gained as much, and was dropped because the library would lack it.
We keep it now because `serve` is the same program, and no call site had over 11 ns, so reuse inside the library would need dozens of pools. The measured variant kept 255 blocks of each size. The final one keeps under 4 MiB per thread.

## What failed

| Attempt | Result |
| --- | --- |
| The old loop over blocks, with its fence in a 128-bit window, and fewer checks | 663 to 633 instructions. The compiler kept most of its state on the stack. |
| Slots of `Entries` without padding, so that one store writes each | The compiler still stored four fields. |
| Counting instructions to predict the time | A third fewer instructions made a lookup 5 ns cheaper. Most of the gains are from cache misses. |
| The simulator under `perf` | As before, it overstates what a turn touches once. |
| A local overload with 2 or 3 workers | Other load on the host hid every difference below 10%. With AVX-512, the new checker was slower there in one pair: 117 against 96. |

## Lookups in a tail on arrays, which came too late

A prototype of 40 lines keeps a lookup in the arrays of `BlockLookups` if its key has surely not left a tail, the forecast is current, and a read has seen that tail within 50 ms. It reads the slots of `TailEstimate::choose_window` without the header,
and learns nothing from them. After a miss it continues on the general path, with the role `Tail` and the predicted time of its read.

| Million ops/s in an overload | General path | Arrays |
| --- | --- | --- |
| Whole machine, alternately. The last run of the general path was profiled. | 10.85, 11.23, 10.73 | 11.39, 12.47, 12.12 |
| Halves, at the same time | 6.00, 5.79 | 6.41, 6.39 |

That is 5 to 13%, where we had estimated 4% and therefore built it last. At 8M ops/s the bytes and round trips were the same, and the p99 was 9 to 12 ms against 9 to 10. The checker found no wrong answer.
**It is not in the release,** since it changes what readers learn about tails and has not run in the simulator. It is the next step.

## What stands in the way

- **The general read path** has over a quarter of the time in an overload, at 1.6 instructions per nanosecond. An operation, its request and its forecast span about 17 cache lines, which have left the cache when its reply arrives.
- **An overload is another workload.** Its writes wait for a second while its reads do not, so far more lookups are above the newest key and take that path. The saturated rate therefore includes work that a healthy pool does not have.
- **Near the latency limit the frames count.** Runs at 7M ops/s with a p99 of 11 to 22 ms had 29 to 38 operations per frame, and a frame costs a worker about 26 µs in the kernel. That is a quarter of its time.
- **The `Client`** took 3,625 ns per operation in an overload, against 2,481 through `Worker`. Its calling thread has 850 ns in Tokio, the lanes and the driver of the benchmark. Of those, 120 are cache misses on slots and 130 prefetches of tasks.
  Its pages are freed by another thread than the one that allocates them, so they are not reused.
- Every worker adds every new leaf to its cache, which took 40 ns per operation. That grows with the number of workers.
- A page without a copy would save at most the 50 ns of its allocation, copy and list, so it was not built. Profile-guided optimization was not measured again.

Commit `86279f9` has the experiment that keeps the lookups of a tail on arrays, and the next commit reverts it.
