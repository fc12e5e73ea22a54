# Moving replicas

## Problem

`add`, `drain` and the readmission of a restarted server move replicas under load. The copy count
must never drop, and a planned operation should fail no request.

## Options

**Stop only the writes of the moving shards.** This was built first. A configuration names a batch,
sessions run in it, and writes to those shards wait for the next configuration. It failed as soon as
real engines ran on it. A session cannot close gracefully while one of its writes waits, so each
batch ended with the 300 ms timeout and a forced epoch change. The session took no new request
during those 300 ms, and operations delegated to a waiting holder became unknown outcomes.

**Run each batch between two sessions.** Chosen first. `join` returns no lease in a configuration that has
moves: the joiners copy the batch and advance. Every shard is writable in every session, so sessions
close in a few round trips. A pause of eight stalls between batches bounds the lost time.

One add and one drain under load, simulated with 4 engines and 16 MiB servers, 8 seeds:

| Design | Unknown outcomes per run | Failed sessions per run | Duration |
| --- | --- | --- | --- |
| Stop the moving shards, batches of 16 | 2 to 29 | 6 to 8 | 0.9 to 1.6 s |
| Between sessions, batches of 32 | 0 | 0 | 0.3 to 1.1 s |

With real processes on a machine at load 48 on 32 cores, a 512 MiB server at 45% took its share back
in 1.9 to 4.0 s and four batches. The longest request took 74 to 188 ms, and none failed.

**Run each batch in sessions that only read.** This replaced the previous design, whose reads stopped for
every batch. No write starts in such an epoch, so ending it costs no unknown outcome. The
[failover entry](failover.md) has the figures.

**Mirror writes to the target.** Not built. Commits would write the target, then the backup, then
the primary, and a shard would take writes again as soon as its copy is complete. A whole drain
would then take two or three epochs and stop nobody, where 64 GB now takes about 500 batches. It
needs a third replica in the commit and rollback paths, and a repair of the nodes whose locks vanish
when the primary moves. It [has since replaced](mirrors.md) the batches.

## Moves under a backlog

After a pause of 3 s at peak load, the server was readmitted while the backlog of its eviction was still there. Each batch
ended every session on top of that backlog, and it never cleared. Workers now report a backlog in the word that reports their
drain, and a readmission or a batch waits for those reports to go.

| Cluster | Longest wait | Lowest second after the recovery, as a share of the earlier rate |
| --- | --- | --- |
| 32 cores, 7M ops/s | None | 37 and 43%. At 6M it never was back to 80%. |
| The same, with the first changes to the copies | 8 s | 33 and 45%, and 44% at 6M |
| The same, with faster read and write paths | 40 s for a readmission | 101% in a run that ended before the moves. 90% at 6M, with moves from 12 s on. |
| 8 cores, 1.7M ops/s, three runs each | None | 96 to 98%, rebalanced after 7.6 to 8.1 s |
| The same | 40 s | 95 to 98%, rebalanced after 7.6 to 9.6 s |
| 32 cores, 7M ops/s, one build with a switch, three runs each | None | 70, 65 and 59% |
| The same | 40 s | 104, 104 and 99% |

So the deferral gains nothing where a backlog clears in 2 s, and keeps the rate where it does not. The switch is `DEFER` in the
[experiment on failovers](failover.md#the-order-of-resumption). The limit of 8 s
failed. That build completed a flat 6M ops/s under a backlog, so the readmission was forced at 13 s, and the rate fell to a third.
The later build completed 8M, and its backlog took 10 s to clear. No limit at all would leave an overloaded pool without a reserve
for good.

A batch still raises p99 to 200 to 700 ms for a second or two at that load. Larger batches would stop the writes for longer, and a
change of the batch size would make workers of two versions compute different configurations.

## Locks that vanish with a moved primary

A crashed commit leaves a locked node whose backup is ahead. Moving the primary drops the lock, and
with it the only record that the replicas differ. The first plan was to wait until every older lease
is recovered. That needs a running engine, and a recoverer can itself crash while it holds the lock.
Instead the copier reads the lock words of the old primary and writes each locked node to the
backup. The seeded bug `move-without-rollback` leaves unequal replicas.

## New shards

Appending a shard whose backup is still to be zeroed would give it a single complete copy, and the
loss of that server would stop the pool. So new shards are staged, both extents are zeroed, and a
later configuration appends them. Extents that were never assigned are known to hold zeros and are
skipped, which also keeps re-replication proportional to the used nodes.
