# A backlog that stays in key order

## Problem

On 200 machines the holder of the largest depot [was revoked, and no successor caught up](cluster-latency.md#does-that-hold-at-the-full-size). A second run showed the same for 60 s: 10,000 to 39,000 commits per second
instead of 2,500, repeated failures of the forecast, and 2 million withheld writes. The [watermark](holder-backlog.md) merged backlogs only at the tail, and assumed that each sender sends in key order.

The simulator shows it with 64 workers, a round trip of 6 ms, twice the processor time, and a depot of 400,000 inserts per second whose holder is 72% busy. A trace of each commit after a pause of that holder gave these causes.

| Cause | Evidence |
| --- | --- |
| A sender forgot the hints of a stalled holder every 100 ms, so that its *newest* writes tried the lock. | 54 of 62 senders began their stream to the successor with keys that were 1.1 s ahead of their backlog. Those filled a third of the windows. |
| The writes that the failed holder had not consumed came back after that. | They were 400 ms of keys, and all late. |
| The position of a sender was its highest queued key, and the tail had to commit those keys after a second. | The tail jumped by 400 ms. |
| The winner of the lock had its whole backlog in the queue, before any other sender had found it. | By the code |
| Behind the tail nothing merged the senders. | 15,000 to 30,000 commits per second |
| A write that had timed out was repeated behind the whole backlog. | Known before |

## Decision

1. **The watermark belongs to the range.** Each sender has a position, which is the highest key of its last arrival, and every leaf that was split off the tail waits for the watermark too.
2. **No write probes a stalled holder.** The sender reads the lock word of each hint, and keeps the hint while the holder has the lock or has ended. This replaces the 512 probing writes.
3. **Waiting writes follow their hint at once,** so that no new write overtakes them at the successor.
4. **After a failure the new holder waits until its queue would fill leaves of the forecast,** for at most 250 ms, and withholds its own backlog again.
5. **A repeated write regains its position.** A worker remembers the keys of its failed writes for 5 s.

| Simulator, one run each | Before | 1, 3, 5 and the wait of 4 | All |
| --- | --- | --- | --- |
| The holder is paused for 1.5 s: insert p99, and the slowest insert | 1.65 s and 2.96 s | 2.08 s and 3.22 s | 1.62 s and 2.62 s |
| The same: failures of the forecast, and commits per second of the successor at their peak | 2 and 10,800 | 0 and 15,400 | 0 and 6,600 |
| The senders are paused, and resume over 2 s: the first second with a p99 below 500 ms | None in 9 s | 7 | 7 |
| A memory server is killed: p99 of the seconds 2 to 5, ms | 917, 524, 589, 634 | 393, 163, 147, 122 | Not run |

The runs before had 8 s and the others 6 s, which lowers their p99 over the whole run. Changes 3 to 5 were not measured alone. At three times the peak of 16 workers, with timeouts, 24,000 attempts failed instead of 38,000, and the slowest insert took 5.7 s instead of 7.3.

## Options that were not built

| Option | Why not |
| --- | --- |
| Withheld writes leave in key order | It starves high keys in a closed loop. An elevator needs a queue per range, and a second one for the keys behind its cursor. |
| The holder locks old leaves for late senders | Beyond the held leaves each sender commits its own writes, which costs the holder nothing. Only the held leaves made it the limit. |
| The holder declines what is far ahead | Each sender that is rightly ahead would send its window again and again. |
| The senders agree on a successor by a hash | Their lists of live workers differ, and the choice may be paused or idle. |

## Mistakes

- **We expected the watermark over the whole range to suffice.** Alone it made the takeover worse, since the senders that it held back took their holder for stalled and then sent their newest writes.
- **The position was first the highest key that had not been committed.** One key out of order then hid a sender for as long as that key waited.
- **The wait for echoes lasted for 32 round trips, which is over a second on congested links.** Two tests of 200 workers then missed their limits after a new epoch: one insert took 3.3 s, and no holder had committed 1.2 s after
  the pause of a memory server. The wait now ends after 250 ms, which gave 2.7 s. In a new epoch only a run of 1,000 leaves per second waits at all. That threshold is a guess.

## Open

- The watermark passes an eighth of the senders, so most leaves of a backlog get a second commit of a few inserts.
- Senders that reach the held leaves one after another each pass them alone. With 32 such senders the holder stayed at 14,000 to 23,000 commits per second for 2 s.
- The writes that a failed holder has consumed still have an unknown outcome. They are its queue, which was 30,000 writes here.
- Writers that are seconds apart without a backlog [cannot be merged](late-commits.md).
