# Open: block writes over a slow link starve a near writer

**Found by** a model-run test of [lagging workers](bug-slow-majority-below-threshold.md). A compute server had 60 ms of delay to one of five memory servers, and one client repeated a `SET`.
The writes of a healthy server to another key of that leaf timed out in 8 of 17 runs, usually for 6 s or more. So they did in 2 of 6 runs at 20 ms, and in none at 10 ms. No write was lost.
The bug is older than the rule for lagging workers.

**Cause,** from the code and the event counts. Each block write holds the lock for two round trips of the slow link, and the next one follows at once. The near worker delegates its write.
The slow worker declines it, and the retry finds the leaf locked by the next block write. An operation requests the release of a lock only after 48 retries, which take about 6 s here.
The slow worker does not send its own writes to its proxy, since a leaf that it neither caches nor has a hint for does not count as contended.

At 150 ms, 3 of 10 runs had such timeouts. In some, the worker never found that it was slow, and parked the delegated writes until they were stale. That cause was not traced.

**Test.** `a_sequential_writer_with_one_slow_link_causes_no_timeout_of_a_near_one` is the expected failure.
