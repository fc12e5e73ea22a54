# A backlog that drains

## Problem

[200 machines](cluster-flow-control.md) held 15M operations per second for 33 s. Then the holder of the largest depot was slower for three seconds, and the pool fell to 1M and stayed there.

The simulator shows the same with 32 workers on the slow network, 8 depots, and a holder that is 81% busy at 250,000 inserts per second. That holder takes four times the
processor time for 3 s. The offered 1M per second never returned: the pool completed 570,000 to 860,000, and the p99 grew by 0.5 s per second. With that run, the trace of the cluster reads as follows.

| Step | Evidence |
| --- | --- |
| Nothing bounded the holder's queue. | A sender could have 2 MiB there, so the queue reached 1.1 million. Each commit sorted all of it to take 55,000, and 8 million operations were declined as stale. |
| The holder's own requests fell behind first. | It was saturated, so lockstep cut its running writes to 3,072, which its own backlog filled. Its generator was 1 s late after two seconds. |
| The writes to that holder filled every worker's limit. | Running writes rose to the limit of 12,500. From then on the pool ran at the rate of one depot divided by its share. |
| The senders drifted apart, so the holder became slower. | Its commits rose from 1,300 to 9,000 per second in the simulator, for fewer inserts. |
| The tail was cut for the keys of the first sender. | Its newest leaves were nearly empty, and scans took 460 to 820 bytes per operation instead of 95. On the cluster that filled the links. |

**The 88 million retries were mostly harmless.** 11 million followed a decline. The others were withheld writes, all of which were routed again after each batch of answers and every 100 ms.

## Decision

1. **A window for each holder.** The excess waits at the sender, in the order of submission, and does not count as running.
2. **A watermark at each tail.** It commits only the keys that nearly all senders with a backlog have passed. With the windows, that is a merge of sorted streams with bounded buffers.
3. **A window for the holder's own writes.** They need no mailbox, so they are otherwise ahead by the whole backlog.

| In the run above | Lowest rate in the 3 s | The holder afterwards | Scans, bytes per operation | Normal p99 |
| --- | --- | --- | --- | --- |
| Before | 507,000 | Falls to 140,000 to 210,000 | 400 to 820 | Never |
| Windows alone | 751,000 | 200,000 to 300,000, which does not drain | 130 to 820 | Not within the 4 s that were run |
| And the watermark | 795,000 | 406,000 to 425,000 | 76 to 132 | 4 s after the end |

A holder with a backlog is now cheaper than one without: its batches are larger, and no insert is late. Offered twice the peak, the same fleet completed 1.7 to 2 times the peak.
Before, it fell to 0.8 times within five seconds.

## It replaces lockstep

With lockstep still on, that overload collapsed again. The holders were saturated, one in eight sufficed, and all workers were throttled. But a worker whose processor is the limit
also has a backlog, at its limit on running writes. If it reports that in the same way, the watermark keeps the workers at the same keys. That needs no board, no measure of lateness or saturation, and no gain.

26 workers on 32 cores were offered 16M operations per second, three times each. All variants had the windows.

| Variant | Completed, M/s | Bytes of commits, and of scans |
| --- | --- | --- |
| Lockstep | 8.0, 8.2, 9.1 | 62 to 70; 181 to 198 |
| Neither | 7.3, 7.5, 8.3 | 73 to 88; 285 to 491 |
| **The limit on running writes counts as a backlog** | 8.9, 9.1, 9.4 | 33 to 37; 151 to 154 |
| Saturation counts too | 8.8, 9.1, 9.1 | 33 to 37; 151 to 155 |
| And short queues wait only for senders that are 15 ms late | 9.0, 9.2, 9.6 | 38 to 46; 150 to 155 |
| As the chosen one, with 3,072 running writes | 7.7, 7.9, 8.2 | 37 to 40; 165 to 166 |

The fifth is no better beyond the noise, and needs the measure of saturation. The [earlier entry](lockstep.md) had rejected a merge at the holder because a failure leaves the outcome of the waiting writes unknown.
That still holds, for at most a window per sender.

## An overload of the links

Reads then wait for their links, and fill the generators' bounds on unfinished operations at different times. The workers fall behind unequally without reaching any limit on writes.
So a read that is overdue and still waits counts as a backlog too. Any waiting read would be too sensitive, since those are common on busy hosts.

24 simulated workers offered 75,000 operations per second to three links of 12 MB/s for 10 s, on four seeds:

| | Completed, thousands per second | Failed attempts | Commits |
| --- | --- | --- | --- |
| Without that rule | 56, 54, 70, 56 | 15,700, 42,400, 0, 27,900 | 11,700, 9,500, 3,100, 10,700 |
| With it | 63, 53, 70, 65 | 1,400, 20,100, 0, 500 | 4,100, 4,300, 3,100, 3,800 |

## Options that were not built

| Option | Why not |
| --- | --- |
| Lowest keys first, without a watermark | It existed. It orders only a queue that exceeds one commit, and a bounded queue seldom does. |
| The holder admits writes by their age | A generator at its own limit submits late, and a write that timed out is submitted again, so age is not key order. |
| Withheld writes leave in key order | A closed loop on a few hot keys would starve the highest. |
| The holder serves others before itself | It would become a late writer of every depot. |

## Mistakes

- **A window that grew by each batch of answers did not bound the latency.** A holder answers a whole window at once, so each round added the minimum again, until a batch took 1 s.
  Answers now count less once they take longer than the target.
- **The holder's withheld writes kept the tick of their creation.** Once the backlog was 1 s long, they were exempt from the watermark on arrival. The tail ran ahead, every sender was late, and the holder fell from 75,000 to 30,000 inserts per second.

## The load generator

A generator stops at 32,768 unfinished operations, so a backlog of one depot that is that long delays all depots. For the largest depot on 200 workers that takes 16 s without any
progress. An application has such a bound too, so it stays.

## Open

The first of these has since been [traced and changed](backlog-order.md).

- **Writes that time out come back out of order.** At three times the peak, 16 simulated workers drained at 63,000 to 104,000 inserts per second until the first timeouts, and then at 17,000 to 33,000.
  That run also retried all withheld writes of a stalled holder, where now 512 do. The watermark merges only at the tail, so senders that are all seconds behind it still pay about a commit per insert. The same holds for [writers that are seconds apart](late-commits.md).
- **An empty pool.** 32 simulated workers had a normal p99 from the third second on, and with cold caches from the second. One run of 8 real workers on five shared cores had 0.8, 1.4 and 1.3 s
  in its first three seconds, and then 45 ms.
- **A new holder parks many writes.** In one simulated run of six workers with a handoff during a backlog, 244,000 of 268,000 writes waited for an echo. It is not traced.
  A write waits behind any parked one in its bucket, so parking may sustain itself.
- **The read window can grow in an overload of the links.** On the second seed above, the round trip of one link rose from 70 to 240 ms while its windows grew from 0.4 to 4 MB.
  It now [grows less](flow-control.md#base-delays-that-raise-each-other).
