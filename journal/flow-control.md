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

The read window, the scaling of lock attempts and block writes by it, and the separate byte window of the bulk commands. Avoidance and reads of the backup stay
only if they win an ablation.
