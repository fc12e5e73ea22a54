# A log that has lost its last confirmed blocks

## Problem

If one disk dropped synced blocks and all workers crashed too, old values were served with a healthy `status`. Workers recorded the position of each log on two other members at
their next tick, so the last 0.3 s were unprotected. [Durable replies](durable-replies.md) argued that only a third sync per commit could close that: a backup that is ahead of its primary
is also the normal state of an interrupted commit, so the two cases cannot be told apart.

They need not be told apart. An interrupted commit may take effect, as it does after a promotion. So the backup may win in both.

## Decision

1. **Every frame carries the positions that its worker has depended on,** and its server logs them first. A lost record is then detected if any durable change elsewhere has followed from it.
2. **Otherwise the loss is a set of last steps.** The backup write of a commit follows from its lock, and the removal of its mark follows from its last step. So each lost commit is locked on the primary
   and marked on the backup. One worker copies those nodes forward before any session starts.

| Option for the positions | Result |
| --- | --- |
| A `WRITE` of the partner's position ahead of each dependent step | Not built. Workers share that word, so a late frame replaces a higher position, and nobody repairs that after a crash. It also needs a list of all dependent steps: locks, new nodes, downlinks, tables, copies, recovery flags and ballots. |
| One record per lease, in its scratch slot | Not built. A release zeroes the slot, so the releaser would have to merge it into a shared word, with the same race. |
| One record per block number, modulo a small table | Not built. A frame that is late by the size of the table still replaces the newest record. |
| **A list at the end of each request, of which the server keeps the maximum** | Chosen. It is the counterpart of the positions in each reply, needs no knowledge of the steps, and covers future ones. It replaced the periodic recorder, the records in the metadata, the copying of final positions, and the positions that the workers of a client shared. |

A worker reports the position that its connection has *required*, not the durable one. Reported positions are records too, so durable ones would keep all logs of an idle pool growing. The records do not wake the log
writer, which takes them with the next change or after 50 ms. A frame under load grows by 16 bytes for each other member.

| Option for the repair | Result |
| --- | --- |
| Always roll forward | Wrong. A sender runs the operations past the consumed offset of a fenced holder elsewhere, so they would take effect twice. A restart ends the sender's session, and makes those outcomes unknown. |
| Roll forward when a lock is taken over | Wrong. Readers take no lock, and would see the old value until then. |
| Exchange the roles of primary and backup | Not built. After a power loss every server is suspect, and the marked nodes still need a copy. |
| Find the nodes in the lock lists | Not built. It reads less, but needs the scratch layout below the session, and every lease of every member. |
| **Read the lock words of the restarted primaries** | Chosen. That is 64 MB for a server of 64 GB, which has just read all of its memory from a disk. |

## What the tests showed

- The old leases must be revoked first, and the positions compared afterwards. A delayed removal of a mark otherwise lands between the comparison and the read of that mark.
- A group that a precopy has copied must not change on the primary alone, and the extent of a new backup can hold marks of an earlier shard. Both are skipped. Neither can have a lost commit, since the copy has followed from the primary's log.
- The roll-forward hid the seeded bug `mailbox-without-stamp`, because the backup now restores the commit. The stamp is still needed if that backup is lost too, so its test now loses a second server.

`lost_log_suffixes.rs` resumes a random server from a snapshot that is up to ten steps of a commit old, four times per seed, and kills or pauses the first successor at a random verb. 1,500 seeds passed.
It caught frames without positions at the first seed, a missing lock at the 18th, and a missing roll-forward at the 27th.

On real processes, all servers and compute servers were killed under load, and the last 1 to 12 blocks of one log were zeroed. Before the change, 11 of 29 runs had a wrong answer, an unreadable key or a failed `check`.
After it, none of 32 had. The pool detected the loss in 27 of those, and resumed with all members in the others.

## The speed of the roll-forward

After a power loss on 200 machines, one worker needed 8 s for 72,800 nodes. It copied 64 nodes per shard and 8 shards at a time, and the newest leaves are in few shards. One limit of 4,096 nodes now covers all shards, and 32 shards are listed at a time.

| Simulator: 12 servers, a round trip of 6 ms, and the time to the first session | Before | Now |
| --- | --- | --- |
| No marked node | 0.65 s | 0.20 s |
| 12,190 marked nodes | 1.45 s | 0.27 s |
| The same, if the machine of the worker carries 150 MB/s | 1.62 s | 0.84 s |

The link of that one machine was then the limit, since each node passes it twice. At 150 MB/s, 72,800 nodes would still take 4 s. An independent, model-run test also showed that a worker with a link of 2 Mbit/s could get the lock, and then stopped the pool for 32 s.

### Sharing the roll-forward

From format level 5 on, the shards form 32 parts, each with a lock word on the first member. The protocol of a part is that of the single lock. A worker of an earlier release that took the single lock over would not fence the others, so lower levels keep that one.

- A complete part has a hash of the epoch and of the running starts of all members. A hash of only the members that await the roll-forward would be wrong: it changes while their completion is recorded, so a worker could lock a part again, and its copy could follow the first commit.
- A part is completed by a compare-and-swap. A plain write of a former holder could start the sessions while its successor still copies.
- A worker locks 2 parts, then 8, and then the rest. A share by the number of live leases would give everything to the first worker that joins.

| Time to the first session | One worker | Shared |
| --- | --- | --- |
| Simulator: 1,390 commits, and 8 workers with 3 MB/s that start 50 ms apart | 4.0 s | 1.6 s |
| Real processes: 600 to 1,500 commits, and 3 of 4 compute servers at 2 Mbit/s | 32 s in two runs, and 0.8 s in one where the fast server got the lock | 2.4 s and 6.3 s |

**Cost.** A slow worker now delays the pool more often, but by its two parts instead of all. We did not let the others revoke it, since a part with many nodes looks the same, and each revocation loses the progress of that part. At most 16 workers take part, and the commits of a single shard still pass one link. No run had 200 machines.

`roll_forward.rs` has the first row, and a delayed copy of a failed worker, which loses a write with the seeded bug `take-part-without-fencing`.

## What remains

Two faults at once: a second disk drops writes too, or the member with the other copy is evicted before the pool has resumed. Only that member may then have known the lost position. Heartbeats tell all others within 0.3 s.
