# Backpressure of the log: a write rate that the workers follow

## Problem

A checkpoint frees its part of the ring only when it ends. Writers ran at full speed until the ring was full, and then every frame waited for the rest of the checkpoint. With 8 GiB on a
disk of 100 MB/s that took over 10 s, and workers take 500 ms of silence for a loss. So [plain writes](bug-full-ring-evicts-healthy-servers.md) and [copies](bug-copy-evicts-its-target.md) evicted healthy servers.

The hard part is that lookups and heartbeats share a connection with writes, and a connection runs in order. Whatever the server holds back, it also holds back the reads behind it.

## Options

| Option | Result |
| --- | --- |
| A larger ring | Not built. It moves the limit, and lengthens the stall. |
| Free the ring during a checkpoint | Not built. A replay needs every record since the oldest unwritten change, so pages would have to be written in the order of their first change. The writers would still need a limit. |
| Delay confirmations | Not built. Control calls and heartbeats wait for confirmations, and so do lookups whose stamps collide. |
| Let frames that change data wait for the progress of the checkpoint | Built, as the second limit. It ends the evictions by itself: workers of the previous release, which know nothing else, had none, and their rings reached 98%. But a read waits for all writes ahead of it, of all workers. |
| A window of running writes that follows the delay | Not built. The server answers at once, so a window limits no rate, and any delay of the network would shrink it too. |
| The server computes a fair share | Not built. It needs the speed of the disk, the number of writers, and how a write is spread over the servers. |
| **A rate that falls exponentially with the excess over a grant** | Chosen. It has no state and needs no estimate: the excess settles where all writers together fit, for 1 or for 1,000 of them. Writes wait in the worker before they post a verb. |

The rate travels in a field of the notice that was always 0 and that no release reads. So the wire version stays, and both mixtures with the previous release ran on real processes.

Three details came from thinking the loop through:

- Throttled writes arrive evenly, so each would get a block of its own, padded to 4 KiB. The log writer therefore pauses for up to 16 ms after a small block while it is beyond its grant.
- A worker that waits for its rate sends nothing, so it would learn of a higher rate only with its next heartbeat. The server pushes a notice when the rate has doubled.
- 16 MiB of unsynced records take 670 ms at 25 MB/s, which is silence without any full ring. That limit now follows the measured disk, and long syncs of large blocks lower the rate too.

The first version had a gap: if only the writes of a checkpoint hung, the log went on, the rate fell towards 1 KiB/s, and the server held back the whole pool without ever being evicted.
The log writer now stops while the writers are limited and the checkpoint has written nothing for 3 s. An independent, model-run test found the same gap.

Writers that follow no rate, such as a range delete, drove the rate to its minimum and so starved those that do. The workers now keep 1 MiB/s among them, and queue with the others at the second limit. Lookups then still took up to 0.54 s beside a range delete, so those follow the rate too. A busy worker of the previous release starved the others in the same way, so the rate applies from format level 5 on.
The least limit on unsynced records was first 2 MiB, which a simulated disk of 4 MB/s needed 500 ms for. It is now 256 KiB, and 100 ms of the disk.

Workers still suspected such a server in 7 of 24 seeds, so that was not the main cause. A waiting frame was released when the log made room, lost that room to another connection, and waited again without a notice. It now
gets one. In 2 of 32 seeds a suspicion remained, because the test made a disk slow at once: the limit that the fast disk had earned permits one long sync. With disks that are slow from the start, 40 of 40 seeds have none. The tables below precede these changes.

## Measurements

All ran on four cores of a shared machine with a load average of 40 to 100, in the development profile. A preloaded `pwrite64` limited the bandwidth. In the runs with 8 GiB it also discarded the bytes, so that four images fit the machine.

| Four servers of 8 GiB with 4.5 GiB each, 100 MB/s, one run each | Before | After |
| --- | --- | --- |
| 100 s of random updates and values of 60 KB: epochs without a fault | 8 | 0 |
| Failed writes, and failed lookups | 35,389 and 44 | 0 and 0 |
| Longest lookup on the compute server that writes | 1.54 s, its timeout | 0.04 s |
| Acknowledged small and large writes | 984,780 and 62,031 | 1,181,000 and 90,750 |
| Re-replication after a `SIGKILL` | Not run | 41 s, with lookups of at most 0.07 s |
| Readmission of that server, empty | Not run | 93 s, with lookups of at most 0.03 s. Its disk wrote 8.6 GB, which takes 86 s. |

| Four servers of 1 GiB, 8 workers, 48 MB of large values outstanding for 30 s | Before | After |
| --- | --- | --- |
| 100 MB/s: acknowledged and failed writes, longest lookup, epochs | 41,198 and 1,102, 1.11 s, 4 | 47,100 and 0, 0.13 s, 0 |
| 25 MB/s, at which that queue exceeds the timeout | 11,646 and 3,604, 1.54 s with 16 failures, 15 lost sessions | 12,158 and 3,442, 0.42 s, none |

| Unlimited disks, alternating runs | Before | After |
| --- | --- | --- |
| Values of 60 KB per second, 256 MiB on tmpfs | 2,417, 2,390, 2,455 | 2,927, 2,577, 2,327 |
| The same on the disk of the machine | 1,832, 2,637, 3,437 | 2,142, 2,915, 3,127 |
| Thousands of small updates per second, on tmpfs | 90, 109, 117 | 105, 110, 107 |
| The same on the disk | 114, 140, 143 | 121, 131, 225 |
| Seconds for a restore of 785 MiB, on tmpfs | 7.3, 7.7, 7.4 | 8.2, 7.4, 8.0 |

No worker was throttled in the first four rows, which the processor limited. The noise exceeds the differences. A disk of several GB/s that is itself the limit was not measured.

The final code repeated the run with 8 GiB without a false eviction or a failed lookup: 1,173,000 small and 88,000 large writes, lookups of at most 0.06 s, and the same 41 s and 93 s. On the disk of the machine it took
3,170, 3,445 and 3,575 large values per second against 3,300, 3,055 and 3,667 before, and 172, 173 and 190 thousand small updates against 172, 175 and 186.

## Cost

- One member with a lagging disk slows all writes of the pool, also those to other members.
- During a checkpoint the writers get about two thirds of the sustainable rate, and between two checkpoints more.
- A checkpoint is paced to end at 75% of the ring instead of 80%.
- A disk whose syncs take over 50 ms can get as little as 256 KiB per sync instead of 16 MiB.
- Merges and repairs do not follow the rate. Only the second limit holds them back.
