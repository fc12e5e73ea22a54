# Open: a worker that was paused under load does not catch up

**Found by** a simulation of the [overload that sustains itself](bug-unexplained-stalls.md), with workers that take processor time.

**How it shows.** 12 workers run the parcel mix, whose peak is 1.2M operations per second. At 1.0M the p99 is 18 ms. After the slowest worker has been paused once, the slowest operation
takes 0.35 s longer with each second. Only the pause itself failed operations in these runs of 8 s.

**Cause.** Keys carry the time at which they were due. A worker that is more than 500 ms late inserts into leaves that nobody holds. It then pays a lock, a commit and often a split
for its few inserts into each leaf, instead of one message each. That is less than its offered rate, so it stays late. [Lockstep](lockstep.md) ignores a single late worker on purpose,
since one faulty machine would otherwise slow all others.

## First attempt

Holders locked every leaf that a sender asked for, as they do for a slow sender. That spreads the cost over the workers that have time to spare.

| Pause | Rate | p99 of the eighth second | With the attempt |
| --- | --- | --- | --- |
| None | 1.0M | 18 ms | Not run |
| 1 s, which the lease survived | 1.0M | 4 s | 18 ms, and normal 4 s after the pause |
| 2 s, two seeds | 1.0M | 5 s and 4 s | 2 s and 1 s |
| 2 s | 0.72M | 2 s, not falling | Not run |

It was not kept. It does not restore the latency soon after the longer pause, and a holder that takes every lock for its senders can collect all ranges. A fix needs a late
sender to find the holder of each run, and a rule that limits this help to such senders.

## Second attempt

A worker that had not run for 500 ms and had more than 4,096 requests sent its writes to cold leaves to the holders that were hardly late, chosen by the address of the leaf. It stopped
while two thirds of all workers were late. Without that rule, the throughput of all fell from 1.09M to 0.62M.

In the simulator, the p99 was normal 3 s after a pause of 2 s at 0.72M, and after about 10 s at 1.0M. Real processes did not confirm that. `bench` ran four compute servers and three memory
servers on eight cores of a busy host, with `--fault compute-pause@1s+2s`:

| Rate | p99 in the sixth second after the pause | With the attempt |
| --- | --- | --- |
| 500k | 53 ms | 74 ms |
| 800k, two runs | 2.8 and 1.4 s | 3.1 and 3.9 s |

It was not kept. Those runs are few and noisy, and the control lacked a few other commits, but none shows a gain. A review also found that a slow or closing worker counts as not late, and would be chosen for every retry.

## Cheaper late writes

Since holders [keep their leaves for late writers](late-commits.md), the simulated worker catches up within 5 s. That is one seed, no change was measured alone for it, and real processes
have not been run again, so the issue stays open.

**Test.** `a_worker_catches_up_after_a_pause_of_2_s`.
