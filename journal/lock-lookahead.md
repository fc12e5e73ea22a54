# Locking ahead of ascending writes

## Problem

Deletes of old entries, and updates in the order of the inserts, pass through the leaves of a run. All workers then need the same leaf, and the next one 120 entries later.
On the fast simulated network their p99 was 20 ms, against 7 ms for an insert, at any rate. Each leaf began with single writes that took its lock in turns. Those that lost
tried three times, then polled the lock word, then delegated, and then waited for an [echo](late-writes.md), since the lock was newer than their request.

## Decision

The holder of such a leaf locks the next ones before the writes arrive, and announces their span to each sender once per leaf. The sequence then keeps one holder, as a tail does.

The first detector required the writes to be in order. It found a quarter of the leaves: writers are milliseconds apart, so the writes to one leaf arrive in nearly random order,
and overlap with those to the next. The present one only counts the distinct blocks that have been written. A hot key stays in one block, and a leaf that is hot everywhere stops
advancing once all are written. A wrong guess costs one lock for 40 ms.

## Each change

The simulator with 24 workers and 400,000 operations per second, one seed. The workloads had 40, 200 and 10 depots. Cells are the p99 of deletes in ms, and the block writes that
passed to a queue.

| Change | `rolling-deletes` | `rolling-expiry` | `churn` |
| --- | --- | --- | --- |
| None | 20.7, 4,698 | 11.8, 8,446 | 22.8, 4,217 |
| Lock ahead of writes that are in order | 20.0, 4,666 | 11.0, 8,393 | 26.1, 4,179 |
| Lock ahead of writes that reach new blocks | 12.9, 4,500 | 8.7, 8,349 | 21.0, 4,398 |
| Announce the span | 14.2, 1,187 | 8.1, 1,742 | 20.5, 3,566 |

Parked writes fell from 3,176, 722 and 1,970 to 947, 131 and 1,173. With eight workers whose deletes are exactly in order, p99 fell from 21 round trips to 9.

## What is left

- A sequence that finds its next leaf locked starts again with contention. That is about one leaf in twelve of `rolling-deletes`, and more in `churn`, whose updates lock old leaves too.
- A sequence gets no handoff, since each of its leaves is a hot range of its own.
