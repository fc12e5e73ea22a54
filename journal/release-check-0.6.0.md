# The check before release 0.6.0

`2ba46d79` is the last commit that changes the code. It differs from `b541d97d` only in the timeouts and the close of backlogged RESP connections. All runs shared one machine of 32 cores with a load average of 45 to 80.

| Check | Commit | Result |
| --- | --- | --- |
| An independent, model-run record of RESP requests | `b541d97d` | No violation in 59 clusters, with 1,226 faults and 2.8 million point operations. In three runs, the search of some keys was inconclusive. |
| The same | `2ba46d79` | No violation in 10 clusters, with 233 faults and 433,000 point operations |
| The audit, 60 s in each of its four modes at up to 8,000 operations per second | `2ba46d79` | No violation |
| `chaos` for 30 minutes on six cores of its own, with seed 3288433764 and without link-time optimization | `b541d97d` | **Failed** with three violations of the 2 s for writes. No answer of its 105 million operations was wrong. |
| Seeds 500,000 to 511,999 | `b541d97d` | **One failed.** In 509830, 106 later puts overtook a delete (A27). We did not run 100,000 seeds. |
| `.ci/check-install` | `b541d97d` | Passed |
| The upgrade from `55b4b4f5`, in an independent, model-run test | `de21f7a8` | No loss in 72 fault campaigns and 86 old data directories |

The record did not cover the library, security, speed or the brief's size.

## The violations of `chaos`

After 3 of the 22 pauses and cuts of a compute server, the longest write at another one took 2.01 to 2.09 s. Their locks were free after at most 1.38 s. Even after a kill, whose locks were free in 0.1 s, the longest write took up to 1.6 s. So the six cores were probably too few to work off the backlog, but we did not trace that, and did not repeat the run on more cores. It is part of the known issue B2.

## What the record found besides

- A server with a very short timeout can [starve the other writers of its leaves](bug-holder-uses-its-own-timeout.md#open) (S16).
- A plain `INCR` beside another server's transactions on its key timed out in 3 of 684 attempts at 5 ms of latency, and as often on `de21f7a8` (L8). The cause is not traced.
- One script saw writes of up to 1.4 s with and without snapshots, on `55b4b4f5` too. So that run did not confirm the bound on the suspension for a snapshot.
