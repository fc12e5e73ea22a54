# Bytes per operation

## Problem

With [forecasts](newest-keys.md) an operation of the parcel mix moved 449 bytes on the fast network and 659 on the slow one, for a goal of 400.
Uneven keys took 5 to 19% more memory than in 0.4.1, and a lookup of a hashed key 1.26 round trips against 1.07.

All counts are from the simulator, one seed each. *Quarter* is a quarter of the fast network and *tenth* a tenth of the slow one, as in
`parcel_costs.rs`, mostly with a longer measurement. Two runs of the quarter differ by about 4 bytes. One handoff moves the tenth by 30.

## Each change

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A descriptor of 4 bytes, and only tails reserve the forecast: 33 slots of 120 bytes for 26 of 152 | Bytes, quarter | 444 | 421 |
| Choose the geometry by 16 sampled blocks and their mean capacity; share covered reads from 512 bytes on | Bytes, quarter | 431 | 394 |
| Of that, the sharing, by posted against sent bytes | Bytes that sharing saves | 6 | 13 |
| One page in 8 may need a second read, instead of one in 20 | Bytes and round trips of a page, fast | 431, 1.20 | 421, 1.24 |
| Revise spans that are 6% too short, instead of 20%; it is now 5% | Bytes and pool bytes per added entry, quarter | 373, 69.7 | 363, 68.7 |
| A lookup within 1.5% of the edge of its cell reads the next slot too; it is now 2% | Its bytes per operation and round trips, quarter | 78.6, 1.021 | 80.6, 1.016 |
| In leaves of up to 16 slots that margin grows until one lookup in 16 misses | Bytes and round trips, `ycsb-c` | 614, 1.265 | 814, 1.064 |
| Larger blocks and a higher fill for random keys | Pool bytes per entry, Poisson | 80.7 | 68.2 |
| Leaves of under 64 random keys are filled as even ones are, with the shorter descriptor | Pool bytes per entry, `ycsb-c` | 276 | 249 |
| A forecast ends at an empty leaf below many keys | Pool bytes per added entry, clustered | 106 | 86 |
| A node keeps a geometry that is nearly as good as the best | Lookup round trips, clustered and `late-arrivals` | 1.20, 1.22 | 1.06, 1.13 |
| A cached position of 0 no longer means the first slot of a tail | Lookup round trips, `many-depots` | 1.74 | 1.02 |
| Scans estimate the entries of a slot for each geometry | Bytes of scans, clustered; other changes came between | 294 | 255 |

**Wrong guesses.** We expected the margins of the first page to be the largest waste. Fifteen settings of them gave 420 to 436 bytes, around 427. The waste was
that the largest depots chose five entries in 144 bytes, by a sample that ignored the blocks which span a carry. Their leaves then overflowed, and were read whole.
And giving up the last slot of every tail for its forecast cost leaves with 3 to 5 slots a quarter of their entries, so those still reserve 96 bytes.

## Even keys

| Entries and bytes of a slot | Bytes, quarter | Lookup round trips | Pool bytes per entry |
| --- | --- | --- | --- |
| 3, 96 | 412 | 1.035 | 71.2 |
| **4, 120** | 421 | 1.024 | 68.6 |
| 6, 176 | 448 | 1.011 | 65.6 |
| 7, 200 | 458 | 1.011 | 64.1 |

## Poisson timestamps: 450 bytes are missed

A cell has a random number of keys. A lookup pays for that with free space, with a wider read or with a second one. The rows of each group are from one build.

| Design | Bytes, quarter | Lookup round trips | Pool bytes per entry |
| --- | --- | --- | --- |
| Small cells with free space: 3 entries at a fill of 0.80 | 517 | 1.27 | 82.7 |
| 4 entries at 0.80 | 521 | 1.20 | 79.4 |
| Large cells: 6 entries at 0.86 | 526 | 1.19 | 71.2 |
| 7 entries at 0.85 | 527 | 1.16 | 70.5 |
| Full cells and wide reads: 4 entries at 0.89 | 607 | 1.08 | 72.7 |
| 6 entries at 0.86 | 565 | 1.07 | 71.1 |
| Later: 7 entries at 0.85 | 517 | 1.16 | 71.5 |
| The same with wide reads | 542 | 1.07 | 71.1 |
| Later: **8 entries at 0.86** | 525 | 1.14 | 68.2 |

The size of a cell hardly changes the bytes, so we took the one with the least memory. A margin that followed the hit rate of the adjacent slot was unstable, because that
rate is nearly flat: a threshold of 0.25 gave `ycsb-c` 1.13 round trips, and 0.20 gave 1.006 at 1,063 bytes.

