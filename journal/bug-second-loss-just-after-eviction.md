# Open: a second loss just after an eviction lists leaves that have a copy

**Found by.** A model-run test of the membership fixes.

**How it showed.** One server stopped gracefully under writes, and another crashed 30 to 50 ms after the eviction, at a latency of
3 ms. `recover` listed 0.1 to 3.5% of the keys as lost in 5 of 5 runs, although no compute server failed. At 0 ms and from 70 ms
on it listed none.

**Cause.** Probably, the first session ends the chance of a reinstatement before the workers have certified their locks. Not
traced.

**Fix.** None yet.

**Test.** None yet.
