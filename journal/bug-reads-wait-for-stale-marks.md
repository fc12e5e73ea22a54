# Commit marks stalled reads and writes after a failover

**Found by** a model-run test of [the marks](bug-second-loss-just-after-eviction.md) on real processes, and by `a_paused_memory_server_costs_seconds`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Reads of keys that `farleaf put` had written 5 s earlier waited for a copy. | A worker that closed left its last marks. | It removes them before it ends its lease. |
| At 200 Mbit/s, about 60 of those reads timed out. | Their groups were queued behind all that writers waited for. | A group with a needed mark goes to the front. |
| Among 200 simulated workers, the slowest write took 3.02 s against a limit of 3. | By the code, marks stayed until the whole shard was copied, so the first lock attempt on a marked tail failed. | The copier removes the marks of each group as it completes. That write then took at most 2.7 s, but other changes came with it, and [any change](bug-unposted-chains.md) moves that figure by about 0.3 s. |

A killed worker still leaves the marks of its last commits, until the next commit of each node.

**Cost.** A read of 2 KiB per re-replicated group.

**Tests.** `no_read_waits_for_the_commits_of_a_worker_that_has_closed`, and the one above. The order of the copies has no test.
