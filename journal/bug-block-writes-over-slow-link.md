# Bug: block writes over a slow link starved a near writer

**Found by** a model-run test of [lagging workers](bug-slow-majority-below-threshold.md). A compute server had 60 ms of delay to one of five memory servers, and one client repeated a `SET`.
The writes of a healthy server to another key of that leaf timed out in 8 of 17 runs, usually for 6 s or more. So they did in 2 of 6 runs at 20 ms, and in none at 10 ms. No write was lost.
The bug is older than the rule for lagging workers.

**Cause.** Each block write holds the lock for two round trips of the slow link, and the next one follows at once. The near worker delegated its write.
The slow worker declined it, since the leaf of a block write does not count as held, and the retry found the leaf locked by the next block write.
An operation requests the release of a lock only after 48 retries, which took about 6 s.

**Fix.** A worker queues a delegated operation behind its block write to that leaf (`write/router.rs`). A slow worker still declines it, but has its proxy lock that range from then on.
On real processes no write timed out in 7 runs each at 20, 35 and 60 ms, and the longest of the healthy server took 527 ms.

**Cost.** One lookup in the cache before a delegated operation is declined. Below 50 ms the slow worker can keep the leaf, and each write of the other then took about 130 ms at 35 ms of delay.

At 100 and 150 ms, [single writes still time out](bug-near-writer-beside-slow-link.md).

**Test.** `a_sequential_writer_with_one_slow_link_causes_no_timeout_of_a_near_one`.
