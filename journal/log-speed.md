# The speed of the redo log

## Problem

With `--durable`, 12 memory servers on one disk had an insert p99 of 116 to 1,540 ms at 5M ops/s. The aim is 80% of the rate without the log, at a p99 of 25 ms.

## The disk is not the limit

These are writes with `O_DIRECT` and `O_DSYNC` from a C program, on the virtual disk of an idle machine with 32 cores.

| Writers and size | Syncs per second | MB/s | p50/p99 in ms |
| --- | --- | --- | --- |
| 1 of 16 KiB | 5,700 | 91 | 0.17/0.28 |
| 12 of 4 KiB | 25,000 | 100 | 0.46/0.92 |
| 12 of 64 KiB | 18,000 | 1,150 | 0.64/1.3 |
| 12 of 256 KiB | 7,700 | 1,980 | 1.5/2.8 |
| 12 of 64 KiB, beside 300 MB/s in writes of 512 KiB | 12,400 | 790 | 0.82/2.4 |

At 5M ops/s the logs wrote about 290 MB/s and the checkpoints 120, so the disk would carry over 13M. The first lap of a ring writes up to twice as much, since it also writes zeros ahead.

## The cores of the memory servers are

Each row is one run of 5 s, with only the first change below. The host had other tenants during the rows with 26 compute servers, so even the first of them was slow.

| Compute servers | Log | Completed of 5M | Insert p50/p99 in ms |
| --- | --- | --- | --- |
| 26, pinned, which leaves 6 cores | None | 5.0M | 10/122 |
| | On tmpfs | 5.0M | 20/47 |
| | On the disk | 2.7M | Overload |
| 20, pinned, which leaves 12 cores | On the disk | 5.0M | 11/47 |
| 16, not pinned | None | 5.0M | 5.6/10 |
| | On the disk | 5.0M | 19/48 |

The log writers take 1 to 1.4 cores, at about 80 µs per block in a virtual machine, and the checkpoints 0.2. A provisional reply also costs a notice. Six cores were already full without those.
Each writer then waited about 0.3 ms per block for its core, and a turn of an event loop, after which it sent its notices, outlasted a sync.

The protocol multiplies such a delay. In the simulator, each millisecond of a sync added 9 ms to the median insert. A step waits for the block in flight and then for its own, and a delegated insert has
five such steps: the poll of its holder, the previous commit of its leaf, the backup, the primary and the poll for its answer. A split adds one. From about 3 ms per sync the workers reach their limit on running writes, and the rate falls.

## Changes

| Change | Gain by itself |
| --- | --- |
| A record has only the words that a `WRITE` changes | 250 instead of 340 MB/s at 2.75M ops/s in overload. It changed no latency, since the bytes are not the limit. |
| A holder reads its requests, and stores their offsets, without waiting for the log | In the simulator at 7M ops/s, the insert p50/p99 fell from 16/27 to 14/23 ms with syncs of 1 ms, and from 41/94 to 31/65 ms with 3 ms. Without a log it is 7/11 ms. |
| An event loop sends notices between two connections, and not once per turn | Not measured by itself |

The simulated runs are `farleaf-sim --workload parcel-mix --rate 7M --entries 2M --ramp --warmup 150ms --duration 200ms --processor-time 100 --sync-time 1ms`.

| Not kept | Result |
| --- | --- |
| At least 1 or 2 ms between two blocks | The wrong guess was that small blocks waste the disk and the cores. A block per millisecond saved a tenth of the writers' time. The insert p99 fell from 47 to 28 ms in one layout and rose from 48 to 426 ms in another, and the overload remained. |
| Use an answer as soon as its own bytes are durable | Not built. Under load nearly every poll has an answer that is not, and would wait as it does now. |
| Write the primary before the backup is durable | Not built. A reader could see a write that a power loss and the loss of one disk then erase. |

## With overlapping commits, the disk is the limit

Since the [commits of a tail overlap](overlapping-commits.md), 20 pinned compute servers complete 6M ops/s at an insert p99 of 9.1 ms with the logs on tmpfs, and 8.5 ms without a log. So neither the protocol nor the cores limit that rate.

On the virtual disk the same rate had a p99 of 28 ms for 2 s. For 15 s on 100 million entries, on another host, it had 630 ms. That disk wrote 345 MB/s in 11,800 requests per second, and 500 to 1,000 syncs per second took over 6 ms,
most of them during a checkpoint. With at least 1 ms between two blocks the figures were 400 ms, 355 MB/s and 11,400 requests.

These are three alternating runs with steps of 4 s on 30 million entries, without LTO. The first of each cell had the quietest host, and in the last of the second row the host withheld a fifth of the CPU time.
Twelve writers of 32 KiB reached 370 to 475 MB/s on that disk right after each run.

| Insert p50/p99 in ms | 3M | 4.5M | 6M |
| --- | --- | --- | --- |
| `61bf19a` | 7.9/23, 12/31, 13/31 | 9.5/24, 15/36, 15/38 | 15/40, 18/47, 35/71 |
| `00bc2dc` | 7.2/31, 8.0/27, 15/51 | 8.7/37, 10/27, 55/124 | 10/61, 12/40, overload |

