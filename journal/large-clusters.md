# 200 compute servers, 3 billion entries and 1,000 machines

The [benchmarks](measurements-0.4.md#many-machines) describe the machines and the results. Clusters failed
in ways that neither one machine nor the simulator had shown. Most changes were followed by one run there, and
were [measured alone](#each-change-alone) in the simulator later.

## The stall after a failover

At 1.2 million ops/s on 200 machines, some inserts failed for more than 90 s after a memory server was cut off, and
34 generators gave up. The suspects were the shard copies: too slow, in the wrong order, or starved by retries.

That was wrong. On 64 compute and 8 memory machines, counters for each second showed the 134 shards of the hot leaves
copied within 2 s. What lasted was one holder with 16,000 leaves and 346,000 queued writes, and the same state
appeared without any fault at 2.8 million ops/s. Senders deferred their writes once the oldest was overdue. They then
resumed one after another, each with a burst of keys across hundreds of shed leaves, so the holder made one commit per
one to three inserts and fell further behind. Its profile was flat.

8 s at 2.8 million ops/s from a start, one run each:

| Variant | Completed, ops/s | Failed attempts | Insert p99 |
| --- | --- | --- | --- |
| Deferral after the oldest write | 0.90M | 2.4 million | 17 s |
| No deferral | 2.71M | 0 | 1.3 s |
| No deferral, and at most 3,000 writes in flight per worker | 2.75M | 0 | 1.3 s |
| No deferral, and at most 1,500 | 1.86M | 0 | 3.1 s |

So a slow holder [no longer counts as stalled](hot-leaves.md), and there is no window on writes. The small
window lets senders drift apart, which spreads their keys over more leaves: commits rose from 30,000 to 141,000 per second.

## What else failed

| Symptom | Cause | Change |
| --- | --- | --- |
| The first run collapsed. | Every cache was cold, so each lookup read 4 KiB parents. Longer frames meant more running requests, which made the frames longer still. | The round trip limits the number of running requests. A server preloads its cache. |
| Hot leaves kept changing holders. | A holder handed off leaves by the size of its batches, which a long round trip makes large everywhere. | A handoff needs a rate. |
| 47 workers recovered the same lease. | The turns of the recoverers were shorter than one recovery at a round trip of 10 ms. | Turns scale with the round trip. |
| 200 workers with cold caches evicted a memory server that was only busy. | Each had 3,600 reads outstanding, and the server answered a majority nothing for 500 ms. | A link has a window of bytes, and the silence timeout follows the peak round trip. |
| The pool then stayed at 5 to 6 GB/s with up to 900,000 lock attempts per second. | After 12 detours an operation asked for the lock itself. That took the leaf from its holder, and sent everybody else on a detour. Each attempt read 4 KiB. | It delegates for 48 detours. A waiter polls the lock word. |
| At 4 million ops/s, 281,000 inserts queued at one leaf. | A commit took 48 nodes, about 5,000 entries, in three or four cycles of 17 ms. | A commit takes 256 nodes. 24 memory servers then ran 6 million ops/s. |
| 122 of 976 workers could not join within 5 s. | Probably the preloads: all ran in key order, and neighboring parents share a server. | Each starts at a random key. On 1,000 machines, whose starts were also spread over 5 s, all joined. |
| With 1,024 workers, the last requests took 12 s while the other workers left. | Probably the listings: each change of a lease makes every worker list every member's table, 320 MB per round with 24 members. | Only the home table is followed closely. The others wait for up to 2 s, unless they are needed. |
| Re-replication copied 6 shards per second. | A copy moves 2 MiB per two round trips, and four ran at a time. | One copy per member on a slow network: 9 per second beside 2.5 times the load. |

## Each change alone

These are [ablations](ablations.md) in the simulator, with the median of three seeds and the range where it matters.

| Change | Scenario and measure | With it | Without it |
| --- | --- | --- | --- |
| The link window | 100 workers with cold caches get 3,600 lookups each, and 3 servers send 125 MB/s each. Sessions lost. | 48 (21 to 52) | 97 (94 to 99) |
| The silence timeout follows the peak | The same. Without both changes it is 136, and no variant evicted a server. | 48 | 92 (87 to 93) |
| The round trip limits the running requests | The same | 48 | 48: no gain |
| | 32 workers overload servers of 20 MB/s for 3 s. Failed operations of 120,000. | 39,000 (11,000 to 53,000) | 6,000 (3,000 to 39,000): no measurable gain |
| Preloading | Round trips and bytes of the first 100 lookups of 100 workers | 1.0 and 292 | 3.9 and 7,965 |
| Preloads start at random keys | Round trips and p99 of those lookups, 2 s after the start | 1.0 and 10 ms | 1.2 and 41: the preloads are still running |
| A handoff needs a rate | 48 workers at a round trip of 15 ms. Handoffs in 2 s, and the longest insert. | 0, and 465 ms | 3 (0 to 16), and 3,896 |
| Recovery turns scale | 200 workers at 10 ms lose a holder. Workers that roll it back. | 1 | 4 |
| 48 detours instead of 12 | 100 workers start with 100 depots in a few leaves. The longest insert; p99 is 289 ms in both. | 1,140 ms (976 to 3,158) | 2,296 (2,153 to 3,514): the ranges overlap |
| Polling the lock word | The same. Bytes per insert. | 1,810 (1,561 to 2,693) | 1,836 (1,602 to 1,950): no measurable gain |
| Commits of 256 nodes | 200,000 inserts/s at one tail and a round trip of 17 ms. p99. | 458 ms | 2,946, with a growing queue |
| Lazy listings | 100 of 200 workers leave within 2 s, with 12 members. KB/s of each other worker. | 116 | 160 |
| One copy per member | 3 million entries, 12 members, 10 ms. Time from a kill until two copies exist. | 1.04 s | 1.19 |

## Version 0.3.0 was slower

These runs were on other virtual machines of the same size. A [direct comparison](congestion.md#on-200-and-12-machines) later
confirmed a regression, and [congestion control](congestion.md) ended the collapse. The transport limit of 12 memory machines fell by a tenth, and the rate at which they saturate by more. Each
figure is from one run.

| Measure | `0b6eedd`, or `d708db3` on 1,000 machines | `a8881b5` |
| --- | --- | --- |
| Transport limit of 12 memory machines | 3.45 GB/s | 3.11 GB/s |
| Long run on them, and insert p99 | 3.5M ops/s, 328 ms | 2.6M, 291 ms |
| Lowest saturated step | 4.5M | 3M |
| Bytes per operation, round trips per lookup | 682, 1.25 | 734, 1.19 |
| Long runs on 24 memory machines, and insert p99 | 5.5M, 721 ms | 4M, 319 ms. 5M, 1,720 ms. |
| 1,000 machines, and insert p99 | 1M for 12 s, 1,507 ms. 2M was saturated, and about 1,000 sessions ended in an unfinished step at 3.2M. | Not measured. A run on 700 [failed](#the-failed-run-on-700-machines). |
| Load at the loss of a memory machine | 3M, 60% of the limit | 2.2M, 50% |
| Lowest throughput from 2 s after it until the load stopped | 2.37M in 47 s | 1.11M in 61 s |
| Failed attempts, and the slowest operation | 5 million, 56 s | 62 million, 172 s |
| Re-replication | 129 s, three quarters in the first 59 s | 160 s, two fifths in the first 61 s |

Between the two, overloaded workers began to start their backlog in [slices](overload.md), copies got a window, and
[moves](moves.md) were deferred. These did not make the backlog drain here. The last fault run counted 25 million
retried lock attempts, 24 million operations that holders declined as stale, and 6 delegated operations per commit against 52
without a fault. That resembles [the stall above](#the-stall-after-a-failover), but it was not traced. With 96 compute and 8 memory
machines, 400 million entries and 2M ops/s (commit `4451f0e`), p99 was back 7 s after a memory server was paused, and
re-replication took 21 s.

![Throughput and p99 of `a8881b5` through three kills at 10 s, a cut at 19 s and the loss of a memory machine at 32 s](images/cluster-faults.svg)

With congestion control, `f816d3d` ran 4.2M and 8M ops/s on clusters of these sizes, and cleared the backlog of a loss at 3M in about 12 s.
The [benchmarks](measurements-0.4.md#many-machines) have those runs, and [worse ones](#version-041) of later code. 1,000 machines started for it, but the time for them ran out before any load.
In the simulator, 976 workers on links like these held about 2.7M ops/s.

### Scaling of `0b6eedd`

Each point is the highest step of 3 s or more within p99 500 ms that had no failed or late write. Steps are
about 1.4 times apart. The points with 200 compute machines have 3 billion and 500 million entries. The others have 60
million, and those with 3 and 6 memory machines shared the network with the load of another pool.

![Throughput against the number of compute servers](images/compute-servers.svg)

![Throughput against the number of memory servers](images/memory-servers.svg)

25 compute machines saturated at about 2.5M ops/s, with the links half used. From 50 on, 12 memory machines
saturated at about 4.5M, and more compute machines only lengthened the round trip: 50 ran 3.2M ops/s at p99 129 ms.

## Version 0.4.1

Two more clusters of 200 compute machines were slower than that of `f816d3d`. They loaded 22 and 23 million entries/s instead of 28, and the
24 memory machines of the first carried 6.0 GB/s instead of 9.8.

| Cluster | Code | Run | Result |
| --- | --- | --- | --- |
| First | 0.4.0 | 3.5M and 4.2M ops/s on 12 memory machines | p99 2.4 and 10 s. At 3.5M, all failed attempts were on 7 generators. |
| | | Then 3M, and a pause of a memory server | It fell behind, and 196 generators were stopped. |
| | | A load of 500 million entries on 24 | 43 loaders had not finished after 90 s. 42 of them had lost their sessions to one silent memory machine. The [probable cause](settlement.md) is fixed. The run on that incomplete pool is void. |
| Second | 0.4.1 | As in the [benchmarks](measurements-0.4.md#many-machines) | It fell behind after the pause, and all generators finished. |
| | 0.4.0 | 3M and the pause | It fell behind, and 133 generators were stopped 116 s after the pause. |

The scans after two stopped runs reported 308 and 430 wrong pages, because `verify` requires every scheduled write, sent or not. Each names an entry that was due in
the step that was stopped, the 308 after the pause. They neither show a loss nor rule one out, and [nothing more can be established](bug-wrong-answers-of-benchmarks.md).

The generators with failed attempts were not the same ones from run to run, and had loaded at the usual speed. So they are probably not slow machines, but workers whose
[window](congestion.md) fell below their demand. That was not traced.

To separate the code from the machines, both commits ran alternately on 64 compute and 4 memory machines, with 50 million entries and steps of 12 s. No operation failed.

| Three runs each, in ms | `f816d3d` | 0.4.1 |
| --- | --- | --- |
| Insert p99 at 1.1M ops/s | 101, 122, 81 | 119, 125, 94 |
| Insert p50 at 1.4M | 53, 52, 48 | 65, 67, 50 |
| Insert p99 at 1.4M | 112, 120, 103 | 125, 124, 98 |
| Lookup p99 at 1.4M | 37, 40, 32 | 41, 39, 30 |

The ranges overlap, although the medians of 0.4.1 are higher. These rates did not saturate the cluster, and no fault was injected, so a regression there is not ruled out.

## Paces, forecasts and the eviction of slow members

**The goal of 15M ops/s at p99 150 ms was missed: one step of 8 s met the limit at 5M, and no run held that rate for 60 s. After
the pool had evicted a slow member by itself, one paused server stopped it.** Every figure is from one run of the parcel mix. The *probe* is a model that sends the frames
and bytes of the intended schedule, without a tree.

### 64 compute and 8 memory machines

The memory machines had 4 cores. The pool had 300 million entries, the commit was `2e8e417`, and steps had 2 s of warm-up and 6 s.

| Code | Offered, ops/s | Result |
| --- | --- | --- |
| `2e8e417` | 2M | p99 89 ms, 517 bytes per operation |
| 0.4.1 | 2M | p99 120 ms, 623 bytes |
| `2e8e417` | 3.5M and 5M | Neither recovered from the cold start of its step. The backlog of a few workers drained at 20,000 ops/s. |
| Probe | 5M | p99 104 ms |

### 200 compute and 24 memory machines

A is `82b96dd`. In B, a holder also locks the old leaves of a backlog for its senders. C is B with the pace at its upper bound, about
35 ms, and a target of 120 ms instead of 30 for the queueing delay. Steps had 5 s of warm-up and no ramp, and were 3 s apart.

Loading 3 billion entries took 101 s. The preloads of 200 workers took about 30 s at 3 GB/s. The load evicted two members, so all runs on
that pool had 23 members, of which 22 had primaries. The probe used all 24 machines.

| Run | Offered | Completed per second under load | Lookup p50 / p99, ms | Insert | Scan | Bytes per operation | Frames/s | Failed attempts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Probe, 8 s | 8M | All | 22 / 70 | 56 / 132 | 19 / 58 | 319 | 172,000 | |
| | 15M | All | 22 / 60 | 56 / 112 | 20 / 44 | 314 | 172,000 | |
| A, 8 s | 5M | 5.0M | 24 / 77 | 53 / 145 | 25 / 83 | 586 | 300,000 | 0, but 37,000 writes took over 3 s |
| | 8M | 5.5M | 3,211 / 23,855 | 2,294 / 33,292 | 1,786 / 19,661 | 1,076 | 138,000 | 5.0 million |
| | 11M | 5.6M | 5,112 / 17,039 | 4,391 / 22,020 | 3,768 / 15,204 | 833 | 208,000 | 1.9 million |
| B, 8 s, with changes of membership | 5M | 5.0M for 9 s, then 0.7M to 2.6M | 39 / 4,915 | 254 / 18,874 | 38 / 4,784 | 1,098 | 288,000 | 5.5 million |
| | 8M | 3.3M to 5.3M, 16 s late | 20,185 / 28,312 | 21,758 / 36,700 | 18,350 / 28,049 | 1,206 | 233,000 | 5.3 million |
| B again, preloads unfinished | 5M | 0.1M, rising to 4.1M | 6,816 / 29,622 | 7,274 / 41,419 | 5,374 / 28,312 | 1,716 | 167,000 | 12 million |
| C, 6 s, 100 million entries | 5M | 4.9M | 29 / 721 | 60 / 13,894 | 29 / 590 | 733 | 152,000 | 1.1 million |
| | 8M, with an eviction | 1.9M to 5.3M | 5,964 / 9,568 | 10,093 / 13,763 | 5,439 / 9,437 | 1,407 | 281,000 | 4.5 million |
| A, 60 s, 500 million entries | 5M | About 4.5M for 42 s, then 1.4M | 909 / 29,622 | 215 / 35,652 | 516 / 28,049 | 1,062 | 187,000 | 104 million, with the outage below |

Frames of an overloaded step are averaged over its drain too. B never reached its step at 11M. The second run of B also failed at 8M, and a run
of C on the large pool began 10 s before the end of its preloads and is void.

| Run | Lookup bytes | Scan | Mailbox | Commit | Lock | Misdirected | Delegated writes per commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A at 5M | 160 | 232 | 97 | 58 | 0 | 23 | 25 |
| A at 8M | 99 | 287 | 90 | 270 | 168 | 136 | 2.1 |
| A at 11M | 101 | 250 | 62 | 160 | 116 | 127 | 1.6 |
| B at 5M | 168 | 291 | 134 | 88 | 146 | 161 | 9.8 |
| B at 8M | 111 | 241 | 90 | 179 | 254 | 258 | 2.5 |
| C at 5M | 167 | 272 | 106 | 77 | 39 | 47 | 15 |
| A for 60 s | 148 | 291 | 87 | 136 | 190 | 152 | 3.4 |

No judged answer was wrong, but up to 19 million answers of an overloaded step could not be judged. The full scan of the large pool after all its runs
passed, with 3.22 billion entries in 42 s and 69.4 bytes per entry. It required no unfinished write, and none of three processes in the last run.

**A against B is undecided.** A change of membership or unfinished preloads disturbed both runs of B. Before that, the p99 of all operations per second was
115 to 131 ms with B and 115 to 147 with A. The last workers of a backlog completed 0.1M to 0.4M ops/s for 24 s with A, and at most 0.45M for 16 s with B, both with timeouts.

### Evictions that no fault caused

The three pools [evicted a slow member](../docs/design/membership.md) at least seven times, on five different machines. Three evictions were in bulk loads and one in a preload.
One machine was evicted three times, since it is prompt while it has no load. The probe met its latency on all of them.

- With 23 members the pool has no room to re-replicate another. A readmitted member held only backups.
- In the first run of B, throughput fell from 5.0M in second 9, and the member that had been readmitted in that step was evicted again in second 13. The
  time of its readmission was not logged. The three changes cost 600 sessions, and so every holder its leaves.

The run of 60 s was to be followed by a paused server at 4M. Its backlog was still there at the pause, so this is no measurement of a failover:

| Second | Event |
| --- | --- |
| Before 0 | The load evicts a member. |
| 0 to 42 | 3.1M to 5.6M ops/s. The backlog of the cold start grows, and p99 with it, from 0.7 to 25 s. |
| 43 | Throughput falls to about 1.4M, probably at the readmission of that member. |
| 71 | Another member is evicted as slow. It is running, and has its data. |
| 78 | 175 of 3,668 shards have one copy. |
| 81 | A third member is paused for good. |
| 83 | 9 shards have no copy, and the service is stopped. No operation completes until the end of the test, and the scan does not finish. |

**So an eviction for slowness turns one fault into two.** The pool stopped rather than answer wrongly. Resuming the paused server was not tried.

### The probable limit

This is a reading of the counters, not a trace.

- **The links are not the limit at 5M.** The memory machines sent 2.5 GB/s, the busiest 1.8 times the mean. They sent 4 GB/s for the probe, at half the CPU time.
- **The write path does not recover from falling behind.** Each step completed about 4M operations in its first second, whatever was offered. Workers then lag
  unequally and write to different old leaves, so a commit has 2 writes instead of 25, and locks, commits and misdirected reads take 400 to 570 bytes per operation instead of 80.
- **Fewer frames and a larger read window did not help.** C did not recover at 5M either. Its busiest holder served 54 times the mean.
- **The rate of a warm pool is unknown,** because `bench process` has no ramp. It should get one before the next run of this size.

## Lockstep, avoidance and the smaller format

**The goal of 15M ops/s at p99 150 ms was missed again, and no step met that latency.** The closest was 5M for 8 s at 156 ms. The pool now survives
a paused server and clears that backlog, but it does not carry more. Every figure is from one run of `604ed2b` with `--ramp`, on 200 compute and 24 memory machines.

Loading 3 billion entries took 73 s. The preloads took 28 s at 2.9 GB/s. They ended before each run, or in its first seconds in the run with the pause.
The first five steps shared their processes, with 8 s of warm-up and 8 s each. The two long runs followed on the same pool, with new processes and 10 s of warm-up.
No member was evicted without a fault, although workers reported six of them as slow.

| Run | Offered | Completed per second under load | Lookup p50 / p99, ms | Insert | Scan | Bytes per operation | Frames/s | Failed attempts | Writes over the timeout |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Probe, 8 s | 10M | All | 22 / 60 | 56 / 106 | 20 / 44 | 317 | 172,000 | | |
| | 15M | All | 22 / 64 | 58 / 154 | 22 / 50 | 314 | 170,000 | | |
| 8 s | 3M | 3.0M | 24 / 66 | 53 / 311 | 26 / 85 | 483 | 315,000 | 0 | 0 |
| | 5M | 5.0M | 26 / 72 | 56 / 156 | 26 / 82 | 468 | 299,000 | 0 | 0 |
| | 7M | 6.9M for 1 s, then 2.4M to 5.0M | 4,850 / 8,126 | 3,932 / 6,881 | 2,523 / 7,995 | 743 | 227,000 | 25,000 | 12 million |
| | 9M, 4 s late | 2.7M to 5.6M | 9,699 / 16,646 | 8,651 / 15,860 | 5,636 / 16,515 | 647 | 179,000 | 126,000 | 31 million |
| | 12M, 13 s late, stopped | 3.3M to 5.6M | 15,466 / 19,137 | 14,549 / 18,350 | 12,976 / 19,137 | 686 | 189,000 | 0 | 19 million |
| 60 s | 5M | 5.0M for 52 s, then 3.2M to 6.3M | 30 / 1,688 | 73 / 1,098 | 31 / 1,638 | 646 | 268,000 | 4 | 69,000 |
| 70 s, with a paused server | 4M | See below | 48 / 5,571 | 119 / 3,834 | 58 / 5,177 | 714 | 248,000 | 183,000 | 185,000 |
| 12 members, 500 million entries, 8 s | 2M | 2.0M | 27 / 80 | 62 / 158 | 29 / 101 | 602 | 152,000 | 0 | 6,600 |
| | 3M | 3.0M | 31 / 85 | 72 / 203 | 31 / 103 | 501 | 140,000 | 0 | 0 |
| | 4M | 4.0M | 31 / 91 | 71 / 270 | 31 / 110 | 489 | 136,000 | 0 | 0 |
| Probe on those 12 | 8M | All | 22 / 74 | 58 / 250 | 22 / 64 | 319 | 99,000 | | |
| | 12M | 98.6% | 28 / 1,000 | 68 / 1,000 | 26 / 1,000 | 311 | 84,000 | | |
| 0.4.1, 24 members, 300 million entries, no ramp, 8 s | 3M | 3.0M | 30 / 135 | 152 / 262 | 34 / 190 | 709 | 280,000 | 1,577 | 2,677 |
| | 4.5M | 4.5M | 34 / 170 | 154 / 291 | 39 / 227 | 693 | 260,000 | 7 | 133 |

The write timeout was 3 s, and 10 s with the pause. The step at 2M is disturbed: 29 processes started up to 5 s late, and preloads took 83 of its bytes.
Nothing above 4M was offered to 12 members, so their limit is unknown. 0.4.1 had a tenth of the entries, so the comparison is rough.

No judged answer was wrong. Up to 2.5 million answers of an overloaded step could not be judged. **The full scan after all runs and the loss passed,** with 3.30 billion
entries in 32 s and 67.8 bytes per entry. So did that of the 12 members, with 533 million. The pool of 0.4.1 was not scanned.

| Step | Lookup bytes | Scan | Mailbox | Commit | Lock | Misdirected | Copy | Delegated writes per commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3M | 108 | 191 | 95 | 47 | 0 | 23 | | 31 |
| 5M | 123 | 186 | 78 | 44 | 0 | 27 | | 40 |
| 7M | 94 | 257 | 54 | 139 | 15 | 163 | | 4.8 |
| 9M | 93 | 248 | 51 | 121 | 13 | 104 | | 5.3 |
| 5M for 60 s | 223 | 215 | 63 | 52 | 1 | 78 | | 20 |
| 4M with the pause | 152 | 238 | 65 | 74 | 8 | 83 | 70 | 11 |

| Events per second of offered load | 5M for 8 s | 7M | 5M for 60 s | 4M with the pause |
| --- | --- | --- | --- | --- |
| `read_stepped_left` | 10,000 | 321,000 | 82,000 | 76,000 |
| `backup_read_served` | 40,000 | 245,000 | 75,000 | 41,000 |
| `backup_read_repeated` | 15,000 | 152,000 | 139,000 | 52,000 |
| `operation_retried` | 110 | 56,000 | 14,000 | 36,000 |
| `write_parked` | 160 | 19,000 | 4,100 | 20,000 |
| `worker_held_back` | 0 | 6,400 | 390 | 1,200 |
| `holder_stalled` | 0 | 120 | 32 | 130 |

### The paused server

| Seconds after the pause | Event |
| --- | --- |
| Before | p99 of all operations is 160 to 520 ms per second. |
| 0 | All 200 sessions end, and 58,000 attempts fail. 1.6M operations complete, and no second has fewer. |
| 1 | The server is evicted, and 489 of 5,865 shards have one copy. |
| 1 to 17 | 1.6M to 4.2M ops/s, and p99 rises to 6.3 s. |
| 20 | **Redundancy has returned.** |
| 21 to 29 | The backlog drains at up to 7.1M ops/s. The slowest operation takes 19 s. |
| 30 to 47 | 4.0M ops/s, but three workers are still up to 18 s behind. |
| 48 | p99 is back at 360 ms. |
| 58 | Throughput falls again without a fault, 2 s before the end of the run. |

The target was 3 s for the slowest operation and 5 s for p99, at three times this rate.

### The probable limit, again

This is a reading of the counters, not a trace.

- **Neither the sum of the links nor the workers' cores are the limit.** At 5M the memory machines sent 2.0 GB/s, the busiest 1.6 times the mean, and in overload at most 2.3 GB/s.
  They sent 4.1 GB/s for the probe. The median generator used 42% of a core at 5M, and 26% in overload.
- **Frames cost the memory machines most of their CPU time.** They were 50% busy at every rate from 3M on, the busiest 80%, tunnels included. For the probe at 15M, with
  170,000 frames/s instead of 300,000, they were 28% and 41% busy. Workers reported three members as slow in the first five steps.
- **An overload still sustains itself.** Against the earlier 8M, the step at 7M has 15 lock bytes instead of 168, and 25,000 failed attempts instead of 5 million. But a commit has 5 writes instead
  of 40, misdirected reads take 100 to 160 bytes, and the pool completes about 4M, which is **less than the 5.5M of the earlier build** on other machines. So a short stall at 5M starts
  a backlog. Both long runs had one without a fault, and its trigger is unknown.
- **Reads of the backup often failed.** In the run of 60 s, 65% of them were repeated at the primary, against 28% in the short step.
- **The long runs were worse from their first seconds.** Lookups took 223 bytes instead of 123, p99 per second was 160 to 660 ms, and the median worker had operations of 1.8 s instead of 0.5 s.
  They came after the overload, whose stopped generators left a gap in the keys. Whether that gap or the leaves of the overload are the cause was not tested.
  **The next campaign should run 60 s before any overload.**
- **Single workers stay behind.** One had all the late writes of the run of 60 s, and two had all of those after the pause.

## Faults of the benchmark

These reported wrong answers that were none:

- A generator that was still in one step saw the writes of the next, and called them premature. A generator in the next
  step missed the late writes of the others, and called them lost. Both are now judged by the whole schedule.
- A generator gave up when one write had failed for 30 s, and its other writes could then not be verified. It now gives
  up only when none succeeds, and names the event time up to which all are complete.
- Three runs were misconfigured. In one, a time limit killed 8 of 100 loaders, and in one, 2 of 16 processes never
  joined. On 1,000 machines, the final scan ran while overloaded generators were still writing, and was repeated.

Three measurements of `a8881b5` were disturbed. The first steps began 48 s after the launch, when the preloads of 3 billion entries
had not ended; they take about 55 s. On 24 memory machines the load took 29 s and ran into the measurement of the transport limit, which was
repeated, and some generators then joined their first step late. And 8 of 96 shares of `check` failed with `no reply` from one memory server
while all ran at once.

## The failed run on 700 machines

Only 900 of 1,000 machines started for `a8881b5`. 676 generators were scheduled for 1M and 1.5M ops/s on 24 memory machines and 300
million entries, but the launch reached them 57 s after the start time. So they began with cold caches and all operations of both steps due,
and two of their machines were lost. Throughput reached 0.96M ops/s and fell below 0.1M within 10 s. About 2,400 sessions ended, 226
generators gave up, and about half were stopped unfinished.

The steps that were recorded had no wrong answer, and 1 million answers could not be judged. **The scan afterwards proves nothing:** it required every
scheduled write, including those that were never acknowledged, and reported 278 pages that missed one. The 96 recorded examples are all writes of the run, and none of the load. Two of its 24 shares did not finish. 17 of 24 shares of
`check` finished, with no problem, 45 locked nodes and 75 unfinished splits. The run was not repeated.

## Wrong guesses

- **That bytes would be the limit at every rate.** Below saturation it is frames, and the round trip is
  `workers * members / frames per second` at any rate.
- **That the transport limit is a constant.** For 12 memory machines it ranged from 2 to 3.85 GB/s. Two pools on separate
  machines also slow each other: 100 workers had p99 2.4 s at 2.2 million ops/s beside a `check` of another pool.
- **That fewer frames would help here.** With 200 workers at 2 million ops/s, insert p99 was 300 to 1,250 ms by default,
  630 ms without [rounds](rounds.md), and 470 ms without reading rings ahead. The noise exceeds the differences.

## Not built

- **Writes to a shard before all of it is copied.** A marker per group would cut the urgent bytes 16 times. The
  measurement above showed that the copies were not the first problem.
- **Pacing the frames of workers that hold no hot leaf.** It would move the queue from the network into the worker,
  where verbs can still join a frame. But 158 of 200 workers hold one, so by estimate only lookups would gain.

## Open

- **A leaf has one holder,** which bounds the rate of the largest depot. Each poll of a holder also reads a doorbell per lease, 8 KB with 1,000.
- **Reads at the newest keys** step left in 12% of all operations, which is the largest avoidable share of the bytes.
