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
