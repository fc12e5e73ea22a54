# Batches that only read

## Problem

A batch of reads [split the leaves that it read](bug-read-only-batches-fill-pool.md). It must instead store nothing and block no writer, and still show one moment. Entries and blocks have no versions, and a release must run beside the previous one, whose writers would not maintain any.

## Options

Only the last was built, so the others have no measurements.

| Option | Why not |
| --- | --- |
| Read all keys twice, and compare the values or the checksums | It is wrong. A batch that alternates two keys between two states can give both passes the same mixed result. |
| A version in each block or lock word | A new format, and a cost on every commit. The leaf of a hot tail would still never validate. |
| Change counters in the memory servers | They would serve more than the four verbs, and the wire would change. |
| Lock all leaves, as a direct attempt does | A paused reader blocks writers, readers of popular keys exclude each other, and a hot leaf must be taken from its holder. |
| Leave a token in the lock word of each leaf | Every free value of that word means a lease or an unresolved commit to the previous release. A crashed reader could make a leaf unavailable after a failover. |
| Ask the holder for the stamp of a key | Stamps are times of arrival, and writes are applied in another order. It also needs a new message. |
| A snapshot for every batch | Each suspends all writes for a round trip. |
| **Validate by the clean words, and fall back to a shared snapshot** | |

Writers of both releases already zero the clean word of an allocation group ahead of their first write under each lock, and readers of a slow primary already leave tokens there. So the validation costs writers nothing, and needs no recovery.

## Measurements

Four memory servers, two `serve` processes and both clients shared four cores of a busy host, in a build with `opt-level` 2. One connection read random keys of 200,000 in transactions. The writer was `redis-benchmark -t set -c 4 -P 16` on the same keys, through the other server, and reached 72,000 to 96,000 writes per second alone. The ranges are of three alternating runs.

| Keys | Writer | Median before, ms | After | Writes per second before | After |
| --- | --- | --- | --- | --- | --- |
| 2 | None | 0.14 to 0.18 | 0.19 to 0.32 | | |
| 100 | None | 5.4 to 6.2 | 1.2 to 1.5 | | |
| 2 | Busy | 0.6 to 1.2 | 0.4 | 71,000 to 101,000 | 78,000 to 88,000 |
| 100 | Busy | 7.2 to 8.5 | 3.4 to 9.5 | 24,000 to 26,000 | 41,000 to 79,000 |

A small batch on an idle pool is slower, since it takes four round trips where a direct attempt took two.

## Limits

The clean word covers 256 nodes, so any write to that megabyte defeats an attempt. Old leaves are seldom written, but a small busy pool and the newest leaves of a tail always need the snapshot, once two keys of the batch are there.

No optimistic method can bound its attempts beside a writer of the same keys, so the fallback must either block writers or keep old versions. The snapshot does the second, after a suspension of one round trip. The pause between the snapshots of one worker grows with the number of workers, so that all of them together suspend the writes for about a sixteenth of the time. Its mean is capped at 100 ms, since the batch must finish within its timeout. Beyond that, a memory server itself suspends its writes for at most half of the time.

These snapshots first had the priority of a dump, because one user who keeps 24 snapshots could otherwise fail the transactions of all others. But a batch of large values keeps its snapshot for longer than the pause, so one worker could have several of those that are reserved for dumps. They then had the priority of RESP clients, and now have a [limit of their own](bug-read-only-batches-take-reserved-snapshots.md).
