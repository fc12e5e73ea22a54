# Bug: a write above a steady ascending run is postponed until it times out

**Found by** an independent, model-run test of the tree.

**How it showed.** With 5 ms of latency, one depot took 800 inserts per second at even intervals. Another client stored the first event of a new depot, whose key was in the tail of that run but far above its newest key.
All 12 such writes got `TRYAGAIN` after 1.5 s, and no insert of the run failed. For depots below the run the median was 28 ms. In 0.5.0 no such write failed, and the median was 17 ms.
At 2 ms and 2,000 inserts per second 4 of 12 failed, and at 1 ms or less none did.

**Cause.** `count_reachable` in `locks/hot_range.rs` postpones each operation above the split limit of the tail, unless the queue has none below it. A steady run has a new insert in every commit, and the wait has no bound.
A commit of 16 or more operations can overlap the next one, which then often finds only the postponed write. So it takes about 3 to 15 inserts per round trip.

**Fix.** An operation that commits have left in the queue for 50 ms is [overdue](bug-high-key-in-backlog.md). The split limit applies to the overdue operations by themselves, so the commit takes one that is above it
unless another overdue one is below it. A writer that is far ahead of a fast run still gets splits of a bounded size.

**Cost.** Such a write still takes 50 ms longer than in 0.5.0. The holder cannot tell it from that of a writer which the run is about to reach.

**Test.** `a_write_above_a_steady_run_does_not_wait_for_the_end_of_that_run`. With a round trip of 5 ms, the write takes 65 ms. It took 1.02 s, since it waited for the end of a run of 1 s.
The bound is 200 ms, and the control with a lower key takes 15 ms.
