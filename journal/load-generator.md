# The cost of the load generator

## Problem

The generator shares the cores with the system. At 15 million operations per second on 32 cores everything
has 2 µs per operation, so generating and checking should take about 250 ns. The parcel mix returns 5 scanned
entries per operation, and each takes five hashes and a division to check.

## Decisions

- **One thread is both generator and worker.** It submits what is due, polls and checks, with one clock read
  per turn. The `client` driver measures the alternative with a hand-off.
- **Only writes in flight are stored.** A read must see every write of its own generator that was acknowledged
  before it was sent. Storing acknowledgements would grow with the run. A log holds the complement: writes
  that are outstanding, or were acknowledged after some outstanding read was sent.
- **Cursors feed a timing wheel.** Scheduling the delete of an entry at its insert would keep the whole history
  in the wheel. Late entries and deletes have their own cursor per depot instead.
- **Overload is not a wrong answer.** An answer that only misses another generator's overdue write is counted
  apart, and judged once the records of all generators show that no write was late. Every other violation
  counts in every probe.
- **Own histogram.** It is a plain array of counts, so it is JSON as it is, and compresses well. The result
  file of a process with two steps and their timelines has 5.4 KB.

## Measurements

The parcel mix on one generator against the `BTreeMap` of the tests, as thread CPU time outside the driver,
over 1.5 million operations. The two versions ran alternately on a busy 32-core EPYC machine (load average
44), where one independent SplitMix64 hash took 1.3 ns.

| Version | ns per operation |
| --- | --- |
| Each key of a page is inverted to its entry | 360, 440, 405 |
| Pages are compared with blocks of 32 expected entries | 285, 262, 275 |

The second version also checks a settled lookup by its index, without computing its tick, and has wider wheel
buckets. [Alone](ablations.md), beside the engine, the check by index saves 125 ns per operation against the general check of write times.
The wider buckets have no measurable gain: 2,749 to 2,796 ns per operation against 2,731 to 2,805. The blocks of expected
entries no longer exist. In the profile, which inflates everything by about half, page checks
went from 295 to 171 ns per operation and lookup checks from 36 to 19.

## Beside the real engine

With the engine on the same core, the generator took 0.7 to 0.8 µs per operation, and 1.5 to 2.0 µs in
overload. `perf annotate` showed single loads, not arithmetic: the engine evicts the generator's tables between
two turns. The figures are ns per operation in the generator's functions, from `perf record`, with 3 memory
servers and 3 generators on 6 cores of a busy machine.

| Change | Before | After |
| --- | --- | --- |
| Visit the own entries of a gap only up to the highest acknowledged index of the depot. A later one cannot be required. In overload, `check_missing`. | 167 | 14 |
| Keep own writes in a log by due time, and search it only for the rare missing entry. The hash table had three misses per write. `insert` and `remove`, against the search. | 76 | 17 |
| Keep the free list of pending operations outside the slots, and prefetch them. `start_operation`, in overload. | 204 | 34 |
| Identify the keys and values of a page in vectorized columns, and prefetch the pages of 32 completions. Page checks. | 165 | 80 |
| All of them, at 400,000 ops/s, alternating | 832, 719, 687 | 562, 521, 537 |
| All of them, in overload | 2,013 | 1,071, and 610 in a later run |

The first four rows are single profiles, and in overload most figures are per offered operation. The goal of 250 ns is missed. No function now has more than a fifth
of the time, and most samples are still cache misses.

The batch inverts every key by itself, from the two indexes that its tick can hold. So holes and shared ticks
cost nothing extra, whereas each of them sent the earlier block of expected entries to the scalar code. Any
entry that the batch does not confirm goes to that code, which alone reports violations.

Without effect:

- The vectorized batch alone: 199 ns against 165. The time was in loading the page, until that was prefetched.
- One dynamic call per request with the key and value inlined, and a depot in one cache line: 578, 573 and 456
  against 562, 521 and 537.

## Toward 150 ns

