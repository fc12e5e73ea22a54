# Open: a second loss just after an eviction lists leaves that have a copy

**Found by.** A model-run test of the membership fixes.

**How it showed.** One server stopped gracefully under writes, and another crashed 30 to 50 ms after the eviction, at a latency of
3 ms. `recover` listed 0.1 to 3.5% of the keys as lost in 5 of 5 runs, although no compute server failed. At 0 ms and from 70 ms
on it listed none.

**Cause.** A commit that was in flight at the stop may be on the promoted backup only, where the first session can read it. A worker with such commits certifies its
locks on the former primary only after their groups are copied, and a worker that has died never does. `recover` erased every leaf with an uncertified lock. The simulator shows it
with a live worker when the second server is lost at the start of the first session.

**Partial fix.** A write is acknowledged only once its primary has it, so those leaves have every acknowledged write. `recover` now restores them as *uncertain*, a state in
their allocation table that outlasts an interruption. Their ranges are still listed and fail, and `--accept-loss` keeps their entries. It may undo one unacknowledged commit per leaf.

A leaf is kept only if no other leaf overlaps it and no group of the pool is lost. Otherwise its split may have reached the backup, and the new leaf may have taken writes.

**What stays open.** The ranges are listed, and a leaf whose split or merge was in flight loses its entries: one leaf in 2 of 60 simulated runs with splits. If a reader has seen
the later version, both servers that could show it are gone or behind, so serving the leaf without consent would be a wrong answer. Preventing that needs a second copy
before the first read.

**An attempt that works, and was reverted.** A writer stores a *mark* in the unused lock word on the backup ahead of each commit, and removes it once the primary has acknowledged that commit. After a
promotion, a read or a lock attempt that finds a mark waits for the copy of its group, so a recovery can trust the former primary. It is in the commit "Mark each commit on the backup until its
primary has acknowledged it".

- No range was listed and no key was lost in 56 simulated runs with commits and splits in flight, with live and with killed workers. A seeded bug that skips the wait was caught.
- It costs two verbs per commit, and no round trip. Shards without room for a backup cannot wait, and keep the present behaviour.
- Three other tests failed with it. `a_slow_majority_of_the_workers_gives_up_its_leaves` had a p90 of 220 ms against a limit of 75 ms, and the cause was not found. A delegated insert took 6.03 frames
  against a limit of 6, which that commit raises. `a_scan_over_many_empty_leaves_does_not_time_out` fails on half of its seeds with or without the marks.

It is the fix to finish. These designs were not built:

| Design | Drawback |
| --- | --- |
| Reads wait for the copy of their group until every old lease is certified. | Each failover stalls reads for the slowest worker, and after the crash of one for up to the whole re-replication. |
| Each lock is also listed on the backup, and those nodes are copied before the first session. | One more verb per write, and a pass over all lock lists in each failover. |
| A reader writes what it has read to the new backup. | That write can overtake a later commit. |

**Tests.** `scenarios/salvage/former_members/uncertain_leaves.rs`, `an_uncertain_leaf_stays_only_if_no_other_leaf_can_have_its_range`, and the expected failure
`commits_of_a_killed_worker_at_the_eviction_lose_no_key`.
