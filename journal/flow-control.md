# Flow control for each link

## Problem

224 virtual machines completed less than one machine did. A trace of the limits showed why: the workers were a quarter busy, and throttled themselves.

- The [read window](overload-control.md) was one limit for all links, and followed the queueing delay of the slowest. That link kept 25 to 40 ms
  even at 4 MB/s, because its host gave the server little processor time. The window fell to 160 to 570 of 4,096 reads, and the pool completed 0.9M
  to 2.5M of 15M operations per second.
- The workers then fell behind by different times, and [lockstep](lockstep.md) cut their limits to a tenth.

Nothing in the product showed either, so the queues and the links are now in the metrics and in the timeline of `bench`.

The simulator reproduces the collapse if a third of the servers stall for up to 110 ms at a time, for half of the time (`--network noisy`). Each worker is
offered 75,000 operations per second, and the links are less than a tenth full.

| Workers and servers | Completed | Highest p99 | Trace of the median worker |
| --- | --- | --- | --- |
| 8 and 12 | 77% | 1.2 s | |
| 24 and 24 | 34% | 7.3 s | 31,000 reads wait for admission, and 700 run. The median link has no queue. |

## Requirements

1. A request waits only for the links that it uses. The only limit on all requests together is memory.
2. A delay that does not fall with the load is no reason to send less.
3. In a real overload, the queue at a server stays short. A commit takes several dependent frames, and at 250 ms per frame
   [the tree fell behind](overload-control.md).
4. A request that expires in an overload has cost nothing.

## Options

### Where a request waits

| Option | Verdict |
| --- | --- |
| Constant limits, and no flow control | It passes the stalls. In an overload, 200 workers queue 50 MB at one server, which breaks the third requirement. |
| A second queue in the link for reads, which other verbs pass | It covers every reader at once. But a read is routed long before it leaves, so its tail has split by then. An expired read is still sent, and the second read of a scan waits behind all first ones. |
| Priorities in the memory server | On virtual machines the queue is in the network in front of the server. |
| **The link says whether it has room, and optional work waits before it is posted** | A connection stays one ordered queue. Commits, mailboxes and control calls never wait, and find at most a window ahead of them. |

### What congestion is

| Signal | Verdict |
| --- | --- |
| The mean queueing delay | It cannot tell a stall from a queue. This was the fault. |
| The slope of the delay against the bytes in flight | One of 200 workers does not move the delay. |
| A window that is a fixed function of the delay | It is fair, but a server with a constant delay keeps a small window for ever. |
| **The least delay of the recent frames** | A queue delays every frame, and a stall only some. This is the rule of CoDel. |

A delay that remains when the window is smallest is not caused by bytes, and becomes part of the distance.

### Which server confirms a read

