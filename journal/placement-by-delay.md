# New nodes avoid delayed servers

## Problem

On [200 machines](cluster-holder-windows.md#the-kill) the pool caught up after a kill, and then fell to 8M of 12M operations per second for good. The bytes of each link show why.
Most servers carried 300 to 550 MB/s at round trips of 5 to 20 ms. Three were full at 200 to 300 MB/s, with 80 to 130 ms. Their reads waited and filled the generators, which fell behind unequally. Late inserts then left
sparse leaves, and a scan took 650 bytes per operation instead of 260.

No worker avoided those three. A [verdict](slow-servers.md) needs 2 s without copies, spares the busiest member, and is limited to one member in eight. Three other servers had verdicts already.

## Decision

Most reads go to nodes that are a few seconds old, so the placement of new nodes decides the load of a link. A member whose round trip is above twice the median and 10 ms is *delayed*, and gets no new nodes.
That needs no diagnosis and no memory: a member that is prompt again gets nodes again, so it settles at the load that it can carry. It applies during copies too.

Tails leave a member that stays delayed, one at a time. A holder hands off its tails once its home has been delayed for 12 intervals.

With tails that left from 0.8 s on, the simulator ran 32 workers with the pace of 200, 12 servers and 400,000 operations per second, on three seeds.

| Variant | Three servers stall for half of the time, and one has half of the speed: insert p99, ms | A server is killed, and two then have half of the speed: seconds until the p99 is below 250 ms |
| --- | --- | --- |
| Before | 348, 356, 450 | 9, 7, 9 |
| Delayed above 2.5 times the median | 425, 745, 167 | 5, 4, 4 |
| **Above twice the median** | 82, 88, 84 | 4, 4, 5 |
| 2.5 times, and a delayed member is treated as one with a verdict | 1,458, 1,228, 1,359 | Not within 11 s |

In one of the runs with twice the median, the p99 rose again to 655 ms for three seconds. On a fourth seed, the old code never recovered: the largest tail stayed on a full link, and the p99 grew to 3.4 s.

## When tails should leave

[200 machines](cluster-latency.md) ran with those 0.8 s. Most servers were delayed for only a second or two, and the 33 relocations of one such episode raised the p99 from 90 to 393 ms.
The handoffs that followed them cost more than the relocations did. The empty rest of a relocated tail kept its average load, so its holder seemed to have two ranges, and handed the new one off. It now forgets that load.

Tails also wait for 16 checks now, which is about 3 s. With 200 simulated workers on full links, the p99 of the sixth second after a failover was 385 ms with 4 checks, and 279 ms with 16.
That costs something where a third of the servers stall for good: the p99 of the seconds 7 to 13 was 81 to 850 ms with 16 checks, and 81 to 390 ms with 4.

## What failed

- **One kind of avoidance.** A delayed member then loses all of its tails at once, and its reads go to the backups. The load moves to the next member as a whole, and never settles.
- **No relocation of tails from delayed members.** That was as good after a kill. With four stalling servers the insert p99 was 255 ms instead of 159.
- **A commit cycle of a third of the pace,** for a shorter wait at the holder. It doubled the commits, and the insert p99 rose from 81 to 93 ms.

## A slow worker with a backlog

A worker with a proxy sent it every write whose holder it did not know. The proxy locks the leaf, which needs a new echo, so it declines the write and keeps the leaf for the retry. It keeps only about 1,000 leaves, so the writes of a
longer backlog were declined again and again. In the simulator, such a worker completed 4,000 operations per second in an idle pool, with 24,000 declines.

A worker with more than 1,024 pending requests and at most 250 ms of delay on its links, and without pauses, now commits those writes itself. 6,000 of them take 0.85 s at 70 ms of delay, instead of 3.5 s.

- **Never using the proxy below 250 ms** let a sequential slow writer keep a near one from its leaf.
- **A window that does not grow by declines** gained a quarter at 300 ms of delay, and broke the time bound of a write above the watermark. A backlog at such a delay still drains slowly.

## The ablations that we expected to allow a deletion

Verdicts, reads of backups and relocation all stay. [Each is needed](slow-servers.md#whether-each-part-is-needed) for a server that is slow without load, since its old nodes are still read.
On 200 machines the backups served 300,000 reads per second, and 15% were repeated.
