# A commit whose cost does not depend on lateness

## Problem

A late insert cost 4.5 to 6 times a prompt one, so a backlog sustained itself. `bench --clock-skew` now produces that state on purpose.
With 12 simulated workers over 2 s, at 600,000 operations per second, the bytes per operation were these:

| Setting | Lookups | Scans | Misdirected | Mailbox | Locks | Commits | Total | Commits per insert |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No skew | 86 | 189 | 17 | 73 | 0 | 75 | 454 | 0.24 |
| Skew | 110 | 259 | 79 | 30 | 132 | 232 | 875 | 0.84 |
| And leaves held for 2.5 s | 114 | 257 | 81 | 60 | 35 | 231 | 809 | 0.84 |
| And leaves cut for their final density | 123 | 350 | 74 | 59 | 35 | 186 | 852 | 0.84 |

We had expected held leaves to restore the batches. They cannot: W writers that are apart put 115 / W inserts into a leaf per visit, each into another block.
So about one commit per insert is unavoidable, and its fixed cost of 11 µs had to go. Holding longer also left 40% of the inserts undelegated, since a late
sender did not know who had the old leaves.

The bytes cannot stay flat either. A block on two replicas with its mark is at least 320 bytes. And readers either miss leaves that split late, or scan sparse ones.

## Decision

| Change | Reason | Rejected |
| --- | --- | --- |
| A batch is evaluated into sorted edits, and then stored | The order rule and the results exist once, for every way to store | A separate fast path for simple batches, which hot keys would always leave |
| A held leaf is only its image | By a count of cache lines, a late insert touches about 7 instead of 35. The leaf takes 6 KB instead of 13. | Keeping the decoded entries, and prefetching all of them |
| Posted commits wait in one queue per memory server | No task or boxed future per leaf | One barrier per cycle, which would wait for the slowest link |
| A leaf is kept until the last writer has passed it | A fixed 500 ms is too short in a backlog, and 6 s would always keep 17,000 locks for the largest depot | One position per sender for all ranges: a slow tail would hold back the fast ones |
| A queue beyond the budget is committed from its lowest keys | In order of arrival a batch has a few senders over a long range | |

**Wrong guess.** A tail was first repacked from the block that overflowed. That is usually its last, whose keys are long, so the blocks before it stayed half full.
Lookups in a slow tail then took 1.41 round trips instead of at most 1.25. The repacking now starts one block earlier.

**A second one.** The larger limit on cached leaves, and a more frequent eviction of the oldest, first applied to a sole writer too. Its emptied leaves then stayed locked and unmerged, and a scan overtook rolling deletes
in 5 of 16 seeds instead of 16. Both now apply only to ranges that other workers write.

## Why one holder fell behind on a cluster

The first explanation was processor time, because the simulator fell behind at 338,000 inserts per second with processors at half speed, and held 700,000 on its noisy network without processor time.
A trace of 200 machines refuted it: the holder was 72% busy at 270,000. A constant round trip of 30 ms then showed the limits in turn, with 64 workers and 600,000 offered:

| Setting | Inserts/s | Limit |
| --- | --- | --- |
| At the start | 91,000 | A link carried one frame of 256 KiB per round trip. No budget made a difference. |
| 4 MiB in flight per link | 186,000 | 1,024 new leaves may lack a downlink. |
| Lowest keys first, and four times those leaves, in a shorter run | 381,000 | A commit has at most 256 leaves. |
| 512 leaves per commit | 486,000 | Not traced. 768 gave the same. |
| 768 leaves per commit, but the 1,024 again | 152,000 | |

## Open

- A tail stays latched while its new leaves and then its backup are written. Staging the next batch meanwhile would halve the cycle.
- 4,096 held leaves are 1.2 s of the largest depot. More need a rollback that skips the nodes without a commit mark.
- The simulator still charges a commit verb the processor time that it took with a task per commit.
