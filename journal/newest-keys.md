# Leaves at computed addresses

## Problem

42% of the lookups of the parcel mix ask for the last second, and 40% of its pages start in a tail. In 0.4.1 a reader learned of each
new leaf by missing it. On the slow network a lookup took 1.25 round trips, and misdirected reads were 192 of 700 bytes.

All counts are from the simulator, one seed each: `farleaf-sim --workload parcel-mix` with `--warmup 1200ms`, and on the slow network
`--ramp --warmup 1000ms`. *Slow / 5* is the slow network with 60 depots at a fifth of the rate, which leaves its links unsaturated.

## Two designs

| | Fast: bytes | Misdirected | Lookup RT | Slow / 5: bytes | Misdirected | Lookup RT |
| --- | --- | --- | --- | --- | --- | --- |
| An ideal feed of hints | 506 | 49 | 1.017 | 755 | 179 | 1.108 |
| **Computed addresses**, at the same commit | 462 | 25 | 1.014 | 641 | 78 | 1.037 |

The feed is the commit "Try an ideal feed of hints in place of forecasts". It gives every split to every worker one round trip later, and
its own bytes are not counted: 0.5 hints per operation with 200 workers. It loses because a key that has moved in the last round trip
still misses. Its pages read whole tails, since it has no prediction of the newest block, so the lookup columns are the fair ones.

The holder now claims six extents of consecutive nodes, and writes them into the tail as a *forecast*. A reader computes leaf and slot,
and reads the 48-byte header of the tail along with them unless it knows that the leaf is linked.

**The proof.** A new leaf is written before the commit that links it, and a crash between the two erases its entries. The nodes of a forecast are
linked in order or freed, so the left link of the tail proves all earlier ones. That needs no plan id and no new state in recovery. The
seeded bug `read-unlinked-leaf` removes the check, and a test that kills the holder at each verb of a split sees a key vanish.

Rejected by argument only:

| Option | Why not |
| --- | --- |
| Link empty leaves ahead | A newest-first page must prove each of them empty: 800 for the largest depot. |
| A tail on the grid of its future leaf | Late inserts leave its top sparse, at 8 to 40 KB per first page. |
| An arrival log as the tail | It saves about 17 bytes of commits, and readers must sort it. |
| Skip the wait for new leaves that share the replicas of their tail | Recovery may roll a new leaf back before the tail. If the primary is then lost, the link dangles. |

## The order of the blocks of a tail

A dense tail in key order is cheap to write, but a reader must predict its top. In reverse the top is in the first slot, and each commit
rewrites all of it. A quarter of the fast network:

| Tails | Bytes | Scans and misdirected | Commits |
| --- | --- | --- | --- |
| All reversed | 541 | 237 | 162 |
| None reversed | 459 | 261 | 61 |
| **Reversed if commits change a third of a leaf** | 440 | 239 | 62 |

## Each change

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Downlinks of forecast leaves wait 50 ms, and share a commit | Their bytes, fast, against the feed's immediate ones | 9.5 | 3.6 |
| Follow left links by headers instead of whole leaves | Misdirected bytes, clustered timestamps; the write path changed too | 1,683 | 356 |
| Count the entries of leaves by key, instead of inserts per advance of the newest key | Revised forecasts in 200 ms after a rise of the rate, slow | 154 | 23 |
| The same | Bytes | 955 | 791 |
| Predict for the time at which the frame leaves, and read less on a retry | Misdirected bytes, slow / 5 | 86 | 50 |
| Remember the newest block of a quiet tail, and look around a missed slot | Operations per second in the overload test | 14,000 | 32,500, and 20,000 to 34,000 in later runs |
| Read both the tail and the next leaf when in doubt | Lookup RT and bytes, a tenth of the slow network | 1.061, 616 | 1.031, 633 |

**Wrong guesses.** The ratio of inserts to the advance of the newest key seemed exact for even keys. It follows every backlog, each revision
cost 200 readers a round trip, and that fed the backlog. And 16 reads of one frame counted as 16 samples, so the error of the prediction
fell to zero while the prediction was wrong.

**A descent could starve.** Under descending inserts of 256-byte keys the leftmost parent moves three nodes per round trip, and a descent followed
its left links for 1,156 round trips. It now looks at the level above again after four links. If that names another node, it goes down through the
first child, and the reader ends at the holder. The longest lookup of the test fell from 1,187 ms to under 100.

## Result

[Bytes per operation](bytes-per-operation.md) has the later changes and their counts.

| | 0.4.1 | Now | Goal |
| --- | --- | --- | --- |
| Bytes, fast, 7M ops/s | 637 | 449 | 400 |
| The same at 15M | | 429 | 400 |
| Bytes, Poisson timestamps | 744 | 530 | 450 |
| Bytes, slow | 713 | 659 | 400 |
| Lookup RT, slow | 1.25 | 1.062; 1.043 on slow / 5 | 1.05 |
| Pool bytes per entry, fast | 70.1 | 68.8 | 70 |
| The same for the entries that the run added, its first second included | 80.2 | 73.6 | 70 |

Of the 449 bytes, lookups are 100, scans 216, misdirected reads 21, mailboxes 43, commits 62, and downlinks and claims 7. A first page costs
about 2,600 bytes where 1,700 would do, because commits move the top of a tail in steps whose phase a reader does not know. Margins of 1.3 and
2.6 mean errors both cost more than 2.

On the slow network the links are near saturation, mailboxes take 107 bytes, and handoffs go on. A handoff ends the forecast, and its successor starts
one only after its first split. Claiming at the first commit would shorten that gap, and was not built.

The cache still stores each computed leaf in 16 bytes. A new worker needs no preload because it reads two blocks of an uncached parent instead of all of it.
