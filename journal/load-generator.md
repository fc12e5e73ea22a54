# The cost of the load generator

## Problem

The generator shares the cores with the system. At 15 million operations per second on 32 cores everything
has 2 µs per operation, so generating and checking should take about 250 ns. The parcel mix returns 5 scanned
entries per operation, and each takes five hashes and a division to check.

## Decisions

- **One thread is both generator and worker.** It submits what is due, polls and checks, with one clock read
  per turn. The `client` driver measures the alternative with a hand-off.
- **Only writes in flight are stored.** A read must see every write of its own generator that was acknowledged
  before it was sent. Storing acknowledgements would grow with the run. The table holds the complement: writes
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
buckets. These were not timed apart. In the profile, which inflates everything by about half, page checks
went from 295 to 171 ns per operation and lookup checks from 36 to 19.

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
