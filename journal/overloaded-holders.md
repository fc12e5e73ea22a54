# A holder on a slow machine

## Problem

Two runs on 200 machines showed that the largest depot stayed wherever it was.

- One holder was 60% busy, but its machine carried only 35 to 59 MB/s. All of its links had 20 to 40 ms, and it served 100,000 to 220,000 of 320,000 inserts per second for the whole run.
- The mean round trip to the median server was 3 to 4 ms on most machines, and 9 to 21 ms on a twentieth of them. Their own requests took 32 to 64% of a core. The balancer knew neither, and chose by the served rate.
- Five successive holders were revoked within six seconds, while they served 100,000 to 290,000 inserts per second.

## Revocation

**We suspected the rule that any old write counts against a paused holder.** But the revoked holders whose traces we read had reported no pause. That leaves the rule for a slow link, for which one sample above 250 ms
sufficed if any of 200 waiters had an old write and prompt links. With a backlog every waiter has such a write. The rule for pauses had the same flaw: a series of short pauses lasts for seconds on a busy host, and one stall of 400 ms in it sufficed.

| Rule | Now |
| --- | --- |
| Slow link | All eight compared reports must show it. While the holder answers, it must have lasted for the whole timeout. |
| Pauses | A series goes back only as far as the holder has run for 100 ms in total. |

## The move

Senders report their mean round trip, their share of busy time, and by how much their writes to that holder are too slow. A holder that is much busier or more distant than its median sender hands its busiest range to a sender
with a low product of both, in three cases.

| Case | If the range was handed to it |
| --- | --- |
| It is behind, and that has not improved in three intervals. It must be distant, or its work per operation has risen, or the senders differ, or they wait 0.8 s too long. | Only if it has once kept up, or after 200 intervals |
| It has been distant for eight. | Only for a small range, since a large one lengthens the round trips of any holder |
| It has been busy for eight, and the senders differ by a quarter. This case has been [removed](largest-range.md). | Never |

The general balancer no longer chooses distant workers. In the simulator, with 64 workers and a holder that is 72% busy at 400,000 inserts per second, no write failed in these runs. They predate the wait of eight intervals, and the conditions of the first case.

| The holder for the rest of the run | Before | p99 of the seconds from the fault on, ms |
| --- | --- | --- |
| Has half of its processor | The p99 grew by 130 ms per second. | 245, 749, 589, 180, 131 |
| Carries 55 MB/s | Not run | 360, 655, 180, 147 |
| Has 40 ms more on all links | Not run | 393, 720, 212, 180 |

With processors between 65% and 135% of the mean and no fault, the range moved once, at a p99 of 294 ms, and then had 90 to 106 ms.

| Rejected | Why |
| --- | --- |
| Compare the processor time per operation | A served insert costs between a fifth of an own request and all of it, depending on the workload. |
| Time a fixed computation | It sees neither the link nor the caches. |
| Move whenever a holder is busy | On equal machines each move only costs latency. |
| The slowest link as the measure | It is that of the slowest memory server: 21 ms on fast machines, and 27 to 45 ms on slow ones. |

## Long round trips

With 60 ms on all links, a holder committed 220,000 inserts per second at a quarter of a core: each step took two round trips, a commit has 256 leaves, and two overlapped. Up to eight commits of that size then overlapped, which was [later undone](largest-range.md).
The next limit was that on running writes, which now grows with the round trip too.

A window shrank to its minimum if only the holder was distant, since its target was a multiple of the round trip of the sender. The sender now takes the delay from the report that it reads anyway.

With eight commits, that holder completed 220,000 to 250,000 per second at the old limit on running writes. The run was not repeated with the new one, so the full rate at such round trips is not shown.

## On 200 machines

Commit `2704021` completed 15M operations per second for 60 s on 3 billion entries without a failure, at an insert p99 of 188 ms instead of 6.5 s. The p99 of a second was 82 to 106 ms, except for one episode of 4 s at up to 850 ms.

| Step of that episode | Change, which no cluster had run when this was written |
| --- | --- |
| The holder moved the largest tail off a delayed memory server. That loses its plan and its measurements, and it served 310,000 to 340,000 of 400,000 inserts per second for 2 s. | None. The new leaf should inherit the plan. |
| It then handed the range off, although it was draining at 460,000. | A holder whose rate exceeds its earlier one keeps its range. |
| The successor made 17,000 to 21,000 commits per second, moved up to 54 MB/s for locks, and parked 100,000 writes per second. By the code, it locked an old leaf for a redirected write, parked the write, had no room to keep the leaf, and locked it again after the echo. | It declines such a write after the first echo. |
| The successor needed 45% of a core, and the first holder 62%, but no move had been tried. | Among more than 32 senders, the product of round trip and work counts as a difference too. |

## Mistakes

- **A slow holder took its range back.** Its successor found the tail still locked and declined to it, which removed its own record of the handoff. It now keeps that record, and for longer.
- **A saturated holder of one tail on equal machines handed it off,** which cost a second at half of the rate and gained nothing. The conditions of the first case followed from that.
- **The rate of one interval is no evidence.** A saturated holder showed 0 to 80,000 per second around a mean of 44,000, and often no sender at all.
- **The backlog of a sender left for the successor before its older writes had been declined.** It now waits for those. We expected that to end the failures of the forecast after a handoff, but some remain, and its gain was not measured.
