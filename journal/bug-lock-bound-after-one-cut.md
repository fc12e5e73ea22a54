# Open: a write exceeded the 2 s bound after one cut

**Found by** `keeps_every_promise_under_faults`, in one of two test suites that ran side by side.

**How it showed.** A compare-and-swap began 19 ms after another compute server was cut off. It took 2,076 ms, and its outcome was unknown.
No other promise was violated.

## Cause

The lease of the holder ends after about 1.06 s. The writes that waited for it then need about 25 dependent round trips: 12 to fence the holder, read its mailbox, roll back its lock and commit, and the
rest to find the next holder and echo its tick. So they miss the bound at about 35 ms per round trip. `serve` gives up after 1.8 s, and the remaining 0.2 s can only be a wait for the scheduler.

We repeated the first two faults about 450 times, with a load average of 100 to 130 on 32 cores. A sleeping thread then woke up 39 ms late at the 99th percentile, and each round trip of the audit wakes four.
No run violated the bound. But about one in 40 reached that timeout, with the same unknown outcomes. In their logs the lease expired on time, healthy memory servers were silent for 200 ms, and the rollback ended after 1.4 to 1.95 s.
In one, a starved memory server was evicted.

| Suspect | Result |
| --- | --- |
| A regression | None was visible. Side by side, the longest write took 1.84 s in 79 runs of b4c00d9, and 1.49 s in 49 runs of 8e37583. |
| A write that waits for ever | In 400 simulated runs of that schedule at 1 ms per round trip, the longest write took 1.46 s. |
| The `sched_yield` of the busy polls | Without it the longest write took 1.76 s, and with it 1.82 s. |

## Tried and undone

A sender read the mailbox of the failed holder right behind the revocation on its home, which saves two round trips. Over 160 seeds at 15 ms, the 90th percentile of the longest write was 1.73 s instead of 1.69 s:
the recoverer and the other senders race for the same lock.

Any takeover needs some round trips, so no protocol keeps a bound in seconds on every host. A shorter lease would only move the limit, and would fence more of the starved workers.

## Tests

`inserts_finish_within_2_s_of_a_cut_at_a_round_trip_of_20_ms` passes with 1.6 s, and the same test at 60 ms is the expected failure. The audit is unchanged.

**On real processes.** In 30 minutes of `chaos` on 861e8fe with seed 4066866776, a write waited more than 2 s after 2 of 277 faults: a cut of a compute server at 728 s, and one of a link 7 s later.
Other programs overloaded the host at that time. The cause was not traced. No write was lost, and no answer was wrong.

## A trace at 60 ms

| Time after the cut | The waiter has |
| --- | --- |
| 1.12 s | Seen the end of the lease |
| 1.43 s | Revoked it, and read its mailbox: 5 round trips |
| 1.67 s | Taken the locks of the four tails over, and rolled them back: 4 |
| 1.73 s | Replaced the last lock word of the holder |
| 2.03 s | Claimed nodes for the splits, from tables that the holder had locked too: 5 |
| 2.15 s | Committed the first 530 inserts |
| 2.54 s | Committed the rest, which needed a second round of splits |

So the locks are free in time, which `the_locks_of_a_worker_are_free_within_2_s_of_its_cut_at_a_round_trip_of_60_ms` asserts. The writes would need 9 round trips fewer. The takeover has about four to spare:
the revocation marks, the first attempt on a lock whose word is known, and the rollback of a node without a mark. The rest commits a backlog of 1.5 s. We built none of those four, since they would not reach the bound.
