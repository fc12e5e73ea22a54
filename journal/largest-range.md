# The largest range falls behind, and stays there

## Problem

On 200 + 24 machines with the redo log, `920bc2b4` completed 15M operations per second at an insert p99 of 7.5 s, with 7.6 million failed attempts. A second step on the same machines had 287 ms.
Only the largest depot, with 400,000 inserts per second, was behind. We suspected that the mechanisms for its relief caused more than they cured. The events of each holder confirm that, and show four separate causes.

| Second | What happened | Cause |
| --- | --- | --- |
| 12 | The first holder kept up at 69% of a core, and moved the range. No insert was committed for about 0.9 s, of which 482 ms were the wait of one split for its nodes. | The move of a *busy* holder. The claims and locks of a new plan each waited for the pace of 28 ms. |
| 16 and 27 | Two successors handed the range on, without `busiest_range_moved`. In nearly every second their slowest link was that to their home, with 14 to 147 ms and 8 to 19 MB/s. | The rule for a delayed home. The requests of the range itself delay that link. |
| 24 to 26 | A holder that had caught up relocated the tail. It parked 46,000 writes, and 333,000 in the next second. Its forecast failed twice. | A relocation started a new history, so every sender needed an echo. A parked write blocked its bucket, of which there are 8,192, so nearly every later write was parked too. The watermark does not see parked writes. |
| From 13 on | Holders with a queue of 100,000 to 180,000 writes mostly served 350,000 to 500,000 per second, at 50 to 70% of a core. | A convoy, see below. |

The redo log was not the cause: its syncs took 0.4 ms on average.

**The convoy.** Up to eight full commits of a tail overlapped. The new nodes of the later ones preceded the last steps of the first on the links, so all were answered together. The senders then refilled their windows together, and one poll read
up to 170,000 requests in the simulator. Reading, encoding and writing took turns, and their times added up to about that between two inserts.

## Changes

The simulator ran 64 workers with the pace of 192, and 12 servers that stall for 6 ms at a time, half of the time. Each worker had 220% of the processor time and a link of 130 MB/s, and one depot took 400,000 inserts per second.
Its p99 was about 200 ms without a fault. The figures are those of three seeds.

| Change | Its own gain |
| --- | --- |
| Only two commits overlap, whatever their size. | Three seconds after a pause of the holder for 0.6 s, the p99 was 196, 327 and 360 ms instead of 1,179, 983 and 1,179. On a fourth seed, the old backlog still grew. |
| They also overlap while backlogs are merged. | The highest p99 of the following three seconds was 229, 212 and 294 ms instead of 245, 655 and 245. On the fourth seed it was 196 instead of 655. |
| A parked insert blocks only its own key. It does not depend on the stamp of its bucket. | The insert p99 of 3 s after a relocation was 303, 385 and 335 ms instead of 598, 606 and 475. |
| A relocation keeps the history, the density, the positions of the writers and the merge. | No write is parked, instead of 21,000 to 58,000, and no forecast is revised or fails. Beside the previous change, the p99 gains nothing: 266, 385 and 372 ms. |
| A split that waits for the nodes of its plan suspends the pace. | The insert p99 of 3 s after a handoff was 630, 581 and 647 ms instead of 712, 638 and 811. On the cluster below, the wait took 68 and 80 ms instead of 129 and 217. |
| Only the first decline to a sender names the successor. The others have 2 bytes instead of about 50. | The declines of a handoff arrived within 0.1 s instead of 0.4. Without a backlog the p99 gains little: it was 598, 655 and 663 ms before. With a backlog, on one seed, the forecast no longer failed. |
| A holder that is busy but keeps up keeps its range. | The move of second 12 does not happen. |
| A large range leaves a delayed home only if it is behind. | Neither do those of seconds 16 and 27, unless the holder is behind and has once kept up. |
| A successor has kept up only if most senders had no backlog. Senders measure their latency by answers, so one without any answer seemed prompt. | Not measured alone |

The tests are in `largest_range.rs`. One is expected to fail: after a move to a holder with links of 12 MB/s, the p99 stays at 0.9 to 1.7 s for three seconds. The suspension of the pace and the last change have none, and neither has the move from an avoided home below.

**One test was wrong.** That of a holder with a quarter of the processor required 200,000 completions in its ninth second, which only a pool that is still draining is sure to have. The pool now catches up by the sixth, and completed 199,976.
The test now requires a normal p99 from that second on.

## On 64 + 9 machines

The simulator has no real TCP connections and no unequal machines. So we asked a small cluster how long a handoff and a relocation delay the inserts, and how many overlapping commits drain a backlog soonest.

