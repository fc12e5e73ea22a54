# Bug: a write waited for the shard of a leaf that no longer had its key

**Found by** a trace of the slowest writes in the simulated [loss of a memory server among 200 workers](bug-unposted-chains.md), which missed the limit of 3 s on two of four seeds.

**How it showed.** Those writes had been repeated after an unknown outcome, so their keys had been split off the tail long ago. Each waited 0.6 to 0.9 s for the copy of the tail's group, and 0.7 s for
a lock attempt and a decline, before it began to follow the left links. In a pool with shards that lack a backup, such a write timed out, although its own leaf was writable.

**Cause.** A write waited for the shard that its cached route named. Only the lock attempt after that wait could show that the route was stale.

**Fix.** A queue that waits for a shard reads the header of its leaf meanwhile, and reroutes the keys below its low fence, also those that arrive later. So does the queue of a contended tail in the first 2 s of an epoch.
The link is a hint, as after a failed lock attempt. After a pause of a memory server, the slowest operations of seeds 1 and 2 fell from 3.2 and 3.1 s to 2.9 and 2.7 s.

**Cost.** One header per such wait, and two comparisons per commit task.

**Limit.** A cached route to a leaf that has been merged away still waits for the shard of that leaf.

**Test.** `a_stale_route_to_a_leaf_without_a_backup_blocks_no_write_to_another_leaf`
