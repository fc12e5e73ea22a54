# During a re-replication, lock words named an ended lease for more than 2 s

**Found by** the model-run test that showed [the delayed writes](bug-rollback-copies-delay-writes.md).

**How it showed.** After a memory server and a busy compute server were killed together, `check` counted hundreds of stale locks for about 5 s at 1 Gbit/s.
A write took such a lock over, and waited only for its own group. The splits and claims of the lease were settled only after the last copy.

**Cause.** A rollback must follow the copy of its group if the lost server was the backup. That takes 1 MiB per locked group, and the lock was the only record of that duty.

**Fix.** The recovery of the lease replaces such a lock with a commit mark, as it does in a shard without a backup. It first reads the copy word of the group. If that is incomplete after the fence,
the lease has not written the new backup, so the copy itself is the rollback, and the takeover of the mark needs no further rule. The lease then counts as rolled back, and its settlement begins.
A worker that recovers its own previous lease knows which commits were acknowledged, and frees those locks without a mark or a copy. The queue of deferred copies is gone.

**Cost.** No write waits less: a marked leaf takes none until its group is copied, as before. A read of it now waits for that copy too, as it does after the loss of a primary. In the test, where a group takes 131 ms, the slowest of 600 lookups of such keys took 0.34 s.

| Option | Result |
| --- | --- |
| A rollback record in place of the copy | Rejected. A second failure would list the leaf as lost. |
| A kind of mark that lookups pass | Not built. After a second failure the commit could take effect although its lease counts as rolled back, or the settlement would again wait for the last copy. |
| Free the lock, and let every lock attempt on an uncopied group wait | Not built. If the new backup is lost too, nothing tells which leaves are unresolved. |

A rollback also flags its node for the catch-up, since a lease of 0.5.0 has left no mark on the evicted backup. The copier now sets that flag for each lock and mark in a shard that has lost its backup.
A first version did so in every shard, which hid the seeded bug `zero-lock-words-first`. No test has such a lease of 0.5.0.

**Tests.** `no_lock_word_names_an_ended_lease_after_2_s_of_a_re_replication` was an expected failure. `a_write_does_not_wait_for_the_copies_of_unrelated_rollbacks` required more than 20 lock words before its writes,
and now requires as many marks of that lease at the same moment. Its limit is unchanged.
