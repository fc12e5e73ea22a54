# Holding the queueing delay in an overload

The read window of this entry has been replaced by [one for each link](flow-control.md).

## Problem

`congestion::an_overload_of_the_links_levels_off_and_ends_no_session` offers 75,000 operations per second from 24 workers to three
links of 12 MB/s. With a read window of 48 s divided by the queueing delay it completed 14,300 per second at 1,911 bytes each, and
56,000 attempts failed. One link had a delay of 250 ms. A write needs ten or more dependent frames, so downlinks were seconds late,
and reads followed left links: 847 bytes per operation were misdirected.

That window settles at a delay that grows with the square root of the workers times the cost of a read, so no constant fits every pool.

## Options

Three to five network seeds each. The test requires 35,000 per second, and at most one failure in 80.

| Window | Operations per second | Failed attempts |
| --- | --- | --- |
| Integrates the excess of the **median** link over 20 ms | 15,400 to 40,100 | 0 to 69,000 |
| The slowest link, 30 ms, and a base delay that rises while the window is below 16 | 36,900 to 50,300 | 0 to 101,000 |
| The slowest link, 30 ms, cut to 1.5 times the running reads at an excess | 44,400 to 53,400 | 0 to 22,000 |
| **The slowest link, 30 ms, with nothing that differs between workers** | 44,400 to 48,500 | 0 |
| The same with 20 ms, twice the increase and half the response time | 44,100 to 49,600 | 0 |

- The median missed the usual case: the hot tails share one server, and the other links are idle.
- Fairness mattered more than the gain. Any state that differs between workers gave them different windows. Their generators then
  fell behind by different times, their inserts spread over more leaves, and the commits doubled.
- 30 ms was chosen over 20 ms to leave more room for a real cluster, where neither was measured.

A delay that reads do not cause, such as 100 ms added to one server, would hold the window near 13. So a delay that stays above
60 ms for a second while the window is small becomes the base. A congested worker takes one in 16 steps of the sweep, which was
50 to 170 bytes per operation here.

## A cold start

200 simulated workers, a round trip of 3 ms.

| Change | Before | After |
| --- | --- | --- |
| An attempt on a lock that is probably taken reads the header, and the winner reads the rest (inserts only, 21 MB/s, p99 in the third second) | 1.1 s | 0.22 s |
| Only applied operations count as load. Parked and repeated ones had made each handoff cause another (handoffs in the first second, 300 depots; with the first form of the row above) | over 590 | 480 |
| Equal reads of 2 KiB or more share a verb in a frame (empty pool, 160,000 offered) | 20,000 per second, sessions end | 100,000, no failure |

A poll for answers is also bounded by the traffic of the last four polls. Its gain was not measured alone.

An empty pool still has a p99 of 1.8 s in its third second at 80% of the peak, since its first leaves are on one or two servers.

On real processes (24 compute servers on 12 cores, an empty pool, 900,000 operations per second) one run failed no operation and had a
p99 of 20 to 27 ms from its second second on. Five runs of a later commit, on a host that was 80% busy, reached 0.9 to 6.8 s, and three of
them failed 450 to 44,000 operations. Whether the host or the commits in between caused that is not known.

## Short-lived workers

2,000 processes of `farleaf put`, 100 at a time on two cores, all on a few leaves: 281 timed out, in 61 s. Each took the lock for one
write and exited before a request could reach it. A closing worker now serves its contended leaves for up to 1 s if the pool has
8 or more workers. None timed out, in 23 s, and the slowest took 3.5 s. The simulator has no processor time, and never showed this.

## Rollback

The eight dependent steps of a rollback each waited for the pace, so the locks of a killed holder among 200 workers were free after
770 ms. They now skip it: 80 to 160 ms with links of 430 MB/s. With links of 54 MB/s at 80% of their peak it was 420 ms for 343 locks,
each of which copies 4 KiB.
