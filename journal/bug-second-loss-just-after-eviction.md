# A second loss just after an eviction lists leaves of shards without a backup

**Superseded.** [A later decision](unresolved-commits.md) removed the cause, and with it the uncertain leaves and the expected failures that this entry names.

**Found by.** A model-run test of the membership fixes.

**How it showed.** One server stopped gracefully under writes, and another crashed 30 to 50 ms after the eviction, at a latency of
3 ms. `recover` listed 0.1 to 3.5% of the keys as lost in 5 of 5 runs, although no compute server failed. At 0 ms and from 70 ms
on it listed none.

**Cause.** A commit that was in flight at the stop may be on the promoted backup only, where the first session can read it. A worker with such commits certifies its
locks on the former primary only after their groups are copied, and a worker that has died never does. `recover` erased every leaf with an uncertified lock. The simulator shows it
with a live worker when the second server is lost at the start of the first session.

**First fix.** A write is acknowledged only once its primary has it, so those leaves have every acknowledged write. `recover` now restores them as *uncertain*, a state in
their allocation table that outlasts an interruption. Their ranges are still listed and fail, and `--accept-loss` keeps their entries. It may undo one unacknowledged commit per leaf.

A leaf is kept only if no other leaf overlaps it and no group of the pool is lost. Otherwise its split may have reached the backup, and the new leaf may have taken writes.

**Fix.** If a reader has seen the later version, serving the former primary is a wrong answer. So that version needs a second copy before its first read, and a reader must know which nodes have one.
A writer now stores a *mark* in the unused lock word on the backup, ahead of each commit, and removes it by a `CAS` once the primary has acknowledged the commit. While a group of a promoted
backup is not copied, each read also reads that word. A read or a lock attempt that finds a mark waits for the copy of the group. A recovery then trusts every node of the former primary.

| Design | Drawback |
| --- | --- |
| Reads wait for the copy of their group until every old lease is certified. | Each failover stalls reads for the slowest worker, and after the crash of one for up to the whole re-replication. |
| Each lock is also listed on the backup, and those nodes are copied before the first session. | A pass over all lock lists in each failover |
| A reader writes what it has read to the new backup. | That write can overtake a later commit. |
| Marks are removed only by the next commit or tick. | Built first. After an idle moment, reads waited for commits that had long been acknowledged. A failed link now removes them at once. |
| A mark is taken over like the lock of an ended lease. | Built first. The rollback is needless, since the copy makes the replicas equal. |

**Cost.** Two more verbs of one word per commit, and no round trip. During a re-replication, one more verb per read of a promoted shard, and a wait for 1 MiB before a node whose commit was in flight.
A delegated insert of `parcel_costs.rs` depends on 6.03 frames, so its limit rose from 6 to 6.1.

The fix was reverted once, because `a_slow_majority_of_the_workers_gives_up_its_leaves` failed with it. The marks had only changed the schedule of that test, which then met
[another bug](bug-slow-sender-not-late.md).

**Splits in flight.** In a shard without a backup, an uncertain leaf and the new leaves of its split overlapped, so all were discarded. That lost 7 to 28 acknowledged keys in 6 of 200 simulated runs, and now in none.
The new leaves stay as [claimed leaves of an earlier epoch](bug-recovery-discards-unproven-leaves.md), and the uncertain one keeps the range above them. A frozen one stays unless its sibling has absorbed it.

A model-run test on real processes, with hundreds of splits in flight, still lost up to 1,609 of 20,200 keys in two ways. 7 of 40 simulated runs of that kind lost keys, and none does now.

| Cause | Fix | Cost |
| --- | --- | --- |
| The old leaf and a new one were both uncertain, and each excluded the other. | The old one stays whole, unless the group of the new one was writable for longer. | A restored table has the epoch of the removal. |
| The former backup had the split, and the primary did not. The settlement freed the new leaves, which the restored leaf links. | The unlinked claims of a lease from before that eviction are freed only once every shard has a backup again. | Those leases keep their claims and scratch slots until then. |

**Locks without a commit.** Each rollback in such a shard made its node uncertain on the former backup, and a full table of rollbacks all nodes. A backup can be ahead only where it has a mark, so the other nodes are now current.
A mark outlasts its commit by up to a tick. So a worker also records no rollback of its own earlier lock if the primary had acknowledged every commit of that node. Another worker cannot know that, and still records it.

**An unrelated member.** A repeated `recover` discarded all uncertain leaves if any further member was missing. It now does so only if that loses a shard.

**What stays open.** A shard without room for a new backup cannot wait, since it must stay readable. Its locked leaves are still listed after a second loss, and keep their entries when the loss is accepted.
No server could take the second copy, so only giving up those reads would prevent it.

[Another entry](bug-accepted-loss-drops-overlapped-leaves.md) has the cases in which such a leaf loses its entries.

**Tests.** `commits_of_a_killed_worker_at_the_eviction_lose_no_key` with the seeded bug `read-marked-node`, `scenarios/salvage/former_members/uncertain_leaves.rs`,
`an_uncertain_leaf_stays_only_if_no_other_leaf_can_have_its_range`, and the expected failure `commits_in_flight_in_a_shard_without_a_backup_lose_no_key`.
`former_members/commit_marks.rs` covers lock attempts and the priority of reads, and `an_accepted_loss_keeps_the_entries_of_splits_that_one_replica_lacks` the splits.