So the median has fallen on a quiet host, but the p99 has not, and the aim is missed. Fewer bytes would help most: a checkpoint writes every new leaf a second time, and the first lap of a ring adds its zeros.

## Measured in one run, the disk is not the limit either

`scripts/measure-log` samples the disk and the threads during each step, and then times 12 writers on the same disk. The conclusion above was wrong for the three hosts of these runs: with idle cores their disks carried far more than the pool needs.

| 12 writers of | MB/s | Syncs per second | p50/p99 in ms |
| --- | --- | --- | --- |
| 32 KiB, over ten runs | 500 to 820 | 15,000 to 25,000 | 0.46 to 0.74 / 0.9 to 1.7 |
| 256 KiB, over the same | 1,460 to 3,090 | 5,600 to 11,800 | 1.0 to 2.1 / 1.7 to 3.7 |
| 32 KiB, beside 32 busy loops, on a host with other tenants | 189 | 5,800 | 0.84/12 |

The last row is what the benchmark meets, since it keeps every core busy. It includes the waits of the writers for a core.

An insert logs 150 bytes for its two copies, in the simulator at 8M ops/s: 62% in the tails, 35% in new leaves, and the rest in lock words, tables and positions. Padding adds about 15 and checkpoints about 70.

These are single runs without LTO, with `--pin` and 12 memory servers. The cores are those that ran, of the event loops and the log writers.

| Compute servers, log | Rate and time | Insert p50/p99 in ms | Log + pages in MB/s | Cores | Withheld by the host |
| --- | --- | --- | --- | --- | --- |
| 20, none | 7M, 3 s | 5.3/9.3 | | 9.4 | 0 |
| 20, disk | 6M, 3 s, twice | 9.0/44, 9.3/31 | 340 + 115 | 9.1 + 1.4 | 0 to 0.1 |
| 20, disk | 7M, 10 s | 18/97 | 364 + 175 | 8.4 + 1.3 | 0.4 |
| 20, disk | 8M, 10 s | 28/98 | 370 + 163 | 7.7 + 1.2 | 0.7 |
| 26, none | 6M, 3 s | 4.2/121 | | 5.9 | 0.3 |
| 26, tmpfs | 6M, 3 s | 16/38 | | 5.0 + 0.8 | 0 |
| 26, disk | 6M, 3 s | 42/86 | 261 + 197 | 4.5 + 1.2 | 0.1 |
| 20, disk, `573d250` | 6M, 60 s | 16/348 | 283 + 141 | 9.2 + 1.0 | 0.1 |
| The same | 5M, 60 s | 27/573 | 212 + 115 | 8.7 + 0.8 | 1.4 |
| The same | 4M, 60 s, twice | 16/3,870 and 58/2,460 | 205 + 105, 157 + 100 | 7.6 + 1.1, 6.1 + 0.9 | 4.0 and 6.6 |
| The same | 8M, 60 s | Overload at 5.5M | 150 + 100 | 5.8 + 0.7 | 6.1 |

All runs of 60 s fell on a host with busy tenants, so they show the sensitivity and not the best rate. Just before them, that host saturated at 11.6M ops/s without a log. Short steps overstate the p99, since ranges move after each rise of the rate.

| Tried | Result |
| --- | --- |
| Write no checkpoint pages at all, as a bound for any saving of bytes | Insert p50 9.6 instead of 9.3 ms at 6M. So a format in which a checkpoint adopts new leaves from the log, which would save 30% of the bytes, was not built. |
| Pages in a file of their own | 9.5 ms: no gain |
| LZ4 or Zstandard on the blocks | They save 9 and 13% of the bytes. Not built. |
| A time slice of 100 µs for the log writer | 9.3 ms: no gain |
| A real-time writer with 1 ms between blocks | 11.7 ms, with two fifths fewer requests and the same CPU time |
| Hold each reply until it is durable, instead of a notice | 13.6 ms, and 1.3 cores less in the event loops |
| Event loops that always yield, never yield or never spin, with 26 compute servers | 35 to 48 ms against 42. The guess had been that two loops on a core stop yielding to each other. |
| 22 or 24 compute servers without `--pin` | 30 ms at 7M, and an overload |
| Kept: a checkpoint waits on a condition variable and not in sleeps of 1 ms, writes a dense batch without waking other threads, and a block wakes each event loop once | Those threads waited for 0.2 to 0.9 cores instead of 0.6 to 5. No gain in latency was shown. |

**What stands in the way.** The aim of 8M ops/s at a p99 of 25 ms is missed. The memory servers need about 9 cores with the log, and the other 20 to 23 are full at 8 to 9M even without it. With every core busy a block takes 0.7 to 1 ms, and an insert waits for about nine
of those, so its median alone exceeds 25 ms at 8M. One of the five steps could go: most answers are written after their commit is durable, and need neither a stamp nor the rest of their frame. That is not built.
