# Concurrent loads computed for longer than a lease

**Found by** a model-run test of the library.

**How it showed.** On one thread, 32 `bulk_load` calls gave every 500th of 2 million keys a value of 1 KiB. With one busy thread on the same core, the worker lost its lease and all loads failed.
On idle cores, up to 17 of them timed out. Nothing acknowledged was lost.

**Cause.** One task joins the commits of up to 64 leaves, and the split of a dense leaf takes over 1 ms. The [time slice](bug-packing-outlasts-lease.md) ended only between tasks, after eight of them at the earliest.
Each commit also waited for the computation of 64 commits of every other load, so a load could have none within its timeout.

**Fix.** Each commit of a load counts as a task of the time slice, and waits for the next turn once that has expired. The running loads of a worker share 256 concurrent commits, and each gets at least one.
The same program then passed 4 of 4 times, and lost its lease in 2 of 2 before.

**Cost.** With more than four concurrent loads over existing keys, each commits fewer leaves per round trip. That was not measured. Many hundreds of such loads on one thread may still time out.

**Tests.** `polls_stay_short_while_concurrent_loads_split_many_dense_leaves` and `concurrent_loads_share_one_limit_on_their_commits`.