15 million operations per second leave the generator about 150 ns. Timings on the shared host varied by 50%, which hid every
single change. So one of 24 generators ran the parcel mix at 15M ops/s against the mock driver in virtual time, with the writes of
the other 23 applied 2 to 4 ms late. Its completions were recorded and replayed 30 to 100 times, and the fastest time of each turn counts.
That includes about 14 ns for the mock to queue a request. In the second column, 2 MiB were read between two turns.
Each figure is the lowest of 14 or more such runs with thin LTO, in ns per operation. **Differences under 5 ns are noise.**

| Each change on top of those above | Warm caches | L2 evicted |
| --- | --- | --- |
| Version 0.4.1 | 161 | 174 |
| Buffer the latency samples | 161 | 171 |
| A pending operation in one cache line, and a prefetch one group ahead | 156 | 163 |
| Compute a depot instead of loading it | 156 | 170 |
| Draw reads in blocks of 256 | 162 | 173 |
| Schedule the inserts of a cursor in one vector | 161 | 172 |
| Create the requests of a slice in vectorized columns | 149 | 170 |
| Parse pages in vector registers, and accept adjacent entries at once | 151 | 170 |
| **No scalar epilogue.** `next_multiple_of` left a bounds check in the loop, so the last 8 entries of every page ran in scalar code. | 142 | 162 |
| No division by a resolution of 1 | 142 | 156 |
| Load a page through its iterator, with `movbe` | 138 | 158 |
| The two changes of the next table | 144 | 160 |

Most of the first seven changes have no measurable gain alone, and drawing reads in blocks may be a loss. Together they gain about 10 ns.

| Other workloads, warm caches | Workload | Before | After |
| --- | --- | --- | --- |
| Try the neighbor of the previous entry of a page, and count in a window instead of bisecting | `poisson-timestamps` | 614 | 307 |
| Skip the inserts of a gap that are not yet due, 8 at a time | `clustered-timestamps` | 2,488 | 1,750 |
| | `late-arrivals` | 582 | 511 |

**The goal is met only against the mock with warm caches.** Beside the real engine, by `perf record` on a host with more runnable threads than
cores, the generator took 336, 361 and 388 ns against 375, 505 and 448 for 0.4.1, in alternating runs at 1M ops/s. The engine's own code took about 1,800
in both. No quiet host was available. Only evenly spaced timestamps with short ticks take the vector path, so subtract the generator before comparing workloads.

Without effect, and removed:

- Submitting the requests of a slice with one dynamic call: 139 against 138. The stall was in copying the request, and it moved into the driver.
- Accepting the expected result of a write before its view is computed: 137 against 139.
- Counting instructions with callgrind. It has no AVX-512, so it counts the AVX2 code, whose 64-bit multiplications are emulated.

## Valkey

Our driver measured 1.4 million ops/s on 32 cores, and another one 2.7 million. A primary takes about 9 µs per
operation, over half of it in the skip list. The largest depot has 8.9% of the traffic, so in an open loop its
primary limits the whole run to about 1.3 million, while its replica is nearly idle. After `WAIT 1` the replica
has every acknowledged write, so the driver now reads from both.

| 3 shards on 6 cores, ops/s in overload | Before | After |
| --- | --- | --- |
| Reads at the replicas too | 265,000 and 297,000 | 588,000 and 423,000 |
| jemalloc's `thp:always`, with `disable-thp no`. Not kept. | 331,000 | 286,000 and 296,000 |

## Wrong guesses

- Inverting a key was expected to take 10 ns. It is one chain of dependent steps (timestamp, float, index,
  hash, hash, division, tick) too long for the processor to overlap with the next entry, and took about 40 ns.
  A block of consecutive indexes has no such chain, and is compiled for AVX-512 too.
- A page entry still takes over 20 ns, now spread evenly over parsing, bounds checks and the two value hashes.
  Comparing whole entries as bytes, for fixed sizes, is the next step.
- YCSB keys first came from a Feistel network over an even number of bits. Checking the gaps of a scan then took
  up to 96 hashes per entry. Two multiplications and shifts replaced it, over up to 16 slots per entry.
- An overloaded run is no measure of this cost. With 32,768 operations outstanding, the table of writes leaves
  the cache and newest-first pages have long gaps.