Quantiles in the downlink were not built. They need about 8 bytes per leaf in a cache that has 16, and a reader computes recent leaves without their downlinks.

## The slow network: 400 bytes are missed

A commit there moves a tail by a third of its slots, so a lookup cannot know its slot. It can read wide or read again.

| Slots of the first and the second read, tenth | Bytes of lookups and misses | Lookup round trips |
| --- | --- | --- |
| Wide: 14, and any | 189 | 1.032 |
| 8 and 14 | 165 | 1.040 |
| Narrow: 3 and 8 | 153 | 1.053 |
| 1 and 12 | 160 | 1.063 |

A read now covers fewer slots as the margin grows beyond 14, so a poor prediction cannot fill a link.

| Whole slow network, 2.5 s after the ramp | Bytes | Lookup round trips |
| --- | --- | --- |
| No such limit | 468 | 1.023 |
| **From 14 slots on** | 458 | 1.023 |
| From 4 on, and at most 5 slots per lookup | 447 | 1.026 |

The last row would fail 1.05 round trips on the tenth, as the narrow rows above do. Of the 458 bytes, mailboxes are 94. With the 40 of the fast network it would be 404.

Without forecasts, `long-keys` took 443 pool bytes per added entry instead of 549 on a tenth of the slow network, and 1.55 round trips per lookup instead of 1.34. We kept them. A span
of 20 random keys overflows its leaf too often for any fill.

## Empty caches

24 million entries and 120,000 operations per second on 200 workers are 1/125 of the target size and rate, so a worker caches the same share of the leaves per second. The tree is lower.

| | Bytes | Lookup round trips |
| --- | --- | --- |
| First second | 1,102 | 1.71 |
| Third second | 599 | 1.37 |
| Eleventh second | 588 | 1.25 |
| With a preload | 494 | 1.05 |

Reading two blocks of a parent for descending pages too saved 10 bytes in the first second of a smaller run, and was not kept.

## Result

The commits and mailboxes changed in the same period: a holder now commits once per pace, which saved about 25 bytes on the fast network.

| | 0.4.1 | Before | Now | Goal |
| --- | --- | --- | --- | --- |
| Bytes, fast | 637 | 460 | 376 | 400 |
| Bytes, Poisson timestamps | 744 | 530 | 517 | 450 |
| Bytes, slow, 1 s after the ramp | 713 | 631 | 529; 459 once the handoffs have ended | 400 |
| Lookup round trips there | 1.25 | 1.057 | 1.066; 1.023 once the handoffs have ended | 1.05 |
| Pool bytes per entry, and per added entry, fast | 70.1, 80.2 | 68.9, 74.4 | 67.4, 70.0 | 70 |
| The same with Poisson timestamps | 70 | 80.7, 82.5 on the quarter | 67.4, 71.2 | |

| Six workers | Reads before | Now | Lookup round trips before | Now | Pool bytes per entry before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| `clustered-timestamps` | 597 | 470 | 1.12 | 1.05 | 82.5 | 70.9 |
| `late-arrivals` | 636 | 573 | 1.12 | 1.12 | 91.6 | 87.2 |
| `many-depots`, 160 entries each | 660 | 356 | 1.14 | 1.02 | 101.8 | 101.7 |
| `small-depots` | 1,433 | 1,357 | 1.40 | 1.26 | 87.7 | 78.0 |
| `long-keys` | 2,554 | 2,740 | 1.22 | 1.10 | 449 | 406 |
| `ycsb-c` | 722 | 807 | 1.23 | 1.06 | 276 | 250 |
| `ycsb-e` | 7,078 | 6,354 | | | 276 | 249 |

`small-depots` and `long-keys` still take more memory than the 72 and 395 bytes of 0.4.1, which were counted at other sizes. `many-depots` keeps a partly filled tail for each depot.

**CPU.** Both builds ran the quarter on one core at once, in the dev profile. The reads and the format took 1.83 times the samples of the load generator before, and 1.75 times
now, with the fewer commits. The first version took 2.03 against 1.71: a closure that decoded the descriptor was not inlined, and a commit parsed each block several times to compare it.

## What is left

- A block that spans a carry of its keys holds one entry less. Suffixes modulo 256 would end that, at a branch in every comparison.
- The header of a verb is 8 bytes, and an operation has 1.2 verbs on the fast network. Six bytes would save under 3, so the wire format is unchanged.
- A reader that lags by more than a forecast reads a whole parent for each tail: about 100 bytes per operation in a deep overload.
