# Where the time of the main job goes

## Question

The [last run](cluster-latency.md#does-that-hold-at-the-full-size) on 200 compute machines missed its latency, and its traces show only the queues inside the workers. They do not show whether a machine computed, sent, or waited for its host,
nor why the slow ones were slow. Only the full size has 200 senders for one holder and machines of unequal speed. So we run it again with the counters of the kernel on every machine, on 24 and on 12 memory machines.
The second pool also repeats the one whose final scan was not valid.

## The first table

These are single runs of `55b4b4f` with LTO, the default settings and no redo log, on 3 billion entries. A compute machine has 2 cores and one worker, and a memory machine has 8 cores. A scan is a page of up to 50 entries.

| | Load | Parcel mix: 15M per second for 60 s | Final scan |
| --- | --- | --- | --- |
| Time with 24 memory machines | 63.6 s | 64.3 s | 20.9 s |
| Limit | 17 s for 201 GB | 17 s for 198 GB, or 55M per second | 9 s for 111 GB |
| Half, 90% and all of the compute machines had finished | 48.8, 53.2 and 63.6 s | 64.1, 64.2 and 64.3 s | 13.9, 14.8 and 20.9 s |
| Median and p99 of a request, and the limit | | Lookup: 18 and 122 ms, against 6. Scan: 23 and 164, against 6. **Insert: 70 and 6,488,** against 29. | |
| A worker | Not measured | 44% busy, and otherwise waiting for the pace and for replies | Not measured |
| A memory machine, in cores | 0.2 computing, 2.3 in the kernel and the tunnel, 1.0 taken by its host, no disk | 0.2, 2.0 and 1.0 | 0.15, 2.0 and 1.0 |
| Its traffic | 166 MB/s in | 316 MB/s, from 46 to 539 | 299 MB/s out |
| What a request waited for | | A read, of a mean of 26 ms: 14 for the pace and 6 for each round trip. An insert, of 520 ms: **377 at its sender for the window of its holder,** and 115 on its way. | |
| Why the last were last | Their work was equal, and their processors were not slower. The memory machines were almost idle by then. | All waited for the holder of the largest depot. | As in the load |
| The same with 12 memory machines, and 12M for 40 s | 100.5 s, against 34. Half had finished at 92.6. | 42.3 s, against 18. Lookup: 26 and 315 ms. Insert: 131 and 9,961 ms. | 35.8 s, against 18. Half had finished at 20.7. |

**The limits** are those of the links. We count 500 MB/s for a memory machine, which most of the 12 exceeded under the parcel mix. A loaded entry takes 67 bytes, and a scanned one half of that. An operation of the mix needs at least 220 bytes:
34 for a lookup, 34 for each of the 47 entries of a page, and 136 for an insert, which passes a mailbox and reaches two replicas. It took 514. A read needs one round trip, whose mean was 5.8 ms, and a delegated insert five.
The waiting times are the mean lengths of the queues, divided by the rates.

**The tail of the inserts is one range on one machine.**

| Run | What the holder of the largest depot did |
| --- | --- |
| 24 memory machines | During the ramp, the tail moved to a machine whose links all had 15 to 20 ms, where the median had 4. That holder was revoked in second 6, and so were the next ones while they worked on its backlog. The last one stayed 85 to 90% busy, made up to 40,000 commits per second for late inserts, and never caught up. 5.6 million attempts failed. |
| 12 memory machines | The holder was only 60% busy. Its machine carried 33 to 59 MB/s, all of its links slowed to 20 to 40 ms, and it served 100,000 to 250,000 of 320,000 inserts per second. In the other run, a holder carried up to 147 MB/s at 15 ms. |

**We had blamed the processor of the holder, and its link is a limit too.** A holder moves about 190 bytes per insert, up to 12 MB/s of hints, and 30 MB/s for its own reads. Nothing chooses it by what its machine can carry.

No judged answer was wrong. The late writes left 2,173 and 22,222 answers without a verdict. Both final scans found every acknowledged write, also that of the 12 machines, which was run with `--after` this time. No generator had to stop, so this run does not repeat the overload of the unverified pool.

**Our script failed twice.** Its first attempt gave the memory servers no token. The timeout of that attempt ended the samplers of the compute machines and a server of the traffic model, and the script did not restart them.
So this table lacks the kernel's view of the compute machines, and has no figure of the model.

## After the changes to the holder

A holder now needs less processor time and fewer bytes, merges a backlog over its whole range, and gives its busiest range to a faster machine if it cannot keep up. The simulator passes with those changes, but it has no unequal machines that we did not invent.
So we run the full size again, at 15M and then at 22M to find the next limit.

This is one run of `2704021` without LTO, on 24 memory machines and otherwise as above. The generators now start 45 s after they connect, since the preloading of their caches had overlapped the first 25 s of the earlier runs.
The hosts were calmer, with a mean round trip of 3.4 ms instead of 5.8, so the run does not separate the changes from either of those. The traffic model had a p99 of 60 ms for lookups and 106 ms for inserts.

| | Load | Parcel mix: 15M per second for 60 s | Final scan |
| --- | --- | --- | --- |
| Time, and the limit | 59.3 s, against 17 | 60.1 s, against 17 | 22.8 s, against 10 |
| Half, 90% and all had finished | 51.6, 54.5 and 59.3 s | 60.1 s | 14.5, 15.6 and 22.8 s |
| Median and p99 of a request, ms | | Lookup: 14 and 59. Scan: 20 and 78. **Insert: 48 and 188.** No attempt failed. | |
| Cores of a compute machine that were computing, in the kernel or the tunnel, taken by the host, and idle | 0.11, 0.36, 0.10 and 1.42 | 0.33, 0.45, 0.12 and 1.07 | 0.08, 0.47, 0.09 and 1.35 |
| The same for a memory machine. None used its disk. | 0.2, 2.3, 0.8 and 4.6 | 0.2, 2.0, 0.7 and 5.1 | 0.15, 1.9, 0.7 and 5.1 |
| Its traffic | 161 MB/s in | 252 MB/s, and 399 bytes per operation | 317 MB/s out |
| What they waited for | The memory machines, none of which took in more than 200 MB/s | A frame waited 14 ms for the pace and 3.4 for its reply. An insert waited 1.2 ms for its holder's window, and 12 at its holder. | Replies |
| Why the last were last | Their hosts took 0.35 to 0.6 cores. | The slowest readers lost 0.3 to 0.7 cores to their hosts. The slowest inserts were those of one move of the largest depot, in seconds 10 to 14. | Their hosts took 0.8 to 1.0 cores. |

Outside that move, the p99 of all operations was 82 to 106 ms in most seconds, and the holder of 400,000 inserts per second used 45% of a core.
**The same machines then completed 22M per second for 60 s,** at a p99 of 71 ms for lookups and 223 ms for inserts. One holder was revoked in that step, and 42,000 attempts failed. No answer was wrong, and the scan found all 3.74 billion entries.

## The release

The move of the busiest range has changed since, and the default build has not run. The same machines also answer what only the full size can: where the rate ends, whether 12 memory machines now carry the brief's load, and what the redo log and the loss of a server cost.

These are single runs of `7d32a15` with LTO. The traffic model had a p99 of 166 ms for inserts on the 24 machines, and 210 ms on the 12.

| 24 memory machines | Load | Parcel mix: 15M per second for 60 s | Final scan |
| --- | --- | --- | --- |
| Time, and the limit | 68.3 s, against 17 | 60.5 s, against 17 | 22.4 s, against 10 |
| Half, 90% and all had finished | 43.7, 47.6 and 68.3 s | 60.3, 60.3 and 60.5 s | 13.4, 14.6 and 22.4 s |
| Median and p99 of a request, ms | | Lookup: 15 and 74. Scan: 22 and 90. **Insert: 52 and 201.** No attempt failed. | |
| Cores of a compute machine, as above | 0.10, 0.37, 0.11 and 1.40 | 0.30, 0.44, 0.15 and 1.08 | 0.08, 0.50, 0.10 and 1.31 |
| What they waited for | A memory machine took in 183 MB/s. | A frame waited 15 ms for the pace and 3.6 for its reply. An insert waited 12 ms at its holder, and not for its window. | A memory machine sent 327 MB/s. |
| Why the last were last | Not examined | The slowest machine lost 1.2 of its 2 cores to its host, and had a lookup p99 of 1.8 s. The median machine had an insert p99 of 168 ms. | Not examined |

**Beyond the limit of the links, the pool does not hold its rate.**

| Pool and offered rate | Completed | What happened |
| --- | --- | --- |
| 24 memory machines, 30M | 12.1M, falling to 7M | It reached 27M in second 9. Round trips then rose to a mean of 26 ms, holders were revoked, and an operation took 1,082 bytes instead of 402. |
| 12 memory machines, 12M | 6.6M | It reached 11M in second 7, where the slowest link of the busiest holder rose to 100 ms and holders were revoked. An operation then took 988 bytes, of which 509 were pages and 224 misdirected. The machines carried 380 to 630 MB/s, and the workers were 30% busy. |

The first table had kept 12M on 12 other machines, with an insert p99 of 10 s. Two single runs cannot tell whether the hosts or our changes made this one worse.
All generators stopped in both overloads. No judged answer was wrong, but the late writes left 111 and 47 million without a verdict. Both final scans, with `--after`, found every acknowledged write.
So the overload of the [unverified pool](cluster-latency.md#does-that-hold-at-the-full-size) has now been repeated with a valid scan.

**With the redo log,** 24 memory machines and 600 million entries completed 15M for 60 s, but at an insert p99 of 5.7 s and with 2.8 million failed attempts. We did not trace that. The next step, at 12M, had 172 ms and no failure.
A memory machine wrote 44 MB/s and waited for its disk with 0.4 cores. The final scan was right. Our script never killed the server that it should have, so the loss of one was not measured.

## With the redo log

The redo log is the default, and no table above has it at the full size. Three questions need 200 senders for one holder, links that fill, and a disk for each memory server, so one machine cannot answer them:

1. Why do 24 memory machines have an insert p99 of seconds at 15M with the redo log, when they have 0.2 s without it?
2. What starts the collapse of 12 memory machines at 12M, and which purposes make up its bytes?
3. Does the rate of 12 memory machines return after the loss of one of three zones at 5M?

We run `920bc2b4` with the counters of the kernel and the sync times of each log for every second. Seven machines first test the scripts and measure the disks.

These are single runs with LTO, three zones and the default settings, on virtual machines of unequal speed. Each step follows a warm-up of 16 s, of which 12 s are a ramp. The 24 memory machines had 17 GiB each, and ran two equal steps 10 s apart.
The traffic model, which has no disk, ran for 8 s on the same machines. Its insert p99 was 382 ms at 15M on 24 of them, and 188 ms at 12M on 12. The limits are counted [as above](#the-first-table).

| 24 memory machines, 3 billion entries | Load | Parcel mix: 15M per second for 60 s | The same again | Final scan |
| --- | --- | --- | --- | --- |
| Time, and the limit | 82.1 s, against 17 | 67.5 s, against 17 | 60.3 s, against 17 | 20.4 s, against 10 |
| Half, 90% and all had finished | 66.1, 69.8 and 82.1 s | 66.8, 67.2 and 67.5 s | 60.2, 60.2 and 60.3 s | 12.8, 14.1 and 20.4 s |
| Median and p99 of a request, ms | | Lookup: 23 and 116. Scan: 29 and 176. **Insert: 95 and 7,471.** 7.6 million attempts failed. | Lookup: 21 and 89. Scan: 28 and 125. **Insert: 86 and 287.** No attempt failed. | |
| Cores of a compute machine that were computing, in the kernel or the tunnel, taken by the host, and idle | 0.09, 0.44, 0.09 and 1.36 | 0.37, 0.49, 0.12 and 0.99 | 0.34, 0.48, 0.11 and 1.03 | 0.08, 0.58, 0.06 and 1.26 |
| The same for a memory machine, and its cores that waited for the disk | 0.5, 2.4, 0.8, 3.9 and 0.3 | 0.5, 2.2, 0.7, 4.3 and 0.2 | 0.5, 2.2, 0.6, 4.4 and 0.2 | Not sampled |
| Its traffic | 135 MB/s in | 264 MB/s, and 422 bytes per operation | 247 MB/s, and 392 bytes | Not sampled |
| Its disk, and the mean time of a sync | 267 MB/s, 54% busy, 0.6 ms | 36 MB/s, 41% busy, 0.4 ms | 41 MB/s, 42% busy, 0.4 ms | |
| What they waited for | Not traced. No server limited the write rate. | A frame waited 18 ms for the pace and 8.9 for its reply. An insert waited **294 ms for its holder's window,** and 59 at its holder. | A frame waited 19 ms and 7.1. An insert waited 30 ms at its holder, and not for its window. | Replies |
| Why the last were last | Their hosts took 0.55 to 1.0 cores. | All waited for the backlog of the largest depot. | There was no tail. | Their hosts took 0.7 to 1.0 cores. |

| 12 memory machines | 600 million entries, 12M for 60 s | 600 million, 16M for 44 s | 300 million, 5M for 110 s, and the loss of a zone |
| --- | --- | --- | --- |
| Completed per second | 11.96M | **10.6M,** and 3 to 6M in the worst seconds | 5.0M |
| Time, and the limit | 69.4 s, against 26 | All generators stopped after 62 s. The limit is 26. | 110.2 s, against 29 |
| Median and p99 of a lookup, and of an insert, ms | 37 and 256; **207 and 8,913** | 7,209 and 24,117; 8,913 and 31,982 | 29 and 745; 126 and 4,096 |
| Failed attempts | 13.1 million | 38.3 million | 618,000 |
| Bytes per operation | 430 | 785 | 492 |
| Mean wait of an insert for its holder's window, at its holder, and of a frame for its reply, ms | 479, 136 and 21 | 938, 214 and 38 | 44, 129 and 14 |
| Leases that were revoked, and that expired | 0 and 1 | 7 and 3 | 23 and 1, after the failover |

No judged answer was wrong. Late writes left 72 answers without a verdict on 24 machines, 2,086 at 12M and 29 million at 16M. All four final scans, with `--after`, found every acknowledged write.

### The slow inserts begin with a move of the largest range

**We had suspected the disks and ended leases, and neither is the cause.** On 24 machines no lease ended, no server was evicted, and no sync of the first step took more than 64 ms. The second step had the same log and no backlog. We ran no control without the log.

| Second of the first step | The largest depot, which receives 400,000 inserts per second |
| --- | --- |
| 11 | Its holder serves 380,000 at 69% of a core, and the p99 of all operations is 213 ms. |
| 12 to 17 | The range moves twice (`busiest_range_moved`). Each move leaves a backlog of about 1 s. |
| 19 to 24 | The third holder serves up to 600,000, and drains the backlog. |
| 25 and 26 | Its splits wait for their new nodes, for a total of 135 s in one second, and it serves 151,000. |
| 28 to 76 | The range moves at least nine more times. Its holders use 54 to 87% of a core. They alternate between up to 23,000 commits per second and seconds in which their splits wait for up to 920 s in total. |
| From 33 | The backlog exceeds the timeout of 5 s. In the end 400,000 attempts fail per second. |

In the second step one holder kept the range throughout, at 53 to 71% of a core. At 12M on 12 machines, the holder served 366,000 in second 11 at 60% of a core, the range moved, and no successor caught up.
The counters do not tell which rule chose the first move, nor why the splits waited.

### The collapse begins when the generators fall behind, and its bytes are scans

12M did not collapse on these machines, so we offered 16M. The median machine then carried 550 MB/s, and up to 870 in the collapse, so the 500 of our limits is low for them.

| Second | Completed | Bytes per operation | Scans | Misdirected | Locks | Withheld writes of the median generator | Its lag |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 14 | 15.8M | 411 | 163 | 70 | 0 | 8,000 | 1 ms |
| 26 | 15.6M | 407 | 151 | 68 | 3 | 22,000 | 1 ms |
| 28 | 10.9M | 692 | 337 | 132 | 13 | 23,800 | 0.4 s |
| 30 | 5.5M | 1,675 | **1,318** | 123 | 16 | 23,200 | 1.7 s |
| 38 | 8.4M | 1,035 | 548 | 274 | 11 | 17,100 | 6.4 s |
| 49 | 15.1M | 359 | 116 | 59 | 11 | 13,200 | 9.8 s |
| 66 | 4.4M | 1,733 | **1,223** | 154 | 83 | 26,700 | 19 s |

The links carried almost 16M for 15 s, while the writes of the overloaded holders accumulated. In second 27 those writes filled the 32,768 outstanding operations of each generator, which then started its reads late too.
Within 3 s a page of a scan took nine times its bytes, although the slowest generator was only 0.1 s behind the median. Among the events, only the waits for the links and the writes that timed out rose with it. The rate returned for a few seconds once the withheld writes had fallen, at a lag of 10 s.

We infer that a late scan starts in sparse leaves that a tail with a backlog has split off. A worker also has one estimate of the density for all leaves of a geometry, so those scans may widen the reads of all others. We measured neither.

### The rate returned after the loss of a zone

The four memory machines of one zone lost power in second 35, and stayed away. No compute machine was lost. The pool completed 2.8M in the next second, at 1,161 bytes per operation, and more than 5M from second 39.
The backlog had drained by second 54, and the last shard was copied after 40 s. The slowest operation took 13.7 s. The failover failed 347,000 attempts, and most of the others failed in the seconds in which holders were revoked. Those machines had not paused for more than 25 ms.
The eight remaining machines carried up to 4.6 GB/s. An earlier pool of `55b4b4f`, which carried 3.4 GB/s at most, never recovered at 4M, so this run does not show that the overload is fixed.

In the test on seven machines, the syncs of one disk took about 1 s during the load, and the pool evicted its server.

## After the changes to the largest range and to overloads

The [largest range](largest-range.md) moves less and drains faster, [saturated links](link-overloads.md) start the merge of backlogs, and [full links](bug-full-links-end-leases.md) end no lease. Only the full size can show whether 15M now holds with the
redo log, whether 16M on 12 memory machines still collapses, and what the loss of a zone costs. So we repeat those runs.

These are single runs of `7216482a` with LTO, the redo log and three zones. **The hosts were much busier than before:** the traffic model had a p99 of 530 ms for lookups and 1,000 ms for inserts at 15M. So this table cannot be compared with the one above.

| 24 memory machines, 3 billion entries | Load | Parcel mix: 15M per second for 60 s | Final scan |
| --- | --- | --- | --- |
| Time, and the limit | 111.2 s, against 17 | 104.9 s, against 17. **It completed 10.6M per second.** | 31.7 s, against 10 |
| Half, 90% and all had finished | 91.0, 97.5 and 111.2 s | 97.7, 97.9 and 104.9 s | 19.6, 22.6 and 31.7 s |
| Median and p99 of a request, s | | Lookup: 10.7 and 24.6. Insert: 12.2 and 33.6. 46 million attempts failed. | |
| Cores of a compute machine that were computing, in the kernel or the tunnel, taken by the host, and idle | | 0.35, 0.51, 0.17 and 0.95 | |
| The same for a memory machine, and its cores that waited for the disk | | 0.5, 2.0, 1.1, 4.1 and 0.2 | |
| Bytes per operation | | 519 | |
| What they waited for | Not traced | A frame waited 15 ms to leave and 18 for its reply. An insert waited 182 ms for admission, **731 for its holder's window,** and 258 at its holder. | Replies |
| Why the last were last | Not examined | All waited for the backlog of the largest depot. | Not examined |

The largest range fell behind between seconds 8 and 12. Its holder used 50 to 70% of a core, the slowest of its links had 60 to 110 ms, and the range moved repeatedly. By second 20 its withheld writes had filled the bounds of the generators, which then started their reads late too.
Copies ran from the start, and four changes of the epoch ended 800 sessions, apparently after the eviction and readmission of a server. No holder was revoked.
A second step began in that backlog, and completed 3.4M at 1,354 bytes per operation. It lost 101 sessions, which we did not trace. No answer was wrong or without a verdict, and the final scan found all 3.40 billion entries.

Both versions then ran once on those machines, with 300 million entries, at an offered 15M for 40 s and without a final scan.

| Commit | Completed | Bytes per operation, and those of scans | Failed attempts | Revoked holders, and ended sessions | Answers without a verdict |
| --- | --- | --- | --- | --- | --- |
| `920bc2b4` | 7.9M | 978 and 489 | 33.3 million | 3 and 7 | 30.5 million |
| `7216482a` | 10.3M | 521 and 214 | 31.6 million | 0 and 17, not traced | 0 |

**The overload costs half the bytes, but the largest range still falls behind on such hosts.**

Twelve memory machines with 100 million entries then lost a zone at 4M, with a write timeout of 2 s. The rate was back in 2 s, the p99 in 18 s and the redundancy in 39 s. An operation took 528 bytes, the slowest took 12.3 s, and 1.46 million attempts failed.
No holder was revoked, no answer was wrong, and the final scan was right. We did not repeat 12M and 16M on 12 machines.

## What stands in the way

- **One holder serves the largest range.** It needs 400,000 inserts per second, and has little spare capacity once one of its links is slow. Its backlog began both slow runs at 15M that we traced, and in the later one held up the reads of all generators. Nothing spreads a range over several workers.
- **Throughput:** 22M is 2.5 times below the limit of 55M. An operation takes 390 bytes instead of 220, and the links are about two thirds full at that rate. In an overload it takes about 520, and 1,354 in one run that began with a backlog.
- **Latency:** four fifths of the time of a frame is the wait for the pace, which keeps the frames of 200 workers within what the tunnels carry. The model uses a longer pace, and has the same median for inserts.
- **The load** is 3.5 to 6.5 times its limit. No memory machine took in more than 245 MB/s in the runs without the redo log, although each sends up to 560. We did not find out why.
