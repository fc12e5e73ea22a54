# Catching up during the re-replication

**Removed again.** Commit `bcab2b16` has the code. An independent, model-run test of the operator's tools found three faults in it, none of which the release before it had:

- **A pool of one member.** An eviction also removed the returning server, but the vote had counted that server toward the majority. Of three servers only one stayed, and the loss of its disk destroyed the pool, although the other two had every key.
- **One copy for minutes.** The superseded copies waited for all mirrors, which have no bound on their duration. With 100 ms of delay on the returning server, 41 of 95 shards were still degraded after 150 s, against 8.6 s without it.
- **An unreadable proposal.** The flag in `Change::CatchUp` changed the bytes of a stored proposal, so a catch-up that the previous release had chosen stopped every worker.

Each had a local fix. But all three came from a member that is also a former member, and a shard with two transfers, which every rule of membership had to know of and which the random seeds never reached. A readmission again waits for the re-replication, which costs the times in the first row of the table below. The tests are `a_server_that_returns_during_its_re_replication_never_leaves_one_member` and `changes_keep_the_bytes_of_level_4`. The rest of this entry describes the removed design.

**Problem.** A server that was away for 5 s was said to copy 3 times what had been written meanwhile in the simulator, and 6 times on real processes. Both figures mixed three things: the nodes that the server
gets, the lock words that are read to find them, and the re-replication during its absence. A larger pool showed the real fault. A readmission waited for the end of the re-replication, so the pool always copied the whole
server, and the catch-up then had to cover up to 30 s of writes. Four servers of 3 GiB on real processes replaced all 144 replicas, and began the catch-up 9 s after the return.

## Options

| Option | Verdict |
| --- | --- |
| Make the returned server the backup at once, and read the flags from the one that it replaces | Not built. The writes since the eviction would have one copy until the catch-up ends. |
| Give back only the shards that have taken no write | Not built. That is known only after the epoch has ended. |
| Delay the re-replication after a planned stop | Not built. It trades redundancy for bytes, and does nothing after a crash. |
| Keep both transfers, with announced copies as for other mirrors | Not built. The announcement needs the copy word of the backup, which its own transfer still uses. |
| Keep both transfers, and let a group take no write until it is on both targets | Chosen. [Mirrors](mirrors.md) rejected this rule for their size, but a group catches up with a few nodes. |

The mirror is then copied from the primary, which cannot change. The flags of the backup count only for the groups that it has. The background copies to the backup stop, and resume if the moves have not begun 5 s
after their proposal, since that change can wait for scratch slots whose leases wait for writable shards.

The change is proposed only if it makes every remaining copy unnecessary. So the servers of a zone return together, and no epoch mixes useful and superseded copies.

## Traps

These were found by reading the code before the first run.

- **The extents of the returned server look free.** An eviction cancels the catch-up, and would give them to new backups, while a recovery still takes them for former replicas. Reserving them would have needed a second
  kind of used extent in the placement. Instead, every eviction and recovery also removes the returned server.
- **A recovery refused that server afterwards,** since its epoch was above that of its first eviction.
- **A complete backup must keep its transfer** while the mirror exists. Otherwise the next epoch would look for announcements that nobody has made, and skip the mirror.
- **A rollback did not wait for its group** if the former member was the primary. A session that knows no complete group would skip the mirror, which may have the interrupted commit.

The random seeds never reach this state, since their pools are copied within the 1.5 s that a readmission waits. `early_returns.rs` has random runs with larger servers and six kinds of fault, which passed with 60 seeds each. Their usual 8 seeds do not notice if the returned
server stays after an eviction, so a unit test of the change checks that.

## Results

| Run | Ready after the return | Replicas replaced | Nodes sent to the server | Its share of the new data |
| --- | --- | --- | --- | --- |
| Real processes, 4 servers of 3 GiB, 150,000 ops/s, before | Over 9 s | 144 of 144 | Not measured | 4.4 MB |
| The same, after | 1.9 s | 66 of 144 | 6.8 MB | 4.4 MB |
| Real processes, 5 servers of 6 GiB, 2M ops/s. The server took 6 more seconds to load its image. | 5.1 s | 149 of 306 | 41 MB | 97 MB |
| Simulator, 4 servers of 8 GiB, 300,000 ops/s | 2.3 s | Under a third | 1.8 MB | 7.6 MB |

Each row is one run, with an absence of 5 s. For real processes the time ends with the move, and the last column is computed from the rate. The server can get less than its share, probably because new nodes go to groups that are writable.
At low rates the tails and the allocation tables add to it.

**What is left.** A catch-up reads the lock words of the returned server and of the complete groups of the backup, and the move those of the primary. That is up to 0.6% of the capacity, or 400 MB for 64 GB, and is
more than the nodes unless the write rate is high. A summary word per group would save only the second of the three. The re-replication during the absence is no waste, since nobody knows that the server will return.
