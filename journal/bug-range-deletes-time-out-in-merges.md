# Range deletes timed out while they merged

**Found by** a model-run test of range deletes.

**How it showed.** With `memory --latency 10ms` and no fault, 32 of 40 concurrent `DELRANGE`s of 2,400 entries of 900 bytes
got `UNKNOWN`, in three of three runs. No key remained. None failed at 5 ms.

**Cause.** A pass waits for the merges of the leaves that it has emptied, and only a deletion restarted its timeout. The merges of 32 passes also queued
thousands of freezes for the lock permits of their worker, ahead of each other and of the next deletions.

**Fix.** While a pass waits for its merges, a commit of any merge of its worker restarts its timeout. Its own commits would not do, since it can be last in the queue.
No more freezes queue for the lock permits than there are permits, so a deletion waits for one round of them.

**Cost.** A range delete whose merge waits for a shard copy can outlast its timeout while other merges proceed.

**Test.** `concurrent_range_deletes_do_not_time_out_while_they_merge`. Without the fix, 33 of its 40 requests fail. With it, none fails at round trips of 2 to 50 ms and a timeout of 1 s.
