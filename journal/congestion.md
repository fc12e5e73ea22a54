# Congestion control for full links

## Problem

With 200 compute and 12 memory machines, an overload lowered the throughput from 3M to 0.25M ops/s and ended 82 sessions.
After the loss of a memory machine at 2.2M ops/s, the backlog grew until the load stopped. The simulator had never shown
this, because its messages never queued.

So it got a link per memory server, on which a message takes a fixed time plus a time per byte (`LinkSpeed`), and an open loop in
the shape of the parcel mix (`ParcelLoad`). With the costs that `bench verbs` had measured on the machines, it collapsed in the same
way at the first attempt: 0.2M ops/s at 10,000 bytes per operation. Three mechanisms feed each other:

1. **Reads starve writes.** A write takes ten round trips and a read one, and both waited in the same queue behind megabytes of
   reads. Inserts fell to about a quarter of their share, timed out and were retried.
2. **One link is fuller than the others,** since the tail of the largest depot is on one server. Its round trip reached the
   silence timeout while the *average* round trip, which the old admission limit followed, was 15 to 40 ms.
3. **Senders drift apart.** Each then reaches a leaf by itself, and an insert costs a commit of kilobytes instead of 60 bytes.

## Design

- Each link has a **window** of bytes per frame that is inversely proportional to its queueing delay: 64 KiB at 32 ms.
  It needs no increase and decrease rule, and on one machine it is larger than any frame.
- **New reads** wait in the worker while the next frame of their link is full. Mailboxes, heartbeats and commits of tails never wait.
- **Small commits** of other leaves get a quarter of the window. A leaf that waits collects the inserts of many senders, so this is the
  reorder buffer that [was not needed](overload.md) on one machine.

The admission limit is gone. It had [never shown a gain](large-clusters.md#each-change-alone), and it bounded the delegated writes too,
which get cheaper the more of them are in flight.

## Each change alone

The simulator has 64 workers and 12 servers, with a twelfth of the cluster's rate, link speed and window. Rates are scaled back. The load
is 6M ops/s for 9 s, on links that carry about 3.5M, and then 2.2M for 15 s. Each cell has three seeds.

| | Completed, M operations | Failed attempts, thousands | Sessions lost |
| --- | --- | --- | --- |
| Admission limit, as before | 77, 70, 52 | 290, 372, 726 | 0, 3, 38 |
| Reads wait | 79, 82, 78 | 364, 363, 482 | 0, 0, 0 |
| That, and small commits wait | 86, 88, 83 | 162, 218, 253 | 0, 0, 0 |

The collapse is chaotic. With the first seed, a slightly earlier commit completed 31M and lost 70 sessions.

| Further change | Scenario and measure | With it | Without it | Kept |
| --- | --- | --- | --- | --- |
| At most 256 deferred reads per member, and the rest in order of arrival | 24 workers overload 3 servers for 16 s. Failed attempts, six seeds. | 3,200 (1,100 to 10,000) | 17,000 (7,200 to 49,000) | Yes |
| Drop a deferred read 1 s before its timeout | The same | 19,000 (7,200 to 49,000) | The same | No |
| Subtract the excess of the last frame from the window, and start one read per reply instead of 16 | The same for 8 s, four seeds | 48,000 (16,000 to 62,000) | 54,000 (14,000 to 105,000) | No |
| Slow start: a frame is at most twice a recent one | 100 idle workers get a burst. Sessions lost at two link speeds, three seeds each. | 0, 0, 0, 6, 9, 9 | 0, 4, 0, 0, 2, 4 | No |
| No [whole read of an erratic tail](read-path.md) on a link that queues for over 2 ms | 32 workers at 2.2M ops/s. Bytes per operation, three seeds. | 765, 754, 711 | 855, 868, 847 | Yes |

Windows of half and of twice the size differed by less than the seeds did, in one run each.

## On 200 and 12 machines

The three builds ran one after another on the same machines, once each, with 150 million entries and steps of 2 s and 6 s.

| | 0.2.0 | 0.3.0 | Reads and commits wait |
| --- | --- | --- | --- |
| 2.6M ops/s: insert p99, ms | 217 | 1,556 | 356 |
| Bytes per operation | 699 | 784 | 760 |
| 3.5M ops/s: insert p99, ms | 5,636 | 6,685 | 795 |
| Failed attempts, sessions lost | 24,522, 0 | 201,414, 4 | 0, 0 |
| Best second, at 6M offered | | | 6.0M ops/s, and no session lost |

**So 0.3.0 was a regression there.** The simulator traced its extra bytes to the whole reads of erratic tails: on a slow network every
tail is erratic. That fix came after this comparison. [Benchmarks](measurements-0.4.md#many-machines) has `f816d3d`, which includes it.

Two trial runs of a failover were spoiled by their scripts. One ran on a pool that had not been loaded. In the other, 15 of 200 loaders had
joined the previous pool just before it was replaced, so their entries were never stored, and 3.2 million answers were counted as wrong.

## Open

- **A failover with little headroom still collapses,** more slowly than before: [3M ops/s on machines that ran 3.5M](large-clusters.md#version-041) rose to
  2,100 bytes per operation and ended 94 more sessions.
- **Depots that share a parent** post their leaves slowly when the round trip is long, because the lock of the parent moves among their
  holders. Readers then follow long chains of left links. In the simulator, an overloaded tree of 100,000 entries completed 15,000 to 34,000 ops/s, and
  one of a million 42,000 to 49,000. The unloaded pool above, offered 2.6M ops/s from its first entry on, never caught up and lost
  sessions. Delegating posts to the holder of the parent should fix this.
- **The largest depot recovers last.** After senders had drifted apart by 10 s, its holder committed 120,000 inserts/s for 8 s after all others had finished.
- **Only the first read of a request waits.** Its further reads can make a frame several times the window.