It ran 5M operations per second for 32 s with the redo log, the pace of 192 workers, and 96 depots of which the largest took 400,000 inserts per second. A handoff was forced in second 18, and a relocation in second 31. These are single runs
without LTO, in this order. No attempt failed. The short declines were not built yet, and the lock of a successor skipped the pace.

| Variant | Insert p99, ms | Highest p99 of a second after the handoff | After the relocation |
| --- | --- | --- | --- |
| Before | 1,589 | 2,097, with two further moves | 393, with 86,000 parked writes |
| **All changes** | 128 | 262 | 90 |
| With up to eight overlapping commits | 154 | 360 | 82 |
| With three | 162 | 426 | 180 |
| With two, and a watermark that passes one sender in 32 | 131 | 246 | 82 |
| Before | 242 | 459 | 590 |

## At the full size

The small cluster had round trips of 4 ms instead of 8, and a third of the senders. So only 200 + 24 machines could show whether a handoff now ends there, and whether a shorter cycle cuts the 60 ms that an insert spends at the largest holder.

**The target was missed, on much busier hosts.** These are single runs of the changes above without LTO, at 15M for 32 s on 300 million entries with the redo log. A compute machine lost 0.17 to 0.25 cores to its host, instead of 0.09.
The old code did not run on these machines. No judged answer was wrong, and there was no final scan.

| Run | Mean round trip, ms | p99 of lookups and inserts, ms | Failed attempts | The largest range |
| --- | --- | --- | --- | --- |
| `920bc2b4`, two steps on other machines | 9 and 7 | 116 and 7,471; 89 and 287 | 7.6 million; 0 | See above |
| First | 11 | 250 and 13,369 | 18 million | Its holder fell behind in second 14, on a home link of 88 to 176 ms, and moved it only in second 19. The second successor had 20 to 53 ms on its median link, and kept the range for the remaining 32 s. |
| Second, with a cycle for 32 requests of a sender instead of 192 | 15 | 176 and 1,311 | 84,000 | It recovered from one move in 3 s, and from a forced one in 5 s. The shorter cycle showed no gain, and was not kept. |
| Third | 11 | 131 and 3,932 | 147,000 | Its holder was revoked in second 14. The third successor drained a backlog of 4.7 s in 7 s, at up to 970,000 inserts per second. A forced move took 4 s. |

So a backlog now drains unless its holder is on a slow machine. The first run led to three more changes, which no cluster has run.

| In that run | Change |
| --- | --- |
| The tail was on the delayed home, which kept the range from moving until its relocation. That then reset the age of the range. | A holder that is behind on an avoided home does not wait for the relocation, and a relocated range keeps its load and its age. |
| The first successor parked 69,000 writes, and its forecast failed. By the code, senders with a backlog wait up to 500 ms for the declines of the predecessor, and the successor did not wait for them. | After a handoff with a backlog, it waits until its queue would fill leaves, for at most 750 ms. In one simulated handoff, 800 writes were then parked instead of 15,000. In another, 15,000 still were, which we did not trace. |
| A successor that has never kept up stayed for 30 s, since a large range lengthens its mean round trip on any machine. | It hands the range on if its *median* link is slow and it is not saturated. That link had 10 to 24 ms in most seconds of the other holders, against 10 to 20 for the pool. With four simulated rates of that link, the p99 was normal from the seconds 6, 6, 6 and 9 on, instead of 7, 9 and twice never. |

## What gained nothing

| Option | In the simulator, after the pause of the holder |
| --- | --- |
| Smaller windows, or none of their growth with the round trip of the holder | With eight overlapping commits, the backlog did not drain. |
| A watermark that passes one sender or none, instead of one in eight | With eight overlapping commits the backlog did not drain, and with two there was no consistent gain. |
| Three commits of half the size | Slower than two of the full size |
| Six intervals instead of three before a holder counts as behind | A holder with half of its processor recovered a second later. |

## Open

- Two overlapping commits of 256 leaves bound a holder with a round trip of 60 ms to about 500,000 inserts per second, by calculation. The slow holder of the first full-size run had two commits in flight for most of its last 18 s.
- Without any disturbance, the p99 of a second was still 210 to 400 ms on those hosts, and the largest holder kept an insert for 70 to 130 ms.
- The forecast failed after the revocation in the third run, and its successor parked 177,000 writes.
- A handoff still stops the range for about 0.3 s, for the redirect, the lock, the echoes and the first claims.
- All requests of a range pass one TCP connection, which had a round trip of 14 to 22 ms at 20 MB/s where the others had 8.
- Senders that were paused each pass the held leaves alone, at one commit per leaf. With four of 64 paused for 0.9 s, the p99 was normal after 3 to 5 s on three seeds, and not within 6 s on a fourth.
