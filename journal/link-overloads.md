# An overload of the links that ends

## Problem

After the loss of a zone or a stall of a few seconds, a pool whose links had a quarter to spare could stay overloaded until the load fell. An operation then took two to three times its bytes.
An independent, model-run test found that on 200 machines, and repeated it on one machine with 80 generators behind limited links.

We had written that the simulator does not show it. It does, once a generator's bound on unfinished operations is about a second of its load or less, as on a cluster. The default bound
was 13 s or more of a simulated generator's load. The runs below have 80 workers, 16 depots, 200,000 operations per second and four servers with a round trip of 10 ms, which stop for 5 s.

## Cause

We ranked the generators by their lag in each second.

1. **Workers get unequal shares of a saturated link.** The leaders were mostly holders, whose frames are expedited and overlap. Two of them gained 2 s on the others within four seconds.
2. **The tails follow the leaders, and split off sparse leaves.** A scan of the worker with rank k among n finds leaves that are k/n full, so the mean scan costs 1 + 1/2 + … + 1/n times its bytes. That is 5 for 80 workers.
   Scans rose from 170 to between 450 and 700 bytes per operation here, and to 1,320 on [200 machines](time-breakdown.md).
3. **The [watermark](holder-backlog.md) exists to prevent that, but mostly did not run.** A worker reported a backlog only if a read had waited until it was overdue, which is 32 round trips, or 2 s on a saturated link.
   A generator whose bound is full has few waiting reads, and each waits briefly: 40 ms on the 200 machines. There, scans fell to 120 to 170 bytes in just those seconds in which the limit on running writes reported a backlog instead.
4. **Where it ran, it gave up.** A write passed it after 2 s, and a tail ignored the senders that were 2 s late. Nothing slowed a leader after that, so each escape was final.

## Decision

1. **A read that waits for a saturated link is a backlog,** however briefly it waits. A link is saturated above 30 ms of queueing delay, which is half of what the read windows aim at. This replaces the overdue read.
2. **While a link of the holder is saturated, its merges are strict.** No write passes the watermark because of its age, and no sender is ignored because it is late. The leaders' writes then fill their applications' bounds, so they stop, and the others get the links.
   A key that the watermark would not reach within about a minute still passes after 2 s. So does every key if the watermark stands still.

The limits stay without saturation. Late senders are then slow by themselves, and the others would gain nothing from waiting.

Seconds from the start of the stall until the p99 is below 0.5 s, and the bytes per operation until then. A normal operation takes 460 to 500. Each figure is one run, and "never" means not within 30 to 36 s.

| Bound of a generator, and speed of a link | Before | Only 2 | Only 1 | Both |
| --- | --- | --- | --- | --- |
| 0.8 s, 30 MB/s | Never, at 566 to 651 (three runs) | 25 to 29 s, at 435 to 449 | | 21 s, at 409 |
| 0.8 s, 29 MB/s, three seeds | | | Never, 18 and 22 s | 25, 18 and 22 s |
| 0.24 s, 32 MB/s | Never, at 625 | Never, at 599 | | 18 s, at 401 |
| 0.24 s, 29 MB/s, three seeds | | | 28, 19 and 31 s | 28, 19 s and never, at 397 |
| One of three zones is lost instead, 0.8 s, 30 MB/s | 23 s, at 451 | 27 s, at 464 | | 19 s, at 432 |

So the first change does most. The second matters once the writers are apart: 40 generators that began up to 5 s apart completed 125,000 operations per second with it, and 68,000 without.
**An operation in a backlog now takes fewer bytes than a normal one,** about 350 in the steady part, since the merged leaves are complete before most reads ask for them.

On real processes, with links of 190 Mbit/s, a bound of 0.8 s and the loss of a zone, one run each:

| | Before | Only 2 | Only 1 | Both |
| --- | --- | --- | --- | --- |
| Completed 45 to 60 s after the loss | 50%, at 877 bytes | 99%, with a few generators ever further behind | All | All |
| The last lag ended after | Never | Never | 40 s | 30 s |

## The queues of the copies

