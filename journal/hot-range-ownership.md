# Which worker holds a hot range

## Problem

A memory server was killed under 26 pinned workers, at about the peak of 6M operations per second and with 400 million entries. The pool completed 1.4M to 1.8M for three seconds. The median
worker made 46 commits per second instead of 2,900, and one served 230,000 inserts per second: a few workers had taken nearly all tails, and the balancer
was off for the first 2 s of an epoch.

Each holder was meant to [lock its old tails first](failover.md#the-order-of-resumption). That is a race, and by the code it is lost in three ways. The holder skipped the tails whose group was not
copied yet, kept an unused lock for only 140 ms, and could rejoin after the others had stopped waiting. Which of them decided that run was not traced.

The overload on [200 machines](cluster-flow-control.md) had a related symptom: 10,000 handoffs of 300 ranges in about 25 s.

## Across epochs

| Option | Verdict |
| --- | --- |
| Keep the reclaimed locks for longer | It remains a race, and every sender still tries the lock of every tail. |
| The ended lease in the lock word names the owner | Tails are unlocked during the stall, and the words of a lost primary are gone. |
| An owner record in the tail | A sender must lock or read the tail to find it, and a tail has no spare bytes without a new format. |
| **Senders keep their hints, and find the new lease of each holder by a tag in its id** | Nothing is stored, and nobody but the holder tries a lock. |

The tag is the 20 bits that already told processes apart, and 8 bits for the thread. Two workers with one tag only share their ranges until the next handoff.

Four details were needed. A read that takes a free lock does not keep it meanwhile: a reader had taken the largest depot from a holder that was 250 ms late. A holder queues a write whose group is being copied, where it used to decline it. A sender keeps the hint of a stalled holder for the first second,
since the copy and the rollback take longer than an answer may. And a commit needs no task merely because some other shard is being copied, which lasts 20 s on a large pool.

Simulated with 16 workers, 12 servers, 180 depots, 800,000 operations per second and five times the usual processor time. A server is paused, and evicted after 0.6 s. One seed:

| | No write waits for admission after, s | Handoffs before that |
| --- | --- | --- |
| Holders lock their old tails | 3.0 | 86 |
| Kept hints, and handoffs at once | 2.2 | 104 |
| **Kept hints, no handoff for 2 s, and the two changes of the copies below** | 2.0 | 0 |

**A wrong guess.** With the ranges in place, we expected to need no pause of the balancer. But a new session has no averages: each holder saw its own backlog, and a load of zero at the others.

The steps of a copy that a writer waits for now skip the pace, and all workers share the background copies instead of one per member. On 200 machines that lowers a copier's part from 65 to 8 MB/s, by
calculation. Neither was measured alone.

On real processes, with 26 pinned workers, 300 million entries and 68% of the saturated rate. Each cell is one run on a host that lost processor time, most of all in the first one:

| Fault | Slowest operation before, s | After | Backlog gone before, s | After |
| --- | --- | --- | --- | --- |
| Kill | 1.7 | 0.5 | 5.5 | 0.7 |
| Pause | 1.6 | 1.2 | 2.7 | 1.7 |

With 64 workers, 8 servers, a round trip of 8 ms and one depot with 28% of 1.2M operations per second, the old race was won, and kept hints gained nothing. The slowest insert took 1.9 s before and 2.3 s
with the second variant, and p99 was back within 4 s. That time goes to the backlog of the one holder.

**The wait for a holder** was first 400 ms, and is again 300 ms, as in the design before. Every write waits that long if a holder is lost. In the four simulated faults of a zone with 200 workers, the slowest operation took 1.5 to 2.1 s instead of 1.8 to 2.2,
and up to 5% fewer hints were restored. One of those runs had 537 handoffs instead of at most 52. The runs with 400 ms also differed in the count of late inserts, and no cluster has run the shorter wait.

## On 200 machines

One of 24 memory servers fell silent at 12M operations per second and 3 billion entries, on busy hosts. Nearly all hints were restored, and the copies ended after about 19 s.
**The pool did not recover.** It completed 15M in the seventh second, but the largest depot never caught up. Its writers drifted seconds apart, the bytes of scans doubled, and the slowest links stayed near 100 ms.
The trace suggests three changes, none of which is built in:

| In the trace | Change |
| --- | --- |
| 509 handoffs in the third second. One late holder is enough to keep the balancer on. | Pause it unless an eighth of the ranges lack their holders. |
| The copies took 1.35 GB/s, about a sixth of all bytes, while the backlog needed the links. | Let a worker with a backlog copy up to three times more slowly. |
| 500 to 1,400 handoffs per second, from the moment that workers could avoid members again. We infer that holders with a slow home passed ranges on at once. | Let a range leave a slow home only after 1.8 s there. |

## Handoffs

A handoff declines the queue of its range. The successor takes the retries for the load of that range, and may hand it on.

| Rule | Reason |
| --- | --- |
| The busiest range of a holder stays. | Moving it lowers no maximum that moving the others would not. In the run with 64 workers, the move of the largest depot to the home of its tail tripled p99 for a second. |
| A single range below 40,000 operations per second still moves to the home of its tail. | With 200 workers nearly every range is the busiest of its holder. Keeping them all raised the frames of an insert from 5.8 to 6.2. |
| A range moves only for a gain of 40% until it has been measured for 1.8 s. | A cold start must still spread the ranges of the first writer at once. |
| Smaller gains move one range per interval. | The homes change with each epoch, and most ranges then move. |

**No handoff of a range with a backlog** was rejected: a holder that has too many ranges has a backlog for that reason. **No preference for the home** was rejected by calculation: a holder
with twelve tails would send about a third more frames.
