# A write that has returned never overwrites a later one

## Problem

In 0.4.1 a delegated write could return "outcome unknown", and take effect after a later, acknowledged
write to its key. Its request can wait in a socket, in a ring or in a queue of the holder for any time, and
a sender that is cut off cannot cancel it. With the check added to the history checker, 12 of 1,000 seeds
failed, and so did three scripted scenarios.

A request is harmless once it has its position in the order of its leaf, under the lock. So the holder must
decide, when it applies a request, whether a write that began after the request returned may be ahead of it.

## Options

| Option | Why not |
| --- | --- |
| A deadline in each request, and a sender that delays its error until then | It rests on the rates of two clocks. A holder whose clock stops during a pause reads both requests afterwards, in either order. |
| A cancellation on the memory server | A sender that is cut off cannot write it. |
| An order of arrival from an `FAA` on the memory server | The request can still be in flight when its sender gives up. |
| Dropping the late write as if it had been overwritten | That needs an upper bound on when it began. A lower bound is all that the holder can have, so it could drop a write that began later. |
| Declining every request that may conflict | A key that others write continually would never accept it. |
| One stamp per leaf | An overwrite would have to stop all inserts into a tail while it waits. |

## Decision

The holder counts ticks and sends one with each chunk of answers. A sender echoes the latest tick ahead of its
next request. An echo states that all of its unanswered requests were still pending after that tick, so a sender
first withdraws those that have timed out. The holder stamps each write with the tick at its arrival, and applies
a request only if the echo of its sender is later than the stamp of every write to its key. No clock is involved.

- Stamps are kept for 8,192 buckets of keys. An insert of an absent key needs no stamp unless the leaf has had a
  delete since the echo. Otherwise the inserts of a fast tail, which overwrite every bucket within 20 ms, would
  collide all the time.
- A new lock, a load, a range delete and a merge raise a floor for the whole leaf, since their writes have no stamps.
- A request that fails the test is parked, the holder asks for an echo, and later writes to its bucket wait behind it.

Two first guesses were wrong. Stamping a write when it is *applied* makes each parked write invalidate the next, so
a key takes one write per exchange. The stamp must be the tick of its arrival. And a released write must sort ahead
of the writes to its key that were queued while it was parked, or it is parked again for ever.

## Cost

| Simulated load | Parked writes |
| --- | --- |
| Parcel mix, 24 workers, 15M ops/s, steady state | 85 of 862,987 delegated inserts |
| 8 workers in a closed loop on 4 tails, a fifth of the stores to recent keys | 12% |
| After a handoff, or at first contact | Every request in flight, once |

A parked write takes about 7 more round trips. In the second load the p95 was 14 round trips, against a limit of
10 that the same load met in 0.4.1. Ticks and echoes add about 5 bytes per chunk.

Three seeded bugs check the rule: `apply-without-echo`, `echo-without-withdrawal` and `bulk-change-keeps-history`.
Our first scenario for the last one found nothing, because the withdrawal arrived in the same poll as its request.
