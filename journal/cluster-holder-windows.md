# 200 compute machines with a window for each holder

## Question

The last run on 200 compute and 24 memory machines [collapsed after 33 s](cluster-flow-control.md), when one holder fell behind. Does the pool now hold 15M operations per second for 60 s, recover from
twice its peak, and keep its rate when a memory server is killed? The simulator says so for 32 workers, but it missed that collapse. The holder of the largest depot has 200 senders and 400,000 inserts
per second only at the full size, so no smaller cluster answers this.

## The run

Commit `c217605`, without LTO and without the redo log, ran once on 3 billion entries. It was offered 15M, 12M and 22M operations per second, each for 60 s after 10 s of warm-up.
A memory server was killed in second 25 of the second step. Seconds count from the start of a step. The hosts were busy: the traffic model completed 95% of 14.3M at a p99 above 1 s.

No judged answer was wrong, and a scan of all 3.60 billion entries with `--after` passed. **The pool kept the rate of 15M but not the latency, and it did not recover from the kill.**
The figures below come from the traces. The causes are inferences from the code, and only that of the stalled split has been reproduced.

| The step at 15M | |
| --- | --- |
| Completed in the 60 s | 14.93M per second |
| p50 and p99 of lookups, scans and inserts | 23 and 227 ms; 28 and 283 ms; 103 ms and 10.1 s |
| p99 of lookups and inserts without the slowest generator | 172 ms and 5.5 s |
| Failed attempts | 2.9 million, of which 361,000 at the slowest generator |
| Writes that exceeded the write timeout of 20 s | 910,000, all at that generator |

The report says 5.67M, because it divides by the 159 s that the slowest generator needed. The other 199 finished 3.5 s after the step.

## The largest depot set the p99

It was offered about 395,000 inserts per second, and its holder served 340,000. The difference waited at the senders, as designed, and the other depots kept their rate.
By second 40, 1.9 million writes were withheld. That is more than the timeout of 5 s, so the writes began to fail then.

| The holder | Served | CPU | Queue | Commits per second | Mean round trip |
| --- | --- | --- | --- | --- | --- |
| At 15M, seconds 10 to 40 | 340,000 | 87% | 132,000 | 2,600 | 21 ms, against 9 ms at other workers |
| After the load, seconds 70 to 72 | 494,000 | 76% | 123,000 | 5,000 | 11 ms |
| At 12M, before the kill | 317,000 | 77% | 10,000 | 17,000 | |

Late writes were not the limit: the holder made few commits, and 3% of its operations were misrouted. The watermark held back a whole queue only 31 times, though the trace does not show how much it held back in part.
The likely limit is the holder's one thread, which also ran 75,000 operations per second of its own. Those took 55% of a core at the median worker. One run cannot separate that from a slower machine.

## The remainder was one generator

All of its 24 links were slow from the start: 74 ms on average under load, at 41% CPU. It lost its lease in second 4, and was over 6 s late from second 14 on. No holder keeps a leaf for that long, so it locked the leaf of each insert itself.
No other generator was 1 s late in any sampled second.

| That generator | Completed per second | Failed attempts per second | Bytes of locks per operation | Chose a proxy |
| --- | --- | --- | --- | --- |
| Seconds 10 to 40 | 51,000 | 200 | 250 | Never |
| Seconds 74 to 89, in an idle pool | 16,500 | 2,900 | 900 | Twice |
| Seconds 156 to 168 | 68,000 | 900 | 240 | Never |
| Later, in an idle pool, with round trips of 19 ms | 222,000 | 17 | 170 | Never |

It chose a proxy eight times. Within two seconds of each, it withheld thousands of writes, and up to 34,000. Its rate fell as low as 1,100 per second, thousands of writes were declined and retried, and then they timed out in its own leaf queues.
Probably its own backlog makes its delay look like that of a slow worker. It then sends every cold write through the window of one proxy, its links drain, and it drops the proxy.
A write that has been retried more than once cannot use a block write, and so reads its whole leaf over the slow links. The trace does not show why the writes were declined.

## The kill

| Second of the step at 12M | Completed per second | What happened |
| --- | --- | --- |
| 10 to 24 | 11.9M | The p99 was 200 to 330 ms. |
| 26 to 30 | 2.0M, rising to 10.9M | The sessions ended, and 57,000 attempts failed at once. |
| 31 to 34 | 13.9M to 15.6M | The pool was catching up, while it copied about 1 GB per second. |
| 35 to 50 | 7.7M to 11.6M | The slowest server had round trips of 95 to 180 ms, also after the copies had ended. Reads waited, and from second 38 on 450,000 to 880,000 attempts failed per second. |
| 63 to 139 | None from second 101 on | One holder made no split. |

**One split stalled for 77 s, and that is the worst finding.** Twelve commits of one holder waited in `prepare_split` for 826 s in total, and were all cancelled in second 140. The holder renewed its lease and kept its tails.
Once the other work had ended it was 4% busy, and the pool completed nothing while 700,000 attempts failed per second.

Meanwhile its allocator moved 50 KB per second in the loaded pool and 180 KB in the idle one, and its traffic was spread over all servers but the avoided one. The cancellation took 12.8 MB of allocation traffic.
That fits `refill_stock`, which fills the stock up to half of the lock budget, and beyond that claims **one node per refill**. A split by a plan can need more nodes than that after a stall. It then holds all node permits, so every other split of its worker waits too.

In the simulator, an allocation of 300 nodes above that limit took 1,500 round trips. Each refill now claims up to 48, and it takes under 150. No cluster has run with that fix.

The step at 22M began about 56 s late with that backlog, and completed about 7M per second. It says nothing about the recovery from an overload.

## Wrong guesses

- We took the remainder for a backlog of the whole pool, and the lag for that of several generators. After second 73 the medians and maxima of the report describe one generator.
- We suspected late writes and the watermark at the holder. With a backlog it made fewer commits than without.
- A first scan without `--after` again reported missing writes, on 380 pages. The stopped generators had never sent them, or never seen them acknowledged.

## Next steps

| Step | Code | A scenario that should reproduce it |
| --- | --- | --- |
| 1. Bound the leaves of one split, and cancel a split while it waits for nodes. | `list_fences`, `place_parts` | Let the keys of a planned tail jump by a second, beside a second tail of the same holder. |
| 2. Keep a worker with a cold backlog from alternating between a proxy and its own locks, and let retries use block writes. | `delegation/proxy.rs`, `start_rerouted` | Of 8 workers, one has a tenth of the bandwidth and 20 ms of delay, and starts 10 s late. It should drain as fast as it does without a proxy. |
| 3. Divide the rate of a step by its duration, and report the time to drain separately. | The report of `farleaf-bench` | Merge two records, of which one ends 100 s late. |
| 4. Give the largest depot headroom: stripe it, or give its holder less other work. | `delegation/handoff.rs` | With 32 workers and 8 depots, slow one holder by 20% for the whole run. Compare with that holder having no requests of its own. |
| 5. Find out why the rate fell again after the failover had caught up. | `link_queues.rs`, the avoidance of slow members | Kill one of 8 servers at 80% of the peak, while another has a round trip of 100 ms. |
