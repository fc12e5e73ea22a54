# The rollback of a crashed worker delayed unrelated writes during a re-replication

**Found by** a model-run test on real processes.

**How it showed.** A memory server and a compute server with pipelined random inserts were killed together. On a link of 1 Gbit/s, the survivor's
writes timed out for 3.6 s, also those to leaves without a lock.

**Cause.** Since [an earlier fix](bug-evicted-image-ignored.md), a rollback waits for the copy of its group if the lost server was the backup. Otherwise a recovery could take a
rolled-back split from that server, with a link to a freed leaf. The recovery of a lease queued hundreds of those copies at once, ahead of every later write.

**Fix.** The rollback still follows the copy. But the recovery of a lease waits before it takes the lock over, and its groups are copied after those of all writers.
A writer takes the lock of its own leaf over at once. Locks that need no copy are freed first.

**Rejected.** A rollback record instead of the copy makes the leaf uncertain, so a second loss would list its range again.

**Cost.** The recovery of the lease ended later by the time of the writers' copies, and unneeded lock words stayed until then. [Marks have since replaced that wait.](bug-stale-locks-await-copies.md)

**Test.** `a_write_does_not_wait_for_the_copies_of_unrelated_rollbacks` allows a write 1.2 s. The longest takes 0.96 s, and the first 2.09 s without the fix. The seeded bug `roll-back-before-copy` still covers the wait.
