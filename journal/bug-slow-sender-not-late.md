# Bug: a slow worker learned that it was late only by stalling a fast one

**Found by** `a_slow_majority_of_the_workers_gives_up_its_leaves`, after [an unrelated fix](bug-second-loss-just-after-eviction.md) had changed its schedule.

**How it showed.** Four of five workers had 300 ms of delay. 7 s after that began, inserts of the fifth still waited for 1.3 s, and their p90 was 220 ms against a limit of 75 ms.

**Cause.** A worker [compared itself](bug-slow-holders.md) only with its senders. One that held no leaf of the fast worker had no fast sender, so it went on taking locks. Another slow worker had
even chosen it as its proxy, on a status that had waited in a backlog since before the delay. It had 63 leaves when the fast worker first needed one.

**Fix.** A holder answers each status whose peak delay exceeds 250 ms with its own peak delay. The sender counts that like the status of a sender, and prefers a holder as its proxy.

| In the measured 4 s | Seeds with a p90 above the limit | Seeds with any insert above 75 ms |
| --- | --- | --- |
| Before | 1 of 18 | 5 of 18 |
| After | 0 of 35 | 2 of 35 |

The longest of those two took 1.5 s. They were not traced. A late worker still takes locks for repairs, and for writes that were declined many times.

**Cost.** One more kind of answer, about ten times per second to a worker above 250 ms, and none otherwise. Such a worker now uses a proxy even if it has never held a leaf.

**Tests.** The one above, and `a_slow_worker_that_has_never_held_a_leaf_finds_that_it_is_slow`.
