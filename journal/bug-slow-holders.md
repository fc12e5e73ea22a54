# Bug: some slow workers kept their hot leaves

**Found by** a model-run test that recorded histories under network faults.

| Fault | Effect on the other servers | Cause |
| --- | --- | --- |
| One link of one compute server has 300 ms of delay. | 97% fewer writes | A worker took the median over its links. |
| A slow server has more threads than the healthy one. | Half of the inserts failed. | It compared itself with the median of its senders, which were its own threads. |
| A server is stopped for 0.9 s at a time. | Inserts waited for 2.85 s. | Ending the session took three samples, and each pause gave one. |
| Any of them | | A new session forgot that its worker was slow. |

## Fix

One rule (`delegation/slowness.rs`). The *peak delay* of a worker is that of its slowest link or of its timers, and senders report theirs. A worker is *late* if its peak exceeds 250 ms, and that of
any sender is eight times lower. It stays late across sessions until its peak falls. A late worker keeps no leaf, and ends its session if it has one while others send to it.

That was not enough on real processes. In each new session the late worker found some tail free, and locked it for a write of its own. The others then waited 1.6 s, 18 times in 24 s. So it now sends every write
whose holder it does not know to the faster worker, its *proxy*, which takes the lock.

A slow or paused memory server raises every peak, but the report of a sender lags. So a report counts only if it has arrived two delays and two samples after the own peak rose. After two successive
pauses above 250 ms any report counts, and the session ends at once, since a third pause could exceed 2 s.

We dropped a rule by which a waiter revokes a silent holder: it cannot tell that holder from one that waits for a shard copy.

## Cost

One more number in the status of a sender. The rule at first [ended healthy sessions](bug-session-loop-after-pauses.md) after pauses of a whole machine. The writes of a late worker take
the processor time of its proxy, and two more round trips for an echo. Its loads, range deletes and repairs still take locks.

[Pauses just below the lease time](bug-pauses-below-lease-time.md), [other conditions of the bound](bug-conditions-of-lock-bound.md) and [a slow worker on a hot key](bug-slow-worker-on-hot-key.md) have their own files.

## Tests

`late_holders.rs` has one test per fault, one with a memory server that is slow for all, and one with patterns of pauses.