A read of a primary waited for the backup of its shard, and reads complete in order for each primary. So one stalled server delayed the reads of all. Any
member that shares a shard with the primary can [confirm the read](slow-servers.md#a-witness-and-a-forced-recovery), and then so can the first of them to answer.

## What this deletes

The global read window, and the separate limit on the bytes of block writes.

## Results

All figures are from one seed or run unless a row has several.

| Change | Scenario and measure | Before | After |
| --- | --- | --- | --- |
| Windows per link and any witness, without lockstep | 8 simulated workers on the noisy network: completed, and p99 | 77%, 1.2 s | 100%, 283 ms |
| The same | 200 + 24 virtual machines, 10M offered | 2.4M | 9.4M to 10.1M for 12 s, until the busiest holder fell behind |
| The bound on the pace counts four workers per outstanding operation instead of one, and its gain is 16 to 32 | 200 lightly loaded simulated workers on 3 servers: frames/s, and insert p50 | 51,000, 93 ms | 36,000, 44 ms |
| 4 MiB in flight on an expedited link | One tail, 400,000 inserts/s offered, two of 12 links 50 ms late | 188,000/s, with timeouts | 326,000/s |
| Up to four expedited frames overlap | The same: insert p50. On the noisy network without those delays: p99. | 2.0 s; 729 ms | 1.2 s; 186 ms |

The windows and the witnesses were not measured apart.

The target of 60 ms is twice the old one, to stay above the 25 to 40 ms that starved servers showed without load. It was not tuned on a cluster. A link in a
real overload therefore has a round trip near the 80 ms at which a worker [avoids](slow-servers.md) its server.

## Deleting lockstep was wrong

With cheaper late inserts, lockstep was deleted. An overload of the processors then cost far more than the simulator had suggested. 26 workers on
32 cores were offered 14M operations per second:

| Variant | Completed, M/s | Bytes per operation |
| --- | --- | --- |
| 0.5.0 | 7.5, 7.8, 8.1 | 415 to 432 |
| No lockstep, 16,384 reads and 16,384 writes (another host) | 2.8, 3.4, 3.0, with failures | 920 |
| No lockstep, 16,384 and 6,144 | 5.9 | 512 |
| No lockstep, 4,096 and 3,072 | 4.9, 5.3 | 764 to 794 |
| Lockstep for every backlog | 7.3, 8.2 | 418 to 434 |
| **Lockstep only among workers that are never idle** | 7.6, 8.0, 7.7 | 415 to 446 |

So the skew between the workers costs more than the limits do. Lockstep is back, and a worker takes part only while its own processor is the limit. On the
cluster the median worker was half idle. That lockstep stays off there follows from this, and was not measured.

## What else failed

- **Lockstep as a share of the larger limits** was worse than none: 0.8M against 1.0M to 1.1M operations per second in the simulator.
- **Admitting a read of a backup by the backup's window alone.** Reads of hot groups were repeated on the avoided primary, outside its window. The delay then stayed
  at the smallest window, was taken for distance, and rose to 550 ms. Such a read now needs room on both links. Other traffic that never waits can still
  raise the tolerated delay in this way.
- **A budget of requests per turn** shortened the turns of an overloaded worker, and gained nothing once the writes were limited.
- **A write limit that follows the peak round trip** feeds itself in an overload, since longer turns lengthen that round trip. It follows the pace instead.
- **A shorter commit cycle** than the pace saved 4 of 44 ms, and cost 6% more frames.

## Base delays that raise each other

A worker whose smallest window is still late takes that delay for its *base*, and used to aim at 60 ms above it. If the delay was a queue, that worker lengthens it, the next one reaches its smallest window, and so on.
No worker can tell this from a constant delay, since the others make up for what it gives up. So the steps are now small: above a base, a frame is late after 5 ms and a 16th of the base.

24 simulated workers offered 180,000 operations per second to three links of 12 MB/s for 10 s, on two seeds:

| | Longest round trip of a link in a second, ms | Completed, thousands per second | Bytes per operation | Insert p99, s |
| --- | --- | --- | --- | --- |
| 60 ms above the base | 88, 291 | 120, 118 | 293, 295 | 1.4, 2.2 |
| **5 ms and a 16th** | 102, 149 | 123, 124 | 284, 281 | 0.9, 1.2 |

The second row also has other changes of the write path, so its rate and its bytes are not due to this one. An eighth of the base still reached 179 ms in the unit test's model of one link, where the old rule reaches 215.
The price is that a constant delay with much jitter gets a smaller window, which was not measured.

**The bytes per operation fall in such an overload,** because reads wait and writes do not. A late read finds its key in a leaf that has left the tail. With 200 workers at about twice their peak, an operation took 329 bytes instead of 387.
The mix changes too: reads time out, and writes do not.

## Not done

- **Avoidance stays.** Under stalls it gains little: p99 311 against 332 ms, for 471 against 438 bytes. On the cluster more reads of a backup were repeated than
  served. It is still the only relief from a server that is late all the time.
- The bulk commands keep their own window, which also bounds writes and cuts frames. Backlog reports and the windows of the client's batches remain.
- A worker with few operations on an idle pool still sends two or three frames for each.