With a bound of 3.3 s, the real processes then drained after the loss of a zone, but 560,000 to 750,000 attempts failed, where one run before the change had 280,000. Round trips stayed at 125 to 200 ms for 25 s after the copies had ended.
A read window takes the delay that remains at its smallest size for a constant *base delay*, and aims above that. The copies had caused that delay. Afterwards the reads of all workers kept it, so none saw it fall. Every step of a write
was then twice as slow, and the strict merge let writes time out.

**The windows now keep no base delay while copies run.** 120,000 to 150,000 attempts failed in three runs, and the last lag ended 5 to 15 s after the loss instead of 25 to 40.

| Option | Result, in one run each |
| --- | --- |
| The base delay is reset once, when the copies end | 560,000 failed attempts. The writers were apart by then. |
| No base delay is ever learned | No better, and a link whose delay has really grown would stay at the smallest window. |
| A member is delayed beside the lower median instead of the upper one, so that two saturated links of four count | No clear difference in three runs |

Copies that fill a link by themselves now leave its reads a quarter of their former windows. That takes a link far below 1 Gbit/s, since the copies are paced.

## Results

These runs of `7216482a` use processes on one machine, with 80 generators and links of limited rate. The [runs at the full size](time-breakdown.md#after-the-changes-to-the-largest-range-and-to-overloads) have their own table.

| Fault | Runs that drained | Failed attempts | Last second with a p99 above 1 s, after the fault | One run of `920bc2b4` |
| --- | --- | --- | --- | --- |
| The loss of a zone | 5 of 5 | 57,000 to 121,000 | 17 to 41 s | Drained, with about 280,000 failed attempts |
| A stall of the memory servers | 5 of 5 | 330,000 to 704,000 | 23 to 62 s | Drained, with 392,000 |

An operation took 458 to 491 bytes at the end, and no holder was revoked. **The old version also drained in these two runs, so they do not prove the fix,** and a stall fails no fewer attempts than before.
With links of 190 Mbit/s and 2,048 outstanding operations per generator, one of three runs of each version counted as drained. The new version completed 97, 113 and 101% of the offered rate at the end, with a few generators 4 to 7 s behind in two runs. The old one completed 117, 59 and 86%.

## Cost

While links are saturated, the writes of a leader wait for the other senders, and can time out. Before, they passed after 2 s and made the reads of everyone fail instead. A third of 40 workers was paused for 8 s at 87% of the links:
28,000 attempts failed with the strict merge and 10,000 without, but the slowest operation took 12 s instead of 16. After pauses of 3 and 5 s there was no such cost.

Writers whose clocks differ by more than the timeout are aligned by that wait too, if at least an eighth of them are behind.

## Options that failed

| Option | Result |
| --- | --- |
| A worker's read windows shrink with the age of its unanswered writes | 3 of 6 runs never drained, against 0 of 3 without it. After a fault all writes are slow, and a leader that has escaped is no longer held, so it got the full weight. |
| A target delay of 20 or 30 ms instead of 60 | No clear difference in 14 runs, of which one never drained |
| A shorter or a longer limit on the wait for the watermark, of 0.5 or 4.5 s | The shorter was worse: 2 of 4 runs never drained instead of 1. The longer made no difference with 100 workers. |
| The watermark passes a 32nd of the senders instead of an eighth | No difference |
| A reported backlog lasts one more second | No clear difference, and it needs a state. |
| Reads fail after a fraction of the timeout | Not built. It fails reads that would have succeeded, and the fraction would have to be below a bound that only the application knows. |

**Wrong guess.** We first took the wait of 2 s for the whole cause, because removing it cured our first simulated case. The trace of the 200 machines then showed generators only 0.2 s apart, and no merge at all.

## Open

- The first two to four seconds after a new epoch commit few writes, and reads follow left links for 100 to 200 bytes per operation meanwhile.
- Near the limit, one link can stay saturated while the others have room, since most reads of a small run go to the server of its tail. The p99 is then 0.5 to 2 s for a further 10 to 20 s.

## Tests

`link_overloads.rs` has a test for each of the three changes, and one with its seeded bug.
`no_operation_takes_2_s_longer_than_a_stall` is expected to fail: after a stall of 5 s at a quarter of the usual size, the slowest operation takes 11 s.

No test shows that an overload of 200 compute servers costs more bytes. At two and a half to three times the rate, with 40 or 200 simulated workers on scaled links, the bytes of an operation fell.
