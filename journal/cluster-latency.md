# The latency of 200 compute machines

## Where does a worker on a virtual machine spend its time?

On [200 machines](cluster-holder-windows.md), the median worker used 55% of a core for 75,000 operations per second. That is 7 µs per operation, against 2 µs on one machine, and the holder of the
largest depot had too little time left. Timers, wake-ups and the network cost more on those machines than on ours, so only a profile there can show the cause. 16 compute and 24 memory machines with two cores each suffice,
if the pace is fixed at the 26 ms that 200 workers choose.

| 1.2M operations per second on those machines, commit `61bf19a` without LTO | Turns per second and worker | CPU of the median worker | Insert p99 |
| --- | --- | --- | --- |
| The generator sleeps for 100 µs, as by default | 4,200 | 44% | 299 ms |
| It sleeps for 3 ms | 1,100 | 32% | 178 ms |
| 100 µs, and one depot has 310,000 inserts per second | 4,100 | 42%, and 79% at its holder | 303 ms |

**We expected the frames to be the cause, and they are not.** A worker sends 1,150 frames per second, and the kernel takes a fifth of its time. A quarter goes to the turns in which the generator submits about 18 requests
that then wait for the pace. The remaining profile is flat, with no function above 4%, which suggests cold caches and slower processors. The holder of the large depot was not short of processor time. It was in the commit of a
split for 94 to 100% of each second, so its rate depends on the round trips of the servers that get its new leaves.

A generator now sleeps for at least a 25th of the pace of its links, which is 1 ms on 200 machines and changes nothing on one.

## Does placement by delay keep the rate through a failover?

In the [last run](cluster-holder-windows.md#the-kill), two or three servers had round trips of 100 ms after the kill, at half of the bytes that others carried. The simulator recovers from that once
[new nodes avoid delayed servers](placement-by-delay.md). But its servers are slow in the ways that we have guessed, and real ones slow down only under the load of all 200 workers. So we run 200 and 24 machines, on a fifth of the entries,
at 15M, at 12M with a kill, and at 20M.

The first attempt measured nothing, since our script ran `init` before the last memory server listened.

The second ran commit `fc37da1` with the placement, without LTO and without the redo log, on 600 million entries. Each step took 40 s after 10 s of warm-up, and the generators slept for 1 ms. No judged answer was wrong, and there was no final scan.
The hosts were calmer than in the last run: the median link had a round trip of 3 ms, and the slowest 4 to 35 ms. So this run does not separate the gain of the placement from that of the machines.

| Offered | Completed | p99 of lookups, inserts and scans, ms | Failed attempts | Bytes per operation |
| --- | --- | --- | --- | --- |
| The traffic model, 15M for 8 s | 15.0M | 446, over 1,000, 394 | | 416 |
| 15M | 15.0M | 56, 139, 70 | 0 | 421 |
| 12M, and a kill in second 18 | 12.0M | 69, 655, 85 | 98,000 | 464 |
| 20M on the 23 remaining servers | 19.9M | 95, 5,898, 122 | 5.0 million | 466 |

**The failover ended.** The second of the kill completed 10.3M operations and the next 13.0M. The p99 was back after 4 s, and the redundancy after 15 s. No write took 2 s, but about 30 reads took 3 to 4.1 s. The lookups among them had 200 to 250 round trips.
While shards are copied, a reader follows a chain of leaves without asking the holder, and it never read an uncached parent again. It now does after every 24 misses, which cut such a lookup from 4.1 to 1.3 s in the simulator.

**One compute machine stalled** in the warm-up of that step. It lost over half of its time to its host for 5 s, and all of its links had 45 to 90 ms. Its waiters revoked its lease, so 22,000 writes had an unknown outcome.

**At 20M only the largest depot fell behind.** Its holder served 400,000 inserts per second at 55% of a core in the first step. Offered 530,000, it handed the tail off, and its successors made 20,000 to 37,000 commits per second for 260,000 inserts.

## Does that hold at the full size?

The target needs 3 billion entries, 60 s, the default build and a final scan, and the code now has overlapping commits of a tail and a cheaper takeover. We run that on 200 and 24 machines, with a kill at 12M.
The same machines then show, on 300 million entries, whether the redo log and 12 memory servers carry the load. Neither has run with 200 workers.

**It does not.** These are single runs of `3b8b3b6` with LTO and the default settings. The traffic model at 15M had a p99 of 70, 194 and 62 ms on these machines.

| Pool | Offered | Completed | p99 of lookups and inserts, ms | Failed attempts | Bytes per operation |
| --- | --- | --- | --- | --- | --- |
| 24 servers, 3 billion entries | 15M for 60 s | 14.96M | 76, 6,554 | About 5.6 million | 472 |
| The same, and a kill in second 25 | 12M | 9.6M in that second, then at least 11.9M | 78, 1,966 | About 300,000 | |
| 24 servers with the redo log, 300 million | 15M for 40 s | 15.0M | 195, 7,537 | 4.1 million | 479 |
| 12 servers, 300 million | 12M for 40 s | 9.9M | 10,500, 18,600 | 14.4 million | 670 |

**The largest depot has no headroom.** Its holder served 400,000 inserts per second at 70 to 85% of a core. From second 11 its links had episodes of 26 to 89 ms, it fell to 200,000 to 260,000, and it lost its lease in second 22.
The successor stayed at 90% of a core, made 12,000 to 28,000 commits per second for about 300,000 inserts, and never caught up, since the repeated inserts are late. A million writes exceeded their timeout of 10 s.
Holders were revoked in seconds 12, 18, 22 and 47. This was the first run in which any old write counts against a paused holder, and we cannot exclude that this rule added revocations.
So the next step is the cost of late inserts, or several holders for one range.

**The failover kept the rate.** The p99 was back after 12 s and the redundancy after 15 s. The slowest operation took 5.4 s.

**With 12 servers the links were full,** at round trips of 60 to 90 ms, and 198 generators stopped.

No judged answer was wrong. Scans of the 3.54 billion entries, and of the 508 million with the redo log, found every acknowledged write.
The scan of the 12 servers reported 311 missing writes. Our script ran it without `--after`, which it needs after generators have stopped, and 1.25 million writes were unacknowledged. So it is not valid, and that pool is unverified. The pool is gone, so only a new run can exclude a loss.
