# Mirrors, and the catch-up of a returning server

**Problem.** A move marked the groups that took writes as dirty, and copied them again in batches, each of which stopped all writes and took two epochs. A server of 64 GB needed dozens of batches, or hundreds under
scattered writes. Three modules sized the batches and revoked slow copiers, and a slow link still stopped the writes for 2 to 25 s. A server that had been away for 2 s was reset and filled again.

## Who waits for a copy

| Option | Verdict |
| --- | --- |
| A group takes no write until it is on the mirror, as for a new backup | Not built. Scattered writes would need all groups of all mirrors at once, over the link of one server: 16 GB for 256 shards. Fewer mirrors per epoch would bring the batches back. |
| Writers always write the mirror, and the copier verifies each node afterwards | Not built. It reads everything twice, and never finishes a hot leaf. |
| The copier takes the node locks | Not built. Holders keep theirs, and `add` has no mailbox. |
| The copier reads the backup, and announces each group there | Chosen. The write of a commit and its read of the announcement are ordered with the copy on one server, so nobody waits for commits in flight. |

A commit thus waits only while its own group is copied. The groups in flight start at one per copier, and double while they take less than 100 ms. With four copiers, a link of 3 MB/s held 1.4 s of copies, and the writer lost
its lease. So there are two, and as many more as the pool completes mirrors in 250 ms. Two alone took 7 s for the small catch-up of 48 shards, at the round trips of 200 workers.

With 64 scattered writes pending and 32 workers, in the simulator:

| Link of the new server | Longest time without a write, with batches | With mirrors | Slowest write |
| --- | --- | --- | --- |
| 6.25 MB/s | About 2 s | 0.36 s | 0.39 s |
| 3 MB/s | About 2 s | 0.67 s | 0.69 s |
| 3 MB/s, after a fast start | 16 s or more | 0.65 s | 0.69 s |

Those writes soon all wait for the group in flight, since the loop is closed.

## The change of roles

The locks vanish with a primary, and the other two replicas may differ by a commit. The first design compared them after the change, which needs a further state that evictions and recoveries must understand. Instead one epoch without
writes stays: it rolls back and unlocks the locked nodes, and copies nothing else. So a mirror needs no marks. That work is idempotent, so it has no lock, and the revocation of slow movers is gone.

After that epoch the two replicas are equal and have no lock, so they can also exchange their roles without a copy. That replaced the exchanges of a primary for a backup, which needed free extents: a zone that returns to a full pool
regains its primaries in one round.

With 200 workers, each first ran at least one move, so 48 moves ran 479 times, and that epoch took up to 3 s. A worker now runs its share with a random rounding, and the one that ends the last move proposes at once: 0.6 to 1.5 s.

`add` now takes four epochs for up to 1,024 replicas. In a small pool they followed each other so fast that a write waited for all of them, so the sessions get 400 ms between two planned changes.

## What a returning server has missed

| Option | Result |
| --- | --- |
| A control call that hashes a range | Not built. It would be the most robust, but no one-sided verb can do it. |
| A stamp with the epoch of the last write, for each group | Built first, in the clean word, which writers store anyway. After 5 s of the parcel mix it copied 29 MB for 1.7 MB of new data, of 66 MB on the server. A claim has at most 48 nodes and goes to a random table, so each touches another group. |
| A flag for each node | Chosen: 5.0 MB in the same run, with all lock words and tables. The removal of a commit mark swaps in 1 instead of 0, so it costs no verb. |

The flags are only on the backup that has replaced the server, whose lock words the copy has zeroed. That drops most rules that stamps need: nothing copies them, no epoch is compared, and the primary has none. The price is that a second
change of a shard forgets its stale replica. At first the re-replication also went on when the server returned, until the [early catch-up](early-catch-up.md).

With real processes, the four servers of a zone first returned one by one, in 20 epochs. The rebalancing after each moved the shards of the next ones, which then needed full copies. Now one change admits all that answer, no
rebalancing starts while another stale member is left, and no exchange of roles takes a tracked shard.

## What is checked

An exhaustive model covered the design with stamps and waiting writers, which was not built. Two of its rules remain: read the lock words of the returning server, and zero them only after the copy. The announcement, the flags and the
epoch of a move are argued in their modules. `scenarios/mirrors.rs` and `scenarios/catch_up.rs` break each rule with a seeded bug.

## On real processes

At 4M operations per second, an `add` and a `drain` failed no operation, and neither did a restart of each zone at 1.5M with the redo log. That restart copied 124 bytes per operation, or about 6.5 GB, where the run wrote about 1 GB.
The likely cause is that a pool of 3 GB re-replicates most of a zone within the 5 s of its absence, so this run does not show the gain of catching up.

In about 250 restarts under a light load on a busy host, two had a stall of about 1.7 s that failed some hundred RESP commands. One followed the change that starts a catch-up, and the other came with no change. Neither recurred with the same seed.

A rolling upgrade at 4M operations per second with the redo log failed no operation, and the slowest took 1.3 s. It restarted 12 servers one by one and raised the level of a pool that 0.5.0 had formatted, in 49 s.

## Those stalls are slow syncs

Two equal pools of five servers ran rolling restarts side by side for 10 minutes on a busy host, with six RESP clients. One had its images on the disk of the host, which compilers shared, and one on tmpfs. A probe synced 4 KiB every 20 ms.

| Images | Restarts | Restarts with failed commands | Longest stall |
| --- | --- | --- | --- |
| On the disk | 167 | 1, at the start of a catch-up and just as the probe had its longest sync, of 0.41 s | 1.6 s |
| On tmpfs | 187 | 0 | 0.95 s |

A change of the epoch is a long sequence of steps, each of which waits for a sync: the ballot, the new leases, and the rollback of the old ones. A round of moves is two such changes without a write in between. In the simulator, with one restart under a light load:

| Time of a sync, ms | 1 | 10 | 20 | 40 |
| --- | --- | --- | --- | --- |
| Slowest write without a change, ms | 16 | 205 | 400 | 700 |
| Slowest write of the restart, ms | 60 | 764 | 1,458 | 3,187 |

So a restart stalls the writes for about 75 syncs, and 25 ms per sync explain 1.7 s. No timeout or backoff is involved. On such a disk any write can take a fifth of that time.

A trace with syncs of 20 ms had a slowest write of 58 syncs, and showed no single step to remove. Each step takes two syncs, since it arrives while the log writes the previous block. A worker needs four steps to join an epoch:
it describes the servers, opens its lease, compares the starts and log positions, and retains its slots. A ballot with its installation takes four more, and a round of moves has two joins and one ballot between its last write and the next.
Only the retention could share a step, at the price of a lease recovery for each failed attempt. That would save 4 of the 58 syncs, so we did not build it. A real gain needs moves that keep their sessions.
`a_restart_stalls_no_write_for_1800_ms_if_a_sync_takes_40_ms` is the expected failure.
