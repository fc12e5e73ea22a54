# Keeping workers in step

The control of this entry has been replaced by [a watermark at each tail](holder-backlog.md).

## Problem

One machine held 8M ops/s, but completed only 4M when 14M were offered, and did not recover at 8M either. A commit had 2 writes instead of 25.

Keys carry the time at which they were due. Workers differ in speed, so in an overload each falls behind by another time, and inserts at its own
place in each depot. It then pays a lock and a commit for every few inserts, and the latest worker pays most. Nothing pulled them together again.

## The test of that diagnosis

The generators were made to cheat: none ran further ahead of the slowest than a slack, which they shared through memory. 26 workers, 14M offered, single runs on a quiet host:

| Slack, event time | Completed |
| --- | --- |
| None | 4.0M and 4.5M |
| 3 ms | 8.2M to 9.7M |
| 10 ms | 9.3M and 10.1M |
| 30 ms | 9.1M and 10.4M |
| 100 ms | 8.8M |

So a coarse control suffices. The engine does not know when a request was due, since the backlog is mostly in the application. Only the keys tell.

## Options

| Option | Verdict |
| --- | --- |
| Cut leaves for their final density, and fill the gaps cheaply | By calculation, a page of the leading worker then reads 26 times the bytes. |
| A holder merges the inserts of its senders in key order | Not built. It keeps late requests at the holder, where a failure leaves their outcome unknown. |
| **Holders report the age of the leaves that a sender writes, and workers that are ahead run fewer requests** | Chosen. |

The ages are exchanged through one word per worker on the first member. At first every busy worker read all of them in each step. With 200 workers that took a quarter
of a simulated link, and failed the test of a slow memory server. They now read one signal word until a worker is late.

## The controller

The simulator now [charges processor time](simulated-costs.md#processor-time), and reproduced the collapse. 26 workers at half speed, whose peak is about 4.3M, with 9M offered.
One seed each, and the rate of the third second unless a range is given. The code changed between rows, so compare within a row.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Hold back reads too (12 workers, peak 2.5M) | 1.6M | 2.9M | Yes. With writes alone, the reads of a leader ran beyond the tails, at twice the bytes. |
| Halve the limits per 5 or 2.5 ms of lead instead of 10 | 4.9M | 3.3M and 2.0M | No: the age lags by itself, so the loop oscillates. It is now 15 ms. |
| Start at most 256 requests per turn | 4.2M | 4.0M, and 3.1M with 128 | No: shorter turns make smaller commits. |
| No write passes a waiting read | 4.1M at 450 bytes | 4.6M at 596; 200 workers on slow links fell from 1.7M to 1.0M | No |
| Commit every 10 or 20 ms during a backlog | 5.3M | 4.5M and 4.9M | No |
| No handoff during a backlog (cold start into an overload) | 5.2M | 1.8M | No: the first holder keeps every range. |
| 3,072 running writes instead of 16,384 | 4.0M to 5.5M | 5.8M to 6.2M | Yes. Writes had passed the waiting reads by the application's whole window, unequally, before the control acted. |

With equal thresholds for handoffs, a real overload had 200 to 1,200 of them and completed 6.5M to 7.3M, against 6.6M to 8.8M with a higher threshold.
A worker that is ahead now needs the higher one, and the latest workers do not, since they limit the rate.

**One late worker held back all.** With 26 workers, a paused or throttled one was the reference, and the pool fell to 0.7M. The latest one in 32 now
halves the limits at most three times, and not at all once it is 250 ms late.

## Result

Three alternating runs against 0.4.1 on one machine: offered 14M, the pool completes 8.7M (8.7M to 8.8M), where 0.4.1 completes 6.9M (6.5M to 7.0M) and the code before
this change 4M to 4.8M. The highest rate within p99 10 ms is 8M for both versions. At 10M, 0.4.1 completes more: 9.9M against 8.9M.

**On [200 machines](large-clusters.md) it did not help.** An overload completed about 4M, with 5 writes per commit. The workers there were 42% busy, so the limit is another one.

A worker takes about 2.6 µs per operation near its limit: reads 0.6, the generator 0.4, the kernel 0.4, commits 0.35, and the rest in parts of 0.1 or less. Most samples are cache misses.

## Open

- A worker that is alone in being over 500 ms late writes to leaves that nobody holds. In the simulator it then completes about 60% of its peak, and does not catch up at 80%.
- If several workers stay slow, the others wait for them whenever one in eight has a backlog.
- In a backlog a request waits outside the processor's cache, and the same functions take 20 to 30% longer.
