# 200 compute machines without lockstep

## Question

With a read window per link and without lockstep, what limits 200 compute and 24 memory machines? On 64 and 8, turning lockstep off was enough, and the read window
collapsed only on 200, so no smaller cluster answers this. The simulator needs over 150 s and 8 GB for each virtual second at that size.

## Without lockstep

Commit `95ccc58`, without LTO and without the redo log, ran once on 300 million entries with the read ages of 3 billion. Each memory server had two threads.
The hosts were busy. Three or four of the 24 links had mean round trips of 35 to 120 ms, and the traffic model completed 94% of 15M operations per second, at a p99 above 1 s.

| Second of the step at 10M | Completed | p99 | Busiest holder: served, and its queue | Highest CPU share | Running writes of the median worker |
| --- | --- | --- | --- | --- | --- |
| 3, in the ramp | 5.7M | 0.36 s | 152,000 and 18,000 | 62% | 1,100 |
| 7 | 10.0M | 0.79 s | 265,000 and 39,000 | 73% | 3,100 |
| 10 | 9.5M | 1.3 s | 280,000 and 320,000 | 73% | 5,800 |
| 13 | 9.6M | 2.9 s | 307,000 and 630,000 | 85% | 8,800 |
| 17 | 9.4M | 5.2 s | 348,000 and 227,000 | 85% | 14,800 |

No judged answer was wrong, and reads no longer waited for admission. But the writes of the largest depots fell behind. From second 10 on attempts failed:
waiters decided 503 times to revoke a holder as paused. The next step, at 15M, began with that backlog and completed 2.1M.

**Wrong guesses.** We expected the holder's CPU time to be the next limit, and then the number of nodes per commit. The first limit was in the link: above a mean round trip of 10 ms it carried one frame of 256 KiB
per round trip. The simulator shows the same with one tail, 64 workers and a round trip of 30 ms.

## With pipelined frames and faster holders

The next question was whether a holder now keeps up. Commit `2838384` adds overlapping frames, [larger commits on slow links](slow-link-splits.md), no [revocation of busy holders](slow-holders.md), and lockstep for saturated workers only.
They were measured together, on other and calmer machines, so the gain of each is unknown here. The [benchmarks](../docs/benchmarks.md#many-machines) have the figures. The busiest holder served 400,000 inserts per second at 75 to 85% of a core.

With 3 billion entries and the default threads of the memory servers, 15M held until second 42, which includes 10 s of warm-up.

| Second | Completed | p99 | Queue of the holder of the largest depot | Running writes of the median worker | Slowest link |
| --- | --- | --- | --- | --- | --- |
| 42 | 14.9M | 0.16 s | 29,000 | 1,500 | 15 ms |
| 45 | 14.6M | 0.52 s | 136,000 | 2,800 | 21 ms |
| 49 | 14.2M | 2.1 s | 1.1 million | 7,500 | 20 ms |
| 53 | 11.2M | 4.7 s | 950,000 | 12,500 | 51 ms |
| 55 | 6.4M | 5.8 s | 1.1 million | 12,500 | 59 ms |

One holder served 260,000 to 380,000 per second for three seconds, for a reason that the trace does not show, and never caught up. The links were normal. Up to second 52 the other depots kept their rate.
Then the writes to that one holder filled the limit on running writes of every worker, and all operations waited. By second 65 about 1M completed. The run had 85 million retries, 10,000 handoffs and 72,000 events of lockstep, and no holder was revoked.

This reading of the trace suggests three steps. [A later entry](holder-backlog.md) has the first and the third.

1. Limit the writes for each holder, so that one hot range cannot take the limit of a worker.
2. Give the largest depot headroom, by striping it or by a cheaper split. We had dropped striping because the simulator showed no need.
3. Drain a backlog at the peak rate. Writes that time out are sent again, and leaves are handed off meanwhile.

**A false alarm.** The first full scan reported 291 pages with a missing write. It had no records of the run, so it required the writes that the stopped generators never sent or never saw acknowledged. With `--after`, it passed.
